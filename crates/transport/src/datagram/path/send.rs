//! What a path sends: messages, and whatever time or its peer then calls for.

use super::{Carriers, End, Path, header_bytes};
use crate::datagram::DATAGRAM_BYTES_MAX;
use crate::datagram::packet::{Ack, PARTS_BYTES_MAX, Packet};
use crate::datagram::policy::{ACK_PERIOD, ACK_WAIT, COPIES_MAX, millis};
use crate::datagram::seal::TAG_BYTES;
use std::ops::Range;
use std::time::Duration;
use worldkeep_schema::{Codec, Moment};

const PIECE_BYTES_MAX: u64 =
    (DATAGRAM_BYTES_MAX - header_bytes(true) - PARTS_BYTES_MAX - TAG_BYTES) as u64;
/// Of what a node repeats by WebSocket. A browser would take a long piece for silence.
const REPEATED_PIECE_BYTES_MAX: u64 = 4 << 10;
/// Messages that are closer together take each other's copies along.
const BUSY_GAP: Duration = millis(5);
/// Beyond two round trips and the wait for an acknowledgement, before datagrams are given up.
const PATIENCE: Duration = millis(350);
const RELIABLE_AFTER_FULL_WINDOW: Duration = Duration::from_secs(1);
const KEPT_AFTER_FAILURE: Duration = Duration::from_secs(3);
/// A client that has heard no datagram for this long acknowledges only in its probes.
const ACKS_END_AFTER: Duration = Duration::from_secs(2);
/// Routers and proxies forget a connection that is idle.
const RELIABLE_IDLE_MAX: Duration = Duration::from_secs(20);
/// Unanswered questions are twice as far apart each time, up to this.
const QUESTION_GAP_MAX: Duration = millis(250);
/// A spaced path repeats no more than this in a question, and asks early only this often.
const SPACED_QUESTION_BYTES_MAX: u64 = 200;
const SPACED_ASK_PERIOD: Duration = millis(400);
const NEVER: Moment = Moment(u64::MAX);

impl<A: Copy + Eq> Path<A> {
    #[inline]
    pub fn send(&mut self, now: Moment, message: &[u8], carriers: &mut impl Carriers<A>) {
        if self.sending.must_relaunch {
            self.relaunch(now, carriers);
        }
        let policy = self.policies().0;
        let is_busy =
            now.since(std::mem::replace(&mut self.sending.last_message_at, now)) < BUSY_GAP;
        let is_small = message.len() <= policy.message_bytes_max;
        let in_flight = self.outgoing.end() - self.outgoing.acknowledged();
        let bytes = message.len() + crate::datagram::PIECE_OVERHEAD_BYTES;
        let fits = in_flight + bytes as u64 <= policy.window_bytes
            && (!self.outgoing.would_grow(bytes) || carriers.has_memory());
        match self.route {
            Some(to) if is_small && fits && now >= self.sending.reliable_until => {
                let range = self.outgoing.push(message);
                self.launch(now, range, to, carriers);
                if is_busy {
                    self.sending.copies_after = now + BUSY_GAP;
                }
                if now.since(self.sending.last_reliable_at) > RELIABLE_IDLE_MAX {
                    // From a client, an empty piece would say that it hears no datagrams.
                    let range = match self.is_client() {
                        true => self.outgoing.kept(),
                        false => 0..0,
                    };
                    self.send_piece_reliably(now, range, carriers);
                }
            }
            _ => {
                if is_small && !fits && self.outgoing.oldest_flight().is_some() {
                    self.sending.reliable_until = now + RELIABLE_AFTER_FULL_WINDOW;
                }
                let keeps =
                    self.route.is_none() && is_small && fits && now < self.sending.keeps_until;
                self.send_message_reliably(now, message, keeps, carriers);
            }
        }
    }

    /// Gives the WebSocket all that a datagram may have lost. Call it before that is closed.
    pub fn finish(&mut self, now: Moment, carriers: &mut impl Carriers<A>) {
        if std::mem::take(&mut self.sending.must_relaunch) {
            self.send_piece_reliably(now, self.outgoing.kept(), carriers);
            return;
        }
        let cuts = match self.is_client() {
            true => Vec::new(),
            false => self.outgoing.cuts(REPEATED_PIECE_BYTES_MAX),
        };
        if let Some(Range { mut start, end }) = self.outgoing.abandon_flights() {
            for cut in cuts.into_iter().chain([end]) {
                self.send_piece_reliably(now, start..cut, carriers);
                start = cut;
            }
        }
    }

