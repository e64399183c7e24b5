//! The coordinator: seeds a world, has workers play it, and gathers what the audit and the report
//! need. It treats a local cluster and a remote one alike.

mod administrator;
mod exhibition;
mod lobby;
mod monitor;
mod recorder;
mod worker_links;

pub use exhibition::{Exhibition, Gate};
pub use lobby::{JOIN_SECONDS, listen_for_workers};
pub use monitor::Usage;
pub use worker_links::LostWorker;

use crate::audit::{self, Audit, Findings, Position, Violation};
use crate::clock::{RunClock, Skew};
use crate::machine::CpuUse;
use crate::plan::Plan;
use crate::timeline::Timeline;
use crate::wire::{Loss, Machine, PlayResults, Progress, Recovery, Script};
use administrator::Administrator;
use anyhow::{Context, Result};
use lobby::Lobby;
use recorder::Recorder;
use std::collections::BTreeSet;
use std::net::TcpListener;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use worker_links::WorkerLinks;
use worldkeep_admin::{Api, PublishOptions, Role};
use worldkeep_config::Peers;
use worldkeep_schema::{Offset, Timestamp};

/// Time for the start to reach every worker, and for the last logins' hooks to be delivered.
const LEAD_IN: Duration = Duration::from_secs(1);
const PROGRESS_PERIOD: Duration = Duration::from_secs(5);
const ENTRIES_PER_BATCH: usize = 4096;
const WORKER_PATIENCE: Duration = Duration::from_secs(300);

/// A cluster with an empty world, and the means to play on it.
pub struct Stage {
    /// Every node, for its status.
    pub nodes: Vec<String>,
    /// How the recorder reaches the voters.
    pub peers: Peers,
    pub keys: PathBuf,
    pub program: PathBuf,
    pub module: Vec<u8>,
    pub directory: PathBuf,
    pub listener: TcpListener,
    pub workers: u32,
    /// How long to wait for the nodes, and then for the workers.
    pub join_patience: Duration,
}

impl Stage {
    fn lobby(&self) -> Result<Lobby> {
        Lobby::new(&self.listener, self.workers, self.join_patience)
    }
}

/// Does things to the cluster while it is played.
pub trait Mischief: Send {
    /// Called once the world is seeded, before anyone logs in.
    fn prepare(&mut self) -> Result<()>;

    /// Returns by the end of the timeline, or soon after the run is `abandoned`.
    fn run(
        &mut self,
        timeline: &Timeline,
        clock: RunClock,
        abandoned: &AtomicBool,
    ) -> Result<Vec<Fault>>;
}

#[derive(Clone, Debug)]
pub struct Fault {
    pub kind: &'static str,
    pub role: &'static str,
    /// From the start of the first phase.
    pub at: Duration,
    /// Which of the stage's nodes it hit.
    pub nodes: Vec<usize>,
    /// From `at` until all nodes served, if they did.
    pub over_after: Option<Duration>,
    /// From the node's restart or release until all nodes served.
    pub serving_after: Option<Duration>,
}

impl Fault {
    /// It is no fault, so nobody is scored apart for it.
    pub const ROLLING_RESTART: &str = "rolling_restart";
}

/// A run that was played to its end.
pub struct Played {
    pub plan: Plan,
    pub timeline: Timeline,
    pub results: PlayResults,
    pub machines: Vec<Machine>,
    pub lost_workers: Vec<LostWorker>,
    /// They never came, and the others took their players.
    pub absent_workers: usize,
    /// The coordinator's, in each phase.
    pub own_cores: Vec<CpuUse>,
    pub urls: Vec<String>,
    /// For each node, its role at the start and its usage in each phase.
    pub nodes: Vec<(Role, Vec<Usage>)>,
    pub faults: Vec<Fault>,
    pub rows: u64,
    pub seeding: Duration,
    pub login: Duration,
    /// Of the primary's clock, which timers follow.
    pub primary_skew: Skew,
    /// Where the replicas agreed, or how they differ.
    pub agreement: Result<Position, String>,
    seeded: Offset,
    recorder: Recorder,
}

