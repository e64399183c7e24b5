//! A worker: one process that plays a share of the players, a squad of them on each thread.

mod agenda;
mod attendance;
mod bot;
mod caller;
mod choices;
mod diary;
mod roster;
mod scorer;
mod squad;
mod troubles;

use crate::clock::{FollowingClock, Skew};
use crate::machine::Cpus;
use crate::plan::Plan;
use crate::tally::Tally;
use crate::timeline::Timeline;
use crate::wire::{self, FromWorker, Machine, Notice, PlayResults, ToWorker, WorkerResults};
use crate::{access, machine};
use anyhow::{Context, Result, bail, ensure};
use emberfall_module::{Avatar, Character, Guild, Item, Market, Monster, Node, Offer};
use squad::Squad;
use std::io::ErrorKind;
use std::net::TcpStream;
use std::num::NonZero;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::{Duration, Instant};
use worldkeep_auth::Signer;
use worldkeep_client::{Config, SocketOptions};
use worldkeep_schema::Timestamp;

const COORDINATOR_PATIENCE: Duration = Duration::from_secs(300);
const CLOCK_SETTING_PERIOD: Duration = Duration::from_secs(10);
/// Open files that a worker needs besides its players' sockets.
const SPARE_FILES: u64 = 100;

/// How the bots reach their nodes.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq, clap::ValueEnum)]
pub enum Transport {
    // Not the default, since the SDKs use datagrams. It saves a file for each bot, and no gain in speed was
    // measured. Choose it to compare the carriers. See journal/datagrams.md.
    Websocket,
    /// Datagrams beside the WebSocket, as the SDKs do.
    #[default]
    Datagrams,
    // Holds about 1.4 times the players of a socket on the same link. Not the default, since it needs root
    // and veth pairs. Choose it to find the most that some cores can hold. See journal/datagram-cost.md.
    /// The same datagrams, which the nodes send by AF_XDP.
    #[value(alias = "fastest")]
    Xdp,
}

impl Transport {
    pub fn files_per_player(self) -> usize {
        match self {
            Transport::Websocket => 1,
            Transport::Datagrams | Transport::Xdp => 2,
        }
    }
}

#[derive(clap::Args)]
pub struct WorkerOptions {
    /// The coordinator's `host:port`.
    #[arg(long, value_name = "ADDRESS")]
    coordinator: String,
    /// The nodes that players may connect to, as ws:// or wss:// URLs.
    #[arg(long, value_name = "URL,...", value_delimiter = ',', required = true)]
    nodes: Vec<String>,
    /// A directory with the world's player.key and ca.pem.
    #[arg(long, value_name = "DIR")]
    keys: PathBuf,
    /// By default, one for each core.
    #[arg(long, value_name = "N")]
    threads: Option<NonZero<usize>>,
    /// Runs one thread on each of these CPUs instead.
    #[arg(long, value_name = "LIST", conflicts_with = "threads")]
    cpus: Option<Cpus>,
    #[arg(
        long,
        value_name = "NAME",
        env = "EMBERFALL_TRANSPORT",
        default_value = "datagrams"
    )]
    transport: Transport,
    // Off by default, since the wait for a poll counts as latency: at 60 a second and 2% loss, p99 was 50.7
    // ms against 38.7 to 47.6 (docs/performance.md). It gains no speed; set it to see what a game would. It
    // has no entry of its own, but journal/frame-holding.md tells of a mistake that it showed.
    /// Plays as a game loop does: each frame reads, then makes and sends the calls that fell due.
    #[arg(long, value_name = "N", env = "EMBERFALL_POLLS_PER_SECOND")]
    polls_per_second: Option<NonZero<u32>>,
    /// Reads news of faults from standard input, and ends when that closes.
    #[arg(long, hide = true)]
    supervised: bool,
}

/// What all the squads of a worker share.
struct Briefing {
    plan: Plan,
    clock: FollowingClock,
    config: Config,
    sockets: SocketOptions,
    /// The players who have a UDP socket too.
    with_datagrams: Range<u32>,
    frame_period: Option<Duration>,
    signer: Signer,
    trace_one_in: u32,
    loss: Option<wire::Loss>,
    /// For each phase, the players who are slow in it and those who teleport.
    slow: Vec<Vec<u32>>,
    flash: Vec<Vec<u32>>,
}

/// From the worker to a squad.
enum Cue {
    Start(Timestamp),
    Fault(Notice),
}

/// From a squad to the worker.
enum News {
    LoggedIn,
    Progress(wire::Progress),
    Finished(PlayResults),
    Failed(anyhow::Error),
}

