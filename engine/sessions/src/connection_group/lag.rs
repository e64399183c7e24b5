//! Tells a client that lags from one that is reading a burst.
//!
//! The world can write more in a moment than any link carries, so the size of a backlog alone says
//! little. A client may pass its outbox's bound for a while, as long as its socket takes bytes.

use super::outbox::OpenFrame;
use super::{ConnectionGroup, ConnectionSlot, Phase};
use worldkeep_protocol::CloseReason;
use worldkeep_schema::Moment;
use worldkeep_schema::limits::TRANSACTION_BYTES_MAX;

impl ConnectionGroup {
    /// Seals the frames that have overflowed. Call it between transactions.
    #[inline]
    pub(super) fn seal_overflowed(&mut self, now: Moment) {
        while let Some(slot) = self.overflowed.pop() {
            self.seal_if_overflowed(now, slot);
        }
    }

    /// May close the connection.
    pub(super) fn seal_if_overflowed(&mut self, now: Moment, slot: u32) {
        let (connection, frame) = (
            &mut self.connections[slot as usize],
            &mut self.frames[slot as usize],
        );
        if !matches!(connection.phase, Phase::Live(_)) {
            return;
        }
        let limit = |frame: &OpenFrame| match connection.blocked {
            Some(_) => self.config.blocked_frame_bytes() + frame.len() - frame.bytes().len(),
            None => usize::MAX,
        };
        frame.limit = limit(frame).min(self.config.frame_bytes());
        if !frame.has_overflowed() {
            return;
        }
        frame.seal_live(now, &mut connection.sealed);
        frame.limit = limit(frame).min(self.config.frame_bytes());
        self.held.note_sealed();
        if let Err(reason) = self.check_lag(now, slot as usize) {
            self.close(ConnectionSlot(slot), reason);
        }
    }

    pub(super) fn check_lag(&mut self, now: Moment, slot: usize) -> Result<(), CloseReason> {
        let (connection, config) = (&mut self.connections[slot], &self.config);
        let blocked = connection.blocked.as_ref();
        let stalled_for = now.since(blocked.map_or(now, |blocked| blocked.since));
        let waiting = self.frames[slot].len()
            + connection.sealed.live_bytes()
            + blocked.map_or(0, |blocked| blocked.live_bytes);
        // Another frame may fill before the next check.
        let by_next_check = waiting + config.frame_bytes();
        // A client that is one large tick behind is no slower than one that is a small one behind.
        let frames = (blocked.map(|it| it.live_bytes).into_iter())
            .chain(connection.sealed.live_sizes())
            .chain([self.frames[slot].len(), config.frame_bytes()]);
        let lag = frames.scan(0, |sum, bytes| {
            *sum += bytes.min(config.frame_bytes() + TRANSACTION_BYTES_MAX);
            Some(*sum)
        });
        let is_over = |bytes_max| by_next_check > bytes_max && lag.clone().any(|it| it > bytes_max);
        let is_burst = is_over(config.outbox_bytes_max);
        let burst_bytes_max = config.burst_bytes_max.max(config.outbox_bytes_max);
        // All bytes count toward the memory that one client may take of its group's.
        let is_too_large = is_over(burst_bytes_max)
            || by_next_check > burst_bytes_max.max(config.queue_room() / 2);
        connection.burst_since = is_burst.then(|| connection.burst_since.unwrap_or(now));
        let is_lagging = connection.burst_since.is_some_and(|since| {
            stalled_for > config.burst_stall_max || now.since(since) > config.stall_max
        });
        let keeps_others_waiting = stalled_for > config.download_stall_max
            && connection.sealed.download_bytes() > 0
            && config.lacks_room_for_downloads();
        if is_lagging || is_too_large || keeps_others_waiting || stalled_for > config.stall_max {
            return Err(CloseReason::Lagging);
        }
        self.sweep.note_outbox(waiting);
        Ok(())
    }
}
