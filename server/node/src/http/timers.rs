//! An administrator's commands for one timer. Timers are read with ordinary queries.

use std::time::Duration;

use axum::extract::State;
use serde::Deserialize;
use serde_json::json;
use worldkeep_protocol::{Action, TimerCommand};
use worldkeep_schema::Outcome;

use super::calls::refusal_error;
use super::error::{Answer, Json};
use super::extract::{Admin, JsonBody};
use super::requests::unknown_until_cancelled;
use super::{Gateway, Shared};

/// Outlasts a failover.
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Which {
    id: u64,
}

pub(super) async fn retry(
    State(gateway): Shared,
    admin: Admin,
    JsonBody(Which { id }): JsonBody<Which>,
) -> Answer {
    send(&gateway, admin, TimerCommand::Retry(id)).await
}

pub(super) async fn cancel(
    State(gateway): Shared,
    admin: Admin,
    JsonBody(Which { id }): JsonBody<Which>,
) -> Answer {
    send(&gateway, admin, TimerCommand::Cancel(id)).await
}

async fn send(gateway: &Gateway, Admin(caller): Admin, command: TimerCommand) -> Answer {
    let mut session = gateway.pool.take(&caller, None).await?;
    let request = session.next_request();
    let outcome = session.request(Action::Timer(command), PATIENCE).await;
    let outcome = outcome.map_err(|error| unknown_until_cancelled(request, &error))?;
    gateway.pool.put(&caller, None, session);
    match outcome {
        Outcome::Committed { offset, .. } => {
            tracing::info!(?command, by = %caller.principal.identity, "an administrator's command");
            Json::ok(json!({ "offset": offset.0 }))
        }
        Outcome::Refused(refusal) => Err(refusal_error(&refusal)),
        Outcome::Rejected(_) | Outcome::Failed(_) => unreachable!("the command runs no logic"),
    }
}
