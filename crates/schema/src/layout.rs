//! Works on encoded rows without decoding them: columns, keys, and patches.
//!
//! A patch is a mask with one bit for each column (bit `n % 8` of byte `n / 8`), followed by the
//! values of the marked columns in order.
//!
//! Methods that take a `row` expect one that [`RowLayout::check`] accepts, and panic otherwise.

use crate::short::{append, common_length, copy, differing, same};
use crate::{DecodeError, Field, Reader, Type};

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
    /// A value that is not compound has this many bytes, and one more for as long as the last has
    /// the bit `goes_on`. So finding its end needs no jump by its width. A compound one has 0.
    least_bytes: u8,
    goes_on: u8,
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
    fn new(ty: &Type) -> Self {
        let width = match ty {
            Type::U8 | Type::I8 => Width::Fixed(1),
            Type::F32 => Width::Fixed(4),
            Type::F64 => Width::Fixed(8),
            Type::Identity => Width::Fixed(16),
            Type::U16 | Type::I16 => Width::Varint(16),
            Type::U32 | Type::I32 => Width::Varint(32),
            Type::U64 | Type::I64 | Type::Timestamp | Type::Duration => Width::Varint(64),
            Type::Bool => Width::Bool,
            _ => Width::Compound,
        };
        let (least_bytes, goes_on) = match width {
            Width::Varint(_) => (1, 0x80),
            Width::Fixed(length) => (length, 0),
            Width::Bool => (1, 0),
            Width::Compound => (0, 0),
        };
        Column {
            width,
            one_byte_below: match ty {
                Type::U8 | Type::I8 => 0x100,
                ty if ty.is_integer() => 0x80,
                Type::Bool => 2,
                Type::Option(_) => 1,
                _ => 0,
            },
            least_bytes,
            goes_on,
            ty: Box::new(ty.clone()),
        }
    }

    /// Where this column's value ends, if it starts at `start` in a valid row.
    #[inline(always)]
    fn end(&self, row: &[u8], start: usize) -> usize {
        if self.least_bytes == 0 {
            return start + self.compound_length(&row[start..]);
        }
        let mut last = start + usize::from(self.least_bytes) - 1;
        while row[last] & self.goes_on != 0 {
            last += 1;
        }
        last + 1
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

    /// Cold, so that loops over columns keep their values in registers.
    #[cold]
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
        let columns = Vec::from_iter(columns.iter().map(|field| Column::new(&field.ty)));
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

    /// The values of `columns` as a little-endian number, if together they have at most `bytes_max` of 8 bytes.
    #[inline]
    pub fn number_of(&self, row: &[u8], columns: ColumnMask, bytes_max: usize) -> Option<u64> {
        let (mut left, mut start, mut number, mut length) = (columns.0, 0, 0, 0);
        for column in &self.columns {
            if left == 0 {
                break;
            }
            let end = column.end(row, start);
            while left & 1 == 1 && start < end {
                if length == bytes_max {
                    return None;
                }
                number |= u64::from(row[start]) << (8 * length);
                (start, length) = (start + 1, length + 1);
            }
            (start, left) = (end, left >> 1);
        }
        Some(number)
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
        let start = out.len();
        match self.write_even_patch(old, new, out) {
            Some(changed) => Ok(ColumnMask(changed.into())),
            None => {
                out.truncate(start);
                self.write_any_patch(old, new, out)
            }
        }
    }

    /// For rows of up to 64 columns in which each value keeps its length. Otherwise, or if `new` is
    /// no row, it gives up.
    #[inline(never)]
    fn write_even_patch(&self, old: &[u8], new: &[u8], out: &mut Vec<u8>) -> Option<u64> {
        if old.len() != new.len() || self.columns.len() > 64 {
            return None;
        }
        let (mask_at, mask_bytes, differing) = (out.len(), self.mask_bytes(), differing(old, new));
        out.extend_from_slice(&[0; 8]);
        out.truncate(mask_at + mask_bytes);
        let (mut end, mut changed) = (0, 0_u64);
        for (position, column) in self.columns.iter().enumerate() {
            let start = end;
            end = column.end(old, start);
            if end <= differing.start {
                continue;
            }
            match new[start..end] {
                [value] if value == old[start] => {}
                [value] if u16::from(value) < column.one_byte_below => {
                    out.push(value);
                    changed |= 1 << position;
                }
                ref value if same(value, &old[start..end]) => {}
                ref value => {
                    column.has_as_value(value).then(|| append(out, value))?;
                    changed |= 1 << position;
                }
            }
            if end >= differing.end {
                break;
            }
        }
        match mask_bytes {
            1 => out[mask_at] = changed as u8,
            _ => out[mask_at..][..mask_bytes].copy_from_slice(&changed.to_le_bytes()[..mask_bytes]),
        }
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
    #[inline(always)]
    pub fn read_mask(&self, reader: &mut Reader<'_>) -> Result<ColumnMask, DecodeError> {
        if let count @ 1..=8 = self.columns.len() {
            let mask = u32::from(reader.byte()?);
            return match mask >> count {
                0 => Ok(ColumnMask(mask.into())),
                _ => Err(DecodeError::UnknownColumn),
            };
        }
        self.long_mask(reader.take(self.mask_bytes())?)
    }

    fn long_mask(&self, bytes: &[u8]) -> Result<ColumnMask, DecodeError> {
        let unused_bits = 8 * bytes.len() - self.columns.len();
        if (bytes.last()).is_some_and(|last| (last.leading_zeros() as usize) < unused_bits) {
            return Err(DecodeError::UnknownColumn);
        }
        let mask = (bytes.iter().rev()).fold(0, |mask, &byte| mask << 8 | u128::from(byte));
        Ok(ColumnMask(mask))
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
    #[inline(always)]
    pub fn apply_patch(
        &self,
        old: &[u8],
        patch: &mut Reader<'_>,
        out: &mut Vec<u8>,
    ) -> Result<ColumnMask, DecodeError> {
        let (mask, start) = (self.read_mask(patch)?, out.len());
        append(out, old);
        let length = match self.apply_even_patch(mask, patch.rest(), &mut out[start..]) {
            Some(length) => length,
            None => {
                out.truncate(start);
                self.apply_any_patch(old, mask, patch.rest(), out)?
            }
        };
        patch.take(length).map(|_| mask)
    }

    /// Writes valid values over others of the same length, and returns their bytes. Otherwise it gives up.
    #[inline(never)]
    fn apply_even_patch(&self, mask: ColumnMask, values: &[u8], row: &mut [u8]) -> Option<usize> {
        let (mut left, mut end, mut taken) = (u64::try_from(mask.0).ok()?, 0, 0);
        for column in &self.columns {
            let start = end;
            end = column.end(row, start);
            if left & 1 == 1 {
                let first = *values.get(taken)?;
                if end == start + 1 && u16::from(first) < column.one_byte_below {
                    row[start] = first;
                } else {
                    let value = values[taken..].get(..end - start)?;
                    (column.has_as_value(value)).then(|| copy(&mut row[start..end], value))?;
                }
                taken += end - start;
            }
            left >>= 1;
            if left == 0 {
                break;
            }
        }
        Some(taken)
    }

    /// Returns the bytes of the values.
    fn apply_any_patch(
        &self,
        old: &[u8],
        mask: ColumnMask,
        values: &[u8],
        out: &mut Vec<u8>,
    ) -> Result<usize, DecodeError> {
        let (mut patch, mut left, mut copied, mut end) = (Reader::new(values), mask.0, 0, 0);
        for column in &self.columns {
            if left == 0 {
                break;
            }
            let start = end;
            end = column.end(old, start);
            if left & 1 == 1 {
                append(out, &old[copied..start]);
                append(out, patch.span(|patch| column.skip(patch))?);
                copied = end;
            }
            left >>= 1;
        }
        append(out, &old[copied..]);
        Ok(patch.read_since(values).len())
    }

    #[inline]
    fn mask_bytes(&self) -> usize {
        self.columns.len().div_ceil(8)
    }
}
