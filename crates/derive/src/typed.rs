use proc_macro2::TokenStream as Tokens;
use quote::quote;
use syn::ext::IdentExt;
use syn::{Data, DeriveInput, Fields};

pub fn expand(input: &DeriveInput, schema: &Tokens) -> syn::Result<Tokens> {
    let ident = &input.ident;
    let name = ident.unraw().to_string();
    let description = match &input.data {
        Data::Struct(data) => describe(&name, &data.fields, schema),
        Data::Enum(data) => {
            let variants = data.variants.iter().map(|variant| {
                let name = variant.ident.unraw().to_string();
                let payload = describe("", &variant.fields, schema);
                quote!(#schema::Field::new(#name, #payload))
            });
            quote!(#schema::Type::enumeration(#name, ::std::vec![#(#variants),*]))
        }
        Data::Union(_) => return Err(syn::Error::new_spanned(ident, "a union has no type")),
    };
    let generics = crate::bounded(input, &quote!(#schema::Typed));
    let (parameters, arguments, conditions) = generics.split_for_impl();
    Ok(quote! {
        #[automatically_derived]
        impl #parameters #schema::Typed for #ident #arguments #conditions {
            fn ty() -> #schema::Type { #description }
        }
    })
}

/// A newtype is encoded as what it wraps, so it is described that way too.
fn describe(name: &str, fields: &Fields, schema: &Tokens) -> Tokens {
    if let Fields::Unnamed(only) = fields
        && only.unnamed.len() == 1
    {
        let ty = &only.unnamed[0].ty;
        return quote!(<#ty as #schema::Typed>::ty());
    }
    let fields = field_list(fields, schema);
    quote!(#schema::Type::structure(#name, #fields))
}

pub fn field_list(fields: &Fields, schema: &Tokens) -> Tokens {
    let fields = fields.iter().enumerate().map(|(position, field)| {
        let name = (field.ident.as_ref())
            .map_or_else(|| position.to_string(), |ident| ident.unraw().to_string());
        let ty = &field.ty;
        quote!(#schema::Field::new(#name, <#ty as #schema::Typed>::ty()))
    });
    quote!(::std::vec![#(#fields),*])
}
