//! Answers in JSON. Every error has a stable `code`, a `message` for people, and whether to `retry`.

use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use serde_json::{Value, json};
use worldkeep_cluster::CommandError;
use worldkeep_protocol::{CloseReason, QueryError, QueryErrorKind};

pub(super) type Answer = Result<Json, HttpError>;

pub(super) struct Json(pub StatusCode, pub Value);

impl Json {
    pub fn ok(body: impl serde::Serialize) -> Answer {
        Ok(Self(StatusCode::OK, json!(body)))
    }
}

impl IntoResponse for Json {
    fn into_response(self) -> Response {
        (
            self.0,
            [(header::CONTENT_TYPE, "application/json")],
            format!("{}\n", self.1),
        )
            .into_response()
    }
}

#[derive(Clone, Debug)]
pub(super) struct HttpError {
    pub status: StatusCode,
    pub body: Value,
}

impl HttpError {
    pub fn new(status: StatusCode, code: &str, message: impl ToString) -> Self {
        let retry = matches!(
            status,
            StatusCode::SERVICE_UNAVAILABLE | StatusCode::TOO_MANY_REQUESTS
        );
        Self {
            status,
            body: json!({ "code": code, "message": message.to_string(), "retry": retry }),
        }
    }

    pub fn bad_request(message: impl ToString) -> Self {
        Self::new(StatusCode::BAD_REQUEST, "bad_request", message)
    }

    pub fn unavailable(message: impl ToString) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, "unavailable", message)
    }

    /// For a request that may take effect, and has no ID under which it could be repeated. The
    /// `outcome` keeps it apart from the errors of requests that ran nothing.
    pub fn in_doubt(message: impl ToString) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, "outcome_unknown", message)
            .with("outcome", "unknown")
            .with("retry", false)
    }

    pub fn with(mut self, key: &str, value: impl Into<Value>) -> Self {
        self.body[key] = value.into();
        self
    }

    pub fn message(&self) -> &str {
        self.body["message"].as_str().unwrap_or_default()
    }
}

impl IntoResponse for HttpError {
    fn into_response(self) -> Response {
        Json(self.status, self.body).into_response()
    }
}

impl From<CloseReason> for HttpError {
    fn from(reason: CloseReason) -> Self {
        let (status, code) = match &reason {
            CloseReason::Unauthenticated(_) => (StatusCode::UNAUTHORIZED, "unauthenticated"),
            CloseReason::Denied(_) => (StatusCode::FORBIDDEN, "forbidden"),
            CloseReason::TooLarge { .. } => (StatusCode::PAYLOAD_TOO_LARGE, "too_large"),
            CloseReason::StreamGone | CloseReason::OtherWorld => (StatusCode::GONE, "stream_gone"),
            CloseReason::OverLimit(_) => (StatusCode::TOO_MANY_REQUESTS, "over_limit"),
            reason if reason.is_temporary() => (StatusCode::SERVICE_UNAVAILABLE, "unavailable"),
            _ => (StatusCode::BAD_REQUEST, "bad_request"),
        };
        Self::new(status, code, reason)
    }
}

impl From<QueryError> for HttpError {
    fn from(error: QueryError) -> Self {
        let code = match error.kind {
            QueryErrorKind::Invalid => "invalid_query",
            QueryErrorKind::Unsupported => "unsupported_query",
            QueryErrorKind::TooLarge => "query_too_large",
        };
        Self::new(StatusCode::BAD_REQUEST, code, error)
    }
}

impl From<CommandError> for HttpError {
    fn from(error: CommandError) -> Self {
        let (status, code) = match error {
            CommandError::AlreadyFounded => (StatusCode::CONFLICT, "already_founded"),
            CommandError::NoLoss => (StatusCode::CONFLICT, "no_loss"),
            CommandError::NewcomerBehind { .. } => (StatusCode::CONFLICT, "catching_up"),
            CommandError::NotVoter
            | CommandError::IsSpare
            | CommandError::IsCopy
            | CommandError::NotCopy
            | CommandError::NotPrimary(_) => (StatusCode::MISDIRECTED_REQUEST, "wrong_node"),
            CommandError::NoStandby
            | CommandError::Unanswered(_)
            | CommandError::RunsButUnanswered(_)
            | CommandError::Busy => {
                return Self::unavailable(error);
            }
            CommandError::TimedOut | CommandError::Disk(_) => return Self::in_doubt(error),
            _ => (StatusCode::CONFLICT, "refused"),
        };
        Self::new(status, code, error)
    }
}
