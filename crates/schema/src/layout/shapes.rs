//! Writes the commonest update, that of a short row in which every value keeps its length, without
//! a walk over the columns.
//!
//! Where a row's columns lie follows from a few of its bits: the top bits of its numbers, its lengths
//! and its variants. Those are its *shape*. A table's rows have few, so the last one of each length
//! is remembered.

use super::RowLayout;
use crate::short::{Padded, copy};
use crate::{DecodeError, Reader, Type};

const BYTES_MAX: usize = Padded::BYTES_MAX;
const COLUMNS_MAX: usize = u32::BITS as usize;
/// The key and the values are parts of the row.
const WRITTEN_BYTES_MAX: usize = BYTES_MAX + COLUMNS_MAX / 8;
/// The words that cover a short row. The last overlaps the one before.
const WORD_STARTS: [usize; 4] = [0, 8, 16, BYTES_MAX - 8];
const TOP_BITS: u64 = 0x8080_8080_8080_8080;
/// Learning a shape costs more than it saves once, so rows of many shapes must seldom cause it.
const MISSES_PER_LESSON: u8 = 16;

/// What [`RowLayout::write_short_update`] has found.
#[derive(Clone, Copy, Debug)]
pub struct ShortUpdate {
    /// The key is the start of the row.
    pub key_bytes: usize,
    /// A bit for each column that changes. There is at least one.
    pub changed: u32,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Shapes {
    by_length: Vec<Option<Box<Shape>>>,
    misses_until_lesson: u8,
}

#[derive(Clone, Debug)]
struct Shape {
    /// For each word, the bits that tell the shape, and what they are.
    bits: [(u64, u64); WORD_STARTS.len()],
    key_bytes: u8,
    /// The column of each byte.
    places: [Place; u32::BITS as usize],
}

#[derive(Clone, Copy, Debug, Default)]
struct Place {
    column: u8,
    start: u8,
    end: u8,
    /// The column's own if it has one byte here, and otherwise 0.
    one_byte_below: u16,
}

#[inline(always)]
fn word(room: &[u8; BYTES_MAX], start: usize) -> u64 {
    u64::from_le_bytes(*room[start..].first_chunk().expect("a word's start"))
}

impl Shape {
    /// A bit for each byte in which the rows differ, if `old` has this shape.
    #[inline(always)]
    fn differing(&self, old: Padded<'_>, new: Padded<'_>) -> Option<u32> {
        let (length, mut differing) = (old.bytes().len(), 0);
        for (start, (telling, expected)) in WORD_STARTS.into_iter().zip(self.bits) {
            let own = word(old.room(), start);
            if own & telling != expected {
                return None;
            }
            let difference = own ^ word(new.room(), start);
            let tops = (((difference & !TOP_BITS) + !TOP_BITS) | difference) & TOP_BITS;
            differing |= ((tops.wrapping_mul(0x0002_0408_1020_4081) >> 56) as u32) << start;
            if length <= start + 8 {
                break;
            }
        }
        Some(differing & !(u32::MAX << length))
    }
}

impl RowLayout {
    /// Appends `old`'s key and the patch that turns it into `new`, which may be any bytes. It gives
    /// up unless `new` is another row with that key, and may do so anyway. It then leaves some bytes in `out`.
    #[inline(always)]
    pub fn write_short_update(
        &mut self,
        old: Padded<'_>,
        new: Padded<'_>,
        out: &mut Vec<u8>,
    ) -> Option<ShortUpdate> {
        let length = old.bytes().len();
        if new.bytes().len() != length {
            return None;
        }
        let shape = self.shapes.by_length.get(length).and_then(Option::as_deref);
        let Some((shape, mut differing)) = shape.and_then(|it| Some((it, it.differing(old, new)?)))
        else {
            self.note_other_shape(old.bytes());
            return None;
        };
        let (key_bytes, mask_bytes) = (usize::from(shape.key_bytes), self.mask_bytes());
        if differing == 0 || (differing.trailing_zeros() as usize) < key_bytes {
            return None;
        }
        let start = out.len();
        out.extend_from_slice(&[0; WRITTEN_BYTES_MAX]);
        let room: &mut [u8; WRITTEN_BYTES_MAX] = out.last_chunk_mut()?;
        *room.first_chunk_mut()? = *old.room();
        let (mut written, mut changed) = (key_bytes + mask_bytes, 0_u32);
        while differing != 0 {
            let first = differing.trailing_zeros() as usize;
            let (place, byte) = (shape.places[first], *new.room().get(first)?);
            if u16::from(byte) < place.one_byte_below {
                *room.get_mut(written)? = byte;
                (written, differing) = (written + 1, differing & (differing - 1));
            } else {
                written += self.write_value(place, new.bytes(), room.get_mut(written..)?)?;
                differing &= u32::MAX << place.end;
            }
            changed |= 1 << place.column;
        }
        match mask_bytes {
            1 => *room.get_mut(key_bytes)? = changed as u8,
            _ => copy(
                room.get_mut(key_bytes..key_bytes + mask_bytes)?,
                changed.to_le_bytes().get(..mask_bytes)?,
            ),
        }
        out.truncate(start + written);
        Some(ShortUpdate { key_bytes, changed })
    }