    /// `has_room` is false while packets are scarce. Copies then only ride with other pieces.
    pub fn poll(&mut self, now: Moment, has_room: bool, carriers: &mut impl Carriers<A>) {
        self.tend_route(now, carriers);
        if self.sending.must_relaunch {
            self.relaunch(now, carriers);
        }
        if self.failure_due().is_some_and(|due| due <= now) {
            self.fail(now, carriers);
        }
        self.repair(now, carriers);
        self.check_websocket(now, carriers);
        if let Some(to) = self.route {
            while self.copies_alone(has_room)
                && now >= self.sending.copies_after
                && let Some(range) =
                    (self.outgoing).take_due_copy(now, self.policies().0, PIECE_BYTES_MAX)
            {
                self.send_piece(now, range, false, to, carriers);
            }
            if self.question_due().is_some_and(|due| due <= now) {
                self.sending.asked_at = now;
                let kept = self.outgoing.kept();
                let room = match self.spacing.is_spaced() {
                    true => SPACED_QUESTION_BYTES_MAX,
                    false => PIECE_BYTES_MAX,
                };
                let tail = kept.start.max(kept.end.saturating_sub(room))..kept.end;
                self.send_piece(now, tail, true, to, carriers);
            }
        }
        if self.acks.next().is_some_and(|due| due <= now) {
            match self.ack_address(now) {
                Some(to) => self.send_packet(now, Packet::default(), None, to, carriers),
                None => {
                    (self.acks.due, self.acks.pause_at) = (None, None);
                    self.acks.position = self.incoming.position();
                }
            }
        }
    }

    /// When [`Path::poll`] has more to do. It may be in the past.
    #[inline]
    pub fn next_wake(&self, has_room: bool) -> Option<Moment> {
        let (is_owing, probe) = match &self.end {
            End::Client { prober, .. } => (prober.response.is_some(), Some(prober.due())),
            End::Node(challenger) => (challenger.is_owing(), None),
        };
        if is_owing
            || self.sending.must_relaunch
            || self.route.is_some() && !self.sending.gaps.is_empty()
        {
            return Some(Moment(0));
        }
        let copy = self
            .outgoing
            .next_copy_due(self.policies().0)
            .filter(|_| self.copies_alone(has_room));
        let copy = copy.map(|due| due.max(self.sending.copies_after));
        // It runs for every packet, and an iterator over these would go through memory.
        let at = |time: Option<Moment>| time.unwrap_or(NEVER);
        let wake = (at(probe).min(at(copy)).min(at(self.acks.next())))
            .min(at(self.question_due()))
            .min(at(self.failure_due()))
            .min(at(self.check_due()));
        (wake != NEVER).then_some(wake)
    }

    #[inline]
    fn copies_alone(&self, has_room: bool) -> bool {
        let is_queued = self.quality.is_pausing() || self.spacing.is_spaced();
        has_room && (self.policies().0.always_copies || !is_queued)
    }

    fn tend_route(&mut self, now: Moment, carriers: &mut impl Carriers<A>) {
        match &mut self.end {
            End::Client { node, prober, .. } => {
                let (to, response, is_probe) = (*node, prober.response.take(), prober.due() <= now);
                if response.is_some() {
                    // Twice, since the node waits for it before it uses datagrams at all.
                    for _ in 0..2 {
                        self.send_packet(
                            now,
                            Packet {
                                response,
                                ..Packet::default()
                            },
                            None,
                            to,
                            carriers,
                        );
                    }
                } else if is_probe {
                    // The node would not miss an acknowledgement for a while yet.
                    if prober.probed(now) && prober.heard_at.is_some() {
                        self.send_piece_reliably(now, 0..0, carriers);
                    }
                    self.send_packet(
                        now,
                        Packet {
                            is_probe,
                            ..Packet::default()
                        },
                        None,
                        to,
                        carriers,
                    );
                }
            }
            End::Node(challenger) => {
                if let Some((challenge, to, bytes)) = challenger.take_owed(now) {
                    // An open route has carried full datagrams already.
                    let (challenge, is_probe) = (Some(challenge), self.route.is_none());
                    self.build(
                        &Packet {
                            challenge,
                            is_probe,
                            ..Packet::default()
                        },
                        None,
                        carriers.buffer(),
                    );
                    if carriers.buffer().len() <= bytes {
                        carriers.send_datagram(to);
                    }
                }
            }
        }
    }

    fn ack_address(&self, now: Moment) -> Option<A> {
        match &self.end {
            End::Client { node, prober, .. } => (prober
                .heard_at
                .is_some_and(|at| now.since(at) < ACKS_END_AFTER))
            .then_some(*node),
            End::Node(_) => self.route,
        }
    }

    /// Since when an acknowledgement has been owed.
    #[inline]
    fn unanswered_since(&self) -> Option<Moment> {
        let period = match self.sending.is_missing_pieces {
            true => ACK_PERIOD,
            false => self.policies().0.ack_period,
        };
        let oldest = self.outgoing.oldest_flight()?.max(self.sending.held_up_at);
        let newest = self.outgoing.newest_flight()?.max(oldest);
        Some((oldest + period).min(newest + ACK_PERIOD))
    }

