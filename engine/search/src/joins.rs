//! Decides from which side of its semi-joins a selection is read.

use crate::WorldAt;
use crate::access_path::Sought;
use crate::budget::work;
use crate::key_set::KeySet;
use crate::partners::leading_position;
use crate::stored_rows::Stored;
use worldkeep_query::{Filter, IndexPath, Selection, SemiJoin, SemiJoinTurn};
use worldkeep_schema::ColumnMask;

/// A range is counted this far, to choose the side of a semi-join to start from.
const COUNTED_ROWS_MAX: usize = 256;

/// Turns the partners of a semi-join into a list of keys.
#[derive(Default)]
pub(crate) struct JoinedKeys(KeySet);

impl JoinedKeys {
    pub fn bytes(&self) -> usize {
        self.0.bytes()
    }

    /// The selection's filter for the rows of `partner`, unless an earlier partner had the same.
    pub fn filter_for(
        &mut self,
        world_at: WorldAt,
        (selection, semi_join): (&Selection, &SemiJoin),
        partner: &[u8],
    ) -> Option<Filter> {
        let [table, far] =
            [&selection.filter, &semi_join.filter].map(|it| world_at.catalog.table(it.table));
        let joined = semi_join.rows_of(table, (far, partner))?;
        world_at
            .budget
            .spend(joined.key.len() / work::BYTES_PER_ROW);
        self.0.insert(joined.key.clone()).then_some(())?;
        world_at
            .budget
            .spend(selection.filter.test_bytes() / work::BYTES_PER_ROW);
        selection.filter.narrowed(&joined, table)
    }
}

