//! A hash index in which rows may agree. The rows of each key lie side by side, so that reading
//! them chases no chain of pointers.
//!
//! Moving a row to another group reads up to seven cache lines, each found through the one before.
//! So changes can be postponed and then made together, which lets their misses overlap.

mod bulk;

use crate::heap::Filler;
use crate::packed_slab::{Packed, PackedSlab};
use crate::paged::Paged;
use crate::small_bytes::SmallBytes;
use crate::{CacheLine, KeyHash, SlotId, SlotIndex};
use smallvec::SmallVec;
use worldkeep_schema::short::same;

/// The lines of this many changes fit in the first-level cache.
const POSTPONED_MAX: usize = 64;

#[derive(Clone, Debug, Default)]
pub(crate) struct Groups {
    by_key: SlotIndex,
    groups: PackedSlab<Group>,
    /// By the row's slot: its group, and its position there.
    places: Paged<(SlotId, u32)>,
    postponed: Vec<Change>,
    /// The groups themselves, without their members.
    size_bytes: usize,
}

/// One cache line. It has its own copy of the key, because reading a member's took two more misses.
#[derive(Debug)]
#[repr(align(64))]
struct Group {
    key: SmallBytes,
    members: SmallVec<[SlotId; 6]>,
}

const _: () = assert!(size_of::<Option<Group>>() == 64);

impl Packed for Group {
    #[inline]
    fn bytes_mut(&mut self) -> &mut SmallBytes {
        &mut self.key
    }

    fn copy_with(&self, filler: &mut Filler<'_>) -> Self {
        Group {
            key: self.key.copy_with(filler),
            members: self.members.clone(),
        }
    }
}

#[derive(Clone, Debug)]
enum Change {
    Insert(SlotId, KeyHash, SmallBytes),
    Remove(SlotId),
}

/// As much of a change as it takes to fetch its memory.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Passage {
    Into(KeyHash),
    OutOf(SlotId),
}

/// Coming changes to such indexes.
#[derive(Default)]
pub struct Refilings<'a>(pub(crate) SmallVec<[(&'a Groups, Passage); 128]>);

impl Refilings<'_> {
    /// Fetches the memory that they will touch.
    pub fn fetch(&self) {
        fetch(self.0.iter().copied());
    }
}

/// Goes one line deeper in each pass, and reads those before it. Any passage is harmless.
#[inline]
fn fetch<'a>(passages: impl Iterator<Item = (&'a Groups, Passage)> + Clone) {
    fetch_at::<0>(passages.clone());
    fetch_at::<1>(passages.clone());
    fetch_at::<2>(passages.clone());
    fetch_at::<3>(passages);
}

#[inline]
fn fetch_at<'a, const DEPTH: u8>(passages: impl Iterator<Item = (&'a Groups, Passage)>) {
    for (groups, passage) in passages {
        let line = match passage {
            Passage::Into(hash) => groups.line_into(hash, DEPTH),
            Passage::OutOf(slot) => groups.line_out_of(slot, DEPTH),
        };
        line.inspect(|line| line.prefetch());
    }
}

impl Groups {
    #[inline]
    pub(crate) fn hash(&self, key: &[u8]) -> KeyHash {
        self.by_key.hash(key)
    }

    #[inline]
    pub(crate) fn is_empty(&self) -> bool {
        self.groups.is_empty()
    }

    #[inline]
    pub(crate) fn members(&self, key: &[u8]) -> &[SlotId] {
        assert!(self.postponed.is_empty(), "the index is behind its table");
        let group = self.find(key, self.hash(key));
        group.map_or(&[], |group| &self.groups[group].members)
    }

    #[inline]
    fn find(&self, key: &[u8], hash: KeyHash) -> Option<SlotId> {
        self.by_key
            .find_hashed(hash, |group| same(&self.groups[group].key, key))
    }

    pub(crate) fn insert(&mut self, key: &[u8], slot: SlotId) {
        self.insert_hashed(key, self.hash(key), slot);
    }

    fn insert_hashed(&mut self, key: &[u8], hash: KeyHash, slot: SlotId) {
        let group = self.find(key, hash).unwrap_or_else(|| {
            let group = Group {
                key: SmallBytes::new_in(key, self.groups.heap()),
                members: SmallVec::new(),
            };
            let group = self.groups.insert(group);
            self.by_key.insert(key, group);
            self.size_bytes += group_bytes(key);
            group
        });
        while self.places.len() <= slot.0 {
            self.places.push(Default::default());
        }
        let members = &mut self.groups[group].members;
        self.places[slot] = (group, members.len() as u32);
        members.push(slot);
    }

