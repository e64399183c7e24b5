//! How many players a node may be given so that late ones can be relieved.
//!
//! Without this bound, each relieved node would make the next one late. Fullness cannot give it, since a
//! node that is short of packets has idle threads. So each node says how many it could serve in time, and
//! one that turns out to be wrong is given fewer for a while.

use super::Report;

/// A node that cannot say takes this many times its even share.
const TIMES_THE_SHARE_BLINDLY: f32 = 1.1;
/// One that is nearly full takes this many, up to the second times those it can serve in time. Its frames then grow.
const TIMES_THE_SHARE: f32 = 1.15;
const STRETCHED: f32 = 1.25;
/// Its machine may be the next to grow slow, and the fuller it is then, the worse. So it stops at the first
/// times its share, or the second for very slow nodes, unless it would still have room for the second times as many.
const TIMES_THE_SHARE_PRUDENTLY: f32 = 1.45;
const TIMES_THE_SHARE_MAX: f32 = 1.52;
/// Arrivals at a thread in a period: if its room is unknown, and the least and most otherwise.
const PACE_BLINDLY: u32 = 150;
const PACE_MIN: u32 = 10;
const PACE_MAX: u32 = 600;
/// A node that has had so many times those players for so many periods gives up this part of them.
const OVERLOADED: f32 = 2.0;
const PERIODS_TO_CONFIRM: u32 = 2;
const GIVEN_BACK: f32 = 0.15;
/// So many periods later it may have more again, by this factor a period. Each relapse doubles the wait.
const PERIODS_REMEMBERED: u32 = 60;
const GROWTH_OF_TRUST: f32 = 1.001;
const DOUBLINGS_MAX: u32 = 5;
/// A node with less than the second part of its even share knows too little of its own room. It is taken to be like the others,
/// unless it has over the first part and is nearly full by its own word.
const TELLING_PART_MIN: f32 = 0.25;
const TELLING_PART: f32 = 0.75;
const NEWS_WEIGHT: f32 = 0.3;

#[derive(Default)]
pub(super) struct Room {
    /// How many it could serve in time: by its own word, and by the last estimate.
    pub own_max: Option<f32>,
    players_max: Option<f32>,
    /// What an overload has shown, and for how many more periods that counts.
    proven_max: Option<(f32, u32)>,
    periods_overloaded: u32,
    doublings: u32,
}

impl Room {
    /// Once a period. `even` is its share if no node were late.
    pub fn advance(&mut self, report: &Report, even: f32, is_relieving: bool) {
        let players = report.players as f32;
        let last = self.own_max.filter(|_| is_telling(report, even));
        self.own_max = (report.players_max.0.map(|it| it as f32))
            .map(|new| last.map_or(new, |last| last + NEWS_WEIGHT * (new - last)));
        let is_overloaded = is_relieving
            && players > even
            && (report.players_max.0).is_some_and(|it| players > OVERLOADED * it as f32);
        self.periods_overloaded = (self.periods_overloaded + 1) * u32::from(is_overloaded);
        if self.periods_overloaded == PERIODS_TO_CONFIRM {
            self.doublings =
                DOUBLINGS_MAX.min(self.doublings + 1) * u32::from(self.proven_max.is_some());
        }
        self.proven_max = match self.proven_max {
            _ if self.is_overloaded() => Some((
                (1.0 - GIVEN_BACK) * players,
                PERIODS_REMEMBERED << self.doublings,
            )),
            Some((most, periods @ 1..)) => Some((most, periods - 1)),
            Some((most, 0)) if most < OVERLOADED * players => Some((most * GROWTH_OF_TRUST, 0)),
            _ => None,
        };
    }

    pub fn is_overloaded(&self) -> bool {
        self.periods_overloaded >= PERIODS_TO_CONFIRM
    }

    /// `usual_max` is what the region's middle node could serve with as many threads. The players of very slow
    /// nodes would fit if all others took `times_needed` their shares.
    pub fn estimate(
        &mut self,
        report: &Report,
        even: f32,
        usual_max: Option<f32>,
        times_needed: f32,
    ) -> f32 {
        let players = report.players as f32;
        self.players_max = match is_telling(report, even) {
            true => self.own_max,
            false => self.own_max.into_iter().chain(usual_max).reduce(f32::max),
        };
        let at_least = |times: f32| even * times_needed.clamp(times, TIMES_THE_SHARE_MAX);
        let with_room = |room: f32| {
            let prudent = room.min(at_least(TIMES_THE_SHARE_PRUDENTLY));
            let stretched = (STRETCHED * room).min(at_least(TIMES_THE_SHARE));
            prudent.max(stretched).max(room / TIMES_THE_SHARE_MAX)
        };
        let most = (self.players_max).map_or(TIMES_THE_SHARE_BLINDLY * even, with_room);
        // It keeps those whom it has, or a wavering estimate would send them to and fro.
        let proven = self.proven_max.map_or(f32::INFINITY, |it| it.0);
        most.max(players).min(proven).max(even)
    }

    /// How many of a late node's players may come in a period. Each is about two players' work in it.
    pub fn pace(&self, report: &Report) -> u32 {
        let threads = report.threads;
        self.players_max.map_or(PACE_BLINDLY * threads, |it| {
            let spare = (STRETCHED * it - report.players as f32) / 2.0;
            (spare as u32).clamp(PACE_MIN * threads, PACE_MAX * threads)
        })
    }
}

pub(super) fn is_telling(report: &Report, even: f32) -> bool {
    let players = report.players as f32;
    let is_roomy = (report.players_max.0).is_some_and(|it| it as f32 > STRETCHED * players);
    players
        >= even
            * if is_roomy {
                TELLING_PART
            } else {
                TELLING_PART_MIN
            }
}
