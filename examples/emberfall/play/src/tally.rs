//! What is counted in each phase.

use crate::latency::Latencies;
use serde::Serialize;
use std::time::Duration;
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
#[derive(Clone, Debug, Default, Codec)]
pub struct Tally {
    pub counts: Counts,
    /// Those scored apart, in the order of [`Class::ALL`].
    unhealthy: Vec<Latencies>,
    /// For each second of the phase, one for each class.
    healthy: Vec<Latencies>,
    /// From when a healthy player's call was due until the cluster's answer, whatever that was.
    pub outcomes: Latencies,
    /// From when a call was due until the bots sent it.
    pub send_lag: Latencies,
    /// How long the bots went without looking at their sockets.
    pub read_lag: Latencies,
    /// From a player's first attempt to connect until its cache was complete.
    pub logins: Latencies,
    /// From a dropped socket, a fault or the end of a stall until the cache was live.
    pub catch_ups: Latencies,
}

#[derive(Clone, Copy, Debug, Default, Codec, Serialize)]
pub struct Counts {
    pub calls_due: u64,
    pub calls_committed: u64,
    pub calls_rejected: u64,
    /// The part of `calls_rejected` that was meant to fail.
    pub calls_failing: u64,
    pub calls_refused: u64,
    pub calm_calls_due: u64,
    pub calm_calls_refused: u64,
    /// Timers and hooks included, and whenever they were due.
    pub commits_made: u64,
    pub players_stalled: u64,
    pub deliveries: u64,
    pub healthy_disconnects: u64,
    /// From one node to another, without a disconnect.
    pub moves: u64,
    pub resumes: u64,
    pub snapshots: u64,
    pub payload_bytes: u64,
    pub wire_bytes: u64,
    pub packets: u64,
    pub packets_sent: u64,
    /// At the phase's end.
    pub players_on_datagrams: u64,
}

impl Counts {
    pub fn count_refusal(&mut self, calm: bool) {
        self.calls_refused += 1;
        self.calm_calls_refused += u64::from(calm);
    }

    pub fn merge(&mut self, other: &Self) {
        self.calls_due += other.calls_due;
        self.calls_committed += other.calls_committed;
        self.calls_rejected += other.calls_rejected;
        self.calls_failing += other.calls_failing;
        self.calls_refused += other.calls_refused;
        self.calm_calls_due += other.calm_calls_due;
        self.calm_calls_refused += other.calm_calls_refused;
        self.commits_made += other.commits_made;
        self.players_stalled += other.players_stalled;
        self.deliveries += other.deliveries;
        self.healthy_disconnects += other.healthy_disconnects;
        self.moves += other.moves;
        self.resumes += other.resumes;
        self.snapshots += other.snapshots;
        self.payload_bytes += other.payload_bytes;
        self.wire_bytes += other.wire_bytes;
        self.packets += other.packets;
        self.packets_sent += other.packets_sent;
        self.players_on_datagrams += other.players_on_datagrams;
    }
}

impl Tally {
    #[inline]
    pub fn record(&mut self, class: Class, healthy: bool, second: usize, latency: Duration) {
        self.histogram(class, healthy, second).record(latency);
    }

    pub fn record_never(&mut self, class: Class, healthy: bool, second: usize, count: u64) {
        self.histogram(class, healthy, second).record_never(count);
    }

    #[inline]
    fn histogram(&mut self, class: Class, healthy: bool, second: usize) -> &mut Latencies {
        let (histograms, first) = match healthy {
            true => (&mut self.healthy, second * Class::ALL.len()),
            false => (&mut self.unhealthy, 0),
        };
        if histograms.len() <= first {
            histograms.resize_with(first + Class::ALL.len(), Latencies::default);
        }
        &mut histograms[first + class as usize]
    }

    /// Over the whole phase.
    pub fn latencies(&self, class: Class, healthy: bool) -> Latencies {
        let histograms = if healthy {
            &self.healthy
        } else {
            &self.unhealthy
        };
        let mut total = Latencies::default();
        let of_class = histograms
            .iter()
            .skip(class as usize)
            .step_by(Class::ALL.len());
        of_class.for_each(|second| total.merge(second));
        total
    }

    /// The worst class's p99 among the healthy.
    pub fn score_ms(&self) -> f64 {
        worst_p99(&Class::ALL.map(|class| self.latencies(class, true)))
    }

    /// The same with nobody left out.
    pub fn score_of_everyone_ms(&self) -> f64 {
        worst_p99(&Class::ALL.map(|class| {
            let mut everyone = self.latencies(class, true);
            everyone.merge(&self.latencies(class, false));
            everyone
        }))
    }

    /// The score of each second, up to the last in which anything was due.
    pub fn scores_by_second_ms(&self) -> Vec<f64> {
        self.healthy
            .chunks(Class::ALL.len())
            .map(worst_p99)
            .collect()
    }

    pub fn merge(&mut self, other: &Self) {
        self.counts.merge(&other.counts);
        merge_each(&mut self.healthy, &other.healthy);
        merge_each(&mut self.unhealthy, &other.unhealthy);
        self.outcomes.merge(&other.outcomes);
        self.send_lag.merge(&other.send_lag);
        self.read_lag.merge(&other.read_lag);
        self.logins.merge(&other.logins);
        self.catch_ups.merge(&other.catch_ups);
    }
}

fn worst_p99(classes: &[Latencies]) -> f64 {
    classes
        .iter()
        .map(|class| class.summary().p99)
        .fold(0.0, f64::max)
}

fn merge_each(ours: &mut Vec<Latencies>, theirs: &[Latencies]) {
    ours.resize_with(ours.len().max(theirs.len()), Latencies::default);
    for (ours, theirs) in ours.iter_mut().zip(theirs) {
        ours.merge(theirs);
    }
}

#[test]
fn a_bad_second_shows_by_itself_and_the_unhealthy_only_with_everyone() {
    let mut tally = Tally::default();
    (0..1000).for_each(|_| tally.record(Class::Nearby, true, 0, Duration::from_micros(100)));
    tally.record_never(Class::Nearby, true, 2, 1);
    tally.record_never(Class::Market, false, 1, 1);
    let mut merged = Tally::default();
    merged.merge(&tally);
    assert_eq!(merged.scores_by_second_ms(), [0.1, 0.0, 1e9]);
    assert_eq!(
        (merged.score_ms(), merged.score_of_everyone_ms()),
        (0.1, 1e9)
    );
}
