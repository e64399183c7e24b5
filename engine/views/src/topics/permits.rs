//! What a rule opens of one table to the connections of one group, so that a join in a commit can look for
//! the rows with some value among those alone.
//!
//! Passing all the rows with that value would show whether hidden ones have it. Looking under every
//! permit would cost as much as there are connections. So each small permit lists the joined values of
//! its rows, and a join looks only under those that list its value, and under the large ones.
//!
//! A [cell](worldkeep_query::Guard::cells) has hidden rows too. So it also lists the primary keys of the
//! others, and is passed only once, when it is listed.

use super::group::Counts;
use super::index::{FAR, safe_ranges};
use super::r_tree::{Boxes, DIMENSIONS_MAX, Extent, Point, Stabbed};
use crate::deltas::TopicId;
use foldhash::quality::FixedState;
use hashbrown::HashMap;
use smallvec::{SmallVec, smallvec};
use std::collections::BTreeSet;
use std::hash::BuildHasher;
use worldkeep_query::{Filter, Key, Selection, Table};
use worldkeep_schema::{ColumnMask, Offset};
use worldkeep_search::{Budget, WorldAt, primary_key, work};
use worldkeep_store::{Slab, SlotId};

/// So few are not worth listing. A remainder makes each far slower to search.
const FEW_PERMITS: usize = 16;
const FEW_WITH_REMAINDER: usize = 2;
/// A permit whose rows take longer to read is large. A table has few of those.
const LISTING_WORK_MAX: usize = 2048;
/// The same under a remainder, where most of that work gives no row.
const SCANNING_WORK_MAX: usize = 4 * LISTING_WORK_MAX;
/// A request that has had this much lists no more, so that it stays brief.
const REQUEST_WORK_MAX: usize = 16_000;

#[derive(Default)]
pub(super) struct Permits {
    /// The columns whose values are listed. Empty if no list could be kept up to date.
    joined: SmallVec<[ColumnMask; 1]>,
    all: Slab<Permit>,
    ids: HashMap<Selection, u32, FixedState>,
    /// The columns that the rule fixes, and those that it reveals.
    keys: ColumnMask,
    revealed: ColumnMask,
    /// Those of the keys under which it hides rows too. A join looks under one only if its list has the value.
    cells: ColumnMask,
    /// By the hashes of their keys, and of their listed values.
    by_key: BTreeSet<(u64, u32)>,
    by_value: BTreeSet<(u64, u32)>,
    unlisted: BTreeSet<u32>,
    /// Set if they have ranges, since a written row must not be tried against all that share its key.
    by_range: Option<ByRange>,
}

/// Its first dimension is the hash of a key, and each other is one of these columns.
struct ByRange {
    columns: SmallVec<[usize; DIMENSIONS_MAX]>,
    boxes: Boxes,
}

impl ByRange {
    fn new(permit: &Filter) -> Option<ByRange> {
        let columns =
            SmallVec::from_iter(safe_ranges(permit).map(|it| it.0).take(DIMENSIONS_MAX - 1));
        (!columns.is_empty()).then(|| ByRange {
            boxes: Boxes::new(1 + columns.len()),
            columns,
        })
    }

    fn place_of(key: u64) -> f64 {
        f64::from(key as u32)
    }

    fn insert(&mut self, id: u32, key: u64, permit: &Filter) {
        let mut extent: Extent = [[Self::place_of(key), Self::place_of(key) + 0.5]; DIMENSIONS_MAX];
        for (ends, &column) in extent[1..].iter_mut().zip(&self.columns) {
            *ends = safe_ranges(permit)
                .find(|it| it.0 == column)
                .map_or([-FAR, FAR], |it| it.1);
        }
        self.boxes.insert(TopicId(id), extent);
    }

    fn near(&self, key: u64, (table, row): (&Table, &[u8])) -> SmallVec<[u32; 4]> {
        let (mut point, mut found): (Point, _) =
            ([Self::place_of(key); DIMENSIONS_MAX], SmallVec::new());
        for (place, &column) in point[1..].iter_mut().zip(&self.columns) {
            *place = table.value(row, column).coordinate().clamp(-FAR, FAR);
        }
        self.boxes.stab(&point, &mut |id, stabbed| {
            found.extend((stabbed != Stabbed::Outside).then_some(id.0))
        });
        found
    }
}

