//! One subscribed query of one connection, and the topics that it comes to.

use super::TopicIds;
use super::parties::follows_hidden;
use crate::anchors::WorstCase;
use crate::deltas::TopicId;
use crate::encoder::CacheOutput;
use crate::plans::{Plans, Prepared};
use crate::topics::{RankingSpec, Role, Topics, sole_code};
use hashbrown::HashSet;
use smallvec::{Array, SmallVec};
use std::cell::RefCell;
use std::sync::Arc;
use worldkeep_protocol::{
    FIRST_LIST_SHAPE, Query, QueryError, QueryErrorKind, QueryId, TableShape,
};
use worldkeep_query::{
    AnchorRows, AnchorSelections, Anchors, Bound, Catalog, Filter, Grain, Guard, HiddenSearch,
    Meter, Order, Selection, Window,
};
use worldkeep_schema::{
    Codec, ColumnMask, DecodeError, Identity, Principal, Reader, TableId, Value,
};
use worldkeep_search::WorldAt;

/// The places of this many topics are fetched side by side, before any is looked up.
const FORESEEN_MAX: usize = 32;
/// Every binding decodes the parameters again, also those that the query does not use.
const DECODED_BYTES_PER_STEP: usize = 16;

/// As the client sent it, so it is fit for any schema.
#[derive(Clone)]
pub(crate) struct SubscribedQuery {
    pub id: QueryId,
    pub text: Arc<str>,
    /// Its number, if it is a list.
    pub list: Option<u16>,
    /// It is coarse once it has had to make room for its connection's other queries. It stays so, since the order
    /// of rows must not show when it was bound.
    pub grain: Grain,
    /// Encoded, which is their smallest form.
    parameters: SmallVec<[u8; 24]>,
}

#[derive(Clone)]
pub(crate) struct Subscription {
    pub query: SubscribedQuery,
    pub prepared: Arc<Prepared>,
    /// Those that it watches and those that it follows. Sorted and distinct.
    pub topics: SmallVec<[TopicId; 10]>,
    /// What those count as. Under a rule that is their worst case, since they are hidden.
    topic_count: u32,
    pub(super) topic_bytes: u32,
    /// For a list: what each block takes to describe it.
    pub(super) shape_bytes: u32,
    pub(super) follows_hidden: bool,
    pub(super) may_be_coarser: bool,
    /// The publish that has just evicted its connection gives it other rows.
    pub(super) is_outdated: bool,
    pub(super) move_work: usize,
    /// Set if its topics are that window's cells, each known by its key alone, and the one row that it follows.
    pub(super) window: Option<Window>,
}

/// Makes a topic of whatever a binding reads.
struct TopicFinder<'a, 'b, 't> {
    world_at: WorldAt<'a, 'b>,
    topics: &'t mut Topics,
    found: TopicIds,
    count: usize,
    bytes: usize,
    worst_case: WorstCase,
}

impl SubscribedQuery {
    pub fn new((id, query): &(QueryId, Query)) -> SubscribedQuery {
        SubscribedQuery {
            id: *id,
            list: query.list,
            grain: Grain::Fine,
            text: query.text[..].into(),
            parameters: query.parameters.to_bytes()[..].into(),
        }
    }

