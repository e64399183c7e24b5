//! Copies each encoded operation to the connections of one group.

mod subscribers;

use crate::deltas::{DeltaStep, Sides, Span, TopicId};
use crate::{DeltaSteps, Deltas};
use foldhash::fast::FixedState;
use hashbrown::HashMap;
use std::ops::Range;
use subscribers::Subscribers;

/// How many topics' subscribers are fetched side by side.
const FORESEEN_TOPICS: usize = 64;
/// More would no longer be in the cache when they are needed.
const FORESEEN_ROUNDS_MAX: usize = 64;
/// A row that goes to this many connections of one group has a crowd.
const CROWD_MIN: usize = 64;

#[derive(Debug)]
pub struct Fanout {
    group: u16,
    subscribers: Subscribers,
    /// By slot. Between runs none is served or has sides.
    marks: Vec<Mark>,
    served: Vec<u32>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Mark {
    /// It has had operations of its own, and gets no shared ones from this transaction.
    served: bool,
    sides: Sides,
    /// It was taken off its topics ahead of the steps that say so.
    is_dropped: bool,
}

impl Fanout {
    pub fn new(group: u16) -> Fanout {
        Fanout {
            group,
            subscribers: Subscribers::default(),
            marks: Vec::new(),
            served: Vec::new(),
        }
    }

    /// Call it whenever a slot gets a new connection.
    pub fn reuse(&mut self, slot: u32) {
        self.mark(slot).is_dropped = false;
    }

    /// Takes connections that will never be sent anything again off their topics. The steps that
    /// remove them must still be run before their slots get new connections.
    pub fn drop_connections(&mut self, is_gone: impl Fn(u32) -> bool) {
        self.subscribers.retain(|slot| {
            let is_gone = is_gone(slot);
            self.marks[slot as usize].is_dropped |= is_gone;
            !is_gone
        });
    }

    /// Calls `deliver` with a slot and one or more whole operations, perhaps often for one slot.
    #[inline]
    pub fn run(&mut self, deltas: &Deltas, steps: DeltaSteps, mut deliver: impl FnMut(u32, &[u8])) {
        let ops = deltas.ops();
        self.route(deltas, steps, |slot, place| deliver(slot, &ops[place]));
    }

    /// Like [`Fanout::run`], but gives the operations' place in [`Deltas::ops`]. Rows that follow
    /// each other and have the same connections go together.
    #[inline]
    pub fn route(
        &mut self,
        deltas: &Deltas,
        steps: DeltaSteps,
        mut deliver: impl FnMut(u32, Range<usize>),
    ) {
        let mut steps = deltas.steps_of(steps);
        while let Some(step) = steps.split_off_first() {
            match *step {
                DeltaStep::Row { topic, mut op } => {
                    while let [
                        DeltaStep::Row {
                            topic: other,
                            op: next,
                        },
                        rest @ ..,
                    ] = steps
                        && *other == topic
                        && let Some(both) = op.joined(*next)
                    {
                        (op, steps) = (both, rest);
                    }
                    self.copy(topic, op, &mut deliver);
                }
                DeltaStep::Netted { topics, mut ops } => {
                    let topics = &deltas.sides[topics.range()];
                    while let [
                        DeltaStep::Netted {
                            topics: others,
                            ops: next,
                        },
                        rest @ ..,
                    ] = steps
                        && let [Some(before), Some(after), Some(both)] =
                            std::array::from_fn(|side| ops[side].joined(next[side]))
                        && deltas.sides[others.range()] == *topics
                    {
                        (ops, steps) = ([before, after, both], rest);
                    }
                    self.net(topics, ops, &mut deliver);
                }
                DeltaStep::Own { connection, ops } if connection.group == self.group => {
                    self.mark(connection.slot).served = true;
                    self.served.push(connection.slot);
                    if !ops.is_empty() {
                        deliver(connection.slot, ops.range());
                    }
                }
                DeltaStep::Last { connection, ops } if connection.group == self.group => {
                    deliver(connection.slot, ops.range())
                }
                DeltaStep::Rewatch {
                    connection,
                    removed,
                    added,
                } if connection.group == self.group => {
                    let topics = &deltas.topics;
                    self.rewatch(
                        connection.slot,
                        &topics[removed.range()],
                        &topics[added.range()],
                    );
                }
                DeltaStep::Own { .. } | DeltaStep::Last { .. } | DeltaStep::Rewatch { .. } => {}
            }
        }
        while let Some(slot) = self.served.pop() {
            self.marks[slot as usize].served = false;
        }
    }

    /// No less than what [`Fanout::run`] would deliver to all slots together.
    pub fn delivered_bytes(&self, deltas: &Deltas, steps: DeltaSteps) -> usize {
        let bytes = deltas.steps_of(steps).iter().map(|step| match *step {
            DeltaStep::Own { connection, ops } | DeltaStep::Last { connection, ops }
                if connection.group == self.group =>
            {
                ops.range().len()
            }
            _ => {
                let (bytes, topics) = shared_row(deltas, step);
                bytes * self.connection_count(topics)
            }
        });
        bytes.sum()
    }

