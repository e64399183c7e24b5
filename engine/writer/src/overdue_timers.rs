//! The one-shot timers that have waited for over a second since they were due. No call runs before them.
//!
//! All waiting counts, in however many pieces, but for the time in which the writer ran other work.
//! Under mere load, timers and calls keep [their shares](crate::shares).
//!
//! Repeating timers are left out, since those that are too much for the disks are always overdue. So
//! are one-shot timers that keep setting more, once they have shown that they will not end.

use std::collections::VecDeque;
use std::time::Duration;
use worldkeep_schema::Timestamp;
use worldkeep_state::{Tick, Timer, World};

const OVERDUE: Duration = Duration::from_secs(1);
const MARK_PERIOD: Duration = Duration::from_millis(10);
/// Calls wait for overdue timers, for those that they set, and so on, this many times in a row.
const GENERATIONS_MAX: u32 = 3;

#[derive(Default)]
pub(crate) struct OverdueTimers {
    /// Soonest first, among some that have fired or been cancelled since.
    ticks: VecDeque<Tick>,
    /// No look passes a timer twice. One that is set to an earlier time has not been kept waiting.
    listed_until: Option<Timestamp>,
    /// How long the writer has worked since the last look.
    worked: Duration,
    /// World times, each with all the waiting up to then. The last is that of the last look.
    marks: VecDeque<(Timestamp, Duration)>,
    /// Since there was last no overdue timer.
    generations: u32,
    /// The last id of the latest generation.
    last_id: u64,
}

impl OverdueTimers {
    #[inline]
    pub(crate) fn note_work(&mut self, took: Duration) {
        self.worked += took;
    }

    /// The latest due time whose timers are overdue.
    #[inline]
    fn overdue_until(&mut self, now: Timestamp) -> Timestamp {
        let marks = &mut self.marks;
        // No timer of this term could fire before its first look.
        if marks.is_empty() {
            marks.push_back((now - OVERDUE, Duration::ZERO));
        }
        let (last, mut waited) = marks[marks.len() - 1];
        if marks.len() > 1 && waited - marks[marks.len() - 2].1 < MARK_PERIOD {
            marks.pop_back();
        }
        waited += now
            .since(last)
            .saturating_sub(std::mem::take(&mut self.worked));
        marks.push_back((now, waited));
        while waited - marks[1].1 >= OVERDUE {
            marks.pop_front();
        }
        marks[1].0 - (OVERDUE - (waited - marks[1].1))
    }

    #[inline]
    pub(crate) fn list(&mut self, world: &World, now: Timestamp) {
        let (known, until) = (self.ticks.len(), self.overdue_until(now));
        if self.listed_until < Some(until) {
            let after = self.listed_until.replace(until);
            self.ticks.extend(world.one_shot_ticks(after, until));
        }
        if self.ticks.range(known..).any(|tick| tick.id > self.last_id) {
            self.generations = self.generations.saturating_add(1);
            self.last_id = world.last_timer_id();
        }
        self.drop_fired(world);
        if self.ticks.is_empty() {
            (self.generations, self.last_id) = (0, 0);
            self.ticks.shrink_to_fit();
        }
    }

    #[inline]
    pub(crate) fn hold_calls(&mut self, world: &World) -> bool {
        self.drop_fired(world);
        !self.ticks.is_empty() && self.generations <= GENERATIONS_MAX
    }

    /// The next that calls wait for. The caller must fire it.
    pub(crate) fn next(&mut self, world: &World) -> Option<Timer> {
        let tick = self.hold_calls(world).then(|| self.ticks.pop_front())??;
        world.timer(tick.id)
    }

    #[inline]
    fn drop_fired(&mut self, world: &World) {
        while (self.ticks.pop_front_if(|tick| !world.awaits(*tick))).is_some() {}
    }
}
