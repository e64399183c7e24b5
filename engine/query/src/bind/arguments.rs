//! Checks a client's parameters against the plan, before any row is read.

use super::SELECTIONS_MAX;
use super::dropped_variants::with_dropped_variants;
use crate::error::{Result, invalid, too_large};
use crate::field_path::TypeAt;
use crate::parse::VIEWER;
use crate::scalar::present_type;
use crate::tree::{Parameter, ValueKind};
use crate::{Plan, Scalar};
use smallvec::SmallVec;
use std::collections::BTreeSet;
use std::time::Duration;
use worldkeep_schema::limits::{ARGUMENT_BYTES_MAX, TRANSACTION_BYTES_MAX};
use worldkeep_schema::{Composite, Identity, StandIns, Timestamp, Type, Value};

/// A plan's parameters, as the kinds that it uses them as.
#[derive(Clone, Debug)]
pub(super) struct Arguments(pub(super) SmallVec<[Argument; 2]>);

#[derive(Clone, Debug)]
pub(super) enum Argument {
    One(Scalar),
    Many(Box<[Scalar]>),
}

impl Argument {
    pub fn values(&self) -> &[Scalar] {
        match self {
            Argument::One(value) => std::slice::from_ref(value),
            Argument::Many(values) => values,
        }
    }
}

impl Plan {
    pub(super) fn arguments(&self, given: &[(impl AsRef<str>, Value)]) -> Result<Arguments> {
        let stand_ins = StandIns::new(ARGUMENT_BYTES_MAX);
        Arguments::new((&self.parameters, &self.quoted_names), given, stand_ins)
    }
}

impl Parameter {
    /// A value for each of these, none of which is in a list.
    pub fn values(
        named: (&[Parameter], &BTreeSet<String>),
        given: &[(String, Value)],
    ) -> Result<Vec<Scalar>> {
        let Arguments(arguments) =
            Arguments::new(named, given, StandIns::new(TRANSACTION_BYTES_MAX))?;
        Ok(arguments.iter().map(|it| it.values()[0].clone()).collect())
    }
}

impl Arguments {
    /// Values that the text does not mention are ignored.
    fn new(
        (parameters, quoted_names): (&[Parameter], &BTreeSet<String>),
        given: &[(impl AsRef<str>, Value)],
        mut stand_ins: StandIns,
    ) -> Result<Arguments> {
        let named = given.iter().map(|(name, value)| (name.as_ref(), value));
        let mut by_name: SmallVec<[_; 4]> = named.collect();
        if by_name.iter().any(|&(name, _)| name == VIEWER) {
            return Err(invalid(
                "`:viewer` is always the caller's identity, and cannot be given",
            ));
        }
        if let Some((name, _)) = by_name
            .iter()
            .find(|(name, _)| quoted_names.contains(*name))
        {
            return Err(invalid(format!(
                "`:{name}` is inside quotes, so its value would not be used; remove the quotes"
            )));
        }
        by_name.sort_unstable_by_key(|&(name, _)| name);
        let mut arguments = SmallVec::with_capacity(parameters.len());
        for parameter in parameters {
            arguments.push(argument(parameter, &by_name, &mut stand_ins)?);
        }
        Ok(Arguments(arguments))
    }
}

fn argument(
    parameter: &Parameter,
    by_name: &[(&str, &Value)],
    stand_ins: &mut StandIns,
) -> Result<Argument> {
    let Parameter { name, kind, .. } = parameter;
    let first = by_name.partition_point(|&(given, _)| given < name.as_str());
    let mut values = by_name[first..]
        .iter()
        .take_while(|(given, _)| given == name);
    let value = match (values.next(), values.next()) {
        (Some(&(_, value)), None) => value,
        (None, _) => return Err(invalid(format!("`:{name}` has no value"))),
        _ => return Err(invalid(format!("`:{name}` has two values"))),
    };
    if matches!(kind, ValueKind::Typed(ty) if is_given_by_position(value, ty)) {
        return Err(invalid(format!(
            "`:{name}` is given by position, which a publish can change; give its fields or its variant by name, as `Query::bind_typed` and `Value::with_names` do"
        )));
    }
    let mut convert = |value| {
        scalar_with(value, kind, stand_ins).ok_or_else(|| match stand_ins.excess() {
            Some(bytes) => too_large(format!(
                "the fields that `:{name}` leaves out bring the query's defaults to {bytes} bytes"
            )),
            None => invalid(format!("`:{name}` must be of type {kind}")),
        })
    };
    match value {
        Value::List(items) if parameter.spreads && !is_one_list(items, kind) => {
            if items.len() > SELECTIONS_MAX {
                return Err(too_large(format!(
                    "`:{name}` has over {SELECTIONS_MAX} values"
                )));
            }
            (items.iter().map(convert).collect::<Result<_>>()).map(Argument::Many)
        }
        value => convert(value).map(Argument::One),
    }
}

