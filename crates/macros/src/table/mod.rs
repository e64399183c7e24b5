//! `#[table]` and `#[event]`.

pub(crate) mod parse;

use heck::ToShoutySnakeCase;
use parse::{Audience, Column, Index, Table};
use proc_macro2::TokenStream as Tokens;
use quote::{format_ident, quote, quote_spanned};
use syn::ItemStruct;
use syn::ext::IdentExt;

#[derive(Clone, Copy)]
pub enum Kind {
    Rows,
    Events,
}

pub fn expand(kind: Kind, options: Tokens, item: Tokens) -> syn::Result<Tokens> {
    let mut item: ItemStruct = syn::parse2(item)?;
    let table = Table::take_from(&mut item, kind, options)?;
    let (ident, name) = (&item.ident, &table.name);
    let derives = crate::data_derives(&item.attrs);
    let declaration = declaration(&table, kind);
    let constants = (0..)
        .zip(&table.indexes)
        .map(|(position, index)| index_constant(&table, position, index));
    let order_checks = order_checks(&table);
    let marker = match kind {
        Kind::Rows => quote!(Table),
        Kind::Events => quote!(Event),
    };
    let implementations = quote_spanned! {ident.span()=>
        impl ::worldkeep_module::#marker for #ident {}
        impl ::worldkeep_module::declare::Declared for #ident {
            const DECLARATION: ::worldkeep_module::declare::TableDeclaration = #declaration;
        }
    };
    Ok(quote! {
        #derives
        #[derive(::worldkeep_module::schema::Row)]
        #[row(table = #name)]
        #item

        #implementations
        #(#order_checks)*

        #[allow(dead_code, unused_parens, clippy::double_parens, clippy::type_complexity)]
        impl #ident { #(#constants)* }
    })
}

fn declaration(table: &Table, kind: Kind) -> Tokens {
    let was = match &table.was {
        Some(name) => quote!(::core::option::Option::Some(#name)),
        None => quote!(::core::option::Option::None),
    };
    let kind = match kind {
        Kind::Rows => quote!(Rows),
        Kind::Events => quote!(Events),
    };
    let audience = match &table.audience {
        Audience::Private => quote!(Private),
        Audience::Public => quote!(Public),
        Audience::Rule(predicate) => quote!(Rule(#predicate)),
    };
    let indexes = (table.indexes.iter()).map(|index| index_declaration(table, index));
    let renamed = table.columns.iter().filter_map(|column| {
        let (name, was) = (column.ident.unraw().to_string(), column.was.as_ref()?);
        Some(quote!((#name, #was)))
    });
    let defaults = table.columns.iter().filter_map(|column| {
        let (name, ty, value) = (
            column.ident.unraw().to_string(),
            &column.ty,
            column.default.as_ref()?,
        );
        Some(quote!((#name, || <#ty as ::worldkeep_module::schema::Codec>::to_bytes(&(#value)))))
    });
    quote! {
        ::worldkeep_module::declare::TableDeclaration {
            name: <Self as ::worldkeep_module::schema::Row>::TABLE,
            was: #was,
            kind: ::worldkeep_module::schema::TableKind::#kind,
            audience: ::worldkeep_module::declare::Audience::#audience,
            columns: <Self as ::worldkeep_module::schema::Row>::columns,
            key: <Self as ::worldkeep_module::schema::Row>::KEY,
            indexes: &[#(#indexes),*],
            renamed_columns: &[#(#renamed),*],
            defaults: &[#(#defaults),*],
        }
    }
}

/// Refuses an ordered index in which a range would not hold what the same range holds in Rust.
fn order_checks(table: &Table) -> impl Iterator<Item = Tokens> {
    let ordered = table.indexes.iter().filter(|index| index.ordered);
    ordered.flat_map(|index| table.columns_of(index)).map(|Column { ident, ty, .. }| {
        let problem = format!(
            "an ordered index sorts an enum by the order of its variants, so those in `{ident}` \
             must be written in the order of their discriminants"
        );
        quote_spanned! {ident.span()=>
            const _: () = ::core::assert!(
                <#ty as ::worldkeep_module::schema::Typed>::SORTS_AS_DERIVED,
                #problem
            );
        }
    })
}

fn index_declaration(table: &Table, index: &Index) -> Tokens {
    let (name, unique) = (index.name.unraw().to_string(), index.unique);
    let columns = (table.columns_of(index)).map(|column| column.ident.unraw().to_string());
    let kind = if index.ordered {
        quote!(Ordered)
    } else {
        quote!(Hash)
    };
    let grid = match &index.grid {
        Some((axes, size)) => quote!(::core::option::Option::Some(
            ::worldkeep_module::schema::Grid::new(#axes, (#size) as f64)
        )),
        None => quote!(::core::option::Option::None),
    };
    quote! {
        ::worldkeep_module::declare::IndexDeclaration {
            name: #name,
            columns: &[#(#columns),*],
            kind: ::worldkeep_module::schema::IndexKind::#kind,
            unique: #unique,
            grid: #grid,
        }
    }
}

fn index_constant(table: &Table, position: u32, index: &Index) -> Tokens {
    let types = Vec::from_iter(table.columns_of(index).map(|column| &column.ty));
    if let Some((axes, _)) = index.grid {
        let (axes, per) = (usize::from(axes), &types[..types.len() - usize::from(axes)]);
        let constant = format_ident!("GRID", span = index.name.span());
        return quote! {
            /// The grid, which finds rows by position.
            pub const #constant: ::worldkeep_module::Grid<Self, (#(#per),*), #axes> =
                ::worldkeep_module::Grid::new(#position);
        };
    }
    let nested = types
        .iter()
        .rfold(quote!(()), |rest, ty| quote!((#ty, #rest)));
    let order = if index.ordered {
        quote!(Ordered<#nested>)
    } else {
        quote!(Hashed)
    };
    let uniqueness = if index.unique {
        quote!(Unique)
    } else {
        quote!(Repeating)
    };
    let name = index.name.unraw().to_string();
    let constant = format_ident!("{}", name.to_shouty_snake_case(), span = index.name.span());
    let doc = format!("The index `{name}`.");
    quote! {
        #[doc = #doc]
        pub const #constant: ::worldkeep_module::Index<
            Self,
            (#(#types),*),
            ::worldkeep_module::#order,
            ::worldkeep_module::#uniqueness,
        > = ::worldkeep_module::Index::new(#position);
    }
}
