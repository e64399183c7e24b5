//! A whole run on this machine: three voters, any edges, and the workers, each its own process.

mod faults;
mod host;
mod link;
#[cfg(target_os = "linux")]
mod receiving;
mod relay;
mod veth;
mod watch;

pub use faults::{Kind, Schedule, Series, Target};
pub use host::host;
pub use link::{LinkOptions, link};

use crate::bots::Transport;
use crate::children::Child;
use crate::coordinator::{self, Mischief, Played, Stage};
use crate::machine::{self, Cpus, on};
use crate::wire::Script;
use anyhow::{Context, Result};
use clap::ValueEnum;
use faults::Faults;
use relay::Switchboard;
use std::path::PathBuf;
use std::process::Command;
use veth::Veth;
use worldkeep_admin::{LocalCluster, LocalOptions};
use worldkeep_config::{Encryption, NodeConfig, Peer, Peers, Xdp};

const VOTERS: usize = 3;
/// Of a process's limit on open files, a quarter but at most this many are not for players' sockets.
const SPARE_FILES_MAX: u64 = 2000;
/// What a node does not give to players.
const NODE_FILES: u64 = 640;
/// More sockets to one address would use up most of the ports.
const OPEN_FILES_ASSUMED_MAX: u64 = 20_000;
/// Few enough for a crowd, where each player hears of every call.
const PLAYERS_PER_BOT_THREAD: usize = 150;
/// In a run of this size, bots that wait behind the servers' threads would be scored against them.
const DIVIDED_CORES_MIN: usize = 16;
const DIVIDED_PLAYERS_PER_CORE: usize = 250;

/// How to lay a run out on this machine. What is `None` is chosen to fit.
#[derive(Clone, Debug, Default)]
pub struct Layout {
    pub worldkeep: PathBuf,
    pub emberfall: PathBuf,
    pub module: Vec<u8>,
    pub directory: PathBuf,
    pub edges: Option<usize>,
    pub transport: Transport,
    /// Joins bots and nodes by veth pairs instead of loopback.
    pub veth: bool,
    /// Keeps players off the voters.
    pub edges_only: bool,
    pub node_threads: Option<usize>,
    pub frames_per_second: Option<u64>,
    pub hold_ms: Option<u64>,
    pub bot_threads: Option<usize>,
    pub server_cpus: Option<Cpus>,
    pub tls: bool,
    pub faults: Option<Schedule>,
}

/// A run whose cluster is still up, since the record of what committed may still be arriving.
pub struct LocalRun {
    pub played: Played,
    _servers: Servers,
}

struct Servers {
    cluster: LocalCluster,
    cpus: Option<Cpus>,
}

impl Servers {
    fn restart(&mut self, node: usize) -> Result<()> {
        on(self.cpus.as_ref(), || Ok(self.cluster.restart(node)?))
    }
}

/// Each node's part of the servers' CPUs. Left to itself, each would count on having them all.
#[derive(Clone, Copy)]
struct Share {
    threads: usize,
    frames_per_second: Option<u64>,
}

impl Share {
    fn of(cores: usize, hosts: usize, layout: &Layout) -> Share {
        // The rest runs the calls, and keeps every node's copy of the world.
        let for_sessions = (cores * 3).div_ceil(4);
        Share {
            threads: (layout.node_threads).unwrap_or(for_sessions.div_ceil(hosts)),
            frames_per_second: (layout.frames_per_second)
                .map(|frames| frames.div_ceil(hosts as u64)),
        }
    }
}

/// The servers' CPUs and the bots', if the two are kept apart.
fn divide_cpus(layout: &Layout, players: usize) -> Result<Option<(Cpus, Cpus)>> {
    if let Some(servers) = &layout.server_cpus {
        return Ok(Some((
            servers.clone(),
            servers.others().context("--server-cpus")?,
        )));
    }
    let cores = machine::cores();
    let is_full = cores >= DIVIDED_CORES_MIN && players >= DIVIDED_PLAYERS_PER_CORE * cores;
    let Some(all) = Cpus::allowed().ok().filter(|_| is_full) else {
        return Ok(None);
    };
    // Veth pairs move the receiver's half of each packet to the bots' side, and its CPUs go with it.
    let sixteenths = if layout.veth { 10 } else { 7 };
    // The disk's interrupts tend to go to the first or the last, and are the servers' to pay for.
    let bots = all.part(1, cores * sixteenths / 16);
    Ok(Some((bots.others()?, bots)))
}

