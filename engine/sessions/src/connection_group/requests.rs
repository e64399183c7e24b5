//! One connection's requests, from their arrival to their outcome.
//!
//! A request that was passed on is never refused here, since it may have run. It is kept and sent
//! again until its outcome commits. Refusals are passed on too, and become final the same way.

use super::call_limit::CallLimit;
use super::discards::Discards;
use super::overdue::{self, Overdue};
use super::uplink::{GroupUplink, PIECE_BYTES};
use super::usual_rate::UsualRate;
use crate::messages::CallWindow;
use std::collections::VecDeque;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use worldkeep_protocol::{Action, CloseReason, Discard, Features, Request, Welcome};
use worldkeep_schema::limits::{LARGE_REQUEST_BYTES_MIN, REQUESTS_IN_FLIGHT_MAX};
use worldkeep_schema::{Burst, CacheLine, Codec, Moment, Reader, StreamId, Timestamp};
use worldkeep_state::{CallInput, Input};

/// A connection passes on no more once this much is on its way, since other players wait behind it.
const SENT_BYTES_MAX: usize = 512 << 10;
/// A request is given as long again for each so many bytes before it is repeated.
const BYTES_IN_ONE_WAIT: u32 = 128 << 10;
/// But its first repeat comes after so many waits at most, and each later one after twice as many.
/// A node drops the repeat of a large request that it is still sending.
const FIRST_WAITS_MAX: u32 = 15;
/// How often the wait before a repeat may double while the uplink is full.
const DOUBLINGS_MAX: u8 = 4;
/// How long word of a full uplink holds, unless it is repeated.
pub(super) const FULL_FOR: Duration = Duration::from_millis(150);
/// A call that has waited this long while others are refused is likely to be in line at the writer.
const LONG_WAIT: Duration = Duration::from_millis(50);

pub(super) struct Requests {
    stream: StreamId,
    epoch: u64,
    /// Of the requests that bring none.
    mark: u64,
    /// Every request up to this one has an outcome.
    settled: u64,
    /// The last request that floats, or whose outcome is repeated for a client that asks for versions.
    last_to_name_version: u64,
    acknowledged: u64,
    /// Whether that is in no input yet, or only in a [probe](Requests::probe).
    owes_acknowledgement: bool,
    discards: Discards,
    /// The encoded inputs of the requests after `settled`, back to back, and their sizes.
    pending: VecDeque<u8>,
    sizes: VecDeque<u32>,
    /// For those of them that expire, by sequence number: when they do on this node's steady clock.
    deadlines: VecDeque<(u64, Moment)>,
    /// How many of them have been passed on, and their bytes. The rest wait for the window.
    sent: usize,
    sent_bytes: usize,
    /// For each unanswered change that asks for events, the first request that came after it.
    after_changes: VecDeque<u64>,
    /// Set from when a request has to wait for such a change until all have been passed on. A player
    /// can make that last, so meanwhile they count as the connection's own memory, like its queries.
    is_parked: bool,
    /// Its part of [`GroupUplink::pending_bytes`].
    counted_bytes: usize,
    /// And of [`GroupUplink::overdue_count`].
    counted_overdue: usize,
    /// `None` for an administrator.
    window: Option<CallWindow>,
    /// When the oldest pending request was last sent, or became the oldest.
    waiting_since: Moment,
    /// Set by a refusal for being over budget. New requests then wait for [`Requests::retry`], so
    /// that a client in a tight loop cannot fill the log with refusals.
    throttled: bool,
    /// Whether the oldest request was sent again alone. The others follow once it has had its turn.
    is_probing: bool,
    /// How many waits the oldest request is given at most.
    waits_max: u32,
    /// How often it has repeated a request since the uplink filled.
    doublings: u8,
    limit: CallLimit,
    overdue: Overdue,
    rate: UsualRate,
}

/// Whether a message changed anything.
pub(super) enum Worth {
    Something,
    Nothing,
}

