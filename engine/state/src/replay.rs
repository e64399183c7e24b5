//! Applies records that the primary wrote. Standbys, edges, recovery and backups all use this.
//!
//! No bytes can make it panic: a record that is malformed or does not fit is an error.

use crate::applied::StoredChange;
use crate::drafts::drafted_table;
use crate::kept_outcome::read_kept;
use crate::record::{mismatch, op};
use crate::system::{RUNS, is_system};
use crate::{Applied, Cause, Receipt, RecordError, SessionStatus, World};
use worldkeep_schema::short::append;
use worldkeep_schema::{ColumnMask, DecodeError, Outcome, Reader, RequestId, TableId, TableKind};
use worldkeep_store::{SlotId, Store, Table};

/// A row takes up to some dozens of times its own bytes, with its indexes.
const UNMEASURED_BYTES_MAX: usize = 8 << 10;

impl World {
    /// Applies the record at the front of `batch`, and describes it in `applied`.
    pub fn apply_next(
        &mut self,
        batch: &mut Reader<'_>,
        applied: &mut Applied,
    ) -> Result<(), RecordError> {
        applied.clear();
        applied.lookahead.before_record(self, batch.rest());
        if Cause::is_short_request(batch.rest()) {
            let ((request, acknowledged, outcome), takes_offset) =
                Cause::read_short_request(&self.terms, batch)?;
            applied.offset = takes_offset.then(|| self.offset().next());
            self.apply_operations(batch, applied)?;
            describe_outcome(request, outcome, applied)?;
            self.end_request(request, acknowledged, outcome, None)?;
        } else {
            self.apply_other_record(batch, applied)?;
        }
        self.position.offset = applied.offset.unwrap_or(self.offset());
        self.follow_in_added_indexes(applied);
        Ok(())
    }

    #[inline(never)]
    fn apply_other_record(
        &mut self,
        batch: &mut Reader<'_>,
        applied: &mut Applied,
    ) -> Result<(), RecordError> {
        let (cause, takes_offset) = Cause::read(&self.terms, batch)?;
        applied.offset = takes_offset.then(|| self.offset().next());
        if let Cause::Publish { .. } = cause {
            self.replay_migration(applied)?;
        }
        self.apply_operations(batch, applied)?;
        self.describe_cause(&cause, applied)?;
        self.apply_cause(&cause, None)?;
        // A few bytes of a publish can stand for a large part of an index.
        if self.has_staged() {
            self.check_room()?;
        }
        Ok(())
    }

