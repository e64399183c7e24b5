//! Getting erased rows off a voter's disk.

use axum::extract::State;
use serde_json::json;
use worldkeep_cluster::Command;

use super::error::{Answer, Json};
use super::extract::{Admin, Empty, JsonBody};
use super::{Shared, health};

pub(super) async fn purge(
    State(gateway): Shared,
    Admin(caller): Admin,
    _: JsonBody<Empty>,
) -> Answer {
    // A voter purges up to what it has applied, which may not yet include an erasure that was
    // confirmed elsewhere. Once a commit of its own has come back, it does.
    health::commit(&gateway.node, &mut None).await?;
    gateway.node.router.command(Command::Purge).await?;
    tracing::info!(by = %caller.principal.identity, "purged the disk");
    Json::ok(json!({}))
}
