//! A disk that allows so many syncs in each period, and then stalls until the next.

use std::time::Duration;

use worldkeep_schema::Moment;

use crate::agenda::millis;

const PERIOD: Duration = millis(100);

pub(crate) struct Ration {
    syncs: u32,
    until: Moment,
    /// When this period ends, and the syncs in it.
    period: (Moment, u32),
}

impl Ration {
    pub fn new(syncs: u32, until: Moment) -> Self {
        Self {
            syncs,
            until,
            period: Default::default(),
        }
    }

    /// Counts a sync. Returns until when the disk stalls, if that was the period's last.
    pub fn take(&mut self, now: Moment) -> Option<Moment> {
        if now >= self.period.0 {
            self.period = (now + PERIOD, 0);
        }
        self.period.1 += 1;
        (now < self.until && self.period.1 >= self.syncs).then_some(self.period.0)
    }
}
