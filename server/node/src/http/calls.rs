//! Calls, and the look-ups and cancellations of any request.

use std::sync::Arc;

use axum::extract::State;
use axum::http::StatusCode;
use serde::Deserialize;
use serde_json::{Value as JsonValue, json};
use worldkeep_parts::SignedIn;
use worldkeep_protocol::{Action, Origin};
use worldkeep_schema::limits::ARGUMENT_BYTES_MAX;
use worldkeep_schema::{
    CallDef, Codec, JsonError, Outcome, Reader, Refusal, RequestId, Schema, Type, Value,
    check_arrays,
};
use xxhash_rust::xxh3::xxh3_64;

use super::error::{Answer, Json};
use super::extract::{Caller, Empty, JsonBody, Options, PathSegment};
use super::requests::{RequestKind, as_outcome, parse_request_id, unknown};
use super::session::{HttpSession, PATIENCE};
use super::{HttpError, Shared};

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
    // The connect hook may have banned this guest.
    let session = gateway.pool.take(&caller, None).await?;
    gateway.pool.put(&caller, None, session);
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
    let session = gateway.pool.open_unique(&caller).await?;
    let first = session.next_request();
    gateway.pool.put(&caller, Some(first.stream), session);
    Json::ok(json!({ "stream": first.stream.to_string(), "next_request_id": first.to_string() }))
}

pub(super) async fn call(
    State(gateway): Shared,
    PathSegment(name): PathSegment,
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
    gateway.settle(&caller, id, &asked).await
}

/// Makes sure that a request never runs, unless it already has. The answer says which.
pub(super) async fn cancel(
    State(gateway): Shared,
    PathSegment(id): PathSegment,
    caller: Caller,
    Options(decode): Options<DecodeAs>,
    _: JsonBody<Empty>,
) -> Answer {
    let id = Some(parse_request_id(&id)?);
    Json::ok(gateway.settle(&caller, id, &decode.asked()).await?.1)
}

pub(super) async fn look_up(
    State(gateway): Shared,
    PathSegment(id): PathSegment,
    caller: Caller,
    Options(decode): Options<DecodeAs>,
    _: JsonBody<Empty>,
) -> Answer {
    let id = parse_request_id(&id)?;
    Json::ok(gateway.look_up(&caller, id, &decode.asked()).await?.1)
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

    /// The answer for a call that was encoded for a signature which a publish then replaced. The
    /// writer no longer knows that call, but the caller's, which is a name and JSON, may well run.
    fn overtaken(self, id: RequestId, outcome: &Outcome, schema: &Schema) -> Option<Json> {
        let name = self
            .name
            .filter(|name| schema.call_known_as(name).is_some())?;
        matches!(outcome, Outcome::Refused(Refusal::UnknownCall)).then(|| {
            let message = format!(
                "a publish changed `{name}` while this call was on its way; send it again under a new ID"
            );
            as_outcome(id, "refused", HttpError::unavailable(message))
        })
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
}

impl RequestKind for Asked<'_> {
    async fn make(&self, session: &mut HttpSession) -> Result<Answer, HttpError> {
        let (id, schema) = (session.next_request(), Arc::clone(&session.schema));
        let action = match self.action(&schema) {
            Ok(action) => action,
            Err(error) => return Ok(Err(error)),
        };
        let mark = self.mark(Some(&action));
        let outcome = session.marked_request(action, mark, PATIENCE).await;
        let outcome = outcome.map_err(|error| unknown(id, &error))?;
        // A publish may have widened the call before it ran, or replaced it since.
        let sent = self.name.and_then(|name| schema.call_known_as(name));
        let mut versions = session.schema.calls.iter().flat_map(CallDef::versions);
        let ran = sent.map(|sent| versions.find(|it| it.id == sent.id).unwrap_or(sent));
        let overtaken = self.overtaken(id, &outcome, &session.schema);
        Ok(Ok(overtaken.unwrap_or_else(|| describe(id, outcome, ran))))
    }

    fn leaves_id_unused(&self, schema: &Schema) -> bool {
        self.action(schema).is_err()
    }

    fn is_cancellation(&self) -> bool {
        self.arguments.is_none()
    }

    fn has_mark(&self, mark: u64, schema: &Schema) -> Option<bool> {
        let differences = mark ^ self.mark(self.action(schema).ok().as_ref())?;
        Some(differences >> 32 == 0 || differences << 32 == 0)
    }

    fn recall(&self, id: RequestId, outcome: Outcome, origin: Origin, schema: &Schema) -> Json {
        let call = self.name.and_then(|name| schema.call_known_as(name));
        let ran = call.and_then(|call| call.versions().find(|it| origin.fits(it.id)));
        (self.overtaken(id, &outcome, schema)).unwrap_or_else(|| describe(id, outcome, ran))
    }
}

