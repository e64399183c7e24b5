//! The outcomes that the world keeps for a client, and which of them it may forget.

use super::call::PendingCall;
use super::stream::Stream;
use super::unseen::Unseen;
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;
use worldkeep_protocol::{CLIENT_HEARTBEAT_PERIOD, ClientMessage, Discard, Welcome};
use worldkeep_schema::limits::{KEPT_OUTCOME_BYTES_MAX, REQUESTS_IN_FLIGHT_MAX, RESULT_BYTES_MAX};
use worldkeep_schema::{Codec, Moment, Outcome, Refusal};

/// Half of what gets a stream's calls refused.
const BYTES_MAX: usize = KEPT_OUTCOME_BYTES_MAX / 2;
/// A `Discard` is a record in the world's log, so each makes room for this many further requests.
const ROOM_AFTER_DISCARD: u64 = 64;
/// As long as the world would keep another client's outcomes if this one had not come.
const SPARING: Duration = Duration::from_hours(1);
/// The results that surely get no call refused. The world counts a little more for each.
const ROOM_FOR_RESULTS: usize = KEPT_OUTCOME_BYTES_MAX - 2 * RESULT_BYTES_MAX;
/// A world that is short of memory holds a request until earlier outcomes are acknowledged.
const STALL: Duration = Duration::from_secs(1);

/// Who may still ask for an outcome.
#[derive(Clone, Copy, Eq, PartialEq)]
enum WantedBy {
    Nobody,
    /// Only its acknowledgement lets the outcome go.
    Program,
    /// One that shares a save with this one. The outcome goes only if nothing else makes room.
    AnotherClient,
}

struct Kept {
    sequence: u64,
    bytes: usize,
    wanted_by: WantedBy,
}

#[derive(Default)]
pub(crate) struct KeptOutcomes {
    manual_acknowledge: bool,
    /// What the world may forget. It follows `settled`, unless the program moves it by hand.
    acknowledged: u64,
    /// The `acknowledged` that the node has been told.
    told: u64,
    /// The program will not ask for the outcomes from `acknowledged` up to here, though another client
    /// may. They are acknowledged once a world that is short of memory holds a request up for them.
    forgettable: u64,
    /// What `settled` was when the program last acknowledged.
    settled_when_acknowledged: u64,
    pub unseen: Unseen,
    /// The unacknowledged outcomes, if the program acknowledges by hand.
    outcomes: VecDeque<Kept>,
    bytes: usize,
    last_discarded: u64,
    /// The first acknowledgement since another client's latest outcome.
    spared_since: Option<Moment>,
    /// Whether this connection has yet to carry the latest `Discard`.
    owes_discard: bool,
}

impl KeptOutcomes {
    pub(super) fn new(acknowledged: u64, manual_acknowledge: bool) -> Self {
        KeptOutcomes {
            acknowledged,
            manual_acknowledge,
            ..KeptOutcomes::default()
        }
    }

    pub fn acknowledged(&self) -> u64 {
        self.acknowledged
    }

    pub(super) fn welcomed(&mut self, welcome: &Welcome) {
        self.acknowledged = self.acknowledged.max(welcome.acknowledged);
        (self.told, self.owes_discard) = (welcome.acknowledged, true);
    }

    /// The stream has passed an outcome.
    pub(super) fn follow(&mut self, stream: &Stream) {
        if !self.manual_acknowledge {
            self.acknowledged = stream.settled();
        }
    }

    /// For an outcome that is no repeat, with a gap behind it up to `through`. `call` is `None` if this process
    /// does not know the request.
    pub(super) fn add(
        &mut self,
        sequence: u64,
        through: u64,
        outcome: &Outcome,
        call: Option<&PendingCall>,
    ) {
        if !self.manual_acknowledge {
            return;
        }
        if matches!(outcome, Outcome::Refused(Refusal::MemoryFull(_))) {
            self.stop_sparing();
        }
        let wanted_by = match call.filter(|call| !call.id_taken) {
            None => WantedBy::AnotherClient,
            Some(call) if call.is_wanted.get() => WantedBy::Program,
            Some(_) => WantedBy::Nobody,
        };
        if wanted_by == WantedBy::AnotherClient {
            self.spared_since = None;
        }
        let bytes = outcome.to_bytes().len();
        self.bytes += bytes;
        self.outcomes.push_back(Kept {
            sequence,
            bytes,
            wanted_by,
        });
        if call.is_none() && sequence == self.forgettable.max(self.acknowledged) + 1 {
            self.forgettable = through;
        }
    }