impl Requests {
    pub fn new(welcome: &Welcome, epoch: u64, window: Option<CallWindow>) -> Self {
        Requests {
            stream: welcome.stream,
            epoch,
            mark: welcome.mark,
            settled: welcome.next_sequence - 1,
            last_to_name_version: match welcome.features.has(Features::RESULT_VERSIONS) {
                true => welcome.next_sequence - 1,
                false => 0,
            },
            acknowledged: 0,
            owes_acknowledgement: false,
            discards: Discards::new(welcome),
            pending: VecDeque::new(),
            sizes: VecDeque::new(),
            deadlines: VecDeque::new(),
            sent: 0,
            sent_bytes: 0,
            after_changes: VecDeque::new(),
            is_parked: false,
            counted_bytes: 0,
            counted_overdue: 0,
            window,
            waiting_since: Moment(0),
            throttled: false,
            is_probing: false,
            waits_max: FIRST_WAITS_MAX,
            doublings: 0,
            limit: CallLimit::default(),
            overdue: Overdue::default(),
            rate: UsualRate::default(),
        }
    }

    /// Where its next request will go, which is mostly where the oldest is too.
    #[inline]
    pub fn prefetch(&self, burst: &mut Burst) {
        let (pending, sizes) = (self.pending.as_slices().0, self.sizes.as_slices().0);
        if self.sizes.capacity() > 0 {
            burst.add(CacheLine::of(&pending[pending.len()..]));
            burst.add(CacheLine::of(sizes));
        }
    }

    pub fn is_idle(&self) -> bool {
        self.sizes.is_empty()
    }

    /// Whether the client may not know in which version this request is answered.
    #[inline]
    pub fn needs_version(&self, sequence: u64) -> bool {
        sequence <= self.last_to_name_version
    }

    fn next_sequence(&self) -> u64 {
        self.settled + self.sizes.len() as u64 + 1
    }

    /// Later requests wait for a change of queries, which would otherwise miss their events.
    pub fn await_change(&mut self) {
        self.after_changes.push_back(self.next_sequence());
    }

    pub fn parked_bytes(&self) -> usize {
        (self.pending.len() - self.sent_bytes) * usize::from(self.is_parked)
    }

    #[inline]
    fn recount(&mut self, uplink: &mut GroupUplink) {
        self.is_parked &= self.sent < self.sizes.len();
        let bytes = self.pending.len() - self.parked_bytes();
        uplink.pending_bytes = uplink.pending_bytes + bytes - self.counted_bytes;
        self.counted_bytes = bytes;
        let overdue = self.overdue.count_from(self.settled + 1).min(self.sent);
        uplink.overdue_count = uplink.overdue_count + overdue - self.counted_overdue;
        self.counted_overdue = overdue;
    }

    /// For the oldest change that is awaited.
    pub fn change_answered(&mut self, now: Moment, uplink: &mut GroupUplink) {
        self.after_changes.pop_front();
        if self.sent == 0 {
            self.waiting_since = now;
        }
        self.send_held(uplink);
    }

    pub fn accept(
        &mut self,
        now: Moment,
        request: Request,
        uplink: &mut GroupUplink,
    ) -> Result<Worth, CloseReason> {
        let Request {
            sequence,
            acknowledged,
            mark,
            mut action,
            floats,
            fingerprint,
            ..
        } = request;
        let expected = self.next_sequence();
        if sequence < expected {
            return Ok(Worth::Nothing);
        }
        if sequence > expected {
            let problem = format!("request {sequence} came where {expected} was due");
            return Err(CloseReason::Malformed(problem));
        }
        self.note_acknowledged(acknowledged)?;
        // The writer counts the outcomes that discards have spared.
        if sequence - self.acknowledged.max(self.discards.through) > REQUESTS_IN_FLIGHT_MAX {
            let problem = format!("more than {REQUESTS_IN_FLIGHT_MAX} requests are unacknowledged");
            return Err(CloseReason::Malformed(problem));
        }
        if self.is_idle() {
            self.waiting_since = now;
        }
        if floats {
            self.last_to_name_version = sequence;
        }
        self.owes_acknowledgement = false;
        if self.discards.is_unsent {
            self.pass_on_discard(uplink);
        }
        let (stream, epoch, acknowledged) = (self.stream, self.epoch, self.acknowledged);
        let mut marks = if floats { Input::FLOATS } else { 0 };
        if fingerprint != 0
            && let Action::Call { arguments, .. } | Action::ExpiringCall { arguments, .. } =
                &mut action
        {
            arguments.extend(fingerprint.to_le_bytes());
            marks |= Input::HAS_FINGERPRINT;
        }
        let inputs = uplink.inputs();
        let start = inputs.len();
        Input::Request {
            stream,
            epoch,
            sequence,
            acknowledged,
            mark: mark.unwrap_or(self.mark),
            weight: self.rate.weigh(now) | marks,
            action,
        }
        .encode(inputs);
        let encoded = &inputs[start..];
        self.pending.extend(encoded);
        let size = encoded.len();
        self.sizes.push_back(size as u32);
        if self.sent + 1 < self.sizes.len() || !self.take_place() {
            inputs.truncate(start);
        } else if size >= PIECE_BYTES {
            inputs.truncate(start);
            uplink.push_request(&self.pending, self.sent_bytes - size..self.sent_bytes);
        }
        self.is_parked |= !self.after_changes.is_empty();
        self.recount(uplink);
        // No refusal comes from a full link, so a call that joins others on it counts as one.
        if now < uplink.full_until && self.sizes.len() > 1 && self.window.is_some() {
            let seed = self.seed(sequence);
            (self.limit).note_refusal(now, self.rate.is_surging(), seed);
        }
        if now.since(self.waiting_since) > LONG_WAIT
            && self.window.is_some()
            && self.rate.is_surging()
        {
            self.limit.foresee_refusal(now, uplink.refused_at);
        }
        Ok(Worth::Something)
    }