/// A tuple has only one order, so it does not count. A list may stand for several values of `ty`.
fn is_given_by_position(value: &Value, ty: &Type) -> bool {
    match (value, ty) {
        (Value::Option(Some(value)), _) => is_given_by_position(value, ty),
        (_, Type::Option(inner) | Type::List(inner)) => is_given_by_position(value, inner),
        (Value::List(values), _) => values.iter().any(|value| is_given_by_position(value, ty)),
        (Value::Enum(..), Type::Enum(_)) => true,
        (Value::Struct(parts), Type::Array(element, _)) => {
            parts.iter().any(|part| is_given_by_position(part, element))
        }
        (Value::Named(parts), Type::Array(element, _)) => {
            (parts.iter()).any(|(_, part)| is_given_by_position(part, element))
        }
        (Value::Struct(parts), Type::Struct(within)) => {
            (parts.iter().zip(&within.fields).enumerate()).any(|(number, (part, field))| {
                field.name != number.to_string() || is_given_by_position(part, &field.ty)
            })
        }
        (Value::Named(parts), Type::Struct(within) | Type::Enum(within)) => {
            parts.iter().any(|(name, part)| {
                let found = within.position_known_as(name);
                found.is_some_and(|at| is_given_by_position(part, &within.fields[at].ty))
            })
        }
        _ => false,
    }
}

/// Whether these are the elements of one value, and not values of their own.
fn is_one_list(items: &[Value], kind: &ValueKind) -> bool {
    let stand_ins = &mut StandIns::new(ARGUMENT_BYTES_MAX);
    let is_value = |item| {
        !matches!(
            scalar_with(item, kind, stand_ins),
            None | Some(Scalar::Null)
        )
    };
    matches!(kind, ValueKind::Typed(ty) if matches!(**ty, Type::List(_)) || ty.as_array().is_some())
        && !items.iter().all(is_value)
}

/// Strings also stand for identities, in hexadecimal, and for enum variants without a payload.
pub(crate) fn scalar_of(value: &Value, kind: &ValueKind) -> Option<Scalar> {
    scalar_with(value, kind, &mut StandIns::new(ARGUMENT_BYTES_MAX))
}

fn scalar_with(value: &Value, kind: &ValueKind, stand_ins: &mut StandIns) -> Option<Scalar> {
    match (value, kind) {
        (Value::Option(None), _) => Some(Scalar::Null),
        (_, ValueKind::Any) => Some(Scalar::Integer(0)),
        (Value::Option(Some(value)), ValueKind::Number) => scalar_of(value, kind),
        (Value::Float(float), ValueKind::Number) => Some(Scalar::Float(*float)),
        (Value::Timestamp(time), ValueKind::Number) => Some(Scalar::Integer(time.0.into())),
        (Value::Duration(time), ValueKind::Number) => {
            Some(Scalar::Integer(time.as_micros() as i128))
        }
        (value, ValueKind::Number) => value.as_integer().map(Scalar::Integer),
        (Value::Option(Some(value)), ValueKind::Typed(ty)) => typed(value, ty, stand_ins),
        (value, ValueKind::Typed(ty)) => typed(value, ty, stand_ins),
    }
}

fn typed(value: &Value, ty: &TypeAt, stand_ins: &mut StandIns) -> Option<Scalar> {
    let encoded = |value: &Value, ty: &Type, stand_ins: &mut StandIns| {
        let mut bytes = Vec::new();
        resolved(value, ty, stand_ins)?.write(ty, &mut bytes).ok()?;
        Some(Scalar::read_present(ty, &bytes))
    };
    encoded(value, ty, stand_ins).or_else(|| {
        let (value, ty) = with_dropped_variants(value, ty)?;
        Some(encoded(&value, &ty, stand_ins)?.without_encoding())
    })
}

