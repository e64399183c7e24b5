//! `module!`. An explicit list, unlike registration at link time, works the same in WebAssembly,
//! lets one process hold many modules, and makes each table's number a constant.

use proc_macro2::TokenStream as Tokens;
use quote::{ToTokens, quote};
use syn::parse::{Parse, ParseStream};
use syn::punctuated::Punctuated;
use syn::{Error, Expr, Ident, Path, Token};

#[derive(Default)]
struct Listing {
    tables: Vec<Path>,
    calls: Vec<Path>,
    conversions: Vec<Path>,
    derived: Vec<Path>,
    memory_mib: Option<Expr>,
    hooks: Vec<(Tokens, Path)>,
}

impl Parse for Listing {
    fn parse(input: ParseStream<'_>) -> syn::Result<Self> {
        let mut listing = Listing::default();
        let mut seen = Vec::new();
        while !input.is_empty() {
            let key: Ident = input.parse()?;
            if seen.contains(&key) {
                return Err(Error::new_spanned(&key, format!("`{key}` is given twice")));
            }
            input.parse::<Token![:]>()?;
            match key.to_string().as_str() {
                "tables" => listing.tables = paths(input)?,
                "calls" => listing.calls = paths(input)?,
                "conversions" => listing.conversions = paths(input)?,
                "derived" => listing.derived = paths(input)?,
                "memory_mib" => listing.memory_mib = Some(input.parse()?),
                "init" => listing.hooks.push((quote!(Init), input.parse()?)),
                "migrate" => listing.hooks.push((quote!(Migrate), input.parse()?)),
                "connect" => listing.hooks.push((quote!(Connect), input.parse()?)),
                "start_session" => listing.hooks.push((quote!(StartSession), input.parse()?)),
                "disconnect" => listing.hooks.push((quote!(Disconnect), input.parse()?)),
                _ => {
                    let message = "expected `tables`, `calls`, `conversions`, `derived`, \
                                   `memory_mib`, `init`, `migrate`, `connect`, `start_session` \
                                   or `disconnect`";
                    return Err(Error::new_spanned(key, message));
                }
            }
            seen.push(key);
            if !input.is_empty() {
                input.parse::<Token![,]>()?;
            }
        }
        Ok(listing)
    }
}

fn paths(input: ParseStream<'_>) -> syn::Result<Vec<Path>> {
    let list;
    syn::bracketed!(list in input);
    Punctuated::<Path, Token![,]>::parse_terminated(&list).map(Vec::from_iter)
}

pub fn expand(input: Tokens) -> syn::Result<Tokens> {
    let Listing {
        tables,
        calls,
        conversions,
        derived,
        memory_mib,
        hooks,
    } = syn::parse2(input)?;
    let memory_mib = match memory_mib {
        Some(mib) => quote!(::worldkeep_module::declare::memory_mib(#mib)),
        None => quote!(::core::option::Option::None),
    };
    let numbered = [&tables, &calls, &derived].map(|list| (0u32..).zip(list));
    let listed = numbered.into_iter().flatten().map(|(position, path)| {
        quote!(impl ::worldkeep_module::declare::Listed for #path { const POSITION: u32 = #position; })
    });
    let hooks = hooks
        .iter()
        .map(|(hook, function)| quote!((::worldkeep_module::abi::Hook::#hook, #function)));
    let conversions = conversions.iter().map(|function| {
        let name = function.to_token_stream().to_string().replace(' ', "");
        quote!(::worldkeep_module::declare::ConversionDeclaration {
            describe: || ::worldkeep_module::declare::describe_conversion(#name, #function),
            run: |row, reply| ::worldkeep_module::declare::run_conversion(#function, row, reply),
        })
    });
    let (option, call) = (
        quote!(::core::option::Option),
        quote!(::worldkeep_module::schema::Call),
    );
    Ok(quote! {
        #(#listed)*

        #[allow(dead_code)]
        const _: () = {
            const WORLDKEEP_NAMES: &[(&str, #option<&str>)] = &[#((<#calls as #call>::NAME, <#calls as #call>::WAS)),*];
            #(impl #calls {
                #[doc(hidden)]
                pub const WORLDKEEP_REUSES_NAME: #option<::core::primitive::bool> =
                    #option::Some(::worldkeep_module::declare::reuses_name(<Self as #call>::NAME, WORLDKEEP_NAMES));
            })*
        };

        /// This module, for hosts that run it natively.
        pub static MODULE: ::worldkeep_module::Module = ::worldkeep_module::Module {
            name: ::core::module_path!(),
            tables: &[#(<#tables as ::worldkeep_module::declare::Declared>::DECLARATION),*],
            calls: &[#(::worldkeep_module::declare::CallDeclaration::of::<#calls>()),*],
            hooks: &[#(#hooks),*],
            conversions: &[#(#conversions),*],
            derived: &[#(<#derived as ::worldkeep_module::declare::Buildable<_>>::bring_up_to_date),*],
            memory_mib: #memory_mib,
        };

        #[cfg(target_arch = "wasm32")]
        const _: () = {
            #[unsafe(no_mangle)]
            extern "C" fn worldkeep_v1_reserve(length: usize) -> *mut u8 {
                ::worldkeep_module::guest::reserve(length)
            }

            #[unsafe(no_mangle)]
            extern "C" fn worldkeep_v1_enter(input_length: usize) -> u64 {
                ::worldkeep_module::guest::enter(&MODULE, input_length)
            }
        };
    })
}