impl<'a> WorldAt<'a, '_> {
    /// Gives filters that have each row of `selection` once between them, until `visit` returns
    /// false. That is its own, or one for each value that a semi-join's few partners have. Each comes with
    /// its [`Known::leading`](crate::partners::Known::leading).
    #[inline]
    pub(crate) fn for_each_part(
        self,
        selection: &Selection,
        mut visit: impl FnMut(&Filter, Option<usize>) -> bool,
    ) {
        let Some(semi_join) = self.best_semi_join(selection) else {
            visit(&selection.filter, None);
            return;
        };
        let mut keys = JoinedKeys::default();
        let (partners, leading) = (
            self.scan(&semi_join.filter),
            leading_position(selection, semi_join),
        );
        partners
            .filter_map(|it| keys.filter_for(self, (selection, semi_join), it))
            .all(|it| visit(&it, leading));
    }

    /// The semi-join from which to start, if that beats starting from the selected table.
    #[inline]
    pub fn best_semi_join(self, selection: &Selection) -> Option<&SemiJoin> {
        if selection
            .semi_joins
            .iter()
            .all(|semi_join| semi_join.kind.negated)
        {
            return None;
        }
        let near = self.seek(&selection.filter, &selection.semi_joins)?;
        let usable = selection
            .semi_joins
            .iter()
            .filter(|semi_join| can_start_from(near, semi_join));
        let usable =
            usable.map(|semi_join| (semi_join, self.seek_without_semi_joins(&semi_join.filter)));
        let (semi_join, far) = usable.max_by_key(|(_, far)| far.best().merit)?;
        // A rule's remainder can keep a search for one row's partners from being narrowed.
        if !is_narrowed_by(far, semi_join.columns().1) {
            return Some(semi_join);
        }
        let [own, partners] = [near, far].map(|it| self.count_candidates(&it, COUNTED_ROWS_MAX));
        let is_better = match (own, partners) {
            (Ok(own), Ok(partners) | Err(partners)) if own <= partners => false,
            (Ok(own) | Err(own), Ok(partners)) if partners * work::LOOKUP < own => true,
            _ => far.best().merit > near.best().merit,
        };
        is_better.then_some(semi_join)
    }

    /// How many rows a scan meets. A range is counted as far as `most`, which is then the error.
    pub(crate) fn count_candidates(self, sought: &Sought, most: usize) -> Result<usize, usize> {
        let access = sought.narrowest();
        // Its row may be hidden.
        if access.merit.unique {
            return Ok(1);
        }
        match sought.open(access) {
            Stored::One(_) => Ok(1),
            Stored::Scattered(rows, _) => Ok(rows.size_hint().0),
            Stored::Shown(rows) => {
                self.budget.spend(rows.opening_work());
                if rows.left() < most {
                    Ok(rows.left())
                } else {
                    Err(most)
                }
            }
            Stored::All(_) => Ok(sought.stored.len()),
            Stored::Ranged(rows, _) | Stored::Forward(rows) | Stored::Backward(rows) => {
                let count = rows.count().min(most);
                self.budget.spend(work::LOOKUP.min(count / 4));
                if count < most { Ok(count) } else { Err(most) }
            }
        }
    }

    /// At most as many rows as reading `selection` meets. It reads none.
    pub fn least_rows_to_pass(self, selection: &Selection) -> usize {
        let sought = self.seek(&selection.filter, &selection.semi_joins);
        let has_one_way = |it: &Sought| {
            !selection
                .semi_joins
                .iter()
                .any(|semi_join| can_start_from(*it, semi_join))
        };
        sought
            .filter(has_one_way)
            .map_or(0, |it| self.count_candidates(&it, usize::MAX).unwrap_or(0))
    }

    /// At least as many rows as a scan of `filter` meets. `semi_joins` are those of its selection.
    pub fn rows_to_pass(self, filter: &Filter, semi_joins: &[SemiJoin]) -> usize {
        self.seek(filter, semi_joins).map_or(0, |sought| {
            (self.count_candidates(&sought, COUNTED_ROWS_MAX))
                .unwrap_or_else(|_| self.size_for(&sought))
        })
    }

    /// How many rows a plan takes the table to have.
    pub(crate) fn size_for(self, sought: &Sought) -> usize {
        match sought.filter.guard {
            Some(_) => self.rough_size(sought.filter.table),
            None => sought.stored.len(),
        }
    }

    /// `None` is the whole table. Also returns how many of the index's columns narrow the search.
    pub fn searched_path(
        self,
        filter: &Filter,
        semi_joins: &[SemiJoin],
    ) -> Option<(&'a IndexPath, usize)> {
        let access = self.seek(filter, semi_joins)?.best();
        Some((
            access.path?,
            access.merit.known_columns + usize::from(access.merit.ranged),
        ))
    }
}

fn can_start_from(near: Sought, semi_join: &SemiJoin) -> bool {
    let is_filed =
        || near.filter.turn_of(semi_join) == SemiJoinTurn::AsHint && near.best().is_flagged();
    !semi_join.kind.negated && is_narrowed_by(near, semi_join.columns().0) && !is_filed()
        || semi_join.kind.of_rule && !semi_join.kind.negated && leads(near, semi_join)
}

/// Whether the rule's own semi-join gives the keys that an index of its branch begins with.
fn leads(near: Sought, semi_join: &SemiJoin) -> bool {
    let (mut joined, columns) = (near, semi_join.columns().0);
    let guard = near.filter.guard.as_deref();
    joined.has_passed_semi_joins =
        guard.is_some_and(|it| (near.filter.equal | columns).includes(it.joined));
    near.filter.turn_of(semi_join) == SemiJoinTurn::First
        && !near.has_passed_semi_joins
        && is_narrowed_by(joined, columns)
}

pub(crate) fn is_narrowed_by(sought: Sought, columns: ColumnMask) -> bool {
    let joined = sought.joined_on(columns);
    let is_led = joined.best().merit.is_led_by_rule;
    let mut accesses = joined
        .accesses()
        .filter(|it| it.merit.is_led_by_rule == is_led);
    let may_steer = !sought.filter.has_cells_in(columns);
    accesses.any(|it| it.merit.unique || may_steer && it.known().intersects(columns))
}
