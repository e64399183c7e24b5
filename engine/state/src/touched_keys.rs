//! The keys that the open transaction has written, from which its net changes are worked out.

use crate::memory::TableSizes;
use crate::record::{op, write_op};
use crate::system::is_system;
use crate::transaction_room::TransactionRoom;
use crate::{Footprint, RowFinder, SessionEnding, TransactionError, Undo};
use hashbrown::{DefaultHashBuilder, HashTable};
use std::collections::BTreeMap;
use std::hash::{BuildHasher, Hasher};
use std::ops::Range;
use worldkeep_schema::limits::whole_rows_bytes_max;
use worldkeep_schema::short::{Padded, append, same};
use worldkeep_schema::{ColumnMask, DecodeError, TableId, write_varint};
use worldkeep_store::{SlotId, Table};

/// Up to this many keys are searched one by one, which beats a hash table.
const LINEAR_KEYS_MAX: usize = 16;
/// What a change or an event counts for besides its row.
const OVERHEAD_BYTES: usize = 4;
/// Room for more keys than this is given back after a transaction.
const KEPT_KEYS_MAX: usize = 1 << 17;
/// The engine's tables share the last, and the game's the others.
const SWEEPS: usize = 17;

/// Lives in the world between transactions only so that its buffers are reused.
#[derive(Debug, Default)]
pub(crate) struct PendingWrites {
    touched: Vec<Touched>,
    /// Positions in `touched`, once it is too long to search. It catches up when it is needed.
    by_key: HashTable<u32>,
    hasher: DefaultHashBuilder,
    /// A bit for each key in `touched`, which spares most searches of it.
    key_bits: u64,
    /// By table, a slot from which on no row has been written. So a sweep needs no search.
    unwritten_from: [u32; SWEEPS],
    /// The net change to each key, and then the last draft.
    operations: Vec<u8>,
    /// Whether a key was written twice, so that those changes have gaps or are out of order.
    is_tangled: bool,
    /// Encoded as operations.
    events: Vec<u8>,
    event_count: usize,
    pub(crate) tag: Vec<u8>,
    pub(crate) found: RowFinder,
    pub(crate) sizes: TableSizes,
    pub(crate) endings: Vec<SessionEnding>,
    /// Those of earlier transactions.
    pub(crate) committed_endings: Vec<SessionEnding>,
    /// Where a draft begins in `operations`.
    draft_start: usize,
    pub(crate) size: Size,
    pub(crate) room: TransactionRoom,
    /// Of [`Size::changed`].
    pub(crate) size_bytes_max: usize,
    /// For a migration, whose size is bounded by memory alone: how much it may take.
    pub(crate) room_bytes: Option<Footprint>,
    index_growth: IndexGrowth,
    pub(crate) index_key: Vec<u8>,
    pub(crate) buffer: Vec<u8>,
}

/// What a migration's writes have done to the indexes.
#[derive(Debug, Default)]
struct IndexGrowth {
    added: Footprint,
    freed: Footprint,
    /// The most that the difference has been.
    most: Footprint,
}

#[derive(Debug)]
struct Touched {
    table: TableId,
    /// In the undo's bytes, as is the next.
    key: Range<usize>,
    /// The row as the transaction found it. No row is empty.
    before: Range<usize>,
    /// The most that it has been.
    size: Size,
    /// Its net change, in `operations`, and how far that may grow.
    operation: Range<usize>,
    room_end: usize,
}

/// In bytes.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Size {
    /// As in the log, where an update has only its key and the columns that differ.
    pub(crate) changed: usize,
    pub(crate) whole: usize,
}

impl Size {
    #[inline]
    fn of(operation_bytes: usize, row_bytes: usize) -> Size {
        let whole = OVERHEAD_BYTES + row_bytes;
        let changed = operation_bytes.min(whole);
        Size { changed, whole }
    }

    #[inline]
    fn combine(self, other: Size, combine: fn(usize, usize) -> usize) -> Size {
        Size {
            changed: combine(self.changed, other.changed),
            whole: combine(self.whole, other.whole),
        }
    }
}

impl PendingWrites {
    #[inline]
    pub(crate) fn renew_limits(&mut self) {
        self.size = Size::default();
        self.endings.clear();
    }

