//! Hands frames to the sockets.

use super::pacer::Turn;
use super::sealed::SealedFrame;
use super::{
    Blocked, ConnectionGroup, ConnectionSlot, LinkReport, Phase, Sent, SharedFrame, Sockets,
};
use std::time::Duration;
use worldkeep_schema::Moment;
use worldkeep_store::Burst;

/// Frames written before calls and new delta batches get their turn.
const FRAMES_PER_FLUSH: usize = 96;
/// The same for long frames, which would keep the short ones of all other clients waiting.
const LONG_BYTES_PER_FLUSH: usize = 1 << 20;
/// A frame that may fit in datagrams is joined, even if it has shared bytes.
const JOINED_BYTES_MAX: usize = 8 << 10;
/// For a client that sees only whole messages. It takes half a second at 64 kbit/s.
const SHORT_PART_BYTES: usize = 4 << 10;
/// A frame that grows past this saves no more packets by waiting.
const SPACED_BYTES_MAX: u32 = 3 << 10;
/// Of a longer frame, the processor fetches the rest by itself.
const PREFETCHED_BYTES_MAX: usize = 512;
/// See [`Sockets::prefetch`].
pub const PREFETCH_STEPS: usize = 4;

impl ConnectionGroup {
    /// Writes frames that are due. Call [`ConnectionGroup::poll`] afterwards: there may be more.
    pub fn flush(&mut self, now: Moment, sockets: &mut impl Sockets) {
        self.tend_backlog(now);
        self.pacer.begin_turn(now, &self.status);
        let queued = self.pacer.queued() + self.long_writes.len();
        (self.packing_time).begin_turn(queued, self.pacer.is_network_full(now));
        self.write_short_frames(now, sockets);
        self.write_long_frames(now, sockets);
        self.review_unsent_batches(now);
        self.close_some_thinned();
        for slot in std::mem::take(&mut self.closing) {
            self.write_last_frames(slot, sockets);
            sockets.close(ConnectionSlot(slot));
            self.forget_socket(slot);
        }
    }

    /// Whether there is room for packets that are not needed, such as copies.
    pub fn has_room(&self, now: Moment) -> bool {
        self.pacer.has_room(now)
    }

    /// Whether the next delta batch may bring a result that a caller waits for.
    pub fn awaits_results(&self) -> bool {
        self.uplink.pending_bytes > 0
    }

    /// How long frames are held to save the processor's time. A narrow network is no reason to work
    /// in larger bursts.
    pub fn processor_hold(&self, now: Moment) -> Duration {
        self.pacer.processor_hold(now)
    }

    /// Whether it is the node's own network that delays or drops packets, which copies would add to.
    pub fn is_network_full(&self, now: Moment) -> bool {
        self.pacer.is_network_full(now)
    }

    /// If many clients' links delay or lose more than they did, frames are held longer.
    pub fn hear_link(&mut self, now: Moment, report: LinkReport) {
        self.pacer.hear_link(now, report, &self.status);
    }

    /// Some of what a blocked socket had buffered is written.
    pub fn took_some(&mut self, now: Moment, connection: ConnectionSlot) {
        if let Some(blocked) = &mut self.connections[connection.0 as usize].blocked {
            blocked.since = now;
        }
    }

    /// All that a blocked socket had buffered is written.
    pub fn writable(&mut self, connection: ConnectionSlot) {
        let slot = connection.0;
        let connection = &mut self.connections[slot as usize];
        if connection.blocked.take().is_some() && !matches!(connection.phase, Phase::Ended) {
            self.pacer.hurry(slot, &mut self.frames[slot as usize]);
            self.advance_session(slot);
        }
    }

    /// The kernel's work pushes a connection out of the cache between two of its frames. Each step of
    /// fetching it needs the last one's memory, so it takes one for each frame that leaves before it.
    fn write_short_frames(&mut self, now: Moment, sockets: &mut impl Sockets) {
        if self.pacer.due(now) != Some(now) {
            return;
        }
        let burst = &mut Burst::default();
        for step in 0..PREFETCH_STEPS {
            for others in 0..PREFETCH_STEPS - step {
                self.prefetch_upcoming(step, others, sockets, burst);
            }
            burst.fetch();
        }
        for count in 0.. {
            if count >= FRAMES_PER_FLUSH && !self.pacer.is_overdue(now) {
                break;
            }
            for step in 0..PREFETCH_STEPS {
                self.prefetch_upcoming(step, PREFETCH_STEPS - step, sockets, burst);
            }
            burst.fetch();
            let Some(Turn { slot, is_urgent }) = self.pacer.next(now, &mut self.frames) else {
                break;
            };
            if is_urgent || !self.keep_apart(now, slot, sockets) {
                self.write_short_frame(now, slot, sockets);
            }
        }
    }

