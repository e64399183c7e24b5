//! Outcomes that a handler has put in a queue, such as an engine's messages, for the game to read later.

use crate::Finished;
use std::cell::Cell;
use std::ops::{Deref, RangeInclusive};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread::{self, ThreadId};

/// A [`Finished`] that stays in saves, and unacknowledged, until the game has read it.
///
/// Several readers may go through one queue, and any may be the one that records outcomes. So reading
/// an earlier outcome puts the later ones back into saves, until they are read again or dropped. Readers
/// may run side by side, so that holds for the saves which the reader's own thread makes.
pub struct QueuedOutcome {
    finished: Finished,
    reads: Arc<Reads>,
}

thread_local! {
    /// How many readers have ended on this thread, and how many outcomes it has read.
    static READER: Cell<u64> = const { Cell::new(0) };
    static READS: Cell<u64> = const { Cell::new(0) };
}

impl QueuedOutcome {
    /// For an engine whose readers take turns on a thread. Once `read` has returned, the thread's saves
    /// no longer go by the place where it stopped.
    pub fn as_one_reader<T>(read: impl FnOnce() -> T) -> T {
        let before = READS.get();
        let result = read();
        // Otherwise the place may be that of a reader which has called this one.
        if READS.get() > before {
            READER.set(READER.get() + 1);
        }
        result
    }
}

impl Deref for QueuedOutcome {
    type Target = Finished;

    fn deref(&self) -> &Finished {
        self.reads.was_read.store(true, SeqCst);
        self.reads.queue.lock().note_read(self.reads.ticket);
        &self.finished
    }
}

struct Reads {
    ticket: u64,
    was_read: AtomicBool,
    queue: OutcomeQueue,
}

#[derive(Default)]
struct Readers {
    newest_ticket: u64,
    /// The threads that are partway through the queue, each with its [`READER`] and the tickets that it has yet
    /// to come to.
    partway: Vec<(ThreadId, u64, RangeInclusive<u64>)>,
}

impl Readers {
    fn note_read(&mut self, ticket: u64) {
        let own = thread::current().id();
        READS.set(READS.get() + 1);
        self.partway.retain(|(thread, ..)| *thread != own);
        if ticket < self.newest_ticket {
            self.partway
                .push((own, READER.get(), ticket + 1..=self.newest_ticket));
        }
    }

    fn is_ahead_of_this_thread(&self, ticket: u64) -> bool {
        let own = (thread::current().id(), READER.get());
        (self.partway.iter())
            .any(|(thread, reader, ahead)| (*thread, *reader) == own && ahead.contains(&ticket))
    }
}

/// Tells the client what has become of a [`QueuedOutcome`].
pub(crate) struct Receipt(Arc<Reads>);

impl Receipt {
    pub fn was_read(&self) -> bool {
        self.0.was_read.load(SeqCst)
    }

    /// Whether it was read, and this thread's latest reader is not still on its way to it.
    pub fn is_passed(&self) -> bool {
        self.was_read() && !self.0.queue.lock().is_ahead_of_this_thread(self.0.ticket)
    }

    pub fn is_dropped(&self) -> bool {
        Arc::strong_count(&self.0) == 1
    }
}

#[derive(Clone, Default)]
pub(crate) struct OutcomeQueue(Arc<Mutex<Readers>>);

impl OutcomeQueue {
    fn lock(&self) -> MutexGuard<'_, Readers> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn push(&self, finished: Finished) -> (QueuedOutcome, Receipt) {
        self.lock().newest_ticket = finished.ticket.0;
        let reads = Arc::new(Reads {
            ticket: finished.ticket.0,
            was_read: AtomicBool::new(false),
            queue: self.clone(),
        });
        let receipt = Receipt(reads.clone());
        (QueuedOutcome { finished, reads }, receipt)
    }
}
