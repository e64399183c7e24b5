//! Calls, their request IDs and their outcomes.
//!
//! Repeating a call under its request ID, on any node, gives the first outcome and runs nothing.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use serde::Deserialize;
use serde_json::{Value as JsonValue, json};
use worldkeep_engine::SignedIn;
use worldkeep_protocol::{Action, Found, Origin};
use worldkeep_schema::limits::ARGUMENT_BYTES_MAX;
use worldkeep_schema::{
    CallDef, Codec, Outcome, Reader, Refusal, RequestId, Schema, StreamId, Type, Value,
};
use xxhash_rust::xxh3::xxh3_64;

use super::erased_ids::{END_MARK, end_if_older, open_unique};
use super::error::{Answer, Json};
use super::extract::{Caller, Empty, JsonBody, Options, Segment};
use super::session::{PATIENCE, Session};
use super::{Gateway, HttpError, Shared};

/// For a look-up in place of a request that could not be made, which has had its own wait.
const LOOK_UP_PATIENCE: Duration = Duration::from_secs(2);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct CallBody {
    arguments: Option<JsonValue>,
    request_id: Option<String>,
}

/// Names the call that the outcome is expected to be of. Otherwise its result stays encoded.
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

pub(super) async fn open_stream(
    State(gateway): Shared,
    caller: Caller,
    _: JsonBody<Empty>,
) -> Answer {
    let session = open_unique(&gateway.node, &caller.token).await?;
    let first = session.next_request();
    gateway.pool.put(&caller, Some(first.stream), session);
    Json::ok(json!({ "stream": first.stream.to_string(), "next_request_id": first.to_string() }))
}

pub(super) async fn call(
    State(gateway): Shared,
    Segment(name): Segment,
    caller: Caller,
    JsonBody(body): JsonBody<CallBody>,
) -> Answer {
    let id = body
        .request_id
        .as_deref()
        .map(parse_request_id)
        .transpose()?;
    let mut arguments = body.arguments.unwrap_or(json!({}));
    arguments.sort_all_objects();
    let asked = Asked {
        name: Some(&name),
        arguments: Some(&arguments),
    };
    gateway.settle(&caller, id, asked).await
}

/// Makes sure that a request never runs, unless it already has. The answer says which.
pub(super) async fn cancel(
    State(gateway): Shared,
    Segment(id): Segment,
    caller: Caller,
    Options(decode): Options<DecodeAs>,
    _: JsonBody<Empty>,
) -> Answer {
    let id = Some(parse_request_id(&id)?);
    Json::ok(gateway.settle(&caller, id, decode.asked()).await?.1)
}

pub(super) async fn look_up(
    State(gateway): Shared,
    Segment(id): Segment,
    caller: Caller,
    Options(decode): Options<DecodeAs>,
    _: JsonBody<Empty>,
) -> Answer {
    let id = parse_request_id(&id)?;
    Json::ok(gateway.look_up(&caller, id, decode.asked()).await?.1)
}

/// A call, or without arguments a cancellation or a look-up.
#[derive(Clone, Copy)]
struct Asked<'a> {
    name: Option<&'a str>,
    arguments: Option<&'a JsonValue>,
}

impl DecodeAs {
    fn asked(&self) -> Asked<'_> {
        Asked {
            name: self.call.as_deref(),
            arguments: None,
        }
    }
}

impl Asked<'_> {
    fn action(self, schema: &Schema) -> Result<Action, HttpError> {
        match self.name.zip(self.arguments) {
            Some((name, arguments)) => encode_call(schema, name, arguments),
            None => Ok(Action::Refuse(Refusal::Cancelled)),
        }
    }

    /// A call's mark has two halves, and a repeat must match one. The hash of its JSON outlives a
    /// publish, and the hash of its encoding allows another spelling of the same arguments. Neither
    /// is 0, which is the upper half of an SDK's mark.
    fn mark(self, action: Option<&Action>) -> Option<u64> {
        let half = |bytes: &[u8]| xxh3_64(bytes) >> 32 | 1 << 31;
        let text = format!("{} {}", self.name?, self.arguments?);
        let encoded = action.map(Action::to_bytes).unwrap_or_default();
        Some(half(text.as_bytes()) << 32 | half(&encoded))
    }

    /// The answer for an ID that an earlier request may have used.
    fn judge(self, id: RequestId, (found, origin): (Found, Origin), schema: &Schema) -> Json {
        if origin.mark == END_MARK {
            return ended(id);
        }
        // The mark is 0 if the request has no outcome, or is from release 0.1.0. A refusal holds
        // for any call under its ID, but one that ran may have been another.
        if origin.mark == 0
            && self.arguments.is_some()
            && matches!(&found, Found::Outcome(it) if !matches!(it, Outcome::Refused(_)))
        {
            let message = format!(
                "request {id} ended under release 0.1.0, which did not record which call it was; this call \
                 will not run now, but may have; if the ID was this call's, look it up to see how it ended"
            );
            return as_outcome(
                id,
                "gone",
                HttpError::new(StatusCode::GONE, "gone", message),
            );
        }
        // A cancellation is of the ID, whatever call it was meant for.
        let is_of_any_call =
            origin.mark == 0 || found == Found::Outcome(Outcome::Refused(Refusal::Cancelled));
        let differences = self
            .mark(self.action(schema).ok().as_ref())
            .map(|mark| mark ^ origin.mark);
        if !is_of_any_call && differences.is_some_and(|bits| bits >> 32 != 0 && bits << 32 != 0) {
            let message = format!(
                "request {id} was another call, or had other arguments; look it up to see how it ended"
            );
            let error = HttpError::new(StatusCode::CONFLICT, "id_taken", message);
            return as_outcome(id, "id_taken", error);
        }
        let call = self.name.and_then(|name| schema.call_named(name));
        let ran = call.filter(|call| origin.fits(call.id));
        describe(id, found, ran)
    }
}

