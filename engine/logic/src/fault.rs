//! Why an entry into a module ended without a reply.

use worldkeep_schema::DecodeError;
use worldkeep_state::TransactionError;

/// What ends an entry, other than a reply.
#[derive(Clone, Debug, thiserror::Error)]
pub(crate) enum Fault {
    #[error("{0}")]
    Panic(String),
    #[error("{0}")]
    Other(String),
    // A native module's memory is the process's own.
    #[cfg_attr(not(feature = "wasm"), expect(dead_code))]
    #[error("the node has no memory left for the module: {0}")]
    Host(String),
    #[error("the call needs derived data or claims first")]
    Restart,
    /// Ends no entry. The host names the request's [site](crate::job_walk::Doubts), and asks again.
    #[error("the request must be told apart by its place in the code")]
    NeedsSite,
}

impl Fault {
    /// A panic's message may quote rows that the caller cannot see, so players get only its place.
    pub fn told_to(self, admin: bool) -> String {
        match self {
            Fault::Panic(text) if !admin => text.split(": ").next().unwrap_or_default().into(),
            Fault::Panic(text) | Fault::Other(text) => text,
            Fault::Host(_) | Fault::Restart | Fault::NeedsSite => self.to_string(),
        }
    }
}

impl From<TransactionError> for Fault {
    #[cold]
    fn from(error: TransactionError) -> Self {
        Fault::Other(error.to_string())
    }
}

impl From<DecodeError> for Fault {
    #[cold]
    fn from(error: DecodeError) -> Self {
        Fault::Other(format!("the module made a malformed request: {error}"))
    }
}
