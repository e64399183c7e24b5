//! What the [added indexes](super::added_indexes) would take if each had every row, under a key of
//! its own. Every copy of the table knows that, though only one keeps them.
//!
//! A column counts as the longest value of its type. Only where that has no bound are the rows measured.

use super::Table;
use crate::index::Index;
use crate::small_bytes::SmallBytes;
use worldkeep_schema::{ColumnMask, IndexDef, IndexKind, RowLayout, TableDef, Type};

#[derive(Clone, Debug, Default)]
pub(super) struct AddedSizes {
    indexes: Vec<IndexSize>,
    /// The columns whose distinct values the table's owner counts.
    tallies: Vec<(ColumnMask, IndexSize)>,
    measured: Vec<MeasuredColumn>,
    /// The columns of `measured`.
    pub(super) mask: ColumnMask,
}

#[derive(Clone, Debug)]
struct IndexSize {
    kind: IndexKind,
    /// Of one key, without the columns that are measured.
    bounded_bytes: usize,
    measured: Vec<u16>,
}

#[derive(Clone, Debug)]
struct MeasuredColumn {
    position: u16,
    ty: Type,
    /// Of all its values, as sort keys.
    bytes: usize,
}

impl IndexSize {
    fn of(index: &IndexDef, table: &TableDef) -> Self {
        let key = table
            .key
            .iter()
            .filter(|_| index.kind == IndexKind::Ordered);
        let columns = index.columns.iter().chain(key).copied();
        let bound = |column: u16| key_bytes_max(&table.columns[usize::from(column)].ty);
        IndexSize {
            kind: index.kind,
            bounded_bytes: columns.clone().filter_map(bound).sum(),
            measured: columns.filter(|&it| bound(it).is_none()).collect(),
        }
    }

    fn bytes(&self, rows: usize, bytes_of_column: impl Fn(u16) -> usize) -> usize {
        let measured: usize = self.measured.iter().copied().map(bytes_of_column).sum();
        // A sum does not tell which keys are short enough to lie in their entries.
        let long_keys = match self.measured.is_empty() {
            true => rows * SmallBytes::heap_bytes(self.bounded_bytes),
            false => (rows * self.bounded_bytes + measured) * 9 / 8,
        };
        rows * Index::entry_bytes_max(self.kind) + long_keys
    }
}

fn key_bytes_max(ty: &Type) -> Option<usize> {
    let parts = || Option::<Vec<_>>::from_iter(ty.children().into_iter().map(key_bytes_max));
    Some(match ty {
        Type::Bool | Type::U8 | Type::I8 => 1,
        Type::U16 | Type::I16 => 3,
        Type::U32 | Type::I32 => 5,
        Type::U64 | Type::I64 | Type::F32 | Type::F64 | Type::Timestamp | Type::Duration => 9,
        Type::Identity => 16,
        Type::Array(element, length) => key_bytes_max(element)? * *length,
        Type::Struct(_) => parts()?.into_iter().sum(),
        Type::Option(_) | Type::Enum(_) => 2 + parts()?.into_iter().max().unwrap_or(0),
        _ => return None,
    })
}

fn key_bytes(layout: &RowLayout, row: &[u8], column: u16, key: &mut Vec<u8>) -> usize {
    key.clear();
    layout.write_ordered(row, &[column], key);
    key.len()
}

impl AddedSizes {
    /// `step` adds the row's `changed` columns, or takes them away.
    #[inline]
    pub(super) fn count(
        &mut self,
        (layout, row): (&RowLayout, &[u8]),
        changed: ColumnMask,
        step: fn(usize, usize) -> usize,
        key: &mut Vec<u8>,
    ) {
        for column in &mut self.measured {
            if changed.contains(column.position.into()) {
                column.bytes = step(column.bytes, key_bytes(layout, row, column.position, key));
            }
        }
    }

