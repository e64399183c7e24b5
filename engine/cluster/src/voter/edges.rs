//! A voter's part in the tree of edges: the feed goes down, and calls and progress come up.

use bytes::Bytes;
use worldkeep_schema::Moment;

use super::consensus::Contact;
use super::{Phase, Voter};
use crate::apply_progress::{Tally, send_progress};
use crate::context::Context;
use crate::inputs::DueInputs;
use crate::pace::INTERVAL_MIN;
use crate::roster::{Roster, Seat};
use crate::trace::NodeProgress;
use crate::uplink::{Uplink, send_receipt};
use crate::wire::{Beacon, Calls, Extent, Label, Message, Offer, Payload, Received, WirePosition};
use crate::{EdgeId, Peer, VoterId, input_parts};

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
            (self.tally, self.uplink) = (Tally::default(), Uplink::default());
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

    /// A hung disk counts: an edge that falls behind the tail could never be fed again.
    fn is_poor_source(&self, cx: &mut Context) -> bool {
        let is_hung = |seat| self.commit_times.is_stalled_beside(cx, &self.store, seat);
        self.gate.is_lagging(cx)
            || Seat::all().any(is_hung)
            || (self.route).is_none_or(|contact| cx.is_due(contact.at + cx.tuning.overdue()))
    }

    fn beacon(&self, cx: &mut Context) -> Beacon {
        let (primary, durable) = (self.primary_id(cx), self.durable());
        let is_primary = primary == Some(self.store.id());
        // A primary that takes the place of a far standby passes for the near one's equal.
        let distance = match is_primary {
            true => cx.peers.crowded_voter(),
            false => primary.and_then(|primary| cx.peers.round_trip(primary)),
        };
        Beacon {
            route: primary.map(|_| self.inputs.stamp()),
            lagging: self.is_poor_source(cx),
            is_uplink_full: !is_primary && self.inputs.is_full(),
            disks_full: self.phase.consensus().is_some_and(|it| it.disks_full()),
            term: self.store.term(),
            primary,
            is_last_resort: is_primary && distance.is_none() && !self.store.is_sole_voter(),
            tip: self.route.map_or(0, |contact| contact.commit).max(durable),
            roster_version: self.store.roster().map_or(0, Roster::version),
            distance_micros: distance.unwrap_or_default().as_micros() as u32,
            alone_millis: self.gate.alone_millis(cx),
            ..Beacon::default()
        }
    }

    pub(super) fn feed_edges(&mut self, cx: &mut Context) {
        let (beacon, durable) = (self.beacon(cx), self.durable());
        self.feed.advance(
            cx,
            &self.store.log,
            durable,
            &beacon,
            cx.tuning.voter_fanout,
        );
    }

    pub(super) fn hear_edge(&mut self, cx: &mut Context, edge: EdgeId, received: Received) {
        match received.message {
            Message::Seek(remembered_commits) => {
                self.hear_of_edges_log(received.world, remembered_commits);
                self.offer(cx, edge);
            }
            Message::AskRememberedCommits => self.tell_remembered_commits(cx, edge.into()),
            Message::AskTime(question) => cx.send(edge, Message::Time(question, cx.clock().wall)),
            Message::AskExtent { nonce } => self.tell_extent(cx, edge, nonce),
            Message::AskChecksums(places) => self.gate.checksums.answer(cx, edge.into(), places),
            Message::Fetch { manifest, chunk } => {
                self.uploads
                    .fetch(cx, &self.checkpoints, edge.into(), manifest, chunk)
            }
            Message::Follow {
                after,
                is_main,
                relay_address,
            } => {
                // An unchecked disk may be from an erased history.
                if let Phase::Running(_) = self.phase {
                    self.feed.follow(cx, edge, after, is_main, relay_address);
                }
            }
            Message::Report(report) => {
                self.feed.report(cx, edge, report);
                self.take_calls(cx, edge, report.calls, !report.is_main, received.payload);
            }
            Message::Calls(calls) => self.take_calls(cx, edge, calls, true, received.payload),
            Message::Part(part) => {
                (self.inputs).push_part(cx, edge.into(), part, &received.payload)
            }
            Message::Progress(progress) => self.reporter.push(cx, progress),
            Message::Leave => {
                self.uploads.finished(edge.into());
                self.feed.forget(edge);
            }
            _ => cx.counters.messages_refused += 1,
        }
    }

    fn take_calls(
        &mut self,
        cx: &mut Context,
        edge: EdgeId,
        calls: Calls,
        is_copy: bool,
        inputs: Bytes,
    ) {
        send_receipt(cx, edge, calls);
        let number = calls.number;
        (self.inputs).push_from_edge(
            Label {
                edge,
                number,
                is_copy,
            },
            inputs,
        );
    }

    fn tell_extent(&self, cx: &mut Context, edge: EdgeId, nonce: u64) {
        if let Phase::Running(_) = self.phase
            && let Some(oldest_checkpoint) =
                self.checkpoints.oldest_manifest(cx, self.store.log.base())
        {
            let end = WirePosition(self.store.log.end());
            cx.send(
                edge,
                Message::Extent(Extent {
                    nonce,
                    oldest_checkpoint,
                    end,
                }),
            );
        }
    }

    pub(super) fn offer(&mut self, cx: &mut Context, edge: EdgeId) {
        let Some(roster) = self.store.roster().cloned() else {
            return;
        };
        let offer = Offer {
            roster,
            current: self.primary_id(cx).is_some()
                && self.gate.is_serving()
                && !self.is_poor_source(cx),
            beacon: self.beacon(cx),
            children: self.feed.children() as u32,
            base: self.store.log.base().index,
            durable: WirePosition((self.store.log.position(self.durable())).unwrap_or_default()),
            committed: WirePosition(self.store.committed()),
            checkpoint: self.checkpoints.manifest(cx).filter(|_| {
                self.uploads.admits(edge.into()) && !self.store.are_uploads_stalled(cx)
            }),
        };
        cx.send(edge, Message::Offer(offer));
    }
}
