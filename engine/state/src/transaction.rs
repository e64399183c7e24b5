//! One transaction on the primary's world.
//!
//! Writes take effect at once, so reads see them. Dropping the transaction takes them all back.
//! Every argument may come from game logic and is checked; a write that fails changes nothing and
//! leaves the transaction usable.

use crate::kept_outcome::write_committed;
use crate::postponed::Postponed;
use crate::session_endings::ENDINGS_MAX;
use crate::system::is_system;
use crate::{Cause, NodeKind, PERIOD_MIN, PlaceHints, RowFinder, Undo, World};
use std::mem;
use worldkeep_protocol::Origin;
use worldkeep_schema::limits::{ROW_BYTES_MAX, TAG_BYTES_MAX, TRANSACTION_BYTES_MAX};
use worldkeep_schema::short::{Padded, append};
use worldkeep_schema::{
    ColumnMask, DecodeError, Identity, Offset, Refusal, RequestId, TableId, TableKind,
};
use worldkeep_store::{Store, Table};

const MORE: &str = "a timer or an administrator's call can declare up to 8 MiB with `writes_mib`";

#[derive(Clone, Debug, Eq, PartialEq, thiserror::Error)]
pub enum TransactionError {
    #[error("table `{table}` already has a row with this key")]
    DuplicateKey { table: String },
    #[error("another row of `{table}` has the same values in the unique index `{index}`")]
    NotUnique { table: String, index: String },
    #[error("table `{table}` has no row with this key")]
    NoSuchRow { table: String },
    #[error("there is no table {0}")]
    NoSuchTable(TableId),
    #[error("`{table}` holds rows and not events, or the other way round")]
    WrongKind { table: String },
    #[error("not a row of `{table}`: {error}")]
    BadRow { table: String, error: DecodeError },
    #[error("a row of `{table}` has {bytes} bytes, over the limit of {ROW_BYTES_MAX}")]
    RowTooLarge { table: String, bytes: usize },
    #[error("the transaction writes more than the limit of {limit} bytes; {MORE}")]
    TooLarge { limit: usize },
    #[error(
        "the transaction changes rows that, counted whole, pass the limit of {limit} bytes; {MORE}"
    )]
    TooManyWholeRows { limit: usize },
    #[error("it writes more than fits in the {room_mib} MiB of memory that the voters have left")]
    NoMemory { room_mib: usize },
    #[error(
        "it writes more than fits in the {room_mib} MiB of memory that {} has left",
        NodeKind::AN_EDGE
    )]
    NoMemoryOnEdge { room_mib: usize },
    #[error("a tag has at most {TAG_BYTES_MAX} bytes")]
    TagTooLong,
    #[error("one call may end the sessions of at most {ENDINGS_MAX} players")]
    TooManyEndings,
    #[error("the init and migrate hooks cannot end sessions; set a timer that does")]
    EndingInPublish,
    #[error("a counter has run out of values")]
    CounterExhausted,
    #[error("the timer cannot make its call: {0}")]
    BadTimer(Refusal),
    #[error("a timer's period must be at least {PERIOD_MIN:?}")]
    PeriodTooShort,
}

impl TransactionError {
    #[cold]
    pub(crate) fn no_memory(kind: NodeKind, room_bytes: usize) -> Self {
        let room_mib = room_bytes >> 20;
        match kind {
            NodeKind::Voter => TransactionError::NoMemory { room_mib },
            NodeKind::Edge => TransactionError::NoMemoryOnEdge { room_mib },
        }
    }
}

#[derive(Debug)]
pub struct Transaction<'a> {
    pub(crate) world: &'a mut World,
    pub(crate) undo: &'a mut Undo,
    /// The lengths of the undo's steps and bytes to go back to, until the changes are kept.
    rollback: Option<(usize, usize)>,
    presence: Option<(Identity, bool)>,
    /// The session for which logic runs in it.
    pub session: Option<worldkeep_schema::StreamId>,
    /// The HTTP request for whose answer it runs.
    pub(crate) answered: Option<Box<crate::Outgoing>>,
}

