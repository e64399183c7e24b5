//! What the nodes say about themselves during and after a run.

use crate::audit::Position;
use crate::clock::RunClock;
use crate::machine::CpuUse;
use crate::plan::Plan;
use crate::time_spent::TimeSpent;
use crate::timeline::Timeline;
use anyhow::ensure;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use worldkeep_admin::{Api, ApiError, Fleet, Role, Status};
use worldkeep_schema::Offset;

const SAMPLE_PERIOD: Duration = Duration::from_secs(1);
const AGREEMENT_PATIENCE: Duration = Duration::from_secs(60);
const RECHECK_PERIOD: Duration = Duration::from_millis(50);

/// What one node used in one phase.
#[derive(Clone, Debug, Default)]
pub struct Usage {
    pub cpus: u32,
    pub cores: CpuUse,
    /// At the end of the phase.
    pub clients: u64,
    /// At the end of each second, if the node answered.
    pub clients_by_second: Vec<Option<u64>>,
    pub rss_bytes: u64,
    pub outbox_bytes_max: u64,
    pub frames: u64,
    /// By how much the term rose.
    pub elections: u64,
    pub time_spent: TimeSpent,
}

/// Samples one node until the run ends. A node that does not answer adds nothing.
pub fn watch(
    node: &Api,
    timeline: &Timeline,
    phases: usize,
    clock: RunClock,
    abandoned: &AtomicBool,
) -> Vec<Usage> {
    let node = node.with_timeout(SAMPLE_PERIOD);
    clock.sleep_until(timeline.start());
    let mut last = node.status().ok();
    // A node that restarts with an old or empty disk shows an earlier term for a moment.
    let mut highest_term = last.as_ref().map(|status| status.term);
    let watch_phase = |phase| {
        let (start, end) = timeline.span(phase);
        let mut usage = Usage::default();
        while clock.now() < end && !abandoned.load(Ordering::Relaxed) {
            let second = clock.now().since(start).as_secs() as usize;
            clock.sleep_until(end.min(start + SAMPLE_PERIOD * (second as u32 + 1)));
            usage.clients_by_second.resize(second + 1, None);
            let Ok(now) = node.status() else { continue };
            usage.clients_by_second[second] = Some(now.clients);
            let last = last.replace(now.clone()).unwrap_or_else(|| now.clone());
            let [before, after] = [&last, &now].map(|it| CpuUse::new(it.cpu_seconds, it.machine));
            usage.cores.add(before, after, end.since(start));
            (usage.cpus, usage.clients) = (now.cpus, now.clients);
            // A node that was restarted counts from zero again.
            let base = if last.boot == now.boot {
                last
            } else {
                Status::default()
            };
            usage.time_spent.add(&base, &now, end.since(start));
            usage.frames += now.frames_sent.saturating_sub(base.frames_sent);
            usage.elections += now.term.saturating_sub(highest_term.unwrap_or(now.term));
            highest_term = highest_term.max(Some(now.term));
            usage.rss_bytes = usage.rss_bytes.max(now.rss_bytes);
            usage.outbox_bytes_max = usage.outbox_bytes_max.max(now.outbox_bytes_max);
        }
        usage
    };
    (0..phases).map(watch_phase).collect()
}

/// Returns their roles. Many edges take a while to load a world, or to catch up with its seeding.
pub fn wait_until_all_serve(nodes: &[Api], patience: Duration) -> anyhow::Result<Vec<Role>> {
    let began = Instant::now();
    let wait_for = |node: &Api| loop {
        let problem = match node.status() {
            Ok(status) if status.serving => return Ok(status.role),
            Ok(status) => format!("it waits for {}", status.waiting_for.unwrap_or_default()),
            Err(error @ ApiError::Refused { status: 401, .. }) => return Err(error.into()),
            Err(error) => error.to_string(),
        };
        ensure!(
            began.elapsed() < patience,
            "{} does not serve: {problem}",
            node.url()
        );
        std::thread::sleep(SAMPLE_PERIOD / 4);
    };
    let fleet = Fleet {
        nodes: nodes.into(),
    };
    fleet.ask_all(wait_for).into_iter().collect()
}

/// A client hears nothing of its own disconnect hook, so only the world shows that it has run.
pub fn wait_for_logouts(node: &Api, plan: &Plan) -> anyhow::Result<()> {
    let (_, share) = plan.workload.online(plan.workload.phases.len() - 1);
    let online = plan.players.iter().filter(|it| it.presence < share).count();
    let avatars = || {
        let answer = node.query("SELECT * FROM avatar", serde_json::json!({}));
        Some(answer.ok()?["rows"].as_array()?.len())
    };
    let began = Instant::now();
    while avatars().is_none_or(|count| count > online) {
        ensure!(
            began.elapsed() < AGREEMENT_PATIENCE,
            "players who have logged out are still in the world"
        );
        std::thread::sleep(RECHECK_PERIOD);
    }
    Ok(())
}

/// Waits until all nodes hold the same world, and returns where it is. Otherwise the
/// error has what each said last.
pub fn wait_for_agreement(nodes: &[Api]) -> Result<Position, String> {
    let deadline = Instant::now() + AGREEMENT_PATIENCE;
    loop {
        let answers = Fleet {
            nodes: nodes.into(),
        }
        .statuses();
        let state = |answer: &Result<Status, _>| match answer {
            Ok(status) if status.serving => Ok(format!(
                "offset {}, checksum {}",
                status.offset, status.checksum
            )),
            Ok(status) => Err(format!("not serving ({:?})", status.waiting_for)),
            Err(error) => Err(format!("{error}")),
        };
        let states: Vec<_> = answers.iter().map(state).collect();
        if let Some(Ok(first)) = answers.into_iter().next()
            && states
                .iter()
                .all(|state| state.is_ok() && *state == states[0])
        {
            let checksum = u64::from_str_radix(&first.checksum, 16)
                .map_err(|error| format!("bad checksum: {error}"))?;
            return Ok(Position {
                offset: Offset(first.offset),
                checksum: Some(checksum),
            });
        }
        if Instant::now() > deadline {
            let states = states
                .into_iter()
                .map(|state| state.unwrap_or_else(|problem| problem));
            return Err(states.collect::<Vec<_>>().join("; "));
        }
        std::thread::sleep(RECHECK_PERIOD);
    }
}
