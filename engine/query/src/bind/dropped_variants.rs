//! A value of an older client may have a variant that a publish has dropped. It then equals no row's.

use crate::field_path::TypeAt;
use worldkeep_schema::{Field, Type, Value};

/// No real variant has this name.
const STAND_IN: &str = "?";

/// `None` if the value has no dropped variant. Otherwise each is replaced by one that its enum gains,
/// and that sorts last, so that the value's key differs from every row's.
pub(super) fn with_dropped_variants(value: &Value, ty: &TypeAt) -> Option<(Value, Type)> {
    if ty.dropped_variants.is_empty() {
        return None;
    }
    let (mut value, mut grown) = (value.clone(), Type::clone(ty));
    replace(&mut value, &mut grown, "", &ty.dropped_variants).then_some((value, grown))
}

/// Returns whether it has replaced any. In a place, an array's first element stands for all.
fn replace(value: &mut Value, ty: &mut Type, place: &str, dropped: &[String]) -> bool {
    let own_name = match &*value {
        Value::String(name) => Some(name),
        Value::Named(parts) if let [(name, _)] = &parts[..] => Some(name),
        _ => None,
    };
    if let (Type::Enum(inner), Some(name)) = (&mut *ty, own_name)
        && dropped.contains(&format!("{place}:{name}"))
    {
        if inner.position_known_as(STAND_IN).is_none() {
            inner.fields.push(Field {
                number: Some(i128::MAX),
                ..Field::new(STAND_IN, Type::unit())
            });
        }
        *value = Value::String(STAND_IN.into());
        return true;
    }
    let mut has_any = false;
    let mut enter = |part: &mut Value, ty: &mut Type, step: Option<&str>| {
        let place = step.map_or(place.into(), |step| format!("{place}.{step}"));
        has_any |= replace(part, ty, &place, dropped);
    };
    match (value, ty) {
        (Value::Option(Some(value)), Type::Option(inner)) => enter(value, inner, None),
        (value, Type::Option(inner)) => enter(value, inner, None),
        (Value::List(items), Type::List(inner)) => {
            items.iter_mut().for_each(|it| enter(it, inner, None));
        }
        (Value::List(items) | Value::Struct(items), Type::Array(inner, _)) => {
            items.iter_mut().for_each(|it| enter(it, inner, Some("0")));
        }
        (Value::Named(parts), Type::Array(inner, _)) => {
            (parts.iter_mut()).for_each(|(_, it)| enter(it, inner, Some("0")));
        }
        (Value::Struct(parts), Type::Struct(inner)) => {
            for (part, field) in parts.iter_mut().zip(&mut inner.fields) {
                enter(part, &mut field.ty, Some(&field.name));
            }
        }
        (Value::Named(parts), Type::Struct(inner) | Type::Enum(inner)) => {
            for (name, part) in parts {
                if let Some(at) = inner.position_known_as(name) {
                    let field = &mut inner.fields[at];
                    enter(part, &mut field.ty, Some(&field.name));
                }
            }
        }
        _ => {}
    }
    has_any
}