/// `value` with its names and strings replaced by what they stand for in `ty`.
fn resolved(value: &Value, ty: &Type, stand_ins: &mut StandIns) -> Option<Value> {
    let mut variant = |variants: &Composite, name: &str, payload: &Value| {
        let index = variants.position_known_as(name)?;
        let payload = resolved_part(payload, &variants.fields[index].ty, stand_ins)?;
        Some(Value::Enum(index as u32, Box::new(payload)))
    };
    Some(match (value, ty) {
        (Value::Option(Some(value)), Type::Option(inner)) => {
            Some(resolved(value, inner, stand_ins)?).into()
        }
        (_, Type::Option(inner)) => resolved(value, inner, stand_ins)?,
        (Value::String(text), Type::Identity) => Value::Identity(text.parse().ok()?),
        (Value::Bytes(bytes), Type::Identity) => {
            Value::Identity(Identity(bytes[..].try_into().ok()?))
        }
        (Value::String(name), Type::Enum(variants)) => {
            variant(variants, name, &Value::Struct(Vec::new()))?
        }
        (Value::Named(parts), Type::Enum(variants)) if let [(name, payload)] = &parts[..] => {
            variant(variants, name, payload)?
        }
        (Value::Named(parts), Type::Struct(inner))
            if let Some(given) = parts_by_field(parts, inner) =>
        {
            let fields = inner
                .fields
                .iter()
                .zip(given)
                .map(|(field, part)| match part {
                    Some(part) => resolved_part(part, &field.ty, stand_ins),
                    None => stand_ins.for_field(field),
                });
            Value::Struct(fields.collect::<Option<_>>()?)
        }
        (Value::Named(parts), Type::Array(element, length)) => {
            let mut given = vec![None; *length];
            for (name, part) in parts {
                if given[ty.element_named(name)?].replace(part).is_some() {
                    return None;
                }
            }
            let elements = given.into_iter().map(|part| match part {
                Some(part) => resolved_part(part, element, stand_ins),
                None => stand_ins.for_element(element),
            });
            Value::Struct(elements.collect::<Option<_>>()?)
        }
        // The client's bindings may be from before or after a publish that widened the bytes.
        (Value::Bytes(bytes), Type::List(element))
            if matches!(**element, Type::U8 | Type::U16 | Type::U32 | Type::U64) =>
        {
            let items = bytes.iter().map(|&byte| Value::Unsigned(byte.into()));
            Value::List(items.collect())
        }
        (Value::List(items), Type::Array(element, _)) => {
            let parts = items
                .iter()
                .map(|item| resolved_part(item, element, stand_ins));
            Value::Struct(parts.collect::<Option<_>>()?)
        }
        (Value::List(items), Type::Bytes) => {
            let bytes = items.iter().map(|item| item.as_integer()?.try_into().ok());
            Value::Bytes(bytes.collect::<Option<_>>()?)
        }
        (Value::List(items), Type::List(element)) => Value::List(
            items
                .iter()
                .map(|item| resolved_part(item, element, stand_ins))
                .collect::<Option<_>>()?,
        ),
        (_, Type::Struct(inner))
            if let [only] = &inner.fields[..]
                && let Some(part) = untagged(value, &only.name) =>
        {
            Value::Struct(vec![resolved_part(&part, &only.ty, stand_ins)?])
        }
        _ => value.clone(),
    })
}

/// Over HTTP, a struct whose only field is `duration` reads as a duration, and likewise for other types.
fn untagged(value: &Value, field: &str) -> Option<Value> {
    Some(match (value, field) {
        (Value::Duration(time), "duration") => Value::Unsigned(time.as_micros().try_into().ok()?),
        (Value::Timestamp(time), "timestamp") => Value::Signed(time.0),
        (Value::Bytes(_), "bytes") | (Value::Identity(_), "identity") => value.clone(),
        _ => return None,
    })
}

/// Inside a list, a struct or a variant, a value may also be as an answer over HTTP has it.
fn resolved_part(value: &Value, ty: &Type, stand_ins: &mut StandIns) -> Option<Value> {
    let whole = match value {
        Value::String(digits) => digits.parse().ok(),
        _ => value.as_integer(),
    };
    Some(match (value, present_type(ty), whole) {
        (Value::String(digits), Type::Bytes, _) => Value::Bytes(hex::decode(digits).ok()?),
        (_, Type::F32 | Type::F64, Some(whole)) => Value::Float(whole as f64),
        (_, Type::Timestamp, Some(whole)) => Value::Timestamp(Timestamp(whole.try_into().ok()?)),
        (_, Type::Duration, Some(whole)) => {
            Value::Duration(Duration::from_micros(whole.try_into().ok()?))
        }
        (_, Type::U64, Some(whole)) => Value::Unsigned(whole.try_into().ok()?),
        (_, Type::I64, Some(whole)) => Value::Signed(whole.try_into().ok()?),
        _ => return resolved(value, ty, stand_ins),
    })
}

/// `None` if a part names no field, or one that another part does. An older client may leave fields out.
fn parts_by_field<'a>(
    parts: &'a [(String, Value)],
    ty: &Composite,
) -> Option<Vec<Option<&'a Value>>> {
    let mut given = vec![None; ty.fields.len()];
    for (name, part) in parts {
        if given[ty.position_known_as(name)?].replace(part).is_some() {
            return None;
        }
    }
    Some(given)
}