pub fn play(
    stage: &Stage,
    script: &Script,
    mut mischief: Option<&mut dyn Mischief>,
) -> Result<Played> {
    let (plan, clock) = (Plan::new(script.workload()?), RunClock::start());
    let apis = stage.nodes.iter().map(|url| {
        Api::admin(
            &url.replacen("ws", "http", usize::from(url.starts_with("ws"))),
            &stage.keys,
        )
    });
    let mut apis = apis.collect::<Result<Vec<_>, _>>()?;

    let seeding = Instant::now();
    apis[0]
        .publish(&stage.module, PublishOptions::default())
        .context("cannot publish the game")?;
    let mut administrator = Administrator::connect(&stage.nodes, &stage.keys)?;
    let rows = administrator.seed(&plan).context("cannot seed the world")?;
    let (seeding, seeded) = (seeding.elapsed(), administrator.offset());
    eprintln!("Seeded {rows} rows in {seeding:.1?}.");
    mischief
        .as_mut()
        .map_or(Ok(()), |mischief| mischief.prepare())?;
    let recorder = Recorder::start(
        &stage.program,
        &stage.keys,
        stage.peers.clone(),
        &stage.directory,
    )?;
    let roles = monitor::wait_until_all_serve(&apis, stage.join_patience)?;
    let mut script = script.clone();
    let lost = script
        .loss
        .as_mut()
        .map(|loss| expect_loss(loss, &stage.nodes, &roles))
        .transpose()?;
    let (mut worker_links, login) = WorkerLinks::log_in(stage.lobby()?, &script, clock)?;
    let primary_skew = clock.measure(|| administrator.read_clock())?;
    eprintln!(
        "Logged in within {login:.1?}. Playing for {:.0?}.",
        plan.workload.duration()
    );

    let timeline = Timeline::new(&plan.workload, clock.now() + LEAD_IN);
    administrator.start_timers(&plan, &timeline, primary_skew)?;
    worker_links.start(timeline.start());
    drop(administrator);

    let abandoned = &AtomicBool::new(false);
    let (finished, faults, usage, own_cores) = std::thread::scope(|scope| {
        let (timeline, phases) = (&timeline, plan.workload.phases.len());
        let watch =
            |api| scope.spawn(move || monitor::watch(api, timeline, phases, clock, abandoned));
        let monitors: Vec<_> = apis.iter().map(watch).collect();
        let faults =
            mischief.map(|mischief| scope.spawn(move || mischief.run(timeline, clock, abandoned)));
        let sleep_until = move |time: Timestamp| {
            while clock.now() < time && !abandoned.load(Ordering::Relaxed) {
                clock.sleep_until(time.min(clock.now() + Duration::from_secs(1)));
            }
        };
        let meter = scope.spawn(move || CpuUse::meter(timeline, phases, sleep_until));
        wait_for_results(&mut worker_links, &plan, timeline, clock);
        let finished = worker_links.results(plan.workload.players);
        abandoned.store(finished.is_err(), Ordering::Relaxed);
        let faults = faults.map_or(Ok(Vec::new()), |thread| {
            thread.join().expect("the faults panicked")
        });
        let usage = monitors
            .into_iter()
            .map(|thread| thread.join().expect("a monitor panicked"));
        (
            finished,
            faults,
            usage.collect::<Vec<_>>(),
            meter.join().expect("the meter panicked"),
        )
    });
    let ((results, machines, lost_workers), mut faults) = (finished?, faults?);
    if let Some(mut fault) = lost {
        if let Some(seen) = results.recoveries.first() {
            fault.at = Recovery::agreed(seen).0.struck_at.since(timeline.start());
        }
        fault
            .nodes
            .iter()
            .rev()
            .for_each(|node| drop(apis.remove(*node)));
        faults.push(fault);
    }
    if script.stepwise {
        monitor::wait_for_logouts(&apis[0], &plan)?;
    }
    let agreement = monitor::wait_for_agreement(&apis);
    let nodes = roles.into_iter().zip(usage).collect();
    Ok(Played {
        plan,
        timeline,
        results,
        absent_workers: stage.workers as usize - machines.len() - lost_workers.len(),
        machines,
        lost_workers,
        own_cores,
        urls: stage.nodes.clone(),
        nodes,
        faults,
        rows,
        seeding,
        login,
        primary_skew,
        agreement,
        seeded,
        recorder,
    })
}

