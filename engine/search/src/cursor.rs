//! A scan that can stop, and go on after later commits.
//!
//! It meets every row that passes at its offset and is not written after that, perhaps twice. An
//! ordered index gives that by its keys. A table and a hash index move rows only to lower positions,
//! so they are read from the last to the first.

use crate::WorldAt;
use crate::access_path::{AccessPath, Sought};
use crate::budget::{Budget, SHORT_WORK_MAX, work};
use crate::hints::HintProgress;
use crate::ordered::Ties;
use crate::partners::Known;
use crate::row_test::RowTest;
use crate::skipping::Skip;
use crate::stored_rows::KeyRange;
use crate::written_rows::WrittenRows;
use std::ops::Bound::{Excluded, Included};
use worldkeep_query::{Filter, HashKey, Order, SemiJoin, Table};
use worldkeep_store::SlotId;

/// It holds only until the schema changes.
pub(crate) struct ScanCursor {
    filter: Filter,
    has_passed_semi_joins: bool,
    /// The last is read first.
    rests: Vec<Rest>,
    /// Set while it reads an index that may lose rows to a hint.
    refiled: Option<HintProgress>,
}

/// Rows that are yet to be met.
enum Rest {
    /// One at most, which is read at once.
    Unique,
    SlotsBelow(u32),
    Group {
        /// `None` is the primary key.
        index: Option<usize>,
        key: HashKey,
        count: usize,
    },
    Range {
        index: usize,
        columns: Vec<u16>,
        range: KeyRange,
        descending: bool,
        /// The key of the last row that was met.
        past: Option<Vec<u8>>,
        skip: Option<Skip>,
    },
}

impl ScanCursor {
    /// `semi_joins` are those of the filter's selection. With `first`, it meets the first rows in that
    /// order early if an index allows it. It then also returns which rows may come in any order.
    pub fn new(
        world_at: WorldAt,
        (filter, semi_joins): (Filter, &[SemiJoin]),
        first: Option<(&Order, usize)>,
    ) -> (ScanCursor, Option<Ties>) {
        world_at.budget.spend(work::LOOKUP);
        let (mut rests, mut refiled, mut ties, mut has_passed_semi_joins) =
            (Vec::new(), None, None, false);
        if let Some(sought) = world_at.seek(&filter, semi_joins) {
            let walk = first.and_then(|first| world_at.best_walk(&sought, first));
            let (access, descending) = (walk.as_ref()).map_or_else(
                || (sought.narrowest(), false),
                |it| (it.access, it.descending),
            );
            rests.push(Rest::of(&sought, access, descending));
            refiled = access
                .is_flagged()
                .then(|| world_at.refiling_progress(&filter));
            (ties, has_passed_semi_joins) = (walk.map(|it| it.ties), sought.has_passed_semi_joins);
        }
        let cursor = ScanCursor {
            filter,
            has_passed_semi_joins,
            rests,
            refiled,
        };
        (cursor, ties)
    }

    pub fn is_finished(&self) -> bool {
        self.rests.is_empty() && self.refiled.is_none()
    }

    /// Whether its next rows come in an index's order.
    pub fn is_in_order(&self) -> bool {
        matches!(self.rests[..], [Rest::Range { .. }])
    }

    /// Leaves out the rest of those.
    pub fn end_order(&mut self) {
        self.rests.clear();
    }

    /// Appends those that pass of about the next `count` rows, and were not `written`.
    pub fn read<'a>(
        &mut self,
        world_at: WorldAt<'a, '_>,
        (semi_joins, known, written): (&[SemiJoin], &mut Known, &WrittenRows),
        (count, out): (usize, &mut Vec<&'a [u8]>),
    ) {
        let Some(rest) = self.rests.last_mut() else {
            return self.turn_to_unfiled(world_at, semi_joins);
        };
        if let Rest::Unique = rest {
            self.rests.clear();
            let table = world_at.catalog.table(self.filter.table);
            world_at.for_each_joined((&self.filter, semi_joins), known, |row| {
                out.extend((!written.has(table, row)).then_some(row));
                true
            });
            return;
        }
        let (mut sought, mut met) = (world_at.seek_without_semi_joins(&self.filter), Vec::new());
        sought.has_passed_semi_joins = self.has_passed_semi_joins;
        let is_by_unique_key = matches!(rest, Rest::Group { index: None, .. });
        if rest.read(
            (sought.table, sought.stored),
            (count, world_at.budget),
            &mut met,
        ) {
            self.rests.pop();
        }
        let mut row_test = RowTest::new(world_at, (&sought, None), (&self.filter, semi_joins));
        (row_test.known, row_test.is_by_unique_key) = (std::mem::take(known), is_by_unique_key);
        for row in met {
            match written.has(sought.table, row) {
                true => _ = world_at.budget.spend(usize::from(!is_by_unique_key)),
                false => out.extend(row_test.passes(row, false).then_some(row)),
            }
        }
        *known = row_test.known;
    }

