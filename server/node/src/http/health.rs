//! Whether to restart this node, and whether to send it clients. All are open to anyone.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use serde_json::json;
use tokio::sync::Mutex;
use tokio::time::timeout;
use worldkeep_schema::Moment;

use super::error::{Answer, Json};
use super::round_trip::RoundTrips;
use super::{HttpError, Shared};
use crate::clock;
use crate::node::Node;
use crate::process::cpu_time_of_thread;
use crate::threads::visit;

const THREADS_PATIENCE: Duration = Duration::from_secs(10);
/// A longer turn is taken for an endless loop.
const REPLAY_TURN_MAX: Duration = Duration::from_secs(600);
const WORK_CHECK_PERIOD: Duration = Duration::from_millis(100);
const COMMIT_PATIENCE: Duration = Duration::from_secs(2);
/// However many ask, the node looks no more often than this.
const VERDICT_KEPT: Duration = Duration::from_millis(500);
/// But a rollout waits for each node that starts, so it is not turned away for that long.
const FAILURE_KEPT_AT_START: Duration = Duration::from_millis(40);

/// The latest verdicts, and the session that makes the commits.
#[derive(Default)]
pub(super) struct Probe {
    alive: Mutex<Option<(Moment, bool)>>,
    commits: Arc<Mutex<Commits>>,
}

#[derive(Default)]
struct Commits {
    round_trips: Arc<Mutex<RoundTrips>>,
    /// With when it expires.
    verdict: Option<(Moment, Result<Duration, HttpError>)>,
}

/// Healthy: every thread that serves traffic takes its turn. A node with no primary is healthy.
pub(super) async fn health(State(gateway): Shared) -> Answer {
    let mut alive = gateway.probe.alive.lock().await;
    if alive.is_none_or(|(at, _)| clock::now().since(at) >= VERDICT_KEPT) {
        let answered = timeout(THREADS_PATIENCE, signs_of_life(&gateway.node))
            .await
            .is_ok();
        *alive = Some((clock::now(), answered));
    }
    match *alive {
        Some((_, true)) => {
            let world = gateway.node.replica_status().await.world;
            Json::ok(json!({ "healthy": true, "world": world.map(|it| it.to_string()) }))
        }
        _ => Err(HttpError::unavailable(
            "a thread of this node does not respond",
        )),
    }
}

async fn signs_of_life(node: &Node) {
    let Some(silence) = node.silence_at_start() else {
        node.status().await;
        return;
    };
    // A turn that replays the log may build an index for minutes, and a restart would only begin it again.
    let router = &node.router;
    answer_or_work(visit(&router.committed, |_| ()), "committed", silence).await;
    if node.config.id.is_some() {
        answer_or_work(visit(&router.voter.writer, |_| ()), "writer", silence).await;
    }
    for group in &router.connection_groups {
        visit(group, |_| ()).await;
    }
    node.replica_status().await;
}

/// Ends once the thread of this name has answered, or has used the CPU and has not been silent for too long.
async fn answer_or_work(answer: impl Future<Output = ()>, thread: &str, silence: Duration) {
    let (mut answer, before) = (pin!(answer), cpu_time_of_thread(thread));
    while timeout(WORK_CHECK_PERIOD, &mut answer).await.is_err()
        && (silence > REPLAY_TURN_MAX || cpu_time_of_thread(thread) == before)
    {}
}

/// Ready: it is readable, and the disks have room for calls.
pub(super) async fn ready(gateway: Shared) -> Answer {
    let answer = readable(gateway.clone()).await?;
    match gateway.node.replica_status().await.disks_full {
        true => Err(HttpError::unavailable("the voters' disks are full").with("commits", true)),
        false => Ok(answer),
    }
}

/// Readable: a request from this node has just been through the writer and two disks, and come back.
/// Balancers ask this, since on full disks all nodes would otherwise leave together.
pub(super) async fn readable(State(gateway): Shared) -> Answer {
    if gateway.node.is_draining() {
        return Err(HttpError::unavailable("this node is being drained"));
    }
    let mut commits = Arc::clone(&gateway.probe.commits).lock_owned().await;
    let judging = tokio::spawn(async move {
        match &commits.verdict {
            Some((until, verdict)) if clock::now() < *until => verdict.clone(),
            _ => {
                let is_starting = gateway.node.is_starting();
                let verdict = judge(&gateway.node, &commits.round_trips).await;
                let kept = match verdict {
                    Err(_) if is_starting => FAILURE_KEPT_AT_START,
                    _ => VERDICT_KEPT,
                };
                commits.verdict = Some((clock::now() + kept, verdict.clone()));
                verdict
            }
        }
    });
    let commit_time = judging.await.expect("a panic ends the process")?;
    Json::ok(json!({ "ready": true, "commit_seconds": commit_time.as_secs_f64() }))
}

async fn judge(
    node: &Arc<Node>,
    round_trips: &Arc<Mutex<RoundTrips>>,
) -> Result<Duration, HttpError> {
    let judging = async {
        let mut round_trips = Arc::clone(round_trips).lock_owned().await;
        let sender = Arc::clone(node);
        let trip = tokio::spawn(async move { round_trips.make(&sender, COMMIT_PATIENCE).await });
        let commit_time = trip.await.expect("a panic ends the process")?;
        let problem = if node.logic_failed().await {
            "this voter cannot compile the world's module"
        } else if node.is_starting() && node.status().await.lacks_logic {
            // A supervisor stops the next voter once this one is ready, so it must be able to lead.
            "this voter has not compiled the world's module yet"
        } else {
            return Ok(commit_time);
        };
        Err(HttpError::unavailable(problem).with("commits", true))
    };
    (timeout(COMMIT_PATIENCE, judging).await)
        .unwrap_or_else(|_| Err(HttpError::unavailable("a commit took too long")))
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::future::pending;
    use std::sync::mpsc::{self, TryRecvError};

    use super::*;

    #[tokio::test]
    async fn a_silent_thread_is_alive_only_if_it_works() {
        let (stop, stopped) = mpsc::channel::<()>();
        let thread = std::thread::Builder::new().name("replaying".into());
        let thread = thread.spawn(move || while stopped.try_recv() == Err(TryRecvError::Empty) {});
        while cpu_time_of_thread("replaying").is_none() {}
        let check = |silence| answer_or_work(pending(), "replaying", silence);
        let within = |time| timeout(time, check(THREADS_PATIENCE));
        assert!(within(Duration::from_secs(60)).await.is_ok());
        let spinning = timeout(10 * WORK_CHECK_PERIOD, check(2 * REPLAY_TURN_MAX));
        assert!(spinning.await.is_err());
        drop(stop);
        thread.unwrap().join().unwrap();
        while cpu_time_of_thread("replaying").is_some() {}
        assert!(within(3 * WORK_CHECK_PERIOD).await.is_err());
    }
}
