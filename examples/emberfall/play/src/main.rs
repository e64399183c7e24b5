//! The `emberfall` program: a whole run on this machine, or one part of a run on many.

use anyhow::{Context, Result};
use clap::{Args, Parser, Subcommand};
use emberfall::bots::{self, Transport, WorkerOptions};
use emberfall::coordinator::{self, Played, Stage};
use emberfall::local::{self, Kind, Layout, LinkOptions, Schedule, Series, Target};
use emberfall::machine::{self, Cpus};
use emberfall::{Loss, Report, Script, children};
use std::fs::File;
use std::net::SocketAddr;
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;
use worldkeep_config::NodeConfig;

const DEFAULT_WORKLOAD: &str = include_str!("../../../../workloads/steady.toml");
const PLAY_WORKLOAD: &str = include_str!("../../../../workloads/play.toml");
const BROWSER_CLIENT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../web/dist");
const NOT_PLAYED: u8 = 2;
const CLEAN_BUT_FOR_LOST_WORKERS: u8 = 3;
const DEFAULT_PLAYERS_PER_CORE: usize = 250;
const DEFAULT_PLAYERS_MAX: usize = 10_000;
/// In a run with faults and at most this many players, every delivery's rows are audited.
const ALL_TRACED_MAX: u32 = 2000;

/// It asks for huge pages, without which the bots' caches cost a page walk for most rows.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
#[command(about = "Plays Emberfall on Worldkeep, times it and audits it")]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Starts a cluster on this machine, plays, audits and stops.
    #[command(override_usage = "./run [WORKLOAD] [OPTIONS]")]
    Run(Run),
    /// Leads workers on other machines in a run against a new, empty cluster.
    Coordinate(Coordinate),
    /// Plays a share of a coordinator's run.
    Work(WorkerOptions),
    /// Gives another server and its bots the link of `run --veth`.
    Link(LinkOptions),
}

#[derive(Args)]
struct Common {
    /// A workload file. Without one: steady.toml, with as many players as fit this machine.
    workload: Option<PathBuf>,
    /// Writes the report here, as JSON.
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// Overrides the file's number, and scales the map, the timers and the phases' counts with it.
    #[arg(long, value_name = "N")]
    players: Option<u32>,
    /// Overrides the file's seed.
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// The game, built for WebAssembly. By default it is built from this program's source tree.
    #[arg(long, value_name = "FILE")]
    module: Option<PathBuf>,
    /// The `worldkeep` program. By default, the one beside this program.
    #[arg(long, value_name = "FILE", env = "WORLDKEEP_BIN")]
    worldkeep: Option<PathBuf>,
    /// Data and logs go in a new folder in here, which is kept only if the run fails.
    #[arg(
        long,
        value_name = "DIR",
        env = "EMBERFALL_DIRECTORY",
        default_value = ".worldkeep"
    )]
    directory: PathBuf,
}

#[derive(Args)]
struct Run {
    #[command(flatten)]
    common: Common,
    // Off by default, since a run is meant to be scored. Use it to watch the game. There is no gain to
    // measure, and the journal has no entry for it.
    /// Prints an address at which to join the bots from a browser. Nothing is scored or audited.
    #[arg(long, conflicts_with_all = ["faults", "blackout", "report", "tls"])]
    play: bool,
    // Off by default, since the list depends on the machine. Use it to measure what some cores can hold. At
    // the peak on 32 cores it gained nothing: see journal/datagram-cost.md.
    /// Keeps every server process on these CPUs, such as 0-7, and the bots off them.
    #[arg(long, value_name = "LIST")]
    server_cpus: Option<Cpus>,
    /// How the bots reach their nodes.
    #[arg(long, value_name = "NAME", default_value = "datagrams")]
    transport: Transport,
    // It spares the servers the receiver's half of each packet, as a real network does. Off by default, since
    // it needs root and saves the machine nothing. Use it with --server-cpus. See journal/runner-layout.md.
    /// Joins bots and nodes by veth pairs instead of loopback, as xdp always does. It needs root.
    #[arg(long)]
    veth: bool,
    // Off by default, since faults spoil the figures of latency, and gain no speed. Use it to audit failovers
    // under load. It has no entry of its own; journal/figures-of-0.1.0.md has a run.
    /// Every 10 s, hits one node for 3 s.
    #[arg(long, value_name = "SEED")]
    faults: Option<u64>,
    /// The kinds of those faults, in turn. By default the seed chooses.
    #[arg(
        long,
        value_name = "KIND,...",
        value_delimiter = ',',
        requires = "faults"
    )]
    fault_kinds: Vec<Kind>,
    /// The roles that they hit, in turn. By default the primary and any node take turns.
    #[arg(
        long,
        value_name = "ROLE,...",
        value_delimiter = ',',
        requires = "faults"
    )]
    fault_roles: Vec<Target>,
    /// When the first of them comes, instead of after 2 s.
    #[arg(long, value_name = "SECONDS", requires = "faults")]
    first_fault: Option<u32>,
    /// The time from one to the next, instead of 10 s.
    #[arg(long, value_name = "SECONDS", requires = "faults")]
    fault_period: Option<u32>,
    // Off by default, since it stops the world, and gains no speed. Use it to audit recovery from the disks.
    // The journal has no entry for it.
    /// Kills every node at once, halfway through, and starts them again.
    #[arg(long, conflicts_with = "faults")]
    blackout: bool,
    // Off by default, since it takes a further node and gains no speed. Use it to see what players notice of a
    // patch day. See journal/moving-players.md.
    /// Restarts every node in turn, from 2 s into the run. Nobody is scored apart for it.
    #[arg(long, conflicts_with_all = ["faults", "blackout", "play"])]
    rolling_restart: bool,
    /// By default, enough to hold all players, and with faults or a restart one more.
    #[arg(long, value_name = "N")]
    edges: Option<usize>,
    // Spares the voters the players' work; that gain was not measured. Off by default, since it takes more
    // processes on the one machine. Use it to imitate a large deployment. The journal has no entry for it.
    /// Connects players to edges only.
    #[arg(long)]
    edges_only: bool,
    // Off by default, as on any node on loopback, and gains no speed. Use it for figures that stand for a
    // deployment. It has no entry of its own; journal/figures-of-0.1.0.md has a run with it and runs without.
    /// Encrypts the players' links and the nodes' own.
    #[arg(long)]
    tls: bool,
    /// Session threads for each node.
    #[arg(long, value_name = "N")]
    node_threads: Option<NonZero<usize>>,
    // Sets `clients.frames_per_second_max`, which says what a cap gains. Off by default, since no constant
    // suits every machine. Use it to compare runs at one rate of frames. See journal/frame-holding.md.
    /// The packet budget of all nodes together. By default each node sets its own.
    #[arg(long, value_name = "N")]
    frames_per_second: Option<NonZero<u64>>,
    /// The longest that a node holds a frame to stay within that budget.
    #[arg(long, value_name = "MS")]
    hold_ms: Option<u64>,
    /// Threads for all the bots together.
    #[arg(long, value_name = "N")]
    bot_threads: Option<NonZero<usize>>,
}

