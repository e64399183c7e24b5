//! Values as JSON, for the HTTP API and the command line.
//!
//! | Type | JSON |
//! | --- | --- |
//! | integer, timestamp, duration (microseconds) | a number, or a string beyond 2^53; both are read |
//! | float | a number, or `"NaN"`, `"inf"`, `"-inf"` |
//! | bytes, identity | hexadecimal |
//! | option | `null` or the value; an option inside an option is wrapped in `[...]` |
//! | struct | an object; an array in field order is read too, subject to [`check_arrays`]. Fields with defaults may be left out |
//! | enum | `"Variant"`, or `{"Variant": payload}` |

use crate::former_names::{has_reordered, reordered_mark};
use crate::limits::{ARGUMENT_BYTES_MAX, ROW_BYTES_MAX};
use crate::{Composite, Reader, StandIns, Timestamp, Type, Value};
use serde_json::{Value as Json, json};
use std::time::Duration;

const EXACT_IN_JAVASCRIPT: u128 = (1 << 53) - 1;

#[derive(Clone, Debug, Eq, PartialEq, thiserror::Error)]
pub enum JsonError {
    #[error("{0}")]
    Mismatch(String),
    #[error(
        "with the defaults of what is left out, it takes {0} bytes or more, which is too large"
    )]
    TooLarge(usize),
}

impl Type {
    /// Panics unless `encoded` starts with a value of this type, as a stored row or column does.
    pub fn json_of(&self, encoded: &[u8]) -> Json {
        let value = Value::read(self, &mut Reader::new(encoded));
        value.expect("a value that was checked").to_json(self)
    }
}

impl Value {
    /// Panics unless this is a value of `ty`, as [`Value::read`] returns.
    pub fn to_json(&self, ty: &Type) -> Json {
        match (self, ty) {
            (Value::Bool(value), _) => json!(value),
            (Value::Unsigned(value), _) => integer_json((*value).into()),
            (Value::Signed(value) | Value::Timestamp(Timestamp(value)), _) => {
                integer_json((*value).into())
            }
            (Value::Duration(value), _) => integer_json(value.as_micros() as i128),
            (Value::Float(value), _) if value.is_finite() => json!(value),
            (Value::Float(value), _) => json!(value.to_string()),
            (Value::String(value), _) => json!(value),
            (Value::Bytes(value), _) => json!(hex::encode(value)),
            (Value::Identity(value), _) => json!(value.to_string()),
            (Value::Option(None), _) => Json::Null,
            (Value::Option(Some(value)), Type::Option(inner)) => match **inner {
                Type::Option(_) => json!([value.to_json(inner)]),
                _ => value.to_json(inner),
            },
            (Value::List(values), Type::List(element)) => {
                values.iter().map(|value| value.to_json(element)).collect()
            }
            (Value::Struct(values), Type::Array(element, _)) => {
                values.iter().map(|value| value.to_json(element)).collect()
            }
            (Value::Struct(values), Type::Struct(inner)) => (inner.fields.iter().zip(values))
                .map(|(field, value)| (field.name.clone(), value.to_json(&field.ty)))
                .collect(),
            (Value::Enum(index, payload), Type::Enum(inner)) => {
                let variant = &inner.fields[*index as usize];
                match variant.ty == Type::unit() {
                    true => json!(variant.name),
                    false => json!({ &variant.name: payload.to_json(&variant.ty) }),
                }
            }
            _ => panic!("{self:?} is not a {ty}"),
        }
    }

    /// The result can always be written as `ty`.
    pub fn from_json(json: &Json, ty: &Type) -> Result<Value, JsonError> {
        let mut stand_ins = StandIns::new(ARGUMENT_BYTES_MAX.max(ROW_BYTES_MAX));
        value_from_json(json, ty, &mut stand_ins).map_err(|problem| {
            (stand_ins.excess()).map_or(JsonError::Mismatch(problem), JsonError::TooLarge)
        })
    }

    /// A query's parameter, whose type the JSON itself must tell.
    /// JSON has too few types, so the others are named: `{"identity": "..."}`. Any other object is a
    /// struct or a variant.
    pub fn parameter_from_json(json: &Json) -> Result<Value, String> {
        let (ty, json) = match json {
            Json::Null => return Ok(Value::NONE),
            Json::Bool(_) => (Type::Bool, json),
            Json::String(_) => (Type::String, json),
            Json::Number(number) if number.is_u64() => (Type::U64, json),
            Json::Number(number) if number.is_i64() => (Type::I64, json),
            // The whole numbers just below the least `i64` round to it, and would match its rows.
            Json::Number(number) if number.as_f64() == Some(i64::MIN as f64) => {
                return Err(format!(
                    "it is out of range, or would be rounded to {}",
                    i64::MIN
                ));
            }
            Json::Number(_) => (Type::F64, json),
            Json::Array(items) => {
                return (items
                    .iter()
                    .map(Self::parameter_from_json)
                    .collect::<Result<_, _>>())
                .map(Value::List);
            }
            Json::Object(object) => match Vec::from_iter(object)[..] {
                [(name, json)] if let Some(ty) = type_named(name) => (ty, json),
                _ => {
                    let named = |(name, json): (&String, _)| {
                        Ok((name.clone(), Self::parameter_from_json(json)?))
                    };
                    return (object.iter().map(named).collect::<Result<_, _>>()).map(Value::Named);
                }
            },
        };
        Value::from_json(json, &ty).map_err(|error| error.to_string())
    }
}

