//! The attributes that declare a module, and the derives of the row encoding. Use them through
//! `worldkeep-module` and `worldkeep-schema`.

mod call;
mod derive;
mod listing;
mod table;
mod take_attributes;

use proc_macro::TokenStream;
use proc_macro2::TokenStream as Tokens;
use quote::{format_ident, quote};
use syn::{Attribute, DeriveInput, Error};

/// Makes a struct a table: `#[table]`, `#[table(public)]` or `#[table(rule = "SQL")]`.
#[proc_macro_attribute]
pub fn table(options: TokenStream, item: TokenStream) -> TokenStream {
    finish(table::expand(
        table::Kind::Rows,
        options.into(),
        item.into(),
    ))
}

/// Makes a struct an event. It takes the same options as `#[table]`.
#[proc_macro_attribute]
pub fn event(options: TokenStream, item: TokenStream) -> TokenStream {
    finish(table::expand(
        table::Kind::Events,
        options.into(),
        item.into(),
    ))
}

/// Lets a struct or an enum be a column, an argument or a result. Its fields take `#[default]` and
/// `#[was]`, and its variants `#[was]` and `#[unknown]`.
#[proc_macro_attribute]
pub fn data(options: TokenStream, item: TokenStream) -> TokenStream {
    finish(expand_data(options.into(), item.into()))
}

/// Makes a function a call: `#[call]`, `#[call(admin)]` or `#[call(timer)]`.
#[proc_macro_attribute]
pub fn call(options: TokenStream, item: TokenStream) -> TokenStream {
    finish(call::expand_call(options.into(), item.into()))
}

/// Runs a function for each row of a table, in short steps: `#[job(Table::INDEX, rows = 200)]`.
#[proc_macro_attribute]
pub fn job(options: TokenStream, item: TokenStream) -> TokenStream {
    finish(call::expand_job(options.into(), item.into()))
}

/// Lists a module's `tables`, `calls`, `conversions` and hooks, and defines `MODULE`.
#[proc_macro]
pub fn module(input: TokenStream) -> TokenStream {
    finish(listing::expand(input.into()))
}

/// Encodes a struct as its fields in order, and an enum as its variant's index and fields.
#[proc_macro_derive(Codec, attributes(codec))]
pub fn derive_codec(input: TokenStream) -> TokenStream {
    derive::expand(input, derive::codec::expand)
}

/// Describes a struct or an enum, so that it can be a column, an argument or a result.
#[proc_macro_derive(Typed, attributes(worldkeep))]
pub fn derive_typed(input: TokenStream) -> TokenStream {
    derive::expand(input, derive::typed::expand)
}

/// Makes a struct a table's row: `#[row(table = "name")]`, with `#[key]` on the key's fields.
#[proc_macro_derive(Row, attributes(row, key, worldkeep))]
pub fn derive_row(input: TokenStream) -> TokenStream {
    derive::expand(input, derive::row::expand)
}

fn finish(expanded: syn::Result<Tokens>) -> TokenStream {
    expanded.unwrap_or_else(Error::into_compile_error).into()
}

fn expand_data(options: Tokens, item: Tokens) -> syn::Result<Tokens> {
    if !options.is_empty() {
        return Err(Error::new_spanned(options, "#[data] takes no options"));
    }
    let mut item: DeriveInput = syn::parse2(item)?;
    derive::versions::respell(&mut item)?;
    let derives = data_derives(&item.attrs);
    Ok(quote!(#derives #item))
}

/// What every stored or sent type derives, apart from what `attributes` derive already.
fn data_derives(attributes: &[Attribute]) -> Tokens {
    let mut standard = vec!["Clone", "Debug", "PartialEq"];
    for derive in attributes.iter().filter(|a| a.path().is_ident("derive")) {
        // The compiler reports a malformed list better than we could.
        let _ = derive.parse_nested_meta(|meta| {
            standard.retain(|name| {
                meta.path
                    .segments
                    .last()
                    .is_none_or(|last| last.ident != name)
            });
            Ok(())
        });
    }
    let standard = standard.iter().map(|name| format_ident!("{name}"));
    quote! {
        #[derive(#(#standard,)* ::worldkeep_module::schema::Codec, ::worldkeep_module::schema::Typed)]
    }
}

#[cfg(test)]
mod tests;
