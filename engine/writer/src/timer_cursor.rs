//! A place in the world's order of timers, so that no search passes the same timer twice.
//!
//! The timers stay in the world, however many they are. Only those that are set to a time behind the
//! cursor are listed.

use std::collections::BTreeSet;
use worldkeep_schema::Timestamp;
use worldkeep_state::{Tick, World};

#[derive(Default)]
pub(crate) struct TimerCursor {
    passed: Option<Tick>,
    /// Among ticks that have gone since.
    behind: BTreeSet<Tick>,
}

impl TimerCursor {
    /// Takes each tick that [the world has reported](World::watch_ticks). Returns whether it lists it.
    #[inline]
    pub(crate) fn note_set(&mut self, tick: Tick, world: &World) -> bool {
        let is_behind = Some(tick) <= self.passed;
        if is_behind {
            if self.behind.len() > 2 * world.timer_count() {
                self.behind.retain(|&it| world.awaits(it));
            }
            self.behind.insert(tick);
        }
        is_behind
    }

    /// Leaves behind those that it `skips`.
    #[inline]
    pub(crate) fn first_behind(
        &mut self,
        world: &World,
        skips: impl Fn(Tick) -> bool,
    ) -> Option<Tick> {
        while let Some(&tick) = self.behind.first() {
            if world.awaits(tick) && !skips(tick) {
                return Some(tick);
            }
            self.behind.pop_first();
        }
        None
    }

    /// Passes the ticks that are due by `until` and that it `skips`, which is told whether they repeat.
    #[inline]
    pub(crate) fn first_ahead(
        &mut self,
        world: &World,
        until: Timestamp,
        skips: impl Fn(Tick, bool) -> bool,
    ) -> Option<Tick> {
        for (tick, repeats) in world.ticks_after(self.passed) {
            if tick.due > until || !skips(tick, repeats) {
                return Some(tick);
            }
            self.passed = Some(tick);
        }
        None
    }

    /// All that it has not left behind, in order. Some may have gone.
    pub(crate) fn rest<'a>(&'a self, world: &'a World) -> impl Iterator<Item = Tick> + 'a {
        let ahead = world.ticks_after(self.passed).map(|(tick, _)| tick);
        self.behind.iter().copied().chain(ahead)
    }

    /// Moves on to this tick, and leaves behind none but that.
    pub(crate) fn leave_behind(&mut self, tick: Tick, world: &World) {
        let ahead = world.ticks_after(self.passed).map(|(tick, _)| tick);
        self.behind.extend(ahead.take_while(|&it| it < tick));
        self.behind.remove(&tick);
        self.pass(tick);
    }

    /// Leaves behind all that lie ahead, up to this tick.
    #[inline]
    pub(crate) fn pass(&mut self, tick: Tick) {
        self.passed = self.passed.max(Some(tick));
    }

    pub(crate) fn has_passed(&self, tick: Tick) -> bool {
        Some(tick) <= self.passed
    }

    pub(crate) fn has_left_behind(&self, tick: Tick) -> bool {
        self.has_passed(tick) && !self.behind.contains(&tick)
    }
}
