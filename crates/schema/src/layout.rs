//! Works on encoded rows without decoding them: columns, keys, and patches.
//!
//! A patch is a mask with one bit for each column (bit `n % 8` of byte `n / 8`), followed by the
//! values of the marked columns in order.
//!
//! Methods that take a `row` expect one that [`RowLayout::check`] accepts, and panic otherwise.

use crate::short::{append, common_length, copy, same};
use crate::{DecodeError, Field, Reader, Type};

const SHORT_ROW_BYTES_MAX: usize = 56;
/// Room for such a row and its mask.
const SHORT_PATCH_BYTES: usize = 64;

#[derive(Clone, Debug, Eq, PartialEq)]
pub struct RowLayout {
    columns: Vec<Column>,
    key: Vec<u16>,
    /// Whether the key's columns come first, which makes a key a prefix of its row.
    key_leads: bool,
    /// That of the first column if it is the whole key, as it mostly is.
    key_width: Width,
}

#[derive(Clone, Debug, Eq, PartialEq)]
struct Column {
    width: Width,
    /// A first byte below this is a whole value.
    one_byte_below: u16,
    /// Boxed, so that the columns of a row lie in few cache lines.
    ty: Box<Type>,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
enum Width {
    /// With the number of bits that its value may have.
    Varint(u8),
    /// Any bytes of this length are a value.
    Fixed(u8),
    Bool,
    Compound,
}

/// A set of column positions.
#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
pub struct ColumnMask(pub u128);

impl ColumnMask {
    pub const ALL: ColumnMask = ColumnMask(u128::MAX);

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

    /// Whether it has every column of `other`.
    #[inline]
    pub fn includes(self, other: ColumnMask) -> bool {
        other.0 & !self.0 == 0
    }

    #[inline]
    pub fn count(self) -> usize {
        self.0.count_ones() as usize
    }
}

impl std::ops::BitOr for ColumnMask {
    type Output = Self;

    #[inline]
    fn bitor(self, other: Self) -> Self {
        ColumnMask(self.0 | other.0)
    }
}

impl std::ops::BitOrAssign for ColumnMask {
    #[inline]
    fn bitor_assign(&mut self, other: Self) {
        self.0 |= other.0;
    }
}

impl std::ops::BitAnd for ColumnMask {
    type Output = Self;

    #[inline]
    fn bitand(self, other: Self) -> Self {
        ColumnMask(self.0 & other.0)
    }
}

impl std::ops::Not for ColumnMask {
    type Output = Self;

    #[inline]
    fn not(self) -> Self {
        ColumnMask(!self.0)
    }
}

/// Their union.
impl FromIterator<ColumnMask> for ColumnMask {
    #[inline]
    fn from_iter<I: IntoIterator<Item = Self>>(masks: I) -> Self {
        masks.into_iter().fold(ColumnMask(0), |all, it| all | it)
    }
}

impl Column {
    /// Where this column's value ends, if it starts at `start` in a valid row.
    #[inline(always)]
    fn end(&self, row: &[u8], start: usize) -> usize {
        match self.width {
            Width::Varint(_) => {
                let mut last = start;
                while row[last] >= 0x80 {
                    last += 1;
                }
                last + 1
            }
            Width::Fixed(length) => start + usize::from(length),
            Width::Bool => start + 1,
            Width::Compound => start + self.compound_length(&row[start..]),
        }
    }

    /// Takes this column's value off the front of a valid row.
    #[inline(always)]
    fn split_off<'a>(&self, rest: &mut &'a [u8]) -> &'a [u8] {
        let (value, after) = rest.split_at(self.end(rest, 0));
        *rest = after;
        value
    }

    /// As [`Type::skip`], without a call for the commonest types.
    #[inline(always)]
    fn skip(&self, reader: &mut Reader<'_>) -> Result<(), DecodeError> {
        if (reader.rest().first()).is_some_and(|&first| u16::from(first) < self.one_byte_below) {
            return reader.byte().map(drop);
        }
        match self.width {
            Width::Varint(bits) => skip_varint(reader, bits),
            Width::Fixed(length) => reader.take(length.into()).map(drop),
            Width::Bool | Width::Compound => {
                reader.take(self.checked_length(reader.rest())?).map(drop)
            }
        }
    }

    #[inline(always)]
    fn has_as_value(&self, bytes: &[u8]) -> bool {
        let mut reader = Reader::new(bytes);
        self.skip(&mut reader).is_ok() && reader.is_empty()
    }

    /// It takes no reader, so that its caller's can stay in registers.
    #[inline(never)]
    fn checked_length(&self, rest: &[u8]) -> Result<usize, DecodeError> {
        Ok(Reader::new(rest).span(|reader| self.ty.skip(reader))?.len())
    }

    fn compound_length(&self, rest: &[u8]) -> usize {
        self.checked_length(rest).expect("a valid row")
    }
}

