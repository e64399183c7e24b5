//! What the clients of one release read and send. Only the author's identities judge that.

use super::game::{Part, Sample, Shape, encoded};
use fastrand::Rng;
use serde_json::{Value as Json, json};
use worldkeep_schema::{Crossing, Reader, Schema, Type, Value, check_arrays};

#[derive(Clone, Copy)]
pub enum Expected {
    Value,
    Default,
    Either,
}

/// Whether each field has got its own value. It may have its default only if the sender lacks it, or
/// as `expected` says of the sender's field and its own.
pub fn is_faithful(
    (sender, sent): (&Part, &Value),
    (receiver, got): (&Part, &Value),
    expected: &impl Fn(&Part, &Part) -> Expected,
) -> bool {
    let fields = |sent: &Value, got: &Value| {
        let (Value::Struct(sent), Value::Struct(got)) = (sent, got) else {
            return false;
        };
        receiver.parts.iter().zip(got).all(|(part, got)| {
            let is_default = || *got == part.value(&mut Sample::Default);
            match sender.part(part.identity) {
                Some((at, own)) => {
                    let has_value = || is_faithful((own, &sent[at]), (part, got), expected);
                    match expected(own, part) {
                        Expected::Value => has_value(),
                        Expected::Default => is_default(),
                        Expected::Either => has_value() || is_default(),
                    }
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
                expected,
            ),
            (Value::Struct(sent), Value::Struct(got))
                if matches!(sender.shape, Shape::Array | Shape::Pair) =>
            {
                sent.iter().zip(got).all(|(sent, got)| fields(sent, got))
            }
            (Value::Struct(_), _) => fields(sent, got),
            (Value::String(sent), Value::Bytes(got)) => sent.as_bytes() == got,
            _ => sent == got,
        }
}

/// With an array for every struct, or an object if `is_object` says so.
fn by_position(value: &Value, ty: &Type, is_object: &mut impl FnMut() -> bool) -> Json {
    match (value, ty) {
        (Value::Struct(parts), Type::Struct(inner)) if is_object() => {
            (parts.iter().zip(&inner.fields))
                .map(|(part, field)| (&field.name, by_position(part, &field.ty, is_object)))
                .collect()
        }
        (Value::Struct(parts), _) => (parts.iter().enumerate())
            .map(|(at, part)| by_position(part, ty.part(at).unwrap(), is_object))
            .collect(),
        (Value::Enum(at, payload), Type::Enum(variants)) => {
            let variant = &variants.fields[*at as usize];
            json!({ &variant.name: by_position(payload, &variant.ty, is_object) })
        }
        _ => value.to_json(ty),
    }
}

fn cross(crossing: Crossing<'_>, value: &Value, from: &Type, to: &Type) -> Option<Value> {
    let bytes = (crossing.recode(from, to).ok()?).convert(&encoded(value, from));
    Some(Value::read(to, &mut Reader::new(&bytes.ok()?)).unwrap())
}

/// An array takes JSON arrays again after a struct that had its elements in another order. That is safe,
/// since the world has refused them for as long as that struct ran, so no such caller has ever worked.
fn has_never_worked(own: &Part, worlds: &Part) -> bool {
    own.parts
        .iter()
        .enumerate()
        .any(|(at, part)| match worlds.part(part.identity) {
            found if worlds.shape == Shape::Slots => found.is_none_or(|it| it.0 != at),
            found => found.is_some_and(|it| has_never_worked(part, it.1)),
        })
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
    let read = |gone: &[String], expected| {
        let got = cross(Crossing::Reading(gone), &theirs, &worlds_type, &own_type)?;
        Some(is_faithful((worlds, &theirs), (own, &got), &|_, _| {
            expected
        }))
    };
    let arrives = |got: Value| is_faithful((own, &ours), (worlds, &got), &|_, _| Expected::Value);
    let post = |json: Json| {
        check_arrays(&json, &worlds_type, "", &by_name?.gone).ok()?;
        Value::from_json(&json, &worlds_type).ok().map(arrives)
    };
    let post_arrays = |json| post(json).filter(|_| !has_never_worked(own, worlds));
    let sending = Crossing::Sending(&call.gone);
    let table = schema.table_named(&own.name);
    let ways = [
        ("row", table.and_then(|it| read(&it.gone, Expected::Value))),
        ("result", read(&call.gone, Expected::Value)),
        // A save has a result's type, and not what the world says is gone.
        ("saved result", read(&[], Expected::Either)),
        (
            "arguments",
            cross(sending, &ours, &own_type, &worlds_type).map(arrives),
        ),
        ("JSON object", post(ours.to_json(&own_type))),
        (
            "JSON array",
            post_arrays(by_position(&ours, &own_type, &mut || false)),
        ),
        (
            "JSON arrays and objects",
            post_arrays(by_position(&ours, &own_type, &mut || rng.u8(..4) > 0)),
        ),
    ];
    Vec::from_iter(ways.into_iter().filter_map(|(way, it)| Some((way, it?))))
}
