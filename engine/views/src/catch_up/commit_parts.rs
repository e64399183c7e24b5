//! Follows a commit that is too long for one step with the live code, a part at a time.
//!
//! A public row that no join or ranking ties to others can be followed *alone*, and its operation comes in the order
//! of the commit. So a tick costs what it wrote, where reading the view on both sides would cost what the table has.
//! The commit's other rows and its events must fit into one step. It fails if the commit moves a view.

use super::binding::BoundSet;
use super::commit_work::{PAST_CHANGE_WORK, has_too_many_tries, tries_per_row};
use crate::Limits;
use crate::deltas::TopicId;
use crate::topics::{Role, TopicGroupId, Topics};
use std::collections::BTreeMap;
use worldkeep_schema::limits::SNAPSHOT_BYTES_MAX;
use worldkeep_schema::{Offset, TableId};
use worldkeep_search::{WorldAt, work};
use worldkeep_state::Change;

/// Sorting out this many changes by their tables is as much work as reading a row.
const SORTED_PER_ROW: usize = 8;

pub(super) struct CommitParts {
    pub offset: Offset,
    /// The positions of the changes that go alone and are yet to be followed. The next is last.
    alone: Vec<u32>,
    /// The most that one of those takes.
    row_work: usize,
    /// They come last. So no hidden row is tried before it is known that the public ones close no permission.
    others: Vec<u32>,
    ops: Vec<u8>,
}

pub(super) enum Followed {
    Part,
    All(Vec<u8>),
    /// It has spoilt its subscriber set.
    Failed,
}

#[derive(Clone, Copy)]
enum Way {
    Alone,
    WithOthers,
}

/// `None` if a commit that writes the table must be followed whole.
fn way_for(after: WorldAt, topics: &Topics, id: TableId) -> Option<Way> {
    let (interest, table) = (topics.interest(id), after.catalog.table(id));
    if !(interest.joining.is_empty() && interest.listing.is_empty()) {
        return None;
    }
    if !table.is_public() || table.holds_events() {
        return Some(Way::WithOthers);
    }
    let is_joined = |&group: &TopicGroupId| !topics[group].search().semi_joins.is_empty();
    let is_ranked = |topic: TopicId| {
        let (form, mut rankings) = (
            &topics.group_of(topic).form,
            topics[topic].dependents.iter(),
        );
        (form.table, form.role) == (id, Role::Input)
            && rankings.any(|&it| !topics.role(TopicId(it)).is_count())
    };
    (!interest.selecting.iter().any(is_joined) && !topics.ids().any(is_ranked))
        .then_some(Way::Alone)
}

impl CommitParts {
    /// Takes the positions of the changes that touch `bound`'s topics, in order. `None` if they cannot be divided.
    pub fn new(
        (after, positions): (WorldAt, impl Iterator<Item = usize>),
        bound: &mut BoundSet,
        limits: &Limits,
    ) -> Option<CommitParts> {
        let (topics, mut ways) = (&bound.subscriber_set.topics, BTreeMap::new());
        let (mut alone, mut others) = (Vec::new(), Vec::new());
        for (position, table) in after.history.tables_at(after.offset, positions) {
            match (*ways
                .entry(table)
                .or_insert_with(|| way_for(after, topics, table)))?
            {
                Way::Alone => alone.push(position as u32),
                Way::WithOthers if others.len() * PAST_CHANGE_WORK > limits.brief_work => {
                    return None;
                }
                Way::WithOthers => others.push(position as u32),
            }
        }
        after.budget.spend(alone.len() / SORTED_PER_ROW);
        alone.reverse();
        let tables = ways.iter().filter(|it| matches!(it.1, Some(Way::Alone)));
        let row_work = PAST_CHANGE_WORK + tables.map(|it| tries_per_row(topics, *it.0)).max()?;
        let changes = Vec::from_iter(changes_at(after, others.iter()));
        if row_work > limits.brief_work || has_too_many_tries(topics, &changes, limits.brief_work) {
            return None;
        }
        bound.subscriber_set.defer_counts();
        Some(CommitParts {
            offset: after.offset,
            alone,
            row_work,
            others,
            ops: Vec::new(),
        })
    }

    pub fn held_bytes(&self) -> usize {
        let positions = self.alone.capacity() + self.others.capacity();
        positions * size_of::<u32>() + self.ops.capacity()
    }

    pub fn step(&mut self, latest: WorldAt, bound: &mut BoundSet, limits: &Limits) -> Followed {
        let after = latest.at(self.offset);
        let changes = match self.alone.is_empty() {
            true => Vec::from_iter(changes_at(after, self.others.iter())),
            false => {
                let mut spent = 0;
                let fits = |change: &Change| {
                    let (had, bytes) = (spent, change.new.or(change.old).map_or(0, <[u8]>::len));
                    spent += self.row_work + bytes / work::BYTES_PER_ROW;
                    had < limits.slice_work()
                };
                Vec::from_iter(changes_at(after, self.alone.iter().rev()).take_while(fits))
            }
        };
        after.budget.spend(changes.len() * PAST_CHANGE_WORK);
        let (ops, _) = bound.follow(after, (changes.iter().copied(), |_: &Topics| None));
        self.ops.extend(ops);
        if self.ops.len() > SNAPSHOT_BYTES_MAX || !bound.subscriber_set.evicted.is_empty() {
            return Followed::Failed;
        }
        if !self.alone.is_empty() {
            self.alone.truncate(self.alone.len() - changes.len());
            return Followed::Part;
        }
        (self.ops).extend(bound.change(|set, deltas| set.write_deferred_counts(deltas)));
        // A resume keeps many.
        self.ops.shrink_to_fit();
        Followed::All(std::mem::take(&mut self.ops))
    }
}

fn changes_at<'a, 'p>(
    after: WorldAt<'a, '_>,
    positions: impl Iterator<Item = &'p u32>,
) -> impl Iterator<Item = Change<'a>> {
    (after.history).changes_at(
        after.offset,
        after.catalog,
        positions.map(|&it| it as usize),
    )
}
