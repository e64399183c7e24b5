//! Mistakes that the macros name. Those that types catch are in `worldkeep-module`.

use crate::table::Kind;
use crate::{call, listing, table};
use proc_macro2::TokenStream as Tokens;

#[track_caller]
fn refuses(expand: impl Fn(Tokens, Tokens) -> syn::Result<Tokens>, cases: &[(&str, &str, &str)]) {
    for (options, item, expected) in cases {
        let error = expand(options.parse().unwrap(), item.parse().unwrap()).unwrap_err();
        assert!(error.to_string().contains(expected), "{item}: {error}");
    }
}

#[test]
fn mistakes_in_a_table() {
    refuses(
        |options, item| table::expand(Kind::Rows, options, item),
        &[
            ("", "struct T { a: u8 }", "needs a primary key"),
            ("", r#"struct T { #[was("b")] #[was("c")] a: u8 }"#, "twice"),
            (
                "",
                "struct T { #[cfg(x)] a: u8, #[cfg(not(x))] a: u16 }",
                "declared once",
            ),
            ("", "struct T(u8);", "named fields"),
            ("pubic", "struct T { #[key] a: u8 }", "expected `public`"),
            (
                "public, rule = \"a = 1\"",
                "struct T { #[key] a: u8 }",
                "choose one",
            ),
            (
                "",
                "#[index(i = (a, b))] struct T { #[key] a: u8 }",
                "no column `b`",
            ),
            (
                "",
                "#[index(ordered)] struct T { #[key] a: u8 }",
                "name the index",
            ),
            (
                "",
                "struct T { #[key] #[index] #[unique] a: u8 }",
                "index of that name",
            ),
            (
                "",
                "struct T { #[key] a: u8, #[index] b: f32 }",
                "can hold a float",
            ),
        ],
    );
    refuses(
        |options, item| table::expand(Kind::Events, options, item),
        &[("", "struct E { #[key] a: u8 }", "no key and no index")],
    );
}

#[test]
fn mistakes_in_a_call() {
    refuses(
        call::expand_call,
        &[
            ("", "fn f(a: u8) {}", "first parameter"),
            ("", "fn f(cx: &Context, a: &str) {}", "own its data"),
            ("", "fn f(cx: &Context, (a, b): (u8, u8)) {}", "plain name"),
            ("", "async fn f(cx: &Context) {}", "async or generic"),
            ("root", "fn f(cx: &Context) {}", "expected `admin`"),
        ],
    );
    refuses(
        call::expand_job,
        &[
            ("T::ID", "fn f(cx: &Context, t: T) {}", "rows = 200"),
            ("T::ID, rows = 0", "fn f(cx: &Context, t: T) {}", "above 0"),
            ("T::ID, rows = 1", "fn f(cx: &Context) {}", "and a row"),
        ],
    );
}

#[test]
fn mistakes_in_the_list() {
    refuses(
        |_, list| listing::expand(list),
        &[
            ("", "table: [T]", "expected `tables`"),
            ("", "init: a, init: b", "given twice"),
        ],
    );
}
