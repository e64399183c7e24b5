//! Decides whose frame is written next, and when.
//!
//! Frames queue from their first pending change and leave at the rate of the packet budget. With
//! room in the budget that is at once. Without, the queue grows, and so does each frame in it,
//! until the two rates meet: no controller has to guess a holding time. `hold_max` overrides the
//! budget, and a caller's own result skips the queue.

use super::outbox::OpenFrame;
use crate::Config;
use std::collections::VecDeque;
use std::time::Duration;
use worldkeep_schema::Moment;

/// How much unused budget is saved up.
const BURST: Duration = Duration::from_millis(4);
/// The least sleep while waiting for budget, so that frames leave in groups.
const TICK: Duration = Duration::from_millis(1);

pub(super) struct Pacer {
    held: VecDeque<Held>,
    urgent: VecDeque<Entry>,
    held_turn: bool,
    hold_max: Duration,
    nanos_per_frame: u64,
    /// The budget is spent up to this time, in nanoseconds.
    spent_until: u64,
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
        Pacer {
            held: VecDeque::new(),
            urgent: VecDeque::new(),
            held_turn: false,
            hold_max: config.hold_max,
            nanos_per_frame: 1_000_000_000 / config.frames_per_second.max(1),
            spent_until: 0,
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
                true => self.held.pop_front()?.entry,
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

    /// The slots of the held frames, the first to leave first. Some may have left already.
    pub fn upcoming(&self) -> impl Iterator<Item = u32> {
        self.held.iter().map(|held| held.entry.slot)
    }

    /// Counts a frame that was written. Debt is capped, or a spell over the budget would hold
    /// frames long after it ended.
    pub fn spend(&mut self, now: Moment) {
        let (now, burst) = (now.0 * 1000, BURST.as_nanos() as u64);
        self.spent_until = (self.spent_until.max(now) + self.nanos_per_frame).min(now + 2 * burst);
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
        let deadline = self.held.front()?.since + self.hold_max;
        let budget_at = (self.spent_until / 1000).saturating_sub(BURST.as_micros() as u64);
        Some(deadline.min(Moment(budget_at)))
    }

    /// How long the oldest frame has waited.
    pub fn hold(&self, now: Moment) -> Duration {
        self.held
            .front()
            .map_or(Duration::ZERO, |held| now.since(held.since))
    }
}
