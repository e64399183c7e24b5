//! What a value can lose by passing through another version of its type.

use worldkeep_schema::{Crossing, Recode, Type};

/// Whether this value of `through` may have been another in `wider`: a field was cut off, or a float
/// was rounded.
pub(super) fn may_have_lost(through: &Type, wider: &Type, value: &[u8]) -> bool {
    differs(through, wider, |it| it.makes_up_part_of(value))
}

/// Whether `through` may lose something of a value of `wider`, or may be unable to hold it.
pub(super) fn narrows(through: &Type, wider: &Type) -> bool {
    differs(through, wider, |recode| {
        recode.contains(&|it| match it {
            Recode::Number { from, to, .. } => !holds(from, to),
            Recode::Wrap(_) => true,
            _ => it.makes_up_here(),
        })
    })
}

fn differs(through: &Type, wider: &Type, test: impl Fn(&Recode) -> bool) -> bool {
    through.is_empty() && !wider.is_empty()
        || (Crossing::Reading(&[]).recode(through, wider)).map_or(true, |it| test(&it))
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
