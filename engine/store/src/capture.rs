//! Reads a slab as it was at one instant, a slice at a time, while it goes on changing.
//!
//! A cursor walks the slots. An item that is about to change before the cursor has reached it is
//! written out early, and the cursor later skips its slot. So each item is written exactly once,
//! and a change costs at most one copy of one item.

use crate::SlotId;
use crate::slots::{Revision, Slots};
use std::sync::Arc;

/// Early items are kept in pieces of about this size, so that they can be handed out in slices.
const PIECE_BYTES: usize = 16 << 10;

/// Tells apart the captures that are open on one slab.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub struct CaptureId(pub u64);

/// An item that a capture can write.
pub trait Captured {
    /// The bytes must show where they end.
    fn write_captured(&self, out: &mut Vec<u8>);
}

#[derive(Debug)]
pub(crate) struct Capture<T> {
    pub(crate) id: CaptureId,
    cursor: u32,
    end: u32,
    /// One bit for each slot that has changed since the start.
    changed: Vec<u64>,
    /// Only the last piece has room to spare.
    early: Vec<Vec<u8>>,
    /// The memory of those pieces.
    early_bytes: usize,
    form: Form<T>,
}

/// Applies a revision, or reverts it.
type Direction<T> = fn(&dyn Revision<T>, &T) -> T;

/// How an item that has not changed is written as it was, though all were revised since.
#[derive(Debug)]
struct Form<T> {
    /// The last comes first.
    conversions: Vec<(Arc<dyn Revision<T>>, Direction<T>)>,
    write: fn(&T, &mut Vec<u8>),
}

// Deriving it would ask the same of the items.
impl<T> Clone for Capture<T> {
    fn clone(&self) -> Self {
        let early = self.early.clone();
        Capture {
            changed: self.changed.clone(),
            early_bytes: early.iter().map(Vec::capacity).sum(),
            early,
            form: Form {
                conversions: self.form.conversions.clone(),
                ..self.form
            },
            ..*self
        }
    }
}

impl<T> Form<T> {
    #[inline]
    fn write(&self, item: &T, out: &mut Vec<u8>) {
        let mut converted = None;
        for (revision, direction) in self.conversions.iter().rev() {
            converted = Some(direction(&**revision, converted.as_ref().unwrap_or(item)));
        }
        (self.write)(converted.as_ref().unwrap_or(item), out);
    }
}

impl<T> Capture<T> {
    pub(crate) fn new(id: CaptureId, end: u32) -> Self
    where
        T: Captured,
    {
        Capture {
            id,
            cursor: 0,
            end,
            changed: vec![0; end.div_ceil(64) as usize],
            early: Vec::new(),
            early_bytes: 0,
            form: Form {
                conversions: Vec::new(),
                write: T::write_captured,
            },
        }
    }

    /// All items have been revised, and this gives them the form that they had.
    pub(crate) fn convert_first(
        &mut self,
        revision: Arc<dyn Revision<T>>,
        direction: Direction<T>,
    ) {
        self.form.conversions.push((revision, direction));
    }

    /// Must be called before a slot changes.
    pub(crate) fn preserve(&mut self, slot: SlotId, item: Option<&T>) {
        if !(self.cursor..self.end).contains(&slot.0) || self.has_changed(slot) {
            return;
        }
        self.changed[slot.0 as usize / 64] |= 1 << (slot.0 % 64);
        let Some(item) = item else { return };
        let mut piece = self.take_piece().unwrap_or_default();
        if piece.len() >= PIECE_BYTES {
            // It has grown by doubling, and an allocator may not shrink it in place.
            self.keep_piece(piece.clone());
            piece.clear();
        }
        self.form.write(item, &mut piece);
        self.keep_piece(piece);
    }

    fn take_piece(&mut self) -> Option<Vec<u8>> {
        (self.early.pop()).inspect(|it| self.early_bytes -= it.capacity())
    }

    fn keep_piece(&mut self, piece: Vec<u8>) {
        self.early_bytes += piece.capacity();
        self.early.push(piece);
    }

    /// Of the items that have changed and are yet to be read.
    pub(crate) fn kept_bytes(&self) -> usize {
        self.early_bytes
    }

    /// Returns whether anything is left.
    pub(crate) fn read(&mut self, slots: &Slots<T>, bytes_max: usize, out: &mut Vec<u8>) -> bool {
        let bytes_max = bytes_max.max(1);
        let full = out.len().saturating_add(bytes_max);
        while out.len() < full
            && let Some(piece) = self.take_piece()
        {
            out.extend_from_slice(&piece);
        }
        // Skipped slots add no bytes but do take time.
        let steps_max = u32::try_from(bytes_max).unwrap_or(u32::MAX);
        let stop = self.end.min(self.cursor.saturating_add(steps_max));
        while out.len() < full && self.cursor < stop {
            let slot = SlotId(self.cursor);
            let item = slots.get(slot);
            if let Some(item) = item.filter(|_| !self.has_changed(slot)) {
                self.form.write(item, out);
            }
            self.cursor += 1;
        }
        self.cursor < self.end || !self.early.is_empty()
    }

    fn has_changed(&self, slot: SlotId) -> bool {
        self.changed[slot.0 as usize / 64] >> (slot.0 % 64) & 1 == 1
    }
}
