//! Finds a transaction's rows by key. It first tries the slots in which they are likely to be,
//! which spares hashing the key and a cache miss in the index. A wrong hint changes nothing.

use crate::slot_cursor::SlotCursor;
use worldkeep_schema::TableId;
use worldkeep_store::{KeyHash, SlotId, Table};

const READS_NOTED_MAX: usize = 8;
const CURSORS: usize = 32;

/// Where a row once was.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct RowPlace {
    pub table: TableId,
    pub slot: SlotId,
}

impl Default for RowPlace {
    /// Nowhere.
    fn default() -> Self {
        RowPlace {
            table: TableId(u16::MAX),
            slot: SlotId(0),
        }
    }
}

/// Rows that a transaction is likely to read, most likely first.
pub type PlaceHints = [RowPlace; 4];

#[derive(Debug, Default)]
pub struct RowFinder {
    hints: PlaceHints,
    /// A bit for each hint that a read has used.
    hints_used: u8,
    /// How many more searches go straight to the index.
    plain_searches: u8,
    reads: Vec<(RowPlace, KeyHash)>,
    /// They outlive the transaction, since a sweep may go on in the next.
    cursors: [SlotCursor; CURSORS],
}

impl RowFinder {
    /// The first few rows that were read and had no hint.
    #[inline]
    pub fn unhinted_reads(&self) -> &[(RowPlace, KeyHash)] {
        &self.reads
    }

    /// The hints that reads have used, or those that they have not.
    pub fn hints(&self, used: bool) -> impl Iterator<Item = RowPlace> {
        let hints = self.hints.into_iter().enumerate();
        hints.filter_map(move |(bit, hint)| {
            ((self.hints_used >> bit & 1 == 1) == used).then_some(hint)
        })
    }

    /// Whoever gives hints has fetched the first rows and their lines of the index. A right guess
    /// would spare those nothing, and a wrong one waits for a row that is not wanted.
    #[inline]
    pub(crate) fn hint(&mut self, hints: PlaceHints) {
        (self.hints, self.plain_searches) = (hints, READS_NOTED_MAX as u8);
    }

    #[inline]
    pub(crate) fn clear(&mut self) {
        (self.hints, self.hints_used, self.plain_searches) = Default::default();
        self.reads.clear();
    }

    /// Tries the one likeliest slot in line.
    #[inline(always)]
    pub(crate) fn read<'a>(&mut self, table: &'a Table, key: &[u8]) -> Option<&'a [u8]> {
        let id = table.def().id;
        let cursor = &mut self.cursors[cursor_of(id)];
        let hinted = self.hints.iter().position(|hint| hint.table == id);
        let (slot, hint_used) = match hinted {
            Some(bit) => (self.hints[bit].slot, 1 << bit),
            None if self.reads.len() == READS_NOTED_MAX && cursor.is_sweeping() => {
                (SlotId(cursor.slot.0.wrapping_add(1)), 0)
            }
            None => return self.search(table, key),
        };
        let Some(row) = cursor.move_to(slot, table, key) else {
            return self.search(table, key);
        };
        self.hints_used |= hint_used;
        Some(row)
    }

    #[inline(never)]
    fn search<'a>(&mut self, table: &'a Table, key: &[u8]) -> Option<&'a [u8]> {
        let id = table.def().id;
        let cursor = &mut self.cursors[cursor_of(id)];
        // The first hint for this table has been tried.
        let hints = self.hints.iter().enumerate().filter(|it| it.1.table == id);
        for (bit, hint) in hints.skip(1) {
            if let Some(row) = cursor.move_to(hint.slot, table, key) {
                self.hints_used |= 1 << bit;
                return Some(row);
            }
        }
        let hash = table.hash(key);
        let row = cursor.find(table, key, hash, &mut self.plain_searches)?;
        if self.reads.len() < READS_NOTED_MAX {
            self.reads.push((
                RowPlace {
                    table: id,
                    slot: cursor.slot,
                },
                hash,
            ));
        }
        Some(row)
    }

    /// Any row of any table may be in it by now.
    #[inline(always)]
    pub(crate) fn last_slot(&self, table: TableId) -> SlotId {
        self.cursors[cursor_of(table)].slot
    }

    /// A row that is written is mostly the one of its table that was read last.
    #[inline(always)]
    pub(crate) fn for_write<'a>(
        &mut self,
        table: &'a Table,
        key: &[u8],
    ) -> Option<(SlotId, &'a [u8])> {
        let slot = self.last_slot(table.def().id);
        match table.row_with_key(slot, key) {
            Some(row) => Some((slot, row)),
            None => self.other_for_write(table, key),
        }
    }

    fn other_for_write<'a>(&mut self, table: &'a Table, key: &[u8]) -> Option<(SlotId, &'a [u8])> {
        let id = table.def().id;
        let cursor = &mut self.cursors[cursor_of(id)];
        let mut hints = self.hints.iter().filter(|hint| hint.table == id);
        let row = (hints.find_map(|hint| cursor.move_to(hint.slot, table, key)))
            .or_else(|| cursor.find(table, key, table.hash(key), &mut self.plain_searches));
        if row.is_none() {
            cursor.note_new_key(table, key);
        }
        Some((cursor.slot, row?))
    }
}

/// The engine's ids are round, so their high bits keep them from the cursors of a game's first tables.
#[inline(always)]
fn cursor_of(TableId(id): TableId) -> usize {
    usize::from(id ^ id >> 8) % CURSORS
}