struct Permit {
    selection: Selection,
    topics: usize,
    /// Those of all its rows, before the latest commit and after it, and some that they had earlier.
    values: Vec<u64>,
    /// If it is a cell: those rows' primary keys, each after one of its values.
    rows: BTreeSet<(u64, Key)>,
    /// It is listed afresh once both together are so many.
    values_max: usize,
}

impl Permit {
    fn is_cell(&self) -> bool {
        self.selection.filter.has_cells_in(ColumnMask::ALL)
    }

    fn listed_count(&self) -> usize {
        self.values.len() + self.rows.len()
    }
}

/// The row of `filter` that has a primary key, if it may have one.
fn by_key(filter: &Filter, table: &Table, key: &Key) -> Option<Filter> {
    let row = Filter {
        equal: table.key_columns(),
        key: key.clone(),
        ..Filter::all(table.id())
    };
    filter.narrowed(&row, table)
}

fn hash(columns: ColumnMask, key: &Key) -> u64 {
    FixedState::default().hash_one((columns, key))
}

fn has_remainder(permit: &Filter) -> bool {
    permit.safe_columns() != ColumnMask::ALL
}

fn under(filed: &BTreeSet<(u64, u32)>, hash: u64) -> impl Iterator<Item = u32> {
    filed.range((hash, 0)..=(hash, u32::MAX)).map(|it| it.1)
}

impl Permits {
    pub fn new(joined: impl Iterator<Item = ColumnMask>) -> Permits {
        Permits {
            joined: joined.collect(),
            ..Permits::default()
        }
    }

    /// For one more topic. `room` is how many more values all groups together may list. Returns its id.
    pub fn insert(&mut self, world_at: WorldAt, selection: Selection, room: &mut usize) -> u32 {
        if let Some(&id) = self.ids.get(&selection) {
            self.all[SlotId(id)].topics += 1;
            return id;
        }
        let Filter {
            equal, key, guard, ..
        } = &selection.filter;
        self.keys = *equal;
        self.revealed = guard.as_ref().map_or(ColumnMask(0), |it| it.revealed);
        self.cells |= guard.as_ref().map_or(ColumnMask(0), |it| it.cells);
        // What an exclusion hides from one of many viewers, the others see.
        self.revealed |= (selection.filter.exclusion()).map_or(ColumnMask(0), |it| it.steered);
        let SlotId(id) = self.all.insert(Permit {
            selection: selection.clone(),
            topics: 1,
            values: Vec::new(),
            rows: BTreeSet::new(),
            values_max: 0,
        });
        self.by_key.insert((hash(*equal, key), id));
        self.unlisted.insert(id);
        if self.all.len() == 1 && self.can_list() {
            self.by_range = ByRange::new(&selection.filter);
        }
        if let Some(by_range) = &mut self.by_range {
            by_range.insert(id, hash(*equal, key), &selection.filter);
        }
        let table = world_at.catalog.table(selection.filter.table);
        let needs_list = |&it: &ColumnMask| !(self.finds_by_keys(it) || self.is_open(table, it));
        let few = match has_remainder(&selection.filter) {
            // Listing only some would show which have hidden rows.
            _ if !self.cells.is_empty() => 0,
            true => FEW_WITH_REMAINDER,
            false => FEW_PERMITS,
        };
        if self.all.len() > few
            && selection.semi_joins.is_empty()
            && self.joined.iter().any(needs_list)
            && world_at.budget.spent() < REQUEST_WORK_MAX
        {
            self.list(&[world_at], id, room);
        }
        self.ids.insert(selection, id);
        id
    }

    /// Returns the id that it had.
    pub fn remove(&mut self, selection: &Selection, room: &mut usize) -> u32 {
        let id = self.ids[selection];
        self.all[SlotId(id)].topics -= 1;
        if self.all[SlotId(id)].topics == 0 {
            self.forget_values(id, room);
            self.all.remove(SlotId(id));
            self.ids.remove(selection);
            self.by_key
                .remove(&(hash(selection.filter.equal, &selection.filter.key), id));
            self.unlisted.remove(&id);
            self.by_range
                .iter_mut()
                .for_each(|it| it.boxes.remove(TopicId(id)));
        }
        id
    }

