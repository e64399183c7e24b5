//! Finds how long frames must be held for the node's own network to keep up.
//!
//! A network that is given more packets than it can pass queues them, and every round trip through
//! it grows. Once the queue is full, it drops them. One client's delay or loss is its own link's,
//! and a steady spread of them is how these clients are. Only a rise that many of them show at once
//! is the node's to answer. A round trip that began or ended while this thread stood still says
//! nothing of the network.

use super::TICK;
use std::collections::VecDeque;
use std::time::Duration;
use worldkeep_schema::Moment;

/// Delays are judged this many at a time.
const WINDOW: usize = 128;
/// In a shorter window, answers that came together would be all that it shows.
const WINDOW_TIME_MIN: Duration = Duration::from_millis(40);
/// The usual delay and loss are the least of this period and the last.
const USUAL_PERIOD: Duration = Duration::from_secs(15);
/// A smaller rise is noise.
const RISE_MIN: Duration = Duration::from_millis(6);
/// No players' rhythm of polling makes such a rise, and it costs more than waiting for repairs does.
const RISE_LONG: Duration = Duration::from_millis(25);
/// A rise in the share of lost frames that shows a full queue: with a rise in delay, and without.
const LOSS_WITH_QUEUE: f32 = 0.02;
const LOSS_ALONE: f32 = 0.08;
/// About the time from a frame to a busy client's next change, which no hold shortens.
const QUIET: Duration = Duration::from_millis(8);
/// A step lengthens the time between a client's frames by this much.
const STEP: f32 = 1.25;
/// If the last was not enough.
const FURTHER_STEP: f32 = 1.6;
/// If the hold was enough, and has shrunk too far.
const STEP_BACK: f32 = 1.15;
/// The hold shrinks ever faster, in case the network has room again. It is halved after this time.
const HALVED_AFTER: Duration = Duration::from_secs(8);
/// Long enough for every busy client to get a frame.
const FULL_MIN: Duration = Duration::from_millis(300);
/// Loss that the longest hold has not cured in this time is taken for the clients' own.
const CURE_MAX: Duration = Duration::from_secs(2);
/// If a client gets fewer frames a second, no hold would join them.
const CLIENT_RATE_MIN: f32 = 12.0;
/// So few frames a second fill no network. A thread with fewer answers only a long rise.
const FEW_FRAMES: f32 = 10_000.0;
/// A thread that writes more than that takes its turns closer together, unless it is stalled.
const STALL_MIN: Duration = Duration::from_millis(6);
/// Longer than a client keeps an answer.
const STALLS_KEPT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Congestion {
    hold_max: Duration,
    /// This thread's share of [`FEW_FRAMES`].
    few_frames: f32,
    delays: Vec<Duration>,
    /// The packets that were missed since this window began.
    lost: u64,
    /// When its first delay came, and how many frames had been written by then.
    window_start: (Moment, u64),
    /// For this period and the last.
    usual: [Option<Trouble>; 2],
    usual_since: Moment,
    last_rise: Duration,
    /// The hold that the last step set, and when.
    step: (Duration, Moment),
    /// Whether the last window called for a step, and since when all have.
    stepping_since: Option<Moment>,
    hold: Duration,
    full_until: Moment,
    last_turn: Moment,
    /// When each began, and when what had piled up in it was surely dealt with. They do not overlap.
    stalls: VecDeque<(Moment, Moment)>,
}

#[derive(Clone, Copy)]
struct Trouble {
    delay: Duration,
    /// As a share of the frames.
    loss: f32,
}

impl Trouble {
    fn least(self, other: Option<Self>) -> Self {
        other.map_or(self, |other| Trouble {
            delay: self.delay.min(other.delay),
            loss: self.loss.min(other.loss),
        })
    }
}

/// The shard's figures as of now.
pub(super) struct Load {
    pub frames: u64,
    pub connections: usize,
    pub hold: Duration,
}

impl Congestion {
    pub fn new(hold_max: Duration, shards: u16) -> Self {
        Congestion {
            hold_max,
            few_frames: FEW_FRAMES / f32::from(shards),
            ..Congestion::default()
        }
    }

    /// How long every frame waits for the network's sake.
    #[inline]
    pub fn hold(&self) -> Duration {
        self.hold
    }

    /// Whether the network has a long or overflowing queue.
    pub fn is_full(&self, now: Moment) -> bool {
        now < self.full_until
    }

    pub fn begin_turn(&mut self, now: Moment) {
        self.note_running(now);
        self.relax(now);
    }