pub fn work(options: &WorkerOptions) -> Result<()> {
    let link = dial(&options.coordinator)?;
    let worked = Worker::join(&link, options).and_then(Worker::play);
    if let Err(error) = &worked {
        _ = wire::send(
            &link,
            &FromWorker::Failed(format!("on {}: {error:#}", machine::name())),
        );
    }
    worked
}

/// Keeps trying, so that workers and their coordinator can be started in any order.
fn dial(coordinator: &str) -> Result<TcpStream> {
    let started = Instant::now();
    let link = loop {
        match TcpStream::connect(coordinator) {
            Err(error)
                if matches!(
                    error.kind(),
                    ErrorKind::ConnectionRefused | ErrorKind::TimedOut
                ) && started.elapsed() < COORDINATOR_PATIENCE =>
            {
                std::thread::sleep(Duration::from_millis(250));
            }
            link => {
                break link
                    .with_context(|| format!("cannot reach the coordinator at {coordinator}"))?;
            }
        }
    };
    link.set_nodelay(true)?;
    Ok(link)
}

/// One of `parts` near-equal pieces of `whole`.
fn piece(whole: &Range<u32>, part: u32, parts: u32) -> Range<u32> {
    let edge =
        |part: u32| whole.start + (whole.len() as u64 * u64::from(part) / u64::from(parts)) as u32;
    edge(part)..edge(part + 1)
}

struct Worker<'a> {
    link: &'a TcpStream,
    briefing: Arc<Briefing>,
    skew: Skew,
    players: u32,
    login_began: Timestamp,
    cues: Vec<Sender<Cue>>,
    news: Receiver<News>,
}

impl<'a> Worker<'a> {
    /// Gets this worker's share, and starts logging it in.
    fn join(link: &'a TcpStream, options: &WorkerOptions) -> Result<Self> {
        wire::send(
            link,
            &FromWorker::Hello {
                version: env!("CARGO_PKG_VERSION").into(),
            },
        )?;
        let ToWorker::Assignment {
            script,
            worker,
            workers,
        } = wire::receive(link)?
        else {
            bail!("the coordinator sent no workload");
        };
        let clock = FollowingClock::start();
        let skew = set_clock(link, &clock)?;
        let plan = Plan::new(script.workload()?);
        ensure!(
            worker < workers && script.trace_one_in > 0,
            "the coordinator sent a bad assignment"
        );
        let share = piece(&(0..plan.workload.players), worker, workers);
        let (players, files) = (share.len() as u32, machine::open_files_max());
        ensure!(
            u64::from(players) + SPARE_FILES <= files,
            "{players} players need more workers: this one may open {files} files"
        );

        let spare_files = (files - SPARE_FILES - u64::from(players)).min(players.into()) as u32;
        let with_datagrams = match options.transport {
            Transport::Websocket => 0,
            Transport::Datagrams | Transport::Xdp => spare_files,
        };
        if options.transport != Transport::Websocket && with_datagrams < players {
            eprintln!(
                "Only {with_datagrams} of {players} players get datagrams: this worker may open {files} files."
            );
        }

        let phases = 0..plan.workload.phases.len();
        let briefing = Arc::new(Briefing {
            clock,
            config: with_tables(Config::new(&options.nodes)),
            sockets: access::socket_options(&options.keys)?,
            with_datagrams: share.start..share.start + with_datagrams,
            frame_period: (options.polls_per_second)
                .map(|rate| Duration::from_secs(1) / rate.get()),
            signer: Signer::for_players(&options.keys)?,
            trace_one_in: script.trace_one_in,
            loss: script.loss,
            slow: phases
                .clone()
                .map(|phase| plan.slow_clients(phase))
                .collect(),
            flash: phases.map(|phase| plan.flash_crowd(phase)).collect(),
            plan,
        });
        let login_began = briefing.clock.now();
        let cores = options
            .cpus
            .as_ref()
            .map_or_else(machine::cores, Cpus::count);
        let threads = (options.threads.map_or(cores, NonZero::get) as u32)
            .min(players)
            .max(1);
        let (news_sender, news) = mpsc::channel();
        let start = |thread| {
            let cpu = (options.cpus.as_ref()).map(|cpus| cpus.part(thread as usize, 1));
            let players = piece(&share, thread, threads);
            machine::on(cpu.as_ref(), || {
                start_squad(briefing.clone(), players, news_sender.clone())
            })
        };
        let cues = (0..threads).map(start).collect::<Result<Vec<_>>>()?;
        if options.supervised {
            pass_on_notices(cues.clone());
        }
        Ok(Self {
            link,
            briefing,
            skew,
            players,
            login_began,
            cues,
            news,
        })
    }