    /// What it returns has no topics until it is bound.
    pub fn plan(
        &self,
        world_at: WorldAt,
        plans: &mut Plans,
        principal: Principal,
    ) -> Result<Subscription, QueryError> {
        let prepared = plans.get(
            world_at.catalog,
            (&self.text, principal.admin),
            world_at.budget,
        );
        let prepared = prepared.map_err(|error| blame(self.id, error))?;
        let (plan, kind) = (&prepared.plan, QueryErrorKind::Unsupported);
        let problem = match self.list {
            None => plan
                .count()
                .map(|_| "COUNT(*) is no row of a table, so subscribe to it as a list"),
            Some(FIRST_LIST_SHAPE..) => Some("a list's number must be below 32768"),
            Some(_) => (world_at.catalog.table(plan.table()).holds_events())
                .then_some("events are not kept, so they cannot be a list"),
        };
        if let Some(reason) = problem {
            return Err(QueryError {
                query: Some(self.id),
                kind,
                reason: reason.to_owned(),
            });
        }
        let mut subscription = Subscription {
            query: SubscribedQuery {
                text: prepared.text.clone(),
                ..self.clone()
            },
            prepared,
            topics: SmallVec::new(),
            topic_count: 0,
            topic_bytes: 0,
            move_work: 0,
            window: None,
            shape_bytes: 0,
            follows_hidden: false,
            may_be_coarser: false,
            is_outdated: false,
        };
        let plan = &subscription.prepared.plan;
        if self.list.is_some() && plan.count().is_none() {
            let bytes = (world_at.catalog.table(plan.table())).shape_bytes(subscription.columns());
            subscription.shape_bytes = bytes.try_into().unwrap_or(u32::MAX);
        }
        Ok(subscription)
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
        self.text.len() + self.parameters.len()
    }
}

impl Subscription {
    /// That of the topics which its connection gets.
    #[inline]
    pub fn role(&self) -> Role {
        match self.prepared.plan.count() {
            Some(_) => Role::Count(self.shape_id()),
            None => Role::Rows(CacheOutput {
                shape: self.shape_id(),
                columns: self.columns(),
            }),
        }
    }

    #[inline]
    pub fn shape_id(&self) -> TableId {
        (self.query.list).map_or(self.prepared.plan.table(), |it| {
            TableId(FIRST_LIST_SHAPE + it)
        })
    }

    /// A list also has those that its client sorts it by.
    #[inline]
    pub fn columns(&self) -> ColumnMask {
        let sorted = self.list_order().into_iter().flat_map(Order::columns);
        self.prepared.plan.columns() | sorted.map(|it| ColumnMask(1 << it.column)).collect()
    }

    #[inline]
    fn list_order(&self) -> Option<&Order> {
        self.query.list.and(self.prepared.plan.order())
    }

    /// For two with one [id](Subscription::shape_id).
    pub fn has_shape_of(&self, other: &Subscription, catalog: &Catalog) -> bool {
        match self.query.list {
            None => self.columns() == other.columns(),
            Some(_) => {
                self.query.id == other.query.id
                    && (Arc::ptr_eq(&self.prepared, &other.prepared)
                        || self.shape(catalog) == other.shape(catalog))
            }
        }
    }

    pub fn shape(&self, catalog: &Catalog) -> TableShape {
        let (plan, columns) = (&self.prepared.plan, self.columns());
        let table = catalog.table(plan.table());
        let shape = match plan.count() {
            _ if self.query.list.is_none() => return table.shape(columns),
            Some(name) => table.count_shape(name),
            None => {
                let order = plan
                    .order()
                    .cloned()
                    .unwrap_or_else(|| Order::by_key(table));
                let place =
                    |column: u16| ColumnMask(columns.0 & ((1 << column) - 1)).count() as u16;
                let order = order
                    .columns()
                    .iter()
                    .map(|it| (place(it.column), it.descending));
                TableShape {
                    order: order.collect(),
                    ..table.shape(columns)
                }
            }
        };
        TableShape {
            table: self.shape_id(),
            name: self.query.id.list_name(),
            source: table.name().to_owned(),
            ..shape
        }
    }

    pub fn held_bytes(&self) -> usize {
        self.prepared.bytes() + self.query.parameters.len() + self.topic_bytes as usize
    }

    #[inline]
    pub fn topic_count(&self) -> usize {
        self.topic_count as usize
    }

