//! Keeps the indexes through which a search meets only rows that a rule shows.
//!
//! They follow from the schema, so neither the log nor an image has them. Only the copy of the world
//! that players read keeps them, so the writer pays nothing. A publish or a change of permission can
//! bring many rows to file, which is done a few at a time while commits go on.

mod hints;

pub use hints::HintLog;

use crate::{Applied, Change, Published, World};
use worldkeep_query::{Catalog, Flag, Hint, IndexPath};
use worldkeep_schema::limits::FIRST_ADDED_INDEX;
use worldkeep_schema::{ColumnMask, Offset, TableId, Timestamp};
use worldkeep_store::{SlotId, Store, Table};

/// A publish files this many rows at once, so that a small world never lacks its indexes.
const FILINGS_AT_PUBLISH: usize = 2048;
/// And a commit that changes a hint this many, since every search passes those that wait.
const FILINGS_AT_COMMIT: usize = 64;

#[derive(Debug, Default)]
pub(crate) struct AddedIndexes {
    catalog: Catalog,
    tables: Vec<Kept>,
}

/// For one table.
#[derive(Debug)]
struct Kept {
    id: TableId,
    hints: Vec<HintLog>,
    /// The columns that decide which of its indexes have a row.
    deciding: ColumnMask,
    /// The rows in the slots below this may be missing from a new index. Rows move only to lower
    /// slots, so a walk downward misses none. `None` once all its indexes are complete.
    unvisited: Option<u32>,
}

impl World {
    /// Builds the indexes that rules add, and keeps them through [`World::apply_next`]. No
    /// transaction may be begun on this copy after that.
    pub fn keep_added_indexes(&mut self) {
        let mut added = Box::<AddedIndexes>::default();
        let (catalog, offset) = (Catalog::new(self.schema()), self.offset());
        added.arrange(catalog, &mut self.store, (&Published::default(), offset));
        for kept in &mut added.tables {
            let table = added.catalog.table(kept.id);
            let stored = self
                .store
                .table_mut(kept.id)
                .expect("a table of the schema");
            for path in table.added_paths() {
                let index = path.index.expect("not the primary key");
                stored.pick_all(index, &|row| kept.picks((table, path), row) == Some(true));
            }
            kept.unvisited = None;
        }
        self.added_indexes = Some(added);
        self.file_rows(usize::MAX);
    }

    /// Files about `count` of the rows that wait for added indexes. Returns whether any are left.
    pub fn file_rows(&mut self, count: usize) -> bool {
        let (now, Some(added)) = (self.time(), &mut self.added_indexes) else {
            return false;
        };
        let logs = added.tables.iter_mut().flat_map(|kept| &mut kept.hints);
        logs.for_each(|log| log.end_lingering(now));
        added.file(&mut self.store, count)
    }

    /// `None` if this copy keeps no added indexes, or if `hint` is not of this schema.
    #[inline]
    pub fn hint_log(&self, table: TableId, hint: &Hint) -> Option<&HintLog> {
        let mut tables = self.added_indexes.as_ref()?.tables.iter();
        tables.find(|it| it.id == table)?.log(hint)
    }

    #[inline]
    pub(crate) fn follow_in_added_indexes(&mut self, applied: &Applied) {
        let (Some(added), Some(offset)) = (&mut self.added_indexes, applied.offset) else {
            return;
        };
        if let Some(published) = &applied.published {
            let catalog = Catalog::new(&self.catalog.schema);
            added.arrange(catalog, &mut self.store, (published, offset));
        }
        if !added.tables.is_empty() {
            added.follow(&mut self.store, applied, (offset, self.position.time));
        }
    }
}

