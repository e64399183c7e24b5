//! Guesses where a table's row lies from where the earlier ones were found.
//!
//! Logic asks for one row at a time, so a search of a large table waits for two cache misses in a
//! row: the index's, and the row's. A right guess spares the first. A wrong one changes no answer.

use worldkeep_schema::{Codec, Reader};
use worldkeep_store::{Burst, KeyHash, SlotId, Table};

/// A sweep may pass over a few slots, which are vacant or whose rows it leaves alone.
const STRIDE_MAX: u32 = 4;
/// A table with fewer rows has its index in the cache.
const BLOCKS: usize = 4096;
const BLOCK_BITS_MIN: u32 = 6;
/// One prefetch alone would hold the processor up as long as the miss, to translate its address.
const NEW_KEYS_FETCHED: u64 = 16;

#[derive(Clone, Debug, Default)]
pub(crate) struct SlotCursor {
    /// Of the row that was found last.
    pub(crate) slot: SlotId,
    /// That the next row lies just behind it.
    sweep: Trust,
    /// Rows that were inserted in the order of their numbers lie side by side. So for each block of
    /// numbers, this has what to add to one to get its slot.
    distances: Option<Box<[u32; BLOCKS]>>,
    distance: Trust,
    /// The key of the last search, if it was a number.
    number: u64,
    /// The last number that was written and had no row.
    new_number: u64,
}

/// Whether a way of guessing has lately been right.
#[derive(Clone, Copy, Debug, Default)]
struct Trust(u8);

impl Trust {
    const FULL: u8 = 4;

    #[inline(always)]
    fn is_earned(self) -> bool {
        self.0 >= 2
    }

    #[inline(always)]
    fn is_steady(self) -> bool {
        self.0 == Trust::FULL
    }

    #[inline(always)]
    fn note(&mut self, is_right: bool) {
        self.0 = if is_right {
            (self.0 + 1).min(Trust::FULL)
        } else {
            self.0.saturating_sub(1)
        };
    }
}

impl SlotCursor {
    #[inline(always)]
    pub(crate) fn move_to<'a>(
        &mut self,
        slot: SlotId,
        table: &'a Table,
        key: &[u8],
    ) -> Option<&'a [u8]> {
        let row = table.row_with_key(slot, key)?;
        self.slot = slot;
        Some(row)
    }

    /// Whether the next row is likely to lie just behind the last.
    #[inline(always)]
    pub(crate) fn is_sweeping(&self) -> bool {
        self.sweep.is_steady()
    }

    /// It makes no guess while `plain_searches` lasts.
    #[inline(always)]
    pub(crate) fn find<'a>(
        &mut self,
        table: &'a Table,
        key: &[u8],
        hash: KeyHash,
        plain_searches: &mut u8,
    ) -> Option<&'a [u8]> {
        if *plain_searches > 0 {
            *plain_searches -= 1;
            let (slot, row) = table.find_row(key, hash)?;
            self.slot = slot;
            return Some(row);
        }
        if self.sweep.is_earned() {
            for stride in 1..STRIDE_MAX + 1 {
                if let Some(row) =
                    self.move_to(SlotId(self.slot.0.wrapping_add(stride)), table, key)
                {
                    self.sweep.note(true);
                    return Some(row);
                }
            }
        }
        self.jump(table, key, hash)
    }

    /// While new keys count up, as a counter's do, it fetches the places of the next in the index.
    pub(crate) fn note_new_key(&mut self, table: &Table, key: &[u8]) {
        if let Ok(number) = u64::from_bytes(key)
            && std::mem::replace(&mut self.new_number, number) == number.wrapping_sub(1)
            && number.is_multiple_of(NEW_KEYS_FETCHED)
        {
            let mut burst = Burst::default();
            for ahead in 1..=NEW_KEYS_FETCHED {
                burst.add(table.index_line(table.hash_of_number(number.wrapping_add(ahead))));
            }
            burst.fetch();
        }
    }

    fn jump<'a>(&mut self, table: &'a Table, key: &[u8], hash: KeyHash) -> Option<&'a [u8]> {
        let mut reader = Reader::new(key);
        let found = match reader.varint() {
            Ok(number) if reader.is_empty() && table.len() >= BLOCKS => {
                self.find_number(table, (key, hash), number)
            }
            _ => table.find_row(key, hash),
        };
        let stride = found.map_or(0, |(slot, _)| slot.0.wrapping_sub(self.slot.0));
        self.sweep.note((1..=STRIDE_MAX).contains(&stride));
        let (slot, row) = found?;
        self.slot = slot;
        Some(row)
    }

    #[inline(always)]
    fn find_number<'a>(
        &mut self,
        table: &'a Table,
        (key, hash): (&[u8], KeyHash),
        number: u64,
    ) -> Option<(SlotId, &'a [u8])> {
        let block = number >> ((table.len() / BLOCKS).ilog2() + 1).max(BLOCK_BITS_MIN);
        let distances = self.distances.get_or_insert_with(new_distances);
        let distance = &mut distances[block as usize % BLOCKS];
        let guess = SlotId((number as u32).wrapping_add(*distance));
        if self.distance.is_earned()
            && let Some(row) = table.row_with_key(guess, key)
        {
            self.distance.note(true);
            return Some((guess, row));
        }
        // Keys that count up tell which rows come next, wherever those lie.
        if std::mem::replace(&mut self.number, number) == number.wrapping_sub(1) {
            let hash_ahead = |count| table.hash_of_number(number.wrapping_add(count));
            table.index_line(hash_ahead(2)).prefetch();
            (table.likely_slot(hash_ahead(1))).inspect(|&slot| table.row_line(slot).prefetch());
        }
        let (slot, row) = table.find_row(key, hash)?;
        self.distance.note(slot == guess);
        *distance = slot.0.wrapping_sub(number as u32);
        Some((slot, row))
    }
}

#[cold]
fn new_distances() -> Box<[u32; BLOCKS]> {
    Box::new([0; BLOCKS])
}
