//! The topics of one form, and the ways from a row to those that may have it.
//!
//! A commit pays for each form of query on its tables, but not for queries that it does not touch.

use super::TopicGroupId;
use super::form::{Form, Join, Role, Search};
use super::index::{Fit, TopicIndex};
use super::permits::Permits;
use super::viewer_index::ViewerIndex;
use crate::delta_router::KeyedGroup;
use crate::deltas::TopicId;
use crate::encoder::Encoder;
use crate::work_cause::WorkCause;
use foldhash::fast::FixedState;
use hashbrown::HashMap;
use hashbrown::hash_map::Entry;
use smallvec::SmallVec;
use std::collections::{BTreeMap, BTreeSet};
use std::hash::Hash;
use std::sync::Arc;
use worldkeep_query::{Catalog, Filter, Key, Scalar, Selection, SemiJoin, SemiJoinTurn, Table};
use worldkeep_schema::{ColumnMask, Offset};
use worldkeep_search::WorldAt;
use worldkeep_state::{Change, World};

pub(crate) struct TopicGroup {
    pub form: Form,
    pub encoder: Option<Encoder>,
    /// Every column that any topic has tested, of its own table and then of each semi-join's.
    pub tested: SmallVec<[ColumnMask; 1]>,
    pub topic_count: usize,
    /// Whether it reads a table whose rows may be hidden from its holders.
    pub is_guarded: bool,
    /// Whether a commit can take one of its topics from a connection that may then not see its rows.
    pub can_close: bool,
    /// Set if connections get its topics' rows, and those ask nothing of a row but its values in these columns.
    pub key_columns: Option<ColumnMask>,
    /// The same if they are anchors on a public table.
    pub anchor_columns: Option<ColumnMask>,
    /// How many topics with `key_columns` have keys that are too long for the router, and how many have cell tables there.
    pub long_keys: usize,
    pub table_count: usize,
    /// A cell that has one row at most is read from the store as quickly.
    pub may_keep_tables: bool,
    /// By the topics' own filters, or by their drivers'.
    index: TopicIndex,
    /// Its own and each semi-join's, as they were when its topics were made.
    tables: SmallVec<[Arc<Table>; 1]>,
    joins: Box<Joins>,
    /// By each column in which `<> :viewer` hides rows from some of its topics, those topics with their viewers.
    /// A column comes with its side, as in `tested`. One table can be on two sides, under two branches of its rule.
    excluded: BTreeMap<(usize, usize), BTreeSet<(Scalar, TopicId)>>,
}

/// What only a group with semi-joins needs.
#[derive(Default)]
struct Joins {
    /// If there is a [`Search::own_key`], the topics by that and by their drivers' filters.
    keyed_index: TopicIndex,
    /// It stands in for that if the driver has an exclusion, so that no partner meets the topics that it is hidden from.
    viewer_index: ViewerIndex,
    own_keys: Counts<Key>,
    /// For each semi-join but the driver, by the columns that they are filed by and then by those values.
    semi_join_filters: Vec<FixedMap<ColumnMask, FixedMap<Key, SemiJoinFilters>>>,
    /// What rules open to the topics' connections, in their own table and in each semi-join's.
    permits: Permits,
    semi_join_permits: Vec<Permits>,
    /// The permits in their own table of the topics for which a player's semi-join has each cause.
    permits_by_cause: FixedMap<WorkCause, Counts<u32>>,
}

type FixedMap<K, V> = HashMap<K, V, FixedState>;
/// How many topics have each.
pub(super) type Counts<K> = FixedMap<K, isize>;
type SemiJoinFilters = Counts<(Filter, WorkCause)>;

/// Changes the value of `key`, and drops it unless `change` returns true.
fn update<K: Eq + Hash, V: Default>(
    map: &mut FixedMap<K, V>,
    key: K,
    change: impl FnOnce(&mut V) -> bool,
) -> bool {
    let mut entry = match map.entry(key) {
        Entry::Occupied(entry) => entry,
        Entry::Vacant(entry) => entry.insert_entry(V::default()),
    };
    if !change(entry.get_mut()) {
        entry.remove();
    }
    !map.is_empty()
}

/// Returns whether any are left.
fn count<K: Eq + Hash>(counts: &mut Counts<K>, key: K, step: isize) -> bool {
    update(counts, key, |count| {
        *count += step;
        *count > 0
    })
}

