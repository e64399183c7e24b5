//! Works on encoded rows without decoding them: columns, keys, and patches.
//!
//! A patch is a mask with one bit for each column (bit `n % 8` of byte `n / 8`), followed by the
//! values of the marked columns in order.
//!
//! Methods that take a `row` expect one that [`RowLayout::check`] accepts, and panic otherwise.

use crate::{DecodeError, Field, Reader, Type};

#[derive(Clone, Debug, Eq, PartialEq)]
pub struct RowLayout {
    columns: Vec<Column>,
    key: Vec<u16>,
    /// Whether the key's columns come first, which makes a key a prefix of its row.
    key_leads: bool,
}

#[derive(Clone, Debug, Eq, PartialEq)]
struct Column {
    width: Width,
    ty: Type,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
enum Width {
    Varint,
    Fixed(u8),
    Compound,
}

/// A set of column positions.
#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
pub struct ColumnMask(pub u128);

impl ColumnMask {
    pub fn of(columns: &[u16]) -> Self {
        ColumnMask(columns.iter().fold(0, |mask, column| mask | 1 << column))
    }

    #[inline]
    pub fn contains(self, column: usize) -> bool {
        self.0 >> column & 1 == 1
    }

    #[inline]
    pub fn intersects(self, other: ColumnMask) -> bool {
        self.0 & other.0 != 0
    }

    #[inline]
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }
}

impl Column {
    /// Takes this column's value off the front of a valid row.
    #[inline(always)]
    fn split_off<'a>(&self, rest: &mut &'a [u8]) -> &'a [u8] {
        let length = match self.width {
            Width::Varint => {
                rest.iter()
                    .position(|byte| *byte < 0x80)
                    .expect("a valid row")
                    + 1
            }
            Width::Fixed(length) => length.into(),
            Width::Compound => self.compound_length(rest),
        };
        let (value, after) = rest.split_at(length);
        *rest = after;
        value
    }

    fn compound_length(&self, rest: &[u8]) -> usize {
        let value = Reader::new(rest).span(|reader| self.ty.skip(reader));
        value.expect("a valid row").len()
    }
}

impl RowLayout {
    pub fn new(columns: &[Field], key: &[u16]) -> Self {
        let columns = columns.iter().map(|field| Column {
            ty: field.ty.clone(),
            width: match field.ty {
                Type::Bool | Type::U8 | Type::I8 => Width::Fixed(1),
                Type::F32 => Width::Fixed(4),
                Type::F64 => Width::Fixed(8),
                Type::Identity => Width::Fixed(16),
                Type::Timestamp | Type::Duration => Width::Varint,
                _ if field.ty.is_integer() => Width::Varint,
                _ => Width::Compound,
            },
        });
        RowLayout {
            columns: columns.collect(),
            key: key.to_vec(),
            key_leads: key.iter().copied().eq(0..key.len() as u16),
        }
    }

    #[inline]
    pub fn column_count(&self) -> usize {
        self.columns.len()
    }

    #[inline]
    pub fn column_type(&self, column: usize) -> &Type {
        &self.columns[column].ty
    }

    #[inline]
    pub fn key_columns(&self) -> &[u16] {
        &self.key
    }

    /// Checks that `bytes` are exactly one row.
    #[inline]
    pub fn check(&self, bytes: &[u8]) -> Result<(), DecodeError> {
        let mut reader = Reader::new(bytes);
        self.read_row(&mut reader)?;
        reader.finish()
    }

