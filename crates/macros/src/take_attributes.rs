//! Takes an attribute off an item, and reads its value.

use syn::{Attribute, Error, Expr, Meta};

pub(crate) fn default_value(attribute: &Attribute) -> syn::Result<Expr> {
    match attribute.meta {
        Meta::Path(_) => Ok(syn::parse_quote!(::core::default::Default::default())),
        _ => attribute.parse_args(),
    }
}

pub(crate) fn take_one(
    attributes: &mut Vec<Attribute>,
    name: &str,
) -> syn::Result<Option<Attribute>> {
    let mut taken = take(attributes, &[name]);
    match taken.get(1) {
        Some(second) => Err(Error::new_spanned(
            second,
            format!("`{name}` is given twice"),
        )),
        None => Ok(taken.pop()),
    }
}

pub(crate) fn take(attributes: &mut Vec<Attribute>, names: &[&str]) -> Vec<Attribute> {
    let is_wanted = |a: &mut Attribute| names.iter().any(|name| a.path().is_ident(name));
    attributes.extract_if(.., is_wanted).collect()
}
