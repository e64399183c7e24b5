//! Finds the topics of one group that have a row, and charges those who hold them.
//!
//! A group that reads a table with a rule is not charged for, since the row may be hidden.

use crate::accounts::{Accounts, Payer, Stop};
use crate::budget::{Budget, work};
use crate::deltas::{Sides, TopicId};
use crate::read::{PREPAID_ROWS_MAX, Snapshot};
use crate::topics::{Fit, Group, GroupId, Topics};
use foldhash::fast::FixedState;
use hashbrown::HashSet;
use std::cell::Cell;
use worldkeep_query::{Filter, Link};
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
    /// Set while a row is routed for a reason that may be hidden.
    pub is_free: bool,
}

impl<'a, 'b> Router<'a, 'b> {
    #[inline]
    pub fn new(after: Snapshot<'a, 'b>, accounts: &'b Accounts) -> Self {
        Router {
            after,
            accounts,
            link_work_max: after.budget.left(),
            work: Cell::new(0),
            is_free: false,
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
        self.charge_for(group, work::SEARCH, || group.holders.payer());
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
        let mut hiding = HashSet::default();
        let mut check = |topic: TopicId, fit: Fit| {
            let payer = || topics[topic].holders.payer();
            if fit == Fit::No {
                self.charge_for(group, work::SEARCH, payer);
            } else if fit == Fit::Sure || self.selects(snapshot, (topics, topic), row, &mut hiding)
            {
                self.charge_for(group, work::HIT, payer);
                visit(topic);
            }
        };
        let Some(link) = search.driver.map(|link| &search.links[link]) else {
            return group.near(table, row, check);
        };
        let far = snapshot.catalog.table(link.table);
        if let Some(joined) = Filter::joining(far, (table, row), link.on.iter().copied()) {
            self.follow_links((group, group.holders.payer()), snapshot, |snapshot| {
                (snapshot.scan(&joined)).for_each(|partner| group.near(far, partner, &mut check));
            });
        }
    }

    /// `hiding` are the rules' links that the row has failed. Trying them again for each topic would
    /// let players use up the budget for shared links exactly when a hidden row fits their guess.
    fn selects<'t>(
        &self,
        snapshot: Snapshot<'a, '_>,
        (topics, id): (&'t Topics, TopicId),
        row: &[u8],
        hiding: &mut HashSet<&'t Link, FixedState>,
    ) -> bool {
        let (selection, payer) = (topics[id].selection(), topics[id].holders.payer());
        let group = topics.group_of(id);
        self.charge_for(group, selection.filter.work(row), || payer);
        if selection.links.is_empty() {
            return snapshot.selects(selection, row);
        }
        let table = snapshot.catalog.table(selection.filter.table);
        if !selection.filter.matches(table, row)
            || selection.links.iter().any(|link| hiding.contains(link))
        {
            return false;
        }
        let mut selects = false;
        self.follow_links((group, payer), snapshot, |snapshot| {
            let failed = snapshot.failed_link(selection, row);
            selects = failed.is_none();
            let is_sure = payer.is_none() && !snapshot.budget.is_exhausted();
            hiding.extend(failed.filter(|link| is_sure && link.kind.of_rule));
        });
        selects
    }

    /// What one player pays for gets a budget of its own, so that it cannot break the others' joins.
    /// It is left undone once that player is stopped.
    pub fn follow_links(
        &self,
        (group, payer): (&Group, Option<Payer>),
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
        self.settle(&budget, Some(payer), group.is_guarded);
    }

    /// Charges for a piece of the matching, and stops its payer if it could not be finished.
    pub fn settle(&self, budget: &Budget, payer: Option<Payer>, is_guarded: bool) {
        self.work.set(self.work.get() + budget.spent());
        self.charge_piece(budget.spent(), payer, is_guarded);
        if let Some(payer) = payer.filter(|_| budget.is_exhausted()) {
            self.accounts.stop(payer, Stop::TooLarge);
        }
    }

    /// For following one link or moving one boundary. If hidden rows may have a part in that, it is
    /// billed only as far as it is long, which keeps a player from holding the thread for free.
    pub fn charge_piece(&self, work: usize, payer: Option<Payer>, is_guarded: bool) {
        let free = if is_guarded || self.is_free {
            work.min(PREPAID_ROWS_MAX)
        } else {
            0
        };
        self.accounts.count_unbilled(free);
        self.accounts.charge(work - free, || payer);
    }

    /// Counts the work of `budget`, and bills `price` for it.
    pub fn charge(&self, budget: &Budget, price: usize, payer: Option<Payer>) {
        self.work.set(self.work.get() + budget.spent());
        self.accounts
            .count_unbilled(budget.spent().saturating_sub(price));
        self.accounts.charge(price, || payer);
    }

    pub fn count_unbilled(&self, work: usize) {
        self.work.set(self.work.get() + work);
        self.accounts.count_unbilled(work);
    }

    #[inline]
    pub fn charge_for(&self, group: &Group, work: usize, payer: impl FnOnce() -> Option<Payer>) {
        match group.is_guarded || self.is_free {
            true => self.accounts.count_unbilled(work),
            false => self.accounts.charge(work, payer),
        }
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
