//! The writer's world, and the records by which it is ahead of the durable log.

use crate::stream_marks::{Mark, StreamMarks};
use bytes::Bytes;
use std::collections::VecDeque;
use std::time::Duration;
use worldkeep_logic::migration::Records;
use worldkeep_schema::{CallId, Identity, Moment, StreamId, Timestamp};
use worldkeep_state::{
    Cause, RecordError, SessionDetails, Transaction, TransactionError, Undo, World,
};

/// A batch is closed once it has this size, so it is seldom more than one record larger.
const BATCH_BYTES: usize = 128 << 10;
/// The room that a larger transaction took is given back, since the world may grow into it.
const KEPT_BYTES_MAX: usize = 1 << 20;
/// A slowdown is noted for this far ahead, and again when that has passed.
const SLOWDOWN_NOTED_FOR: Duration = Duration::from_secs(1);
const SPARE_UNDOS_MAX: usize = 32;
const SPARE_UNDO_BYTES_MAX: usize = 256 << 10;

#[derive(Default)]
pub(crate) struct Ledger {
    pub(crate) world: World,
    /// The time that new records get.
    pub(crate) time: Timestamp,
    pub(crate) now: Moment,
    /// Closed batches that the driver has not taken yet.
    pub(crate) proposals: VecDeque<Bytes>,
    /// Set while records are written that must commit together with those before them.
    pub(crate) keeps_batch_open: bool,
    /// Set while the world has a migration's changes, whose record is yet to come.
    pub(crate) has_unrecorded_changes: bool,
    /// What the world's checksum was at the end of the durable log, if it was ever just there.
    pub(crate) durable_checksum: Option<u64>,
    pub(crate) stream_marks: StreamMarks,
    batch: Vec<u8>,
    undo: Undo,
    ahead: VecDeque<Proposed>,
    ahead_bytes: usize,
    /// The size of all batches that were ever closed.
    closed_bytes: u64,
    spare_undos: Vec<Undo>,
}

struct Proposed {
    batch: Bytes,
    undo: Undo,
    at: Moment,
    checksum: Option<u64>,
}

impl Proposed {
    fn size_bytes(&self) -> usize {
        self.batch.len() + self.undo.size_bytes()
    }
}

impl Ledger {
    #[cold]
    pub(crate) fn begins_slowdown(&self) -> bool {
        self.world.slow_until() + SLOWDOWN_NOTED_FOR < self.time
    }

    #[cold]
    pub(crate) fn note_slowdown(&mut self) {
        if self.world.slow_until() <= self.time {
            let until = self.time + SLOWDOWN_NOTED_FOR;
            let (transaction, batch) = self.begin();
            transaction.set_slow_until(until, batch);
        }
    }

    /// A transaction, and the batch that its record belongs in.
    #[inline]
    pub(crate) fn begin(&mut self) -> (Transaction<'_>, &mut Vec<u8>) {
        self.before_record();
        (self.world.begin(&mut self.undo), &mut self.batch)
    }

    #[inline(always)]
    pub(crate) fn close_if_full(&mut self) {
        if self.batch.len() >= BATCH_BYTES && !self.keeps_batch_open && !self.world.has_endings() {
            self.close();
        }
    }

    #[inline(always)]
    fn before_record(&mut self) {
        self.close_if_full();
        if self.world.time() != self.time {
            self.record_time();
        }
    }

    #[inline(never)]
    fn record_time(&mut self) {
        (self.world).record(&Cause::Time(self.time), &mut self.undo, &mut self.batch);
    }

    #[inline]
    pub(crate) fn record(&mut self, cause: &Cause<'_>) {
        self.before_record();
        self.world.record(cause, &mut self.undo, &mut self.batch);
    }