    /// Replaces its topics, holding and releasing none. Unchanged on an error.
    #[inline]
    pub fn bind(
        &mut self,
        world_at: WorldAt,
        topics: &mut Topics,
        connection: Identity,
    ) -> Result<(), QueryError> {
        let mut finder = TopicFinder {
            world_at,
            topics,
            found: TopicIds::new(),
            count: 0,
            bytes: 0,
            worst_case: WorstCase::default(),
        };
        let bound = self.find_topics(&mut finder, connection);
        (self.window, self.may_be_coarser) = bound.map_err(|error| blame(self.query.id, error))?;
        self.topics = distinct(finder.found)[..].into();
        self.follows_hidden = follows_hidden(finder.topics, &self.prepared, &self.topics);
        if !self.prepared.plan.has_rules() {
            finder.count = self.topics.len();
        }
        self.topic_count = finder.count.try_into().unwrap_or(u32::MAX);
        self.topic_bytes = finder.bytes.try_into().unwrap_or(u32::MAX);
        Ok(())
    }

    /// Returns its window, and whether it [may be coarser](Bound::may_be_coarser).
    fn find_topics(
        &self,
        finder: &mut TopicFinder,
        connection: Identity,
    ) -> Result<(Option<Window>, bool), QueryError> {
        let (plan, world_at) = (&self.prepared.plan, finder.world_at);
        (world_at.budget).spend(self.query.parameters.len() / DECODED_BYTES_PER_STEP);
        let Bound {
            selections,
            limit,
            window,
            may_be_coarser,
        } = plan.bind_from(
            self.query.grain,
            world_at.catalog,
            &self.query.parameters(),
            connection,
            finder,
        )?;
        let (first, is_open) = (finder.found.len(), !plan.hides_rows());
        let window = window.filter(|window| {
            let is_cell =
                |it: &Selection| it.filter.equal == window.columns() && sole_code(it).is_some();
            let Selection { filter, semi_joins } = finder.topics[finder.found[0]].selection();
            let [table, followed] =
                [plan.table(), filter.table].map(|it| world_at.catalog.table(it));
            (first, semi_joins.len(), plan.count()) == (1, 0, None)
                && followed.is_identified_by(filter.non_null(followed))
                && table.is_public()
                && !selections.is_empty()
                && selections.iter().all(is_cell)
        });
        let unlimited = |_| {
            (
                usize::MAX,
                Order::by_key(world_at.catalog.table(plan.table())),
            )
        };
        match limit.or(plan.count().map(unlimited)) {
            None => finder.add_all(is_open, self.role(), selections),
            Some((0, _)) => {}
            Some((limit, order)) => {
                finder.add_all(is_open, Role::Input, selections);
                let (mut seen, found) = (HashSet::new(), finder.found[first..].iter());
                let spec = RankingSpec {
                    table: plan.table(),
                    inputs: found.copied().filter(|&input| seen.insert(input)).collect(),
                    order,
                    limit,
                };
                world_at.budget.check()?;
                finder.add_ranking(self.role(), spec);
            }
        }
        world_at.budget.check().map(|()| (window, may_be_coarser))
    }
}

