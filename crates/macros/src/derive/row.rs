use proc_macro2::TokenStream as Tokens;
use quote::quote;
use syn::{Data, DeriveInput, Error, Expr, LitStr};

pub fn expand(input: &DeriveInput, schema: &Tokens) -> syn::Result<Tokens> {
    let name = &input.ident;
    let Data::Struct(data) = &input.data else {
        return Err(Error::new_spanned(name, "a row must be a struct"));
    };
    let (table, orders) = options(input)?;
    let orders = orders.map(|it| quote!(const ORDERS: &'static [&'static str] = &#it;));
    let members: Vec<_> = data.fields.members().collect();
    let (mut key_positions, mut key_members, mut key_types) = (Vec::new(), Vec::new(), Vec::new());
    for (position, (member, field)) in (0u16..).zip(members.iter().zip(&data.fields)) {
        if field.attrs.iter().any(|attr| attr.path().is_ident("key")) {
            key_positions.push(position);
            key_members.push(member);
            key_types.push(&field.ty);
        }
    }
    let positions = 0..members.len();
    let columns = crate::derive::typed::field_list(&data.fields, schema);
    Ok(quote! {
        #[automatically_derived]
        #[allow(unreachable_code, unused_parens, clippy::double_parens, clippy::unused_unit)]
        impl #schema::Row for #name {
            const TABLE: &'static str = #table;
            const KEY: &'static [u16] = &[#(#key_positions),*];
            #orders
            type Key = (#(#key_types),*);
            #[inline]
            fn key(&self) -> Self::Key { (#(::core::clone::Clone::clone(&self.#key_members)),*) }
            fn columns() -> ::std::vec::Vec<#schema::Field> { #columns }
            #[inline]
            fn decode_column(
                &mut self,
                column: usize,
                reader: &mut #schema::Reader<'_>,
            ) -> ::core::result::Result<(), #schema::DecodeError> {
                match column {
                    #(#positions => self.#members = #schema::Codec::decode(reader)?,)*
                    _ => return ::core::result::Result::Err(#schema::DecodeError::UnknownColumn),
                }
                ::core::result::Result::Ok(())
            }
        }
    })
}

/// The table's name, and the `orders` that bindings give.
fn options(input: &DeriveInput) -> syn::Result<(LitStr, Option<Expr>)> {
    let (mut table, mut orders) = (None, None);
    for attribute in input
        .attrs
        .iter()
        .filter(|attr| attr.path().is_ident("row"))
    {
        attribute.parse_nested_meta(|meta| {
            if meta.path.is_ident("orders") {
                orders = Some(meta.value()?.parse()?);
                return Ok(());
            }
            if !meta.path.is_ident("table") {
                return Err(meta.error("expected `table = \"name\"`"));
            }
            table = Some(meta.value()?.parse()?);
            Ok(())
        })?;
    }
    let missing = || Error::new_spanned(&input.ident, "add #[row(table = \"name\")]");
    Ok((table.ok_or_else(missing)?, orders))
}
