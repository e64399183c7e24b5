//! Three voters and some edges on this machine, each a real process with its own directory.
//!
//! Nodes are numbered from 0, voters first. No process outlives its [`LocalCluster`].

use std::fs::{File, TryLockError};
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::ExitStatus;
use std::time::{Duration, Instant};

use rustix::process::Signal;
use serde_json::Value;
use worldkeep_auth::{KeyError, Signer, WorldKeys};
use worldkeep_config::{ConfigError, NodeConfig, Peer};

use crate::process::{NodeProcess, ReservedPort};
use crate::{Api, ApiError, Role, Status, workspace_binary};

const VOTERS: usize = 3;
const PATIENCE: Duration = Duration::from_secs(90);
const POLL_PERIOD: Duration = Duration::from_millis(20);
const TOKEN_LIFETIME: Duration = Duration::from_secs(24 * 3600);
const LOG_LINES_SHOWN: usize = 25;

type Configure = Box<dyn FnMut(usize, &mut NodeConfig) + Send + Sync>;

/// How to lay out a [`LocalCluster`].
pub struct LocalOptions {
    binary: PathBuf,
    directory: Option<PathBuf>,
    first_port: Option<u16>,
    edges: usize,
    threads: Option<usize>,
    found: bool,
    configure: Configure,
}

