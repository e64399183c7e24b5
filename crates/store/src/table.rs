//! One table: its rows, its primary key and its secondary indexes.

use crate::index::{Index, Indexed};
use crate::small_bytes::SmallBytes;
use crate::{CacheLine, CaptureId, KeyHash, Rows, Slab, SlotId, SlotIndex};
use std::ops::Bound;
use worldkeep_schema::{ColumnMask, DecodeError, IndexDef, IndexKind, Reader, RowLayout, TableDef};
use xxhash_rust::xxh3::xxh3_64;

/// Keys and values to look for may be any bytes; those that are not valid find nothing. Rows to
/// write must pass [`RowLayout::check`]. An index is named by its position in the definition.
#[derive(Clone, Debug)]
pub struct Table {
    def: TableDef,
    layout: RowLayout,
    key_mask: ColumnMask,
    rows: Slab<SmallBytes>,
    by_key: SlotIndex,
    indexes: Vec<Index>,
    /// The sum of the rows' hashes.
    row_sum: u64,
    scratch: Vec<u8>,
}

impl Table {
    pub fn new(def: TableDef) -> Self {
        Table {
            layout: def.layout(),
            key_mask: ColumnMask::of(&def.key),
            rows: Slab::default(),
            by_key: SlotIndex::default(),
            indexes: def.indexes.iter().cloned().map(Index::new).collect(),
            row_sum: 0,
            scratch: Vec::new(),
            def,
        }
    }

    #[inline]
    pub fn def(&self) -> &TableDef {
        &self.def
    }

    #[inline]
    pub fn layout(&self) -> &RowLayout {
        &self.layout
    }

    /// The primary key's columns.
    #[inline]
    pub fn key_mask(&self) -> ColumnMask {
        self.key_mask
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.rows.len()
    }

