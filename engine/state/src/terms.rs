//! The latest terms of a world's history, by which a copy of it proves where it comes from.

use crate::World;
use crate::record::{RecordError, mismatch};
use crate::undo::RareUndoOp;
use worldkeep_protocol::HistoryMark;
use worldkeep_schema::{Codec, Offset, StreamId};
use xxhash_rust::xxh3::xxh3_64;

const TERMS_KEPT_MAX: usize = 1024;
/// A term skips up to this many stream IDs, by its random bits, so that two histories do not issue
/// the same ones.
const SKIPPED_STREAMS_LIMIT: u64 = 1 << 36;
/// Arithmetic on lower IDs cannot overflow.
const STREAM_ID_LIMIT: u64 = u64::MAX / 4;

#[derive(Clone, Debug, Default)]
pub(crate) struct Terms {
    /// Oldest first.
    starts: Vec<TermStart>,
    checksum: Option<u64>,
}

/// Where the world stood when a primary began to write, or later skipped stream IDs.
#[derive(Clone, Copy, Debug, Codec)]
pub(crate) struct TermStart {
    term: u64,
    offset: Offset,
    /// After the skip.
    last_stream: StreamId,
}

impl TermStart {
    /// `issued` is a stream that is known not to have been skipped.
    fn may_have_skipped(&self, previous: &TermStart, issued: StreamId) -> bool {
        let gap = self.last_stream.0 - previous.last_stream.max(issued).0;
        self.term != previous.term && gap >= skipped_streams(self.term)
    }
}

/// Whether every new world would come to issue this ID, unless it skipped it.
pub fn is_early_stream(stream: StreamId) -> bool {
    stream.0 < 1 << 24
}

pub(crate) fn skipped_streams(term: u64) -> u64 {
    xxh3_64(&term.to_le_bytes()) % SKIPPED_STREAMS_LIMIT
}

impl Terms {
    pub(crate) fn new(starts: Vec<TermStart>) -> Self {
        Terms {
            checksum: (!starts.is_empty()).then(|| xxh3_64(&starts.to_bytes())),
            starts,
        }
    }

    /// `None` if there are none, as in a world of format 1.
    pub(crate) fn checksum(&self) -> Option<u64> {
        self.checksum
    }

    /// How many terms ago a stream was issued, if fewer than `limit`, and as which of that term's.
    /// Both are small however large the ID is.
    #[inline]
    pub(crate) fn shorten(&self, stream: StreamId, limit: usize) -> Option<(usize, u64)> {
        let mut latest = self.starts.iter().rev().take(limit).enumerate();
        let (terms_back, start) = latest.find(|(_, start)| start.last_stream < stream)?;
        Some((terms_back, stream.0 - start.last_stream.0))
    }

    #[inline]
    pub(crate) fn lengthen(&self, terms_back: usize, distance: u64) -> Option<StreamId> {
        let start = self.starts.iter().nth_back(terms_back)?;
        start.last_stream.0.checked_add(distance).map(StreamId)
    }

    pub(crate) fn to_bytes(&self) -> Option<Vec<u8>> {
        (!self.starts.is_empty()).then(|| self.starts.to_bytes())
    }
}

impl World {
    /// Names this point of this history.
    pub fn history_mark(&self) -> HistoryMark {
        HistoryMark {
            term: self.terms.starts.last().map_or(0, |start| start.term),
            offset: self.offset(),
        }
    }

    /// Its latest terms, oldest first. One may come several times in a row.
    pub fn terms(&self) -> impl Iterator<Item = u64> {
        self.terms.starts.iter().map(|start| start.term)
    }

    /// Whether this world came by way of `mark`. `None` if that is too long ago to tell.
    pub fn has_passed(&self, mark: HistoryMark) -> Option<bool> {
        let starts = &self.terms.starts;
        let end_before = |next: usize| starts.get(next).map_or(self.offset(), |next| next.offset);
        if let Some(found) = starts.iter().rposition(|start| start.term == mark.term) {
            return Some(mark.offset <= end_before(found + 1));
        }
        let may_be_older = mark.term == 0 || starts.len() >= TERMS_KEPT_MAX;
        (!may_be_older || mark.offset > end_before(0)).then_some(false)
    }

    /// If so, whoever holds this stream can have seen no other history through it.
    pub fn is_from_latest_term(&self, stream: StreamId) -> bool {
        (self.terms.starts.last()).is_none_or(|start| self.has_issued_since(start.term, stream))
    }

    /// The latest offset to which a restore or a rollback may have taken this stream back.
    ///
    /// A term that may follow one skips stream IDs, and one that began with a hand-over does not.
    pub fn last_break_of(&self, stream: StreamId) -> Option<Offset> {
        let starts = &self.terms.starts;
        let pairs = starts.windows(2).rev();
        let mut since = pairs.take_while(|pair| pair[1].last_stream >= stream);
        let may_have_skipped = |pair: &&[TermStart]| pair[1].may_have_skipped(&pair[0], stream);
        let older_than_all = || starts.first().filter(|first| first.last_stream >= stream);
        let start = since.find(may_have_skipped).map(|pair| &pair[1]);
        start.or_else(older_than_all).map(|start| start.offset)
    }

    /// The earliest offset to which a restore or a rollback may have taken this world back.
    pub fn first_break(&self) -> Option<Offset> {
        let starts = &self.terms.starts;
        if starts.first().is_none_or(|first| first.offset > Offset(0)) {
            return Some(Offset(0));
        }
        (starts.windows(2))
            .find(|pair| pair[1].may_have_skipped(&pair[0], pair[0].last_stream))
            .map(|pair| pair[1].offset)
    }

