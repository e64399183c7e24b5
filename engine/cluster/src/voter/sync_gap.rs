//! Finds how often a rationed disk can sync.
//!
//! Such a disk is quick until its allowance is spent, and then stalls until it gets more. Syncs that
//! are kept just far enough apart carry the same entries in larger groups, and meet no stall.
//!
//! A shared disk or a stolen CPU stalls syncs too, and a gap would only add to that. So a gap lasts
//! only if the stalls stop while it is kept, and come back when it is lifted.

use std::time::Duration;

use worldkeep_schema::Moment;

use crate::throughput::Throughput;

/// A sync has stalled if it took this long, and several times as long as is usual.
const STALL_MIN: Duration = Duration::from_millis(8);
const STALL_FACTOR: u32 = 4;
/// Stalls that take less of the time than this are left alone.
const STALLED_SHARE_MIN: f64 = 0.01;
/// Stalls with fewer syncs between them are one disturbance, and show no rate.
const SYNCS_MIN: u32 = 4;
/// Larger syncs stall for their bytes, which no gap would make fewer.
const SYNC_BYTES_MAX: usize = 64 << 10;
/// A gap is tried once so many stretches in a row have had about as many syncs.
const ALIKE_STRETCHES_MIN: u32 = 3;
/// It is tried for the time of so many, and fails at the second stall.
const TRIAL_STRETCHES: u32 = 8;
/// For this long after that, only much worse stalls get another trial.
const REST: Duration = Duration::from_secs(10);
/// A gap that has proved itself is lifted after this time, in case the ration has been raised.
const LIFETIME: Duration = Duration::from_secs(60);
/// Bounds what it costs to mistake other stalls for a ration.
const GAP_MAX: Duration = Duration::from_millis(8);
/// A pause of this length renews the allowance as a stall does.
const QUIET_MIN: Duration = Duration::from_millis(250);
/// It costs too much to wait for several stalls of this length.
const LONG_STALL: Duration = Duration::from_millis(60);
const STALL_MEMORY: Duration = Duration::from_secs(5);
const SECOND: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct SyncGap {
    usual: Duration,
    stalled_at: Option<Moment>,
    synced_at: Moment,
    recent_syncs: Throughput,
    /// The most syncs in any second of the last [`LIFETIME`] since a quiet spell, and when that was.
    busiest: (u64, Moment),
    /// When the allowance was last renewed, and what has been synced since.
    renewed_at: Moment,
    syncs: u32,
    bytes: usize,
    /// The syncs of the last stretch, and how many stretches in a row were like it.
    alike: (u32, u32),
    gap: Option<Gap>,
    /// What showed the gap that was lifted last, until the next stall.
    lifted: Option<Stretch>,
    /// The share of the last failed trial that stalls took, and when it failed.
    failed: (f64, Moment),
}

/// From a renewal of the allowance to the end of the next stall: all that a ration gives in that time.
#[derive(Clone, Copy)]
struct Stretch {
    time: Duration,
    syncs: u32,
    stall: Duration,
}

struct Gap {
    length: Duration,
    shown_by: Stretch,
    since: Moment,
    until: Moment,
    /// While it is on trial: how long syncs have stalled in spite of it.
    trial: Option<Duration>,
}

impl Stretch {
    fn stalled_share(self) -> f64 {
        self.stall.div_duration_f64(self.time)
    }

    fn gap(self) -> Duration {
        self.time / self.syncs * 5 / 4
    }

    fn could_be_of_ration(self) -> bool {
        self.syncs >= SYNCS_MIN
            && self.stalled_share() >= STALLED_SHARE_MIN
            && self.gap() <= GAP_MAX.min(self.stall / 2)
    }
}

impl Gap {
    fn lasting(now: Moment, shown_by: Stretch) -> Self {
        Self {
            length: shown_by.gap(),
            shown_by,
            since: now,
            until: now + LIFETIME,
            trial: None,
        }
    }