impl Gateway {
    /// Does what is asked under `id`, or under a new ID, unless that ID has been used.
    async fn settle(&self, caller: &Caller, id: Option<RequestId>, asked: Asked<'_>) -> Answer {
        let stream = id.map(|id| id.stream);
        let mut session = match (self.session_for(caller, id, asked).await, id) {
            (Ok(session), _) => session,
            (Err(error), Some(id)) => return self.without_stream(caller, id, asked, error).await,
            (Err(error), None) => return Err(error),
        };
        let id = id.unwrap_or(session.next_request());
        let mut answer = self.attempt(&mut session, id, asked).await;
        if session.was_superseded && stream.is_some() {
            session = Session::open(&self.node, &caller.token, stream)
                .await
                .map_err(|error| unknown(id, &error))?;
            answer = self.attempt(&mut session, id, asked).await;
        }
        let answer = answer?;
        self.pool.put(caller, stream, session);
        answer
    }

    /// After the outer error the session is of no further use. The inner one is the request's.
    async fn attempt(
        &self,
        session: &mut Session,
        id: RequestId,
        asked: Asked<'_>,
    ) -> Result<Answer, HttpError> {
        let first_term = self.first_term.note(session);
        if id.sequence > session.next_sequence && !session.has_ended {
            end_if_older(&self.node, session, first_term).await?;
        }
        if id.sequence >= session.next_sequence && session.has_ended {
            return Ok(Ok(ended(id)));
        }
        run_or_look_up(session, id, asked).await
    }

    async fn session_for(
        &self,
        caller: &Caller,
        id: Option<RequestId>,
        asked: Asked<'_>,
    ) -> Result<Session, HttpError> {
        let session = self.pool.take(caller, id.map(|id| id.stream)).await?;
        let Some(id) = id else { return Ok(session) };
        // Another node may have served the stream since, and this one not have heard yet. So the
        // caller is told that the ID is unused only after asking the primary.
        let is_next = id.sequence == session.next_sequence;
        if id.sequence > session.next_sequence || is_next && asked.action(&session.schema).is_err()
        {
            return Session::open(&self.node, &caller.token, Some(id.stream)).await;
        }
        Ok(session)
    }

    /// The answer when the ID's stream could not be taken over.
    async fn without_stream(
        &self,
        caller: &Caller,
        id: RequestId,
        asked: Asked<'_>,
        error: HttpError,
    ) -> Answer {
        match error.body["code"].as_str() {
            Some("stream_gone") => {
                let message = format!(
                    "the stream has expired or is not this caller's; request {id} will not run now, but may have if it was sent before"
                );
                Ok(as_outcome(id, "gone", error.with("message", message)))
            }
            // As when a client that is online holds it. Its outcome may be known all the same.
            Some("unavailable") => {
                match tokio::time::timeout(LOOK_UP_PATIENCE, self.look_up(caller, id, asked)).await
                {
                    Ok(Ok(answer)) if answer.1["outcome"] != "pending" => Ok(answer),
                    _ => Err(error),
                }
            }
            _ => Err(error),
        }
    }

    async fn look_up(&self, caller: &Caller, id: RequestId, asked: Asked<'_>) -> Answer {
        let mut session = self.pool.take(caller, None).await?;
        let answer = asked.judge(id, session.look_up(id).await?, &session.schema);
        self.pool.put(caller, None, session);
        Ok(answer)
    }
}

