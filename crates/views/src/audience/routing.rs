//! Finds the topics of one group that have a row, and charges those who hold them.

use crate::accounts::{Accounts, Payer, Stop};
use crate::budget::{Budget, work};
use crate::deltas::{Sides, TopicId};
use crate::read::Snapshot;
use crate::topics::{Fit, Group, GroupId, Topics};
use std::cell::Cell;
use worldkeep_query::Filter;
use worldkeep_schema::Offset;
use worldkeep_state::Change;

#[derive(Clone, Copy, Debug)]
pub(super) struct Hit {
    /// A position among the affected rows.
    pub row: u32,
    pub topic: TopicId,
    /// The topic's. Having it here saves most commits from reading the topic at all.
    pub group: GroupId,
    pub sides: Sides,
}

/// For one transaction.
pub(super) struct Router<'a, 'b> {
    /// The world after the transaction. Its budget is for the links that several players share.
    pub after: Snapshot<'a, 'b>,
    pub accounts: &'b Accounts,
    /// For each link that one player pays for.
    link_work_max: usize,
    /// Done outside the shared budget.
    pub work: Cell<usize>,
}

impl<'a, 'b> Router<'a, 'b> {
    #[inline]
    pub fn new(after: Snapshot<'a, 'b>, accounts: &'b Accounts) -> Self {
        Router {
            after,
            accounts,
            link_work_max: after.budget.left(),
            work: Cell::new(0),
        }
    }

    /// Appends the topics of a group that have the row, merging those that have it on both sides.
    #[inline]
    pub fn find_hits(
        &self,
        (topics, id): (&Topics, GroupId),
        (row, change): (u32, &Change),
        hits: &mut Vec<Hit>,
    ) {
        let (group, first) = (&topics[id], hits.len());
        (self.accounts).charge(work::SEARCH, || group.holders.payer());
        let mut find = |snapshot, value, sides| {
            self.for_each_topic(snapshot, (topics, group), value, |topic| {
                hits.push(Hit {
                    row,
                    topic,
                    group: id,
                    sides,
                })
            });
        };
        if let Some(new) = change.new
            && !change.columns.intersects(group.tested[0])
            && change.old.is_some()
            && group.tested.len() == 1
        {
            return find(self.after, new, Sides::BOTH);
        }
        if let Some(old) = change.old {
            let before = self.after.at(Offset(self.after.offset.0 - 1));
            find(before, old, Sides::BEFORE);
        }
        if let Some(new) = change.new {
            find(self.after, new, Sides::AFTER);
        }
        if hits.len() > first + 1 {
            merge(hits, first);
        }
    }

    /// May visit a topic twice.
    #[inline]
    fn for_each_topic(
        &self,
        snapshot: Snapshot<'a, '_>,
        (topics, group): (&Topics, &Group),
        row: &[u8],
        mut visit: impl FnMut(TopicId),
    ) {
        let (search, table) = (group.search(), snapshot.catalog.table(group.form.table));
        let mut check = |topic: TopicId, fit: Fit| {
            let payer = || topics[topic].holders.payer();
            if fit == Fit::No {
                self.accounts.charge(work::SEARCH, payer);
            } else if fit == Fit::Sure || self.selects(snapshot, topics, topic, row) {
                self.accounts.charge(work::HIT, payer);
                visit(topic);
            }
        };
        let Some(link) = search.driver.map(|link| &search.links[link]) else {
            return group.near(table, row, check);
        };
        let far = snapshot.catalog.table(link.table);
        if let Some(joined) = Filter::joining(far, (table, row), link.on.iter().copied()) {
            self.follow_links(group.holders.payer(), snapshot, |snapshot| {
                (snapshot.scan(&joined)).for_each(|partner| group.near(far, partner, &mut check));
            });
        }
    }

    fn selects(
        &self,
        snapshot: Snapshot<'a, '_>,
        topics: &Topics,
        id: TopicId,
        row: &[u8],
    ) -> bool {
        let (selection, payer) = (topics[id].selection(), topics[id].holders.payer());
        (self.accounts).charge(selection.filter.work(row), || payer);
        if selection.links.is_empty() {
            return snapshot.selects(selection, row);
        }
        let mut selects = false;
        self.follow_links(payer, snapshot, |snapshot| {
            selects = snapshot.selects(selection, row);
        });
        selects
    }

    /// What one player pays for gets a budget of its own, so that it cannot break the others' joins.
    /// It is left undone once that player is stopped.
    pub fn follow_links(
        &self,
        payer: Option<Payer>,
        snapshot: Snapshot<'a, '_>,
        follow: impl FnOnce(Snapshot<'a, '_>),
    ) {
        let Some(payer) = payer else {
            return follow(snapshot);
        };
        if self.accounts.stop_of(Some(payer)).is_some() {
            return;
        }
        let budget = Budget::new(self.link_work_max);
        follow(snapshot.spending(&budget));
        self.settle(&budget, Some(payer));
    }

    /// Charges for a piece of the matching, and stops its payer if it could not be finished.
    pub fn settle(&self, budget: &Budget, payer: Option<Payer>) {
        self.charge(budget, payer);
        if let Some(payer) = payer.filter(|_| budget.is_exhausted()) {
            self.accounts.stop(payer, Stop::TooLarge);
        }
    }

    pub fn charge(&self, budget: &Budget, payer: Option<Payer>) {
        self.work.set(self.work.get() + budget.spent());
        self.accounts.charge(budget.spent(), || payer);
    }

    /// Keeps the next rows from paying for the topics of players who were just stopped.
    #[inline]
    pub fn unlist_stopped(&self, topics: &mut Topics) {
        while let Some(payer) = self.accounts.next_stopped() {
            topics.unlist_those_of(payer);
        }
    }
}

/// Sorts the hits from `first` on, and joins those of one row and topic.
pub(super) fn merge(hits: &mut Vec<Hit>, first: usize) {
    hits[first..].sort_unstable_by_key(|hit| (hit.row, hit.topic));
    let mut kept = first;
    for next in first..hits.len() {
        let hit = hits[next];
        match hits[first..kept].last_mut() {
            Some(last) if (last.row, last.topic) == (hit.row, hit.topic) => {
                last.sides = last.sides | hit.sides
            }
            _ => {
                hits[kept] = hit;
                kept += 1;
            }
        }
    }
    hits.truncate(kept);
}
