//! Puts the incoming stream together from both carriers, and rebuilds lost pieces from parity.

use std::ops::Range;
use std::time::Duration;

use worldkeep_schema::Moment;

use super::packet::{
    AHEAD_BYTES_MAX, GAPS_MAX, GROUP_BYTES_MAX, Receipt, TCP_HEADER_BYTES, fold, read_tcp_header,
};

#[derive(Default)]
pub(super) struct Receiver {
    /// Every byte before this has been delivered.
    position: u64,
    /// The stream from `base` to the furthest piece, with zeros in the `gaps`. It begins before
    /// `position`, since parity is of use only with the rest of its group.
    buffer: Vec<u8>,
    base: u64,
    /// In order and apart. The first begins at `position`.
    gaps: Vec<Range<u64>>,
    /// Since when the other end is owed a receipt.
    owed_since: Option<Moment>,
    /// What has come of TCP's next header, and then where its piece goes on and how much is left.
    tcp_header: Vec<u8>,
    tcp_piece: (u64, usize),
}

impl Receiver {
    fn end(&self) -> u64 {
        self.base + self.buffer.len() as u64
    }

    fn indexes(&self, range: Range<u64>) -> Range<usize> {
        (range.start - self.base) as usize..(range.end - self.base) as usize
    }

    pub fn take_tcp(&mut self, now: Moment, mut input: &[u8], deliver: &mut impl FnMut(&[u8])) {
        while !input.is_empty() {
            let (position, left) = self.tcp_piece;
            let wanted = match left {
                0 => TCP_HEADER_BYTES - self.tcp_header.len(),
                left => left,
            };
            let bytes = input.split_off(..wanted.min(input.len()));
            let bytes = bytes.expect("there are that many");
            if left == 0 {
                self.tcp_header.extend_from_slice(bytes);
                if let Some(header) = self.tcp_header.first_chunk() {
                    self.tcp_piece = read_tcp_header(*header);
                    self.tcp_header.clear();
                }
                continue;
            }
            let end = position.saturating_add(bytes.len() as u64);
            self.tcp_piece = (end, left - bytes.len());
            if position == self.position && self.gaps.is_empty() {
                deliver(bytes);
                (self.position, self.base, self.buffer) = (end, end, Vec::new());
            } else {
                self.take_piece(now, position, bytes, deliver);
            }
        }
    }

    pub fn take_piece(
        &mut self,
        now: Moment,
        position: u64,
        bytes: &[u8],
        deliver: &mut impl FnMut(&[u8]),
    ) {
        let end = position.saturating_add(bytes.len() as u64);
        if !self.reach(now, end) {
            return;
        }
        let first = self.gaps.partition_point(|gap| gap.end <= position);
        let after = self.gaps.partition_point(|gap| gap.start < end);
        if first >= after || bytes.is_empty() {
            return;
        }
        let (before, behind) = (self.gaps[first].start, self.gaps[after - 1].end);
        let start = position.max(before);
        let place = self.indexes(start..end);
        self.buffer[place].copy_from_slice(&bytes[(start - position) as usize..]);
        let left = [before..position, end..behind].into_iter();
        (self.gaps).splice(first..after, left.filter(|gap| !gap.is_empty()));

        let whole = self.gaps.first().map_or(self.end(), |gap| gap.start);
        deliver(&self.buffer[self.indexes(self.position..whole)]);
        self.position = whole;
        let needless = ((whole - self.base) as usize).saturating_sub(GROUP_BYTES_MAX);
        if needless > self.buffer.len() / 2 {
            self.buffer.drain(..needless);
            self.buffer.shrink_to(4 * self.buffer.len());
            self.base += needless as u64;
        }
    }

    /// Takes note that the stream goes up to `end`. Returns whether that is near enough to keep.
    fn reach(&mut self, now: Moment, end: u64) -> bool {
        if end > self.position + AHEAD_BYTES_MAX {
            return false;
        }
        self.owed_since.get_or_insert(now);
        let known = self.end();
        if end > known {
            match self.gaps.last_mut().filter(|gap| gap.end == known) {
                Some(gap) => gap.end = end,
                None => self.gaps.push(known..end),
            }
            self.buffer.resize((end - self.base) as usize, 0);
        }
        true
    }

    /// Rebuilds what is missing of the group, if that is one run and no longer than `parity`.
    pub fn take_parity(
        &mut self,
        now: Moment,
        (start, bytes): (u64, u16),
        parity: &[u8],
        deliver: &mut impl FnMut(&[u8]),
    ) {
        let end = start.saturating_add(bytes.into());
        if start < self.base || !self.reach(now, end) {
            return;
        }
        let mut missing = (self.gaps.iter())
            .map(|gap| gap.start.max(start)..gap.end.min(end))
            .filter(|run| !run.is_empty());
        let (Some(run), None) = (missing.next(), missing.next()) else {
            return;
        };
        let length = (run.end - run.start) as usize;
        if length <= parity.len() {
            let mut rebuilt = parity.to_vec();
            fold(&mut rebuilt, &self.buffer[self.indexes(start..end)]);
            rebuilt.rotate_left((run.start - start) as usize % parity.len());
            self.take_piece(now, run.start, &rebuilt[..length], deliver);
        }
    }

    pub fn receipt(&self, packets_missing: u64) -> Receipt {
        Receipt {
            position: self.position,
            ahead: (self.end() - self.position) as u32,
            packets_missing: packets_missing as u16,
        }
    }

    /// A receipt has gone along with a piece. That names no gaps.
    pub fn receipt_sent(&mut self) {
        self.owed_since.take_if(|_| self.gaps.is_empty());
    }

    /// When a receipt that may `wait` for a piece must go alone.
    pub fn receipt_due(&self, wait: Duration) -> Option<Moment> {
        self.owed_since.map(|since| since + wait)
    }

    pub fn take_due_gaps(&mut self, now: Moment, wait: Duration) -> Option<Vec<(u64, u64)>> {
        self.receipt_due(wait).filter(|due| now >= *due)?;
        self.owed_since = None;
        let gaps = self.gaps.iter().take(GAPS_MAX);
        Some(gaps.map(|gap| (gap.start, gap.end)).collect())
    }
}
