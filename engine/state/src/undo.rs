//! Takes back a failed transaction, or whole batches that a deposed primary could not commit.

use crate::publish::{Replaced, Staged};
use crate::terms::Terms;
use crate::world::WorldPosition;
use crate::{Module, Session, Stream, Table, World};
use std::ops::Range;
use worldkeep_schema::short::append;
use worldkeep_schema::{StreamId, TableId};

/// How to take back some consecutive records. It holds before-images, which the log does not.
#[derive(Debug, Default)]
pub struct Undo {
    /// Where the world stood before the first of the records.
    pub(crate) start: Option<WorldPosition>,
    pub(crate) steps: Vec<UndoOp>,
    pub(crate) bytes: Vec<u8>,
    /// One for each [`UndoOp::Rare`]. So a step owns nothing, and forgetting them takes no pass.
    rare_steps: Vec<RareUndoOp>,
}

#[derive(Debug)]
pub(crate) enum UndoOp {
    /// No row had this key.
    Absent(TableId, Range<usize>),
    /// This row was there.
    Present(TableId, Range<usize>),
    /// A request got its outcome.
    Ended(StreamId),
    /// These outcomes were dropped.
    Acknowledged(StreamId, Range<usize>),
    /// The same out of order, so each has its sequence number.
    Discarded(StreamId, Range<usize>),
    Rare,
}

#[derive(Debug)]
pub(crate) enum RareUndoOp {
    Issued(StreamId),
    SessionChanged(Box<Session>),
    Forgotten(Box<Stream>),
    /// With the drafts that were dropped.
    Modules(Box<(Option<Module>, Staged, Vec<Table>)>),
    Drafted(TableId),
    Indexed(TableId),
    Migrated(Box<Replaced>),
    TermBegun(Box<Terms>),
}

impl Undo {
    /// Gives up the means to undo, and keeps the room for reuse.
    pub fn clear(&mut self) {
        self.start = None;
        self.steps.clear();
        self.rare_steps.clear();
        self.bytes.clear();
    }

    /// Leaves the offset and the time to the records that are added from now on.
    pub fn forget_start(&mut self) {
        self.start = None;
    }

    pub fn size_bytes(&self) -> usize {
        self.bytes.len() + size_of_val(&self.steps[..])
    }

    /// Gives back the room that a large transaction took before it was undone.
    pub fn shrink_to(&mut self, bytes: usize) {
        self.bytes.shrink_to(bytes);
        self.steps.shrink_to(bytes / size_of::<UndoOp>());
    }

    pub(crate) fn push_rare(&mut self, step: RareUndoOp) {
        self.steps.push(UndoOp::Rare);
        self.rare_steps.push(step);
    }

    #[inline]
    pub(crate) fn keep(&mut self, bytes: &[u8]) -> Range<usize> {
        append(&mut self.bytes, bytes);
        self.bytes.len() - bytes.len()..self.bytes.len()
    }

    /// Notes that `key` holds no row before a write, and returns where the key is kept.
    #[inline]
    pub(crate) fn keep_absence(&mut self, table: TableId, key: &[u8]) -> Range<usize> {
        let kept = self.keep(key);
        self.steps.push(UndoOp::Absent(table, kept.clone()));
        kept
    }

    /// Notes the row that a write replaces, which `append` adds, and returns where it is kept.
    #[inline(always)]
    pub(crate) fn keep_row(
        &mut self,
        table: TableId,
        append: impl FnOnce(&mut Vec<u8>),
    ) -> Range<usize> {
        let start = self.bytes.len();
        append(&mut self.bytes);
        let kept = start..self.bytes.len();
        self.steps.push(UndoOp::Present(table, kept.clone()));
        kept
    }
}

impl World {
    /// Takes back all that `undo` covers, and clears it. Later records must have been undone.
    pub fn undo(&mut self, undo: &mut Undo) {
        self.undo_steps(undo, 0);
        self.position = undo.start.unwrap_or(self.position);
        undo.clear();
    }

    pub(crate) fn undo_steps(&mut self, undo: &mut Undo, from: usize) {
        for step in undo.steps.drain(from..).rev() {
            match step {
                UndoOp::Absent(table, key) => self.restore_absence(table, &undo.bytes[key]),
                UndoOp::Present(table, row) => self.restore_row(table, &undo.bytes[row]),
                UndoOp::Ended(stream) => self.undo_requests(stream, Stream::pop_outcome),
                UndoOp::Acknowledged(stream, dropped) => {
                    self.undo_requests(stream, |stream| stream.unacknowledge(&undo.bytes[dropped]));
                }
                UndoOp::Discarded(stream, dropped) => {
                    self.undo_requests(stream, |stream| stream.undiscard(&undo.bytes[dropped]));
                }
                UndoOp::Rare => self.undo_rare(undo.rare_steps.pop().expect("it was pushed too")),
            }
        }
    }

    fn undo_rare(&mut self, step: RareUndoOp) {
        match step {
            RareUndoOp::Issued(stream) => drop(self.streams.remove(stream)),
            RareUndoOp::SessionChanged(before) => drop(self.streams.set_session(*before)),
            RareUndoOp::Forgotten(stream) => self.streams.insert(*stream),
            RareUndoOp::Modules(before) => {
                let drafts;
                (self.module, self.staged, drafts) = *before;
                drafts.into_iter().for_each(|draft| self.store.add(draft));
                // An undone migration may leave an index or a survey that no record has begun.
                if self.staged.module.is_none() {
                    self.store.tables_mut().for_each(Table::end_preparations);
                }
            }
            RareUndoOp::Drafted(table) => self.undo_preparation(table, true),
            RareUndoOp::Indexed(table) => self.undo_preparation(table, false),
            RareUndoOp::TermBegun(before) => self.terms = *before,
            RareUndoOp::Migrated(replaced) => self.undo_migration(*replaced),
        }
    }

    fn undo_requests(&mut self, stream: StreamId, change: impl FnOnce(&mut Stream)) {
        let slot = self.stream_slot(stream).expect("a stream to undo");
        self.streams.change_requests(slot, change);
    }

    fn restore_absence(&mut self, table: TableId, key: &[u8]) {
        let table = self.store.table_mut(table).expect("a table to undo");
        if let Some(slot) = table.find(key) {
            table.remove(slot);
        }
    }

    fn restore_row(&mut self, table: TableId, row: &[u8]) {
        let table = self.store.table_mut(table).expect("a table to undo");
        match table.find(table.layout().key(row, &mut self.key)) {
            Some(slot) => table.replace(slot, row, table.layout().changed(table.row(slot), row)),
            None => drop(table.insert(row)),
        }
    }
}
