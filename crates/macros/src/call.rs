//! `#[call]` and `#[job]`. Each leaves its function as it is, and adds a struct of its arguments.

use heck::ToUpperCamelCase;
use proc_macro2::TokenStream as Tokens;
use quote::{format_ident, quote, quote_spanned};
use syn::ext::IdentExt;
use syn::parse::{ParseStream, Parser};
use syn::spanned::Spanned;
use syn::{Error, Expr, FnArg, Ident, ItemFn, LitInt, Pat, ReturnType, Token, Type, Visibility};

pub fn expand_call(options: Tokens, item: Tokens) -> syn::Result<Tokens> {
    let access = match options.to_string().as_str() {
        "" => quote!(Anyone),
        "admin" => quote!(Admin),
        "timer" => quote!(Timer),
        _ => return Err(Error::new_spanned(options, "expected `admin` or `timer`")),
    };
    let function = syn::parse2(item)?;
    let call = Call::new(&function, 1, "a call's first parameter is `cx: &Context`")?;
    let (ident, names) = (&function.sig.ident, &call.names);
    let body =
        quote!(::worldkeep_module::declare::Returned::into_result(#ident(cx, #(self.#names),*)));
    Ok(call.expand(access, Tokens::new(), body))
}

pub fn expand_job(options: Tokens, item: Tokens) -> syn::Result<Tokens> {
    let (index, rows) = job_options.parse2(options)?;
    let function = syn::parse2(item)?;
    let call = Call::new(
        &function,
        2,
        "a job's first parameters are `cx: &Context` and a row",
    )?;
    let Call {
        arguments,
        names,
        types,
        ..
    } = &call;
    let ident = &function.sig.ident;
    let place = quote! {
        /// Where the previous step stopped.
        job_place: ::core::option::Option<::std::vec::Vec<u8>>,
    };
    let body = quote! {
        let job_place = cx.job_step(#index, self.job_place.clone(), #rows, |row| {
            let visited = #ident(cx, row, #(::core::clone::Clone::clone(&self.#names)),*);
            ::worldkeep_module::declare::Returned::into_result(visited)
        })?;
        if job_place.is_some() {
            cx.after(::worldkeep_module::Context::JOB_PAUSE, &Self { job_place, #(#names: self.#names),* });
        }
        ::core::result::Result::Ok(())
    };
    let expanded = call.expand(quote!(Timer), place, body);
    Ok(quote! {
        #expanded
        impl #arguments {
            /// A pass over the whole table, to be scheduled.
            pub fn start(#(#names: #types),*) -> Self {
                Self { job_place: ::core::option::Option::None, #(#names),* }
            }
        }
    })
}

fn job_options(input: ParseStream<'_>) -> syn::Result<(Expr, u32)> {
    let usage =
        |error: Error| Error::new(error.span(), "expected `#[job(Table::INDEX, rows = 200)]`");
    let index = input.parse().map_err(usage)?;
    input.parse::<Token![,]>().map_err(usage)?;
    let option: Ident = input.parse().map_err(usage)?;
    input.parse::<Token![=]>().map_err(usage)?;
    let rows = input.parse::<LitInt>().map_err(usage)?.base10_parse()?;
    if option != "rows" || rows == 0 {
        return Err(Error::new_spanned(
            option,
            "expected `rows`, with a number above 0",
        ));
    }
    Ok((index, rows))
}

struct Call<'a> {
    function: &'a ItemFn,
    arguments: Ident,
    names: Vec<&'a Ident>,
    types: Vec<&'a Type>,
}

impl<'a> Call<'a> {
    /// The arguments are the parameters after the `leading` ones, which `usage` describes.
    fn new(function: &'a ItemFn, leading: usize, usage: &str) -> syn::Result<Self> {
        let signature = &function.sig;
        if signature.asyncness.is_some() || !signature.generics.params.is_empty() {
            return Err(Error::new_spanned(
                signature,
                "a call cannot be async or generic",
            ));
        }
        let takes_context = matches!(
            signature.inputs.first(),
            Some(FnArg::Typed(first)) if matches!(*first.ty, Type::Reference(_))
        );
        if !takes_context || signature.inputs.len() < leading {
            return Err(Error::new_spanned(signature, usage));
        }
        let parameters = signature.inputs.iter().skip(leading).map(parameter);
        let (names, types) = parameters.collect::<syn::Result<_>>()?;
        let name = signature.ident.unraw().to_string().to_upper_camel_case();
        Ok(Call {
            function,
            arguments: format_ident!("{name}", span = signature.ident.span()),
            names,
            types,
        })
    }

    fn expand(&self, access: Tokens, extra_fields: Tokens, body: Tokens) -> Tokens {
        let Call {
            function,
            arguments,
            names,
            types,
        } = self;
        let name = function.sig.ident.unraw().to_string();
        let doc = format!("The arguments of the call `{name}`.");
        let derives = crate::data_derives(&[]);
        // `module!` has to see it from wherever it is.
        let visibility = match &function.vis {
            Visibility::Inherited => quote!(pub(crate)),
            declared => quote!(#declared),
        };
        let returned = match &function.sig.output {
            ReturnType::Default => quote!(<() as ::worldkeep_module::declare::Returned>),
            ReturnType::Type(_, ty) => {
                quote_spanned!(ty.span()=> <#ty as ::worldkeep_module::declare::Returned>)
            }
        };
        quote! {
            #function

            #[doc = #doc]
            #derives
            #visibility struct #arguments { #(pub #names: #types,)* #extra_fields }

            impl ::worldkeep_module::schema::Call for #arguments {
                const NAME: &'static str = #name;
                type Value = #returned::Value;
                type Error = #returned::Error;
            }

            impl ::worldkeep_module::Handler for #arguments {
                const ACCESS: ::worldkeep_module::schema::Access = ::worldkeep_module::schema::Access::#access;

                #[inline]
                fn run(self, cx: &::worldkeep_module::Context) -> ::core::result::Result<Self::Value, Self::Error> {
                    #body
                }
            }
        }
    }
}

fn parameter(input: &FnArg) -> syn::Result<(&Ident, &Type)> {
    let FnArg::Typed(typed) = input else {
        return Err(Error::new_spanned(input, "a call has no `self`"));
    };
    match (&*typed.pat, &*typed.ty) {
        (_, Type::Reference(_)) => {
            let message = "an argument must own its data: use `String` or `Vec`";
            Err(Error::new_spanned(&typed.ty, message))
        }
        (Pat::Ident(pattern), ty) => Ok((&pattern.ident, ty)),
        (pattern, _) => Err(Error::new_spanned(
            pattern,
            "an argument needs a plain name",
        )),
    }
}
