//! What a field or a variant says about other versions of its type: `#[worldkeep(default = 1)]`,
//! `#[worldkeep(was = "name")]` and `#[worldkeep(unknown)]`. Bindings use `encoded_default`,
//! and `name` for a name that Rust cannot spell.

use crate::take_attributes::{default_value, take_one};
use proc_macro2::TokenStream as Tokens;
use quote::quote;
use syn::{Attribute, Data, DeriveInput, Error, Expr, LitStr, Type, parse_quote};

/// An expression for the schema's `Field`. A variant has no `rust_type`.
pub fn describe(
    plain: Tokens,
    attributes: &[Attribute],
    rust_type: Option<&Type>,
    schema: &Tokens,
) -> Tokens {
    let mut members = Vec::new();
    let some = quote!(::core::option::Option::Some);
    for attribute in (attributes.iter()).filter(|it| it.path().is_ident("worldkeep")) {
        let parsed = attribute.parse_nested_meta(|meta| {
            let value = || meta.value()?.parse::<Expr>();
            let option = meta.path.require_ident()?.to_string();
            members.push(match (&option[..], rust_type) {
                ("default", Some(ty)) => value()
                    .map(|it| quote!(default: #some(<#ty as #schema::Codec>::to_bytes(&(#it)))))?,
                ("encoded_default", Some(_)) => {
                    value().map(|it| quote!(default: #some(#it.to_vec())))?
                }
                ("was", _) => value().map(|it| quote!(was: #some(#it.into())))?,
                ("name", _) => value().map(|it| quote!(name: #it.into()))?,
                ("unknown", None) => quote!(is_unknown: true),
                (_, Some(_)) => return Err(meta.error("expected `default` or `was`")),
                (_, None) => return Err(meta.error("expected `was` or `unknown`")),
            });
            Ok(())
        });
        if let Err(error) = parsed {
            return error.into_compile_error();
        }
    }
    match members.is_empty() {
        true => plain,
        false => quote!(#schema::Field { #(#members,)* ..#plain }),
    }
}

/// The derives' form of `#[default]` and `#[was]`. They cannot take those as they are, since Rust's
/// own `derive(Default)` refuses a `#[default]` on a field.
pub fn spell(default: Option<&Expr>, was: Option<&LitStr>) -> Vec<Attribute> {
    let default = default.map(|value| parse_quote!(#[worldkeep(default = #value)]));
    let was = was.map(|name| parse_quote!(#[worldkeep(was = #name)]));
    default.into_iter().chain(was).collect()
}

/// Rewrites the short forms that `#[data]` allows.
pub fn respell(item: &mut DeriveInput) -> syn::Result<()> {
    match &mut item.data {
        Data::Struct(data) => data.fields.iter_mut().try_for_each(respell_field),
        Data::Enum(data) => data.variants.iter_mut().try_for_each(respell_variant),
        Data::Union(_) => Ok(()),
    }
}

fn respell_variant(variant: &mut syn::Variant) -> syn::Result<()> {
    if let Some(unknown) = take_one(&mut variant.attrs, "unknown")? {
        if !variant.fields.is_empty() {
            let problem = "the #[unknown] variant can hold no data";
            return Err(Error::new_spanned(unknown, problem));
        }
        variant.attrs.push(parse_quote!(#[worldkeep(unknown)]));
    }
    let was = take_was(&mut variant.attrs)?;
    variant.attrs.extend(spell(None, was.as_ref()));
    variant.fields.iter_mut().try_for_each(respell_field)
}

fn respell_field(field: &mut syn::Field) -> syn::Result<()> {
    let default = take_one(&mut field.attrs, "default")?;
    let default = default.as_ref().map(default_value).transpose()?;
    let was = take_was(&mut field.attrs)?;
    field.attrs.extend(spell(default.as_ref(), was.as_ref()));
    Ok(())
}

fn take_was(attributes: &mut Vec<Attribute>) -> syn::Result<Option<LitStr>> {
    let was = take_one(attributes, "was")?;
    was.map(|attribute| attribute.parse_args()).transpose()
}
