//! One standing query of one viewer, and the topics that it comes to.

use super::TopicIds;
use super::blame::MoveBill;
use super::tries::Tries;
use crate::deltas::TopicId;
use crate::plans::Prepared;
use crate::topics::{Contest, Role, Topics};
use foldhash::quality::FixedState;
use hashbrown::HashSet;
use smallvec::{Array, SmallVec};
use std::cell::{LazyCell, RefCell};
use std::hash::BuildHasher;
use std::sync::Arc;
use worldkeep_protocol::{Query, QueryError, QueryId};
use worldkeep_query::{
    AnchorRows, AnchorSelections, Anchors, Bound, Filter, HiddenSearch, Meter, Order, Selection,
};
use worldkeep_schema::{Codec, ColumnMask, DecodeError, Identity, Reader, TableId, Value};
use worldkeep_search::{Search, Snapshot, work};

/// The places of this many topics are fetched side by side, before any is looked up.
const FORESEEN_MAX: usize = 32;
/// Every binding decodes the parameters again, also those that the query does not use.
const DECODED_BYTES_PER_STEP: usize = 16;

#[derive(Clone)]
pub(crate) struct Subscription {
    pub id: QueryId,
    pub prepared: Arc<Prepared>,
    /// Encoded, which is their smallest form, and fit for any later plan of the text.
    parameters: SmallVec<[u8; 24]>,
    /// Those that it watches and those that it follows. Sorted and distinct.
    pub topics: SmallVec<[TopicId; 10]>,
    topic_bytes: u32,
    forms_max: u16,
    /// A one-off query applies its `LIMIT` by itself, and needs no ranking.
    pub is_one_off: bool,
    guarded: Option<Box<Guarded>>,
    pub(super) moves: MoveBill,
}

/// What stands for the topics of a query that reads a table with a rule, which are hidden.
#[derive(Clone, Default)]
struct Guarded {
    topic_count: usize,
    tries: SmallVec<[Tries; 2]>,
    /// As in [`Bound::fingerprint`].
    fingerprint: u64,
}

/// Makes a topic of whatever a binding reads.
struct Follower<'a, 'b, 't> {
    snapshot: Snapshot<'a, 'b>,
    topics: &'t mut Topics,
    /// The viewer's topics so far, sorted.
    held: &'t [TopicId],
    found: TopicIds,
    bytes: usize,
    /// At least as many as it has found, and what the last had, if a key is all that it asks.
    forms: (usize, Option<(TableId, ColumnMask, Role)>),
    guarded: Guarded,
}

impl Subscription {
    /// It has no topics until it is bound.
    pub fn new(id: QueryId, prepared: Arc<Prepared>, query: &Query) -> Subscription {
        Subscription {
            id,
            prepared,
            parameters: query.parameters.to_bytes()[..].into(),
            topics: SmallVec::new(),
            topic_bytes: 0,
            forms_max: 0,
            is_one_off: false,
            guarded: None,
            moves: MoveBill::default(),
        }
    }

    pub fn query(&self) -> Query {
        let parameters = self.parameters().into_iter();
        Query {
            text: self.prepared.text.to_string(),
            parameters: (parameters.map(|(name, value)| (name.to_owned(), value))).collect(),
        }
    }

    fn parameters(&self) -> SmallVec<[(&str, Value); 2]> {
        let mut reader = Reader::new(&self.parameters);
        let count = reader.length().expect("its own encoding");
        let next = |_| Ok::<_, DecodeError>((reader.str()?, Value::decode(&mut reader)?));
        // Values nested more deeply than any type are refused by binding as missing.
        ((0..count).map(next).collect::<Result<_, _>>()).unwrap_or_default()
    }

    /// What it takes of a Hello, but for its id and the length of its text.
    pub fn sent_bytes(&self) -> usize {
        self.prepared.text.len() + self.parameters.len()
    }

    pub fn held_bytes(&self) -> usize {
        self.prepared.bytes() + self.parameters.len() + self.topic_bytes as usize
    }

    /// What its topics count as.
    #[inline]
    pub fn topic_count(&self) -> usize {
        (self.guarded.as_ref()).map_or(self.topics.len(), |guarded| guarded.topic_count)
    }

    /// `None` unless it reads a table with a rule. It changes with the visible rows that it follows.
    #[inline]
    pub fn fingerprint(&self) -> Option<u64> {
        self.guarded.as_ref().map(|guarded| guarded.fingerprint)
    }

    /// At least the number of times that a commit looks for its topics, for a row of any one table.
    #[inline]
    pub fn forms_max(&self) -> usize {
        self.forms_max.into()
    }

    #[inline]
    pub fn tries(&self) -> &[Tries] {
        self.guarded.as_ref().map_or(&[], |guarded| &guarded.tries)
    }

