//! Finds the rows that a commit did not write, but whose partners it changed.
//!
//! They are read only if a value has gained its first partner for some topic, or lost its last.

use super::matching::{LINK_WORK_PER_ROW, Matching};
use crate::accounts::{Holders, Payer};
use crate::budget::{Budget, work};
use crate::read::{Snapshot, conceal_order};
use crate::topics::{Fit, Group, GroupId, Topics};
use foldhash::fast::FixedState;
use hashbrown::{HashMap, HashSet};
use worldkeep_query::{Filter, Key, Table};
use worldkeep_schema::{ColumnMask, Offset};
use worldkeep_state::Change;

/// A group with more distinct filters on one link takes any partner as mattering to one of them.
const FILTERS_TRIED_MAX: usize = 64;
/// A row's key is tested in a fraction of the time that reading it counts for.
const UNINDEXED_ROWS_PER_WORK: usize = 8;

/// The values of some columns whose rows a rule's link needs, and no index finds.
pub(super) struct Unindexed {
    group: GroupId,
    columns: ColumnMask,
    keys: HashSet<Key>,
}

/// Whether the rows with some key have one that passes a filter, both before and after the commit.
/// Finding out passes all its changes under that key, so it is done once.
pub(super) type Steady = HashMap<(Filter, Filter), bool, FixedState>;

/// One image of a changed row, as the far side of one link.
struct Partner<'p> {
    table: &'p Table,
    row: &'p [u8],
    /// Its other image, if that joins the same rows.
    twin: Option<&'p [u8]>,
    on: &'p [(usize, usize)],
}

impl Partner<'_> {
    /// False only if the rows that it joins have a partner in `filter` both before and after the
    /// commit, or neither.
    fn may_decide(&self, after: Snapshot, filter: &Filter, known: &mut Steady) -> bool {
        let matches = |row| filter.matches(self.table, row);
        if !matches(self.row) || self.twin.is_some_and(matches) {
            return false;
        }
        let on = self.on.iter().map(|&(_, far)| (far, far));
        let Some(peers) = Filter::joining(self.table, (self.table, self.row), on) else {
            return false;
        };
        let peers = peers.with_key_of(filter, self.table);
        let has_any =
            |at: Snapshot, peers: &Filter| at.scan_both(peers, Some(filter)).next().is_some();
        let is_steady = |(peers, _): &(Filter, _)| {
            has_any(after, peers) && has_any(after.at(Offset(after.offset.0 - 1)), peers)
        };
        if self.table.is_identified_by(peers.equal) {
            return true;
        }
        let key = (peers, filter.clone());
        let steady = known.get(&key).copied().unwrap_or_else(|| is_steady(&key));
        // A search that ended early must not mislead a group with another budget.
        if !after.budget.is_exhausted() {
            known.insert(key, steady);
        }
        !steady
    }
}

