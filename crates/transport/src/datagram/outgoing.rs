//! The bytes that may have to be sent again, and the copies that each piece is still owed.

use crate::datagram::policy::Policy;
use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;
use worldkeep_schema::{Moment, write_bytes};

/// An idle stream keeps no more room than this.
const IDLE_BYTES_MAX: usize = 2 << 10;
/// A stream may keep this much however short of memory its owner is, so a thin one stays on datagrams.
const THIN_BYTES_MAX: usize = 512;
/// How often a byte may be asked for again, on average. What is not used is saved up to a limit.
const REPEATS_PER_BYTE: u64 = 4;
const REPEAT_BYTES_MAX: u64 = 128 << 10;
/// A longer piece leaves a packet next to no room for another.
const RIDING_BYTES_MAX: u16 = 1000;
/// Only a thin stream can afford copies that do not count.
const SPARE_COPY_BYTES_MAX: u64 = 256;

#[derive(Default)]
pub(crate) struct Outgoing {
    /// The end of the stream.
    kept: Vec<u8>,
    /// Where `kept` starts. All before it was acknowledged, or given to the WebSocket.
    kept_from: u64,
    acknowledged: u64,
    /// The pieces that left in datagrams and are not acknowledged, in order and without a gap.
    flights: VecDeque<Flight>,
    /// How many of the last ones may be owed a copy.
    owed: usize,
    /// How much the peer may still have sent again.
    repeat_bytes: u64,
}

struct Flight {
    start: u64,
    length: u16,
    sent_at: Moment,
    copies_sent: u8,
    copies_wanted: u8,
    ends_message: bool,
}

impl Flight {
    fn end(&self) -> u64 {
        self.start + u64::from(self.length)
    }

    fn is_owed(&self) -> bool {
        self.copies_sent < self.copies_wanted
    }

    fn copy_due(&self, policy: &Policy) -> Option<Moment> {
        (self.is_owed()).then(|| self.sent_at + self.copy_delay(policy))
    }

    fn copy_delay(&self, policy: &Policy) -> Duration {
        let delays = policy.copy_delays[usize::from(self.copies_wanted) - 1];
        let delay = delays[usize::from(self.copies_sent)];
        // No packet has room to take it along, so it need not wait for one.
        match self.length > RIDING_BYTES_MAX && !policy.always_copies {
            true => delay / 4,
            false => delay,
        }
    }

    /// A copy leaves with `bytes` of the stream. Losses come in bursts, which take all that leaves
    /// within some milliseconds, so the last copy counts only once it is apart from the original.
    fn count_copy(&mut self, now: Moment, policy: &Policy, bytes: u64) {
        let is_early = self.copies_sent + 1 == self.copies_wanted
            && bytes <= SPARE_COPY_BYTES_MAX
            && !policy.always_copies
            && now.since(self.sent_at) < self.copy_delay(policy) / 2;
        self.copies_sent += u8::from(!is_early);
    }
}

impl Outgoing {
    pub fn end(&self) -> u64 {
        self.kept_from + self.kept.len() as u64
    }

    pub fn kept(&self) -> Range<u64> {
        self.kept_from..self.end()
    }

    /// Where the next message will go, and where the first, last and next flights are. Zero for none.
    #[inline]
    pub fn addresses(&self) -> [usize; 6] {
        let of = |flight: Option<&Flight>| flight.map_or(0, |at| std::ptr::from_ref(at).addr());
        let end = match self.kept.capacity() {
            0 => [0; 3],
            _ => [0, 64, 128].map(|further| self.kept.as_ptr_range().end.addr() + further),
        };
        let last = of(self.flights.back());
        [
            end[0],
            end[1],
            end[2],
            of(self.flights.front()),
            last,
            if last == 0 {
                0
            } else {
                last + 2 * size_of::<Flight>() - 1
            },
        ]
    }

    pub fn acknowledged(&self) -> u64 {
        self.acknowledged
    }

    pub fn bytes(&self, range: &Range<u64>) -> &[u8] {
        &self.kept[(range.start - self.kept_from) as usize..(range.end - self.kept_from) as usize]
    }

    #[inline]
    pub fn held_bytes(&self) -> usize {
        self.kept.capacity() + self.flights.capacity() * size_of::<Flight>()
    }

    /// Whether so many further bytes would take more memory than a thin stream's.
    #[inline]
    pub fn would_grow(&self, bytes: usize) -> bool {
        self.kept.len() + bytes > self.kept.capacity().max(THIN_BYTES_MAX)
    }

    pub fn give_back(&mut self) {
        // An allocator keeps all of a block that shrinks by less than half.
        if self.kept.capacity() > 2 * self.kept.len().max(THIN_BYTES_MAX) {
            self.kept = self.kept.as_slice().into();
            self.flights.shrink_to_fit();
        }
    }

    /// Returns where the message and its length lie in the stream.
    #[inline]
    pub fn push(&mut self, message: &[u8]) -> Range<u64> {
        let start = self.end();
        write_bytes(&mut self.kept, message);
        let earned = REPEATS_PER_BYTE * (self.end() - start);
        self.repeat_bytes = (self.repeat_bytes + earned).min(REPEAT_BYTES_MAX);
        start..self.end()
    }

