//! `ORDER BY`, made total by the primary key so that every node picks the same rows.

use crate::Table;
use worldkeep_schema::Reader;

#[derive(Clone, Debug, Eq, Hash, PartialEq)]
pub struct Order(Box<[SortColumn]>);

#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
pub struct SortColumn {
    pub column: u16,
    pub descending: bool,
}

impl Order {
    /// Ties go by the key in the direction of the last column, which is how an index holds them.
    pub(crate) fn new(table: &Table, asked: &[SortColumn]) -> Order {
        let descending = asked.last().is_some_and(|last| last.descending);
        let key = (table.definition().key.iter()).map(|&column| SortColumn { column, descending });
        let mut columns: Vec<SortColumn> = Vec::new();
        for next in asked.iter().copied().chain(key) {
            if columns.iter().all(|known| known.column != next.column) {
                columns.push(next);
            }
        }
        Order(columns.into())
    }

    pub fn by_key(table: &Table) -> Order {
        Order::new(table, &[])
    }

    pub fn columns(&self) -> &[SortColumn] {
        &self.0
    }

    /// Bytes that sort as the rows do.
    pub fn sort_key(&self, table: &Table, row: &[u8]) -> Vec<u8> {
        let mut key = Vec::with_capacity(16);
        self.write_sort_key(table, row, &mut key);
        key
    }

    #[inline]
    pub fn write_sort_key(&self, table: &Table, row: &[u8], key: &mut Vec<u8>) {
        for sort in &self.0 {
            let start = key.len();
            let column = usize::from(sort.column);
            let mut value = Reader::new(table.layout().column(row, column));
            (table.column_type(column).write_query_key(&mut value, key)).expect("a valid row");
            if sort.descending {
                key[start..].iter_mut().for_each(|byte| *byte = !*byte);
            }
        }
    }

    #[must_use]
    pub fn reversed(&self) -> Order {
        let flip = |&sort: &SortColumn| SortColumn {
            descending: !sort.descending,
            ..sort
        };
        Order(self.0.iter().map(flip).collect())
    }
}
