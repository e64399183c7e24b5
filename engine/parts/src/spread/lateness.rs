//! Finds the nodes that keep their players waiting, and limits how many they should have.
//!
//! A call that enters by a late node is late for all who watch it. So a node whose machine or link is slow
//! should have no players at all, for as long as its [symptoms](super::symptoms) last. One that is only
//! behind with its frames may just have too many. It gives up a growing part until it keeps up.
//!
//! Each node is compared with the others of its region. If all are slow, moves would only add to that.

use super::Report;
use super::directory::Entry;
use super::symptoms::{Symptom, Symptoms};
use std::time::Duration;
use worldkeep_schema::Codec;

/// A machine or link is slow if its figure is over one of these, plus so many times that of a sound node.
const SLOW_TIMERS: Duration = Duration::from_micros(1500);
const SLOW_LINK: Duration = Duration::from_millis(15);
const TIMES_THE_SOUND: u32 = 2;
/// A ping may meet a whole stall of the primary, which can be so many times as long as the mean wait for it.
const TIMES_THE_PRIMARYS_WAIT: u32 = 6;
/// One node in so many is taken to be sound.
const NODES_PER_SOUND: usize = 3;
/// A node is behind if its delay is over this, and over so many times the middle node's, less a usual hold.
pub(super) const LATE: Duration = Duration::from_millis(40);
const TIMES_THE_MIDDLE: u32 = 3;
const USUAL_HOLD: Duration = Duration::from_millis(25);
/// A stall shows in two periods at most. After it the delay shrinks, by this part of itself or more.
const PERIODS_TO_CONFIRM: u32 = 3;
const SHRINKING: f32 = 0.25;
/// The part of its players that it gives up grows by this in each period. It gives up no fewer than the second.
const GIVEN_UP: f32 = 0.25;
const GIVEN_UP_MIN: u32 = 16;
/// For so many periods a limit outlasts its cause. Only a trial can show that a node keeps up again.
const PERIODS_AFTER_SLOWNESS: u32 = 10;
const PERIODS_AFTER_DELAY: u32 = 60;
/// That doubles each time that the node is late again within so many times as long of its limit's end.
const TIMES_ON_TRIAL: u32 = 2;
const DOUBLINGS_MAX: u32 = 5;
const SEVERITY_FADING: f32 = 0.8;

#[derive(Clone, Copy, Codec, Debug, PartialEq)]
pub(super) enum Cause {
    Timers,
    Link,
    Delay,
}

/// Why a node is late.
#[derive(Clone, Copy, Codec, Debug)]
pub(super) struct Finding {
    pub cause: Cause,
    pub figure: Duration,
    pub bound: Duration,
}

impl Finding {
    fn severity(&self) -> f32 {
        self.figure.div_duration_f32(self.bound)
    }
}

/// What a region's nodes may show. Symptoms that no node reports have no bound.
#[derive(Clone, Copy, Default)]
struct Bounds {
    slowness: Option<Duration>,
    round_trip: Option<Duration>,
    delay: Duration,
}

impl Bounds {
    fn of(region: &[&mut Entry], players_ignored: u32, primarys_wait: Duration) -> Bounds {
        let open = || region.iter().filter(|it| it.report.is_open);
        // A node that was emptied still counts, or the one that took its players would be its own measure.
        let is_host = |it: &Entry| it.report.players > 0 || it.lateness.was_host;
        let delays = open().filter(|it| is_host(it));
        let middle = lowest_part(delays.map(|it| it.report.load.delay), 2).unwrap_or_default();
        let is_handful = open().map(|it| it.report.players).sum::<u32>() <= players_ignored;
        let bound = |least: Duration, symptom: fn(&Symptoms) -> Option<Symptom>| {
            let nodes = open().filter(|it| is_host(it) || it.is_reached());
            let figures = nodes.filter_map(|it| symptom(&it.report.symptoms.0));
            let sound = lowest_part(figures.map(|it| it.recent), NODES_PER_SOUND)?;
            (!is_handful).then_some(least + TIMES_THE_SOUND * sound)
        };
        Bounds {
            slowness: bound(SLOW_TIMERS, |it| it.slowness),
            round_trip: bound(SLOW_LINK + TIMES_THE_PRIMARYS_WAIT * primarys_wait, |it| {
                it.round_trip
            }),
            delay: LATE.max((TIMES_THE_MIDDLE * middle).saturating_sub(USUAL_HOLD)),
        }
    }

    /// The worse of its symptoms, if that is over this part of its bound.
    fn find_slowness(&self, symptoms: &Symptoms, part: f32) -> Option<Finding> {
        let all = [
            (Cause::Timers, symptoms.slowness, self.slowness),
            (Cause::Link, symptoms.round_trip, self.round_trip),
        ];
        let findings = all.into_iter().filter_map(|(cause, symptom, bound)| {
            let (figure, bound) = (symptom?.lasting, bound?);
            Some(Finding {
                cause,
                figure,
                bound,
            })
        });
        (findings.filter(|it| it.severity() > part))
            .max_by(|a, b| a.severity().total_cmp(&b.severity()))
    }
}

/// The figure that one in so many are at or below.
fn lowest_part(figures: impl Iterator<Item = Duration>, one_in: usize) -> Option<Duration> {
    let mut figures = Vec::from_iter(figures);
    figures.sort_unstable();
    figures.get(figures.len().checked_sub(1)? / one_in).copied()
}

