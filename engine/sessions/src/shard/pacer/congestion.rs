//! Finds how long frames must be held for the node's own network to keep up.
//!
//! A network that is given more packets than it can pass queues them, and every round trip through
//! it grows. One client's delay is its own link's, and a steady spread of delays is how these
//! clients are. Only a rise that many of them show at once is the node's to answer. A round trip
//! that began or ended while this thread stood still says nothing of the network.

use super::TICK;
use std::collections::VecDeque;
use std::time::Duration;
use worldkeep_schema::Moment;

/// Delays are judged this many at a time.
const WINDOW: usize = 128;
/// A window's delay is one that two in five reach.
const RANK: usize = WINDOW * 3 / 5;
/// The usual delay is the least of this period and the last.
const USUAL_PERIOD: Duration = Duration::from_secs(15);
/// A smaller rise is noise.
const RISE_MIN: Duration = Duration::from_millis(6);
/// About the time from a frame to a busy client's next change, which no hold shortens.
const QUIET: Duration = Duration::from_millis(8);
/// A step lengthens the time between a client's frames by this much.
const STEP: f32 = 1.25;
/// If the last was not enough.
const FURTHER_STEP: f32 = 1.6;
/// The hold halves in this time, in case the network has room again.
const HALF_LIFE: Duration = Duration::from_secs(12);
/// If a client gets fewer frames a second, no hold would join them.
const CLIENT_RATE_MIN: f32 = 12.0;
/// So few frames a second fill no network.
const FEW_FRAMES: f32 = 10_000.0;
/// A thread that writes more than that takes its turns closer together, unless it is stalled.
const STALL_MIN: Duration = Duration::from_millis(4);
/// Longer than a client keeps an answer.
const STALLS_KEPT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Congestion {
    hold_max: Duration,
    delays: Vec<Duration>,
    /// When this window began, and how many frames had been written by then.
    window_start: (Moment, u64),
    /// For this period and the last.
    usual: [Option<Duration>; 2],
    usual_since: Moment,
    last_rise: Duration,
    /// The hold that the last step set, and when.
    step: (Duration, Moment),
    hold: Duration,
    last_turn: Moment,
    /// When each began, and when what had piled up in it was surely dealt with. They do not overlap.
    stalls: VecDeque<(Moment, Moment)>,
}

/// The shard's figures as of now.
pub(super) struct Load {
    pub frames: u64,
    pub connections: usize,
    pub hold: Duration,
}

impl Congestion {
    pub fn new(hold_max: Duration) -> Self {
        Congestion {
            hold_max,
            ..Congestion::default()
        }
    }

