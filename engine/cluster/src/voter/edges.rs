//! Feeds the edges that follow this voter, and takes their messages.

use bytes::Bytes;

use super::{Phase, Voter};
use crate::EdgeId;
use crate::context::Context;
use crate::edge::overdue_beside_stalls;
use crate::roster::{Roster, Seat};
use crate::uplink::send_receipt;
use crate::wire::{BundleLabel, Calls, LogExtent, Message, Offer, Received, SourceStatus};
use crate::wire_position::WirePosition;

impl Voter {
    /// A hung disk counts: an edge that falls behind the tail could never be fed again.
    fn is_poor_source(&self, cx: &mut Context) -> bool {
        let is_hung = |seat| self.commit_times.is_stalled_beside(cx, &self.store, seat);
        self.gate.is_lagging(cx) || Seat::all().any(is_hung) || self.misses_primary(cx)
    }

    /// A short stall can make a heartbeat overdue. Entries then show that the primary still runs.
    fn misses_primary(&self, cx: &mut Context) -> bool {
        let heard_at = self.primary_id(cx).and_then(|it| cx.peers.heard_at(it));
        (self.route).is_none_or(|contact| cx.is_due(contact.at + cx.tuning.overdue()))
            && heard_at.is_none_or(|at| cx.is_due(at + overdue_beside_stalls(cx)))
    }

    fn source_status(&self, cx: &mut Context) -> SourceStatus {
        let (primary, durable) = (self.primary_id(cx), self.durable());
        let is_primary = primary == Some(self.store.id());
        // A primary that takes the place of a far standby passes for the near one's equal.
        let distance = match is_primary {
            true => cx.peers.crowded_voter(),
            false => primary.and_then(|primary| cx.peers.round_trip(primary)),
        };
        SourceStatus {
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
            ..SourceStatus::default()
        }
    }

    pub(super) fn feed_edges(&mut self, cx: &mut Context) {
        let (source_status, durable) = (self.source_status(cx), self.durable());
        self.feed.advance(
            cx,
            &self.store.log,
            durable,
            &source_status,
            cx.tuning.voter_fanout,
        );
    }

    pub(super) fn hear_edge(&mut self, cx: &mut Context, edge: EdgeId, received: Received) {
        match received.message {
            Message::Seek(remembered_commits) => {
                self.restart.reported_commit.hear_of_edges_log(
                    &self.store,
                    received.world,
                    remembered_commits,
                );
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
            Message::HoldLog { archive, stored } => self.log_holds.heard(cx, archive, stored),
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
        // Direct copies may commit these calls, so only the want of a receipt slows the edge. It asks again.
        if self.inputs.has_room_for_bundles(cx) {
            send_receipt(cx, edge, calls);
        }
        let number = calls.number;
        (self.inputs).push_from_edge(
            BundleLabel {
                edge,
                number,
                is_copy,
            },
            inputs,
        );
    }

    /// During a change of seats this voter and the one that leaves would pass for a majority, though
    /// the other two may have gone on.
    fn tell_extent(&self, cx: &mut Context, edge: EdgeId, nonce: u64) {
        if let Phase::Running(_) = self.phase
            && self.store.coming_roster().is_none()
            && let Some(oldest_checkpoint) =
                self.checkpoints.oldest_manifest(cx, self.store.log.base())
        {
            let end = WirePosition(self.store.log.end());
            cx.send(
                edge,
                Message::Extent(LogExtent {
                    nonce,
                    oldest_checkpoint,
                    end,
                    roster: self.store.roster().cloned(),
                }),
            );
        }
    }

    pub(super) fn offer(&mut self, cx: &mut Context, edge: EdgeId) {
        let Some(roster) = self.store.roster().cloned() else {
            return;
        };
        let condition = self.feed.condition(cx, cx.tuning.voter_fanout);
        let offer = Offer {
            roster,
            current: self.primary_id(cx).is_some()
                && self.gate.is_serving()
                && !self.is_poor_source(cx),
            source_status: self.source_status(cx),
            children: self.feed.children() as u32,
            has_room: condition.has_room,
            base: self.store.log.base().index,
            durable: WirePosition((self.store.log.position(self.durable())).unwrap_or_default()),
            committed: WirePosition(self.store.committed()),
            checkpoint: self.checkpoints.manifest(cx).filter(|_| {
                self.uploads.admits(edge.into()) && !self.store.are_uploads_stalled(cx)
            }),
            condition: condition.into(),
        };
        cx.send(edge, Message::Offer(offer));
    }
}
