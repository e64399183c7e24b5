//! The web service that the game orders from, and what it has seen.

use std::collections::{BTreeMap, BTreeSet};

use worldkeep_state::World;

use super::model::Model;
use super::unkept_responses::UnkeptResponses;
use super::{Verdict, check};

#[derive(Default)]
pub(crate) struct Shop {
    /// By order: the idempotency key, and how many attempts have come.
    attempts: BTreeMap<u64, (String, u32)>,
    orders_by_key: BTreeMap<String, u64>,
    /// Each order with the status that an attempt of it ended in, or none for an error.
    endings: BTreeSet<(u64, Option<u16>)>,
    /// By order, the latest term whose primary has made an attempt.
    terms: BTreeMap<u64, u64>,
}

impl Shop {
    /// Returns how many attempts the order has had.
    pub fn receive(&mut self, order: u64, key: &str, model: &Model) -> Verdict<u32> {
        check!(
            Durable,
            model.orders.contains_key(&order),
            "order {order} was sent, but its call is not durable"
        );
        let (first_key, count) = self.attempts.entry(order).or_insert((key.into(), 0));
        let first_order = *self.orders_by_key.entry(key.into()).or_insert(order);
        check!(
            Once,
            first_key == key && first_order == order,
            "order {order} had the key {first_key}, and now has that of order {first_order}: {key}"
        );
        *count += 1;
        Ok(*count)
    }

    pub fn end_attempt(&mut self, order: u64, status: Option<u16>, term: u64) {
        let latest = self.terms.entry(order).or_default();
        *latest = term.max(*latest);
        self.endings.insert((order, status));
    }

    pub fn check_answer(
        &self,
        order: u64,
        status: Option<u16>,
        model: &Model,
        world: &World,
        unkept: &UnkeptResponses,
    ) -> Verdict {
        // With no time left for a retry, the call gets the previous result. An error replaces that
        // if a later primary cannot know what became of a retry, or if memory was too short to keep it.
        let may_be_replaced = self.endings.contains(&(order, Some(503)))
            && (model.order_deadlines.get(&order)).is_some_and(|&it| world.time() > it)
            && (self.terms[&order] < world.history_mark().term
                || (self.attempts.get(&order)).is_some_and(|(key, _)| unkept.contains(key)));
        check!(
            Atomic,
            self.endings.contains(&(order, status)) || status.is_none() && may_be_replaced,
            "order {order} got the answer {status:?}, in which no attempt of it ended"
        );
        Ok(())
    }

    /// A call that was erased may run again, and then makes a new request.
    pub fn roll_back(&mut self, kept: &Model) {
        (self.attempts).retain(|order, _| kept.orders.contains_key(order));
        // Each primary from now on is a later one, though its term may be lower.
        for (order, term) in &mut self.terms {
            if kept.orders.get(order) == Some(&false) {
                *term = 0;
            }
        }
    }
}
