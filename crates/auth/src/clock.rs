//! The time by which tokens are judged and dated.

use std::sync::{Arc, Mutex};
use std::time::Instant;

use worldkeep_schema::Timestamp;

/// The machine's wall clock, until it is [set](TokenClock::set). Its clones share their time.
#[derive(Clone, Default)]
pub struct TokenClock(Arc<Mutex<Option<(Instant, Timestamp)>>>);

impl TokenClock {
    /// It goes on from `time` by the monotonic clock, so a jump of the wall clock does not move it.
    pub fn set(&self, time: Timestamp) {
        *self.0.lock().expect("a panic ends the process") = Some((Instant::now(), time));
    }

    /// Since 1970, as tokens count.
    pub(crate) fn seconds(&self) -> u64 {
        let setting = *self.0.lock().expect("a panic ends the process");
        setting.map_or_else(jsonwebtoken::get_current_timestamp, |(at, time)| {
            (time + at.elapsed()).since(Timestamp(0)).as_secs()
        })
    }
}
