//! The releases that a shard has not finished.
//!
//! They are read a little at a time, in turns with the sockets. Committed state, and through it the
//! writer, waits for them. But the writer does not wait for the slowest node, and all of a shard's
//! clients hear the story in one order. So if rows with a crowd of watchers come faster than they
//! can be copied and written, enough of those watchers are closed for the others to stay current.

use super::{ConnectionId, Shard};
use crate::messages::{Notice, Release};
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

#[derive(Default)]
pub(super) struct Backlog {
    releases: VecDeque<Arc<Release>>,
    /// Of the first release.
    notices_read: usize,
    /// The cost of what has been read since the last flush.
    pub turn_cost: usize,
    /// While there is a backlog.
    period: Option<Period>,
}

#[derive(Default)]
struct Period {
    /// How many came before it.
    number: usize,
    last_turn: Moment,
    worked: Duration,
    notices_read: usize,
    notices_at_start: usize,
}

impl Shard {
    /// What it has no room or time for now is read by later flushes.
    pub fn release(&mut self, now: Moment, release: &Arc<Release>) {
        self.backlog.releases.push_back(release.clone());
        self.read_backlog(now);
    }

    pub(super) fn has_backlog_to_read(&self) -> bool {
        !self.backlog.releases.is_empty() && !self.has_too_much_to_write()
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
        if backlog.releases.is_empty() {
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
        let all: usize = backlog.releases.iter().map(|it| it.notices.len()).sum();
        let (waiting, read) = (all - backlog.notices_read, period.notices_read);
        let number = period.number + 1;
        let is_growing = number >= PERIODS_GROWING_MAX && waiting > period.notices_at_start;
        // One period says little of the pace.
        let is_too_long = number > 1 && waiting > PERIODS_MAX * read;
        *period = Period {
            number,
            last_turn: now,
            notices_at_start: waiting,
            ..Period::default()
        };
        if is_too_long || (is_growing && waiting > PERIODS_GROWING_MAX * read) {
            // The next period would count the time that closing takes.
            backlog.period = None;
            self.thin_crowds((2 * read) as f64 / waiting as f64);
        }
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
            && let Some(release) = self.backlog.releases.pop_front()
        {
            let from = std::mem::take(&mut self.backlog.notices_read);
            self.note_age(now, &release.notices[from..]);
            let end = self.read_release(now, &release, from);
            if let Some(period) = &mut self.backlog.period {
                period.notices_read += end - from;
            }
            if end < release.notices.len() {
                self.backlog.notices_read = end;
                return self.backlog.releases.push_front(release);
            }
        }
    }

    fn note_age(&mut self, now: Moment, notices: &[Notice]) {
        let first = notices.iter().find_map(|notice| match notice {
            Notice::Transaction { time, .. } => Some(Timestamp::from(*time)),
            _ => None,
        });
        if let Some(time) = first {
            (self.pacer).set_age_micros((now.0 as i64).saturating_sub(time.0));
        }
    }

    /// Closes those who cost most, until the crowds' work has shrunk to this share.
    #[cold]
    fn thin_crowds(&mut self, share: f64) {
        let notices = (self.backlog.releases.iter())
            .flat_map(|release| (release.notices.iter()).map(|notice| (&release.deltas, notice)));
        let unread = notices.skip(self.backlog.notices_read);
        let transactions = unread.filter_map(|(deltas, notice)| match notice {
            Notice::Transaction { steps, .. } => Some((deltas, *steps)),
            _ => None,
        });
        let row_cost = |bytes: usize| DELIVERY_COST + bytes.min(ROW_COST_MAX);
        let costs = self.fanout.crowd_costs(transactions, row_cost);
        let is_open = |&(_, slot): &(usize, u32)| self.frames[slot as usize].limit > 0;
        let mut watchers = Vec::from_iter(costs.into_iter().zip(0..).filter(is_open));
        watchers.sort_unstable();
        let mut total: usize = watchers.iter().map(|watcher| watcher.0).sum();
        // Less work than that is not why a thread is behind.
        let total_max = ((total as f64 * share) as usize).max(self.config.queued_bytes_max / 2);
        let closing_before = self.closing.len();
        while total > total_max
            && let Some((cost, slot)) = watchers.pop()
        {
            total -= cost;
            self.close(ConnectionId(slot), CloseReason::Lagging);
        }
        for slot in self.closing.drain(closing_before..) {
            self.connections[slot as usize].is_in_thinned = true;
            self.thinned.push_back(slot);
            // Or its place in the pacer's queue would take a turn from those who stay.
            let frame = &mut self.frames[slot as usize];
            frame.ticket = frame.ticket.wrapping_add(1);
        }
        // Their removal is at the end of the backlog, and until then each row would visit them.
        (self.fanout).drop_viewers(|slot| self.frames[slot as usize].limit == 0);
    }
}
