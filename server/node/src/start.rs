//! Builds a node from its configuration.

use std::io::ErrorKind;
use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;

use mio::Poll;
use mio::net::UdpSocket;
use worldkeep_auth::tls::{ClientTls, PeerTls};
use worldkeep_auth::{TokenClock, WorldKeys, random_bytes};
use worldkeep_cluster::{Member, VoterId};
use worldkeep_config::{NodeConfig, NodeKind, Peers};
use worldkeep_log::RealDisk;
use worldkeep_metrics::Metrics;
use worldkeep_net::{FileUse, LinkSettings, Mailbox, Offers, XdpDevice, XdpSender};
use worldkeep_parts::{Authenticator, LoadBudget, Parts, VoterParts};

use crate::admission::Admission;
use crate::certificate::Certificate;
use crate::compiler::ConfinedCompiler;
use crate::memory::{self, BUDGET, MemoryBudget};
use crate::node::{Exit, Node};
use crate::process::{self, Priority};
use crate::sign_in::Doorkeeper;
use crate::threads::sessions::{DATAGRAM_THREADS_MAX, Ports};
use crate::threads::tunnels::Tunnels;
use crate::threads::{self, Router, VoterAddresses};
use crate::{FileReader, NodeError, Program, SuccessorCheck, http, outgoing};

/// What clients must leave, and the node's own files but for its session threads'.
const OPEN_FILES_MIN: usize = FileUse::Client as usize + 64;
/// Its polls, wakers and UDP sockets, with those of its tunnels.
const FILES_PER_SESSION_THREAD: usize = 8;
/// A limit on open files that allows fewer was probably left at the system's default.
const FEW_CONNECTIONS: usize = 10_000;
const SESSION_THREADS_MAX: usize = 16;
/// So many frames a second take under half a core, and are not worth any wait to save.
const FRAMES_AT_ONCE: u64 = 40_000;
/// With the players' own packets, about what the narrowest virtual machines' networks pass.
const FIRST_RATION: u64 = 90_000;
const HTTP_THREADS_MAX: usize = 4;

/// Runs a node until it is told to stop or to restart. Its threads end only with the process.
/// `commit` is the one that the program was built from.
pub fn run(
    config: NodeConfig,
    commit: &'static str,
    check_successor: SuccessorCheck,
    read_file: FileReader,
) -> Result<Exit, NodeError> {
    process::end_on_any_panic();
    let watch = std::thread::Builder::new().name("memory-use".to_owned());
    watch.spawn(|| memory::keep_watching_use())?;
    let budget = MemoryBudget::new(config.memory_mib, session_threads(&config));
    let _small_pages = (budget.as_ref())
        .is_ok_and(|it| it.is_small())
        .then(process::SmallPages::begin);
    let keys = load_keys(&config)?;
    let certificate = Certificate::watch(&keys, &config.clients)?;
    let listener = listen("clients.listen", config.clients.listen)?;
    outgoing::start(&config, &keys)?;
    check_open_files(&config)?;
    let (mut engine, budget) = (engine_config(&config), budget?);
    if budget.is_small() {
        crate::freed_memory::stop_keeping();
    }
    let node_bytes = usize::try_from(budget.usable_bytes).unwrap_or(usize::MAX);
    let load_budget = LoadBudget::fit(&mut engine, node_bytes);
    let admission = Admission::new(
        config.clients.connections_max.unwrap_or(usize::MAX),
        config.clients.connections_per_address_max,
        load_budget.connections.clone(),
    );
    admission.fit_to(node_bytes);
    let metrics = engine.sessions.metrics.clone();
    let doorkeeper = Arc::new(Doorkeeper::new(&keys, &config.sign_in, metrics));
    let udp = listen_for_datagrams(&config, listener.local_addr()?);
    let takes_datagrams = !udp.is_empty();
    let router = start_engine(&config, engine, &load_budget, keys, doorkeeper.clone(), udp)?;
    outgoing::watch_secrets();
    tracing::info!(
        role = ?config.role,
        id = config.id,
        clients = %listener.local_addr()?,
        tls = certificate.is_some(),
        datagrams = takes_datagrams,
        threads = router.connection_groups.len(),
        version = env!("CARGO_PKG_VERSION"),
        commit,
        "started"
    );
    let node = Node::new(
        config,
        commit,
        router,
        doorkeeper,
        admission,
        certificate,
        load_budget,
    );
    let http_threads = (process::cpu_count() / 2).clamp(1, HTTP_THREADS_MAX);
    let crowd_threads = http::start_crowd_threads(http_threads)?;
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(http_threads)
        .max_blocking_threads(HTTP_THREADS_MAX)
        .thread_name("http")
        .enable_all()
        .build()?;
    let exit = runtime.block_on(async {
        tokio::spawn(http::serve(
            Arc::clone(&node),
            tokio::net::TcpListener::from_std(listener)?,
            check_successor,
            read_file,
            crowd_threads.handle().clone(),
        ));
        node.run().await
    });
    runtime.shutdown_background();
    crowd_threads.shutdown_background();
    Ok(exit?)
}

