//! Asks about a change that SDKs bridge, and that a caller who uses JSON would misunderstand.

use super::Plan;
use super::correspondence::{Correspondence, Level};
use worldkeep_schema::Type;

/// Bytes are hexadecimal in JSON, so a text such as "1234" is a valid value of both types.
/// `results` are a call's value and error, each as it was and is.
pub(super) fn ask_about_texts<'a>(
    plan: &mut Plan,
    subject: &str,
    parts: impl IntoIterator<Item = &'a Correspondence<'a>>,
    results: &[(&'a Type, &'a Type)],
) {
    if let Some(change) = text_change(parts, results) {
        let text = format!(
            "older HTTP callers of `{subject}` may send or read other values, with no error: \
             {change}, and JSON has bytes in hexadecimal"
        );
        plan.mislead_clients(subject, text);
    }
}

pub(super) fn text_change<'a>(
    parts: impl IntoIterator<Item = &'a Correspondence<'a>>,
    results: &[(&'a Type, &'a Type)],
) -> Option<&'static str> {
    let fields = (parts.into_iter().flat_map(|it| &it.0)).flat_map(Level::kept);
    let mut types = (fields.map(|(old, new)| (&old.ty, &new.ty))).chain(results.iter().copied());
    types.find_map(|(old, new)| match (innermost(old), innermost(new)) {
        (Type::String, Type::Bytes) => Some("a text becomes bytes"),
        (Type::Bytes, Type::String) => Some("bytes become a text"),
        _ => None,
    })
}

fn innermost(ty: &Type) -> &Type {
    match ty {
        Type::Option(inner) | Type::List(inner) | Type::Array(inner, _) => innermost(inner),
        _ => ty,
    }
}