fn exclusions(selection: &Selection) -> impl Iterator<Item = ((usize, usize), Scalar)> {
    let filters = selection.filters().enumerate();
    filters
        .filter_map(|(side, filter)| filter.exclusion().map(|it| ((side, it.column), it.value())))
}

impl TopicGroup {
    pub fn new(catalog: &Catalog, form: Form) -> TopicGroup {
        let search = form.search.as_ref();
        let semi_joins = search.map_or(&[][..], |search| &search.semi_joins);
        let own = (form.table, search.is_some_and(|it| it.meets_hidden));
        let sides = [own]
            .into_iter()
            .chain(semi_joins.iter().map(|it| (it.table, it.meets_hidden)));
        // Which columns a hidden write has changed must not decide how often it is tried.
        let tested = |(_, meets_hidden)| {
            if meets_hidden {
                ColumnMask::ALL
            } else {
                ColumnMask(0)
            }
        };
        let columns = |semi_join: &Join, side: fn(&(usize, usize)) -> usize| {
            ColumnMask::from_iter(semi_join.on.iter().map(|on| ColumnMask(1 << side(on))))
        };
        let has_rows = !catalog.table(form.table).holds_events();
        let own_joins = search
            .into_iter()
            .filter(|_| has_rows)
            .flat_map(Search::listed_joins);
        let mut semi_join_permits = Vec::from_iter(semi_joins.iter().map(|_| Permits::default()));
        for (at, semi_join) in search.into_iter().flat_map(Search::listed_semi_joins) {
            semi_join_permits[at] = Permits::new(std::iter::once(columns(semi_join, |on| on.1)));
        }
        let mut gates =
            (search.map(|it| &it.gate).into_iter()).chain(semi_joins.iter().map(|it| &it.gate));
        let key_columns = search
            .filter(|it| it.exact && it.gate.flag.is_none() && matches!(form.role, Role::Rows(_)))
            .map(|it| it.filing.equal);
        let table = catalog.table(form.table);
        TopicGroup {
            key_columns,
            anchor_columns: search
                .filter(|it| {
                    it.exact && table.is_public() && matches!(form.role, Role::Anchor { .. })
                })
                .map(|it| it.filing.equal),
            long_keys: 0,
            table_count: 0,
            may_keep_tables: key_columns
                .is_some_and(|it| has_rows && table.is_public() && !table.is_identified_by(it)),
            can_close: gates.any(|it| it.can_close()),
            is_guarded: !sides.clone().all(|(id, _)| catalog.table(id).is_public()),
            encoder: form.role.encoder(catalog.table(form.table)),
            tested: sides.clone().map(tested).collect(),
            topic_count: 0,
            excluded: BTreeMap::new(),
            index: TopicIndex::default(),
            tables: sides.map(|(id, _)| catalog.shared_table(id)).collect(),
            joins: Box::new(Joins {
                semi_join_filters: vec![HashMap::default(); semi_joins.len()],
                permits: Permits::new(own_joins.map(|it| columns(it, |on| on.0))),
                semi_join_permits,
                ..Joins::default()
            }),
            form,
        }
    }

    #[inline]
    pub fn search(&self) -> &Search {
        self.form.search.as_ref().expect("a group of selections")
    }

    pub fn table(&self) -> &Table {
        &self.tables[0]
    }

    #[inline]
    pub fn encoder(&self) -> &Encoder {
        self.encoder
            .as_ref()
            .expect("a group that connections watch")
    }

    /// `room` is as for [`Permits::insert`].
    pub fn insert(
        &mut self,
        ids: (TopicGroupId, TopicId),
        selection: &Selection,
        (world_at, room): (WorldAt, &mut usize),
    ) {
        for (tested, filter) in self.tested.iter_mut().zip(selection.filters()) {
            *tested |=
                filter.columns() | filter.gate().flag.iter().map(|it| it.columns()).collect();
        }
        self.file(ids, selection, 1);
        for (column, viewer) in exclusions(selection) {
            (self.excluded.entry(column).or_default()).insert((viewer, ids.1));
        }
        self.for_each_permit(selection, |all, permit| {
            _ = all.insert(world_at, permit, room)
        });
        if let Some(permit) = self.own_permit(selection) {
            let permit = self.joins.permits.insert(world_at, permit, room);
            self.count_permit(ids, (selection, permit), 1);
        }
    }