impl World {
    #[inline]
    pub fn begin<'a>(&'a mut self, undo: &'a mut Undo) -> Transaction<'a> {
        self.pending.reset(TRANSACTION_BYTES_MAX);
        undo.start.get_or_insert(self.position);
        let rollback = Some((undo.steps.len(), undo.bytes.len()));
        Transaction {
            world: self,
            undo,
            rollback,
            presence: None,
            session: None,
            answered: None,
        }
    }
}

impl Transaction<'_> {
    /// The world with this transaction's writes in it.
    #[inline]
    pub fn world(&self) -> &World {
        self.world
    }

    /// For reads by key, by range and by scan.
    #[inline]
    pub fn table(&self, id: TableId) -> Result<&Table, TransactionError> {
        self.world.table(id).ok_or_else(|| no_such_table(id))
    }

    #[inline(always)]
    pub fn get(&mut self, id: TableId, key: &[u8]) -> Result<Option<&[u8]>, TransactionError> {
        let World { store, pending, .. } = &mut *self.world;
        let table = store.table(id).filter(|_| !is_system(id));
        let table = table.ok_or_else(|| no_such_table(id))?;
        Ok(pending.found.read(table, key))
    }

    /// Comes before the first read.
    #[inline]
    pub fn hint(&mut self, hints: PlaceHints) {
        self.world.pending.found.hint(hints);
    }

    /// Which rows [`Transaction::get`] has found, and how.
    #[inline]
    pub fn found(&self) -> &RowFinder {
        &self.world.pending.found
    }

    /// Fails if a row has this key.
    #[inline]
    pub fn insert(&mut self, table: TableId, row: &[u8]) -> Result<(), TransactionError> {
        check_kind_and_size(self.table(table)?, TableKind::Rows, row)?;
        self.put_row(table, row, Some(false))
    }

    /// Fails unless a row has this key.
    #[inline]
    pub fn update(&mut self, table: TableId, row: &[u8]) -> Result<(), TransactionError> {
        self.put_trying_last_found(table, row, true)
    }

    #[inline]
    pub fn upsert(&mut self, table: TableId, row: &[u8]) -> Result<(), TransactionError> {
        self.put_trying_last_found(table, row, false)
    }

    #[inline(never)]
    fn put_trying_last_found(
        &mut self,
        table: TableId,
        row: &[u8],
        must_exist: bool,
    ) -> Result<(), TransactionError> {
        if let Some(row) = Padded::copied_to(&mut [0; _], row)
            && self.update_last_found(table, row)?
        {
            return Ok(());
        }
        self.put(table, row, must_exist)
    }

    /// An update or an upsert, for a caller that has tried [`Transaction::update_last_found`].
    pub fn put(
        &mut self,
        table: TableId,
        row: &[u8],
        must_exist: bool,
    ) -> Result<(), TransactionError> {
        check_kind_and_size(self.table(table)?, TableKind::Rows, row)?;
        self.put_row(table, row, must_exist.then_some(true))
    }

    /// A quick [update](Transaction::update) of the row of this table that was found last, as
    /// most are. If this is any other, it changes nothing and returns `false`.
    #[inline(always)]
    pub fn update_last_found(
        &mut self,
        id: TableId,
        row: Padded<'_>,
    ) -> Result<bool, TransactionError> {
        let World {
            store,
            pending,
            postponed,
            ..
        } = &mut *self.world;
        let table = store.table_mut(id).filter(|_| !is_system(id));
        let Some(table) = table.filter(|_| pending.needs_no_measure()) else {
            return Ok(false);
        };
        let slot = pending.found.last_slot(id);
        let Some(changed) = pending.touch_short(table, (slot, row), self.undo) else {
            return Ok(false);
        };
        postponed.replace(table, slot, row.bytes(), changed?);
        Ok(true)
    }

    /// Returns whether there was such a row.
    #[inline]
    pub fn delete(&mut self, table: TableId, key: &[u8]) -> Result<bool, TransactionError> {
        self.table(table)?;
        self.remove_row(table, key)
    }

    pub fn emit(&mut self, table: TableId, row: &[u8]) -> Result<(), TransactionError> {
        check_row(self.table(table)?, TableKind::Events, row)?;
        self.before_write()?;
        self.world.pending.push_event(table, row)
    }

    /// Sets the bytes that go to every client with this transaction.
    #[inline]
    pub fn set_tag(&mut self, tag: &[u8]) -> Result<(), TransactionError> {
        if tag.len() > TAG_BYTES_MAX {
            return Err(TransactionError::TagTooLong);
        }
        self.world.pending.tag.clear();
        append(&mut self.world.pending.tag, tag);
        Ok(())
    }

    /// True from an identity's connect hook up to, but not in, its disconnect hook.
    pub fn is_online(&self, identity: Identity) -> bool {
        match self.presence {
            Some((changing, online)) if changing == identity => online,
            _ => self.world.presences(identity) > 0,
        }
    }

    /// For a hook, which runs before the change of session that it is recorded with.
    pub fn assume_online(&mut self, identity: Identity, online: bool) {
        self.presence = Some((identity, online));
    }

    /// Replaces [`TRANSACTION_BYTES_MAX`] for this transaction.
    pub fn allow_bytes(&mut self, bytes: usize) {
        self.world.pending.size_bytes_max = bytes;
    }

    /// Lets what follows write as much as a transaction of its own. This one must not be committed then.
    pub fn renew_limits(&mut self) {
        self.world.pending.renew_limits();
    }

    /// The offset that [`Transaction::commit`] will take.
    #[inline]
    pub fn offset(&self) -> Offset {
        self.world.offset().next()
    }

    /// Keeps the changes, takes the next offset, and appends the record to `out`.
    #[inline(always)]
    pub fn commit(mut self, cause: &Cause<'_>, out: &mut Vec<u8>) {
        self.finish(cause, true, out);
        self.world.position.offset = self.offset();
    }

    /// Commits for a request, whose outcome has this value. It also acknowledges earlier ones.
    #[inline(always)]
    pub fn commit_request(
        mut self,
        (request, acknowledged): (RequestId, u64),
        (value, origin): (&[u8], Origin),
        out: &mut Vec<u8>,
    ) {
        let (mut outcome, offset) = (mem::take(&mut self.world.pending.buffer), self.offset());
        outcome.clear();
        write_committed(offset, value, origin, &mut outcome);
        Cause::write_request(
            &self.world.terms,
            true,
            (request, acknowledged, &outcome),
            out,
        );
        self.keep_changes(out);
        (self
            .world
            .end_request(request, acknowledged, &outcome, Some(self.undo)))
        .expect("the writer's own record");
        (self.world.pending.buffer, self.world.position.offset) = (outcome, offset);
    }

    /// As [`Transaction::commit`] but with no offset, so only timers may have been changed.
    #[inline]
    pub fn record(mut self, cause: &Cause<'_>, out: &mut Vec<u8>) {
        self.finish(cause, false, out);
    }

    #[inline(always)]
    fn finish(&mut self, cause: &Cause<'_>, takes_offset: bool, out: &mut Vec<u8>) {
        cause.write(&self.world.terms, takes_offset, out);
        self.keep_changes(out);
        self.world
            .apply_cause(cause, Some(self.undo))
            .expect("the writer's own record");
    }

    #[inline(always)]
    pub(crate) fn keep_changes(&mut self, out: &mut Vec<u8>) {
        self.world.pending.write_operations(out);
        self.rollback = None;
        let pending = &mut self.world.pending;
        if !pending.endings.is_empty() {
            pending.committed_endings.append(&mut pending.endings);
        }
    }

    /// `exists` is whether a row must have this key already, or must not.
    #[inline]
    pub(crate) fn put_row(
        &mut self,
        id: TableId,
        row: &[u8],
        exists: Option<bool>,
    ) -> Result<(), TransactionError> {
        self.before_write()?;
        let World {
            store,
            pending,
            postponed,
            key,
            ..
        } = &mut *self.world;
        let table = table_to_write(store, id, postponed);
        pending.sizes.before_write(table);
        let key = table.layout().checked_key(row, key);
        let key = key.map_err(|error| bad_row(table, error))?;
        let (slot, old) = pending.found.for_write(table, key).unzip();
        let changed = pending.draft(table, key, old, Some(row));
        let changed = changed.map_err(|error| bad_row(table, error))?;
        match (old, exists) {
            (Some(_), Some(false)) => {
                return Err(TransactionError::DuplicateKey { table: name(table) });
            }
            (None, Some(true)) => return Err(TransactionError::NoSuchRow { table: name(table) }),
            _ => {}
        }
        check_unique(table, row, changed, &mut pending.index_key)?;
        pending.touch(table, key, slot.zip(old), Some(row), self.undo)?;
        pending.write(table, |table| match slot {
            Some(slot) => postponed.replace(table, slot, row, changed),
            None => _ = table.insert(row),
        });
        Ok(())
    }

    #[inline]
    pub(crate) fn remove_row(&mut self, id: TableId, key: &[u8]) -> Result<bool, TransactionError> {
        self.before_write()?;
        let World {
            store,
            pending,
            postponed,
            ..
        } = &mut *self.world;
        let table = table_to_write(store, id, postponed);
        pending.sizes.before_write(table);
        let Some((slot, old)) = pending.found.for_write(table, key) else {
            return Ok(false);
        };
        pending
            .draft(table, key, Some(old), None)
            .expect("no row to check");
        pending.touch(table, key, Some((slot, old)), None, self.undo)?;
        pending.write(table, |table| table.remove(slot));
        Ok(true)
    }

    /// Lends out an empty buffer, to spare an allocation.
    pub(crate) fn with_buffer<T>(&mut self, work: impl FnOnce(&mut Self, &mut Vec<u8>) -> T) -> T {
        let mut buffer = mem::take(&mut self.world.pending.buffer);
        buffer.clear();
        let result = work(self, &mut buffer);
        self.world.pending.buffer = buffer;
        result
    }
}