/// An empty world, and workers that wait for their coordinator.
struct Local {
    workers: Vec<Child>,
    servers: Servers,
    stage: Stage,
    switchboard: Switchboard,
    /// The first node that takes players.
    first_host: usize,
}

pub fn play(layout: &Layout, script: &Script) -> Result<LocalRun> {
    let Local {
        mut servers,
        stage,
        mut workers,
        switchboard,
        first_host,
    } = set_up(layout, script)?;
    let mut faults = layout.faults.clone().map(|schedule| Faults {
        schedule,
        first_host,
        servers: &mut servers,
        switchboard,
        workers: &mut workers,
    });
    let played = coordinator::play(
        &stage,
        script,
        faults.as_mut().map(|faults| faults as &mut dyn Mischief),
    );
    // A node that ended by itself explains whatever else went wrong.
    servers.cluster.check_running()?;
    Ok(LocalRun {
        played: played?,
        _servers: servers,
    })
}

fn set_up(layout: &Layout, script: &Script) -> Result<Local> {
    let players = script.workload()?.players as usize;
    let files = machine::open_files_max().min(OPEN_FILES_ASSUMED_MAX);
    let sockets_max = (files - (files / 4).min(SPARE_FILES_MAX)) as usize;
    let half = machine::cores().div_ceil(2);
    let (server_cpus, bot_cpus) = divide_cpus(layout, players)?.unzip();
    let (bot_cpus, receiving_cpus) = match layout.veth {
        true => bot_cpus.as_ref().map(veth::divide).unzip(),
        false => (bot_cpus, None),
    };
    let server_cores = match &server_cpus {
        Some(cpus) if layout.server_cpus.is_some() || layout.veth => cpus.count(),
        _ => half,
    };
    let bot_cores = bot_cpus.as_ref().map_or(half, Cpus::count);
    if let Some(cpus) = bot_cpus.as_ref().filter(|_| layout.server_cpus.is_some()) {
        cpus.confine(None)?;
    }
    // With faults there is room for everyone even with one node down.
    let hosts_needed = players.div_ceil(sockets_max) + usize::from(layout.faults.is_some());
    let voter_hosts = if layout.edges_only { 0 } else { VOTERS };
    let hits_edges = matches!(&layout.faults, Some(Schedule::Seeded(series)) if series.targets.contains(&Target::Edge));
    let edges_min = usize::from(hits_edges);
    let edges = layout
        .edges
        .unwrap_or(hosts_needed.saturating_sub(voter_hosts).max(edges_min));
    anyhow::ensure!(edges >= edges_min, "there is no edge to hit: raise --edges");
    let hosts = voter_hosts + edges;
    let room = machine::open_files_max()
        .saturating_sub(NODE_FILES)
        .min(u32::MAX.into()) as usize;
    anyhow::ensure!(
        hosts * room >= players,
        "{players} players need more --edges: a node has files for {room}"
    );
    eprintln!("Starting 3 voters and {edges} edges for {players} players.");

    let switchboard = Switchboard::default();
    // One node is away for most of a rolling restart, and the others need all the threads.
    let away = usize::from(matches!(layout.faults, Some(Schedule::RollingRestart)));
    let share = Share::of(server_cores, (hosts - away).max(1), layout);
    let lay_veth = || Veth::lay(VOTERS + edges, share.threads);
    let veth = layout.veth.then(lay_veth).transpose()?;
    if let Some(veth) = &veth {
        veth.receive_on(&receiving_cpus.map_or_else(Cpus::allowed, Ok)?)?;
    }
    let servers = start_servers(layout, edges, share, server_cpus, &switchboard)?;
    let cluster = &servers.cluster;
    let voter = |node: usize| {
        let config = cluster.config(node);
        Some(Peer {
            id: config.id?,
            address: config.peers.listen?.to_string(),
        })
    };
    let peers = Peers {
        voters: (0..VOTERS).filter_map(voter).collect(),
        tls: cluster.config(0).peers.tls,
        ..Peers::default()
    };
    let bot_threads =
        (layout.bot_threads).unwrap_or(players.div_ceil(PLAYERS_PER_BOT_THREAD).min(bot_cores));
    // Workers take equal shares, so each needs as many threads as the others.
    let workers_min = (players * layout.transport.files_per_player()).div_ceil(sockets_max);
    let workers = (workers_min..=bot_threads).find(|&count| bot_threads.is_multiple_of(count));
    let workers = workers.unwrap_or(workers_min);
    let stage = Stage {
        nodes: cluster.urls(),
        peers,
        keys: cluster.keys(),
        program: layout.worldkeep.clone(),
        module: layout.module.clone(),
        directory: layout.directory.clone(),
        listener: coordinator::listen_for_workers((cluster.address(0).ip(), 0).into())?,
        workers: workers as u32,
        join_patience: std::time::Duration::from_secs(coordinator::JOIN_SECONDS.into()),
    };
    let first_host = VOTERS - voter_hosts;
    let start_worker = |number: usize| {
        let threads = bot_threads.div_ceil(workers);
        let placement = match bot_cpus.as_ref().filter(|_| threads * workers <= bot_cores) {
            Some(cpus) => format!("--cpus={}", cpus.part(number * threads, threads)),
            None => format!("--threads={threads}"),
        };
        start_worker(layout, &stage, first_host, &placement)
    };
    let start_workers = || (0..workers).map(start_worker).collect();
    let workers = match &veth {
        Some(veth) => veth.among_bots(start_workers)?,
        None => start_workers()?,
    };
    // A thread of bots cannot leave its CPU, so the coordinator and its recorder keep off those.
    if let Some(cpus) = servers
        .cpus
        .as_ref()
        .filter(|_| layout.server_cpus.is_none())
    {
        cpus.confine(None)?;
    }

    Ok(Local {
        servers,
        stage,
        workers,
        switchboard,
        first_host,
    })
}

