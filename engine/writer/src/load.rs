//! What work costs, and how loaded the writer is.
//!
//! Waits are measured on a *load clock*, which runs only while the writer works or waits for what
//! comes after it. A standstill, such as a migration or a pause of the process, hardly moves it, so
//! it delays calls and gets none refused.

use std::time::Duration;
use worldkeep_schema::Moment;

/// One piece of work counts for no more than this. Longer means that the thread was not running.
pub(crate) const WORK_MAX: Duration = Duration::from_millis(20);
/// One wait for the log or the nodes counts for no more than this. Longer is a standstill.
const STALL_MAX: Duration = Duration::from_millis(100);
/// A call that has waited this long shows that the writer is crowded,
const CROWDED_WAIT: Duration = Duration::from_millis(50);
/// which it is then taken to be for this long.
const CROWDING_LASTS: Duration = Duration::from_secs(2);
/// After each of these, what came before counts half.
const HALF_LIFE: Duration = Duration::from_millis(100);
const NANOS_PER_BYTE_MAX: u64 = 10_000;

#[derive(Default)]
pub(crate) struct Load {
    clock: Duration,
    now: Moment,
    /// How long the current wait has lasted.
    stall: Duration,
    recent: Recent,
    halved_at: Moment,
    /// Waits are put down to the records that filled the way, by their size.
    nanos_per_byte: u64,
    crowded_until: Moment,
}

#[derive(Default)]
struct Recent {
    stalled: Duration,
    bytes: u64,
    calls: u32,
    call_time: Duration,
    call_bytes: u64,
}

impl Load {
    #[inline]
    pub(crate) fn clock(&self) -> Duration {
        self.clock
    }

    /// `stalled` is how much of the time since the last call was spent waiting. Returns how much
    /// of that counts.
    pub(crate) fn advance(&mut self, now: Moment, stalled: Duration) -> Duration {
        let counted = stalled.min(STALL_MAX.saturating_sub(self.stall));
        self.stall += stalled;
        self.clock += counted;
        self.now = now;
        let recent = &mut self.recent;
        let halvings = now.since(self.halved_at).as_micros() / HALF_LIFE.as_micros();
        if halvings > 0 {
            let shift = halvings.min(31) as u32;
            recent.stalled /= 1 << shift;
            recent.bytes >>= shift;
            recent.calls >>= shift;
            recent.call_time /= 1 << shift;
            recent.call_bytes >>= shift;
            self.halved_at = now;
        }
        recent.stalled += counted;
        self.nanos_per_byte =
            (recent.stalled.as_nanos() as u64 / recent.bytes.max(1)).min(NANOS_PER_BYTE_MAX);
        counted
    }

    pub(crate) fn end_stall(&mut self) {
        self.stall = Duration::ZERO;
    }

    /// Counts work that took this long and wrote this much, and returns its cost.
    #[inline]
    pub(crate) fn add_work(&mut self, took: Duration, bytes: u64) -> Duration {
        let took = took.min(WORK_MAX);
        self.clock += took;
        self.recent.bytes += bytes;
        self.cost(took, bytes)
    }

    /// Also notes work that was so many calls of players.
    #[inline]
    pub(crate) fn note_calls(&mut self, count: u32, took: Duration, bytes: u64) {
        self.recent.calls += count;
        self.recent.call_time += took.min(WORK_MAX);
        self.recent.call_bytes += bytes;
    }

    /// Of the players' recent calls.
    pub(crate) fn mean_cost(&self) -> Duration {
        self.cost(self.recent.call_time, self.recent.call_bytes) / self.recent.calls.max(1)
    }

    #[inline]
    fn cost(&self, took: Duration, bytes: u64) -> Duration {
        took + Duration::from_nanos(self.nanos_for(bytes))
    }

    /// The waits that so many bytes of records cause.
    #[inline]
    pub(crate) fn nanos_for(&self, bytes: u64) -> u64 {
        bytes * self.nanos_per_byte
    }

    /// Takes how long a call has waited, and returns whether that shows crowding.
    #[inline]
    pub(crate) fn note_wait(&mut self, wait: Duration) -> bool {
        let is_long = wait > CROWDED_WAIT;
        if is_long {
            self.note_crowding();
        }
        is_long
    }

    pub(crate) fn note_crowding(&mut self) {
        self.crowded_until = self.now + CROWDING_LASTS;
    }

    #[inline]
    pub(crate) fn is_crowded(&self) -> bool {
        self.now < self.crowded_until
    }
}
