//! What a local cluster is made of.

use std::path::PathBuf;

use worldkeep_config::NodeConfig;

use crate::workspace_binary;

pub(super) type Configure = Box<dyn FnMut(usize, &mut NodeConfig) + Send + Sync>;

/// How to lay out a [`LocalCluster`](super::LocalCluster).
pub struct LocalOptions {
    pub(super) binary: PathBuf,
    pub(super) directory: Option<PathBuf>,
    pub(super) first_port: Option<u16>,
    pub(super) voters: usize,
    pub(super) copies: usize,
    pub(super) edges: usize,
    pub(super) threads: Option<usize>,
    pub(super) found: bool,
    pub(super) configure: Configure,
    pub(super) progress: fn(&str),
}

impl LocalOptions {
    /// Runs the `worldkeep` program at `binary`, in a temporary directory, on ports that the system chooses.
    pub fn new(binary: impl Into<PathBuf>) -> Self {
        let (binary, configure) = (binary.into(), Box::new(|_, _: &mut NodeConfig| {}));
        Self {
            binary,
            directory: None,
            first_port: None,
            voters: 3,
            copies: 0,
            edges: 0,
            threads: None,
            found: true,
            configure,
            progress: |_| {},
        }
    }

    /// Runs this workspace's program, with two session threads to a node.
    pub fn for_tests() -> Self {
        Self::new(workspace_binary()).threads(2)
    }

    /// Keeps keys, data and logs here. A world that is there already is started again.
    pub fn directory(self, directory: impl Into<PathBuf>) -> Self {
        Self {
            directory: Some(directory.into()),
            ..self
        }
    }

    /// Node `n` serves clients on `port + n`.
    pub fn first_port(self, port: u16) -> Self {
        Self {
            first_port: Some(port),
            ..self
        }
    }

    /// Three, which is the default, or one.
    pub fn voters(self, voters: usize) -> Self {
        Self { voters, ..self }
    }

    /// Adds this many copies, whose numbers and places follow the voters'.
    pub fn copies(self, copies: usize) -> Self {
        Self { copies, ..self }
    }

    /// Adds this many edges.
    pub fn edges(self, edges: usize) -> Self {
        Self { edges, ..self }
    }

    /// Session threads for each node.
    pub fn threads(self, threads: usize) -> Self {
        Self {
            threads: Some(threads),
            ..self
        }
    }

    /// Starts the voters with no world, as for a restore.
    pub fn unfounded(self) -> Self {
        Self {
            found: false,
            ..self
        }
    }

    /// Is told what the nodes wait for, whenever that takes long.
    pub fn progress(self, progress: fn(&str)) -> Self {
        Self { progress, ..self }
    }

    /// Edits each node's settings before its first start.
    pub fn configure(
        self,
        edit: impl FnMut(usize, &mut NodeConfig) + Send + Sync + 'static,
    ) -> Self {
        Self {
            configure: Box::new(edit),
            ..self
        }
    }
}
