//! Whether to restart this node, and whether to send it clients. Both are open to anyone.

use std::time::{Duration, Instant};

use axum::extract::State;
use serde_json::json;
use tokio::sync::Mutex;
use tokio::time::timeout;
use worldkeep_protocol::Action;
use worldkeep_schema::Moment;
use worldkeep_schema::Refusal;

use super::error::{Answer, Json};
use super::session::Session;
use super::{HttpError, Shared};
use crate::clock;
use crate::node::Node;

const THREADS_PATIENCE: Duration = Duration::from_secs(10);
const COMMIT_PATIENCE: Duration = Duration::from_secs(2);
/// However many ask, the node looks no more often than this.
const VERDICT_KEPT: Duration = Duration::from_millis(500);

/// The latest verdicts, and the session that makes the commits.
#[derive(Default)]
pub(super) struct Probe {
    alive: Mutex<Option<(Moment, bool)>>,
    commits: Mutex<Commits>,
}

#[derive(Default)]
struct Commits {
    session: Option<Session>,
    verdict: Option<(Moment, Result<Duration, HttpError>)>,
}

/// Healthy: every thread that serves traffic takes its turn. A node with no primary is healthy.
pub(super) async fn health(State(gateway): Shared) -> Answer {
    let mut alive = gateway.probe.alive.lock().await;
    if alive.is_none_or(|(at, _)| clock::now().since(at) >= VERDICT_KEPT) {
        let answered = timeout(THREADS_PATIENCE, gateway.node.status())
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

/// Ready: a request from this node has just been through the writer and two disks, and come back.
pub(super) async fn ready(State(gateway): Shared) -> Answer {
    if gateway.node.is_draining() {
        return Err(HttpError::unavailable("this node is being drained"));
    }
    let mut commits = gateway.probe.commits.lock().await;
    let verdict = match &commits.verdict {
        Some((at, verdict)) if clock::now().since(*at) < VERDICT_KEPT => verdict.clone(),
        _ => {
            let verdict =
                timeout(COMMIT_PATIENCE, commit(&gateway.node, &mut commits.session)).await;
            let verdict =
                verdict.unwrap_or_else(|_| Err(HttpError::unavailable("a commit took too long")));
            commits.verdict.insert((clock::now(), verdict)).1.clone()
        }
    };
    Json::ok(json!({ "ready": true, "commit_seconds": verdict?.as_secs_f64() }))
}

pub(super) async fn commit(node: &Node, kept: &mut Option<Session>) -> Result<Duration, HttpError> {
    if node.logic_failed().await {
        return Err(
            HttpError::unavailable("this voter cannot compile the world's module")
                .with("commits", true),
        );
    }
    round_trip(node, kept, COMMIT_PATIENCE).await
}

/// Commits a cancelled request, which runs no logic and takes no offset.
pub(super) async fn round_trip(
    node: &Node,
    kept: &mut Option<Session>,
    patience: Duration,
) -> Result<Duration, HttpError> {
    let mut session = match kept
        .take()
        .and_then(|mut session| session.catch_up().then_some(session))
    {
        Some(session) => session,
        None => Session::open(node, &node.doorkeeper.probe_token(), None).await?,
    };
    let start = Instant::now();
    session
        .request(Action::Refuse(Refusal::Cancelled), patience)
        .await?;
    *kept = Some(session);
    Ok(start.elapsed())
}
