//! Tells the heaviest callers from the others without putting any in order.

use worldkeep_schema::Moment;

const SAMPLE: usize = 64;

/// The [ranks](crate::lines::Lines::rank) of the latest calls.
pub(super) struct Ranks {
    latest: [Moment; SAMPLE],
    next: usize,
}

impl Default for Ranks {
    fn default() -> Self {
        Ranks {
            // Until it is known who calls, nobody counts as heavy.
            latest: [Moment(u64::MAX); SAMPLE],
            next: 0,
        }
    }
}

impl Ranks {
    /// Notes a call's rank, and returns the share of the latest calls that had a worse one.
    #[inline]
    pub(super) fn share_behind(&mut self, rank: Moment) -> f32 {
        let behind = self.latest.iter().filter(|&&other| other > rank).count();
        self.latest[self.next] = rank;
        self.next = (self.next + 1) % SAMPLE;
        behind as f32 / SAMPLE as f32
    }
}
