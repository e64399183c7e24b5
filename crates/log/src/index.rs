//! Which entries the log holds, and where each lies on disk.
//!
//! Segments are only ever appended to: an entry is dropped by a later record, not erased. Writing
//! and recovery both go through [`Index::apply`], so they cannot disagree on what records mean.

use std::collections::VecDeque;

use crate::Position;
use crate::record::Record;
use crate::segment::Located;

#[derive(Clone, Copy)]
pub(crate) struct Slot {
    pub position: Position,
    pub data_bytes: u32,
    pub segment: u64,
    pub offset: u64,
    pub record_bytes: u32,
}

#[derive(Default)]
pub(crate) struct Index {
    base: Position,
    slots: VecDeque<Slot>,
    metadata: Option<Vec<u8>>,
}

impl Index {
    pub fn base(&self) -> Position {
        self.base
    }

    pub fn last(&self) -> Position {
        self.slots.back().map_or(self.base, |slot| slot.position)
    }

    pub fn metadata(&self) -> Option<&[u8]> {
        self.metadata.as_deref()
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

    /// Returns false, and changes nothing, for a record that cannot come next.
    #[must_use]
    pub fn apply(&mut self, segment: u64, located: &Located) -> bool {
        match located.record {
            Record::Entry { position, data, .. } if position.index == self.last().index + 1 => {
                self.slots.push_back(Slot {
                    position,
                    data_bytes: data.len() as u32,
                    segment,
                    offset: located.offset,
                    record_bytes: located.bytes,
                });
            }
            Record::EndAt(last) | Record::SegmentStart { last, .. } => self.end_at(last),
            Record::Metadata(data) => self.set_metadata(data),
            _ => return false,
        }
        true
    }

    pub fn set_metadata(&mut self, data: &[u8]) {
        data.clone_into(self.metadata.get_or_insert_default());
    }

    fn end_at(&mut self, last: Position) {
        if self.holds(last) {
            self.slots.truncate((last.index - self.base.index) as usize);
        } else {
            self.slots.clear();
            self.base = last;
        }
    }

    /// Forgets the entries that lie in segments before this one.
    pub fn forget_before(&mut self, segment: u64) {
        while let Some(slot) = self.slots.pop_front_if(|slot| slot.segment < segment) {
            self.base = slot.position;
        }
    }
}