    pub fn acknowledge(
        &mut self,
        through: u64,
        uplink: &mut GroupUplink,
    ) -> Result<Worth, CloseReason> {
        if through <= self.acknowledged {
            return Ok(Worth::Nothing);
        }
        self.note_acknowledged(through)?;
        self.owes_acknowledgement = true;
        self.pass_on_acknowledgement(uplink);
        Ok(Worth::Something)
    }

    /// Not while a request is on its way. Clients acknowledge when they have waited, so a writer that
    /// is behind would get one more input from each. If the request waits for it, a probe brings it.
    fn pass_on_acknowledgement(&mut self, uplink: &mut GroupUplink) {
        if self.sent > 0 || !std::mem::take(&mut self.owes_acknowledgement) {
            return;
        }
        Input::Acknowledge {
            stream: self.stream,
            epoch: self.epoch,
            acknowledged: self.acknowledged,
        }
        .encode(uplink.inputs());
    }

    pub fn discard(&mut self, discard: Discard) -> Result<Worth, CloseReason> {
        self.discards.accept(discard, self.settled)
    }

    fn pass_on_discard(&mut self, uplink: &mut GroupUplink) {
        if let Some(discard) = self.discards.take_for_sending(self.acknowledged) {
            let (stream, epoch) = (self.stream, self.epoch);
            Input::Discard {
                stream,
                epoch,
                discard,
            }
            .encode(uplink.inputs());
        }
    }

    fn note_acknowledged(&mut self, through: u64) -> Result<(), CloseReason> {
        if through > self.settled {
            let problem = format!("request {through} was acknowledged before it had an outcome");
            return Err(CloseReason::Malformed(problem));
        }
        self.acknowledged = self.acknowledged.max(through);
        Ok(())
    }

    /// Forgets a request whose outcome has committed. Those from before the Welcome are not here.
    #[inline]
    pub fn settle(&mut self, now: Moment, sequence: u64, uplink: &mut GroupUplink) {
        if sequence > self.settled {
            self.note_closed_time(now);
            self.limit.note_run();
            self.forget(now, sequence, uplink);
        }
    }

    /// The same for a call that there was no room for.
    pub fn settle_overloaded(&mut self, now: Moment, sequence: u64, uplink: &mut GroupUplink) {
        if sequence > self.settled {
            // This node's own refusal is no news of the writer, and must not prolong the limit.
            if !self.overdue.includes(sequence) {
                uplink.refused_at = now;
                let seed = self.seed(sequence);
                (self.limit).note_refusal(now, self.rate.note_refusal(), seed);
            }
            self.forget(now, sequence, uplink);
        }
    }

    fn seed(&self, sequence: u64) -> u64 {
        self.stream.0.rotate_left(20) ^ sequence
    }

    /// Goes before whatever may make room under the limit.
    #[inline]
    fn note_closed_time(&mut self, now: Moment) {
        if self.sent == self.sizes.len() && self.limit.is_reached(self.sent) {
            self.rate.skip_to(now);
        }
    }

    /// The limit on calls, if it has changed. The client must then be told.
    #[inline]
    pub fn take_limit(&mut self) -> Option<Option<u32>> {
        self.limit.take_change(self.sizes.len())
    }

