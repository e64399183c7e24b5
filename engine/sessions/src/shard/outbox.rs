//! What waits to be written to one client.
//!
//! Items gather in one open frame, which is only ever cut between transactions. Snapshots and
//! backlogs are sealed frames that queue ahead of it, so that they can leave a piece at a time.
//! In place of bytes that others get too, a frame may have portions of what the shard holds once.

use super::shared::{Portion, Shared, SharedFrame};
use bytes::Bytes;
use std::collections::VecDeque;
use worldkeep_protocol::{Block, CloseReason, ServerMessage, ops};
use worldkeep_schema::{Codec, Moment, Offset, Reader, write_varint};
use worldkeep_store::CacheLine;

/// An open frame's buffer is kept for the next one unless it grew past this.
const KEPT_CAPACITY_MAX: usize = 2048;
/// A shorter piece of a block is not worth a search for its like.
const SHARED_PIECE_BYTES_MIN: usize = 4 << 10;
/// What a portion takes of a frame's own memory.
pub(super) const PORTION_BYTES: usize = size_of::<(usize, Portion)>();

/// Every delivery touches the open frame, so that half stands apart, in one cache line.
#[derive(Default)]
#[repr(align(64))]
pub(super) struct OpenFrame {
    bytes: Vec<u8>,
    portions: Option<Box<Portions>>,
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
struct Portions {
    /// Each with its place among the frame's own bytes.
    all: Vec<(usize, Portion)>,
    len: usize,
}

pub(super) struct SealedFrame {
    pub bytes: Vec<u8>,
    pub portions: Vec<(usize, Portion)>,
    /// With the portions.
    pub len: usize,
    /// When it was sealed, unless it is something that the client asked for.
    pub live_since: Option<Moment>,
}

#[derive(Default)]
pub(super) struct SealedFrames {
    frames: VecDeque<SealedFrame>,
    bytes: usize,
    own_bytes: usize,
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

    /// Without the portions.
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub fn portions(&self) -> &[(usize, Portion)] {
        self.portions.as_ref().map_or(&[], |portions| &portions.all)
    }

    /// With the portions.
    #[inline]
    pub fn len(&self) -> usize {
        self.bytes.len() + self.portions.as_ref().map_or(0, |portions| portions.len)
    }

    /// The memory of its contents, without what is shared.
    pub fn own_bytes(&self) -> usize {
        self.bytes.len() + size_of_val(self.portions())
    }

    /// The unused room in a large buffer.
    pub fn spare_bytes(&self) -> usize {
        (self.bytes.capacity()).saturating_sub(self.bytes.len().max(KEPT_CAPACITY_MAX))
    }

    pub fn shrink(&mut self) {
        self.bytes.shrink_to(KEPT_CAPACITY_MAX);
    }

    /// Appends it to the item that is being written.
    pub fn share(&mut self, portion: Portion) {
        let portions = self.portions.get_or_insert_default();
        portions.len += portion.len();
        portions.all.push((self.bytes.len(), portion));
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
        self.len() > self.limit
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
    /// Players who log in together, or after a publish, mostly get the same pieces, which are
    /// held once, in buffers of `held_bytes`.
    pub fn block(
        &mut self,
        (sealed, shared): (&mut SealedFrames, &mut Shared),
        (block, has_all_events): (&Block, bool),
        ops: &[u8],
        (held_bytes, piece_bytes): (usize, usize),
    ) {
        self.message(&ServerMessage::BlockStart(block.clone()));
        // It says so in a way that clients of earlier releases pass over.
        if has_all_events {
            self.message(&ServerMessage::Piece(Vec::new()));
        }
        for (number, held) in ops.chunks(held_bytes).enumerate() {
            let buffer = (held.len() >= SHARED_PIECE_BYTES_MIN).then(|| shared.share(held));
            for (start, piece) in (0..).step_by(piece_bytes).zip(held.chunks(piece_bytes)) {
                if number > 0 || start > 0 {
                    self.seal(sealed);
                }
                let Some(buffer) = &buffer else {
                    self.message(&ServerMessage::Piece(piece.to_vec()));
                    continue;
                };
                // The message ends with the length of its bytes, and then has those.
                self.message(&ServerMessage::Piece(Vec::new()));
                self.bytes.pop();
                write_varint(&mut self.bytes, piece.len() as u64);
                self.share(buffer.part(start..start + piece.len()));
            }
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

    /// Leaves it empty.
    pub fn take(&mut self, live_since: Option<Moment>) -> SealedFrame {
        let (len, mut bytes) = (self.len(), std::mem::take(&mut self.bytes));
        let mut portions = self.portions.take().unwrap_or_default().all;
        bytes.shrink_to_fit();
        portions.shrink_to_fit();
        SealedFrame {
            bytes,
            portions,
            len,
            live_since,
        }
    }

    pub fn seal(&mut self, sealed: &mut SealedFrames) {
        sealed.push(self.take(None));
    }

    /// Seals a frame that counts as lag while it waits.
    pub fn seal_live(&mut self, now: Moment, sealed: &mut SealedFrames) {
        sealed.push(self.take(Some(now)));
    }

    /// Joins all that waits into one frame, which ends by saying why the connection does.
    pub fn end_with_close(&mut self, sealed: &mut SealedFrames, reason: CloseReason) {
        self.message(&ServerMessage::Close(reason));
        self.seal(sealed);
        while let Some(frame) = sealed.pop() {
            let frame = frame.into_bytes();
            let mut items = Reader::new(&frame);
            if !self.bytes.is_empty() {
                Offset::decode(&mut items).expect("a frame starts with an offset");
            }
            self.bytes.extend_from_slice(items.rest());
        }
    }

    /// Drops all that waits, in favour of one frame that says why the connection ends.
    pub fn replace_with_close(&mut self, sealed: &mut SealedFrames, reason: CloseReason) {
        let oldest = sealed
            .frames
            .front()
            .map_or(&self.bytes, |frame| &frame.bytes);
        if let Ok(from) = Offset::decode(&mut Reader::new(oldest)) {
            self.announced = from;
        }
        *sealed = SealedFrames::default();
        (self.bytes, self.portions) = (Vec::new(), None);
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

    /// Their memory, without what is shared.
    pub fn own_bytes(&self) -> usize {
        self.own_bytes
    }

    pub fn portions(&self) -> impl Iterator<Item = &(usize, Portion)> {
        self.frames.iter().flat_map(|frame| &frame.portions)
    }

    pub fn next_live_since(&self) -> Option<Moment> {
        self.frames.front()?.live_since
    }

    fn push(&mut self, frame: SealedFrame) {
        self.bytes += frame.len;
        self.own_bytes += frame.own_bytes();
        self.live_bytes += frame.live_bytes();
        self.frames.push_back(frame);
    }

    /// The oldest frame.
    pub fn pop(&mut self) -> Option<SealedFrame> {
        let frame = self.frames.pop_front()?;
        self.bytes -= frame.len;
        self.own_bytes -= frame.own_bytes();
        self.live_bytes -= frame.live_bytes();
        Some(frame)
    }
}

impl SealedFrame {
    pub fn into_bytes(self) -> Bytes {
        SharedFrame::new(self.bytes.into(), &self.portions).into_bytes()
    }

    pub fn own_bytes(&self) -> usize {
        self.bytes.len() + size_of_val(&self.portions[..])
    }

    pub fn live_bytes(&self) -> usize {
        self.live_since.map_or(0, |_| self.len)
    }
}
