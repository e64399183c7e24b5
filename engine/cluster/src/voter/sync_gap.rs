//! Finds how often a rationed disk can sync.
//!
//! Such a disk is quick until its allowance is spent, and then stalls until it gets more. Syncs that
//! are kept just far enough apart carry the same entries in larger groups, and meet no stall.

use std::time::Duration;

use worldkeep_schema::Moment;

/// A sync has stalled if it took this long, and several times as long as is usual.
const STALL_MIN: Duration = Duration::from_millis(8);
const STALL_FACTOR: u32 = 4;
/// Stalls that take less than one part in so many of the time are left alone.
const STALL_SHARE: u32 = 100;
/// Stalls with fewer syncs between them are one disturbance, and show no rate.
const SYNCS_MIN: u32 = 4;
/// Bounds what it costs to mistake other stalls for a ration.
const GAP_MAX: Duration = Duration::from_millis(8);
/// The gap shrinks to nothing in this time, slowly at first, in case the ration has been raised.
const LIFETIME: Duration = Duration::from_secs(120);
/// A pause of this length renews the allowance as a stall does.
const QUIET_MIN: Duration = Duration::from_millis(250);
/// A first gap goes this soon, since any disk stalls now and then. A ration brings the stalls back.
const TRIAL: Duration = Duration::from_secs(12);
/// A stall this long that takes half of the time needs no trial.
const PLAIN_STALL: Duration = Duration::from_millis(60);
/// Stalls must have cost this many times the gap that is to prevent them. Otherwise the odd short one
/// would set a gap, and each later one would widen it.
const STALLED_GAPS_MIN: u32 = 12;
/// Larger syncs stall for their bytes, which no gap would make fewer.
const SYNC_BYTES_MAX: usize = 64 << 10;
const STALL_MEMORY: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct SyncGap {
    usual: Duration,
    stalled_at: Option<Moment>,
    synced_at: Moment,
    /// When the last stall or quiet spell ended, and how many syncs have ended since.
    stretch: (Moment, u32),
    stretch_bytes: usize,
    /// The sum of the frequent stalls since the gap was last set.
    stalled_for: Duration,
    /// The gap, and when it was found.
    found: (Duration, Moment),
    /// Whether stalls came back as an earlier gap shrank.
    is_confirmed: bool,
}

impl SyncGap {
    /// The least time from the start of one sync to that of the next.
    pub fn at(&self, now: Moment) -> Duration {
        let (gap, found_at) = self.found;
        let age = now
            .since(found_at)
            .div_duration_f64(self.lifetime())
            .min(1.0);
        gap.mul_f64(1.0 - age * age)
    }

    fn lifetime(&self) -> Duration {
        if self.is_confirmed { LIFETIME } else { TRIAL }
    }

    pub fn appended(&mut self, bytes: usize) {
        self.stretch_bytes = self.stretch_bytes.saturating_add(bytes);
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
        if started.since(std::mem::replace(&mut self.synced_at, now)) >= QUIET_MIN {
            (self.stretch, self.stretch_bytes) = ((started, 0), 0);
        }
        self.stretch.1 = self.stretch.1.saturating_add(1);
        if !has_stalled {
            return;
        }
        self.stalled_at = Some(now);
        // The allowance had been renewed at both ends, so what lies between was all that the disk gives.
        let (began, syncs) = std::mem::replace(&mut self.stretch, (now, 0));
        let gap = now.since(began) / syncs * 5 / 4;
        let is_frequent = now.since(began) <= STALL_SHARE * took;
        let are_small = std::mem::take(&mut self.stretch_bytes) / syncs as usize <= SYNC_BYTES_MAX;
        self.stalled_for = took + self.stalled_for * u32::from(is_frequent && are_small);
        let is_worth_it = gap
            <= GAP_MAX
                .min(took / 2)
                .min(self.stalled_for / STALLED_GAPS_MIN);
        if is_frequent && are_small && syncs >= SYNCS_MIN && is_worth_it {
            let (gap, age) = (gap.max(self.at(now)), now.since(self.found.1));
            let is_recent = !self.found.0.is_zero() && age <= self.lifetime() + TRIAL;
            let is_plain = took >= PLAIN_STALL && now.since(began) <= 2 * took;
            self.is_confirmed = is_plain || (is_recent && (self.is_confirmed || age >= TRIAL / 6));
            (self.found, self.stalled_for) = ((gap, now), Duration::ZERO);
        }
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
