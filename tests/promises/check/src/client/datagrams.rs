//! The client's end of `docs/internals/datagrams.md`. An error is a breach of that page by the node.
//!
//! It cuts its stream at random places and repeats it freely, as the format allows.

use super::packet::{Ack, DATAGRAM_BYTES_MAX, Keys, Packet};
use super::udp::Udp;
use super::wire::{Reader, Writer};
use crate::record::{DatagramCounts, digest};
use anyhow::{Result, ensure};
use fastrand::Rng;
use std::collections::{BTreeMap, HashMap, VecDeque};
use std::time::{Duration, Instant};

const MESSAGE_BYTES_MAX: usize = 4 << 10;
const SENDING_WINDOW: usize = 16 << 10;
const RECEIVING_WINDOW: usize = 32 << 10;
const REPEAT_PERIOD: Duration = Duration::from_millis(30);
const PROBE_PERIOD: Duration = Duration::from_millis(100);
const SILENCE_MAX: Duration = Duration::from_millis(600);

pub struct Path {
    pub udp: Udp,
    pub keys: Keys,
    pub counts: DatagramCounts,
    /// Whole frames, in order.
    pub frames: VecDeque<Vec<u8>>,
    /// Pieces for the WebSocket.
    pub reliable: Vec<Vec<u8>>,
    rng: Rng,
    pub packets_sent: u64,
    /// A digest of each datagram that has come, by its number.
    numbers_seen: HashMap<u64, u64>,
    /// Of the numbers that have come.
    pub highest: u64,
    is_open: bool,
    heard_at: Instant,
    probed_at: Option<Instant>,
    sent_at: Instant,
    owes_ack: bool,
    /// The end of the stream to the node, which is neither acknowledged nor with the WebSocket.
    unconfirmed: Vec<u8>,
    unconfirmed_from: u64,
    confirmed_at: Instant,
    /// The end of the stream from the node. Its start is kept to be compared with repeats.
    received: Vec<u8>,
    received_from: u64,
    delivered: u64,
    early: BTreeMap<u64, Vec<u8>>,
}

impl Path {
    pub fn new(keys: Keys, udp: Udp, rng: Rng) -> Path {
        let now = Instant::now();
        Path {
            udp,
            keys,
            counts: DatagramCounts::default(),
            frames: VecDeque::new(),
            reliable: Vec::new(),
            rng,
            packets_sent: 0,
            numbers_seen: HashMap::new(),
            highest: 0,
            is_open: false,
            heard_at: now,
            probed_at: None,
            sent_at: now,
            owes_ack: false,
            unconfirmed: Vec::new(),
            unconfirmed_from: 0,
            confirmed_at: now,
            received: Vec::new(),
            received_from: 0,
            delivered: 0,
            early: BTreeMap::new(),
        }
    }

    pub fn position(&self) -> u64 {
        self.received_from + self.received.len() as u64
    }

    pub fn end(&self) -> u64 {
        self.unconfirmed_from + self.unconfirmed.len() as u64
    }

    pub fn send(&mut self, message: &[u8]) {
        let start = self.unconfirmed.len();
        if start == 0 {
            self.confirmed_at = Instant::now();
        }
        self.unconfirmed.extend(Writer::default().bytes(message).0);
        let fits = message.len() <= MESSAGE_BYTES_MAX && self.unconfirmed.len() <= SENDING_WINDOW;
        match self.is_open && fits {
            true => self.send_pieces(start),
            false => self.give_to_websocket(),
        }
    }

    fn give_to_websocket(&mut self) {
        let piece = Writer::default().number(self.unconfirmed_from);
        self.reliable.push(piece.raw(&self.unconfirmed).0);
        self.unconfirmed_from = self.end();
        self.unconfirmed.clear();
    }

    fn send_pieces(&mut self, mut start: usize) {
        while start < self.unconfirmed.len() {
            let most = if self.rng.bool() { 8 } else { 1000 };
            let end = (start + self.rng.usize(1..=most)).min(self.unconfirmed.len());
            let position = self.unconfirmed_from + start as u64;
            self.send_packet(Packet {
                piece: Some((position, self.unconfirmed[start..end].to_vec())),
                wants_ack: end == self.unconfirmed.len(),
                ..Packet::default()
            });
            start = end;
        }
    }

    pub fn seal(&mut self, packet: &Packet) -> Vec<u8> {
        self.packets_sent += 1;
        self.keys.seal(self.packets_sent, packet)
    }

    fn send_packet(&mut self, mut packet: Packet) {
        let (position, mut gaps, mut reached) = (self.position(), Vec::new(), 0);
        for (start, bytes) in &self.early {
            let start = start - position;
            if start > reached && gaps.len() < 4 {
                gaps.push((reached, start));
            }
            reached = reached.max(start + bytes.len() as u64);
        }
        packet.ack = Some(Ack {
            position,
            missing: (self.highest - self.numbers_seen.len() as u64) & 0xffff,
            gaps,
        });
        let datagram = self.seal(&packet);
        self.udp.send(datagram);
        (self.sent_at, self.owes_ack) = (Instant::now(), false);
    }

