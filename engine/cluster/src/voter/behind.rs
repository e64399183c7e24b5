//! A running standby needs entries that the primary has pruned, and takes its checkpoint instead.
//!
//! That replaces the whole log, so the primary's landmarks must first show that it has this voter's
//! commits. It names the recent ones with each heartbeat, and is asked for all if those are too few.

use super::Voter;
use super::landmarks::Landmarks;
use crate::VoterId;
use crate::context::Context;
use crate::wire::{Copied, Manifest, Message, Supply};

impl Voter {
    pub(super) fn fall_behind(
        &mut self,
        cx: &mut Context,
        primary: VoterId,
        checkpoint: Manifest,
        recent: &Landmarks,
    ) {
        if recent.first().term <= self.store.committed().term {
            return (self.checkpoints).receive(cx, &self.store, primary, checkpoint, recent);
        }
        // Even all may be too few. Its answer to a routine query has the terms before them.
        let report = self.reports.get(&primary);
        if report.is_none_or(|it| it.committed.term < recent.first().term) {
            return;
        }
        // A long answer must not be asked for again while it is on its way.
        let awaited_at = (self.landmarks_asked_at).map(|asked_at| {
            (cx.peers.arriving_at(primary)).map_or(asked_at, |at| at.max(asked_at))
        });
        if self.checkpoints.would_receive(cx, primary)
            && !cx.is_recent(awaited_at, cx.tuning.election_timeout)
        {
            self.landmarks_asked_at = Some(cx.now);
            cx.send(primary, Message::ASK_LANDMARKS);
        }
    }

    pub(super) fn hear_landmarks(&mut self, cx: &mut Context, from: VoterId, copied: Copied) {
        let (0, Supply::Checkpoint(checkpoint, landmarks)) = (copied.nonce, copied.supply) else {
            return;
        };
        if self.landmarks_asked_at.take().is_none() || self.store.log.covers(checkpoint.position.0)
        {
            return;
        }
        if (landmarks.positions()).any(|it| self.store.is_contradicted_by(it)) {
            return self.leave_other_history(cx, from);
        }
        (self.checkpoints).receive(cx, &self.store, from, checkpoint, &landmarks);
    }
}
