//! The bound on what a group holds for all its clients together.
//!
//! Whatever is added is summed at once, and every so many bytes all connections are counted anew.
//! While too much waits only for its turn to be written, the group reads no further transaction.
//! So the bound itself is reached only by clients that do not take what they are sent.
//!
//! Downloads are not part of it. They had room in the node's share before they were built.

use super::sealed::FRAME_OVERHEAD_BYTES;
use super::{Connection, ConnectionGroup, ConnectionSlot, Phase};
use std::time::Duration;
use worldkeep_budget::Reservation;
use worldkeep_protocol::CloseReason;
use worldkeep_schema::Moment;
use worldkeep_schema::limits::SNAPSHOT_BYTES_MAX;

/// Any link may be this far behind for a moment.
const BEHIND_MIN: Duration = Duration::from_millis(500);
/// Queries of this size in all come on top of the bound, so that however low it is, a client can ask.
const ASKED_BYTES_FREE: usize = 64 << 10;
const INCOMPLETE_BYTES_MAX: usize = 64 << 20;
const LINGERING_BYTES_MAX: usize = 32 << 20;

#[derive(Default)]
pub(super) struct HeldMemory {
    /// As of the last count.
    pub bytes: usize,
    /// Added since then.
    uncounted: usize,
    /// In outboxes whose sockets have room, without what is shared.
    unwritten: usize,
    /// In Hellos, queries and the requests that wait for those.
    asked: usize,
    /// Whether those that were spared keep the group past its bound.
    is_over: bool,
    has_loans: bool,
    overdraft: Option<Reservation>,
}

/// What the reader of a large transaction holds beyond its group's bound.
pub(super) struct Loan {
    among_loans: Reservation,
    among_downloads: Reservation,
}

impl Loan {
    fn bytes(&self) -> usize {
        self.among_loans.bytes()
    }
}

impl HeldMemory {
    pub fn note_sealed(&mut self) {
        self.uncounted += FRAME_OVERHEAD_BYTES;
    }

    pub fn note_written(&mut self, bytes: usize) {
        self.unwritten = self.unwritten.saturating_sub(bytes);
    }
}

impl Connection {
    fn asked_bytes(&self) -> usize {
        match &self.phase {
            Phase::Live(live) => live.reads.held_bytes() + live.requests.parked_bytes(),
            Phase::Opening | Phase::Admitted => self.hello_bytes,
            Phase::Greeting | Phase::Ended => 0,
        }
    }
}

impl ConnectionGroup {
    /// Changes [`crate::Config::memory_bytes`]. What no longer fits is closed at the next count.
    pub fn set_memory_bytes(&mut self, bytes: usize) {
        self.config.memory_bytes = bytes;
    }

    /// For a node that has more connections than its memory holds. Administrators stay.
    pub fn close_for_memory(&mut self, count: usize) {
        let slots = (0..self.connections.len()).rev().filter(|&slot| {
            let connection = &self.connections[slot];
            !connection.admin && !matches!(connection.phase, Phase::Ended)
        });
        for slot in Vec::from_iter(slots.take(count)) {
            let reason = "this node has more connections than its memory holds";
            self.close(
                ConnectionSlot(slot as u32),
                CloseReason::OverLimit(reason.into()),
            );
        }
    }

    /// For all messages that have arrived only in part.
    pub fn incomplete_bytes_max(&self) -> usize {
        INCOMPLETE_BYTES_MAX.min(self.config.memory_bytes / 4)
    }

    /// For all that the sockets of closed connections have yet to send.
    pub fn lingering_bytes_max(&self) -> usize {
        LINGERING_BYTES_MAX.min(self.config.memory_bytes / 8)
    }

    pub(super) fn has_too_much_to_write(&self) -> bool {
        self.held.is_over || self.held.unwritten > self.config.unwritten_bytes_max()
    }

    /// May close connections.
    #[inline]
    pub(super) fn count_held(&mut self, now: Moment, added_bytes: usize) {
        self.held.uncounted += added_bytes;
        if self.held.uncounted > self.config.uncounted_bytes_max() {
            self.count_all(now);
        }
    }

