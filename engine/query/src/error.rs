//! The three ways in which a query is refused.

use worldkeep_protocol::{QueryError, QueryErrorKind};

pub(crate) type Result<T> = std::result::Result<T, QueryError>;

pub(crate) fn invalid(reason: impl Into<String>) -> QueryError {
    refusal(QueryErrorKind::Invalid, reason.into())
}

pub(crate) fn unsupported(reason: impl Into<String>) -> QueryError {
    refusal(QueryErrorKind::Unsupported, reason.into())
}

pub fn too_large(reason: impl Into<String>) -> QueryError {
    refusal(QueryErrorKind::TooLarge, reason.into())
}

fn refusal(kind: QueryErrorKind, reason: String) -> QueryError {
    QueryError {
        query: None,
        kind,
        reason,
    }
}
