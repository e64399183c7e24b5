//! Lets the world tell whether a module would get the arguments that a program gave.

use worldkeep_schema::{CallDef, CallId, Crossing, Recode, Schema, Type};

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

/// For arguments that go to a former version, given as the current one gets them from there. Their client
/// has found that nothing is lost on that way, so the module must get just these. It is even, and above
/// [`FLOATS_FROM_TEXT`].
pub fn fingerprint_of_checked(ty: &Type, arguments: &[u8]) -> u32 {
    (fingerprint(ty, arguments) - 1).max(4)
}

/// For arguments that their client has cut or rounded. A later version may take more of them, so they
/// must become the client's own again in some recent version, and come from there to the same.
pub fn are_arguments_whole(schema: &Schema, call: CallId, arguments: &[u8], clients: u32) -> bool {
    const VERSIONS_TRIED_MAX: usize = 5;
    let Some((current, named)) = schema.current_and_former(call) else {
        return true;
    };
    let onward = named.sending_to(current);
    let Some((given, onward)) = onward.and_then(|it| Some((it.convert(arguments).ok()?, it)))
    else {
        return true;
    };
    if clients == FLOATS_FROM_TEXT {
        return !onward.contains(&|it| {
            matches!(
                it,
                Recode::Number {
                    from: Type::F32,
                    ..
                }
            )
        });
    }
    let converted =
        |from: &CallDef, to, arguments: &[u8]| from.sending_to(to)?.convert(arguments).ok();
    let is_clients_own = |version| {
        converted(named, version, arguments).is_some_and(|own| {
            fingerprint(&version.arguments_type(), &own) == clients
                && converted(version, current, &own).as_ref() == Some(&given)
        })
    };
    // The client may also be behind, and have left out a parameter that was dropped.
    let others = current.versions().filter(|it| it.id != named.id);
    !onward.makes_up_part_of(arguments)
        || fingerprint_of_checked(&current.arguments_type(), &given) == clients
        || others.take(VERSIONS_TRIED_MAX).any(is_clients_own)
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
