//! Counts who holds each topic, and the memory that those holds take.

use super::{Form, Role, Topic, Topics};
use crate::deltas::TopicId;

const HOLD_BYTES: usize = 16;
const TRIED_HOLD_BYTES: usize = 96;

#[inline]
fn hold_bytes(form: &Form) -> usize {
    match &form.search {
        Some(search) if search.exact => HOLD_BYTES,
        Some(search) => (1 + search.semi_joins.len()) * TRIED_HOLD_BYTES,
        None => TRIED_HOLD_BYTES,
    }
}

impl Topic {
    /// Returns what that adds to the [counted bytes](Topics::counted_bytes).
    #[inline]
    fn count_hold(&mut self, mut bytes: usize, follows_hidden: bool, step: i32) -> isize {
        let before = self.open_holds;
        self.open_holds = before.strict_add_signed(step * i32::from(!follows_hidden));
        if follows_hidden || before.min(self.open_holds) == 0 {
            bytes += self.subject.bytes();
        }
        bytes as isize * step as isize
    }
}

impl Topics {
    /// A subscriber holds a topic once at most.
    pub fn hold(&mut self, id: TopicId, subscriber: u32) {
        let topic = &mut self.topics[id.slot()];
        topic.holders += 1;
        let form = &self.groups[topic.group.slot()].form;
        self.bytes += hold_bytes(form);
        if let Role::Anchor { .. } = form.role {
            topic.dependents.push(subscriber);
        }
    }

    pub fn release(&mut self, id: TopicId, subscriber: u32) {
        let topic = &mut self.topics[id.slot()];
        topic.holders -= 1;
        let form = &self.groups[topic.group.slot()].form;
        self.bytes -= hold_bytes(form);
        if let Role::Anchor { .. } = form.role {
            topic.remove_dependent(subscriber);
        }
        if topic.holders == 0 {
            self.maybe_unheld.push(id);
        }
    }

    /// One query takes a topic if `step` is 1, and lets it go if that is -1.
    #[inline]
    pub fn count_hold(&mut self, id: TopicId, follows_hidden: bool, step: i32) {
        let topic = &mut self.topics[id.slot()];
        let hold_bytes = hold_bytes(&self.groups[topic.group.slot()].form);
        let growth = topic.count_hold(hold_bytes, follows_hidden, step);
        self.counted_bytes = self.counted_bytes.strict_add_signed(growth);
    }

    /// A subscriber's one query that has this cell takes it, or lets it go.
    #[inline]
    pub fn move_cell(&mut self, id: TopicId, follows_hidden: bool, is_added: bool) {
        let (topic, step) = (&mut self.topics[id.slot()], if is_added { 1 } else { -1 });
        let growth = topic.count_hold(HOLD_BYTES, follows_hidden, step);
        self.counted_bytes = self.counted_bytes.strict_add_signed(growth);
        self.bytes = (self.bytes).strict_add_signed(HOLD_BYTES as isize * step as isize);
        topic.holders = topic.holders.strict_add_signed(step);
        if topic.holders == 0 {
            self.maybe_unheld.push(id);
        }
    }
}
