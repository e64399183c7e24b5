//! The delta batches that a group has not finished.
//!
//! They are read a little at a time, in turns with the sockets. Committed state, and through it the
//! writer, waits for them. But the writer does not wait for the slowest node, and all of a group's
//! clients hear of commits in one order. So if rows with a crowd of subscribers come faster than they
//! can be copied and written, enough of those subscribers are closed for the others to stay current.

use super::unsent_batches::UnsentBatches;
use super::{ConnectionGroup, ConnectionSlot};
use crate::messages::{BatchEntry, DeltaBatch};
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;
use worldkeep_protocol::CloseReason;
use worldkeep_schema::{Moment, Timestamp};

/// What a delivery costs besides its bytes, as a number of bytes.
pub(super) const DELIVERY_COST: usize = 16;
/// Longer rows are shared, and cost no more.
const ROW_COST_MAX: usize = 1 << 10;
/// The pace is judged after this much work. A backlog that is too long is cut to two such periods.
const PERIOD: Duration = Duration::from_millis(125);
/// How many periods' work a backlog may be.
const PERIODS_MAX: usize = 12;
/// The same if it still grows after as many periods, by when the writer would have been held back.
const PERIODS_GROWING_MAX: usize = 4;
/// The rest of a longer turn is not work: the thread was put aside.
const TURN_MAX: Duration = Duration::from_millis(50);
/// Closing a socket, and admitting its client who comes straight back, costs as much as many frames.
const THINNED_PER_FLUSH: usize = 8;
const PREFETCHED_CALLERS_MAX: usize = 64;

#[derive(Default)]
pub(super) struct Backlog {
    delta_batches: VecDeque<Arc<DeltaBatch>>,
    /// Of the first delta batch.
    entries_read: usize,
    /// The cost of what has been read since the last flush.
    pub turn_cost: usize,
    /// While there is a backlog.
    period: Option<Period>,
    unsent: UnsentBatches,
}

#[derive(Default)]
struct Period {
    /// How many came before it.
    number: usize,
    last_turn: Moment,
    worked: Duration,
    entries_read: usize,
    entries_at_start: usize,
}

impl ConnectionGroup {
    /// What it has no room or time for now is read by later flushes.
    pub fn add_delta_batch(&mut self, now: Moment, delta_batch: &Arc<DeltaBatch>) {
        let callers = delta_batch.entries.iter().filter_map(|entry| match entry {
            BatchEntry::Committed { connection, .. } if connection.group == self.number => {
                Some(connection.slot)
            }
            _ => None,
        });
        let callers = Vec::from_iter(callers.take(PREFETCHED_CALLERS_MAX).map(ConnectionSlot));
        self.prefetch(callers.iter().copied());
        self.backlog.delta_batches.push_back(delta_batch.clone());
        self.read_backlog(now);
    }

    pub(super) fn has_backlog_to_read(&self) -> bool {
        !self.backlog.delta_batches.is_empty() && !self.has_too_much_to_write()
    }

    #[inline]
    pub(super) fn may_read_on(&self) -> bool {
        self.backlog.turn_cost <= self.config.turn_cost_max() && !self.has_too_much_to_write()
    }

    /// Once for each flush.
    pub(super) fn tend_backlog(&mut self, now: Moment) {
        self.read_backlog(now);
        let backlog = &mut self.backlog;
        backlog.turn_cost = 0;
        if backlog.delta_batches.is_empty() {
            return backlog.period = None;
        }
        let period = backlog.period.get_or_insert(Period {
            last_turn: now,
            ..Period::default()
        });
        period.worked += now.since(period.last_turn).min(TURN_MAX);
        period.last_turn = now;
        if period.worked < PERIOD {
            return;
        }
        let all: usize = backlog
            .delta_batches
            .iter()
            .map(|it| it.entries.len())
            .sum();
        let (waiting, read) = (all - backlog.entries_read, period.entries_read);
        let number = period.number + 1;
        let is_growing = number >= PERIODS_GROWING_MAX && waiting > period.entries_at_start;
        // One period says little of the pace.
        let is_too_long = number > 1 && waiting > PERIODS_MAX * read;
        *period = Period {
            number,
            last_turn: now,
            entries_at_start: waiting,
            ..Period::default()
        };
        if is_too_long || (is_growing && waiting > PERIODS_GROWING_MAX * read) {
            // The next period would count the time that closing takes.
            backlog.period = None;
            self.thin_crowds((2 * read) as f64 / waiting as f64);
        }
    }

