//! Holds world time against true time, which no node can see.

use std::time::Duration;

use worldkeep_schema::Timestamp;

use super::{Verdict, check};

/// A good clock's skew, and what a slow answer can add to its reading.
const ERROR_MAX: Duration = Duration::from_millis(400);
/// What one jump of a monotonic clock can add: as much as a reading lasts, and the writer's step.
const JUMP_ERROR_MAX: Duration = Duration::from_secs(3);

/// Follows what one voter's writer knows of the time.
#[derive(Default)]
pub(crate) struct TimeCheck {
    /// When it was last told of two good clocks. Before that it cannot know how long it was down.
    vouched_at: Option<Timestamp>,
    /// Nor how long it was paused, if one of the two clocks that it can read is wrong.
    pub was_paused: bool,
    /// When the writer ran a migration that it has yet to commit. The record will have that time.
    pub migrated_at: Option<Timestamp>,
}

impl TimeCheck {
    pub fn vouched_for(&mut self, earliest: Timestamp, true_time: Timestamp) {
        if true_time.since(earliest) <= ERROR_MAX / 2 {
            self.vouched_at = Some(true_time);
        }
    }

    /// Holds as long as only one machine's wall clock has ever been wrong.
    pub fn proposed(
        &self,
        world_time: Timestamp,
        true_time: Timestamp,
        jumps: u32,
        has_wrong_clock: bool,
    ) -> Verdict {
        let ran_at = self.migrated_at.unwrap_or(true_time);
        let (ahead, behind) = (world_time.since(true_time), ran_at.since(world_time));
        check!(
            Time,
            ahead <= ERROR_MAX + JUMP_ERROR_MAX * jumps,
            "world time is {ahead:?} ahead"
        );
        let may_be_misled = self.was_paused && has_wrong_clock;
        let knows_time = (self.vouched_at)
            .is_some_and(|at| !may_be_misled || true_time.since(at) < Duration::from_secs(1));
        check!(
            Time,
            behind <= ERROR_MAX || !knows_time,
            "world time is {behind:?} behind"
        );
        Ok(())
    }
}
