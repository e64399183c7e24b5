//! Makes a bug in planning or folding cost one request, where any other panic ends the node.

use crate::error::unsupported;
use std::cell::{Cell, RefCell};
use std::panic::{self, AssertUnwindSafe, PanicHookInfo};
use worldkeep_protocol::QueryError;

thread_local! {
    static IS_CONTAINING: Cell<bool> = const { Cell::new(false) };
    /// Where the panic that is unwinding began, if [`claim_panic`] has taken it.
    static CLAIMED: RefCell<Option<String>> = const { RefCell::new(None) };
}

/// Runs `work`, which must change nothing that outlives it, and gives a refusal if it panics.
///
/// Only a panic that the process's hook hands to [`claim_panic`] is stopped, so tests and the
/// simulator still fail on one.
pub fn contain_panic<T, E: From<QueryError>>(work: impl FnOnce() -> Result<T, E>) -> Result<T, E> {
    let was_containing = IS_CONTAINING.replace(true);
    let result = panic::catch_unwind(AssertUnwindSafe(work));
    IS_CONTAINING.set(was_containing);
    result.unwrap_or_else(|payload| match CLAIMED.take() {
        Some(place) => Err(unsupported(format!(
            "this request met a bug in Worldkeep at {place}, and changed nothing; please report it"
        ))
        .into()),
        None => panic::resume_unwind(payload),
    })
}

/// For a panic hook. Returns whether the panic will end in a refusal, so that the process may go on.
pub fn claim_panic(panic: &PanicHookInfo) -> bool {
    let is_contained = IS_CONTAINING.get();
    if is_contained {
        let place = panic.location().map(ToString::to_string);
        CLAIMED.set(Some(place.unwrap_or_default()));
    }
    is_contained
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_contained_panic_that_the_hook_claims_becomes_a_refusal() {
        let buggy = || contain_panic::<(), QueryError>(|| panic!("a secret"));
        assert!(panic::catch_unwind(buggy).is_err());

        let report = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            if !claim_panic(panic) {
                report(panic);
            }
        }));
        let reason = buggy().unwrap_err().reason;
        assert!(reason.contains("panics.rs") && !reason.contains("secret"));
        assert!(panic::catch_unwind(|| panic!("elsewhere")).is_err());
        assert_eq!(CLAIMED.take(), None);
    }
}