    /// Returns the length of the value, if the row has one in this place.
    #[inline(never)]
    fn write_value(&self, place: Place, row: &[u8], out: &mut [u8]) -> Option<usize> {
        let value = row.get(place.start.into()..place.end.into())?;
        let is_valid = self.columns[usize::from(place.column)].has_as_value(value);
        copy(out.get_mut(..value.len())?, value);
        is_valid.then_some(value.len())
    }

    #[cold]
    fn note_other_shape(&mut self, row: &[u8]) {
        let misses = self.shapes.misses_until_lesson.checked_sub(1);
        self.shapes.misses_until_lesson = misses.unwrap_or(MISSES_PER_LESSON);
        if misses.is_none() && self.key_leads && self.columns.len() <= COLUMNS_MAX {
            let (shape, shapes) = (self.shape_of(row), &mut self.shapes.by_length);
            shapes.resize(shapes.len().max(row.len() + 1), None);
            shapes[row.len()] = Some(Box::new(shape));
        }
    }

    fn shape_of(&self, row: &[u8]) -> Shape {
        let (mut telling, mut reader) = (Vec::new(), Reader::new(row));
        let mut places = [Place::default(); _];
        for (position, column) in (0..).zip(&self.columns) {
            let start = telling.len();
            mark_telling_bits(&column.ty, &mut reader, &mut telling).expect("a valid row");
            places[start..telling.len()].fill(Place {
                column: position,
                start: start as u8,
                end: telling.len() as u8,
                one_byte_below: column.one_byte_below * u16::from(telling.len() == start + 1),
            });
        }
        let padded = |bytes: &[u8]| std::array::from_fn(|at| bytes.get(at).copied().unwrap_or(0));
        let (telling, own) = (padded(&telling), padded(row));
        Shape {
            bits: WORD_STARTS.map(|at| (word(&telling, at), word(&telling, at) & word(&own, at))),
            key_bytes: self.leading_length(row, self.key.len()) as u8,
            places,
        }
    }
}

/// Reads a value, and adds for each of its bytes the bits on which its length depends.
fn mark_telling_bits(
    ty: &Type,
    reader: &mut Reader<'_>,
    out: &mut Vec<u8>,
) -> Result<(), DecodeError> {
    let start = reader.rest();
    let mut mark = |reader: &Reader<'_>, bits| {
        out.extend(std::iter::repeat_n(bits, start.len() - reader.rest().len()));
    };
    let (part, count) = match ty {
        Type::Struct(inner) => {
            return (inner.fields.iter()).try_for_each(|it| mark_telling_bits(&it.ty, reader, out));
        }
        Type::Array(element, length) => (&**element, *length),
        // An option is encoded as a list of one element or none.
        Type::Option(element) | Type::List(element) => (&**element, reader.varint()? as usize),
        Type::String | Type::Bytes => (&Type::U8, reader.length()?),
        Type::Enum(inner) => (inner.read_variant(reader)?.1, 1),
        Type::Bool | Type::U8 | Type::I8 | Type::F32 | Type::F64 | Type::Identity => {
            return ty.skip(reader).map(|()| mark(reader, 0));
        }
        Type::U16
        | Type::U32
        | Type::U64
        | Type::I16
        | Type::I32
        | Type::I64
        | Type::Timestamp
        | Type::Duration => {
            return ty.skip(reader).map(|()| mark(reader, 0x80));
        }
    };
    mark(reader, 0xff);
    (0..count).try_for_each(|_| mark_telling_bits(part, reader, out))
}