    /// How long every frame waits for the network's sake.
    #[inline]
    pub fn hold(&self) -> Duration {
        self.hold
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
            self.hold = hold.mul_f32(0.5f32.powf(now.since(since).div_duration_f32(HALF_LIFE)));
            if self.hold < TICK {
                self.hold = Duration::ZERO;
            }
        }
    }

    /// The round trip of a packet that left at `sent_at` was `delay` longer than its client's least.
    pub fn hear(&mut self, now: Moment, sent_at: Moment, delay: Duration, load: Load) {
        self.note_running(now);
        // What left before the last step does not show whether that was enough.
        if sent_at < self.step.1 || self.was_stalled(sent_at) || self.was_stalled(now) {
            return;
        }
        self.delays.push(delay);
        if self.delays.len() < WINDOW {
            return;
        }
        let delay = *self.delays.select_nth_unstable(RANK).1;
        self.delays.clear();
        let rise = delay - self.usual_with(now, delay);
        let is_draining = rise < std::mem::replace(&mut self.last_rise, rise).mul_f32(0.9);
        let (start, frames) = std::mem::replace(&mut self.window_start, (now, load.frames));
        let rate = (load.frames - frames) as f32 / now.since(start).as_secs_f32();
        let is_busy = rate > FEW_FRAMES.max(CLIENT_RATE_MIN * load.connections as f32);
        // To hold frames for longer than they would queue is no gain.
        let hold = load.hold.max(self.hold);
        if rise > RISE_MIN.max(hold) && is_busy && !is_draining {
            let step = if start == self.step.1 {
                FURTHER_STEP
            } else {
                STEP
            };
            self.hold = ((hold + QUIET).mul_f32(step) - QUIET).min(self.hold_max);
            self.step = (self.hold, now);
        }
    }

    fn usual_with(&mut self, now: Moment, delay: Duration) -> Duration {
        if now.since(self.usual_since) >= USUAL_PERIOD {
            (self.usual, self.usual_since) = ([None, self.usual[0]], now);
        }
        let least = self.usual[0].map_or(delay, |least| least.min(delay));
        self.usual[0] = Some(least);
        self.usual[1].map_or(least, |last| last.min(least))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CLIENTS: usize = 500;

    /// Plays a minute in which clients get a frame every `period_ms` plus the hold, through a queue
    /// that passes `capacity` a second. Returns each millisecond's hold and queue, in ms.
    fn play(capacity: f64, period_ms: f64, own_delay_ms: impl Fn(u64) -> f64) -> Vec<(f64, f64)> {
        let (mut congestion, mut answers) =
            (Congestion::new(Duration::from_millis(35)), VecDeque::new());
        let (mut frames, mut queue_ms, mut log) = (0.0, 0.0f64, Vec::new());
        let mut rng = fastrand::Rng::with_seed(16);
        for ms in 1..=60_000 {
            let now = Moment(ms * 1000);
            congestion.begin_turn(now);
            let hold_ms = congestion.hold().as_secs_f64() * 1000.0;
            // The first second is quiet.
            let period_ms = if ms < 1000 { 250.0 } else { period_ms };
            let written = CLIENTS as f64 / (period_ms + hold_ms);
            frames += written;
            queue_ms = (queue_ms + written / capacity * 1000.0 - 1.0).max(0.0);
            // Each client times five packets a second, and answers with its next acknowledgement.
            for _ in 0..2 + ms % 2 {
                let delay_ms = queue_ms + own_delay_ms(ms) * rng.f64();
                let wait = delay_ms as usize + rng.usize(..200);
                answers.resize(answers.len().max(wait + 1), Vec::new());
                answers[wait].push((now, Duration::from_secs_f64(delay_ms / 1000.0)));
            }
            for (sent_at, delay) in answers.pop_front().expect("some were just added") {
                let load = Load {
                    frames: frames as u64,
                    connections: CLIENTS,
                    hold: congestion.hold(),
                };
                congestion.hear(now, sent_at, delay, load);
            }
            log.push((hold_ms, queue_ms));
        }
        log
    }

    fn p99(values: impl Iterator<Item = f64>) -> f64 {
        let mut values: Vec<_> = values.collect();
        values.sort_by(f64::total_cmp);
        values[values.len() * 99 / 100]
    }

    #[test]
    fn frames_are_held_until_a_narrow_network_keeps_up() {
        // Unheld, these clients get 38,500 frames a second.
        for (capacity, needed_ms) in [(36_000.0, 0.9), (30_000.0, 3.7), (20_000.0, 12.0)] {
            let log = play(capacity, 13.0, |_| 2.0);
            let wait = p99(log[5000..].iter().map(|(hold, queue)| hold + queue));
            assert!(wait < 2.0 * needed_ms + 16.0, "{wait} ms at {capacity}");
        }
    }

    #[test]
    fn clients_that_poll_once_a_frame_cause_no_hold() {
        let log = play(1e6, 13.0, |_| 17.0);
        assert_eq!(p99(log.iter().map(|(hold, _)| *hold)), 0.0);
    }

    #[test]
    fn a_delay_that_holding_does_not_cure_is_answered_only_for_a_while() {
        let log = play(1e6, 13.0, |ms| if ms < 5000 { 0.0 } else { 20.0 });
        let longest = log.iter().map(|(hold, _)| *hold).fold(0.0, f64::max);
        assert!((1.0..22.0).contains(&longest), "{longest}");
        assert!(log.last().unwrap().0 < longest / 4.0);
    }

    #[test]
    fn a_thread_that_loses_its_processor_now_and_then_holds_nothing() {
        let mut congestion = Congestion::new(Duration::from_millis(35));
        let mut unread = Vec::new();
        for ms in 1..10_000 {
            let now = Moment(ms * 1000);
            unread.extend([now; 5]);
            if ms > 1000 && ms % 200 < 60 {
                continue;
            }
            for sent_at in unread.drain(..) {
                let load = Load {
                    frames: 40 * ms,
                    connections: CLIENTS,
                    hold: Duration::ZERO,
                };
                congestion.hear(now, sent_at, now.since(sent_at), load);
            }
            congestion.begin_turn(now);
            assert_eq!(congestion.hold(), Duration::ZERO);
        }
    }

    #[test]
    fn few_frames_are_not_held_whatever_the_delay() {
        let log = play(1000.0, 60.0, |_| 0.0);
        assert_eq!(p99(log.iter().map(|(hold, _)| *hold)), 0.0);
    }
}