    pub fn remove(
        &mut self,
        ids: (TopicGroupId, TopicId),
        selection: &Selection,
        room: &mut usize,
    ) {
        self.file(ids, selection, -1);
        for (column, viewer) in exclusions(selection) {
            (self.excluded.entry(column).or_default()).remove(&(viewer, ids.1));
        }
        self.for_each_permit(selection, |all, permit| _ = all.remove(&permit, room));
        if let Some(permit) = self.own_permit(selection) {
            let permit = self.joins.permits.remove(&permit, room);
            self.count_permit(ids, (selection, permit), -1);
        }
    }

    /// The one under which a commit looks for a topic's rows, if the player has joined them to others.
    fn own_permit(&self, Selection { filter, semi_joins }: &Selection) -> Option<Selection> {
        let of_remainder =
            (semi_joins.iter()).filter(|it| filter.turn_of(it) == SemiJoinTurn::First);
        semi_joins
            .iter()
            .any(|it| !it.kind.of_rule)
            .then(|| Selection {
                filter: filter.permit(&self.tables[0]),
                semi_joins: of_remainder.cloned().collect(),
            })
    }

    fn count_permit(
        &mut self,
        (id, topic): (TopicGroupId, TopicId),
        (selection, permit): (&Selection, u32),
        step: isize,
    ) {
        let semi_joins = selection.semi_joins.iter().enumerate();
        for (at, semi_join) in semi_joins.filter(|it| !it.1.kind.of_rule) {
            let cause = match self.search().driver == Some(at) {
                true => WorkCause::Topic(topic),
                false => WorkCause::of_semi_join(id, at, &semi_join.filter),
            };
            update(&mut self.joins.permits_by_cause, cause, |it| {
                count(it, permit, step)
            });
        }
    }

    /// Visits those under which a commit looks for the rows that one of its topics joins.
    fn for_each_permit(
        &mut self,
        selection: &Selection,
        mut visit: impl FnMut(&mut Permits, Selection),
    ) {
        let semi_joins = &selection.semi_joins;
        for (at, SemiJoin { filter, kind, .. }) in semi_joins.iter().enumerate() {
            if self.search().driver != Some(at) && !self.joins.semi_join_permits[at].can_list() {
                continue;
            }
            let permit = match kind.of_rule {
                true => filter.clone(),
                false => filter.permit(&self.tables[1 + at]),
            };
            visit(&mut self.joins.semi_join_permits[at], permit.into());
        }
    }

    /// See [`Permits::note`].
    pub fn note(&mut self, after: WorldAt, (table, row): (&Table, &[u8]), room: &mut usize) {
        if table.id() == self.form.table {
            self.joins.permits.note(after, (table, row), room);
        }
        for (permits, far) in self
            .joins
            .semi_join_permits
            .iter_mut()
            .zip(&self.tables[1..])
        {
            if far.id() == table.id() {
                permits.note(after, (table, row), room);
            }
        }
    }

    /// False only if `row` has no partner through a topic's semi-join, before the latest commit or after it.
    pub fn may_have_partner(
        &self,
        (at, semi_join): (usize, &SemiJoin),
        (table, row): (&Table, &[u8]),
    ) -> bool {
        let (far, permits) = (&self.tables[1 + at], &self.joins.semi_join_permits[at]);
        let joined = || Filter::joining(far, (table, row), semi_join.on.iter().copied());
        !(permits.has_lists() && self.search().semi_joins[at].meets_hidden)
            || joined().is_none_or(|it| permits.may_have(&semi_join.filter.permit(far).into(), &it))
    }

    /// Filters of one row each, among which are all the rows of a semi-join's `filter` with a `joined` key. `None`
    /// unless they are in a listed cell.
    pub fn listed_partners(
        &self,
        (at, filter): (usize, &Filter),
        joined: impl FnOnce() -> Option<Filter>,
    ) -> Option<Vec<Filter>> {
        let joined = filter.has_cells_in(ColumnMask::ALL).then(joined)??;
        let (far, permits) = (&self.tables[1 + at], &self.joins.semi_join_permits[at]);
        let partners = joined.with_key_of(filter, far)?;
        permits.listed_rows(&filter.permit(far).into(), (far, &joined), &partners)
    }

