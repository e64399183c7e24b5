//! The other side of the restart rule's third step: sends this log to a voter that copies it.

use worldkeep_log::Position;

use super::checkpoints::Checkpoints;
use super::store::Store;
use crate::VoterId;
use crate::context::Context;
use crate::log::{Read, weight};
use crate::wire::{Copied, Message, Payload, Place, Supply};

/// One request, which is answered with up to a window of entries, in several messages.
pub(super) struct CopyRequest {
    nonce: u64,
    after: Position,
    /// No further entry follows the first once this is used up.
    bytes_left: usize,
}

impl CopyRequest {
    pub fn new(cx: &Context, nonce: u64, after: Position, wants_window: bool) -> Self {
        Self {
            nonce,
            after,
            bytes_left: if wants_window {
                cx.tuning.window_bytes
            } else {
                0
            },
        }
    }

    /// Returns false if it must be called again, when the disk has answered.
    pub fn answer(
        &mut self,
        cx: &mut Context,
        store: &Store,
        checkpoints: &Checkpoints,
        to: VoterId,
    ) -> bool {
        let (log, end) = (&store.log, store.log.end());
        loop {
            let (after, mut entries) = (self.after, Vec::new());
            let supply = match (log.last_possible_match(after), checkpoints.manifest(cx)) {
                (None, Some(manifest)) => Supply::Checkpoint(manifest, store.landmarks().clone()),
                (Some(hint), _) if hint != after => Supply::Mismatch(Place(hint)),
                _ if after.index >= end.index => Supply::Entries,
                _ => {
                    let bytes_max = self.bytes_left.min(2 * cx.tuning.entry_bytes_max);
                    match log.read(after.index + 1, end.index, bytes_max) {
                        Read::Entries(found) => entries = found,
                        Read::Later => return false,
                        Read::Pruned => {}
                    }
                    Supply::Entries
                }
            };
            self.bytes_left = self
                .bytes_left
                .saturating_sub(entries.iter().map(weight).sum());
            let next = (entries.last().map(|last| last.position))
                .filter(|last| *last != end && self.bytes_left > 0);
            let copied = Copied {
                nonce: self.nonce,
                after: Place(after),
                term: store.term(),
                end: Place(end),
                supply,
                is_last: next.is_none(),
            };
            cx.send_with(to, Message::Copied(copied), Payload::Entries(&entries));
            let Some(next) = next else { return true };
            self.after = next;
        }
    }
}
