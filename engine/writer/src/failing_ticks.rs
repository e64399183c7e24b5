//! How long a repeating timer pauses after a failed tick.
//!
//! A failure may hold all players until its deadline, so a timer that keeps failing must slow down.
//! But one that fails now and then loses only those ticks.

use std::collections::BTreeMap;
use std::time::Duration;
use worldkeep_logic::limits;
use worldkeep_state::{Tick, World};

/// After the first, second and further failures in a row.
const PAUSES_MILLIS: [u32; 5] = [0, 10, 50, 250, 1000];
/// A missed deadline that is longer than the usual one makes the pauses longer, up to so many times.
const STRETCH_MAX: u32 = 10;
const KEPT_MIN: usize = 64;

/// By the tick that follows them, so a tick that succeeds need not look here.
#[derive(Default)]
pub(crate) struct FailingTicks {
    failures_before: BTreeMap<Tick, usize>,
    tidy_at: usize,
}

impl FailingTicks {
    /// Counts the failure of `tick`, which held the writer for `held`. `go_on` gets the time from that
    /// tick's start until the pause's end, and returns the next tick.
    pub(crate) fn fail(
        &mut self,
        (tick, held): (Tick, Duration),
        world: &World,
        go_on: impl FnOnce(Duration) -> Option<Tick>,
    ) -> Option<Tick> {
        let earlier = self.failures_before.remove(&tick).unwrap_or(0);
        if self.failures_before.len() >= self.tidy_at {
            (self.failures_before).retain(|&tick, _| {
                world.awaits(tick)
                    || world
                        .run(tick.id)
                        .is_some_and(|run| run.timer.due == tick.due)
            });
            self.tidy_at = KEPT_MIN.max(2 * self.failures_before.len());
        }
        let stretch = (held.div_duration_f32(limits::CALL.time) as u32).clamp(1, STRETCH_MAX);
        let millis = PAUSES_MILLIS[earlier.min(PAUSES_MILLIS.len() - 1)] * stretch;
        let next = go_on(held + Duration::from_millis(millis.into()))?;
        self.failures_before.insert(next, earlier + 1);
        Some(next)
    }
}
