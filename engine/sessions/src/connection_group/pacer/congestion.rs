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
/// A rise in the share of lost packets that shows a full queue: with a rise in delay, and without.
const LOSS_WITH_QUEUE: f32 = 0.02;
const LOSS_ALONE: f32 = 0.08;
/// By chance, a steady loss is often this many times its least.
const LOSS_SPREAD: f32 = 1.5;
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
/// Enough for every step up to the longest hold, and for that to show.
const CURE_WINDOWS_MIN: u32 = 6;
/// If this share of its rise is left by then, the hold did no good, and is taken back.
const UNCURED_SHARE: f32 = 0.5;
/// Unless the loss is worse than this. No hold cures much of a network that is far too narrow.
const OWN_LOSS_MAX: f32 = 0.3;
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
    losses: Losses,
    /// When its first delay came, and how many frames had been written by then.
    window_start: (Moment, u64),
    /// For this period and the last.
    usual: [Option<Trouble>; 2],
    usual_since: Moment,
    last_rise: Duration,
    /// The hold that the last step set, and when.
    step: (Duration, Moment),
    /// Whether the last window called for a step.
    is_stepping: bool,
    cure: Option<Cure>,
    before_step: BeforeStep,
    hold: Duration,
    full_until: Moment,
    last_turn: Moment,
    /// When each began, and when what had piled up in it was surely dealt with. They do not overlap.
    stalls: VecDeque<(Moment, Moment)>,
}

/// What a client's answer to a timed packet tells of its link.
#[derive(Clone, Copy, Debug)]
pub struct LinkReport {
    /// When that packet left.
    pub sent_at: Moment,
    /// By how much its round trip was longer than the client's least.
    pub delay: Duration,
    /// The share of its packets that the client has missed since its last report.
    pub loss: f32,
    /// How long ago that report came.
    pub span: Duration,
}

/// A window's reports, in seconds of clients' time. Counted in packets, one client's could outweigh all others'.
#[derive(Default)]
struct Losses {
    all: f32,
    with_loss: f32,
    lost: f32,
}

impl Losses {
    fn add(&mut self, report: LinkReport) {
        let seconds = report.span.as_secs_f32().min(1.0);
        self.all += seconds;
        self.with_loss += if report.loss > 0.0 { seconds } else { 0.0 };
        self.lost += seconds * report.loss;
    }

    /// Empties the window. Returns the clients' mean loss, and the share of them that had any.
    fn take(&mut self) -> [f32; 2] {
        let losses = std::mem::take(self);
        [losses.lost, losses.with_loss].map(|it| it / losses.all.max(f32::MIN_POSITIVE))
    }
}

/// An attempt to cure, by holding frames, a loss that came with no queue.
struct Cure {
    since: Moment,
    hold_before: Duration,
    loss_before: f32,
    /// Smoothed, and the most that it has been.
    loss: f32,
    loss_max: f32,
    windows: u32,
}

impl Cure {
    fn add_window(&mut self, loss: f32) {
        self.loss = self.loss.midpoint(loss);
        self.loss_max = self.loss_max.max(self.loss);
        self.windows = self.windows.saturating_add(1);
    }
}

/// Of the packets that left before the last step.
#[derive(Default)]
struct BeforeStep {
    delays: Vec<Duration>,
    /// In the last three windows, oldest first.
    rises: [Duration; 3],
}

/// Empties a window, and returns the delay that two in five reach.
fn take_common(delays: &mut Vec<Duration>) -> Duration {
    let rank = delays.len() * 3 / 5;
    let delay = *delays.select_nth_unstable(rank).1;
    delays.clear();
    delay
}

