//! A worker: one process that plays a share of the players, a squad of them on each thread.

mod agenda;
mod attendance;
mod bot;
mod cache_record;
mod caller;
mod choices;
mod roster;
mod scorer;
mod squad;
mod troubles;
mod webtransport;

use crate::clock::{FollowingClock, Skew};
use crate::machine::{CpuUse, Cpus};
use crate::plan::Plan;
use crate::tally::Tally;
use crate::timeline::Timeline;
use crate::wire::{self, FromWorker, Machine, Notice, PlayResults, ToWorker, WorkerResults, piece};
use crate::{access, machine};
use anyhow::{Context, Result, bail, ensure};
use squad::Squad;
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
/// Workers take turns, since a crowd of questions would make every answer late.
const CLOCK_TURN: Duration = Duration::from_millis(5);
const HEARTBEAT_PERIOD: Duration = Duration::from_secs(1);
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
    // Not the default, since QUIC costs the bots as much as the nodes. Choose it to measure what browsers
    // cost. See journal/browser-datagrams.md.
    /// The same datagrams through QUIC, as browsers send them.
    Webtransport,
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
            Transport::Datagrams | Transport::Webtransport | Transport::Xdp => 2,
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
    /// Players begin on the first so many of them, and may move to any. By default, on all.
    #[arg(long, value_name = "N")]
    begin_on: Option<NonZero<usize>>,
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
    // ms against 38.7 to 47.6 (journal/figures-of-bb8e745.md). It gains no speed; set it to see what a game would. It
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
    /// Players begin on so many of the first nodes.
    first_nodes: usize,
    sockets: SocketOptions,
    /// The players who have a UDP socket too.
    with_datagrams: Range<u32>,
    frame_period: Option<Duration>,
    signer: Signer,
    trace_one_in: u32,
    loss: Option<wire::Loss>,
    stepwise: bool,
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
    Finished(Box<PlayResults>),
    Failed(anyhow::Error),
}

pub fn work(options: &WorkerOptions) -> Result<()> {
    let (link, assignment) = get_assignment(&options.coordinator)?;
    let worked = Worker::join(&link, assignment, options).and_then(Worker::play);
    if let Err(error) = &worked {
        _ = wire::send(&link, &FromWorker::Failed(format!("{error:#}")));
    }
    worked
}

/// Keeps trying whatever goes wrong, so that workers, their network and their coordinator can be
/// started in any order.
fn get_assignment(coordinator: &str) -> Result<(TcpStream, ToWorker)> {
    let hello = FromWorker::Hello {
        version: env!("CARGO_PKG_VERSION").into(),
        name: format!("{}/{}", machine::name(), std::process::id()),
    };
    let attempt = || {
        let link = TcpStream::connect(coordinator)?;
        link.set_nodelay(true)?;
        wire::send(&link, &hello)?;
        wire::receive(&link).map(|assignment| (link, assignment))
    };
    let started = Instant::now();
    loop {
        match attempt() {
            Err(_) if started.elapsed() < COORDINATOR_PATIENCE => {
                std::thread::sleep(Duration::from_millis(fastrand::u64(100..500)));
            }
            joined => {
                return joined
                    .with_context(|| format!("cannot join the coordinator at {coordinator}"));
            }
        }
    }
}

struct Worker<'a> {
    link: &'a TcpStream,
    briefing: Arc<Briefing>,
    skew: Skew,
    /// How long after the first worker it sets its clock.
    clock_turn: Duration,
    players: u32,
    login_began: Timestamp,
    cues: Vec<Sender<Cue>>,
    news: Receiver<News>,
}

impl<'a> Worker<'a> {
    /// Starts logging this worker's share in.
    fn join(link: &'a TcpStream, assignment: ToWorker, options: &WorkerOptions) -> Result<Self> {
        let ToWorker::Assignment {
            script,
            worker,
            workers,
        } = assignment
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
            Transport::Datagrams | Transport::Webtransport | Transport::Xdp => spare_files,
        };
        if options.transport != Transport::Websocket && with_datagrams < players {
            eprintln!(
                "Only {with_datagrams} of {players} players get datagrams: this worker may open {files} files."
            );
        }