impl LocalOptions {
    /// Runs the `worldkeep` program at `binary`, in a temporary directory, on ports that the system chooses.
    pub fn new(binary: impl Into<PathBuf>) -> Self {
        let (binary, configure) = (binary.into(), Box::new(|_, _: &mut NodeConfig| {}));
        Self {
            binary,
            directory: None,
            first_port: None,
            edges: 0,
            threads: None,
            found: true,
            configure,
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
    ports: Vec<ReservedPort>,
    _lock: File,
    _temporary: Option<tempfile::TempDir>,
}

fn lock(directory: &Path) -> Result<File, LocalError> {
    std::fs::create_dir_all(directory)?;
    let file = File::create(directory.join("lock"))?;
    match file.try_lock() {
        Ok(()) => Ok(file),
        Err(TryLockError::WouldBlock) => Err(LocalError::InUse(directory.to_owned())),
        Err(TryLockError::Error(error)) => Err(error.into()),
    }
}

impl LocalCluster {
    /// Starts the nodes, founds a world if they hold none, and waits until all serve.
    pub fn start(options: LocalOptions) -> Result<Self, LocalError> {
        let (directory, temporary) = match &options.directory {
            Some(directory) => (std::path::absolute(directory)?, None),
            None => tempfile::tempdir()
                .map(|temporary| (temporary.path().to_owned(), Some(temporary)))?,
        };
        let (nodes, voters, ports) = Default::default();
        let mut cluster = Self {
            _lock: lock(&directory)?,
            nodes,
            options,
            directory,
            voters,
            ports,
            _temporary: temporary,
        };
        if !cluster.keys().exists() {
            WorldKeys::create(&cluster.keys())?;
        }
        let addresses = [
            cluster.reserve_port()?,
            cluster.reserve_port()?,
            cluster.reserve_port()?,
        ];
        cluster.voters = (1..)
            .zip(addresses)
            .map(|(id, at)| Peer {
                id,
                address: at.to_string(),
            })
            .collect();
        for (id, address) in (1..).zip(addresses) {
            cluster.add_node(Some(id), address)?;
        }
        for _ in 0..cluster.options.edges {
            cluster.add_edge()?;
        }
        cluster.wait_for(
            "the voters to start",
            |_| true,
            |statuses| statuses.len() >= VOTERS,
        )?;
        if cluster.options.found {
            match cluster.admin(0).post_bytes::<Value>("/v1/admin/found", &[]) {
                Err(ApiError::Refused { code, .. }) if code == "already_founded" => {}
                answer => _ = answer?,
            }
            cluster.wait_until_serving()?;
        }
        Ok(cluster)
    }

    /// Deletes the world kept in `directory`, unless a cluster is running there.
    pub fn erase(directory: &Path) -> Result<(), LocalError> {
        let _lock = lock(directory)?;
        Ok(std::fs::remove_dir_all(directory)?)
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

    /// Asks a node to stop, as a service manager would, and waits until it has.
    pub fn terminate(&mut self, node: usize) -> Result<ExitStatus, LocalError> {
        self.signal(node, Signal::TERM);
        self.wait_for_exit(node)
    }

    /// Waits for a node to end by itself.
    pub fn wait_for_exit(&mut self, node: usize) -> Result<ExitStatus, LocalError> {
        let mut process = self.nodes[node]
            .process
            .take()
            .expect("the node was running");
        let deadline = Instant::now() + PATIENCE;
        while Instant::now() < deadline {
            if let Some(status) = process.exit_status() {
                return Ok(status);
            }
            std::thread::sleep(POLL_PERIOD);
        }
        Err(LocalError::TimedOut(format!("node {node} to end")))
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

    /// Freezes a node, with its sockets open.
    pub fn pause(&mut self, node: usize) {
        self.signal(node, Signal::STOP);
        self.nodes[node].paused = true;
    }

    /// Undoes [`LocalCluster::pause`].
    pub fn resume(&mut self, node: usize) {
        self.signal(node, Signal::CONT);
        self.nodes[node].paused = false;
    }

    fn signal(&mut self, node: usize, signal: Signal) {
        if let Some(process) = &mut self.nodes[node].process {
            process.signal(signal);
        }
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

    /// Waits for a serving primary, and returns its number.
    pub fn primary(&mut self) -> Result<usize, LocalError> {
        let newest = |statuses: &[(usize, Status)]| {
            let term = statuses.iter().map(|(_, status)| status.term).max();
            let leads = |status: &Status| {
                status.role == Role::Primary && status.serving && Some(status.term) == term
            };
            statuses
                .iter()
                .find(|(_, status)| leads(status))
                .map(|(node, _)| *node)
        };
        let statuses =
            self.wait_for("a primary", |_| true, |statuses| newest(statuses).is_some())?;
        Ok(newest(&statuses).expect("just checked"))
    }

    /// Waits until every node that is neither killed nor paused serves.
    pub fn wait_until_serving(&mut self) -> Result<(), LocalError> {
        self.wait_for("every node to serve", |status| status.serving, |_| true)
            .map(drop)
    }

    /// Waits until every node that is neither killed nor paused has the same offset and checksum.
    pub fn wait_until_agreed(&mut self) -> Result<Status, LocalError> {
        let agreed = |statuses: &[(usize, Status)]| {
            statuses
                .is_sorted_by(|(_, a), (_, b)| (a.offset, &a.checksum) == (b.offset, &b.checksum))
        };
        Ok(self
            .wait_for("the nodes to agree", |status| status.serving, agreed)?
            .swap_remove(0)
            .1)
    }

    /// Waits until every active node answers, `each` holds for every answer, and `all` for them together.
    fn wait_for(
        &mut self,
        what: &str,
        each: impl Fn(&Status) -> bool,
        all: impl Fn(&[(usize, Status)]) -> bool,
    ) -> Result<Vec<(usize, Status)>, LocalError> {
        let deadline = Instant::now() + PATIENCE;
        loop {
            self.check_running()?;
            let active = self
                .nodes
                .iter()
                .enumerate()
                .filter(|(_, node)| node.process.is_some() && !node.paused);
            let statuses: Result<Vec<_>, ApiError> = active
                .map(|(number, node)| Ok((number, node.api.status()?)))
                .collect();
            match statuses {
                Ok(statuses)
                    if statuses.iter().all(|(_, status)| each(status)) && all(&statuses) =>
                {
                    return Ok(statuses);
                }
                last if Instant::now() > deadline => {
                    return Err(LocalError::TimedOut(format!("{what}: {last:?}")));
                }
                _ => std::thread::sleep(POLL_PERIOD),
            }
        }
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
