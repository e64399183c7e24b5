//! Large inputs cross a link in parts, so that calls, reports and pings can pass between them.
//!
//! Each hop puts them together again. If a part is lost, so is the whole, and its session repeats it.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use worldkeep_schema::Moment;

use crate::context::Context;
use crate::wire::{Message, Part, Payload};
use crate::{MESSAGE_BYTES_MAX, Peer};

#[derive(Default)]
pub(crate) struct Outgoing {
    wholes: VecDeque<Bytes>,
    /// The name of the first, and how much of it has been taken.
    name: u64,
    offset: usize,
}

#[derive(Default)]
pub(crate) struct Incoming {
    by_sender: BTreeMap<Peer, Unfinished>,
}

struct Unfinished {
    name: u64,
    bytes: Vec<u8>,
    grew_at: Moment,
}

impl Outgoing {
    pub fn is_empty(&self) -> bool {
        self.wholes.is_empty()
    }

    /// A repeat of what has yet to leave is dropped.
    pub fn push(&mut self, whole: Bytes) {
        if !self.wholes.contains(&whole) {
            self.wholes.push_back(whole);
        }
    }

    pub fn take(&mut self, cx: &mut Context, bytes_max: usize) -> Option<(Part, Bytes)> {
        let whole = self.wholes.front()?;
        if self.offset == 0 {
            self.name = cx.rng.u64(..);
        }
        let data = whole.slice(self.offset..whole.len().min(self.offset + bytes_max));
        let part = Part {
            name: self.name,
            offset: self.offset as u64,
            is_last: self.offset + data.len() == whole.len(),
        };
        self.offset += data.len();
        if part.is_last {
            self.wholes.pop_front();
            self.offset = 0;
        }
        Some((part, data))
    }
}

pub(crate) fn send(cx: &mut Context, to: Peer, (part, data): (Part, Bytes)) {
    cx.send_with(to, Message::Part(part), Payload::Joined(&[data]));
}

impl Incoming {
    /// Returns the whole, if this completes it.
    pub fn add(&mut self, cx: &Context, from: Peer, part: Part, data: &[u8]) -> Option<Bytes> {
        if part.offset == 0 {
            let unfinished = Unfinished {
                name: part.name,
                bytes: Vec::new(),
                grew_at: cx.now,
            };
            self.by_sender.insert(from, unfinished);
        }
        let unfinished = self.by_sender.get_mut(&from).filter(|it| {
            (it.name, it.bytes.len() as u64) == (part.name, part.offset)
                && it.bytes.len() + data.len() <= MESSAGE_BYTES_MAX
        })?;
        unfinished.bytes.extend_from_slice(data);
        unfinished.grew_at = cx.now;
        let finished = part.is_last.then(|| self.by_sender.remove(&from))??;
        Some(finished.bytes.into())
    }

    pub fn expire(&mut self, cx: &Context) {
        (self.by_sender).retain(|_, it| cx.is_recent(Some(it.grew_at), cx.tuning.lag_max));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Config, VoterId};

    #[test]
    fn parts_that_are_lost_or_repeated_never_make_another_whole() {
        let mut cx = Context::new(&Config::new(0, Vec::new()));
        let wholes = [b"abcde", b"vwxyz"].map(|whole| Bytes::from_static(whole));
        let mut outgoing = Outgoing::default();
        for at in [0, 1, 0] {
            outgoing.push(wholes[at].clone());
        }
        let parts = Vec::from_iter(std::iter::from_fn(|| outgoing.take(&mut cx, 2)));
        assert_eq!(parts.len(), 6);
        for (order, expected) in [
            (&[0, 1, 2, 3, 4, 5][..], &wholes[..]),
            (&[0, 1, 1, 2, 2], &wholes[..1]),
            (&[0, 2, 3, 4, 5], &wholes[1..]),
            (&[0, 4, 5], &[]),
        ] {
            let mut incoming = Incoming::default();
            let add =
                |at: &usize| incoming.add(&cx, VoterId(1).into(), parts[*at].0, &parts[*at].1);
            assert_eq!(Vec::from_iter(order.iter().filter_map(add)), expected);
        }
    }
}
