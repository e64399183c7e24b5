//! Finds out whether rows have partners, without passing the same partners again and again.
//!
//! A search for one row's partners is mostly a look-up. It is long if that row has very many, if a
//! rule keeps it from being narrowed, or if an index lacks many rows at the reader's offset. Once
//! such searches have cost as much as one pass over all partners, that pass lists their values.

use crate::WorldAt;
use crate::budget::{Budget, SHORT_WORK_MAX, work};
use crate::joins::is_narrowed_by;
use crate::key_set::KeySet;
use crate::sliced_search::Reading;
use std::collections::BTreeMap;
use worldkeep_query::{Filter, Key, Selection, SemiJoin, Table};
use worldkeep_schema::ColumnMask;

/// Longer values are not kept, since no budget counts their bytes.
const KEPT_KEY_BYTES_MAX: usize = 256;

/// What has been found out about the semi-joins of one selection at one offset, by their positions.
#[derive(Default)]
pub(crate) struct Known {
    /// Whether a semi-join holds for some values. Rows with the same values have the same partners, so a
    /// search that had to pass over any is not repeated.
    pub values: BTreeMap<(usize, Key), bool>,
    /// All the values that have a partner.
    lists: BTreeMap<usize, KeySet>,
    /// How much more a semi-join's searches may pass over before its values are listed.
    work_left: BTreeMap<usize, usize>,
    /// Whether a long search is left to [`Known::step`]. Its row fails until then, and must be tried again.
    pub puts_off: bool,
    /// The one whose partners have led to the rows, if asking again would pass the hidden rows of just their cell.
    pub leading: Option<usize>,
    put_off: Option<Box<PutOff>>,
}

struct PutOff {
    row: Box<[u8]>,
    semi_join: usize,
    partners: Selection,
    reading: Option<Reading>,
    /// Whether those are all, and not only the row's.
    is_for_all: bool,
    found: KeySet,
}

/// For [`Known::leading`], when a selection is read from the side of one of its semi-joins.
pub(crate) fn leading_position(selection: &Selection, semi_join: &SemiJoin) -> Option<usize> {
    let has_cells = semi_join.filter.has_cells_in(ColumnMask::ALL);
    has_cells.then(|| selection.semi_joins.iter().position(|it| it == semi_join))?
}

impl Known {
    /// False too once the budget is exhausted.
    pub fn holds(
        &mut self,
        world_at: WorldAt,
        (at, semi_join): (usize, &SemiJoin),
        (table, row): (&Table, &[u8]),
    ) -> bool {
        let (budget, is_negated) = (world_at.budget, semi_join.kind.negated);
        if self.leading == Some(at) {
            return !budget.is_exhausted();
        }
        let values = || (at, table.key_of(row, semi_join.columns().0));
        let least_work = |holds| work::LOOKUP + usize::from(holds != is_negated);
        if !self.lists.contains_key(&at) && self.is_worth_listing(world_at, (at, semi_join)) {
            if self.puts_off {
                return self.put_off((at, row), semi_join.filter.clone(), true);
            }
            let partners = world_at.scan(&semi_join.filter);
            let keys = partners.flat_map(|it| joined_keys(world_at, (table, semi_join), it));
            self.lists.entry(at).or_default().extend(keys);
        }
        let listed = self
            .lists
            .get(&at)
            .map(|it| it.contains(&values().1) != is_negated);
        let remembered =
            || (!self.values.is_empty()).then(|| self.values.get(&values()).copied())?;
        if let Some(holds) = listed.or_else(remembered) {
            return budget.spend(least_work(holds)) && holds;
        }
        let apart = Budget::new(if self.puts_off {
            SHORT_WORK_MAX
        } else {
            budget.left()
        });
        let holds = world_at
            .spending(&apart)
            .semi_join_holds(semi_join, (table, row));
        budget.spend(apart.spent());
        if apart.spent() <= least_work(holds) {
            return holds;
        }
        self.count(world_at, (at, semi_join), apart.spent() - least_work(holds));
        if self.puts_off && apart.is_exhausted() {
            let far = world_at.catalog.table(semi_join.filter.table);
            let partners = semi_join
                .partners_of((table, row), far)
                .expect("they were sought");
            let tests = semi_join.filter.tests.clone();
            return self.put_off((at, row), Filter { tests, ..partners }, false);
        }
        let values = Some(values()).filter(|(_, key)| key.len() <= KEPT_KEY_BYTES_MAX);
        self.values.extend(values.map(|values| (values, holds)));
        holds
    }

