//! Decides whose frame is written next, and when.
//!
//! Frames queue from their first pending change. While they are few, they leave at once. More than
//! that wait, and so grow, but only for a time that no player can see. Past that they leave as fast
//! as the thread can write them, unless the operator's limit or the network's [`ration`] holds
//! them longer. So does an [`influx`] of clients, and a queue on one client's link puts that client's
//! frames off. A caller's own result goes before them all.

mod congestion;
mod influx;
mod ration;
mod silence;
mod unnoticed_hold;

use super::GroupStatus;
use super::outbox::OpenFrame;
use crate::Config;
pub use congestion::LinkReport;
use congestion::{Congestion, Load};
use influx::Influx;
use ration::Ration;
use silence::Silence;
use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::time::Duration;
use unnoticed_hold::{HOLD_MIN, UNSEEN, Unseen};
use worldkeep_schema::Moment;

/// How much unused budget is saved up.
const BURST: Duration = Duration::from_millis(4);
/// The least sleep while waiting for budget, so that frames leave in groups.
const TICK: Duration = Duration::from_millis(1);

/// Frames come in bursts, so a ration that they use up still has room now and then.
const RATIONED_FOR: Duration = Duration::from_millis(50);

/// One frame in this many is a held one if any is due, so that snapshots cannot starve live traffic.
const HELD_TURN: u8 = 8;
/// Once the oldest frame is this late, held frames get all turns but one in so many. Otherwise a
/// few players who call often would leave the others waiting for seconds.
const LATE: Duration = Duration::from_millis(60);
const URGENT_TURN: u8 = 4;
/// A frame that has waited this long leaves before the thread does anything else.
const OVERDUE: Duration = Duration::from_millis(700);

pub(super) struct Pacer {
    held: VecDeque<Held>,
    /// Each with when the turn before it began.
    urgent: VecDeque<(Entry, Moment)>,
    turn_began: Moment,
    /// Frames that have had their turn, and wait for their clients' own links.
    spaced: BinaryHeap<Reverse<(Moment, Entry)>>,
    urgent_in_a_row: u8,
    /// How many held frames may still leave before the next urgent one.
    late_turns: u8,
    hold_max: Duration,
    unseen: Unseen,
    /// For a frame that begins now.
    unseen_hold: Duration,
    at_once: FrameBudget,
    /// The operator's.
    limit: FrameBudget,
    congestion: Congestion,
    /// Follows the ration.
    network: FrameBudget,
    /// Until then, it counts as used up.
    rationed_until: Moment,
    silence: Silence,
    influx: Influx,
}

/// A frame that may leave now.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(super) struct Turn {
    pub slot: u32,
    pub is_urgent: bool,
}

#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
struct Entry {
    slot: u32,
    ticket: u32,
}

struct Held {
    entry: Entry,
    since: Moment,
    unseen_until: Moment,
}

/// A rate of frames.
#[derive(Default)]
struct FrameBudget {
    nanos_per_frame: u64,
    /// It is spent up to this time, in nanoseconds.
    spent_until: u64,
}

impl FrameBudget {
    fn new(frames_per_second: u64) -> Self {
        let mut budget = FrameBudget::default();
        budget.set(frames_per_second);
        budget
    }

    fn set(&mut self, frames_per_second: u64) {
        self.nanos_per_frame = 1_000_000_000 / frames_per_second.max(1);
    }

    /// Debt is capped, or a spell over the budget would hold frames long after it ended.
    fn spend(&mut self, now: Moment) {
        let (now, burst) = (now.0 * 1000, BURST.as_nanos() as u64);
        self.spent_until = (self.spent_until.max(now) + self.nanos_per_frame).min(now + 2 * burst);
    }

    fn has_room_at(&self) -> Moment {
        Moment((self.spent_until / 1000).saturating_sub(BURST.as_micros() as u64))
    }
}

