//! What each fault did to the players, and how things stood once it was over.

use super::{PhaseReport, shown};
use crate::clock::milliseconds;
use crate::coordinator::Played;
use crate::latency::{NEVER_MS, Summary};
use crate::wire::Recovery;
use serde::Serialize;
use std::fmt;
use std::time::Duration;

/// So long after all nodes serve again, latency should be as it was.
const SETTLING: Duration = Duration::from_secs(5);
/// What was due so shortly before a fault may still have been on its way.
const IN_FLIGHT: Duration = Duration::from_millis(250);

#[derive(Debug, Serialize)]
pub struct FaultReport {
    pub kind: &'static str,
    pub role: &'static str,
    /// Positions in a phase's `nodes`.
    pub nodes: Vec<usize>,
    pub at_seconds: f64,
    pub commits_resumed_ms: f64,
    pub caches_live_ms: f64,
    pub hit_players_live_ms: Summary,
    /// The worst class's among the players who were not hit, in the next three seconds. Only threads of
    /// bots that had players on the hit nodes time this, and those may have had no others.
    pub others_p99_ms: Option<f64>,
    /// The bots' own, in those seconds.
    pub send_lag_ms: Summary,
    /// Those that took an earlier stall for the fault, and are left out of all these times.
    pub squads_misled: usize,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub serving_again_ms: Option<f64>,
    /// From when things should have settled until the next fault or the end.
    pub settled_p99_by_second: Vec<f64>,
    /// Just before the next fault, or at the end. A node that did not answer has none.
    pub players_by_node: Vec<Option<u64>>,
}

impl FaultReport {
    pub(super) fn new(played: &Played, index: usize, seconds: &Seconds) -> Self {
        let (fault, seen) = (&played.faults[index], played.results.recoveries.get(index));
        let (recovery, squads_misled) = Recovery::agreed(seen.map_or(&[], Vec::as_slice));
        let or_never = |time: Option<Duration>| time.map_or(NEVER_MS, milliseconds);
        let next = played
            .faults
            .get(index + 1)
            .map_or(Duration::MAX, |next| next.at);
        // A node that is lost from outside need not come back.
        let settled = (fault.over_after.or(recovery.caches_live))
            .map_or(next, |over| fault.at + over + SETTLING);
        let last = seconds.between(fault.at, next).last();
        Self {
            kind: fault.kind,
            role: fault.role,
            nodes: fault.nodes.clone(),
            at_seconds: fault.at.as_secs_f64(),
            commits_resumed_ms: or_never(recovery.commits_resumed),
            caches_live_ms: or_never(recovery.caches_live),
            hit_players_live_ms: recovery.hit_players.summary(),
            others_p99_ms: Some(recovery.others.score_ms()).filter(|&ms| ms > 0.0),
            send_lag_ms: recovery.others.send_lag.summary(),
            squads_misled,
            serving_again_ms: fault.serving_after.map(milliseconds),
            settled_p99_by_second: seconds.between(settled, next).map(|it| it.p99_ms).collect(),
            players_by_node: last
                .map(|it| it.players_by_node.clone())
                .unwrap_or_default(),
        }
    }
}

impl fmt::Display for FaultReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            at_seconds,
            kind,
            role,
            nodes,
            ..
        } = self;
        let [resumed, live, lag] = [
            self.commits_resumed_ms,
            self.caches_live_ms,
            self.send_lag_ms.p99,
        ]
        .map(shown);
        write!(
            f,
            "Fault at {at_seconds:.1} s, {kind} ({role} {nodes:?}): commits resumed in {resumed} ms, caches live in {live} ms"
        )?;
        if let Some(ms) = self.serving_again_ms {
            write!(f, ", serving {ms:.0} ms after healing")?;
        }
        let hit = self.hit_players_live_ms;
        let ([p50, p99, max], count) = ([hit.p50, hit.p99, hit.max].map(shown), hit.count);
        writeln!(
            f,
            "\n  {count} hit players were live in p50 {p50}, p99 {p99} and at most {max} ms"
        )?;
        match self.others_p99_ms.map(shown) {
            Some(others) => writeln!(
                f,
                "  in the next 3 s, the others' p99 was {others} ms, and the bots' lag to send {lag} ms"
            )?,
            None => writeln!(
                f,
                "  no other player shared a thread with those, so none was timed"
            )?,
        }
        write!(
            f,
            "  players on each node afterwards: {}",
            shown_players(&self.players_by_node)
        )
    }
}

pub fn shown_players(by_node: &[Option<u64>]) -> String {
    let show = |players: &Option<u64>| players.map_or("-".into(), |it| it.to_string());
    Vec::from_iter(by_node.iter().map(show)).join(" ")
}

/// Every second of a run, across its phases.
pub struct Seconds(Vec<Second>);

struct Second {
    start: f64,
    end: f64,
    p99_ms: f64,
    players_by_node: Vec<Option<u64>>,
}

impl Seconds {
    pub fn of(phases: &[PhaseReport]) -> Self {
        let (mut seconds, mut start) = (Vec::new(), 0.0);
        for phase in phases {
            for (second, p99_ms) in phase.p99_by_second.iter().copied().enumerate() {
                let nodes = phase.nodes.iter();
                seconds.push(Second {
                    start: start + second as f64,
                    end: start + phase.seconds.min(second as f64 + 1.0),
                    p99_ms,
                    players_by_node: nodes
                        .map(|node| *node.clients_by_second.get(second)?)
                        .collect(),
                });
            }
            start += phase.seconds;
        }
        Self(seconds)
    }

    /// Those that start at `from` or later, and that a fault at `next_fault` cannot have touched.
    fn between(&self, from: Duration, next_fault: Duration) -> impl Iterator<Item = &Second> {
        let (from, until) = (
            from.as_secs_f64(),
            next_fault.saturating_sub(IN_FLIGHT).as_secs_f64(),
        );
        self.0
            .iter()
            .filter(move |it| from <= it.start && it.end <= until)
    }

    /// The median, so that a slow first second does not flatter the later ones.
    pub fn usual_p99_before(&self, fault: Duration) -> Option<f64> {
        let mut p99s = Vec::from_iter(self.between(Duration::ZERO, fault).map(|it| it.p99_ms));
        p99s.sort_by(f64::total_cmp);
        Some(p99s[p99s.len().checked_sub(1)? / 2])
    }
}

#[test]
fn the_p99_before_a_fault_is_of_seconds_that_it_did_not_touch() {
    let second = |(start, p99_ms)| Second {
        start: f64::from(start),
        end: f64::from(start + 1),
        p99_ms,
        players_by_node: Vec::new(),
    };
    let seconds = Seconds((0..).zip([90.0, 20.0, 400.0, 800.0]).map(second).collect());
    let before = |ms| seconds.usual_p99_before(Duration::from_millis(ms));
    assert_eq!(
        [1010, 2010, 3010].map(before),
        [None, Some(90.0), Some(20.0)]
    );
}
