//! Why a request failed, and whether it may have run all the same.

use serde_json::Value;
use ureq::unversioned::transport::{ConnectionDetails, Connector, DefaultConnector, Transport};
use worldkeep_auth::KeyError;

/// The codes by which a node says that a request changed nothing, and never will.
const NOT_RUN: [&str; 32] = [
    "already_founded",
    "bad_arguments",
    "bad_image",
    "bad_module",
    "bad_request",
    "cancelled",
    "catching_up",
    "disk_full",
    "dry_run",
    "failed",
    "forbidden",
    "id_taken",
    "invalid_query",
    "memory_full",
    "no_loss",
    "not_found",
    "out_of_order",
    "over_budget",
    "over_limit",
    "overloaded",
    "query_too_large",
    "refused",
    "rejected",
    "tls_required",
    "too_large",
    "unauthenticated",
    "unavailable",
    "unknown_call",
    "unknown_offset",
    "unsupported_query",
    "wrong_method",
    "wrong_node",
];

/// Why a request did not get a good answer.
#[derive(Debug, thiserror::Error)]
pub enum ApiError {
    /// No answer came, or one that is not a node's, such as a proxy's own.
    #[error("no answer from {url}: {cause}")]
    NoAnswer {
        url: String,
        cause: String,
        /// False if no connection was made.
        was_sent: bool,
    },
    /// `body` is the whole JSON answer.
    #[error("{message}")]
    Refused {
        status: u16,
        code: String,
        message: String,
        body: Box<Value>,
    },
    #[error("`{0}` is not a node's address: its scheme must be http, https, ws or wss")]
    Scheme(String),
    #[error(transparent)]
    Keys(#[from] KeyError),
}

impl ApiError {
    /// Whether this sending of the request may have changed something, or still may.
    pub fn may_have_run(&self) -> bool {
        match self {
            Self::NoAnswer { was_sent, .. } => *was_sent,
            Self::Refused { code, .. } => !NOT_RUN.contains(&code.as_str()),
            Self::Scheme(_) | Self::Keys(_) => false,
        }
    }

    pub(crate) fn is_unauthenticated(&self) -> bool {
        matches!(self, Self::Refused { status: 401, .. })
    }

    /// Whether a later try, or another node, may do better.
    pub fn is_temporary(&self) -> bool {
        matches!(
            self,
            Self::NoAnswer { .. }
                | Self::Refused {
                    status: 429 | 503,
                    ..
                }
        )
    }

    /// `None` unless the answer has the form of a node's error.
    pub(crate) fn refusal(status: u16, body: &[u8]) -> Option<Self> {
        let body: Value = serde_json::from_slice(body).ok()?;
        (matches!(status, 400..500 | 503) && body["retry"].is_boolean()).then_some(())?;
        Some(Self::Refused {
            status,
            code: body["code"].as_str()?.to_owned(),
            message: body["message"].as_str()?.to_owned(),
            body: Box::new(body),
        })
    }
}

/// An error from before any of the request left. ureq's own errors do not say when they happened.
#[derive(Debug, thiserror::Error)]
#[error(transparent)]
pub(crate) struct NotSent(ureq::Error);

impl NotSent {
    pub(crate) fn wrap(error: ureq::Error) -> ureq::Error {
        ureq::Error::Other(Box::new(Self(error)))
    }
}

/// Its errors, which include those of the TLS handshake, are [`NotSent`].
#[derive(Debug, Default)]
pub(crate) struct MarkingConnector(DefaultConnector);

impl Connector for MarkingConnector {
    type Out = Box<dyn Transport>;

    fn connect(
        &self,
        details: &ConnectionDetails,
        chained: Option<()>,
    ) -> Result<Option<Self::Out>, ureq::Error> {
        self.0.connect(details, chained).map_err(NotSent::wrap)
    }
}
