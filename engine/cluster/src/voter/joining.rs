//! Whose world a voter with an empty disk takes.
//!
//! A replaced machine, or one from before a restore, has the keys and a voter's number, and dials
//! like any other. Only the configuration tells an empty voter who is meant. So it dials both others,
//! and takes a world only from a process that it has reached, and only if they do not hold two.
//! A world that is being founded with this voter's consent is no old one, and may come from anywhere.
//! A stranger whose world has a working primary shows that a founding would make a second live one.

use std::collections::{BTreeMap, BTreeSet};

use worldkeep_schema::{Moment, WorldId};

use super::Voter;
use crate::VoterId;
use crate::context::Context;
use crate::roster::Roster;
use crate::term::FOUNDING;
use crate::wire::{Message, OrderedChange, Received};

/// What a voter has heard before it had a world.
#[derive(Default)]
pub(super) struct Joining {
    /// What each process that is trusted last said that it holds.
    worlds: BTreeMap<VoterId, Option<WorldId>>,
    /// Those whose last answer showed a disk that is empty, and not merely unreadable.
    empty: BTreeSet<VoterId>,
    /// The last other one that spoke of a world.
    stranger: Option<(VoterId, Moment)>,
    /// The last stranger that had a working primary, whichever number it has dialled.
    live_stranger: Option<(VoterId, Moment)>,
    /// The voter that last asked for consent to a founding.
    founder: Option<VoterId>,
}

impl Joining {
    pub fn hear_live_stranger(&mut self, cx: &Context, voter: VoterId) {
        self.live_stranger = Some((voter, cx.now));
    }
}

impl Voter {
    /// Returns whether nothing is to be learned from this message.
    pub(super) fn screen_while_empty(
        &mut self,
        cx: &mut Context,
        from: VoterId,
        is_dialled: bool,
        &Received {
            world, ref message, ..
        }: &Received,
    ) -> bool {
        if self.store.lineage().is_some() {
            return false;
        }
        if let Message::AskConsent {
            change: OrderedChange::Found,
            ..
        } = message
        {
            self.joining.founder = Some(from);
        }
        let is_being_founded = self.joining.founder == Some(from)
            && matches!(message, Message::Answer(it) if it.end.0 == FOUNDING && it.term <= FOUNDING.term);
        if is_dialled || is_being_founded {
            self.joining.worlds.insert(from, world);
            self.heard_at.insert(from, cx.now);
            if let Message::Answer(answer) = message {
                match world.is_none() && answer.may_hide_entries.0 == Some(false) {
                    true => self.joining.empty.insert(from),
                    false => self.joining.empty.remove(&from),
                };
            }
        } else if world.is_some() {
            self.joining.stranger = Some((from, cx.now));
            if matches!(
                message,
                Message::Query {
                    has_primary: true,
                    ..
                }
            ) {
                self.joining.hear_live_stranger(cx, from);
            }
            return true;
        }
        world.is_some() && !self.may_take_world(cx)
    }

    pub(super) fn voter_of_live_world(&self, cx: &Context) -> Option<VoterId> {
        let (stranger, heard_at) = self.joining.live_stranger?;
        (cx.is_recent(Some(heard_at), cx.tuning.stranger_lasts())).then_some(stranger)
    }

    /// It may have the only copy of that world.
    pub(super) fn follower_with_world(&self, cx: &Context) -> Option<VoterId> {
        let has_world = |id: &VoterId| matches!(self.joining.worlds.get(id), Some(Some(_)));
        let mut followers = self.contacts.followers().map(|it| it.id);
        followers.find(|id| has_world(id) && !self.is_silent(cx, *id))
    }

    /// Whether all voters of this roster have lost their disks, and no new world is being founded.
    pub(super) fn are_all_empty(&self, roster: &Roster) -> bool {
        let is_empty = |id| id == self.store.id() || self.joining.empty.contains(&id);
        roster.members().all(|it| is_empty(it.id))
            && !(self.store.may_hide_a_world()
                || self.is_founding()
                || self.joining.founder.is_some())
    }

    fn listed_others(&self) -> impl Iterator<Item = VoterId> {
        let listed = self.contacts.configured().map(|member| member.id);
        listed.filter(|id| *id != self.store.id())
    }

    fn hears_two_worlds(&self, cx: &Context) -> bool {
        // A copy that was left with an earlier world must not keep a voter from joining the others.
        let heard = (self.joining.worlds.iter())
            .filter(|(id, _)| !self.is_silent(cx, **id) && !self.contacts.lists_copy(**id));
        let mut worlds = heard.filter_map(|(_, world)| *world);
        (worlds.next()).is_some_and(|first| worlds.any(|other| other != first))
    }

    /// One of the other two may be gone, so the wait for its word ends.
    fn may_take_world(&self, cx: &Context) -> bool {
        let has_spoken = |id| self.joining.worlds.contains_key(&id);
        let has_waited = !cx.is_recent(Some(self.started_at), cx.tuning.first_word_time());
        !self.hears_two_worlds(cx) && (has_waited || self.listed_others().all(has_spoken))
    }

    pub(super) fn joining_awaits(&self, cx: &Context) -> Option<String> {
        if self.store.lineage().is_some() {
            return None;
        }
        let names = |voters: &mut dyn Iterator<Item = VoterId>| {
            Vec::from_iter(voters.map(|id| id.to_string())).join(" and ")
        };
        if self.hears_two_worlds(cx) {
            let both = names(&mut self.listed_others());
            return Some(format!(
                "an operator: {both} hold different worlds, so stop the one whose world is not wanted"
            ));
        }
        let (stranger, heard_at) = self.joining.stranger?;
        let silent = names(&mut self.listed_others().filter(|id| self.is_silent(cx, *id)));
        (!silent.is_empty() && cx.is_recent(Some(heard_at), cx.tuning.silent_after())).then(|| {
            format!(
                "an answer from {silent}, as listed in its `peers.voters`; a process that runs as \
                 {stranger} has called, but an empty voter trusts only those that it reaches there"
            )
        })
    }
}