    /// By slot, what it costs to deliver the rows that have a crowd. `cost` takes a row's bytes.
    pub fn crowd_costs<'a>(
        &self,
        parts: impl Iterator<Item = (&'a Deltas, DeltaSteps)>,
        cost: impl Fn(usize) -> usize,
    ) -> Vec<usize> {
        let mut by_topic = HashMap::<TopicId, usize, FixedState>::default();
        for (deltas, steps) in parts {
            for step in deltas.steps_of(steps) {
                let (bytes, topics) = shared_row(deltas, step);
                if self.connection_count(topics.clone()) >= CROWD_MIN {
                    topics.for_each(|topic| *by_topic.entry(topic).or_default() += cost(bytes));
                }
            }
        }
        let mut by_slot = vec![0; self.marks.len()];
        for (topic, cost) in by_topic {
            (self.subscribers_of(topic).iter()).for_each(|&slot| by_slot[slot as usize] += cost);
        }
        by_slot
    }

    fn connection_count(&self, topics: impl Iterator<Item = TopicId>) -> usize {
        topics.map(|topic| self.subscribers_of(topic).len()).sum()
    }

    /// Fills `slots` with the first connections, `count` at most, that `deltas` will reach. It is
    /// only a hint by which to fetch their memory ahead: it repeats some, and misses others.
    pub fn foresee(&self, deltas: &Deltas, count: usize, slots: &mut Vec<u32>) {
        slots.clear();
        let (mut topics, mut found) = ([TopicId(0); FORESEEN_TOPICS], 0);
        let mut note = |topics: &[TopicId]| {
            self.subscribers.prefetch(topics.iter().copied());
            if slots.len() < count {
                self.subscribers.list(topics, count, slots);
            }
        };
        for steps in deltas
            .steps
            .chunks(FORESEEN_TOPICS)
            .take(FORESEEN_ROUNDS_MAX)
        {
            for step in steps {
                if let DeltaStep::Row { topic, .. } = *step {
                    topics[found] = topic;
                    found += 1;
                }
            }
            note(&topics[..std::mem::take(&mut found)]);
        }
        for sides in deltas
            .sides
            .chunks(FORESEEN_TOPICS)
            .take(FORESEEN_ROUNDS_MAX)
        {
            (topics.iter_mut().zip(sides)).for_each(|(topic, it)| *topic = it.0);
            note(&topics[..sides.len()]);
        }
    }

    #[inline]
    fn subscribers_of(&self, topic: TopicId) -> &[u32] {
        self.subscribers.of(topic)
    }

    #[inline]
    fn copy(&self, topic: TopicId, op: Span, deliver: &mut impl FnMut(u32, Range<usize>)) {
        for &slot in self.subscribers_of(topic) {
            if self.served.is_empty() || !self.marks[slot as usize].served {
                deliver(slot, op.range());
            }
        }
    }

    fn net(
        &mut self,
        topics: &[(TopicId, Sides)],
        ops: [Span; 3],
        deliver: &mut impl FnMut(u32, Range<usize>),
    ) {
        let subscribers = |topic: &TopicId| self.subscribers.of(*topic);
        for (topic, sides) in topics {
            for &slot in subscribers(topic) {
                let mark = &mut self.marks[slot as usize];
                mark.sides = mark.sides | *sides;
            }
        }
        for &slot in topics.iter().flat_map(|(topic, _)| subscribers(topic)) {
            let mark = &mut self.marks[slot as usize];
            let sides = std::mem::take(&mut mark.sides);
            if let Some(op) = sides.pick(&ops)
                && !mark.served
                && !op.is_empty()
            {
                deliver(slot, op.range());
            }
        }
    }

    fn rewatch(&mut self, slot: u32, removed: &[TopicId], added: &[TopicId]) {
        let is_dropped = self.mark(slot).is_dropped;
        self.subscribers
            .prefetch(removed.iter().chain(added).copied());
        for &topic in removed {
            let has_watched = self.subscribers.remove(topic, slot);
            assert!(
                has_watched || is_dropped,
                "slot {slot} left a topic that it did not watch"
            );
        }
        (added.iter()).for_each(|&topic| self.subscribers.add(topic, slot));
    }

    fn mark(&mut self, slot: u32) -> &mut Mark {
        let slot = slot as usize;
        if self.marks.len() <= slot {
            self.marks.resize(slot + 1, Mark::default());
        }
        &mut self.marks[slot]
    }
}

/// The size of the longest form of a step's row, and the topics whose connections share it.
fn shared_row<'a>(
    deltas: &'a Deltas,
    step: &DeltaStep,
) -> (usize, impl Iterator<Item = TopicId> + Clone + use<'a>) {
    let (ops, topic, topics) = match step {
        DeltaStep::Row { topic, op } => (std::slice::from_ref(op), Some(*topic), &[][..]),
        DeltaStep::Netted { topics, ops } => (&ops[..], None, &deltas.sides[topics.range()]),
        DeltaStep::Rewatch { .. } | DeltaStep::Own { .. } | DeltaStep::Last { .. } => {
            Default::default()
        }
    };
    let bytes = ops.iter().map(|op| op.range().len()).max().unwrap_or(0);
    (bytes, topic.into_iter().chain(topics.iter().map(|it| it.0)))
}
