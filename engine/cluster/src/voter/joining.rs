//! Whose world a voter with an empty disk takes.
//!
//! A replaced machine, or one from before a restore, has the keys and a voter's number, and dials
//! like any other. Only the configuration tells an empty voter who is meant. So it dials both others,
//! and takes a world only from a process that it has reached, and only if they do not hold two.
//! A world that is being founded with this voter's consent is no old one, and may come from anywhere.
//! A stranger whose world has a working primary shows that a founding would make a second live one.

use std::collections::{BTreeMap, BTreeSet};

use worldkeep_schema::{Moment, WorldId};

use super::membership::Membership;
use super::store::VoterStore;
use super::wait::Wait;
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

    /// Returns whether nothing is to be learned from this message.
    pub fn screen(
        &mut self,
        cx: &Context,
        store: &VoterStore,
        membership: &mut Membership,
        from: VoterId,
        is_dialled: bool,
        &Received {
            world, ref message, ..
        }: &Received,
    ) -> bool {
        if store.lineage().is_some() {
            return false;
        }
        if let Message::AskConsent {
            change: OrderedChange::Found,
            ..
        } = message
        {
            self.founder = Some(from);
        }
        let is_being_founded = self.founder == Some(from)
            && matches!(message, Message::Answer(it) if it.end.0 == FOUNDING && it.term <= FOUNDING.term);
        if is_dialled || is_being_founded {
            self.worlds.insert(from, world);
            membership.hearing.hear(cx, from);
            if let Message::Answer(answer) = message {
                match world.is_none() && !answer.may_hide_entries {
                    true => self.empty.insert(from),
                    false => self.empty.remove(&from),
                };
            }
        } else if world.is_some() {
            self.stranger = Some((from, cx.now));
            if matches!(
                message,
                Message::Query {
                    has_primary: true,
                    ..
                }
            ) {
                self.hear_live_stranger(cx, from);
            }
            return true;
        }
        world.is_some() && !self.may_take_world(cx, store, membership)
    }

    pub fn voter_of_live_world(&self, cx: &Context) -> Option<VoterId> {
        let (stranger, heard_at) = self.live_stranger?;
        (cx.is_recent(Some(heard_at), cx.tuning.stranger_lasts())).then_some(stranger)
    }

    /// It may have the only copy of that world.
    pub fn follower_with_world(&self, cx: &Context, membership: &Membership) -> Option<VoterId> {
        let has_world = |id: &VoterId| matches!(self.worlds.get(id), Some(Some(_)));
        let mut followers = membership.contacts.followers().map(|it| it.id);
        followers.find(|id| has_world(id) && !membership.hearing.is_silent(cx, *id))
    }

    /// Whether all voters of this roster have lost their disks, and no other voter is founding a world.
    pub fn are_all_empty(&self, store: &VoterStore, roster: &Roster) -> bool {
        let is_empty = |id| id == store.id() || self.empty.contains(&id);
        roster.members().all(|it| is_empty(it.id))
            && !(store.may_hide_a_world() || self.founder.is_some())
    }

    fn listed_others(store: &VoterStore, membership: &Membership) -> impl Iterator<Item = VoterId> {
        let listed = membership.contacts.configured().map(|member| member.id);
        listed.filter(|id| *id != store.id())
    }

    fn hears_two_worlds(&self, cx: &Context, membership: &Membership) -> bool {
        // A copy that was left with an earlier world must not keep a voter from joining the others.
        let heard = (self.worlds.iter()).filter(|(id, _)| {
            !membership.hearing.is_silent(cx, **id) && !membership.contacts.lists_copy(**id)
        });
        let mut worlds = heard.filter_map(|(_, world)| *world);
        (worlds.next()).is_some_and(|first| worlds.any(|other| other != first))
    }

    /// One of the other two may be gone, so the wait for its word ends.
    fn may_take_world(&self, cx: &Context, store: &VoterStore, membership: &Membership) -> bool {
        let has_spoken = |id| self.worlds.contains_key(&id);
        let has_waited = membership
            .hearing
            .has_run_for(cx, cx.tuning.first_word_time());
        !self.hears_two_worlds(cx, membership)
            && (has_waited || Self::listed_others(store, membership).all(has_spoken))
    }

    pub fn wait(
        &self,
        cx: &Context,
        store: &VoterStore,
        membership: &Membership,
    ) -> Option<Wait<'static>> {
        if store.lineage().is_some() {
            return None;
        }
        let listed = Self::listed_others(store, membership);
        if self.hears_two_worlds(cx, membership) {
            return Some(Wait::TwoWorlds(listed.collect()));
        }
        let (stranger, heard_at) = self.stranger?;
        let silent = Vec::from_iter(listed.filter(|id| membership.hearing.is_silent(cx, *id)));
        (!silent.is_empty() && cx.is_recent(Some(heard_at), cx.tuning.silent_after()))
            .then_some(Wait::ListedVoters { silent, stranger })
    }
}
