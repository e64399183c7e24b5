//! Notices when the node's own network is full, and cuts its [`Ration`] to what that network passes.
//!
//! A network that is given more packets than it can pass queues them, and every round trip through
//! it grows. Once the queue is full, it drops them. One client's delay or loss is its own link's,
//! and a steady spread of them is how these clients are. Only a rise that many of them show at once
//! is the node's to answer. A round trip that began or ended while this thread stood still says
//! nothing of the network.

use super::ration::Ration;
use crate::connection_group::votes::{LinkOwner, Votes};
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
/// A queue is watched for this long, by its packets' times. What a stall has left shrinks meanwhile.
const WATCH: Duration = Duration::from_millis(80);
/// By how much it must grow in that time or any longer one, or else it must be longer than the hold.
const GROWTH_MIN: Duration = Duration::from_millis(3);
/// A queue that shrinks by this share of the time that passes needs no help.
const DRAINING: f32 = 0.1;
/// A network that drains its queue at this many times the rate that it was given had only stalled.
const STALLED: f32 = 1.2;
/// A delay that comes though the network is given less than it passed in the last jam is taken for a busy
/// host's, which no cut prevents. From then on only a longer one is a queue. Past this, a hold would cost less
/// than the delay, so it is worth trying.
const WANDER_MAX: Duration = Duration::from_millis(35);
const WANDER_HALVES_IN: Duration = Duration::from_secs(20);
/// After a twentieth of the clients have come or gone, a queue may be of their handshakes and
/// snapshots for this long. It is answered, but says nothing of how many frames the network passes.
const UNSETTLED_FOR: Duration = Duration::from_millis(1500);
/// How often the ration may rise.
const TENDING_PERIOD: Duration = Duration::from_millis(100);
/// Long enough for every busy client to get a frame.
const FULL_MIN: Duration = Duration::from_millis(300);
/// Loss that the longest hold has not cured in this time is taken for the clients' own.
const CURE_MAX: Duration = Duration::from_secs(2);
/// Enough for every cut down to the longest hold, and for that to show.
const CURE_WINDOWS_MIN: u32 = 6;
/// If this share of its rise is left by then, the hold did no good, and is taken back.
const UNCURED_SHARE: f32 = 0.5;
/// Unless the loss is worse than this. No hold cures much of a network that is far too narrow.
const OWN_LOSS_MAX: f32 = 0.3;
/// If a client gets fewer frames a second, no hold would join them.
const CLIENT_RATE_MIN: f32 = 12.0;
/// So few frames a second fill no network. A thread with fewer answers only a long rise, unless its
/// node writes [`BUSY_NODE`] times as many.
const FEW_FRAMES: f32 = 10_000.0;
const BUSY_NODE: f32 = 4.0;
/// A thread that writes more than that takes its turns closer together, unless it is stalled.
const STALL_MIN: Duration = Duration::from_millis(6);
/// Longer than a client keeps an answer.
const STALLS_KEPT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Congestion {
    ration: Ration,
    /// When it was last tended, and how many frames had been written by then.
    tended: (Moment, u64),
    /// How many connections there were when that last changed by much, and until when that counts.
    unsettled: (usize, Moment),
    /// This thread's share of [`FEW_FRAMES`].
    few_frames: f32,
    /// Each with when its packet left.
    delays: Vec<(Duration, Moment)>,
    losses: Losses,
    votes: Votes,
    /// When its first delay came, and how many frames had been written by then.
    window_start: (Moment, u64),
    /// For this period and the last.
    usual: [Option<Trouble>; 2],
    usual_since: Moment,
    /// The least of the queue that has stood since the last cut, and when its packets left.
    queue: Option<(Duration, Moment)>,
    /// Earlier packets do not show whether it was enough.
    cut_at: Moment,
    jam: Option<Jam>,
    /// How far the delay has lately wandered by itself.
    wander: Duration,
    /// The frames a second that the network seemed to pass in the last jam.
    passed: f32,
    /// Whether the last window called for a cut.
    is_cutting: bool,
    cure: Option<Cure>,
    full_until: Moment,
    heard_at: Moment,
    last_turn: Moment,
    /// When each began, and when what had piled up in it was surely dealt with. They do not overlap.
    stalls: VecDeque<(Moment, Moment)>,
}

