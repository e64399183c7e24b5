//! A stream of requests, its session, and the outcomes that its owner has not acknowledged.

use crate::Attachment;
use crate::kept::read_kept;
use worldkeep_protocol::Origin;
use worldkeep_schema::{
    Codec, DecodeError, Identity, Outcome, Reader, StreamId, Timestamp, write_bytes,
};
use worldkeep_store::{CacheLine, Captured};
use xxhash_rust::xxh3::xxh3_64;

/// The buffer of a stream's outcomes has at most this much room, and [`KEPT_ROOM_FACTOR`] times
/// what it keeps. The world's size counts on that.
pub(crate) const IDLE_BYTES: usize = 192;
pub(crate) const KEPT_ROOM_FACTOR: usize = 2;
/// The most that an outcome's length takes.
const LENGTH_BYTES_MAX: usize = 4;

#[derive(Clone, Copy, Debug, Codec, Eq, PartialEq)]
pub struct Session {
    pub stream: StreamId,
    pub owner: Identity,
    pub admin: bool,
    /// Whether the owner is online until this session has ended.
    pub presence: bool,
    /// Starts at 1 and grows with each attachment.
    pub epoch: u64,
    /// The latest one.
    pub attachment: Attachment,
    pub status: Status,
}

#[derive(Clone, Copy, Debug, Codec, Eq, PartialEq)]
pub enum Status {
    Attached,
    /// The connection dropped at this time, and the owner may yet come back.
    Lingering(Timestamp),
    Ended(Timestamp),
}

impl Session {
    pub fn keeps_online(&self) -> bool {
        self.presence && !matches!(self.status, Status::Ended(_))
    }
}

#[derive(Clone, Debug)]
#[repr(align(64))]
pub struct Stream {
    pub(crate) session: Session,
    next_sequence: u64,
    acknowledged: u64,
    /// From `start` on, the encoded outcomes after `acknowledged`, each preceded by its length.
    kept: Vec<u8>,
    start: usize,
    /// The sum of the kept outcomes' hashes.
    kept_sum: u64,
}

const _: () = assert!(
    size_of::<Option<Stream>>() <= 128,
    "two lines are prefetched"
);

impl Stream {
    /// Marks the cancellation that ends a stream. No other request has it: the upper half of an SDK's
    /// mark is 0, and that of a call over HTTP has its top bit set.
    pub const END_MARK: u64 = 1 << 32;

    pub(crate) fn new(session: Session) -> Self {
        Stream {
            session,
            next_sequence: 1,
            acknowledged: 0,
            kept: Vec::new(),
            start: 0,
            kept_sum: 0,
        }
    }

    #[inline]
    pub fn session(&self) -> &Session {
        &self.session
    }

    #[inline]
    pub fn owner(&self) -> Identity {
        self.session.owner
    }

    #[inline]
    pub fn epoch(&self) -> u64 {
        self.session.epoch
    }

    #[inline]
    pub fn next_sequence(&self) -> u64 {
        self.next_sequence
    }

    /// The outcomes up to this sequence number are gone.
    #[inline]
    pub fn acknowledged(&self) -> u64 {
        self.acknowledged
    }

    #[inline]
    pub fn kept_bytes(&self) -> usize {
        self.kept.len() - self.start
    }

    /// The bytes that it would keep if its owner acknowledged this far.
    #[inline]
    pub fn kept_bytes_after(&self, acknowledged: u64) -> usize {
        if acknowledged + 1 >= self.next_sequence {
            return 0;
        }
        let mut reader = Reader::new(&self.kept[self.start..]);
        for _ in self.acknowledged..acknowledged {
            reader.bytes().expect("a kept outcome");
        }
        reader.rest().len()
    }

    /// How far its owner must acknowledge for it to keep at most this many bytes.
    pub(crate) fn acknowledged_to_keep(&self, bytes_max: usize) -> u64 {
        let (mut reader, mut through) = (Reader::new(&self.kept[self.start..]), self.acknowledged);
        while reader.rest().len() > bytes_max {
            reader.bytes().expect("a kept outcome");
            through += 1;
        }
        through
    }

    /// The kept outcomes with their sequence numbers, in order.
    pub fn outcomes(&self) -> impl Iterator<Item = (u64, Outcome)> {
        self.encoded_outcomes()
            .map(|(sequence, bytes)| (sequence, decode_kept(bytes).0))
    }

    /// The marks of the kept outcomes after this sequence number, in order.
    pub fn marks_after(&self, sequence: u64) -> Vec<u64> {
        let later = self.encoded_outcomes().filter(|(each, _)| *each > sequence);
        later.map(|(_, bytes)| decode_kept(bytes).1.mark).collect()
    }

    /// If so it gets no further session, so nothing can run on it or acknowledge the mark.
    pub fn has_ended(&self) -> bool {
        (self.encoded_outcomes().last())
            .is_some_and(|(_, bytes)| decode_kept(bytes).1.mark == Self::END_MARK)
    }

    pub fn outcome(&self, sequence: u64) -> Option<Outcome> {
        Some(self.outcome_with_origin(sequence)?.0)
    }

    pub fn outcome_with_origin(&self, sequence: u64) -> Option<(Outcome, Origin)> {
        let found = self.encoded_outcomes().find(|(each, _)| *each == sequence);
        found.map(|(_, bytes)| decode_kept(bytes))
    }

