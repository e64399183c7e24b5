//! The console's files. They hold no data: the page asks the API, with the operator's token.

use axum::Router;
use axum::http::header;
use axum::routing::get;

/// Nothing inline may run, so markup that slipped into the page could still do nothing.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src *; \
                      base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

const FILES: [(&str, &str, &str); 3] = [
    (
        "/console",
        "text/html; charset=utf-8",
        include_str!("../../console/index.html"),
    ),
    (
        "/console/console.js",
        "text/javascript; charset=utf-8",
        include_str!("../../console/console.js"),
    ),
    (
        "/console/console.css",
        "text/css; charset=utf-8",
        include_str!("../../console/console.css"),
    ),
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