    fn turn_to_unfiled(&mut self, world_at: WorldAt, semi_joins: &[SemiJoin]) {
        let Some(progress) = self.refiled.take() else {
            return;
        };
        match world_at.unfiled(&self.filter, &progress) {
            Some(places) => (self.rests).extend(
                places
                    .into_iter()
                    .map(|(index, key)| Rest::group(index, key)),
            ),
            None => *self = ScanCursor::new(world_at, (self.filter.clone(), semi_joins), None).0,
        }
    }
}

impl Rest {
    fn of(sought: &Sought, access: AccessPath, descending: bool) -> Rest {
        match access.path {
            _ if access.merit.unique => Rest::Unique,
            None => Rest::SlotsBelow(sought.stored.slot_count()),
            Some(path) if path.ordered => Rest::Range {
                index: path.index.expect("an ordered index"),
                columns: [&path.columns[..], &sought.table.definition().key].concat(),
                range: sought.range(access),
                descending,
                past: None,
                skip: sought.skip(access),
            },
            Some(path) => Rest::group(path.index, sought.key(path)),
        }
    }

    fn group(index: Option<usize>, key: HashKey) -> Rest {
        let count = usize::MAX;
        Rest::Group { index, key, count }
    }

    /// Puts about the next `count` rows in `out`, which is empty. Returns whether they were the last.
    fn read<'a>(
        &mut self,
        (table, stored): (&Table, &'a worldkeep_state::Table),
        (mut count, budget): (usize, &Budget),
        out: &mut Vec<&'a [u8]>,
    ) -> bool {
        match self {
            Rest::Unique => unreachable!("it is scanned"),
            Rest::SlotsBelow(end) => {
                let start = end.saturating_sub(count as u32);
                out.extend((start..*end).filter_map(|slot| stored.row_if_any(SlotId(slot))));
                *end = start;
                start == 0
            }
            Rest::Group {
                index: None, key, ..
            } => {
                out.extend(stored.get(key));
                true
            }
            Rest::Group {
                index: Some(index),
                key,
                count: left,
            } => {
                let mut rows = stored.lookup(*index, key);
                rows.truncate(*left);
                out.extend(rows.by_ref().rev().take(count));
                *left = rows.size_hint().0;
                *left == 0
            }
            Rest::Range {
                index,
                columns,
                range,
                descending,
                past,
                skip,
            } => {
                let from = |whole| past.as_deref().map_or(Included(whole), Excluded);
                let (low, high) = (&range.low[..], &range.high[..]);
                let [low, high] = match descending {
                    true => [Included(low), from(high)],
                    false => [from(low), Included(high)],
                };
                match (skip, *descending) {
                    (Some(skip), _) => {
                        let rows = skip.open((table, stored), [low, high], *descending);
                        let (opening_work, work_per_row) =
                            (rows.opening_work(), rows.work_per_row());
                        count = count.min((count + SHORT_WORK_MAX).div_ceil(work_per_row));
                        out.extend(rows.take(count));
                        budget.spend(opening_work + out.len() * work_per_row);
                    }
                    (None, true) => out.extend(stored.range(*index, low, high).rev().take(count)),
                    (None, false) => out.extend(stored.range(*index, low, high).take(count)),
                }
                if let Some(last) = out.last() {
                    table
                        .layout()
                        .write_ordered(last, columns, past.insert(Vec::new()));
                }
                out.len() < count
            }
        }
    }
}
