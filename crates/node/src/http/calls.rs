//! Calls, their request IDs and their outcomes.
//!
//! Repeating a call under its request ID, on any node, gives the first outcome and runs nothing.

use axum::extract::{Path, State};
use axum::http::StatusCode;
use serde::Deserialize;
use serde_json::{Value as JsonValue, json};
use worldkeep_engine::SignedIn;
use worldkeep_protocol::{Action, Found};
use worldkeep_schema::limits::ARGUMENT_BYTES_MAX;
use worldkeep_schema::{
    CallDef, Outcome, Reader, Refusal, RequestId, Schema, StreamId, Type, Value,
};

use super::error::{Answer, Json};
use super::extract::{Caller, JsonBody, Options};
use super::session::{PATIENCE, Session};
use super::{Gateway, HttpError, Shared};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct CallBody {
    arguments: Option<JsonValue>,
    request_id: Option<String>,
}

/// An outcome does not record its call, so decoding its value takes the call's name.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct DecodeAs {
    call: Option<String>,
}

pub(super) async fn guest(State(gateway): Shared) -> Answer {
    guest_answer(&gateway.node.doorkeeper.admit_guest()?)
}

pub(super) async fn renew_guest(State(gateway): Shared, caller: Caller) -> Answer {
    let guest = (gateway.node.doorkeeper.renew_guest(&caller.token))
        .ok_or_else(|| HttpError::bad_request("only a guest's token can be renewed"))?;
    guest_answer(&guest)
}

fn guest_answer(guest: &SignedIn) -> Answer {
    Json::ok(json!({ "identity": guest.principal.identity.to_string(), "token": guest.new_token }))
}

pub(super) async fn open_stream(State(gateway): Shared, caller: Caller) -> Answer {
    let session = Session::open(&gateway.node, &caller.token, None).await?;
    let first = session.next_request();
    gateway.pool.put(&caller, Some(first.stream), session);
    Json::ok(json!({ "stream": first.stream.to_string(), "next_request_id": first.to_string() }))
}

pub(super) async fn call(
    State(gateway): Shared,
    Path(name): Path<String>,
    caller: Caller,
    JsonBody(body): JsonBody<CallBody>,
) -> Answer {
    let id = body
        .request_id
        .as_deref()
        .map(parse_request_id)
        .transpose()?;
    let arguments = body.arguments.unwrap_or(json!({}));
    let encode = |schema: &Schema| encode_call(schema, &name, &arguments);
    let (status, answer) = gateway.settle(&caller, id, Some(&name), encode).await?;
    Ok(Json(status, answer))
}

/// Makes sure that a request never runs, unless it already has. The answer says which.
pub(super) async fn cancel(
    State(gateway): Shared,
    Path(id): Path<String>,
    caller: Caller,
    Options(decode): Options<DecodeAs>,
) -> Answer {
    let fence = |_: &Schema| Ok(Action::Refuse(Refusal::Cancelled));
    Json::ok(
        gateway
            .settle(
                &caller,
                Some(parse_request_id(&id)?),
                decode.call.as_deref(),
                fence,
            )
            .await?
            .1,
    )
}

pub(super) async fn look_up(
    State(gateway): Shared,
    Path(id): Path<String>,
    caller: Caller,
    Options(decode): Options<DecodeAs>,
) -> Answer {
    let id = parse_request_id(&id)?;
    let mut session = gateway.pool.take(&caller, None).await?;
    let found = session.look_up(id).await?;
    let (_, answer) = describe(
        id,
        found,
        decode
            .call
            .and_then(|name| session.schema.call_named(&name)),
    );
    gateway.pool.put(&caller, None, session);
    Json::ok(answer)
}

impl Gateway {
    /// Runs an action under `id`, or under a new ID, unless that ID has been used.
    async fn settle(
        &self,
        caller: &Caller,
        id: Option<RequestId>,
        call: Option<&str>,
        action: impl Fn(&Schema) -> Result<Action, HttpError>,
    ) -> Result<(StatusCode, JsonValue), HttpError> {
        let stream = id.map(|id| id.stream);
        let mut session = self.pool.take(caller, stream).await?;
        // Another node may have served the stream since, and this one not have heard yet.
        if id.is_some_and(|id| id.sequence > session.next_sequence) {
            session = Session::open(&self.node, &caller.token, stream).await?;
        }
        let id = id.unwrap_or(session.next_request());
        let mut found = attempt(&mut session, id, &action).await;
        if session.was_superseded && stream.is_some() {
            session = Session::open(&self.node, &caller.token, stream)
                .await
                .map_err(|error| unknown(id, &error))?;
            found = attempt(&mut session, id, &action).await;
        }
        let found = found?;
        let answer = found.map(|found| {
            describe(
                id,
                found,
                call.and_then(|name| session.schema.call_named(name)),
            )
        });
        self.pool.put(caller, stream, session);
        answer
    }
}

/// After the outer error the session is of no further use. The inner one is the request's.
async fn attempt(
    session: &mut Session,
    id: RequestId,
    action: &impl Fn(&Schema) -> Result<Action, HttpError>,
) -> Result<Result<Found, HttpError>, HttpError> {
    let next = session.next_request();
    Ok(match action(&session.schema) {
        _ if id.sequence < next.sequence => Ok(session.look_up(id).await?),
        _ if id.sequence > next.sequence => Err(out_of_order(id, next)),
        Ok(action) => {
            let outcome = session.request(action, PATIENCE).await;
            Ok(Found::Outcome(
                outcome.map_err(|error| unknown(id, &error))?,
            ))
        }
        Err(error) => Err(error),
    })
}

