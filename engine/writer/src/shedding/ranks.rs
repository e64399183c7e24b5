//! Tells the heaviest callers from the others without putting any in order.

use worldkeep_schema::Moment;

const SAMPLE: usize = 64;

/// The [ranks](crate::sender_queues::SenderQueues::rank) of the latest calls.
pub(super) struct Ranks {
    latest: [Moment; SAMPLE],
    next: usize,
    /// The best rank that counts as heavy, going by the last full sample.
    heavy_from: Moment,
}

impl Default for Ranks {
    fn default() -> Self {
        Ranks {
            latest: [Moment(0); SAMPLE],
            next: 0,
            // Until it is known who calls, nobody counts as heavy.
            heavy_from: Moment(u64::MAX),
        }
    }
}

impl Ranks {
    /// Notes a call's rank, and returns whether less than this share of the latest calls had a worse one.
    #[inline]
    pub(super) fn is_heavy(&mut self, rank: Moment, share: f32) -> bool {
        self.latest[self.next] = rank;
        self.next = (self.next + 1) % SAMPLE;
        if self.next == 0 {
            let lighter = SAMPLE.saturating_sub((share * SAMPLE as f32).ceil() as usize);
            self.heavy_from = *self.latest.select_nth_unstable(lighter).1;
        }
        share > 1.0 || rank >= self.heavy_from
    }
}