    /// Puts a frame off if its client's link has no room for it yet. Returns whether it did.
    #[inline]
    fn keep_apart(&mut self, now: Moment, slot: u32, sockets: &impl Sockets) -> bool {
        let connection = &mut self.connections[slot as usize];
        if !matches!(connection.phase, Phase::Live(_)) || !connection.sealed.is_empty() {
            return false;
        }
        let gap = sockets.frame_gap(ConnectionSlot(slot), now);
        let (frame, quiet) = (
            &mut self.frames[slot as usize],
            now.since(connection.written_at),
        );
        if gap <= quiet {
            return false;
        }
        let fills_in = quiet * SPACED_BYTES_MAX / frame.len().max(1) as u32;
        let gap = connection.vigil.allow_gap(gap.min(fills_in));
        if gap > quiet {
            (self.pacer).put_off(connection.written_at + gap, slot, frame);
        }
        gap > quiet
    }

    /// For the frame that leaves after so many others.
    #[inline(always)]
    fn prefetch_upcoming(
        &self,
        step: usize,
        others: usize,
        sockets: &impl Sockets,
        burst: &mut Burst,
    ) {
        let Some(slot) = self.pacer.upcoming(others) else {
            return;
        };
        let (frame, connection) = (
            &self.frames[slot as usize],
            &self.connections[slot as usize],
        );
        if step == 0 {
            burst.add_whole(frame);
            burst.add_whole(connection);
        } else if step == 2 {
            connection.packing.prefetch(burst);
            let bytes = frame.bytes();
            burst.add_whole(&bytes[..bytes.len().min(PREFETCHED_BYTES_MAX)]);
        }
        sockets.prefetch(step, ConnectionSlot(slot), burst);
    }

    /// A hint that these connections, which may have ended, are about to be heard from or answered.
    pub fn prefetch(&self, connections: impl Iterator<Item = ConnectionSlot> + Clone) {
        let connections = connections.filter_map(|it| self.connections.get(it.0 as usize));
        let mut burst = Burst::default();
        connections.clone().for_each(|it| burst.add_whole(it));
        burst.fetch();
        for connection in connections {
            if let Phase::Live(live) = &connection.phase {
                live.requests.prefetch(&mut burst);
            }
        }
        burst.fetch();
    }

    fn part_bytes(&self, slot: u32) -> usize {
        match self.connections[slot as usize].wants_short_parts {
            true => SHORT_PART_BYTES,
            false => usize::MAX,
        }
    }

    /// Gives the socket all that waits, whether or not it has room.
    fn write_last_frames(&mut self, slot: u32, sockets: &mut impl Sockets) {
        let part_bytes = self.part_bytes(slot);
        let sealed = &mut self.connections[slot as usize].sealed;
        if self.frames[slot as usize].len() > 0 {
            self.frames[slot as usize].seal(sealed);
        }
        while let Some(frame) = sealed.pop(part_bytes) {
            let bytes = SharedFrame::new(frame.bytes.into(), &frame.portions).into_bytes();
            sockets.send(ConnectionSlot(slot), &bytes);
        }
    }

