//! A running standby needs entries that the primary has pruned, and takes its checkpoint instead.
//!
//! That replaces the whole log, so the primary's landmarks must first show that it has this voter's
//! commits. It names the recent ones with each heartbeat, and is asked for all if those are too few.

use super::Voter;
use super::landmarks::Landmarks;
use crate::context::Context;
use crate::wire::{Manifest, Message};
use crate::{Peer, VoterId};

impl Voter {
    pub(super) fn fall_behind(
        &mut self,
        cx: &mut Context,
        primary: VoterId,
        checkpoint: Manifest,
        recent: &Landmarks,
    ) {
        if recent.first().term <= self.store.committed().term {
            return self.take_checkpoint(cx, primary, checkpoint, recent);
        }
        // A long answer must not be asked for again while it is on its way.
        let awaited_at = (self.landmarks_asked_at).map(|asked_at| {
            (cx.peers.arriving_at(primary)).map_or(asked_at, |at| at.max(asked_at))
        });
        if self.checkpoints.would_receive(cx, primary)
            && !cx.is_recent(awaited_at, cx.tuning.election_timeout)
        {
            self.landmarks_asked_at = Some(cx.now);
            cx.send(primary, Message::AskLandmarks);
        }
    }

    pub(super) fn tell_landmarks(&self, cx: &mut Context, to: Peer) {
        if let Some(checkpoint) = self.checkpoints.manifest(cx) {
            cx.send(
                to,
                Message::Landmarks(checkpoint, self.store.landmarks().clone()),
            );
        }
    }

    pub(super) fn hear_landmarks(
        &mut self,
        cx: &mut Context,
        from: VoterId,
        checkpoint: Manifest,
        all: &Landmarks,
    ) {
        if self.landmarks_asked_at.take().is_some() && !self.store.log.covers(checkpoint.position.0)
        {
            self.take_checkpoint(cx, from, checkpoint, all);
        }
    }

    fn take_checkpoint(
        &mut self,
        cx: &mut Context,
        from: VoterId,
        checkpoint: Manifest,
        landmarks: &Landmarks,
    ) {
        if (self
            .checkpoints
            .receive(cx, &self.store, from, checkpoint, landmarks))
        .is_err()
        {
            self.leave_other_history(cx, from);
        }
    }
}
