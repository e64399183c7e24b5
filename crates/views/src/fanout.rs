//! Copies each encoded operation to the viewers of one shard.

use crate::deltas::{Sides, Step, TopicId};
use crate::{Deltas, Steps};
use foldhash::fast::FixedState;
use hashbrown::HashMap;
use smallvec::SmallVec;
use worldkeep_store::CacheLine;

/// How many topics' watchers are fetched side by side.
const FORESEEN_TOPICS: usize = 32;

#[derive(Debug)]
pub struct Fanout {
    shard: u16,
    watchers: HashMap<TopicId, SmallVec<[u32; 4]>, FixedState>,
    /// By slot. Between runs none is served or has sides.
    marks: Vec<Mark>,
    served: Vec<u32>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Mark {
    /// It has had operations of its own, and gets no shared ones from this transaction.
    served: bool,
    sides: Sides,
    takes_splices: bool,
}

impl Fanout {
    pub fn new(shard: u16) -> Fanout {
        Fanout {
            shard,
            watchers: HashMap::default(),
            marks: Vec::new(),
            served: Vec::new(),
        }
    }

    /// Call it whenever a slot gets a new viewer.
    pub fn set_takes_splices(&mut self, slot: u32, takes_splices: bool) {
        self.mark(slot).takes_splices = takes_splices;
    }

    /// Calls `deliver` with a slot and one or more whole operations, perhaps often for one slot.
    #[inline]
    pub fn run(&mut self, deltas: &Deltas, steps: Steps, mut deliver: impl FnMut(u32, &[u8])) {
        let mut splice = None;
        for step in &deltas.steps[steps.0.range()] {
            match *step {
                Step::Splice(span) => splice = Some(&deltas.ops[span.range()]),
                Step::Row { topic, op } if splice.is_some() => {
                    let ops = [&[], &[], &deltas.ops[op.range()]];
                    self.net(&[(topic, Sides::BOTH)], ops, splice.take(), &mut deliver);
                }
                Step::Row { topic, op } => self.copy(topic, &deltas.ops[op.range()], &mut deliver),
                Step::Netted { topics, ops } => {
                    let ops = ops.map(|op| &deltas.ops[op.range()]);
                    self.net(
                        &deltas.sides[topics.range()],
                        ops,
                        splice.take(),
                        &mut deliver,
                    );
                }
                Step::Own { viewer, ops } if viewer.shard == self.shard => {
                    self.mark(viewer.slot).served = true;
                    self.served.push(viewer.slot);
                    if !ops.is_empty() {
                        deliver(viewer.slot, &deltas.ops[ops.range()]);
                    }
                }
                Step::Rewatch {
                    viewer,
                    removed,
                    added,
                } if viewer.shard == self.shard => {
                    let topics = &deltas.topics;
                    self.rewatch(
                        viewer.slot,
                        &topics[removed.range()],
                        &topics[added.range()],
                    );
                }
                Step::Own { .. } | Step::Rewatch { .. } => {}
            }
        }
        while let Some(slot) = self.served.pop() {
            self.marks[slot as usize].served = false;
        }
    }

    /// Fills `slots` with the first viewers, `count` at most, that `deltas` will reach. It is
    /// only a hint by which to fetch their memory ahead: it repeats some, and misses others.
    pub fn foresee(&self, deltas: &Deltas, count: usize, slots: &mut Vec<u32>) {
        let rows = deltas.steps.iter().filter_map(|step| match step {
            Step::Row { topic, .. } => Some(topic),
            _ => None,
        });
        let mut topics = rows.chain(deltas.sides.iter().map(|(topic, _)| topic));
        slots.clear();
        while slots.len() < count {
            let mut lists = SmallVec::<[&[u32]; FORESEEN_TOPICS]>::new();
            for topic in topics.by_ref().take(FORESEEN_TOPICS) {
                let list = self.watchers.get(topic).map_or(&[][..], |slots| slots);
                list.first().inspect(|slot| CacheLine::of(*slot).prefetch());
                lists.push(list);
            }
            if lists.is_empty() {
                return;
            }
            for list in lists {
                slots.extend_from_slice(&list[..list.len().min(count - slots.len())]);
            }
        }
    }

    #[inline]
    fn copy(&self, topic: TopicId, op: &[u8], deliver: &mut impl FnMut(u32, &[u8])) {
        for &slot in self.watchers.get(&topic).map_or(&[][..], |slots| slots) {
            if self.served.is_empty() || !self.marks[slot as usize].served {
                deliver(slot, op);
            }
        }
    }

    fn net(
        &mut self,
        topics: &[(TopicId, Sides)],
        ops: [&[u8]; 3],
        splice: Option<&[u8]>,
        deliver: &mut impl FnMut(u32, &[u8]),
    ) {
        let watchers = |topic| self.watchers.get(topic).map_or(&[][..], |slots| slots);
        for (topic, sides) in topics {
            for &slot in watchers(topic) {
                let mark = &mut self.marks[slot as usize];
                mark.sides = mark.sides | *sides;
            }
        }
        for &slot in topics.iter().flat_map(|(topic, _)| watchers(topic)) {
            let mark = &mut self.marks[slot as usize];
            let sides = std::mem::take(&mut mark.sides);
            if let Some(op) = sides.pick(&ops)
                && !mark.served
                && !op.is_empty()
            {
                let splice = splice.filter(|_| mark.takes_splices && sides == Sides::BOTH);
                deliver(slot, splice.unwrap_or(op));
            }
        }
    }

    fn rewatch(&mut self, slot: u32, removed: &[TopicId], added: &[TopicId]) {
        self.mark(slot);
        for topic in removed {
            let slots = self.watchers.get_mut(topic).expect("a watched topic");
            let position = slots.iter().position(|&other| other == slot);
            slots.swap_remove(position.expect("a watcher"));
            if slots.is_empty() {
                self.watchers.remove(topic);
            }
        }
        for &topic in added {
            self.watchers.entry(topic).or_default().push(slot);
        }
    }

    fn mark(&mut self, slot: u32) -> &mut Mark {
        let slot = slot as usize;
        if self.marks.len() <= slot {
            self.marks.resize(slot + 1, Mark::default());
        }
        &mut self.marks[slot]
    }
}
