//! Cuts the outgoing stream into pieces and parity, and keeps them until they are acknowledged.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use worldkeep_schema::Moment;

use super::LinkCarriers;
use super::congestion::Arrival;
use super::packet::{
    AHEAD_BYTES_MAX, Body, GROUP_BYTES_MAX, Receipt, TCP_HEADER_BYTES, fold, tcp_header,
};
use crate::datagram::policy::millis;

const BUFFER_BYTES_KEPT: usize = 512 << 10;
/// So much may leave in each period, which spares routers' and sockets' buffers.
const BURST_BYTES: usize = 48 << 10;
const BURST_PERIOD: Duration = millis(1);

pub(super) struct Limits {
    pub window_bytes: u64,
    pub piece_bytes: usize,
    pub round_trip: Duration,
}

pub(super) struct Sender {
    /// Room for a header, and then the stream from `base` on.
    buffer: Vec<u8>,
    base: u64,
    /// All before `kept` is acknowledged or with TCP, and all before `sent` has left.
    kept: u64,
    sent: u64,
    /// The other end has all before `acknowledged`, and some piece that ends at `seen`.
    acknowledged: u64,
    seen: u64,
    /// From `kept` to `sent`.
    pieces: VecDeque<Piece>,
    repairs: VecDeque<Range<u64>>,
    /// Where the bytes that no parity covers begin, and when the first of them left.
    group: Option<(u64, Moment)>,
    /// When this burst began, and its bytes.
    burst: (Moment, usize),
    last_sent_at: Moment,
    moved_at: Moment,
}

struct Piece {
    range: Range<u64>,
    sent_at: Moment,
}

impl Default for Sender {
    fn default() -> Self {
        Self {
            buffer: vec![0; TCP_HEADER_BYTES],
            base: 0,
            kept: 0,
            sent: 0,
            acknowledged: 0,
            seen: 0,
            pieces: VecDeque::new(),
            repairs: VecDeque::new(),
            group: None,
            burst: Default::default(),
            last_sent_at: Moment::default(),
            moved_at: Moment::default(),
        }
    }
}

impl Sender {
    fn index(&self, position: u64) -> usize {
        TCP_HEADER_BYTES + (position - self.base) as usize
    }

    fn bytes(&self, range: Range<u64>) -> &[u8] {
        &self.buffer[self.index(range.start)..self.index(range.end)]
    }

    pub fn push(&mut self, bytes: &[u8]) {
        self.buffer.extend_from_slice(bytes);
    }

    pub fn unsent_bytes(&self) -> usize {
        self.buffer.len() - self.index(self.sent)
    }

    pub fn has_backlog(&self) -> bool {
        self.sent + self.unsent_bytes() as u64 - self.acknowledged > AHEAD_BYTES_MAX
    }

    /// For how long acknowledgements have stood still, while some were due.
    pub fn waited(&self, now: Moment) -> Duration {
        now.since(self.moved_at) * u32::from(!self.pieces.is_empty())
    }

    /// Gives TCP all that it lacks and that is not acknowledged, so that its pieces leave no gap.
    pub fn hand_to_tcp<A>(&mut self, carriers: &mut impl LinkCarriers<A>) {
        let start = self.index(self.kept);
        let length = self.buffer.len() - start;
        if length == 0 {
            return;
        }
        let framed = &mut self.buffer[start - TCP_HEADER_BYTES..];
        framed[..TCP_HEADER_BYTES].copy_from_slice(&tcp_header(self.kept, length));
        carriers.tcp(framed);
        self.kept += length as u64;
        (self.base, self.sent, self.group) = (self.kept, self.kept, None);
        self.pieces.clear();
        self.repairs.clear();
        self.buffer.truncate(TCP_HEADER_BYTES);
        self.buffer.shrink_to(BUFFER_BYTES_KEPT);
    }

