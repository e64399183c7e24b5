//! Reads a range of an ordered index without the rows that `<> :viewer` hides.
//!
//! The index's twin has those rows together, in the same order. Both give the row at any rank, so a binary search
//! finds how many to skip. It always takes as many steps, which only the number of all those rows decides.

use crate::budget::work;
use std::ops::Bound::{self, Excluded, Included, Unbounded};
use worldkeep_query::Table;
use worldkeep_state::{Rows, Table as StoredTable};

/// One step of such a search, with a descent in each index.
const STEP_WORK: usize = 4;

/// Where an ordered index's hidden rows are.
pub(crate) struct Skip {
    pub index: usize,
    /// All by which that sorts.
    pub columns: Vec<u16>,
    pub twin: usize,
    /// Of their keys in the twin.
    pub prefix: Vec<u8>,
}

pub(crate) struct ShownRows<'a> {
    all: Ranked<'a>,
    hidden: Ranked<'a>,
    left: usize,
    descending: bool,
}

struct Ranked<'a> {
    rows: Rows<'a>,
    count: usize,
    /// How many lie behind the walk.
    passed: usize,
}

impl Skip {
    pub fn open<'a>(
        &self,
        (table, stored): (&Table, &'a StoredTable),
        [low, high]: [Bound<&[u8]>; 2],
        descending: bool,
    ) -> ShownRows<'a> {
        let all = stored.range(self.index, Unbounded, Unbounded);
        let hidden = stored.range(self.twin, Included(&self.prefix), Included(&self.prefix));
        let [all_count, hidden_count] = [&all, &hidden].map(|it| it.clone().count());
        let mut key = Vec::new();
        let hidden_ends = [(low, false), (high, true)].map(|(bound, is_high)| {
            count_while(hidden_count, |rank| {
                key.clear();
                let row = hidden.clone().nth(rank).expect("it is among them");
                table.layout().write_ordered(row, &self.columns, &mut key);
                match (bound, is_high) {
                    (Included(end), false) | (Excluded(end), true) => *key < *end,
                    (Included(end) | Excluded(end), _) => key[..key.len().min(end.len())] <= *end,
                    (Unbounded, _) => is_high,
                }
            })
        });
        let all_ends = [
            all_count - stored.range(self.index, low, Unbounded).count(),
            stored.range(self.index, Unbounded, high).count(),
        ];
        let ranked = |rows, count: usize, [start, end]: [usize; 2]| Ranked {
            rows,
            count,
            passed: if descending { count - end } else { start },
        };
        ShownRows {
            left: (all_ends[1] - hidden_ends[1]).saturating_sub(all_ends[0] - hidden_ends[0]),
            all: ranked(all, all_count, all_ends),
            hidden: ranked(hidden, hidden_count, hidden_ends),
            descending,
        }
    }
}

impl<'a> Ranked<'a> {
    /// `None` past its end, after as much work.
    fn ahead(&self, distance: usize, descending: bool) -> Option<&'a [u8]> {
        let rank = (self.passed + distance).min(self.count - 1);
        let row = match descending {
            true => self.rows.clone().nth_back(rank),
            false => self.rows.clone().nth(rank),
        };
        std::hint::black_box(row).filter(|_| self.passed + distance < self.count)
    }
}

impl ShownRows<'_> {
    pub fn left(&self) -> usize {
        self.left
    }

    pub fn work_per_row(&self) -> usize {
        1 + steps_for(self.hidden.count) as usize * STEP_WORK
    }

    pub fn opening_work(&self) -> usize {
        2 * (work::LOOKUP + self.work_per_row())
    }
}

impl<'a> Iterator for ShownRows<'a> {
    type Item = &'a [u8];

    fn next(&mut self) -> Option<&'a [u8]> {
        self.left = self.left.checked_sub(1)?;
        let skipped = count_while(self.hidden.count, |distance| {
            let rows = [&self.all, &self.hidden].map(|it| it.ahead(distance, self.descending));
            matches!(rows, [Some(row), Some(hidden)] if std::ptr::eq(row, hidden))
        });
        let row = self.all.ahead(skipped, self.descending);
        self.hidden.passed += skipped;
        self.all.passed += skipped + 1;
        row
    }
}

fn steps_for(count: usize) -> u32 {
    usize::BITS - count.leading_zeros()
}

/// For how many of the ranks below `count` something `holds`, which it does for the first ones only.
fn count_while(count: usize, mut holds: impl FnMut(usize) -> bool) -> usize {
    (0..steps_for(count)).rev().fold(0, |found, bit| {
        let tried = count.min(found + (1 << bit));
        if holds(tried - 1) { tried } else { found }
    })
}
