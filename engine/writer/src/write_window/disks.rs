//! The stage from the writer until its records are durable.
//!
//! A sync takes all that waits. So it takes long both on a slow disk, which carries any load, and on one
//! that lacks bandwidth. Only a small sync tells which. Before late records count as load, the writer
//! lets the disks run empty and gives them such a *probe*. That costs a full disk next to nothing.

use super::rate::Rate;
use super::{HALF_TIME, LATE, Step, share_kept};
use std::collections::VecDeque;
use std::time::Duration;
use worldkeep_schema::Moment;

/// What a probe shows holds for this time, and for so many of its syncs.
const PROBE_HOLDS: (Duration, u32) = (Duration::from_millis(300), 16);

#[derive(Default)]
pub(super) struct Disks {
    /// Where each slice that is not durable ends, and when it was written.
    slices: VecDeque<(u64, Moment)>,
    /// When the writer last heard of any that are, and where those end.
    synced: (Moment, u64),
    /// Until then further news is of the same sync.
    heard_until: Moment,
    /// What a small sync has lately taken at most.
    sync_time: Duration,
    /// Whether the last one took longer than expected.
    was_surprise: bool,
    /// The last sync that was late, unless a later one was on time.
    late: Option<Synced>,
    has_queue: bool,
    probe: Option<Probe>,
    probe_holds_until: Moment,
}

#[derive(Clone, Copy)]
struct Synced {
    step: Step,
    /// For how long its oldest record had been on the way.
    took: Duration,
}

#[derive(Clone, Copy, Eq, PartialEq)]
enum Probe {
    Due,
    Sent,
}

impl Synced {
    /// A record may wait for the sync before its own, and the voters' syncs are out of step.
    fn is_late_for(self, sync_time: Duration) -> bool {
        self.took > 3 * sync_time + LATE
    }

    /// Whether its size explains most of its time.
    fn was_full(self, rate: &Rate) -> bool {
        rate.unexplained(self.step) < (self.step.time / 2).max(LATE / 2)
    }
}

impl Disks {
    pub(super) fn sync_time(&self) -> Duration {
        self.sync_time
    }

    pub(super) fn is_late(&self) -> bool {
        self.late.is_some()
    }

    pub(super) fn has_queue(&self) -> bool {
        self.has_queue
    }

    /// For a writer whose window is full. Until then it need not know.
    pub(super) fn probe_if_late(&mut self, now: Moment) {
        if self.is_late() && (!self.has_queue || now >= self.probe_holds_until) {
            self.probe.get_or_insert(Probe::Due);
        }
    }

    pub(super) fn is_next_a_probe(&self) -> bool {
        self.probe == Some(Probe::Due) && self.slices.is_empty()
    }

    /// A probe is to have a sync to itself.
    pub(super) fn holds_writer(&self) -> bool {
        self.probe.is_some() && !self.slices.is_empty()
    }

    pub(super) fn wrote(&mut self, now: Moment, end: u64) {
        if self.is_next_a_probe() {
            // The wait for it is no load, and may be long.
            (self.probe, self.has_queue) = (Some(Probe::Sent), false);
        }
        self.slices.push_back((end, now));
    }

    /// Where the last slice before this position begins.
    pub(super) fn last_slice(&self, end: u64) -> u64 {
        let earlier = self.slices.partition_point(|it| it.0 < end);
        (earlier.checked_sub(1)).map_or(self.synced.1, |last| self.slices[last].0)
    }

    pub(super) fn synced(&mut self, now: Moment, end: u64, rate: &mut Rate) {
        let Some(&(_, written_at)) = self.slices.front().filter(|it| it.0 <= end) else {
            return;
        };
        let (before, start) = std::mem::replace(&mut self.synced, (now, end));
        let (began, is_first) = (before.max(written_at), written_at >= before);
        let time = now.since(began);
        // The voters' syncs are out of step, so one may have had more than has now become durable.
        let waiting = self.slices.partition_point(|it| match is_first {
            true => it.1 < began + HALF_TIME / 2,
            false => it.1 < began,
        });
        let bytes = self.slices[waiting - 1].0.max(end) - start;
        while self.slices.pop_front_if(|it| it.0 <= end).is_some() {}
        // The writer hears of one sync in several parts.
        if !is_first && now <= self.heard_until {
            return;
        }
        self.heard_until = now + time / 16;
        let took = now.since(written_at);
        let faded = 1.0 - share_kept(now.since(before), self.sync_time);
        self.sync_time -= self.sync_time.saturating_sub(took).mul_f64(faded);
        let step = Step { bytes, time };
        match self.probe.take_if(|it| *it == Probe::Sent) {
            Some(_) => self.judge_probe(now, rate.unexplained(step), rate),
            None => self.judge_sync(now, Synced { step, took }, is_first, rate),
        }
    }

    fn judge_sync(&mut self, now: Moment, sync: Synced, is_first: bool, rate: &Rate) {
        // On a disk that has lost bandwidth, each sync would allow a longer one.
        let is_surprise = sync.is_late_for(self.sync_time);
        if !(std::mem::replace(&mut self.was_surprise, is_surprise) && is_surprise) {
            self.sync_time = self.sync_time.max(rate.unexplained(sync.step));
        }
        let is_late = sync.is_late_for(self.sync_time);
        // The head of a burst is on time even on a full disk.
        if is_late || !is_first || self.slices.is_empty() {
            self.late = is_late.then_some(sync);
            let is_probed = self.has_queue || now < self.probe_holds_until;
            self.has_queue = is_late && is_probed && sync.was_full(rate);
        }
    }

    fn judge_probe(&mut self, now: Moment, probed: Duration, rate: &mut Rate) {
        self.late = self.late.filter(|sync| sync.is_late_for(probed));
        self.has_queue = self.late.is_some_and(|sync| sync.was_full(rate));
        self.sync_time = match self.is_late() {
            true => self.sync_time.clamp(probed, 2 * probed),
            false => self.sync_time.max(probed),
        };
        // Neither the disks' delay nor their known bandwidth explains that sync.
        if let Some(sync) = self.late.filter(|_| !self.has_queue) {
            rate.lower_to(sync.step);
        }
        self.probe_holds_until = now + PROBE_HOLDS.0 + PROBE_HOLDS.1 * self.sync_time;
    }
}
