//! Where a job's pass stands in its index.

use crate::{Table, World};
use std::ops::Bound::{Excluded, Included, Unbounded};
use worldkeep_schema::{Codec, IndexDef, IndexKind, TableId};

/// Follows the columns of a place that is ahead. No column has this number.
const AHEAD: u16 = u16::MAX;

/// The last row that a pass has visited or, if it [is ahead](JobCursor::is_ahead), the next one.
#[derive(Clone, Debug, Codec, Eq, PartialEq)]
pub struct JobCursor {
    pub table: TableId,
    /// See [`JobCursor::index_columns`].
    pub columns: Vec<u16>,
    /// As [`JobCursor::values_of`] gives them. With none at all, the pass is past every row.
    pub values: Vec<u8>,
}

impl JobCursor {
    /// The row's values in the index. Others may share those that have a `None`, so its key follows them.
    pub fn values_of(table: &Table, index: usize, row: &[u8]) -> Vec<u8> {
        let (columns, mut values) = (&table.def().indexes[index].columns, Vec::new());
        table.layout().write_columns(row, columns, &mut values);
        if table.layout().has_none(row, columns) {
            table.layout().write_key(row, &mut values);
        }
        values
    }

    /// Whether the row at this place is still to be visited.
    pub fn is_ahead(&self) -> bool {
        self.columns.ends_with(&[AHEAD])
    }

    /// The columns of the job's index.
    pub fn index_columns(&self) -> &[u16] {
        self.columns.strip_suffix(&[AHEAD]).unwrap_or(&self.columns)
    }

    #[must_use]
    pub fn ahead_if(mut self, is_ahead: bool) -> JobCursor {
        self.columns.truncate(self.index_columns().len());
        self.columns.extend(is_ahead.then_some(AHEAD));
        self
    }
}

impl World {
    /// Where a pass goes if its place holds the values of a row that is gone: up to the next row,
    /// as its next step would. It must not go back, or it would visit rows that come in behind it.
    pub fn place_past_erased_row(&self, place: &JobCursor) -> Option<JobCursor> {
        let table = self.table(place.table)?;
        let is_its =
            |it: &IndexDef| it.kind == IndexKind::Ordered && it.columns == place.index_columns();
        let (index, mut key) = (table.def().indexes.iter().position(is_its)?, Vec::new());
        // A module may hand in any bytes. With those the pass fails where it is.
        table.write_sort_key(index, &place.values, &mut key).ok()?;
        if table
            .range(index, Included(&key), Included(&key))
            .next()
            .is_some()
        {
            return None;
        }
        let next = table.range(index, Excluded(&key), Unbounded).next();
        let values = next.map_or_else(Vec::new, |row| JobCursor::values_of(table, index, row));
        Some(
            JobCursor {
                values,
                ..place.clone()
            }
            .ahead_if(next.is_some()),
        )
    }
}
