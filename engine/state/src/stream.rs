//! A stream of requests, its session, and the outcomes that its owner has not acknowledged.

mod kept_bytes;

use crate::kept_outcome::read_kept;
use crate::{Attachment, PlaceHints};
use kept_bytes::KeptBytes;
pub(crate) use kept_bytes::{IDLE_BYTES, KEPT_ROOM_FACTOR};
use worldkeep_protocol::{Discard, Gap, Origin};
use worldkeep_schema::{
    Codec, DecodeError, Identity, Outcome, Reader, StreamId, Timestamp, write_bytes,
};
use worldkeep_store::{CacheLine, Captured};
use xxhash_rust::xxh3::xxh3_64;

/// Stands where an outcome has its length, which is never 0.
const GAP: u8 = 0;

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
    pub status: SessionStatus,
}

#[derive(Clone, Copy, Debug, Codec, Eq, PartialEq)]
pub enum SessionStatus {
    Attached,
    /// The connection dropped at this time, and the owner may yet come back.
    Lingering(Timestamp),
    Ended(Timestamp),
}

impl Session {
    pub fn keeps_online(&self) -> bool {
        self.presence && !matches!(self.status, SessionStatus::Ended(_))
    }
}

#[derive(Clone, Debug)]
#[repr(align(64))]
pub struct Stream {
    pub(crate) session: Session,
    next_sequence: u64,
    acknowledged: u64,
    /// The encoded outcomes after `acknowledged`, each preceded by its length.
    /// A gap is the length 0 and a count. It always follows an outcome.
    kept: KeptBytes,
    /// The sum of the kept outcomes' hashes, and of the gaps' counts.
    kept_sum: u64,
    /// Where its latest calls found their rows, in a writer's world. It is no part of the replicated state.
    pub(crate) places: PlaceHints,
}

