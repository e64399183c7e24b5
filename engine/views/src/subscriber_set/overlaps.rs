//! Tells which of a connection's topics in one shape have a row.

use crate::deltas::TopicId;
use crate::topics::{Fit, Subject, TopicGroupId, Topics};
use smallvec::SmallVec;
use worldkeep_query::{Key, Selection, Table};
use worldkeep_schema::{ColumnMask, TableId};
use worldkeep_search::WorldAt;

/// Sorted.
type Keyed = Vec<(Key, TopicId)>;

#[derive(Default)]
pub(crate) struct Overlaps {
    /// A row is in one topic at most of each of these groups, which its key finds.
    exact: SmallVec<[TopicGroupId; 2]>,
    /// The other topics by their group, and by the safe columns that they fix.
    others: Vec<((TopicGroupId, ColumnMask), Keyed)>,
}

impl Overlaps {
    /// Takes those of `held` that go to `shape`.
    #[inline]
    pub fn new(topics: &Topics, shape: TableId, held: impl Iterator<Item = TopicId>) -> Overlaps {
        let mut overlaps = Overlaps::default();
        for topic in held {
            let group = topics[topic].group;
            let form = &topics[group].form;
            if form.role.shape() != Some(shape) || overlaps.exact.contains(&group) {
                continue;
            }
            match form.search.as_ref().is_some_and(|search| search.exact) {
                true => overlaps.exact.push(group),
                false => overlaps.add_other(topics, topic),
            }
        }
        (overlaps.others.iter_mut()).for_each(|(_, keyed)| keyed.sort_unstable());
        overlaps
    }

    fn add_other(&mut self, topics: &Topics, topic: TopicId) {
        let group = topics[topic].group;
        let (equal, key) = match &topics[topic].subject {
            Subject::Selection(Selection { filter, .. }) => {
                let equal = filter.equal & filter.filing_columns();
                (equal, filter.key_in(equal, topics[group].table()))
            }
            Subject::Ranking(_) => (ColumnMask(0), Key::new()),
        };
        match (self.others.iter_mut()).find(|it| it.0 == (group, equal)) {
            Some((_, keyed)) => keyed.push((key, topic)),
            None => self.others.push(((group, equal), vec![(key, topic)])),
        }
    }

    #[inline]
    pub fn are_none(&self) -> bool {
        self.others.is_empty() && self.exact.len() == 1
    }

    /// Whether `row` is in a topic that is `wanted`, outside the group in which it was found.
    pub fn any(
        &self,
        world_at: WorldAt,
        topics: &Topics,
        (table, row, own_group): (&Table, &[u8], Option<TopicGroupId>),
        wanted: impl Fn(TopicId) -> bool,
    ) -> bool {
        let selects = |topic: TopicId| world_at.selects(topics[topic].selection(), row);
        let has_row = |topic: TopicId| match &topics[topic].subject {
            Subject::Selection(_) => selects(topic),
            Subject::Ranking(ranking) => {
                let (spec, boundary) = (&ranking.spec, &ranking.state.boundary);
                boundary.admits((table, &spec.order), row, &mut Vec::new())
                    && spec.inputs.iter().any(|&input| selects(input))
            }
        };
        world_at
            .budget
            .spend(self.exact.len() + self.others.len() / 2);
        // An event may be hidden.
        let passes_gate = |group: TopicGroupId| {
            let gate = topics[group].form.search.as_ref().map(|it| &it.gate);
            gate.is_none_or(|it| {
                it.passes_tests(table, row) && world_at.passes_hints(it, (table, row))
            })
        };
        let mut found = false;
        for &group in self
            .exact
            .iter()
            .filter(|&&group| Some(group) != own_group && passes_gate(group))
        {
            topics[group].near(table, row, |topic, fit| {
                found |= wanted(topic) && (fit == Fit::Sure || has_row(topic));
            });
        }
        let others = self.others.iter().filter(|it| passes_gate(it.0.0));
        let mut candidates = others.flat_map(|((_, columns), keyed)| {
            let key = table.key_of(row, *columns);
            let from = &keyed[keyed.partition_point(|(other, _)| *other < key)..];
            from.iter().take_while(move |(other, _)| *other == key)
        });
        found || candidates.any(|&(_, it)| world_at.budget.spend(1) && wanted(it) && has_row(it))
    }
}
