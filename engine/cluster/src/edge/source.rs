//! One node that feeds this edge: whether it works, how far away it is, and what it is owed.

use std::time::Duration;

use worldkeep_schema::Moment;

use super::lateness::Lateness;
use super::way::{Way, longest_waits, overdue_beside_stalls};
use crate::Peer;
use crate::context::Context;
use crate::inputs::Bundle;
use crate::pace::INTERVAL_MIN;
use crate::uplink::Uplink;
use crate::wire::{Condition, EdgeReport, Message, Payload, SourceStatus};

const CALL_INTERVAL_MAX: Duration = Duration::from_millis(4);

pub(super) struct Source {
    pub peer: Peer,
    /// `None` until it has fed this edge.
    pub source_status: Option<SourceStatus>,
    /// `None` from an earlier release.
    pub condition: Option<Condition>,
    /// How many edges have it as their main source, from its answer to the latest search.
    pub children: Option<u32>,
    pub has_room: bool,
    pub uplink: Uplink,
    pub lateness: Lateness,
    /// `None` once its link has broken.
    heard_at: Option<Moment>,
    /// When it last had a route and was not lagging.
    sound_at: Moment,
    /// A durable index that it has named and not delivered, and since when.
    owed: Option<(u64, Moment)>,
    gap_found_at: Option<Moment>,
    has_gap_to_report: bool,
    /// The last index that came on this link, and the bytes that came since the last report.
    arrived: u64,
    arrived_at: Moment,
    arrived_bytes: usize,
    /// The gate's total of bytes at the last report.
    released_bytes: u64,
    /// `None` if the next is due at once.
    reported_at: Option<Moment>,
}

impl Source {
    pub fn new(cx: &Context, peer: Peer) -> Self {
        Self {
            peer,
            source_status: None,
            condition: None,
            children: None,
            has_room: false,
            uplink: Uplink::default(),
            lateness: Lateness::default(),
            heard_at: Some(cx.now),
            sound_at: cx.now,
            owed: None,
            gap_found_at: None,
            has_gap_to_report: false,
            arrived: 0,
            arrived_at: cx.now,
            arrived_bytes: 0,
            released_bytes: 0,
            reported_at: Some(cx.now),
        }
    }

    pub fn is_voter(&self) -> bool {
        matches!(self.peer, Peer::Voter(_))
    }

    pub fn is_last_resort(&self) -> bool {
        (self.source_status.as_ref()).is_some_and(|source_status| source_status.is_last_resort)
    }

    pub fn way(&self, cx: &Context) -> Way {
        Way::by(cx, self.peer, self.source_status.as_ref(), self.condition)
    }

    /// The round trip to the primary by this source.
    pub fn round_trip_to_primary(&self, cx: &Context) -> Duration {
        let onward = self.source_status.as_ref().map(SourceStatus::distance);
        cx.peers.round_trip(self.peer).unwrap_or_default() + onward.unwrap_or_default()
    }

    pub fn hear_condition(&mut self, condition: Option<Condition>) {
        self.condition = condition;
        self.has_room = condition.map_or(self.has_room, |it| it.has_room);
    }

    pub fn fed(&mut self, cx: &Context, source_status: SourceStatus, last: u64, bytes: usize) {
        self.heard_at = Some(cx.now);
        if source_status.is_sound() {
            self.sound_at = cx.now;
        }
        self.owed.take_if(|(tip, _)| *tip <= last);
        if source_status.tip > last {
            self.owed.get_or_insert((source_status.tip, cx.now));
        }
        self.source_status = Some(source_status);
        self.arrived = last;
        if bytes > 0 {
            self.arrived_at = cx.now;
        }
        self.arrived_bytes += bytes;
    }

    /// The time between two messages of calls. The primary gets those of both standbys' edges.
    pub fn call_interval(&self) -> Duration {
        let round = self
            .source_status
            .as_ref()
            .map_or(0, |source_status| source_status.round_micros);
        (2 * Duration::from_micros(round.into())).clamp(INTERVAL_MIN, CALL_INTERVAL_MAX)
    }

    /// Whether it has had no report for long enough to think that the main source is late.
    pub fn lacks_news(&self, cx: &Context) -> bool {
        !cx.is_recent(self.reported_at, cx.tuning.report_interval)
    }

    pub fn arrived(&self) -> u64 {
        self.arrived
    }

    pub fn brings_entries(&self, cx: &Context) -> bool {
        cx.is_recent(Some(self.arrived_at), cx.tuning.heartbeat)
    }

    /// A copy that the other has no room for goes on arriving until its queue has drained.
    pub fn is_later_than(&self, cx: &Context, other: &Source, shunned: Duration) -> bool {
        !other.lateness.is_late() && (self.lateness).is_unbearable(cx, shunned, 2 * other.queue())
    }

