//! When, and whether, a message arrives.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use worldkeep_cluster::Lane;
use worldkeep_schema::Moment;

use super::{FIRST_EDGE, Name};

#[derive(Default)]
pub struct Network {
    /// Pairs from whose first to whose second nothing gets through.
    pub cuts: BTreeSet<(Name, Name)>,
    /// The same for the bulk connection alone, as when large packets are dropped.
    pub bulk_cuts: BTreeSet<(Name, Name)>,
    /// The shares of messages that are lost, sent twice, and held up to `straggle_max`.
    pub loss: f64,
    pub duplicates: f64,
    pub stragglers: f64,
    pub straggle_max: Duration,
    /// Added to every hop.
    pub delay: Duration,
    /// Limits each bulk connection.
    pub bytes_per_second: Option<u32>,
    /// Limits each bulk connection to or from these nodes.
    pub narrow_nodes: BTreeMap<Name, u32>,
    /// Limits each bulk connection from these nodes to a voter.
    pub narrow_upward: BTreeMap<Name, u32>,
    /// Added to every hop between these two nodes, each way.
    distances: BTreeMap<(Name, Name), Duration>,
    /// Limits, in bytes a second, what a node sends to all edges together.
    pub uplinks: BTreeMap<Name, u32>,
    /// The share of packets that are sent again a round trip later, and hold up all behind them.
    pub packet_loss: f64,
    /// Added to the time between two parts of a message, as when packets are sent again.
    pub part_gap: Duration,
    uplinks_busy_until: BTreeMap<Name, Moment>,
    last_arrival: BTreeMap<(Name, Name, Lane), Moment>,
}

/// What becomes of one message.
#[derive(Default)]
pub struct Delivery {
    /// When parts of it come, if it takes long.
    pub parts: Vec<Moment>,
    pub copies: Vec<Moment>,
}

const PACKET_BYTES: usize = 1_400;
const PART_PERIOD: Duration = Duration::from_millis(10);

impl Network {
    /// Puts each of `these` so far from each of `those`.
    pub fn separate(&mut self, these: &[Name], those: &[Name], round_trip: Duration) {
        for (&one, &other) in these
            .iter()
            .flat_map(|one| those.iter().map(move |other| (one, other)))
        {
            self.distances.insert((one, other), round_trip / 2);
            self.distances.insert((other, one), round_trip / 2);
        }
    }

    /// How long what `name` has sent will keep its uplink busy.
    pub fn uplink_queue(&self, name: Name, now: Moment) -> Duration {
        (self.uplinks_busy_until.get(&name)).map_or(Duration::ZERO, |until| until.since(now))
    }

    pub fn deliver(
        &mut self,
        rng: &mut fastrand::Rng,
        now: Moment,
        path: (Name, Name, Lane),
        bytes: usize,
    ) -> Delivery {
        let (from, to, lane) = path;
        let is_bulk_cut = lane == Lane::Bulk && self.bulk_cuts.contains(&(from, to));
        if self.cuts.contains(&(from, to)) || is_bulk_cut || rng.f64() < self.loss {
            return Delivery::default();
        }
        let time_at = |rate: u32| Duration::from_secs(bytes as u64) / rate;
        let narrow = [from, to].map(|end| self.narrow_nodes.get(&end).copied());
        let upward = self.narrow_upward.get(&from).filter(|_| to < FIRST_EDGE);
        let rate = narrow
            .into_iter()
            .chain([self.bytes_per_second, upward.copied()])
            .flatten()
            .min();
        let transfer = match (lane, rate) {
            (Lane::Bulk, Some(rate)) => time_at(rate),
            _ => Duration::ZERO,
        };
        // Connections share an uplink packet by packet, so a short message waits for no long one,
        // and a long one comes in parts for as long as the uplink is busy.
        let mut queue = Duration::ZERO;
        if let Some(rate) = self.uplinks.get(&from).filter(|_| to >= FIRST_EDGE) {
            let busy_until = self.uplinks_busy_until.entry(from).or_default();
            *busy_until = now.max(*busy_until) + time_at(*rate);
            if lane == Lane::Bulk {
                queue = busy_until.since(now);
            }
        }
        let mut delay = self.delay + self.distances.get(&(from, to)).copied().unwrap_or_default();
        let packets = bytes.div_ceil(PACKET_BYTES) as f64;
        if self.packet_loss > 0.0 && rng.f64() < self.packet_loss * packets {
            delay *= 3;
        }
        let last = self.last_arrival.entry(path).or_default();
        let first_part = (now + delay + Duration::from_micros(rng.u64(100..200))).max(*last);
        *last = (first_part + transfer).max(now + delay + queue);
        let period = PART_PERIOD + self.part_gap;
        let parts = std::iter::successors(Some(first_part + PART_PERIOD), |at| Some(*at + period));
        let parts = parts.take_while(|at| at < last).collect();
        let copies = if rng.f64() < self.duplicates { 2 } else { 1 };
        let mut delay = || {
            if rng.f64() < self.stragglers {
                self.straggle_max.mul_f64(rng.f64().powi(4))
            } else {
                Duration::ZERO
            }
        };
        let copies = (0..copies).map(|_| *last + delay()).collect();
        Delivery { parts, copies }
    }
}
