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

/// A node is slow at once past the first of these, or if it is past the second in two periods running.
const SLOW_AT_ONCE: Scale = Scale::new(1000, 15_000, 4.0);
const SLOW: Scale = Scale::new(1000, 15_000, 2.0);
/// It stays so down to this. A host withholds less from a machine that has been emptied.
const STILL_SLOW: Scale = Scale::new(250, 11_000, 1.0);
/// A ping may meet a whole stall of the primary, which can be so many times as long as the mean wait for it.
const TIMES_THE_PRIMARYS_WAIT: u32 = 6;
/// One node in so many is taken to be sound.
const NODES_PER_SOUND: usize = 3;
/// A node is behind if its delay is over this, and over so many times the middle node's.
pub(super) const LATE: Duration = Duration::from_millis(40);
const TIMES_THE_MIDDLE: u32 = 3;
/// Among fewer nodes with players, those that were emptied count too, or a node could be its own measure.
const HOSTS_TO_COMPARE: usize = 3;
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
/// So many times the bound at which it is slow at once.
const VERY_SLOW: f32 = 2.5;
const PERIODS_TO_ACQUIT: u32 = 5;
const SEVERITY_FADING: f32 = 0.9;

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

/// A symptom's bound is one of these, plus so many times the figure of a sound node.
struct Scale {
    slowness: Duration,
    round_trip: Duration,
    times_the_sound: f32,
}

impl Scale {
    const fn new(slowness_micros: u64, round_trip_micros: u64, times_the_sound: f32) -> Self {
        Scale {
            slowness: Duration::from_micros(slowness_micros),
            round_trip: Duration::from_micros(round_trip_micros),
            times_the_sound,
        }
    }
}

/// What a region's nodes are compared with.
#[derive(Clone, Copy, Default)]
struct Norms {
    /// A sound node's figures, as far as any node reports them.
    slowness: Option<Duration>,
    round_trip: Option<Duration>,
    primarys_wait: Duration,
    delay_max: Duration,
}

impl Norms {
    fn of(region: &[&mut Entry], players_ignored: u32, primarys_wait: Duration) -> Norms {
        let open = || region.iter().filter(|it| it.report.is_open);
        let has_players = |it: &Entry| it.report.players > 0 && it.share > 0;
        let is_few = open().filter(|it| has_players(it)).count() < HOSTS_TO_COMPARE;
        let is_host = |it: &Entry| it.report.players > 0 || it.lateness.was_host;
        let delays = open().filter(|it| if is_few { is_host(it) } else { has_players(it) });
        let middle = lowest_part(delays.map(|it| it.report.load.delay), 2).unwrap_or_default();
        let is_handful = open().map(|it| it.report.players).sum::<u32>() <= players_ignored;
        let sound = |symptom: fn(&Symptoms) -> Option<Symptom>| {
            let nodes = open().filter(|it| !is_handful && (is_host(it) || it.is_reached()));
            let figures = nodes.filter_map(|it| symptom(&it.report.symptoms.0));
            lowest_part(figures.map(|it| it.recent), NODES_PER_SOUND)
        };
        Norms {
            slowness: sound(|it| it.slowness),
            round_trip: sound(|it| it.round_trip),
            primarys_wait,
            delay_max: LATE.max(TIMES_THE_MIDDLE * middle),
        }
    }

