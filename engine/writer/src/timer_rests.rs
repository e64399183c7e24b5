//! Lets a timer wait without moving it, since its due time is what its call is told, and the only record
//! of the ticks that it owes.
//!
//! A timer either *rests* until a time of its own, or has been *put off* for want of memory. Millions may
//! be put off, so nothing is kept for each: they are those that the cursor has left behind, and that do not
//! rest. Only the primary knows of either, so its successor tries them all at once.

use crate::catch_up_pace::CatchUpPace;
use crate::timer_cursor::TimerCursor;
use crate::timers::MEMORY_PAUSE;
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
    /// Finds the other timers. It stays at the start while none waits.
    pub(crate) others: TimerCursor,
    retries: Option<Retries>,
    /// How much time the others may take before a timer that has waited goes again.
    pub(crate) owed_to_others: Duration,
    pub(crate) pace: CatchUpPace,
}

/// One more try of each timer that was put off.
struct Retries {
    start: Timestamp,
    tried: Option<Tick>,
    /// Set once one has been put off again.
    next_start: Option<Timestamp>,
}

impl Retries {
    fn at(start: Timestamp) -> Self {
        Retries {
            start,
            tried: None,
            next_start: None,
        }
    }
}

impl TimerRests {
    /// It shortens no rest that has begun.
    pub(crate) fn begin(&mut self, tick: Tick, end: Timestamp) {
        let end = self.ends.get(&tick).map_or(end, |&begun| begun.max(end));
        self.ends.insert(tick, end);
        self.queue.insert((end, tick));
    }

    /// It is tried again after about a [`MEMORY_PAUSE`].
    pub(crate) fn put_off(&mut self, tick: Tick, world: &World, now: Timestamp) {
        self.ends.remove(&tick);
        self.others.leave_behind(tick, world);
        match &mut self.retries {
            Some(it) => {
                _ = it
                    .next_start
                    .get_or_insert(now.max(it.start) + MEMORY_PAUSE)
            }
            None => self.retries = Some(Retries::at(now + MEMORY_PAUSE)),
        }
    }

    pub(crate) fn holds_back(&self, tick: Tick, now: Timestamp) -> bool {
        self.ends.get(&tick).is_some_and(|&end| now < end)
    }

    /// Whether it rests or was put off.
    #[inline]
    pub(crate) fn includes(&self, tick: Tick) -> bool {
        self.ends.contains_key(&tick) || self.others.has_left_behind(tick)
    }

    /// The timer whose wait ends first, and when. That lasts until it has been [tried](Self::note_try).
    #[inline]
    pub(crate) fn first(&mut self, world: &World) -> Option<(Timestamp, Tick)> {
        let first = self.first_resting(world).into_iter();
        let first = first.chain(self.first_put_off(world)).min();
        if first.is_none() {
            self.others = TimerCursor::default();
        }
        first
    }

    pub(crate) fn note_try(&mut self, tick: Tick) {
        if let Some(retries) = &mut self.retries
            && !self.ends.contains_key(&tick)
        {
            retries.tried = Some(tick);
        }
    }

    #[inline]
    fn first_resting(&mut self, world: &World) -> Option<(Timestamp, Tick)> {
        while let Some(&(end, tick)) = self.queue.first() {
            if self.ends.get(&tick) == Some(&end) {
                if world.awaits(tick) {
                    return Some((end, tick));
                }
                self.ends.remove(&tick);
            }
            self.queue.pop_first();
        }
        None
    }

    #[inline]
    fn first_put_off(&mut self, world: &World) -> Option<(Timestamp, Tick)> {
        while let Some(retries) = &mut self.retries {
            let ticks = world.ticks_after(retries.tried).map(|(tick, _)| tick);
            for tick in ticks.take_while(|&it| self.others.has_passed(it)) {
                if self.others.has_left_behind(tick) && !self.ends.contains_key(&tick) {
                    return Some((retries.start, tick));
                }
                retries.tried = Some(tick);
            }
            self.retries = retries.next_start.map(Retries::at);
        }
        None
    }

    /// The soonest tick of the timers that do not wait. One that is not due yet may be of any timer.
    #[inline]
    pub(crate) fn first_other(&mut self, world: &World, now: Timestamp) -> Option<Tick> {
        let rests = |tick| self.ends.contains_key(&tick);
        (self.others.first_behind(world, rests))
            .or_else(|| (self.others).first_ahead(world, now, |tick, _| rests(tick)))
    }

    /// The ids of the timers that are due and do not wait, soonest first.
    pub(crate) fn others_due(&self, world: &World, now: Timestamp) -> VecDeque<u64> {
        let due = self.others.rest(world).take_while(|tick| tick.due <= now);
        let others = due.filter(|&tick| !self.ends.contains_key(&tick) && world.awaits(tick));
        others.map(|tick| tick.id).collect()
    }
}
