//! The world's time, as a node tells it to its clients.
//!
//! The writer judges a call's expiry by that time, so one machine's wrong clock must not move it.
//!
//! A client counts on from a time that it was told, at its own steady pace. After two clocks were set
//! back the world runs slower than that, so the node takes the difference off each expiry. A call
//! says which time that was. For clients of 0.3.0 and earlier, the node assumes the last.
//!
//! The world may also lose a step at once, when [an era](ClockEra) begins. So the node keeps each call's deadline
//! on its own steady clock too, and works the expiry out again from that.
//!
//! What the node's reading has gained in [a leap](TimeLeaps) is taken off too, until the log has shown it.

use super::time_leaps::TimeLeaps;
use super::{ConnectionGroup, Phase};
use crate::messages::DeltaBatch;
use std::collections::VecDeque;
use std::time::Duration;
use worldkeep_schema::{Clock, Moment, Timestamp};
use worldkeep_state::ClockEra;

/// The agreed time takes shorter steps back while this machine's steady clock is fast.
const SET_BACK_MIN: Duration = Duration::from_millis(250);
/// Slow answers alone leave the agreed time less vague than this.
const SPREAD_MAX: Duration = Duration::from_secs(1);
/// What the world can lose before a node has read the voters' clocks again.
const UNNOTICED_LOSS_MAX: Duration = Duration::from_millis(70);
/// A slowdown that is forgotten counts as part of the next one, which makes no call late.
const PAST_SLOWDOWNS_MAX: usize = 8;
/// The same for lost steps.
const STEPS_MAX: usize = 8;
/// Other nodes go on telling the time in an outage. Whoever cannot know for how long allows for this much.
const UNSEEN_OUTAGE_MAX: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct WorldTime {
    agreed: Option<Clock>,
    spread: Duration,
    logged: Timestamp,
    /// The latest time in the log and when that arrived, or the time just before clocks were set back.
    reached: Clock,
    slowdown: Slowdown,
    /// Where the earlier ones ended.
    past_slowdowns: VecDeque<Loss>,
    /// The node may have missed a slowdown before this.
    first_welcome: Option<Timestamp>,
    /// The world's own note of its last slowdown.
    slow_until: Timestamp,
    era: ClockEra,
    /// The latest time that the node has read in this era, whatever it has learnt since.
    highest: Clock,
    /// The steps that the world has lost, oldest first.
    steps: VecDeque<Step>,
    /// The world may have lost a step that this node did not see, after any reading before this.
    doubted_until: Timestamp,
    leaps: TimeLeaps,
}

struct Step {
    /// The latest time that this node would have told before it.
    told_until: Timestamp,
    lost: Duration,
}

/// At `since` the world was `lead` ahead of the voters' clocks, which it loses from then on.
#[derive(Default)]
struct Slowdown {
    since: Clock,
    lead: Duration,
    lost_before: Duration,
}

impl Slowdown {
    /// All that the world has lost by then, while this node ran.
    fn lost(&self, at: Moment) -> Duration {
        self.lost_before + self.lead.min(at.since(self.since.now) / Clock::WORLD_SLEW)
    }

    /// How far it has come, or where it ended.
    fn reached(&self, now: Moment) -> Loss {
        let lost = self.lost(now);
        let at = self.since.wall + (lost - self.lost_before) * (Clock::WORLD_SLEW - 1);
        Loss { at, lost }
    }
}

/// All that the world had lost when its own time was `at`.
#[derive(Clone, Copy)]
struct Loss {
    at: Timestamp,
    lost: Duration,
}

/// The most that the world can lose between two of its own times.
fn most_lost(from: Timestamp, to: Timestamp) -> Duration {
    to.since(from) / (Clock::WORLD_SLEW - 1)
}

/// The least that the world's time can be in the same era.
fn slowed(from: Clock, now: Moment) -> Timestamp {
    let passed = now.since(from.now);
    from.wall + (passed - passed / Clock::WORLD_SLEW)
}

#[derive(Clone, Copy)]
pub(super) struct Reading {
    pub clock: Clock,
    lost: Duration,
    era: ClockEra,
}

/// The readings that one client was sent.
pub(super) struct ToldTimes {
    last_two: [Reading; 2],
    /// The first in the era of the last.
    first: Timestamp,
    /// The earliest and the latest of all.
    span: (Timestamp, Timestamp),
    pongs: u8,
}

