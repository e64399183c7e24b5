//! Gives columns wider types without a second copy of the table, and without a pause.
//!
//! The [slots](crate::slots) widen each row when it is first reached. The checksum and the size cannot
//! wait for that. So a *survey* works out ahead, in steps, what they will be, and follows later writes.

use super::Table;
use super::added_columns::Fills;
use super::lengths::Lengths;
use crate::heap::Heap;
use crate::slots::Revision;
use crate::small_bytes::SmallBytes;
use crate::{SlotId, Widening};
use std::cell::RefCell;
use std::mem;
use std::sync::Arc;
use worldkeep_schema::limits::ROW_BYTES_MAX;
use worldkeep_schema::short::append;
use worldkeep_schema::{Codec, RowLayout, TableDef, TableId, Type};
use xxhash_rust::xxh3::xxh3_64;

thread_local! {
    /// Any thread that reads a row may have to widen it.
    static ROW: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

/// A column's position, and its new type.
#[derive(Clone, Debug, Codec, Eq, PartialEq)]
pub struct WiderColumn {
    pub column: u16,
    pub ty: Type,
}

impl WiderColumn {
    /// `def` with these types. `None` unless they ascend by position, [widen](Widening::between)
    /// its columns, and leave its key alone.
    pub fn apply_all(wider: &[WiderColumn], def: &TableDef) -> Option<TableDef> {
        RowWidening::new(wider, def).map(|it| it.new_def)
    }
}

#[derive(Debug)]
struct RowWidening {
    wider: Vec<WiderColumn>,
    old_def: TableDef,
    new_def: TableDef,
    old: RowLayout,
    new: RowLayout,
    /// For each column up to the last that changes.
    steps: Vec<Option<Widening>>,
}

impl RowWidening {
    fn new(wider: &[WiderColumn], def: &TableDef) -> Option<Self> {
        let (mut new_def, mut steps) = (def.clone(), Vec::new());
        for WiderColumn { column, ty } in wider {
            let position = usize::from(*column);
            let field = new_def.columns.get_mut(position)?;
            if position < steps.len() || def.key.contains(column) {
                return None;
            }
            steps.resize(position, None);
            steps.push(Some(Widening::between(&field.ty, ty)?));
            (field.ty, field.default) = (ty.clone(), None);
        }
        Some(RowWidening {
            wider: wider.to_vec(),
            old: def.layout(),
            new: new_def.layout(),
            old_def: def.clone(),
            new_def,
            steps,
        })
    }

    /// Shows `take` the row that `cross` makes, column by column.
    #[inline]
    fn copy<T>(
        &self,
        (layout, row): (&RowLayout, &[u8]),
        cross: impl Fn(&Widening, &[u8], &mut Vec<u8>),
        take: impl FnOnce(&[u8]) -> T,
    ) -> T {
        ROW.with_borrow_mut(|out| {
            let (mut copied, mut end) = (0, 0);
            out.clear();
            for (step, value) in self.steps.iter().zip(layout.split(row)) {
                end += value.len();
                if let Some(step) = step {
                    append(out, &row[copied..end - value.len()]);
                    cross(step, value, out);
                    copied = end;
                }
            }
            append(out, &row[copied..]);
            take(out)
        })
    }

    #[inline]
    fn with_wider<T>(&self, row: &[u8], take: impl FnOnce(&[u8]) -> T) -> T {
        self.copy((&self.old, row), Widening::apply, take)
    }
}

impl Revision<SmallBytes> for RowWidening {
    fn apply(&self, row: &SmallBytes, heap: Option<&Heap>) -> SmallBytes {
        self.with_wider(row, |it| SmallBytes::loose_or_in(it, heap))
    }

    fn revert(&self, row: &SmallBytes, heap: Option<&Heap>) -> SmallBytes {
        self.copy((&self.new, row), Widening::revert, |it| {
            SmallBytes::loose_or_in(it, heap)
        })
    }
}

/// What the table's totals will be once its rows are widened.
#[derive(Clone, Debug)]
pub(super) struct Survey {
    widening: Arc<RowWidening>,
    /// It has the rows in the slots below this, which is `u32::MAX` once it has seen them all.
    end: u32,
    row_sum: u64,
    lengths: Lengths,
    oversized_rows: usize,
}

impl Survey {
    fn new(widening: RowWidening) -> Self {
        Survey {
            widening: Arc::new(widening),
            end: 0,
            row_sum: 0,
            lengths: Lengths::default(),
            oversized_rows: 0,
        }
    }

    /// Whether it was begun for a table with these columns.
    pub(super) fn is_of(&self, def: &TableDef) -> bool {
        self.widening.old_def.columns == def.columns
    }

    fn measure(&self, slot: SlotId, row: &[u8]) -> Option<(u64, usize)> {
        (slot.0 < self.end).then(|| self.widening.with_wider(row, |it| (xxh3_64(it), it.len())))
    }

    pub(super) fn add(&mut self, slot: SlotId, row: &[u8]) {
        if let Some((hash, length)) = self.measure(slot, row) {
            self.row_sum = self.row_sum.wrapping_add(hash);
            self.lengths.add(length);
            self.oversized_rows += usize::from(length > ROW_BYTES_MAX);
        }
    }

    pub(super) fn remove(&mut self, slot: SlotId, row: &[u8]) {
        if let Some((hash, length)) = self.measure(slot, row) {
            self.row_sum = self.row_sum.wrapping_sub(hash);
            self.lengths.remove(length);
            self.oversized_rows -= usize::from(length > ROW_BYTES_MAX);
        }
    }
}

/// What it takes to undo [`Table::widen_columns`].
#[derive(Debug)]
pub struct WidenedColumns {
    /// With the totals that the table had before.
    survey: Box<Survey>,
    fills: Fills,
}

impl WidenedColumns {
    pub fn table(&self) -> TableId {
        self.survey.widening.old_def.id
    }
}

impl Table {
    fn survey_for(&self, wider: &[WiderColumn]) -> Option<&Survey> {
        (self.survey.as_deref()).filter(|it| it.widening.wider == wider)
    }

    fn complete_survey_for(&self, wider: &[WiderColumn]) -> Option<&Survey> {
        (self.survey_for(wider)).filter(|it| it.end >= self.slot_count())
    }

    /// `None` unless it has begun to survey its rows for these columns.
    pub fn slots_to_survey(&self, wider: &[WiderColumn]) -> Option<u32> {
        Some(
            self.slot_count()
                .saturating_sub(self.survey_for(wider)?.end),
        )
    }

    /// Does one of the `steps_left` that come before [`Table::widen_columns`]. The columns must
    /// pass [`WiderColumn::apply_all`].
    pub fn survey(&mut self, wider: &[WiderColumn], steps_left: u32) {
        if self.survey_for(wider).is_none() {
            let widening = RowWidening::new(wider, &self.def).expect("they were checked");
            self.survey = Some(Box::new(Survey::new(widening)));
        }
        let survey = self.survey.as_mut().expect("it has begun");
        let (first, left) = (
            survey.end,
            self.rows.slot_count().saturating_sub(survey.end),
        );
        let count = left.div_ceil(steps_left.max(1));
        survey.end = if count < left { first + count } else { !0 };
        for slot in (first..first + count).map(SlotId) {
            if let Some(row) = self.rows.get(slot) {
                survey.add(slot, row);
            }
        }
    }

    /// Whether its survey has met a row that would be too long.
    pub fn has_oversized_rows(&self) -> bool {
        (self.survey.as_ref()).is_some_and(|it| it.oversized_rows > 0)
    }

    /// No row will be longer. `None` until the survey is complete.
    pub fn widened_row_bytes_bound(&self, wider: &[WiderColumn]) -> Option<usize> {
        Some(self.complete_survey_for(wider)?.lengths.longest)
    }

    /// What [`Table::size_bytes`] and [`Table::row_bytes`] gain if these columns are widened, and
    /// each row then gets `extra` bytes. It goes by a sample until their survey is complete.
    pub fn growth_bytes(&self, wider: &[WiderColumn], extra: usize) -> (usize, usize) {
        let growth = |old: &Lengths, new: &Lengths| {
            let new = new.grown_by(extra);
            let heap_bytes = new.heap_bytes.saturating_sub(old.heap_bytes);
            (heap_bytes, new.bytes.saturating_sub(old.bytes))
        };
        if wider.is_empty() {
            return growth(&self.lengths, &self.lengths);
        }
        if let Some(survey) = self.complete_survey_for(wider) {
            return growth(&self.lengths, &survey.lengths);
        }
        let widening = RowWidening::new(wider, &self.def).expect("they were checked");
        let (mut old, mut new, sample) = (Lengths::default(), Lengths::default(), self.sample());
        for row in &sample {
            old.add(row.len());
            new.add(widening.with_wider(row, <[u8]>::len));
        }
        let scaled = |bytes| self.scale_up(bytes, sample.len());
        let (heap_bytes, bytes) = growth(&old, &new);
        (scaled(heap_bytes), scaled(bytes))
    }

    /// Takes the types of its survey, which must be complete and have no oversized rows. It has no
    /// [fills](Table::fills) afterward. [`Table::redefine`] must follow.
    pub fn widen_columns(&mut self) -> WidenedColumns {
        let mut survey = self.survey.take().expect("it was surveyed");
        assert!(survey.end == u32::MAX && survey.oversized_rows == 0);
        self.rows.revise(survey.widening.clone());
        self.trade_totals(&mut survey, |it| &it.new_def);
        let fills = mem::take(&mut self.fills);
        WidenedColumns { survey, fills }
    }

    /// All later changes must have been undone. [`Table::redefine`] must follow.
    pub fn undo_widened_columns(&mut self, WidenedColumns { mut survey, fills }: WidenedColumns) {
        self.rows.revert(survey.widening.clone());
        self.trade_totals(&mut survey, |it| &it.old_def);
        (self.fills, self.survey) = (fills, Some(survey));
    }

    /// Also takes one side's columns, and drops the indexes on those that differ.
    fn trade_totals(&mut self, survey: &mut Survey, side: fn(&RowWidening) -> &TableDef) {
        mem::swap(&mut self.row_sum, &mut survey.row_sum);
        mem::swap(&mut self.lengths, &mut survey.lengths);
        let wider = &survey.widening.wider;
        self.take_columns(side(&survey.widening), |columns| {
            wider.iter().all(|it| !columns.contains(&it.column))
        });
    }
}
