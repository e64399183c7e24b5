//! Bounds the rows that all long reads have gathered.
//!
//! Once they have their share, one large read at a time goes on, and the other large ones wait. None is refused.

use crate::{ConnectionId, Limits};
use foldhash::fast::FixedState;
use hashbrown::HashMap;

/// A read that holds no more never waits. A node has only a few dozen under way.
const SMALL_BYTES_MAX: usize = 1 << 20;

#[derive(Clone, Copy, Eq, Hash, PartialEq)]
pub(super) enum Reader {
    Cache(ConnectionId),
    Answer(ConnectionId),
}

#[derive(Default)]
pub(super) struct ReadRoom {
    /// The large ones.
    held: HashMap<Reader, usize, FixedState>,
    bytes: usize,
    /// It goes on to its end, on top of the share.
    favoured: Option<Reader>,
}

impl ReadRoom {
    pub fn may_go_on(&mut self, reader: Reader, limits: &Limits) -> bool {
        let of_favoured = self.favoured.map_or(0, |it| self.held[&it]);
        self.bytes - of_favoured <= limits.read_bytes_max()
            || !self.held.contains_key(&reader)
            || *self.favoured.get_or_insert(reader) == reader
    }

    pub fn set(&mut self, reader: Reader, bytes: usize) {
        self.bytes -= self.held.remove(&reader).unwrap_or(0);
        if bytes > SMALL_BYTES_MAX {
            self.bytes += bytes;
            self.held.insert(reader, bytes);
        } else {
            self.favoured.take_if(|it| *it == reader);
        }
    }
}