    fn forget(&mut self, now: Moment, sequence: u64, uplink: &mut GroupUplink) {
        assert_eq!(sequence, self.settled + 1, "outcomes commit in sequence");
        let size = self
            .sizes
            .pop_front()
            .expect("only this connection has the stream's epoch");
        self.pending.drain(..size as usize);
        self.deadlines.pop_front_if(|it| it.0 == sequence);
        (self.settled, self.waits_max) = (sequence, FIRST_WAITS_MAX);
        self.waiting_since = now;
        (self.sent, self.sent_bytes) = (self.sent - 1, self.sent_bytes - size as usize);
        self.free_places(self.sent.min(1));
        if std::mem::take(&mut self.is_probing) {
            self.repeat(self.sent, uplink);
        }
        self.send_held(uplink);
    }

    #[inline]
    fn first_held(&self) -> u64 {
        self.settled + self.sent as u64 + 1
    }

    fn refuse_overdue(&mut self, now: Moment, has_room: bool) {
        let is_limited = self.limit.is_reached(self.sizes.len());
        let held = (self.sizes.len() - self.sent) * usize::from(is_limited);
        let first = self.first_held();
        let count = (self.overdue).advance(now, first..first + held as u64, has_room);
        if count == 0 {
            return;
        }
        let bytes = Vec::from(self.pending.split_off(self.sent_bytes));
        let mut rest = &bytes[..];
        for size in self.sizes.range_mut(self.sent..).take(count) {
            let request = rest.split_off(..*size as usize).expect("it has its bytes");
            let refused = overdue::refused(request);
            *size = refused.len() as u32;
            self.pending.extend(refused);
        }
        self.pending.extend(rest);
    }

    /// Counts the next request as passed on, if it may be. A player's connections share the room
    /// that one has, so that more of them cannot queue more ahead of the other players' calls.
    #[inline]
    fn take_place(&mut self) -> bool {
        let count = |taken: u32| (u64::from(taken) < REQUESTS_IN_FLIGHT_MAX).then_some(taken + 1);
        // What followed a large request could overtake it, and would be dropped as early.
        let is_behind_large =
            self.sent > 0 && self.sizes[self.sent - 1] as usize >= LARGE_REQUEST_BYTES_MIN;
        let has_place = !self.throttled
            && !is_behind_large
            && self.sent_bytes < SENT_BYTES_MAX
            && (self.after_changes.front()).is_none_or(|&first| self.first_held() < first)
            && (self.overdue.includes(self.first_held()) || self.limit.lets_pass(self.sent))
            && (self.window.as_ref().filter(|_| self.sent > 0))
                .is_none_or(|window| window.fetch_update(Relaxed, Relaxed, count).is_ok());
        if has_place {
            self.sent_bytes += self.sizes[self.sent] as usize;
            self.sent += 1;
        }
        has_place
    }

    #[inline]
    fn free_places(&self, count: usize) {
        if let Some(window) = self.window.as_ref().filter(|_| count > 0) {
            window.fetch_sub(count as u32, Relaxed);
        }
    }

    /// Passes on the requests that can get a place.
    #[inline]
    fn send_held(&mut self, uplink: &mut GroupUplink) {
        let mut start = self.sent_bytes;
        while self.sent < self.sizes.len() && self.take_place() {
            uplink.push_request(&self.pending, start..self.sent_bytes);
            start = self.sent_bytes;
        }
        self.recount(uplink);
    }

    /// Sends the oldest request again, with the latest acknowledgement. The writer may be holding it
    /// for one that was lost, or that came only inside a later request. An input of its own would
    /// double what a writer that is behind has to read.
    fn probe(&self, uplink: &mut GroupUplink) {
        let oldest = Vec::from_iter(self.pending.range(..self.sizes[0] as usize).copied());
        let mut input = Input::from_bytes(&oldest).expect("this node encoded it");
        if let Input::Request { acknowledged, .. } = &mut input {
            *acknowledged = self.acknowledged;
        }
        let encoded = VecDeque::from(input.to_bytes());
        uplink.push_request(&encoded, 0..encoded.len());
    }

    /// Sends so many of the oldest requests again.
    fn repeat(&self, count: usize, uplink: &mut GroupUplink) {
        let mut start = 0;
        for &size in self.sizes.range(..count) {
            uplink.push_request(&self.pending, start..start + size as usize);
            start += size as usize;
        }
    }

    pub fn throttle(&mut self) {
        self.throttled = true;
    }

