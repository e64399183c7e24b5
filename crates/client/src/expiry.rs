//! When a call is no longer worth running.

use std::time::Duration;
use worldkeep_schema::{Moment, Timestamp};

#[derive(Clone, Copy)]
pub(crate) enum Expiry {
    /// By the nodes' clock.
    At(Timestamp),
    /// The call was made before any node had told its time.
    After(Moment, Duration),
}

impl Expiry {
    /// The nodes' clock shows `time` at `now`.
    pub fn fix(&mut self, now: Moment, time: Timestamp) {
        if let Expiry::After(made, patience) = *self {
            *self = Expiry::At(time - now.since(made) + patience);
        }
    }

    pub fn time(self) -> Option<Timestamp> {
        match self {
            Expiry::At(time) => Some(time),
            Expiry::After(..) => None,
        }
    }
}
