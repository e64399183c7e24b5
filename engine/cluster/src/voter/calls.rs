//! Passes calls and other inputs on: to this voter's writer if it is the primary, and otherwise to
//! the primary. Reports of how far the nodes have applied the log go the same way.

use super::Voter;
use super::consensus::Contact;
use crate::apply_progress::{ProgressTally, send_progress};
use crate::context::Context;
use crate::inputs::DueInputs;
use crate::pace::INTERVAL_MIN;
use crate::trace::NodeProgress;
use crate::uplink::Uplink;
use crate::wire::{Message, Payload};
use crate::{Peer, VoterId, input_parts};
use worldkeep_schema::Moment;

impl Voter {
    pub(super) fn pass_inputs(&mut self, cx: &mut Context) {
        let (id, durable) = (self.store.id(), self.durable());
        self.reporter.advance(cx, &self.gate, durable);
        let contact = self.phase.contact();
        let previous = std::mem::replace(&mut self.route, contact);
        let primary = contact
            .zip(self.store.roster())
            .and_then(|(contact, roster)| roster.voter(contact.primary));
        let (Some(contact), Some(primary)) = (contact, primary) else {
            self.reporter.take();
            return self.inputs.discard();
        };
        let unbroken = |old: Contact| {
            old.term == contact.term && contact.at.since(old.at) < 2 * cx.tuning.election_timeout
        };
        if !previous.is_some_and(unbroken) {
            self.inputs.route_changed(cx);
            (self.tally, self.uplink) = (ProgressTally::default(), Uplink::default());
        }
        if primary == id {
            self.tally.advance(cx, self.reporter.take(), durable);
            self.inputs.deliver(cx);
        } else {
            self.send_to_primary(cx, primary.into());
        }
    }

    pub fn node_progress(&self, cx: &Context) -> NodeProgress {
        NodeProgress {
            id: self.store.id().into(),
            logged: self.store.log.end().index,
            durable: self.durable(),
            fed: self.feed.fed(),
            has_unsent_calls: self.inputs.has_waiting(),
            next: self.primary_id(cx).map(Peer::from),
            direct: None,
        }
    }

    fn send_to_primary(&mut self, cx: &mut Context, primary: Peer) {
        let room = self.uplink.room(cx);
        let DueInputs { bundles, parts } = self.inputs.take_due(cx, primary, INTERVAL_MIN, room);
        let is_sending = !(bundles.is_empty() && parts.is_empty());
        for bundle in bundles {
            self.uplink.count(bundle.bytes());
            let message = Message::Inputs(bundle.contents);
            cx.send_with(primary, message, Payload::Joined(&bundle.pieces));
        }
        for part in parts {
            self.uplink.count(part.1.len());
            input_parts::send(cx, primary, part);
        }
        // If its answer is lost, that of the next regular ping serves as well.
        if is_sending && self.uplink.ask(cx).is_some() {
            cx.send(primary, Message::BulkPing(cx.now.0));
        }
        let progress = self.reporter.take_due(cx, is_sending);
        if !progress.is_empty() {
            send_progress(cx, primary, progress);
        }
        let is_full = (self.uplink).is_full(cx, primary, self.inputs.held_for(cx.now));
        self.inputs.set_full(cx, is_full);
    }

    /// A ping waits in line with the calls, so its answer is a receipt for those before it.
    pub(super) fn take_pong_as_receipt(
        &mut self,
        cx: &mut Context,
        from: VoterId,
        sent_at: Moment,
    ) {
        let primary = (self.route.zip(self.store.roster()))
            .and_then(|(route, roster)| roster.voter(route.primary));
        if let Some(total) = self
            .uplink
            .asked_by(sent_at)
            .filter(|_| primary == Some(from))
        {
            let round_trip = cx.peers.round_trip(from).unwrap_or_default();
            self.uplink.receipt(cx, total, round_trip);
        }
    }
}
