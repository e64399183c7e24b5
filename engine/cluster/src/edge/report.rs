//! What an edge sends to its sources: calls, acknowledgements and progress.

use super::Edge;
use crate::apply_progress::send_progress;
use crate::context::Context;
use crate::feed::micros;
use crate::input_parts;
use crate::inputs::{Bundle, DueInputs};
use crate::trace::NodeProgress;
use crate::wire::EdgeReport;

impl Edge {
    pub fn node_progress(&self) -> NodeProgress {
        NodeProgress {
            id: self.id.into(),
            logged: self.log.end().index,
            durable: self.log.end().index,
            fed: self.feed.fed(),
            has_unsent_calls: self.inputs.has_waiting(),
            next: self.upstream.main(),
            direct: self.upstream.primary_beyond_sources(),
        }
    }

    /// Tells the sessions while calls have to wait, here or at an edge above. Returns whether they do.
    pub(super) fn watch_uplink(&mut self, cx: &mut Context) -> bool {
        let main = (self.upstream.main()).and_then(|main| self.upstream.source(main));
        let is_full = main.is_some_and(|main| {
            let held = self.inputs.held_for(cx.now);
            let is_full_above = (main.source_status.as_ref())
                .is_some_and(|source_status| source_status.is_uplink_full);
            main.uplink.is_full(cx, main.peer, held) || (is_full_above && main.works(cx))
        });
        self.inputs.set_full(cx, is_full);
        is_full
    }

    /// The acknowledgement rides with the rest, or goes alone when it is due.
    pub(super) fn report(&mut self, cx: &mut Context, current: bool) {
        if !self.upstream.has_announced_route() {
            // The source has yet to show that it has this edge's history.
            self.inputs.discard();
            self.direct.discard_repeats();
        }
        let (Some(main), Some(released)) = (self.upstream.main(), self.gate.released()) else {
            self.reporter.take();
            return self.inputs.discard();
        };
        let end = self.log.end().index;
        (self.reporter).fed_at(cx.peers.arriving_at(main).unwrap_or_default());
        self.reporter.advance(cx, &self.gate, end);
        let source = self.upstream.source(main).expect("it is the main one");
        let arrived_by_main = source.arrived();
        let (interval, room) = (source.call_interval(), source.uplink.room(cx));
        let DueInputs {
            mut bundles,
            mut parts,
        } = self.inputs.take_due(cx, main, interval, room);
        let report = EdgeReport {
            end,
            arrived_by_main,
            released,
            serving: self.gate.is_serving(),
            descendants: self.feed.descendants(),
            format_level_max: Some(
                cx.format_level_max
                    .min(self.feed.format_level_max().unwrap_or(u32::MAX)),
            ),
            current,
            slowness_micros: micros(cx.peers.own_slowness).into(),
            wants_copy: self.reporter.has_clients() || self.feed.children() > 0,
            ..EdgeReport::default()
        };
        (self.direct).set_primary(self.upstream.primary_beyond_sources());
        self.direct.ask_if_full(cx);
        let has_calls = !bundles.is_empty();
        if report.wants_copy {
            bundles = self.direct.send_copies(cx, bundles);
        }
        let mut is_packet_leaving =
            !(bundles.is_empty() && parts.is_empty()) || self.reporter.is_due(cx);
        let repeats = self.direct.take_repeats(cx, is_packet_leaving);
        is_packet_leaving |= !repeats.is_empty();
        let progress = self.reporter.take_due(cx, is_packet_leaving);
        let (released_bytes, no_calls) = (self.gate.emitted_bytes(), &Bundle::default());
        for source in self.upstream.sources() {
            let is_main = source.peer == main;
            let report = EdgeReport { is_main, ..report };
            // The second source too must first show that it has this edge's history.
            let takes_calls = is_main || (report.wants_copy && source.source_status.is_some());
            let mut has_reported = false;
            for bundle in repeats.iter().filter(|_| is_main).chain(&bundles) {
                if is_main || (takes_calls && source.uplink.takes_copy(cx, bundle)) {
                    source.report(cx, report, released_bytes, bundle);
                    has_reported = true;
                }
            }
            if is_main {
                for part in parts.drain(..) {
                    source.uplink.count(part.1.len());
                    input_parts::send(cx, main, part);
                    source.report(cx, report, released_bytes, no_calls);
                    has_reported = true;
                }
            }
            let has_progress = takes_calls && !progress.is_empty();
            if has_progress {
                send_progress(cx, source.peer, progress.clone());
            }
            let has_news = has_progress || (takes_calls && has_calls && source.lacks_news(cx));
            if !has_reported && (has_news || source.is_owed_report(cx, released_bytes)) {
                source.report(cx, report, released_bytes, no_calls);
            }
        }
    }
}