const _: () = assert!(
    size_of::<Option<Stream>>() <= 192,
    "three lines are prefetched"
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
            kept: KeptBytes::new(&[]),
            places: PlaceHints::default(),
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
        self.kept.len()
    }

    /// The bytes that it would keep if its owner acknowledged this far.
    #[inline(always)]
    pub fn kept_bytes_after(&self, acknowledged: u64) -> usize {
        if acknowledged + 1 >= self.next_sequence {
            return 0;
        }
        let mut entries = self.entries();
        while entries.passed < acknowledged {
            entries.next().expect("a kept outcome");
        }
        entries.bytes_left()
    }

    /// How far its owner must acknowledge for it to keep at most this many bytes.
    pub(crate) fn acknowledged_to_keep_bytes(&self, bytes_max: usize) -> u64 {
        let (mut entries, mut through) = (self.entries(), self.acknowledged);
        while entries.bytes_left() > bytes_max {
            (through, _) = entries.next().expect("a kept outcome");
        }
        through
    }

    /// The same for a number of outcomes.
    #[inline]
    pub fn acknowledged_to_keep_count(&self, count_max: u64) -> u64 {
        match self.next_sequence - 1 - self.acknowledged <= count_max {
            true => self.acknowledged,
            false => self.last_beyond(count_max).unwrap_or(self.acknowledged),
        }
    }

    /// The newest outcome that is not among the last `count`.
    #[cold]
    fn last_beyond(&self, count: u64) -> Option<u64> {
        let position = self.entries().count().checked_sub(count as usize + 1)?;
        Some(self.entries().nth(position)?.0)
    }

    /// In order.
    pub fn gaps(&self) -> impl Iterator<Item = Gap> {
        let mut entries = self.entries();
        let after_each = std::iter::from_fn(move || {
            let first = entries.next()?.0 + 1;
            Some(Gap {
                first,
                last: entries.passed,
            })
        });
        after_each.filter(|gap| gap.first <= gap.last)
    }

    /// The kept outcomes with their sequence numbers, in order.
    pub fn outcomes(&self) -> impl Iterator<Item = (u64, Outcome)> {
        self.entries()
            .map(|(sequence, bytes)| (sequence, decode_kept(bytes).0))
    }

    pub fn outcomes_with_origins(&self) -> impl Iterator<Item = (u64, (Outcome, Origin))> {
        (self.entries()).map(|(sequence, bytes)| (sequence, decode_kept(bytes)))
    }

    /// The marks of the kept outcomes after this sequence number, in order.
    pub fn marks_after(&self, sequence: u64) -> Vec<u64> {
        let later = self.entries().filter(|(each, _)| *each > sequence);
        later.map(|(_, bytes)| decode_kept(bytes).1.mark).collect()
    }

    /// If so it gets no further session, so nothing can run on it or acknowledge the mark.
    pub fn has_ended(&self) -> bool {
        (self.entries().last())
            .is_some_and(|(_, bytes)| decode_kept(bytes).1.mark == Self::END_MARK)
    }

    pub fn outcome(&self, sequence: u64) -> Option<Outcome> {
        Some(self.outcome_with_origin(sequence)?.0)
    }

    pub fn outcome_with_origin(&self, sequence: u64) -> Option<(Outcome, Origin)> {
        let found = self.entries().find(|(each, _)| *each == sequence);
        found.map(|(_, bytes)| decode_kept(bytes))
    }

    #[inline]
    pub fn places(&self) -> &PlaceHints {
        &self.places
    }

    /// That of its outcomes, if they lie elsewhere.
    #[inline]
    pub(crate) fn outcomes_line(&self) -> Option<CacheLine> {
        self.kept.line_of_buffer()
    }

    #[inline]
    fn entries(&self) -> Entries<'_> {
        Entries::new(self.kept.bytes(), self.acknowledged)
    }

    /// Covers what requests change. The session is hashed apart, since it changes far less often.
    #[inline]
    pub(crate) fn requests_checksum(&self) -> u64 {
        let position = self.acknowledged.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        self.kept_sum
            .wrapping_add(position)
            .wrapping_mul(2 * self.session.stream.0 + 1)
    }

    #[inline(always)]
    pub(crate) fn push_outcome(&mut self, outcome: &[u8]) {
        self.kept.push(outcome);
        self.kept_sum = self
            .kept_sum
            .wrapping_add(outcome_hash(self.next_sequence, outcome));
        self.next_sequence += 1;
    }

    pub(crate) fn pop_outcome(&mut self) {
        let (sequence, outcome) = self.entries().last().expect("an outcome to undo");
        let mut framed = Vec::new();
        write_bytes(&mut framed, outcome);
        self.kept_sum = self.kept_sum.wrapping_sub(outcome_hash(sequence, outcome));
        self.kept.drop_last(framed.len());
        self.next_sequence = sequence;
    }

    /// Drops the outcomes up to `sequence` and any gap after them, first showing them to `keep` for undo.
    #[inline(always)]
    pub(crate) fn acknowledge(&mut self, sequence: u64, keep: impl FnOnce(&[u8])) {
        let mut left = 0;
        // Mostly it drops all, and then need not read any.
        if sequence + 1 == self.next_sequence {
            (self.acknowledged, self.kept_sum) = (sequence, 0);
        } else {
            left = self.pass_outcomes(sequence);
        }
        keep(&self.kept.bytes()[..self.kept.len() - left]);
        self.kept.keep_last(left);
    }

    /// Returns the bytes of those after `sequence`.
    fn pass_outcomes(&mut self, sequence: u64) -> usize {
        let mut entries = Entries::new(self.kept.bytes(), self.acknowledged);
        while entries.passed < sequence {
            let (sequence, outcome) = entries.next().expect("a kept outcome");
            self.kept_sum = self.kept_sum.wrapping_sub(outcome_hash(sequence, outcome));
        }
        self.acknowledged = entries.passed;
        self.kept_sum = self.kept_sum.wrapping_sub(entries.in_gaps);
        entries.bytes_left()
    }

    pub(crate) fn unacknowledge(&mut self, dropped: &[u8]) {
        let mut entries = Entries::new(dropped, 0);
        entries.by_ref().for_each(drop);
        self.acknowledged -= entries.passed;
        self.kept_sum = self.kept_sum.wrapping_add(entries.in_gaps);
        for (sequence, outcome) in Entries::new(dropped, self.acknowledged) {
            self.kept_sum = self.kept_sum.wrapping_add(outcome_hash(sequence, outcome));
        }
        self.kept = KeptBytes::new(&[dropped, self.kept.bytes()].concat());
    }

    pub fn would_discard_any(&self, discard: &Discard) -> bool {
        self.entries().any(|(sequence, _)| discard.covers(sequence))
    }

    /// Returns what [`Stream::undiscard`] takes.
    pub(crate) fn discard(&mut self, discard: &Discard) -> Vec<u8> {
        let (kept, mut dropped) = (self.kept.bytes().to_vec(), Vec::new());
        let mut left = self.remove_gaps(&kept);
        for (sequence, outcome) in left.extract_if(.., |it| discard.covers(it.0)) {
            self.kept_sum = self.kept_sum.wrapping_sub(outcome_hash(sequence, outcome));
            sequence.encode(&mut dropped);
            write_bytes(&mut dropped, outcome);
        }
        self.write_entries(&left);
        dropped
    }

    pub(crate) fn undiscard(&mut self, dropped: &[u8]) {
        let (kept, mut dropped) = (self.kept.bytes().to_vec(), Reader::new(dropped));
        let mut all = self.remove_gaps(&kept);
        while let (Ok(sequence), Ok(outcome)) = (dropped.varint(), dropped.bytes()) {
            self.kept_sum = self.kept_sum.wrapping_add(outcome_hash(sequence, outcome));
            all.push((sequence, outcome));
        }
        all.sort_by_key(|&(sequence, _)| sequence);
        self.write_entries(&all);
    }

    /// Returns the outcomes of a copy of its bytes, for [`Stream::write_entries`].
    fn remove_gaps<'a>(&mut self, kept: &'a [u8]) -> Vec<(u64, &'a [u8])> {
        let mut entries = Entries::new(kept, self.acknowledged);
        let outcomes = entries.by_ref().collect();
        self.kept_sum = self.kept_sum.wrapping_sub(entries.in_gaps);
        outcomes
    }

    /// Keeps just these outcomes, with gaps for the numbers that they lack.
    fn write_entries(&mut self, outcomes: &[(u64, &[u8])]) {
        let mut starts = outcomes.iter().map(|it| it.0).chain([self.next_sequence]);
        self.acknowledged = starts.next().expect("it has the last") - 1;
        let mut kept = Vec::new();
        for (&(sequence, outcome), next) in outcomes.iter().zip(starts) {
            write_bytes(&mut kept, outcome);
            if next > sequence + 1 {
                (GAP, next - sequence - 1).encode(&mut kept);
                self.kept_sum = self.kept_sum.wrapping_add(next - sequence - 1);
            }
        }
        self.kept = KeptBytes::new(&kept);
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
            let gap = read_gap(&mut kept)?;
            if gap.max(stream.next_sequence) > u64::MAX / 4 {
                return Err(DecodeError::BadInteger);
            }
            if gap > 0 {
                let gap_bytes = (GAP, gap).to_bytes();
                stream.kept.buffer(gap_bytes.len()).extend(gap_bytes);
                stream.next_sequence += gap;
                stream.kept_sum = stream.kept_sum.wrapping_add(gap);
            }
        }
        Ok(stream)
    }
}