impl Drop for Transaction<'_> {
    #[inline(always)]
    fn drop(&mut self) {
        if let Some(start) = self.rollback {
            self.roll_back(start);
        }
    }
}

impl Transaction<'_> {
    #[inline(never)]
    fn roll_back(&mut self, (steps, bytes): (usize, usize)) {
        self.world.undo_steps(self.undo, steps);
        self.undo.bytes.truncate(bytes);
        if self.has_lacked_memory() {
            self.world.pending.reset(TRANSACTION_BYTES_MAX);
        }
    }
}

#[inline]
fn table_to_write<'a>(
    store: &'a mut Store,
    id: TableId,
    postponed: &mut Postponed,
) -> &'a mut Table {
    let table = store.table_mut(id).expect("a table that was checked");
    postponed.before_write(table);
    table
}

#[inline]
pub(crate) fn check_row(
    table: &Table,
    kind: TableKind,
    row: &[u8],
) -> Result<(), TransactionError> {
    check_kind_and_size(table, kind, row)?;
    (table.layout().check(row)).map_err(|error| bad_row(table, error))
}

#[inline]
fn check_kind_and_size(table: &Table, kind: TableKind, row: &[u8]) -> Result<(), TransactionError> {
    if table.def().kind != kind {
        return Err(TransactionError::WrongKind { table: name(table) });
    }
    // The engine's rows add their own columns to arguments that may be nearly this large.
    if row.len() > ROW_BYTES_MAX && !is_system(table.def().id) {
        return Err(TransactionError::RowTooLarge {
            table: name(table),
            bytes: row.len(),
        });
    }
    Ok(())
}

#[cold]
fn no_such_table(id: TableId) -> TransactionError {
    TransactionError::NoSuchTable(id)
}

#[cold]
fn bad_row(table: &Table, error: DecodeError) -> TransactionError {
    let table = name(table);
    TransactionError::BadRow { table, error }
}

#[inline]
fn check_unique(
    table: &Table,
    row: &[u8],
    changed: ColumnMask,
    scratch: &mut Vec<u8>,
) -> Result<(), TransactionError> {
    table
        .conflict(row, changed, scratch)
        .map_or(Ok(()), |index| {
            Err(TransactionError::NotUnique {
                table: name(table),
                index: index.name.clone(),
            })
        })
}

/// Adds a row that has passed [`check_row`] to a table that is being built.
pub(crate) fn load_row(
    table: &mut Table,
    row: &[u8],
    scratch: &mut Vec<u8>,
) -> Result<(), TransactionError> {
    if table.find(table.layout().key(row, scratch)).is_some() {
        return Err(TransactionError::DuplicateKey { table: name(table) });
    }
    check_unique(table, row, ColumnMask::ALL, scratch)?;
    table.insert(row);
    Ok(())
}

#[cold]
fn name(table: &Table) -> String {
    table.def().name.clone()
}
