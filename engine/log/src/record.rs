//! The checksummed records that segments and checkpoints are both made of.
//!
//! ```text
//! crc32 of all that follows: u32 | length of the body: u32 | body: tag u8, fields
//! ```
//!
//! Numbers are little-endian. Decoding never panics and never allocates.

use bytes::{Buf, BufMut};

use crate::Position;

/// The version that is written. Files of a later one are refused, not treated as damaged.
pub(crate) const FORMAT_VERSION: u32 = 2;
pub(crate) const HEADER_BYTES: usize = 8;
/// A chunk's data follows the header, the tag and its number.
pub(crate) const CHUNK_DATA_OFFSET: usize = HEADER_BYTES + 1 + size_of::<u64>();

const SEGMENT_START: u8 = 1;
const ENTRY: u8 = 2;
const END_AT: u8 = 3;
const METADATA: u8 = 4;
const CHECKPOINT_START: u8 = 5;
const CHUNK: u8 = 6;
const CHECKPOINT_END: u8 = 7;
const LOST_THROUGH: u8 = 8;
const PREPARED: u8 = 9;

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) enum Record<'a> {
    /// Opens a segment. `previous_bytes` is the used size of the one before it, and `last` is
    /// where the log ended there.
    SegmentStart {
        previous_bytes: u64,
        last: Position,
    },
    Entry {
        position: Position,
        kind: u8,
        data: &'a [u8],
    },
    EndAt(Position),
    Metadata(&'a [u8]),
    /// Holds until the next one, or the end of its segment.
    LostThrough(Position),
    /// The size of the segment's file when it was begun. No crash makes it shorter.
    ///
    /// It is repeated to carry each [`Job::Committed`](crate::Job::Committed). Earlier readers of
    /// this version skip a field that they do not know, but take an unknown tag for damage.
    Prepared {
        bytes: u64,
        committed: Option<Position>,
    },
    CheckpointStart {
        position: Position,
        metadata: &'a [u8],
    },
    /// Numbered, so that a chunk written to the wrong place is noticed.
    Chunk {
        number: u64,
        data: &'a [u8],
    },
    CheckpointEnd {
        chunk_count: u64,
    },
    /// The first record of a file in another format. Every version starts with tag and version.
    OtherVersion(u32),
}

impl<'a> Record<'a> {
    pub fn encode(&self, out: &mut Vec<u8>) {
        let start = out.len();
        out.put_bytes(0, HEADER_BYTES);
        self.encode_body(out);
        let length = u32::try_from(out.len() - start - HEADER_BYTES).expect("record over 4 GiB");
        out[start + 4..start + 8].copy_from_slice(&length.to_le_bytes());
        let checksum = crc32fast::hash(&out[start + 4..]);
        out[start..start + 4].copy_from_slice(&checksum.to_le_bytes());
    }

    fn encode_body(&self, out: &mut Vec<u8>) {
        match *self {
            Record::SegmentStart {
                previous_bytes,
                last,
            } => {
                out.put_u8(SEGMENT_START);
                out.put_u32_le(FORMAT_VERSION);
                out.put_u64_le(previous_bytes);
                put_position(out, last);
            }
            Record::Entry {
                position,
                kind,
                data,
            } => {
                out.put_u8(ENTRY);
                put_position(out, position);
                out.put_u8(kind);
                out.put_slice(data);
            }
            Record::EndAt(position) => {
                out.put_u8(END_AT);
                put_position(out, position);
            }
            Record::LostThrough(position) => {
                out.put_u8(LOST_THROUGH);
                put_position(out, position);
            }
            Record::Prepared { bytes, committed } => {
                out.put_u8(PREPARED);
                out.put_u64_le(bytes);
                if let Some(committed) = committed {
                    put_position(out, committed);
                }
            }
            Record::Metadata(data) => {
                out.put_u8(METADATA);
                out.put_slice(data);
            }
            Record::CheckpointStart { position, metadata } => {
                out.put_u8(CHECKPOINT_START);
                out.put_u32_le(FORMAT_VERSION);
                put_position(out, position);
                out.put_slice(metadata);
            }
            Record::Chunk { number, data } => {
                out.put_u8(CHUNK);
                out.put_u64_le(number);
                out.put_slice(data);
            }
            Record::CheckpointEnd { chunk_count } => {
                out.put_u8(CHECKPOINT_END);
                out.put_u64_le(chunk_count);
            }
            Record::OtherVersion(_) => unreachable!("only the current version is written"),
        }
    }

