//! One table: its rows, its primary key and its secondary indexes.

mod added_columns;
mod added_indexes;
mod added_sizes;
mod lengths;
mod loading;
mod redefinition;
mod sample;
mod unfiled;
mod wider_columns;

pub use added_columns::{AddedColumns, Fill};
pub use loading::LoadError;
pub use redefinition::IndexProgress;
pub use wider_columns::{WidenedColumns, WiderColumn};

use crate::groups::{Passage, Refilings};
use crate::index::{Index, Indexed};
use crate::packed_slab::PackedSlab;
use crate::paged::PAGE_LENGTH;
use crate::small_bytes::SmallBytes;
use crate::spare_index::SpareIndex;
use crate::{CacheLine, CaptureId, KeyHash, Rows, SlotId, SlotIndex};
use added_columns::Fills;
use added_indexes::AddedIndex;
use added_sizes::AddedSizes;
use lengths::Lengths;
use std::ops::Bound;
use unfiled::Unfiled;
use wider_columns::Survey;
use worldkeep_schema::short::Padded;
use worldkeep_schema::{
    ColumnMask, DecodeError, IndexDef, IndexKind, Reader, RowLayout, ShortUpdate, TableDef,
    write_bytes,
};
use xxhash_rust::xxh3::xxh3_64;

/// Keys and values to look for may be any bytes; those that are not valid find nothing. Rows to
/// write must pass [`RowLayout::check`]. An index is named by its position in the definition.
#[derive(Clone, Debug)]
pub struct Table {
    def: TableDef,
    layout: RowLayout,
    key_mask: ColumnMask,
    indexed_mask: ColumnMask,
    unique_mask: ColumnMask,
    rows: PackedSlab<SmallBytes>,
    by_key: SlotIndex,
    indexes: Vec<Index>,
    unfiled: Unfiled,
    spares: Vec<SpareIndex>,
    added: Vec<AddedIndex>,
    added_sizes: AddedSizes,
    /// Each preceded by its length.
    written_keys: Option<Vec<u8>>,
    survey: Option<Box<Survey>>,
    /// The sum of the hashes of the rows and the fills.
    row_sum: u64,
    fills: Fills,
    lengths: Lengths,
    scratch: Vec<u8>,
}

fn columns_of<'a>(indexes: impl Iterator<Item = &'a IndexDef>) -> ColumnMask {
    ColumnMask(indexes.fold(0, |all, index| all | ColumnMask::of(&index.columns).0))
}

