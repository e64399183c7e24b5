//! What waits to be written to one client.
//!
//! Items gather in one open frame, which is only ever cut between transactions. Snapshots and
//! backlogs are sealed frames that queue ahead of it, so that they can leave a piece at a time.

use std::collections::VecDeque;
use worldkeep_protocol::{Block, CloseReason, ServerMessage, ops};
use worldkeep_schema::{Codec, Offset, Reader, write_varint};
use worldkeep_store::CacheLine;

/// An open frame's buffer is kept for the next one unless it grew past this.
const KEPT_CAPACITY_MAX: usize = 2048;

/// Every delivery touches the open frame, so that half stands apart, in one cache line.
#[derive(Default)]
#[repr(align(64))]
pub(super) struct OpenFrame {
    bytes: Vec<u8>,
    /// The last offset that this connection was told of.
    announced: Offset,
    /// Past this size the frame is to be sealed. Zero if it takes no more deliveries.
    pub limit: usize,
    /// Tells this frame's entry in the pacer from those of frames that have left.
    pub ticket: u32,
    pub scheduled: bool,
    /// Its client misses transactions, so it stays at its offset until it is told of another.
    pub is_behind: bool,
}

#[derive(Default)]
pub(super) struct SealedFrames {
    /// Each with how much of it is live traffic, which is all or nothing.
    frames: VecDeque<(Vec<u8>, usize)>,
    bytes: usize,
    live_bytes: usize,
}

impl OpenFrame {
    pub fn new(limit: usize, ticket: u32) -> Self {
        OpenFrame {
            limit,
            ticket,
            ..OpenFrame::default()
        }
    }

    /// Sets the offset that the first frame continues from.
    pub fn start_at(&mut self, offset: Offset) {
        assert!(self.bytes.is_empty());
        self.announced = offset;
    }

    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Where the next item will go.
    #[inline]
    pub fn end_line(&self) -> CacheLine {
        match self.bytes.capacity() {
            0 => CacheLine::default(),
            _ => CacheLine::of(&self.bytes[self.bytes.len()..]),
        }
    }

    #[inline]
    pub fn has_overflowed(&self) -> bool {
        self.bytes.len() > self.limit
    }

    /// The buffer to append whole items to.
    #[inline]
    pub fn items(&mut self) -> &mut Vec<u8> {
        if self.bytes.is_empty() {
            write_varint(&mut self.bytes, self.announced.0);
        }
        &mut self.bytes
    }

    /// Opens the transaction at `offset` unless it is open, and returns the buffer for its items.
    #[inline]
    pub fn transaction(&mut self, offset: Offset, tag: &[u8]) -> &mut Vec<u8> {
        if self.announced != offset {
            let advance = offset
                .0
                .checked_sub(self.announced.0)
                .expect("offsets never go back");
            ops::write_transaction(self.items(), advance, tag);
            self.announced = offset;
        }
        &mut self.bytes
    }

    pub fn message(&mut self, message: &ServerMessage) {
        ops::write_message(self.items(), message);
    }

    pub fn progress(&mut self, offset: Offset) {
        self.message(&ServerMessage::Progress(offset));
        (self.announced, self.is_behind) = (offset, false);
    }

    /// `offset` is the node's.
    pub fn heartbeat(&mut self, offset: Offset) {
        match self.is_behind {
            true => self.message(&ServerMessage::Progress(self.announced)),
            false => self.progress(offset),
        }
    }

    pub fn clear(&mut self) {
        if self.bytes.capacity() > KEPT_CAPACITY_MAX.max(4 * self.bytes.len()) {
            self.bytes = Vec::new();
        }
        self.bytes.clear();
    }

    /// Gives back a large buffer that is not in use.
    pub fn trim(&mut self) {
        if self.bytes.is_empty() {
            self.clear();
        }
    }

    /// Queues a block. Its last piece stays in the open frame, where live traffic can join it.
    pub fn block(
        &mut self,
        sealed: &mut SealedFrames,
        block: &Block,
        ops: &[u8],
        piece_bytes: usize,
    ) {
        self.message(&ServerMessage::BlockStart(block.clone()));
        for (number, piece) in ops.chunks(piece_bytes).enumerate() {
            if number > 0 {
                self.seal(sealed);
            }
            self.message(&ServerMessage::Piece(piece.to_vec()));
        }
        self.message(&ServerMessage::BlockEnd);
        (self.announced, self.is_behind) = (block.offset, false);
    }

    /// Queues an item that holds one message, with each part of it in a frame of its own.
    pub fn parts(&mut self, sealed: &mut SealedFrames, item: &[u8], part_bytes: usize) {
        let mut reader = Reader::new(item);
        reader.varint().expect("an item has a header");
        let mut parts = reader.rest().chunks(part_bytes).peekable();
        while let Some(part) = parts.next() {
            let (bytes, is_last) = (part.to_vec(), parts.peek().is_none());
            self.message(&ServerMessage::Part { bytes, is_last });
            self.seal(sealed);
        }
    }

    pub fn seal(&mut self, sealed: &mut SealedFrames) {
        sealed.push(std::mem::take(&mut self.bytes), 0);
    }

    /// Seals a frame that counts as lag while it waits.
    pub fn seal_live(&mut self, sealed: &mut SealedFrames) {
        let (live_bytes, mut frame) = (self.bytes.len(), std::mem::take(&mut self.bytes));
        frame.shrink_to_fit();
        sealed.push(frame, live_bytes);
    }

    /// Joins all that waits into one frame, which ends by saying why the connection does.
    pub fn end_with_close(&mut self, sealed: &mut SealedFrames, reason: CloseReason) {
        self.message(&ServerMessage::Close(reason));
        self.seal(sealed);
        self.bytes = sealed.pop().expect("one was just sealed").0;
        while let Some((frame, _)) = sealed.pop() {
            let mut items = Reader::new(&frame);
            Offset::decode(&mut items).expect("a frame starts with an offset");
            self.bytes.extend_from_slice(items.rest());
        }
    }

    /// Drops all that waits, in favour of one frame that says why the connection ends.
    pub fn replace_with_close(&mut self, sealed: &mut SealedFrames, reason: CloseReason) {
        let oldest = sealed
            .frames
            .front()
            .map_or(&self.bytes, |(frame, _)| frame);
        if let Ok(from) = Offset::decode(&mut Reader::new(oldest)) {
            self.announced = from;
        }
        *sealed = SealedFrames::default();
        self.bytes = Vec::new();
        self.message(&ServerMessage::Close(reason));
    }
}

impl SealedFrames {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn is_empty(&self) -> bool {
        self.frames.is_empty()
    }

    pub fn live_bytes(&self) -> usize {
        self.live_bytes
    }

    fn push(&mut self, frame: Vec<u8>, live_bytes: usize) {
        self.bytes += frame.len();
        self.live_bytes += live_bytes;
        self.frames.push_back((frame, live_bytes));
    }

    /// The oldest frame, and how much of it is live traffic.
    pub fn pop(&mut self) -> Option<(Vec<u8>, usize)> {
        let (frame, live_bytes) = self.frames.pop_front()?;
        self.bytes -= frame.len();
        self.live_bytes -= live_bytes;
        Some((frame, live_bytes))
    }
}
