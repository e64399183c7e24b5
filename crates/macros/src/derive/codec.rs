use proc_macro2::TokenStream as Tokens;
use quote::{format_ident, quote};
use syn::{Data, DeriveInput, Fields};

pub fn expand(input: &DeriveInput, schema: &Tokens) -> syn::Result<Tokens> {
    let name = &input.ident;
    let mut types = Vec::new();
    let mut keeps_all_bytes = true;
    let (encode, decode) = match &input.data {
        Data::Struct(data)
            if let Some(bodies) = super::attributes::bodies(&data.fields, schema) =>
        {
            keeps_all_bytes = false;
            bodies
        }
        Data::Struct(data) => {
            types.extend(data.fields.iter().map(|field| &field.ty));
            let (pattern, write, read) = fields(&quote!(Self), &data.fields, schema);
            (
                quote!(let #pattern = self; #write),
                quote!(::core::result::Result::Ok(#read)),
            )
        }
        Data::Enum(data) => {
            let (mut writes, mut reads) = (Vec::new(), Vec::new());
            for (index, variant) in (0u64..).zip(&data.variants) {
                types.extend(variant.fields.iter().map(|field| &field.ty));
                let ident = &variant.ident;
                let (pattern, write, read) = fields(&quote!(Self::#ident), &variant.fields, schema);
                writes.push(quote!(#pattern => { #schema::write_varint(out, #index); #write }));
                reads.push(quote!(#index => ::core::result::Result::Ok(#read),));
            }
            (
                quote!(match self { #(#writes)* }),
                quote!(match reader.varint()? {
                    #(#reads)*
                    index => ::core::result::Result::Err(#schema::DecodeError::UnknownVariant(index)),
                }),
            )
        }
        Data::Union(_) => return Err(syn::Error::new_spanned(name, "a union cannot be encoded")),
    };
    let generics = crate::derive::bounded(input, &quote!(#schema::Codec));
    let (parameters, arguments, conditions) = generics.split_for_impl();
    Ok(quote! {
        #[automatically_derived]
        impl #parameters #schema::Codec for #name #arguments #conditions {
            #[inline]
            fn encode(&self, out: &mut ::std::vec::Vec<u8>) { #encode }
            #[inline]
            fn decode(
                reader: &mut #schema::Reader<'_>,
            ) -> ::core::result::Result<Self, #schema::DecodeError> { #decode }
            #[inline]
            #[allow(unconditional_recursion)]
            fn is_exact() -> ::core::primitive::bool {
                #keeps_all_bytes #(&& <#types as #schema::Codec>::is_exact())*
            }
        }
    })
}

/// A pattern that binds the fields, statements that write them, and an expression that reads them.
fn fields(path: &Tokens, fields: &Fields, schema: &Tokens) -> (Tokens, Tokens, Tokens) {
    let members: Vec<_> = fields.members().collect();
    let bindings: Vec<_> = (0..members.len())
        .map(|index| format_ident!("field_{index}"))
        .collect();
    (
        quote!(#path { #(#members: #bindings),* }),
        quote!(#(#schema::Codec::encode(#bindings, out);)*),
        quote!(#path { #(#members: #schema::Codec::decode(reader)?),* }),
    )
}
