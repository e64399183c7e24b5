//! Makes a new world of a copy's log, and stops the world that it came from.
//!
//! A copy cannot tell a dead region from a cut link, so only an operator can order this. The
//! promotion is one write of that copy's metadata, which gives its log and checkpoints a new world
//! and a new roster. From then on it tells every node of the earlier world that it hears.
//!
//! A copy that hears of it, and has no more of the log, joins the new world in the same way. If it
//! has a seat there, it follows the restart rule like any voter. Every other node passes the word on
//! and stops, and its disk takes no part again. Entries name no world, so one that a copy could not
//! read counts as part of its log: once it had joined, that would pass for an entry of the new world.
//!
//! A copy that did not hear of it can be promoted too. The two worlds are then [siblings](super::siblings).

use std::time::Duration;

use worldkeep_log::Position;
use worldkeep_schema::{Moment, WorldId};

use super::chunks::Loader;
use super::commands::Awaited;
use super::metadata::{Ban, Lineage};
use super::{Phase, Siblings, Voter};
use crate::context::Context;
use crate::kinship::Kinship;
use crate::roster::Predecessor;
use crate::wire::{Message, Outlook, Succession};
use crate::wire_position::WirePosition;
use crate::{CommandError, Fatal, Peer, VOTERS, VoterId};

/// How long a node that has been succeeded tells others so, before its process ends.
const FAREWELL: Duration = Duration::from_secs(2);

impl Succession {
    fn of(lineage: &Lineage, has_begun: Option<bool>, siblings: Siblings) -> Message {
        Message::Succession(Succession {
            world: lineage.world,
            roster: lineage.roster.clone(),
            has_begun,
            siblings: siblings.into(),
        })
    }
}

