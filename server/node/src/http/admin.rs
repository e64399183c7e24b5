//! What only administrators may do.

use axum::body::Body;
use axum::extract::State;
use axum::http::StatusCode;
use serde::Deserialize;
use serde_json::json;
use worldkeep_cluster::{Command, Member, VoterId};
use worldkeep_protocol::{Action, Publish};
use worldkeep_schema::limits::RESULT_BYTES_MAX;
use worldkeep_schema::{Codec, Outcome, Refusal};

use super::calls::refusal_error;
use super::error::{Answer, Json};
use super::extract::{Admin, Empty, JsonBody, Observer, Options, PathSegment, required};
use super::requests::unknown_until_cancelled;
use super::{Gateway, HttpError, Shared};
use crate::clock;
use crate::memory::table_sizes;
use crate::threads::visit;

pub(super) async fn status(State(gateway): Shared, _: Observer) -> Answer {
    Json::ok(gateway.node.status().await)
}

pub(super) async fn tables(State(gateway): Shared, _: Observer) -> Answer {
    let sizes = visit(&gateway.node.router.committed, |it| {
        it.world().map(table_sizes)
    });
    Json::ok(sizes.await.unwrap_or_default())
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct HistoryOptions {
    seconds: Option<u32>,
}

pub(super) async fn history(
    State(gateway): Shared,
    _: Observer,
    Options(options): Options<HistoryOptions>,
) -> Answer {
    Json::ok((gateway.node).history(options.seconds.map_or(f64::INFINITY, f64::from)))
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct LogOptions {
    after: i64,
}

pub(super) async fn logs(
    State(gateway): Shared,
    _: Observer,
    Options(options): Options<LogOptions>,
    _: JsonBody<Empty>,
) -> Answer {
    Json::ok(gateway.node.router.module_log.after(options.after))
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct PublishOptions {
    /// Names, with commas between them.
    allow_data_loss: String,
    dry_run: Option<bool>,
}

/// A dry run has a path of its own, since a proxy may drop a URL's options.
pub(super) async fn try_publish(
    gateway: Shared,
    admin: Admin,
    Options(mut options): Options<PublishOptions>,
    body: Body,
) -> Answer {
    if options.dry_run.replace(true) == Some(false) {
        return Err(HttpError::bad_request("this path only makes dry runs"));
    }
    publish(gateway, admin, Options(options), body).await
}

/// The condition is in the path for the same reason.
pub(super) async fn publish_after(
    gateway: Shared,
    admin: Admin,
    PathSegment(last): PathSegment,
    options: Options<PublishOptions>,
    body: Body,
) -> Answer {
    let last =
        (last.parse()).map_err(|_| HttpError::bad_request("the path must end in a number"))?;
    send_publish(gateway, admin, options, body, Some(last)).await
}

pub(super) async fn publish(
    gateway: Shared,
    admin: Admin,
    options: Options<PublishOptions>,
    body: Body,
) -> Answer {
    send_publish(gateway, admin, options, body, None).await
}

async fn send_publish(
    State(gateway): Shared,
    Admin(caller): Admin,
    Options(options): Options<PublishOptions>,
    body: Body,
    after: Option<u64>,
) -> Answer {
    let limit = visit(&gateway.node.router.committed, |it| {
        it.world()?.memory_limit()
    });
    let (module, _room) = gateway.uploads.read(body, limit.await).await?;
    let dry_run = required(options.dry_run, "`?dry_run=false` or `?dry_run=true`")?;
    let names = options.allow_data_loss.split_terminator(',');
    let action = Action::Publish(Publish {
        module,
        dry_run,
        consent: names.map(String::from).collect(),
        only_after: after,
    });
    let mut session = gateway.pool.take(&caller, None).await?;
    // Its outcome may take hours, and be too long to keep.
    session.stay_out();
    let id = session.next_request();
    let outcome = session
        .request(action, worldkeep_api::PUBLISH_PATIENCE)
        .await;
    let outcome = outcome.map_err(|error| unknown_until_cancelled(id, &error))?;
    let is_reusable = match outcome {
        // It may name a row, which the operator is then likely to erase.
        Outcome::Refused(Refusal::BadModule(_)) => session.discard_last_outcome().await.is_ok(),
        // A long plan would leave the stream no room for the outcomes of later calls.
        _ => outcome.to_bytes().len() <= RESULT_BYTES_MAX,
    };
    if is_reusable {
        gateway.pool.put(&caller, None, session);
    }
    match outcome {
        Outcome::Committed { offset, value } => {
            tracing::info!(offset = offset.0, by = %caller.principal.identity, "published a module");
            let arrived = clock::now();
            let began = visit(&gateway.node.router.committed, |it| {
                it.last_migration_began()
            });
            let applying = began.await.map(|began| arrived.since(began));
            let report = String::from_bytes(&value).unwrap_or_default();
            let report = worldkeep_writer::with_wait_on_node(&report, applying.unwrap_or_default());
            Json::ok(json!({ "offset": offset.0, "report": report }))
        }
        Outcome::Refused(Refusal::DryRun(plan)) => Json::ok(json!({ "report": plan })),
        Outcome::Refused(refusal) => Err(refusal_error(&refusal)),
        Outcome::Failed(reason) => Err(refusal_error(&Refusal::BadModule(reason))),
        Outcome::Rejected(_) => Err(refusal_error(&Refusal::BadModule(
            "its own logic rejected it".into(),
        ))),
    }
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct Drain {
    undo: bool,
    /// Names the node that is meant, where one address stands for several.
    boot: Option<u32>,
}

pub(super) async fn drain(
    State(gateway): Shared,
    _: Admin,
    JsonBody(drain): JsonBody<Drain>,
) -> Answer {
    if drain.boot.is_some_and(|boot| boot != gateway.node.boot) {
        let message = "this is another node than was meant, or it has restarted";
        return Err(HttpError::new(
            StatusCode::MISDIRECTED_REQUEST,
            "wrong_node",
            message,
        ));
    }
    if drain.undo && gateway.node.is_leaving() {
        let message = "the node is about to stop or restart, so it takes no clients";
        return Err(HttpError::new(StatusCode::CONFLICT, "refused", message));
    }
    tracing::info!(draining = !drain.undo, "told to drain");
    gateway.node.set_draining(!drain.undo).await;
    Json::ok(json!({ "clients": gateway.node.client_count() }))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct HandOver {
    to: Option<u32>,
}

pub(super) async fn hand_over(
    State(gateway): Shared,
    _: Admin,
    JsonBody(body): JsonBody<HandOver>,
) -> Answer {
    gateway
        .command(Command::HandOver {
            to: body.to.map(VoterId),
        })
        .await
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Replace {
    old: u32,
    new: u32,
    address: String,
}

pub(super) async fn replace_voter(
    State(gateway): Shared,
    _: Admin,
    JsonBody(body): JsonBody<Replace>,
) -> Answer {
    if body.new == 0 || !worldkeep_config::is_host_and_port(&body.address) {
        return Err(HttpError::bad_request(
            "the new voter needs a number from 1 and an address as host:port",
        ));
    }
    let new = Member {
        id: VoterId(body.new),
        address: body.address,
    };
    gateway
        .command(Command::Replace {
            old: VoterId(body.old),
            new,
        })
        .await
}

/// The request names no voters, since the file must: it is all that would keep an old copy of this
/// node's disk from going on alone.
pub(super) async fn grow(State(gateway): Shared, _: Admin, _: JsonBody<Empty>) -> Answer {
    let reader = std::sync::Arc::clone(&gateway);
    let file = tokio::task::spawn_blocking(move || (reader.read_file)())
        .await
        .expect("a panic ends the process")
        .map_err(|problem| HttpError::new(StatusCode::CONFLICT, "refused", problem))?;
    let voters = crate::start::cluster_config(&file).voters;
    gateway.command(Command::Grow { voters }).await
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct AbsentVoter {
    id: u32,
}

pub(super) async fn remove_voter(
    State(gateway): Shared,
    _: Admin,
    JsonBody(body): JsonBody<AbsentVoter>,
) -> Answer {
    gateway.command(Command::Remove(VoterId(body.id))).await
}

pub(super) async fn go_on_without(
    State(gateway): Shared,
    _: Admin,
    JsonBody(body): JsonBody<AbsentVoter>,
) -> Answer {
    gateway
        .command(Command::GoOnWithout(VoterId(body.id)))
        .await
}

pub(super) async fn accept_loss(State(gateway): Shared, _: Admin, _: JsonBody<Empty>) -> Answer {
    gateway.command(Command::AcceptLoss).await
}

impl Gateway {
    async fn command(&self, command: Command) -> Answer {
        let result = self.node.router.command(command.clone()).await;
        tracing::info!(?command, ?result, "an administrator's command");
        result?;
        Json::ok(
            json!({ "primary": self.node.replica_status().await.primary.map(|primary| primary.0) }),
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_second_publisher_is_told_of_the_first() {
        let body = refusal_error(&Refusal::PublishUnderWay).body;
        assert_eq!(body["code"], "overloaded");
        assert!(body["message"].to_string().contains("another publish"));
    }
}
