//! Visits every connection a few times a second, a slice at a time, for all that depends on time:
//! heartbeats, timeouts, retries, draining, and the bound on all outboxes together.

use super::fallback::QUIET_MAX;
use super::moves::drained;
use super::{ConnectionGroup, ConnectionSlot, Phase, overdue};
use std::time::Duration;
use worldkeep_protocol::{CLIENT_SILENCE_MAX, CloseReason, HEARTBEAT_PERIOD, ServerMessage};
use worldkeep_schema::Moment;

const SLICES: usize = 5;
const SLICE_PERIOD: Duration = Duration::from_millis(25);
const HIGH_WATER_PERIOD: Duration = Duration::from_secs(5);
/// Of the clients that do not move, a draining group closes so many in each slice, unless that would take too long.
const DRAINED_PER_SLICE: usize = 25;
const DRAIN_SLICES_MAX: usize = 320;
/// For this long a drain passes over clients with a call under way, which would take a reconnect longer.
const DRAIN_PATIENCE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Sweep {
    due: Moment,
    slice: usize,
    /// For this period and the last.
    high_water: [usize; 2],
    high_water_since: Moment,
    /// When the drain began, and how many connections go in each slice.
    drain: Option<(Moment, usize)>,
}

impl Sweep {
    pub fn note_outbox(&mut self, bytes: usize) {
        self.high_water[0] = self.high_water[0].max(bytes);
    }

    pub fn outbox_bytes_max(&self) -> usize {
        self.high_water[0].max(self.high_water[1])
    }
}

impl ConnectionGroup {
    /// Returns when the next slice is due.
    pub(super) fn sweep(&mut self, now: Moment) -> Option<Moment> {
        if self.status.connections == 0 {
            (self.sweep, self.held) = Default::default();
            return None;
        }
        if now >= self.sweep.due {
            // A thread whose turns are long would otherwise take five of them to come round.
            let missed = now.since(self.sweep.due).div_duration_f32(SLICE_PERIOD) as usize;
            (0..SLICES.min(1 + missed)).for_each(|_| self.sweep_slice(now));
            self.sweep.due = now + SLICE_PERIOD;
        }
        Some(self.sweep.due)
    }

    fn sweep_slice(&mut self, now: Moment) {
        if now.since(self.sweep.high_water_since) >= HIGH_WATER_PERIOD {
            self.sweep.high_water = [0, self.sweep.high_water[0]];
            self.sweep.high_water_since = now;
        }
        self.uplink.overdue_max = overdue::refusals_max(self.status.connections);
        let slice = (self.sweep.slice + 1) % SLICES;
        let per_slice = DRAINED_PER_SLICE.max(self.status.connections.div_ceil(DRAIN_SLICES_MAX));
        let drain = self.sweep.drain.unwrap_or((now, per_slice));
        self.sweep.drain = self.moves.occupancy.is_draining.then_some(drain);
        (self.moves).advance(now, SLICES as u32 * SLICE_PERIOD);
        let mut to_drain = self.sweep.drain.map_or(0, |(_, per_slice)| per_slice);
        for slot in (slice..self.connections.len()).step_by(SLICES) {
            if let Err(reason) = self.visit(now, slot, &mut to_drain) {
                self.close(ConnectionSlot(slot as u32), reason);
            }
        }
        if slice == 0 || self.has_too_much_to_write() {
            self.count_all(now);
        }
        self.sweep.slice = slice;
    }

    fn visit(&mut self, now: Moment, slot: usize, to_drain: &mut usize) -> Result<(), CloseReason> {
        let (connection, frame) = (&mut self.connections[slot], &mut self.frames[slot]);
        let silence = now.since(connection.heard_at);
        let live = match &mut connection.phase {
            Phase::Live(live) => live,
            Phase::Greeting if silence > self.config.greeting_max => {
                return Err(CloseReason::Silent);
            }
            Phase::Opening if silence > self.config.greeting_max => {
                return Err(CloseReason::Unavailable(
                    "the primary does not answer".into(),
                ));
            }
            // Only a live client can be asked to move. One that is moving here will soon be.
            Phase::Admitted
                if *to_drain > 0
                    && !(connection.mobility.arrival.is_accepted()
                        && self.moves.waits_for(&connection.mobility)) =>
            {
                *to_drain -= 1;
                return Err(drained());
            }
            // A client that gave up would only join the line again, with its read wasted. A frame
            // without items is all that may come before the Welcome.
            Phase::Admitted => {
                if !frame.scheduled && now.since(connection.written_at) >= QUIET_MAX {
                    frame.items();
                    self.pacer.schedule(now, slot as u32, frame);
                }
                return Ok(());
            }
            Phase::Greeting | Phase::Opening | Phase::Ended => return Ok(()),
        };
        if silence > CLIENT_SILENCE_MAX {
            return Err(CloseReason::Silent);
        }
        if *to_drain > 0
            && !self.moves.waits_for(&connection.mobility)
            && let Some((began, _)) = self.sweep.drain
            && (live.requests.is_idle()
                || self.status.connections <= *to_drain
                || now.since(began) >= DRAIN_PATIENCE)
        {
            *to_drain -= 1;
            return Err(drained());
        }
        if let Some(ask) = self.moves.ask(now, &mut connection.mobility) {
            self.config.metrics.moves_asked_total.inc();
            frame.message(&ServerMessage::Move(ask));
            self.pacer.hurry(slot as u32, frame);
        }
        connection.idle_messages = 0;
        live.requests
            .retry(now, self.config.resend_after, &mut self.uplink);
        if live.tell_limit(frame) {
            self.pacer.hurry(slot as u32, frame);
        }
        let quiet = now.since(connection.written_at);
        let seed = u64::from(self.number) << 32 | slot as u64;
        let is_spaced = connection.vigil.is_spaced;
        if let Some(fallback) = self.fallbacks.visit(&mut connection.vigil, seed, quiet) {
            frame.message(&ServerMessage::Fallback(fallback));
            match is_spaced {
                // It must hear of the longer silence before that begins.
                true => self.pacer.hurry(slot as u32, frame),
                false => self.pacer.schedule(now, slot as u32, frame),
            }
        }
        if !frame.scheduled && quiet >= connection.vigil.quiet_max() {
            frame.trim();
            frame.heartbeat(self.offset);
            self.pacer.schedule(now, slot as u32, frame);
        }
        // Pongs and refusals put off the heartbeat, but a client resumes from its offset.
        let (offset, since) = live.swept_offset;
        if offset != frame.announced || offset >= self.offset {
            live.swept_offset = (frame.announced, now);
        } else if !frame.is_behind && now.since(since) >= HEARTBEAT_PERIOD {
            frame.progress(self.offset);
            self.pacer.schedule(now, slot as u32, frame);
        }
        self.check_lag(now, slot)?;
        self.advance_session(slot as u32);
        Ok(())
    }
}
