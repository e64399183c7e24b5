//! The console's files. They hold no data: the page asks the API, with the operator's token.

use axum::Router;
use axum::http::header;
use axum::routing::get;

/// Nothing inline may run, so markup that slipped into the page could still do nothing.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src *; \
                      base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

macro_rules! asset {
    ($name:literal, $kind:literal) => {
        asset!($name, $kind, concat!("/console/", $name))
    };
    ($name:literal, $kind:literal, $path:expr) => {
        (
            $path,
            concat!("text/", $kind, "; charset=utf-8"),
            include_str!(concat!("../../console/", $name)),
        )
    };
}

const FILES: [(&str, &str, &str); 8] = [
    asset!("index.html", "html", "/console"),
    asset!("console.css", "css"),
    asset!("console.js", "javascript"),
    asset!("health.js", "javascript"),
    asset!("node.js", "javascript"),
    asset!("panels.js", "javascript"),
    asset!("plots.js", "javascript"),
    asset!("text.js", "javascript"),
];

pub(super) fn routes<S: Clone + Send + Sync + 'static>() -> Router<S> {
    FILES
        .into_iter()
        .fold(Router::new(), |routes, (path, kind, text)| {
            let headers = [
                (header::CONTENT_TYPE, kind),
                (header::CONTENT_SECURITY_POLICY, POLICY),
            ];
            routes.route(
                path,
                get(move || std::future::ready((headers.clone(), text))),
            )
        })
}
