//! Tells the heaviest callers from the others without putting any in order.

use worldkeep_schema::Moment;

const SAMPLE: usize = 64;

/// The [ranks](crate::sender_queues::SenderQueues::rank) of the latest calls.
pub(super) struct Ranks {
    /// Every x86-64 can compare several floats at once, but not integers of this width.
    latest: [f64; SAMPLE],
    next: usize,
}

impl Default for Ranks {
    fn default() -> Self {
        Ranks {
            // Until it is known who calls, nobody counts as heavy.
            latest: [f64::INFINITY; SAMPLE],
            next: 0,
        }
    }
}

impl Ranks {
    /// Notes a call's rank, and returns the share of the latest calls that had a worse one.
    #[inline]
    pub(super) fn share_behind(&mut self, rank: Moment) -> f32 {
        let rank = rank.0 as f64;
        let behind = self.latest.iter().filter(|&&other| other > rank).count();
        self.latest[self.next] = rank;
        self.next = (self.next + 1) % SAMPLE;
        behind as f32 / SAMPLE as f32
    }
}