/// Refuses unless a copy that said this, so long ago, has listened in vain for the voters and the spare.
fn check_silence(cx: &Context, outlook: &Outlook, age: Duration) -> Result<(), CommandError> {
    let silence = cx.tuning.silent_after();
    // A run that has just begun has not listened for long enough.
    let listening = silence.max(cx.tuning.redial_max + cx.tuning.first_word_time());
    match outlook.last_heard {
        Some((voter, ago)) if ago.saturating_add(age) < silence => {
            Err(CommandError::StillAlive(voter))
        }
        _ if outlook.has_run_for.saturating_add(age) < listening => Err(CommandError::Busy),
        _ => Ok(()),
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
        if self.store.hides_its_world() {
            return Err(CommandError::Unreadable);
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
        check_silence(cx, &self.outlook(cx), Duration::ZERO)?;
        if !self.can_change_worlds(cx) {
            return Err(CommandError::Busy);
        }
        self.check_other_copies(cx, voters)?;
        // The promotion would take effect whenever there is room, perhaps after another copy's.
        if self.store.disk_low && !self.store.is_all_synced() {
            return Err(CommandError::CopyIsFull(self.store.id()));
        }
        if self.store.log.end() != end || self.gate.applied() != end.index {
            return Err(CommandError::OtherEnd);
        }
        let predecessor = Predecessor {
            world: earlier.world,
            end: WirePosition(end),
        };
        let roster = earlier.roster.succeeded_by(&members, predecessor);
        tracing::warn!(%world, after = end.index, "an operator has promoted this copy");
        self.store.give_up_unread_entries(cx);
        self.join_successor(cx, Lineage { world, roster });
        Ok(Awaited::Synced(self.store.ticket()))
    }

    /// Each that is heard must agree. Those that are to be voters must be heard, and able to join.
    fn check_other_copies(&self, cx: &Context, voters: &[VoterId]) -> Result<(), CommandError> {
        let Phase::Spare(spare) = &self.phase else {
            return Err(CommandError::NotCopy);
        };
        let copies = self.membership.contacts.copies().map(|it| it.id);
        for id in copies.filter(|id| *id != self.store.id()) {
            let is_heard = !self.membership.hearing.is_silent(cx, id);
            // A copy that was down when the voters' disks were put back cannot know that its history was erased.
            match spare.contradicts.get(&id).filter(|_| is_heard) {
                Some(true) => return Err(CommandError::CopiesDiffer(self.store.id(), id)),
                None if voters.contains(&id) => return Err(CommandError::Unanswered(id)),
                None if !is_heard => continue,
                _ => {}
            }
            let last = self.profiles.last(cx, id);
            let recent = last.filter(|(_, age)| *age < cx.tuning.missed_after());
            let (profile, age) = recent.ok_or(CommandError::RunsButUnanswered(id))?;
            if let Some(outlook) = &profile.outlook.0 {
                check_silence(cx, outlook, age)?;
                if voters.contains(&id) && outlook.unread_through.0 > self.store.log.end() {
                    return Err(CommandError::UnreadEntries(id));
                }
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

    /// What the disk has lost must be recorded first, since a power cut may keep only the first of the two.
    fn join_successor(&mut self, cx: &mut Context, successor: Lineage) {
        self.gate.stop_serving(cx);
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
            siblings,
        } = succession;
        let is_succeeded = matches!(self.store.ban(), Some(Ban::Succeeded(_)));
        let Some(own) =
            (self.store.lineage()).filter(|_| !is_succeeded && self.store.may_take(world))
        else {
            return;
        };
        let siblings = siblings.0.unwrap_or_default();
        match own.kinship(world, Some(&roster)) {
            Kinship::Later(own) => self.give_way(cx, Lineage { world, roster }, own, has_begun),
            Kinship::Same => self.learn_of_siblings(cx, &siblings),
            // An old voter passes on word of its successor for ever, even if that is long gone.
            Kinship::Sibling if has_begun.is_some() => {
                self.learn_of_siblings(cx, &siblings.seen_from(world, own.world))
            }
            Kinship::Sibling | Kinship::Earlier | Kinship::Stranger => {}
        }
    }

    /// Joins the successor if this disk may, and otherwise stops.
    fn give_way(
        &mut self,
        cx: &mut Context,
        successor: Lineage,
        own: Predecessor,
        has_begun: Option<bool>,
    ) {
        let (store, end) = (&self.store, own.end.0);
        let has_seat = successor.roster.seat(store.id()).is_some();
        // A voter of that world which has lost its log knows only what its checkpoint says.
        let is_unmarked = !store.is_of_copy() && has_seat && store.seat().is_none();
        let is_of_copy = store.is_of_copy() && (self.is_copy() || has_seat);
        // What such a voter could not read may be that world's. The others hold commits that overrule it if not.
        let unread = match store.unread_through() {
            // Its mark shows that it had joined already.
            _ if store.hides_its_world() => Position::default(),
            Position::UNKNOWN if has_seat && has_begun != Some(false) => store.stranded_end(),
            unread => unread,
        };
        let may_join = (is_of_copy || is_unmarked)
            && store.ban().is_none()
            && store.log.end().max(unread) <= end;
        if !may_join {
            tracing::error!("{}", succeeded(&successor, own));
            self.ban(cx, Ban::Succeeded(Box::new(successor)));
            self.banned_at = None;
            self.queries.ask_now(cx);
        } else if let Some(has_begun) = has_begun
            && self.can_change_worlds(cx)
        {
            tracing::warn!(world = %successor.world, "another copy was promoted, and this one joins its world");
            // This may be an old disk of one of that world's voters. And the voters must not go on
            // from less than the operator agreed to, should the promoted copy's disk be lost.
            let may_be_old = has_begun || is_unmarked || self.store.hides_its_world();
            let lost_through = if may_be_old { Position::UNKNOWN } else { end };
            // A new record of the same loss would keep a later start from finding the log's end.
            if self.store.lost_through() != lost_through {
                self.store.set_lost_through(cx, lost_through);
            }
            self.join_successor(cx, successor);
        }
    }

    /// Tells a node that is or may be of an earlier world that this one has taken its place. Siblings
    /// meet by the same word, and it carries what is known of them.
    pub(super) fn tell_of_succession(&self, cx: &mut Context, to: impl Into<Peer>) {
        if let Some(lineage) = self.store.lineage()
            && let Some(last) = lineage.roster.predecessors().last()
            && self.store.is_lineage_synced()
        {
            let has_begun = self.store.log.end().max(self.store.committed()) > last.end.0
                || self.store.lost_through() > last.end.0;
            let siblings = self.store.siblings().clone();
            cx.send(to, Succession::of(lineage, Some(has_begun), siblings));
        }
    }

    /// On a node that has been succeeded.
    pub(super) fn pass_on_succession(&self, cx: &mut Context, to: impl Into<Peer>) {
        if let Some(Ban::Succeeded(successor)) = self.store.ban() {
            cx.send(to, Succession::of(successor, None, Siblings::default()));
        }
    }

    /// The other voters may have no link to the new world, and would go on without this one. And so
    /// would this one at its next start, so it stays for as long as its disk needs.
    pub(super) fn make_way(&mut self, cx: &mut Context, successor: &Lineage, since: Moment) {
        if self.queries.is_round_due(cx, cx.tuning.heartbeat) {
            let id = self.store.id();
            (self.membership.contacts).update(cx, self.store.roster(), |other| other != id);
            (self.membership.contacts.others(id))
                .for_each(|other| self.pass_on_succession(cx, other));
        }
        if cx.is_due(since + FAREWELL)
            && self.store.is_all_synced()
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