    /// May close connections.
    pub(super) fn count_all(&mut self, now: Moment) {
        let overdraft = self.held.overdraft.take();
        self.held = self.measure();
        let mut bytes_max = self.room() + self.held.asked.min(ASKED_BYTES_FREE);
        if self.held.bytes > bytes_max || self.held.has_loans {
            bytes_max += self.lend_to_large_readers();
        }
        if self.held.bytes > bytes_max {
            let frames = self.frames.iter_mut().zip(&self.connections);
            (frames.filter(|it| it.1.blocked.is_none())).for_each(|it| it.0.shrink());
            let mut overdraft = overdraft.unwrap_or_else(|| self.config.overdrafts.reserve(0));
            self.close_furthest_behind(now, bytes_max, &mut overdraft);
            self.held = self.measure();
            // The others must not wait for a reader that alone is more than the bound.
            self.held.is_over = self.held.bytes > bytes_max + overdraft.bytes();
            self.held.overdraft = Some(overdraft);
        }
        self.shed_a_download();
        self.shed_packers();
        self.shared.forget_unused();
        self.downloads.forget_unused();
        self.known_layouts.forget_unused();
    }

    /// Only a share that has shrunk is passed by more than the download that was admitted last, the loans, and the copies in delta batches.
    fn shed_a_download(&mut self) {
        let share = &self.config.downloads;
        let usual_excess = self.config.delta_batch_bytes_max
            + 3 * SNAPSHOT_BYTES_MAX
            + self.config.loans.held_bytes();
        if share.held_bytes().saturating_sub(share.bytes_max()) <= usual_excess {
            return;
        }
        let unsent =
            (self.connections.iter().zip(0..)).map(|(it, slot)| (it.sealed.download_bytes(), slot));
        if let Some((1.., slot)) = unsent.max() {
            self.close(ConnectionSlot(slot), CloseReason::Lagging);
        }
    }

    /// Only a share that has shrunk is passed by this much.
    fn shed_packers(&mut self) {
        let (share, mut connections) = (&self.config.aids, self.connections.iter_mut());
        while share.held_bytes() / 2 > share.bytes_max()
            && let Some(connection) = connections.next()
        {
            connection.packing.give_back();
        }
    }

    /// Makes each loan what its connection holds, if that is more than live traffic can come to. Returns their sum.
    fn lend_to_large_readers(&mut self) -> usize {
        let (config, mut lent) = (&self.config, 0);
        let lent_max = config.queued_bytes_max - config.queue_room();
        // Readers who lag for good must not keep all downloads waiting.
        config.loans.set_bytes_max(config.downloads.bytes_max() / 2);
        for slot in 0..self.connections.len() {
            let held = self.own_bytes(slot) + self.share_of_buffers(slot)
                - self.connections[slot].asked_bytes();
            let loan = &mut self.connections[slot].loan;
            if held <= 2 * config.outbox_bytes_max {
                *loan = None;
                continue;
            }
            let loan = loan.get_or_insert_with(|| Loan {
                among_loans: config.loans.reserve(0),
                among_downloads: config.downloads.reserve(0),
            });
            // A part of it may be enough, with the group's own room.
            let available = loan.bytes() + config.loans.free_bytes();
            _ = (loan.among_loans).try_resize(held.min(lent_max - lent).min(available));
            // A transaction cannot wait for room. If the share is full, the next downloads wait until it has left.
            loan.among_downloads.resize(loan.bytes());
            lent += loan.bytes();
        }
        lent
    }

    /// The bound, less what may be added before the next count.
    fn room(&self) -> usize {
        self.config.queue_room() - self.config.uncounted_bytes_max()
    }

    fn measure(&self) -> HeldMemory {
        let mut held = HeldMemory::default();
        for (slot, connection) in self.connections.iter().enumerate() {
            held.bytes += self.own_bytes(slot);
            held.asked += connection.asked_bytes();
            held.has_loans |= connection.loan.is_some();
            if matches!(connection.phase, Phase::Live(_)) && connection.blocked.is_none() {
                held.unwritten += self.frames[slot].own_bytes() + connection.sealed.own_bytes();
            }
        }
        held.bytes += self.shared.bytes();
        held
    }

