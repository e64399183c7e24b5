//! What an edge sends to its sources: calls, acknowledgements and progress.

use std::time::Duration;

use super::Edge;
use crate::context::Context;
use crate::inputs::Due;
use crate::parts;
use crate::uptake::send_progress;
use crate::wire::Report;

impl Edge {
    /// Tells the sessions while calls have to wait, here or at an edge above. Returns whether they do.
    pub(super) fn watch_uplink(&mut self, cx: &mut Context) -> bool {
        let main = (self.upstream.main()).and_then(|main| self.upstream.source(main));
        let is_full = main.is_some_and(|main| {
            let held = self.inputs.held_for(cx.now);
            let is_full_above = (main.beacon.as_ref()).is_some_and(|beacon| beacon.is_uplink_full);
            main.uplink.is_full(cx, main.peer, held) || (is_full_above && main.works(cx))
        });
        self.inputs.set_full(cx, is_full);
        is_full
    }

    /// The acknowledgement rides with the rest, or goes alone when it is due.
    pub(super) fn report(&mut self, cx: &mut Context, current: bool) {
        let (Some(main), Some(released)) = (self.upstream.main(), self.release.released()) else {
            self.reporter.take();
            return self.inputs.discard();
        };
        let end = self.log.end().index;
        (self.reporter).fed_at(cx.peers.arriving_at(main).unwrap_or_default());
        self.reporter.advance(cx, &self.release, end);
        if !self.upstream.has_announced_route() {
            // The source has yet to show that it has this edge's history.
            self.inputs.discard();
        }
        // Answering the feed keeps a source's incoming messages as few as its outgoing ones, and
        // lets each carry TCP's acknowledgement of the other.
        let source = self.upstream.source(main).expect("it is the main one");
        let arrived_by_main = source.arrived();
        let interval = match self.is_fed {
            true => Duration::ZERO,
            false => source.input_interval(cx),
        };
        let room = source.uplink.room(cx);
        let Due { bundles, mut parts } = self.inputs.take_due(cx, main, interval, room);
        self.is_fed &= bundles.is_empty() && parts.is_empty();
        let progress = self.reporter.take_due(cx, !bundles.is_empty());
        let report = Report {
            end,
            arrived_by_main,
            released,
            serving: self.release.is_serving(),
            descendants: self.feed.descendants(),
            current,
            wants_copy: self.reporter.has_clients() || self.feed.children() > 0,
            ..Report::default()
        };
        let released_bytes = self.release.emitted_bytes();
        for source in self.upstream.sources() {
            let is_main = source.peer == main;
            let report = Report { is_main, ..report };
            // The second source too must first show that it has this edge's history.
            let takes_calls = is_main || (report.wants_copy && source.beacon.is_some());
            let mut has_reported = false;
            for bundle in &bundles {
                let takes_copy = takes_calls && source.uplink.takes_copy(cx);
                if is_main || (takes_copy && bundle.bytes() <= cx.tuning.entry_bytes_max) {
                    let report = Report {
                        inputs_number: bundle.number,
                        ..report
                    };
                    source.report(cx, report, released_bytes, &bundle.pieces);
                    has_reported = true;
                }
            }
            if is_main {
                for part in parts.drain(..) {
                    source.uplink.count(part.1.len());
                    parts::send(cx, main, part);
                    source.report(cx, report, released_bytes, &[]);
                    has_reported = true;
                }
            }
            let has_progress = takes_calls && !progress.is_empty();
            if has_progress {
                send_progress(cx, source.peer, progress.clone());
            }
            if !has_reported && (has_progress || source.is_owed_report(cx, released_bytes)) {
                source.report(cx, report, released_bytes, &[]);
            }
        }
    }
}