    pub fn acknowledged(&mut self, now: Moment, receipt: &Receipt) -> Option<Arrival> {
        let position = receipt.position.min(self.sent);
        let seen = (position + u64::from(receipt.ahead)).min(self.sent);
        let newest = self.pieces.partition_point(|piece| piece.range.end < seen);
        let bytes = seen.saturating_sub(self.seen.max(self.kept));
        let arrival = (self.pieces.get(newest).filter(|_| bytes > 0)).map(|piece| Arrival {
            bytes,
            sent_at: piece.sent_at,
        });
        self.seen = self.seen.max(seen);
        if position > self.acknowledged {
            (self.acknowledged, self.moved_at) = (position, now);
        }
        while let Some(piece) = (self.pieces).pop_front_if(|piece| piece.range.end <= position) {
            self.kept = piece.range.end;
        }
        self.group.take_if(|_| self.pieces.is_empty());
        let needed = self
            .group
            .map_or(self.kept, |(start, _)| start.min(self.kept));
        let needless = (needed - self.base) as usize;
        if needless > self.buffer.len() / 2 {
            self.buffer.drain(..needless);
            self.buffer.shrink_to(BUFFER_BYTES_KEPT.max(2 * needless));
            self.base = needed;
        }
        arrival
    }

    /// Plans to repeat the pieces in these gaps that last left before `sent_by`.
    pub fn missed(&mut self, gaps: &[(u64, u64)], sent_by: Moment) {
        self.repairs.clear();
        for &(start, end) in gaps {
            let first = (self.pieces).partition_point(|piece| piece.range.end <= start);
            let inside = (self.pieces.range(first..)).take_while(|piece| piece.range.start < end);
            let lost = inside.filter(|piece| piece.sent_at <= sent_by);
            self.repairs.extend(lost.map(|piece| piece.range.clone()));
        }
    }

    /// Returns when to call again, unless a receipt comes first.
    pub fn poll(
        &mut self,
        now: Moment,
        limits: &Limits,
        send: &mut impl FnMut(Body, &[u8]),
    ) -> Option<Moment> {
        if now >= self.burst.0 + BURST_PERIOD {
            self.burst = (now, 0);
        }
        while self.burst.1 < BURST_BYTES
            && let Some(range) = self.next_repair(now).or_else(|| self.next_new(now, limits))
        {
            let (position, bytes) = (range.start, self.bytes(range));
            send(Body::Piece { position }, bytes);
            (self.burst.1, self.last_sent_at) = (self.burst.1 + bytes.len(), now);
            let grouped = self.group.map_or(0, |(start, _)| self.sent - start);
            if grouped as usize + limits.piece_bytes > GROUP_BYTES_MAX {
                self.send_parity(limits, send);
            }
        }
        // A loss costs this wait, and parity costs the less the longer it is.
        let wait = limits.round_trip / 16;
        if self.group.is_some_and(|(_, began)| now >= began + wait) {
            self.send_parity(limits, send);
        }
        // Nothing else may follow a lost piece or a lost receipt to reveal it.
        let ask_period = limits.round_trip * 5 / 4;
        if !self.pieces.is_empty() && now >= self.last_sent_at + ask_period {
            let position = self.sent;
            send(Body::Piece { position }, &[]);
            self.last_sent_at = now;
        }
        let times = [
            (self.burst.1 >= BURST_BYTES).then(|| self.burst.0 + BURST_PERIOD),
            self.group.map(|(_, began)| began + wait),
            (self.pieces.front()).map(|_| self.last_sent_at + ask_period),
        ];
        times.into_iter().flatten().min()
    }

    fn next_repair(&mut self, now: Moment) -> Option<Range<u64>> {
        while (self.repairs.pop_front_if(|range| range.start < self.kept)).is_some() {}
        let range = self.repairs.pop_front()?;
        let place = (self.pieces).partition_point(|piece| piece.range.start < range.start);
        self.pieces[place].sent_at = now;
        Some(range)
    }

    fn next_new(&mut self, now: Moment, limits: &Limits) -> Option<Range<u64>> {
        let range = self.sent..self.sent + self.unsent_bytes().min(limits.piece_bytes) as u64;
        if range.is_empty() || range.end - self.seen.max(self.kept) > limits.window_bytes {
            return None;
        }
        if self.pieces.is_empty() {
            self.moved_at = now;
        }
        self.group.get_or_insert((range.start, now));
        self.sent = range.end;
        self.pieces.push_back(Piece {
            range: range.clone(),
            sent_at: now,
        });
        Some(range)
    }

    fn send_parity(&mut self, limits: &Limits, send: &mut impl FnMut(Body, &[u8])) {
        let (start, _) = self.group.take().expect("there is a group");
        let covered = self.bytes(start..self.sent);
        let mut parity = vec![0; covered.len().min(limits.piece_bytes)];
        fold(&mut parity, covered);
        let bytes = covered.len() as u16;
        send(Body::Parity { start, bytes }, &parity);
    }
}