    /// When to send the stream's end again and ask what has come.
    #[inline]
    fn question_due(&self) -> Option<Moment> {
        let (since, asked_at) = (self.unanswered_since()?, self.sending.asked_at);
        // A node also asks with its frames, so only its questions since the last answer count.
        let in_vain = asked_at.since(match self.is_client() {
            true => since,
            false => since.max(self.sending.answered_at),
        });
        let wait = (self.quality.answer_time().max(self.spacing.queue()))
            .max(in_vain.min(QUESTION_GAP_MAX));
        Some(since.max(asked_at) + wait)
    }

    #[inline]
    fn failure_due(&self) -> Option<Moment> {
        let since = self.unanswered_since()?.max(self.passing_until());
        Some(since + PATIENCE + 2 * self.quality.round_trip_unjammed())
    }

    fn fail(&mut self, now: Moment, carriers: &mut impl Carriers<A>) {
        self.finish(now, carriers);
        (self.route, self.sending.keeps_until) = (None, now + KEPT_AFTER_FAILURE);
        match &mut self.end {
            End::Client { prober, .. } => prober.failed(now),
            End::Node(challenger) => challenger.failed(now),
        }
    }

    /// Sends all that is kept by the route that has just opened.
    fn relaunch(&mut self, now: Moment, carriers: &mut impl Carriers<A>) {
        let (to, kept) = (
            self.route.expect("a route has opened"),
            self.outgoing.kept(),
        );
        if self.outgoing.may_repeat(&kept) {
            self.sending.must_relaunch = false;
            self.launch(now, kept, to, carriers);
        } else if self.is_client() {
            // A client that fails probes at once, and would be here again after a round trip.
            // So it leaves these bytes to the WebSocket alone, as it does a large message.
            self.finish(now, carriers);
            self.start_check(now);
            self.outgoing.skip(0);
        } else {
            self.fail(now, carriers);
        }
    }

    #[inline]
    fn launch(&mut self, now: Moment, range: Range<u64>, to: A, carriers: &mut impl Carriers<A>) {
        let policy = self.policies().0;
        let copies = match policy.always_copies && !self.quality.is_congested() {
            true => COPIES_MAX,
            false => self.quality.copies(self.sealer.packets_sealed()),
        };
        for piece in pieces(range) {
            let length = piece.end - piece.start;
            let (copies, room) = match self.spacing.is_spaced() {
                true => (COPIES_MAX, length + self.room_for_copies(now, length)),
                false => (copies, PIECE_BYTES_MAX),
            };
            let with_copies =
                (self.outgoing).launch(now, piece, (policy, copies), room.min(PIECE_BYTES_MAX));
            let wants_ack = self.asks_early(now);
            self.send_piece(now, with_copies, wants_ack, to, carriers);
        }
    }

    /// A node follows a link that loses or queues more closely than its client would tell unasked.
    #[inline]
    fn asks_early(&mut self, now: Moment) -> bool {
        let period = match self.spacing.is_spaced() {
            true => SPACED_ASK_PERIOD,
            false => ACK_PERIOD,
        };
        let asks = self.spacing.take_doubt()
            || !self.is_client()
                && (self.quality.is_troubled(self.sealer.packets_sealed())
                    || self.spacing.is_spaced())
                && now.since(self.sending.asked_at.max(self.sending.answered_at)) >= period;
        if asks {
            self.sending.asked_at = now;
        }
        asks
    }

    /// Fills the gaps that the peer has reported, but each at most once in a round trip.
    fn repair(&mut self, now: Moment, carriers: &mut impl Carriers<A>) {
        let Some(to) = self.route.filter(|_| !self.sending.gaps.is_empty()) else {
            return;
        };
        let (kept, (repaired_until, repaired_at)) = (self.outgoing.kept(), self.sending.repaired);
        let is_recent = now.since(repaired_at) < self.queued_round_trip() + ACK_WAIT / 2;
        let mut floor = kept.start.max(if is_recent { repaired_until } else { 0 });
        // A second loss would cost another round trip.
        let times = 1 + u8::from(self.quality.copies_repairs() && !self.spacing.is_spaced());
        for gap in std::mem::take(&mut self.sending.gaps) {
            for piece in pieces(gap.start.max(floor)..gap.end.min(kept.end)) {
                if !self.outgoing.may_repeat(&piece) {
                    return self.fail(now, carriers);
                }
                (floor, self.sending.repaired) = (piece.end, (piece.end, now));
                (0..times).for_each(|_| self.send_piece(now, piece.clone(), false, to, carriers));
            }
        }
    }

