//! How far apart a node keeps one client's frames, by the queue that this client's packets meet.
//!
//! Many players may share a link or a machine that passes only so many packets. Its queue must stay short,
//! since a client repeats whatever is answered late, and so fills it for good. Each client's frames are
//! therefore spaced in proportion to its own queue. That needs no knowledge of who shares what, and
//! a queue that no spacing cures costs a client only about as much again. See journal/spacing-frames.md.

use crate::datagram::policy::millis;
use std::time::Duration;
use worldkeep_schema::Moment;

/// A game that polls once in a frame shows such a queue. This and all other plain numbers are milliseconds.
const QUEUE_IGNORED: f32 = 25.0;
const GAP_FOR_QUEUE: f32 = 2.0;
/// An idle client's heartbeats are about this far apart.
const GAP_MAX: f32 = 400.0;
/// A client acknowledges each frame that a pause follows, so the gaps in this range save no packets.
const USELESS_GAPS: (f32, f32) = (135.0, 280.0);
/// With a shorter gap, a path sends as it does with none.
const GAP_MIN: f32 = 20.0;
/// The time constants with which the gap follows a standing queue up and down.
const RISES_IN: f32 = 500.0;
const FALLS_IN: f32 = 1500.0;
/// A queue that only two samples show counts for this much less.
const DOUBT_OF_TWO: f32 = 50.0;
/// One that a single sample shows counts for so many times the link's jitter less.
const JITTERS: f32 = 4.0;
const JITTER_SAMPLES: f32 = 32.0;
/// A smaller rise is not worth a question.
const RISE_MIN: f32 = 15.0;
/// A short queue overflows instead of growing. Beside one, each tenth of loss past the first adds 100 to the gap.
const LOSS_IGNORED: f32 = 0.1;
const GAP_FOR_LOSS: f32 = 1000.0;
/// Loss is averaged over about this many packets, and less than the least is none.
const LOSS_PACKETS: f32 = 48.0;
const LOSS_MIN: f32 = 0.01;
/// After so long without a sample, the gap halves each second.
const FRESH_FOR: f32 = 2000.0;

/// A delay that has not risen for so long begins to be excused.
const STEADY_FOR: f32 = 500.0;
/// All of it is excused after this much more.
const EXCUSED_IN: f32 = 2000.0;
/// After a wrong excuse, none is made for this long.
const REST: f32 = 20_000.0;

/// Tells a route that has grown longer from a queue that spacing holds steady. Only the queue grows when frames
/// come closer together. So a steady delay is excused bit by bit, and no longer once it has risen.
#[derive(Default)]
struct Detour {
    level: f32,
    steady_for: f32,
    excused: f32,
    rest: f32,
}

impl Detour {
    /// Returns how much of the delay is no queue.
    fn follow(&mut self, span: f32, delay: f32, margin: f32) -> f32 {
        self.rest = (self.rest - span).max(0.0);
        if delay > self.level + margin {
            if std::mem::take(&mut self.excused) > 0.0 {
                self.rest = REST;
            }
            (self.level, self.steady_for) = (delay, 0.0);
        } else if delay < self.level - margin {
            (self.level, self.steady_for) = (delay, 0.0);
        } else if self.level > QUEUE_IGNORED {
            self.steady_for += span;
            if self.steady_for > STEADY_FOR && self.rest <= 0.0 {
                self.excused += self.level * span / EXCUSED_IN;
            }
        }
        self.excused = self.excused.min(self.level);
        self.excused
    }
}

#[derive(Default)]
pub(crate) struct Spacing {
    /// The gap for a queue that stands, and for one that only the last sample shows.
    lasting: f32,
    passing: f32,
    /// The last three samples, newest first. Each packet left after the sample before it was known.
    queues: [f32; 3],
    detour: Detour,
    jitter: f32,
    loss: f32,
    /// For how long the node itself stood still before the next sample.
    stall: f32,
    is_in_doubt: bool,
    pub heard_at: Moment,
    counted_at: Moment,
}

fn ms(time: Duration) -> f32 {
    time.as_secs_f32() * 1000.0
}

fn gap_for(queue: f32) -> f32 {
    (GAP_FOR_QUEUE * (queue - QUEUE_IGNORED)).clamp(0.0, GAP_MAX)
}

impl Spacing {
    pub fn note_stall(&mut self, length: Duration) {
        self.stall = ms(length);
    }

    /// The round trip of a packet that left at `sent_at` was so much longer than the least.
    pub fn hear_queue(&mut self, now: Moment, sent_at: Moment, queue: Duration) {
        self.lasting *= self.freshness(now);
        if sent_at >= self.counted_at {
            self.queues.rotate_right(1);
            self.counted_at = now;
        }
        self.queues[0] = (ms(queue) - std::mem::take(&mut self.stall)).max(0.0);
        let span = ms(now.since(std::mem::replace(&mut self.heard_at, now)));
        let margin = RISE_MIN + 2.0 * self.jitter;
        let excused = self
            .detour
            .follow(span, self.queues[0].min(self.queues[1]), margin);
        let [last, second, third] = self.queues;
        let standing = (last.min(second).min(third)).max(last.min(second) - DOUBT_OF_TWO);
        let noise = JITTERS * self.jitter;
        let mut wanted = gap_for(standing - excused);
        if standing > RISE_MIN + self.jitter {
            wanted = wanted.max(GAP_FOR_LOSS * (self.loss - LOSS_IGNORED));
        }
        let time = if wanted > self.lasting {
            RISES_IN
        } else {
            FALLS_IN
        };
        self.lasting += (wanted.min(GAP_MAX) - self.lasting) * span / (span + time);
        self.passing = gap_for(last - excused - noise);
        self.is_in_doubt = last > RISE_MIN + noise && last > 2.0 * third;
        // One long queue must not pass for jitter.
        let step = (last - second).abs().min(2.0 * self.jitter + RISE_MIN);
        self.jitter += (step - self.jitter) / JITTER_SAMPLES;
    }

    /// The client has missed so many of the packets that were sent since its last word.
    pub fn hear_loss(&mut self, lost: u16, sent: u64) {
        let share = (f32::from(lost) / sent.max(1) as f32).min(1.0);
        self.loss += (share - self.loss) * (sent as f32 / LOSS_PACKETS).min(1.0);
    }

    fn freshness(&self, now: Moment) -> f32 {
        match ms(now.since(self.heard_at)) - FRESH_FOR {
            ..=0.0 => 1.0,
            stale => (-stale / 1000.0).exp2(),
        }
    }

    #[inline]
    pub fn gap(&self, now: Moment) -> Duration {
        if !self.is_spaced() {
            return Duration::ZERO;
        }
        let gap = self.lasting.max(self.passing) * self.freshness(now);
        millis(if gap < USELESS_GAPS.1 {
            gap.min(USELESS_GAPS.0)
        } else {
            gap
        } as u64)
    }

    #[inline]
    pub fn is_spaced(&self) -> bool {
        self.lasting.max(self.passing) >= GAP_MIN
    }

    /// As the last sample shows it.
    #[inline]
    pub fn queue(&self) -> Duration {
        millis(self.queues[0] as u64)
    }

    pub fn is_lossy(&self) -> bool {
        self.loss > LOSS_MIN
    }

    /// Whether the last sample is news that another should confirm at once. It says so once.
    #[inline]
    pub fn take_doubt(&mut self) -> bool {
        std::mem::take(&mut self.is_in_doubt)
    }
}
