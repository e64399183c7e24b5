//! The items of a frame.
//!
//! A frame starts with a varint: the offset that it continues from, which is the last one that
//! this connection announced in a transaction, a block or a `Progress`. Before any of
//! those it is the Hello's resume offset, or 0.
//!
//! Each item starts with a varint whose low three bits are its kind and whose other bits are an
//! argument. A transaction is a `Transaction` item and the row operations after it, with the
//! caller's `Committed` last. It ends at the next other item, or with the frame.

use crate::framing::{read_sized, write_sized};
use crate::{Block, CloseReason, ServerMessage};
use std::convert::identity;
use worldkeep_schema::{Codec, DecodeError, Outcome, Reader, RowLayout, TableId, write_varint};

pub(crate) const KIND_BITS: u32 = 3;
pub(crate) const TRANSACTION: u64 = 0;
pub(crate) const INSERT: u64 = 1;
pub(crate) const UPDATE: u64 = 2;
pub(crate) const DELETE: u64 = 3;
pub(crate) const EVENT: u64 = 4;
pub(crate) const COMMITTED: u64 = 5;
pub(crate) const OUTCOME: u64 = 6;
pub(crate) const MESSAGE: u64 = 7;
/// Added to an update's table, since all kinds are taken.
pub(crate) const SPLICED: u64 = 1 << u16::BITS;

/// After a row operation the reader stands at its body, which only the table's shape can measure.
#[derive(Clone, Debug, PartialEq)]
pub enum Item<'a> {
    /// `advance` is this offset less the last one announced, and at least 1.
    Transaction {
        advance: u64,
        /// Since the connection's last transaction, or since 1970.
        elapsed_ms: u64,
        tag: &'a [u8],
    },
    /// A row follows, whose key is not in the cache.
    Insert(TableId),
    /// A key and a patch follow. The key is in the cache.
    Update(TableId),
    /// An update with a [splice](crate::splice) for its patch.
    Splice(TableId),
    /// A key follows, which is in the cache.
    Delete(TableId),
    /// A row follows, which is not to be cached.
    Event(TableId),
    /// The open transaction is the call of the next sequence number without an outcome.
    Committed {
        value: &'a [u8],
    },
    /// An outcome that stands alone: one without an offset, or one that is sent again, after its
    /// changes. On each connection, outcomes come in sequence from the Welcome's `acknowledged` + 1.
    Outcome {
        sequence: u64,
        outcome: Outcome,
    },
    Message(Box<ServerMessage>),
    /// A later version's message, which only ends the open transaction.
    Unknown,
}

#[inline(always)]
pub fn read_item<'a>(reader: &mut Reader<'a>) -> Result<Item<'a>, DecodeError> {
    let header = reader.varint()?;
    let argument = header >> KIND_BITS;
    let table = || {
        u16::try_from(argument)
            .map(TableId)
            .or(Err(DecodeError::BadInteger))
    };
    let length = || usize::try_from(argument).or(Err(DecodeError::BadInteger));
    Ok(match header & ((1 << KIND_BITS) - 1) {
        TRANSACTION => Item::Transaction {
            advance: reader.varint()?,
            elapsed_ms: reader.varint()?,
            tag: reader.take(length()?)?,
        },
        INSERT => Item::Insert(table()?),
        UPDATE if argument >> u16::BITS == 1 => Item::Splice(TableId(argument as u16)),
        UPDATE => Item::Update(table()?),
        DELETE => Item::Delete(table()?),
        EVENT => Item::Event(table()?),
        COMMITTED => Item::Committed {
            value: reader.take(length()?)?,
        },
        OUTCOME => Item::Outcome {
            sequence: argument,
            outcome: Outcome::decode(&mut Reader::new(reader.bytes()?))?,
        },
        _ => read_message(reader, length()?)?,
    })
}

/// Reads the header of an item that is taken to be a row operation.
#[inline]
pub fn read_table(reader: &mut Reader<'_>) -> Option<TableId> {
    Some(TableId((reader.varint().ok()? >> KIND_BITS) as u16))
}

