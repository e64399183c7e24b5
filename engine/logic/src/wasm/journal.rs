//! Keeps what an entry overwrites in the module's memory, so that the entry can be undone.
//!
//! Memory is divided into cards, and a second memory has a mark for each. The module's code has been
//! [rewritten](super::rewrite) to have a card saved here before it writes to one that has no mark.
//! So keeping or undoing an entry costs in proportion to what it wrote, however large its statics are.

use super::imports::Guest;
use wasmtime::{Global, Instance, Memory, Store, StoreContextMut, Val};

pub(super) const CARD_BITS: u32 = 9;
pub(super) const CARD_BYTES: usize = 1 << CARD_BITS;
pub(super) const PAGE_BYTES: usize = 1 << 16;
/// A store looks only at the mark of its first byte, and the widest has 16 bytes.
const SAVED_BYTES: usize = CARD_BYTES + 16;

/// It may always have this much. What a larger entry took is given back, since the world may grow into it.
pub(super) const KEPT_BYTES_MAX: usize = 8 << 20;

/// Entries that start from an image write to much the same cards. Up to this many stay marked, since
/// to restore a card after each entry costs less than to save it anew.
const LASTING_CARDS_MAX: usize = 256;
/// After this many entries the marks are cleared, so that cards which few entries write drop out.
const LASTING_ENTRIES_MAX: u32 = 512;

/// Every name that the rewriting exports begins so.
pub(super) const PREFIX: &str = "worldkeep journal";
pub(super) const MARKS: &str = "worldkeep journal marks";
pub(super) const STACK_POINTER: &str = "worldkeep journal stack pointer";
/// A constant: only the stack of locals lies below this address.
pub(super) const STATICS_START: &str = "worldkeep journal statics start";

/// A request that has an address and a length in place of a table and an index.
pub(super) const SAVE: u32 = u32::MAX;
/// A request that has a number of pages in place of a table, and answers as `memory.grow` does.
pub(super) const GROW: u32 = u32::MAX - 1;

pub(super) struct Journal {
    memory: Memory,
    marks: Memory,
    /// With its value between entries.
    stack_pointer: Option<(Global, Val)>,
    /// How much memory the module believes that it has. What an undone entry took stays mapped, as
    /// zeros, and is given out again.
    size_bytes: usize,
    kept_size_bytes: usize,
    /// The cards that were saved, in order, and their bytes.
    saved: Vec<usize>,
    bytes: Vec<u8>,
    /// The marked cards beyond `kept_size_bytes`, which held zeros.
    fresh: Vec<usize>,
    /// Whether the module has an [image](super::image), so that no entry is ever kept.
    has_image: bool,
    /// Whether the memory is that image now.
    is_at_image: bool,
    /// Those that have started from it since the marks were cleared.
    entries: u32,
}

type Context<'a> = StoreContextMut<'a, Guest>;

impl Journal {
    /// `None` if the module has not been rewritten.
    pub fn of(
        instance: &Instance,
        memory: Memory,
        has_image: bool,
        store: &mut Store<Guest>,
    ) -> Option<Box<Self>> {
        let marks = instance.get_memory(&mut *store, MARKS)?;
        let statics_start = instance.get_global(&mut *store, STATICS_START)?;
        let stack_cards = statics_start.get(&mut *store).i32()? as u32 >> CARD_BITS;
        marks.data_mut(&mut *store)[..stack_cards as usize].fill(1);
        let stack_pointer = instance.get_global(&mut *store, STACK_POINTER);
        Some(Box::new(Journal {
            memory,
            marks,
            stack_pointer: stack_pointer.map(|global| (global, global.get(&mut *store))),
            size_bytes: memory.data_size(&*store),
            kept_size_bytes: memory.data_size(&*store),
            saved: Vec::new(),
            bytes: Vec::new(),
            fresh: Vec::new(),
            has_image,
            is_at_image: false,
            entries: 0,
        }))
    }

    /// Comes before a write to these bytes. Any that lie outside the memory are left out.
    #[inline]
    pub fn save(&mut self, mut store: Context<'_>, address: usize, length: usize) {
        let end = (address + length).min(self.size_bytes);
        for card in address >> CARD_BITS..end.div_ceil(CARD_BYTES) {
            if std::mem::replace(&mut self.marks.data_mut(&mut store)[card], 1) == 1 {
                continue;
            }
            if card << CARD_BITS >= self.kept_size_bytes {
                self.fresh.push(card);
                continue;
            }
            self.saved.push(card);
            (self.bytes).extend_from_slice(bytes_of(self.memory.data_mut(&mut store), card));
            self.bytes.resize(self.saved.len() * SAVED_BYTES, 0);
        }
    }