impl ToldTimes {
    pub fn new(first: Reading) -> Self {
        ToldTimes {
            last_two: [first; 2],
            first: first.clock.wall,
            span: (first.clock.wall, first.clock.wall),
            pongs: 0,
        }
    }

    pub fn push(&mut self, reading: Reading) {
        if reading.era != self.last_two[1].era {
            self.first = reading.clock.wall;
        }
        self.last_two = [self.last_two[1], reading];
        let wall = reading.clock.wall;
        self.span = (self.span.0.min(wall), self.span.1.max(wall));
        self.pongs = self.pongs.saturating_add(1);
    }

    /// A client pings again only once it has the answer, and drops a reading that this contradicts.
    fn has_client_compared(&self) -> bool {
        self.pongs >= 2
    }

    fn named(&self, read_at: Timestamp) -> Option<Reading> {
        let named = read_at..read_at + Duration::from_millis(1);
        (self.last_two.into_iter()).find(|it| named.contains(&it.clock.wall))
    }

    fn spans(&self, read_at: Timestamp) -> bool {
        (self.span.0 - Duration::from_millis(1)..=self.span.1).contains(&read_at)
    }

    /// Whether this may be one of those that were sent in that era.
    fn may_include(&self, read_at: Timestamp, era: ClockEra) -> bool {
        let last = self.last_two[1];
        let first = self.first - Duration::from_millis(1);
        last.era == era && (first..=last.clock.wall).contains(&read_at)
    }

    /// The last one that can have reached the client.
    fn known(&self, written_at: Moment) -> Reading {
        self.last_two[usize::from(self.last_two[1].clock.now <= written_at)]
    }
}

impl WorldTime {
    #[cold]
    fn begin_era(&mut self, own: Clock, logged: Timestamp, era: ClockEra) {
        self.note_highest(own.now);
        let told_until = self.highest.wall;
        // The world may go on from the very time that it had reached before.
        self.logged = Timestamp::default();
        self.leaps.begin_era();
        self.note_logged(Clock {
            wall: logged,
            ..own
        });
        (self.era, self.highest) = (era, self.read(own).clock);
        let lost = told_until.since(self.highest.wall);
        let is_step = match (self.first_welcome, self.agreed) {
            (Some(_), _) => !lost.is_zero(),
            // The node may be catching up, where an old slowdown or a vague reading looks like a step.
            (None, Some(_)) => !self.runs_slow(own.now) && lost > self.spread + UNNOTICED_LOSS_MAX,
            // This machine's clock may be wrong, and nobody has been told its time.
            (None, None) => {
                self.highest.wall = logged;
                false
            }
        };
        if is_step {
            self.steps.push_back(Step { told_until, lost });
        }
        if self.steps.len() > STEPS_MAX
            && let Some(oldest) = self.steps.pop_front()
        {
            self.steps[0].lost += oldest.lost;
            self.steps[0].told_until = self.steps[0].told_until.max(oldest.told_until);
        }
    }

    /// Comes before all that may take the node's reading back.
    #[inline]
    fn note_highest(&mut self, now: Moment) {
        let wall = slowed(self.highest, now).max(self.furthest(now));
        self.highest = Clock { now, wall };
    }

    /// By the log or by the voters' clocks.
    #[inline]
    fn furthest(&self, now: Moment) -> Timestamp {
        let agreed = self.agreed.map(|it| it.at(now).wall).unwrap_or_default();
        self.slowed(now).max(agreed)
    }

    /// How far this reading may be ahead of the writer's time.
    #[inline]
    fn unproven_part(&self, reading: Clock) -> Duration {
        match self.leaps.unproven() {
            Duration::ZERO => Duration::ZERO,
            unproven => reading.wall.since(self.furthest(reading.now) - unproven),
        }
    }

    #[inline]
    fn note_logged(&mut self, logged: Clock) {
        if logged.wall != self.logged {
            self.note_highest(logged.now);
            (self.logged, self.reached) = (logged.wall, logged);
            self.measure_lead(logged.now);
            let lead = self.furthest(logged.now).since(logged.wall);
            self.leaps.note_record(logged.now, lead);
        }
    }

