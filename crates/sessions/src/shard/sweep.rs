//! Visits every connection a few times a second, a slice at a time, for all that depends on time:
//! heartbeats, timeouts, retries, draining, and the bound on all outboxes together.

use super::{ConnectionId, Phase, Shard};
use std::time::Duration;
use worldkeep_protocol::{CLIENT_SILENCE_MAX, CloseReason, HEARTBEAT_PERIOD};
use worldkeep_schema::Moment;

const SLICES: usize = 5;
const SLICE_PERIOD: Duration = Duration::from_millis(25);
/// Quiet for this long, a connection gets a heartbeat: in time, though it may wait a whole round.
const QUIET_MAX: Duration = HEARTBEAT_PERIOD.saturating_sub(Duration::from_millis(175));
const HIGH_WATER_PERIOD: Duration = Duration::from_secs(5);
/// Connections that a draining shard sends away in each slice.
const DRAINED_PER_SLICE: usize = 25;
const COUNTED_AT_ONCE_BYTES: usize = 16 << 10;

#[derive(Default)]
pub(super) struct Sweep {
    due: Moment,
    slice: usize,
    queued_bytes: [usize; SLICES],
    /// For this period and the last.
    high_water: [usize; 2],
    high_water_since: Moment,
}

impl Sweep {
    pub fn queued_bytes(&self) -> usize {
        self.queued_bytes.iter().sum()
    }

    pub fn note_outbox(&mut self, bytes: usize) {
        self.high_water[0] = self.high_water[0].max(bytes);
    }

    pub fn outbox_bytes_max(&self) -> usize {
        self.high_water[0].max(self.high_water[1])
    }
}

impl Shard {
    /// Returns when the next slice is due.
    pub(super) fn sweep(&mut self, now: Moment) -> Option<Moment> {
        if self.status.connections == 0 {
            self.sweep = Sweep::default();
            return None;
        }
        if now < self.sweep.due {
            return Some(self.sweep.due);
        }
        if now.since(self.sweep.high_water_since) >= HIGH_WATER_PERIOD {
            self.sweep.high_water = [0, self.sweep.high_water[0]];
            self.sweep.high_water_since = now;
        }
        let slice = (self.sweep.slice + 1) % SLICES;
        let mut to_drain = if self.draining { DRAINED_PER_SLICE } else { 0 };
        let mut queued_bytes = 0;
        for slot in (slice..self.connections.len()).step_by(SLICES) {
            if let Err(reason) = self.visit(now, slot, &mut to_drain) {
                self.close(ConnectionId(slot as u32), reason);
            }
            queued_bytes += self.queued_bytes(slot);
        }
        self.sweep.queued_bytes[slice] = queued_bytes;
        if self.sweep.queued_bytes() > self.config.queued_bytes_max {
            self.drop_largest_holders();
        }
        self.sweep.slice = slice;
        self.sweep.due = now + SLICE_PERIOD;
        Some(self.sweep.due)
    }

    /// Large messages can arrive faster than the sweep would find them, so they count at once.
    pub(super) fn count_held(&mut self, bytes: usize) {
        if bytes >= COUNTED_AT_ONCE_BYTES {
            self.sweep.queued_bytes[self.sweep.slice] += bytes;
            if self.sweep.queued_bytes() > self.config.queued_bytes_max {
                self.drop_largest_holders();
            }
        }
    }

    fn visit(&mut self, now: Moment, slot: usize, to_drain: &mut usize) -> Result<(), CloseReason> {
        let (connection, frame) = (&mut self.connections[slot], &mut self.frames[slot]);
        let silence = now.since(connection.heard_at);
        let session = match &mut connection.phase {
            Phase::Live(session) => session,
            Phase::Greeting if silence > self.config.greeting_max => {
                return Err(CloseReason::Silent);
            }
            Phase::Opening if silence > self.config.greeting_max => {
                return Err(CloseReason::Unavailable(
                    "the primary does not answer".into(),
                ));
            }
            Phase::Greeting | Phase::Opening | Phase::Ended => return Ok(()),
        };
        if silence > CLIENT_SILENCE_MAX {
            return Err(CloseReason::Silent);
        }
        // A client with a call under way goes last, or the call would take a reconnect longer.
        if *to_drain > 0 && (session.requests.is_idle() || self.status.connections <= *to_drain) {
            *to_drain -= 1;
            return Err(CloseReason::Unavailable("it is being drained".into()));
        }
        connection.idle_messages = 0;
        session
            .requests
            .retry(now, self.config.resend_after, &mut self.uplink);
        if session.tell_limit(frame) {
            self.pacer.hurry(slot as u32, frame);
        }
        if !frame.scheduled && now.since(connection.written_at) >= QUIET_MAX {
            frame.trim();
            frame.heartbeat(self.offset);
            self.pacer.schedule(now, slot as u32, frame);
        }
        self.check_lag(now, slot)?;
        self.advance_session(slot as u32);
        Ok(())
    }

    fn queued_bytes(&self, slot: usize) -> usize {
        let connection = &self.connections[slot];
        let session = match &connection.phase {
            Phase::Live(session) => session,
            Phase::Opening => return connection.hello_bytes,
            Phase::Greeting | Phase::Ended => return 0,
        };
        let blocked_bytes = connection.blocked.map_or(0, |blocked| blocked.bytes);
        let outgoing = self.frames[slot].bytes().len() + connection.sealed.bytes() + blocked_bytes;
        outgoing + session.reads.held_bytes()
    }

    /// Stalled connections go first, so that a healthy client keeps its snapshot.
    fn drop_largest_holders(&mut self) {
        let mut holders: Vec<_> = (0..self.connections.len())
            .map(|slot| {
                (
                    self.connections[slot].blocked.is_some(),
                    self.queued_bytes(slot),
                    slot,
                )
            })
            .collect();
        holders.sort_unstable();
        let mut total: usize = holders.iter().map(|holder| holder.1).sum();
        while total > self.config.queued_bytes_max
            && let Some((_, bytes, slot)) = holders.pop()
        {
            self.close(ConnectionId(slot as u32), CloseReason::Lagging);
            total -= bytes;
        }
        self.sweep.queued_bytes = [total / SLICES; SLICES];
    }
}
