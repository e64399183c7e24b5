//! One connection's query changes, one-off queries and look-ups.
//!
//! It has one under way at a time. Committed state decides when that one's turn comes.

use crate::messages::Read;
use std::collections::VecDeque;
use worldkeep_protocol::{CloseReason, UNANSWERED_BYTES_MAX, UNANSWERED_MAX};

#[derive(Default)]
pub(super) struct Reads {
    waiting: VecDeque<Waiting>,
    /// As they were sent, which is what a client can keep count of.
    waiting_bytes: usize,
    /// The memory that they take, the one under way included.
    held_bytes: usize,
    /// Its part of `held_bytes`.
    under_way: Option<usize>,
    /// Whether that one sets queries, and whether later requests wait for it.
    sets_queries: bool,
    is_awaited: bool,
    pub has_new_answer: bool,
}

struct Waiting {
    read: Read,
    bytes: usize,
    held: usize,
    is_awaited: bool,
}

impl Reads {
    pub fn push(
        &mut self,
        read: Read,
        bytes: usize,
        held: usize,
        is_awaited: bool,
    ) -> Result<(), CloseReason> {
        let read = match read {
            Read::Change(change) if !is_awaited => Read::OvertakenChange(change),
            other => other,
        };
        self.waiting.push_back(Waiting {
            read,
            bytes,
            held,
            is_awaited,
        });
        self.held_bytes += held;
        self.waiting_bytes += bytes;
        if self.waiting.len() > UNANSWERED_MAX || self.waiting_bytes > UNANSWERED_BYTES_MAX {
            return Err(CloseReason::OverLimit(format!(
                "at most {UNANSWERED_MAX} queries and look-ups, of {UNANSWERED_BYTES_MAX} bytes in all, may wait"
            )));
        }
        Ok(())
    }

    pub fn held_bytes(&self) -> usize {
        self.held_bytes
    }

    /// The next read, if it may start.
    pub fn start(&mut self) -> Option<Read> {
        if self.under_way.is_some() {
            return None;
        }
        let Waiting {
            read,
            bytes,
            held,
            is_awaited,
        } = self.waiting.pop_front()?;
        self.waiting_bytes -= bytes;
        if self.waiting.is_empty() {
            self.waiting = VecDeque::new();
        }
        self.sets_queries = sets_queries(&read);
        (self.under_way, self.is_awaited) = (Some(held), is_awaited);
        Some(read)
    }

    /// Has later requests wait for all its changes so far. Returns whether one more is awaited for that.
    pub fn await_all_changes(&mut self) -> bool {
        let last = self.waiting.iter_mut().rfind(|it| sets_queries(&it.read));
        let under_way = self
            .under_way
            .filter(|_| self.sets_queries)
            .map(|_| &mut self.is_awaited);
        (last.map(|it| &mut it.is_awaited).or(under_way))
            .is_some_and(|it| !std::mem::replace(it, true))
    }

    /// Returns whether it held up calls.
    pub fn finish(&mut self) -> bool {
        self.held_bytes -= self.under_way.take().unwrap_or(0);
        self.has_new_answer = true;
        std::mem::take(&mut self.is_awaited)
    }
}

fn sets_queries(read: &Read) -> bool {
    matches!(read, Read::Change(it) | Read::OvertakenChange(it) if !it.set.is_empty())
}