/// Whether the primary needs fresh reports, to judge this node or others by it.
pub(super) fn is_notable(delay: Duration, symptoms: &Symptoms) -> bool {
    let is_over = |it: Option<Symptom>, least| it.is_some_and(|it| 2 * it.recent > least);
    delay > LATE
        || is_over(symptoms.slowness, SLOW_TIMERS)
        || is_over(symptoms.round_trip, SLOW_LINK)
}

#[derive(Default)]
pub(super) struct Lateness {
    /// How many players the node should have at most, and the latest reason.
    pub limit: Option<u32>,
    pub finding: Option<Finding>,
    /// How many times its bound the figure has lately been.
    pub severity: f32,
    /// Whether it has had players under that limit.
    was_host: bool,
    bounds: Bounds,
    last_delay: Duration,
    periods_late: u32,
    periods_on_time: u32,
    /// For so many more periods, lateness would be a relapse.
    periods_on_trial: u32,
    doublings: u32,
}

impl Lateness {
    pub fn is_lasting(&self) -> bool {
        self.periods_late >= PERIODS_TO_CONFIRM
    }

    /// Whether it is late for its machine or its link.
    pub fn is_slow(&self) -> bool {
        self.is_lasting() && self.finding.is_some_and(|it| it.cause != Cause::Delay)
    }

    /// Whether this report would have its players leave, by the last period's bounds.
    pub fn has_grown_slow(&self, report: &Report) -> bool {
        !self.is_slow()
            && report.is_open
            && report.players > 0
            && (self.bounds.find_slowness(&report.symptoms.0, 1.0)).is_some()
    }

    fn advance(&mut self, report: &Report, is_excused: bool) {
        // A node that hovers about its bound stays empty.
        let part = if self.is_slow() { 0.75 } else { 1.0 };
        let last_delay = std::mem::replace(&mut self.last_delay, report.load.delay);
        self.severity *= SEVERITY_FADING;
        self.periods_on_trial = self.periods_on_trial.saturating_sub(1);
        if let Some(finding) = self.bounds.find_slowness(&report.symptoms.0, part) {
            self.periods_late = PERIODS_TO_CONFIRM;
            self.impose(0, finding);
        } else if report.load.delay <= self.bounds.delay {
            self.be_on_time(report.players);
        } else if !is_excused {
            self.be_behind(report, last_delay);
        }
        self.was_host = self.limit.is_some() && (self.was_host || report.players > 0);
    }

    fn be_behind(&mut self, report: &Report, last_delay: Duration) {
        let (load, bound) = (report.load, self.bounds.delay);
        self.periods_on_time = 0;
        // The very same delay is an old measurement.
        if load.delay == last_delay || load.delay <= last_delay.mul_f32(1.0 - SHRINKING) {
            return;
        }
        self.periods_late = self.periods_late.saturating_add(1);
        // A node that has been behind for a whole period needs no confirming.
        if load.lasting_delay > bound {
            self.periods_late = self.periods_late.max(PERIODS_TO_CONFIRM + 1);
        }
        if self.is_lasting() {
            let part = GIVEN_UP * (self.periods_late - PERIODS_TO_CONFIRM + 1) as f32;
            let kept = self.limit.unwrap_or(u32::MAX).min(report.players);
            let given_up = GIVEN_UP_MIN.max((part * kept as f32) as u32);
            let finding = Finding {
                cause: Cause::Delay,
                figure: load.delay,
                bound,
            };
            self.impose(kept.saturating_sub(given_up), finding);
        }
    }

    fn impose(&mut self, limit: u32, finding: Finding) {
        if self.limit.replace(limit).is_none() {
            let is_relapse = self.periods_on_trial > 0;
            self.doublings = DOUBLINGS_MAX.min(self.doublings + 1) * u32::from(is_relapse);
        }
        self.severity = self.severity.max(finding.severity());
        (self.finding, self.periods_on_time) = (Some(finding), 0);
    }

    fn be_on_time(&mut self, players: u32) {
        self.periods_late = 0;
        self.periods_on_time = self.periods_on_time.saturating_add(1);
        let Some(finding) = self.finding else { return };
        let periods = match finding.cause {
            Cause::Timers | Cause::Link => PERIODS_AFTER_SLOWNESS,
            Cause::Delay => PERIODS_AFTER_DELAY,
        };
        // Lateness without players, as during an import, does not show how many it can serve.
        if !self.was_host || self.periods_on_time > periods << self.doublings {
            (self.limit, self.finding) = (None, None);
            self.periods_on_trial = TIMES_ON_TRIAL * periods * u32::from(self.was_host);
        } else if self.periods_on_time <= PERIODS_TO_CONFIRM {
            // Those who have not left by now need not.
            self.limit = Some(players);
        }
    }
}

/// Once a period. So many players in all are too few to compare machines for.
pub(super) fn judge(region: &mut [&mut Entry], players_ignored: u32, primarys_wait: Duration) {
    let bounds = Bounds::of(region, players_ignored, primarys_wait);
    for entry in region {
        entry.lateness.bounds = bounds;
        match entry.report.is_open {
            true => (entry.lateness).advance(&entry.report, entry.periods_excused > 0),
            // It may come back on a better machine.
            false => entry.lateness = Lateness::default(),
        }
    }
}