    /// For the work of keeping it. Hidden rows may decide whether a one-off query has to be kept.
    pub fn holding_meter(&self) -> Meter {
        match self.is_one_off && self.prepared.plan.has_rules() {
            true => Meter::Hidden,
            false => Meter::Open,
        }
    }

    /// One that only holds `topics`, which count toward no limit.
    pub fn holding(&self, topics: TopicIds) -> Subscription {
        Subscription {
            topics: distinct(topics)[..].into(),
            guarded: Some(Box::default()),
            ..self.clone()
        }
    }

    /// It then costs nothing.
    pub fn unbind(&mut self) {
        (self.topics, self.forms_max, self.guarded) = Default::default();
    }

    /// Replaces its topics, holding and releasing none. Unchanged on an error.
    /// Returns the `LIMIT` of a one-off query.
    #[inline]
    pub fn bind(
        &mut self,
        snapshot: Snapshot,
        topics: &mut Topics,
        (viewer, held): (Identity, &[TopicId]),
    ) -> Result<Option<(usize, Order)>, QueryError> {
        let mut follower = Follower {
            snapshot,
            topics,
            held,
            found: TopicIds::new(),
            bytes: 0,
            forms: (0, None),
            guarded: Guarded::default(),
        };
        let bound = self.find_topics(&mut follower, viewer);
        let limit = bound.map_err(|error| blame(self.id, error))?;
        self.topic_bytes = follower.bytes.try_into().unwrap_or(u32::MAX);
        self.forms_max = follower.forms.0.try_into().unwrap_or(u16::MAX);
        self.topics = distinct(follower.found)[..].into();
        if self.prepared.plan.has_rules() {
            **self.guarded.get_or_insert_default() = follower.guarded;
        }
        Ok(limit)
    }

    fn find_topics(
        &self,
        follower: &mut Follower,
        viewer: Identity,
    ) -> Result<Option<(usize, Order)>, QueryError> {
        let (plan, snapshot) = (&self.prepared.plan, follower.snapshot);
        let decoding = self.parameters.len() / DECODED_BYTES_PER_STEP;
        snapshot.budget.spend_on(self.holding_meter(), decoding);
        let Bound {
            selections,
            mut limit,
            fingerprint,
        } = plan.bind(snapshot.catalog, &self.parameters(), viewer, follower)?;
        follower.guarded.fingerprint = fingerprint;
        let meter = if plan.hides_rows() {
            Meter::Hidden
        } else {
            Meter::Open
        };
        let first = follower.found.len();
        let add_all = |role| {
            snapshot.paid_on(meter, |snapshot| {
                follower.add_all((snapshot, meter), role, selections)
            });
        };
        match limit.take_if(|_| !self.is_one_off) {
            None => add_all(Role::Rows(plan.columns())),
            Some((0, _)) => {}
            Some((limit, order)) => {
                add_all(Role::Feed);
                let (mut seen, found) = (HashSet::new(), follower.found[first..].iter());
                let contest = Contest {
                    table: plan.table(),
                    feeds: found.copied().filter(|&feed| seen.insert(feed)).collect(),
                    order,
                    limit,
                };
                snapshot.budget.check()?;
                follower.add_ranking(meter, plan.columns(), contest);
            }
        }
        snapshot.budget.check().map(|()| limit)
    }
}

impl Follower<'_, '_, '_> {
    #[inline]
    fn add(&mut self, (snapshot, meter): (Snapshot, Meter), role: Role, selection: Selection) {
        if meter == Meter::Open {
            self.bytes += selection.bytes();
            self.guarded.topic_count += 1;
        }
        let (filter, links) = (&selection.filter, selection.links.len());
        let form = (links + filter.tests.len() == 0).then_some((filter.table, filter.equal, role));
        if form.is_none() || form != self.forms.1 {
            self.forms = (self.forms.0 + 1 + links, form);
        }
        let count_before = self.topics.len();
        let topic = self.topics.selection(snapshot, role, selection);
        if self.topics.len() == count_before && self.held.binary_search(&topic).is_err() {
            snapshot.budget.charge_as_unshared(work::TOPIC);
        }
        self.found.push(topic);
    }

    /// Stops once the budget is exhausted.
    fn add_all(&mut self, on: (Snapshot, Meter), role: Role, selections: Vec<Selection>) {
        for selection in selections.iter().take(FORESEEN_MAX) {
            self.topics.foresee(role, selection);
        }
        for selection in selections.into_iter().take_while(|_| on.0.budget.spend(1)) {
            self.add(on, role, selection);
        }
    }

    fn add_ranking(&mut self, meter: Meter, columns: ColumnMask, contest: Contest) {
        if meter != Meter::Open
            && let Some(known) = self.topics.known_ranking(columns, &contest)
        {
            return self.found.push(known);
        }
        let topics = RefCell::new(&mut *self.topics);
        let search = || Search {
            selections: topics.borrow().feeds(&contest).cloned().collect(),
            first: Some((
                contest.order.clone(),
                contest.limit + Contest::SPARE_ROWS_MAX,
            )),
        };
        let ranking = self.snapshot.search(meter, search, |snapshot, found| {
            (topics.borrow_mut()).ranking(snapshot, (columns, contest.clone()), (self.held, found))
        });
        self.found.extend(ranking.flatten());
    }

    /// Follows the partners that a selection's rows may have, or those of its one row.
    fn add_partners(&mut self, on: (Snapshot, Meter), selection: &Selection, is_one: bool) {
        let (snapshot, filter) = (on.0, &selection.filter);
        let table = snapshot.catalog.table(filter.table);
        let only_row = is_one.then(|| snapshot.scan(filter).next());
        for link in &selection.links {
            let far = snapshot.catalog.table(link.filter.table);
            let partners = match only_row {
                None => Some(link.filter.clone()),
                Some(row) => {
                    row.and_then(|row| link.partners_of((table, row), far))
                        .map(|joined| Filter {
                            tests: link.filter.tests.clone(),
                            ..joined
                        })
                        // The row's value may replace one that a rule fixed, and lead to hidden rows.
                        .filter(|partners| partners.implies(&link.filter, far))
                }
            };
            if let Some(partners) = partners {
                self.add(on, anchor(link.columns().1, on.1), partners.into());
            }
        }
    }
}

