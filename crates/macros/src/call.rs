//! `#[call]` and `#[job]`. Each leaves its function as it is, and adds a struct of its arguments.

use crate::derive::versions::spell;
use crate::take_attributes::{default_value, take_one};
use heck::ToUpperCamelCase;
use proc_macro2::TokenStream as Tokens;
use quote::{format_ident, quote, quote_spanned};
use syn::ext::IdentExt;
use syn::parse::{ParseStream, Parser};
use syn::spanned::Spanned;
use syn::{
    Error, Expr, FnArg, Ident, ItemFn, LitInt, LitStr, Pat, Path, ReturnType, Token, Type,
    Visibility,
};

pub fn expand_call(options: Tokens, item: Tokens) -> syn::Result<Tokens> {
    let (mut access, mut hints) = (None, Hints::default());
    let parser = syn::meta::parser(|meta| {
        match meta.path.require_ident()?.to_string().as_str() {
            "admin" if access.is_none() => access = Some(quote!(Admin)),
            "timer" if access.is_none() => access = Some(quote!(Timer)),
            "was" => hints.was = Some(meta.value()?.parse()?),
            "deadline_ms" | "writes_mib" => hints.limits.push(limit(&meta)?),
            _ => return Err(meta.error(
                "expected `admin` or `timer`, `deadline_ms`, `writes_mib`, or `was = \"old_name\"`",
            )),
        }
        Ok(())
    });
    parser.parse2(options)?;
    let mut function = syn::parse2(item)?;
    hints.take_from(&mut function, 1)?;
    let call = Call::new(&function, 1, "a call's first parameter is `cx: &Context`")?;
    let (ident, names) = (&function.sig.ident, &call.names);
    let body =
        quote!(::worldkeep_module::declare::Returned::into_result(#ident(cx, #(self.#names),*)));
    Ok(call.expand(access.unwrap_or(quote!(Anyone)), &hints, body))
}

pub fn expand_job(options: Tokens, item: Tokens) -> syn::Result<Tokens> {
    let (Job { index, rows, then }, mut hints) = job_options.parse2(options)?;
    hints.job = Some(index.clone());
    let mut function = syn::parse2(item)?;
    hints.take_from(&mut function, 2)?;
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
    let then = then.map(
        |then| quote!(cx.after(::core::time::Duration::ZERO, &#then { #(#names: self.#names),* });),
    );
    let body = quote! {
        let has_ended = cx.job_step(|| #index, #rows, |row| {
            let visited = #ident(cx, row, #(::core::clone::Clone::clone(&self.#names)),*);
            ::worldkeep_module::declare::Returned::into_result(visited)
        })?;
        if has_ended { #then }
        ::core::result::Result::Ok(())
    };
    let expanded = call.expand(quote!(Timer), &hints, body);
    Ok(quote! {
        #expanded
        impl #arguments {
            /// A pass over the whole table, to be scheduled.
            pub fn start(#(#names: #types),*) -> Self {
                Self { #(#names),* }
            }
        }
    })
}

struct Job {
    index: Expr,
    rows: u32,
    then: Option<Path>,
}

/// `deadline_ms = 200` becomes the handler's constant `DEADLINE_MS`.
fn limit(meta: &syn::meta::ParseNestedMeta<'_>) -> syn::Result<Tokens> {
    let name = meta.path.require_ident()?;
    let name = format_ident!("{}", name.to_string().to_uppercase(), span = name.span());
    let value: Expr = meta.value()?.parse()?;
    Ok(quote!(const #name: ::core::option::Option<u32> = ::core::option::Option::Some(#value);))
}

fn job_options(input: ParseStream<'_>) -> syn::Result<(Job, Hints)> {
    let usage =
        |error: Error| Error::new(error.span(), "expected `#[job(Table::INDEX, rows = 200)]`");
    let index = input.parse().map_err(usage)?;
    input.parse::<Token![,]>().map_err(usage)?;
    let (span, mut rows, mut then, mut hints) = (input.span(), 0, None, Hints::default());
    let parser = syn::meta::parser(|meta| {
        match meta.path.require_ident()?.to_string().as_str() {
            "rows" => rows = meta.value()?.parse::<LitInt>()?.base10_parse()?,
            "then" => then = Some(meta.value()?.parse()?),
            "was" => hints.was = Some(meta.value()?.parse()?),
            "deadline_ms" | "writes_mib" => hints.limits.push(limit(&meta)?),
            _ => {
                return Err(
                    meta.error("expected `rows`, `then`, `deadline_ms`, `writes_mib` or `was`")
                );
            }
        }
        Ok(())
    });
    parser.parse2(input.parse()?)?;
    if rows == 0 {
        return Err(Error::new(span, "expected `rows`, with a number above 0"));
    }
    Ok((Job { index, rows, then }, hints))
}

/// What a publish needs to know in order to keep the call's timers.
#[derive(Default)]
struct Hints {
    was: Option<LitStr>,
    renamed: Vec<Tokens>,
    defaults: Vec<Tokens>,
    /// For each field of the struct of arguments.
    attributes: Vec<Tokens>,
    job: Option<Expr>,
    limits: Vec<Tokens>,
}

impl Hints {
    /// Takes `#[was]` and `#[default]` off the parameters after the `leading` ones.
    fn take_from(&mut self, function: &mut ItemFn, leading: usize) -> syn::Result<()> {
        for input in function.sig.inputs.iter_mut().skip(leading) {
            let name = parameter(input)?.0.unraw().to_string();
            let FnArg::Typed(typed) = input else { continue };
            let mut attributes = Vec::new();
            if let Some(was) = take_one(&mut typed.attrs, "was")? {
                let was: LitStr = was.parse_args()?;
                self.renamed.push(quote!((#name.into(), #was.into())));
                attributes.extend(spell(None, Some(&was)));
            }
            if let Some(default) = take_one(&mut typed.attrs, "default")? {
                let (ty, value) = (&typed.ty, default_value(&default)?);
                let bytes = quote!(<#ty as ::worldkeep_module::schema::Codec>::to_bytes(&(#value)));
                self.defaults.push(quote!((#name.into(), #bytes)));
                attributes.extend(spell(Some(&value), None));
            }
            self.attributes.push(quote!(#(#attributes)*));
        }
        Ok(())
    }

    fn expand(&self, call: &str) -> Option<Tokens> {
        let Hints {
            was,
            renamed,
            defaults,
            job,
            ..
        } = self;
        if was.is_none() && renamed.is_empty() && defaults.is_empty() && job.is_none() {
            return None;
        }
        let optional = |value: Option<Tokens>| match value {
            Some(value) => quote!(::core::option::Option::Some(#value)),
            None => quote!(::core::option::Option::None),
        };
        let was = optional(was.as_ref().map(|was| quote!(#was.into())));
        let job = optional(job.as_ref().map(|index| quote!(#index.subject())));
        Some(quote! {
            const HINTS: ::core::option::Option<fn() -> ::worldkeep_module::abi::CallHints> =
                ::core::option::Option::Some(|| ::worldkeep_module::abi::CallHints {
                    call: #call.into(),
                    was: #was,
                    renamed: ::std::vec![#(#renamed),*],
                    defaults: ::std::vec![#(#defaults),*],
                    job: #job,
                });
        })
    }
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

    fn expand(&self, access: Tokens, hints: &Hints, body: Tokens) -> Tokens {
        let Call {
            function,
            arguments,
            names,
            types,
        } = self;
        let (name, limits) = (function.sig.ident.unraw().to_string(), &hints.limits);
        let doc = format!("The arguments of the call `{name}`.");
        let attributes = &hints.attributes;
        let was = hints.was.as_ref().map(|was| quote!(const WAS: ::core::option::Option<&'static str> = ::core::option::Option::Some(#was);));
        let hints = hints.expand(&name);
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
            #visibility struct #arguments { #(#attributes pub #names: #types,)* }

            impl ::worldkeep_module::schema::Call for #arguments {
                const NAME: &'static str = #name;
                const REUSES_NAME: ::core::option::Option<::core::primitive::bool> = {
                    #[allow(unused_imports)]
                    use ::worldkeep_module::declare::Unlisted as _;
                    Self::WORLDKEEP_REUSES_NAME
                };
                #was
                type Value = #returned::Value;
                type Error = #returned::Error;
            }

            impl ::worldkeep_module::Handler for #arguments {
                const ACCESS: ::worldkeep_module::schema::Access = ::worldkeep_module::schema::Access::#access;
                #hints
                #(#limits)*

                #[inline]
                fn worldkeep_run(self, cx: &::worldkeep_module::Context) -> ::core::result::Result<Self::Value, Self::Error> {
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
