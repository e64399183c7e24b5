//! Lets an edge find a world that was promoted from one of the copies in its configuration.
//!
//! It dials them only while it hears no voter. An edge that has no world yet takes a promoted copy's.
//! One that has the earlier world stops, and takes the new one when it is started again.

use super::Edge;
use crate::Fatal;
use crate::context::Context;
use crate::kinship::Kinship;
use crate::voter::RememberedCommits;
use crate::wire::{Message, Succession};

impl Edge {
    fn misses_voters(&self, cx: &Context) -> bool {
        cx.now.since(self.voter_heard_at) > cx.tuning.contact_timeout
            || self.roster.is_none()
                && cx.now.since(self.voter_heard_at) > cx.tuning.election_timeout
    }

    pub(super) fn keep_links(&mut self, cx: &mut Context) {
        if let Some(roster) = &self.roster {
            self.contacts.follow_promotion(roster);
        }
        let unneeded = self.contacts.copies().filter(|_| !self.misses_voters(cx));
        let unneeded = Vec::from_iter(unneeded.map(|copy| copy.id));
        (self.contacts).update(cx, self.roster.as_ref(), |id| !unneeded.contains(&id));
    }

    pub(super) fn look_for_successor(&mut self, cx: &mut Context) {
        if self.contacts.copies().next().is_none()
            || !cx.tick(&mut self.next_look_at_copies, cx.tuning.election_timeout)
        {
            return;
        }
        self.keep_links(cx);
        if self.misses_voters(cx) {
            for copy in self.contacts.copies() {
                cx.send(copy.id, Message::Seek(RememberedCommits::default()));
            }
        }
    }

    pub fn hear_of_successor(&self, cx: &mut Context, succession: &Succession) {
        let theirs = (succession.world, Some(&succession.roster));
        if let Some(Kinship::Later(own)) = cx.world.map(|own| Kinship::of((own, None), theirs)) {
            let (world, after) = (succession.world, own.end.0.index);
            cx.stop(Fatal::Succeeded { world, after });
        }
    }
}