    /// The cause of the record at the front of `batch`, which must be the next to apply.
    pub fn next_cause<'a>(&self, batch: &'a [u8]) -> Result<Cause<'a>, DecodeError> {
        Ok(Cause::read(&self.terms, &mut Reader::new(batch))?.0)
    }

    /// Whether the first record of `batch` takes an offset, or prepares rows or indexes for a publish.
    pub fn is_next_part_of_a_commit(&self, batch: &[u8]) -> Result<bool, DecodeError> {
        let mut reader = Reader::new(batch);
        Ok(match Cause::read(&self.terms, &mut reader)? {
            (_, true) | (Cause::Draft(_) | Cause::Index { .. } | Cause::Survey { .. }, _) => true,
            (Cause::Piece(_), _) => self.staged_module().is_some(),
            _ => {
                let (kind, table) = op::read(&mut reader)?;
                kind != op::TAG && drafted_table(TableId(table)).is_some()
            }
        })
    }

    /// Applies every record of a batch. `applied` is only lent as a buffer.
    pub fn apply_batch(&mut self, batch: &[u8], applied: &mut Applied) -> Result<(), RecordError> {
        let mut reader = Reader::new(batch);
        while !reader.is_empty() {
            self.apply_next(&mut reader, applied)?;
        }
        Ok(self.check_room()?)
    }

    fn describe_cause(&self, cause: &Cause<'_>, applied: &mut Applied) -> Result<(), RecordError> {
        if let Cause::Request { call, .. } = *cause {
            applied.call = call;
        }
        match *cause {
            Cause::Request {
                request, outcome, ..
            }
            | Cause::Publish {
                request, outcome, ..
            } => describe_outcome(request, outcome, applied)?,
            Cause::Term(term) | Cause::UnbrokenTerm(term) => applied.term = Some(term),
            Cause::Purge => applied.is_purge = true,
            Cause::Timer(call) => applied.call = Some(call),
            Cause::Session(session) => {
                let (attachment, stream, epoch) =
                    (session.attachment, session.stream, session.epoch);
                let next_sequence = self.stream(stream).map_or(1, |known| known.next_sequence());
                applied.receipt = Some(match session.status {
                    SessionStatus::Attached => Receipt::Opened {
                        attachment,
                        stream,
                        epoch,
                        next_sequence,
                    },
                    _ => Receipt::Detached { stream, epoch },
                });
            }
            Cause::OpenRefused(attachment, ref reason) => {
                applied.receipt = Some(Receipt::OpenRefused {
                    attachment,
                    reason: reason.clone(),
                });
            }
            _ => {}
        }
        Ok(())
    }

    #[inline]
    pub(crate) fn apply_operations(
        &mut self,
        reader: &mut Reader<'_>,
        applied: &mut Applied,
    ) -> Result<(), RecordError> {
        let (record_bytes, mut next_measure) = (reader.rest().len(), UNMEASURED_BYTES_MAX);
        loop {
            let operation = reader.rest();
            let (kind, argument) = op::read(reader)?;
            match kind {
                op::END => return Ok(()),
                op::TAG => applied.set_tag(reader.take(argument.into())?),
                op::EVENT => {
                    let id = TableId(argument);
                    let table = table_to_change(&mut self.store, id, TableKind::Events, applied)?;
                    applied.push_event(id, table.layout().read_row(reader)?);
                }
                kind => {
                    let likely = applied.lookahead.before_change(self, operation);
                    self.apply_change(kind, (TableId(argument), likely), reader, applied)?;
                }
            }
            if applied.size_bytes() >= next_measure {
                next_measure = applied.size_bytes() + UNMEASURED_BYTES_MAX;
                if applied.published.is_some() {
                    self.check_room()?;
                }
                // Its buffers grow by doubling.
                self.check_room_for_work(record_bytes + 2 * applied.size_bytes())?;
            }
        }
    }

    #[inline(always)]
    fn apply_change(
        &mut self,
        kind: u64,
        (id, likely): (TableId, SlotId),
        reader: &mut Reader<'_>,
        applied: &mut Applied,
    ) -> Result<(), RecordError> {
        let table = table_to_change(&mut self.store, id, TableKind::Rows, applied)?;
        let (old_start, unread) = (applied.bytes.len(), reader.rest().len());
        let (mut new_start, mut columns) = (old_start, ColumnMask::ALL);
        match kind {
            op::INSERT => {
                let row = table.layout().read_row(reader)?;
                if table.find(table.layout().key(row, &mut self.key)).is_some() {
                    return Err(mismatch(format!("it inserts a row of table {id} again")));
                }
                table.insert(row);
                append(&mut applied.bytes, row);
            }
            op::UPDATE => {
                let (slot, old) = keep_old_row(table, likely, reader, applied)?;
                new_start = applied.bytes.len();
                columns = table
                    .layout()
                    .apply_patch(old, reader, &mut applied.bytes)?;
                if columns.intersects(table.key_mask()) {
                    return Err(mismatch(format!("it changes a key of table {id}")));
                }
                let (old, new) = applied.bytes[old_start..].split_at(new_start - old_start);
                table.replace(slot, new, columns);
                columns = table.layout().with_changed_cells(columns, old, new);
            }
            op::DELETE => {
                let (slot, _) = keep_old_row(table, likely, reader, applied)?;
                new_start = applied.bytes.len();
                table.remove(slot);
            }
            other => return Err(DecodeError::UnknownVariant(other).into()),
        }
        if !is_system(id) {
            let end = applied.bytes.len();
            applied.push_change(StoredChange {
                table: id,
                old_start,
                new_start,
                end,
                columns,
                logged_bytes: (unread - reader.rest().len()) as u32,
            });
        }
        applied.changes_runs |= id == RUNS;
        Ok(())
    }
}

#[inline(always)]
fn describe_outcome(
    request: RequestId,
    outcome: &[u8],
    applied: &mut Applied,
) -> Result<(), RecordError> {
    let (outcome, origin) = read_kept(outcome)?;
    applied.call = applied.call.or(origin.call);
    let offset = match outcome {
        Outcome::Committed { offset, .. } => Some(offset),
        _ => None,
    };
    if offset != applied.offset {
        return Err(mismatch(format!(
            "request {request} is at the wrong offset"
        )));
    }
    applied.receipt = Some(Receipt::Outcome { request, outcome });
    Ok(())
}

#[inline(always)]
fn table_to_change<'a>(
    store: &'a mut Store,
    id: TableId,
    kind: TableKind,
    applied: &Applied,
) -> Result<&'a mut Table, RecordError> {
    let table = store.table_mut(id).filter(|table| table.def().kind == kind);
    let table = table.ok_or_else(|| mismatch(format!("there is no table {id} of this kind")))?;
    if applied.offset.is_none() && !is_system(id) {
        return Err(mismatch("it changes a row and takes no offset"));
    }
    Ok(table)
}

#[inline(always)]
fn keep_old_row<'a>(
    table: &'a Table,
    likely: SlotId,
    reader: &mut Reader<'_>,
    applied: &mut Applied,
) -> Result<(SlotId, &'a [u8]), RecordError> {
    let key = table.layout().read_key(reader)?;
    let (slot, row) = match table.row_with_key(likely, key) {
        Some(row) => (likely, row),
        None => (table.find_row(key, table.hash(key)))
            .ok_or_else(|| mismatch(format!("a row of `{}` is missing", table.def().name)))?,
    };
    append(&mut applied.bytes, row);
    Ok((slot, row))
}
