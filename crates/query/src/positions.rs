//! Refuses a variant or field that is given by a position that has had another name.

use std::collections::{BTreeSet, HashMap};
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