    fn play(mut self) -> Result<()> {
        for _ in &self.cues {
            if let News::Failed(error) = self.news.recv()? {
                return Err(error);
            }
        }
        wire::send(
            self.link,
            &FromWorker::LoggedIn(self.login_began, self.briefing.clock.now()),
        )?;
        let ToWorker::Start(start) = wire::receive(self.link)? else {
            bail!("the coordinator sent no start");
        };
        self.cues
            .iter()
            .for_each(|squad| _ = squad.send(Cue::Start(start)));
        let briefing = self.briefing.clone();
        let meter = std::thread::spawn(move || meter_cpu(&briefing, start));
        let play = self.gather_results()?;

        self.correct_drift()?;
        let machine = Machine {
            name: machine::name(),
            cores: machine::cores() as u32,
            players: self.players,
            skew: self.skew,
            cores_used: meter.join().expect("the meter panicked"),
            scores_ms: play.phases.iter().map(Tally::score_ms).collect(),
        };
        wire::send(
            self.link,
            &FromWorker::Finished(Box::new(WorkerResults { machine, play })),
        )?;
        // The players stay until the coordinator hangs up, so that the world holds still while it
        // compares the replicas.
        _ = wire::receive::<ToWorker>(self.link);
        Ok(())
    }

    fn correct_drift(&mut self) -> Result<()> {
        let drift = set_clock(self.link, &self.briefing.clock)?;
        let error = drift.error + Duration::from_micros(drift.micros.unsigned_abs());
        self.skew.error = self.skew.error.max(error);
        Ok(())
    }

    fn gather_results(&mut self) -> Result<PlayResults> {
        let (mut results, mut playing) = (PlayResults::default(), self.cues.len());
        let mut clock_set_at = Instant::now();
        while playing > 0 {
            if clock_set_at.elapsed() >= CLOCK_SETTING_PERIOD {
                self.correct_drift()?;
                clock_set_at = Instant::now();
            }
            match self.news.recv()? {
                News::Progress(progress) => wire::send(self.link, &FromWorker::Progress(progress))?,
                News::Failed(error) => return Err(error),
                News::LoggedIn => {}
                News::Finished(squad) => {
                    results.merge(squad);
                    playing -= 1;
                }
            }
        }
        Ok(results)
    }
}

fn with_tables(config: Config) -> Config {
    let config = config
        .table::<Avatar>()
        .table::<Monster>()
        .table::<Node>()
        .table::<Market>();
    config
        .table::<Character>()
        .table::<Item>()
        .table::<Guild>()
        .table::<Offer>()
}

fn start_squad(
    briefing: Arc<Briefing>,
    players: Range<u32>,
    news: Sender<News>,
) -> Result<Sender<Cue>> {
    let (sender, cues) = mpsc::channel();
    std::thread::Builder::new()
        .name("squad".into())
        .spawn(move || {
            let run =
                std::panic::AssertUnwindSafe(|| Squad::new(&briefing, players, cues, &news)?.run());
            if let Err(error) =
                std::panic::catch_unwind(run).unwrap_or_else(|_| bail!("a squad panicked"))
            {
                _ = news.send(News::Failed(error));
            }
        })?;
    Ok(sender)
}

fn pass_on_notices(squads: Vec<Sender<Cue>>) {
    std::thread::spawn(move || {
        while let Ok(notice) = wire::receive(std::io::stdin()) {
            squads
                .iter()
                .for_each(|squad| _ = squad.send(Cue::Fault(notice)));
        }
        std::process::exit(0);
    });
}

fn set_clock(link: &TcpStream, clock: &FollowingClock) -> Result<Skew> {
    clock.set(|| {
        wire::send(link, &FromWorker::WhatTime)?;
        match wire::receive(link)? {
            ToWorker::Time(time) => Ok(time),
            _ => bail!("the coordinator did not tell the time"),
        }
    })
}

/// The cores that this process and its machine use in each phase.
fn meter_cpu(briefing: &Briefing, start: Timestamp) -> Vec<(f64, f64)> {
    let workload = &briefing.plan.workload;
    let timeline = Timeline::new(workload, start);
    let read_at = |time| {
        briefing.clock.sleep_until(time);
        machine::cpu_seconds()
    };
    let meter_phase = |(index, phase): (usize, &crate::workload::Phase)| {
        let (before, after) = (
            read_at(timeline.span(index).0),
            read_at(timeline.span(index).1),
        );
        (
            (after.0 - before.0) / phase.seconds,
            (after.1 - before.1) / phase.seconds,
        )
    };
    workload
        .phases
        .iter()
        .enumerate()
        .map(meter_phase)
        .collect()
}
