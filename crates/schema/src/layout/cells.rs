//! Lets the cell of a row in its table's [`Grid`] be read as if it were further columns, one for each axis.
//!
//! They are not stored or sent. To searches and views they are the columns of cells that a game would
//! otherwise keep by hand.

use super::RowLayout;
use crate::limits::FIRST_CELL_COLUMN;
use crate::{Codec, ColumnMask, Grid, IndexDef, Type};
use std::sync::LazyLock;

/// By cell, its length and its bytes. A column's value is a slice, and this one's is not in the row.
static ENCODINGS: LazyLock<Box<[[u8; 4]]>> = LazyLock::new(|| {
    let mut bytes = Vec::new();
    let encode = |cell: u16| {
        bytes.clear();
        (cell as i16).encode(&mut bytes);
        let length = bytes.len() as u8;
        bytes.resize(3, 0);
        [length, bytes[0], bytes[1], bytes[2]]
    };
    (0..=u16::MAX).map(encode).collect()
});

#[derive(Clone, Debug)]
pub(super) struct Cells {
    grid: Grid,
    axes: Vec<u16>,
    mask: ColumnMask,
}

#[inline]
fn encoding_of(cell: i16) -> &'static [u8] {
    let [length, bytes @ ..] = &ENCODINGS[usize::from(cell as u16)];
    &bytes[..usize::from(*length)]
}

impl RowLayout {
    /// Takes the first of these that is a grid.
    pub(crate) fn with_cells_of(mut self, indexes: &[IndexDef]) -> Self {
        self.cells = indexes.iter().find_map(|index| {
            let (grid, (_, axes)) = (index.grid?, index.grid?.split(&index.columns));
            let (mask, axes) = (ColumnMask::of(axes), axes.to_vec());
            Some(Box::new(Cells { grid, axes, mask }))
        });
        self
    }

    /// The table's grid, with the columns that are its axes.
    #[inline]
    pub fn grid(&self) -> Option<(Grid, &[u16])> {
        (self.cells.as_deref()).map(|it| (it.grid, &it.axes[..]))
    }

    /// The value of a column that [can be an axis](Grid::takes).
    #[inline]
    pub fn coordinate(&self, row: &[u8], column: u16) -> f64 {
        fn decode<T: Codec>(bytes: &[u8]) -> T {
            T::from_bytes(bytes).expect("a valid row")
        }
        let (start, column) = (
            self.leading_length(row, column.into()),
            &self.columns[usize::from(column)],
        );
        let bytes = &row[start..column.end(row, start)];
        match *column.ty {
            Type::F32 => decode::<f32>(bytes).into(),
            Type::F64 => decode(bytes),
            Type::U8 => bytes[0].into(),
            Type::I8 => decode::<i8>(bytes).into(),
            Type::I16 | Type::I32 | Type::I64 | Type::Timestamp => decode::<i64>(bytes) as f64,
            _ => decode::<u64>(bytes) as f64,
        }
    }

    /// The `changed` columns of an update, and those of the cells that it has left.
    #[inline]
    pub fn with_changed_cells(&self, changed: ColumnMask, old: &[u8], new: &[u8]) -> ColumnMask {
        match self.cells.as_deref() {
            Some(cells) if cells.mask.intersects(changed) => {
                changed | self.changed_cells(cells, old, new)
            }
            _ => changed,
        }
    }

    #[inline(never)]
    fn changed_cells(&self, cells: &Cells, old: &[u8], new: &[u8]) -> ColumnMask {
        let axes = cells.axes.iter().zip(FIRST_CELL_COLUMN..);
        let left = axes.filter(|it| !self.is_in_one_cell(cells.grid, *it.0, [old, new]));
        left.map(|(_, column)| ColumnMask(1 << column)).collect()
    }

    /// Whether two rows are in the same cell of any grid, along one axis.
    #[inline]
    pub fn is_in_one_cell(&self, grid: Grid, axis: u16, [old, new]: [&[u8]; 2]) -> bool {
        grid.cell_at(self.coordinate(old, axis)) == grid.cell_at(self.coordinate(new, axis))
    }

    /// The value of a column from [`FIRST_CELL_COLUMN`] on.
    #[inline(never)]
    pub(super) fn cell(&self, row: &[u8], column: usize) -> &'static [u8] {
        let Cells { grid, axes, .. } = self.cells.as_deref().expect("a column of the table");
        encoding_of(grid.cell_at(self.coordinate(row, axes[column - FIRST_CELL_COLUMN])))
    }

    /// Those of `columns` that are cells.
    #[inline]
    pub fn cell_columns(&self, columns: ColumnMask) -> impl Iterator<Item = usize> + use<> {
        let axes = self.cells.as_deref().map_or(0, |it| it.axes.len());
        (FIRST_CELL_COLUMN..FIRST_CELL_COLUMN + axes).filter(move |&it| columns.contains(it))
    }

    /// Goes on with [`RowLayout::number_of`], which has come to a number of some bytes.
    #[inline(never)]
    pub(super) fn add_cells_to_number(
        &self,
        row: &[u8],
        columns: ColumnMask,
        (mut number, mut length): (u64, usize),
        bytes_max: usize,
    ) -> Option<u64> {
        for column in self.cell_columns(columns) {
            for &byte in self.cell(row, column) {
                number |= u64::from(byte).unbounded_shl(8 * length as u32);
                length += 1;
            }
        }
        (length <= bytes_max).then_some(number)
    }
}
