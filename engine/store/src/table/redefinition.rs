//! How a table takes a new definition, and prepares for one without a pause.

use super::{Table, columns_of};
use crate::index::{Index, Indexed};
use crate::spare_index::SpareIndex;
use std::mem;
use worldkeep_schema::{IndexDef, IndexKind, Reader, TableDef, TableId};

/// Freeing more than this would hold up the thread that does it for some milliseconds.
const FREED_IN_PLACE_BYTES_MAX: usize = 4 << 20;

/// An index that is built within a limit is measured after each run of this many slots.
const MEASURED_SLOTS: u32 = 256;

/// How far an index for the table's next definition has come.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct IndexProgress {
    pub slots_left: u32,
    /// Whether it is unique, and two of the rows that it has so far agree.
    pub has_clash: bool,
}

impl Table {
    /// `None` unless the table has this index under some name, or has begun to build it.
    pub fn index_progress(&self, def: &IndexDef) -> Option<IndexProgress> {
        if self.indexes.iter().any(|index| index.serves_as(def)) {
            return Some(IndexProgress {
                slots_left: 0,
                has_clash: false,
            });
        }
        let spare = self.spares.iter().find(|it| it.index.serves_as(def))?;
        Some(IndexProgress {
            slots_left: spare.slots_left(self.indexed()),
            has_clash: spare.has_clash(),
        })
    }

    /// Does one of the `steps_left` that build a spare index, which [`Table::redefine`] will use.
    /// It stops as soon as that has added over `bytes_max`.
    pub fn build_index(&mut self, def: &IndexDef, steps_left: u32, bytes_max: usize) {
        if self.index_progress(def).is_none() {
            self.spares.push(SpareIndex::new(def.clone()));
        }
        let table = Indexed {
            layout: &self.layout,
            rows: &self.rows,
        };
        if let Some(spare) = self.spares.iter_mut().find(|it| it.index.serves_as(def)) {
            let mut slots = spare.slots_left(table).div_ceil(steps_left.max(1));
            let size_max = spare.size_bytes().saturating_add(bytes_max);
            loop {
                let run = slots.min(MEASURED_SLOTS);
                spare.build(table, run, &mut self.scratch);
                slots -= run;
                if slots == 0 || spare.size_bytes() > size_max {
                    break;
                }
            }
        }
    }

    /// Readies an index for [`Table::redefine`], and returns what it adds to [`Table::index_bytes`].
    /// It stops, with the index unfinished, as soon as that is over `bytes_max`.
    pub fn build_index_within(&mut self, def: &IndexDef, bytes_max: usize) -> usize {
        let progress = self.index_progress(def);
        // Its size does not depend on which rows agree, and it is quicker to build in one go.
        if def.kind == IndexKind::Ordered && progress.is_none() {
            let (index, mut key) = (Index::new(def.clone()), Vec::new());
            let sizes = (self.rows()).map(|row| index.bytes_for(&self.layout, row, &mut key));
            return sizes.sum();
        }
        let slots = progress.map_or(self.slot_count(), |it| it.slots_left);
        let before = self.index_bytes();
        for steps_left in (1..=slots.div_ceil(MEASURED_SLOTS)).rev() {
            self.build_index(def, steps_left, usize::MAX);
            let has_clash = self.index_progress(def).is_some_and(|it| it.has_clash);
            if has_clash || self.index_bytes() - before > bytes_max {
                break;
            }
        }
        self.index_bytes() - before
    }

    /// Takes a new definition under which the rows and their keys have the same bytes, and builds
    /// what is missing of its indexes. Those that it lacks become spares. Returns the name of a new
    /// unique index that has duplicates; the table must then be redefined without it before
    /// anything else.
    pub fn redefine(&mut self, def: TableDef) -> Option<String> {
        let (rows, mut violated) = (self.len(), None);
        (self.spares).extend(
            self.indexes
                .drain(..)
                .map(|index| SpareIndex::of(index, rows)),
        );
        if def.columns != self.def.columns {
            self.set_added_indexes([]);
            self.survey.take_if(|it| !it.is_of(&def));
        }
        self.layout = def.layout();
        self.indexed_mask = columns_of(def.indexes.iter());
        self.unique_mask = columns_of(def.indexes.iter().filter(|index| index.unique));
        for wanted in &def.indexes {
            match self.finish_index(wanted) {
                Some(mut index) => {
                    index.def.name.clone_from(&wanted.name);
                    self.indexes.push(index);
                }
                None => _ = violated.get_or_insert_with(|| wanted.name.clone()),
            }
        }
        self.def = def;
        violated
    }

    /// Keeps an index that is not unique besides those of its definition, until it is redefined.
    pub fn add_extra_index(&mut self, def: IndexDef) {
        let index = self.finish_index(&def).expect("it is not unique");
        self.indexed_mask.0 |= index.mask.0;
        self.indexes.push(index);
    }

    /// Each with its position, which follows those of the definition's.
    #[inline]
    pub fn extra_indexes(&self) -> impl Iterator<Item = (usize, &IndexDef)> {
        let all = self.indexes.iter().map(|index| &index.def).enumerate();
        all.skip(self.def.indexes.len())
    }

    fn finish_index(&mut self, def: &IndexDef) -> Option<Index> {
        let Some(position) = self.spares.iter().position(|it| it.index.serves_as(def)) else {
            return Index::build(def.clone(), self.indexed(), &|_| true);
        };
        let mut spare = self.spares.swap_remove(position);
        spare.build(self.indexed(), u32::MAX, &mut Vec::new());
        (!spare.has_clash()).then_some(spare.index)
    }

    /// Starts to note the key of each row that is written, for [`Table::take_written_keys`].
    pub fn note_written_keys(&mut self) {
        self.written_keys.get_or_insert_default();
    }

    /// Since the last time, with repeats. Writes that were undone are among them.
    pub fn take_written_keys(&mut self) -> Vec<Vec<u8>> {
        let bytes = self
            .written_keys
            .as_mut()
            .map(mem::take)
            .unwrap_or_default();
        let mut reader = Reader::new(&bytes);
        std::iter::from_fn(|| reader.bytes().ok().map(<[u8]>::to_vec)).collect()
    }

    /// Drops the spare indexes and the survey, and stops noting keys.
    pub fn end_preparations(&mut self) {
        (self.written_keys, self.survey) = (None, None);
        let size_bytes = self.spares.iter().map(SpareIndex::size_bytes).sum();
        free(mem::take(&mut self.spares), size_bytes);
    }

    pub fn set_id(&mut self, id: TableId) {
        self.def.id = id;
    }
}

impl Drop for Table {
    fn drop(&mut self) {
        let size_bytes = self.size_bytes();
        let indexes = (
            mem::take(&mut self.indexes),
            mem::take(&mut self.spares),
            mem::take(&mut self.added),
        );
        free(
            (
                mem::take(&mut self.rows),
                mem::take(&mut self.by_key),
                indexes,
            ),
            size_bytes,
        );
    }
}

/// If no thread can be started, the value is dropped here after all.
pub(super) fn free(value: impl Send + 'static, size_bytes: usize) {
    if size_bytes > FREED_IN_PLACE_BYTES_MAX {
        let thread = std::thread::Builder::new().name("free".into());
        _ = thread.spawn(move || drop(value));
    }
}