    /// Its topics from which an exclusion hides `row` on one side. They may repeat.
    #[inline]
    pub fn excluded_from(
        &self,
        side: usize,
        (table, row): (&Table, &[u8]),
    ) -> impl Iterator<Item = TopicId> {
        let own = self.excluded.iter().filter(move |it| it.0.0 == side);
        own.flat_map(|(&(_, column), topics)| {
            let viewer = table.value(row, column);
            let ids = (viewer.clone(), TopicId(0))..=(viewer, TopicId(u32::MAX));
            topics.range(ids).map(|it| it.1)
        })
    }

    /// Whether it has exclusions, and they hide two rows of its own table from the same topics.
    #[inline]
    pub fn excludes_alike(&self, table: &Table, [one, other]: [&[u8]; 2]) -> bool {
        let mut columns = self.excluded.keys().filter(|it| it.0 == 0);
        self.has_exclusions()
            && columns.all(|it| table.value(one, it.1) == table.value(other, it.1))
    }

    #[inline]
    pub fn has_exclusions(&self) -> bool {
        !self.excluded.is_empty()
    }

    /// Adds a topic if `step` is 1, and removes it if that is -1.
    pub(super) fn file(
        &mut self,
        (id, topic): (TopicGroupId, TopicId),
        selection: &Selection,
        step: isize,
    ) {
        let search = self.form.search.as_ref().expect("a group of selections");
        let (own, tables, joins) = (&selection.filter, &self.tables, &mut *self.joins);
        let driver = search
            .driver
            .map(|at| (&selection.semi_joins[at], &*tables[1 + at]));
        let (filter, table) = driver.map_or((own, &*tables[0]), |(semi_join, far)| {
            (&semi_join.filter, far)
        });
        let file_in = |index: &mut TopicIndex, key: &[u8]| match step {
            1 => index.insert((index.code(key), topic), &search.filing, filter),
            _ => index.remove((index.code(key), topic)),
        };
        let key = filter.key_in(search.filing.equal, table);
        file_in(&mut self.index, &key);
        if selection.semi_joins.is_empty() {
            return;
        }
        let own_key = own.key_in(search.own_key, &tables[0]);
        let both = || [&own_key[..], &key].concat();
        if driver.is_some() && filter.exclusion().is_some() {
            (joins.viewer_index).file((&both(), topic), (&search.filing, filter), step);
        } else if !search.own_key.is_empty() {
            file_in(&mut joins.keyed_index, &both());
        }
        if !search.own_key.is_empty() {
            count(&mut joins.own_keys, own_key, step);
        }
        let filters = selection
            .semi_joins
            .iter()
            .map(|semi_join| &semi_join.filter)
            .enumerate();
        for (at, filter) in filters.filter(|(at, _)| search.driver != Some(*at)) {
            let columns = filter.equal & filter.filing_columns();
            let counted = (filter.clone(), WorkCause::of_semi_join(id, at, filter));
            update(&mut joins.semi_join_filters[at], columns, |keyed| {
                update(keyed, filter.key_in(columns, &tables[1 + at]), |it| {
                    count(it, counted, step)
                })
            });
        }
    }

    /// Those that may have `row`, on a semi-join that is not the driver.
    pub fn semi_join_filters(
        &self,
        position: usize,
        (table, row): (&Table, &[u8]),
    ) -> impl Iterator<Item = &(Filter, WorkCause)> {
        let by_columns = self.joins.semi_join_filters[position].iter();
        let keyed =
            by_columns.filter_map(move |(&columns, keyed)| keyed.get(&table.key_of(row, columns)));
        keyed.flat_map(HashMap::keys)
    }

    /// Selections that have, of its own table's rows with the key of `joined`, all that the holders of
    /// `cause` may see. They pay for the search, so it passes nobody else's rows.
    pub fn permitted_rows(&self, joined: Filter, cause: WorkCause) -> Vec<Selection> {
        let own = &self.joins.permits_by_cause[&cause];
        self.joins
            .permits
            .narrow(&self.tables[0], (joined, false), Some(own))
    }

    /// The same for the table of its driver, and for all its connections.
    pub fn permitted_partners(&self, joined: Filter, far: &Table) -> Vec<Selection> {
        let Search {
            driver, semi_joins, ..
        } = self.search();
        let at = driver.expect("it has one");
        self.joins.semi_join_permits[at].narrow(far, (joined, semi_joins[at].kind.of_rule), None)
    }

    #[inline]
    pub fn prefetch(&self, sole_code: u64) {
        self.index.prefetch(sole_code);
    }

