//! A link's round trip and loss, and how many copies of each piece they call for.

use crate::datagram::policy::millis;
use std::time::Duration;
use worldkeep_schema::Moment;

/// Copies are sent for the first packets, and for longer after any loss.
const COPIED_AT_FIRST: u64 = 128;
const COPIED_AFTER_LOSS: u64 = 512;
/// Assumed while too few losses have been seen to tell.
const LOSS_MIN: f32 = 0.02;
/// Worse loss is more likely congestion than noise, and copies would add to it.
const LOSS_MAX: f32 = 0.25;
/// Loss is averaged over about this many packets.
const LOSS_PACKETS: f32 = 400.0;
/// The share of time for which a stream may wait for repairs.
const WAITING_SHARE_MAX: f32 = 0.003;
/// A queue of this length that stands for this long stops the copies.
const QUEUE_MAX: Duration = millis(40);
const QUEUE_STANDS: Duration = millis(600);
/// After either that or a queue that grows to this, a frame's copies pause. In the first pause one
/// may still ride, since the delay is most often a passing spell. Each further pause is twice as
/// long, or a thin link would fill again as soon as it had drained.
const QUEUE_GROWN: Duration = millis(70);
const PAUSE_FIRST: Duration = Duration::from_secs(2);
const PAUSE_MAX: Duration = Duration::from_secs(60);
const PAUSE_FORGOTTEN: Duration = Duration::from_secs(10);
/// With a longer queue, the link is left to TCP.
const JAM: Duration = millis(300);
const MIN_PERIOD: Duration = Duration::from_secs(30);
const TIMING_PERIOD: Duration = millis(200);
const RETIMING_PERIOD: Duration = millis(80);
const TIMED_KEPT: usize = 4;
const TIMING_PATIENCE: Duration = millis(1500);
const ROUND_TRIP_FIRST: Duration = millis(100);

pub(crate) struct LinkQuality {
    /// The timed packets that await an answer, newest first: the low bits of each one's number, and
    /// when it left.
    timed: [(u16, Moment); TIMED_KEPT],
    timed_count: usize,
    timed_at: Moment,
    /// The last answer took so long that its packet was no longer among them.
    has_missed_answer: bool,
    /// When the last packet to be answered had left, and how long it was queued. It is taken once.
    pub delay: Option<(Moment, Duration)>,
    /// When the loss was last taken, and the packets that were missing and sent by then.
    loss_taken: (Moment, u16, u64),
    round_trip: Duration,
    deviation: Duration,
    /// The least of this period and the last. A route may have grown longer for good.
    round_trip_min: Duration,
    /// The least of this period, and when that began.
    recent_min: (Duration, Moment),
    queued_since: Option<Moment>,
    is_congested: bool,
    /// The length of the latest pause in the copies, and its end.
    pause: (Duration, Moment),
    is_pausing: bool,
    loss: f32,
    /// As of the last acknowledgement.
    packets_missing: u16,
    packets_sent: u64,
    /// The number of the last packet to have copies, and how many.
    copied_until: u64,
    copies: u8,
    pub has_lost: bool,
}

impl LinkQuality {
    pub fn new() -> Self {
        LinkQuality {
            timed: Default::default(),
            timed_count: 0,
            timed_at: Moment(0),
            has_missed_answer: false,
            delay: None,
            loss_taken: Default::default(),
            round_trip: ROUND_TRIP_FIRST,
            deviation: ROUND_TRIP_FIRST / 4,
            round_trip_min: Duration::MAX,
            recent_min: (Duration::MAX, Moment(0)),
            queued_since: None,
            is_congested: false,
            pause: (Duration::ZERO, Moment(0)),
            is_pausing: false,
            loss: 0.0,
            packets_missing: 0,
            packets_sent: 0,
            copied_until: COPIED_AT_FIRST,
            copies: 1,
            has_lost: false,
        }
    }

    pub fn round_trip(&self) -> Duration {
        self.round_trip
    }