    #[cold]
    fn give_back_room(&mut self) {
        *self = PendingWrites {
            committed_endings: std::mem::take(&mut self.committed_endings),
            ..PendingWrites::default()
        };
    }

    #[inline]
    pub(crate) fn reset(&mut self, size_bytes_max: usize) {
        if self.touched.capacity() > KEPT_KEYS_MAX || self.room.denied.is_some() {
            self.give_back_room();
        }
        self.touched.clear();
        self.by_key.clear();
        self.operations.clear();
        (self.is_tangled, self.draft_start, self.key_bits) = (false, 0, 0);
        self.unwritten_from = [0; SWEEPS];
        self.events.clear();
        (self.event_count, self.room) = (0, TransactionRoom::default());
        self.tag.clear();
        self.found.clear();
        self.sizes.is_watching = false;
        if self.room_bytes.take().is_some() {
            self.index_growth = IndexGrowth::default();
        }
        self.endings.clear();
        (self.size, self.size_bytes_max) = (Size::default(), size_bytes_max);
    }

    /// Checks the row that is to replace `current`, and returns the columns in which they differ.
    /// That takes the same pass as writing the operation, so the operation is kept.
    #[inline]
    pub(crate) fn draft(
        &mut self,
        table: &Table,
        key: &[u8],
        current: Option<&[u8]>,
        new: Option<&[u8]>,
    ) -> Result<ColumnMask, DecodeError> {
        self.operations.truncate(self.draft_start);
        write_operation(table, key, current, new, &mut self.operations)
    }

    /// Follows [`PendingWrites::draft`], before the row at `key`, now `current`, becomes `new`.
    #[inline]
    pub(crate) fn touch(
        &mut self,
        table: &Table,
        key: &[u8],
        current: Option<(SlotId, &[u8])>,
        new: Option<&[u8]>,
        undo: &mut Undo,
    ) -> Result<(), TransactionError> {
        let (id, (slot, current)) = (table.def().id, current.unzip());
        let row_bytes = (new.map_or(0, <[u8]>::len)).max(current.map_or(0, <[u8]>::len));
        if let Some(position) = self.earlier_write(id, key, slot.filter(|_| new.is_some()), undo) {
            return self.touch_again(position, table, new, row_bytes, undo);
        }
        self.touch_first(id, row_bytes, || match current {
            Some(row) => {
                let before = undo.keep_row(id, |out| append(out, row));
                (undo.keep(key), before)
            }
            None => (undo.keep_absence(id, key), 0..0),
        })
    }