    /// Takes the datagrams that have come, and sends what is due.
    pub fn poll(&mut self) -> Result<()> {
        for datagram in self.udp.receive() {
            self.take_datagram(&datagram)?;
        }
        if !self.unconfirmed.is_empty() && self.confirmed_at.elapsed() > SILENCE_MAX {
            self.counts.fallbacks += 1;
            self.is_open = false;
            self.give_to_websocket();
        }
        let wants_route = !self.is_open || self.heard_at.elapsed() > SILENCE_MAX;
        if wants_route && self.probed_at.is_none_or(|at| at.elapsed() > PROBE_PERIOD) {
            self.probed_at = Some(Instant::now());
            self.send_packet(Packet {
                is_probe: true,
                ..Packet::default()
            });
        }
        if self.sent_at.elapsed() > REPEAT_PERIOD {
            self.send_pieces(0);
            if self.owes_ack {
                self.send_packet(Packet::default());
            }
        }
        Ok(())
    }

    fn take_datagram(&mut self, datagram: &[u8]) -> Result<()> {
        ensure!(
            datagram.len() <= DATAGRAM_BYTES_MAX,
            "a datagram is too large"
        );
        let Some((number, packet)) = self.keys.open(self.highest, datagram)? else {
            return Ok(());
        };
        if let Some(earlier) = self.numbers_seen.insert(number, digest(datagram)) {
            ensure!(
                earlier == digest(datagram),
                "the nonce {number} was used twice"
            );
            return Ok(());
        }
        (self.highest, self.heard_at) = (self.highest.max(number), Instant::now());
        self.owes_ack |= packet.wants_ack;
        if let Some(ack) = packet.ack {
            ensure!(ack.position <= self.end(), "{ack:?} of bytes never sent");
            if let Some(count @ 1..) = ack.position.checked_sub(self.unconfirmed_from) {
                self.unconfirmed.drain(..count as usize);
                (self.unconfirmed_from, self.confirmed_at) = (ack.position, Instant::now());
                self.counts.bytes_sent += count;
            }
        }
        if let Some((position, bytes)) = packet.piece {
            let (before, end) = (self.position(), position + bytes.len() as u64);
            ensure!(
                end <= before + RECEIVING_WINDOW as u64,
                "a piece up to {end} is beyond the window at {before}"
            );
            self.counts.early_pieces += u64::from(position > before);
            self.take_piece(position, bytes)?;
            self.counts.bytes_received += self.position() - before;
        }
        if packet.challenge.is_some() {
            self.is_open = true;
            self.counts.challenges += 1;
            self.send_packet(Packet {
                response: packet.challenge,
                ..Packet::default()
            });
        }
        Ok(())
    }

    pub fn take_reliable(&mut self, message: &[u8]) -> Result<()> {
        let mut reader = Reader(message);
        let position = reader.number()?;
        ensure!(position <= self.position(), "the WebSocket left a gap");
        self.take_piece(position, reader.0.to_vec())?;
        ensure!(
            self.delivered >= position + reader.0.len() as u64,
            "a piece on the WebSocket ends inside a frame"
        );
        Ok(())
    }

    fn take_piece(&mut self, position: u64, bytes: Vec<u8>) -> Result<()> {
        self.owes_ack = true;
        let kept = self.early.entry(position).or_default();
        if bytes.len() > kept.len() {
            *kept = bytes;
        }
        while let Some(next) = self.early.first_entry()
            && *next.key() <= self.received_from + self.received.len() as u64
        {
            let (position, bytes) = next.remove_entry();
            let forgotten = self.received_from.saturating_sub(position) as usize;
            let bytes = bytes.get(forgotten..).unwrap_or_default();
            let known = &self.received[position.saturating_sub(self.received_from) as usize..];
            let overlap = known.len().min(bytes.len());
            ensure!(
                known[..overlap] == bytes[..overlap],
                "the bytes from {position} on came twice, and differ"
            );
            self.received.extend(&bytes[overlap..]);
        }
        let mut reader = Reader(&self.received[(self.delivered - self.received_from) as usize..]);
        while let Ok(frame) = reader.bytes() {
            self.frames.push_back(frame.to_vec());
            self.delivered = self.position() - reader.0.len() as u64;
        }
        let old = (self.delivered - self.received_from) as usize;
        if old > 4 * RECEIVING_WINDOW {
            self.received.drain(..old - 2 * RECEIVING_WINDOW);
            self.received_from = self.delivered - 2 * RECEIVING_WINDOW as u64;
        }
        Ok(())
    }
}