    /// The worse of a node's symptoms, if that is over its bound.
    fn find(&self, report: &Report, scale: &Scale) -> Option<Finding> {
        let compare =
            |cause, symptom: Option<Symptom>, least: Duration, sound: Option<Duration>| {
                let (figure, bound) = (
                    symptom?.lasting,
                    least + sound?.mul_f32(scale.times_the_sound),
                );
                (figure > bound).then_some(Finding {
                    cause,
                    figure,
                    bound,
                })
            };
        let symptoms = report.symptoms.0;
        let least_trip = scale.round_trip + TIMES_THE_PRIMARYS_WAIT * self.primarys_wait;
        let timers = compare(
            Cause::Timers,
            symptoms.slowness,
            scale.slowness,
            self.slowness,
        );
        let link = compare(
            Cause::Link,
            symptoms.round_trip,
            least_trip,
            self.round_trip,
        );
        (timers.into_iter().chain(link)).max_by(|a, b| a.severity().total_cmp(&b.severity()))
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
        || is_over(symptoms.slowness, SLOW.slowness)
        || is_over(symptoms.round_trip, SLOW.round_trip)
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
    norms: Norms,
    is_suspect: bool,
    is_far_over: bool,
    /// Set once it has been late again under this limit, perhaps for the players that it was given. It
    /// shrinks while the node is slow without them.
    blame: u32,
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

    /// Of a node with a limit, if the others lack room for the players of a later one.
    pub fn may_take_players(&self) -> bool {
        !self.is_suspect && self.blame == 0 && (self.is_slow() || !self.is_lasting())
    }

    /// Whether it has a limit for symptoms that are gone.
    pub fn is_well(&self) -> bool {
        self.may_take_players() && self.periods_on_time > 0 && self.severity == 0.0
    }

    /// Whether its players would be better off even on nodes that are too full.
    pub fn is_very_slow(&self) -> bool {
        self.is_slow() && self.is_far_over
    }

    /// Whether this report would have its players leave, by the last period's norms.
    pub fn has_grown_slow(&self, report: &Report) -> bool {
        !self.is_slow()
            && report.is_open
            && report.players > 0
            && self.norms.find(report, &SLOW_AT_ONCE).is_some()
    }

    fn advance(&mut self, report: &Report, is_excused: bool) {
        let was_slow = self.finding.is_some_and(|it| it.cause != Cause::Delay);
        let grave = self.norms.find(report, &SLOW);
        let clear = self.norms.find(report, &SLOW_AT_ONCE);
        self.is_far_over = clear.is_some_and(|it| it.severity() >= VERY_SLOW);
        let was_suspect = std::mem::replace(&mut self.is_suspect, grave.is_some());
        let mild = self.norms.find(report, &STILL_SLOW).filter(|_| was_slow);
        let last_delay = std::mem::replace(&mut self.last_delay, report.load.delay);
        self.severity *= SEVERITY_FADING;
        self.periods_on_trial = self.periods_on_trial.saturating_sub(1);
        if let Some(finding) = grave.filter(|_| was_slow || was_suspect || clear.is_some()) {
            self.periods_late = PERIODS_TO_CONFIRM;
            if report.players <= GIVEN_UP_MIN {
                self.blame = self.blame.saturating_sub(1);
            } else if self.limit.is_some() && !was_suspect {
                self.blame = PERIODS_TO_ACQUIT;
            }
            self.impose(0, finding);
        } else if mild.is_some() {
            // The limit stays as it is, and its severity fades.
            self.periods_on_time = self.periods_on_time.min(PERIODS_TO_CONFIRM);
        } else if report.load.delay <= self.norms.delay_max {
            self.be_on_time(report.players);
        } else if !is_excused {
            self.be_behind(report, last_delay);
        }
        self.was_host = self.limit.is_some() && (self.was_host || report.players > 0);
    }

    fn be_behind(&mut self, report: &Report, last_delay: Duration) {
        let (load, bound) = (report.load, self.norms.delay_max);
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
            if self.limit.is_some() && report.players > kept {
                self.blame = PERIODS_TO_ACQUIT;
            }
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
        // A slow machine is behind as well, and its symptoms still tell when that is over.
        let slowness = self
            .finding
            .filter(|it| it.cause != Cause::Delay && finding.cause == Cause::Delay);
        (self.finding, self.periods_on_time) = (slowness.or(Some(finding)), 0);
    }

    fn be_on_time(&mut self, players: u32) {
        self.periods_late = 0;
        self.periods_on_time = self.periods_on_time.saturating_add(1);
        let Some(finding) = self.finding else { return };
        let periods = match finding.cause {
            Cause::Timers | Cause::Link => PERIODS_AFTER_SLOWNESS,
            Cause::Delay => PERIODS_AFTER_DELAY,
        };
        // One that is seen to be well is the first to take those for whom there is no other room.
        self.severity *= f32::from(finding.cause == Cause::Delay);
        // Lateness without players, as during an import, does not show how many it can serve.
        if !self.was_host || self.periods_on_time > periods << self.doublings {
            (self.limit, self.finding, self.blame) = (None, None, 0);
            self.periods_on_trial = TIMES_ON_TRIAL * periods * u32::from(self.was_host);
        } else if self.periods_on_time <= PERIODS_TO_CONFIRM {
            // Those who have not left by now need not.
            self.limit = Some(players);
        }
    }
}

/// Once a period. So many players in all are too few to compare machines for.
pub(super) fn judge(region: &mut [&mut Entry], players_ignored: u32, primarys_wait: Duration) {
    let norms = Norms::of(region, players_ignored, primarys_wait);
    for entry in region {
        entry.lateness.norms = norms;
        match entry.report.is_open {
            true => (entry.lateness).advance(&entry.report, entry.periods_excused > 0),
            // It may come back on a better machine.
            false => entry.lateness = Lateness::default(),
        }
    }
}
