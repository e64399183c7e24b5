//! What waits to be written to one client.
//!
//! Items gather in one open frame, which is only ever cut between transactions. Snapshots and
//! backlogs are sealed frames that queue ahead of it, so that they can leave a part at a time.
//! In place of bytes that others get too, a frame may have portions of what the group holds once.

use super::sealed::{SealedFrame, SealedFrames};
use super::shared_bytes::{Portion, SharedBytes};
use crate::Config;
use crate::messages::DownloadTicket;
use worldkeep_protocol::{CloseReason, Millis, ServerMessage, ops};
use worldkeep_schema::{Codec, Moment, Offset, Reader, write_varint};
use worldkeep_store::CacheLine;

/// An open frame's buffer is kept for the next one unless it grew past this.
const KEPT_CAPACITY_MAX: usize = 2048;
/// A longer frame's buffer is cut to size where it is.
const COPIED_BYTES_MAX: usize = 128 << 10;
/// A shorter piece of an answer is not worth a search for its like.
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
    pub announced: Offset,
    /// That of the last transaction that it was sent.
    time: Millis,
    /// Past this size the frame is to be sealed. Zero if it takes no more deliveries.
    pub limit: usize,
    /// Tells this frame's entry in the pacer from those of frames that have left.
    pub ticket: u32,
    pub scheduled: bool,
    /// Its client misses transactions, so it stays at its offset until it is told of another.
    pub is_behind: bool,
}

const _: () = assert!(size_of::<OpenFrame>() == 64);

/// What a transaction's first item says.
#[derive(Clone, Copy, Default)]
pub(super) struct TransactionHead<'a> {
    pub offset: Offset,
    pub time: Millis,
    pub tag: &'a [u8],
}

#[derive(Default)]
struct Portions {
    /// Each with its place among the frame's own bytes.
    all: Vec<(usize, Portion)>,
    len: usize,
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
        if self.spare_bytes() > 0 {
            self.bytes = self.bytes.as_slice().into();
        }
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

    /// Opens the transaction unless it is open, and returns the buffer for its items.
    #[inline]
    pub fn transaction(&mut self, head: TransactionHead<'_>) -> &mut Vec<u8> {
        let TransactionHead { offset, time, tag } = head;
        if self.announced != offset {
            let advance = offset
                .0
                .checked_sub(self.announced.0)
                .expect("offsets never go back");
            let elapsed_ms = time.0.saturating_sub(self.time.0);
            ops::write_transaction(self.items(), advance, elapsed_ms, tag);
            self.announced = offset;
            self.time.0 += elapsed_ms;
        }
        &mut self.bytes
    }

    pub fn message(&mut self, message: &ServerMessage) {
        ops::write_message(self.items(), message);
    }

    pub fn progress(&mut self, offset: Offset) {
        self.message(&ServerMessage::Progress(offset));
        self.announce(offset);
    }

    /// Follows a message that brings the client's cache to `offset`.
    pub fn announce(&mut self, offset: Offset) {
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

    /// Queues one item that the client asked for. A long one gets a frame of its own, so that nothing
    /// before it waits for its last part. Players who log in together, or after a publish, mostly get
    /// the same `body`, which is held once, in pieces that are freed as they leave.
    pub fn answer(
        &mut self,
        sealed: &mut SealedFrames,
        (shared, ticket): (&mut SharedBytes, Option<DownloadTicket>),
        config: &Config,
        (start, body): (&[u8], &[u8]),
    ) {
        let is_long = body.len() > config.asked_frame_bytes();
        if is_long && !self.bytes.is_empty() {
            self.seal(sealed);
        }
        self.items().extend_from_slice(start);
        for piece in body.chunks(config.frame_bytes()) {
            match piece.len() {
                SHARED_PIECE_BYTES_MIN.. => self.share(shared.share(piece)),
                _ => self.bytes.extend_from_slice(piece),
            }
        }
        if is_long {
            let mut frame = self.take(None);
            (frame.part_bytes, frame.ticket) = (config.asked_frame_bytes(), ticket);
            sealed.push(frame);
        }
    }

    /// Leaves it empty.
    pub fn take(&mut self, live_since: Option<Moment>) -> SealedFrame {
        let mut bytes = std::mem::take(&mut self.bytes);
        let mut portions = self.portions.take().unwrap_or_default().all;
        // An allocator that shrinks a small buffer keeps all of it, or leaves a hole that fits no other.
        match bytes.len() {
            ..=COPIED_BYTES_MAX => bytes = bytes.as_slice().into(),
            _ => bytes.shrink_to_fit(),
        }
        portions.shrink_to_fit();
        SealedFrame::new(bytes, portions, live_since)
    }

    pub fn seal(&mut self, sealed: &mut SealedFrames) {
        sealed.push(self.take(None));
    }

    /// Seals a frame that counts as lag while it waits.
    pub fn seal_live(&mut self, now: Moment, sealed: &mut SealedFrames) {
        sealed.push(self.take(Some(now)));
    }

    /// Drops all that waits, in favour of one frame that says why the connection ends.
    pub fn replace_with_close(&mut self, sealed: &mut SealedFrames, reason: CloseReason) {
        let oldest = sealed.oldest().map_or(&self.bytes, |frame| &frame.bytes);
        if let Ok(from) = Offset::decode(&mut Reader::new(oldest)) {
            self.announced = from;
        }
        *sealed = SealedFrames::default();
        (self.bytes, self.portions) = (Vec::new(), None);
        self.message(&ServerMessage::Close(reason));
    }
}
