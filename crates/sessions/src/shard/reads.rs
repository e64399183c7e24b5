//! One connection's query changes, one-off queries and look-ups.
//!
//! They share one thread with everyone's live traffic. So each connection has one under way at a
//! time, and a player's may take only a share of the time once a first allowance is used up.

use crate::messages::Read;
use std::collections::VecDeque;
use std::time::Duration;
use worldkeep_protocol::CloseReason;
use worldkeep_schema::Moment;

const WAITING_MAX: usize = 1024;
const WAITING_BYTES_MAX: usize = 1 << 20;
/// A player's reads may take one part in this many of the views' time.
const TIME_SHARE: u32 = 20;
/// How far ahead of that share they may run, in time that has to pass to earn it.
const ALLOWANCE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Reads {
    waiting: VecDeque<(Read, usize)>,
    waiting_bytes: usize,
    under_way: bool,
    paid_until: Moment,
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
    pub fn start(&mut self, now: Moment, admin: bool) -> Option<Read> {
        if self.under_way || (!admin && self.paid_until > now + ALLOWANCE) {
            return None;
        }
        let (read, bytes) = self.waiting.pop_front()?;
        self.waiting_bytes -= bytes;
        self.under_way = true;
        Some(read)
    }

    pub fn finish(&mut self, now: Moment, cost: Duration) {
        self.under_way = false;
        self.paid_until = self.paid_until.max(now) + cost * TIME_SHARE;
    }
}