/// Refuses an array for a struct whose positions a publish has changed, since its writer may mean either
/// order. `ty` is at `path` in the row or the arguments of the world's table or call that has this `gone`.
pub fn check_arrays(json: &Json, ty: &Type, path: &str, gone: &[String]) -> Result<(), JsonError> {
    if !has_reordered(gone) {
        return Ok(());
    }
    let part = |json, name: &str, ty| check_arrays(json, ty, &format!("{path}.{name}"), gone);
    match (ty, json) {
        (Type::Option(inner), Json::Array(items)) if matches!(**inner, Type::Option(_)) => {
            (items.iter()).try_for_each(|it| check_arrays(it, inner, path, gone))
        }
        (Type::Option(inner), _) => check_arrays(json, inner, path, gone),
        (Type::List(element), Json::Array(items)) => {
            (items.iter()).try_for_each(|it| check_arrays(it, element, path, gone))
        }
        (Type::Array(element, _), Json::Array(items)) => {
            items.iter().try_for_each(|it| part(it, "0", element))
        }
        (Type::Array(element, _), Json::Object(items)) => {
            items.values().try_for_each(|it| part(it, "0", element))
        }
        (Type::Struct(inner), Json::Array(items)) => {
            if !items.is_empty() && gone.contains(&reordered_mark(path)) {
                let names =
                    Vec::from_iter(inner.fields.iter().map(|it| format!("{:?}: ...", it.name)));
                let place = path.strip_prefix('.').map(|it| format!("in `{it}`: "));
                return Err(JsonError::Mismatch(format!(
                    "{}a publish has changed which field is in which position, so an array could mean \
                     either order; give an object, as in {{{}}}",
                    place.unwrap_or_default(),
                    names.join(", ")
                )));
            }
            (items.iter().zip(&inner.fields)).try_for_each(|(it, own)| part(it, &own.name, &own.ty))
        }
        (Type::Struct(inner) | Type::Enum(inner), Json::Object(object)) => {
            let field = |name| Some(&inner.fields[inner.position_known_as(name)?]);
            let mut given = object
                .iter()
                .filter_map(|(name, it)| Some((it, field(name)?)));
            given.try_for_each(|(it, own)| part(it, &own.name, &own.ty))
        }
        _ => Ok(()),
    }
}

fn type_named(name: &str) -> Option<Type> {
    Some(match name {
        "u64" => Type::U64,
        "i64" => Type::I64,
        "bytes" => Type::Bytes,
        "identity" => Type::Identity,
        "timestamp" => Type::Timestamp,
        "duration" => Type::Duration,
        _ => return None,
    })
}

fn integer_json(value: i128) -> Json {
    match value.unsigned_abs() <= EXACT_IN_JAVASCRIPT {
        true => json!(value as i64),
        false => json!(value.to_string()),
    }
}

fn value_from_json(json: &Json, ty: &Type, stand_ins: &mut StandIns) -> Result<Value, String> {
    let mismatch = || {
        let found: String = json.to_string().chars().take(80).collect();
        format!("expected {ty}, found {found}")
    };
    let mut each = |items: &[Json], element| {
        let items = items.iter().enumerate();
        Result::from_iter(items.map(|(at, item)| part_from_json(at, item, element, stand_ins)))
    };
    match (ty, json) {
        (Type::Option(_), Json::Null) => Ok(Value::NONE),
        (Type::Option(inner), _) => {
            let json = match (&**inner, json.as_array().map(Vec::as_slice)) {
                (Type::Option(_), Some([wrapped])) => wrapped,
                (Type::Option(_), _) => return Err(mismatch()),
                _ => json,
            };
            Ok(Some(value_from_json(json, inner, stand_ins)?).into())
        }
        (Type::List(element), Json::Array(items)) => each(items, element).map(Value::List),
        (Type::Array(element, length), Json::Array(items)) if *length == items.len() => {
            each(items, element).map(Value::Struct)
        }
        (Type::Array(..), Json::Object(object)) => elements_from_json(ty, object, stand_ins),
        (Type::Struct(inner), Json::Array(items))
            if let Some(rest) = inner.fields.get(items.len()..)
                && rest.iter().all(|field| field.stand_in().is_some()) =>
        {
            fields_from_json(inner, (0..).map(|at| items.get(at)), stand_ins)
        }
        (Type::Struct(inner), Json::Object(object)) => struct_from_json(inner, object, stand_ins),
        (Type::Enum(inner), Json::String(name)) => {
            variant_from_json(inner, name, &json!({}), stand_ins)
        }
        (Type::Enum(inner), Json::Object(object)) => match Vec::from_iter(object)[..] {
            [(name, payload)] => variant_from_json(inner, name, payload, stand_ins),
            _ => Err(mismatch()),
        },
        _ => scalar_from_json(json, ty).ok_or_else(mismatch),
    }
}

