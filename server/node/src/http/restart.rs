//! Restarts this node, and keeps two rolling restarts from taking two nodes at once.
//!
//! A run claims every node, then looks at all, and then restarts one. Another run must take that
//! node's claim before it looks. So either this restart is refused, or the other run sees it.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use serde::Deserialize;
use serde_json::json;

use super::error::{Answer, Json};
use super::extract::{Admin, JsonBody};
use super::{HttpError, Shared};

/// Lets the answer to a restart leave before the process does.
const RESTART_DELAY: Duration = Duration::from_millis(100);

/// The name of the rolling restart that has claimed this node.
#[derive(Default)]
pub(super) struct Claimant(Mutex<Option<String>>);

impl Claimant {
    fn lock(&self) -> MutexGuard<'_, Option<String>> {
        self.0.lock().expect("a panic ends the process")
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Claim {
    run: String,
    #[serde(default)]
    take_over: bool,
}

pub(super) async fn claim(
    State(gateway): Shared,
    _: Admin,
    JsonBody(claim): JsonBody<Claim>,
) -> Answer {
    let mut claimant = gateway.restart_claimant.lock();
    if !claim.take_over && claimant.as_ref().is_some_and(|run| *run != claim.run) {
        return Err(refused("another rolling restart has taken over".into()));
    }
    *claimant = Some(claim.run);
    Json::ok(json!({ "boot": gateway.node.boot }))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Restart {
    run: Option<String>,
}

/// Refused if the new program cannot use the new file or hold the world, since the node would not come back.
pub(super) async fn restart(
    State(gateway): Shared,
    _: Admin,
    JsonBody(Restart { run }): JsonBody<Restart>,
) -> Answer {
    let checker = Arc::clone(&gateway);
    let world = gateway.node.held_world().await;
    tokio::task::spawn_blocking(move || (checker.check_successor)(world))
        .await
        .expect("a panic ends the process")
        .map_err(|problem| {
            refused(format!(
                "the node would not start again, so it stays up: {problem}"
            ))
        })?;
    let claimant = gateway.restart_claimant.lock();
    if run.is_some() && *claimant != run {
        let message = "another rolling restart has taken over, or the node has just restarted";
        return Err(refused(message.into()));
    }
    gateway.node.set_leaving();
    let node = Arc::clone(&gateway.node);
    tokio::spawn(async move {
        tokio::time::sleep(RESTART_DELAY).await;
        node.router.restart.notify_one();
    });
    Json::ok(json!({ "boot": gateway.node.boot }))
}

fn refused(message: String) -> HttpError {
    HttpError::new(StatusCode::CONFLICT, "refused", message)
}