impl Table {
    pub fn new(def: TableDef) -> Self {
        Table {
            layout: def.layout(),
            key_mask: ColumnMask::of(&def.key),
            indexed_mask: columns_of(def.indexes.iter()),
            unique_mask: columns_of(def.indexes.iter().filter(|index| index.unique)),
            rows: PackedSlab::default(),
            by_key: SlotIndex::default(),
            indexes: def.indexes.iter().cloned().map(Index::new).collect(),
            unfiled: Unfiled::default(),
            spares: Vec::new(),
            added: Vec::new(),
            added_sizes: AddedSizes::default(),
            written_keys: None,
            survey: None,
            row_sum: 0,
            fills: Fills::default(),
            lengths: Lengths::default(),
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

    /// The columns of all secondary indexes.
    #[inline]
    pub fn indexed_mask(&self) -> ColumnMask {
        self.indexed_mask
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.rows.len()
    }

    pub fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }

    /// About the memory that the rows and indexes take. Once the indexes have caught up, and
    /// with none being built, it depends only on the rows and the definition.
    pub fn size_bytes(&self) -> usize {
        let slot_bytes = size_of::<SmallBytes>() + SlotIndex::ENTRY_BYTES;
        self.len() * slot_bytes + self.lengths.heap_bytes + self.index_bytes()
    }

    /// The part of that which is secondary indexes.
    pub fn index_bytes(&self) -> usize {
        let indexes = (self.indexes.iter()).map(|index| index.size_bytes(self.len()));
        (indexes.chain(self.spares.iter().map(SpareIndex::size_bytes))).sum()
    }

    /// The part of that which depends on how many rows agree.
    pub fn group_bytes(&self) -> usize {
        let groups = self.indexes.iter().filter_map(Index::groups);
        groups.map(|it| it.size_bytes()).sum()
    }

    /// The most that inserting this row adds to [`Table::index_bytes`].
    pub fn index_bytes_for(&self, row: &[u8], key: &mut Vec<u8>) -> usize {
        let indexes = self.indexes.iter();
        (indexes.map(|index| index.bytes_for(&self.layout, row, key))).sum()
    }

    /// The rows alone, as they are encoded.
    pub fn row_bytes(&self) -> usize {
        self.lengths.bytes
    }

    /// How many slots a scan visits: a quarter more than there are rows at most, and about 1,000.
    pub fn slot_count(&self) -> u32 {
        self.rows.slot_count()
    }

    /// Depends on the table's id and rows, and not on their order.
    pub fn checksum(&self) -> u64 {
        self.weigh(self.row_sum)
    }

    fn weigh(&self, row_sum: u64) -> u64 {
        row_sum.wrapping_mul(xxh3_64(&self.def.id.0.to_le_bytes()) | 1)
    }

    /// The row whose primary key's columns, encoded and joined, are `key`.
    #[inline]
    pub fn get(&self, key: &[u8]) -> Option<&[u8]> {
        self.find_row(key, self.hash(key)).map(|(_, row)| row)
    }

    #[inline]
    pub fn find(&self, key: &[u8]) -> Option<SlotId> {
        self.find_row(key, self.hash(key)).map(|(slot, _)| slot)
    }

    #[inline]
    pub fn hash(&self, key: &[u8]) -> KeyHash {
        self.by_key.hash(key)
    }

    #[inline(always)]
    pub fn find_row(&self, key: &[u8], hash: KeyHash) -> Option<(SlotId, &[u8])> {
        self.by_key.find_map(
            hash,
            #[inline(always)]
            |slot| {
                let row = &self.rows[slot][..];
                self.layout.has_key(row, key).then_some((slot, row))
            },
        )
    }

    /// The first memory that a search for this key reads.
    #[inline]
    pub fn index_line(&self, hash: KeyHash) -> CacheLine {
        self.by_key.line(hash)
    }

    /// That of a key which is one unsigned number.
    #[inline]
    pub fn hash_of_number(&self, mut number: u64) -> KeyHash {
        let (mut key, mut length) = (0_u128, 0);
        while number >= 0x80 {
            key |= u128::from(number as u8 | 0x80) << (8 * length);
            (number, length) = (number >> 7, length + 1);
        }
        self.hash(&(key | u128::from(number) << (8 * length)).to_le_bytes()[..=length])
    }

    /// The first row whose key has this hash. It reads only the index.
    #[inline]
    pub fn likely_slot(&self, hash: KeyHash) -> Option<SlotId> {
        self.by_key.find_hashed(hash, |_| true)
    }

    #[inline]
    pub fn row_line(&self, slot: SlotId) -> CacheLine {
        self.rows.line(slot)
    }

    /// A long row lies outside its slot, which this reads.
    #[inline]
    pub fn prefetch_long_row(&self, slot: SlotId) {
        if self.has_long_rows()
            && let Some(row) = self.row_if_any(slot)
        {
            // The processor follows a longer row by itself.
            CacheLine::of(row).prefetch();
            CacheLine::of(row).next().prefetch();
        }
    }

    #[inline]
    pub fn has_long_rows(&self) -> bool {
        self.lengths.heap_bytes > 0
    }

    /// Adds what the hash indexes must do to take out the row in `slot` and put in `row`.
    #[inline]
    pub fn foresee<'a>(
        &'a self,
        slot: Option<SlotId>,
        row: Option<&[u8]>,
        changed: ColumnMask,
        key: &mut Vec<u8>,
        refilings: &mut Refilings<'a>,
    ) {
        for index in &self.indexes {
            let Some(groups) = index.groups().filter(|_| index.mask.intersects(changed)) else {
                continue;
            };
            if let Some(slot) = slot {
                refilings.0.push((groups, Passage::OutOf(slot)));
            }
            if let Some(row) = row {
                index.write_key(&self.layout, row, key);
                refilings.0.push((groups, Passage::Into(groups.hash(key))));
            }
        }
    }

