//! Values whose type is known only at run time: query parameters, and rows in tools.

use crate::codec::read_list;
use crate::{
    Codec, DecodeError, Field, Identity, Reader, Timestamp, Type, write_bytes, write_varint,
};
use std::time::Duration;

/// Its own [`Codec`] describes itself, which is how query parameters travel.
/// [`Value::read`] and [`Value::write`] use a type's plain encoding instead.
#[derive(Clone, Debug, Codec, PartialEq)]
pub enum Value {
    Bool(bool),
    /// Any unsigned integer.
    Unsigned(u64),
    /// Any signed integer.
    Signed(i64),
    Float(f64),
    String(String),
    Bytes(Vec<u8>),
    Timestamp(Timestamp),
    Duration(Duration),
    Identity(Identity),
    Option(Option<Box<Value>>),
    List(Vec<Value>),
    /// Or an array.
    Struct(Vec<Value>),
    /// A variant's number and its payload.
    Enum(u32, Box<Value>),
    /// Only for a query's parameter: a struct's fields, or an enum's one variant with its payload.
    /// Unlike positions, names keep their meaning when a publish reorders the type.
    Named(Vec<(String, Value)>),
}

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[error("expected {expected}, found {found}")]
pub struct TypeMismatch {
    pub expected: String,
    pub found: String,
}

impl Value {
    pub const NONE: Value = Value::Option(None);

    pub fn read(ty: &Type, reader: &mut Reader<'_>) -> Result<Value, DecodeError> {
        fn read_as<T: Codec + Into<Value>>(reader: &mut Reader<'_>) -> Result<Value, DecodeError> {
            T::decode(reader).map(T::into)
        }
        match ty {
            Type::Bool => read_as::<bool>(reader),
            Type::U8 => read_as::<u8>(reader),
            Type::U16 => read_as::<u16>(reader),
            Type::U32 => read_as::<u32>(reader),
            Type::U64 => read_as::<u64>(reader),
            Type::I8 => read_as::<i8>(reader),
            Type::I16 => read_as::<i16>(reader),
            Type::I32 => read_as::<i32>(reader),
            Type::I64 => read_as::<i64>(reader),
            Type::F32 => read_as::<f32>(reader),
            Type::F64 => read_as::<f64>(reader),
            Type::String => read_as::<String>(reader),
            Type::Bytes => read_as::<Vec<u8>>(reader),
            Type::Timestamp => read_as::<Timestamp>(reader),
            Type::Duration => read_as::<Duration>(reader),
            Type::Identity => read_as::<Identity>(reader),
            Type::Option(inner) => {
                let value = bool::decode(reader)?.then(|| Value::read(inner, reader));
                Ok(Value::Option(value.transpose()?.map(Box::new)))
            }
            Type::List(element) => {
                read_list(reader, |reader| Value::read(element, reader)).map(Value::List)
            }
            Type::Array(element, length) => {
                let elements = (0..*length).map(|_| Value::read(element, reader));
                elements.collect::<Result<_, _>>().map(Value::Struct)
            }
            Type::Struct(inner) => {
                let fields = inner.fields.iter().map(|f| Value::read(&f.ty, reader));
                fields.collect::<Result<_, _>>().map(Value::Struct)
            }
            Type::Enum(inner) => {
                let (index, payload) = inner.read_variant(reader)?;
                Ok(Value::Enum(index, Box::new(Value::read(payload, reader)?)))
            }
        }
    }

    /// Encodes this value as `ty`. An integer fits any integer type that has room for it, a float
    /// is rounded for `f32` if it is in range, and a plain value fits an option. On an error,
    /// discard `out`.
    pub fn write(&self, ty: &Type, out: &mut Vec<u8>) -> Result<(), TypeMismatch> {
        let mismatch = || TypeMismatch {
            expected: ty.to_string(),
            found: format!("{self:?}").chars().take(80).collect(),
        };
        match (ty, self) {
            (Type::Bool, Value::Bool(value)) => value.encode(out),
            (Type::F32, &Value::Float(value))
                if (value as f32).is_finite() == value.is_finite() =>
            {
                (value as f32).encode(out);
            }
            (Type::F64, Value::Float(value)) => value.encode(out),
            (Type::String, Value::String(value)) => value.encode(out),
            (Type::Bytes, Value::Bytes(value)) => write_bytes(out, value),
            (Type::Timestamp, Value::Timestamp(value)) => value.encode(out),
            (Type::Duration, Value::Duration(value)) => value.encode(out),
            (Type::Identity, Value::Identity(value)) => value.encode(out),
            (Type::Option(_), Value::Option(None)) => false.encode(out),
            (Type::Option(inner), Value::Option(Some(value))) => {
                true.encode(out);
                value.write(inner, out)?;
            }
            (Type::Option(inner), value) => {
                true.encode(out);
                value.write(inner, out)?;
            }
            (Type::List(element), Value::List(values)) => {
                write_varint(out, values.len() as u64);
                values
                    .iter()
                    .try_for_each(|value| value.write(element, out))?;
            }
            (Type::Struct(inner), Value::Struct(values)) if inner.fields.len() == values.len() => {
                let mut pairs = inner.fields.iter().zip(values);
                pairs.try_for_each(|(field, value)| value.write(&field.ty, out))?;
            }
            (Type::Array(element, length), Value::Struct(values)) if *length == values.len() => {
                (values.iter()).try_for_each(|value| value.write(element, out))?;
            }
            (Type::Enum(inner), Value::Enum(index, payload)) => {
                let variant = inner.fields.get(*index as usize).ok_or_else(mismatch)?;
                index.encode(out);
                payload.write(&variant.ty, out)?;
            }
            _ => (self.as_integer())
                .and_then(|integer| write_integer(ty, integer, out))
                .ok_or_else(mismatch)?,
        }
        Ok(())
    }

