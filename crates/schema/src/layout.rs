//! Works on encoded rows without decoding them: columns, keys, and patches.
//!
//! Methods that take a `row` expect one that [`RowLayout::check`] accepts, and may panic otherwise.

mod cells;
mod patches;
mod shapes;
mod stepping;

use crate::column_mask::ColumnMask;
use crate::short::{append, same};
use crate::{DecodeError, Field, Reader, Type};
use cells::Cells;
use shapes::Shapes;
pub use shapes::ShortUpdate;
use stepping::step_over;

#[derive(Clone, Debug)]
pub struct RowLayout {
    columns: Vec<Column>,
    key: Vec<u16>,
    /// Whether the key's columns come first, which makes a key a prefix of its row.
    key_leads: bool,
    /// That of the first column if it is the whole key, as it mostly is.
    key_width: Width,
    shapes: Shapes,
    cells: Option<Box<Cells>>,
}

impl PartialEq for RowLayout {
    fn eq(&self, other: &Self) -> bool {
        (&self.columns, &self.key) == (&other.columns, &other.key)
    }
}

impl Eq for RowLayout {}

#[derive(Clone, Debug, Eq, PartialEq)]
struct Column {
    width: Width,
    /// A first byte below this is a whole value.
    one_byte_below: u16,
    /// A value that is not compound has this many bytes, and one more for as long as the last has
    /// the bit `goes_on`. So finding its end needs no jump by its width. A compound one has 0.
    least_bytes: u8,
    goes_on: u8,
    /// A compound value whose first byte is below this has so many more, as a short text does.
    counted_below: u8,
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
            counted_below: match ty {
                Type::String => 0x80,
                Type::List(element) if matches!(**element, Type::U8 | Type::I8) => 0x80,
                _ => 0,
            },
            ty: Box::new(ty.clone()),
        }
    }

    /// Where this column's value ends, if it starts at `start` in a valid row.
    #[inline(always)]
    fn end(&self, row: &[u8], start: usize) -> usize {
        if self.least_bytes == 0 {
            return match row.get(start) {
                Some(&length) if length < self.counted_below => start + 1 + usize::from(length),
                _ => start + self.compound_length(&row[start..]),
            };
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
        let value = Reader::new(rest).span(|reader| step_over(&self.ty, reader));
        value.expect("a valid row").len()
    }
}

#[inline(always)]
fn skip_varint(reader: &mut Reader<'_>, bits: u8) -> Result<(), DecodeError> {
    let length = match *reader.rest() {
        [0..0x80, ..] => 1,
        [_, 1..0x80, ..] => 2,
        [_, 0x80..=0xff, 1..0x80, ..] if bits > 16 => 3,
        [_, 0x80..=0xff, 0x80..=0xff, 1..0x80, ..] if bits > 16 => 4,
        [_, 0x80..=0xff, 0x80..=0xff, 0x80..=0xff, 1..0x10, ..] if bits > 16 => 5,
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
            shapes: Shapes::default(),
            cells: None,
        }
    }

    #[inline]
    pub fn column_count(&self) -> usize {
        self.columns.len()
    }

    #[inline]
    pub fn column_type(&self, column: usize) -> &Type {
        match self.columns.get(column) {
            Some(column) => &column.ty,
            None if self.cells.is_some() => &Type::I16,
            None => panic!("there is no column {column}"),
        }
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
        if column >= self.columns.len() {
            return self.cell(row, column);
        }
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
        match left {
            0 => Some(number),
            _ => self.add_cells_to_number(row, columns, (number, length), bytes_max),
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
}