#[derive(Args)]
struct Coordinate {
    #[command(flatten)]
    common: Common,
    /// Where workers reach this coordinator.
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:7600")]
    listen: SocketAddr,
    /// How many workers to wait for.
    #[arg(long, value_name = "N")]
    workers: NonZero<u32>,
    /// After waiting this long, it divides the players among those that have come.
    #[arg(long, value_name = "SECONDS", default_value_t = coordinator::JOIN_SECONDS)]
    wait: u32,
    /// Every node of the cluster, as ws:// or wss:// URLs, for seeding and for their status.
    #[arg(long, value_name = "URL,...", value_delimiter = ',', required = true)]
    nodes: Vec<String>,
    /// An edge's file, which says where the voters and the world's keys are.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Nodes that you will take down together during the run. That is scored as one fault.
    #[arg(long, value_name = "URL,...", value_delimiter = ',')]
    lose: Vec<String>,
    /// Those nodes are lost no earlier than this many seconds into the first phase.
    #[arg(long, value_name = "SECONDS", default_value_t = 0, requires = "lose")]
    lose_after: u32,
}

fn main() -> ExitCode {
    let outcome = match Arguments::parse().command {
        Command::Run(arguments) => run(&arguments),
        Command::Coordinate(arguments) => coordinate(&arguments),
        Command::Work(options) => bots::work(&options).map(|()| ExitCode::SUCCESS),
        Command::Link(options) => {
            local::link(&options).map(|has_succeeded| u8::from(!has_succeeded).into())
        }
    };
    children::wait_if_interrupted();
    outcome.unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::from(NOT_PLAYED)
    })
}

fn run(run: &Run) -> Result<ExitCode> {
    let series = run.faults.map(Series::new).map(|usual| {
        let seconds = |count: u32| Duration::from_secs(count.into());
        Series {
            kinds: run.fault_kinds.clone(),
            targets: run.fault_roles.clone(),
            first_after: run.first_fault.map_or(usual.first_after, seconds),
            period: run.fault_period.map_or(usual.period, seconds),
            ..usual
        }
    });
    let faults = series
        .map(Schedule::Seeded)
        .or(run.blackout.then_some(Schedule::Blackout));
    let with_faults = faults.is_some();
    let faults = faults.or(run.rolling_restart.then_some(Schedule::RollingRestart));
    let veth = run.veth || run.transport == Transport::Xdp;
    anyhow::ensure!(
        !(veth && run.play),
        "a browser cannot reach nodes behind veth pairs"
    );
    let script = match run.play {
        true => run.common.script_for_visitors()?,
        false => run.common.script(with_faults)?,
    };
    let (module, worldkeep) = (run.common.module()?, run.common.worldkeep()?);
    run.common.in_new_directory(|directory| {
        let layout = Layout {
            worldkeep,
            emberfall: std::env::current_exe()?,
            module,
            directory: directory.to_owned(),
            transport: run.transport,
            veth,
            edges: run.edges,
            edges_only: run.edges_only,
            node_threads: run.node_threads.map(NonZero::get),
            frames_per_second: run.frames_per_second.map(NonZero::get),
            hold_ms: run.hold_ms,
            bot_threads: run.bot_threads.map(NonZero::get),
            server_cpus: run.server_cpus.clone(),
            tls: run.tls,
            faults,
        };
        if run.play {
            return local::host(&layout, &script, Path::new(BROWSER_CLIENT))
                .map(|()| ExitCode::SUCCESS);
        }
        run.common
            .conclude(&local::play(&layout, &script)?.played, with_faults)
    })
}

