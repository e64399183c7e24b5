use proc_macro2::TokenStream as Tokens;
use quote::{format_ident, quote, quote_spanned};
use syn::ext::IdentExt;
use syn::{Data, DataEnum, DeriveInput, Fields, Ident};

pub fn expand(input: &DeriveInput, schema: &Tokens) -> syn::Result<Tokens> {
    crate::derive::recursion::check(input)?;
    let ident = &input.ident;
    let name = ident.unraw().to_string();
    let description = match &input.data {
        Data::Struct(data) => describe(&name, &data.fields, schema),
        Data::Enum(data) => {
            let variants = data.variants.iter().map(|variant| {
                let name = variant.ident.unraw().to_string();
                let payload = describe("", &variant.fields, schema);
                let plain = quote!(#schema::Field::new(#name, #payload));
                super::versions::describe(plain, &variant.attrs, None, schema)
            });
            let variants = quote!(::std::vec![#(#variants),*]);
            match discriminants(input, data) {
                Some(numbers) => quote!(#schema::Type::numbered_enumeration(
                    #name,
                    #variants,
                    &const { #numbers }.map(|number| number as ::core::primitive::i128),
                )),
                None => quote!(#schema::Type::enumeration(#name, #variants)),
            }
        }
        Data::Union(_) => return Err(syn::Error::new_spanned(ident, "a union has no type")),
    };
    let sorts_as_derived = sorts_as_derived(input, schema);
    // Types that contain each other make this constant a cycle, and the compiler then shows its span.
    let constant = quote_spanned!(ident.span()=> const SORTS_AS_DERIVED: bool = #sorts_as_derived;);
    let generics = crate::derive::bounded(input, &quote!(#schema::Typed));
    let (parameters, arguments, conditions) = generics.split_for_impl();
    Ok(quote! {
        #[automatically_derived]
        impl #parameters #schema::Typed for #ident #arguments #conditions {
            #constant
            fn ty() -> #schema::Type { #description }
        }
    })
}

fn sorts_as_derived(input: &DeriveInput, schema: &Tokens) -> Tokens {
    let (own, fields) = match &input.data {
        Data::Enum(data) => {
            let fields = data.variants.iter().flat_map(|variant| &variant.fields);
            (discriminants_ascend(input, data), Vec::from_iter(fields))
        }
        Data::Struct(data) => (quote!(true), Vec::from_iter(&data.fields)),
        Data::Union(_) => unreachable!("a union has no type"),
    };
    let types = fields.iter().map(|field| &field.ty);
    quote!((#own) #(&& <#types as #schema::Typed>::SORTS_AS_DERIVED)*)
}

fn discriminants_ascend(input: &DeriveInput, data: &DataEnum) -> Tokens {
    let Some(numbers) = discriminants(input, data) else {
        return quote!(true);
    };
    let (earlier, later) = (0..data.variants.len() - 1, 1..data.variants.len());
    quote!({
        let _numbers = #numbers;
        true #(&& _numbers[#earlier] < _numbers[#later])*
    })
}

/// An array of them, if any is written out. It works them out as the compiler does, since an enum
/// with fields cannot be cast.
fn discriminants(input: &DeriveInput, data: &DataEnum) -> Option<Tokens> {
    if (data.variants.iter()).all(|variant| variant.discriminant.is_none()) {
        return None;
    }
    let mut integer = quote!(isize);
    for repr in input.attrs.iter().filter(|it| it.path().is_ident("repr")) {
        // The compiler reports a malformed list better than we could.
        let _ = repr.parse_nested_meta(|meta| {
            let is_integer = |name: &&Ident| name.to_string().starts_with(['i', 'u']);
            if let Some(name) = meta.path.get_ident().filter(is_integer) {
                integer = quote!(#name);
            }
            match meta.input.peek(syn::token::Paren) {
                true => meta.input.parse::<proc_macro2::Group>().map(drop),
                false => Ok(()),
            }
        });
    }
    let names = Vec::from_iter((0..data.variants.len()).map(|at| format_ident!("number_{at}")));
    let values = data.variants.iter().enumerate().map(|(at, variant)| {
        match (&variant.discriminant, names[..at].last()) {
            (Some((_, value)), _) => quote!(#value),
            (None, Some(before)) => quote!(#before + 1),
            (None, None) => quote!(0),
        }
    });
    Some(quote!({
        #(let #names: #integer = #values;)*
        [#(#names),*]
    }))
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
        let ty = &field.ty;
        let plain = match field.ident.as_ref().map(|ident| ident.unraw().to_string()) {
            Some(name) => quote!(#schema::Field::new(#name, <#ty as #schema::Typed>::ty())),
            None => quote!(#schema::Field::unnamed::<#ty>(#position)),
        };
        super::versions::describe(plain, &field.attrs, Some(ty), schema)
    });
    quote!(::std::vec![#(#fields),*])
}
