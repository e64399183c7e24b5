//! When, and whether, a message arrives.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use worldkeep_cluster::Lane;
use worldkeep_schema::Moment;

use super::Name;

#[derive(Default)]
pub struct Network {
    /// Pairs from whose first to whose second nothing gets through.
    pub cuts: BTreeSet<(Name, Name)>,
    /// The shares of messages that are lost, sent twice, and held up to `straggle_max`.
    pub loss: f64,
    pub duplicates: f64,
    pub stragglers: f64,
    pub straggle_max: Duration,
    /// Added to every hop.
    pub delay: Duration,
    /// Limits each bulk connection.
    pub bytes_per_second: Option<u32>,
    last_arrival: BTreeMap<(Name, Name, Lane), Moment>,
}

impl Network {
    pub fn arrivals(
        &mut self,
        rng: &mut fastrand::Rng,
        now: Moment,
        path: (Name, Name, Lane),
        bytes: usize,
    ) -> Vec<Moment> {
        let (from, to, lane) = path;
        if self.cuts.contains(&(from, to)) || rng.f64() < self.loss {
            return Vec::new();
        }
        let transfer = match (lane, self.bytes_per_second) {
            (Lane::Bulk, Some(rate)) => Duration::from_secs(bytes as u64) / rate,
            _ => Duration::ZERO,
        };
        let last = self.last_arrival.entry(path).or_default();
        *last = (now + self.delay + Duration::from_micros(rng.u64(100..200))).max(*last) + transfer;
        let copies = if rng.f64() < self.duplicates { 2 } else { 1 };
        let mut delay = || {
            if rng.f64() < self.stragglers {
                self.straggle_max.mul_f64(rng.f64().powi(4))
            } else {
                Duration::ZERO
            }
        };
        (0..copies).map(|_| *last + delay()).collect()
    }
}
