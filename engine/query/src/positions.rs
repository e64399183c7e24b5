//! Refuses a variant or field that is given by a position which may mean another to its client.

use std::collections::{BTreeSet, HashMap};
use std::mem::discriminant;
use worldkeep_schema::{Composite, Type, Value};

#[derive(Debug, Default)]
pub(crate) struct AmbiguousPositions(HashMap<Composite, BTreeSet<usize>>);

impl AmbiguousPositions {
    pub(crate) fn add(&mut self, within: &Composite, number: usize) {
        self.0.entry(within.clone()).or_default().insert(number);
    }

    /// A list may stand for several values of `ty`. What does not fit `ty` is refused elsewhere.
    pub(crate) fn are_used_by(&self, value: &Value, ty: &Type) -> bool {
        let uses = |within: &Composite, number: usize, part: &Value| {
            (self.0.get(within)).is_some_and(|numbers| numbers.contains(&number))
                || (within.fields.get(number)).is_some_and(|it| self.are_used_by(part, &it.ty))
        };
        match (value, ty) {
            _ if self.0.is_empty() => false,
            (Value::Option(Some(value)), _) => self.are_used_by(value, ty),
            (_, Type::Option(inner) | Type::List(inner)) => self.are_used_by(value, inner),
            (Value::List(values), _) => values.iter().any(|value| self.are_used_by(value, ty)),
            (Value::Enum(number, payload), Type::Enum(within)) => {
                uses(within, *number as usize, payload)
            }
            (Value::Struct(parts), Type::Struct(within)) => {
                (parts.iter().enumerate()).any(|(number, part)| uses(within, number, part))
            }
            (Value::Named(parts), Type::Struct(within) | Type::Enum(within)) => {
                parts.iter().any(|(name, part)| {
                    let field = within.fields.iter().find(|field| field.name == *name);
                    field.is_some_and(|field| self.are_used_by(part, &field.ty))
                })
            }
            _ => false,
        }
    }
}

/// Whether a client with another order of fields or variants could send this value, and mean another.
/// A list may stand for several values of `ty`. What does not fit `ty` is refused elsewhere.
pub(crate) fn depends_on_order(value: &Value, ty: &Type) -> bool {
    match (value, ty) {
        (Value::Option(Some(value)), _) => depends_on_order(value, ty),
        (_, Type::Option(inner) | Type::List(inner)) => depends_on_order(value, inner),
        (Value::List(values), _) => values.iter().any(|value| depends_on_order(value, ty)),
        // Even the only variant: the client's module may have put a new one before it.
        (Value::Enum(..), Type::Enum(_)) => true,
        (Value::Struct(parts), Type::Struct(within)) => {
            let mut fields = parts.iter().zip(&within.fields);
            could_change_places(parts, within)
                || fields.any(|(part, field)| depends_on_order(part, &field.ty))
        }
        _ => false,
    }
}

/// Whether two parts differ, and might each fit another's field. A tuple has only one order.
fn could_change_places(parts: &[Value], within: &Composite) -> bool {
    let mut fields = within.fields.iter().enumerate();
    if fields.all(|(number, field)| field.name == number.to_string()) {
        return false;
    }
    let mut first_of_kind = HashMap::new();
    parts.iter().any(|part| {
        let kind = match part {
            Value::Signed(_) => discriminant(&Value::Unsigned(0)),
            _ => discriminant(part),
        };
        *first_of_kind.entry(kind).or_insert(part) != part
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use worldkeep_schema::{Field, Typed};

    fn is_refused(fields: &[(&str, Type, Value)]) -> bool {
        let types = fields.iter().map(|it| Field::new(it.0, it.1.clone()));
        let value = Value::Struct(fields.iter().map(|it| it.2.clone()).collect());
        let ty = Type::structure("", types.collect::<Vec<_>>());
        let is_refused = depends_on_order(&value, &ty);
        let listed = Value::List(vec![Some(value).into()]);
        assert_eq!(depends_on_order(&listed, &ty), is_refused);
        is_refused
    }

    #[test]
    fn a_struct_is_refused_only_if_another_order_could_change_it() {
        let number = |name, value: i32| (name, Type::I32, value.into());
        let text = ("name", Type::String, "a".into());
        assert!(is_refused(&[number("x", 1), number("y", 2)]));
        assert!(is_refused(&[number("x", 1), ("y", Type::U8, 2u8.into())]));
        assert!(!is_refused(&[number("x", 1), number("y", 1)]));
        assert!(!is_refused(&[number("0", 1), number("1", 2)]));
        assert!(!is_refused(&[number("x", 1), text.clone()]));
        let optional = |name, value: Option<i32>| (name, Option::<i32>::ty(), value.into());
        assert!(is_refused(&[optional("x", None), optional("y", Some(1))]));
        assert!(!is_refused(&[optional("x", None), text]));
    }
}
