//! One query's own rows. The cache holds them as a table without a row type.

use super::store::RowStore;
use super::{DynamicRow, DynamicTable, decode_rows};
use crate::Reason;
use worldkeep_schema::Row;

/// The rows of a [`Query::list`](crate::Query::list).
#[derive(Clone, Copy)]
pub struct List<'a>(pub(super) &'a RowStore<DynamicTable>);

impl<'a> List<'a> {
    pub fn len(self) -> usize {
        self.0.rows.len()
    }

    pub fn is_empty(self) -> bool {
        self.0.rows.is_empty()
    }

    /// In the query's order, matching columns by name. This sorts and decodes them, so keep the result
    /// until [`Changes::of_list`](crate::Changes::of_list) has something, or the query is replaced.
    pub fn rows<R: Row>(self) -> Result<Vec<R>, Reason> {
        decode_rows(self.0.binding.shape(), self.dynamic_rows())
    }

    /// In the query's order.
    pub fn dynamic_rows(self) -> Vec<&'a DynamicRow> {
        let mut rows = Vec::from_iter(&self.0.rows);
        rows.sort_by_cached_key(|row| row.sort_key());
        rows
    }

    /// `None` unless the query is a `COUNT(*)`.
    pub fn count(self) -> Option<u64> {
        self.0.rows.iter().next()?.as_count()
    }
}