    pub(crate) fn remove(&mut self, slot: SlotId) {
        let (group, position) = self.places[slot];
        let members = &mut self.groups[group].members;
        assert_eq!(members.swap_remove(position as usize), slot);
        if members.len() * 4 < members.capacity() && members.spilled() {
            members.shrink_to_fit();
        }
        if let Some(&moved) = members.get(position as usize) {
            self.places[moved] = (group, position);
        } else if members.is_empty() {
            self.remove_group(group);
        }
    }

    /// The row keeps its position, so that a reader that goes from the last to the first meets it.
    pub(crate) fn follow_move(&mut self, from: SlotId, to: SlotId) {
        self.catch_up();
        let (group, position) = self.places[from];
        self.places[to] = (group, position);
        self.groups[group].members[position as usize] = to;
    }

    fn remove_group(&mut self, group: SlotId) {
        let key = self.groups.remove(group).key;
        self.by_key.remove(&key, group);
        self.size_bytes -= group_bytes(&key);
        drop(key);
        self.groups.pack();
        while self.groups.is_sparse() {
            if let Some((from, to)) = self.groups.last_occupied().zip(self.groups.shorten()) {
                let Group { key, members } = &self.groups[to];
                self.by_key.refile(key, from, to);
                members.iter().for_each(|&slot| self.places[slot].0 = to);
            }
        }
    }

    /// No row has a slot past these any more.
    pub(crate) fn truncate(&mut self, slot_count: u32) {
        self.catch_up();
        self.places.truncate(slot_count);
    }

    pub(crate) fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    pub(crate) fn insert_later(&mut self, key: &[u8], slot: SlotId) {
        self.postpone(Change::Insert(slot, self.hash(key), SmallBytes::loose(key)));
    }

    pub(crate) fn remove_later(&mut self, slot: SlotId) {
        self.postpone(Change::Remove(slot));
    }

    #[inline]
    fn postpone(&mut self, change: Change) {
        if self.postponed.len() == POSTPONED_MAX {
            self.catch_up();
        }
        self.postponed.push(change);
    }

    /// Makes the postponed changes in their order, so the index ends as if none had waited.
    pub(crate) fn catch_up(&mut self) {
        if self.postponed.is_empty() {
            return;
        }
        let mut postponed = std::mem::take(&mut self.postponed);
        fetch(postponed.iter().map(|change| (&*self, change.passage())));
        for change in postponed.drain(..) {
            match change {
                Change::Insert(slot, hash, key) => self.insert_hashed(&key, hash, slot),
                Change::Remove(slot) => self.remove(slot),
            }
        }
        self.postponed = postponed;
    }

    #[inline(always)]
    fn line_into(&self, hash: KeyHash, depth: u8) -> Option<CacheLine> {
        let group = || self.by_key.find_hashed(hash, |_| true);
        match depth {
            0 => Some(self.by_key.line(hash)),
            1 => Some(self.groups.line(group()?)),
            2 => self.groups.get(group()?)?.members.last().map(CacheLine::of),
            _ => None,
        }
    }

    #[inline(always)]
    fn line_out_of(&self, slot: SlotId, depth: u8) -> Option<CacheLine> {
        let place = self.places.get(slot)?;
        let members = || Some(&self.groups.get(place.0)?.members);
        match depth {
            0 => Some(CacheLine::of(place)),
            1 => Some(self.groups.line(place.0)),
            2 => {
                CacheLine::of(members()?.last()?).prefetch();
                members()?.get(place.1 as usize).map(CacheLine::of)
            }
            _ => self.places.get(*members()?.last()?).map(CacheLine::of),
        }
    }
}

#[inline]
pub(crate) fn group_bytes(key: &[u8]) -> usize {
    size_of::<Group>() + SlotIndex::ENTRY_BYTES + SmallBytes::heap_bytes(key.len())
}

impl Change {
    #[inline]
    fn passage(&self) -> Passage {
        match *self {
            Change::Insert(_, hash, _) => Passage::Into(hash),
            Change::Remove(slot) => Passage::OutOf(slot),
        }
    }
}
