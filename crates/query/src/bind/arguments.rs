//! Checks a client's parameters against the plan, before any row is read.

use super::SELECTIONS_MAX;
use crate::error::{Result, invalid, too_large};
use crate::parse::VIEWER;
use crate::tree::{Kind, Parameter};
use crate::{Plan, Scalar};
use smallvec::SmallVec;
use worldkeep_schema::{Identity, Type, Value};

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
    /// Values that the query does not mention are ignored.
    pub(super) fn arguments(&self, given: &[(impl AsRef<str>, Value)]) -> Result<Arguments> {
        let named = given.iter().map(|(name, value)| (name.as_ref(), value));
        let mut by_name: SmallVec<[_; 4]> = named.collect();
        if by_name.iter().any(|&(name, _)| name == VIEWER) {
            return Err(invalid(
                "`:viewer` is always the caller's identity, and cannot be given",
            ));
        }
        by_name.sort_unstable_by_key(|&(name, _)| name);
        let mut arguments = SmallVec::with_capacity(self.parameters.len());
        for parameter in &self.parameters {
            arguments.push(argument(parameter, &by_name)?);
        }
        Ok(Arguments(arguments))
    }
}

fn argument(parameter: &Parameter, by_name: &[(&str, &Value)]) -> Result<Argument> {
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
    let convert = |value| {
        scalar_of(value, kind).ok_or_else(|| invalid(format!("`:{name}` must be of type {kind}")))
    };
    match value {
        Value::List(items) if parameter.spreads && !matches!(kind, Kind::Typed(Type::List(_))) => {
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

/// Strings also stand for identities, in hexadecimal, and for enum variants without a payload.
pub(crate) fn scalar_of(value: &Value, kind: &Kind) -> Option<Scalar> {
    match (value, kind) {
        (Value::Option(None), _) => Some(Scalar::Null),
        (_, Kind::Any) => Some(Scalar::Integer(0)),
        (Value::Option(Some(value)), Kind::Number) => scalar_of(value, kind),
        (Value::Float(float), Kind::Number) => Some(Scalar::Float(*float)),
        (Value::Timestamp(time), Kind::Number) => Some(Scalar::Integer(time.0.into())),
        (Value::Duration(time), Kind::Number) => Some(Scalar::Integer(time.as_micros() as i128)),
        (value, Kind::Number) => value.as_integer().map(Scalar::Integer),
        (Value::Option(Some(value)), Kind::Typed(ty)) => typed(value, ty),
        (value, Kind::Typed(ty)) => typed(value, ty),
    }
}

fn typed(value: &Value, ty: &Type) -> Option<Scalar> {
    let spelled = match (value, ty) {
        (Value::String(text), Type::Identity) => Some(Value::Identity(text.parse().ok()?)),
        (Value::Bytes(bytes), Type::Identity) => {
            Some(Value::Identity(Identity(bytes[..].try_into().ok()?)))
        }
        (Value::String(text), Type::Enum(variants)) => {
            let variant = variants.fields.iter().position(|f| f.name == *text)?;
            Some(Value::Enum(
                variant as u32,
                Box::new(Value::Struct(Vec::new())),
            ))
        }
        _ => None,
    };
    let mut bytes = Vec::new();
    spelled
        .as_ref()
        .unwrap_or(value)
        .write(ty, &mut bytes)
        .ok()?;
    Some(Scalar::read_present(ty, &bytes))
}
