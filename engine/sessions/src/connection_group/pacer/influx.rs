//! Holds frames longer while a crowd comes back, so that its handshakes and snapshots get the processors.
//!
//! A busy thread spends all the time that it can get on shorter holds, and leaves the crowd none.
//! See journal/returning-players.md.

use std::time::Duration;
use worldkeep_schema::Moment;

const PERIOD: Duration = Duration::from_millis(100);
/// So many in one period are a crowd, which is over once so long has passed without such a period.
const CROWD_MIN: u32 = 16;
const CROWD_LASTS: Duration = Duration::from_millis(200);
/// Frames then wait this many times as long as usual, so a thread with time to spare hardly holds them.
const USUAL_HOLDS: f32 = 2.5;
const HOLD_MAX: Duration = Duration::from_millis(60);
const AVERAGED_PERIODS: u32 = 8;

#[derive(Default)]
pub(super) struct Influx {
    period_began: Moment,
    count: u32,
    crowd_until: Moment,
    usual_hold: Duration,
    hold: Duration,
}

impl Influx {
    #[inline]
    pub fn hold(&self) -> Duration {
        self.hold
    }

    pub fn count(&mut self, now: Moment) {
        self.count += 1;
        if self.count >= CROWD_MIN {
            self.crowd_until = now + CROWD_LASTS;
            self.hold = self.usual_hold.mul_f32(USUAL_HOLDS).min(HOLD_MAX);
        }
    }

    /// Takes how long the oldest frame has waited.
    pub fn begin_turn(&mut self, now: Moment, hold: Duration) {
        if now.since(self.period_began) < PERIOD {
            return;
        }
        (self.period_began, self.count) = (now, 0);
        if now >= self.crowd_until && std::mem::take(&mut self.hold).is_zero() {
            let sum = (AVERAGED_PERIODS - 1) * self.usual_hold + hold.min(HOLD_MAX);
            self.usual_hold = sum / AVERAGED_PERIODS;
        }
    }
}