    pub fn held_bytes(&self) -> usize {
        self.bytes.capacity()
    }

    /// How much memory the module believes that it has.
    pub fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// What the entry has written or has grown the memory by, whichever is more.
    pub fn used_by_entry(&self) -> usize {
        let written = (self.saved.len() + self.fresh.len()) * CARD_BYTES;
        written.max(self.size_bytes - self.kept_size_bytes)
    }

    /// What it must [hold](Journal::reserve) before it saves these bytes, if that is more than now.
    #[inline]
    pub fn room_to_save(&self, address: usize, length: usize) -> Option<usize> {
        let length = length.min(self.kept_size_bytes.saturating_sub(address));
        let cards =
            (self.saved.len() + length / CARD_BYTES + 2).min(self.kept_size_bytes / CARD_BYTES);
        let needed = cards * SAVED_BYTES;
        (needed > self.bytes.capacity()).then(|| needed + needed / 8)
    }

    pub fn reserve(&mut self, bytes: usize) {
        self.bytes.reserve_exact(bytes - self.bytes.len());
    }

    /// Frees what is saved, and saves nothing more for this entry. If that fails, its instance must go.
    pub fn give_up_undo(&mut self) {
        self.fresh.append(&mut self.saved);
        (self.bytes, self.kept_size_bytes) = (Vec::new(), 0);
    }

    pub fn can_undo(&self) -> bool {
        self.kept_size_bytes > 0
    }

    /// Returns the pages that the module had.
    pub fn grow(&mut self, mut store: Context<'_>, pages: u32) -> wasmtime::Result<u64> {
        let wanted = self.size_bytes + pages as usize * PAGE_BYTES;
        let missing = wanted.saturating_sub(self.memory.data_size(&store));
        if missing > 0 {
            (self.memory).grow(&mut store, (missing / PAGE_BYTES) as u64)?;
        }
        Ok((std::mem::replace(&mut self.size_bytes, wanted) / PAGE_BYTES) as u64)
    }

    /// Makes the memory as it is now that to which [`Journal::undo`] goes back.
    #[inline]
    pub fn keep(&mut self, store: Context<'_>) {
        if !self.has_image {
            self.clear(store);
        }
    }

    /// Comes before each entry of a module that has an image.
    pub fn start_from_image(&mut self, store: Context<'_>) {
        self.undo(store);
        self.is_at_image = false;
        self.entries += 1;
    }

    #[inline]
    fn clear(&mut self, store: Context<'_>) {
        let marks = self.marks.data_mut(store);
        self.saved.drain(..).for_each(|card| marks[card] = 0);
        self.fresh.drain(..).for_each(|card| marks[card] = 0);
        self.bytes.clear();
        self.bytes.shrink_to(KEPT_BYTES_MAX);
        self.kept_size_bytes = self.size_bytes;
    }

    pub fn undo(&mut self, mut store: Context<'_>) {
        if std::mem::replace(&mut self.is_at_image, self.has_image) {
            return;
        }
        let memory = self.memory.data_mut(&mut store);
        // Neighbours overlap, and the first copy of a byte is the right one.
        for (&card, saved) in self.saved.iter().zip(self.bytes.chunks(SAVED_BYTES)).rev() {
            let target = bytes_of(memory, card);
            target.copy_from_slice(&saved[..target.len()]);
        }
        (self.fresh.iter()).for_each(|&card| bytes_of(memory, card).fill(0));
        if let Some((global, value)) = self.stack_pointer {
            (global.set(&mut store, value)).expect("a mutable global takes its own value");
        }
        self.size_bytes = self.kept_size_bytes;
        let are_few = self.saved.len() <= LASTING_CARDS_MAX && self.fresh.is_empty();
        if !(self.has_image && are_few && self.entries < LASTING_ENTRIES_MAX) {
            self.entries = 0;
            self.clear(store);
        }
    }
}

/// Returns `None`, and does nothing, for a module that has no journal.
#[inline]
pub(super) fn with<T>(
    mut store: impl wasmtime::AsContextMut<Data = Guest>,
    work: impl FnOnce(&mut Journal, Context<'_>) -> T,
) -> Option<T> {
    let mut journal = store.as_context_mut().data_mut().journal.take()?;
    let result = work(&mut journal, store.as_context_mut());
    store.as_context_mut().data_mut().journal = Some(journal);
    Some(result)
}

#[inline]
fn bytes_of(memory: &mut [u8], card: usize) -> &mut [u8] {
    let rest = &mut memory[card << CARD_BITS..];
    let length = rest.len().min(SAVED_BYTES);
    &mut rest[..length]
}
