//! What a value can lose by passing through another version of its type.

use worldkeep_schema::{Crossing, Recode, Source, Type};

/// Whether a value of `wider` may come back from `through` as another, without an error:
/// a field is cut off, or a float is rounded.
pub(super) fn loses(through: &Type, wider: &Type) -> bool {
    differs(through, wider, &loses_here)
}

/// Whether `through` may lose something of a value of `wider`, or may be unable to hold it.
pub(super) fn narrows(through: &Type, wider: &Type) -> bool {
    differs(through, wider, &|it| match it {
        Recode::Number { from, to, .. } => !holds(from, to),
        Recode::Wrap(_) => true,
        _ => loses_here(it),
    })
}

fn differs(through: &Type, wider: &Type, test: &impl Fn(&Recode) -> bool) -> bool {
    through.is_empty() && !wider.is_empty()
        || (Crossing::Reading(&[]).recode(through, wider)).map_or(true, |it| it.contains(test))
}

fn loses_here(recode: &Recode) -> bool {
    match recode {
        Recode::Struct { new, .. } => new.iter().any(|it| matches!(it, Source::Constant(_))),
        Recode::Number { from, .. } => *from == Type::F32,
        _ => false,
    }
}

/// Whether every number of the second type is exactly one of the first.
fn holds(holder: &Type, held: &Type) -> bool {
    let ((has_sign, digits), (needs_sign, needed)) =
        (sign_and_digits(holder), sign_and_digits(held));
    (has_sign || !needs_sign) && digits >= needed && (held.is_integer() || !holder.is_integer())
}

fn sign_and_digits(number: &Type) -> (bool, u32) {
    match number {
        Type::U8 => (false, 8),
        Type::U16 => (false, 16),
        Type::U32 => (false, 32),
        Type::U64 => (false, 64),
        Type::I8 => (true, 7),
        Type::I16 => (true, 15),
        Type::I32 => (true, 31),
        Type::I64 => (true, 63),
        Type::F32 => (true, f32::MANTISSA_DIGITS),
        _ => (true, f64::MANTISSA_DIGITS),
    }
}