    /// Sends what was held back or has waited too long, and gives back memory that is not in use.
    pub fn retry(&mut self, now: Moment, after: Duration, uplink: &mut GroupUplink) {
        self.expire_late_calls(now, uplink);
        self.note_closed_time(now);
        (self.limit).advance(now, uplink.refused_at, self.sent < self.sizes.len());
        // On a full link, a request is far more likely to be waiting than lost, and repeats that
        // came at a steady pace could keep the link full by themselves.
        let is_full = now < uplink.full_until;
        self.doublings *= u8::from(is_full);
        let after = after * if is_full { 4 << self.doublings } else { 1 };
        // If all were sent again, a writer that is behind would soon do nothing but read copies.
        let waits = |size: u32| self.waits_max.min(1 + size / BYTES_IN_ONE_WAIT);
        if self.sent > 0 && now.since(self.waiting_since) >= after * waits(self.sizes[0]) {
            self.waits_max = self.waits_max.saturating_mul(2);
            (self.waiting_since, self.is_probing) = (now, true);
            self.doublings = DOUBLINGS_MAX.min(self.doublings + u8::from(is_full));
            self.pass_on_discard(uplink);
            self.probe(uplink);
        }
        self.throttled = false;
        self.refuse_overdue(now, uplink.overdue_count < uplink.overdue_max);
        self.send_held(uplink);
        self.pass_on_acknowledgement(uplink);
        if self.is_idle() {
            self.pending.shrink_to(256);
            self.sizes.shrink_to(32);
            self.after_changes.shrink_to(4);
            self.deadlines.shrink_to(4);
        }
    }

    pub fn resend(&mut self, now: Moment, uplink: &mut GroupUplink) {
        self.expire_late_calls(now, uplink);
        self.waiting_since = now;
        (self.throttled, self.is_probing) = (false, false);
        self.pass_on_discard(uplink);
        self.repeat(self.sent, uplink);
        self.send_held(uplink);
    }

    /// Comes just before that request is [accepted](Requests::accept).
    #[inline]
    pub fn expect_deadline(&mut self, sequence: u64, deadline: Moment) {
        if sequence == self.next_sequence() {
            self.deadlines.push_back((sequence, deadline));
        }
    }

    /// Sends the calls that expire again, each with what `expiry` makes of its deadline and its last expiry.
    pub fn renew_expiries(
        &mut self,
        now: Moment,
        expiry: impl Fn(Moment, Timestamp) -> Timestamp,
        uplink: &mut GroupUplink,
    ) {
        if !self.deadlines.is_empty() {
            self.change_expiries(expiry, uplink);
            self.resend(now, uplink);
        }
    }

    /// Makes the writer refuse the calls whose deadlines have passed, whatever its own time is.
    fn expire_late_calls(&mut self, now: Moment, uplink: &mut GroupUplink) {
        if self.deadlines.iter().any(|it| it.1 < now) {
            let expiry = |deadline, old| if deadline < now { Timestamp(0) } else { old };
            self.change_expiries(expiry, uplink);
            self.deadlines.retain(|it| now <= it.1);
        }
    }

    fn change_expiries(
        &mut self,
        expiry: impl Fn(Moment, Timestamp) -> Timestamp,
        uplink: &mut GroupUplink,
    ) {
        let (mut rest, mut changed) = (&*self.pending.make_contiguous(), Vec::new());
        let mut deadlines = self.deadlines.iter().peekable();
        for (sequence, size) in (self.settled + 1..).zip(&mut self.sizes) {
            let request = rest.split_off(..*size as usize).expect("it has its bytes");
            let start = changed.len();
            // It may have become a refusal.
            if let Some(&(_, deadline)) = deadlines.next_if(|it| it.0 == sequence)
                && let Ok(Some(mut call)) = CallInput::read(&mut Reader::new(request))
            {
                call.expires = call.expires.map(|old| expiry(deadline, old));
                call.encode(&mut changed);
            } else {
                changed.extend(request);
            }
            *size = (changed.len() - start) as u32;
        }
        self.pending = changed.into();
        self.sent_bytes = self.sizes.range(..self.sent).map(|&it| it as usize).sum();
        self.recount(uplink);
    }

    pub fn abandon(&mut self, uplink: &mut GroupUplink) {
        uplink.pending_bytes -= std::mem::take(&mut self.counted_bytes);
        uplink.overdue_count -= std::mem::take(&mut self.counted_overdue);
        self.free_places(self.sent.saturating_sub(1));
        self.pending.clear();
        self.sizes.clear();
        self.deadlines.clear();
    }
}
