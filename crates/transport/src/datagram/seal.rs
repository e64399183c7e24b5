//! Encrypts datagrams, and drops those that are forged or replayed.
//!
//! Each connection has a key for each direction, which is never used again, and a packet's nonce
//! is its number. The whole header is authenticated.

use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};
use worldkeep_schema::Codec;

pub(crate) const TAG_BYTES: usize = 16;
/// A packet shows only the low bits of its number.
pub(crate) const NUMBER_BYTES: usize = 2;
const REPLAY_WINDOW: u64 = u128::BITS as u64;

/// Starts each datagram to a node, and names the connection there.
#[derive(Clone, Copy, Debug, Codec, Eq, Hash, PartialEq)]
pub struct PathId(pub [u8; 4]);

impl PathId {
    pub fn of(datagram: &[u8]) -> Option<PathId> {
        datagram.first_chunk().copied().map(PathId)
    }
}

/// What a node tells a client over the WebSocket. Both keys must be drawn from a secure generator.
#[derive(Clone, Codec)]
pub struct Keys {
    pub path: PathId,
    pub to_node: [u8; 32],
    pub to_client: [u8; 32],
}

/// ring's form of a key is sixteen times as large, and for this cipher making it is only a copy.
fn cipher(key: &[u8; 32]) -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, key).expect("a key of 32 bytes"))
}

fn nonce(number: u64) -> Nonce {
    let mut bytes = [0; 12];
    bytes[4..].copy_from_slice(&number.to_le_bytes());
    Nonce::assume_unique_for_key(bytes)
}

pub(crate) struct Sealer {
    key: [u8; 32],
    /// Of the last packet. The first has number 1.
    number: u64,
}

impl Sealer {
    pub fn new(key: [u8; 32]) -> Self {
        Sealer { key, number: 0 }
    }

    pub fn packets_sealed(&self) -> u64 {
        self.number
    }

    /// `packet` is a header, which ends in room for the number, and then the plain text.
    pub fn seal(&mut self, packet: &mut Vec<u8>, header_bytes: usize) {
        self.number += 1;
        let (header, text) = packet.split_at_mut(header_bytes);
        header[header_bytes - NUMBER_BYTES..].copy_from_slice(&(self.number as u16).to_le_bytes());
        let tag = cipher(&self.key).seal_in_place_separate_tag(
            nonce(self.number),
            Aad::from(header),
            text,
        );
        packet.extend_from_slice(tag.expect("a packet is short").as_ref());
    }
}

pub(crate) struct Opener {
    key: [u8; 32],
    highest: u64,
    /// Bit n is set if the packet `highest - n` has been seen.
    seen: u128,
    count: u64,
}

pub(crate) struct Opened<'a> {
    pub text: &'a [u8],
    pub number: u64,
    /// Whether no packet with a higher number has come.
    pub is_newest: bool,
}

impl Opener {
    pub fn new(key: [u8; 32]) -> Self {
        Opener {
            key,
            highest: 0,
            seen: 1,
            count: 0,
        }
    }

    /// How many packets have not come, of those up to the newest.
    pub fn packets_missing(&self) -> u64 {
        self.highest - self.count
    }

    /// Changes nothing unless the packet is genuine and new.
    pub fn open<'a>(&mut self, packet: &'a mut [u8], header_bytes: usize) -> Option<Opened<'a>> {
        let (header, sealed) = packet.split_at_mut_checked(header_bytes)?;
        let low_bits = u16::from_le_bytes(*header.last_chunk()?);
        let ahead = i64::from(low_bits.wrapping_sub(self.highest as u16) as i16);
        let number = self.highest.checked_add_signed(ahead)?;
        let behind = self.highest.checked_sub(number);
        if behind.is_some_and(|behind| behind >= REPLAY_WINDOW || self.seen >> behind & 1 == 1) {
            return None;
        }
        let text =
            (cipher(&self.key).open_in_place(nonce(number), Aad::from(header), sealed)).ok()?;
        match behind {
            Some(behind) => self.seen |= 1 << behind,
            None => {
                self.seen = self.seen.checked_shl(ahead as u32).unwrap_or(0) | 1;
                self.highest = number;
            }
        }
        self.count += 1;
        Some(Opened {
            text,
            number,
            is_newest: behind.is_none(),
        })
    }
}

/// A number that nobody can guess without `secret`, and that differs for each `index`.
pub(crate) fn unguessable(secret: &[u8; 32], index: u64) -> [u8; 8] {
    let mut keystream = [0; 8];
    let sealed =
        cipher(secret).seal_in_place_separate_tag(nonce(index), Aad::empty(), &mut keystream);
    _ = sealed.expect("eight bytes are short");
    keystream
}

#[test]
fn each_packet_opens_once_in_any_order_and_across_the_wrap_of_its_number() {
    let (mut sealer, mut opener) = (Sealer::new([7; 32]), Opener::new([7; 32]));
    let mut opens = |packet: &[u8]| opener.open(&mut packet.to_vec(), 3).is_some();
    let mut first = None;
    for _ in 0..35_000 {
        let pair = [1, 2].map(|text| {
            let mut packet = vec![9, 0, 0, text];
            sealer.seal(&mut packet, 3);
            packet
        });
        let mut other_header = pair[0].clone();
        other_header[0] ^= 1;
        assert!(!opens(&other_header));
        assert_eq!(
            [1, 0, 1, 0].map(|which| opens(&pair[which])),
            [true, true, false, false]
        );
        assert!(!opens(first.get_or_insert(pair[0].clone())));
    }
}