fn coordinate(arguments: &Coordinate) -> Result<ExitCode> {
    let Coordinate {
        common,
        listen,
        workers,
        wait,
        nodes,
        config,
        lose,
        lose_after,
    } = arguments;
    let after = Duration::from_secs((*lose_after).into());
    let has_fault = !lose.is_empty();
    let loss = has_fault.then(|| Loss {
        nodes: lose.clone(),
        after,
        primary: false,
    });
    let script = Script {
        loss,
        ..common.script(has_fault)?
    };
    let edge = NodeConfig::load(config).with_context(|| config.display().to_string())?;
    let listener = coordinator::listen_for_workers(*listen)?;
    let (module, program) = (common.module()?, common.worldkeep()?);
    machine::open_files_max();
    common.in_new_directory(|directory| {
        let stage = Stage {
            nodes: nodes.clone(),
            peers: worldkeep_config::Peers {
                listen: None,
                advertise: None,
                ..edge.peers
            },
            keys: edge.keys,
            program,
            module,
            directory: directory.to_owned(),
            listener,
            workers: workers.get(),
            join_patience: Duration::from_secs((*wait).into()),
        };
        common.conclude(&coordinator::play(&stage, &script, None)?, has_fault)
    })
}

impl Common {
    fn script(&self, with_faults: bool) -> Result<Script> {
        let mut script = Script {
            text: DEFAULT_WORKLOAD.into(),
            players: self.players,
            seed: self.seed,
            trace_one_in: 100,
            stepwise: false,
            loss: None,
        };
        let mut name = "the default workload".to_owned();
        if let Some(file) = &self.workload {
            name = file.display().to_string();
            script.text =
                std::fs::read_to_string(file).with_context(|| format!("cannot read {name}"))?;
        } else {
            let fitting = (machine::cores() * DEFAULT_PLAYERS_PER_CORE).min(DEFAULT_PLAYERS_MAX);
            script.players.get_or_insert(fitting as u32);
        }
        if script.workload().context(name)?.players <= ALL_TRACED_MAX && with_faults {
            script.trace_one_in = 1;
        }
        Ok(script)
    }

    fn script_for_visitors(&self) -> Result<Script> {
        let mut script = self.script(false)?;
        if self.workload.is_none() {
            (script.text, script.players) = (PLAY_WORKLOAD.into(), self.players);
        }
        // No audit will read the traces, which would grow for hours.
        script.trace_one_in = u32::MAX;
        Ok(script)
    }

    fn module(&self) -> Result<Vec<u8>> {
        match &self.module {
            Some(file) => {
                std::fs::read(file).with_context(|| format!("cannot read {}", file.display()))
            }
            None => emberfall::build_module(),
        }
    }

    fn worldkeep(&self) -> Result<PathBuf> {
        let beside = std::env::current_exe()?.with_file_name("worldkeep");
        let program = self.worldkeep.clone().unwrap_or(beside);
        anyhow::ensure!(
            program.is_file(),
            "there is no program at {}",
            program.display()
        );
        Ok(program)
    }

    fn in_new_directory(&self, run: impl FnOnce(&Path) -> Result<ExitCode>) -> Result<ExitCode> {
        if let Some(file) = &self.report {
            // Better to hear of a bad path now than after the run.
            File::create(file).with_context(|| format!("cannot write {}", file.display()))?;
        }
        std::fs::create_dir_all(&self.directory)?;
        let mut directory = tempfile::Builder::new()
            .prefix("emberfall-")
            .tempdir_in(&self.directory)?;
        children::clean_up_when_interrupted(directory.path().to_owned())?;
        let clean = run(directory.path());
        children::wait_if_interrupted();
        if !clean.as_ref().is_ok_and(|it| *it == ExitCode::SUCCESS)
            && directory.path().read_dir()?.next().is_some()
        {
            directory.disable_cleanup(true);
            eprintln!("Logs and data are kept in {}.", directory.path().display());
        }
        clean
    }

    /// Audits and reports.
    fn conclude(&self, played: &Played, with_faults: bool) -> Result<ExitCode> {
        eprintln!("Auditing.");
        let report = Report::new(played, &played.audit()?, with_faults);
        if let Some(file) = &self.report {
            std::fs::write(file, serde_json::to_string_pretty(&report)? + "\n")?;
        }
        println!("{report}");
        Ok(match (report.audit.violations, report.lost_workers.len()) {
            (0, 0) => ExitCode::SUCCESS,
            (0, _) => ExitCode::from(CLEAN_BUT_FOR_LOST_WORKERS),
            _ => ExitCode::FAILURE,
        })
    }
}
