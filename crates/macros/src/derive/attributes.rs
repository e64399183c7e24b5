//! The encoding of a schema's definition, which can gain fields. `worldkeep-schema` describes it.

use proc_macro2::TokenStream as Tokens;
use quote::quote;
use syn::{Expr, Field, Fields, Meta};

enum Role {
    /// The attributes come just before this field.
    Name,
    Attribute {
        tag: Box<Expr>,
    },
}

/// Other crates' derives have a `#[codec(...)]` too, so any other is left alone.
fn role(field: &Field) -> Option<Role> {
    let mut ours = field.attrs.iter().filter(|it| it.path().is_ident("codec"));
    ours.find_map(|it| match it.parse_args().ok()? {
        Meta::Path(path) if path.is_ident("attributes_first") => Some(Role::Name),
        Meta::NameValue(pair) if pair.path.is_ident("attribute") => Some(Role::Attribute {
            tag: pair.value.into(),
        }),
        _ => None,
    })
}

/// The bodies of `encode` and `decode`, if the struct has a place for attributes.
pub fn bodies(fields: &Fields, schema: &Tokens) -> Option<(Tokens, Tokens)> {
    let name_at = (fields.iter()).position(|field| matches!(role(field), Some(Role::Name)))?;
    let members = Vec::from_iter(fields.members());
    let mut attributes = quote!(#schema::Attributes::default());
    let (mut writes, mut reads) = (Vec::new(), Vec::new());
    for (field, member) in fields.iter().zip(&members) {
        if let Some(Role::Attribute { tag }) = role(field) {
            attributes.extend(quote!(.with(#tag, &self.#member)));
            reads.push(quote!(let #member = _attributes.get(#tag, reader)?;));
        } else {
            writes.push(quote!(#schema::Codec::encode(&self.#member, out);));
            reads.push(quote!(let #member = #schema::Codec::decode(reader)?;));
        }
    }
    writes.insert(name_at, quote!(#attributes.write(out);));
    reads.insert(
        name_at,
        quote!(let _attributes = #schema::Attributes::read(reader)?;),
    );
    Some((
        quote!(#(#writes)*),
        quote!(#(#reads)* Ok(Self { #(#members),* })),
    ))
}
