//! Which entries the log holds, and where each lies on disk.
//!
//! Segments are only ever appended to: an entry is dropped by a later record, not erased. Writing
//! and recovery both go through [`EntryIndex::apply`], so they cannot disagree on what records mean.

use std::collections::VecDeque;

use crate::Position;
use crate::record::Record;
use crate::segment::Located;

#[derive(Clone, Copy)]
pub(crate) struct Slot {
    pub position: Position,
    pub segment: u64,
    pub offset: u64,
    pub record_bytes: u32,
    /// Tells this record from another that was put in its place, with a good checksum of its own.
    pub checksum: u32,
}

impl Slot {
    /// `None` unless the record is an entry.
    pub fn of(segment: u64, located: &Located) -> Option<Self> {
        let Record::Entry { position, .. } = located.record else {
            return None;
        };
        Some(Slot {
            position,
            segment,
            offset: located.offset,
            record_bytes: located.bytes,
            checksum: located.checksum,
        })
    }
}

#[derive(Clone, Default)]
pub(crate) struct EntryIndex {
    base: Position,
    /// The entry before the first was lost, and may have been of an earlier term.
    is_base_presumed: bool,
    slots: VecDeque<Slot>,
}

impl EntryIndex {
    pub fn starting_after(base: Position) -> Self {
        EntryIndex {
            base,
            ..EntryIndex::default()
        }
    }

    pub fn presumed_before(first: Position) -> Self {
        EntryIndex {
            is_base_presumed: true,
            ..EntryIndex::starting_after(first.presumed_predecessor())
        }
    }

    /// Gives up the first entry for a true base, unless the checkpoint shows that the base is true.
    pub fn prove_base(&mut self, checkpoint: Position) {
        if std::mem::take(&mut self.is_base_presumed) && self.base != checkpoint {
            let first = self.slots.pop_front().expect("it holds the checkpoint");
            self.base = first.position;
        }
    }

    pub fn base(&self) -> Position {
        self.base
    }

    pub fn last(&self) -> Position {
        self.slots.back().map_or(self.base, |slot| slot.position)
    }

    pub fn get(&self, index: u64) -> Option<&Slot> {
        self.slots
            .get(usize::try_from(index.checked_sub(self.base.index + 1)?).ok()?)
    }

    /// Whether this position is the base or that of an entry.
    pub fn holds(&self, position: Position) -> bool {
        position == self.base
            || self
                .get(position.index)
                .is_some_and(|slot| slot.position == position)
    }

    pub fn positions(&self) -> Vec<Position> {
        self.slots.iter().map(|slot| slot.position).collect()
    }

    pub fn sizes(&self) -> Vec<u32> {
        self.slots.iter().map(|slot| slot.record_bytes).collect()
    }

    /// Returns false, and changes nothing, for a record that cannot come next.
    #[must_use]
    pub fn apply(&mut self, segment: u64, located: &Located) -> bool {
        match located.record {
            Record::Entry { position, .. } if position.index == self.last().index + 1 => {
                self.slots.extend(Slot::of(segment, located));
            }
            Record::EndAt(last) | Record::SegmentStart { last, .. } => self.end_at(last),
            Record::Metadata(_) | Record::LostThrough(_) | Record::Prepared { .. } => {}
            _ => return false,
        }
        true
    }

    pub fn push(&mut self, slot: Slot) {
        self.slots.push_back(slot);
    }

    /// The first segment that holds an entry after this index.
    pub fn first_segment_after(&self, index: u64) -> Option<u64> {
        let first = self.get(index.max(self.base.index) + 1);
        first.map(|slot| slot.segment)
    }

    pub fn end_at(&mut self, last: Position) {
        if self.holds(last) {
            self.slots.truncate((last.index - self.base.index) as usize);
        } else {
            *self = EntryIndex::starting_after(last);
        }
    }

    /// Forgets the entries that lie in segments before this one.
    pub fn forget_before(&mut self, segment: u64) {
        while let Some(slot) = self.slots.pop_front_if(|slot| slot.segment < segment) {
            self.base = slot.position;
        }
    }
}