#[inline(always)]
fn skip_varint(reader: &mut Reader<'_>, bits: u8) -> Result<(), DecodeError> {
    let length = match *reader.rest() {
        [0..0x80, ..] => 1,
        [_, 1..0x80, ..] => 2,
        [_, 0x80..=0xff, 1..0x80, ..] if bits > 16 => 3,
        _ => {
            return (reader.varint()? >> (bits - 1) <= 1)
                .then_some(())
                .ok_or(DecodeError::BadInteger);
        }
    };
    reader.take(length).map(drop)
}

impl RowLayout {
    pub fn new(columns: &[Field], key: &[u16]) -> Self {
        let columns = columns.iter().map(|field| Column {
            ty: Box::new(field.ty.clone()),
            one_byte_below: match field.ty {
                Type::U8 | Type::I8 => 0x100,
                ref ty if ty.is_integer() => 0x80,
                Type::Bool => 2,
                Type::Option(_) => 1,
                _ => 0,
            },
            width: match field.ty {
                Type::U8 | Type::I8 => Width::Fixed(1),
                Type::F32 => Width::Fixed(4),
                Type::F64 => Width::Fixed(8),
                Type::Identity => Width::Fixed(16),
                Type::U16 | Type::I16 => Width::Varint(16),
                Type::U32 | Type::I32 => Width::Varint(32),
                Type::U64 | Type::I64 | Type::Timestamp | Type::Duration => Width::Varint(64),
                Type::Bool => Width::Bool,
                _ => Width::Compound,
            },
        });
        let columns = Vec::from_iter(columns);
        RowLayout {
            key_width: columns
                .first()
                .filter(|_| key == [0])
                .map_or(Width::Compound, |it| it.width),
            columns,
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
        let start = reader.rest();
        for column in &self.columns {
            column.skip(reader)?;
        }
        Ok(reader.read_since(start))
    }

    /// Reads and checks one key.
    #[inline(always)]
    pub fn read_key<'a>(&self, reader: &mut Reader<'a>) -> Result<&'a [u8], DecodeError> {
        let start = reader.rest();
        match self.key_width {
            Width::Varint(bits) => skip_varint(reader, bits).map(|()| reader.read_since(start)),
            _ => reader.take(self.checked_key_length(start)?),
        }
    }

    fn checked_key_length(&self, bytes: &[u8]) -> Result<usize, DecodeError> {
        let mut reader = Reader::new(bytes);
        for &column in &self.key {
            self.columns[usize::from(column)].skip(&mut reader)?;
        }
        Ok(reader.read_since(bytes).len())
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
        let start = self.leading_length(row, column);
        &row[start..self.columns[column].end(row, start)]
    }

    /// The length of the first `count` columns together.
    #[inline(always)]
    fn leading_length(&self, row: &[u8], count: usize) -> usize {
        (self.columns[..count].iter()).fold(0, |start, column| column.end(row, start))
    }

    /// Whether the row's `columns`, joined, are exactly `values`, which may be any bytes.
    #[inline]
    pub fn has_values(&self, row: &[u8], columns: &[u16], mut values: &[u8]) -> bool {
        for &column in columns {
            let value = self.column(row, column.into());
            match values.split_at_checked(value.len()) {
                Some((head, rest)) if same(head, value) => values = rest,
                _ => return false,
            }
        }
        values.is_empty()
    }

    /// Whether any of these columns is optional and holds `None`.
    #[inline]
    pub fn has_none(&self, row: &[u8], columns: &[u16]) -> bool {
        columns.iter().map(|&it| usize::from(it)).any(|column| {
            matches!(self.column_type(column), Type::Option(_))
                && row[self.leading_length(row, column)] == 0
        })
    }

    /// As [`RowLayout::has_values`], for the key's columns.
    #[inline(always)]
    pub fn has_key(&self, row: &[u8], key: &[u8]) -> bool {
        // No value is the start of another.
        let is_one_value = match (self.key_width, key) {
            (
                Width::Varint(_),
                [0..0x80] | [0x80..=0xff, 0..0x80] | [0x80..=0xff, 0x80..=0xff, 0..0x80],
            ) => true,
            (Width::Fixed(length), _) => key.len() == usize::from(length),
            _ => return self.has_any_key(row, key),
        };
        is_one_value && matches!(row.get(..key.len()), Some(start) if same(start, key))
    }

    fn has_any_key(&self, row: &[u8], key: &[u8]) -> bool {
        match self.key_leads {
            true => same(&row[..self.leading_length(row, self.key.len())], key),
            false => self.has_values(row, &self.key, key),
        }
    }

    /// Appends the values of `columns`, in that order.
    #[inline]
    pub fn write_columns(&self, row: &[u8], columns: &[u16], out: &mut Vec<u8>) {
        for &column in columns {
            append(out, self.column(row, column.into()));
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
    #[inline(always)]
    pub fn key<'a>(&self, row: &'a [u8], scratch: &'a mut Vec<u8>) -> &'a [u8] {
        if self.key_leads {
            return &row[..self.leading_length(row, self.key.len())];
        }
        scratch.clear();
        self.write_columns(row, &self.key, scratch);
        scratch
    }

    /// As [`RowLayout::key`], where `row` may be any bytes. They may still not be a row.
    #[inline(always)]
    pub fn checked_key<'a>(
        &self,
        row: &'a [u8],
        scratch: &'a mut Vec<u8>,
    ) -> Result<&'a [u8], DecodeError> {
        match self.key_leads {
            true => self.read_key(&mut Reader::new(row)),
            false => self.check(row).map(|()| self.key(row, scratch)),
        }
    }

    #[inline]
    pub fn write_key(&self, row: &[u8], out: &mut Vec<u8>) {
        match self.key_leads {
            true => append(out, &row[..self.leading_length(row, self.key.len())]),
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
        self.check_and_write_patch(old, new, out)
            .expect("a valid row")
    }

    /// As [`RowLayout::write_patch`], where `new` may be any bytes. A column that starts with its
    /// old value is that value, so only the others need checking.
    #[inline(always)]
    pub fn check_and_write_patch(
        &self,
        old: &[u8],
        new: &[u8],
        out: &mut Vec<u8>,
    ) -> Result<ColumnMask, DecodeError> {
        match self.write_short_patch(old, new, out) {
            Some(changed) => Ok(ColumnMask(changed.into())),
            None => self.write_any_patch(old, new, out),
        }
    }

    /// For short rows in which each value keeps its length. Otherwise, or if `new` is no row, it
    /// writes nothing.
    #[inline]
    fn write_short_patch(&self, old: &[u8], new: &[u8], out: &mut Vec<u8>) -> Option<u64> {
        if old.len() != new.len() || old.len().max(self.columns.len()) > SHORT_ROW_BYTES_MAX {
            return None;
        }
        let (mask_at, mask_bytes) = (out.len(), self.mask_bytes());
        out.extend_from_slice(&[0; SHORT_PATCH_BYTES]);
        let patch: &mut [u8; SHORT_PATCH_BYTES] = out.last_chunk_mut()?;
        let (mut start, mut length, mut changed, mut bit) = (0, mask_bytes, 0_u64, 1);
        for column in &self.columns {
            if start < old.len() && u16::from(old[start] | new[start]) < column.one_byte_below {
                let differs = old[start] != new[start];
                patch[length % SHORT_PATCH_BYTES] = new[start];
                length += usize::from(differs);
                changed |= if differs { bit } else { 0 };
                start += 1;
            } else {
                let end = column.end(old, start);
                let value = &new[start..end];
                if !same(&old[start..end], value) {
                    if !column.has_as_value(value) {
                        out.truncate(mask_at);
                        return None;
                    }
                    copy(&mut patch[length..length + value.len()], value);
                    length += value.len();
                    changed |= bit;
                }
                start = end;
            }
            bit <<= 1;
        }
        match mask_bytes {
            1 => patch[0] = changed as u8,
            _ => patch[..mask_bytes].copy_from_slice(&changed.to_le_bytes()[..mask_bytes]),
        }
        out.truncate(mask_at + length);
        Some(changed)
    }

    fn write_any_patch(
        &self,
        old: &[u8],
        new: &[u8],
        out: &mut Vec<u8>,
    ) -> Result<ColumnMask, DecodeError> {
        let (mask_at, mut changed) = (out.len(), 0);
        (0..self.mask_bytes()).for_each(|_| out.push(0));
        let (mut old, mut new) = (old, new);
        // From the last change on, the rows have this many bytes in common.
        let (mut common, mut end) = (common_length(old, new), 0);
        for (position, column) in self.columns.iter().enumerate() {
            if common == old.len() {
                break;
            }
            let start = end;
            end = column.end(old, start);
            if end > common {
                let mut reader = Reader::new(&new[start..]);
                column.skip(&mut reader)?;
                append(out, reader.read_since(&new[start..]));
                out[mask_at + position / 8] |= 1 << (position % 8);
                changed |= 1 << position;
                (old, new) = (&old[end..], reader.rest());
                (common, end) = (common_length(old, new), 0);
            }
        }
        Reader::new(&new[common..]).finish()?;
        Ok(ColumnMask(changed))
    }

    /// Reads the mask that opens a patch.
    #[inline]
    pub fn read_mask(&self, reader: &mut Reader<'_>) -> Result<ColumnMask, DecodeError> {
        let bytes = reader.take(self.mask_bytes())?;
        let unused_bits = 8 * bytes.len() - self.columns.len();
        if (bytes.last()).is_some_and(|last| (last.leading_zeros() as usize) < unused_bits) {
            return Err(DecodeError::UnknownColumn);
        }
        Ok(ColumnMask(match *bytes {
            [only] => only.into(),
            _ => (bytes.iter().rev()).fold(0, |mask, &byte| mask << 8 | u128::from(byte)),
        }))
    }

    /// Reads and checks a patch, and returns the columns in it.
    #[inline]
    pub fn skip_patch(&self, patch: &mut Reader<'_>) -> Result<ColumnMask, DecodeError> {
        let mask = self.read_mask(patch)?;
        let mut left = mask.0;
        while left != 0 {
            self.columns[left.trailing_zeros() as usize].skip(patch)?;
            left &= left - 1;
        }
        Ok(mask)
    }

    /// Reads and checks a patch, appends `old` with it applied, and returns the columns in it.
    #[inline]
    pub fn apply_patch(
        &self,
        mut old: &[u8],
        patch: &mut Reader<'_>,
        out: &mut Vec<u8>,
    ) -> Result<ColumnMask, DecodeError> {
        let mask = self.read_mask(patch)?;
        // Most values keep their length, so they are written over a copy of the old row.
        let (mut left, mut end, mut copy_at) = (mask.0, 0, out.len());
        append(out, old);
        for column in &self.columns {
            if left == 0 {
                break;
            }
            let start = end;
            end = column.end(old, start);
            if left & 1 == 1 {
                let rest = patch.rest();
                column.skip(patch)?;
                match patch.read_since(rest) {
                    &[value] if end == start + 1 => out[copy_at + start] = value,
                    value if end == start + value.len() => {
                        copy(&mut out[copy_at + start..copy_at + end], value)
                    }
                    value => {
                        out.truncate(copy_at + start);
                        out.extend_from_slice(value);
                        (old, end, copy_at) = (&old[end..], 0, out.len());
                        out.extend_from_slice(old);
                    }
                }
            }
            left >>= 1;
        }
        Ok(mask)
    }

    #[inline]
    fn mask_bytes(&self) -> usize {
        self.columns.len().div_ceil(8)
    }
}
