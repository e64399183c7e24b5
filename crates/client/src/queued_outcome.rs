//! Outcomes that a handler has put in a queue, such as an engine's messages, for the game to take later.

use crate::Finished;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

/// A [`Finished`] that stays in saves, and unacknowledged, until the game has taken it.
pub struct QueuedOutcome {
    finished: Finished,
    is_taken: Arc<AtomicBool>,
}

impl QueuedOutcome {
    pub(crate) fn new(finished: Finished) -> (Self, Receipt) {
        let is_taken = Arc::<AtomicBool>::default();
        let receipt = Receipt(is_taken.clone());
        (QueuedOutcome { finished, is_taken }, receipt)
    }

    /// For the code that records the outcome. Later saves lack the call, and the next acknowledgement
    /// lets the world forget it.
    pub fn take(&self) -> &Finished {
        self.is_taken.store(true, SeqCst);
        &self.finished
    }

    /// For code that only shows the outcome. It changes no save.
    pub fn peek(&self) -> &Finished {
        &self.finished
    }
}

impl Drop for QueuedOutcome {
    /// A labelled outcome that nobody took stays in saves, for the next process to report.
    fn drop(&mut self) {
        if self.finished.label == 0 {
            self.take();
        }
    }
}

/// Tells the client what has become of a [`QueuedOutcome`].
pub(crate) struct Receipt(Arc<AtomicBool>);

impl Receipt {
    pub fn is_taken(&self) -> bool {
        self.0.load(SeqCst)
    }
}
