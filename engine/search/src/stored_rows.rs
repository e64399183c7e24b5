//! Reads stored rows through an index, asking the processor for them ahead of time.

use crate::skipping::ShownRows;
use std::ops::Bound::Included;
use worldkeep_query::Table;
use worldkeep_schema::Reader;
use worldkeep_state::{Rows, Table as StoredTable};

pub(crate) const READ_AHEAD_ROWS: usize = 64;

/// Stored rows, among which are all those of a filter.
pub(crate) enum Stored<'a> {
    One(Option<&'a [u8]>),
    /// From a hash index, with how many of the next rows have been asked for.
    Scattered(Rows<'a>, usize),
    /// From an ordered index, with a second cursor that is some rows further on.
    Ranged(Rows<'a>, ReadAhead<'a>),
    Forward(Rows<'a>),
    Backward(Rows<'a>),
    Shown(Box<ShownRows<'a>>),
    All(Box<dyn Iterator<Item = &'a [u8]> + 'a>),
}

pub(crate) struct ReadAhead<'a> {
    rows: Rows<'a>,
    lead: usize,
    /// Doubles, so that a scan that ends early has read little in vain.
    stride: usize,
}

/// Inclusive prefixes of an ordered index's keys.
pub(crate) struct KeyRange {
    pub low: Vec<u8>,
    pub high: Vec<u8>,
}

impl<'a> From<Rows<'a>> for Stored<'a> {
    #[inline]
    fn from(rows: Rows<'a>) -> Self {
        if rows.size_hint().1.is_some() {
            return Stored::Scattered(rows, 0);
        }
        let ahead = ReadAhead {
            rows: rows.clone(),
            lead: 0,
            stride: 1,
        };
        Stored::Ranged(rows, ahead)
    }
}

impl Stored<'_> {
    /// How many rows it has, as far as a hash index tells without reading them.
    pub fn least_count(&self) -> usize {
        match self {
            Stored::Scattered(rows, _) => rows.size_hint().0,
            _ => 0,
        }
    }
}

impl<'a> Iterator for Stored<'a> {
    type Item = &'a [u8];

    #[inline]
    fn next(&mut self) -> Option<&'a [u8]> {
        match self {
            Stored::One(row) => row.take(),
            Stored::Scattered(rows, fetched) => {
                // Waiting for each row in turn is most of what a scan would cost.
                if *fetched == 0 {
                    rows.prefetch(READ_AHEAD_ROWS);
                    *fetched = READ_AHEAD_ROWS;
                }
                *fetched -= 1;
                rows.next()
            }
            Stored::Ranged(rows, ahead) => {
                if ahead.lead == 0 {
                    // This loop is so short that the processor waits for many rows at once.
                    let next = ahead.rows.by_ref().take(ahead.stride);
                    std::hint::black_box(next.map(<[u8]>::len).sum::<usize>());
                    ahead.lead = ahead.stride;
                    ahead.stride = READ_AHEAD_ROWS.min(2 * ahead.stride);
                }
                ahead.lead -= 1;
                rows.next()
            }
            Stored::Forward(rows) => rows.next(),
            Stored::Backward(rows) => rows.next_back(),
            Stored::Shown(rows) => rows.next(),
            Stored::All(rows) => rows.next(),
        }
    }
}

pub(crate) fn write_sort_key(table: &Table, column: u16, value: &[u8], out: &mut Vec<u8>) {
    let ty = table.column_type(column.into());
    (ty.write_ordered(&mut Reader::new(value), out)).expect("a valid value");
}

/// Makes it the next prefix of its length, or the one before, if there is one.
pub(crate) fn step_prefix(prefix: &mut [u8], step: i8) {
    if let Some(at) = prefix
        .iter()
        .rposition(|it| it.checked_add_signed(step).is_some())
    {
        (prefix[at..].iter_mut()).for_each(|it| *it = it.wrapping_add_signed(step));
    }
}

impl KeyRange {
    /// Leaves out the keys that a scan in this direction meets before `prefix`.
    pub fn start_at(&mut self, prefix: Vec<u8>, descending: bool) {
        if !descending {
            self.low = prefix.max(std::mem::take(&mut self.low));
        } else if prefix.starts_with(&self.high)
            || prefix < self.high && !self.high.starts_with(&prefix)
        {
            self.high = prefix;
        }
    }

    pub fn rows<'a>(&self, stored: &'a StoredTable, index: usize) -> Rows<'a> {
        stored.range(index, Included(&self.low), Included(&self.high))
    }
}
