//! Holds world time against true time, which no node can see.

use std::time::Duration;

use worldkeep_schema::Timestamp;

use super::{Verdict, check};

/// A good clock's skew, and what a slow answer can add to its reading.
const ERROR_MAX: Duration = Duration::from_millis(400);

/// Follows what one voter's writer knows of the time.
#[derive(Default)]
pub(crate) struct TimeCheck {
    /// Until two good clocks have been read, it cannot know how long the world was down.
    knows_time: bool,
}

impl TimeCheck {
    pub fn vouched_for(&mut self, earliest: Timestamp, true_time: Timestamp) {
        self.knows_time |= true_time.since(earliest) <= ERROR_MAX / 2;
    }

    /// Holds as long as only one machine's clock has ever been wrong.
    pub fn proposed(&self, world_time: Timestamp, true_time: Timestamp) -> Verdict {
        let (ahead, behind) = (world_time.since(true_time), true_time.since(world_time));
        check!(Time, ahead <= ERROR_MAX, "world time is {ahead:?} ahead");
        check!(
            Time,
            behind <= ERROR_MAX || !self.knows_time,
            "world time is {behind:?} behind"
        );
        Ok(())
    }
}
