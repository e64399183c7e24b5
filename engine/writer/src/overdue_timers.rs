//! The one-shot timers that have waited for over a second since they were due. No call runs before them.
//!
//! All waiting counts, in however many pieces, but for the time in which the writer [worked](crate::time_account).
//! Under mere load, timers and calls keep [their shares](crate::shares). A timer that is set for a time
//! that has long passed counts as due when it was set.
//!
//! Repeating timers are left out, since those that are too much for the disks are always overdue. So
//! are one-shot timers that keep setting more, once they have shown that they will not end, and those that
//! have had their turn and [wait for another](crate::timer_rests).

use crate::timer_cursor::TimerCursor;
use crate::timer_rests::TimerRests;
use std::collections::BTreeMap;
use worldkeep_schema::Timestamp;
use worldkeep_state::{Tick, Timer, World};

/// Calls wait for overdue timers, for those that they set, and so on, this many times in a row.
const GENERATIONS_MAX: u32 = 3;

#[derive(Default)]
pub(crate) struct OverdueTimers {
    cursor: TimerCursor,
    /// The latest due time whose timers are overdue.
    until: Option<Timestamp>,
    /// Since when there have been timers behind the cursor. They all count as due then.
    behind_since: Option<Timestamp>,
    /// For the timers that overdue ones have set, by id: how many overdue ones in a row led to each.
    generations: BTreeMap<u64, u32>,
}

/// The timers that an overdue one is about to set.
pub(crate) struct Successors {
    first_id: u64,
    generation: u32,
}

impl OverdueTimers {
    #[inline]
    pub(crate) fn advance(&mut self, world: &World, until: Timestamp) {
        self.until = self.until.max(Some(until));
        if !self.generations.is_empty() && world.next_timer_due().is_none_or(|due| due > until) {
            self.generations.clear();
        } else if self.generations.len() > 2 * world.timer_count() {
            self.generations.retain(|&id, _| world.timer(id).is_some());
        }
    }

    /// For a one-shot timer.
    #[inline]
    pub(crate) fn note_set(&mut self, tick: Tick, world: &World, now: Timestamp) {
        if self.cursor.note_set(tick, world) {
            self.behind_since.get_or_insert(now);
        }
    }

    /// Comes before a timer fires. If it is overdue, [`OverdueTimers::add_successors`] must follow.
    #[inline]
    pub(crate) fn before_firing(&mut self, timer: &Timer, world: &World) -> Option<Successors> {
        let generation = self.generations.remove(&timer.id).unwrap_or(0);
        (Some(timer.due) <= self.until).then(|| Successors {
            first_id: world.last_timer_id() + 1,
            generation: GENERATIONS_MAX.min(generation + 1),
        })
    }

    pub(crate) fn add_successors(&mut self, successors: Successors, world: &World) {
        let ids = successors.first_id..=world.last_timer_id();
        for timer in ids.filter_map(|id| world.timer(id)) {
            self.generations.insert(timer.id, successors.generation);
            // It would have been set in time, had this one not been kept waiting.
            if timer.repeat.is_none()
                && Some(timer.due) <= self.until
                && successors.generation < GENERATIONS_MAX
            {
                self.behind_since = self.until;
            }
        }
    }

    /// The next that calls wait for.
    #[inline]
    pub(crate) fn first(&mut self, world: &World, rests: &TimerRests) -> Option<Tick> {
        let until = self.until?;
        let is_left_out = |tick: Tick| {
            self.generations.get(&tick.id) >= Some(&GENERATIONS_MAX) || rests.includes(tick)
        };
        let behind = self.cursor.first_behind(world, is_left_out);
        self.behind_since = behind.and(self.behind_since);
        let skips = |tick, repeats| repeats || is_left_out(tick);
        match self.cursor.first_ahead(world, until, skips) {
            Some(ahead) if ahead.due <= until => behind.or(Some(ahead)),
            _ => {
                self.cursor.pass(Tick::last_at(until));
                behind.filter(|_| self.behind_since <= self.until)
            }
        }
    }
}