/// Finds the nodes that are to be lost, and notes whether the primary is among them.
fn expect_loss(loss: &mut Loss, nodes: &[String], roles: &[Role]) -> Result<Fault> {
    let find = |url: &String| {
        let node = nodes.iter().position(|node| node == url);
        node.with_context(|| format!("{url} is not among --nodes"))
    };
    let lost = loss
        .nodes
        .iter()
        .map(find)
        .collect::<Result<BTreeSet<_>>>()?;
    let gravest = (lost.iter().map(|node| roles[*node]))
        .max_by_key(|role| (*role == Role::Primary, *role != Role::Edge))
        .context("no node is named to be lost")?;
    loss.primary = gravest == Role::Primary;
    Ok(Fault {
        kind: "external",
        role: gravest.name(),
        at: loss.after,
        nodes: Vec::from_iter(lost),
        over_after: None,
        serving_after: None,
    })
}

fn wait_for_results(
    worker_links: &mut WorkerLinks,
    plan: &Plan,
    timeline: &Timeline,
    clock: RunClock,
) {
    let mut recent = Vec::new();
    // Workers report on each whole second, so halfway between two is when all have.
    let mut next_line = timeline.start() + PROGRESS_PERIOD + Duration::from_millis(500);
    while worker_links.is_playing() {
        if clock.now() < next_line {
            recent.extend(worker_links.hear(next_line.since(clock.now())));
            continue;
        }
        if let Some(phase) = timeline.phase_at(next_line - Duration::from_secs(1)) {
            let seconds = next_line.since(timeline.start()).as_secs();
            show_progress(seconds, &plan.workload.phases[phase].name, &recent);
        }
        if next_line > timeline.end() + WORKER_PATIENCE {
            worker_links.give_up_on_the_rest();
        }
        recent.clear();
        next_line = next_line + PROGRESS_PERIOD;
    }
}

fn show_progress(seconds: u64, phase: &str, recent: &[Progress]) {
    let rate = |count: fn(&Progress) -> u64| {
        recent.iter().map(count).sum::<u64>() / PROGRESS_PERIOD.as_secs()
    };
    let (calls, deliveries, refused) = (
        rate(|p| p.commits),
        rate(|p| p.deliveries),
        rate(|p| p.refusals),
    );
    eprintln!(
        "{seconds:>5} s  {phase}: {calls} commits/s, {deliveries} deliveries/s, {refused} refusals/s"
    );
}

impl Played {
    /// Where the replicas agree, or else as far as any client has seen.
    pub fn end(&self) -> Position {
        let seen = self.results.evidence.spans.iter().map(|span| span.to);
        self.agreement.clone().unwrap_or_else(|_| Position {
            offset: seen.max().unwrap_or_default(),
            checksum: None,
        })
    }

    /// Hands `visit` what committed.
    pub fn read_history(&self, visit: impl FnMut(audit::Entry)) -> Result<Position> {
        let file = &self.recorder.file;
        audit::read_history(file, self.seeded, self.end(), self.primary_skew, visit)
            .context("cannot read the record of what committed")
    }

    pub fn audit(&self) -> Result<Findings> {
        let mut audit = Audit::new(&self.plan, &self.timeline, &self.results.evidence);
        // Reading the history takes about as long as checking it, so each has a thread.
        let (sender, batches) = std::sync::mpsc::sync_channel(4);
        let replayed = std::thread::scope(|scope| {
            let reader = scope.spawn(move || {
                let mut batch = Vec::new();
                let replayed = self.read_history(|entry| {
                    batch.push(entry);
                    if batch.len() == ENTRIES_PER_BATCH {
                        _ = sender.send(std::mem::take(&mut batch));
                    }
                });
                _ = sender.send(batch);
                replayed
            });
            batches
                .into_iter()
                .flatten()
                .for_each(|entry| audit.replay(&entry));
            reader.join().expect("the history's reader panicked")
        })?;
        let mut findings = audit.finish(self.end().offset);
        match &self.agreement {
            Ok(agreed) if *agreed == replayed || replayed.offset < agreed.offset => {}
            Ok(agreed) => findings.report(Violation::ReplicasDisagree(format!(
                "the nodes are at {agreed:?}, but what committed leads to {replayed:?}"
            ))),
            Err(states) => findings.report(Violation::ReplicasDisagree(states.clone())),
        }
        Ok(findings)
    }
}
