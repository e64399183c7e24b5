//! Reads the other voters' wall clocks, and works out what two clocks can vouch for.
//!
//! A reading is kept on this voter's monotonic clock, so a jump of its own wall clock moves none.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use worldkeep_schema::{Clock, Moment, Timestamp};

use crate::context::Context;
use crate::wire::{Message, TimeQuestion};
use crate::{Effect, TimeBounds, VoterId};

const READING_PERIOD: Duration = Duration::from_millis(500);
/// A clock that was wrong when it was last read counts for no longer than this.
const READING_LASTS: Duration = Duration::from_secs(2);
/// However far away it is, a peer vouches for no later time than its reading and this.
const TRAVEL_MAX: Duration = Duration::from_millis(250);
/// The quickest of so many answers shows how far away the others are. Slower ones were held up.
const ROUND_TRIPS_KEPT: usize = 8;
/// A clock that is further than this from all others is reported.
pub const CLOCK_ERROR_MAX: Duration = Duration::from_secs(1);

/// Whose clocks tell the time.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum Timekeepers {
    #[default]
    AnyTwo,
    /// It is the world's only voter.
    ThisNode,
    /// On any other node of such a world.
    SoleVoter,
}

#[derive(Default)]
pub(crate) struct Clocks {
    timekeepers: Timekeepers,
    readings: BTreeMap<VoterId, ClockReading>,
    asked_at: BTreeMap<VoterId, Moment>,
    round_trips: VecDeque<Duration>,
    next_round: Moment,
    has_news: bool,
    has_told_bounds: bool,
    is_wrong: bool,
    agreed: Option<TimeBounds>,
}

/// A peer's clock showed `wall` at some time between the two moments.
struct ClockReading {
    wall: Timestamp,
    asked_at: Moment,
    answered_at: Moment,
}

impl ClockReading {
    fn lasts(&self, now: Moment) -> bool {
        now.since(self.asked_at) < READING_LASTS
    }

    /// The least and the most that the peer's clock can show at `now`.
    fn range(&self, now: Moment) -> (Timestamp, Timestamp) {
        let [least, most] = [self.answered_at, self.asked_at].map(|at| self.wall + now.since(at));
        (least, most)
    }
}

impl Clocks {
    pub fn go_by(&mut self, timekeepers: Timekeepers) {
        self.has_news |= std::mem::replace(&mut self.timekeepers, timekeepers) != timekeepers;
    }

    /// Whether the writer has been told of a second clock, so that it knows the time.
    pub fn has_told_bounds(&self) -> bool {
        self.has_told_bounds
    }

    pub fn agreed(&self) -> Option<TimeBounds> {
        self.agreed
    }

    /// Notes any message from a voter. One whose reading is missing or has run out is read at once.
    pub fn heard(&mut self, cx: &mut Context, voter: VoterId) {
        let now = cx.clock().now;
        let period = match (self.readings.get(&voter)).is_some_and(|known| known.lasts(now)) {
            true => READING_PERIOD,
            false => cx.tuning.heartbeat,
        };
        if !cx.is_recent(self.asked_at.get(&voter).copied(), period) {
            self.asked_at.insert(voter, cx.now);
            let (boot, asked_at) = (cx.boot, cx.clock().now.0);
            cx.send(voter, Message::AskTime(TimeQuestion { boot, asked_at }));
        }
    }

    pub fn answered(&mut self, cx: &Context, from: VoterId, asked: TimeQuestion, wall: Timestamp) {
        let asked_at = Moment(asked.asked_at);
        let is_newer = (self.readings.get(&from)).is_none_or(|known| known.asked_at < asked_at);
        if asked.boot == cx.boot && is_newer {
            let reading = ClockReading {
                wall,
                asked_at,
                answered_at: cx.clock().now,
            };
            self.round_trips.truncate(ROUND_TRIPS_KEPT - 1);
            (self.round_trips).push_front(reading.answered_at.since(asked_at));
            self.readings.insert(from, reading);
            self.has_news = true;
        }
    }

    pub fn advance(&mut self, cx: &mut Context) {
        let is_round = cx.tick(&mut self.next_round, READING_PERIOD);
        if !(std::mem::take(&mut self.has_news) || is_round) {
            return;
        }
        let clock = cx.clock();
        let bounds = self.agree(clock);
        self.has_told_bounds |= bounds.is_some();
        cx.emit(Effect::Time(bounds));
        if is_round {
            self.log_error(clock);
        }
    }

    /// Moves the agreed time no further than the bounds require. So when only two clocks are left,
    /// and they differ, it stays with the one that a third had agreed with, or spans both if none had.
    pub fn agree(&mut self, clock: Clock) -> Option<TimeBounds> {
        let now = clock.now;
        (self.readings).retain(|_, reading| reading.lasts(now));
        let bounds = self.bounds(clock)?;
        let last = self.agreed.unwrap_or(bounds);
        let [earliest, latest] = [last.earliest, last.latest].map(|end| {
            (end + now.since(last.at))
                .min(bounds.latest)
                .max(bounds.earliest)
        });
        self.agreed = Some(TimeBounds {
            at: now,
            earliest,
            latest,
        });
        Some(bounds)
    }

    fn ranges(&self, now: Moment) -> impl Iterator<Item = (Timestamp, Timestamp)> {
        self.readings.values().map(move |each| each.range(now))
    }

    fn bounds(&self, Clock { now, wall }: Clock) -> Option<TimeBounds> {
        let (mut reached, mut ceilings) = (vec![wall], vec![wall]);
        let travel = self.round_trips.iter().copied().fold(TRAVEL_MAX, Ord::min);
        for (least, most) in self.ranges(now) {
            // Clocks that cannot be told apart count as equal, so distance makes no timer late.
            let is_equal = (least..=most.min(least + travel)).contains(&wall);
            reached.push(if is_equal { wall } else { least });
            ceilings.push(most);
        }
        let chosen = match self.timekeepers {
            Timekeepers::ThisNode => 0,
            Timekeepers::SoleVoter => 1,
            Timekeepers::AnyTwo => {
                // A node that reads three voters is none of them, so the world does not go by its clock.
                if self.readings.len() >= 3 {
                    reached.remove(0);
                    ceilings.remove(0);
                }
                reached.sort_unstable_by(|a, b| b.cmp(a));
                ceilings.sort_unstable();
                1
            }
        };
        Some(TimeBounds {
            at: now,
            earliest: *reached.get(chosen)?,
            latest: *ceilings.get(chosen)?,
        })
    }

    /// By how much this voter's clock is surely ahead of the nearest other. Negative if behind.
    pub fn error_micros(&self, Clock { now, wall }: Clock) -> i64 {
        let errors = self
            .ranges(now)
            .map(|(least, most)| wall.0.saturating_sub(wall.min(most).max(least).0));
        errors.min_by_key(|error| error.unsigned_abs()).unwrap_or(0)
    }

    fn log_error(&mut self, clock: Clock) {
        let micros = self.error_micros(clock);
        let is_wrong = Duration::from_micros(micros.unsigned_abs()) > CLOCK_ERROR_MAX;
        match (std::mem::replace(&mut self.is_wrong, is_wrong), is_wrong) {
            (false, true) => tracing::warn!(
                seconds_ahead = micros as f64 / 1e6,
                "this machine's clock disagrees with every other voter that answers"
            ),
            (true, false) => tracing::info!("this machine's clock no longer disagrees"),
            _ => {}
        }
    }
}
