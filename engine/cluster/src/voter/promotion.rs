//! Makes a new world of a copy's log, and stops the world that it came from.
//!
//! A copy cannot tell a dead region from a cut link, so only an operator can order this. The
//! promotion is one write of that copy's metadata, which gives its log and checkpoints a new world
//! and a new roster. From then on it tells every node of the earlier world that it hears.
//!
//! A copy that hears of it, and has no more of the log, joins the new world in the same way. If it
//! has a seat there, it follows the restart rule like any voter. Every other node passes the word on
//! and stops, and its disk takes no part again.

use std::time::Duration;

use worldkeep_log::Position;
use worldkeep_schema::{Moment, WorldId};

use super::chunks::Loader;
use super::commands::Awaited;
use super::metadata::{Ban, Lineage};
use super::{Phase, Voter};
use crate::context::Context;
use crate::roster::Predecessor;
use crate::wire::{Message, Succession};
use crate::wire_position::WirePosition;
use crate::{CommandError, Fatal, Member, Peer, VOTERS, VoterId};

/// How long a node that has been succeeded tells others so, before its process ends.
const FAREWELL: Duration = Duration::from_secs(2);

impl Succession {
    fn of(lineage: &Lineage, has_begun: Option<bool>) -> Message {
        Message::Succession(Succession {
            world: lineage.world,
            roster: lineage.roster.clone(),
            has_begun,
        })
    }
}

impl Voter {
    pub(super) fn promote(
        &mut self,
        cx: &mut Context,
        world: WorldId,
        voters: &[VoterId],
        end: Position,
    ) -> Result<Awaited, CommandError> {
        if !self.is_copy() || self.store.ban().is_some() {
            return Err(CommandError::NotCopy);
        }
        let earlier = self.store.lineage().filter(|_| end.index > 0);
        let earlier = earlier.ok_or(CommandError::NoWorld)?;
        let copies = self
            .membership
            .contacts
            .copies()
            .filter(|it| voters.contains(&it.id));
        let members = Vec::from_iter(copies.cloned());
        if members.len() != voters.len()
            || ![1, VOTERS].contains(&voters.len())
            || !voters.contains(&self.store.id())
        {
            return Err(CommandError::NotPromotable);
        }
        // A run that has just begun has not listened for long enough.
        let is_young = !self.membership.hearing.has_listened(cx)
            || !self
                .membership
                .hearing
                .has_run_for(cx, cx.tuning.silent_after());
        if is_young || !self.can_change_worlds(cx) {
            return Err(CommandError::Busy);
        }
        let may_vote = self
            .membership
            .contacts
            .members()
            .iter()
            .chain(self.membership.contacts.spares());
        if let Some(heard) = may_vote
            .map(|it| it.id)
            .find(|id| !self.membership.hearing.is_silent(cx, *id))
        {
            return Err(CommandError::StillAlive(heard));
        }
        self.compare_copies(cx, voters)?;
        if self.store.log.end() != end || self.gate.applied() != end.index {
            return Err(CommandError::OtherEnd);
        }
        let predecessor = Predecessor {
            world: earlier.world,
            end: WirePosition(end),
        };
        let roster = earlier.roster.succeeded_by(&members, predecessor);
        tracing::warn!(%world, after = end.index, "an operator has promoted this copy");
        // The consent covers whatever this disk may have lost.
        self.join_successor(cx, Lineage { world, roster }, Position::default());
        Ok(Awaited::Synced(self.store.ticket()))
    }

    /// A copy that was down when the voters' disks were put back cannot know that its history was erased.
    fn compare_copies(&self, cx: &Context, voters: &[VoterId]) -> Result<(), CommandError> {
        let Phase::Spare(spare) = &self.phase else {
            return Err(CommandError::NotCopy);
        };
        for Member { id, .. } in self
            .membership
            .contacts
            .copies()
            .filter(|it| it.id != self.store.id())
        {
            match spare
                .contradicts
                .get(id)
                .filter(|_| !self.membership.hearing.is_silent(cx, *id))
            {
                Some(true) => return Err(CommandError::CopiesDiffer(self.store.id(), *id)),
                None if voters.contains(id) => return Err(CommandError::Unanswered(*id)),
                _ => {}
            }
        }
        Ok(())
    }

