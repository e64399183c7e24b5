//! What the clients of one release read and send. Only the author's identities judge that.

use super::game::{Part, Sample, Shape, encoded};
use fastrand::Rng;
use serde_json::{Value as Json, json};
use worldkeep_schema::{Crossing, Reader, Schema, Type, Value, check_arrays};

/// Whether each field has got its own value. It may have its default only if the sender lacks it, or
/// if `any_default` says so.
pub fn is_faithful(
    (sender, sent): (&Part, &Value),
    (receiver, got): (&Part, &Value),
    any_default: bool,
) -> bool {
    let fields = |sent: &Value, got: &Value| {
        let (Value::Struct(sent), Value::Struct(got)) = (sent, got) else {
            return false;
        };
        receiver.parts.iter().zip(got).all(|(part, got)| {
            let is_default = || *got == part.value(&mut Sample::Default);
            match sender.part(part.identity) {
                Some((at, own)) => {
                    is_faithful((own, &sent[at]), (part, got), any_default)
                        || any_default && is_default()
                }
                None => is_default(),
            }
        })
    };
    sender.identity == receiver.identity
        && match (sent, got) {
            (Value::Enum(at, sent), Value::Enum(own, got)) => is_faithful(
                (&sender.parts[*at as usize], sent),
                (&receiver.parts[*own as usize], got),
                any_default,
            ),
            (Value::Struct(sent), Value::Struct(got)) if sender.shape == Shape::Array => {
                sent.iter().zip(got).all(|(sent, got)| fields(sent, got))
            }
            (Value::Struct(_), _) => fields(sent, got),
            (Value::String(sent), Value::Bytes(got)) => sent.as_bytes() == got,
            _ => sent == got,
        }
}

/// With an array for every struct.
fn by_position(value: &Value, ty: &Type) -> Json {
    match (value, ty) {
        (Value::Struct(parts), _) => (parts.iter().enumerate())
            .map(|(at, part)| by_position(part, ty.part(at).unwrap()))
            .collect(),
        (Value::Enum(at, payload), Type::Enum(variants)) => {
            let variant = &variants.fields[*at as usize];
            json!({ &variant.name: by_position(payload, &variant.ty) })
        }
        _ => value.to_json(ty),
    }
}

fn cross(crossing: Crossing<'_>, value: &Value, from: &Type, to: &Type) -> Option<Value> {
    let bytes = (crossing.recode(from, to).ok()?).convert(&encoded(value, from));
    Some(Value::read(to, &mut Reader::new(&bytes.ok()?)).unwrap())
}

/// Uses the table and the call `own` in every way. Returns the ways that gave no error, and whether
/// each was right.
pub fn play(
    own: &Part,
    running: &Part,
    schema: &Schema,
    rng: &mut Rng,
) -> Vec<(&'static str, bool)> {
    let by_name = schema.call_known_as(&own.name);
    let Some(call) = by_name.or_else(|| schema.call_named(own.was.as_ref()?)) else {
        return Vec::new();
    };
    let worlds = running.parts.iter().find(|it| it.name == call.name);
    let worlds = worlds.unwrap();
    let [ours, theirs] = [own, worlds].map(|it| it.value(&mut Sample::AnyVariant(rng)));
    let (own_type, worlds_type) = (own.ty(), call.arguments_type());
    let read = |gone: &[String], any_default| {
        let got = cross(Crossing::Reading(gone), &theirs, &worlds_type, &own_type)?;
        Some(is_faithful((worlds, &theirs), (own, &got), any_default))
    };
    let arrives = |got: Value| is_faithful((own, &ours), (worlds, &got), false);
    let post = |json: Json| {
        check_arrays(&json, &worlds_type, "", &by_name?.gone).ok()?;
        Value::from_json(&json, &worlds_type).ok().map(arrives)
    };
    let sending = Crossing::Sending(&call.gone);
    let table = schema.table_named(&own.name);
    let ways = [
        ("row", table.and_then(|it| read(&it.gone, false))),
        ("result", read(&call.gone, false)),
        // A save has a result's type, and not what the world says is gone.
        ("saved result", read(&[], true)),
        (
            "arguments",
            cross(sending, &ours, &own_type, &worlds_type).map(arrives),
        ),
        ("JSON object", post(ours.to_json(&own_type))),
        ("JSON array", post(by_position(&ours, &own_type))),
    ];
    Vec::from_iter(ways.into_iter().filter_map(|(way, it)| Some((way, it?))))
}
