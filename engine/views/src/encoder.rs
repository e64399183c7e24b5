//! Writes operations on the columns that a query chose.

use crate::deltas::Sides;
use std::borrow::Cow;
use worldkeep_protocol::ops::{self, Item};
use worldkeep_query::{Key, Table};
use worldkeep_schema::{Codec, ColumnMask, Reader, RowLayout, TableId};
use worldkeep_state::Change;

const SPLICED_UPDATE_BYTES_MIN: usize = 256;

/// Where a topic's rows go in a client's cache.
#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
pub(crate) struct CacheOutput {
    /// The table's own id, or a list's.
    pub shape: TableId,
    pub columns: ColumnMask,
}

pub(crate) struct Encoder {
    shape: TableId,
    columns: ColumnMask,
    /// Set unless all columns are chosen.
    narrowed: Option<RowLayout>,
}

impl Encoder {
    pub fn new(table: &Table, columns: ColumnMask) -> Encoder {
        Encoder::to(
            table,
            CacheOutput {
                shape: table.id(),
                columns,
            },
        )
    }

    pub fn of_count(table: &Table, shape: TableId) -> Encoder {
        Encoder {
            shape,
            columns: ColumnMask(0),
            narrowed: Some(table.count_shape("").layout()),
        }
    }

    pub fn to(table: &Table, CacheOutput { shape, columns }: CacheOutput) -> Encoder {
        Encoder {
            shape,
            columns,
            narrowed: (columns != table.all_columns()).then(|| table.shape(columns).layout()),
        }
    }

    #[inline]
    pub fn output(&self) -> CacheOutput {
        CacheOutput {
            shape: self.shape,
            columns: self.columns,
        }
    }

    /// Takes a cache from one count to another.
    pub fn write_count(&self, table: &Table, counts: [Option<u32>; 2], out: &mut Vec<u8>) {
        let rows = counts.map(|it| Some(it?.to_bytes()));
        self.write_narrowed(table, rows.each_ref().map(Option::as_deref), out);
    }

    /// Writes what a connection needs who has the row on `sides`, which may be nothing.
    #[inline]
    pub fn write_change(&self, table: &Table, change: &Change, sides: Sides, out: &mut Vec<u8>) {
        let old = change.old.filter(|_| sides.before());
        match (old, change.new.filter(|_| sides.after())) {
            (Some(old), Some(new)) if change.columns.intersects(self.columns) => {
                let (old, new) = (self.narrow(table, old), self.narrow(table, new));
                self.write_update(table, &old, &new, out);
            }
            (Some(old), None) => self.write_delete(table, old, out),
            (None, Some(new)) if table.holds_events() => {
                ops::write_event(out, self.shape, &self.narrow(table, new));
            }
            (None, Some(new)) => self.write_insert(table, new, out),
            _ => {}
        }
    }

    /// Writes what takes a cache from one [narrowed](Encoder::narrow) row to another, which may be nothing.
    pub fn write_narrowed(&self, table: &Table, images: [Option<&[u8]>; 2], out: &mut Vec<u8>) {
        match images {
            [Some(old), Some(new)] => self.write_update(table, old, new, out),
            [Some(old), None] => ops::write_delete(out, self.shape, self.layout(table), old),
            [None, Some(new)] => ops::write_insert(out, self.shape, new),
            [None, None] => {}
        }
    }

    /// A long update goes as a splice if that is short enough to be worth a client's work.
    #[inline]
    fn write_update(&self, table: &Table, old: &[u8], new: &[u8], out: &mut Vec<u8>) {
        let start = out.len();
        ops::write_update(out, self.shape, self.layout(table), old, new);
        let update = start..out.len();
        if update.len() >= SPLICED_UPDATE_BYTES_MIN {
            ops::write_splice(out, self.shape, self.layout(table), old, new);
            match out.len() - update.end > update.len() / 2 {
                true => out.truncate(update.end),
                false => drop(out.drain(update)),
            }
        }
    }

    #[inline]
    pub fn layout<'a>(&'a self, table: &'a Table) -> &'a RowLayout {
        self.narrowed.as_ref().unwrap_or(table.layout())
    }

    /// Of what an insert or a delete has before its row or its key.
    #[inline]
    pub fn header_bytes(&self) -> usize {
        ops::row_header_bytes(self.shape)
    }

    /// Of a row's delete, and of its insert.
    #[inline]
    pub fn op_bytes(&self, table: &Table, row: &[u8]) -> [usize; 2] {
        let key_bytes = table.layout().key(row, &mut Vec::new()).len();
        [key_bytes, self.narrowed_bytes(table, row)].map(|it| self.header_bytes() + it)
    }

    /// Whether an update gives its row's insert another length.
    #[inline]
    pub fn resizes(&self, table: &Table, [old, new]: [&[u8]; 2], changed: ColumnMask) -> bool {
        changed.intersects(self.columns)
            && self.narrowed_bytes(table, old) != self.narrowed_bytes(table, new)
    }

    #[inline]
    fn narrowed_bytes(&self, table: &Table, row: &[u8]) -> usize {
        match self.narrowed {
            None => row.len(),
            Some(_) => table.values(row, self.columns).map(<[u8]>::len).sum(),
        }
    }

    #[inline]
    pub fn write_insert(&self, table: &Table, row: &[u8], out: &mut Vec<u8>) {
        ops::write_insert(out, self.shape, &self.narrow(table, row));
    }

    /// The key is always chosen, so it has the same bytes in any shape.
    #[inline]
    pub fn write_delete(&self, table: &Table, row: &[u8], out: &mut Vec<u8>) {
        ops::write_delete(out, self.shape, table.layout(), row);
    }

    /// Passes an operation that it has written. One that is no insert or delete must be the last.
    pub fn read_key_of_op(&self, table: &Table, reader: &mut Reader) -> Option<Key> {
        const OWN: &str = "its own encoding";
        let (layout, mut scratch) = (self.layout(table), Vec::new());
        let item = ops::read_item(reader).expect(OWN);
        let key = match item {
            Item::Insert(_) => Some(layout.key(layout.read_row(reader).expect(OWN), &mut scratch)),
            Item::Event(_) => None,
            _ => Some(layout.read_key(reader).expect(OWN)),
        };
        if !matches!(item, Item::Insert(_) | Item::Delete(_)) {
            *reader = Reader::new(&[]);
        }
        key.map(Key::from_slice)
    }

    #[inline(always)]
    pub fn narrow<'r>(&self, table: &Table, row: &'r [u8]) -> Cow<'r, [u8]> {
        match self.narrowed {
            None => Cow::Borrowed(row),
            Some(_) => Cow::Owned(self.chosen_values(table, row)),
        }
    }

    #[inline(never)]
    fn chosen_values(&self, table: &Table, row: &[u8]) -> Vec<u8> {
        let mut narrow = Vec::with_capacity(row.len());
        (table.values(row, self.columns)).for_each(|value| narrow.extend_from_slice(value));
        narrow
    }
}