impl AddedIndexes {
    /// Takes a new schema, and keeps what that leaves as it was.
    fn arrange(
        &mut self,
        catalog: Catalog,
        store: &mut Store,
        (published, offset): (&Published, Offset),
    ) {
        let old_catalog = std::mem::replace(&mut self.catalog, catalog);
        let mut old_tables = std::mem::take(&mut self.tables);
        // Columns that are added after all others move no column of a path or a hint.
        let is_unaltered = |id| {
            let Some(old) = old_catalog.get(id).map(|it| &it.definition().columns) else {
                return false;
            };
            let mut copied = published.kept_columns.iter();
            self.catalog.table(id).definition().columns.starts_with(old)
                && (!published.rewritten.contains(&id)
                    || copied.any(|(table, names)| *table == id && names.len() == old.len()))
        };
        for table in self.catalog.tables() {
            let id = table.id();
            let has_old = is_unaltered(id) && store.table(id).is_some_and(Table::has_added_indexes);
            let old = old_tables.iter_mut().find(|it| has_old && it.id == id);
            let old_paths = old
                .as_ref()
                .map_or(&[][..], |_| old_catalog.table(id).added_paths());
            let mut kept = Kept {
                id,
                deciding: table.flags().map(Flag::columns).collect(),
                unvisited: old.as_ref().and_then(|it| it.unvisited),
                hints: old.map_or(Vec::new(), |it| std::mem::take(&mut it.hints)),
            };
            let hints = || table.flags().flat_map(|flag| &flag.hints);
            (kept.hints)
                .retain(|log| hints().any(|it| *it == log.hint) && is_unaltered(log.hint.far));
            let old_like = |path: &IndexPath| old_paths.iter().find(|it| it.is_like(path));
            // Refiling and searches find a value's rows through a hash index. While that is being
            // built, the indexes that the hint decides lack rows, so they are built with it.
            let goes_on = |hint: &Hint| {
                let is_new = |path: &IndexPath| {
                    path.index >= Some(FIRST_ADDED_INDEX) && old_like(path).is_none()
                };
                kept.log(hint).is_some() && !table.hash_path(hint.columns()).is_some_and(is_new)
            };
            let old_position = |path: &IndexPath| {
                let mut hints = path.flag.iter().flat_map(|flag| &flag.hints);
                old_like(path)?.index.filter(|_| hints.all(goes_on))
            };
            let wanted = table
                .added_paths()
                .iter()
                .map(|it| (it.definition(), old_position(it)));
            let wanted = Vec::from_iter(wanted);
            kept.hints.iter_mut().for_each(HintLog::restart_value);
            for hint in hints() {
                if kept.log(hint).is_none() {
                    let tables = (table, self.catalog.table(hint.far));
                    let partners = store.table(hint.far).expect("a table of the schema").rows();
                    kept.hints
                        .push(HintLog::new(hint, tables, partners, offset));
                }
            }
            let stored = store.table_mut(id).expect("a table of the schema");
            if wanted.iter().any(|(_, old)| old.is_none()) {
                kept.unvisited = Some(stored.slot_count());
                // No hidden row enters a new index, so readers must find those by their values.
                (kept.hints.iter_mut()).for_each(|log| log.end_lingering(Timestamp(i64::MAX)));
            }
            self.tables
                .extend((wanted.len() + kept.hints.len() > 0).then_some(kept));
            stored.set_added_indexes(wanted);
        }
    }

    fn follow(&mut self, store: &mut Store, applied: &Applied, at: (Offset, Timestamp)) {
        let mut has_flips = false;
        for kept in &mut self.tables {
            let table = self.catalog.table(kept.id);
            for position in 0..kept.hints.len() {
                let far = kept.hints[position].hint.far;
                if applied.changes().all(|it| it.table != far) {
                    continue;
                }
                let mut logs = kept.hints.iter().enumerate();
                let are_all_filed = kept.unvisited.is_none()
                    && logs
                        .all(|(at, log)| at == position || log.waiting_to_show().next().is_none());
                let log = &mut kept.hints[position];
                let tables = (table, self.catalog.table(log.hint.far));
                has_flips |= log.follow(
                    (tables, store.table(kept.id).expect("a table of the schema")),
                    applied.changes(),
                    at,
                    are_all_filed,
                );
            }
            let is_behind = kept.hints.iter().any(HintLog::is_behind);
            let (id, deciding) = (kept.id, kept.deciding);
            let decides = |it: &Change| {
                it.table == id && (is_behind || it.old.is_none() || it.columns.intersects(deciding))
            };
            for row in applied.changes().filter(decides).filter_map(|it| it.new) {
                let stored = store.table_mut(kept.id).expect("a table of the schema");
                if let Some(slot) = stored.find(stored.layout().key(row, &mut Vec::new())) {
                    kept.refile((table, stored), slot, true);
                }
            }
            for key in Vec::from_iter(kept.hints.iter_mut().flat_map(|it| it.returning.drain(..))) {
                let stored = store.table_mut(kept.id).expect("a table of the schema");
                if let Some(slot) = stored.find(&key) {
                    kept.refile((table, stored), slot, false);
                }
            }
        }
        if applied.published.is_some() {
            self.file(store, FILINGS_AT_PUBLISH);
        } else if has_flips {
            self.file(store, FILINGS_AT_COMMIT);
        }
    }

