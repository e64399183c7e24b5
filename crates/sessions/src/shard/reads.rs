//! One connection's query changes, one-off queries and look-ups.
//!
//! It has one under way at a time. Committed state decides when that one's turn comes.

use crate::messages::Read;
use std::collections::VecDeque;
use worldkeep_protocol::CloseReason;

const WAITING_MAX: usize = 1024;
const WAITING_BYTES_MAX: usize = 1 << 20;

#[derive(Default)]
pub(super) struct Reads {
    waiting: VecDeque<(Read, usize)>,
    waiting_bytes: usize,
    under_way: bool,
}

impl Reads {
    pub fn push(&mut self, read: Read, bytes: usize) -> Result<(), CloseReason> {
        self.waiting.push_back((read, bytes));
        self.waiting_bytes += bytes;
        if self.waiting.len() > WAITING_MAX || self.waiting_bytes > WAITING_BYTES_MAX {
            return Err(CloseReason::OverLimit(format!(
                "at most {WAITING_MAX} queries and look-ups, of {WAITING_BYTES_MAX} bytes in all, may wait"
            )));
        }
        Ok(())
    }

    pub fn waiting_bytes(&self) -> usize {
        self.waiting_bytes
    }

    /// The next read, if it may start.
    pub fn start(&mut self) -> Option<Read> {
        if self.under_way {
            return None;
        }
        let (read, bytes) = self.waiting.pop_front()?;
        self.waiting_bytes -= bytes;
        self.under_way = true;
        Some(read)
    }

    pub fn finish(&mut self) {
        self.under_way = false;
    }
}
