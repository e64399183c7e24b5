//! A disk that allows so many syncs in each period, as Linux's throttle does.

use std::time::Duration;

use worldkeep_schema::Moment;

const PERIOD: Duration = Duration::from_millis(100);

pub struct Ration {
    per_period: u32,
    left: u32,
    period_start: Moment,
}

impl Ration {
    pub fn per_second(syncs: u32) -> Self {
        Self {
            per_period: syncs / 10,
            left: 0,
            period_start: Moment::default(),
        }
    }

    /// When a sync that is asked for now may start.
    pub fn take(&mut self, now: Moment) -> Moment {
        if self.left == 0 || now >= self.period_start + PERIOD {
            (self.period_start, self.left) = (now.max(self.period_start + PERIOD), self.per_period);
        }
        self.left -= 1;
        now.max(self.period_start)
    }
}