/// What a client's answer to a timed packet tells of its link.
#[derive(Clone, Copy, Debug)]
pub struct LinkReport {
    pub owner: LinkOwner,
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
    ration_before: Ration,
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

/// Empties a window. Returns the delay that two in five reach, and when its packets left on average.
fn take_common(delays: &mut Vec<(Duration, Moment)>) -> (Duration, Moment) {
    let sent_at = delays.iter().map(|it| it.1.0).sum::<u64>() / delays.len() as u64;
    let rank = delays.len() * 3 / 5;
    let delay = delays.select_nth_unstable(rank).1.0;
    delays.clear();
    (delay, Moment(sent_at))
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

/// A queue or a loss, from the first cut that it caused until it is gone.
struct Jam {
    ration_before: Ration,
    /// The frames a second that the network was given then, and that it last seemed to pass.
    given: f32,
    capacity: f32,
    /// The longest that the queue has been, and when those packets left.
    peak: (Duration, Moment),
    has_overflowed: bool,
    /// When that was heard of, and how many frames had been written by then.
    heard: (Moment, u64),
}

/// What many reports have in common.
struct Window {
    trouble: Trouble,
    sent_at: Moment,
    /// The share of the clients that lost anything.
    lossy_share: f32,
    /// In frames a second.
    rate: f32,
}

/// The group's figures as of now.
pub(super) struct Load {
    pub frames: u64,
    pub connections: usize,
    pub hold: Duration,
}

impl Congestion {
    pub fn new(ration: Ration, connection_groups: u16) -> Self {
        Congestion {
            ration,
            few_frames: FEW_FRAMES / f32::from(connection_groups),
            ..Congestion::default()
        }
    }

    #[inline]
    pub fn ration(&self) -> &Ration {
        &self.ration
    }

    /// Whether the network has a long or overflowing queue.
    pub fn is_full(&self, now: Moment) -> bool {
        now < self.full_until
    }

    pub fn begin_turn(&mut self, now: Moment, load: Load) {
        self.note_running(now);
        let (span, frames) = (now.since(self.tended.0), load.frames - self.tended.1);
        if span >= TENDING_PERIOD {
            self.tended = (now, load.frames);
            self.wander =
                (self.wander).mul_f32(0.5f32.powf(span.div_duration_f32(WANDER_HALVES_IN)));
            if load.connections.abs_diff(self.unsettled.0) > self.unsettled.0 / 20 {
                self.unsettled = (load.connections, now + UNSETTLED_FOR);
            }
            // Clients that have left, or have only WebSockets, tell of no queue.
            if now.since(self.heard_at) > STALLS_KEPT {
                self.queue = None;
                self.end_jam(now, (Duration::ZERO, now), &load);
            }
            if self.queue.is_none() {
                (self.ration).tend(now, span, frames as f32 / span.as_secs_f32(), load.hold);
            }
        }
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

    /// Returns false if the report's owner has had its say in this window.
    pub fn hear(&mut self, now: Moment, report: LinkReport, load: Load) -> bool {
        let LinkReport { sent_at, delay, .. } = report;
        self.note_running(now);
        let is_telling =
            !self.was_stalled(sent_at) && !self.was_stalled(now) && sent_at >= self.cut_at;
        // A window that is only waiting for its time to end may grow, and each vote's part with it.
        if is_telling && !self.votes.add(report.owner, WINDOW.max(self.delays.len())) {
            return false;
        }
        self.heard_at = now;
        if !is_telling {
            return true;
        }
        if self.delays.is_empty() {
            self.window_start = (now, load.frames);
        }
        self.losses.add(report);
        self.delays.push((delay, sent_at));
        let (start, frames_before) = self.window_start;
        if self.delays.len() < WINDOW || now.since(start) < WINDOW_TIME_MIN {
            return true;
        }
        self.votes.clear();
        let frames = (load.frames - frames_before) as f32;
        let rate = frames / now.since(start).as_secs_f32();
        let ((delay, sent_at), [loss, lossy_share]) =
            (take_common(&mut self.delays), self.losses.take());
        let window = Window {
            trouble: Trouble { delay, loss },
            sent_at,
            lossy_share,
            rate,
        };
        self.judge(now, window, &load);
        true
    }

    fn judge(&mut self, now: Moment, window: Window, load: &Load) {
        let Window { trouble, rate, .. } = window;
        let usual = self.usual_with(now, trouble);
        let rise = trouble.delay - usual.delay;
        let loss = trouble.loss - LOSS_SPREAD * usual.loss;
        let was_cutting = std::mem::take(&mut self.is_cutting);
        let has_queue = match rate > FEW_FRAMES.min(BUSY_NODE * self.few_frames) {
            true => rise > RISE_MIN + self.wander,
            false => rise > RISE_LONG + self.wander,
        };
        let loss_max = match has_queue {
            true => LOSS_WITH_QUEUE,
            false => LOSS_ALONE,
        };
        // A queue's loss falls at random, and so on many: 8% of ten packets each reaches over half.
        let overflows = loss.min(window.lossy_share.powi(2)) > loss_max;
        let growth = self.watch_queue(has_queue.then_some((rise, window.sent_at)), load.hold);
        let is_over = |cure: &mut Cure| {
            cure.add_window(trouble.loss);
            !has_queue && now.since(cure.since) > CURE_MAX && cure.windows >= CURE_WINDOWS_MIN
        };
        if let Some(cure) = self.cure.take_if(is_over)
            && self.end_cure(now, cure, overflows && was_cutting)
        {
            return;
        }
        if !has_queue && !overflows {
            self.end_jam(now, (rise.min(self.wander), window.sent_at), load);
            if rise < RISE_MIN && loss < LOSS_WITH_QUEUE {
                self.ration.note_carried(rate);
            }
        }
        let (peak, heard) = ((rise, window.sent_at), (now, load.frames));
        if let Some(jam) = self.jam.as_mut().filter(|jam| rise > jam.peak.0) {
            (jam.peak, jam.heard) = (peak, heard);
        }
        let is_few = rate <= self.few_frames && !(has_queue && self.ration.is_tried());
        if is_few || rate <= CLIENT_RATE_MIN * load.connections as f32 {
            return;
        }
        if overflows && !has_queue {
            self.cure.get_or_insert(Cure {
                since: now,
                ration_before: self.jam.as_ref().map_or(self.ration, |it| it.ration_before),
                loss_before: usual.loss,
                loss: trouble.loss,
                loss_max: trouble.loss,
                windows: 0,
            });
        }
        if overflows || growth.is_some() {
            let passed = 1.0 - loss.clamp(0.0, 0.5);
            let capacity = rate * passed / (1.0 + growth.unwrap_or(0.0));
            let was_cut = self.jam.is_some();
            let jam = self.jam.get_or_insert(Jam {
                ration_before: self.ration,
                given: rate,
                capacity,
                peak,
                has_overflowed: false,
                heard,
            });
            jam.has_overflowed |= overflows;
            jam.capacity = capacity;
            if was_cut && growth.is_some_and(|it| it > 0.0) {
                self.ration.note_growth(rise, load.hold);
            }
            self.ration.cut(capacity, rise);
            (self.cut_at, self.queue, self.is_cutting) = (now, None, true);
        }
        if overflows || growth.is_some() && rise > RISE_LONG {
            self.full_until = now + rise + FULL_MIN;
        }
    }

    /// If a queue calls for a cut, returns by what share of the time it grows. That is also the share
    /// by which the network is given more than it passes.
    fn watch_queue(&mut self, queue: Option<(Duration, Moment)>, hold: Duration) -> Option<f32> {
        let before = std::mem::replace(&mut self.queue, queue);
        let ((length, at), (least, since)) = queue.zip(before)?;
        let span = at.since(since);
        let growth = (length.as_secs_f32() - least.as_secs_f32()) / span.as_secs_f32();
        if span < WATCH || growth > -DRAINING {
            self.queue = Some((least.min(length), since));
        }
        // To hold frames for longer than they would queue is no gain.
        let known = self.jam.as_ref().map_or(least, |jam| jam.peak.0.max(least));
        let is_harmful = length > known + GROWTH_MIN || growth > -DRAINING && length > hold;
        (span >= WATCH && is_harmful).then(|| growth.clamp(0.0, 1.0))
    }

    /// Packets that left at `sent_at` met no more than `left` of the queue. How fast it went shows what the network can pass.
    fn end_jam(&mut self, now: Moment, (left, sent_at): (Duration, Moment), load: &Load) {
        let Some(jam) = self.jam.take() else { return };
        let per_second = |amount: f32, span: Duration| amount / span.as_secs_f32().max(1e-3);
        let rate = per_second((load.frames - jam.heard.1) as f32, now.since(jam.heard.0));
        let shrank = per_second(
            jam.peak.0.saturating_sub(left).as_secs_f32(),
            sent_at.since(jam.peak.1),
        );
        let capacity = jam.capacity.max(rate / (1.0 - shrank).max(0.01));
        let passed = std::mem::replace(&mut self.passed, jam.capacity);
        if jam.heard.0 < self.unsettled.1 {
            self.ration = jam.ration_before;
        } else if !jam.has_overflowed && jam.ration_before.is_tried() && jam.given < passed {
            self.wander = self.wander.max(jam.peak.0.min(WANDER_MAX));
            self.ration = jam.ration_before;
        } else if capacity > STALLED * jam.given {
            self.ration = jam.ration_before;
        } else {
            self.ration.note_full(now, capacity);
        }
    }

    /// Returns whether the loss is now taken for the clients' own.
    fn end_cure(&mut self, now: Moment, cure: Cure, still_overflows: bool) -> bool {
        let loss = cure.loss;
        let left = (loss - cure.loss_before) / (cure.loss_max - cure.loss_before);
        let was_in_vain = left > UNCURED_SHARE && loss < OWN_LOSS_MAX;
        if was_in_vain {
            (self.ration, self.jam, self.full_until) = (cure.ration_before, None, now);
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
