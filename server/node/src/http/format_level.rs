//! Finishes an upgrade, by raising the world's format level.

use std::time::{Duration, Instant};

use axum::extract::State;
use axum::http::StatusCode;
use serde::Deserialize;
use serde_json::json;
use worldkeep_cluster::{CommandError, Role};
use worldkeep_state::{Input, World};

use super::error::{Answer, Json};
use super::extract::{Admin, JsonBody};
use super::{HttpError, Shared};
use crate::threads::visit;

const CHECK_PERIOD: Duration = Duration::from_millis(50);
/// Long enough for a failover.
const PATIENCE: Duration = Duration::from_secs(10);
/// Long enough for the primary to hear of a node that has just been restarted.
const OBSTACLE_PATIENCE: Duration = Duration::from_secs(2);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Raise {
    level: u32,
}

/// Answers once the world is at that level or above.
pub(super) async fn raise(
    State(gateway): Shared,
    Admin(caller): Admin,
    JsonBody(Raise { level }): JsonBody<Raise>,
) -> Answer {
    let (node, start, mut was_sent) = (&gateway.node, Instant::now(), false);
    while start.elapsed() < PATIENCE {
        let reached = visit(&node.router.committed, |it| {
            it.world().map(World::format_level)
        });
        if let Some(reached) = reached.await.filter(|it| *it >= level) {
            tracing::info!(level, by = %caller.principal.identity, "told to finish an upgrade");
            return Json::ok(json!({ "format_level": reached }));
        }
        let status = node.replica_status().await;
        match status.check_programs(level) {
            _ if !was_sent && status.role != Role::Primary => {
                return Err(CommandError::NotPrimary(status.primary).into());
            }
            Ok(()) => {
                node.router.send_to_writer(&Input::RaiseFormatLevel(level));
                was_sent = true;
            }
            Err(obstacle) if !was_sent && start.elapsed() > OBSTACLE_PATIENCE => {
                let message = format!("the format level was not raised to {level}: {obstacle}");
                return Err(HttpError::new(StatusCode::CONFLICT, "refused", message));
            }
            Err(_) => {}
        }
        tokio::time::sleep(CHECK_PERIOD).await;
    }
    let message = "the new format level has not committed, though it still may; repeat it";
    Err(HttpError::in_doubt(message).with("retry", true))
}
