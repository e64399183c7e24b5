//! Holds each call's expiry against true time.

use std::collections::BTreeMap;
use std::time::Duration;

use worldkeep_schema::{Moment, Timestamp};

use super::{Verdict, check};

/// As promised.
const LATENESS_MAX: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct Expiries {
    /// By the call's serial, with its player.
    deadlines: BTreeMap<u64, (usize, Moment)>,
    /// When a writer first ran at each world time.
    true_times: BTreeMap<Timestamp, Moment>,
}

impl Expiries {
    pub fn made(&mut self, serial: u64, player: usize, deadline: Moment) {
        self.deadlines.insert(serial, (player, deadline));
    }

    /// A save holds only the world's time, and nobody can know what that lost while every node was down.
    pub fn excuse_saved_calls(&mut self, player: usize) {
        self.deadlines.retain(|_, it| it.0 != player);
    }

    pub fn proposed(&mut self, world_time: Timestamp, now: Moment) {
        self.true_times.entry(world_time).or_insert(now);
    }

    pub(super) fn ran(&self, serial: u64, world_time: Timestamp) -> Verdict {
        let Some(&(_, deadline)) = self.deadlines.get(&serial) else {
            return Ok(());
        };
        let lateness = self.true_times[&world_time].since(deadline);
        check!(
            Time,
            lateness <= LATENESS_MAX,
            "call {serial} ran {lateness:?} after its expiry at {deadline:?}"
        );
        Ok(())
    }
}