    pub(super) fn add_unseen(&mut self, call: PendingCall) {
        if self.manual_acknowledge {
            self.unseen.push(call);
        }
    }

    pub fn acknowledge(&mut self, now: Moment, stream: &Stream) {
        self.settled_when_acknowledged = stream.settled();
        self.unseen.drop_taken();
        self.release(now, u64::MAX, stream);
    }

    /// The program has had every outcome up to here.
    fn seen(&self, stream: &Stream) -> u64 {
        let first = self.unseen.untaken().find_map(|call| call.sequence);
        first.map_or(stream.settled(), |sequence| sequence - 1)
    }

    /// Nobody will ask for the outcomes up to here once the program has recorded those that it has had.
    pub(super) fn releasable(&self, stream: &Stream) -> u64 {
        self.seen(stream).min(self.last_before_spared())
    }

    /// The program has acknowledged its outcomes up to `through`, except for the unseen ones.
    fn release(&mut self, now: Moment, through: u64, stream: &Stream) {
        let unseen = BTreeSet::from_iter(self.unseen.numbers());
        (self.outcomes.iter_mut())
            .filter(|it| it.wanted_by == WantedBy::Program)
            .filter(|it| it.sequence <= through && !unseen.contains(&it.sequence))
            .for_each(|it| it.wanted_by = WantedBy::Nobody);
        if now.since(*self.spared_since.get_or_insert(now)) > SPARING {
            self.stop_sparing();
        }
        self.acknowledged = self.acknowledged.max(self.releasable(stream).min(through));
        self.forgettable = self.forgettable.max(self.seen(stream).min(through));
    }

    /// How long after the last request or acknowledgement an acknowledgement is due.
    /// `is_waiting` if a request is on its way.
    pub(super) fn acknowledgement_delay(&self, is_waiting: bool) -> Option<Duration> {
        match (self.acknowledged > self.told, is_waiting) {
            (true, true) => Some(STALL),
            (false, true) if self.has_unwanted(self.told) => Some(STALL),
            (false, true) if self.forgettable <= self.told => None,
            (false, false) => None,
            _ => Some(CLIENT_HEARTBEAT_PERIOD),
        }
    }

    /// Requests that wait although all else is acknowledged may be waiting for the outcomes that
    /// nobody wants, and after those for what is forgettable.
    pub(super) fn write_acknowledgement(&mut self, is_waiting: bool, out: &mut Vec<u8>) {
        if is_waiting && self.has_unwanted(self.acknowledged) {
            self.free_unwanted();
            if let Some(discard) = self.take_discard() {
                ClientMessage::Discard(discard).encode(out);
            }
        } else if is_waiting && self.acknowledged == self.told {
            self.acknowledged = self.acknowledged.max(self.forgettable);
        }
        ClientMessage::Acknowledge(self.tell()).encode(out);
    }

    /// The acknowledgement for a message that is about to be sent.
    pub(super) fn tell(&mut self) -> u64 {
        self.told = self.acknowledged;
        self.told
    }

    /// Returns whether this request may follow the `sent` that are on their way.
    pub(super) fn make_room_for(
        &mut self,
        now: Moment,
        sequence: u64,
        sent: usize,
        stream: &Stream,
    ) -> bool {
        let requests = sequence.saturating_sub(stream.settled());
        if self.try_to_fit(requests, sent) {
            return true;
        }
        // A program that has its outcomes from a listener may never poll again. So before its calls
        // stall, its last acknowledgement counts for those too. That leaves out saved calls, since the
        // listener may only log, and a restart would then have to report them.
        if self.unseen.drop_heard(self.settled_when_acknowledged) {
            self.release(now, self.settled_when_acknowledged, stream);
        }
        self.try_to_fit(requests, sent)
    }