    fn queue(&self) -> Duration {
        let millis = self
            .source_status
            .as_ref()
            .map_or(0, |source_status| source_status.queue_millis);
        Duration::from_millis(millis.into())
    }

    pub fn found_gap(&mut self, cx: &Context) {
        self.heard_at = Some(cx.now);
        // Every message behind a lost one shows the same gap.
        if !cx.is_recent(self.gap_found_at, self.silence_max(cx)) {
            (self.gap_found_at, self.has_gap_to_report) = (Some(cx.now), true);
        }
    }

    pub fn link_down(&mut self) {
        self.heard_at = None;
    }

    /// Bytes of an unfinished message count.
    fn heard_at(&self, cx: &Context) -> Option<Moment> {
        (self.heard_at).and(self.heard_at.max(cx.peers.arriving_at(self.peer)))
    }

    /// A lost packet silences a link for a round trip or two. Edges that share a narrow link also
    /// wait for each other, and moving then would only have more sent twice. A slow machine's usual
    /// stalls are no silence either: the edge leaves it if it has a quicker source.
    fn silence_max(&self, cx: &Context) -> Duration {
        let round_trip = cx.peers.round_trip(self.peer).unwrap_or_default();
        let stalls = longest_waits(self.condition.map_or(Duration::ZERO, |it| it.slowness()));
        overdue_beside_stalls(cx)
            + 2 * (round_trip + self.queue())
            + stalls.min(cx.tuning.overdue())
    }

    pub fn wake_when_overdue(&self, cx: &mut Context) {
        if let Some(heard_at) = self.heard_at(cx) {
            cx.is_due(heard_at + self.silence_max(cx));
        }
    }

    /// Whether it may still have this edge on its list.
    pub fn is_alive(&self, cx: &Context) -> bool {
        let limit = self.silence_max(cx) + cx.tuning.election_timeout - cx.tuning.heartbeat / 2;
        cx.is_recent(self.heard_at(cx), limit)
    }

    pub fn is_gone(&self, cx: &Context) -> bool {
        !cx.is_recent(
            self.heard_at(cx),
            self.silence_max(cx) + cx.tuning.source_silence_grace(),
        )
    }

    pub fn has_lost_its_way(&self, cx: &Context) -> bool {
        // A relay in trouble mends its own way up. Leaving at once would send whole branches to
        // the voters in every failover.
        let grace = cx.tuning.relay_failover_grace() * u32::from(!self.is_voter());
        self.source_status
            .as_ref()
            .is_some_and(|source_status| !source_status.is_sound())
            && cx.now.since(self.sound_at) >= grace
    }

    /// Below a relay there is no second source by which it could be found late.
    pub fn is_slow_relay(&self, cx: &Context) -> bool {
        let is_overdue = |(_, since)| cx.now.since(since) >= cx.tuning.relay_delay_max();
        !self.is_voter() && self.owed.is_some_and(is_overdue)
    }

    /// For while this edge is behind through no fault of the source's.
    pub fn excuse(&mut self) {
        self.owed = None;
    }

    pub fn is_troubled(&self, cx: &Context) -> bool {
        match self.source_status {
            None => !self.is_alive(cx),
            Some(_) => {
                self.has_lost_its_way(cx)
                    || self.is_slow_relay(cx)
                    || !cx.is_recent(self.heard_at(cx), self.silence_max(cx))
            }
        }
    }

    pub fn works(&self, cx: &Context) -> bool {
        self.source_status.is_some() && !self.is_troubled(cx)
    }

    pub fn report_at_once(&mut self) {
        self.reported_at = None;
    }

    /// Whether a report must go, though there is nothing for it to ride with.
    pub fn is_owed_report(&self, cx: &Context, released_bytes: u64) -> bool {
        self.has_gap_to_report
            || self.arrived_bytes >= cx.tuning.entry_bytes_max / 4
            || released_bytes - self.released_bytes >= cx.tuning.window_bytes as u64 / 4
            || !cx.is_recent(self.reported_at, 2 * cx.tuning.heartbeat)
    }

    /// Adds to `report` what is about this link.
    pub fn report(
        &mut self,
        cx: &mut Context,
        report: EdgeReport,
        released_bytes: u64,
        bundle: &Bundle,
    ) {
        let report = EdgeReport {
            arrived: self.arrived,
            calls: self.uplink.take(cx, bundle),
            held_micros: (cx.now.since(self.arrived_at).as_micros().try_into()).unwrap_or(u32::MAX),
            has_gap: std::mem::take(&mut self.has_gap_to_report),
            ..report
        };
        cx.send_with(
            self.peer,
            Message::Report(report),
            Payload::Joined(&bundle.pieces),
        );
        (self.released_bytes, self.arrived_bytes) = (released_bytes, 0);
        self.reported_at = Some(cx.now);
    }
}