    /// What is held for this connection alone.
    fn own_bytes(&self, slot: usize) -> usize {
        let (connection, frame) = (&self.connections[slot], &self.frames[slot]);
        if !matches!(connection.phase, Phase::Live(_)) {
            return connection.asked_bytes();
        }
        let blocked = (connection.blocked.as_ref()).map_or(0, |blocked| blocked.own_bytes);
        let outgoing = frame.own_bytes() + frame.spare_bytes() + connection.sealed.own_bytes();
        outgoing + blocked + connection.asked_bytes()
    }

    fn share_of_buffers(&self, slot: usize) -> usize {
        let connection = &self.connections[slot];
        let blocked = connection.blocked.iter().flat_map(|it| &it.portions);
        let all = (self.frames[slot].portions().iter()).chain(connection.sealed.portions());
        all.chain(blocked).map(|it| it.1.share_of_buffer()).sum()
    }

    /// For how long its socket has taken nothing, or its next live frame has waited. One that is
    /// reading a snapshot is not behind for that, however long it takes.
    fn time_behind(&self, now: Moment, slot: usize) -> Duration {
        let connection = &self.connections[slot];
        let since = match &connection.blocked {
            Some(blocked)
                if blocked.live_since.is_none()
                    && connection.sealed.is_at_long_answer()
                    && now.since(blocked.since) <= self.config.download_stall_max =>
            {
                None
            }
            Some(blocked) => Some(blocked.live_since.unwrap_or(blocked.since)),
            None => connection.sealed.next_live_since(),
        };
        since.map_or(Duration::ZERO, |since| now.since(since))
    }

    /// Outboxes that wait only for their turn to be written are spared, and the others make room.
    /// Among those that are not behind, or whose end would free little, the largest holders go first.
    /// Makes `overdraft` what the largest reader may hold beyond the bound.
    fn close_furthest_behind(
        &mut self,
        now: Moment,
        bytes_max: usize,
        overdraft: &mut Reservation,
    ) {
        let little = self.room() / self.status.connections.max(1) / 2;
        let (mut holders, mut spared, mut largest_reader) = (Vec::new(), 0, 0);
        for (slot, connection) in self.connections.iter().enumerate() {
            let lent = connection.loan.as_ref().map_or(0, |it| it.bytes());
            let mut bytes = (self.own_bytes(slot) + self.share_of_buffers(slot))
                .saturating_sub(lent)
                .max(connection.asked_bytes());
            let behind = Some(self.time_behind(now, slot)).filter(|&it| it >= BEHIND_MIN);
            let is_stalled = connection.blocked.is_some();
            if behind.is_none() && !is_stalled {
                spared += bytes - connection.asked_bytes();
                bytes = connection.asked_bytes();
            } else if behind.is_none() {
                largest_reader = largest_reader.max(bytes - connection.asked_bytes());
            }
            // It would come back for all its rows again, so it goes after the others whose sockets are full.
            let is_downloading = connection.sealed.download_bytes() > 0
                && connection.sealed.live_bytes() <= self.config.outbox_bytes_max;
            let rank = Some((behind, is_stalled && !is_downloading)).filter(|_| bytes > little);
            holders.extend((bytes > 0).then_some((rank, bytes, slot)));
        }
        holders.sort_unstable();
        // Some room is always left for the others.
        if !self.overdraw(
            overdraft,
            largest_reader.saturating_sub(self.room() / 8 * 7),
        ) {
            largest_reader = 0;
        }
        let excess = (spared + largest_reader).saturating_sub(self.room() / 8 * 7);
        let mut own_bytes: usize = (0..self.frames.len())
            .map(|slot| self.own_bytes(slot))
            .sum();
        while own_bytes + self.shared.bytes() > bytes_max + excess
            && let Some((.., slot)) = holders.pop()
        {
            own_bytes -= self.own_bytes(slot);
            self.close(ConnectionSlot(slot as u32), CloseReason::Lagging);
        }
    }

    /// One reader of the node always fits, or it would come back for the same bytes and be closed again.
    fn overdraw(&self, overdraft: &mut Reservation, bytes: usize) -> bool {
        let share = &self.config.overdrafts;
        share.set_bytes_max(self.config.loans.bytes_max());
        let fits = share.held_bytes() == overdraft.bytes() || overdraft.try_resize(bytes);
        overdraft.resize(if fits { bytes } else { 0 });
        fits
    }
}
