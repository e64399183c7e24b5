//! Outcomes that a handler has put in a queue, such as an engine's messages, for the game to read later.

use crate::Finished;
use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

/// A [`Finished`] that stays in saves, and unacknowledged, until the game has read it.
///
/// Several readers may go through one queue, and any may be the one that records outcomes. So reading
/// an earlier outcome puts the later ones back into saves, until they are read again or dropped.
pub struct QueuedOutcome {
    finished: Finished,
    reads: Arc<Reads>,
}

impl Deref for QueuedOutcome {
    type Target = Finished;

    fn deref(&self) -> &Finished {
        self.reads.was_read.store(true, SeqCst);
        self.reads.last_read.store(self.reads.ticket, SeqCst);
        &self.finished
    }
}

struct Reads {
    ticket: u64,
    was_read: AtomicBool,
    /// The ticket of the queue's outcome that was read last.
    last_read: Arc<AtomicU64>,
}

/// Tells the client what has become of a [`QueuedOutcome`].
pub(crate) struct Receipt(Arc<Reads>);

impl Receipt {
    pub fn was_read(&self) -> bool {
        self.0.was_read.load(SeqCst)
    }

    /// Whether the latest reader has come as far as this outcome.
    pub fn is_passed(&self) -> bool {
        self.was_read() && self.0.ticket <= self.0.last_read.load(SeqCst)
    }

    pub fn is_dropped(&self) -> bool {
        Arc::strong_count(&self.0) == 1
    }
}

#[derive(Default)]
pub(crate) struct OutcomeQueue {
    last_read: Arc<AtomicU64>,
}

impl OutcomeQueue {
    pub fn push(&self, finished: Finished) -> (QueuedOutcome, Receipt) {
        let reads = Arc::new(Reads {
            ticket: finished.ticket.0,
            was_read: AtomicBool::new(false),
            last_read: self.last_read.clone(),
        });
        let receipt = Receipt(reads.clone());
        (QueuedOutcome { finished, reads }, receipt)
    }
}
