//! A world's voters and some edges on this machine, each a real process with its own directory.
//!
//! Nodes are numbered from 0, voters first. No process outlives its [`LocalCluster`].

mod directory;
mod options;
#[cfg(unix)]
mod signals;
mod waiting;

use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::ExitStatus;
use std::time::Duration;

use serde_json::Value;
use worldkeep_auth::{KeyError, Signer};
use worldkeep_config::{ConfigError, NodeConfig, Peer};

use crate::process::{NodeProcess, ReservedPort};
use crate::{Api, ApiError};
pub use options::LocalOptions;

const TOKEN_LIFETIME: Duration = Duration::from_secs(24 * 3600);
const LOG_LINES_SHOWN: usize = 25;

/// Why a local cluster did not do as asked.
#[derive(Debug, thiserror::Error)]
pub enum LocalError {
    #[error(transparent)]
    Io(#[from] std::io::Error),
    #[error(transparent)]
    Keys(#[from] KeyError),
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error(transparent)]
    Api(#[from] ApiError),
    #[error("node {node} ended with {status}:\n{log}")]
    Exited {
        node: usize,
        status: ExitStatus,
        log: String,
    },
    #[error("a cluster is already running in {}", .0.display())]
    InUse(PathBuf),
    #[error("{} belongs to a world that is not a local cluster's, so it is left alone", .0.display())]
    OtherWorld(PathBuf),
    #[error("a node of another cluster is using {0}; stop it, or choose another port")]
    PortTaken(SocketAddr),
    #[error("gave up waiting for {0}")]
    TimedOut(String),
}

struct LocalNode {
    config: NodeConfig,
    directory: PathBuf,
    api: Api,
    process: Option<NodeProcess>,
    paused: bool,
}

/// A running cluster. If a test panics, the end of each node's log is printed.
pub struct LocalCluster {
    // First, so that the processes end before their directory goes.
    nodes: Vec<LocalNode>,
    options: LocalOptions,
    directory: PathBuf,
    voters: Vec<Peer>,
    copies: Vec<Peer>,
    ports: Vec<ReservedPort>,
    _lock: directory::Lock,
    _temporary: Option<tempfile::TempDir>,
}

impl LocalCluster {
    /// Starts the nodes, founds a world if they hold none, and waits until all serve.
    pub fn start(options: LocalOptions) -> Result<Self, LocalError> {
        let (directory, temporary) = match &options.directory {
            Some(directory) => (std::path::absolute(directory)?, None),
            None => tempfile::tempdir()
                .map(|temporary| (temporary.path().to_owned(), Some(temporary)))?,
        };
        let (nodes, voters, copies, ports) = Default::default();
        let mut cluster = Self {
            _lock: directory::lock(&directory)?,
            nodes,
            options,
            directory,
            voters,
            copies,
            ports,
            _temporary: temporary,
        };
        directory::forget_addresses(&cluster.directory);
        directory::provide_keys(&cluster.keys())?;
        let voter_count = cluster.options.voters;
        let addresses = (0..voter_count + cluster.options.copies).map(|_| cluster.reserve_port());
        let addresses = addresses.collect::<Result<Vec<_>, _>>()?;
        cluster.voters = (1..)
            .zip(&addresses)
            .map(|(id, at)| Peer {
                id,
                address: at.to_string(),
            })
            .collect();
        cluster.copies = cluster.voters.split_off(voter_count);
        for (id, address) in (1..).zip(addresses) {
            cluster.add_node(Some(id), address)?;
        }
        for _ in 0..cluster.options.edges {
            cluster.add_edge()?;
        }
        cluster.wait_for(
            "the voters to start",
            |_| true,
            |statuses| statuses.len() >= voter_count,
        )?;
        if cluster.options.found {
            match cluster
                .admin(0)
                .post_bytes::<Value>("/v1/admin/found?held=false", &[])
            {
                Err(ApiError::Refused { code, .. }) if code == "already_founded" => {}
                answer => _ = answer?,
            }
            cluster.wait_until_serving()?;
        }
        Ok(cluster)
    }

    /// Starts another edge and returns its number, without waiting for it to serve.
    pub fn add_edge(&mut self) -> Result<usize, LocalError> {
        let address = self.reserve_port()?;
        self.add_node(None, address)
    }

    /// Starts voter `new`, with an empty disk, to take the seat of voter `old` once the cluster is told.
    pub fn add_replacement(&mut self, old: u32, new: u32) -> Result<usize, LocalError> {
        let address = self.reserve_port()?;
        self.voters.retain(|voter| voter.id != old);
        self.voters.push(Peer {
            id: new,
            address: address.to_string(),
        });
        self.add_node(Some(new), address)
    }

    /// Starts voters 2 and 3 beside a world's only one, and lists them in that one's file.
    pub fn add_newcomers(&mut self) -> Result<[usize; 2], LocalError> {
        let addresses = [self.reserve_port()?, self.reserve_port()?];
        self.voters
            .extend((2..).zip(addresses).map(|(id, address)| Peer {
                id,
                address: address.to_string(),
            }));
        let first = &mut self.nodes[0];
        first.config.peers.voters = self.voters.clone();
        first.config.save(&first.directory.join("node.toml"))?;
        Ok([
            self.add_node(Some(2), addresses[0])?,
            self.add_node(Some(3), addresses[1])?,
        ])
    }

    fn reserve_port(&mut self) -> Result<SocketAddr, LocalError> {
        Ok(self.ports.push_mut(ReservedPort::any()?).address)
    }

    fn add_node(
        &mut self,
        voter: Option<u32>,
        peer_address: SocketAddr,
    ) -> Result<usize, LocalError> {
        let node = self.nodes.len();
        let name = voter.map_or_else(|| format!("edge{}", node + 1), |id| format!("voter{id}"));
        let directory = self.directory.join(name);
        std::fs::create_dir_all(&directory)?;
        let mut config = match voter {
            Some(id) if self.copies.iter().any(|copy| copy.id == id) => {
                NodeConfig::copy(id, self.keys(), directory.join("data"))
            }
            Some(id) => NodeConfig::voter(id, self.keys(), directory.join("data")),
            None => NodeConfig::edge(self.keys()),
        };
        config.clients.listen = match self.options.first_port {
            Some(first) => (Ipv4Addr::LOCALHOST, first.saturating_add(node as u16)).into(),
            None => self.reserve_port()?,
        };
        config.clients.threads = self.options.threads;
        config.peers.listen = Some(peer_address);
        config.peers.voters = self.voters.clone();
        config.peers.copies = self.copies.clone();
        (self.options.configure)(node, &mut config);
        let scheme = if config.clients.encrypted() {
            "https"
        } else {
            "http"
        };
        let api = Api::admin(
            &format!("{scheme}://{}", config.clients.listen),
            &self.keys(),
        )?;
        self.nodes.push(LocalNode {
            config,
            directory,
            api,
            process: None,
            paused: false,
        });
        self.restart(node)?;
        Ok(node)
    }

    /// How many nodes there are, running or not.
    pub fn node_count(&self) -> usize {
        self.nodes.len()
    }

    /// The directory of the world's keys.
    pub fn keys(&self) -> PathBuf {
        self.directory.join("keys")
    }

    /// Holds the node's `node.toml`, its `node.log`, and a voter's `data`.
    pub fn node_directory(&self, node: usize) -> &Path {
        &self.nodes[node].directory
    }

    /// A node's settings.
    pub fn config(&self, node: usize) -> &NodeConfig {
        &self.nodes[node].config
    }

    /// Changes take effect at the next [`LocalCluster::restart`].
    pub fn config_mut(&mut self, node: usize) -> &mut NodeConfig {
        &mut self.nodes[node].config
    }

    /// Where a node serves WebSocket clients and HTTP.
    pub fn address(&self, node: usize) -> SocketAddr {
        self.config(node).clients.listen
    }

    /// Every node's `ws://` or `wss://` URL, without a path.
    pub fn urls(&self) -> Vec<String> {
        self.nodes
            .iter()
            .map(|node| node.api.url().replacen("http", "ws", 1))
            .collect()
    }

    /// A node's HTTP API, as an administrator.
    pub fn admin(&self, node: usize) -> Api {
        self.nodes[node].api.clone()
    }

    /// A token for the player `subject`.
    pub fn player_token(&self, subject: &str) -> String {
        Signer::for_players(&self.keys())
            .expect("the keys were there at the start")
            .sign(subject, TOKEN_LIFETIME)
    }

    /// A token for an administrator.
    pub fn admin_token(&self) -> String {
        Signer::for_admins(&self.keys())
            .expect("the keys were there at the start")
            .sign("admin", TOKEN_LIFETIME)
    }

    /// The process of a node that was started and not killed.
    pub fn pid(&self, node: usize) -> Option<u32> {
        self.nodes[node].process.as_ref().map(NodeProcess::id)
    }

    /// Ends a node at once, as a crash would.
    pub fn kill(&mut self, node: usize) {
        self.nodes[node].process = None;
    }

    /// Starts a node, killing it first if it runs, without waiting for it to serve.
    pub fn restart(&mut self, node: usize) -> Result<(), LocalError> {
        self.kill(node);
        let LocalNode {
            config,
            directory,
            process,
            paused,
            ..
        } = &mut self.nodes[node];
        let file = directory.join("node.toml");
        config.save(&file)?;
        *process = Some(NodeProcess::spawn(
            &self.options.binary,
            &file,
            &directory.join("node.log"),
        )?);
        *paused = false;
        Ok(())
    }

    /// Fails if a node has ended without being told to.
    pub fn check_running(&mut self) -> Result<(), LocalError> {
        for node in 0..self.nodes.len() {
            if let Some(status) = self.nodes[node]
                .process
                .as_mut()
                .and_then(NodeProcess::exit_status)
            {
                return Err(LocalError::Exited {
                    node,
                    status,
                    log: self.log_tail(node),
                });
            }
        }
        Ok(())
    }

    /// All that a node has logged, over all its runs.
    pub fn log(&self, node: usize) -> String {
        std::fs::read_to_string(self.node_directory(node).join("node.log")).unwrap_or_default()
    }

    fn log_tail(&self, node: usize) -> String {
        let log = self.log(node);
        log.lines()
            .skip(log.lines().count().saturating_sub(LOG_LINES_SHOWN))
            .collect::<Vec<_>>()
            .join("\n")
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            for node in 0..self.nodes.len() {
                eprintln!("--- the log of node {node} ends:\n{}", self.log_tail(node));
            }
        }
    }
}