impl Pacer {
    pub fn new(config: &Config) -> Self {
        let ration = Ration::new(config.first_ration, config.hold_max);
        Pacer {
            held: VecDeque::new(),
            urgent: VecDeque::new(),
            turn_began: Moment(0),
            spaced: BinaryHeap::new(),
            urgent_in_a_row: 0,
            late_turns: 0,
            hold_max: config.hold_max,
            unseen: Unseen::default(),
            unseen_hold: HOLD_MIN,
            at_once: FrameBudget::new(config.frames_at_once_per_second),
            limit: FrameBudget::new(config.frames_per_second),
            congestion: Congestion::new(ration, config.connection_groups),
            network: FrameBudget::default(),
            rationed_until: Moment(0),
            silence: Silence::default(),
            influx: Influx::default(),
        }
    }

    /// The transactions that are being delivered ran this long ago, give or take any constant.
    pub fn set_age_micros(&mut self, age: i64) {
        self.unseen_hold = self.unseen.hold_for(age);
    }

    /// A call took this long from its arrival until its commit came back.
    pub fn note_commit(&mut self, took: Duration) {
        self.unseen.note_commit(took);
    }

    #[inline]
    pub fn schedule(&mut self, now: Moment, slot: u32, frame: &mut OpenFrame) {
        if !frame.scheduled {
            frame.scheduled = true;
            let entry = Entry {
                slot,
                ticket: frame.ticket,
            };
            self.held.push_back(Held {
                entry,
                since: now,
                unseen_until: now + self.unseen_hold,
            });
        }
    }

    pub fn hurry(&mut self, slot: u32, frame: &mut OpenFrame) {
        frame.scheduled = true;
        let ticket = frame.ticket;
        (self.urgent).push_back((Entry { slot, ticket }, self.turn_began));
    }

    /// For a frame whose turn has come too early for its client's link.
    pub fn put_off(&mut self, until: Moment, slot: u32, frame: &mut OpenFrame) {
        frame.scheduled = true;
        let ticket = frame.ticket;
        self.spaced.push(Reverse((until, Entry { slot, ticket })));
    }

    /// The frame is no longer scheduled.
    pub fn next(&mut self, now: Moment, frames: &mut [OpenFrame]) -> Option<Turn> {
        loop {
            let is_held_turn = self.urgent.is_empty()
                || self.urgent_in_a_row + 1 >= HELD_TURN
                || self.late_turns > 0;
            let is_held = is_held_turn && self.held_due(now).is_some_and(|due| due <= now);
            let entry = if is_held {
                self.urgent_in_a_row = 0;
                self.late_turns = self.late_turns.saturating_sub(1);
                self.held.pop_front()?.entry
            } else if let Some((entry, _)) = self.urgent.pop_front() {
                self.urgent_in_a_row = HELD_TURN.min(self.urgent_in_a_row + 1);
                self.late_turns = u8::from(self.lateness(now) > LATE) * (URGENT_TURN - 1);
                entry
            } else {
                self.urgent_in_a_row = 0;
                if !self.held.is_empty() && self.network.has_room_at() > now {
                    self.rationed_until = now + RATIONED_FOR;
                }
                return None;
            };
            let frame = &mut frames[entry.slot as usize];
            if frame.ticket == entry.ticket {
                frame.ticket = frame.ticket.wrapping_add(1);
                frame.scheduled = false;
                let (slot, is_urgent) = (entry.slot, !is_held);
                return Some(Turn { slot, is_urgent });
            }
        }
    }

    /// The slot of the frame that is likely to leave after so many others.
    #[inline]
    pub fn upcoming(&self, others: usize) -> Option<u32> {
        match others.checked_sub(self.urgent.len()) {
            Some(others) => Some(self.held.get(others)?.entry.slot),
            None => Some(self.urgent[others].0.slot),
        }
    }

    /// How many frames wait. It may count some that have left.
    pub fn queued(&self) -> usize {
        self.held.len() + self.urgent.len()
    }

    /// Counts a frame that was written.
    pub fn spend(&mut self, now: Moment) {
        self.at_once.spend(now);
        self.limit.spend(now);
        self.network.spend(now);
    }