impl<'a> Matching<'a, '_> {
    pub(super) fn add_joined(&mut self, topics: &mut Topics, id: GroupId, change: &Change) {
        let (group, after) = (&topics[id], self.router.after);
        let near = after.catalog.table(group.form.table);
        self.router
            .charge_for(group, work::SEARCH, || group.holders.payer());
        let mut joined_rows = Vec::new();
        for (position, link) in group.search().links.iter().enumerate() {
            let is_moved = (link.on.iter()).any(|&(_, column)| change.columns.contains(column));
            let matters = is_moved || change.columns.intersects(group.tested[1 + position]);
            if link.table != change.table || !matters || near.holds_events() {
                continue;
            }
            let images = [(change.old, change.new), (change.new, change.old)];
            let images = images
                .into_iter()
                .filter_map(|(row, other)| Some((row?, other)));
            // After `NOT IN`, a NULL joins whatever there is.
            let nulls = Filter::null_in(near, link.on[0].0).filter(|_| link.kind.negated);
            let ways = std::iter::once(None).chain(nulls.as_ref().map(Some));
            for (nulls, (row, other)) in ways.flat_map(|way| images.clone().map(move |i| (way, i)))
            {
                let partner = Partner {
                    table: after.catalog.table(change.table),
                    row,
                    twin: other.filter(|_| !is_moved || nulls.is_some()),
                    on: if nulls.is_some() { &[] } else { &link.on },
                };
                let on = link.on.iter().map(|&(near, far)| (far, near));
                let joined = || {
                    nulls
                        .cloned()
                        .or_else(|| Filter::joining(near, (partner.table, row), on))
                };
                let payer = self.payer_for(topics, (group, position), &partner);
                let Some((payer, joined)) = payer.and_then(|payer| Some((payer, joined()?))) else {
                    continue;
                };
                let (payer, first) = (payer.filter(|_| !link.kind.of_rule), joined_rows.len());
                if !near.is_indexed_by(joined.equal) {
                    self.note_unindexed(id, joined);
                } else if self
                    .joined
                    .insert(((!link.kind.of_rule).then_some((id, payer)), joined.clone()))
                {
                    self.router
                        .follow_links((group, payer), after, |after: Snapshot| {
                            let mut rows = Vec::from_iter(after.scan(&joined));
                            if group.is_guarded {
                                conceal_order(&mut rows);
                            }
                            joined_rows.extend(rows.into_iter().map(|row| (row, payer)));
                        });
                    let count = joined_rows.len() - first;
                    // Snapshots in their place would cost as much again for each viewer.
                    (after.budget)
                        .raise(usize::from(link.kind.of_rule) * count * LINK_WORK_PER_ROW);
                    let work = count * work::UNWRITTEN_ROW;
                    self.router.charge_piece(work, payer, group.is_guarded);
                }
            }
        }
        let is_guarded = group.is_guarded;
        for (row, payer) in joined_rows {
            self.add_unwritten(topics, (near.id(), row), payer, is_guarded);
        }
        if after.budget.is_exhausted() {
            self.broken_groups.push(id);
        }
    }

    /// Who pays for the topics whose rows `partner` may decide. `None` if there are no such topics.
    fn payer_for(
        &self,
        topics: &Topics,
        (group, position): (&Group, usize),
        partner: &Partner,
    ) -> Option<Option<Payer>> {
        let may_decide = |filter: &Filter, payer| {
            let mut decides = false;
            self.router.charge_for(group, work::SEARCH, || payer);
            self.router
                .follow_links((group, payer), self.router.after, |after| {
                    decides = partner.may_decide(after, filter, &mut self.steady.borrow_mut());
                });
            decides
        };
        if group.search().driver != Some(position) {
            let (payer, mut filters) = (group.holders.payer(), group.link_filters(position));
            let are_many = payer.is_none() && filters.len() > FILTERS_TRIED_MAX;
            return (are_many || filters.any(|filter| may_decide(filter, payer))).then_some(payer);
        }
        let mut payers = Holders::default();
        group.near(partner.table, partner.row, |topic, fit| {
            let (topic, payer) = (&topics[topic], topics[topic].holders.payer());
            if fit == Fit::No {
                self.router.charge_for(group, work::SEARCH, || payer);
            } else if may_decide(&topic.selection().links[position].filter, payer) {
                payers.add(payer);
            }
        });
        (!payers.is_empty()).then(|| payers.payer())
    }

    fn note_unindexed(&mut self, group: GroupId, joined: Filter) {
        let is_it = |other: &Unindexed| (other.group, other.columns) == (group, joined.equal);
        let position = self.unindexed.iter().position(is_it).unwrap_or_else(|| {
            self.unindexed.push(Unindexed {
                group,
                columns: joined.equal,
                keys: HashSet::new(),
            });
            self.unindexed.len() - 1
        });
        self.unindexed[position].keys.insert(joined.key);
    }

    /// Passes once over a table for all the values that the commit changed, or over the rows that
    /// are watched if those are fewer. All such passes together may take `work_max`.
    #[cold]
    pub(super) fn add_unindexed(&mut self, topics: &mut Topics, work_max: usize) {
        let budget = Budget::new(work_max.saturating_mul(UNINDEXED_ROWS_PER_WORK));
        let after = self.router.after.spending(&budget);
        for Unindexed {
            group,
            columns,
            keys,
        } in std::mem::take(&mut self.unindexed)
        {
            let table = after.catalog.table(topics[group].form.table);
            let whole = Filter::all(table.id());
            let mut filters = vec![&whole];
            if after.rows_to_pass(&whole) > topics.len() && budget.spend(topics.len()) {
                let own = topics.iter().filter(|topic| topic.group == group);
                let watched = Vec::from_iter(own.map(|topic| &topic.selection().filter));
                let rows = watched.iter().map(|f| after.rows_to_pass(f) + work::LOOKUP);
                if rows.sum::<usize>() < after.rows_to_pass(&whole) {
                    filters = watched;
                }
            }
            let candidates = filters.into_iter().flat_map(|filter| after.scan(filter));
            let mut rows =
                Vec::from_iter(candidates.filter(|row| keys.contains(&table.key_of(row, columns))));
            conceal_order(&mut rows);
            (self.router.after.budget).raise(rows.len() * LINK_WORK_PER_ROW);
            for row in rows {
                if budget.is_exhausted() || self.router.after.budget.is_exhausted() {
                    break;
                }
                self.add_unwritten(topics, (table.id(), row), None, true);
            }
            if budget.is_exhausted() || self.router.after.budget.is_exhausted() {
                self.broken_groups.push(group);
            }
        }
        self.router.count_unbilled(budget.spent());
    }
}