    /// Counts a repeat that the peer has caused, by reporting a gap or by moving. Without a limit,
    /// a few small packets could have a whole window sent over and over.
    pub fn may_repeat(&mut self, range: &Range<u64>) -> bool {
        let left = self.repeat_bytes.checked_sub(range.end - range.start);
        self.repeat_bytes = left.unwrap_or(0);
        left.is_some()
    }

    /// Forgets all that is kept, and passes over `count` further bytes.
    pub fn skip(&mut self, count: usize) {
        assert!(self.flights.is_empty(), "a datagram may still be lost");
        self.kept_from = self.end() + count as u64;
        self.kept = Vec::new();
    }

    pub fn acknowledge(&mut self, position: u64) {
        self.acknowledged = self.acknowledged.max(position);
        while self
            .flights
            .pop_front_if(|flight| flight.end() <= position)
            .is_some()
        {}
        self.owed = self.owed.min(self.flights.len());
        // A flight that has come in part is kept whole, so that it can be copied as it is.
        let from = self
            .flights
            .front()
            .map_or(position, |flight| flight.start.min(position));
        if let Some(count @ 1..) = from.checked_sub(self.kept_from) {
            self.kept.drain(..count as usize);
            self.kept.shrink_to(IDLE_BYTES_MAX.max(32 * count as usize));
            self.kept_from = from;
        }
    }

    /// When the oldest piece that may be lost was sent.
    pub fn oldest_flight(&self) -> Option<Moment> {
        self.flights.front().map(|flight| flight.sent_at)
    }

    pub fn newest_flight(&self) -> Option<Moment> {
        self.flights.back().map(|flight| flight.sent_at)
    }

    /// Where to cut what the datagrams under way hold, between messages, so that only a piece with a
    /// single message has more than `bytes_max`.
    pub fn cuts(&self, bytes_max: u64) -> Vec<u64> {
        let mut start = self.flights.front().map_or(0, |flight| flight.start);
        let (mut cuts, mut last_end) = (Vec::new(), start);
        for flight in self.flights.iter().filter(|flight| flight.ends_message) {
            if flight.end() - start > bytes_max && last_end > start {
                cuts.push(last_end);
                start = last_end;
            }
            last_end = flight.end();
        }
        cuts
    }

    /// Gives up on the datagrams under way, and returns what they hold.
    pub fn abandon_flights(&mut self) -> Option<Range<u64>> {
        let range = self.flights.front()?.start..self.flights.back()?.end();
        (self.flights, self.owed) = (VecDeque::new(), 0);
        Some(range)
    }

    /// Notes that `piece` leaves now. Returns it with the copies that fit into `room` before it.
    #[inline]
    pub fn launch(
        &mut self,
        now: Moment,
        piece: Range<u64>,
        (policy, copies): (&Policy, u8),
        room: u64,
    ) -> Range<u64> {
        let mut start = piece.start;
        for flight in self.flights.iter_mut().rev().take(self.owed) {
            if !flight.is_owed() || piece.end - flight.start > room {
                break;
            }
            flight.count_copy(now, policy, piece.end - flight.start);
            start = flight.start;
        }
        self.flights.push_back(Flight {
            start: piece.start,
            length: (piece.end - piece.start) as u16,
            sent_at: now,
            copies_sent: 0,
            copies_wanted: copies,
            ends_message: piece.end == self.end(),
        });
        self.owed += 1;
        self.pass_settled();
        start..piece.end
    }

    fn pass_settled(&mut self) {
        while self.owed > 0 && !self.flights[self.flights.len() - self.owed].is_owed() {
            self.owed -= 1;
        }
    }

    #[inline]
    pub fn next_copy_due(&self, policy: &Policy) -> Option<Moment> {
        let owed = self.flights.iter().rev().take(self.owed);
        owed.filter_map(|flight| flight.copy_due(policy)).min()
    }

    /// A copy that is due to leave alone, with the later ones that fit into `room` behind it.
    pub fn take_due_copy(&mut self, now: Moment, policy: &Policy, room: u64) -> Option<Range<u64>> {
        let first = self.flights.len() - self.owed;
        let is_due = |flight: &Flight| flight.copy_due(policy).is_some_and(|due| due <= now);
        let mut flights = self
            .flights
            .range_mut(first..)
            .skip_while(|flight| !is_due(flight))
            .peekable();
        let start = flights.peek()?.start;
        let mut end = start;
        for flight in flights.take_while(|flight| flight.is_owed() && flight.end() - start <= room)
        {
            flight.count_copy(now, policy, flight.end() - start);
            end = flight.end();
        }
        self.pass_settled();
        Some(start..end)
    }
}

#[test]
fn what_is_under_way_is_cut_only_between_messages() {
    let mut outgoing = Outgoing::default();
    for length in [5000, 1000, 1000, 3000, 500] {
        let message = outgoing.push(&vec![0; length - 2]);
        for piece in [
            message.start..message.end - 100,
            message.end - 100..message.end,
        ] {
            outgoing.launch(
                Moment(0),
                piece,
                (&crate::datagram::policy::TO_CLIENT, 0),
                0,
            );
        }
    }
    assert_eq!(outgoing.cuts(4096), [5000, 7000]);
}