    pub fn round_trip_and_loss(&self) -> Option<(Duration, f32)> {
        (self.round_trip_min != Duration::MAX).then_some((self.round_trip, self.loss))
    }

    pub fn is_jammed(&self, round_trip: Duration) -> bool {
        round_trip.saturating_sub(self.round_trip_min) > JAM
    }

    /// Leaves out a long queue, so that a jam does not buy itself patience.
    pub fn round_trip_unjammed(&self) -> Duration {
        self.round_trip
            .min(self.round_trip_min.saturating_add(JAM / 2))
    }

    /// How long an answer that is sent at once may take.
    pub fn answer_time(&self) -> Duration {
        self.round_trip + (4 * self.deviation).max(millis(20))
    }

    pub fn is_congested(&self) -> bool {
        self.is_congested || self.loss > LOSS_MAX
    }

    #[inline]
    pub fn is_pausing(&self) -> bool {
        self.is_pausing
    }

    /// Whether it has lost or queued packets of late.
    #[inline]
    pub fn is_troubled(&self, packets_sent: u64) -> bool {
        self.has_lost && packets_sent < self.copied_until
            || self.queued_since.is_some()
            || self.is_pausing
    }

    #[inline]
    pub fn copies(&self, packets_sent: u64) -> u8 {
        match packets_sent < self.copied_until && !self.is_congested() {
            true if self.is_pausing => u8::from(self.pause.0 == PAUSE_FIRST),
            true => self.copies,
            false => 0,
        }
    }

    pub fn copies_repairs(&self) -> bool {
        self.copied_until > 0 && !self.is_congested()
    }

    pub fn take_loss(&mut self, now: Moment) -> (f32, Duration) {
        let (taken_at, missing, sent) = self.loss_taken;
        // The count falls when a packet was only late, and its next rise to there is no loss.
        let lost = (self.packets_missing.wrapping_sub(missing) as i16).max(0) as u16;
        self.loss_taken = (now, missing.wrapping_add(lost), self.packets_sent);
        let share = f32::from(lost) / (self.packets_sent - sent).max(1) as f32;
        (share.min(1.0), now.since(taken_at))
    }

    pub fn forget_losses(&mut self) {
        (self.loss, self.copied_until) = (0.0, 0);
    }

    /// Whether the packet that is about to leave should be timed.
    ///
    /// The peer answers the latest timed packet with its next acknowledgement. If those are rare,
    /// more are timed meanwhile, or the answer would tell of the link as it was a second ago.
    #[inline]
    pub fn times(&mut self, now: Moment, number: u64, ack_period: Duration) -> bool {
        let period = if self.timed_count == 0 {
            TIMING_PERIOD
        } else if ack_period > TIMING_PERIOD && !self.has_missed_answer {
            self.round_trip.clamp(RETIMING_PERIOD, TIMING_PATIENCE)
        } else {
            TIMING_PATIENCE
        };
        let is_due = now.since(self.timed_at) >= period || number == 1;
        if is_due {
            // Packets that have been given up are forgotten, as in the other SDKs.
            if period == TIMING_PATIENCE {
                self.timed_count = 0;
            }
            self.time(now, number);
        }
        is_due
    }

    /// The same in a queue of this length, which the packets that are kept must span.
    pub fn times_in_queue(&mut self, now: Moment, number: u64, queue: Duration) -> bool {
        let is_due = now.since(self.timed_at) >= (queue / 2).max(RETIMING_PERIOD);
        if is_due {
            self.time(now, number);
        }
        is_due
    }

    pub fn time(&mut self, now: Moment, number: u64) {
        self.timed.rotate_right(1);
        (self.timed[0], self.timed_at) = ((number as u16, now), now);
        self.timed_count = TIMED_KEPT.min(self.timed_count + 1);
    }

