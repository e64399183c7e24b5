//! The one-shot timers that have waited for over a second since they were due. No call runs before them.
//!
//! All waiting counts, in however many pieces, but for the time in which the writer ran other work.
//! Under mere load, timers and calls keep [their shares](crate::shares).
//!
//! Repeating timers are left out, since those that are too much for the disks are always overdue. So
//! are one-shot timers that keep setting more, once they have shown that they will not end, and those that
//! have had their turn and were put off for want of memory.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;
use worldkeep_schema::Timestamp;
use worldkeep_state::{Tick, Timer, World};

const OVERDUE: Duration = Duration::from_secs(1);
const MARK_PERIOD: Duration = Duration::from_millis(10);
/// Calls wait for overdue timers, for those that they set, and so on, this many times in a row.
const GENERATIONS_MAX: u32 = 3;

#[derive(Default)]
pub(crate) struct OverdueTimers {
    /// Among some that have fired or been cancelled since.
    ticks: BTreeSet<Tick>,
    /// No look passes a timer twice. One that a call sets to an earlier time has not been kept waiting.
    listed_until: Option<Timestamp>,
    /// How long the writer has worked since the last look.
    worked: Duration,
    /// World times, each with all the waiting up to then. The last is that of the last look.
    marks: VecDeque<(Timestamp, Duration)>,
    /// For the timers that overdue ones have set, by id: how many overdue ones in a row led to each.
    generations: BTreeMap<u64, u32>,
}

/// The timers that an overdue one is about to set.
pub(crate) struct Successors {
    own_id: u64,
    first_id: u64,
    generation: u32,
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
        let until = self.overdue_until(now);
        if self.listed_until < Some(until) {
            let found = world.one_shot_ticks(self.listed_until.replace(until), until);
            let counts = |tick: &Tick| self.generations.get(&tick.id) < Some(&GENERATIONS_MAX);
            self.ticks.extend(found.filter(counts));
        }
        if !self.generations.is_empty() && world.next_timer_due().is_none_or(|due| due > until) {
            self.generations.clear();
        } else if self.generations.len() > 2 * world.timer_count() {
            self.generations.retain(|&id, _| world.timer(id).is_some());
        }
    }

    /// Comes before a timer fires. If it is overdue, [`OverdueTimers::add_successors`] must follow.
    #[inline]
    pub(crate) fn before_firing(&mut self, timer: &Timer, world: &World) -> Option<Successors> {
        let generation = self.generations.remove(&timer.id).unwrap_or(0);
        (Some(timer.due) <= self.listed_until).then(|| Successors {
            own_id: timer.id,
            first_id: world.last_timer_id() + 1,
            generation: GENERATIONS_MAX.min(generation + 1),
        })
    }

    pub(crate) fn add_successors(&mut self, successors: Successors, world: &World) {
        if (world.timer(successors.own_id)).is_some_and(|it| it.repeat.is_none()) {
            self.generations.insert(successors.own_id, GENERATIONS_MAX);
        }
        let ids = successors.first_id..=world.last_timer_id();
        for Timer {
            id, due, repeat, ..
        } in ids.filter_map(|id| world.timer(id))
        {
            self.generations.insert(id, successors.generation);
            if repeat.is_none()
                && Some(due) <= self.listed_until
                && successors.generation < GENERATIONS_MAX
            {
                self.ticks.insert(Tick { due, id });
            }
        }
    }

    #[inline]
    pub(crate) fn hold_calls(&mut self, world: &World) -> bool {
        while self.ticks.first().is_some_and(|&tick| !world.awaits(tick)) {
            self.ticks.pop_first();
        }
        !self.ticks.is_empty()
    }

    /// The next that calls wait for. The caller must fire it.
    pub(crate) fn next(&mut self, world: &World) -> Option<Timer> {
        let tick = self.hold_calls(world).then(|| self.ticks.pop_first())??;
        world.timer(tick.id)
    }
}