impl<'a> Anchors<'a> for Follower<'a, '_, '_> {
    fn read(
        &mut self,
        selections: AnchorSelections,
        used: ColumnMask,
        meter: Meter,
    ) -> Result<AnchorRows<'a>, QueryError> {
        let rows = self.snapshot.followed_rows(&selections, meter);
        let visible = LazyCell::new(|| HashSet::<&[u8]>::from_iter(rows.iter().copied()));
        self.snapshot.paid_on(meter, |snapshot| {
            for mut selection in selections {
                let mut used = used;
                if !selection.links.is_empty() {
                    let (filter, links) = (&selection.filter, &selection.links);
                    let table = snapshot.catalog.table(filter.table);
                    // Following a row that a rule's link hides would show when it passes the filter.
                    let may_be_hidden = || {
                        meter == Meter::Hidden
                            && links.iter().any(|link| link.kind.of_rule)
                            && !snapshot.scan(filter).any(|row| visible.contains(row))
                    };
                    let is_one = table.is_identified_by(filter.equal) && !may_be_hidden();
                    self.add_partners((snapshot, meter), &selection, is_one);
                    links.iter().for_each(|link| used.0 |= link.columns().0.0);
                    // Its partners change with the row, even while it has none.
                    if is_one {
                        selection.links = Box::default();
                    }
                }
                self.add((snapshot, meter), anchor(used, meter), selection);
            }
        });
        drop(visible);
        self.snapshot.budget.check().map(|()| rows)
    }

    fn charge(&mut self, steps: usize, meter: Meter) {
        self.snapshot.budget.spend_on(meter, steps);
    }

    fn prepay(&mut self, search: &HiddenSearch) -> Result<(), QueryError> {
        let count = search.filters.len() * search.copies;
        self.guarded.topic_count += count;
        self.bytes += count * search.bytes;
        let is_exact = search.tests == 0 && search.links.is_empty() && !search.is_sorted;
        let hasher = FixedState::default();
        for filter in &search.filters[..if is_exact { 1 } else { search.filters.len() }] {
            let ranges = filter
                .ranges()
                .fold(0, |mask: u128, range| mask | 1 << range.0);
            let form = (
                filter.table,
                filter.equal,
                search.rule_columns,
                ranges,
                search.links,
            );
            self.guarded.tries.push(Tries {
                table: filter.table,
                form: hasher.hash_one(form) as u32,
                key: hasher.hash_one(&filter.key) as u32,
                count: if is_exact { 0 } else { search.copies as u32 },
            });
        }
        self.snapshot.prepay(search)
    }

    fn close_rule(&mut self) -> Result<(), QueryError> {
        self.snapshot.budget.close_rule()
    }

    fn pay(&mut self, steps: usize) -> Result<(), QueryError> {
        self.snapshot.pay(steps)
    }
}

fn anchor(used: ColumnMask, meter: Meter) -> Role {
    let is_hidden = meter != Meter::Open;
    Role::Anchor { used, is_hidden }
}

pub(crate) fn blame(query: QueryId, error: QueryError) -> QueryError {
    QueryError {
        query: Some(query),
        ..error
    }
}

#[inline]
pub(crate) fn distinct<A: Array<Item: Ord>>(mut items: SmallVec<A>) -> SmallVec<A> {
    items.sort_unstable();
    items.dedup();
    items
}
