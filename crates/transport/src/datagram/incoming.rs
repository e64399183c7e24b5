//! Puts pieces together, and hands over each message once all before it have come.

use crate::datagram::packet::GAPS_MAX;
use crate::datagram::policy::Policy;
use std::ops::Range;
use worldkeep_schema::{DecodeError, Reader};

/// Further pieces that touch no other are dropped, and so sent again.
const ISLANDS_MAX: usize = 16;
/// Of a message's length.
const LENGTH_BYTES_MAX: usize = 10;

/// What no honest peer does. The connection must end.
#[derive(Clone, Debug, Eq, PartialEq, thiserror::Error)]
pub enum Violation {
    #[error("a packet or a piece is malformed: {0}")]
    Malformed(#[from] DecodeError),
    #[error("a piece on the WebSocket leaves a gap")]
    Gap,
    #[error("a message that came in parts is too large")]
    TooLarge,
    #[error("bytes were acknowledged that were never sent")]
    FalseAck,
}

#[derive(Default)]
pub(crate) struct Incoming {
    /// Every byte before this has come.
    position: u64,
    /// Only while a message is unfinished or a piece is early.
    waiting: Option<Box<Waiting>>,
}

#[derive(Default)]
struct Waiting {
    /// The start of a message, up to `position`.
    unfinished: Vec<u8>,
    /// From `position` on, with zeros in the gaps.
    early: Vec<u8>,
    /// Which parts of `early` have come, in order and apart.
    islands: Vec<Range<usize>>,
}

impl Incoming {
    pub fn position(&self) -> u64 {
        self.position
    }

    pub fn islands(&self) -> usize {
        self.waiting
            .as_ref()
            .map_or(0, |waiting| waiting.islands.len())
    }

    #[inline]
    pub fn held_bytes(&self) -> usize {
        let held = |it: &Waiting| it.unfinished.capacity() + it.early.capacity();
        self.waiting.as_deref().map_or(0, held)
    }

    pub fn gaps(&self) -> [(u16, u16); GAPS_MAX] {
        let (mut gaps, mut start) = ([(0, 0); GAPS_MAX], 0);
        let islands = self.waiting.iter().flat_map(|waiting| &waiting.islands);
        for (gap, island) in gaps.iter_mut().zip(islands) {
            (*gap, start) = ((start, island.start as u16), island.end as u16);
        }
        gaps
    }

    #[inline]
    pub fn take(
        &mut self,
        (position, bytes): (u64, &[u8]),
        policy: &Policy,
        deliver: &mut impl FnMut(&[u8]),
    ) -> Result<(), Violation> {
        let Some(known) = self.position.checked_sub(position) else {
            let distance = position - self.position;
            if !bytes.is_empty()
                && distance.saturating_add(bytes.len() as u64) <= policy.window_bytes
            {
                self.waiting
                    .get_or_insert_default()
                    .keep(distance as usize, bytes);
            }
            return Ok(());
        };
        let Some(new @ [_, ..]) = usize::try_from(known)
            .ok()
            .and_then(|known| bytes.get(known..))
        else {
            return Ok(());
        };
        self.position += new.len() as u64;
        let mut waiting = match self.waiting.take() {
            Some(waiting) => waiting,
            None => {
                let rest = deliver_whole(new, policy, deliver)?;
                self.waiting = (!rest.is_empty()).then(|| {
                    Box::new(Waiting {
                        unfinished: rest.to_vec(),
                        ..Waiting::default()
                    })
                });
                return Ok(());
            }
        };
        let mut joined = std::mem::take(&mut waiting.unfinished);
        joined.extend_from_slice(new);
        self.position += waiting.advance(new.len(), &mut joined) as u64;
        waiting.unfinished = deliver_whole(&joined, policy, deliver)?.to_vec();
        self.waiting =
            Some(waiting).filter(|left| !left.unfinished.is_empty() || !left.islands.is_empty());
        Ok(())
    }
}

impl Waiting {
    fn keep(&mut self, start: usize, bytes: &[u8]) {
        let end = start + bytes.len();
        let first = self.islands.partition_point(|island| island.end < start);
        let after = self.islands.partition_point(|island| island.start <= end);
        if first == after && self.islands.len() == ISLANDS_MAX {
            return;
        }
        let touched = self.islands[first..after].iter();
        let joined = touched.fold(start..end, |all, island| {
            all.start.min(island.start)..all.end.max(island.end)
        });
        self.islands.splice(first..after, [joined]);
        self.early.resize(self.early.len().max(end), 0);
        self.early[start..end].copy_from_slice(bytes);
    }

    /// The next `count` bytes have come. Appends the early ones that now follow without a gap, and
    /// returns how many they are.
    fn advance(&mut self, count: usize, out: &mut Vec<u8>) -> usize {
        let reached = self
            .islands
            .iter()
            .take_while(|island| island.start <= count);
        let end = reached.last().map_or(count, |island| island.end.max(count));
        if end > count {
            out.extend_from_slice(&self.early[count..end]);
        }
        self.early.drain(..end.min(self.early.len()));
        self.islands.retain(|island| island.end > end);
        for island in &mut self.islands {
            *island = island.start - end..island.end - end;
        }
        end - count
    }
}

/// Returns the start of a message that is not whole.
#[inline]
fn deliver_whole<'a>(
    mut bytes: &'a [u8],
    policy: &Policy,
    deliver: &mut impl FnMut(&[u8]),
) -> Result<&'a [u8], Violation> {
    while !bytes.is_empty() {
        let mut reader = Reader::new(bytes);
        match reader.bytes() {
            Ok(message) => deliver(message),
            // Only datagrams part a message, and they carry no large ones.
            Err(DecodeError::Truncated)
                if bytes.len() < policy.message_bytes_max + LENGTH_BYTES_MAX =>
            {
                break;
            }
            Err(DecodeError::Truncated) => return Err(Violation::TooLarge),
            Err(error) => return Err(error.into()),
        }
        bytes = reader.rest();
    }
    Ok(bytes)
}
