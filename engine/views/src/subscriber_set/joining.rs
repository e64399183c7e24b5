//! Finds the rows that a commit did not write, but whose partners it changed.
//!
//! They are read only if a value has gained its first partner for some topic, or lost its last.

use super::matching::{Matching, Reached};
use crate::topics::{Fit, TopicGroup, TopicGroupId, Topics};
use crate::work_cause::WorkCause;
use foldhash::fast::FixedState;
use hashbrown::{HashMap, HashSet};
use std::cell::RefCell;
use std::hash::BuildHasher;
use worldkeep_query::{Filter, Selection, Table};
use worldkeep_schema::{ColumnMask, Offset};
use worldkeep_search::{SHORT_WORK_MAX, WorldAt, conceal_order, work};
use worldkeep_state::Change;

/// The position of a short search that found nothing, which is not worth remembering.
const NO_ROWS: usize = usize::MAX;
/// So many answers are remembered in a [`Steady`].
const STEADY_MAX: usize = 1 << 14;
/// A remembered selection takes the memory of this many hits, and a row or a cause that of this many.
const HITS_PER_SELECTION: usize = 16;
const HITS_PER_REACHED: usize = 4;

/// What one commit has followed so far.
#[derive(Default)]
pub(super) struct Joins {
    /// The price of each search for rows, and its position among those reached unless it was too long.
    searches: HashMap<Vec<Selection>, (usize, Option<usize>), FixedState>,
    /// The causes that have counted each, by its hash.
    counted: HashSet<(WorkCause, u64), FixedState>,
    steady: RefCell<Steady>,
    /// The memory of all that it has reached, in hits.
    size: usize,
}

/// Whether the rows with some key have one that passes a filter, both before and after the commit.
/// Finding out passes all its changes under that key, so it is done once.
type Steady = HashMap<(Filter, Filter), bool, FixedState>;

/// One image of a changed row, as the far side of one semi-join.
struct Partner<'p> {
    table: &'p Table,
    row: &'p [u8],
    /// Its other image, if that joins the same rows.
    twin: Option<&'p [u8]>,
    on: &'p [(usize, usize)],
    /// The columns that changed, unless it has come, gone or moved.
    changed: Option<ColumnMask>,
}

impl Partner<'_> {
    /// False only if the rows that it joins have a partner in `filter` both before and after the
    /// commit, or neither.
    fn may_decide(
        &self,
        after: WorldAt,
        (group, at, filter): (&TopicGroup, usize, &Filter),
        known: &mut Steady,
    ) -> bool {
        let matches = |row| filter.matches(self.table, row);
        if !matches(self.row) || self.twin.is_some_and(matches) {
            return false;
        }
        let on = self.on.iter().map(|&(_, far)| (far, far));
        let joined = || Filter::joining(self.table, (self.table, self.row), on.clone());
        let Some(peers) = joined().and_then(|it| it.with_key_of(filter, self.table)) else {
            return false;
        };
        let is_steady = |(peers, _): &(Filter, _)| {
            let listed = group.listed_partners((at, filter), joined);
            // Any other search of a cell would pass its hidden rows.
            let unlisted = (!filter.has_cells_in(ColumnMask::ALL)).then_some(peers);
            let has_any = |at: WorldAt| {
                (listed.iter().flatten().chain(unlisted)).any(|it| at.has_any(it, filter))
            };
            has_any(after) && has_any(after.at(Offset(after.offset.0 - 1)))
        };
        if self.table.is_identified_by(peers.non_null(self.table)) {
            return true;
        }
        let key = (peers, filter.clone());
        let steady = known.get(&key).copied().unwrap_or_else(|| is_steady(&key));
        // A search that ended early must not mislead one with another budget.
        if !after.budget.is_exhausted() {
            if known.len() == STEADY_MAX {
                known.clear();
            }
            known.insert(key, steady);
        }
        !steady
    }
}

