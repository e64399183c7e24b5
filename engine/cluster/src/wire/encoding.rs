//! Turns a message and its payload into bytes, and back.

use super::{Header, Message, Payload, Received};
use crate::wire_position::bounded;
use bytes::Bytes;
use worldkeep_log::{Entry, Position};
use worldkeep_schema::{Codec, DecodeError, Reader, WorldId, write_bytes, write_varint};

pub(crate) fn encode(header: Header, message: &Message, payload: Payload<'_>) -> Bytes {
    const HEADER_BYTES: usize = 144;
    const ENTRY_HEADER_BYTES: usize = 16;
    let payload_bytes = match payload {
        Payload::None => 0,
        Payload::Entries(all) => all.iter().map(|e| ENTRY_HEADER_BYTES + e.data.len()).sum(),
        Payload::Joined(parts) => parts.iter().map(Bytes::len).sum(),
    };
    let mut out = Vec::with_capacity(HEADER_BYTES + payload_bytes);
    write_with_length(&mut out, &header);
    write_with_length(&mut out, message);
    match payload {
        Payload::None => {}
        Payload::Entries(entries) => {
            for entry in entries {
                (entry.position.term, entry.kind).encode(&mut out);
                write_bytes(&mut out, &entry.data);
            }
        }
        Payload::Joined(parts) => parts.iter().for_each(|part| out.extend_from_slice(part)),
    }
    out.into()
}

fn write_with_length(out: &mut Vec<u8>, fields: &impl Codec) {
    let start = out.len();
    fields.encode(out);
    let length = out.len() - start;
    write_varint(out, length as u64);
    out[start..].rotate_left(length);
}

fn read_known_fields<T: Codec>(reader: &mut Reader<'_>) -> Result<T, DecodeError> {
    T::decode(&mut Reader::new(reader.bytes()?))
}

/// Every later version begins its messages so, whatever follows.
pub(crate) fn decode_level(bytes: &[u8]) -> Result<(Option<WorldId>, u32), DecodeError> {
    read_known_fields(&mut Reader::new(bytes))
}

pub(crate) fn decode(bytes: &Bytes) -> Result<Received, DecodeError> {
    let mut reader = Reader::new(bytes);
    let Header { world, stamp, .. } = read_known_fields(&mut reader)?;
    let message: Message = read_known_fields(&mut reader)?;
    bounded(message.largest_number())?;
    Ok(Received {
        world,
        stamp,
        message,
        payload: bytes.slice_ref(reader.rest()),
    })
}

/// Reads the entries that follow `after`. Their terms must not fall, nor exceed `term_max`.
pub(crate) fn decode_entries(
    payload: &Bytes,
    after: Position,
    term_max: u64,
) -> Result<Vec<Entry>, DecodeError> {
    let mut reader = Reader::new(payload);
    let mut entries = Vec::new();
    let mut position = after;
    while !reader.is_empty() {
        let (term, kind) = <(u64, u8)>::decode(&mut reader)?;
        if !(position.term.max(1)..=term_max).contains(&term) {
            return Err(DecodeError::BadInteger);
        }
        position = Position {
            term,
            index: position.index + 1,
        };
        entries.push(Entry {
            position,
            kind,
            data: payload.slice_ref(reader.bytes()?),
        });
    }
    Ok(entries)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fields_that_a_later_version_adds_are_skipped() {
        let world = Some(WorldId([7; 16]));
        let mut bytes = Vec::new();
        write_with_length(
            &mut bytes,
            &(world, 5_u32, None::<crate::incarnation::Stamp>, 5_u64),
        );
        write_with_length(&mut bytes, &(Message::Receipt(9), vec![1_u8; 300]));
        bytes.extend(b"payload");
        let received = decode(&bytes.into()).unwrap();
        assert_eq!(received.world, world);
        assert!(matches!(received.message, Message::Receipt(9)));
        assert_eq!(received.payload, "payload");
    }
}