    /// Reads and checks one row.
    #[inline]
    pub fn read_row<'a>(&self, reader: &mut Reader<'a>) -> Result<&'a [u8], DecodeError> {
        reader.span(|reader| self.columns.iter().try_for_each(|c| c.ty.skip(reader)))
    }

    /// Reads and checks one key.
    #[inline]
    pub fn read_key<'a>(&self, reader: &mut Reader<'a>) -> Result<&'a [u8], DecodeError> {
        let mut types = self
            .key
            .iter()
            .map(|&column| self.column_type(column.into()));
        reader.span(|reader| types.try_for_each(|ty| ty.skip(reader)))
    }

    /// Each column's encoded value, in order.
    #[inline]
    pub fn split<'a>(&self, mut row: &'a [u8]) -> impl Iterator<Item = &'a [u8]> {
        self.columns
            .iter()
            .map(move |column| column.split_off(&mut row))
    }

    #[inline]
    pub fn column<'a>(&self, row: &'a [u8], column: usize) -> &'a [u8] {
        self.leading(row, column + 1).1
    }

    /// The first `count` columns together, and the last of them.
    #[inline]
    fn leading<'a>(&self, row: &'a [u8], count: usize) -> (&'a [u8], &'a [u8]) {
        let (mut rest, mut last) = (row, &row[..0]);
        for column in &self.columns[..count] {
            last = column.split_off(&mut rest);
        }
        (&row[..row.len() - rest.len()], last)
    }

    /// Appends the values of `columns`, in that order.
    #[inline]
    pub fn write_columns(&self, row: &[u8], columns: &[u16], out: &mut Vec<u8>) {
        for &column in columns {
            out.extend_from_slice(self.column(row, column.into()));
        }
    }

    /// Appends the sort key of `columns`, in that order.
    pub fn write_ordered(&self, row: &[u8], columns: &[u16], out: &mut Vec<u8>) {
        for column in columns.iter().map(|&column| usize::from(column)) {
            let mut value = Reader::new(self.column(row, column));
            (self.column_type(column).write_ordered(&mut value, out)).expect("a valid row");
        }
    }

    /// The row's key. It is copied into `scratch` only if the key's columns do not come first.
    #[inline]
    pub fn key<'a>(&self, row: &'a [u8], scratch: &'a mut Vec<u8>) -> &'a [u8] {
        if self.key_leads {
            return self.leading(row, self.key.len()).0;
        }
        scratch.clear();
        self.write_columns(row, &self.key, scratch);
        scratch
    }

    #[inline]
    pub fn write_key(&self, row: &[u8], out: &mut Vec<u8>) {
        match self.key_leads {
            true => out.extend_from_slice(self.leading(row, self.key.len()).0),
            false => self.write_columns(row, &self.key, out),
        }
    }

    /// The columns in which two rows differ.
    #[inline]
    pub fn changed(&self, old: &[u8], new: &[u8]) -> ColumnMask {
        let pairs = self.split(old).zip(self.split(new)).enumerate();
        ColumnMask(pairs.fold(0, |mask, (n, (old, new))| {
            mask | u128::from(!same(old, new)) << n
        }))
    }

    /// Appends the patch that turns `old` into `new`, and returns the columns in it.
    #[inline]
    pub fn write_patch(&self, old: &[u8], new: &[u8], out: &mut Vec<u8>) -> ColumnMask {
        let mask_at = out.len();
        out.resize(mask_at + self.mask_bytes(), 0);
        let mut changed = 0;
        for (column, (old, new)) in self.split(old).zip(self.split(new)).enumerate() {
            if !same(old, new) {
                changed |= 1 << column;
                out[mask_at + column / 8] |= 1 << (column % 8);
                out.extend_from_slice(new);
            }
        }
        ColumnMask(changed)
    }

    /// Reads the mask that opens a patch.
    #[inline]
    pub fn read_mask(&self, reader: &mut Reader<'_>) -> Result<ColumnMask, DecodeError> {
        let bytes = reader.take(self.mask_bytes())?.iter().rev();
        let mask = bytes.fold(0, |mask, &byte| mask << 8 | u128::from(byte));
        match mask.unbounded_shr(self.columns.len() as u32) {
            0 => Ok(ColumnMask(mask)),
            _ => Err(DecodeError::UnknownColumn),
        }
    }

    /// Reads and checks a patch, appends `old` with it applied, and returns the columns in it.
    #[inline]
    pub fn apply_patch(
        &self,
        old: &[u8],
        patch: &mut Reader<'_>,
        out: &mut Vec<u8>,
    ) -> Result<ColumnMask, DecodeError> {
        let mask = self.read_mask(patch)?;
        for (column, old) in self.split(old).enumerate() {
            out.extend_from_slice(match mask.contains(column) {
                true => patch.span(|patch| self.column_type(column).skip(patch))?,
                false => old,
            });
        }
        Ok(mask)
    }

    #[inline]
    fn mask_bytes(&self) -> usize {
        self.columns.len().div_ceil(8)
    }
}

/// Most columns are a few bytes long, which a call to `memcmp` would dwarf.
#[inline(always)]
fn same(left: &[u8], right: &[u8]) -> bool {
    left.len() == right.len() && left.iter().zip(right).all(|(left, right)| left == right)
}
