//! The plain text of a datagram: a byte of flags, and then the parts that they announce.

use std::ops::Range;
use worldkeep_schema::{Codec, DecodeError, Reader};

const ACK: u8 = 1;
const CHALLENGE: u8 = 2;
const RESPONSE: u8 = 4;
const PIECE: u8 = 8;
const WANTS_ACK: u8 = 16;
const TIMED: u8 = 32;
const PROBE: u8 = 64;
const TIMING: u8 = 128;

pub(crate) const GAPS_MAX: usize = 4;
/// The most that all parts but a piece's bytes take together.
pub(crate) const PARTS_BYTES_MAX: usize = 1 + (10 + 3 + 1 + GAPS_MAX * 6) + 6 + 8 + 10;

#[derive(Clone, Debug, Default, Eq, PartialEq)]
pub(crate) struct Packet<'a> {
    pub ack: Option<Ack>,
    /// Answers the latest timed packet: the low bits of its number, and how many milliseconds ago
    /// it came.
    pub timing: Option<(u16, u16)>,
    pub challenge: Option<[u8; 8]>,
    pub response: Option<[u8; 8]>,
    /// A position in the stream, and the bytes from there on.
    pub piece: Option<(u64, &'a [u8])>,
    pub wants_ack: bool,
    pub is_timed: bool,
    /// Asks for a challenge. It is padded to full size, which proves that such packets pass.
    pub is_probe: bool,
}

#[derive(Clone, Debug, Default, Eq, PartialEq)]
pub(crate) struct Ack {
    /// Every byte of the stream before this has come.
    pub position: u64,
    /// The low bits of the count of packets that have not come.
    pub packets_missing: u16,
    /// What is missing before bytes that have come, counted from `position`. Some may be empty.
    pub gaps: [(u16, u16); GAPS_MAX],
}

impl Ack {
    pub fn gaps(&self) -> impl Iterator<Item = Range<u64>> {
        let at = |distance: u16| self.position.saturating_add(distance.into());
        let gaps = self
            .gaps
            .iter()
            .map(move |&(start, end)| at(start)..at(end));
        gaps.take_while(|gap| !gap.is_empty())
    }
}

impl<'a> Packet<'a> {
    #[inline]
    pub fn write(&self, out: &mut Vec<u8>) {
        let flags = [
            (ACK, self.ack.is_some()),
            (TIMING, self.timing.is_some()),
            (CHALLENGE, self.challenge.is_some()),
            (RESPONSE, self.response.is_some()),
            (PIECE, self.piece.is_some()),
            (WANTS_ACK, self.wants_ack),
            (TIMED, self.is_timed),
            (PROBE, self.is_probe),
        ];
        out.push(
            flags
                .iter()
                .map(|&(flag, is_set)| flag * u8::from(is_set))
                .sum(),
        );
        if let Some(ack) = &self.ack {
            let gaps = &ack.gaps[..ack.gaps().count()];
            (ack.position, ack.packets_missing, gaps.len() as u8).encode(out);
            gaps.iter().for_each(|gap| gap.encode(out));
        }
        self.timing.iter().for_each(|timing| timing.encode(out));
        for value in self.challenge.iter().chain(&self.response) {
            out.extend_from_slice(value);
        }
        if let Some((position, bytes)) = self.piece {
            position.encode(out);
            out.extend_from_slice(bytes);
        }
    }

    /// Whatever follows the parts of a packet without a piece is padding.
    #[inline]
    pub fn read(text: &'a [u8]) -> Result<Self, DecodeError> {
        let reader = &mut Reader::new(text);
        let flags = reader.byte()?;
        let has = |flag: u8| flags & flag != 0;
        Ok(Packet {
            ack: has(ACK).then(|| read_ack(reader)).transpose()?,
            timing: has(TIMING).then(|| Codec::decode(reader)).transpose()?,
            challenge: has(CHALLENGE).then(|| reader.array()).transpose()?,
            response: has(RESPONSE).then(|| reader.array()).transpose()?,
            piece: has(PIECE).then(|| read_piece(reader)).transpose()?,
            wants_ack: has(WANTS_ACK),
            is_timed: has(TIMED),
            is_probe: has(PROBE),
        })
    }
}

fn read_ack(reader: &mut Reader<'_>) -> Result<Ack, DecodeError> {
    let (position, packets_missing, count) = <(u64, u16, u8)>::decode(reader)?;
    let mut gaps = [(0, 0); GAPS_MAX];
    for gap in gaps
        .get_mut(..count.into())
        .ok_or(DecodeError::BadInteger)?
    {
        *gap = Codec::decode(reader)?;
    }
    Ok(Ack {
        position,
        packets_missing,
        gaps,
    })
}

/// A piece takes the rest of its packet, or a whole WebSocket message.
pub(crate) fn read_piece<'a>(reader: &mut Reader<'a>) -> Result<(u64, &'a [u8]), DecodeError> {
    Ok((reader.varint()?, reader.rest()))
}
