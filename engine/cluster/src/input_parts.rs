//! Large inputs cross a link in parts, so that calls, reports and pings can pass between them.
//!
//! Each hop puts them together again, and says so if some are missing. What a peer has been sent is
//! not sent again after a change of route, since routes can change more often than a whole crosses.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use worldkeep_schema::Moment;

use crate::context::Context;
use crate::wire::{InputPart, Message, Payload};
use crate::{MESSAGE_BYTES_MAX, Peer};

#[derive(Default)]
pub(crate) struct OutgoingParts {
    wholes: VecDeque<Whole>,
    /// Those that had begun when they were dropped. One goes on only if its session repeats it.
    interrupted: Vec<Whole>,
}

struct Whole {
    bytes: Bytes,
    name: u64,
    /// How much of it each peer has been sent.
    sent: BTreeMap<Peer, usize>,
    sent_at: Option<Moment>,
}

#[derive(Default)]
pub(crate) struct IncomingParts {
    /// By sender and name.
    unfinished: BTreeMap<(Peer, u64), Unfinished>,
}

#[derive(Default)]
struct Unfinished {
    bytes: Vec<u8>,
    grew_at: Moment,
}

impl OutgoingParts {
    pub fn is_empty(&self) -> bool {
        self.wholes.is_empty()
    }

    /// A repeat of what has yet to leave is dropped.
    pub fn push(&mut self, cx: &mut Context, bytes: Bytes) {
        if let Some(at) = self.interrupted.iter().position(|it| it.bytes == bytes) {
            self.wholes.push_back(self.interrupted.swap_remove(at));
        } else if self.wholes.iter().all(|it| it.bytes != bytes) {
            self.wholes.push_back(Whole {
                bytes,
                name: cx.rng.u64(..),
                sent: BTreeMap::new(),
                sent_at: None,
            });
        }
    }

    pub fn interrupt(&mut self) {
        let begun = self.wholes.drain(..).filter(|it| it.sent_at.is_some());
        self.interrupted.extend(begun);
    }

    pub fn take(&mut self, cx: &Context, to: Peer, bytes_max: usize) -> Option<(InputPart, Bytes)> {
        let whole = self.wholes.front_mut()?;
        let sent = whole.sent.entry(to).or_default();
        let end = whole.bytes.len().min(*sent + bytes_max);
        let data = whole.bytes.slice(*sent..end);
        let part = InputPart {
            name: whole.name,
            offset: std::mem::replace(sent, end) as u64,
            is_last: end == whole.bytes.len(),
        };
        whole.sent_at = Some(cx.now);
        self.wholes.pop_front_if(|_| part.is_last);
        Some((part, data))
    }

    /// The peer lacks what follows `offset`.
    pub fn go_back(&mut self, peer: Peer, name: u64, offset: u64) {
        let mut all = self.wholes.iter_mut().chain(&mut self.interrupted);
        let whole = all.find(|it| it.name == name);
        if let Some(sent) = whole.and_then(|it| it.sent.get_mut(&peer)) {
            *sent = offset.min(*sent as u64) as usize;
        }
    }

    pub fn expire(&mut self, cx: &Context) {
        (self.interrupted).retain(|it| cx.is_recent(it.sent_at, cx.tuning.lag_max));
    }
}

pub(crate) fn send(cx: &mut Context, to: Peer, (part, data): (InputPart, Bytes)) {
    cx.send_with(to, Message::Part(part), Payload::Joined(&[data]));
}

impl IncomingParts {
    /// Returns the whole, if this completes it.
    pub fn add(
        &mut self,
        cx: &mut Context,
        from: Peer,
        part: InputPart,
        data: &[u8],
    ) -> Option<Bytes> {
        let name = part.name;
        let unfinished = self.unfinished.entry((from, name)).or_default();
        let offset = unfinished.bytes.len() as u64;
        let Some(known) = offset.checked_sub(part.offset) else {
            cx.send(from, Message::PartsMissing { name, offset });
            return None;
        };
        // A sender that has gone back may cut its parts elsewhere.
        let new = data.get(known as usize..)?;
        if unfinished.bytes.len() + new.len() > MESSAGE_BYTES_MAX {
            return None;
        }
        unfinished.bytes.extend_from_slice(new);
        unfinished.grew_at = cx.now;
        let finished = (part.is_last).then(|| self.unfinished.remove(&(from, name)))??;
        Some(finished.bytes.into())
    }

    pub fn expire(&mut self, cx: &Context) {
        (self.unfinished).retain(|_, it| cx.is_recent(Some(it.grew_at), cx.tuning.lag_max));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Config, VoterId};

    const PEER: Peer = Peer::Voter(VoterId(1));

    #[test]
    fn an_interrupted_whole_goes_on_only_when_it_is_repeated() {
        let mut cx = Context::new(&Config::new(0, Vec::new()));
        let (mut outgoing, mut incoming) = (OutgoingParts::default(), IncomingParts::default());
        let whole = Bytes::from_static(b"abcdefg");
        outgoing.push(&mut cx, whole.clone());
        let (first, data) = outgoing.take(&cx, PEER, 3).unwrap();
        assert_eq!(incoming.add(&mut cx, PEER, first, &data), None);
        outgoing.interrupt();
        assert!(outgoing.take(&cx, PEER, 3).is_none());
        outgoing.push(&mut cx, whole.clone());
        assert_eq!(outgoing.take(&cx, VoterId(2).into(), 2).unwrap().1, "ab");
        assert_eq!(outgoing.take(&cx, PEER, 2).unwrap().1, "de");
        outgoing.go_back(PEER, first.name, 1);
        let (last, data) = outgoing.take(&cx, PEER, 9).unwrap();
        assert_eq!(incoming.add(&mut cx, PEER, last, &data), Some(whole));
    }

    #[test]
    fn parts_that_are_lost_or_repeated_never_make_another_whole() {
        let mut cx = Context::new(&Config::new(0, Vec::new()));
        let wholes = [b"abcde", b"vwxyz"].map(|whole| Bytes::from_static(whole));
        let mut outgoing = OutgoingParts::default();
        for at in [0, 1, 0] {
            outgoing.push(&mut cx, wholes[at].clone());
        }
        let parts = Vec::from_iter(std::iter::from_fn(|| outgoing.take(&cx, PEER, 2)));
        assert_eq!(parts.len(), 6);
        for (order, expected) in [
            (&[0, 1, 2, 3, 4, 5][..], &wholes[..]),
            (&[0, 1, 1, 2, 2], &wholes[..1]),
            (&[0, 2, 3, 4, 5], &wholes[1..]),
            (&[0, 4, 5], &[]),
        ] {
            let mut incoming = IncomingParts::default();
            let add = |at: &usize| incoming.add(&mut cx, PEER, parts[*at].0, &parts[*at].1);
            assert_eq!(Vec::from_iter(order.iter().filter_map(add)), expected);
        }
    }
}