    /// Records a change to one call's timers, which takes no offset.
    pub(crate) fn record_timers<T>(
        &mut self,
        call: CallId,
        change: impl FnOnce(&mut Transaction<'_>) -> Result<T, TransactionError>,
    ) -> T {
        let (mut transaction, batch) = self.begin();
        let result = change(&mut transaction).expect("one timer fits in a transaction");
        transaction.record(&Cause::Timer(call), batch);
        result
    }

    /// Records a change to a session's details, if it is one.
    pub(crate) fn change_details(
        &mut self,
        stream: StreamId,
        change: impl FnOnce(&mut SessionDetails),
    ) {
        let before = self.world.session_details(stream);
        let mut details = before.clone();
        change(&mut details);
        (self.stream_marks).note(&self.world, stream, [&before, &details]);
        if details != before {
            let (transaction, batch) = self.begin();
            transaction.record_session_details(stream, &details, batch);
        }
    }

    /// Oldest first.
    pub(crate) fn streams_marked(&mut self, player: Identity, mark: Mark) -> Vec<StreamId> {
        self.stream_marks.find(&self.world, player, mark)
    }

    /// Commits changes that were made under an undo of their own, in a batch of their own.
    pub(crate) fn commit_apart(&mut self, cause: &Cause<'_>, mut undo: Undo) {
        self.close();
        self.has_unrecorded_changes = false;
        // Records since `undo` was begun belong to earlier batches, and keep their effect.
        undo.forget_start();
        self.undo = undo;
        let (transaction, batch) = self.begin();
        transaction.commit(cause, batch);
        self.close();
    }

    pub(crate) fn close(&mut self) {
        self.undo.shrink_to(KEPT_BYTES_MAX);
        if self.batch.is_empty() {
            return;
        }
        let batch = Bytes::copy_from_slice(&self.batch);
        self.batch.clear();
        self.batch.shrink_to(KEPT_BYTES_MAX);
        self.closed_bytes += batch.len() as u64;
        self.proposals.push_back(batch.clone());
        let undo = std::mem::replace(&mut self.undo, self.spare_undos.pop().unwrap_or_default());
        let proposed = Proposed {
            batch,
            undo,
            at: self.now,
            checksum: (!self.has_unrecorded_changes).then(|| self.world.checksum()),
        };
        self.ahead_bytes += proposed.size_bytes();
        self.ahead.push_back(proposed);
    }

    #[inline]
    pub(crate) fn written_bytes(&self) -> u64 {
        self.closed_bytes + self.batch.len() as u64
    }

    /// How many of the [written bytes](Ledger::written_bytes) no longer wait for the log.
    pub(crate) fn durable_bytes(&self) -> u64 {
        self.closed_bytes - (self.ahead.iter().map(|it| it.batch.len() as u64)).sum::<u64>()
    }

    pub(crate) fn ahead_bytes(&self) -> usize {
        self.ahead_bytes
    }

    /// When the oldest batch that is not durable was closed.
    pub(crate) fn ahead_since(&self) -> Option<Moment> {
        self.ahead.front().map(|proposed| proposed.at)
    }

    /// Drops the undo of the oldest proposals, which `records` must be.
    pub(crate) fn confirm(&mut self, mut records: &[u8]) -> Result<(), RecordError> {
        while !records.is_empty() {
            let oldest = self
                .ahead
                .pop_front_if(|oldest| records.starts_with(&oldest.batch));
            let problem = "a batch of this primary's term is not the one that it proposed";
            let mut oldest = oldest.ok_or_else(|| RecordError::Mismatch(problem.into()))?;
            records = &records[oldest.batch.len()..];
            self.ahead_bytes -= oldest.size_bytes();
            self.durable_checksum = oldest.checksum;
            if self.spare_undos.len() < SPARE_UNDOS_MAX
                && oldest.size_bytes() <= SPARE_UNDO_BYTES_MAX
            {
                oldest.undo.clear();
                self.spare_undos.push(oldest.undo);
            }
        }
        Ok(())
    }

    /// Takes the world back to the end of the durable log.
    pub(crate) fn undo_all(&mut self) {
        self.close();
        // A transaction that wrote no record has left its start, which a later term must not go back to.
        self.undo.forget_start();
        for mut proposed in self.ahead.drain(..).rev() {
            self.world.undo(&mut proposed.undo);
        }
        (self.ahead_bytes, self.has_unrecorded_changes) = (0, false);
        self.proposals.clear();
        self.stream_marks = StreamMarks::default();
    }
}

impl Records for Ledger {
    fn world(&mut self) -> &mut World {
        &mut self.world
    }

    fn begin(&mut self) -> (Transaction<'_>, &mut Vec<u8>) {
        Ledger::begin(self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn undoing_a_term_leaves_what_was_replayed_since_the_last() {
        let commit = |ledger: &mut Ledger| {
            let (transaction, batch) = ledger.begin();
            transaction.commit(&Cause::Time(Timestamp(0)), batch);
            ledger.close();
        };
        let (mut ledger, mut successor) = (Ledger::default(), Ledger::default());
        drop(ledger.begin());
        ledger.undo_all();
        commit(&mut successor);
        let replayed = (ledger.world).apply_batch(&successor.proposals[0], &mut Default::default());
        replayed.unwrap();
        commit(&mut ledger);
        ledger.undo_all();
        assert_eq!(ledger.world.offset(), successor.world.offset());
    }
}