fn start_servers(
    layout: &Layout,
    edges: usize,
    share: Share,
    cpus: Option<Cpus>,
    switchboard: &Switchboard,
) -> Result<Servers> {
    let relays = matches!(layout.faults, Some(Schedule::Seeded(_))).then(|| switchboard.clone());
    let tls = if layout.tls {
        Encryption::On
    } else {
        Encryption::Off
    };
    let (hold_ms, veth, transport) = (layout.hold_ms, layout.veth, layout.transport);
    let configure = move |node: usize, config: &mut NodeConfig| {
        (config.clients.tls, config.peers.tls) = (tls, tls);
        config.clients.frames_per_second_max = share.frames_per_second;
        config.clients.frame_hold_max_ms = hold_ms;
        if veth {
            let clients = &mut config.clients;
            clients.listen.set_ip(Veth::address_of(node));
            clients.connections_per_address_max = u16::MAX.into();
            clients.xdp = (transport == Transport::Xdp).then(Xdp::default);
        }
        let Some(switchboard) = &relays else { return };
        for (voter, peer) in config
            .peers
            .voters
            .iter_mut()
            .enumerate()
            .filter(|(voter, _)| *voter != node)
        {
            let relay = switchboard.relay([node, voter], peer.address.clone());
            peer.address = relay.expect("loopback has a free port").to_string();
        }
        if node >= VOTERS {
            // An edge that fed other edges would have links which no relay can cut.
            config.peers.listen = None;
        }
    };
    let options = LocalOptions::new(&layout.worldkeep)
        .directory(&layout.directory)
        .edges(edges)
        .threads(share.threads);
    let cluster = on(cpus.as_ref(), || {
        Ok(LocalCluster::start(options.configure(configure))?)
    })?;
    Ok(Servers { cluster, cpus })
}

fn start_worker(
    layout: &Layout,
    stage: &Stage,
    first_host: usize,
    placement: &str,
) -> Result<Child> {
    let mut command = Command::new(&layout.emberfall);
    command
        .arg("work")
        .arg("--supervised")
        .arg("--keys")
        .arg(&stage.keys);
    command.args(["--coordinator", &stage.listener.local_addr()?.to_string()]);
    command.args(["--nodes", &stage.nodes[first_host..].join(","), placement]);
    let transport = layout
        .transport
        .to_possible_value()
        .expect("every transport has a name");
    command.args(["--transport", transport.get_name()]);
    Child::spawn(&mut command)
}
