//! What the two ends of a link say. A datagram's text is a [`Receipt`], a [`Body`] and its bytes.

use worldkeep_schema::Codec;

/// On TCP, each piece of the stream follows its position and its length.
pub(super) const TCP_HEADER_BYTES: usize = 12;
/// Of a receipt and the body of a piece or of parity, for a stream of under 2^56 bytes.
pub(super) const FIELDS_BYTES_MAX: usize = (8 + 4 + 3) + (1 + 8 + 3);
pub(super) const GAPS_MAX: usize = 8;
/// Datagrams carry nothing further than this beyond what has come in order. More is a transfer,
/// which TCP is made for.
pub(super) const AHEAD_BYTES_MAX: u64 = 4 << 20;
/// The most of the stream that one parity covers.
pub(super) const GROUP_BYTES_MAX: usize = 24 << 10;

#[derive(Codec)]
pub(super) struct Receipt {
    /// Every byte of the stream before this has come.
    pub position: u64,
    /// How far beyond that the furthest piece ends.
    pub ahead: u32,
    /// The low bits of the count of datagrams that have not come.
    pub packets_missing: u16,
}

#[derive(Codec)]
pub(super) enum Body {
    /// An empty one only shows where the stream ends, and asks for a receipt.
    Piece {
        position: u64,
    },
    /// The [`fold`] of so many bytes of the stream.
    Parity {
        start: u64,
        bytes: u16,
    },
    /// The start and end of the first ranges that are missing, if there are any.
    Gaps(Vec<(u64, u64)>),
    /// Padded to the size that is being tried.
    Challenge([u8; 8]),
    Response([u8; 8]),
}

pub(super) fn tcp_header(position: u64, length: usize) -> [u8; TCP_HEADER_BYTES] {
    let length = u32::try_from(length).expect("a connection queues far less");
    let mut header = [0; TCP_HEADER_BYTES];
    header[..8].copy_from_slice(&position.to_le_bytes());
    header[8..].copy_from_slice(&length.to_le_bytes());
    header
}

pub(super) fn read_tcp_header([position @ .., a, b, c, d]: [u8; TCP_HEADER_BYTES]) -> (u64, usize) {
    let length = u32::from_le_bytes([a, b, c, d]);
    (u64::from_le_bytes(position), length as usize)
}

/// Cuts `bytes` into rows as long as `parity`, and XORs each into it. A missing run that is no
/// longer than a row has each column to itself, so it can be rebuilt wherever the pieces were cut.
pub(super) fn fold(parity: &mut [u8], bytes: &[u8]) {
    for row in bytes.chunks(parity.len()) {
        (parity.iter_mut().zip(row)).for_each(|(sum, byte)| *sum ^= byte);
    }
}