    #[inline]
    pub fn row(&self, slot: SlotId) -> &[u8] {
        &self.rows[slot]
    }

    #[inline]
    pub fn row_if_any(&self, slot: SlotId) -> Option<&[u8]> {
        self.rows.get(slot).map(|row| &row[..])
    }

    /// Tries a slot in which the key's row may be. Any slot is harmless.
    #[inline(always)]
    pub fn row_with_key(&self, slot: SlotId, key: &[u8]) -> Option<&[u8]> {
        let row = &self.rows.get(slot)?[..];
        self.layout.has_key(row, key).then_some(row)
    }

    /// As [`RowLayout::write_short_update`], for the row in any slot, which it also returns. It gives
    /// up if a unique index would have to be checked.
    #[inline(always)]
    pub fn write_short_update(
        &mut self,
        slot: SlotId,
        new: Padded<'_>,
        out: &mut Vec<u8>,
    ) -> Option<(Padded<'_>, ShortUpdate)> {
        let old = self.rows.get(slot)?.padded()?;
        let update = self.layout.write_short_update(old, new, out)?;
        (update.changed & self.unique_mask.0 as u32 == 0).then_some((old, update))
    }

    /// Every row, in an order that may differ between replicas.
    pub fn rows(&self) -> impl Iterator<Item = &[u8]> {
        self.rows.iter().map(|(_, row)| &row[..])
    }

