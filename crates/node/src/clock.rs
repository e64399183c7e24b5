//! The real clocks, as the engine's parts take them.

use std::sync::LazyLock;
use std::time::{Duration, Instant, SystemTime};

use worldkeep_schema::{Clock, Moment};

static START: LazyLock<Instant> = LazyLock::new(Instant::now);

pub(crate) fn now() -> Moment {
    Moment(0) + START.elapsed()
}

pub(crate) fn read() -> Clock {
    Clock {
        now: now(),
        wall: SystemTime::now().into(),
    }
}

pub(crate) fn until(moment: Moment) -> Duration {
    moment.since(now())
}