    /// Once for each flush, after its writes.
    pub(super) fn review_unsent_batches(&mut self, now: Moment) {
        self.backlog.unsent.review(now, self.pacer.lateness(now));
    }

    /// Once for each flush.
    pub(super) fn close_some_thinned(&mut self) {
        let count = THINNED_PER_FLUSH.min(self.thinned.len());
        for slot in self.thinned.drain(..count) {
            // The socket may have ended since, and the slot gone to another connection.
            if std::mem::take(&mut self.connections[slot as usize].is_in_thinned) {
                self.closing.push(slot);
            }
        }
    }

    fn read_backlog(&mut self, now: Moment) {
        while self.may_read_on()
            && let Some(delta_batch) = self.backlog.delta_batches.pop_front()
        {
            let from = std::mem::take(&mut self.backlog.entries_read);
            self.note_age(now, &delta_batch.entries[from..]);
            let end = self.read_delta_batch(now, &delta_batch, from);
            if let Some(period) = &mut self.backlog.period {
                period.entries_read += end - from;
            }
            if end < delta_batch.entries.len() {
                self.backlog.entries_read = end;
                return self.backlog.delta_batches.push_front(delta_batch);
            }
            self.backlog.unsent.add(now, delta_batch);
        }
    }

    fn note_age(&mut self, now: Moment, entries: &[BatchEntry]) {
        let first = entries.iter().find_map(|entry| match entry {
            BatchEntry::Transaction { time, .. } => Some(Timestamp::from(*time)),
            _ => None,
        });
        if let Some(time) = first {
            (self.pacer).set_age_micros((now.0 as i64).saturating_sub(time.0));
        }
    }

    /// Closes those who cost most, until the crowds' work has shrunk to this share.
    #[cold]
    fn thin_crowds(&mut self, share: f64) {
        let entries = (self.backlog.delta_batches.iter()).flat_map(|delta_batch| {
            (delta_batch.entries.iter()).map(|entry| (&delta_batch.deltas, entry))
        });
        let unread = entries.skip(self.backlog.entries_read);
        let transactions = unread.filter_map(|(deltas, entry)| match entry {
            BatchEntry::Transaction { steps, .. } => Some((deltas, *steps)),
            _ => None,
        });
        let row_cost = |bytes: usize| DELIVERY_COST + bytes.min(ROW_COST_MAX);
        let costs = self.fanout.crowd_costs(transactions, row_cost);
        let is_open = |&(_, slot): &(usize, u32)| self.frames[slot as usize].limit > 0;
        let mut subscribers = Vec::from_iter(costs.into_iter().zip(0..).filter(is_open));
        subscribers.sort_unstable();
        let mut total: usize = subscribers.iter().map(|subscriber| subscriber.0).sum();
        // Less work than that is not why a thread is behind.
        let total_max = ((total as f64 * share) as usize).max(self.config.queued_bytes_max / 2);
        let closing_before = self.closing.len();
        while total > total_max
            && let Some((cost, slot)) = subscribers.pop()
        {
            total -= cost;
            self.close(ConnectionSlot(slot), CloseReason::Lagging);
        }
        for slot in self.closing.drain(closing_before..) {
            self.connections[slot as usize].is_in_thinned = true;
            self.thinned.push_back(slot);
            // Or its place in the pacer's queue would take a turn from those who stay.
            let frame = &mut self.frames[slot as usize];
            frame.ticket = frame.ticket.wrapping_add(1);
        }
        // Their removal is at the end of the backlog, and until then each row would visit them.
        (self.fanout).drop_connections(|slot| self.frames[slot as usize].limit == 0);
    }
}
