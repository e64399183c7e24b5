//! Keeps what an entry overwrites in the module's memory, so that the entry can be undone.
//!
//! Memory is divided into cards, and a second memory has a mark for each. The module's code has been
//! [rewritten](super::rewrite) to have a card saved here before it writes to one that has no mark.
//! So keeping or undoing an entry costs in proportion to what it wrote, however large its statics are.
//!
//! A module with an [image](super::image) keeps no entry, so its cards need no saving. Its code only
//! marks them, and the marked ones are copied back from the image.

use super::imports::Guest;
use std::ops::Range;
use std::sync::Arc;
use wasmtime::{AsContextMut, Global, Instance, Memory, Store, StoreContextMut, Val};

pub(super) const CARD_BITS: u32 = 9;
pub(super) const CARD_BYTES: usize = 1 << CARD_BITS;
pub(super) const PAGE_BYTES: usize = 1 << 16;
/// A store looks only at the mark of its first byte, and the widest has 16 bytes.
const SAVED_BYTES: usize = CARD_BYTES + 16;

/// So many marks are searched at once. A page has whole groups.
const GROUP_CARDS: usize = 64;

/// It may always have this much. What a larger entry took is given back, since the world may grow into it.
pub(super) const KEPT_BYTES_MAX: usize = 8 << 20;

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
    /// Those that hold only the stack of locals, which needs no undoing.
    stack_cards: usize,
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
    /// The memory that every entry starts from, if the module has an [image](super::image).
    image: Option<Arc<[u8]>>,
    /// Whether the memory is that image now.
    is_at_image: bool,
}

type Context<'a> = StoreContextMut<'a, Guest>;

impl Journal {
    /// `None` if the module has not been rewritten.
    pub fn of(
        instance: &Instance,
        memory: Memory,
        image: Option<Arc<[u8]>>,
        store: &mut Store<Guest>,
    ) -> Option<Box<Self>> {
        let marks = instance.get_memory(&mut *store, MARKS)?;
        let statics_start = instance.get_global(&mut *store, STATICS_START)?;
        let stack_cards = (statics_start.get(&mut *store).i32()? as u32 >> CARD_BITS) as usize;
        marks.data_mut(&mut *store)[..stack_cards].fill(1);
        let stack_pointer = instance.get_global(&mut *store, STACK_POINTER);
        Some(Box::new(Journal {
            memory,
            marks,
            stack_cards,
            stack_pointer: stack_pointer.map(|global| (global, global.get(&mut *store))),
            size_bytes: memory.data_size(&*store),
            kept_size_bytes: memory.data_size(&*store),
            saved: Vec::new(),
            bytes: Vec::new(),
            fresh: Vec::new(),
            image,
            is_at_image: false,
        }))
    }

    /// Comes before a write to these bytes. Any that lie outside the memory are left out.
    #[inline]
    pub fn save(&mut self, mut store: Context<'_>, address: usize, length: usize) {
        let end = (address + length).min(self.size_bytes);
        for card in address >> CARD_BITS..end.div_ceil(CARD_BYTES) {
            if std::mem::replace(&mut self.marks.data_mut(&mut store)[card], 1) == 1
                || self.image.is_some()
            {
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
        if self.image.is_some() {
            return None;
        }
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
        if self.image.is_none() {
            self.clear(store);
        }
    }

    /// Comes before each entry of a module that has an image.
    pub fn start_from_image(&mut self, store: Context<'_>) {
        self.undo(store);
        self.is_at_image = false;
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
        match &self.image {
            None => self.restore_saved(store.as_context_mut()),
            Some(_) if std::mem::replace(&mut self.is_at_image, true) => return,
            Some(image) => self.restore_marked(image, store.as_context_mut()),
        }
        if let Some((global, value)) = self.stack_pointer {
            (global.set(&mut store, value)).expect("a mutable global takes its own value");
        }
        self.size_bytes = self.kept_size_bytes;
        self.clear(store);
    }

    fn restore_saved(&self, store: Context<'_>) {
        let memory = self.memory.data_mut(store);
        // Neighbours overlap, and the first copy of a byte is the right one.
        for (&card, saved) in self.saved.iter().zip(self.bytes.chunks(SAVED_BYTES)).rev() {
            let target = bytes_of(memory, card);
            target.copy_from_slice(&saved[..target.len()]);
        }
        (self.fresh.iter()).for_each(|&card| bytes_of(memory, card).fill(0));
    }

    fn restore_marked(&self, image: &[u8], mut store: Context<'_>) {
        let (mut group, end) = (
            self.stack_cards / GROUP_CARDS,
            self.size_bytes / CARD_BYTES / GROUP_CARDS,
        );
        while let Some((found, mut marked)) =
            take_next_marks(self.marks.data_mut(&mut store), group..end)
        {
            let memory = self.memory.data_mut(&mut store);
            while marked != 0 {
                let card = found * GROUP_CARDS + marked.trailing_zeros() as usize;
                let (target, rest) = (bytes_of(memory, card), image.get(card << CARD_BITS..));
                let rest = rest.unwrap_or_default();
                let (of_image, fresh) = target.split_at_mut(target.len().min(rest.len()));
                of_image.copy_from_slice(&rest[..of_image.len()]);
                if !fresh.is_empty() {
                    fresh.fill(0);
                }
                marked &= marked - 1;
            }
            group = found + 1;
        }
    }
}

/// Clears the first of these groups that has any mark. Returns it, with a bit for each mark.
#[inline]
fn take_next_marks(marks: &mut [u8], groups: Range<usize>) -> Option<(usize, u64)> {
    /// Gathers the lowest bits of a word's bytes in its highest byte.
    const GATHER: u64 = 0x0102_0408_1020_4080;
    let some = (marks.as_chunks_mut::<GROUP_CARDS>().0).get_mut(groups.clone())?;
    let words = |group: &[u8; GROUP_CARDS]| -> [u64; 8] {
        std::array::from_fn(|at| u64::from_le_bytes(group.as_chunks().0[at]))
    };
    let at = (some.iter()).position(|it| words(it).iter().fold(0, |all, it| all | it) != 0)?;
    let words = words(&std::mem::replace(&mut some[at], [0; GROUP_CARDS]));
    let marked = (words.iter().rev()).fold(0, |all, it| all << 8 | it.wrapping_mul(GATHER) >> 56);
    Some((groups.start + at, marked))
}

/// Returns `None`, and does nothing, for a module that has no journal.
#[inline]
pub(super) fn with<T>(
    mut store: impl AsContextMut<Data = Guest>,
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