fn read_message<'a>(reader: &mut Reader<'a>, length: usize) -> Result<Item<'a>, DecodeError> {
    let length = if length == 0 {
        reader.rest().len()
    } else {
        length
    };
    read_sized(reader, length, |reader| {
        let mut fields = reader.clone();
        fields.varint()?;
        match Box::decode(reader) {
            Err(DecodeError::UnknownVariant(_)) if reader.rest().len() == fields.rest().len() => {
                Ok(Item::Unknown)
            }
            message => message.map(Item::Message),
        }
    })
}

#[inline]
fn write_header(out: &mut Vec<u8>, kind: u64, argument: u64) {
    write_varint(out, argument << KIND_BITS | kind);
}

/// How many bytes an insert has before its row, and a delete before its key.
#[inline]
pub fn row_header_bytes(table: TableId) -> usize {
    let header = u64::from(table.0) << KIND_BITS | DELETE;
    header.ilog2() as usize / 7 + 1
}

#[inline]
pub fn write_transaction(out: &mut Vec<u8>, advance: u64, elapsed_ms: u64, tag: &[u8]) {
    write_header(out, TRANSACTION, tag.len() as u64);
    write_varint(out, advance);
    write_varint(out, elapsed_ms);
    out.extend_from_slice(tag);
}

#[inline]
pub fn write_insert(out: &mut Vec<u8>, table: TableId, row: &[u8]) {
    write_header(out, INSERT, table.0.into());
    out.extend_from_slice(row);
}

/// Writes nothing, and returns false, if the rows are equal.
#[inline]
pub fn write_update(
    out: &mut Vec<u8>,
    table: TableId,
    layout: &RowLayout,
    old: &[u8],
    new: &[u8],
) -> bool {
    if old == new {
        return false;
    }
    write_header(out, UPDATE, table.0.into());
    layout.write_key(old, out);
    layout.write_patch(old, new, out);
    true
}

pub fn write_splice(out: &mut Vec<u8>, table: TableId, layout: &RowLayout, old: &[u8], new: &[u8]) {
    write_header(out, UPDATE, SPLICED + u64::from(table.0));
    layout.write_key(old, out);
    crate::splice::write(layout, old, new, out);
}

#[inline]
pub fn write_delete(out: &mut Vec<u8>, table: TableId, layout: &RowLayout, row: &[u8]) {
    write_header(out, DELETE, table.0.into());
    layout.write_key(row, out);
}

#[inline]
pub fn write_delete_of_key(out: &mut Vec<u8>, table: TableId, key: &[u8]) {
    write_header(out, DELETE, table.0.into());
    worldkeep_schema::short::append(out, key);
}

#[inline]
pub fn write_event(out: &mut Vec<u8>, table: TableId, row: &[u8]) {
    write_header(out, EVENT, table.0.into());
    out.extend_from_slice(row);
}

#[inline]
pub fn write_committed(out: &mut Vec<u8>, value: &[u8]) {
    write_header(out, COMMITTED, value.len() as u64);
    out.extend_from_slice(value);
}

pub fn write_outcome(out: &mut Vec<u8>, sequence: u64, outcome: &Outcome) {
    write_header(out, OUTCOME, sequence);
    write_sized(out, identity, |out| outcome.encode(out));
}

pub fn write_message(out: &mut Vec<u8>, message: &ServerMessage) {
    write_sized(out, message_header, |out| message.encode(out));
}

/// All of a [`ServerMessage::Block`] but its operations, which must follow.
pub fn write_block_start(out: &mut Vec<u8>, block: &Block, operation_bytes: usize) {
    write_message_start(
        out,
        &ServerMessage::Block(block.clone(), Vec::new()),
        operation_bytes,
    );
}

/// `message` must end with an empty list of bytes. So many must follow in its place.
pub fn write_message_start(out: &mut Vec<u8>, message: &ServerMessage, bytes: usize) {
    let header = |length| message_header(length + bytes as u64);
    write_sized(out, header, |out| {
        message.encode(out);
        out.pop();
        write_varint(out, bytes as u64);
    });
}

/// A `Close` without a length, which is the form that every version can read.
pub fn write_close_for_other_version(out: &mut Vec<u8>, reason: CloseReason) {
    write_header(out, MESSAGE, 0);
    ServerMessage::Close(reason).encode(out);
}

fn message_header(length: u64) -> u64 {
    length << KIND_BITS | MESSAGE
}