    pub fn begin_turn(&mut self, now: Moment, status: &GroupStatus) {
        self.turn_began = now;
        while let Some(&Reverse((due, entry))) = self.spaced.peek().filter(|it| it.0.0 <= now) {
            self.spaced.pop();
            self.urgent.push_back((entry, due));
        }
        self.influx.begin_turn(now, self.hold(now));
        self.congestion.begin_turn(now, self.load(now, status));
        (self.network).set(self.congestion.ration().frames_per_second() as u64);
    }

    /// False while frames wait for the thread, the operator's limit, or a network that has been full.
    pub fn has_room(&self, now: Moment) -> bool {
        let is_narrow = self.is_rationed(now) && self.congestion.ration().is_tried();
        self.hold(now) <= UNSEEN + 2 * TICK && !is_narrow
    }

    /// Whether frames wait for the network's ration, and not for the thread.
    pub fn is_rationed(&self, now: Moment) -> bool {
        now < self.rationed_until
    }

    pub fn network_max(&self) -> Option<f32> {
        self.congestion.ration().resting()
    }

    pub fn is_network_full(&self, now: Moment) -> bool {
        self.congestion.is_full(now)
    }

    /// A client has come from a node that it has lost, or suspects.
    pub fn count_returning(&mut self, now: Moment) {
        self.influx.count(now);
    }

    pub fn hear_link(&mut self, now: Moment, report: LinkReport, status: &GroupStatus) {
        let is_rationed = self.is_rationed(now);
        if self.congestion.hear(now, report, self.load(now, status)) {
            self.silence.hear(now, is_rationed);
        }
    }

    fn load(&self, now: Moment, status: &GroupStatus) -> Load {
        Load {
            frames: status.frames,
            connections: status.connections,
            hold: self.hold(now),
        }
    }

    /// When [`Pacer::next`] will have something.
    pub fn due(&self, now: Moment) -> Option<Moment> {
        if !self.urgent.is_empty() {
            return Some(now);
        }
        let spaced = self.spaced.peek().map(|it| it.0.0);
        match self.held_due(now).into_iter().chain(spaced).min()? {
            due if due <= now => Some(now),
            due => Some(due.max(now + TICK)),
        }
    }

    fn held_due(&self, now: Moment) -> Option<Moment> {
        let &Held {
            since,
            unseen_until,
            ..
        } = self.held.front()?;
        let due = (self.at_once.has_room_at().min(unseen_until))
            .max(self.limit.has_room_at())
            .min(since + self.hold_max);
        let latest = since + self.congestion.ration().hold_max() + self.silence.paused_since(since);
        let due = due.max(self.network.has_room_at().min(latest));
        let due = due.max(since + self.influx.hold());
        Some(self.silence.pauses_until(now).map_or(due, |it| it.max(due)))
    }

    /// The part of [`Pacer::hold`] that is not for the network's sake.
    pub fn processor_hold(&self, now: Moment) -> Duration {
        match self.is_rationed(now) || self.silence.pauses_until(now) > Some(now) {
            true => self.hold(now).min(self.unseen_hold),
            false => self.hold(now),
        }
    }

    /// The part of [`Pacer::hold`] that shows the node to be slow. A long one that it has chosen does
    /// not: its clients may be what is slow, and moving them would cost them more.
    pub fn delay(&self, now: Moment) -> Duration {
        let unchosen = self.processor_hold(now).saturating_sub(self.influx.hold());
        self.hold(now).min(self.hold_max).max(unchosen)
    }

    /// Whether some client may soon take the node for silent.
    pub fn is_overdue(&self, now: Moment) -> bool {
        let urgent_since = self.urgent.front().map_or(now, |it| it.1);
        self.hold(now).max(now.since(urgent_since)) > OVERDUE
    }

    /// For how long the oldest frame has been kept past its time, for want of the processor.
    #[inline]
    pub fn lateness(&self, now: Moment) -> Duration {
        match self.hold(now) > self.hold_max {
            true => self.processor_hold(now).saturating_sub(self.hold_max),
            false => Duration::ZERO,
        }
    }

    /// How long the oldest frame has waited.
    pub fn hold(&self, now: Moment) -> Duration {
        self.held
            .front()
            .map_or(Duration::ZERO, |held| now.since(held.since))
    }
}

#[cfg(test)]
mod tests;
