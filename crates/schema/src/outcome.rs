//! How a request ended. Every outcome is in the log before anyone hears of it, and is final.

use crate::{Codec, Offset};

#[derive(Clone, Debug, Codec, Eq, PartialEq)]
pub enum Outcome {
    /// The call's changes are at `offset`, and it returned this encoded value.
    /// A publish returns its report, as a string.
    Committed { offset: Offset, value: Vec<u8> },
    /// The game's logic said no, with this encoded error. Nothing changed.
    Rejected(Vec<u8>),
    /// The logic panicked or passed a limit. Nothing changed.
    Failed(String),
    /// The call changed nothing, and will never run under this request ID.
    Refused(Refusal),
}

/// Logs hold it, and shipped clients read it, so a new reason must be an `Other`.
#[derive(Clone, Debug, Codec, Eq, PartialEq, thiserror::Error)]
pub enum Refusal {
    #[error("the world is overloaded; try again shortly")]
    Overloaded,
    #[error("this identity has used up its budget of calls or time; slow down")]
    OverBudget,
    #[error("the voters' disks are nearly full")]
    DiskFull,
    #[error("the caller cancelled the request before it ran")]
    Cancelled,
    #[error("the module has no such call, or its signature has changed")]
    UnknownCall,
    #[error("bad arguments: {0}")]
    BadArguments(String),
    #[error("the request has {bytes} bytes, over the limit of {limit}")]
    TooLarge { bytes: u64, limit: u64 },
    #[error("this caller is not allowed to make this request")]
    Forbidden,
    #[error("the module was not published: {0}")]
    BadModule(String),
    /// The migration's plan, in answer to a dry run.
    #[error("nothing was published, as asked; the plan is:\n{0}")]
    DryRun(String),
    /// The call would have made the world larger. This names what it added to, as in "the table `x`".
    /// If the work itself is too large, this begins with "a", as in "a transaction".
    #[error("{}", lack_of_memory(.0))]
    MemoryFull(String),
    #[error("another publish is under way; try again when it has ended")]
    PublishUnderWay,
    #[error(transparent)]
    Other(Box<OtherReason>),
}

/// A reason to refuse a request or to close a connection, which says all that a client of an earlier
/// version needs to act on it.
#[derive(Clone, Debug, Codec, Eq, PartialEq, thiserror::Error)]
#[error("{message}")]
pub struct OtherReason {
    pub name: String,
    /// Whether trying again may succeed.
    pub is_temporary: bool,
    pub message: String,
}

fn lack_of_memory(what: &str) -> String {
    match what.starts_with("a ") {
        true => format!("the voters' memory has no room for {what}"),
        false => format!("the world's memory is nearly full, so {what} may not grow"),
    }
}

const EXPIRED: &str = "Expired";

impl Refusal {
    /// For a call whose turn came after the time that its caller had set.
    pub fn expired() -> Self {
        Refusal::Other(Box::new(OtherReason {
            name: EXPIRED.into(),
            is_temporary: false,
            message: "the call expired".into(),
        }))
    }

    /// For a call whose arguments were cut or rounded for a version that a publish has since replaced.
    pub fn call_changed() -> Self {
        Refusal::Other(Box::new(OtherReason {
            name: "CallChanged".into(),
            is_temporary: true,
            message:
                "a publish changed the call's parameters while it was on its way; make it again"
                    .into(),
        }))
    }

    pub fn is_expired(&self) -> bool {
        matches!(self, Refusal::Other(reason) if reason.name == EXPIRED)
    }

    /// Its name in the HTTP API and in metrics.
    pub fn code(&self) -> &'static str {
        match self {
            Refusal::Overloaded | Refusal::PublishUnderWay => "overloaded",
            Refusal::OverBudget => "over_budget",
            Refusal::DiskFull => "disk_full",
            Refusal::MemoryFull(_) => "memory_full",
            Refusal::Cancelled => "cancelled",
            Refusal::UnknownCall => "unknown_call",
            Refusal::BadArguments(_) => "bad_arguments",
            Refusal::TooLarge { .. } => "too_large",
            Refusal::Forbidden => "forbidden",
            Refusal::BadModule(_) => "bad_module",
            Refusal::DryRun(_) => "dry_run",
            Refusal::Other(reason) if reason.is_temporary => "unavailable",
            Refusal::Other(_) if self.is_expired() => "expired",
            Refusal::Other(_) => "bad_request",
        }
    }

    /// Whether the same call, under a new request ID, may succeed later.
    pub fn is_temporary(&self) -> bool {
        matches!(
            self,
            Refusal::Overloaded
                | Refusal::OverBudget
                | Refusal::DiskFull
                | Refusal::MemoryFull(_)
                | Refusal::PublishUnderWay
        ) || matches!(self, Refusal::Other(reason) if reason.is_temporary)
    }
}
