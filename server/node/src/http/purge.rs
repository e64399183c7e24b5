//! Getting erased rows off a voter's disk.

use axum::extract::State;
use axum::http::StatusCode;
use serde::Deserialize;
use serde_json::json;
use worldkeep_cluster::{Command, CommandError};
use worldkeep_protocol::Action;
use worldkeep_schema::{Outcome, Refusal};

use super::Shared;
use super::calls::refusal_error;
use super::error::{Answer, HttpError, Json};
use super::extract::{Admin, JsonBody};
use super::session::PATIENCE;
use crate::threads::visit;

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct Purge {
    list_kept: bool,
}

pub(super) async fn purge(
    State(gateway): Shared,
    Admin(caller): Admin,
    JsonBody(Purge { list_kept }): JsonBody<Purge>,
) -> Answer {
    // A voter purges up to what it has applied, which may not yet include an erasure that was
    // confirmed elsewhere. Once this request has come back, it does, and the writer has dropped
    // the world's own copies of erased values.
    let mut session = gateway.pool.take(&caller, None).await?;
    let outcome = session.request(Action::Purge, PATIENCE).await?;
    gateway.pool.put(&caller, None, session);
    let kept = match outcome {
        Outcome::Refused(Refusal::DryRun(kept)) => kept,
        Outcome::Refused(refusal) => return Err(refusal_error(&refusal)),
        _ => unreachable!("a purge is no transaction"),
    };
    (gateway.node.router.command(Command::Purge).await).map_err(purge_error)?;
    visit(&gateway.node.router.voter.writer, |it| it.purge_errors()).await;
    let node = std::sync::Arc::clone(&gateway.node);
    let erased = tokio::task::spawn_blocking(move || node.router.module_log.erase()).await;
    (erased.expect("a panic ends the process"))
        .map_err(|it| purge_error(CommandError::Disk(it.to_string())))?;
    tracing::info!(by = %caller.principal.identity, "purged the disk");
    Json::ok(if list_kept {
        json!({ "kept": Vec::from_iter(kept.lines()) })
    } else {
        json!({})
    })
}

fn purge_error(error: CommandError) -> HttpError {
    match error {
        // This is no doubt: without a new checkpoint, the old files stay.
        CommandError::Disk(cause) => {
            let problem =
                format!("it could not write a checkpoint, so its old files stay: {cause}");
            HttpError::new(StatusCode::CONFLICT, "refused", problem)
        }
        other => other.into(),
    }
}

/// Commands take a status that the docs do not give `refused` for a proxy's, and hide the cause.
#[test]
fn a_full_disk_is_answered_as_a_refusal() {
    use axum::response::IntoResponse;
    let error = purge_error(CommandError::Disk("no room".into()));
    assert!(error.message().ends_with("no room"));
    assert_eq!(error.into_response().status(), StatusCode::CONFLICT);
}