    pub fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }

    /// Depends on the table's id and rows, and not on their order.
    pub fn checksum(&self) -> u64 {
        self.row_sum
            .wrapping_mul(xxh3_64(&self.def.id.0.to_le_bytes()) | 1)
    }

    /// The row whose primary key's columns, encoded and joined, are `key`.
    #[inline]
    pub fn get(&self, key: &[u8]) -> Option<&[u8]> {
        self.find(key).map(|slot| self.row(slot))
    }

    #[inline]
    pub fn find(&self, key: &[u8]) -> Option<SlotId> {
        self.find_hashed(key, self.hash(key))
    }

    #[inline]
    pub fn hash(&self, key: &[u8]) -> KeyHash {
        self.by_key.hash(key)
    }

    #[inline]
    pub fn find_hashed(&self, key: &[u8], hash: KeyHash) -> Option<SlotId> {
        let columns = self.layout.key_columns();
        self.by_key
            .find_hashed(hash, |slot| self.indexed().has_values(slot, columns, key))
    }

    /// The first memory that a search for this key reads.
    #[inline]
    pub fn index_line(&self, hash: KeyHash) -> CacheLine {
        self.by_key.line(hash)
    }

    /// The second: the first row whose key has this hash. It reads only the index.
    #[inline]
    pub fn likely_row_line(&self, hash: KeyHash) -> Option<CacheLine> {
        Some(self.rows.line(self.by_key.find_hashed(hash, |_| true)?))
    }

    #[inline]
    pub fn row(&self, slot: SlotId) -> &[u8] {
        &self.rows[slot]
    }

    /// Every row, in an order that may differ between replicas.
    pub fn rows(&self) -> impl Iterator<Item = &[u8]> {
        self.rows.iter().map(|(_, row)| &row[..])
    }

    /// The rows whose indexed columns, encoded and joined, are `values`. A hash index needs all of
    /// its columns; an ordered one takes any number of leading ones.
    #[inline]
    pub fn lookup(&self, index: usize, values: &[u8]) -> Rows<'_> {
        if self.indexes[index].def.kind == IndexKind::Hash {
            return self.indexes[index].find(self.indexed(), values);
        }
        let mut key = Vec::with_capacity(2 * values.len());
        match self.write_sort_key(index, values, &mut key) {
            Ok(()) => self.indexes[index].find(self.indexed(), &key),
            Err(_) => Rows::none(self.indexed()),
        }
    }

    /// The rows of an ordered index between two bounds, ascending. Panics on a hash index.
    ///
    /// A row is filed under the sort key ([`RowLayout::write_ordered`]) of the index's columns and
    /// then of the primary key. A bound is any prefix of such a key, and includes or excludes all
    /// the rows that start with it.
    pub fn range(&self, index: usize, lower: Bound<&[u8]>, upper: Bound<&[u8]>) -> Rows<'_> {
        self.indexes[index].range(self.indexed(), lower, upper)
    }

    /// Appends a bound for [`Table::range`], given encoded values for the leading ones of the
    /// index's columns followed by the primary key's.
    pub fn write_sort_key(
        &self,
        index: usize,
        values: &[u8],
        out: &mut Vec<u8>,
    ) -> Result<(), DecodeError> {
        let mut reader = Reader::new(values);
        for &column in self.def.indexes[index].columns.iter().chain(&self.def.key) {
            if reader.is_empty() {
                break;
            }
            self.layout
                .column_type(column.into())
                .write_ordered(&mut reader, out)?;
        }
        reader.finish()
    }

    /// At least those indexed columns in which two rows differ.
    #[inline]
    pub fn changed_indexed_columns(&self, old: &[u8], new: &[u8]) -> ColumnMask {
        match self.indexes.is_empty() {
            true => ColumnMask::default(),
            false => self.layout.changed(old, new),
        }
    }

    /// A unique index on one of the `changed` columns in which another row has `row`'s values.
    #[inline]
    pub fn conflict(
        &self,
        row: &[u8],
        changed: ColumnMask,
        scratch: &mut Vec<u8>,
    ) -> Option<&IndexDef> {
        let mut unique = (self.indexes.iter())
            .filter(|index| index.def.unique && index.mask.intersects(changed));
        let clash = unique.find(|index| {
            index.write_key(&self.layout, row, scratch);
            let mut holders = index.find(self.indexed(), scratch);
            holders.any(|other| self.layout.changed(row, other).intersects(self.key_mask))
        });
        clash.map(|index| &index.def)
    }

    /// The caller has checked that no row has this one's primary key.
    #[inline]
    pub fn insert(&mut self, row: &[u8]) -> SlotId {
        let slot = self.rows.insert(SmallBytes::new(row));
        self.row_sum = self.row_sum.wrapping_add(xxh3_64(row));
        self.by_key
            .insert(self.layout.key(row, &mut self.scratch), slot);
        self.update_indexes(slot, ColumnMask(u128::MAX), Index::insert);
        slot
    }

    /// `changed` must hold every indexed column in which the rows differ. The key stays the same.
    #[inline]
    pub fn replace(&mut self, slot: SlotId, row: &[u8], changed: ColumnMask) {
        self.update_indexes(slot, changed, Index::remove);
        let stored = &mut self.rows[slot];
        self.row_sum = self
            .row_sum
            .wrapping_sub(xxh3_64(stored))
            .wrapping_add(xxh3_64(row));
        stored.set(row);
        self.update_indexes(slot, changed, Index::insert);
    }

    #[inline]
    pub fn remove(&mut self, slot: SlotId) {
        self.update_indexes(slot, ColumnMask(u128::MAX), Index::remove);
        let row = self.rows.remove(slot);
        self.row_sum = self.row_sum.wrapping_sub(xxh3_64(&row));
        self.by_key
            .remove(self.layout.key(&row, &mut self.scratch), slot);
    }

    /// Takes a new definition under which the rows and their keys have the same bytes, and builds
    /// the indexes that are new. Returns the name of a new unique index that has duplicates; the
    /// table must then be redefined without it before anything else.
    pub fn redefine(&mut self, def: TableDef) -> Option<String> {
        let mut old = std::mem::take(&mut self.indexes);
        let mut violated = None;
        self.layout = def.layout();
        for wanted in &def.indexes {
            let same = |index: &Index| {
                IndexDef {
                    name: wanted.name.clone(),
                    ..index.def.clone()
                } == *wanted
            };
            let mut index = match old.iter().position(same) {
                Some(position) => old.swap_remove(position),
                None => Index::build(wanted.clone(), self.indexed()).unwrap_or_else(|| {
                    violated.get_or_insert_with(|| wanted.name.clone());
                    Index::new(wanted.clone())
                }),
            };
            index.def.name.clone_from(&wanted.name);
            self.indexes.push(index);
        }
        self.def = def;
        violated
    }

    pub fn begin_capture(&mut self, id: CaptureId) {
        self.rows.begin_capture(id);
    }

    /// As [`Slab::read_capture`]. Each row is preceded by its length.
    pub fn read_capture(&mut self, id: CaptureId, bytes_max: usize, out: &mut Vec<u8>) -> bool {
        self.rows.read_capture(id, bytes_max, out)
    }

    pub fn end_capture(&mut self, id: CaptureId) {
        self.rows.end_capture(id);
    }

    #[inline]
    fn update_indexes(
        &mut self,
        slot: SlotId,
        changed: ColumnMask,
        update: impl Fn(&mut Index, Indexed<'_>, SlotId, &mut Vec<u8>),
    ) {
        let table = Indexed {
            layout: &self.layout,
            rows: &self.rows,
        };
        for index in self
            .indexes
            .iter_mut()
            .filter(|index| index.mask.intersects(changed))
        {
            update(index, table, slot, &mut self.scratch);
        }
    }

    #[inline]
    fn indexed(&self) -> Indexed<'_> {
        Indexed {
            layout: &self.layout,
            rows: &self.rows,
        }
    }
}