    fn note_running(&mut self, now: Moment) {
        let before = std::mem::replace(&mut self.last_turn, now);
        if now.since(before) >= STALL_MIN {
            let earlier = self.stalls.pop_back_if(|stall| stall.1 >= before);
            (self.stalls).push_back((earlier.map_or(before, |stall| stall.0), now + STALL_MIN));
            self.stalls
                .pop_front_if(|stall| now.since(stall.1) > STALLS_KEPT);
        }
    }

    fn was_stalled(&self, at: Moment) -> bool {
        let next = self.stalls.partition_point(|stall| stall.1 <= at);
        self.stalls.get(next).is_some_and(|stall| stall.0 <= at)
    }

    /// Lets the hold shrink with time.
    fn relax(&mut self, now: Moment) {
        let (hold, since) = self.step;
        if !self.hold.is_zero() {
            let halvings = now.since(since).div_duration_f32(HALVED_AFTER).powi(2);
            self.hold = hold.mul_f32(0.5f32.powf(halvings));
            if self.hold < TICK {
                self.hold = Duration::ZERO;
            }
        }
    }

    pub fn hear_loss(&mut self, packets: u16) {
        self.lost += u64::from(packets);
    }

    /// The round trip of a packet that left at `sent_at` was `delay` longer than its client's least.
    pub fn hear(&mut self, now: Moment, sent_at: Moment, delay: Duration, load: Load) {
        self.note_running(now);
        // What left before the last step does not show whether that was enough.
        if sent_at < self.step.1 || self.was_stalled(sent_at) || self.was_stalled(now) {
            return;
        }
        if self.delays.is_empty() {
            (self.window_start, self.lost) = ((now, load.frames), 0);
        }
        self.delays.push(delay);
        let (start, frames_before) = self.window_start;
        if self.delays.len() < WINDOW || now.since(start) < WINDOW_TIME_MIN {
            return;
        }
        // Two in five reach it.
        let rank = self.delays.len() * 3 / 5;
        let frames = (load.frames - frames_before) as f32;
        let trouble = Trouble {
            delay: *self.delays.select_nth_unstable(rank).1,
            loss: self.lost as f32 / frames.max(1.0),
        };
        self.delays.clear();
        self.judge(now, trouble, frames / now.since(start).as_secs_f32(), &load);
    }

    /// `rate` is in frames a second.
    fn judge(&mut self, now: Moment, trouble: Trouble, rate: f32, load: &Load) {
        let usual = self.usual_with(now, trouble);
        let (rise, loss) = (trouble.delay - usual.delay, trouble.loss - usual.loss);
        let last_rise = std::mem::replace(&mut self.last_rise, rise);
        let stepping_since = self.stepping_since.take();
        if rate <= (self.few_frames).max(CLIENT_RATE_MIN * load.connections as f32) {
            return;
        }
        let rise_min = if rate > FEW_FRAMES {
            RISE_MIN
        } else {
            RISE_LONG
        };
        let has_queue = rise > rise_min && rise >= last_rise.mul_f32(0.9);
        let overflows = loss
            > if has_queue {
                LOSS_WITH_QUEUE
            } else {
                LOSS_ALONE
            };
        let hold = load.hold.max(self.hold);
        let stretched = |step| ((hold + QUIET).mul_f32(step) - QUIET).min(self.hold_max);
        // To hold frames for longer than they would queue is no gain.
        if overflows || has_queue && rise > hold {
            self.hold = stretched(stepping_since.map_or(STEP, |_| FURTHER_STEP));
            (self.step, self.stepping_since) = ((self.hold, now), stepping_since.or(Some(now)));
        } else if has_queue && last_rise <= rise_min && !self.hold.is_zero() {
            self.hold = stretched(STEP_BACK).min(self.step.0);
            self.step = (self.hold, now);
        }
        if overflows || has_queue && rise > RISE_LONG {
            self.full_until = now + rise + FULL_MIN;
        }
        if !has_queue && stepping_since.is_some_and(|since| now.since(since) > CURE_MAX) {
            let loss = trouble.loss;
            self.usual = [Some(Trouble { loss, ..usual }); 2];
        }
    }

    fn usual_with(&mut self, now: Moment, trouble: Trouble) -> Trouble {
        if now.since(self.usual_since) >= USUAL_PERIOD {
            (self.usual, self.usual_since) = ([None, self.usual[0]], now);
        }
        let least = trouble.least(self.usual[0]);
        self.usual[0] = Some(least);
        least.least(self.usual[1])
    }
}

#[cfg(test)]
mod tests;
