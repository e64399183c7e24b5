//! What is counted in each phase.

use crate::latency::Latencies;
use serde::Serialize;
use worldkeep_schema::Codec;

/// What a delivery is to the player who gets it. One delivery may be in several classes.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Class {
    Own,
    Nearby,
    Market,
    Social,
    View,
}

impl Class {
    pub const ALL: [Class; 5] = [
        Class::Own,
        Class::Nearby,
        Class::Market,
        Class::Social,
        Class::View,
    ];

    pub fn name(self) -> &'static str {
        ["own", "nearby", "market", "social", "view"][self as usize]
    }
}

/// A set of classes.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub struct Classes(u8);

impl Classes {
    pub fn insert(&mut self, class: Class) {
        self.0 |= 1 << class as u8;
    }

    pub fn contains(self, class: Class) -> bool {
        self.0 & 1 << class as u8 != 0
    }

    pub fn iter(self) -> impl Iterator<Item = Class> {
        Class::ALL
            .into_iter()
            .filter(move |class| self.contains(*class))
    }
}

/// Calls and deliveries belong to the phase in which they were due; all else to the phase in which
/// it happened.
#[derive(Clone, Debug, Codec)]
pub struct Tally {
    pub counts: Counts,
    /// Those scored apart, then the healthy, each in the order of [`Class::ALL`].
    latencies: Vec<Latencies>,
    /// From when a call was due until the bots sent it.
    pub send_lag: Latencies,
    /// How long the bots went without looking at their sockets.
    pub read_lag: Latencies,
}

#[derive(Clone, Copy, Debug, Default, Codec, Serialize)]
pub struct Counts {
    pub calls_due: u64,
    pub calls_committed: u64,
    pub calls_rejected: u64,
    /// The part of `calls_rejected` that was meant to fail.
    pub calls_failing: u64,
    pub calls_refused: u64,
    pub deliveries: u64,
    pub healthy_disconnects: u64,
    pub resumes: u64,
    pub snapshots: u64,
    pub payload_bytes: u64,
}

impl Counts {
    pub fn merge(&mut self, other: &Self) {
        self.calls_due += other.calls_due;
        self.calls_committed += other.calls_committed;
        self.calls_rejected += other.calls_rejected;
        self.calls_failing += other.calls_failing;
        self.calls_refused += other.calls_refused;
        self.deliveries += other.deliveries;
        self.healthy_disconnects += other.healthy_disconnects;
        self.resumes += other.resumes;
        self.snapshots += other.snapshots;
        self.payload_bytes += other.payload_bytes;
    }
}

impl Default for Tally {
    fn default() -> Self {
        Self {
            counts: Counts::default(),
            latencies: vec![Latencies::default(); 2 * Class::ALL.len()],
            send_lag: Latencies::default(),
            read_lag: Latencies::default(),
        }
    }
}

impl Tally {
    #[inline]
    pub fn latencies(&mut self, class: Class, healthy: bool) -> &mut Latencies {
        &mut self.latencies[usize::from(healthy) * Class::ALL.len() + class as usize]
    }

    /// The worst class's p99 among the healthy.
    pub fn score_ms(&self) -> f64 {
        let healthy = self.latencies[Class::ALL.len()..].iter();
        healthy.map(|class| class.summary().p99).fold(0.0, f64::max)
    }

    pub fn merge(&mut self, other: &Self) {
        self.counts.merge(&other.counts);
        for (ours, theirs) in self.latencies.iter_mut().zip(&other.latencies) {
            ours.merge(theirs);
        }
        self.send_lag.merge(&other.send_lag);
        self.read_lag.merge(&other.read_lag);
    }
}
