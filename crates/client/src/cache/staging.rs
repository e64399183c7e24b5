//! Applies a block beside the cache, so that a large one can take several of a game's frames.
//!
//! Tables that the block fills afresh get new stores, which take the place of the old ones at the end.
//! A table that stays is changed where it is, unless the work may pause: then a copy of it is.

use super::store::{Cursor, ROWS_PER_STEP};
use super::{Cache, Changes, Entry, RowTypes, check_shape, row_operation};
use crate::Reason;
use worldkeep_protocol::{Block, Millis, TableShape, ops};
use worldkeep_schema::{Codec, Offset, Reader, TableId};

/// A block with less to read and to compare takes about a millisecond, and is not worth a copy.
const UNPAUSED_BYTES_MAX: usize = 32 << 10;
const UNPAUSED_ROWS_MAX: usize = 4096;

pub(crate) struct Staging {
    operations: Vec<u8>,
    bytes_applied: usize,
    heirs: Cache,
    /// The cache's tables that stay, and those that are yet to be compared with their heirs.
    kept: Vec<TableId>,
    to_compare: Vec<TableId>,
    /// An unfinished copy of a table that stays.
    copy: Option<Entry>,
    cursor: Cursor,
    is_large: bool,
    types: RowTypes,
    changes: Changes,
}

impl Staging {
    /// Even a snapshot leaves the tables in `must_keep` their rows.
    pub fn new(
        cache: &Cache,
        (block, must_keep): (&Block, &[TableId]),
        operations: Vec<u8>,
        types: &RowTypes,
    ) -> Result<Self, Reason> {
        let (mut heirs, mut kept) = (Cache::default(), Vec::new());
        for shape in &block.shapes {
            if (!block.reset || must_keep.contains(&shape.table))
                && cache
                    .entry(shape.table)
                    .is_some_and(|it| it.has_shape(shape))
            {
                kept.push(shape.table);
            } else {
                check_shape(shape)?;
                heirs.add(Entry::new(shape, types)?);
            }
        }
        if !must_keep.iter().all(|it| kept.contains(it)) {
            return Err(Reason::Protocol("a table is kept in another shape".into()));
        }
        let replaced = cache.tables.iter().filter(|it| !kept.contains(&it.id));
        let replaced_rows: usize = replaced.clone().map(|it| it.store.len()).sum();
        Ok(Staging {
            is_large: operations.len() > UNPAUSED_BYTES_MAX || replaced_rows > UNPAUSED_ROWS_MAX,
            to_compare: replaced.rev().map(|it| it.id).collect(),
            operations,
            bytes_applied: 0,
            heirs,
            kept,
            copy: None,
            cursor: Cursor::default(),
            types: types.clone(),
            changes: Changes::default(),
        })
    }

    pub fn bytes(&self) -> usize {
        self.operations.len()
    }

    /// Returns true if it must now be committed. Otherwise, and on an error, the cache is as it was.
    pub fn advance(
        &mut self,
        cache: &mut Cache,
        is_late: Option<&dyn Fn() -> bool>,
    ) -> Result<bool, Reason> {
        let is_late = is_late.filter(|_| self.is_large);
        loop {
            if let Some(copy) = self.copy.take() {
                self.continue_copy(cache, copy);
            } else if self.bytes_applied < self.operations.len() {
                let applied = self.apply_some(cache, is_late.is_some());
                applied.inspect_err(|_| self.undo(cache))?;
            } else if let Some(&id) = self.to_compare.last() {
                self.continue_comparison(cache.entry(id).expect("the cache waits for the block"));
            } else {
                return Ok(true);
            }
            if is_late.is_some_and(|it| it()) {
                return Ok(false);
            }
        }
    }

    /// Returns the block's net effect.
    pub fn commit(self, cache: &mut Cache) -> Changes {
        cache.tables.retain(|it| self.kept.contains(&it.id));
        (self.heirs.tables.into_iter()).for_each(|heir| cache.add(heir));
        cache.tables.shrink_to_fit();
        self.changes
    }

    fn apply_some(&mut self, cache: &mut Cache, may_pause: bool) -> Result<(), Reason> {
        let mut reader = Reader::new(&self.operations[self.bytes_applied..]);
        for _ in 0..ROWS_PER_STEP {
            let item = ops::read_item(&mut reader)?;
            let (_, table) = row_operation(&item)
                .ok_or_else(|| Reason::Protocol("a block holds more than rows".into()))?;
            match cache.entry(table).filter(|_| self.kept.contains(&table)) {
                None => self.heirs.apply(&item, &mut reader, &mut self.changes)?,
                Some(_) if !may_pause => cache.apply(&item, &mut reader, &mut self.changes)?,
                Some(entry) => {
                    let shape = TableShape::from_bytes(entry.store.encoded_shape())?;
                    self.copy = Some(Entry::new(&shape, &self.types)?);
                    break;
                }
            };
            self.bytes_applied = self.operations.len() - reader.rest().len();
            if reader.is_empty() {
                break;
            }
        }
        Ok(())
    }

    fn continue_copy(&mut self, cache: &Cache, mut copy: Entry) {
        let original = cache.entry(copy.id).expect("the cache waits for the block");
        if !copy.store.copy_from(&*original.store, &mut self.cursor) {
            self.copy = Some(copy);
            return;
        }
        self.kept.retain(|&id| id != copy.id);
        self.heirs.add(copy);
        self.cursor = Cursor::default();
    }

    fn continue_comparison(&mut self, old: &Entry) {
        let mut heirs = self.heirs.tables.iter().map(|it| &*it.store);
        let heir = heirs.find(|it| it.name() == old.store.name());
        if old.store.compare(heir, &mut self.cursor, &mut self.changes) {
            self.to_compare.pop();
            self.cursor = Cursor::default();
        }
    }

    fn undo(&self, cache: &mut Cache) {
        for entry in (cache.tables.iter_mut()).filter(|it| self.kept.contains(&it.id)) {
            entry.store.undo(&self.changes);
        }
    }
}

impl Cache {
    /// The tables keep their shapes.
    pub(crate) fn remove_all_rows(&mut self, types: &RowTypes) -> Changes {
        const KNOWN: &str = "the cache has taken these shapes before";
        let shapes = (self.tables.iter())
            .map(|it| TableShape::from_bytes(it.store.encoded_shape()).expect(KNOWN));
        let block = Block {
            offset: Offset(0),
            time: Millis(0),
            reset: true,
            has_all_events: true,
            shapes: shapes.collect(),
        };
        let mut staging = Staging::new(self, (&block, &[]), Vec::new(), types).expect(KNOWN);
        staging
            .advance(self, None)
            .expect("it has no rows to fail on");
        staging.commit(self)
    }
}
