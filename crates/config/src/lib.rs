//! The TOML file that configures a node.
//!
//! Unknown keys are errors, and every error names its key. Listeners default to loopback, and a
//! listener beyond loopback is encrypted unless the file says otherwise.

mod check;
mod outgoing;
mod sections;
mod variables;

use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

pub use check::{is_host_and_port, is_place, is_trustworthy_url};
pub use sections::{Admin, Clients, Encryption, Log, LogFormat, Oidc, Peer, Peers, SignIn, Xdp};

pub use outgoing::{OutgoingHost, SecretSource};
pub use sections::Proxy;
pub use variables::Variables;

/// Everything that one node needs to know to start.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    pub role: NodeKind,
    /// Its number in `peers.voters`, `peers.spare` or `peers.copies`. Edges have none.
    pub id: Option<u32>,
    /// Where the node runs. From these, `status` tells which losses the world would survive.
    pub region: Option<String>,
    pub zone: Option<String>,
    /// The directory of the world's keys.
    pub keys: PathBuf,
    /// Where a voter or a copy keeps its log and checkpoints. Edges have none.
    pub data: Option<PathBuf>,
    /// The memory that a node may use, in place of what it finds by itself.
    pub memory_mib: Option<u64>,
    #[serde(default)]
    pub clients: Clients,
    #[serde(default)]
    pub peers: Peers,
    #[serde(default)]
    pub sign_in: SignIn,
    #[serde(default)]
    pub admin: Admin,
    #[serde(default)]
    pub log: Log,
    // Lets game logic reach other services; there is no gain to measure. Empty by default, since only the
    // operator knows what a module may reach. See journal/outgoing-http.md.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub outgoing: Vec<OutgoingHost>,
}

/// Whether a node votes and keeps the log, only keeps the log, or only holds client sockets.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeKind {
    Voter,
    Copy,
    Edge,
}

/// Why a node's file cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    #[error(transparent)]
    Io(#[from] std::io::Error),
    #[error("{0}")]
    Syntax(String),
    #[error("key `{key}`: {problem}")]
    Key { key: String, problem: String },
}

impl NodeConfig {
    /// A voter with default settings and no peers yet.
    pub fn voter(id: u32, keys: impl Into<PathBuf>, data: impl Into<PathBuf>) -> Self {
        Self {
            role: NodeKind::Voter,
            id: Some(id),
            data: Some(data.into()),
            ..Self::edge(keys)
        }
    }

    /// A copy with default settings and no peers yet.
    pub fn copy(id: u32, keys: impl Into<PathBuf>, data: impl Into<PathBuf>) -> Self {
        Self {
            role: NodeKind::Copy,
            ..Self::voter(id, keys, data)
        }
    }

    /// An edge with default settings and no peers yet.
    pub fn edge(keys: impl Into<PathBuf>) -> Self {
        Self {
            id: None,
            region: None,
            zone: None,
            role: NodeKind::Edge,
            keys: keys.into(),
            data: None,
            memory_mib: None,
            clients: Clients::default(),
            peers: Peers::default(),
            sign_in: SignIn::default(),
            admin: Admin::default(),
            log: Log::default(),
            outgoing: Vec::new(),
        }
    }

    /// Reads and checks a file. Relative paths in it start from the file's own directory.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        Self::load_with(Some(path), &Variables::default())
    }

    /// The same, with variables that override the file's keys, or stand in its place.
    pub fn load_with(path: Option<&Path>, variables: &Variables) -> Result<Self, ConfigError> {
        let text = path.map(std::fs::read_to_string).transpose()?;
        let mut config = Self::parse_with(&text.unwrap_or_default(), variables)?;
        config.resolve_paths(path.and_then(Path::parent).unwrap_or(Path::new("")));
        Ok(config)
    }

    /// Parses and checks the text of a file, leaving its paths as written.
    pub fn parse(text: &str) -> Result<Self, ConfigError> {
        Self::parse_with(text, &Variables::default())
    }

    fn parse_with(text: &str, variables: &Variables) -> Result<Self, ConfigError> {
        let mut settings = toml::from_str(text.trim_start_matches('\u{feff}'))
            .map_err(|error| ConfigError::Syntax(error.to_string()))?;
        let config = (variables.apply(&mut settings)).and_then(|()| Self::from_settings(settings));
        config.map_err(|error| variables.blame(error))
    }

    fn from_settings(settings: toml::Table) -> Result<Self, ConfigError> {
        let config: Self = serde_path_to_error::deserialize(settings).map_err(|error| {
            let problem = error.inner().message().to_owned();
            match error.path().to_string() {
                // A missing top-level key has no path, but the message names it.
                key if key == "." => ConfigError::Syntax(problem),
                key => ConfigError::Key { key, problem },
            }
        })?;
        config.check()?;
        Ok(config)
    }

    /// Writes a file that [`NodeConfig::load`] reads back, replacing any old one in one durable step.
    pub fn save(&self, path: &Path) -> Result<(), ConfigError> {
        let text = toml::to_string(self).map_err(|error| ConfigError::Syntax(error.to_string()))?;
        let draft = path.with_extension("draft");
        let mut file = File::create(&draft)?;
        file.write_all(text.as_bytes())?;
        // Otherwise a power cut could keep the new name and lose the text.
        file.sync_all()?;
        std::fs::rename(draft, path)?;
        let path = std::path::absolute(path)?;
        Ok(worldkeep_system::sync_directory(
            path.parent().unwrap_or(&path),
        )?)
    }

    fn resolve_paths(&mut self, base: &Path) {
        let optional = [
            &mut self.data,
            &mut self.clients.certificate,
            &mut self.clients.private_key,
        ];
        let of_hosts = self.outgoing.iter_mut().flat_map(OutgoingHost::paths);
        for path in (optional.into_iter().flatten().chain(of_hosts)).chain([&mut self.keys]) {
            *path = base.join(&*path);
        }
    }
}

#[cfg(test)]
mod tests;
