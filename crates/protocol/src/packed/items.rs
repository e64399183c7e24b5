//! Finds the items in a plain frame, and says which are likely to resemble each other.
//!
//! All of this is only a hint. With the wrong layouts a frame packs worse, but still unpacks as it was.

use super::heads::{Head, TAG_BYTES_MAX};
use super::patterns::PATTERN_BYTES_MAX;
use crate::{Millis, TableShape, ops, splice};
use foldhash::fast::FixedState;
use std::hash::{BuildHasher, Hash};
use worldkeep_schema::{Codec, ColumnMask, Offset, Reader, RowLayout, Type};

/// The number of [`ServerMessage::Block`](crate::ServerMessage::Block).
const BLOCK: u8 = 4;

/// What a packer needs of a connection's shapes.
#[derive(Debug, Default)]
pub struct Layouts {
    /// Sorted.
    ids: Vec<u16>,
    tables: Vec<Table>,
    /// The length of their shapes in a block.
    shape_bytes: usize,
}

#[derive(Debug)]
struct Table {
    layout: RowLayout,
    /// The columns with text, lists or identities. Two rows seldom agree in such bytes, and a packet's
    /// length must not tell how much of one row's secret another row has guessed.
    opaque: ColumnMask,
    /// Those with options or enums.
    varied: ColumnMask,
    key: ColumnMask,
}

pub(super) enum Item<'a> {
    Head(Head<'a>),
    Operation(Operation<'a>),
    /// Best sent as it is.
    Other,
}

/// A row operation that is short enough for a pattern.
#[derive(Clone, Copy)]
pub(super) struct Operation<'a> {
    /// It, and the rest of the frame.
    pub rest: &'a [u8],
    pub length: usize,
    pub header_end: usize,
    /// Both 0 unless it is an update.
    pub key_end: usize,
    pub mask_end: usize,
    /// Equal for operations of one kind, table and length that have the same columns.
    pub form: u32,
    pub has_opaque_key: bool,
    /// Whether any bytes with the same header, mask and top bits make an operation of the same length.
    pub is_flat: bool,
}

impl Operation<'_> {
    #[inline]
    pub fn is_update(&self) -> bool {
        self.key_end > 0
    }

    /// Equal for updates of one form and one row.
    #[inline]
    pub fn row(&self) -> u32 {
        hash((self.form, &self.rest[..self.key_end]))
    }
}

#[inline(always)]
fn hash(value: impl Hash) -> u32 {
    (FixedState::default().hash_one(value) >> 32) as u32
}

impl Table {
    fn new(shape: &TableShape) -> Table {
        use Type::{Bytes, Enum, Identity, List, Option, String};
        let with = |test: fn(&Type) -> bool| {
            let columns = (0..).zip(&shape.columns);
            let columns = columns.filter(|(_, column)| column.ty.contains(&test));
            columns.map(|(at, _)| ColumnMask::of(&[at])).collect()
        };
        Table {
            layout: shape.layout(),
            opaque: with(|ty| matches!(ty, String | Bytes | Identity | List(_))),
            varied: with(|ty| matches!(ty, Option(_) | Enum(_))),
            key: ColumnMask::of(&shape.key),
        }
    }
}

impl Layouts {
    pub fn new(shapes: &[TableShape]) -> Layouts {
        let mut shapes = Vec::from_iter(shapes);
        shapes.sort_by_key(|shape| shape.table);
        Layouts {
            ids: shapes.iter().map(|shape| shape.table.0).collect(),
            shape_bytes: shapes.iter().map(|shape| shape.to_bytes().len()).sum(),
            tables: shapes.into_iter().map(Table::new).collect(),
        }
    }

    #[inline(always)]
    fn table(&self, id: u64) -> Option<&Table> {
        self.tables.get(self.ids.binary_search(&(id as u16)).ok()?)
    }

