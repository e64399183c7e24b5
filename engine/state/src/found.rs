//! Finds a transaction's rows by key. It first tries the slots in which they are likely to be,
//! which spares hashing the key and a cache miss in the index. A wrong hint changes nothing.

use worldkeep_schema::TableId;
use worldkeep_store::{KeyHash, SlotId, Table};

const READS_NOTED_MAX: usize = 8;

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
pub type Hints = [RowPlace; 4];

#[derive(Debug, Default)]
pub struct Found {
    pub(crate) hints: Hints,
    /// A bit for each hint that a read has used.
    hints_used: u8,
    reads: Vec<(RowPlace, KeyHash)>,
}

impl Found {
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

    #[inline]
    pub(crate) fn clear(&mut self) {
        (self.hints, self.hints_used) = Default::default();
        self.reads.clear();
    }

    #[inline]
    pub(crate) fn read<'a>(&mut self, table: &'a Table, key: &[u8]) -> Option<&'a [u8]> {
        for (bit, hint) in self.hints.iter().enumerate() {
            if let Some(row) = hint.row(table, key) {
                self.hints_used |= 1 << bit;
                return Some(row);
            }
        }
        let hash = table.hash(key);
        let (slot, row) = table.find_row(key, hash)?;
        if self.reads.len() < READS_NOTED_MAX {
            let table = table.def().id;
            self.reads.push((RowPlace { table, slot }, hash));
        }
        Some(row)
    }

    /// A row that is written has mostly been read before.
    #[inline]
    pub(crate) fn to_write<'a>(&self, table: &'a Table, key: &[u8]) -> Option<(SlotId, &'a [u8])> {
        for (place, _) in &self.reads {
            if let Some(row) = place.row(table, key) {
                return Some((place.slot, row));
            }
        }
        for place in &self.hints {
            if let Some(row) = place.row(table, key) {
                return Some((place.slot, row));
            }
        }
        table.find_row(key, table.hash(key))
    }
}

impl RowPlace {
    #[inline(always)]
    fn row<'a>(self, table: &'a Table, key: &[u8]) -> Option<&'a [u8]> {
        if self.table != table.def().id {
            return None;
        }
        let row = table.row_if_any(self.slot)?;
        table.layout().has_key(row, key).then_some(row)
    }
}
