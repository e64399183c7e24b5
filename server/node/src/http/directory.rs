//! Turns away the commands that are meant for the local cluster of another directory.
//!
//! Each request is checked, since a node that was asked beforehand might not have answered.

use std::path::Path;
use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};

use super::error::HttpError;

const REFUSAL: &str = "this node runs in another directory, and yours is a copy of that, or its \
    original; start a cluster in yours, or name the nodes with --node";

/// Taken at the start, since the directory may be moved, and a copy put in its place.
#[derive(Clone)]
pub(super) struct OwnId(Option<Arc<str>>);

impl OwnId {
    pub fn beside(keys: &Path) -> Self {
        Self(worldkeep_api::directory_id(keys).ok().map(Arc::from))
    }
}

pub(super) async fn check(
    State(OwnId(own)): State<OwnId>,
    request: Request,
    next: Next,
) -> Response {
    match request.headers().get(worldkeep_api::DIRECTORY_HEADER) {
        Some(meant) if own.is_none_or(|own| *meant != *own) => {
            HttpError::new(StatusCode::MISDIRECTED_REQUEST, "wrong_node", REFUSAL).into_response()
        }
        _ => next.run(request).await,
    }
}