    /// The size of the record that starts with this header, the header included. Not yet checked.
    pub fn size(header: &[u8]) -> Option<usize> {
        Some(HEADER_BYTES + header.get(4..)?.try_get_u32_le().ok()? as usize)
    }

    /// The checksum of an encoded record, by which it is known again.
    pub fn checksum(mut encoded: &[u8]) -> u32 {
        encoded.get_u32_le()
    }

    /// Takes one record off the front of `input`. `None` if it is cut short or damaged.
    pub fn decode(input: &mut &'a [u8]) -> Option<Self> {
        let (mut record, rest) = input.split_at_checked(Self::size(input)?)?;
        if record.get_u32_le() != crc32fast::hash(record) {
            return None;
        }
        *input = rest;
        Self::decode_body(&record[4..])
    }

    fn decode_body(mut body: &'a [u8]) -> Option<Self> {
        let tag = body.try_get_u8().ok()?;
        if matches!(tag, SEGMENT_START | CHECKPOINT_START) {
            let version = body.try_get_u32_le().ok()?;
            if !(1..=FORMAT_VERSION).contains(&version) {
                return Some(Record::OtherVersion(version));
            }
        }
        let body = &mut body;
        Some(match tag {
            SEGMENT_START => Record::SegmentStart {
                previous_bytes: number(body)?,
                last: position(body)?,
            },
            ENTRY => Record::Entry {
                position: position(body)?,
                kind: body.try_get_u8().ok()?,
                data: body,
            },
            END_AT => Record::EndAt(position(body)?),
            LOST_THROUGH => Record::LostThrough(position(body)?),
            PREPARED => Record::Prepared {
                bytes: number(body)?,
                committed: position(body),
            },
            METADATA => Record::Metadata(body),
            CHECKPOINT_START => Record::CheckpointStart {
                position: position(body)?,
                metadata: body,
            },
            CHUNK => Record::Chunk {
                number: number(body)?,
                data: body,
            },
            CHECKPOINT_END => Record::CheckpointEnd {
                chunk_count: number(body)?,
            },
            _ => return None,
        })
    }
}

fn put_position(out: &mut Vec<u8>, position: Position) {
    out.put_u64_le(position.term);
    out.put_u64_le(position.index);
}

fn number(body: &mut &[u8]) -> Option<u64> {
    body.try_get_u64_le().ok()
}

fn position(body: &mut &[u8]) -> Option<Position> {
    let position = Position {
        term: number(body)?,
        index: number(body)?,
    };
    // No log gets this long, and refusing it keeps arithmetic on indexes from overflowing.
    (position.index < 1 << 63).then_some(position)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn whatever_decodes_encodes_to_a_prefix_of_itself() {
        let mut random = fastrand::Rng::with_seed(1);
        let mut decoded = 0;
        for _ in 0..200_000 {
            let body: Vec<u8> = (0..random.usize(..40))
                .map(|at| {
                    if at == 0 {
                        random.u8(..10)
                    } else {
                        [0, 0, 0, 2, 255][random.usize(..5)]
                    }
                })
                .collect();
            match Record::decode_body(&body) {
                None | Some(Record::OtherVersion(_)) => {}
                Some(record) => {
                    let mut encoded = Vec::new();
                    record.encode(&mut encoded);
                    assert!(body.starts_with(&encoded[HEADER_BYTES..]));
                    assert_eq!(Record::decode(&mut &encoded[..]), Some(record));
                    decoded += 1;
                }
            }
        }
        assert!(decoded > 10_000);
    }

    #[test]
    fn any_flipped_bit_or_missing_byte_is_noticed() {
        let mut encoded = Vec::new();
        Record::Entry {
            position: Position { term: 2, index: 9 },
            kind: 0,
            data: b"rows",
        }
        .encode(&mut encoded);
        for bit in 0..encoded.len() * 8 {
            let mut flipped = encoded.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(Record::decode(&mut &flipped[..]), None);
            assert_eq!(Record::decode(&mut &encoded[..bit / 8]), None);
        }
    }
}