    fn write_short_frame(&mut self, now: Moment, slot: u32, sockets: &mut impl Sockets) {
        let connection = &mut self.connections[slot as usize];
        let frame = &mut self.frames[slot as usize];
        if connection.blocked.is_some()
            || connection.is_in_long_writes
            || matches!(connection.phase, Phase::Ended)
        {
            // Marked as scheduled, it stays out of the pacer's queue until it is writable.
            frame.scheduled = true;
        } else if !connection.sealed.is_empty() {
            (frame.scheduled, connection.is_in_long_writes) = (true, true);
            self.long_writes.push_back(slot);
        } else if connection.wants_short_parts && frame.len() > SHORT_PART_BYTES {
            frame.seal_live(now, &mut connection.sealed);
            self.write_short_frame(now, slot, sockets);
        } else if !frame.portions().is_empty() {
            connection.sealed.until_answer_bytes = 0;
            let frame = frame.take(Some(now));
            self.write_sealed(now, slot, frame, sockets);
        } else if let len @ 1.. = frame.bytes().len() {
            connection.sealed.until_answer_bytes = 0;
            let message = (connection.packing).pack(frame.bytes(), &mut self.packing_time);
            let (sent, sent_bytes) = (sockets.send(ConnectionSlot(slot), message), message.len());
            frame.clear();
            self.note_sent(now, slot, sent, (sent_bytes, len), || Blocked {
                since: now,
                own_bytes: len,
                portions: Vec::new(),
                live_bytes: len,
                live_since: Some(now),
            });
        }
    }

    fn write_long_frames(&mut self, now: Moment, sockets: &mut impl Sockets) {
        let until_bytes = self.status.frame_bytes + LONG_BYTES_PER_FLUSH as u64;
        let until_frames = self.status.frames + FRAMES_PER_FLUSH as u64;
        while self.status.frame_bytes < until_bytes
            && self.status.frames < until_frames
            && let Some(slot) = self.long_writes.pop_front()
        {
            let part_bytes = self.part_bytes(slot);
            let connection = &mut self.connections[slot as usize];
            // The slot may have gone to another connection since.
            if !std::mem::take(&mut connection.is_in_long_writes)
                || !matches!(connection.phase, Phase::Live(_))
            {
                continue;
            }
            let frame = connection
                .sealed
                .pop(part_bytes)
                .expect("it waited with one");
            if self.write_sealed(now, slot, frame, sockets) == Sent::Done {
                self.frames[slot as usize].scheduled = false;
                self.write_short_frame(now, slot, sockets);
                self.advance_session(slot);
            }
        }
    }

    fn write_sealed(
        &mut self,
        now: Moment,
        slot: u32,
        frame: SealedFrame,
        sockets: &mut impl Sockets,
    ) -> Sent {
        let (id, own_bytes, live_bytes) =
            (ConnectionSlot(slot), frame.own_bytes(), frame.live_bytes());
        // A client says nothing until it has read its Welcome, whose frame may have a long schema.
        if frame.live_since.is_none() {
            self.heard(now, id);
        }
        let shared = |bytes: Vec<u8>| SharedFrame::new(bytes.into(), &frame.portions);
        let (packing, mut sent_bytes) = (&mut self.connections[slot as usize].packing, frame.len);
        let mut send = |plain: &[u8]| {
            let message = packing.pack(plain, &mut self.packing_time);
            sent_bytes = message.len();
            sockets.send(id, message)
        };
        let (sent, kept_bytes, portions) = if frame.portions.is_empty() {
            (send(&frame.bytes), frame.len, Vec::new())
        } else if frame.len <= JOINED_BYTES_MAX {
            let joined = shared(frame.bytes).into_bytes();
            (send(&joined), frame.len, Vec::new())
        } else {
            (
                sockets.send_shared(id, shared(frame.bytes)),
                own_bytes,
                frame.portions,
            )
        };
        self.note_sent(now, slot, sent, (sent_bytes, own_bytes), || Blocked {
            since: now,
            own_bytes: kept_bytes,
            portions,
            live_bytes,
            live_since: frame.live_since,
        });
        sent
    }

    #[inline]
    fn note_sent(
        &mut self,
        now: Moment,
        slot: u32,
        sent: Sent,
        (len, own_bytes): (usize, usize),
        blocked: impl FnOnce() -> Blocked,
    ) {
        let connection = &mut self.connections[slot as usize];
        self.pacer.spend(now);
        self.status.frames += 1;
        self.status.frame_bytes += len as u64;
        self.held.note_written(own_bytes);
        connection.written_at = now;
        match sent {
            Sent::Blocked => {
                let frame = &mut self.frames[slot as usize];
                (self.held).note_written(frame.own_bytes() + connection.sealed.own_bytes());
                (connection.blocked, frame.scheduled) = (Some(blocked()), true);
                frame.limit = frame.limit.min(self.config.blocked_frame_bytes());
                frame.shrink();
            }
            Sent::Done => {}
        }
    }
}
