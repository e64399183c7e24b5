//! The stage from the durable log until the writer hears that the nodes have applied it.

use super::rate::Rate;
use super::{ALONE_BYTES, BYTES_MIN, LATE, QUEUE_TIME, Step};
use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;
use worldkeep_schema::Moment;

/// A late record has met a standstill and no queue, if nothing at all was applied for this long.
const STANDSTILL: Duration = Duration::from_millis(100);
/// A way that seems to have grown longer is believed for good after so many trips.
const TRIAL_TRIPS: u32 = 8;
/// No trial begins for this long after another, or after a queue. A narrow way that also stutters
/// would have its delay raised again and again.
const TRIAL_REST: Duration = Duration::from_secs(2);
/// A full way has no gaps. After so many trips with one, it is left to run empty and is timed anew.
const GAPS_MAX: u32 = 4;

#[derive(Default)]
pub(super) struct Nodes {
    pub(super) round_trip: Duration,
    /// The batches that are durable and not applied.
    fed: VecDeque<Fed>,
    /// When the writer last heard of any, and where those end.
    applied: (Moment, u64),
    /// What this stage takes with no queue.
    delay: Option<Duration>,
    delay_rose_at: Moment,
    trial: Option<Trial>,
    no_trial_until: Moment,
    /// About the largest of the last steps that were on time.
    usual_step_bytes: u64,
    was_late: bool,
    has_queue: bool,
    /// How many trips in a row have had a gap despite a queue, and when the last gap ended.
    gaps: (u32, Moment),
    is_draining: bool,
}

struct Fed {
    index: u64,
    end: u64,
    at: Moment,
    /// Whether no more than [`ALONE_BYTES`] were before its last slice.
    is_alone: bool,
}

/// While the way seems to have grown longer.
struct Trial {
    earlier_delay: Duration,
    began: Moment,
    until: Moment,
}

impl Nodes {
    pub(super) fn delay(&self) -> Duration {
        self.delay.unwrap_or_default().max(self.round_trip)
    }

    pub(super) fn has_queue(&self) -> bool {
        self.has_queue
    }

    pub(super) fn holds_writer(&self) -> bool {
        self.is_draining
    }

    /// `last_slice` is the position of the last slice before `end`.
    pub(super) fn fed(&mut self, at: Moment, index: u64, last_slice: u64, end: u64) {
        let start = self.fed.back().map_or(self.applied.1, |it| it.end);
        if end > start {
            let is_alone = last_slice.max(start) - self.applied.1 <= ALONE_BYTES;
            self.fed.push_back(Fed {
                index,
                end,
                at,
                is_alone,
            });
        }
    }

    /// Returns the position of this index, if it is news.
    pub(super) fn applied(
        &mut self,
        now: Moment,
        index: u64,
        sync_time: Duration,
        rate: &Rate,
    ) -> Option<u64> {
        let oldest_at = self.fed.front()?.at;
        let newest = std::iter::from_fn(|| self.fed.pop_front_if(|it| it.index <= index)).last()?;
        let (before, start) = std::mem::replace(&mut self.applied, (now, newest.end));
        let step = Step {
            bytes: newest.end - start,
            time: now.since(before.max(oldest_at)),
        };
        let (took, unexplained) = (now.since(newest.at), rate.unexplained(step));
        self.try_longer_way(now, step, took);
        // A slow way can only be told from a narrow one while it is nearly empty. The least time
        // would not do: behind nodes that often stall, the window would be far too small.
        let delay = self.delay.unwrap_or(took);
        let is_small = step.time - unexplained < took / 3;
        let was_empty = newest.is_alone || (self.has_queue && oldest_at >= before && is_small);
        // It rises once for each trip, or it would follow a queue as that grows.
        let may_rise = was_empty && newest.at >= self.delay_rose_at;
        if may_rise || took <= delay {
            self.delay = Some((3 * delay + took) / 4);
        }
        if may_rise && took > delay {
            self.delay_rose_at = now;
            // Nothing was before it, so what passed for a queue is the way's own length.
            if self.has_queue {
                self.delay = Some(took);
            }
        }
        // A sync's records come all at once, and may take as long as it did.
        let is_late = took > delay + delay.saturating_sub(self.round_trip) + sync_time + LATE;
        // The head of a burst is on time even on a narrow way, so it says nothing until the rest follows.
        let is_head =
            newest.is_alone && (self.fed.back()).is_some_and(|it| it.end - newest.end > BYTES_MIN);
        if is_late || !is_head {
            let was_late = std::mem::replace(&mut self.was_late, is_late);
            self.has_queue = is_late && (was_late || step.time < STANDSTILL);
        }
        if self.has_queue {
            self.no_trial_until = now + TRIAL_REST;
            if unexplained > sync_time + LATE {
                self.note_gap(now - step.time..now);
            }
        }
        self.is_draining &= !self.fed.is_empty();
        Some(newest.end)
    }

    fn note_gap(&mut self, gap: Range<Moment>) {
        let (count, last) = self.gaps;
        let follows = gap.start.since(last) < QUEUE_TIME + 2 * self.delay() + LATE;
        self.gaps = ((count * u32::from(follows) + 1) % GAPS_MAX, gap.end);
        self.is_draining |= self.gaps.0 == 0;
    }

    /// A busy way is never empty, so its delay could not rise, and the window would close as if for a
    /// queue. So if it is late from one step to the next, with no more to carry, that counts as length
    /// at once. If it was a queue after all, the wider window makes that grow.
    fn try_longer_way(&mut self, now: Moment, step: Step, took: Duration) {
        let Some(delay) = self.delay else {
            return;
        };
        self.trial.take_if(|trial| now >= trial.until);
        let is_usual = step.bytes <= ALONE_BYTES.max(2 * self.usual_step_bytes);
        let has_jumped = is_usual && step.time > LATE && took > delay + LATE;
        let until = now + took * TRIAL_TRIPS;
        match &mut self.trial {
            None if has_jumped && now >= self.no_trial_until => {
                (self.delay, self.no_trial_until) = (Some(took), now + TRIAL_REST);
                self.trial = Some(Trial {
                    earlier_delay: delay,
                    began: now,
                    until,
                });
            }
            // The way there and the way back show their change one after the other.
            Some(trial) if has_jumped && took > now.since(trial.began) => {
                (self.delay, trial.until) = (Some(took), until);
            }
            Some(trial) if took > delay * 3 / 2 + LATE => {
                (self.delay, self.trial) = (Some(delay.min(trial.earlier_delay)), None);
            }
            _ if took <= delay + LATE => {
                self.usual_step_bytes = step.bytes.max(self.usual_step_bytes * 7 / 8);
            }
            _ => {}
        }
    }
}