    /// Returns when the packet left, and by how much its round trip was longer than the least. If it has been
    /// forgotten, that is told of a later packet, and so is too little.
    pub fn hear_timing(
        &mut self,
        now: Moment,
        (number, held_ms): (u16, u16),
    ) -> Option<(Moment, Duration)> {
        let awaited = &self.timed[..self.timed_count];
        let answered = awaited.iter().position(|(timed, _)| *timed == number);
        self.has_missed_answer = answered.is_none();
        let sent_at = answered.map_or(awaited.last(), |at| awaited.get(at))?.1;
        let sample = now.since(sent_at).saturating_sub(millis(held_ms.into()));
        if let Some(newer_count) = answered {
            self.timed_count = newer_count;
            self.hear_round_trip(now, sample);
            self.delay = Some((sent_at, sample - self.round_trip_min));
        }
        Some((sent_at, sample.saturating_sub(self.round_trip_min)))
    }

    /// Smooths as RFC 6298 does.
    pub fn hear_round_trip(&mut self, now: Moment, sample: Duration) {
        if self.round_trip_min == Duration::MAX {
            (self.round_trip, self.deviation) = (sample, sample / 4);
        }
        self.deviation = (3 * self.deviation + self.round_trip.abs_diff(sample)) / 4;
        self.round_trip = (7 * self.round_trip + sample) / 8;
        if now.since(self.recent_min.1) > MIN_PERIOD {
            self.round_trip_min = std::mem::replace(&mut self.recent_min, (sample, now)).0;
        }
        self.recent_min.0 = self.recent_min.0.min(sample);
        self.round_trip_min = self.round_trip_min.min(sample);
        let queue = sample - self.round_trip_min;
        let (is_queued, has_grown) = (
            queue > QUEUE_MAX,
            queue > QUEUE_GROWN && self.queued_since.is_some(),
        );
        self.queued_since = is_queued.then(|| self.queued_since.unwrap_or(now));
        self.is_congested = self
            .queued_since
            .is_some_and(|since| now.since(since) >= QUEUE_STANDS);
        if self.is_congested || has_grown {
            self.pause_copies(now);
        }
        self.is_pausing = now < self.pause.1;
    }

    fn pause_copies(&mut self, now: Moment) {
        let length = match self.pause {
            (length, _) if self.is_pausing => length,
            (_, end) if now.since(end) > PAUSE_FORGOTTEN => PAUSE_FIRST,
            (length, _) => (2 * length).clamp(PAUSE_FIRST, PAUSE_MAX),
        };
        self.pause = (length, now + length);
    }

    /// Returns how many packets were lost and sent since the last call.
    pub fn hear_missing(&mut self, packets_missing: u16, packets_sent: u64) -> (u16, u64) {
        // The count falls when a packet was only late.
        let lost = (packets_missing.wrapping_sub(self.packets_missing) as i16).max(0);
        let sent = packets_sent - std::mem::replace(&mut self.packets_sent, packets_sent);
        self.packets_missing = packets_missing;
        let span = (packets_sent as f32).clamp(COPIED_AT_FIRST as f32, LOSS_PACKETS);
        self.loss =
            (self.loss * (1.0 - sent as f32 / span).max(0.0) + f32::from(lost) / span).min(1.0);
        if lost > 0 {
            (self.copied_until, self.has_lost) = (packets_sent + COPIED_AFTER_LOSS, true);
        }
        // A piece that loses every copy holds up all behind it for a round trip.
        let (loss, held_up) = (
            self.loss.max(LOSS_MIN),
            1.0 + self.round_trip.as_secs_f32() * 50.0,
        );
        let is_enough =
            |copies: &u8| loss.powi(i32::from(*copies) + 1) * held_up < WAITING_SHARE_MAX;
        self.copies = (1..3).find(is_enough).unwrap_or(3);
        (lost as u16, sent)
    }

    /// Nothing that was learned holds for another network.
    pub fn start_afresh(&mut self, packets_sent: u64) {
        *self = LinkQuality {
            loss_taken: self.loss_taken,
            packets_missing: self.packets_missing,
            packets_sent,
            copied_until: packets_sent + COPIED_AT_FIRST,
            ..LinkQuality::new()
        };
    }
}