#[derive(Clone, Copy)]
struct Trouble {
    delay: Duration,
    /// As a share of the packets.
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

/// The group's figures as of now.
pub(super) struct Load {
    pub frames: u64,
    pub connections: usize,
    pub hold: Duration,
}

impl Congestion {
    pub fn new(hold_max: Duration, connection_groups: u16) -> Self {
        Congestion {
            hold_max,
            few_frames: FEW_FRAMES / f32::from(connection_groups),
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

    pub fn hear(&mut self, now: Moment, report: LinkReport, load: Load) {
        let LinkReport { sent_at, delay, .. } = report;
        self.note_running(now);
        if self.was_stalled(sent_at) || self.was_stalled(now) {
            return;
        }
        if sent_at < self.step.1 {
            return self.hear_from_before_step(delay);
        }
        if self.delays.is_empty() {
            self.window_start = (now, load.frames);
        }
        self.losses.add(report);
        self.delays.push(delay);
        let (start, frames_before) = self.window_start;
        if self.delays.len() < WINDOW || now.since(start) < WINDOW_TIME_MIN {
            return;
        }
        let frames = (load.frames - frames_before) as f32;
        let rate = frames / now.since(start).as_secs_f32();
        let (delay, [loss, lossy_share]) = (take_common(&mut self.delays), self.losses.take());
        self.judge(now, Trouble { delay, loss }, lossy_share, rate, &load);
    }

    /// It does not show whether the step was enough. But a queue that has grown this long and this
    /// steadily is no passing stall, and would grow on for as long as it delays the next step.
    fn hear_from_before_step(&mut self, delay: Duration) {
        let before = &mut self.before_step;
        before.delays.push(delay);
        if let (WINDOW, Some(usual)) = (before.delays.len(), self.usual[0]) {
            let usual = usual.least(self.usual[1]).delay;
            before.rises.rotate_left(1);
            before.rises[2] = take_common(&mut before.delays).saturating_sub(usual);
            let [first, second, third] = before.rises;
            if RISE_LONG < first && first < second && second.max(2 * self.hold_max) < third {
                self.step.0 = self.hold_max;
            }
        }
    }

    fn take_step(&mut self, now: Moment, hold: Duration) {
        (self.hold, self.step) = (hold, (hold, now));
        self.before_step = BeforeStep::default();
    }

    /// `rate` is in frames a second.
    fn judge(&mut self, now: Moment, trouble: Trouble, lossy_share: f32, rate: f32, load: &Load) {
        let usual = self.usual_with(now, trouble);
        let rise = trouble.delay - usual.delay;
        let loss = trouble.loss - LOSS_SPREAD * usual.loss;
        let last_rise = std::mem::replace(&mut self.last_rise, rise);
        let was_stepping = std::mem::take(&mut self.is_stepping);
        let rise_min = if rate > FEW_FRAMES {
            RISE_MIN
        } else {
            RISE_LONG
        };
        let has_queue = rise > rise_min && rise >= last_rise.mul_f32(0.9);
        let loss_max = match has_queue {
            true => LOSS_WITH_QUEUE,
            false => LOSS_ALONE,
        };
        // A queue's loss falls at random, and so on many: 8% of ten packets each reaches over half.
        let overflows = loss.min(lossy_share.powi(2)) > loss_max;
        let is_over = |cure: &mut Cure| {
            cure.add_window(trouble.loss);
            rise <= rise_min && now.since(cure.since) > CURE_MAX && cure.windows >= CURE_WINDOWS_MIN
        };
        if let Some(cure) = self.cure.take_if(is_over)
            && self.end_cure(now, cure, overflows && was_stepping)
        {
            return;
        }
        if rate <= (self.few_frames).max(CLIENT_RATE_MIN * load.connections as f32) {
            return;
        }
        if overflows && rise <= rise_min {
            self.cure.get_or_insert(Cure {
                since: now,
                hold_before: self.hold,
                loss_before: usual.loss,
                loss: trouble.loss,
                loss_max: trouble.loss,
                windows: 0,
            });
        }
        let hold = load.hold.max(self.hold);
        let stretched = |step| ((hold + QUIET).mul_f32(step) - QUIET).min(self.hold_max);
        // To hold frames for longer than they would queue is no gain.
        if overflows || has_queue && rise > hold {
            let step = if was_stepping { FURTHER_STEP } else { STEP };
            self.take_step(now, stretched(step));
            self.is_stepping = true;
        } else if has_queue && last_rise <= rise_min && !self.hold.is_zero() {
            self.take_step(now, stretched(STEP_BACK).min(self.step.0));
        }
        if overflows || has_queue && rise > RISE_LONG {
            self.full_until = now + rise + FULL_MIN;
        }
    }

    /// Returns whether the loss is now taken for the clients' own.
    fn end_cure(&mut self, now: Moment, cure: Cure, still_overflows: bool) -> bool {
        let loss = cure.loss;
        let left = (loss - cure.loss_before) / (cure.loss_max - cure.loss_before);
        let was_in_vain = left > UNCURED_SHARE && loss < OWN_LOSS_MAX;
        if was_in_vain {
            self.take_step(now, cure.hold_before);
            self.full_until = now;
        } else if !still_overflows {
            return false;
        }
        (self.usual.iter_mut().flatten()).for_each(|usual| usual.loss = loss);
        true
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
