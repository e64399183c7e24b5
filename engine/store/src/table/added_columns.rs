//! Adds columns to a table without a pass over its rows.
//!
//! The value that the existing rows get is the column's *fill*. The [slots](crate::slots) put it
//! into each row when that is first reached. The checksum cannot wait for that, so a row's hash
//! leaves out each added column that still has its fill, and so is what it was before.

use super::Table;
use super::lengths::Lengths;
use crate::heap::Heap;
use crate::index::Index;
use crate::slots::Revision;
use crate::small_bytes::SmallBytes;
use smallvec::SmallVec;
use std::mem;
use std::sync::Arc;
use worldkeep_schema::short::same;
use worldkeep_schema::{Codec, ColumnMask, Reader, RowLayout, TableDef};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// For a short value XXH3 only XORs its seed into the input, so a small rank would merely turn one
/// small value into another.
const RANK_SPREAD: u64 = 0x9e37_79b9_7f4a_7c15;

type RowBuffer = SmallVec<[u8; 256]>;

/// An added column's position, and the value that it got in the rows that were there before it.
#[derive(Clone, Debug, Codec, Eq, PartialEq)]
pub struct Fill {
    pub column: u16,
    pub value: Vec<u8>,
}

impl Fill {
    /// `def` as it was without these columns. `None` unless they are different ones of its columns,
    /// with valid values, and in neither its key nor an index.
    pub fn remove_all(fills: &[Fill], def: &TableDef) -> Option<TableDef> {
        let mut seen = ColumnMask::default();
        for Fill { column, value } in fills {
            let field = def.columns.get(usize::from(*column))?;
            RowLayout::new(std::slice::from_ref(field), &[])
                .check(value)
                .ok()?;
            seen |= ColumnMask::of(&[*column]);
        }
        let (kept, mut before) = (kept_positions(fills, def), def.clone());
        before.columns = (kept.iter().map(|&it| def.columns[usize::from(it)].clone())).collect();
        let fits = move_back(&mut before.key, &kept)
            && (before.indexes.iter_mut()).all(|index| move_back(&mut index.columns, &kept));
        (fits && seen.count() == fills.len()).then_some(before)
    }

    /// How much longer they make a row.
    pub fn bytes_of(fills: &[Fill]) -> usize {
        fills.iter().map(|fill| fill.value.len()).sum()
    }
}

/// Where in `def` each of the earlier columns is.
fn kept_positions(fills: &[Fill], def: &TableDef) -> Vec<u16> {
    let is_kept = |position: &u16| fills.iter().all(|fill| fill.column != *position);
    (0..def.columns.len() as u16).filter(is_kept).collect()
}

/// Returns whether all of them are among the `kept`.
fn move_back(columns: &mut [u16], kept: &[u16]) -> bool {
    (columns.iter_mut()).all(|it| kept.binary_search(it).map(|old| *it = old as u16).is_ok())
}

/// All the columns that a table has gained since it was last rewritten.
#[derive(Clone, Debug, Default)]
pub(super) struct Fills {
    /// In the order of the columns, each with its place in the order in which they came.
    ranked: Vec<(u64, Fill)>,
}

impl Fills {
    #[inline(always)]
    pub(super) fn hash(&self, layout: &RowLayout, row: &[u8]) -> u64 {
        match self.is_empty() {
            true => xxh3_64(row),
            false => self.hash_around(layout, row, RANK_SPREAD),
        }
    }

    /// The hash that images of format 3 have.
    pub(super) fn former_hash(&self, layout: &RowLayout, row: &[u8]) -> u64 {
        self.hash_around(layout, row, 1)
    }

    #[inline]
    pub(super) fn is_empty(&self) -> bool {
        self.ranked.is_empty()
    }

    /// The hash of the first columns, seeded with those added ones that have changed.
    fn hash_around<'a>(&self, layout: &RowLayout, row: &'a [u8], spread: u64) -> u64 {
        let (mut values, mut next_column) = (layout.split(row), 0);
        let (mut first, mut joined) = (&row[..0], RowBuffer::new());
        let (mut rest, mut seed) = (row, 0);
        // Nothing is copied while the first columns are in one piece.
        let mut keep = |piece: &'a [u8]| match (piece, first) {
            (&[], _) => {}
            (_, &[]) => first = piece,
            _ => joined.extend_from_slice(piece),
        };
        for (rank, fill) in &self.ranked {
            let between = values.by_ref().take(usize::from(fill.column - next_column));
            let (piece, after) = rest.split_at(between.map(<[u8]>::len).sum());
            let value = values.next().expect("a column of the table");
            keep(piece);
            if !same(value, &fill.value) {
                seed = xxh3_64_with_seed(value, seed ^ rank.wrapping_mul(spread));
            }
            (rest, next_column) = (&after[value.len()..], fill.column + 1);
        }
        keep(rest);
        if joined.is_empty() {
            return xxh3_64_with_seed(first, seed);
        }
        joined.insert_from_slice(0, first);
        xxh3_64_with_seed(&joined, seed)
    }

    fn checksum(&self) -> u64 {
        let hashes = self.ranked.iter().map(|it| xxh3_64(&it.to_bytes()));
        hashes.fold(0, u64::wrapping_add)
    }
}

/// Turns a row into one with more columns.
#[derive(Debug)]
struct Insertion {
    old: RowLayout,
    /// In the order of the columns.
    fills: Vec<Fill>,
}

