//! Derives `Codec`, `Typed` and `Row`. The traits are documented in `worldkeep-schema`.

mod attributes;
pub(crate) mod codec;
mod recursion;
pub(crate) mod row;
pub(crate) mod typed;
pub(crate) mod versions;

use proc_macro::TokenStream;
use proc_macro_crate::{FoundCrate, crate_name};
use proc_macro2::TokenStream as Tokens;
use quote::{format_ident, quote};
use syn::{DeriveInput, parse_macro_input};

pub(crate) fn expand(
    input: TokenStream,
    derive: fn(&DeriveInput, &Tokens) -> syn::Result<Tokens>,
) -> TokenStream {
    let input = parse_macro_input!(input as DeriveInput);
    derive(&input, &schema_path())
        .unwrap_or_else(syn::Error::into_compile_error)
        .into()
}

/// Games and clients depend on one crate each, which re-exports the schema crate as `schema`.
fn schema_path() -> Tokens {
    let dependency = |package: &str| match crate_name(package).ok()? {
        FoundCrate::Name(name) => Some(format_ident!("{name}")),
        FoundCrate::Itself => Some(format_ident!("{}", package.replace('-', "_"))),
    };
    if let Some(schema) = dependency("worldkeep-schema") {
        return quote!(::#schema);
    }
    match dependency("worldkeep-module").or_else(|| dependency("worldkeep-client")) {
        Some(facade) => quote!(::#facade::schema),
        None => quote!(::worldkeep_schema),
    }
}

/// The input's generics, with `bound` required of each type parameter.
fn bounded(input: &DeriveInput, bound: &Tokens) -> syn::Generics {
    let mut generics = input.generics.clone();
    for parameter in generics.type_params_mut() {
        parameter.bounds.push(syn::parse_quote!(#bound));
    }
    generics
}
