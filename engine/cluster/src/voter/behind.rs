//! A running standby needs entries that the primary has pruned, and takes its checkpoint instead.
//!
//! That replaces the whole log, so the primary's remembered commits must first show that it has this voter's
//! commits. It names the recent ones with each heartbeat, and is asked for all if those are too few.

use super::Voter;
use super::remembered_commits::RememberedCommits;
use crate::context::Context;
use crate::wire::{Manifest, Message};
use crate::{Peer, VoterId};

impl Voter {
    pub(super) fn fall_behind(
        &mut self,
        cx: &mut Context,
        primary: VoterId,
        checkpoint: Manifest,
        recent: &RememberedCommits,
    ) {
        if recent.first().term <= self.store.committed().term {
            return self.take_checkpoint(cx, primary, checkpoint, recent);
        }
        // A long answer must not be asked for again while it is on its way.
        let awaited_at = (self.remembered_commits_asked_at).map(|asked_at| {
            (cx.peers.arriving_at(primary)).map_or(asked_at, |at| at.max(asked_at))
        });
        if self.checkpoints.would_receive(cx, primary)
            && !cx.is_recent(awaited_at, cx.tuning.election_timeout)
        {
            self.remembered_commits_asked_at = Some(cx.now);
            cx.send(primary, Message::AskRememberedCommits);
        }
    }

    pub(super) fn tell_remembered_commits(&self, cx: &mut Context, to: Peer) {
        if let Some(checkpoint) = self.checkpoints.manifest(cx) {
            cx.send(
                to,
                Message::RememberedCommits(checkpoint, self.store.remembered_commits().clone()),
            );
        }
    }

    pub(super) fn hear_remembered_commits(
        &mut self,
        cx: &mut Context,
        from: VoterId,
        checkpoint: Manifest,
        all: &RememberedCommits,
    ) {
        if self.remembered_commits_asked_at.take().is_some()
            && !self.store.log.covers(checkpoint.position.0)
        {
            self.take_checkpoint(cx, from, checkpoint, all);
        }
    }

    fn take_checkpoint(
        &mut self,
        cx: &mut Context,
        from: VoterId,
        checkpoint: Manifest,
        remembered_commits: &RememberedCommits,
    ) {
        if (self
            .checkpoints
            .receive(cx, &self.store, from, checkpoint, remembered_commits))
        .is_err()
        {
            self.leave_other_history(cx, from);
        }
    }
}
