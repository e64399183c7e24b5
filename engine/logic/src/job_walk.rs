//! Follows a step of a job through its index.
//!
//! A stored module may be older than `Op::NextRow`. Its loop scans for the first row past the last
//! one's indexed values, and would so pass over the other rows that share a `None`. The host
//! therefore remembers the row that it gave, and adds that row's key to those values.

mod doubts;

pub(crate) use doubts::{Doubts, ScanAnswer};

use worldkeep_module::abi::{Edge, Range, Subject};
use worldkeep_schema::Type;
use worldkeep_state::{JobCursor, Table};

#[derive(Default, PartialEq)]
pub(crate) enum JobWalk {
    #[default]
    Idle,
    /// A step has read no row yet. See [`JobCursor::is_ahead`].
    Begun { is_ahead: bool },
    /// A scan has given the step the row with these indexed values.
    At {
        index: Subject,
        values: Vec<u8>,
        place: Vec<u8>,
        /// Whether this row or a later one may share its values with others.
        may_tie: bool,
    },
}

impl JobWalk {
    pub fn at(index: Subject, table: &Table, row: &[u8]) -> JobWalk {
        let (position, mut values) = (index.index as usize, Vec::new());
        let columns = &table.def().indexes[position].columns;
        table.layout().write_columns(row, columns, &mut values);
        let place = JobCursor::values_of(table, position, row);
        let is_optional =
            |&it: &u16| matches!(table.layout().column_type(it.into()), Type::Option(_));
        JobWalk::At {
            may_tie: place != values || (columns.len() > 1 && columns.iter().any(is_optional)),
            index,
            values,
            place,
        }
    }

    /// Where this scan must start, if it asks for the step's next row.
    #[inline]
    pub fn start_of_scan(&self, subject: Subject, range: &Range) -> Option<Edge> {
        let Range { lower, upper, .. } = range;
        let asks_for_next =
            range.limit == 1 && !range.descending && lower.exclusive && upper.values.is_empty();
        let (values, exclusive) = match self {
            JobWalk::Begun { is_ahead } => (lower.values.clone(), lower.exclusive && !is_ahead),
            JobWalk::At { index, .. } if *index == subject && asks_for_next => {
                (self.whole_place(&lower.values)?, true)
            }
            _ => return None,
        };
        Some(Edge { values, exclusive })
    }

    /// The place of the step's last row, if these are its indexed values.
    pub fn whole_place(&self, indexed: &[u8]) -> Option<Vec<u8>> {
        match self {
            JobWalk::At { values, place, .. } if values == indexed => Some(place.clone()),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests;