/// Checks the keys, the certificate, the data directory, the addresses and the device that a node's
/// file names. The node itself may be running, and holding the ports
/// for which `may_be_held` is true.
pub fn check_files(
    config: &NodeConfig,
    may_be_held: impl Fn(u16) -> bool,
) -> Result<(), NodeError> {
    let keys = load_keys(config)?;
    keys.check_newest_authority().map_err(NodeError::Keys)?;
    if config.clients.encrypted() {
        let tls = ClientTls::new(&keys, &config.clients);
        (tls.and_then(|it| it.check_dates())).map_err(NodeError::Certificate)?;
    }
    check_open_files(config)?;
    outgoing::check(config)?;
    // Binding cannot show this while the running node holds the port.
    if let Some(address) = peers_address(config).filter(|it| overlap(*it, config.clients.listen)) {
        let cause = std::io::Error::new(ErrorKind::AddrInUse, "`clients.listen` has that port");
        let key = "peers.listen";
        return Err(NodeError::Listen {
            key,
            address,
            cause,
        });
    }
    for (key, address) in listening_addresses(config) {
        match listen(key, address) {
            Err(NodeError::Listen { cause, .. })
                if cause.kind() == ErrorKind::AddrInUse && may_be_held(address.port()) => {}
            bound => drop(bound?),
        }
    }
    if let Some(xdp) = &config.clients.xdp {
        let device = XdpDevice::find(xdp, config.clients.listen);
        (device.and_then(|device| XdpSender::check(&device))).map_err(NodeError::Xdp)?;
    }
    MemoryBudget::new(config.memory_mib, session_threads(config))?;
    if let (Some(id), Some(data)) = (config.id, &config.data) {
        RealDisk::check(data)?;
        if let Some(metadata) = worldkeep_log::peek_at_metadata(data) {
            worldkeep_cluster::check_metadata(&metadata, VoterId(id), &cluster_config(config))?;
        }
    }
    Ok(())
}

/// Refuses settings that give a node less memory than it runs with, and too little for its world.
pub fn check_room(config: &NodeConfig, bytes: u64, memory_bytes: u64) -> Result<(), NodeError> {
    let threads = session_threads(config);
    let budget = MemoryBudget::new(config.memory_mib, threads)?;
    let capacity = memory::of_node(config, budget, threads).capacity();
    let room = capacity.bytes_max_without_say() as u64;
    match budget.usable_bytes < memory_bytes && bytes > room {
        true => Err(NodeError::TooLittleMemory(
            bytes.div_ceil(1 << 20),
            room >> 20,
        )),
        false => Ok(()),
    }
}

/// Whether no process can listen on both. The wildcard of IPv6 takes in IPv4 too.
fn overlap(one: SocketAddr, other: SocketAddr) -> bool {
    let covers = |wide: SocketAddr, it: SocketAddr| {
        wide.ip() == it.ip() || wide.ip().is_unspecified() && (wide.is_ipv6() || it.is_ipv4())
    };
    one.port() == other.port() && one.port() != 0 && (covers(one, other) || covers(other, one))
}

/// Each with its key in the node's file.
pub fn listening_addresses(
    config: &NodeConfig,
) -> impl Iterator<Item = (&'static str, SocketAddr)> + use<> {
    let peers = peers_address(config).map(|address| ("peers.listen", address));
    [("clients.listen", config.clients.listen)]
        .into_iter()
        .chain(peers)
}

fn peers_address(config: &NodeConfig) -> Option<SocketAddr> {
    (config.peers.listen).or((config.role != NodeKind::Edge).then_some(Peers::DEFAULT_LISTEN))
}

fn load_keys(config: &NodeConfig) -> Result<WorldKeys, NodeError> {
    let keys = WorldKeys::load(&config.keys).map_err(NodeError::Keys)?;
    PeerTls::new(&keys).map_err(NodeError::Keys)?;
    Ok(keys)
}