    /// This value with its structs and enums [`Value::Named`] as in `ty`. A list may stand for
    /// several values of `ty`. What does not fit `ty` is left as it is.
    #[must_use]
    pub fn with_names(&self, ty: &Type) -> Value {
        let named =
            |(field, value): (&Field, &Value)| (field.name.clone(), value.with_names(&field.ty));
        let each = |values: &[Value], ty| Vec::from_iter(values.iter().map(|it| it.with_names(ty)));
        match (self, ty) {
            (Value::Option(Some(value)), _) => Some(value.with_names(ty)).into(),
            (_, Type::Option(inner)) => self.with_names(inner),
            (Value::List(values), Type::List(element)) => Value::List(each(values, element)),
            (Value::List(values), _) => Value::List(each(values, ty)),
            (Value::Struct(values), Type::Struct(inner)) if inner.fields.len() == values.len() => {
                Value::Named(inner.fields.iter().zip(values).map(named).collect())
            }
            (Value::Struct(values), Type::Array(element, length)) if *length == values.len() => {
                let names = (0..*length).map(|at| at.to_string());
                Value::Named(names.zip(each(values, element)).collect())
            }
            (Value::Enum(index, payload), Type::Enum(inner))
                if let Some(variant) = inner.fields.get(*index as usize) =>
            {
                Value::Named(vec![named((variant, payload))])
            }
            _ => self.clone(),
        }
    }

    /// Whether its meaning depends on the order of some type's fields or variants.
    pub fn is_positional(&self) -> bool {
        match self {
            Value::Struct(values) => !values.is_empty(),
            Value::Enum(..) => true,
            Value::Option(value) => value.as_ref().is_some_and(|value| value.is_positional()),
            Value::List(values) => values.iter().any(Value::is_positional),
            Value::Named(parts) => parts.iter().any(|(_, value)| value.is_positional()),
            _ => false,
        }
    }

    pub fn as_integer(&self) -> Option<i128> {
        match *self {
            Value::Unsigned(value) => Some(value.into()),
            Value::Signed(value) => Some(value.into()),
            _ => None,
        }
    }
}

fn write_integer(ty: &Type, integer: i128, out: &mut Vec<u8>) -> Option<()> {
    fn write_as<T: Codec + TryFrom<i128>>(integer: i128, out: &mut Vec<u8>) -> Option<()> {
        T::try_from(integer).ok().map(|value| value.encode(out))
    }
    match ty {
        Type::U8 => write_as::<u8>(integer, out),
        Type::U16 => write_as::<u16>(integer, out),
        Type::U32 => write_as::<u32>(integer, out),
        Type::U64 => write_as::<u64>(integer, out),
        Type::I8 => write_as::<i8>(integer, out),
        Type::I16 => write_as::<i16>(integer, out),
        Type::I32 => write_as::<i32>(integer, out),
        Type::I64 => write_as::<i64>(integer, out),
        _ => None,
    }
}

macro_rules! value_from {
    ($($variant:ident: $($rust:ty),+;)+) => {$($(
        impl From<$rust> for Value {
            fn from(value: $rust) -> Value {
                Value::$variant(value.into())
            }
        }
    )+)+};
}

value_from! {
    Bool: bool;
    Unsigned: u8, u16, u32, u64;
    Signed: i8, i16, i32, i64;
    Float: f32, f64;
    String: String, &str;
    Bytes: Vec<u8>;
    Timestamp: Timestamp;
    Duration: Duration;
    Identity: Identity;
}

impl<T: Into<Value>> From<Option<T>> for Value {
    fn from(value: Option<T>) -> Value {
        Value::Option(value.map(|value| Box::new(value.into())))
    }
}