    /// Keeps the measures of the columns that `follow` can move.
    /// [`Table::count_added_indexes`] must come after it.
    pub(super) fn move_columns(&mut self, follow: impl Fn(&mut [u16]) -> bool) {
        self.indexes.clear();
        self.tallies.clear();
        (self.measured).retain_mut(|it| follow(std::slice::from_mut(&mut it.position)));
        self.set_mask();
    }

    fn set_mask(&mut self) {
        let masks = self
            .measured
            .iter()
            .map(|it| ColumnMask::of(&[it.position]));
        self.mask = masks.collect();
    }
}

impl Table {
    /// Has [`Table::added_bytes`] count these, and a map of the keys that each of the `tallies` would
    /// have. It takes a pass over the rows for each column that must be measured and was not before.
    pub fn count_added_indexes(
        &mut self,
        defs: impl Iterator<Item = IndexDef>,
        tallies: &[IndexDef],
    ) {
        let indexes = Vec::from_iter(defs.map(|index| IndexSize::of(&index, &self.def)));
        let tally = |it: &IndexDef| (ColumnMask::of(&it.columns), IndexSize::of(it, &self.def));
        let tallies = Vec::from_iter(tallies.iter().map(tally));
        let all = indexes.iter().chain(tallies.iter().map(|it| &it.1));
        let mut positions = Vec::from_iter(all.flat_map(|it| it.measured.clone()));
        positions.sort_unstable();
        positions.dedup();
        let measure = |position: u16| {
            let ty = self.def.columns[usize::from(position)].ty.clone();
            let mut known = self.added_sizes.measured.iter();
            let bytes = match known.find(|it| it.position == position && it.ty == ty) {
                Some(known) => known.bytes,
                None => self.column_bytes(position, self.rows()),
            };
            MeasuredColumn {
                position,
                ty,
                bytes,
            }
        };
        self.added_sizes.measured = positions.into_iter().map(measure).collect();
        (self.added_sizes.indexes, self.added_sizes.tallies) = (indexes, tallies);
        self.added_sizes.set_mask();
    }

    pub(super) fn measure_loaded_rows(&mut self) {
        for at in 0..self.added_sizes.measured.len() {
            let position = self.added_sizes.measured[at].position;
            self.added_sizes.measured[at].bytes = self.column_bytes(position, self.rows());
        }
    }

    /// About the most that its added indexes take in the copy that keeps them.
    pub fn added_bytes(&self) -> usize {
        let AddedSizes {
            indexes,
            tallies,
            measured,
            ..
        } = &self.added_sizes;
        let of_column = |position| {
            let column = measured.iter().find(|it| it.position == position);
            column.expect("each is measured").bytes
        };
        let of_tallies = tallies.iter().map(|(columns, size)| {
            let covering = self
                .indexes
                .iter()
                .filter(|it| it.mask.0 & columns.0 == columns.0);
            let of_keys = covering.filter_map(Index::groups).map(|it| it.size_bytes());
            of_keys.fold(size.bytes(self.len(), of_column), usize::min)
        });
        let of_indexes = indexes.iter().map(|it| it.bytes(self.len(), of_column));
        of_indexes.chain(of_tallies).sum()
    }

    /// What [`Table::added_bytes`] would be under the definition `new`, whose columns take this much as sort keys.
    pub fn added_bytes_under(
        &self,
        new: &TableDef,
        defs: impl Iterator<Item = IndexDef>,
        of_column: impl Fn(u16) -> usize,
    ) -> usize {
        (defs.map(|index| IndexSize::of(&index, new).bytes(self.len(), &of_column))).sum()
    }

    /// About what all values of a column take as sort keys.
    pub fn estimated_key_bytes(&self, column: u16) -> usize {
        let sample = self.sample();
        self.scale_up(
            self.column_bytes(column, sample.iter().copied()),
            sample.len(),
        )
    }

    fn column_bytes<'a>(&self, column: u16, rows: impl Iterator<Item = &'a [u8]>) -> usize {
        let mut key = Vec::new();
        (rows.map(|row| key_bytes(&self.layout, row, column, &mut key))).sum()
    }
}