pub(crate) fn cluster_config(config: &NodeConfig) -> worldkeep_cluster::Config {
    let member = |voter: &worldkeep_config::Peer| Member {
        id: VoterId(voter.id),
        address: voter.address.clone(),
    };
    let voters = config.peers.voters.iter().map(member);
    let boot = u64::from_le_bytes(random_bytes());
    let mut cluster = worldkeep_cluster::Config::new(boot, voters.collect());
    cluster.spare = config.peers.spare.as_ref().map(member);
    cluster.copies = config.peers.copies.iter().map(member).collect();
    (cluster.place.region, cluster.place.zone) = (config.region.clone(), config.zone.clone());
    cluster.tuning.redial_max = worldkeep_net::Links::redial_max();
    if let Some(edges) = config.peers.edges_max {
        cluster.tuning.voter_fanout = edges.get();
        cluster.tuning.fanout = edges.get();
    }
    if let Some(messages) = config.peers.feed_messages_per_second {
        cluster.tuning.feed_messages_per_second = messages.get();
    }
    cluster
}

fn listen(key: &'static str, address: SocketAddr) -> Result<TcpListener, NodeError> {
    worldkeep_net::listen(address).map_err(|cause| NodeError::Listen {
        key,
        address,
        cause,
    })
}

/// A socket for each session thread, and then as many for QUIC. Or none, and clients play over
/// their WebSockets.
fn listen_for_datagrams(config: &NodeConfig, address: SocketAddr) -> Vec<UdpSocket> {
    let sockets = match session_threads(config) {
        _ if !config.clients.datagrams => Ok(Vec::new()),
        threads @ ..=DATAGRAM_THREADS_MAX => worldkeep_net::listen_for_datagrams(address, threads),
        _ => Err(std::io::Error::other(format!(
            "they work with at most {DATAGRAM_THREADS_MAX} session threads"
        ))),
    };
    sockets.unwrap_or_else(|error| {
        tracing::warn!(%address, %error, "cannot take datagrams, so players on lossy links will wait longer");
        Vec::new()
    })
}

/// As many session threads as can have a queue get one. The others send by their sockets.
fn open_xdp_queues(config: &NodeConfig, udp: &[UdpSocket]) -> Vec<XdpSender> {
    let (Some(xdp), Some(socket)) = (&config.clients.xdp, udp.first()) else {
        return Vec::new();
    };
    let (mut senders, threads) = (Vec::new(), session_threads(config));
    let mut open = || {
        let device = XdpDevice::find(xdp, socket.local_addr()?)?;
        for queue in 0..threads as u32 {
            senders.push(XdpSender::open(&device, queue)?);
        }
        Ok(device.name)
    };
    match open().map_err(NodeError::Xdp) {
        Ok(device) => tracing::info!(device, "sending by AF_XDP"),
        Err(error) => {
            let count = senders.len();
            tracing::warn!("{count} of {threads} session threads send by AF_XDP: {error}");
        }
    }
    senders
}

fn check_open_files(config: &NodeConfig) -> Result<(), NodeError> {
    let files = process::raise_open_files_limit();
    let files_min = OPEN_FILES_MIN
        + FILES_PER_SESSION_THREAD * session_threads(config)
        + outgoing::files_needed(config);
    if files < files_min {
        return Err(NodeError::OpenFiles(files, files_min));
    }
    let (room, wanted) = (FileUse::Client.files_max(), config.clients.connections_max);
    if room < wanted.unwrap_or(FEW_CONNECTIONS) as u64 {
        tracing::warn!(
            files,
            "the limit on open files leaves room for fewer than {room} clients"
        );
    }
    Ok(())
}

/// Leaves CPUs for the threads that every call passes through: two on an edge, four on a voter.
fn session_threads(config: &NodeConfig) -> usize {
    let cpus = process::cpu_count();
    let share = if config.role != NodeKind::Edge {
        cpus / 2
    } else {
        cpus * 3 / 4
    };
    config
        .clients
        .threads
        .unwrap_or(share.clamp(1, SESSION_THREADS_MAX))
}

fn engine_config(config: &NodeConfig) -> worldkeep_parts::Config {
    let connection_groups = session_threads(config);
    let seed = u64::from_le_bytes(random_bytes());
    let mut engine =
        worldkeep_parts::Config::new(cluster_config(config), connection_groups as u16, seed);
    let frames = config.clients.frames_per_second_max.unwrap_or(u64::MAX);
    engine.sessions.connection_groups = connection_groups as u16;
    engine.sessions.frames_per_second = frames.div_ceil(connection_groups as u64);
    engine.sessions.frames_at_once_per_second = FRAMES_AT_ONCE.div_ceil(connection_groups as u64);
    // An operator who sets a limit knows the network.
    let first = config.clients.frames_per_second_max.unwrap_or(FIRST_RATION);
    engine.sessions.first_ration = (!config.clients.listen.ip().is_loopback())
        .then(|| first.div_ceil(connection_groups as u64));
    engine.client_names = config.clients.authorities();
    engine.sessions.stopwatch = engine.writer.stopwatch;
    // A program may be run by a user who may not read it.
    engine.sessions.build = (Program::this().and_then(|it| it.build())).unwrap_or_else(|error| {
        tracing::warn!(
            "clients from other nodes will get snapshots: cannot read this program: {error}"
        );
        u64::from_le_bytes(random_bytes())
    });
    if let Some(hold) = config.clients.frame_hold_max_ms {
        engine.sessions.hold_max = std::time::Duration::from_millis(hold);
    }
    engine
}