    fn on_trial(now: Moment, shown_by: Stretch) -> Self {
        Self {
            until: now + LIFETIME.min(TRIAL_STRETCHES * shown_by.time),
            trial: Some(Duration::ZERO),
            ..Self::lasting(now, shown_by)
        }
    }
}

impl SyncGap {
    /// The least time from the start of one sync to that of the next.
    pub fn at(&self, now: Moment) -> Duration {
        let gap = self.gap.as_ref().filter(|gap| now < gap.until);
        gap.map_or(Duration::ZERO, |gap| gap.length)
    }

    pub fn appended(&mut self, bytes: usize) {
        self.bytes = self.bytes.saturating_add(bytes);
    }

    /// Whether there is a gap, or a stall has just shown that the disk has no room for more.
    pub fn has_found_limit(&self, now: Moment) -> bool {
        let has_just_stalled = (self.stalled_at).is_some_and(|at| now.since(at) < STALL_MEMORY);
        has_just_stalled || !self.at(now).is_zero()
    }

    pub fn synced(&mut self, now: Moment, took: Duration) {
        let has_stalled = took >= STALL_MIN.max(STALL_FACTOR * self.usual);
        // The limit keeps a stall from passing for usual, and lets a disk that stays slow do so.
        self.usual = (7 * self.usual + took.min(2 * self.usual + STALL_MIN / 8)) / 8;
        let started = now - took;
        let was_quiet = started.since(std::mem::replace(&mut self.synced_at, now)) >= QUIET_MIN;
        self.count_sync(now, was_quiet);
        let lifted = self.gap.take_if(|gap| started >= gap.until);
        if was_quiet || lifted.is_some() {
            (self.renewed_at, self.syncs, self.bytes) = (started, 0, 0);
        }
        self.lifted = lifted.map(|gap| gap.shown_by).or(self.lifted);
        self.syncs = self.syncs.saturating_add(1);
        (self.lifted).take_if(|shown_by| self.syncs / 2 > shown_by.syncs);
        if has_stalled {
            self.stalled_at = Some(now);
            let stretch = Stretch {
                time: now.since(std::mem::replace(&mut self.renewed_at, now)),
                syncs: std::mem::take(&mut self.syncs),
                stall: took,
            };
            self.stalled(now, stretch);
        }
    }

    fn count_sync(&mut self, now: Moment, was_quiet: bool) {
        self.recent_syncs.add(now, 1);
        let count = self.recent_syncs.within(now, SECOND);
        if was_quiet || count >= self.busiest.0 || now.since(self.busiest.1) > LIFETIME {
            self.busiest = (count, now);
        }
    }

    fn stalled(&mut self, now: Moment, stretch: Stretch) {
        let are_small = std::mem::take(&mut self.bytes) / stretch.syncs as usize <= SYNC_BYTES_MAX;
        let is_suspect = are_small && stretch.could_be_of_ration();
        let (last_syncs, earlier) = self.alike;
        let is_alike = stretch.syncs.abs_diff(last_syncs) <= last_syncs / 4;
        let alike = u32::from(is_suspect) * (1 + u32::from(is_alike) * earlier);
        self.alike = (stretch.syncs, alike.min(ALIKE_STRETCHES_MIN));
        let is_regular = alike >= ALIKE_STRETCHES_MIN;
        let is_long = is_suspect && stretch.stall >= LONG_STALL;
        // A disk that has lately done far more has no such ration.
        let has_done_more = stretch.gap() * self.busiest.0 as u32 > 2 * SECOND;
        let is_plain = is_long && stretch.stalled_share() >= 0.5 && !has_done_more;
        let (failed_share, failed_at) = self.failed;
        let may_try = now.since(failed_at) >= REST || stretch.stalled_share() >= 2.0 * failed_share;

        match (&mut self.gap, self.lifted.take()) {
            (None, Some(shown_by)) => self.gap = Some(Gap::lasting(now, shown_by)),
            (None, None) if is_plain => self.gap = Some(Gap::lasting(now, stretch)),
            (None, None) if is_regular && may_try => self.gap = Some(Gap::on_trial(now, stretch)),
            (None, None) => {}
            (Some(gap), _) => match gap.trial {
                Some(Duration::ZERO) => gap.trial = Some(stretch.stall),
                Some(first) => {
                    let share = (first + stretch.stall).div_duration_f64(now.since(gap.since));
                    (self.gap, self.failed) = (None, (share, now));
                }
                // The ration has shrunk, or a checkpoint shares it.
                None if is_regular || is_long => gap.length = gap.length.max(stretch.gap()),
                None => {}
            },
        }
    }
}