    /// Whether the stream is known to be from `term` or a later one. The terms' numbers cannot
    /// tell, since a restored world counts afresh.
    fn has_issued_since(&self, term: u64, stream: StreamId) -> bool {
        (self.terms.starts.iter()).any(|start| start.term == term && stream > start.last_stream)
    }

    pub(crate) fn begin_term(
        &mut self,
        term: u64,
        skipped: u64,
    ) -> Result<RareUndoOp, RecordError> {
        let last_stream = (self.position.last_stream.0.checked_add(skipped))
            .filter(|last| *last < STREAM_ID_LIMIT)
            .ok_or_else(|| mismatch("the stream IDs are used up"))?;
        let mut starts = self.terms.starts.clone();
        starts.drain(..starts.len().saturating_sub(TERMS_KEPT_MAX - 1));
        starts.push(TermStart {
            term,
            offset: self.offset(),
            last_stream: StreamId(last_stream),
        });
        self.position.last_stream = StreamId(last_stream);
        let before = std::mem::replace(&mut self.terms, Terms::new(starts));
        Ok(RareUndoOp::TermBegun(Box::new(before)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Cause, ImageLoader, Undo};
    use worldkeep_schema::RequestId;

    /// Each term makes this many commits.
    fn world_of(terms: impl IntoIterator<Item = (u64, u64)>) -> World {
        let (mut world, mut undo) = (World::new(), Undo::default());
        for (term, commits) in terms {
            world.record(&Cause::Term(term), &mut undo, &mut Vec::new());
            world.position.offset.0 += commits;
        }
        ImageLoader::load(world.image()).unwrap()
    }

    fn mark(term: u64, offset: u64) -> HistoryMark {
        let offset = Offset(offset);
        HistoryMark { term, offset }
    }

    #[test]
    fn a_world_has_passed_only_the_marks_of_its_own_history() {
        let world = world_of([(10, 5), (20, 5)]);
        assert_eq!(world.history_mark(), mark(20, 10));
        for passed in [mark(10, 0), mark(10, 5), mark(20, 3), mark(20, 10)] {
            assert_eq!(world.has_passed(passed), Some(true));
        }
        for erased in [mark(10, 6), mark(21, 6), mark(9, 0), mark(20, 11)] {
            assert_eq!(world.has_passed(erased), Some(false));
        }
    }

    #[test]
    fn a_term_that_is_no_longer_kept_proves_nothing_either_way() {
        let world = world_of((1..=TERMS_KEPT_MAX as u64 + 1).map(|term| (term, 1)));
        assert_eq!(world.has_passed(mark(1, 1)), None);
        assert_eq!(world.has_passed(mark(1, 2)), Some(false));
        assert_eq!(world.has_passed(mark(2, 2)), Some(true));
    }

    #[test]
    fn two_histories_issue_streams_far_apart() {
        let [one, other] = [20, 21].map(|term| world_of([(10, 1), (term, 1)]).next_stream());
        assert!(one.0.abs_diff(other.0) > 1 << 24);
    }

    #[test]
    fn a_later_skip_leaves_a_terms_marks_and_streams_as_they_were() {
        let stream = world_of([(10, 1), (20, 0)]).next_stream();
        let world = world_of([(10, 1), (20, 2), (20, 2)]);
        assert!(world.next_stream() > stream && world.is_from_latest_term(stream));
        let marks = [1, 5, 6].map(|offset| world.has_passed(mark(20, offset)));
        assert_eq!(marks, [Some(true), Some(true), Some(false)]);
    }

    #[test]
    fn only_a_term_that_skipped_is_a_break_and_only_for_older_streams() {
        let mut world = world_of([(10, 0)]);
        let mut begin = |cause| {
            world.position.last_stream = world.next_stream();
            world.position.offset.0 += 1;
            let stream = world.position.last_stream;
            world.record(&cause, &mut Undo::default(), &mut Vec::new());
            stream
        };
        let causes = [
            Cause::Term(20),
            Cause::UnbrokenTerm(30),
            Cause::Term(40),
            Cause::Term(40),
            Cause::UnbrokenTerm(50),
        ];
        let breaks = (causes.map(&mut begin)).map(|stream| world.last_break_of(stream));
        let latest = Some(Offset(3));
        assert_eq!(breaks, [latest, latest, latest, None, None]);
        assert_eq!(world.last_break_of(world.next_stream()), None);
        let from_before_terms = world_of([(10, 1)]).last_break_of(StreamId(1));
        assert_eq!(from_before_terms, Some(Offset(0)));
    }

    #[test]
    fn a_request_is_as_short_after_skips_as_without() {
        let request = |stream| Cause::Request {
            request: RequestId {
                stream,
                sequence: 1,
            },
            acknowledged: 0,
            call: None,
            outcome: &[],
        };
        let (mut world, mut streams) = (World::new(), Vec::new());
        for term in 1..=70 {
            world.record(&Cause::Term(term), &mut Undo::default(), &mut Vec::new());
            world.position.last_stream = world.next_stream();
            streams.push(world.position.last_stream);
        }
        for (terms_back, stream) in streams.into_iter().rev().enumerate() {
            let mut record = Vec::new();
            request(stream).write(&world.terms, false, &mut record);
            assert_eq!(world.next_cause(&record), Ok(request(stream)));
            assert_eq!(record.len() == 5, terms_back < 64);
        }
    }

    #[test]
    fn a_term_that_did_not_commit_is_undone() {
        let (mut world, mut undo) = (world_of([(10, 1)]), Undo::default());
        let before = world.checksum();
        world.record(&Cause::Term(20), &mut undo, &mut Vec::new());
        world.undo(&mut undo);
        assert_eq!(
            (world.checksum(), world.history_mark()),
            (before, mark(10, 1))
        );
    }
}