    fn try_to_fit(&mut self, requests: u64, sent: usize) -> bool {
        if self.free_room_for(requests) {
            let find = |sequence| (self.outcomes).binary_search_by_key(&sequence, |it| it.sequence);
            self.unseen.drop_unwanted(|sequence| find(sequence).is_ok());
        }
        // Outcomes of calls that this process does not know must get no call refused. So while there
        // are any, a request waits until the results before it would fit at their largest.
        let to_come = requests.saturating_sub(1) as usize;
        let has_forgettable = self.forgettable > self.acknowledged || to_come > sent;
        self.has_room_for(requests)
            && (!has_forgettable || self.bytes + to_come * RESULT_BYTES_MAX <= ROOM_FOR_RESULTS)
    }

    pub(super) fn lose_stream(&mut self, stream: &Stream) {
        self.unseen.lose_stream(stream.id_or_zero());
        *self = KeptOutcomes {
            unseen: std::mem::take(&mut self.unseen),
            ..KeptOutcomes::new(0, self.manual_acknowledge)
        };
    }

    fn has_room_for(&self, requests: u64) -> bool {
        self.outcomes.len() as u64 + requests <= REQUESTS_IN_FLIGHT_MAX
    }

    fn is_crowded(&self, requests: u64) -> bool {
        self.bytes > BYTES_MAX || !self.has_room_for(requests)
    }

    fn stop_sparing(&mut self) {
        (self.outcomes.iter_mut())
            .filter(|it| it.wanted_by == WantedBy::AnotherClient)
            .for_each(|it| it.wanted_by = WantedBy::Nobody);
    }

    /// How far an acknowledgement may go without covering another client's outcome.
    fn last_before_spared(&self) -> u64 {
        (self.outcomes.iter())
            .find(|it| it.wanted_by == WantedBy::AnotherClient && it.sequence > self.acknowledged)
            .map_or(u64::MAX, |it| it.sequence - 1)
    }

    /// Lets go of the unwanted outcomes that would hold so many more requests up, or get them refused.
    /// It acknowledges those that it can, and discards those behind a wanted one. Returns whether any went.
    fn free_room_for(&mut self, requests: u64) -> bool {
        let before = self.acknowledged;
        while let Some(oldest) = self.outcomes.front()
            && (oldest.sequence <= self.acknowledged
                || oldest.wanted_by == WantedBy::Nobody && self.is_crowded(requests))
        {
            self.acknowledged = self.remove(0).max(self.acknowledged);
        }
        let count = self.outcomes.len();
        if self.is_crowded(requests) {
            for wanted_by in [WantedBy::Nobody, WantedBy::AnotherClient] {
                self.free(wanted_by, requests + ROOM_AFTER_DISCARD);
            }
        }
        self.acknowledged > before || self.outcomes.len() < count
    }

    fn has_unwanted(&self, after: u64) -> bool {
        (self.outcomes.iter().rev())
            .take_while(|it| it.sequence > after)
            .any(|it| it.wanted_by == WantedBy::Nobody)
    }

    fn free_unwanted(&mut self) {
        self.free_room_for(0);
        self.free(WantedBy::Nobody, REQUESTS_IN_FLIGHT_MAX);
    }

    fn free(&mut self, wanted_by: WantedBy, requests: u64) {
        let mut at = 0;
        while at < self.outcomes.len() && self.is_crowded(requests) {
            if self.outcomes[at].wanted_by != wanted_by {
                at += 1;
            } else if at == 0 {
                self.acknowledged = self.remove(0).max(self.acknowledged);
            } else {
                self.last_discarded = self.remove(at).max(self.last_discarded);
                self.owes_discard = true;
            }
        }
    }

    /// Returns its sequence number.
    fn remove(&mut self, at: usize) -> u64 {
        let outcome = self.outcomes.remove(at).expect("a kept outcome");
        self.bytes -= outcome.bytes;
        outcome.sequence
    }

    /// What must be sent before the next request.
    pub(super) fn take_discard(&mut self) -> Option<Discard> {
        let through = self.last_discarded;
        (std::mem::take(&mut self.owes_discard) && through > self.acknowledged).then(|| {
            let kept = self.outcomes.iter().map(|it| it.sequence);
            let except = kept.take_while(|&it| it < through).collect();
            Discard { through, except }
        })
    }
}
