//! Makes this log a copy of another voter's, starting from its checkpoint if need be.

use std::time::Duration;

use worldkeep_log::{Entry, Position};

use super::checkpoints::Checkpoints;
use super::store::VoterStore;
use crate::VoterId;
use crate::context::Context;
use crate::transfer::Transfer;
use crate::wire::{Copied, Supply, Wanted};
use crate::wire_position::WirePosition;

pub(super) struct Copier {
    transfer: Transfer,
    /// How often the source had been given up before.
    source_failures: u32,
    /// A position in this log that the source is thought to hold.
    after: Position,
    awaits_checkpoint: bool,
    /// Whether the last request was answered in full. One that is repeated asks for little, or its
    /// answers would pile up on a slow link.
    is_answered: bool,
}

/// Whether the log that this is a part of lacks a commit of this disk's.
pub(super) fn would_erase(store: &VoterStore, supply: &Supply, entries: &[Entry]) -> bool {
    let contradicts = |theirs| store.is_contradicted_by(theirs);
    match supply {
        Supply::Checkpoint(_, remembered_commits) => {
            remembered_commits.positions().any(contradicts)
        }
        _ => entries.iter().any(|entry| contradicts(entry.position)),
    }
}

impl Copier {
    pub fn new(cx: &Context, store: &VoterStore, source: VoterId) -> Self {
        Self {
            transfer: Transfer::new(cx, source),
            source_failures: cx.source_failures.count(source),
            after: store.log.end(),
            awaits_checkpoint: false,
            is_answered: true,
        }
    }

    pub fn source(&self) -> VoterId {
        self.transfer.source()
    }

    pub fn after(&self) -> Position {
        self.after
    }

    /// Does not blame the source for the time until now.
    pub fn pause(&mut self, cx: &Context) {
        self.transfer.progressed(cx);
    }

    /// Whether this disk can take more.
    pub fn has_room(
        &mut self,
        cx: &Context,
        store: &VoterStore,
        checkpoints: &Checkpoints,
    ) -> bool {
        // A checkpoint takes another lane of the disk, and without the mark it would look like the remains of a lost log.
        if checkpoints.is_receiving()
            || store.log.is_congested(&cx.tuning)
            || !store.is_mark_synced()
        {
            self.pause(cx);
            return false;
        }
        if std::mem::take(&mut self.awaits_checkpoint) {
            self.after = store.log.end();
        }
        true
    }

    /// Whether the source's checkpoint or its log has stalled.
    pub fn gives_up(&self, cx: &mut Context) -> bool {
        let source = self.source();
        if cx.source_failures.count(source) > self.source_failures {
            return true;
        }
        let has_stalled = (self.transfer).has_stalled(cx, Duration::ZERO, Duration::ZERO);
        if has_stalled {
            cx.source_failures.note(cx.now, source);
        }
        has_stalled
    }

    pub fn next_request(&mut self, cx: &Context, nonce: u64) -> Option<Wanted> {
        (self.is_answered || self.transfer.is_overdue(cx, Duration::ZERO)).then(|| {
            self.transfer.asked(cx);
            Wanted {
                nonce,
                after: WirePosition(self.after),
                wants_window: std::mem::take(&mut self.is_answered),
            }
        })
    }

    pub fn expects(&self, store: &VoterStore, checkpoints: &Checkpoints, copied: &Copied) -> bool {
        copied.after.0 == self.after && !checkpoints.is_receiving() && store.log.holds(self.after)
    }

    pub fn answered(&mut self, cx: &Context, is_last: bool) {
        self.transfer.progressed(cx);
        self.is_answered = is_last;
    }

    /// Returns whether the source is still of use.
    pub fn take(
        &mut self,
        cx: &mut Context,
        store: &mut VoterStore,
        checkpoints: &mut Checkpoints,
        supply: Supply,
        mut entries: Vec<Entry>,
    ) -> bool {
        let committed = checkpoints.position().unwrap_or_default();
        let after = match supply {
            Supply::Entries => {
                let Some(last) = entries.last().map(|entry| entry.position) else {
                    return false;
                };
                entries.retain(|entry| !store.log.holds(entry.position));
                if entries
                    .first()
                    .is_some_and(|first| first.position.index <= committed.index)
                {
                    return false;
                }
                store.append(cx, entries);
                last
            }
            Supply::Mismatch(hint) => store.log.last_possible_match(hint.0).unwrap_or(committed),
            Supply::Checkpoint(manifest, _) if store.log.covers(manifest.position.0) => {
                manifest.position.0.max(committed)
            }
            Supply::Checkpoint(manifest, remembered_commits) => {
                self.awaits_checkpoint = true;
                let source = self.transfer.source();
                return (checkpoints.receive(cx, store, source, manifest, &remembered_commits))
                    .is_ok();
            }
        };
        std::mem::replace(&mut self.after, after) != after
    }
}