impl Insertion {
    /// Copies the earlier columns, and calls `meet` at the place of each added one.
    fn copy(
        &self,
        row: &[u8],
        heap: Option<&Heap>,
        meet: impl Fn(&[u8], &mut &[u8], &mut RowBuffer),
    ) -> SmallBytes {
        let (mut rest, mut out, mut copied) = (row, RowBuffer::new(), 0);
        for (added, fill) in self.fills.iter().enumerate() {
            let (mut reader, before) = (Reader::new(rest), usize::from(fill.column) - added);
            for column in mem::replace(&mut copied, before)..before {
                (self.old.column_type(column).skip(&mut reader)).expect("a valid row");
            }
            out.extend_from_slice(&rest[..rest.len() - reader.rest().len()]);
            rest = reader.rest();
            meet(&fill.value, &mut rest, &mut out);
        }
        out.extend_from_slice(rest);
        SmallBytes::loose_or_in(&out, heap)
    }
}

impl Revision<SmallBytes> for Insertion {
    fn apply(&self, row: &SmallBytes, heap: Option<&Heap>) -> SmallBytes {
        self.copy(row, heap, |fill, _, out| out.extend_from_slice(fill))
    }

    fn revert(&self, row: &SmallBytes, heap: Option<&Heap>) -> SmallBytes {
        self.copy(row, heap, |fill, rest, _| {
            *rest = rest
                .strip_prefix(fill)
                .expect("a row that is as it was filled")
        })
    }
}

/// What it takes to undo [`Table::add_columns`].
#[derive(Debug)]
pub struct AddedColumns {
    insertion: Arc<Insertion>,
    def: TableDef,
    fills: Vec<Fill>,
    lengths: Lengths,
}

impl AddedColumns {
    pub fn table(&self) -> worldkeep_schema::TableId {
        self.def.id
    }
}

impl Table {
    /// Takes the columns of `def`, which but for these must read the rows as they are.
    /// [`Table::redefine`] must follow.
    pub fn add_columns(&mut self, def: &TableDef, mut fills: Vec<Fill>) -> AddedColumns {
        fills.sort_by_key(|fill| fill.column);
        let (kept, earlier) = (kept_positions(&fills, def), self.fills());
        let moved = earlier.iter().map(|fill| Fill {
            column: kept[usize::from(fill.column)],
            value: fill.value.clone(),
        });
        self.set_fills(moved.chain(fills.clone()).collect());
        let grown = self.lengths.grown_by(Fill::bytes_of(&fills));
        let old = self.layout.clone();
        let added = AddedColumns {
            insertion: Arc::new(Insertion { old, fills }),
            def: self.def.clone(),
            fills: earlier,
            lengths: mem::replace(&mut self.lengths, grown),
        };
        if !added.insertion.fills.is_empty() {
            self.rows.revise(added.insertion.clone());
        }
        self.take_columns(def, |columns| {
            (columns.iter_mut()).for_each(|it| *it = kept[usize::from(*it)]);
            true
        });
        added
    }

    /// All later changes must have been undone. [`Table::redefine`] must follow.
    pub fn undo_added_columns(&mut self, added: AddedColumns) {
        let kept = kept_positions(&added.insertion.fills, &self.def);
        self.set_fills(added.fills);
        self.lengths = added.lengths;
        if !added.insertion.fills.is_empty() {
            self.rows.revert(added.insertion);
        }
        self.take_columns(&added.def, |columns| move_back(columns, &kept));
    }

    /// No index holds a column's position in its entries, so those that `follow` can move are kept.
    pub(super) fn take_columns(&mut self, def: &TableDef, follow: impl Fn(&mut [u16]) -> bool) {
        self.survey = None;
        self.def.columns.clone_from(&def.columns);
        self.def.key.clone_from(&def.key);
        (self.layout, self.key_mask) = (def.layout(), ColumnMask::of(&def.key));
        self.added_sizes.move_columns(&follow);
        let follow = |index: &mut Index| {
            let is_kept = follow(&mut index.def.columns);
            index.mask = ColumnMask::of(&index.def.columns);
            is_kept
        };
        self.indexes.retain_mut(follow);
        self.spares.retain_mut(|spare| follow(&mut spare.index));
        self.added.retain_mut(|added| follow(&mut added.index));
    }

    /// Those of all the columns that it has gained, oldest first. Its checksum depends on them.
    pub fn fills(&self) -> Vec<Fill> {
        let mut ranked = self.fills.ranked.clone();
        ranked.sort_by_key(|&(rank, _)| rank);
        ranked.into_iter().map(|(_, fill)| fill).collect()
    }

    /// Gives a table that is about to be loaded the [fills](Table::fills) of its original. Returns
    /// whether they can be that.
    pub fn load_fills(&mut self, fills: Vec<Fill>) -> bool {
        let bare = TableDef {
            indexes: Vec::new(),
            ..self.def.clone()
        };
        let is_valid = self.is_empty() && Fill::remove_all(&fills, &bare).is_some();
        if is_valid {
            self.set_fills(fills);
        }
        is_valid
    }

    fn set_fills(&mut self, fills: Vec<Fill>) {
        let mut ranked = Vec::from_iter((1..).zip(fills));
        ranked.sort_by_key(|(_, fill)| fill.column);
        let old = mem::replace(&mut self.fills, Fills { ranked });
        self.row_sum =
            (self.row_sum.wrapping_sub(old.checksum())).wrapping_add(self.fills.checksum());
    }

    /// Fills in about this many bytes of the rows that nothing has reached yet, since every read is
    /// a little slower while there are any. Returns whether some are left.
    pub fn fill_rows(&mut self, mut bytes: usize) -> bool {
        self.rows.pack();
        self.rows.sweep(|row| {
            bytes = bytes.saturating_sub(size_of::<SmallBytes>() + row.map_or(0, |it| it.len()));
            bytes > 0
        })
    }

    /// No row is longer. Copies of a table may differ in it.
    pub fn row_bytes_bound(&self) -> usize {
        self.lengths.longest
    }
}
