//! Takes a catch-up from one view to another: binds the queries that differ, and compares the rows.
//!
//! A snapshot comes from no view, and a change of queries from another at the same offset. A commit
//! comes from the same queries at the offset before.

use super::Slice;
use super::binding::{Binding, BoundSet};
use super::comparison::Comparison;
use super::history_walk::for_each_change;
use crate::deltas::TopicId;
use crate::subscriber_set::{Subscription, TopicIds};
use crate::topics::Topics;
use std::collections::BTreeSet;
use worldkeep_protocol::{QueryError, QueryId};
use worldkeep_schema::Offset;

pub(super) struct ViewRead {
    /// Of the two views.
    offsets: [Offset; 2],
    /// The topics of the first that are yet to be tried against the commit, and those that it touches.
    untried: TopicIds,
    touched: BTreeSet<TopicId>,
    /// Of the second.
    pub binding: Binding,
    comparison: Option<Box<Comparison>>,
}

impl ViewRead {
    pub fn of_request(offset: Offset, binding: Binding) -> ViewRead {
        ViewRead {
            offsets: [offset; 2],
            untried: TopicIds::new(),
            touched: BTreeSet::new(),
            binding,
            comparison: None,
        }
    }

    pub fn of_commit(offset: Offset, before: &BoundSet) -> ViewRead {
        ViewRead {
            offsets: [Offset(offset.0 - 1), offset],
            untried: before.subscriber().topics(),
            ..ViewRead::of_request(offset, Binding::new(before.subscriber().clone(), &[]))
        }
    }

    /// For queries on events, which need no view from before the commit.
    pub fn of_events(offset: Offset, binding: Binding) -> ViewRead {
        ViewRead {
            offsets: [Offset(offset.0 - 1), offset],
            ..ViewRead::of_request(offset, binding)
        }
    }

    pub fn held_bytes(&self) -> usize {
        self.binding.held_bytes() + self.comparison.as_ref().map_or(0, |it| it.held_bytes())
    }

    pub fn noted_bytes(&self) -> usize {
        self.binding.noted_bytes() + self.comparison.as_ref().map_or(0, |it| it.noted_bytes())
    }

    /// The one that the next step works for.
    pub fn present_query(&self) -> Option<QueryId> {
        let binding = self.binding.unbound.front().map(|it| it.id);
        binding.or_else(|| self.comparison.as_ref()?.present_query())
    }

    /// Its last step gives `bound` the second view, and returns the operations that lead there.
    pub fn step(
        &mut self,
        slice: &mut Slice,
        bound: &mut BoundSet,
    ) -> Result<Option<Vec<u8>>, QueryError> {
        let (id, before) = (self.present_query(), slice.latest.budget.spent());
        let found = self.take_step(slice, bound);
        let (subscriber, work) = (
            &self.binding.subscriber,
            slice.latest.budget.spent() - before,
        );
        let bound = subscriber.subscriptions.iter().map(|it| &it.query);
        let mut queries = self.binding.unbound.front().into_iter().chain(bound);
        if let Some(query) = queries.find(|it| Some(it.id) == id) {
            (slice.plans).count_work((&query.text, subscriber.principal.admin), work);
        }
        found
    }

    fn take_step(
        &mut self,
        slice: &mut Slice,
        bound: &mut BoundSet,
    ) -> Result<Option<Vec<u8>>, QueryError> {
        let ([before, after], subscriber_set) = (self.offsets, &mut bound.subscriber_set);
        if let Some(id) = self.untried.pop() {
            let (world_at, topic) = (slice.latest.at(before), &subscriber_set.topics[id]);
            for_each_change(world_at, topic, after, |_| _ = self.touched.insert(id));
            if self.untried.is_empty() {
                self.unbind_touched(&mut subscriber_set.topics);
            }
            return Ok(None);
        }
        if !self.binding.is_done() {
            return self
                .binding
                .step(slice, after, &mut subscriber_set.topics)
                .map(|()| None);
        }
        let subscriber = &self.binding.subscriber;
        let comparison = self.comparison.get_or_insert_with(|| {
            Box::new(Comparison::new(
                slice,
                self.offsets,
                (subscriber_set, subscriber),
                &self.touched,
            ))
        });
        let ops = comparison.step(slice, subscriber_set)?;
        Ok(ops.inspect(|_| bound.install(subscriber.clone())))
    }

    /// Suspends the queries that its last step failed for, and returns their ids.
    pub fn leave_out_failed(&mut self) -> Vec<QueryId> {
        let mut failed = Vec::from_iter(self.binding.take_first());
        let subscriber = &mut self.binding.subscriber;
        if let Some(ids) = self.comparison.take().map(|it| it.queries_to_leave_out()) {
            let bound = (subscriber.subscriptions).extract_if(.., |it| ids.contains(&it.query.id));
            failed.extend(bound.map(|it| it.query));
        }
        subscriber.suspended.extend_from_slice(&failed);
        failed.iter().map(|it| it.id).collect()
    }

    fn unbind_touched(&mut self, topics: &mut Topics) {
        for id in self.binding.subscriber.topics() {
            let mut inputs = topics[id]
                .ranking()
                .into_iter()
                .flat_map(|it| &it.spec.inputs);
            if inputs.any(|input| self.touched.contains(input)) {
                // It stands where it did before the commit, so the second view must open another.
                topics.unlist(id);
            }
        }
        let is_touched =
            |it: &mut Subscription| it.topics.iter().any(|id| self.touched.contains(id));
        let touched = self
            .binding
            .subscriber
            .subscriptions
            .extract_if(.., is_touched);
        self.binding.unbound.extend(touched.map(|it| it.query));
    }
}
