//! A datagram's parts, and its seal.

use super::wire::{Reader, Writer};
use anyhow::{Result, anyhow, ensure};
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};

pub const QUERY: &str = "?datagrams=1";
pub const DATAGRAM_BYTES_MAX: usize = 1200;
const HEADER_BYTES: usize = 6;
const TAG_BYTES: usize = 16;

#[derive(Clone, Debug, Default)]
pub struct Packet {
    pub ack: Option<Ack>,
    pub challenge: Option<Vec<u8>>,
    pub response: Option<Vec<u8>>,
    pub piece: Option<(u64, Vec<u8>)>,
    pub wants_ack: bool,
    pub is_probe: bool,
}

#[derive(Clone, Debug, Default)]
pub struct Ack {
    pub position: u64,
    pub missing: u64,
    pub gaps: Vec<(u64, u64)>,
}

impl Packet {
    fn encode(&self) -> Vec<u8> {
        let flags = u8::from(self.ack.is_some())
            | u8::from(self.response.is_some()) << 2
            | u8::from(self.piece.is_some()) << 3
            | u8::from(self.wants_ack) << 4
            | u8::from(self.is_probe) << 6;
        let mut out = Writer(vec![flags]);
        if let Some(ack) = &self.ack {
            out = out.numbers(&[ack.position, ack.missing, ack.gaps.len() as u64]);
            out = (ack.gaps.iter()).fold(out, |out, gap| out.numbers(&[gap.0, gap.1]));
        }
        out = out.raw(self.response.as_deref().unwrap_or_default());
        if let Some((position, bytes)) = &self.piece {
            out = out.number(*position).raw(bytes);
        }
        if self.is_probe {
            out.0
                .resize(DATAGRAM_BYTES_MAX - HEADER_BYTES - TAG_BYTES, 0);
        }
        out.0
    }

    fn decode(text: &[u8]) -> Result<Packet> {
        let mut reader = Reader(text);
        let flags = reader.take(1)?[0];
        let has = |flag: u8| flags & flag != 0;
        let mut packet = Packet {
            wants_ack: has(16),
            is_probe: has(64),
            ..Packet::default()
        };
        if has(1) {
            packet.ack = Some(Ack {
                position: reader.number()?,
                missing: reader.number()?,
                gaps: reader.list(|gap| Ok((gap.number()?, gap.number()?)))?,
            });
        }
        ensure!(!has(128), "an answer came, though no packet was timed");
        ensure!(!has(4), "a response came, though no challenge was sent");
        if has(2) {
            packet.challenge = Some(reader.take(8)?.to_vec());
        }
        if has(8) {
            packet.piece = Some((reader.number()?, reader.0.to_vec()));
        }
        Ok(packet)
    }
}

#[derive(Clone)]
pub struct Keys {
    pub path: Vec<u8>,
    pub to_node: Vec<u8>,
    pub to_client: Vec<u8>,
}

fn cipher(key: &[u8]) -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, key).expect("a key of 32 bytes"))
}

fn nonce(number: u64) -> Nonce {
    let bytes = [&[0; 4][..], &number.to_le_bytes()].concat();
    Nonce::try_assume_unique_for_key(&bytes).expect("a nonce of 12 bytes")
}

impl Keys {
    pub fn decode(message: &[u8]) -> Result<Keys> {
        ensure!(message.len() == 68, "the first message is not the keys");
        Ok(Keys {
            path: message[..4].to_vec(),
            to_node: message[4..36].to_vec(),
            to_client: message[36..].to_vec(),
        })
    }

    pub fn seal(&self, number: u64, packet: &Packet) -> Vec<u8> {
        let header = [&self.path[..], &(number as u16).to_le_bytes()].concat();
        let mut text = packet.encode();
        cipher(&self.to_node)
            .seal_in_place_append_tag(nonce(number), Aad::from(&header), &mut text)
            .expect("a packet is short");
        [header, text].concat()
    }

    /// `None` if the node did not seal it for this connection, with a number near `highest`.
    pub fn open(&self, highest: u64, datagram: &[u8]) -> Result<Option<(u64, Packet)>> {
        let (header, sealed) =
            (datagram.split_first_chunk()).ok_or(anyhow!("a datagram has no number"))?;
        let ahead = u16::from_le_bytes(*header).wrapping_sub(highest as u16) as i16;
        let (number, mut text) = (highest.saturating_add_signed(ahead.into()), sealed.to_vec());
        match cipher(&self.to_client).open_in_place(nonce(number), Aad::from(header), &mut text) {
            Ok(text) => Ok(Some((number, Packet::decode(text)?))),
            Err(_) => Ok(None),
        }
    }
}
