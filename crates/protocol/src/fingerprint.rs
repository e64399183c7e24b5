//! Lets the world tell whether a module would get the arguments that a program gave.

use worldkeep_schema::{Crossing, Type};

/// In place of a fingerprint, for arguments that were read from text by the types of the version that they
/// name. Only an `f32` can have lost anything then.
pub const FLOATS_FROM_TEXT: u32 = 2;

/// FNV-1a of the arguments with their fields and variants in the order of their names, so that it is the
/// same in releases that only reorder those. It is odd, and so never 0.
pub fn fingerprint(ty: &Type, arguments: &[u8]) -> u32 {
    let mut sorted = ty.clone();
    sort_by_name(&mut sorted);
    let recode = Crossing::Sending(&[]).recode(ty, &sorted).ok();
    let bytes = recode.and_then(|it| it.convert(arguments).ok());
    let step = |hash: u32, byte: &u8| (hash ^ u32::from(*byte)).wrapping_mul(0x0100_0193);
    (bytes.as_deref().unwrap_or(arguments).iter()).fold(0x811c_9dc5, step) | 1
}

fn sort_by_name(ty: &mut Type) {
    match ty {
        Type::Option(inner) | Type::List(inner) | Type::Array(inner, _) => sort_by_name(inner),
        Type::Struct(inner) | Type::Enum(inner) => {
            inner
                .fields
                .iter_mut()
                .for_each(|it| sort_by_name(&mut it.ty));
            if inner.fields.first().is_some_and(|it| it.name != "0") {
                inner
                    .fields
                    .sort_by(|left, right| left.name.cmp(&right.name));
            }
        }
        _ => {}
    }
}
