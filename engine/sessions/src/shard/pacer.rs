//! Decides whose frame is written next, and when.
//!
//! Frames queue from their first pending change and leave at the rate of the packet budget. With
//! room in the budget that is at once. Without, the queue grows, and so does each frame in it,
//! until the two rates meet: no controller has to guess a holding time. `hold_max` overrides the
//! budget, and a caller's own result skips the queue.
//!
//! The budget follows from what a frame is measured to cost. Frames may take a small share of the
//! thread's time at once, and more the longer they have waited: a few milliseconds, which no player
//! can see, save many frames, while a long wait is worth the whole thread. If the network is the
//! narrower, [`congestion`] sets a least hold.

mod congestion;

use super::ShardStatus;
use super::outbox::OpenFrame;
use crate::Config;
use congestion::{Congestion, Load};
use std::collections::VecDeque;
use std::time::Duration;
use worldkeep_schema::Moment;

/// How much unused budget is saved up.
const BURST: Duration = Duration::from_millis(4);
/// The least sleep while waiting for budget, so that frames leave in groups.
const TICK: Duration = Duration::from_millis(1);
const UPCOMING_MAX: usize = 32;

/// So few frames a second are not worth saving, unless they take more than this share of the time.
const FEW_FRAMES: f32 = 10_000.0;
const SHARE_AT_ONCE: f32 = 0.2;
/// How long frames must have waited for a thread to spend all its time on them. Its share grows
/// with the square of the wait.
const HOLD_FOR_ALL: Duration = Duration::from_millis(12);
/// A frame's cost is averaged over about this many.
const COST_FRAMES: f32 = 2000.0;
/// A thread that was put aside in the middle of a write says nothing of the next frames.
const COST_NANOS_MAX: f32 = 50_000.0;

pub(super) struct Pacer {
    held: VecDeque<Held>,
    urgent: VecDeque<Entry>,
    held_turn: bool,
    /// How many of the first held frames [`Pacer::take_upcoming`] has named.
    named: usize,
    hold_max: Duration,
    /// By the operator's limit.
    nanos_per_frame_min: u64,
    nanos_per_frame: u64,
    /// Zero until the driver has measured it.
    cost_nanos: f32,
    /// The budget is spent up to this time, in nanoseconds.
    spent_until: u64,
    congestion: Congestion,
}

#[derive(Clone, Copy)]
struct Entry {
    slot: u32,
    ticket: u32,
}

struct Held {
    entry: Entry,
    since: Moment,
}

impl Pacer {
    pub fn new(config: &Config) -> Self {
        let nanos_per_frame = 1_000_000_000 / config.frames_per_second.max(1);
        Pacer {
            held: VecDeque::new(),
            urgent: VecDeque::new(),
            held_turn: false,
            named: 0,
            hold_max: config.hold_max,
            nanos_per_frame_min: nanos_per_frame,
            nanos_per_frame,
            cost_nanos: 0.0,
            spent_until: 0,
            congestion: Congestion::new(config.hold_max),
        }
    }

    #[inline]
    pub fn schedule(&mut self, now: Moment, slot: u32, frame: &mut OpenFrame) {
        if !frame.scheduled {
            frame.scheduled = true;
            let entry = Entry {
                slot,
                ticket: frame.ticket,
            };
            self.held.push_back(Held { entry, since: now });
        }
    }

    pub fn hurry(&mut self, slot: u32, frame: &mut OpenFrame) {
        frame.scheduled = true;
        self.urgent.push_back(Entry {
            slot,
            ticket: frame.ticket,
        });
    }

    /// The slot of a frame that should leave now. The frame is no longer scheduled.
    pub fn next(&mut self, now: Moment, frames: &mut [OpenFrame]) -> Option<u32> {
        loop {
            // The queues take turns, so that a long snapshot cannot starve live traffic.
            self.held_turn = self.urgent.is_empty() || !self.held_turn;
            let entry = match self.held_turn && self.held_due().is_some_and(|due| due <= now) {
                true => {
                    self.named = self.named.saturating_sub(1);
                    self.held.pop_front()?.entry
                }
                false => self.urgent.pop_front()?,
            };
            let frame = &mut frames[entry.slot as usize];
            if frame.ticket == entry.ticket {
                frame.ticket = frame.ticket.wrapping_add(1);
                frame.scheduled = false;
                return Some(entry.slot);
            }
        }
    }

    /// The slots of the next held frames to leave, or none while some that it named still wait.
    pub fn take_upcoming(&mut self) -> impl Iterator<Item = u32> {
        let mut count = 0;
        if self.named == 0 {
            count = self.held.len().min(UPCOMING_MAX);
            self.named = count;
        }
        self.held.range(..count).map(|held| held.entry.slot)
    }

    /// Counts a frame that was written. Debt is capped, or a spell over the budget would hold
    /// frames long after it ended.
    pub fn spend(&mut self, now: Moment) {
        let (now, burst) = (now.0 * 1000, BURST.as_nanos() as u64);
        self.spent_until = (self.spent_until.max(now) + self.nanos_per_frame).min(now + 2 * burst);
    }

    /// Sets the budget anew, after `frames` were written in `took`.
    pub fn learn_cost(&mut self, now: Moment, frames: usize, took: Duration) {
        let cost = (took.as_nanos() as f32 / frames as f32).min(COST_NANOS_MAX);
        self.cost_nanos += (cost - self.cost_nanos) * frames as f32 / COST_FRAMES;
        let waited = self.hold(now).div_duration_f32(HOLD_FOR_ALL);
        let at_once = SHARE_AT_ONCE.min(FEW_FRAMES * self.cost_nanos / 1e9);
        let share = at_once + (1.0 - at_once) * waited * waited;
        self.nanos_per_frame = self
            .nanos_per_frame_min
            .max((self.cost_nanos / share) as u64);
        self.congestion.relax(now);
    }

    pub fn learn_delay(
        &mut self,
        now: Moment,
        sent_at: Moment,
        delay: Duration,
        status: &ShardStatus,
    ) {
        let load = Load {
            frames: status.frames,
            connections: status.connections,
            hold: self.hold(now),
        };
        self.congestion.hear(now, sent_at, delay, load);
    }

    /// When [`Pacer::next`] will have something.
    pub fn due(&self, now: Moment) -> Option<Moment> {
        if !self.urgent.is_empty() {
            return Some(now);
        }
        match self.held_due()? {
            due if due <= now => Some(now),
            due => Some(due.max(now + TICK)),
        }
    }

    fn held_due(&self) -> Option<Moment> {
        let since = self.held.front()?.since;
        let budget_at = (self.spent_until / 1000).saturating_sub(BURST.as_micros() as u64);
        let due = Moment(budget_at).max(since + self.congestion.hold());
        Some(due.min(since + self.hold_max))
    }

    /// How long the oldest frame has waited.
    pub fn hold(&self, now: Moment) -> Duration {
        self.held
            .front()
            .map_or(Duration::ZERO, |held| now.since(held.since))
    }
}