    /// It must load its checkpoint again, if it has one, so no other may be about to replace that.
    fn can_change_worlds(&self, cx: &Context) -> bool {
        let checkpoints = &self.checkpoints;
        checkpoints.position().is_some() == checkpoints.manifest(cx).is_some()
            && !(checkpoints.is_receiving() || checkpoints.is_finishing())
    }

    fn join_successor(&mut self, cx: &mut Context, successor: Lineage, lost_through: Position) {
        self.gate.stop_serving(cx);
        // Ahead of the new world, since a power cut may keep only the first of the two.
        self.store.set_lost_through(cx, lost_through);
        self.store.learn(cx, successor.clone());
        self.membership.contacts.follow_promotion(&successor.roster);
        self.begin_afresh(cx);
        self.membership.leave_world();
        self.queries.forget_waiting();
        (self.route, self.clocks, self.profiles, self.copy_requests) = Default::default();
        // Its clients must start afresh, as they do when committed state loads another world.
        self.checkpoints.abandon(cx);
        let checkpoint = self.checkpoints.manifest(cx);
        self.loader = checkpoint.map(|it| Loader::begin(cx, &mut self.gate, it));
        self.keep_links(cx);
        self.queries.ask_now(cx);
    }

    pub fn hear_of_successor(&mut self, cx: &mut Context, succession: Succession) {
        let Succession {
            world,
            roster,
            has_begun,
        } = succession;
        let Some(own) = cx.world.and_then(|own| roster.predecessor(own)) else {
            return;
        };
        if matches!(self.store.ban(), Some(Ban::Succeeded(_))) {
            return;
        }
        let (id, end) = (self.store.id(), own.end.0);
        let may_join = self.store.is_of_copy()
            && self.store.ban().is_none()
            && (self.is_copy() || roster.seat(id).is_some())
            && self.store.log.end() <= end;
        let successor = Lineage { world, roster };
        if !may_join {
            tracing::error!("{}", succeeded(&successor, own));
            self.ban(cx, Ban::Succeeded(Box::new(successor)));
            self.banned_at = None;
        } else if let Some(has_begun) = has_begun
            && self.can_change_worlds(cx)
        {
            tracing::warn!(%world, "another copy was promoted, and this one joins its world");
            // This may be an old disk of one of that world's voters. And the voters must not go on
            // from less than the operator agreed to, should the promoted copy's disk be lost.
            let lost_through = if has_begun { Position::UNKNOWN } else { end };
            self.join_successor(cx, successor, lost_through);
        }
    }

    /// Tells a node that is or may be of an earlier world that this one has taken its place.
    pub(super) fn tell_of_succession(&self, cx: &mut Context, to: impl Into<Peer>) {
        if let Some(lineage) = self.store.lineage()
            && let Some(last) = lineage.roster.predecessors().last()
            && self.store.is_lineage_synced()
        {
            let has_begun = self.store.log.end().max(self.store.committed()) > last.end.0
                || self.store.lost_through() > last.end.0;
            cx.send(to, Succession::of(lineage, Some(has_begun)));
        }
    }

    /// On a node that has been succeeded.
    pub(super) fn pass_on_succession(&self, cx: &mut Context, to: impl Into<Peer>) {
        if let Some(Ban::Succeeded(successor)) = self.store.ban() {
            cx.send(to, Succession::of(successor, None));
        }
    }

    /// The other voters may have no link to the new world, and would go on without this one.
    pub(super) fn make_way(&mut self, cx: &mut Context, successor: &Lineage, since: Moment) {
        if self.queries.is_round_due(cx, cx.tuning.heartbeat) {
            let id = self.store.id();
            (self.membership.contacts).update(cx, self.store.roster(), |other| other != id);
            (self.membership.contacts.others(id))
                .for_each(|other| self.pass_on_succession(cx, other));
        }
        if cx.is_due(since + FAREWELL)
            && let Some(own) = cx.world.and_then(|own| successor.roster.predecessor(own))
        {
            cx.stop(succeeded(successor, own));
        }
    }
}

fn succeeded(successor: &Lineage, own: Predecessor) -> Fatal {
    Fatal::Succeeded {
        world: successor.world,
        after: own.end.0.index,
    }
}
