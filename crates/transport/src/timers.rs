//! When each of a thread's connections needs its next turn.
//!
//! Nearly every packet moves its connection's time later, which is a single store. A group of
//! connections is looked through only when the earliest time that any of them had has come.

use worldkeep_schema::{Burst, Moment};

const NEVER: Moment = Moment(u64::MAX);
const GROUP_SLOTS: usize = 64;

#[derive(Default)]
pub struct Timers {
    groups: Vec<[Moment; GROUP_SLOTS]>,
    /// For each group. None of its times is earlier.
    earliest: Vec<Moment>,
}

impl Timers {
    /// Replaces the slot's time.
    #[inline]
    pub fn set(&mut self, slot: usize, due: Option<Moment>) {
        let (group, due) = (slot / GROUP_SLOTS, due.unwrap_or(NEVER));
        if group >= self.groups.len() {
            self.groups.resize(group + 1, [NEVER; _]);
            self.earliest.resize(group + 1, NEVER);
        }
        self.groups[group][slot % GROUP_SLOTS] = due;
        self.earliest[group] = self.earliest[group].min(due);
    }

    #[inline]
    pub fn prefetch(&self, slot: usize, burst: &mut Burst) {
        if let Some(due) = self.groups.as_flattened().get(slot) {
            burst.add_whole(due);
        }
    }

    /// None is due before this.
    pub fn next(&self) -> Option<Moment> {
        let earliest = self.earliest.iter().copied().min();
        earliest.filter(|&it| it != NEVER)
    }

    pub fn take_due(&mut self, now: Moment) -> Option<usize> {
        let groups = self.groups.iter_mut().zip(&mut self.earliest).enumerate();
        for (number, (group, earliest)) in groups.filter(|(_, (_, earliest))| **earliest <= now) {
            if let Some(at) = group.iter().position(|&due| due <= now) {
                group[at] = NEVER;
                return Some(number * GROUP_SLOTS + at);
            }
            *earliest = group.iter().copied().fold(NEVER, Moment::min);
        }
        None
    }
}

#[test]
fn a_slot_is_due_once_at_the_last_time_that_was_set() {
    let (mut timers, mut model) = (Timers::default(), [None; 2 * GROUP_SLOTS + 8]);
    let mut random = fastrand::Rng::with_seed(1);
    for now in (0..10_000).map(Moment) {
        let slot = random.usize(..model.len());
        model[slot] = (random.u8(..5) > 0).then(|| Moment(now.0 + random.u64(..300)));
        timers.set(slot, model[slot]);
        while let Some(slot) = timers.take_due(now) {
            assert_eq!(model[slot].take(), Some(now));
        }
        let is_awaited = |&due| timers.next().is_some_and(|next| now < next && next <= due);
        assert!(model.iter().flatten().all(is_awaited));
    }
}