async fn run_or_look_up(
    session: &mut Session,
    id: RequestId,
    asked: Asked<'_>,
) -> Result<Answer, HttpError> {
    let (next, schema) = (session.next_request(), Arc::clone(&session.schema));
    let action = match asked.action(&schema) {
        _ if id.sequence < next.sequence => {
            return Ok(Ok(asked.judge(
                id,
                session.look_up(id).await?,
                &session.schema,
            )));
        }
        _ if id.sequence > next.sequence => return Ok(Err(out_of_order(id, next))),
        Ok(action) => action,
        Err(error) => return Ok(Err(error)),
    };
    let mark = asked.mark(Some(&action));
    let outcome = session.marked_request(action, mark, PATIENCE).await;
    let outcome = outcome.map_err(|error| unknown(id, &error))?;
    // A publish may have widened the call before it ran, or replaced it since.
    let sent = asked.name.and_then(|name| schema.call_named(name));
    let ran = sent.map(|sent| session.schema.call(sent.id).unwrap_or(sent));
    Ok(Ok(describe(id, Found::Outcome(outcome), ran)))
}

pub(super) fn parse_request_id(text: &str) -> Result<RequestId, HttpError> {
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

pub(super) fn out_of_order(id: RequestId, next: RequestId) -> HttpError {
    HttpError::new(
        StatusCode::CONFLICT,
        "out_of_order",
        format!("request {id} cannot run before {next}"),
    )
    .with("next_request_id", next.to_string())
}

fn ended(id: RequestId) -> Json {
    let message = format!(
        "the stream has ended, since a request skipped IDs that a restore or a rollback may have \
         erased; request {id} will not run now, but may have if it was sent before"
    );
    let error = HttpError::new(StatusCode::GONE, "stream_gone", message);
    as_outcome(id, "gone", error)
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
fn describe(id: RequestId, found: Found, call: Option<&CallDef>) -> Json {
    let error = |status, code, message: &str| (code, HttpError::new(status, code, message));
    let (outcome, error) = match found {
        Found::Outcome(Outcome::Committed { offset, value }) => {
            let (key, value) = decode(
                ["value", "encoded_value"],
                &value,
                call.map(|call| &call.value),
            );
            let body = json!({ "request_id": id.to_string(), "outcome": "committed", "offset": offset.0, key: value });
            return Json(StatusCode::OK, body);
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
            "its outcome is not kept, or is not this caller's; it will not run now, but may have run",
        ),
    };
    as_outcome(id, outcome, error)
}

fn as_outcome(id: RequestId, outcome: &str, error: HttpError) -> Json {
    let HttpError { status, body } = error
        .with("request_id", id.to_string())
        .with("outcome", outcome);
    Json(status, body)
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
        Refusal::Overloaded | Refusal::PublishUnderWay => {
            (StatusCode::SERVICE_UNAVAILABLE, "overloaded")
        }
        Refusal::OverBudget => (StatusCode::TOO_MANY_REQUESTS, "over_budget"),
        Refusal::DiskFull => (StatusCode::SERVICE_UNAVAILABLE, "disk_full"),
        Refusal::MemoryFull(_) => (StatusCode::SERVICE_UNAVAILABLE, "memory_full"),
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

#[cfg(test)]
mod tests {
    use super::*;
    use worldkeep_schema::{Access, CallId, Field, Offset};

    fn schema(id: u32, value: Type) -> Schema {
        let call = CallDef {
            id: CallId(id),
            name: "buy".into(),
            parameters: vec![Field::new("item", Type::U32)],
            value,
            error: Type::String,
            access: Access::Anyone,
        };
        Schema {
            tables: Vec::new(),
            calls: vec![call],
        }
    }

    #[test]
    fn a_repeat_after_a_publish_is_not_read_by_the_new_types() {
        let (before, after) = (schema(1, Type::U32), schema(2, Type::I64));
        let arguments = json!({ "item": 7 });
        let asked = Asked {
            name: Some("buy"),
            arguments: Some(&arguments),
        };
        let mark = asked.mark(asked.action(&before).ok().as_ref()).unwrap();
        let found = Found::Outcome(Outcome::Committed {
            offset: Offset(3),
            value: vec![101],
        });
        let id = parse_request_id("1-1").unwrap();
        let repeat = |schema, call, mark| {
            let call = Some(CallId(call));
            (asked.judge(id, (found.clone(), Origin { call, mark }), schema)).1
        };

        assert_eq!(repeat(&before, 1, mark)["value"], 101);
        let expected = json!({ "request_id": "1-1", "outcome": "committed", "offset": 3, "encoded_value": "65" });
        assert_eq!(repeat(&after, 1, mark), expected);

        // An outcome from release 0.1.0 comes with the lowest id that no call has.
        let look_up = |schema, call| {
            let (call, arguments) = (Some(CallId(call)), None);
            let kept = (found.clone(), Origin { call, mark: 0 });
            Asked { arguments, ..asked }.judge(id, kept, schema).1
        };
        assert_eq!(look_up(&before, 2)["value"], 101);
        assert_eq!(look_up(&after, 1), expected);
        // Nothing says that it was this call.
        assert_eq!(repeat(&before, 2, 0)["outcome"], "gone");
    }
}
