//! How many frames a second a thread gives its network, and what it remembers of that network.
//!
//! Virtual networks pass only so many packets, and queue the rest where no sender can put calls or
//! the feed first. A call crosses that queue four times, so frames must wait here instead. Finding
//! the limit always costs a queue, and the last tenth of it saves a player only a few milliseconds.
//! So the ration starts low, rises slowly, and rests below a limit once that is known.
//! See journal/rationed-networks.md.

use std::time::Duration;
use worldkeep_schema::Moment;

/// Until its network has been full, no frame waits longer for the ration. Whatever passes then is
/// taken as carried.
const UNTRIED_HOLD_MAX: Duration = Duration::from_millis(22);
/// A network that the longest hold does not relieve would queue for seconds. Frames then wait up to
/// this many times as long.
const OVERRUN_HOLDS: u32 = 3;
/// The ration rises by this share in a second while frames wait that long, and with the cube of
/// their wait. So it hardly moves for a short wait, and a long one is soon over once its cause is.
const RISE: f32 = 0.04;
/// The same until it has passed the rate at which the network was last full. That may have come of a
/// busy host, so it starts high, and halves each time that the ration meets the same limit again.
const RISE_NEAR_FULL: f32 = RISE / 6.0;
const HALVINGS_MAX: u8 = 3;
/// Two rates within this ratio are the same limit.
const SAME: f32 = 1.08;
/// A quicker rise would fill a long queue before the first of it is heard of.
const RISE_MAX: f32 = 0.1;
/// A limit that the ration has passed by so much is forgotten.
const NEAR: f32 = 1.25;
/// The share of a full network's rate at which the ration rests.
const RESTING: f32 = 0.88;
const NEARLY: f32 = 0.9;
/// A queue is given about this long to drain, by a ration within these shares of the network's rate.
const DRAIN_TIME: Duration = Duration::from_millis(200);
const DRAINING: (f32, f32) = (0.5, 0.8);
/// A network that was full just once may have been so by chance. The ration returns by this share a second.
const RETURN: f32 = 0.1;
/// If it is full again before the ration has been back for this long, that is remembered.
const DOUBT: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Default)]
pub(super) struct Ration {
    /// In frames a second, as are the next three.
    present: f32,
    first: Option<f32>,
    /// What it returns to after a passing queue.
    lasting: f32,
    /// What the network passed when it was last full for the second time.
    full_at: Option<f32>,
    /// Of [`RISE_NEAR_FULL`].
    halvings: u8,
    longest_hold: Duration,
    /// Set while the network needs more than that.
    is_overrun: bool,
    /// Set while a queue drains.
    is_cut: bool,
    present_before_cut: f32,
    /// What the network passed when it was last full.
    last_capacity: f32,
    /// Set for a while after the network has been full.
    doubt_until: Option<Moment>,
}

impl Ration {
    /// With no `first`, there is no network to remember. A queue is then the clients' own, and passes.
    pub fn new(first: Option<u64>, longest_hold: Duration) -> Self {
        let frames_per_second = first.unwrap_or(u64::MAX) as f32;
        Ration {
            present: frames_per_second,
            lasting: frames_per_second,
            first: first.map(|it| it as f32),
            longest_hold,
            ..Ration::default()
        }
    }

    #[inline]
    pub fn frames_per_second(&self) -> f32 {
        self.present
    }

    /// How long a frame may wait for it.
    #[inline]
    pub fn hold_max(&self) -> Duration {
        match self.is_tried() {
            true if self.is_overrun => OVERRUN_HOLDS * self.longest_hold,
            true => self.longest_hold,
            false => self.longest_hold.min(UNTRIED_HOLD_MAX),
        }
    }

    /// What the network is trusted with, if its limit is known.
    pub fn resting(&self) -> Option<f32> {
        self.full_at.map(|_| self.lasting)
    }

    /// Whether the ration comes of a full network, and is not mere caution.
    #[inline]
    pub fn is_tried(&self) -> bool {
        self.is_cut || self.full_at.is_some() || self.doubt_until.is_some()
    }

    /// The network seems to pass `capacity` frames a second, and has this queue.
    pub fn cut(&mut self, capacity: f32, queue: Duration) {
        let share = (1.0 - queue.div_duration_f32(DRAIN_TIME)).clamp(DRAINING.0, DRAINING.1);
        if !self.is_cut {
            self.present_before_cut = self.present;
        }
        (self.present, self.is_cut) = (self.present.min(share * capacity), true);
    }

    /// The queue grows after a cut, though frames wait for `hold`.
    pub fn note_growth(&mut self, queue: Duration, hold: Duration) {
        self.is_overrun |=
            hold >= self.longest_hold.mul_f32(NEARLY) && queue > OVERRUN_HOLDS * self.longest_hold;
    }

    /// The queue is gone, and came of more frames than the network passes.
    pub fn note_full(&mut self, now: Moment, capacity: f32) {
        if let Some(full) = self.full_at {
            let has_met = (full / SAME..full * SAME).contains(&self.present_before_cut);
            self.halvings = HALVINGS_MAX.min(u8::from(has_met) * (self.halvings + 1));
        }
        if self.doubt_until.replace(now + DOUBT).is_some() && self.first.is_some() {
            // A busy host makes a network seem narrower than it is, and never wider.
            let full = capacity.max(self.last_capacity);
            (self.full_at, self.lasting) = (Some(full), self.lasting.min(RESTING * full));
        }
        self.last_capacity = capacity;
        (self.present, self.is_cut) = (self.lasting.min(RESTING * capacity), false);
    }

    /// Takes the last `span`, in which `rate` frames a second were written after waiting for `hold`.
    pub fn tend(&mut self, now: Moment, span: Duration, rate: f32, hold: Duration) {
        if self.is_cut {
            return;
        }
        self.is_overrun &= hold >= self.longest_hold.mul_f32(NEARLY);
        let seconds = span.as_secs_f32().min(1.0);
        let is_used = rate * NEAR > self.present;
        if self.present < self.lasting && is_used {
            self.doubt_until = Some(now + DOUBT);
            self.present = self.lasting.min(self.present * (1.0 + RETURN * seconds));
            return;
        }
        self.doubt_until.take_if(|until| *until <= now);
        if (self.full_at.take_if(|full| self.lasting > NEAR * *full)).is_some() {
            (self.lasting, self.doubt_until) = (self.lasting.max(self.first.unwrap_or(0.0)), None);
            self.halvings = 0;
        }
        if is_used {
            let rise = match (self.full_at).is_some_and(|full| self.lasting < SAME * full) {
                true => RISE_NEAR_FULL / f32::from(1u8 << self.halvings),
                false => RISE,
            };
            let wait = hold.div_duration_f32(UNTRIED_HOLD_MAX).min(2.0);
            self.lasting *= 1.0 + (rise * wait.powi(3)).min(RISE_MAX) * seconds;
        }
        self.present = self.lasting;
    }

    /// The network has passed this many frames a second with no queue.
    pub fn note_carried(&mut self, rate: f32) {
        if self.present == self.lasting && RESTING * rate > self.lasting {
            (self.present, self.lasting) = (RESTING * rate, RESTING * rate);
        }
    }
}
