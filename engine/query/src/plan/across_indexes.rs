//! Tells whether other indexes make a query select its rows in another way.

use super::{Branch, Plan, Reader};
use crate::{Catalog, IndexPath, Table};
use worldkeep_schema::ColumnMask;

impl Plan {
    /// Whether its selections may become cells, or other cells, or stop being cells, between two catalogs that
    /// differ only in their indexes. It was planned from `text`, and no value has a say in the answer.
    pub fn may_change_cells(&self, text: &str, [old, new]: [&Catalog; 2]) -> bool {
        let indexes = |catalog: &Catalog, id| catalog.table(id).definition().indexes.clone();
        if (self.tables_read.iter()).all(|&id| indexes(old, id) == indexes(new, id)) {
            return false;
        }
        let Ok(again) = new.plan(text, self.reader == Reader::Admin) else {
            return true;
        };
        let tables = [old, new].map(|it| it.table(self.table));
        let changed =
            columns_of_other_paths(tables) | columns_of_other_paths([tables[1], tables[0]]);
        let has_changed_range = |branch: &Branch| {
            let mut conditions = branch.target.iter().flat_map(|it| &it.conditions);
            conditions.any(|(column, it)| changed.contains(*column) && !it.is_fixing())
        };
        let mut subqueries = self.subqueries.iter().zip(&again.subqueries);
        subqueries.any(|(was, is)| was.partners != is.partners)
            || self.branches.iter().zip(&again.branches).any(|(was, is)| {
                has_changed_range(is)
                    || (self.joined_tables(old, was)).ne(again.joined_tables(new, is))
            })
    }
}

/// Those by which `table` can be searched, in ways that `other` lacks.
fn columns_of_other_paths([table, other]: [&Table; 2]) -> ColumnMask {
    let is_kept = |path: &&IndexPath| {
        (other.paths().iter()).any(|it| (&it.columns, it.ordered) == (&path.columns, path.ordered))
    };
    let lacking = table.paths().iter().filter(|it| !is_kept(it));
    // An ordered index sorts equal values by their keys.
    let columns = lacking.map(|it| match it.ordered {
        true => it.mask | table.key_columns(),
        false => it.mask,
    });
    columns.collect()
}
