//! Getting erased rows off a voter's disk.

use axum::extract::State;
use serde_json::json;
use worldkeep_cluster::Command;
use worldkeep_protocol::Action;
use worldkeep_schema::{Outcome, Refusal};
use worldkeep_writer::PURGE_MARK;

use super::Shared;
use super::calls::refusal_error;
use super::error::{Answer, Json};
use super::extract::{Admin, Empty, JsonBody};
use super::session::PATIENCE;

pub(super) async fn purge(
    State(gateway): Shared,
    Admin(caller): Admin,
    _: JsonBody<Empty>,
) -> Answer {
    // A voter purges up to what it has applied, which may not yet include an erasure that was
    // confirmed elsewhere. Once this request has come back, it does, and the writer has dropped
    // the world's own copies of erased values.
    let mut session = gateway.pool.take(&caller, None).await?;
    let cancel = Action::Refuse(Refusal::Cancelled);
    let outcome = (session.marked_request(cancel, Some(PURGE_MARK), PATIENCE)).await?;
    gateway.pool.put(&caller, None, session);
    if let Outcome::Refused(refusal) = outcome
        && refusal != Refusal::Cancelled
    {
        return Err(refusal_error(&refusal));
    }
    gateway.node.router.command(Command::Purge).await?;
    tracing::info!(by = %caller.principal.identity, "purged the disk");
    Json::ok(json!({}))
}
