//! When each client of a pool needs its next turn.
//!
//! Every frame moves its client's time later. That is a single store: the entry in the heap stays,
//! and is put back when it comes up, without a look at the client.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use worldkeep_schema::{Burst, Moment};

const NEVER: Moment = Moment(u64::MAX);

#[derive(Default)]
pub(super) struct Timers {
    heap: BinaryHeap<Reverse<(Moment, usize)>>,
    by_slot: Vec<Timer>,
}

#[derive(Clone, Copy)]
struct Timer {
    due: Moment,
    /// The time of its one valid entry in the heap, which is no later.
    entry: Moment,
}

const UNSET: Timer = Timer {
    due: NEVER,
    entry: NEVER,
};

impl Timers {
    /// Replaces the slot's time.
    #[inline]
    pub fn set(&mut self, slot: usize, due: Option<Moment>) {
        if slot >= self.by_slot.len() {
            self.by_slot.resize(slot + 1, UNSET);
        }
        let timer = &mut self.by_slot[slot];
        timer.due = due.unwrap_or(NEVER);
        if timer.due < timer.entry {
            timer.entry = timer.due;
            self.heap.push(Reverse((timer.due, slot)));
        }
    }

    #[inline]
    pub fn prefetch(&self, slot: usize, burst: &mut Burst) {
        if let Some(timer) = self.by_slot.get(slot) {
            burst.add_whole(timer);
        }
    }

    /// None is due before this.
    pub fn next(&self) -> Option<Moment> {
        self.heap.peek().map(|Reverse((entry, _))| *entry)
    }

    pub fn take_due(&mut self, now: Moment) -> Option<usize> {
        loop {
            let mut first = self.heap.peek_mut().filter(|first| first.0.0 <= now)?;
            let (entry, slot) = first.0;
            let timer = &mut self.by_slot[slot];
            if timer.entry != entry {
                PeekMut::pop(first);
            } else if timer.due > now && timer.due != NEVER {
                (timer.entry, first.0.0) = (timer.due, timer.due);
            } else {
                PeekMut::pop(first);
                if std::mem::replace(timer, UNSET).due <= now {
                    return Some(slot);
                }
            }
        }
    }
}

#[test]
fn a_slot_is_due_once_at_the_last_time_that_was_set() {
    let (mut timers, mut model) = (Timers::default(), [None; 8]);
    let mut random = fastrand::Rng::with_seed(1);
    for now in (0..10_000).map(Moment) {
        let slot = random.usize(..model.len());
        model[slot] = (random.u8(..5) > 0).then(|| Moment(now.0 + random.u64(..20)));
        timers.set(slot, model[slot]);
        while let Some(slot) = timers.take_due(now) {
            assert_eq!(model[slot].take(), Some(now));
        }
        let is_awaited = |&due| timers.next().is_some_and(|next| now < next && next <= due);
        assert!(model.iter().flatten().all(is_awaited));
    }
}
