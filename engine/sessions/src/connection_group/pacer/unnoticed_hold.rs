//! How long a frame may wait, to save the processor's time, before a player could see it.
//!
//! That is what the way through the writer leaves of a fixed time. The primary's clock may be tens
//! of milliseconds from this node's, so a transaction's age only tells by how much it is later than
//! usual. See journal/frame-holding.md.

use std::time::Duration;

/// From a call's arrival until the frames with its changes are due.
pub(super) const UNSEEN: Duration = Duration::from_millis(14);
/// A frame may wait this long however slow the commit was.
pub(super) const HOLD_MIN: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(super) struct Unseen {
    /// Both are smoothed.
    commit_time: Duration,
    usual_age_micros: Option<i64>,
}

impl Unseen {
    /// A call took this long from its arrival until its commit came back.
    pub fn note_commit(&mut self, took: Duration) {
        self.commit_time = (7 * self.commit_time + took.min(UNSEEN)) / 8;
    }

    /// For the frames that a transaction begins. Its age may be off by any constant.
    pub fn hold_for(&mut self, age_micros: i64) -> Duration {
        let usual = self.usual_age_micros.get_or_insert(age_micros);
        let late_micros = age_micros.saturating_sub(*usual);
        *usual += late_micros / 32;
        let late = Duration::from_micros(late_micros.max(0) as u64);
        (UNSEEN - self.commit_time)
            .saturating_sub(late)
            .max(HOLD_MIN)
    }
}

#[test]
fn a_slow_or_late_commit_shortens_the_hold_and_the_primarys_clock_does_not() {
    let ms = Duration::from_millis;
    for (commit_ms, usual_hold_ms, late_hold_ms) in [(3, 11, 7), (12, 5, 5)] {
        for age in [-20_000, 2_000, 3_600_000_000] {
            let mut unseen = Unseen::default();
            (0..200).for_each(|_| unseen.note_commit(ms(commit_ms)));
            let holds = [age, age, age + 4_000].map(|age| unseen.hold_for(age).as_millis());
            assert_eq!(holds, [usual_hold_ms, usual_hold_ms, late_hold_ms]);
        }
    }
}
