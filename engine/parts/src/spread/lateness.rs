//! Finds the nodes that keep their players waiting, and limits how many they have.
//!
//! Fullness does not show such a node: one that gets little CPU time uses little, and each applies the
//! whole log however few its players are. Nor does anything tell how many it could serve in time. So it
//! gives up a part of them in each period until it keeps up, and later gets another chance.

use super::directory::Entry;
use super::{NodeLoad, Report};
use std::time::Duration;

/// A node is late if its delay is over this, and over so many times that of the region's middle node.
pub(super) const LATE: Duration = Duration::from_millis(40);
const TIMES_THE_MIDDLE: u32 = 3;
/// A stall shows in two periods at most. After it the delay shrinks, by this part of itself or more.
const PERIODS_TO_CONFIRM: u32 = 3;
const SHRINKING: f32 = 0.25;
/// The part of its players that a late node gives up in a period, but no fewer than the second.
const GIVEN_UP: f32 = 0.25;
const GIVEN_UP_MIN: u32 = 16;
/// One that has been this late for a whole period gives up twice as many, at once.
const VERY_LATE: Duration = Duration::from_millis(80);
/// For so many periods a limit outlasts the lateness, and twice as long each further time.
const LIMIT_PERIODS: u32 = 60;
const LIMIT_DOUBLINGS_MAX: u32 = 5;
/// So many of a region's nodes may have limits, or one in so many. More late nodes mean that it lacks
/// machines, and their players would only make the others late too.
const LIMITED_MAX: usize = 2;
const NODES_PER_LIMITED: usize = 16;

#[derive(Default)]
pub(super) struct Lateness {
    /// How many players the node should have at most.
    pub limit: Option<u32>,
    /// Whether it has had players under that limit.
    was_host: bool,
    last_delay: Duration,
    periods_late: u32,
    periods_on_time: u32,
    /// How often a limit has run out of late.
    doublings: u32,
}

impl Lateness {
    pub fn is_lasting(&self) -> bool {
        self.periods_late >= PERIODS_TO_CONFIRM
    }

    fn advance(&mut self, report: &Report, delay_max: Duration, may_be_relieved: bool) {
        let (
            players,
            NodeLoad {
                delay,
                lasting_delay,
                ..
            },
        ) = (report.players, report.load);
        let last = std::mem::replace(&mut self.last_delay, delay);
        if delay <= delay_max {
            self.periods_late = 0;
            // Lateness without players, as during an import, does not show how many it can serve.
            self.limit = self.limit.filter(|_| self.was_host);
            // Those who have not left by now need not.
            if self.periods_on_time < PERIODS_TO_CONFIRM {
                self.limit = self.limit.and(Some(players));
            }
        } else if delay != last && delay > last.mul_f32(1.0 - SHRINKING) {
            // The very same delay is an old measurement.
            let (periods, part) = match lasting_delay > delay_max.max(VERY_LATE) {
                true => (PERIODS_TO_CONFIRM, 2.0 * GIVEN_UP),
                false => (1, GIVEN_UP),
            };
            self.periods_late = self.periods_late.saturating_add(periods);
            if self.is_lasting() && (may_be_relieved || players == 0) {
                let given_up = GIVEN_UP_MIN.max((part * players as f32) as u32);
                let limit = self.limit.unwrap_or(players).min(players);
                self.limit = Some(limit.saturating_sub(given_up));
            }
        }
        self.periods_on_time =
            self.periods_on_time.saturating_add(1) * u32::from(delay <= delay_max);
        if self.periods_on_time > LIMIT_PERIODS << self.doublings && self.limit.take().is_some() {
            self.doublings = LIMIT_DOUBLINGS_MAX.min(self.doublings + 1);
        } else if self.periods_on_time > LIMIT_PERIODS << (LIMIT_DOUBLINGS_MAX + 1) {
            self.doublings = 0;
        }
        self.was_host = self.limit.is_some() && (self.was_host || players > 0);
    }
}

/// Once a period. If most nodes are late, the world is too busy, and moves would only add to that.
pub(super) fn judge(region: &mut [&mut Entry]) {
    // A node that was emptied still counts, or the one that took its players would be its own measure.
    let is_host = |it: &Entry| it.report.players > 0 || it.lateness.was_host;
    let hosts = region.iter().filter(|it| it.report.is_open && is_host(it));
    let mut delays = Vec::from_iter(hosts.map(|it| it.report.load.delay));
    delays.sort_unstable();
    let middle = delays.get(delays.len().saturating_sub(1) / 2);
    let delay_max = middle.map_or(LATE, |&it| LATE.max(TIMES_THE_MIDDLE * it));
    let limited = region.iter().filter(|it| it.lateness.was_host).count();
    let has_place = limited < LIMITED_MAX.max(delays.len() / NODES_PER_LIMITED);
    let is_candidate = |it: &Entry| {
        let report = &it.report;
        report.is_open
            && report.players > 0
            && report.load.delay > delay_max
            && (has_place || it.lateness.was_host)
    };
    // One at a time, and the one that has begun goes on.
    let relieved = (0..region.len())
        .filter(|&at| is_candidate(region[at]))
        .max_by_key(|&at| (region[at].lateness.was_host, region[at].report.load.delay));
    for (at, entry) in region.iter_mut().enumerate() {
        let report = &entry.report;
        match report.is_open {
            true if entry.periods_excused > 0 && report.load.delay > delay_max => {}
            true => (entry.lateness).advance(report, delay_max, relieved == Some(at)),
            // It may come back on a better machine.
            false => entry.lateness = Lateness::default(),
        }
    }
}