fn parse_request_id(text: &str) -> Result<RequestId, HttpError> {
    let parse = |(stream, sequence): (&str, &str)| {
        let (stream, sequence) = (StreamId(stream.parse().ok()?), sequence.parse().ok()?);
        (sequence > 0).then_some(RequestId { stream, sequence })
    };
    let advice =
        "a request ID is STREAM-SEQUENCE, such as 12-1; get a stream from POST /v1/streams";
    text.split_once('-')
        .and_then(parse)
        .ok_or_else(|| HttpError::bad_request(advice))
}

fn encode_call(schema: &Schema, name: &str, json: &JsonValue) -> Result<Action, HttpError> {
    let missing = || {
        HttpError::new(
            StatusCode::NOT_FOUND,
            "unknown_call",
            format!("there is no call `{name}` for this caller"),
        )
    };
    let call = schema.call_named(name).ok_or_else(missing)?;
    let (ty, mut arguments) = (call.arguments_type(), Vec::new());
    let value = Value::from_json(json, &ty)
        .map_err(|error| refusal_error(&Refusal::BadArguments(error.0)))?;
    value
        .write(&ty, &mut arguments)
        .expect("it was read as this type");
    if arguments.len() > ARGUMENT_BYTES_MAX {
        return Err(refusal_error(&Refusal::TooLarge {
            bytes: arguments.len() as u64,
            limit: ARGUMENT_BYTES_MAX as u64,
        }));
    }
    Ok(Action::Call {
        call: call.id,
        arguments,
    })
}

fn out_of_order(id: RequestId, next: RequestId) -> HttpError {
    HttpError::new(
        StatusCode::CONFLICT,
        "out_of_order",
        format!("request {id} cannot run before {next}"),
    )
    .with("next_request_id", next.to_string())
}

pub(super) fn unknown(id: RequestId, cause: &HttpError) -> HttpError {
    let message = format!(
        "{}; request {id} may have run, so repeat it only under that ID",
        cause.message()
    );
    HttpError::new(StatusCode::SERVICE_UNAVAILABLE, "outcome_unknown", message)
        .with("request_id", id.to_string())
}

/// The status is the one for the answer to a call.
fn describe(id: RequestId, found: Found, call: Option<&CallDef>) -> (StatusCode, JsonValue) {
    let error = |status, code, message: &str| (code, HttpError::new(status, code, message));
    let (outcome, error) = match found {
        Found::Outcome(Outcome::Committed { offset, value }) => {
            let (key, value) = decode(
                ["value", "encoded_value"],
                &value,
                call.map(|call| &call.value),
            );
            let body = json!({ "request_id": id.to_string(), "outcome": "committed", "offset": offset.0, key: value });
            return (StatusCode::OK, body);
        }
        Found::Outcome(Outcome::Rejected(reason)) => {
            let (key, reason) = decode(
                ["error", "encoded_error"],
                &reason,
                call.map(|call| &call.error),
            );
            let message = format!("the game rejected the call: {reason}");
            (
                "rejected",
                HttpError::new(StatusCode::UNPROCESSABLE_ENTITY, "rejected", message)
                    .with(key, reason),
            )
        }
        Found::Outcome(Outcome::Failed(reason)) => {
            error(StatusCode::UNPROCESSABLE_ENTITY, "failed", &reason)
        }
        Found::Outcome(Outcome::Refused(refusal)) => ("refused", refusal_error(&refusal)),
        Found::Pending => error(
            StatusCode::SERVICE_UNAVAILABLE,
            "pending",
            "it has no outcome yet, and may still run",
        ),
        Found::Gone => error(
            StatusCode::GONE,
            "gone",
            "its outcome is not kept, or is not this caller's; it will not run now",
        ),
    };
    let HttpError { status, body } = error
        .with("request_id", id.to_string())
        .with("outcome", outcome);
    (status, body)
}

/// The value under the first key if it is of the type `ty`, or else its bytes under the second.
fn decode(keys: [&'static str; 2], bytes: &[u8], ty: Option<&Type>) -> (&'static str, JsonValue) {
    let read = |ty: &Type| Some(Value::read(ty, &mut Reader::new(bytes)).ok()?.to_json(ty));
    match ty.filter(|ty| ty.check(bytes).is_ok()).and_then(read) {
        Some(value) => (keys[0], value),
        None => (keys[1], hex::encode(bytes).into()),
    }
}

pub(super) fn refusal_error(refusal: &Refusal) -> HttpError {
    let (status, code) = match refusal {
        Refusal::Overloaded => (StatusCode::SERVICE_UNAVAILABLE, "overloaded"),
        Refusal::OverBudget => (StatusCode::TOO_MANY_REQUESTS, "over_budget"),
        Refusal::DiskFull => (StatusCode::SERVICE_UNAVAILABLE, "disk_full"),
        Refusal::Cancelled => (StatusCode::CONFLICT, "cancelled"),
        Refusal::UnknownCall => (StatusCode::NOT_FOUND, "unknown_call"),
        Refusal::BadArguments(_) => (StatusCode::BAD_REQUEST, "bad_arguments"),
        Refusal::TooLarge { .. } => (StatusCode::PAYLOAD_TOO_LARGE, "too_large"),
        Refusal::Forbidden => (StatusCode::FORBIDDEN, "forbidden"),
        Refusal::BadModule(_) => (StatusCode::BAD_REQUEST, "bad_module"),
        Refusal::DryRun(_) => (StatusCode::CONFLICT, "dry_run"),
    };
    HttpError::new(status, code, refusal)
}