fn part_from_json(
    name: impl std::fmt::Display,
    json: &Json,
    ty: &Type,
    stand_ins: &mut StandIns,
) -> Result<Value, String> {
    value_from_json(json, ty, stand_ins).map_err(|error| format!("in `{name}`: {error}"))
}

/// The caller may know the array as a tuple.
fn elements_from_json(
    array: &Type,
    object: &serde_json::Map<String, Json>,
    stand_ins: &mut StandIns,
) -> Result<Value, String> {
    if let Some(name) = object.keys().find(|it| array.element_named(it).is_none()) {
        return Err(format!("there is no field {name:?}"));
    }
    let elements = (0..).map_while(|at| Some((at, array.part(at)?)));
    let values = elements.map(|(at, element)| match object.get(&at.to_string()) {
        Some(json) => part_from_json(at, json, element, stand_ins),
        None => (stand_ins.for_element(element)).ok_or_else(|| format!("`{at}` is missing")),
    });
    values.collect::<Result<_, _>>().map(Value::Struct)
}

fn struct_from_json(
    ty: &Composite,
    object: &serde_json::Map<String, Json>,
    stand_ins: &mut StandIns,
) -> Result<Value, String> {
    let mut given = vec![None; ty.fields.len()];
    for (name, json) in object {
        let found = ty.position_known_as(name);
        let at = found.ok_or_else(|| format!("there is no field {name:?}"))?;
        if given[at].replace(json).is_some() {
            return Err(format!("`{}` is given twice", ty.fields[at].name));
        }
    }
    fields_from_json(ty, given, stand_ins)
}

fn fields_from_json<'a>(
    ty: &Composite,
    given: impl IntoIterator<Item = Option<&'a Json>>,
    stand_ins: &mut StandIns,
) -> Result<Value, String> {
    let fields = ty.fields.iter().zip(given).map(|(field, json)| match json {
        Some(json) => part_from_json(&field.name, json, &field.ty, stand_ins),
        None => (stand_ins.for_field(field)).ok_or_else(|| format!("`{}` is missing", field.name)),
    });
    fields.collect::<Result<_, _>>().map(Value::Struct)
}

fn variant_from_json(
    ty: &Composite,
    name: &str,
    payload: &Json,
    stand_ins: &mut StandIns,
) -> Result<Value, String> {
    let index = ty.position_known_as(name);
    let index = index.ok_or_else(|| format!("{} has no variant {name:?}", ty.name))?;
    let payload = part_from_json(name, payload, &ty.fields[index].ty, stand_ins)?;
    Ok(Value::Enum(index as u32, Box::new(payload)))
}

/// Goes by the digits, since rounding to an `f64` first can lead to the wrong `f32`.
fn float_from_json<F: std::str::FromStr + Into<f64>>(json: &Json) -> Option<f64> {
    let text = match json {
        Json::Number(number) => &number.to_string(),
        Json::String(text) => text,
        _ => return None,
    };
    let value: f64 = text.parse::<F>().ok()?.into();
    let overflows = value.is_infinite() && text.contains(|c: char| c.is_ascii_digit());
    (!overflows).then_some(value)
}

fn scalar_from_json(json: &Json, ty: &Type) -> Option<Value> {
    let signed = || json.as_i64().or_else(|| json.as_str()?.parse().ok());
    let unsigned = || json.as_u64().or_else(|| json.as_str()?.parse().ok());
    let value = match ty {
        Type::Bool => Value::Bool(json.as_bool()?),
        Type::U8 | Type::U16 | Type::U32 | Type::U64 => Value::Unsigned(unsigned()?),
        Type::I8 | Type::I16 | Type::I32 | Type::I64 => Value::Signed(signed()?),
        Type::F32 => Value::Float(float_from_json::<f32>(json)?),
        Type::F64 => Value::Float(float_from_json::<f64>(json)?),
        Type::String => json.as_str()?.into(),
        Type::Bytes => Value::Bytes(hex::decode(json.as_str()?).ok()?),
        Type::Timestamp => Value::Timestamp(Timestamp(signed()?)),
        Type::Duration => Value::Duration(Duration::from_micros(unsigned()?)),
        Type::Identity => Value::Identity(json.as_str()?.parse().ok()?),
        Type::Option(_) | Type::List(_) | Type::Struct(_) | Type::Enum(_) | Type::Array(..) => {
            return None;
        }
    };
    value.write(ty, &mut Vec::new()).ok().map(|()| value)
}