    fn measure_lead(&mut self, now: Moment) {
        let Some(agreed) = self.agreed else {
            return;
        };
        let now = now.max(agreed.now).max(self.reached.now);
        let lead = self.slowed(now).since(agreed.at(now).wall + self.spread);
        if lead.max(self.slowdown.lead) > Clock::WORLD_LEAD_MIN {
            let last = &self.slowdown;
            if now.since(last.since.now) / Clock::WORLD_SLEW >= last.lead {
                self.past_slowdowns.push_front(last.reached(now));
                self.past_slowdowns.truncate(PAST_SLOWDOWNS_MAX);
            }
            let wall = self.slowed(now).max(agreed.at(now).wall);
            self.slowdown = Slowdown {
                since: Clock { now, wall },
                lead,
                lost_before: self.slowdown.lost(now),
            };
        }
    }

    /// After two clocks were set back, the world stays ahead of them for a while, and runs slow.
    fn slowed(&self, now: Moment) -> Timestamp {
        slowed(self.reached, now)
    }

    /// By the world's own word, which may come before the node has read the voters' clocks again.
    fn runs_slow(&self, now: Moment) -> bool {
        self.slowed(now) < self.slow_until
    }

    /// This machine's clock counts only if no voter's has been read.
    pub fn read(&self, own: Clock) -> Reading {
        let now = own.now;
        let wall = match self.agreed {
            Some(_) if self.runs_slow(now) => self.slowed(now),
            Some(agreed) => self.slowed(now).max(agreed.at(now).wall),
            None => own.wall,
        };
        Reading {
            clock: Clock { now, wall },
            lost: self.slowdown.lost(now),
            era: self.era,
        }
    }

    /// Gives a call the expiry that the writer is to go by, and returns its deadline. Its client was last
    /// written to at the given moment.
    #[inline]
    pub fn convert(
        &self,
        own: Clock,
        (told, written_at): (&ToldTimes, Moment),
        counted_ms: u64,
        expires: &mut Timestamp,
    ) -> Moment {
        let (read_at, now) = (
            *expires - Duration::from_millis(counted_ms),
            self.read(own).clock,
        );
        let reading = match counted_ms {
            0 => Some(told.known(written_at)),
            _ => told.named(read_at),
        };
        let has_gone_back = slowed(self.highest, own.now) > now.wall + SET_BACK_MIN;
        let corrected = match reading {
            Some(reading) if reading.era == self.era && !has_gone_back => {
                self.correct(own, reading, *expires)
            }
            Some(reading) => {
                let lost = reading.clock.at(now.now).wall.since(now.wall);
                self.slow_down(own, *expires - lost, now.wall)
            }
            None if told.may_include(read_at, self.era) => {
                self.correct_counted(own, read_at, *expires)
            }
            None if read_at < self.doubted_until && !told.spans(read_at) => Timestamp::default(),
            None => match self.steps_since(told, read_at, now.wall) {
                Some(lost) => self.correct_counted(own, read_at - lost, *expires - lost),
                None => Timestamp::default(),
            },
        };
        // The writer may not yet have followed the clocks forward.
        *expires = match corrected + UNNOTICED_LOSS_MAX < now.wall {
            true => Timestamp::default(),
            false => self.era.name_in(corrected - self.unproven_part(now)),
        };
        now.now + corrected.since(now.wall)
    }

    /// What the world has lost in steps since some node told this time, if this one can know.
    fn steps_since(
        &self,
        told: &ToldTimes,
        read_at: Timestamp,
        now: Timestamp,
    ) -> Option<Duration> {
        // A node that was cut off has heard of a step later than this one.
        let delay = UNSEEN_OUTAGE_MAX * u32::from(!told.has_client_compared());
        let later = (self.steps.iter()).filter(|it| read_at <= it.told_until + delay);
        let lost = later.map(|it| it.lost).sum::<Duration>();
        let is_ahead = read_at - lost > now + SET_BACK_MIN;
        (!is_ahead).then_some(lost)
    }

    /// Takes off what the world may lose from `now` until then.
    fn slow_down(&self, own: Clock, expires: Timestamp, now: Timestamp) -> Timestamp {
        let left = expires.since(now);
        expires - left / Clock::WORLD_SLEW * u32::from(self.runs_slow(own.now))
    }

