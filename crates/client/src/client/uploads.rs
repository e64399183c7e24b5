//! How much longer a node may be silent because the client's own requests fill a narrow uplink.
//!
//! TCP's acknowledgements wait behind them, so the node's machine soon sends nothing more. What it
//! sends first still arrives, so only the requests that left before it was last heard can be the cause.

use std::collections::VecDeque;
use std::time::Duration;
use worldkeep_schema::Moment;

/// Taken for any uplink until answers show more.
const BYTES_PER_SECOND_MIN: f64 = 4000.0;
/// The usual patience covers this much. It is also added to each measurement, since a narrow link
/// may let a first burst through at once.
const MARGIN: Duration = Duration::from_secs(1);
/// The node may have stopped instead, and its players are logged out after a grace period of 10 s.
const LONGEST: Duration = Duration::from_millis(4500);

struct Upload {
    sequence: u64,
    bytes: usize,
    sent_at: Moment,
}

/// The requests of one connection that have no outcome yet.
#[derive(Default)]
pub(super) struct Uploads {
    waiting: VecDeque<Upload>,
    /// Since when some request has been waiting, and the bytes that have been answered since.
    busy_since: Moment,
    answered_bytes: usize,
    bytes_per_second: f64,
}

impl Uploads {
    pub fn sent(&mut self, now: Moment, sequence: u64, bytes: usize) {
        if self.waiting.is_empty() {
            (self.busy_since, self.answered_bytes) = (now, 0);
        }
        self.waiting.push_back(Upload {
            sequence,
            bytes,
            sent_at: now,
        });
    }

    pub fn answered(&mut self, now: Moment, sequence: u64) {
        if let Some(upload) = self.waiting.pop_front_if(|it| it.sequence == sequence) {
            self.answered_bytes = self.answered_bytes.saturating_add(upload.bytes);
            let seconds = (now.since(self.busy_since) + MARGIN).as_secs_f64();
            self.bytes_per_second =
                (self.answered_bytes as f64 / seconds).max(self.bytes_per_second);
        }
    }

    pub fn patience(&self, heard_at: Moment) -> Duration {
        let earlier = self.waiting.iter().take_while(|it| it.sent_at < heard_at);
        let bytes: usize = earlier.map(|it| it.bytes).sum();
        let seconds = bytes as f64 / self.bytes_per_second.max(BYTES_PER_SECOND_MIN);
        (Duration::from_secs_f64(seconds).saturating_sub(MARGIN)).min(LONGEST)
    }
}
