//! What a path does with the datagrams and WebSocket messages that come in.

use super::{End, Path, header_bytes};
use crate::datagram::DATAGRAM_BYTES_MAX;
use crate::datagram::incoming::Violation;
use crate::datagram::packet::{Ack, Packet, read_piece};
use crate::datagram::policy::{ACK_WAIT, PAUSE};
use worldkeep_schema::{Moment, Reader};

impl<A: Copy + Eq> Path<A> {
    /// One WebSocket message has come. `deliver` gets the messages that it completes.
    pub fn receive_reliable(
        &mut self,
        now: Moment,
        message: &[u8],
        deliver: &mut impl FnMut(&[u8]),
    ) -> Result<(), Violation> {
        let piece = read_piece(&mut Reader::new(message))?;
        if piece.0 > self.incoming.position() {
            return Err(Violation::Gap);
        }
        self.heard_websocket();
        if piece.1.is_empty() {
            self.sending.is_missing_pieces = true;
            self.end_spaced_patience();
        }
        self.take_piece(now, piece, deliver)
    }

    /// Returns false, having changed nothing, unless the datagram is genuine and new.
    #[inline]
    pub fn receive_datagram(
        &mut self,
        now: Moment,
        from: A,
        datagram: &mut [u8],
        deliver: &mut impl FnMut(&[u8]),
    ) -> Result<bool, Violation> {
        let (bytes, header_bytes) = (datagram.len(), header_bytes(!self.is_client()));
        let Some(opened) = self.opener.open(datagram, header_bytes) else {
            return Ok(false);
        };
        let packet = Packet::read(opened.text)?;
        if let Some(ack) = &packet.ack {
            self.take_ack(now, ack, opened.is_newest)?;
        }
        if let Some(timing) = packet.timing {
            let sample = self.quality.hear_timing(now, timing);
            if let Some((sent_at, queue)) = sample.filter(|_| !self.is_client()) {
                self.spacing.hear_queue(now, sent_at, queue);
            }
        }
        self.follow_route(now, from, bytes, &packet, opened.is_newest);
        if packet.is_timed {
            self.acks.timed = Some((opened.number as u16, now));
        }
        if packet.wants_ack {
            self.acks.due = Some(now);
        }
        if let Some((position, [])) = packet.piece {
            self.check.owes_sign = position > self.incoming.position();
        }
        packet
            .piece
            .map_or(Ok(()), |piece| self.take_piece(now, piece, deliver))?;
        Ok(true)
    }

    #[inline]
    fn follow_route(
        &mut self,
        now: Moment,
        from: A,
        bytes: usize,
        packet: &Packet,
        is_newest: bool,
    ) {
        let is_jammed = packet.is_probe && self.route == Some(from) && self.is_jammed();
        let (address, round_trip) = match &mut self.end {
            End::Client { node, prober, .. } => {
                // A challenge alone does not show that the node will send datagrams, so the
                // probes go on slowing down until it does.
                prober.heard(now, self.route.is_some() && packet.challenge.is_none());
                let Some(challenge) = packet.challenge else {
                    return;
                };
                (*node, prober.challenged(now, challenge))
            }
            End::Node(challenger) => {
                if let Some(round_trip) = challenger.first_round_trip(now) {
                    self.quality.hear_round_trip(now, round_trip);
                }
                if (packet.response).is_some_and(|response| self.shortcut.take_response(response)) {
                    return;
                }
                let proof =
                    (packet.response).and_then(|response| challenger.check(now, from, response));
                let Some(round_trip) = proof else {
                    // An old packet may have come by an old route, or been raced here by a thief.
                    let has_moved = is_newest && self.route.is_some_and(|route| route != from);
                    if has_moved || packet.is_probe && bytes == DATAGRAM_BYTES_MAX && !is_jammed {
                        challenger.consider(now, from, bytes, self.quality.round_trip());
                    }
                    return;
                };
                if challenger
                    .proved
                    .replace(from)
                    .is_some_and(|before| before != from)
                {
                    self.quality.start_afresh(self.sealer.packets_sealed());
                    self.spacing = Default::default();
                } else if self.route.is_none() && self.quality.is_jammed(round_trip) {
                    return challenger.failed(now);
                }
                (from, Some(round_trip))
            }
        };
        if self.route.replace(address) != Some(address) {
            self.outgoing.abandon_flights();
            self.shortcut.doubt();
            self.sending.must_relaunch = true;
        }
        if let Some(round_trip) = round_trip {
            self.quality.hear_round_trip(now, round_trip);
        }
    }

    fn take_ack(&mut self, now: Moment, ack: &Ack, is_newest: bool) -> Result<(), Violation> {
        if ack.position > self.outgoing.end() {
            return Err(Violation::FalseAck);
        }
        let has_advanced = ack.position > self.outgoing.acknowledged();
        self.outgoing.acknowledge(ack.position);
        self.note_answer();
        if !is_newest {
            return Ok(());
        }
        let (lost, sent) =
            (self.quality).hear_missing(ack.packets_missing, self.sealer.packets_sealed());
        self.spacing.hear_loss(lost, sent);
        let kept = self.outgoing.kept();
        if ack.position < kept.start {
            self.sending.held_up_at = now;
        }
        let sending = &mut self.sending;
        sending.gaps.clear();
        sending.gaps.extend(ack.gaps());
        sending.answered_at = now;
        if has_advanced {
            sending.passed_at = now;
        }
        sending.is_missing_pieces =
            !sending.gaps.is_empty() || sending.is_missing_pieces && !has_advanced;
        Ok(())
    }

    #[inline]
    fn take_piece(
        &mut self,
        now: Moment,
        piece: (u64, &[u8]),
        deliver: &mut impl FnMut(&[u8]),
    ) -> Result<(), Violation> {
        let policy = self.policies().1;
        let before = (self.incoming.position(), self.incoming.islands());
        self.incoming.take(piece, policy, deliver)?;
        let (position, islands) = (self.incoming.position(), self.incoming.islands());
        if position > before.0 && self.is_client() {
            self.acks.pause_at = Some(now + PAUSE);
        }
        let acks = &mut self.acks;
        acks.gap_since = (islands > 0).then(|| acks.gap_since.unwrap_or(now));
        let due = if islands > before.1 || position - acks.position >= policy.window_bytes / 4 {
            now
        } else if position > before.0 {
            (acks.sent_at + policy.ack_period).max(now + ACK_WAIT)
        } else {
            return Ok(());
        };
        acks.due = Some(acks.due.map_or(due, |earlier| earlier.min(due)));
        Ok(())
    }
}