impl Captured for Stream {
    fn write_captured(&self, out: &mut Vec<u8>) {
        (self.session, self.acknowledged).encode(out);
        write_bytes(out, self.kept.bytes());
    }
}

/// Reads encoded outcomes, with their sequence numbers.
struct Entries<'a> {
    reader: Reader<'a>,
    /// The number before the next outcome's.
    passed: u64,
    /// How many of the numbers that it has passed were in gaps.
    in_gaps: u64,
}

impl<'a> Entries<'a> {
    #[inline]
    fn new(bytes: &'a [u8], passed: u64) -> Self {
        let reader = Reader::new(bytes);
        Entries {
            reader,
            passed,
            in_gaps: 0,
        }
    }

    #[inline]
    fn bytes_left(&self) -> usize {
        self.reader.rest().len()
    }
}

impl<'a> Iterator for Entries<'a> {
    type Item = (u64, &'a [u8]);

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        let (sequence, outcome) = (self.passed + 1, self.reader.bytes().ok()?);
        let gap = read_gap(&mut self.reader).ok()?;
        (self.passed, self.in_gaps) = (sequence + gap, self.in_gaps + gap);
        Some((sequence, outcome))
    }
}

/// 0 unless a gap comes next.
#[inline]
fn read_gap(reader: &mut Reader<'_>) -> Result<u64, DecodeError> {
    match reader.rest().first() {
        Some(&GAP) => reader.byte().and_then(|_| reader.varint()),
        _ => Ok(0),
    }
}

fn decode_kept(bytes: &[u8]) -> (Outcome, Origin) {
    read_kept(bytes).expect("kept outcomes were checked")
}

#[inline]
fn outcome_hash(sequence: u64, outcome: &[u8]) -> u64 {
    xxh3_64(outcome).wrapping_mul(2 * sequence + 1)
}