    pub fn can_list(&self) -> bool {
        !self.joined.is_empty()
    }

    pub fn has_lists(&self) -> bool {
        self.unlisted.len() < self.all.len()
    }

    /// False if that permit lists its values, and the key of `joined` is not among them.
    pub fn may_have(&self, permit: &Selection, joined: &Filter) -> bool {
        self.ids.get(permit).is_none_or(|id| {
            self.unlisted.contains(id)
                || self
                    .by_value
                    .contains(&(hash(joined.equal, &joined.key), *id))
        })
    }

    /// Filters that have the rows of `within` which that permit lists under the key of `joined`. `None` unless it
    /// is a listed cell.
    pub fn listed_rows(
        &self,
        permit: &Selection,
        (table, joined): (&Table, &Filter),
        within: &Filter,
    ) -> Option<Vec<Filter>> {
        let id = *self.ids.get(permit)?;
        self.rows_under(id, (table, hash(joined.equal, &joined.key)), within)
    }

    fn rows_under(
        &self,
        id: u32,
        (table, value): (&Table, u64),
        within: &Filter,
    ) -> Option<Vec<Filter>> {
        let permit = &self.all[SlotId(id)];
        (permit.is_cell() && !self.unlisted.contains(&id)).then(|| {
            let rows = permit.rows.range((value, Key::new())..);
            (rows.take_while(|it| it.0 == value))
                .filter_map(|it| by_key(within, table, &it.1))
                .collect()
        })
    }

    fn has_keys_in(&self, columns: ColumnMask) -> bool {
        !self.keys.is_empty() && columns.includes(self.keys)
    }

    /// Whether values in these columns lead to their permits, and to no hidden row.
    fn finds_by_keys(&self, columns: ColumnMask) -> bool {
        self.has_keys_in(columns) && self.cells.is_empty()
    }

    /// Whether any player may find out that a row has some values in these columns.
    fn is_open(&self, table: &Table, columns: ColumnMask) -> bool {
        self.revealed.includes(columns) || table.is_identified_by(columns)
    }

    fn forget_values(&mut self, id: u32, room: &mut usize) {
        for value in std::mem::take(&mut self.all[SlotId(id)].values) {
            self.by_value.remove(&(value, id));
            *room += 1;
        }
        *room += std::mem::take(&mut self.all[SlotId(id)].rows).len();
        self.unlisted.insert(id);
    }

    /// Leaves it unlisted if it is large, or if there is no room.
    fn list(&mut self, snapshots: &[WorldAt], id: u32, room: &mut usize) {
        let (permit, catalog) = (&self.all[SlotId(id)], snapshots[0].catalog);
        let filter = permit.selection.filter.clone();
        let table = catalog.table(filter.table);
        // A player can have a cell listed afresh, which must not pass its hidden rows.
        let listed = (permit.is_cell() && !self.unlisted.contains(&id)).then(|| {
            let keys = BTreeSet::from_iter(permit.rows.iter().map(|it| &it.1));
            Vec::from_iter(keys.into_iter().filter_map(|it| by_key(&filter, table, it)))
        });
        self.forget_values(id, room);
        let most = if has_remainder(&filter) {
            SCANNING_WORK_MAX
        } else {
            LISTING_WORK_MAX
        };
        if listed.is_none()
            && snapshots[0].least_rows_to_pass(&self.all[SlotId(id)].selection) > most
        {
            return;
        }
        let (filters, mut rows) = (listed.unwrap_or_else(|| vec![filter]), Vec::new());
        let most = most.max(filters.len() * 2 * work::LOOKUP);
        let apart = Budget::new((snapshots.len() * most).min(*room / self.room_per_row(id)));
        for (at, filter) in snapshots
            .iter()
            .flat_map(|at| filters.iter().map(move |it| (at, it)))
        {
            rows.extend(at.spending(&apart).scan(filter));
        }
        snapshots[0].budget.spend(apart.spent());
        if !apart.is_exhausted() && rows.len() <= snapshots.len() * LISTING_WORK_MAX {
            snapshots[0].budget.spend(rows.len() * work::REMEMBERED_ROW);
            rows.iter()
                .for_each(|row| self.add_values(id, (table, row), room));
            let permit = &mut self.all[SlotId(id)];
            permit.values_max = permit.listed_count() + rows.len() + FEW_PERMITS;
            self.unlisted.remove(&id);
        }
    }