    /// As [`WorldTime::correct`], by a time that any node may have told.
    fn correct_counted(&self, own: Clock, read_at: Timestamp, expires: Timestamp) -> Timestamp {
        // This node's steady clock was not read then, so each doubt goes towards an earlier expiry.
        let mut clock = self.read(own).clock;
        clock.wall = clock.wall + most_lost(read_at, clock.wall);
        let losses = (self.past_slowdowns.iter().copied()).chain([self.slowdown.reached(own.now)]);
        let lost = losses
            .map(|it| it.lost.saturating_sub(most_lost(read_at, it.at)))
            .fold(Duration::ZERO, Duration::max);
        let unseen_until = self.first_welcome.unwrap_or(read_at).min(self.slow_until);
        let missed = most_lost(read_at, unseen_until);
        let era = self.era;
        self.correct(own, Reading { clock, lost, era }, expires - missed)
    }

    pub fn note_welcome(&mut self, told: Reading) {
        if self.first_welcome.is_some() {
            return;
        }
        self.first_welcome = Some(told.clock.wall);
        // The era may have begun with a lost step only if the world has been ahead of the clocks,
        // or if no two clocks could show how long the outage was.
        let (start, is_ahead) = (self.era.start(), self.slowdown.lead > SET_BACK_MIN);
        let do_clocks_differ = self.spread > SPREAD_MAX;
        self.doubted_until = match start <= self.slow_until || is_ahead || do_clocks_differ {
            _ if self.era == ClockEra::default() => Timestamp::default(),
            true => start + UNSEEN_OUTAGE_MAX,
            false => self.slow_until,
        };
    }

    /// The world's time when a client that counts on from `told` reaches `expires`.
    fn correct(&self, own: Clock, told: Reading, expires: Timestamp) -> Timestamp {
        if self.slowdown.lost_before + self.slowdown.lead == told.lost {
            return expires;
        }
        let Reading { clock, lost, .. } = self.read(own);
        // This machine's steady clock may be fast, so it counts only as far as the lead bears it out.
        let behind = told.clock.at(clock.now).wall.since(clock.wall);
        let expires = expires - behind.min(lost.saturating_sub(told.lost) + UNNOTICED_LOSS_MAX);
        let deadline = clock.now + expires.since(clock.wall);
        expires - (self.slowdown.lost(deadline) - lost)
    }
}

impl ConnectionGroup {
    #[inline]
    pub(super) fn follow_world_time(&mut self, now: Moment, batch: &DeltaBatch) {
        let (time, wall, era) = (&mut self.world_time, batch.time, batch.clock_era);
        time.slow_until = batch.slow_until;
        if era == time.era {
            return time.note_logged(Clock { now, wall });
        }
        let own = self.clock.at(now);
        time.begin_era(own, wall, era);
        let reading = time.read(own).clock;
        let world_now = reading.wall - time.unproven_part(reading);
        let expiry = |deadline: Moment, old: Timestamp| {
            let expires = time.slow_down(own, world_now + deadline.since(now), world_now);
            era.name_in(expires.min(old))
        };
        for connection in &mut self.connections {
            if let Phase::Live(live) = &mut connection.phase {
                (live.requests).renew_expiries(now, expiry, &mut self.uplink);
            }
        }
    }

    /// Comes at the start of each turn.
    #[inline]
    pub fn note_own_clock(&mut self, own: Clock) {
        self.world_time.leaps.note_own_clock(own);
    }

    /// The time on which the voters' clocks agree. If only two can be read, it may be up to `spread` later.
    pub fn set_agreed_time(&mut self, time: Clock, spread: Duration) {
        let world_time = &mut self.world_time;
        world_time.note_highest(time.now);
        // The first reading is no leap, or a new node would take its records' age off each expiry.
        let furthest = world_time.agreed.map(|_| world_time.furthest(time.now));
        // The log of a quiet world does not show how far its time had come.
        if let Some(before) = world_time.agreed.map(|it| it.at(time.now))
            && before.wall.since(time.wall + spread) > SET_BACK_MIN
        {
            world_time.reached = world_time.read(time).clock;
        }
        (world_time.agreed, world_time.spread) = (Some(time), spread);
        world_time.measure_lead(time.now);
        if let Some(before) = furthest {
            let after = world_time.furthest(time.now);
            world_time.leaps.note_change(time.now, before, after);
        }
    }
}
