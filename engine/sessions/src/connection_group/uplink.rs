//! The inputs that a group's connections have for the writer.

use super::requests::FULL_FOR;
use bytes::Bytes;
use std::collections::VecDeque;
use std::ops::Range;
use worldkeep_schema::Moment;

/// A piece of inputs travels as one message between nodes. It passes this size by one request at
/// most, so a narrow link can take a backlog a little at a time.
pub(super) const PIECE_BYTES: usize = 16 << 10;

/// The group's side of all connections' requests.
#[derive(Default)]
pub(super) struct GroupUplink {
    /// Encoded inputs for the writer: the pieces that are full, and the one being filled.
    pub pieces: Vec<Bytes>,
    pub open_piece: Vec<u8>,
    /// The size of all requests without an outcome, but for those that are parked.
    pub pending_bytes: usize,
    /// When a player's call was last refused for want of room, or the uplink had none.
    pub refused_at: Moment,
    pub full_until: Moment,
    /// The refusals of overdue calls that are on their way, and how many stop further ones.
    pub overdue_count: usize,
    pub overdue_max: usize,
}

impl GroupUplink {
    /// The buffer to append whole inputs to.
    #[inline]
    pub(super) fn inputs(&mut self) -> &mut Vec<u8> {
        if self.open_piece.len() >= PIECE_BYTES {
            self.close_piece();
        }
        &mut self.open_piece
    }

    /// Appends this range of `pending`, which is one request. Others may overtake a large piece, so a
    /// request that would make one gets it to itself.
    #[inline]
    pub(super) fn push_request(&mut self, pending: &VecDeque<u8>, range: Range<usize>) {
        if range.len() >= PIECE_BYTES {
            self.close_piece();
        }
        self.inputs().extend(pending.range(range));
    }

    fn close_piece(&mut self) {
        if !self.open_piece.is_empty() {
            self.pieces
                .push(std::mem::take(&mut self.open_piece).into());
        }
    }

    pub fn note_full(&mut self, now: Moment) {
        (self.refused_at, self.full_until) = (now, now + FULL_FOR);
    }

    pub fn take_inputs(&mut self, out: &mut Vec<Bytes>) {
        self.close_piece();
        out.append(&mut self.pieces);
    }
}
