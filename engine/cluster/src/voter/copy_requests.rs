//! The other side of the restart rule's third step: sends this log to a voter that copies it, or
//! its commits to the spare.

use worldkeep_log::Position;
use worldkeep_schema::Moment;

use super::checkpoints::Checkpoints;
use super::store::VoterStore;
use crate::VoterId;
use crate::context::Context;
use crate::log::{LogRead, weight};
use crate::wire::{Copied, Message, Payload, Supply, Wanted};
use crate::wire_position::WirePosition;

/// One request, which is answered with up to a window of entries, in several messages.
pub(super) struct CopyRequest {
    nonce: u64,
    after: Position,
    /// No further entry follows the first once this is used up.
    bytes_left: usize,
    /// For the spare: when it is told that nothing has committed.
    awaits_commit_until: Option<Moment>,
}

impl CopyRequest {
    pub fn new(cx: &Context, wanted: Wanted) -> Self {
        Self {
            nonce: wanted.nonce,
            after: wanted.after.0,
            bytes_left: usize::from(wanted.wants_window) * cx.tuning.window_bytes,
            awaits_commit_until: None,
        }
    }

    pub fn for_commits(cx: &Context, wanted: Wanted) -> Self {
        Self {
            awaits_commit_until: Some(cx.now + cx.tuning.heartbeat),
            ..Self::new(cx, wanted)
        }
    }

    /// Returns false if it must be called again. `commit` is known only on a working primary.
    pub fn answer(
        &mut self,
        cx: &mut Context,
        store: &VoterStore,
        checkpoints: &Checkpoints,
        commit: Option<Position>,
        to: VoterId,
    ) -> bool {
        let log = &store.log;
        let end = match (self.awaits_commit_until, commit) {
            (None, _) => log.end(),
            (Some(_), Some(commit)) => commit,
            (Some(_), None) => return true,
        };
        loop {
            let (after, mut entries) = (self.after, Vec::new());
            let supply = match (log.last_possible_match(after), checkpoints.manifest(cx)) {
                (None, Some(manifest)) => {
                    Supply::Checkpoint(manifest, store.remembered_commits().clone())
                }
                (Some(hint), _) if hint != after => Supply::Mismatch(WirePosition(hint)),
                // The spare takes an answer without entries as proof that the logs match.
                (None, None) if self.awaits_commit_until.is_some() => return true,
                _ if after.index >= end.index => match self.awaits_commit_until {
                    Some(until) if !cx.is_due(until) => return false,
                    _ => Supply::Entries,
                },
                _ => {
                    let bytes_max = self.bytes_left.min(2 * cx.tuning.entry_bytes_max);
                    match log.read(after.index + 1, end.index, bytes_max) {
                        LogRead::Entries(found) => entries = found,
                        LogRead::Later => return false,
                        LogRead::Pruned => {}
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
                after: WirePosition(after),
                term: store.term(),
                end: WirePosition(end),
                supply,
                is_last: next.is_none(),
            };
            cx.send_with(to, Message::Copied(copied), Payload::Entries(&entries));
            let Some(next) = next else { return true };
            self.after = next;
        }
    }
}