fn start_engine(
    config: &NodeConfig,
    mut engine: worldkeep_parts::Config,
    load_budget: &LoadBudget,
    keys: WorldKeys,
    doorkeeper: Arc<Doorkeeper>,
    udp: Vec<UdpSocket>,
) -> Result<Arc<Router>, NodeError> {
    let token_clock = doorkeeper.clock().clone();
    let doorkeeper: Arc<dyn Authenticator> = doorkeeper;
    let listener = peers_address(config)
        .map(|address| listen("peers.listen", address))
        .transpose()?;
    let budget = MemoryBudget::new(config.memory_mib, session_threads(config))?;
    let budget = *BUDGET.get_or_init(|| budget);
    engine.memory = Some(memory::of_node(config, budget, session_threads(config)));
    let (parts, voter) = match (config.id, &config.data) {
        (Some(id), Some(data)) => {
            let storage = worldkeep_parts::open_storage(
                RealDisk::open(data)?,
                Default::default(),
                engine.cluster.format_level_max,
            )?;
            let compiler = Arc::new(ConfinedCompiler::new(budget.compiler_bytes_max())?);
            let (parts, voter) =
                Parts::voter(VoterId(id), &engine, storage, compiler, &doorkeeper)?;
            (parts, Some(voter))
        }
        _ => {
            let bound = listener.as_ref().map(TcpListener::local_addr).transpose()?;
            let relay_address =
                bound.map(|bound| config.peers.advertise.clone().unwrap_or(bound.to_string()));
            (Parts::edge(&engine, relay_address, &doorkeeper)?, None)
        }
    };
    let xdp = open_xdp_queues(config, &udp);
    let links = LinkSettings {
        me: parts.replica.id(),
        keys,
        encryption: config.peers.tls,
        listener,
    };
    let metrics = engine.sessions.metrics;
    let router = spawn_parts(
        parts,
        voter,
        (metrics, load_budget),
        links,
        token_clock,
        udp,
        xdp,
    )?;
    Ok(router)
}

fn spawn_parts(
    parts: Parts,
    voter: Option<VoterParts<RealDisk>>,
    (metrics, load_budget): (Metrics, &LoadBudget),
    links: LinkSettings,
    token_clock: TokenClock,
    mut udp: Vec<UdpSocket>,
    xdp: Vec<XdpSender>,
) -> std::io::Result<Arc<Router>> {
    let replica_poll = Poll::new()?;
    let group_polls = parts
        .connection_groups
        .iter()
        .map(|_| Poll::new())
        .collect::<Result<Vec<_>, _>>()?;
    let group_mailboxes = group_polls
        .iter()
        .map(Mailbox::for_poll)
        .collect::<Result<_, _>>()?;
    let router = Router::new(Mailbox::for_poll(&replica_poll)?, group_mailboxes, metrics);
    if let Some(voter) = voter {
        let VoterAddresses {
            log,
            background,
            compiler,
            ..
        } = &router.voter;
        threads::spawn("log", Priority::Urgent, voter.log, log, &router)?;
        threads::spawn(
            "checkpoint",
            Priority::Low,
            voter.background,
            background,
            &router,
        )?;
        threads::spawn_writer(voter.intake, voter.writer, &router)?;
        threads::spawn(
            "compiler",
            Priority::Normal,
            voter.compiler,
            compiler,
            &router,
        )?;
    }
    threads::spawn_committed(parts.committed, parts.router, &router)?;
    let tunnels = Tunnels::spawn(
        udp.split_off(udp.len() / 2),
        &router,
        &load_budget.connections,
    )?;
    let mut xdp = xdp.into_iter();
    let offers = Offers::new(udp.len());
    let mut ports = udp.into_iter().zip(tunnels).map(|(socket, tunnels)| Ports {
        socket,
        tunnels,
        xdp: xdp.next(),
        offers: offers.clone(),
    });
    for (number, (group, poll)) in parts
        .connection_groups
        .into_iter()
        .zip(group_polls)
        .enumerate()
    {
        threads::sessions::spawn(number, group, poll, ports.next(), &router, load_budget)?;
    }
    memory::exhausted_start::give_up_world_if_waiting(&router)?;
    threads::replica::spawn(parts.replica, replica_poll, links, token_clock, &router)?;
    threads::stall_timer::spawn(&router)?;
    Ok(router)
}