    /// The rows at the end of the answer to a change of queries.
    fn operations_in<'a>(&self, mut shapes: Reader<'a>) -> Option<&'a [u8]> {
        shapes.varint().and(shapes.take(self.shape_bytes)).ok()?;
        shapes.bytes().ok().filter(|_| shapes.is_empty())
    }

    /// Stops before a block's rows, so that they are read as items.
    ///
    /// Nothing is packed from a snapshot on. A connection's first one may take the offset back below 128,
    /// as in a world that began anew, so its frame must not allow short starts.
    #[inline(always)]
    fn read_message<'a>(&self, reader: &mut Reader<'a>, length: usize) -> Option<Item<'a>> {
        let mut operations = None;
        if let [BLOCK, fields @ ..] = reader.rest().get(..length)? {
            let mut fields = Reader::new(fields);
            let (_, _, false, _) = <(Offset, Millis, bool, bool)>::decode(&mut fields).ok()? else {
                return None;
            };
            operations = self.operations_in(fields);
        }
        reader
            .take(length - operations.map_or(0, <[u8]>::len))
            .ok()?;
        Some(Item::Other)
    }

    /// Reads past one item, unless the rest of the frame must go as it is.
    #[inline(always)]
    pub(super) fn read_item<'a>(&self, reader: &mut Reader<'a>) -> Option<Item<'a>> {
        let rest = reader.rest();
        let header = reader.varint().ok()?;
        let (kind, argument) = (header % (1 << ops::KIND_BITS), header >> ops::KIND_BITS);
        let header_end = reader.read_since(rest).len();
        let (mut key_end, mut mask_end) = (0, 0);
        let table = match kind {
            ops::TRANSACTION => return read_head(reader, argument as usize),
            ops::COMMITTED => return reader.take(argument as usize).ok().map(|_| Item::Other),
            ops::MESSAGE => return self.read_message(reader, argument as usize),
            ops::OUTCOME => return reader.bytes().ok().map(|_| Item::Other),
            _ => self.table(argument)?,
        };
        let layout = &table.layout;
        let columns = match kind {
            ops::UPDATE => {
                key_end = header_end + layout.read_key(reader).ok()?.len();
                if argument >= ops::SPLICED {
                    splice::to_patch(reader, layout.column_count(), |_| None).ok()?;
                    return Some(Item::Other);
                }
                mask_end = key_end + layout.column_count().div_ceil(8);
                layout.skip_patch(reader).ok()?
            }
            ops::DELETE => layout.read_key(reader).map(|_| table.key).ok()?,
            _ => layout.read_row(reader).map(|_| ColumnMask::ALL).ok()?,
        };
        let length = reader.read_since(rest).len();
        if columns.intersects(table.opaque) || length > PATTERN_BYTES_MAX {
            return Some(Item::Other);
        }
        let mask = columns.0 as u64 ^ ((columns.0 >> 64) as u64).wrapping_mul(0x9e37_79b9);
        Some(Item::Operation(Operation {
            rest,
            length,
            header_end,
            key_end,
            mask_end,
            form: hash((header << 16 | (length << 8 | key_end) as u64, mask)),
            has_opaque_key: table.opaque.intersects(table.key),
            is_flat: !(columns | table.key).intersects(table.varied | table.opaque),
        }))
    }
}

#[inline(always)]
fn read_head<'a>(reader: &mut Reader<'a>, tag_length: usize) -> Option<Item<'a>> {
    // One byte or two is too even a choice for a branch.
    let advance = match *reader.rest() {
        [low, high, ..] if u32::from(high.wrapping_sub(1)) * u32::from(low >> 7) < 0x7f => {
            reader.take(1 + usize::from(low >> 7)).ok()?;
            Ok(u32::from(low & 0x7f) + u32::from(low & 0x80) * u32::from(high))
        }
        _ => reader.varint().ok()?.try_into(),
    };
    let elapsed_ms = reader.varint().ok()?.try_into();
    let rest = reader.rest();
    reader.take(tag_length).ok()?;
    Some(match (advance, elapsed_ms, tag_length) {
        (Ok(advance), Ok(elapsed_ms), ..=TAG_BYTES_MAX) => Item::Head(Head {
            advance,
            elapsed_ms,
            tag_length,
            rest,
        }),
        _ => Item::Other,
    })
}