impl<'a> Matching<'a, '_, '_> {
    pub(super) fn add_joined(&mut self, topics: &mut Topics, id: TopicGroupId, change: &Change) {
        let (after, Some(before)) = (self.router.after, self.router.begin_try(id)) else {
            return;
        };
        let size_before = self.joins.size;
        let near = after.catalog.table(topics[id].form.table);
        self.router.count_look_up(topics, id, change.table);
        let mut searches = Vec::new();
        let semi_joins = topics[id].search().semi_joins.clone();
        for (position, semi_join) in semi_joins.iter().enumerate() {
            let is_moved =
                (semi_join.on.iter()).any(|&(_, column)| change.columns.contains(column));
            let matters = is_moved || change.columns.intersects(topics[id].tested[1 + position]);
            if semi_join.table != change.table || !matters || near.holds_events() {
                continue;
            }
            let (router, far) = (&*self.router, after.catalog.table(semi_join.table));
            let images = [
                (router.before(), change.old, change.new),
                (after, change.new, change.old),
            ];
            let images = images.map(|(at, row, other)| {
                Some((
                    row.filter(|row| router.passes_gate(at, (id, &semi_join.gate), (far, row)))?,
                    other,
                ))
            });
            let images = images.into_iter().flatten();
            // After `NOT IN`, a NULL joins whatever there is.
            let nulls = Filter::null_in(near, semi_join.on[0].0).filter(|_| semi_join.kind.negated);
            let ways = std::iter::once(None).chain(nulls.as_ref().map(Some));
            for (nulls, (row, other)) in ways.flat_map(|way| images.clone().map(move |i| (way, i)))
            {
                let partner = Partner {
                    table: far,
                    row,
                    twin: other.filter(|_| !is_moved || nulls.is_some()),
                    on: if nulls.is_some() { &[] } else { &semi_join.on },
                    changed: (!is_moved).then_some(change.columns),
                };
                let (causes, excluded) =
                    topics.without_excluded((id, 1 + position), (far, row), |topics| {
                        self.causes_decided(topics, (&topics[id], position), &partner)
                    });
                router.count_refiling(excluded, |_| true);
                if causes.is_empty() {
                    continue;
                }
                let on = semi_join.on.iter().map(|&(near, far)| (far, near));
                let joined =
                    (nulls.cloned()).or_else(|| Filter::joining(near, (partner.table, row), on));
                let Some(joined) = joined else { continue };
                // A player picks the values of its own semi-joins, but not those of a rule's.
                if semi_join.kind.of_rule || near.is_public() {
                    searches.push((vec![joined.into()], causes));
                    continue;
                }
                for cause in causes {
                    let permitted = topics[id].permitted_rows(joined.clone(), cause);
                    let picks_cell = |it: &Selection| it.filter.has_cells_in(joined.equal);
                    if router.lists_nothing && permitted.iter().any(picks_cell) {
                        router.broken.borrow_mut().push(cause);
                    } else if !permitted.is_empty() {
                        searches.push((permitted, vec![cause]));
                    }
                }
            }
        }
        for (joined, causes) in searches {
            let (price, position) = self.reach_rows_of(&joined);
            // No player is charged for preparing a search, but it takes the commit's time.
            self.router.count_try(None, work::TOPIC);
            if position == Some(NO_ROWS) {
                (causes.into_iter()).for_each(|it| self.router.put_down_to(it, price));
                continue;
            }
            self.joins.size += causes.len() * HITS_PER_REACHED;
            let search = FixedState::default().hash_one(&joined);
            for cause in causes
                .into_iter()
                .filter(|&it| self.joins.counted.insert((it, search)))
            {
                self.router.put_down_to(cause, price);
                match position {
                    Some(position) => self.reached[position].causes.push(cause),
                    None => self.router.broken.get_mut().push(cause),
                }
            }
        }
        if self.joins.size > self.hits_max.max(size_before) {
            self.router.give_up(id);
        }
        self.router.end_try(id, before);
        self.report(topics);
    }

    /// Does that once in a commit. Returns what [`Joins::searches`] keeps.
    fn reach_rows_of(&mut self, joined: &[Selection]) -> (usize, Option<usize>) {
        if let Some(&known) = self.joins.searches.get(joined) {
            return known;
        }
        let table = joined[0].filter.table;
        let (router, most) = (&self.router, self.router.search_work_max);
        let (rows, work) = router.search(router.after, (0, most), |after| {
            // Too many rows are not even begun, so that they hold up nobody else.
            let least: usize = joined.iter().map(|it| after.least_rows_to_pass(it)).sum();
            let mut rows = (least <= most).then(|| after.rows_of(joined).into_vec())?;
            if !after.catalog.table(table).is_public() {
                conceal_order(&mut rows);
            }
            Some(rows)
        });
        let rows = rows.flatten();
        if rows.as_ref().is_some_and(Vec::is_empty) && work <= SHORT_WORK_MAX {
            return (work, Some(NO_ROWS));
        }
        self.joins.size += joined.len() * HITS_PER_SELECTION
            + rows.as_ref().map_or(0, Vec::len) * HITS_PER_REACHED;
        let price = work + rows.as_ref().map_or(0, Vec::len) * work::UNWRITTEN_ROW;
        let found = (price, rows.is_some().then_some(self.reached.len()));
        let causes = Vec::new();
        self.reached.extend(rows.map(|rows| Reached {
            table,
            rows,
            causes,
        }));
        self.joins.searches.insert(joined.to_vec(), found);
        found
    }

    /// The causes of the topics whose rows `partner` may decide.
    fn causes_decided(
        &self,
        topics: &Topics,
        (group, position): (&TopicGroup, usize),
        partner: &Partner,
    ) -> Vec<WorkCause> {
        let (router, mut causes) = (&self.router, Vec::new());
        let mut try_filter = |filter: &Filter, cause| {
            // Only the columns that other topics test may have led here.
            let is_idle = (partner.changed).is_some_and(|it| !it.intersects(filter.columns()));
            router.count_try(Some(cause), work::SEARCH);
            if is_idle || !filter.matches(partner.table, partner.row) {
                return;
            }
            let decides = router.search_for(cause, router.after, |after| {
                partner.may_decide(
                    after,
                    (group, position, filter),
                    &mut self.joins.steady.borrow_mut(),
                )
            });
            causes.extend((decides == Some(true)).then_some(cause));
        };
        if group.search().driver == Some(position) {
            group.near(partner.table, partner.row, |topic, fit| match fit {
                Fit::No => router.count_try(None, work::SEARCH),
                _ => try_filter(
                    &topics[topic].selection().semi_joins[position].filter,
                    WorkCause::Topic(topic),
                ),
            });
        } else {
            let filters = group.semi_join_filters(position, (partner.table, partner.row));
            filters.for_each(|(filter, cause)| try_filter(filter, *cause));
        }
        causes
    }
}