    fn send_message_reliably(
        &mut self,
        now: Moment,
        message: &[u8],
        keeps: bool,
        carriers: &mut impl Carriers<A>,
    ) {
        let (header, stream_bytes) = self.begin_reliably(now, message.len(), carriers);
        carriers.send_reliably(&header, message);
        match keeps {
            true => _ = self.outgoing.push(message),
            false => self.outgoing.skip(stream_bytes),
        }
    }

    /// Passes over a message that the caller sends by the WebSocket itself, before any other call.
    /// Returns what must precede it in the same WebSocket message.
    pub fn send_apart(
        &mut self,
        now: Moment,
        message_bytes: usize,
        carriers: &mut impl Carriers<A>,
    ) -> Vec<u8> {
        let (header, stream_bytes) = self.begin_reliably(now, message_bytes, carriers);
        self.outgoing.skip(stream_bytes);
        header
    }

    /// Returns a message's header for the WebSocket, and the room that it takes in the stream.
    fn begin_reliably(
        &mut self,
        now: Moment,
        message_bytes: usize,
        carriers: &mut impl Carriers<A>,
    ) -> (Vec<u8>, usize) {
        self.finish(now, carriers);
        self.start_check(now);
        self.sending.last_reliable_at = now;
        let mut header = self.outgoing.end().to_bytes();
        let position_bytes = header.len();
        (message_bytes as u64).encode(&mut header);
        let stream_bytes = header.len() - position_bytes + message_bytes;
        (header, stream_bytes)
    }

    pub(super) fn send_piece_reliably(
        &mut self,
        now: Moment,
        range: Range<u64>,
        carriers: &mut impl Carriers<A>,
    ) {
        self.sending.last_reliable_at = now;
        match range.is_empty() {
            true => carriers.send_reliably(&0u64.to_bytes(), &[]),
            false => carriers.send_reliably(&range.start.to_bytes(), self.outgoing.bytes(&range)),
        }
    }

    #[inline]
    pub(super) fn send_piece(
        &mut self,
        now: Moment,
        range: Range<u64>,
        wants_ack: bool,
        to: A,
        carriers: &mut impl Carriers<A>,
    ) {
        let number = self.sealer.packets_sealed() + 1;
        let is_timed = if wants_ack && !self.is_client() {
            self.quality.time(now, number);
            true
        } else if self.spacing.is_spaced() {
            (self.quality).times_in_queue(now, number, self.spacing.queue())
        } else {
            (self.quality).times(now, number, self.policies().0.ack_period)
        };
        let packet = Packet {
            wants_ack,
            is_timed,
            ..Packet::default()
        };
        self.send_packet(now, packet, Some(range), to, carriers);
    }

    /// Adds an acknowledgement if there is news. A client always does, so that each of its packets
    /// is large enough to be answered by a challenge.
    #[inline]
    fn send_packet(
        &mut self,
        now: Moment,
        mut packet: Packet<'_>,
        piece: Option<Range<u64>>,
        to: A,
        carriers: &mut impl Carriers<A>,
    ) {
        if self.acks.due.is_some() || self.is_client() {
            let (position, acks) = (self.incoming.position(), &mut self.acks);
            let packets_missing = self.opener.packets_missing() as u16;
            packet.ack = Some(Ack {
                position,
                packets_missing,
                gaps: self.incoming.gaps(),
            });
            let held_ms = |since| u16::try_from(now.since(since).as_millis()).ok();
            packet.timing =
                (acks.timed.take()).and_then(|(number, since)| Some((number, held_ms(since)?)));
            (acks.sent_at, acks.position, acks.pause_at) = (now, position, None);
            // The repair may be in a queue, which each report makes longer.
            let period = |since| (now.since(since) / 2).clamp(ACK_WAIT, ACK_PERIOD);
            acks.due = acks.gap_since.map(|since| now + period(since));
        }
        self.build(&packet, piece, carriers.buffer());
        carriers.send_datagram(to);
    }

    #[inline]
    pub(super) fn build(
        &mut self,
        packet: &Packet<'_>,
        piece: Option<Range<u64>>,
        out: &mut Vec<u8>,
    ) {
        out.clear();
        if let End::Client { path, .. } = &self.end {
            out.extend_from_slice(&path.0);
        }
        let header_bytes = header_bytes(self.is_client());
        out.resize(header_bytes, 0);
        let piece = piece.map(|range| (range.start, self.outgoing.bytes(&range)));
        Packet {
            piece,
            ..packet.clone()
        }
        .write(out);
        if packet.is_probe {
            out.resize(DATAGRAM_BYTES_MAX - TAG_BYTES, 0);
        }
        self.sealer.seal(out, header_bytes);
        assert!(out.len() <= DATAGRAM_BYTES_MAX, "a datagram is too large");
    }
}

#[inline]
fn pieces(range: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let starts = range.clone().step_by(PIECE_BYTES_MAX as usize);
    starts.map(move |start| start..range.end.min(start + PIECE_BYTES_MAX))
}
