//! Makes a new world of this copy, with an operator's consent.

use axum::extract::State;
use serde::Deserialize;
use serde_json::json;
use worldkeep_cluster::{Command, CommandError, VoterId};
use worldkeep_schema::WorldId;

use super::error::{Answer, Json};
use super::extract::{Admin, JsonBody};
use super::{HttpError, Shared};
use crate::threads::visit;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Consent {
    voters: Vec<u32>,
    /// As in this copy's status.
    offset: u64,
    time: i64,
    old_region_stopped: bool,
}

pub(super) async fn promote(
    State(gateway): Shared,
    Admin(caller): Admin,
    JsonBody(consent): JsonBody<Consent>,
) -> Answer {
    if !consent.old_region_stopped {
        return Err(HttpError::bad_request(
            "stop the old region first, since both worlds could confirm calls",
        ));
    }
    // The replica goes on only if its log still ends here, so what is read in between is of this end.
    let node = &gateway.node;
    let status = node.replica_status().await;
    let last = visit(&node.router.committed, |it| {
        it.world().map(|world| (world.offset().0, world.time().0))
    });
    let is_named = last.await == Some((consent.offset, consent.time));
    if status.role != worldkeep_cluster::Role::Copy {
        return Err(CommandError::NotCopy.into());
    } else if !is_named || status.applied != status.log_end.index {
        return Err(CommandError::OtherEnd.into());
    }
    let world = WorldId(worldkeep_auth::random_bytes());
    let command = Command::Promote {
        world,
        voters: consent.voters.into_iter().map(VoterId).collect(),
        end: status.log_end,
    };
    node.router.command(command).await?;
    tracing::info!(%world, offset = consent.offset, by = %caller.principal.identity, "promoted");
    Json::ok(json!({ "world": world.to_string() }))
}