        let phases = 0..plan.workload.phases.len();
        let briefing = Arc::new(Briefing {
            clock,
            config: crate::with_tables(Config::new(&options.nodes)),
            first_nodes: (options.begin_on.map_or(usize::MAX, NonZero::get))
                .min(options.nodes.len()),
            sockets: SocketOptions {
                open_tunnel: (options.transport == Transport::Webtransport)
                    .then_some(webtransport::open),
                ..access::socket_options(&options.keys)?
            },
            with_datagrams: share.start..share.start + with_datagrams,
            frame_period: (options.polls_per_second)
                .map(|rate| Duration::from_secs(1) / rate.get()),
            signer: Signer::for_players(&options.keys)?,
            trace_one_in: script.trace_one_in,
            loss: script.loss,
            stepwise: script.stepwise,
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
        ensure!(
            !script.stepwise || workers * threads == 1,
            "a stepwise run takes one thread of bots"
        );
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
            clock_turn: CLOCK_TURN * worker,
            players,
            login_began,
            cues,
            news,
        })
    }

    fn play(mut self) -> Result<()> {
        for _ in &self.cues {
            if let News::Failed(error) = self.next_news()? {
                return Err(error);
            }
        }
        let logged_in = FromWorker::LoggedIn(self.login_began, self.briefing.clock.now());
        // The first setting was made in a crowd, and may be minutes old.
        std::thread::sleep(self.clock_turn);
        let again = set_clock(self.link, &self.briefing.clock)?;
        self.skew = Skew {
            micros: self.skew.micros + again.micros,
            ..again
        };
        wire::send(self.link, &logged_in)?;
        let ToWorker::Start(start) = wire::receive(self.link)? else {
            bail!("the coordinator sent no start");
        };
        self.cues
            .iter()
            .for_each(|squad| _ = squad.send(Cue::Start(start)));
        let briefing = self.briefing.clone();
        let meter = std::thread::spawn(move || {
            let workload = &briefing.plan.workload;
            let sleep_until = |time| briefing.clock.sleep_until(time);
            CpuUse::meter(
                &Timeline::new(workload, start),
                workload.phases.len(),
                sleep_until,
            )
        });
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

    /// Meanwhile it shows the coordinator that it is alive.
    fn next_news(&self) -> Result<News> {
        loop {
            match self.next_news_by(Instant::now() + HEARTBEAT_PERIOD)? {
                Some(news) => return Ok(news),
                None => wire::send(self.link, &FromWorker::Progress(Default::default()))?,
            }
        }
    }

    fn next_news_by(&self, deadline: Instant) -> Result<Option<News>> {
        match self
            .news
            .recv_timeout(deadline.saturating_duration_since(Instant::now()))
        {
            Err(mpsc::RecvTimeoutError::Timeout) => Ok(None),
            news => Ok(Some(news?)),
        }
    }

    fn correct_drift(&mut self) -> Result<()> {
        let drift = set_clock(self.link, &self.briefing.clock)?;
        let error = drift.error + Duration::from_micros(drift.micros.unsigned_abs());
        self.skew.error = self.skew.error.max(error);
        Ok(())
    }

    fn gather_results(&mut self) -> Result<PlayResults> {
        let (mut results, mut playing) = (PlayResults::default(), self.cues.len());
        let mut clock_due = Instant::now() + CLOCK_SETTING_PERIOD / 2 + self.clock_turn;
        while playing > 0 {
            if Instant::now() >= clock_due {
                self.correct_drift()?;
                clock_due += CLOCK_SETTING_PERIOD;
            }
            match self.next_news_by(clock_due)? {
                None | Some(News::LoggedIn) => {}
                Some(News::Progress(progress)) => {
                    wire::send(self.link, &FromWorker::Progress(progress))?
                }
                Some(News::Failed(error)) => return Err(error),
                Some(News::Finished(squad)) => {
                    results.merge(*squad);
                    playing -= 1;
                }
            }
        }
        Ok(results)
    }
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
