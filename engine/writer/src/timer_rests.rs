//! Lets a timer that catches up rest without moving it, since its due time is the only record of
//! the ticks that it owes.
//!
//! Only the primary knows of a rest, so its successor tries the timer at once. Resting timers come
//! first in the world's order and may be very many. So while there are any, the other timers that
//! are due are listed here, and no look for the next one has to pass them.

use crate::catch_up_pace::CatchUpPace;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;
use worldkeep_schema::Timestamp;
use worldkeep_state::{Tick, World};

#[derive(Default)]
pub(crate) struct TimerRests {
    /// When each rest ends.
    ends: BTreeMap<Tick, Timestamp>,
    /// The same, in the order in which they end.
    queue: BTreeSet<(Timestamp, Tick)>,
    /// Every other timer that is due by `listed_until`, among ticks that have gone since.
    others: BTreeSet<Tick>,
    listed_until: Option<Timestamp>,
    /// How much time the others may take before a timer that has rested goes again.
    pub(crate) owed_to_others: Duration,
    pub(crate) pace: CatchUpPace,
}

impl TimerRests {
    /// It shortens no rest that has begun.
    pub(crate) fn begin(&mut self, tick: Tick, end: Timestamp) {
        let end = self.ends.get(&tick).map_or(end, |&begun| begun.max(end));
        self.ends.insert(tick, end);
        self.queue.insert((end, tick));
    }

    pub(crate) fn holds_back(&self, tick: Tick, now: Timestamp) -> bool {
        self.ends.get(&tick).is_some_and(|&end| now < end)
    }

    /// The first rest's end, and its timer's id. It lasts until that timer has fired.
    pub(crate) fn first(&mut self, world: &World) -> Option<(Timestamp, u64)> {
        while let Some(&(end, tick)) = self.queue.first() {
            if self.ends.get(&tick) == Some(&end) {
                if world.awaits(tick) {
                    return Some((end, tick.id));
                }
                self.ends.remove(&tick);
            }
            self.queue.pop_first();
        }
        None
    }

    /// The soonest tick of the timers that do not rest. One that is not due yet may be of any timer.
    pub(crate) fn first_other(&mut self, world: &mut World, now: Timestamp) -> Option<Tick> {
        self.list_others(world, now);
        while let Some(&tick) = self.others.first() {
            if is_other(&self.ends, world, tick) {
                return Some(tick);
            }
            self.others.pop_first();
        }
        world.ticks_after(self.listed_until).next()
    }

    /// The ids of the timers that are due and do not rest, soonest first.
    pub(crate) fn others_due(&mut self, world: &mut World, now: Timestamp) -> VecDeque<u64> {
        self.list_others(world, now);
        self.others.retain(|&it| is_other(&self.ends, world, it));
        let ticks = (self.others.iter().copied()).chain(world.ticks_after(self.listed_until));
        (ticks.map_while(|tick| (tick.due <= now).then_some(tick.id))).collect()
    }

    fn list_others(&mut self, world: &mut World, now: Timestamp) {
        let earlier = self.listed_until;
        self.listed_until = self.first(world).and(earlier.max(Some(now)));
        let set_since = world.watch_ticks(self.listed_until);
        let Some(until) = self.listed_until else {
            return self.others.clear();
        };
        let fell_due = world.ticks_after(earlier).take_while(|it| it.due <= until);
        self.others.extend(fell_due.chain(set_since));
    }
}

fn is_other(ends: &BTreeMap<Tick, Timestamp>, world: &World, tick: Tick) -> bool {
    !ends.contains_key(&tick) && world.awaits(tick)
}