/// Syncs as often as the gap allows for ten minutes. Returns the mean gap, and how many syncs stalled.
#[cfg(test)]
fn play(mut stall_at: impl FnMut(Moment) -> Duration) -> (Duration, u32) {
    let (sync, length) = (Duration::from_micros(500), Duration::from_secs(600));
    let (mut gap, mut now) = (SyncGap::default(), Moment(0));
    let (mut mean, mut stalls) = (0.0, 0);
    while now < Moment(0) + length {
        let (took, kept) = (sync + stall_at(now), gap.at(now));
        gap.synced(now + took, took);
        mean += kept.as_secs_f64() * took.max(kept).div_duration_f64(length);
        stalls += u32::from(took >= STALL_MIN);
        now = now + took.max(kept);
    }
    (Duration::from_secs_f64(mean), stalls)
}

#[test]
fn stalls_that_no_gap_prevents_set_next_to_none() {
    let mut random = fastrand::Rng::with_seed(1);
    // A host that takes the CPU away at a steady pace, and disks that others use.
    for (pause, stall) in [(88..89, 12..13), (1..400, 8..30), (1..3000, 8..150)] {
        let mut next = Moment(0) + SECOND;
        let (mean_gap, _) = play(|now| {
            if now < next {
                return Duration::ZERO;
            }
            let [pause, stall] = [&pause, &stall].map(|range| random.u64(range.clone()));
            next = now + Duration::from_millis(stall + pause);
            Duration::from_millis(stall)
        });
        assert!(mean_gap.as_micros() < 50, "{stall:?}: {mean_gap:?}");
    }
}

#[test]
fn a_ration_costs_about_one_stall_a_minute() {
    for allowance in [20, 60, 150] {
        let (mut period_end, mut left) = (Moment(0), 0);
        let (_, stalls) = play(|now| {
            let start = if left == 0 { now.max(period_end) } else { now };
            if start >= period_end {
                (period_end, left) = (start + SECOND / 10, allowance);
            }
            left -= 1;
            start.since(now)
        });
        assert!(stalls <= 15, "{stalls} stalls with {allowance}");
    }
}

#[test]
fn only_stalls_of_small_syncs_that_return_set_a_lasting_gap() {
    let ms = Duration::from_millis;
    let cases = [
        (1000, 1, [true, false]),
        (1000, 2, [true, true]),
        (200_000, 2, [false, false]),
    ];
    for (bytes, disturbances, has_gap) in cases {
        let (mut gap, mut now) = (SyncGap::default(), Moment(0));
        for _ in 0..disturbances {
            now = now + ms(3000);
            for took in [[1; 20].as_slice(), &[30]].concat().repeat(3) {
                now = now + ms(took);
                gap.appended(bytes);
                gap.synced(now, ms(took));
            }
        }
        let found = [0, 20_000].map(|later| !gap.at(now + ms(later)).is_zero());
        assert_eq!(found, has_gap, "{disturbances} times with {bytes} bytes");
    }
}

#[test]
fn the_odd_short_stall_sets_no_gap_and_a_plain_one_a_lasting_gap() {
    let ms = Duration::from_millis;
    for (period, stall, has_gap) in [(3, 10, false), (1, 100, true)] {
        let (mut gap, mut now) = (SyncGap::default(), Moment(0) + ms(1000));
        for took in [[0; 30].as_slice(), &[stall]].concat() {
            now = now + ms(period + took);
            gap.synced(now, ms(took));
        }
        let found = [0, 20_000].map(|later| !gap.at(now + ms(later)).is_zero());
        assert_eq!(found, [has_gap; 2]);
    }
}