    #[inline]
    pub(crate) fn outcomes_line(&self) -> CacheLine {
        CacheLine::of(&self.kept[self.start..])
    }

    fn encoded_outcomes(&self) -> impl Iterator<Item = (u64, &[u8])> {
        split_outcomes(&self.kept[self.start..], self.acknowledged)
    }

    /// Covers what requests change. The session is hashed apart, since it changes far less often.
    #[inline]
    pub(crate) fn requests_checksum(&self) -> u64 {
        let position = self.acknowledged.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        self.kept_sum
            .wrapping_add(position)
            .wrapping_mul(2 * self.session.stream.0 + 1)
    }

    #[inline]
    pub(crate) fn push_outcome(&mut self, outcome: &[u8]) {
        let added = LENGTH_BYTES_MAX + outcome.len();
        if self.kept.len() + added > self.kept.capacity() {
            self.refit(added);
        }
        write_bytes(&mut self.kept, outcome);
        self.kept_sum = self
            .kept_sum
            .wrapping_add(outcome_hash(self.next_sequence, outcome));
        self.next_sequence += 1;
    }

    pub(crate) fn pop_outcome(&mut self) {
        let (sequence, outcome) = self.encoded_outcomes().last().expect("an outcome to undo");
        let mut framed = Vec::new();
        write_bytes(&mut framed, outcome);
        self.kept_sum = self.kept_sum.wrapping_sub(outcome_hash(sequence, outcome));
        self.kept.truncate(self.kept.len() - framed.len());
        self.next_sequence = sequence;
        self.give_back_room();
    }

    #[inline]
    fn give_back_room(&mut self) {
        if self.kept.capacity() > IDLE_BYTES + KEPT_ROOM_FACTOR * self.kept_bytes() {
            self.refit(0);
        }
    }

    /// Leaves room for half as much again, so that it is seldom needed.
    #[cold]
    fn refit(&mut self, added: usize) {
        self.kept.drain(..std::mem::take(&mut self.start));
        let room = IDLE_BYTES.max((self.kept.len() + added) * 3 / 2);
        self.kept.shrink_to(room);
        self.kept.reserve_exact(room - self.kept.len());
    }

    /// Drops the outcomes up to `sequence`, first showing them to `keep` for undo.
    #[inline(always)]
    pub(crate) fn acknowledge(&mut self, sequence: u64, keep: impl FnOnce(&[u8])) {
        let mut left = 0;
        // Mostly it drops all, and then need not read any.
        if sequence + 1 == self.next_sequence {
            (self.acknowledged, self.kept_sum) = (sequence, 0);
        } else {
            left = self.pass_outcomes(sequence);
        }
        let end = self.kept.len() - left;
        keep(&self.kept[self.start..end]);
        self.start = end;
        if left <= end {
            if left > 0 {
                self.kept.copy_within(end.., 0);
            }
            self.kept.truncate(left);
            self.start = 0;
        }
        self.give_back_room();
    }

    /// Returns the bytes of those after `sequence`.
    fn pass_outcomes(&mut self, sequence: u64) -> usize {
        let mut reader = Reader::new(&self.kept[self.start..]);
        while self.acknowledged < sequence {
            self.acknowledged += 1;
            let hash = outcome_hash(self.acknowledged, reader.bytes().expect("a kept outcome"));
            self.kept_sum = self.kept_sum.wrapping_sub(hash);
        }
        reader.rest().len()
    }

    pub(crate) fn unacknowledge(&mut self, dropped: &[u8]) {
        self.acknowledged -= split_outcomes(dropped, 0).count() as u64;
        for (sequence, outcome) in split_outcomes(dropped, self.acknowledged) {
            self.kept_sum = self.kept_sum.wrapping_add(outcome_hash(sequence, outcome));
        }
        self.kept.splice(..self.start, dropped.iter().copied());
        self.start = 0;
        self.give_back_room();
    }

    pub(crate) fn read_captured(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let mut stream = Stream::new(Session::decode(reader)?);
        stream.acknowledged = reader.varint()?;
        if stream.acknowledged.max(stream.session.stream.0) > u64::MAX / 4 {
            return Err(DecodeError::BadInteger);
        }
        stream.next_sequence = stream.acknowledged + 1;
        let mut kept = Reader::new(reader.bytes()?);
        while !kept.is_empty() {
            let outcome = kept.bytes()?;
            read_kept(outcome)?;
            stream.push_outcome(outcome);
        }
        Ok(stream)
    }
}

impl Captured for Stream {
    fn write_captured(&self, out: &mut Vec<u8>) {
        (self.session, self.acknowledged).encode(out);
        write_bytes(out, &self.kept[self.start..]);
    }
}

fn split_outcomes(bytes: &[u8], before_first: u64) -> impl Iterator<Item = (u64, &[u8])> {
    let mut reader = Reader::new(bytes);
    (before_first + 1..).map_while(move |sequence| Some((sequence, reader.bytes().ok()?)))
}

fn decode_kept(bytes: &[u8]) -> (Outcome, Origin) {
    read_kept(bytes).expect("kept outcomes were checked")
}

#[inline]
fn outcome_hash(sequence: u64, outcome: &[u8]) -> u64 {
    xxh3_64(outcome).wrapping_mul(2 * sequence + 1)
}