    fn file(&mut self, store: &mut Store, mut count: usize) -> bool {
        for kept in self.tables.iter_mut().filter(|it| it.has_work()) {
            let table = self.catalog.table(kept.id);
            let stored = store.table_mut(kept.id).expect("a table of the schema");
            let indexes = table.added_paths().len().max(1);
            while count > 0 && kept.has_work() {
                let rows = kept.file_some(table, stored, count.div_ceil(indexes));
                count = count.saturating_sub(rows.max(1) * indexes);
            }
        }
        self.tables.iter().any(Kept::has_work)
    }
}

impl Kept {
    #[inline]
    fn log(&self, hint: &Hint) -> Option<&HintLog> {
        self.hints.iter().find(|log| log.hint == *hint)
    }

    fn has_work(&self) -> bool {
        self.unvisited.is_some() || self.hints.iter().any(HintLog::has_work)
    }

    /// Returns how many slots it has visited.
    fn file_some(
        &mut self,
        table: &worldkeep_query::Table,
        stored: &mut Table,
        most: usize,
    ) -> usize {
        if let Some(log) = self.hints.iter_mut().find(|it| it.has_work()) {
            let slots = log.next_slots(table, stored, most);
            slots
                .iter()
                .for_each(|&slot| self.refile((table, stored), slot, false));
            return slots.len();
        }
        let end = self.unvisited.unwrap_or(0);
        let start = end.saturating_sub(most.try_into().unwrap_or(u32::MAX));
        for slot in (start..end).map(SlotId) {
            if stored.row_if_any(slot).is_some() {
                self.refile((table, stored), slot, false);
            }
        }
        self.unvisited = (start > 0).then_some(start);
        let complete = table.added_paths().iter().filter(|_| start == 0);
        complete
            .filter_map(|path| path.index)
            .for_each(|index| stored.complete(index));
        (end - start) as usize
    }

    /// A hidden row is never filed, since nobody may have seen its values. One that lingers stays
    /// where it is, unless it `is_written`.
    fn refile(
        &mut self,
        (table, stored): (&worldkeep_query::Table, &mut Table),
        slot: SlotId,
        is_written: bool,
    ) {
        (self.hints.iter_mut()).for_each(|log| log.note_refiled(table, stored.row(slot)));
        for path in table.added_paths() {
            let picks = self.picks((table, path), stored.row(slot));
            if let Some(is_picked) = picks.or(is_written.then_some(false)) {
                stored.pick(path.index.expect("not the primary key"), slot, is_picked);
            }
        }
    }

    /// `None` if the row is hidden, but lingers.
    fn picks(
        &self,
        (table, path): (&worldkeep_query::Table, &IndexPath),
        row: &[u8],
    ) -> Option<bool> {
        let Some(flag) = &path.flag else {
            return Some(true);
        };
        let logs = flag
            .hints
            .iter()
            .map(|hint| self.log(hint).expect("each has one"));
        let mut hiding = logs.filter(|log| !log.shows_now(table, row)).peekable();
        let is_hidden = hiding.peek().is_some();
        match flag.passes_tests(table, row) && hiding.all(|log| log.lingers(table, row)) {
            true => (!is_hidden).then_some(true),
            false => Some(false),
        }
    }
}
