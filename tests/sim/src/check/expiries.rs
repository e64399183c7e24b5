//! Holds each call's expiry against true time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use worldkeep_schema::{Moment, RequestId, Timestamp};

use super::{Verdict, broken, check};

/// As promised.
const LATENESS_MAX: Duration = Duration::from_millis(100);
/// 150 ms are promised, or the time that an answer takes, which faults make longer.
const EARLINESS_MAX: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct Expiries {
    /// By the call's serial, with its player.
    deadlines: BTreeMap<u64, (usize, Moment)>,
    /// The serials of the calls that were sent with an expiry. An older save may use an ID again.
    sent: BTreeMap<RequestId, Vec<u64>>,
    saved: BTreeSet<u64>,
    /// Calls are then refused early until their clients have read the clock again.
    pub have_clocks_stepped: bool,
    /// When a writer first ran at each world time.
    true_times: BTreeMap<Timestamp, Moment>,
}

impl Expiries {
    pub fn made(&mut self, serial: u64, player: usize, deadline: Moment) {
        self.deadlines.insert(serial, (player, deadline));
    }

    pub fn note_saved_calls(&mut self, player: usize) {
        let own = self.deadlines.iter().filter(|(_, it)| it.0 == player);
        self.saved.extend(own.map(|(serial, _)| serial));
    }

    pub fn proposed(&mut self, world_time: Timestamp, now: Moment) {
        self.true_times.entry(world_time).or_insert(now);
    }

    pub fn sent(&mut self, request: RequestId, serial: u64) {
        self.sent.entry(request).or_default().push(serial);
    }

    pub(super) fn expired(&self, request: RequestId, world_time: Timestamp) -> Verdict {
        let Some(serials) = self.sent.get(&request) else {
            broken!(Time, "request {request} expired, though it had no expiry");
        };
        let earliness = |it| {
            Some(
                self.deadlines
                    .get(it)?
                    .1
                    .since(self.true_times[&world_time]),
            )
        };
        let earliness = serials.iter().map(earliness).min().flatten();
        check!(
            Time,
            self.have_clocks_stepped || earliness <= Some(EARLINESS_MAX),
            "call {} expired {earliness:?} early",
            serials[0]
        );
        Ok(())
    }

    pub(super) fn ran(&self, serial: u64, world_time: Timestamp) -> Verdict {
        let Some(&(_, deadline)) = self.deadlines.get(&serial) else {
            return Ok(());
        };
        let lateness = self.true_times[&world_time].since(deadline);
        // A save holds only the world's time, and nobody can know what that lost while every node was down.
        let is_excused = self.have_clocks_stepped && self.saved.contains(&serial);
        check!(
            Time,
            lateness <= LATENESS_MAX || is_excused,
            "call {serial} ran {lateness:?} after its expiry at {deadline:?}"
        );
        Ok(())
    }
}