    #[inline]
    pub fn topic_with(&self, sole_code: u64) -> Option<TopicId> {
        self.index.only(sole_code)
    }

    /// What the router needs to find its topics, if it can.
    pub(super) fn as_keyed(&self) -> Option<KeyedGroup> {
        self.key_columns.map(|columns| KeyedGroup {
            table: self.tables[0].clone(),
            columns,
            output: self.encoder().output(),
        })
    }

    /// Whether its topics are *cells*: the public rows that have some values.
    #[inline]
    pub fn has_cells(&self) -> bool {
        self.key_columns.is_some() && !self.is_guarded
    }

    /// Visits at least the topics whose indexed filter passes `row`, a row of that filter's table.
    /// A sure fit saves reading the topic to ask it.
    #[inline]
    pub fn near(&self, table: &Table, row: &[u8], visit: impl FnMut(TopicId, Fit)) {
        let Search { filing, boxed, .. } = self.search();
        let code = self.index.code_of_row((table, row), filing.equal);
        self.index.near((code, filing, *boxed), (table, row), visit);
    }

    /// The row's values of [`Search::own_key`]. `None` if no topic has those.
    pub fn own_key(&self, table: &Table, row: &[u8]) -> Option<Key> {
        let columns = self.search().own_key;
        Some(table.key_of(row, columns)).filter(|it| {
            columns.is_empty() && !self.index.is_empty() || self.joins.own_keys.contains_key(it)
        })
    }

    /// As [`TopicGroup::near`], for a partner of a row with `own_key`.
    pub fn near_partner(
        &self,
        own_key: &[u8],
        (far, partner): (&Table, &[u8]),
        visit: impl FnMut(TopicId, Fit),
    ) {
        let (search, index) = (self.search(), &self.joins.keyed_index);
        let (filing, row) = (&search.filing, (far, partner));
        let key = || [own_key, &far.key_of(partner, filing.equal)].concat();
        match search.driver.and_then(|at| search.semi_joins[at].excluded) {
            Some(column) => {
                let viewer = far.value(partner, column);
                (self.joins.viewer_index).near_others(&viewer, (&key(), filing), row, visit)
            }
            None if search.own_key.is_empty() => self.near(far, partner, visit),
            None => index.near((index.code(&key()), filing, false), row, visit),
        }
    }

    /// False only if no topic has the row, before the latest commit's change or after it.
    #[inline]
    pub fn may_have(&self, world: &World, table: &Table, change: &Change) -> bool {
        let Search {
            gate,
            driver,
            filing,
            ..
        } = self.search();
        let has_key = |row| {
            self.index
                .has(self.index.code_of_row((table, row), filing.equal))
        };
        let is_shown = |row, offset| {
            let logs = gate
                .hints()
                .iter()
                .filter_map(|it| world.hint_log(table.id(), it));
            logs.filter(|it| it.reaches(offset))
                .all(|it| it.showed(table, row, offset))
        };
        let may_have = |row, own_side, other_side| {
            gate.passes_tests(table, row)
                && (is_shown(row, own_side) || gate.lists_hints && is_shown(row, other_side))
                && (driver.is_some() || self.has_exclusions() || has_key(row))
        };
        let (before, after) = (Offset(world.offset().0 - 1), world.offset());
        change.new.is_some_and(|row| may_have(row, after, before))
            || (change.new.is_none()
                || gate.flag.is_some()
                || change.columns.intersects(filing.equal))
                && change.old.is_some_and(|row| may_have(row, before, after))
    }

    /// Whether a change to one of its rows can matter to a group of anchors.
    #[inline]
    pub fn is_followed_in(&self, change: &Change) -> bool {
        (self.followed_columns()).is_none_or(|it| change.columns.intersects(it))
            || change.old.is_none()
            || change.new.is_none()
    }

    /// Those in which an update can matter to a group of anchors. `None` if any update does.
    #[inline]
    pub fn followed_columns(&self) -> Option<ColumnMask> {
        // Which columns a hidden write has changed must not decide whether it is looked up.
        match self.form.role {
            Role::Anchor { used } if !self.is_guarded => Some(used | self.tested[0]),
            _ => None,
        }
    }

    /// Whether its dependents are bound to any of these columns.
    #[inline]
    pub fn uses(&self, columns: ColumnMask) -> bool {
        matches!(self.form.role, Role::Anchor { used } if columns.intersects(used))
    }
}