    /// The rows whose indexed columns, encoded and joined, are `values`. A hash index needs all of
    /// its columns; an ordered one takes any number of leading ones. Even a unique index may have
    /// many rows for values with a `None`.
    #[inline]
    pub fn lookup(&self, index: usize, values: &[u8]) -> Rows<'_> {
        if self.index(index).def.kind == IndexKind::Hash {
            let is_filed = self.unfiled.is_empty() || self.index(index).def.unique;
            assert!(is_filed, "the index is behind its table");
            return self.index(index).find(self.indexed(), values);
        }
        let mut key = Vec::with_capacity(2 * values.len());
        match self.write_sort_key(index, values, &mut key) {
            Ok(()) => self.index(index).find(self.indexed(), &key),
            Err(_) => Rows::none(self.indexed()),
        }
    }

    /// The rows of an ordered index between two bounds, ascending. Panics on a hash index.
    ///
    /// A row is filed under the sort key ([`RowLayout::write_ordered`]) of the index's columns and
    /// then of the primary key. A bound is any prefix of such a key, and includes or excludes all
    /// the rows that start with it.
    pub fn range(&self, index: usize, lower: Bound<&[u8]>, upper: Bound<&[u8]>) -> Rows<'_> {
        self.index(index).range(self.indexed(), lower, upper)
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
        for &column in self.index(index).def.columns.iter().chain(&self.def.key) {
            if reader.is_empty() {
                break;
            }
            self.layout
                .column_type(column.into())
                .write_ordered(&mut reader, out)?;
        }
        reader.finish()
    }

    /// A unique index on one of the `changed` columns in which another row has `row`'s values.
    /// Values with a `None` among them conflict with nothing.
    #[inline]
    pub fn conflict(
        &self,
        row: &[u8],
        changed: ColumnMask,
        scratch: &mut Vec<u8>,
    ) -> Option<&IndexDef> {
        if !changed.intersects(self.unique_mask) {
            return None;
        }
        let mut unique = (self.indexes.iter())
            .filter(|index| index.def.unique && index.mask.intersects(changed));
        let clash = unique.find(|index| {
            let mut holders = index.rivals(self.indexed(), row, scratch);
            holders.any(|other| self.layout.changed(row, other).intersects(self.key_mask))
        });
        clash.map(|index| &index.def)
    }

    /// The caller has checked that no row has this one's primary key.
    #[inline]
    pub fn insert(&mut self, row: &[u8]) -> SlotId {
        let stored = SmallBytes::new_in(row, self.rows.heap());
        let slot = self.rows.insert(stored);
        self.note_write(row);
        self.row_sum = self
            .row_sum
            .wrapping_add(self.fills.hash(&self.layout, row));
        self.lengths.add(row.len());
        self.by_key
            .insert(self.layout.key(row, &mut self.scratch), slot);
        self.file(slot, ColumnMask::ALL);
        slot
    }

    /// `changed` must hold every indexed column in which the rows differ. The key stays the same.
    #[inline(always)]
    pub fn replace(&mut self, slot: SlotId, row: &[u8], changed: ColumnMask) {
        match !changed.intersects(self.indexed_mask) && self.has_only_indexes_on(changed) {
            true => self.overwrite(slot, row),
            false => self.replace_and_refile(slot, row, changed),
        }
    }

    /// Whether nothing but its own indexes has to follow a change to these columns.
    #[inline(always)]
    fn has_only_indexes_on(&self, changed: ColumnMask) -> bool {
        !changed.intersects(self.added_sizes.mask)
            && self.spares.is_empty()
            && self.written_keys.is_none()
            && self.survey.is_none()
            && !(self.added.iter()).any(|it| it.index.mask.intersects(changed))
    }

    fn replace_and_refile(&mut self, slot: SlotId, row: &[u8], changed: ColumnMask) {
        let changed = match self.layout.grid() {
            Some(_) => self.without_moves_inside_cells(slot, row, changed),
            None => changed,
        };
        self.note_write(row);
        self.unfile(slot, changed);
        self.update_added(slot, changed, Index::remove);
        self.overwrite(slot, row);
        self.update_added(slot, changed, Index::insert);
        self.file(slot, changed);
    }

    /// Leaves out of `changed` the coordinates that no index needs to follow, as in most moves.
    fn without_moves_inside_cells(
        &self,
        slot: SlotId,
        row: &[u8],
        changed: ColumnMask,
    ) -> ColumnMask {
        let spares = self.spares.iter().map(|it| &it.index);
        let all = (self.indexes.iter().chain(spares)).chain(self.added.iter().map(|it| &it.index));
        let refiled = all.filter(|it| it.refiles(&self.layout, [&self.rows[slot], row], changed));
        changed & (self.added_sizes.mask | refiled.map(|it| it.mask).collect())
    }

    #[inline(always)]
    fn overwrite(&mut self, slot: SlotId, row: &[u8]) {
        let stored = &mut self.rows[slot];
        self.row_sum = self
            .row_sum
            .wrapping_sub(self.fills.hash(&self.layout, stored))
            .wrapping_add(self.fills.hash(&self.layout, row));
        if stored.len() != row.len() {
            self.lengths.remove(stored.len());
            self.lengths.add(row.len());
        }
        if !stored.overwrite_short(row) {
            self.rows.set_long(slot, row);
        }
    }

    /// Other rows may move to lower slots.
    #[inline]
    pub fn remove(&mut self, slot: SlotId) {
        self.unfile(slot, ColumnMask::ALL);
        self.unpick(slot);
        let row = self.rows.remove(slot);
        self.note_write(&row);
        self.row_sum = self
            .row_sum
            .wrapping_sub(self.fills.hash(&self.layout, &row));
        self.by_key
            .remove(self.layout.key(&row, &mut self.scratch), slot);
        self.lengths.remove(row.len());
        drop(row);
        self.rows.pack();
        while self.rows.is_sparse() {
            self.shorten();
        }
    }

    /// Gives up the last slot, so that memory and the time of a scan follow the rows that are left.
    #[cold]
    fn shorten(&mut self) {
        let last = self.rows.last_occupied();
        if let Some(from) = last {
            self.update_indexes(from, ColumnMask::ALL, Index::begin_move, SpareIndex::remove);
            self.begin_added_move(from);
            self.update_survey(from, Survey::remove);
        }
        if let Some((from, to)) = last.zip(self.rows.shorten()) {
            let key = self.layout.key(&self.rows[to], &mut self.scratch);
            self.by_key.refile(key, from, to);
            self.unfiled.follow_move(from, to);
            let end_move = |index: &mut Index, table: Indexed<'_>, to, key: &mut Vec<u8>| {
                index.end_move(table, (from, to), key);
            };
            self.update_indexes(to, ColumnMask::ALL, end_move, SpareIndex::insert);
            self.end_added_move(from, to);
            self.update_survey(to, Survey::add);
        }
        let slot_count = self.rows.slot_count();
        if (slot_count as usize).is_multiple_of(PAGE_LENGTH) {
            (self.indexes.iter_mut()).for_each(|index| index.truncate(slot_count));
            (self.added.iter_mut()).for_each(|it| it.index.truncate(slot_count));
        }
    }

    /// Lets changes to hash indexes that are not unique gather, since many together wait for
    /// memory hardly longer than one. Until [`Table::catch_up`], a lookup in those may panic.
    /// Returns whether the table was up to date and now may not be.
    #[inline]
    pub fn postpone_indexing(&mut self) -> bool {
        let starts = self.indexes.first().is_some_and(|index| !index.postpones);
        if starts {
            (self.indexes.iter_mut()).for_each(|index| index.postpones = true);
        }
        starts
    }

    pub fn catch_up(&mut self) {
        self.indexes.iter_mut().for_each(Index::catch_up);
    }

    pub fn begin_capture(&mut self, id: CaptureId) {
        self.rows.begin_capture(id);
    }

    /// As [`Slab::read_capture`]. Each row is preceded by its length.
    pub fn read_capture(&mut self, id: CaptureId, bytes_max: usize, out: &mut Vec<u8>) -> bool {
        // Reading revises rows, and so may have left holes.
        self.rows.pack();
        self.rows.read_capture(id, bytes_max, out)
    }

    /// As [`Slab::captured_bytes`].
    pub fn captured_bytes(&self, id: CaptureId) -> usize {
        self.rows.captured_bytes(id)
    }

    pub fn end_capture(&mut self, id: CaptureId) {
        self.rows.end_capture(id);
    }

    /// Puts the row in `slot` into the indexes on the `changed` columns.
    #[inline]
    fn file(&mut self, slot: SlotId, changed: ColumnMask) {
        self.update_indexes(slot, changed, Index::insert, SpareIndex::insert);
        self.count_keys(slot, changed, usize::wrapping_add);
        self.update_survey(slot, Survey::add);
    }

    #[inline]
    fn unfile(&mut self, slot: SlotId, changed: ColumnMask) {
        self.update_indexes(slot, changed, Index::remove, SpareIndex::remove);
        self.count_keys(slot, changed, usize::wrapping_sub);
        self.update_survey(slot, Survey::remove);
    }

    #[inline]
    fn update_survey(&mut self, slot: SlotId, update: fn(&mut Survey, SlotId, &[u8])) {
        if let Some(survey) = &mut self.survey {
            update(survey, slot, &self.rows[slot]);
        }
    }

    #[inline]
    fn count_keys(&mut self, slot: SlotId, changed: ColumnMask, step: fn(usize, usize) -> usize) {
        if changed.intersects(self.added_sizes.mask) {
            let row = (&self.layout, &self.rows[slot][..]);
            (self.added_sizes).count(row, changed, step, &mut self.scratch);
        }
    }

    #[inline]
    fn update_indexes(
        &mut self,
        slot: SlotId,
        changed: ColumnMask,
        update: impl Fn(&mut Index, Indexed<'_>, SlotId, &mut Vec<u8>),
        update_spare: fn(&mut SpareIndex, Indexed<'_>, SlotId, &mut Vec<u8>),
    ) {
        let table = Indexed {
            layout: &self.layout,
            rows: &self.rows,
        };
        for index in (self.indexes.iter_mut()).filter(|index| index.mask.intersects(changed)) {
            update(index, table, slot, &mut self.scratch);
        }
        for spare in (self.spares.iter_mut()).filter(|it| it.index.mask.intersects(changed)) {
            update_spare(spare, table, slot, &mut self.scratch);
        }
    }

    #[inline]
    fn note_write(&mut self, row: &[u8]) {
        if let Some(keys) = &mut self.written_keys {
            write_bytes(keys, self.layout.key(row, &mut self.scratch));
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
