//! Reads the rows of a selection at one offset, a few at a time, while commits go on.
//!
//! It meets every row that the selection had at that offset, and that has not been written since.

use crate::WorldAt;
use crate::budget::work;
use crate::cursor::ScanCursor;
use crate::joins::JoinedKeys;
use crate::ordered::Ties;
use crate::partners::{Known, leading_position};
use crate::written_rows::WrittenRows;
use worldkeep_query::{Filter, Order, Selection, SemiJoin};
use worldkeep_schema::Offset;

/// For how many values it remembers from step to step whether they have a partner.
const KNOWN_MAX: usize = 1024;
/// A walk that needs few more rows still tries so many in a step.
const WALKED_ROWS_MIN: usize = 8;

pub(crate) struct Pass {
    /// It may leave out rows that come after so many in this order.
    pub first: Option<(Order, usize)>,
    /// The filters whose rows are yet to be read.
    waiting: Vec<Filter>,
    cursor: Option<ScanCursor>,
    /// If the cursor meets the first rows early, so that it can stop.
    walk: Option<Walk>,
    /// If it starts from the far side of a semi-join.
    partners: Option<Partners>,
    /// The rows that no index had, and that its filters have passed so far.
    unfiled_rows: usize,
    pub known: Known,
}

struct Partners {
    semi_join: SemiJoin,
    cursor: ScanCursor,
    keys: JoinedKeys,
    written: WrittenRows,
}

struct Walk {
    ties: Ties,
    left: usize,
    /// The row that completed the count.
    last: Vec<u8>,
}

impl Pass {
    pub fn new(world_at: WorldAt, selection: &Selection, first: Option<(Order, usize)>) -> Pass {
        let partners = world_at
            .best_semi_join(selection)
            .map(|semi_join| Partners {
                semi_join: semi_join.clone(),
                cursor: ScanCursor::new(world_at, (semi_join.filter.clone(), &[]), None).0,
                keys: JoinedKeys::default(),
                written: WrittenRows::default(),
            });
        let mut known = Known::default();
        known.puts_off = world_at.has_crowded_semi_join(selection);
        Pass {
            first,
            waiting: Vec::from_iter(partners.is_none().then(|| selection.filter.clone())),
            cursor: None,
            walk: None,
            partners,
            unfiled_rows: 0,
            known,
        }
    }

    pub fn noted_bytes(&self) -> usize {
        let tests = self.waiting.last().map_or(0, Filter::test_bytes);
        self.waiting.capacity() * size_of::<Filter>()
            + self.waiting.len() * tests
            + (self.partners.as_ref()).map_or(0, |it| it.keys.bytes() + it.written.bytes())
            + self.known.noted_bytes()
    }

    /// Must be given all commits after its offset, since a partner that is gone by now still leads
    /// to the rows that it had.
    pub fn note_commits(
        &mut self,
        world_at: WorldAt,
        selection: &Selection,
        offsets: (Offset, Offset),
    ) {
        let Some(Partners {
            semi_join,
            keys,
            written,
            ..
        }) = &mut self.partners
        else {
            return;
        };
        written.add(world_at, (&semi_join.filter, &[]), offsets, |row| {
            (self.waiting).extend(keys.filter_for(world_at, (selection, semi_join), row));
        });
    }

    /// Returns those of the next `count` rows that pass, and were not written. `None` if there were none left to try.
    pub fn step<'a>(
        &mut self,
        world_at: WorldAt<'a, '_>,
        (selection, count): (&Selection, usize),
        written: &WrittenRows,
    ) -> Option<Vec<&'a [u8]>> {
        let mut rows = Vec::new();
        let Some(cursor) = self.cursor.as_mut().filter(|it| !it.is_finished()) else {
            return self.find_more(world_at, selection, count).then_some(rows);
        };
        self.walk.take_if(|_| !cursor.is_in_order());
        let count = self
            .walk
            .as_ref()
            .map_or(count, |walk| count.min(walk.left.max(WALKED_ROWS_MIN)));
        let partners = self.partners.as_ref();
        self.known.leading = partners.and_then(|it| leading_position(selection, &it.semi_join));
        cursor.read(
            world_at,
            (&selection.semi_joins, &mut self.known, written),
            (count, &mut rows),
        );
        // Rows from the history have come by no partner.
        self.known.leading = None;
        if self.known.values.len() > KNOWN_MAX {
            self.known.values.clear();
        }
        let table = world_at.catalog.table(selection.filter.table);
        if let (Some(walk), Some(&latest)) = (&mut self.walk, rows.last()) {
            if walk.left > 0 {
                let taken = rows.len().min(walk.left);
                (walk.left, walk.last) = (walk.left - taken, rows[taken - 1].to_vec());
            }
            if walk.left == 0 && !walk.ties.tie(table, &walk.last, latest) {
                cursor.end_order();
            }
        }
        Some(rows)
    }

    /// Returns false if there is nothing more to read.
    fn find_more(&mut self, world_at: WorldAt, selection: &Selection, count: usize) -> bool {
        if let Some(mut filter) = self.waiting.pop() {
            // Each partner's filter passes the same unfiled rows, so one for all may be quicker.
            self.unfiled_rows += world_at.count_unfiled(&filter);
            if self.unfiled_rows > world_at.rough_size(filter.table) * work::LOOKUP {
                (filter, self.partners) = (selection.filter.clone(), None);
                self.waiting.clear();
            }
            let first = self.first.as_ref().map(|(order, limit)| (order, *limit));
            let (cursor, ties) = ScanCursor::new(world_at, (filter, &selection.semi_joins), first);
            self.cursor = Some(cursor);
            self.walk = ties.zip(first).map(|(ties, (_, limit))| Walk {
                ties,
                left: limit.max(1),
                last: Vec::new(),
            });
            return true;
        }
        let Some(Partners {
            semi_join,
            cursor,
            keys,
            written,
        }) = self.partners.as_mut().filter(|it| !it.cursor.is_finished())
        else {
            return false;
        };
        let mut rows = Vec::new();
        cursor.read(
            world_at,
            (&[], &mut Known::default(), written),
            (count, &mut rows),
        );
        self.waiting.extend(
            rows.iter()
                .filter_map(|row| keys.filter_for(world_at, (selection, semi_join), row)),
        );
        true
    }
}
