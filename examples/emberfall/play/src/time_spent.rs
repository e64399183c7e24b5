//! Where the time goes inside the nodes: that of the calls which they trace, and that of their threads.

use serde::Serialize;
use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;
use worldkeep_admin::Status;

/// Threads that are idler than this are not printed.
const SHOWN_SHARE_MIN: f64 = 0.02;

/// By how much some nodes' totals grew in one phase.
#[derive(Clone, Debug, Default)]
pub struct TimeSpent {
    /// By the time that each of the calls took at least.
    calls: BTreeMap<Duration, Hops>,
    /// Shares of the phase, by role and name.
    threads: BTreeMap<(&'static str, String), f64>,
    writer_held_for_disks: f64,
    writer_held_for_nodes: f64,
}

#[derive(Clone, Debug, Default)]
struct Hops {
    count: f64,
    seconds: Vec<(String, f64)>,
}

#[derive(Debug, Serialize)]
pub struct TimeReport {
    pub calls_traced: u64,
    /// Each step's mean, in all traced calls and in the slowest hundredth or a few more.
    pub hop_ms: Vec<(String, f64)>,
    pub slowest_hop_ms: Vec<(String, f64)>,
    /// By role and kind of thread, the share of the time for which the busiest one ran.
    pub thread_busy_share: BTreeMap<&'static str, BTreeMap<String, f64>>,
    pub writer_held_for_disks_share: f64,
    pub writer_held_for_nodes_share: f64,
}

impl Hops {
    fn add(&mut self, times: f64, count: f64, seconds: &[(String, f64)]) {
        self.count += times * count;
        for (name, seconds) in seconds {
            match self.seconds.iter_mut().find(|(known, _)| known == name) {
                Some((_, sum)) => *sum += times * seconds,
                None => self.seconds.push((name.clone(), times * seconds)),
            }
        }
    }

    fn mean_ms(self) -> Vec<(String, f64)> {
        let mean = |(name, seconds)| (name, 1e3 * seconds / self.count.max(1.0));
        self.seconds.into_iter().map(mean).collect()
    }
}

impl TimeSpent {
    /// Adds what happened between two statuses of one node, in a phase of this length.
    pub fn add(&mut self, before: &Status, after: &Status, phase: Duration) {
        for (sign, status) in [(1.0, after), (-1.0, before)] {
            for calls in &status.traced_calls {
                let over = Duration::from_secs_f64(calls.over_seconds);
                (self.calls.entry(over).or_default()).add(
                    sign,
                    calls.count as f64,
                    &calls.hop_seconds,
                );
            }
            let share = |seconds| sign * seconds / phase.as_secs_f64();
            for (name, seconds) in &status.thread_busy_seconds {
                let thread = (after.role.name(), name.clone());
                *self.threads.entry(thread).or_default() += share(*seconds);
            }
        }
        let share = |seconds: fn(&Status) -> f64| {
            (seconds(after) - seconds(before)).max(0.0) / phase.as_secs_f64()
        };
        self.writer_held_for_disks += share(|it| it.writer_held_for_disks_seconds);
        self.writer_held_for_nodes += share(|it| it.writer_held_for_nodes_seconds);
    }
}

impl TimeReport {
    pub fn new<'a>(nodes: impl Iterator<Item = &'a TimeSpent> + Clone) -> Self {
        let mut groups = Vec::from_iter(nodes.clone().flat_map(|node| &node.calls));
        groups.sort_by_key(|(over, _)| std::cmp::Reverse(**over));
        let (mut all, mut slowest) = (Hops::default(), Hops::default());
        groups
            .iter()
            .for_each(|(_, it)| all.add(1.0, it.count, &it.seconds));
        for alike in groups.chunk_by(|one, other| one.0 == other.0) {
            if slowest.count < all.count / 100.0 {
                alike
                    .iter()
                    .for_each(|(_, it)| slowest.add(1.0, it.count, &it.seconds));
            }
        }
        let mut thread_busy_share = BTreeMap::<_, BTreeMap<_, f64>>::new();
        for ((role, name), share) in nodes.clone().flat_map(|node| &node.threads) {
            let kind = name.trim_end_matches(|it: char| it == '-' || it.is_ascii_digit());
            let most = thread_busy_share
                .entry(*role)
                .or_default()
                .entry(kind.to_owned())
                .or_default();
            *most = most.max(*share);
        }
        Self {
            calls_traced: all.count as u64,
            hop_ms: all.mean_ms(),
            slowest_hop_ms: slowest.mean_ms(),
            thread_busy_share,
            writer_held_for_disks_share: nodes.clone().map(|it| it.writer_held_for_disks).sum(),
            writer_held_for_nodes_share: nodes.map(|it| it.writer_held_for_nodes).sum(),
        }
    }
}

impl fmt::Display for TimeReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.calls_traced > 0 {
            write!(f, "  {:<20}", format!("ms of {} calls", self.calls_traced))?;
            (self.hop_ms.iter()).try_for_each(|(name, _)| write!(f, "{name:>9}"))?;
            for (label, hops) in [("mean", &self.hop_ms), ("slowest 1%", &self.slowest_hop_ms)] {
                write!(f, "\n  {label:<20}")?;
                hops.iter().try_for_each(|(_, ms)| write!(f, "{ms:>9.2}"))?;
            }
            writeln!(f)?;
        }
        for (role, threads) in &self.thread_busy_share {
            let busy = threads
                .iter()
                .filter(|(_, share)| **share >= SHOWN_SHARE_MIN);
            let busy =
                Vec::from_iter(busy.map(|(kind, share)| format!("{kind} {:.0}%", 100.0 * share)));
            if !busy.is_empty() {
                writeln!(f, "  busiest {role} threads: {}", busy.join(", "))?;
            }
        }
        writeln!(
            f,
            "  the writer was held back {:.0}% of the time by disks, and {:.0}% by nodes",
            100.0 * self.writer_held_for_disks_share,
            100.0 * self.writer_held_for_nodes_share
        )
    }
}

#[test]
fn only_the_calls_of_the_phase_count_and_the_slowest_are_told_apart() {
    let status = |quick: u64, slow: u64| Status {
        traced_calls: [(quick, 0.125), (slow, 2.0)]
            .map(|(count, each)| worldkeep_admin::TracedCalls {
                over_seconds: each,
                count,
                hop_seconds: vec![("sync".into(), each * count as f64)],
            })
            .into(),
        ..Status::default()
    };
    let mut spent = TimeSpent::default();
    spent.add(&status(50, 50), &status(64, 51), Duration::from_secs(1));
    let report = TimeReport::new([&spent, &spent].into_iter());
    let (mean, slowest) = (report.hop_ms[0].1, report.slowest_hop_ms[0].1);
    assert_eq!((report.calls_traced, mean, slowest), (30, 250.0, 2000.0));
}
