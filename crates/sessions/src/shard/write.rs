//! Hands frames to the sockets.

use super::{Blocked, ConnectionId, Phase, Sent, Shard, Sockets};
use std::time::Duration;
use worldkeep_schema::Moment;
use worldkeep_store::Burst;

/// Frames written before calls and new releases get their turn.
const FRAMES_PER_FLUSH: usize = 96;
/// Of a longer frame, the processor fetches the rest by itself.
const PREFETCHED_BYTES_MAX: usize = 512;

impl Shard {
    /// Writes frames that are due. Call [`Shard::poll`] afterwards: there may be more.
    /// Returns how many it wrote.
    pub fn flush(&mut self, now: Moment, sockets: &mut impl Sockets) -> usize {
        let frames_before = self.status.frames;
        for _ in 0..FRAMES_PER_FLUSH {
            let Some(slot) = self.pacer.next(now, &mut self.frames) else {
                break;
            };
            self.prefetch_upcoming(sockets);
            self.write_frame(now, slot, sockets);
        }
        for slot in std::mem::take(&mut self.closing) {
            let last = self.frames[slot as usize].bytes();
            if last.is_empty() || sockets.send(ConnectionId(slot), last) != Sent::Broken {
                sockets.close(ConnectionId(slot));
            }
            self.forget_socket(slot);
        }
        (self.status.frames - frames_before) as usize
    }

    /// A flush that began at `start` has written this many frames. The packet budget follows that.
    pub fn learn_cost(&mut self, start: Moment, now: Moment, frames: usize) {
        if frames > 0 {
            self.pacer.learn_cost(now, frames, now.since(start));
        }
    }

    /// The round trip of a packet that left at `sent_at` was `delay` longer than its client's least.
    /// If many are, frames are held longer.
    pub fn learn_delay(&mut self, now: Moment, sent_at: Moment, delay: Duration) {
        self.pacer.learn_delay(now, sent_at, delay, &self.status);
    }

    /// All that a blocked socket had buffered is written.
    pub fn writable(&mut self, connection: ConnectionId) {
        let slot = connection.0;
        let connection = &mut self.connections[slot as usize];
        if connection.blocked.take().is_some() && matches!(connection.phase, Phase::Live(_)) {
            self.pacer.hurry(slot, &mut self.frames[slot as usize]);
            self.advance_session(slot);
        }
    }

    /// The kernel's work on each frame pushes the others out of the cache, and waiting for many
    /// at once takes little longer than for one.
    fn prefetch_upcoming(&mut self, sockets: &impl Sockets) {
        let upcoming: Vec<_> = self.pacer.take_upcoming().map(ConnectionId).collect();
        if upcoming.is_empty() {
            return;
        }
        let slots = upcoming.iter().map(|connection| connection.0 as usize);
        let mut burst = Burst::default();
        for slot in slots.clone() {
            burst.add_whole(&self.frames[slot]);
            burst.add_whole(&self.connections[slot]);
        }
        burst.fetch();
        for bytes in slots.map(|slot| self.frames[slot].bytes()) {
            burst.add_whole(&bytes[..bytes.len().min(PREFETCHED_BYTES_MAX)]);
        }
        burst.fetch();
        sockets.prefetch(&upcoming);
    }

    fn write_frame(&mut self, now: Moment, slot: u32, sockets: &mut impl Sockets) {
        let connection = &mut self.connections[slot as usize];
        let frame = &mut self.frames[slot as usize];
        if connection.blocked.is_some() || !matches!(connection.phase, Phase::Live(_)) {
            // Marked as scheduled, it stays out of the pacer's queue until it is writable.
            frame.scheduled = true;
            return;
        }
        let sealed = connection.sealed.pop();
        let bytes = sealed.as_ref().map_or(frame.bytes(), |(bytes, _)| bytes);
        if bytes.is_empty() {
            return;
        }
        let (sent, size) = (sockets.send(ConnectionId(slot), bytes), bytes.len());
        self.pacer.spend(now);
        self.status.frames += 1;
        self.status.frame_bytes += size as u64;
        connection.written_at = now;
        if sealed.is_none() {
            frame.clear();
        }
        match sent {
            Sent::Broken => self.disconnected(ConnectionId(slot)),
            Sent::Blocked => {
                let live_bytes = sealed.map_or(size, |(_, live_bytes)| live_bytes);
                connection.blocked = Some(Blocked {
                    since: now,
                    bytes: size,
                    live_bytes,
                });
                frame.scheduled = true;
            }
            Sent::Done if sealed.is_some() => {
                self.pacer.hurry(slot, frame);
                self.advance_session(slot);
            }
            Sent::Done => {}
        }
    }
}
