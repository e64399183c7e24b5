//! How long a client has waited for its cache.
//!
//! A limit on work that passes hidden rows must tell a client no more than its own clock does. So it holds only
//! once the client has waited, and has a margin that no client knows.

use foldhash::quality::FixedState;
use std::hash::BuildHasher;
use std::time::Duration;
use worldkeep_schema::Moment;

/// The margin is up to one part in this many of the limit.
const LIMIT_PER_MARGIN: usize = 4;

#[derive(Clone, Copy, Default)]
pub(super) struct Wait {
    pub time: Duration,
    /// Decides the margin.
    noise: Option<usize>,
}

impl Wait {
    pub fn note(&mut self, now: Moment, waited: Duration) {
        // No client knows the node's clock to the microsecond.
        (self.noise).get_or_insert_with(|| FixedState::default().hash_one(now.0) as usize);
        self.time = waited;
    }

    pub fn with_margin(&self, work: usize) -> usize {
        work + self.noise.unwrap_or(0) % (work / LIMIT_PER_MARGIN + 1)
    }
}