    fn room_per_row(&self, id: u32) -> usize {
        self.joined.len() << usize::from(self.all[SlotId(id)].is_cell())
    }

    fn add_values(&mut self, id: u32, (table, row): (&Table, &[u8]), room: &mut usize) {
        for &columns in &self.joined {
            let value = hash(columns, &table.key_of(row, columns));
            if self.by_value.insert((value, id)) {
                self.all[SlotId(id)].values.push(value);
                *room = room.saturating_sub(1);
            }
            let permit = &mut self.all[SlotId(id)];
            if permit.is_cell() && permit.rows.insert((value, primary_key(table, row))) {
                *room = room.saturating_sub(1);
            }
        }
    }

    /// Must be given each row that a commit writes or stops hiding.
    pub fn note(&mut self, after: WorldAt, (table, row): (&Table, &[u8]), room: &mut usize) {
        if !self.has_lists() {
            return;
        }
        let key = hash(self.keys, &table.key_of(row, self.keys));
        let mut near = match &self.by_range {
            Some(by_range) => by_range.near(key, (table, row)),
            None => under(&self.by_key, key).collect(),
        };
        near.retain(|it| !self.unlisted.contains(it));
        for id in near {
            let permit = &self.all[SlotId(id)];
            if !after.permits(&permit.selection.filter, row) {
                continue;
            }
            if permit.listed_count() >= permit.values_max || *room < self.room_per_row(id) {
                self.list(&[after, after.at(Offset(after.offset.0 - 1))], id, room);
            }
            match *room >= self.room_per_row(id) && !self.unlisted.contains(&id) {
                true => self.add_values(id, (table, row), room),
                false => self.forget_values(id, room),
            }
        }
    }

    /// Selections that have all the permitted rows with the key of `joined`. With `is_open`, its values
    /// are no player's guess. With `among`, only those permits count.
    pub fn narrow(
        &self,
        table: &Table,
        (joined, is_open): (Filter, bool),
        among: Option<&Counts<u32>>,
    ) -> Vec<Selection> {
        let is_unique = table.is_identified_by(joined.non_null(table));
        if among.map_or(self.all.len(), HashMap::len) > FEW_PERMITS
            && (is_open || is_unique || self.revealed.includes(joined.equal))
        {
            return vec![joined.into()];
        }
        let (has_keys, value) = (
            !is_open && self.has_keys_in(joined.equal),
            hash(joined.equal, &joined.key),
        );
        let narrowed = |id| {
            among.is_none_or(|it| it.contains_key(&id)).then_some(())?;
            let Selection { filter, semi_joins } = &self.all[SlotId(id)].selection;
            let filter = filter.narrowed(&joined, table)?;
            let filters = self.rows_under(id, (table, value), &filter);
            let filters = filters.map_or_else(|| smallvec![filter], SmallVec::<[_; 1]>::from_vec);
            Some(filters.into_iter().map(|filter| Selection {
                filter,
                semi_joins: semi_joins.clone(),
            }))
        };
        let needs_no_list = has_keys && self.finds_by_keys(joined.equal);
        let may_have = |id: &u32| {
            needs_no_list || self.unlisted.contains(id) || self.by_value.contains(&(value, *id))
        };
        if let Some(few) = among.filter(|it| it.len() <= FEW_PERMITS) {
            return few
                .keys()
                .copied()
                .filter(may_have)
                .filter_map(narrowed)
                .flatten()
                .collect();
        }
        if has_keys {
            let key = hash(self.keys, &joined.key_in(self.keys, table));
            return under(&self.by_key, key)
                .filter(may_have)
                .filter_map(narrowed)
                .flatten()
                .collect();
        }
        let listed = under(&self.by_value, value);
        (listed.chain(self.unlisted.iter().copied()))
            .filter_map(narrowed)
            .flatten()
            .collect()
    }
}