    fn is_worth_listing(&mut self, world_at: WorldAt, (at, semi_join): (usize, &SemiJoin)) -> bool {
        if let Some(&left) = self.work_left.get(&at) {
            return left == 0;
        }
        let has_remainder = semi_join
            .filter
            .guard
            .as_ref()
            .is_some_and(|it| it.has_remainder());
        (has_remainder || world_at.has_lapsed(&semi_join.filter))
            && self.count(world_at, (at, semi_join), 0) == 0
    }

    /// Returns how much work is left.
    fn count(
        &mut self,
        world_at: WorldAt,
        (at, semi_join): (usize, &SemiJoin),
        work: usize,
    ) -> usize {
        let left = self.work_left.entry(at).or_insert_with(|| {
            let far = world_at.seek_without_semi_joins(&semi_join.filter);
            match (
                semi_join.kind.of_rule,
                is_narrowed_by(far, semi_join.columns().1),
            ) {
                // They are hidden, so their number may decide nothing.
                (true, _) => usize::MAX,
                (_, true) => {
                    SHORT_WORK_MAX + world_at.rows_to_pass(&semi_join.filter, &[]) * work::LOOKUP
                }
                (_, false) => 0,
            }
        });
        *left = left.saturating_sub(work);
        *left
    }

    /// Returns false, for the row.
    fn put_off(
        &mut self,
        (semi_join, row): (usize, &[u8]),
        partners: Filter,
        is_for_all: bool,
    ) -> bool {
        let earlier = self.put_off.replace(Box::new(PutOff {
            row: row.into(),
            semi_join,
            partners: partners.into(),
            reading: None,
            is_for_all,
            found: KeySet::default(),
        }));
        assert!(earlier.is_none(), "such rows are tried one at a time");
        false
    }

    pub fn noted_bytes(&self) -> usize {
        let put_off = self
            .put_off
            .iter()
            .map(|it| it.found.bytes() + it.reading.as_ref().map_or(0, Reading::noted_bytes));
        self.lists.values().map(KeySet::bytes).chain(put_off).sum()
    }

    pub fn has_put_off(&self) -> bool {
        self.put_off.is_some()
    }

    /// Takes a step of the search that it has put off. The last returns the row that waited for it.
    pub fn step(
        &mut self,
        world_at: WorldAt,
        (table, semi_joins): (&Table, &[SemiJoin]),
        rows_max: usize,
    ) -> Option<Box<[u8]>> {
        let (mut it, before) = (self.put_off.take()?, world_at.budget.spent());
        let semi_join = &semi_joins[it.semi_join];
        let reading =
            (it.reading).get_or_insert_with(|| Reading::new(world_at, &it.partners, None));
        let is_done = reading.step(world_at, (&it.partners, rows_max), |partner| {
            it.found
                .extend(joined_keys(world_at, (table, semi_join), partner))
        });
        self.count(
            world_at,
            (it.semi_join, semi_join),
            world_at.budget.spent() - before,
        );
        if !is_done {
            self.put_off = Some(it);
            return None;
        }
        if it.is_for_all {
            self.lists.insert(it.semi_join, it.found);
        } else {
            let values = table.key_of(&it.row, semi_join.columns().0);
            let holds = it.found.contains(&values) != semi_join.kind.negated;
            self.values.insert((it.semi_join, values), holds);
        }
        Some(it.row)
    }
}

/// The values of `near` of which `partner` is one. After `NOT IN`, any row is a partner of NULL.
fn joined_keys(
    world_at: WorldAt,
    (near, semi_join): (&Table, &SemiJoin),
    partner: &[u8],
) -> impl Iterator<Item = Key> + use<> {
    let joined = semi_join.rows_of(
        near,
        (world_at.catalog.table(semi_join.filter.table), partner),
    );
    let bytes = joined.as_ref().map_or(0, |it| it.key.len());
    world_at.budget.spend(1 + bytes / work::BYTES_PER_ROW);
    let nulls = semi_join
        .kind
        .negated
        .then(|| Filter::null_in(near, semi_join.on[0].0));
    joined.into_iter().chain(nulls.flatten()).map(|it| it.key)
}
