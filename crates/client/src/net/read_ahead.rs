//! The datagrams of a pool's next clients, read before any of them is served.
//!
//! The kernel's code and the client's do not fit the processor's caches together, so each runs for
//! many clients in a row.

use std::collections::VecDeque;
use std::ops::Range;
use worldkeep_transport::datagram::DATAGRAM_BYTES_MAX;

const BYTES: usize = 32 << 10;

#[derive(Default)]
pub(super) struct ReadAhead {
    bytes: Vec<u8>,
    /// Each with its slot, in the order in which those are served.
    datagrams: VecDeque<(usize, Range<usize>)>,
}

impl ReadAhead {
    /// Calls `receive` until that gives no length, or there is no room.
    #[inline]
    pub fn fill(&mut self, slot: usize, mut receive: impl FnMut(&mut [u8]) -> Option<usize>) {
        self.bytes.resize(BYTES, 0);
        let mut start = self.datagrams.back().map_or(0, |(_, range)| range.end);
        while let Some(room) = self.bytes.get_mut(start..start + DATAGRAM_BYTES_MAX)
            && let Some(length @ 1..) = receive(room)
        {
            self.datagrams.push_back((slot, start..start + length));
            start += length;
        }
    }

    #[inline]
    pub fn take(&mut self, slot: usize) -> Option<&mut [u8]> {
        let (_, range) = self.datagrams.pop_front_if(|(whose, _)| *whose == slot)?;
        Some(&mut self.bytes[range])
    }

    /// What was left is as good as lost on the way.
    pub fn clear(&mut self) {
        self.datagrams.clear();
    }
}