fn encode_call(schema: &Schema, name: &str, json: &JsonValue) -> Result<Action, HttpError> {
    let missing = || {
        HttpError::new(
            StatusCode::NOT_FOUND,
            "unknown_call",
            format!("there is no call `{name}` for this caller"),
        )
    };
    let call = schema.call_known_as(name).ok_or_else(missing)?;
    let (ty, mut arguments) = (call.arguments_type(), Vec::new());
    let too_large = |bytes: usize| {
        refusal_error(&Refusal::TooLarge {
            bytes: bytes as u64,
            limit: ARGUMENT_BYTES_MAX as u64,
        })
    };
    let value = check_arrays(json, &ty, "", &call.gone).and_then(|()| Value::from_json(json, &ty));
    let value = value.map_err(|error| match error {
        JsonError::Mismatch(problem) => refusal_error(&Refusal::BadArguments(problem)),
        JsonError::TooLarge(bytes) => too_large(bytes),
    })?;
    value
        .write(&ty, &mut arguments)
        .expect("it was read as this type");
    if arguments.len() > ARGUMENT_BYTES_MAX {
        return Err(too_large(arguments.len()));
    }
    Ok(Action::Call {
        call: call.id,
        arguments,
    })
}

/// The status is the one for the answer to a call.
fn describe(id: RequestId, outcome: Outcome, call: Option<&CallDef>) -> Json {
    let error = |status, code, message: &str| (code, HttpError::new(status, code, message));
    let (outcome, error) = match outcome {
        Outcome::Committed { offset, value } => {
            let (key, value) = decode(
                ["value", "encoded_value"],
                &value,
                call.map(|call| &call.value),
            );
            let body = json!({ "request_id": id.to_string(), "outcome": "committed", "offset": offset.0, key: value });
            return Json(StatusCode::OK, body);
        }
        Outcome::Rejected(reason) => {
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
        Outcome::Failed(reason) => error(StatusCode::UNPROCESSABLE_ENTITY, "failed", &reason),
        Outcome::Refused(refusal) => ("refused", refusal_error(&refusal)),
    };
    as_outcome(id, outcome, error)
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
    let status = match refusal {
        Refusal::OverBudget => StatusCode::TOO_MANY_REQUESTS,
        Refusal::Cancelled | Refusal::DryRun(_) => StatusCode::CONFLICT,
        Refusal::UnknownCall => StatusCode::NOT_FOUND,
        Refusal::TooLarge { .. } => StatusCode::PAYLOAD_TOO_LARGE,
        Refusal::Forbidden => StatusCode::FORBIDDEN,
        _ if refusal.is_temporary() => StatusCode::SERVICE_UNAVAILABLE,
        _ => StatusCode::BAD_REQUEST,
    };
    HttpError::new(status, refusal.code(), refusal)
}

#[cfg(test)]
mod tests {
    use super::super::requests::judge;
    use super::*;
    use worldkeep_protocol::Found;
    use worldkeep_schema::{Access, CallId, Field, Offset};

    fn schema(id: u32, value: Type) -> Schema {
        let call = CallDef {
            id: CallId(id),
            name: "buy".into(),
            parameters: vec![Field::new("item", Type::U32)],
            value,
            error: Type::String,
            access: Access::Anyone,
            gone: Vec::new(),
            former: Vec::new(),
            was: None,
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
            judge(&asked, id, (found.clone(), Origin { call, mark }), schema).1
        };

        assert_eq!(repeat(&before, 1, mark)["value"], 101);
        let expected = json!({ "request_id": "1-1", "outcome": "committed", "offset": 3, "encoded_value": "65" });
        assert_eq!(repeat(&after, 1, mark), expected);

        // An outcome from release 0.1.0 comes with the lowest id that no call has.
        let look_up = |schema, call| {
            let (call, arguments) = (Some(CallId(call)), None);
            let kept = (found.clone(), Origin { call, mark: 0 });
            judge(&Asked { arguments, ..asked }, id, kept, schema).1
        };
        assert_eq!(look_up(&before, 2)["value"], 101);
        assert_eq!(look_up(&after, 1), expected);
        // Nothing says that it was this call.
        assert_eq!(repeat(&before, 2, 0)["outcome"], "gone");
    }
}