impl TopicFinder<'_, '_, '_> {
    /// One that `is_open` depends on no hidden row. Any other has been counted in its worst case.
    #[inline]
    fn add(&mut self, is_open: bool, role: Role, selection: Selection) {
        if is_open {
            self.bytes += selection.bytes();
            self.count += 1;
        }
        let topic = self.topics.selection(self.world_at, role, selection);
        self.found.push(topic);
    }

    /// Stops once the budget is exhausted.
    fn add_all(&mut self, is_open: bool, role: Role, selections: Vec<Selection>) {
        for selection in selections.iter().take(FORESEEN_MAX) {
            self.topics.foresee(role, selection);
        }
        let budget = self.world_at.budget;
        for selection in selections.into_iter().take_while(|_| budget.spend(1)) {
            self.add(is_open, role, selection);
        }
    }

    fn add_ranking(&mut self, role: Role, spec: RankingSpec) {
        if let Some(known) = self.topics.known_ranking(role, &spec) {
            return self.found.push(known);
        } else if role.is_count() {
            return self
                .found
                .extend(self.topics.count(self.world_at, role, spec));
        }
        let topics = RefCell::new(&mut *self.topics);
        let search = || topics.borrow().search_for(&spec);
        let ranking = self.world_at.search(search, |world_at, found| {
            (topics.borrow_mut()).ranking(world_at, (role, spec.clone()), found)
        });
        self.found.extend(ranking.flatten());
    }

    /// Follows the partners that a selection's rows may have, or those of its one row.
    fn add_partners(&mut self, is_open: bool, selection: &Selection, is_one: bool) {
        let (world_at, filter) = (self.world_at, &selection.filter);
        let table = world_at.catalog.table(filter.table);
        let only_row = is_one.then(|| world_at.scan(filter).next());
        for semi_join in &selection.semi_joins {
            let far = world_at.catalog.table(semi_join.filter.table);
            let partners = match only_row {
                None => Some(semi_join.filter.clone()),
                Some(row) => row
                    .and_then(|row| semi_join.partners_of((table, row), far))
                    .map(|joined| Filter {
                        tests: semi_join.filter.tests.clone(),
                        ..joined
                    }),
            };
            if let Some(partners) = partners {
                let used = semi_join.columns().1;
                self.add(is_open, Role::Anchor { used }, partners.into());
            }
        }
    }
}

impl<'a> Anchors<'a> for TopicFinder<'a, '_, '_> {
    fn read(
        &mut self,
        selections: AnchorSelections,
        used: ColumnMask,
        meter: Meter,
    ) -> Result<AnchorRows<'a>, QueryError> {
        let rows = self.world_at.followed_rows(&selections, used);
        self.worst_case
            .add_followed(selections.len(), &rows, meter)?;
        let (world_at, is_open) = (self.world_at, meter == Meter::Open);
        for mut selection in selections {
            let mut used = used;
            if !selection.semi_joins.is_empty() {
                let (filter, semi_joins) = (&selection.filter, &selection.semi_joins);
                let table = world_at.catalog.table(filter.table);
                // Following a row that a rule's semi-join hides would show when it passes the filter.
                let may_be_hidden = || {
                    meter == Meter::Hidden
                        && semi_joins.iter().any(|semi_join| semi_join.kind.of_rule)
                        && world_at
                            .rows_of(std::slice::from_ref(&selection))
                            .is_empty()
                };
                let is_joined = filter
                    .guard
                    .as_ref()
                    .is_some_and(|it| !it.joined.is_empty());
                let is_one = table.is_identified_by(filter.non_null(table)) && !may_be_hidden();
                self.add_partners(is_open, &selection, is_one);
                semi_joins
                    .iter()
                    .for_each(|semi_join| used.0 |= semi_join.columns().0.0);
                // Its partners change with the row, even while it has none.
                if is_one {
                    // The rule shows it, and it is bound again when that ends.
                    if is_joined {
                        let mut guard = Guard::default();
                        guard.gate.may_lapse = true;
                        selection.filter.guard = Some(Arc::new(guard));
                    }
                    selection.semi_joins = Box::default();
                }
            }
            self.add(is_open, Role::Anchor { used }, selection);
        }
        self.world_at.budget.check().map(|()| rows)
    }

    fn charge(&mut self, steps: usize, _: Meter) {
        self.world_at.budget.spend(steps);
    }

    fn prepay(&mut self, search: &HiddenSearch) -> Result<(), QueryError> {
        let count = search.filters.len() * search.copies;
        self.count += count;
        self.bytes += count * search.bytes;
        self.worst_case.add_search(self.world_at, search)
    }

    fn pay(&mut self, steps: usize) -> Result<(), QueryError> {
        self.worst_case.add_steps(steps)
    }

    fn begin_again(&mut self) {
        self.found.clear();
        (self.count, self.bytes, self.worst_case) = Default::default();
    }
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
