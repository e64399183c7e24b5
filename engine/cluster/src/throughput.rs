//! How much a receiver has taken lately, which says how much may be on its way to it.
//!
//! A sender that stays no further ahead than what was taken in the last `span` keeps a queue of at
//! most that span before a receiver of any speed. While no queue forms, the amount grows with each
//! round trip, provided that the span is the longer of the two.

use std::collections::VecDeque;
use std::time::Duration;

use worldkeep_schema::Moment;

#[derive(Default)]
pub(crate) struct Throughput {
    taken: VecDeque<(Moment, u64)>,
    sum: u64,
}

impl Throughput {
    pub fn add(&mut self, now: Moment, bytes: u64) {
        if bytes > 0 {
            self.taken.push_back((now, bytes));
            self.sum += bytes;
        }
    }

    /// The bytes taken in the last `span`. Earlier ones are forgotten.
    pub fn within(&mut self, now: Moment, span: Duration) -> u64 {
        while let Some((_, bytes)) = self.taken.pop_front_if(|(at, _)| now.since(*at) > span) {
            self.sum -= bytes;
        }
        self.sum
    }
}
