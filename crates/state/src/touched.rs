//! The keys that the open transaction has written, from which its net changes are worked out.

use crate::record::{op, write_op};
use crate::{TransactionError, Undo};
use hashbrown::HashTable;
use std::ops::Range;
use worldkeep_schema::{TableId, write_varint};
use worldkeep_store::{SlotId, Store};
use xxhash_rust::xxh3::xxh3_64;

/// Up to this many keys are searched one by one, which beats a hash table.
const LINEAR_KEYS_MAX: usize = 16;
/// What a change or an event counts for besides its row.
const OVERHEAD_BYTES: usize = 4;
/// Room for more keys than this is given back after a transaction.
const KEPT_KEYS_MAX: usize = 1 << 16;

/// Lives in the world between transactions only so that its buffers are reused.
#[derive(Debug, Default)]
pub(crate) struct Pending {
    touched: Vec<Touched>,
    /// Positions in `touched`, once it is too long to search.
    by_key: HashTable<u32>,
    keys: Vec<u8>,
    /// Encoded as operations.
    events: Vec<u8>,
    pub(crate) tag: Vec<u8>,
    size_bytes: usize,
    pub(crate) size_bytes_max: usize,
    pub(crate) key: Vec<u8>,
    pub(crate) index_key: Vec<u8>,
    pub(crate) buffer: Vec<u8>,
}

#[derive(Debug)]
pub(crate) struct Touched {
    table: TableId,
    hash: u64,
    key: Range<usize>,
    /// The row as the transaction found it, in the undo's bytes.
    before: Option<Range<usize>>,
    /// Where the row is now.
    pub(crate) slot: Option<SlotId>,
    /// The longest that the row has been.
    size_bytes: usize,
}

impl Pending {
    #[inline]
    pub(crate) fn reset(&mut self, size_bytes_max: usize) {
        if self.touched.capacity() > KEPT_KEYS_MAX {
            *self = Pending::default();
        }
        self.touched.clear();
        self.by_key.clear();
        self.keys.clear();
        self.events.clear();
        self.tag.clear();
        (self.size_bytes, self.size_bytes_max) = (0, size_bytes_max);
    }

    /// Must be called before the row at `key`, now `current`, becomes one of `new_bytes`. The
    /// caller then sets the entry's slot.
    #[inline]
    pub(crate) fn touch(
        &mut self,
        table: TableId,
        key: &[u8],
        current: Option<&[u8]>,
        new_bytes: usize,
        undo: &mut Undo,
    ) -> Result<&mut Touched, TransactionError> {
        let hash = xxh3_64(key).wrapping_add(table.0.into());
        let size_bytes = OVERHEAD_BYTES + new_bytes.max(current.map_or(0, <[u8]>::len));
        if let Some(position) = self.find(table, hash, key) {
            let growth = size_bytes.saturating_sub(self.touched[position].size_bytes);
            self.grow(growth)?;
            self.touched[position].size_bytes += growth;
            return Ok(&mut self.touched[position]);
        }
        self.grow(size_bytes)?;
        let before = undo.keep_row(table, key, current);
        self.keys.extend_from_slice(key);
        let key = self.keys.len() - key.len()..self.keys.len();
        self.touched.push(Touched {
            table,
            hash,
            key,
            before,
            slot: None,
            size_bytes,
        });
        if self.touched.len() > LINEAR_KEYS_MAX {
            let hash_at = |&position: &u32| self.touched[position as usize].hash;
            for position in self.by_key.len() as u32..self.touched.len() as u32 {
                self.by_key
                    .insert_unique(hash_at(&position), position, hash_at);
            }
        }
        Ok(self.touched.last_mut().expect("an entry was just added"))
    }

    #[inline]
    fn find(&self, table: TableId, hash: u64, key: &[u8]) -> Option<usize> {
        let is_it = |each: &Touched| {
            each.hash == hash && each.table == table && self.keys[each.key.clone()] == *key
        };
        if self.by_key.is_empty() {
            return self.touched.iter().position(is_it);
        }
        let found = self
            .by_key
            .find(hash, |&position| is_it(&self.touched[position as usize]));
        found.map(|&position| position as usize)
    }

    pub(crate) fn push_event(
        &mut self,
        table: TableId,
        row: &[u8],
    ) -> Result<(), TransactionError> {
        self.grow(OVERHEAD_BYTES + row.len())?;
        write_op(op::EVENT, table, &mut self.events);
        self.events.extend_from_slice(row);
        Ok(())
    }

    #[inline]
    fn grow(&mut self, bytes: usize) -> Result<(), TransactionError> {
        if bytes > self.size_bytes_max - self.size_bytes {
            return Err(TransactionError::TooLarge {
                limit: self.size_bytes_max,
            });
        }
        self.size_bytes += bytes;
        Ok(())
    }

    /// Appends the net changes, the events, the tag and the closing zero.
    #[inline]
    pub(crate) fn write_operations(&self, store: &Store, undo: &Undo, out: &mut Vec<u8>) {
        for touched in &self.touched {
            let table = store.table(touched.table).expect("a touched table");
            let key = &self.keys[touched.key.clone()];
            let before = touched.before.clone().map(|row| &undo.bytes[row]);
            let start = out.len();
            match (before, touched.slot.map(|slot| table.row(slot))) {
                (None, None) => {}
                (None, Some(row)) => {
                    write_op(op::INSERT, touched.table, out);
                    out.extend_from_slice(row);
                }
                (Some(_), None) => {
                    write_op(op::DELETE, touched.table, out);
                    out.extend_from_slice(key);
                }
                (Some(old), Some(new)) => {
                    write_op(op::UPDATE, touched.table, out);
                    out.extend_from_slice(key);
                    if table.layout().write_patch(old, new, out).is_empty() {
                        out.truncate(start);
                    }
                }
            }
        }
        out.extend_from_slice(&self.events);
        if !self.tag.is_empty() {
            write_varint(out, (self.tag.len() as u64) << op::KIND_BITS | op::TAG);
            out.extend_from_slice(&self.tag);
        }
        write_varint(out, op::END);
    }
}