    /// Does the work of [`PendingWrites::draft`] and [`PendingWrites::touch`] for the commonest
    /// update, and returns the columns that change. For any other it returns `None`.
    #[inline(always)]
    pub(crate) fn touch_short(
        &mut self,
        table: &mut Table,
        (slot, new): (SlotId, Padded<'_>),
        undo: &mut Undo,
    ) -> Option<Result<ColumnMask, TransactionError>> {
        let id = table.def().id;
        self.operations.truncate(self.draft_start);
        write_op(op::UPDATE, id, &mut self.operations);
        let (old, update) = table.write_short_update(slot, new, &mut self.operations)?;
        let (new, key) = (new.bytes(), &new.bytes()[..update.key_bytes]);
        let touched = match self.earlier_write(id, key, Some(slot), undo) {
            Some(position) => self.touch_again(position, table, Some(new), new.len(), undo),
            None => self.touch_first(
                id,
                new.len(),
                #[inline(always)]
                || {
                    let before = undo.keep_row(id, |out| old.append_to(out));
                    (before.start..before.start + key.len(), before)
                },
            ),
        };
        Some(touched.map(|()| ColumnMask(update.changed.into())))
    }

    /// The key's position in `touched`. `updated` is its slot, unless the write inserts or deletes.
    #[inline(always)]
    fn earlier_write(
        &mut self,
        table: TableId,
        key: &[u8],
        updated: Option<SlotId>,
        undo: &Undo,
    ) -> Option<usize> {
        let first_byte = key.first().map_or(0, |&byte| u16::from(byte));
        let bit = 1 << (first_byte.wrapping_add(table.0) % 64);
        let may_be_known = self.key_bits & bit != 0;
        self.key_bits |= bit;
        match !self.sweep_to(table, updated) && may_be_known {
            true => self.find(table, key, &undo.bytes),
            false => None,
        }
    }

    /// Makes the draft the key's net change. `keep` returns where the undo has the key and the row.
    #[inline(always)]
    fn touch_first(
        &mut self,
        table: TableId,
        row_bytes: usize,
        keep: impl FnOnce() -> (Range<usize>, Range<usize>),
    ) -> Result<(), TransactionError> {
        let operation = self.draft_start..self.operations.len();
        let size = Size::of(operation.end - operation.start, row_bytes);
        self.grow(size)?;
        self.draft_start = operation.end;
        let (key, before) = keep();
        self.touched.push(Touched {
            table,
            key,
            before,
            size,
            room_end: operation.end,
            operation,
        });
        Ok(())
    }

    /// Takes the slot of an update, and returns whether that is past all that were written. An insert
    /// or a delete may put a written row into any slot, and so may a publish.
    #[inline(always)]
    fn sweep_to(&mut self, table: TableId, updated: Option<SlotId>) -> bool {
        let from = &mut self.unwritten_from[match is_system(table) {
            true => SWEEPS - 1,
            false => usize::from(table.0) % (SWEEPS - 1),
        }];
        let updated = updated.filter(|_| self.size_bytes_max != usize::MAX);
        let is_past = updated.is_some_and(|slot| slot.0 >= *from);
        *from = updated.map_or(u32::MAX, |slot| (slot.0 + 1).max(*from));
        is_past
    }

    /// Puts the key's new net change in the place of its last, or behind all others if it is longer.
    #[inline(never)]
    fn touch_again(
        &mut self,
        position: usize,
        table: &Table,
        new: Option<&[u8]>,
        row_bytes: usize,
        undo: &Undo,
    ) -> Result<(), TransactionError> {
        let (
            Touched {
                key, before, size, ..
            },
            start,
        ) = (&self.touched[position], self.draft_start);
        let (before, size) = (&undo.bytes[before.clone()], *size);
        self.operations.truncate(start);
        write_operation(
            table,
            &undo.bytes[key.clone()],
            Some(before).filter(|it| !it.is_empty()),
            new,
            &mut self.operations,
        )
        .expect("a checked row");
        let length = self.operations.len() - start;
        let growth = Size::of(length, row_bytes).combine(size, usize::saturating_sub);
        self.grow(growth)?;
        self.is_tangled = true;
        let touched = &mut self.touched[position];
        touched.size = size.combine(growth, usize::wrapping_add);
        if touched.operation.start + length <= touched.room_end {
            self.operations
                .copy_within(start.., touched.operation.start);
        } else {
            // With room to double, a row that keeps growing leaves few copies behind.
            self.draft_start = start + 2 * length;
            self.operations.resize(self.draft_start, 0);
            (touched.operation.start, touched.room_end) = (start, self.draft_start);
        }
        touched.operation.end = touched.operation.start + length;
        Ok(())
    }

    /// `kept` is the undo's bytes.
    #[inline(never)]
    fn find(&mut self, table: TableId, key: &[u8], kept: &[u8]) -> Option<usize> {
        let is_it = |each: &Touched| each.table == table && same(&kept[each.key.clone()], key);
        if self.touched.len() <= LINEAR_KEYS_MAX {
            return self.touched.iter().position(is_it);
        }
        let hash_at = |&position: &u32| {
            let Touched { table, key, .. } = &self.touched[position as usize];
            hash(&self.hasher, *table, &kept[key.clone()])
        };
        for position in self.by_key.len() as u32..self.touched.len() as u32 {
            (self.by_key).insert_unique(hash_at(&position), position, hash_at);
        }
        let found = self
            .by_key
            .find(hash(&self.hasher, table, key), |&position| {
                is_it(&self.touched[position as usize])
            });
        found.map(|&position| position as usize)
    }

    pub(crate) fn push_event(
        &mut self,
        table: TableId,
        row: &[u8],
    ) -> Result<(), TransactionError> {
        self.grow(Size::of(usize::MAX, row.len()))?;
        write_op(op::EVENT, table, &mut self.events);
        self.events.extend_from_slice(row);
        self.event_count += 1;
        Ok(())
    }

    /// With the events.
    pub(crate) fn change_count(&self) -> usize {
        self.touched.len() + self.event_count
    }

    pub(crate) fn most_written_table(&self) -> Option<TableId> {
        let mut bytes = BTreeMap::<TableId, usize>::new();
        (self.touched.iter()).for_each(|it| *bytes.entry(it.table).or_default() += it.size.changed);
        Some(bytes.into_iter().max_by_key(|it| it.1)?.0)
    }

    /// Makes a write that [`PendingWrites::touch`] has allowed. What it does to the indexes of a
    /// migration is known only afterwards, and so counts against the next write.
    #[inline(always)]
    pub(crate) fn write(&mut self, table: &mut Table, write: impl FnOnce(&mut Table)) {
        let of_indexes =
            |it: &Table| Footprint::per_copy(it.index_bytes()) + Footprint::once(it.added_bytes());
        let before = self.room_bytes.map(|_| of_indexes(table));
        write(table);
        if let Some(before) = before {
            let (after, growth) = (of_indexes(table), &mut self.index_growth);
            growth.added += after - before;
            growth.freed += before - after;
            growth.most = growth.most.combine(growth.added - growth.freed, usize::max);
        }
    }

    #[inline(always)]
    fn grow(&mut self, growth: Size) -> Result<(), TransactionError> {
        let (size, limit) = (
            self.size.combine(growth, usize::wrapping_add),
            self.size_bytes_max,
        );
        if size.changed > limit {
            return Err(TransactionError::TooLarge { limit });
        }
        if size.whole > limit && size.whole > whole_rows_bytes_max(limit) {
            let limit = whole_rows_bytes_max(limit);
            return Err(TransactionError::TooManyWholeRows { limit });
        }
        if let Some(room) = self.room_bytes {
            self.check_migration(size, room)?;
        }
        self.size = size;
        Ok(())
    }

    #[cold]
    fn check_migration(&self, size: Size, room: Footprint) -> Result<(), TransactionError> {
        let needed = Footprint::to_write(self.touched.len(), size.whole) + self.index_growth.most;
        (needed.shortfall(room)).map_or(Ok(()), |(kind, _, room)| {
            Err(TransactionError::no_memory(kind, room))
        })
    }

    /// Appends the net changes, the events, the tag and the closing zero.
    #[inline(always)]
    pub(crate) fn write_operations(&self, out: &mut Vec<u8>) {
        match self.is_tangled {
            true => (self.touched.iter())
                .for_each(|it| append(out, &self.operations[it.operation.clone()])),
            false => append(out, &self.operations[..self.draft_start]),
        }
        if !self.events.is_empty() {
            out.extend_from_slice(&self.events);
        }
        if !self.tag.is_empty() {
            write_varint(out, (self.tag.len() as u64) << op::KIND_BITS | op::TAG);
            append(out, &self.tag);
        }
        write_varint(out, op::END);
    }
}

#[inline(always)]
fn hash(hasher: &DefaultHashBuilder, table: TableId, key: &[u8]) -> u64 {
    let mut hasher = hasher.build_hasher();
    hasher.write(key);
    hasher.write_u16(table.0);
    hasher.finish()
}

/// Checks `after`, and returns the columns that change. It writes nothing if none do.
#[inline]
fn write_operation(
    table: &Table,
    key: &[u8],
    before: Option<&[u8]>,
    after: Option<&[u8]>,
    out: &mut Vec<u8>,
) -> Result<ColumnMask, DecodeError> {
    let (id, start) = (table.def().id, out.len());
    match (before, after) {
        (None, None) => return Ok(ColumnMask::default()),
        (None, Some(row)) => {
            table.layout().check(row)?;
            write_op(op::INSERT, id, out);
            append(out, row);
        }
        (Some(_), None) => {
            write_op(op::DELETE, id, out);
            append(out, key);
        }
        (Some(old), Some(new)) => {
            write_op(op::UPDATE, id, out);
            append(out, key);
            let changed = table.layout().check_and_write_patch(old, new, out)?;
            if changed.is_empty() {
                out.truncate(start);
            }
            return Ok(changed);
        }
    }
    Ok(ColumnMask::ALL)
}
