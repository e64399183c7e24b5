//! The conversions that follow from two types alone.

use super::names::{field_names, match_names};
use worldkeep_schema::{Crossing, Field, Matches, Reader, Type};
pub(super) use worldkeep_schema::{Recode, Source};

/// What a publish does to a column's values when only its type changes.
pub struct Retype(Recode);

impl Retype {
    /// `None` if that needs code.
    pub fn between(old: &Type, new: &Type) -> Option<Self> {
        between(old, new, &mut Vec::new()).ok().map(Self)
    }

    /// Appends the new form of a stored value, or says why the new type has none.
    pub fn apply(&self, old: &[u8], out: &mut Vec<u8>) -> Result<(), String> {
        Ok(self.0.apply(&mut Reader::new(old), out)?)
    }
}

/// Fails with the innermost difference that needs code. Nested fields that the new type lacks
/// are added to `dropped`.
pub(super) fn between(old: &Type, new: &Type, dropped: &mut Vec<String>) -> Result<Recode, String> {
    let recode = Crossing::Migrating(match_fields).recode(old, new)?;
    list_dropped(&recode, dropped);
    Ok(recode)
}

/// Whether each value keeps its bytes, and each of its parts its name. [`Type::reads`] alone does not
/// see that a `was` has given a variant's name to another.
pub(super) fn changes_nothing(old: &Type, new: &Type) -> bool {
    new.reads(old) && between(old, new, &mut Vec::new()).is_ok_and(|it| it.is_copy())
}

pub(super) fn match_fields(old: &[Field], new: &[Field]) -> Result<Matches, String> {
    match_names(&field_names(old), &field_names(new))
}

fn list_dropped(recode: &Recode, dropped: &mut Vec<String>) {
    dropped.extend(recode.dropped_fields().iter().map(|it| it.name.clone()));
    (recode.children().into_iter()).for_each(|inner| list_dropped(inner, dropped));
}
