//! Keeps a timer that owes very many ticks from committing without a pause for as long as it owes any,
//! which can be days. Every slower player and edge would stay behind meanwhile.
//!
//! But players' calls pass the ticks that are owed, so those must not take longer than they have to.
//! The timers therefore sprint first, which is enough after all but the longest outages.

use std::time::Duration;
use worldkeep_schema::Timestamp;
use worldkeep_state::Timer;

/// A timer that is no further behind is never slowed.
const UNPACED_TIME_MAX: Duration = Duration::from_secs(120);
const SPRINT: Duration = Duration::from_secs(2);
const SPRINT_PERIOD: Duration = Duration::from_secs(60);
/// Between sprints, it rests once for each such stretch of missed time, or before each tick if those
/// are further apart.
const MISSED_STRETCH: Duration = Duration::from_millis(160);
const REST: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(crate) struct CatchUpPace {
    /// One for all timers, since players and edges get the commits of all.
    sprint_began: Option<Timestamp>,
}

impl CatchUpPace {
    /// Until when this timer must rest before its next tick.
    pub(crate) fn rest_before(&mut self, timer: &Timer, now: Timestamp) -> Option<Timestamp> {
        let is_far_behind = timer.catches_up() && now.since(timer.due) > UNPACED_TIME_MAX;
        let period = timer.repeat.filter(|_| is_far_behind)?.period;
        self.sprint_began
            .take_if(|it| now.since(*it) >= SPRINT_PERIOD);
        let is_sprinting = now.since(*self.sprint_began.get_or_insert(now)) < SPRINT;
        let into_stretch = timer.due.0.rem_euclid(MISSED_STRETCH.as_micros() as i64);
        (!is_sprinting && Duration::from_micros(into_stretch as u64) < period).then(|| now + REST)
    }
}
