//! Pulls a checkpoint from a voter, a window of chunks at a time.
//!
//! The receiver keeps all the state and sets the pace, so a sender needs no memory for it.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use worldkeep_log::Position;
use worldkeep_schema::Moment;

use crate::context::Context;
use crate::source_failures::SourceFailures;
use crate::throughput::Throughput;
use crate::transfer::Transfer;
use crate::wire::{Manifest, Message};
use crate::{Tuning, VoterId, peers};

/// A sender that reads a chunk more slowly than this is asked for it again.
const SLOW_READ_BYTES_PER_MILLISECOND: u64 = 1_000;
/// The fewest chunks that are asked for at once.
pub(crate) const WINDOW_CHUNKS_MIN: u64 = 2;

/// How many chunks of this checkpoint may be on their way at once.
pub(crate) fn chunks_in_window(tuning: &Tuning, manifest: &Manifest) -> u64 {
    (tuning.window_bytes as u64 / manifest.mean_chunk_bytes()).clamp(1, 32)
}

pub(crate) struct Download {
    transfer: Transfer,
    manifest: Manifest,
    /// Counts of chunks: handed over in order, and asked for.
    delivered: u64,
    requested: u64,
    arrived: BTreeMap<u64, Bytes>,
    arrivals: Throughput,
    began_at: Moment,
    last_chunk_at: Moment,
    refused: bool,
}

impl Download {
    pub fn new(cx: &Context, source: VoterId, manifest: Manifest) -> Self {
        Self {
            transfer: Transfer::new(cx, source),
            manifest,
            delivered: 0,
            requested: 0,
            arrived: BTreeMap::new(),
            arrivals: Throughput::default(),
            began_at: cx.now,
            last_chunk_at: cx.now,
            refused: false,
        }
    }

    pub fn source(&self) -> VoterId {
        self.transfer.source()
    }

    pub fn position(&self) -> Position {
        self.manifest.position.0
    }

    pub fn exceeds_window(&self, cx: &Context) -> bool {
        self.manifest.data_bytes > cx.tuning.window_bytes as u64
    }

    pub fn is_complete(&self) -> bool {
        self.delivered == self.manifest.chunk_count
    }

    pub fn describe(&self) -> String {
        let (source, chunk_count) = (self.source(), self.manifest.chunk_count);
        format!(
            "a checkpoint from {source}: at chunk {} of {chunk_count}",
            self.delivered
        )
    }

    pub fn is_worth_leaving(&self, cx: &Context) -> bool {
        (self.transfer).is_worth_leaving(cx, self.read_time(), self.stake())
    }

    /// How long it would take to get this far again.
    fn stake(&self) -> Duration {
        self.last_chunk_at.since(self.began_at)
    }

    fn read_time(&self) -> Duration {
        let millis = self.manifest.mean_chunk_bytes() / SLOW_READ_BYTES_PER_MILLISECOND;
        Duration::from_millis(millis.min(10_000))
    }

    pub fn receive(&mut self, cx: &Context, manifest: Manifest, chunk: u64, data: Option<Bytes>) {
        if manifest == self.manifest && (self.delivered..self.requested).contains(&chunk) {
            self.transfer.progressed(cx);
            self.last_chunk_at = cx.now;
            match data {
                Some(data) => {
                    self.arrivals.add(cx.now, data.len() as u64);
                    self.arrived.insert(chunk, data);
                }
                None => self.refused = true,
            }
        }
    }

    pub fn next_chunk(&mut self, cx: &mut Context) -> Option<Bytes> {
        let chunk = self.arrived.remove(&self.delivered)?;
        self.delivered += 1;
        if self.is_complete() {
            cx.source_failures = SourceFailures::default();
        }
        Some(chunk)
    }

    /// Enough chunks to keep the link busy, and few enough that others' messages pass.
    fn window(&mut self, cx: &Context) -> u64 {
        let round_trip = cx.peers.round_trip(self.source()).unwrap_or_default();
        let span = 2 * round_trip + cx.tuning.heartbeat / 4;
        let lately = self.arrivals.within(cx.now, span) / self.manifest.mean_chunk_bytes();
        (WINDOW_CHUNKS_MIN + lately).min(chunks_in_window(&cx.tuning, &self.manifest))
    }

    /// Asks for the chunks that fit the window, and again for those that are overdue. Returns whether
    /// it is worth going on.
    pub fn request(&mut self, cx: &mut Context) -> bool {
        if self.arrived.contains_key(&self.delivered) {
            // It is the receiver that holds things up.
            self.transfer.progressed(cx);
        }
        if self.refused {
            return false;
        }
        // A voter says nothing else to an edge that it does not feed.
        peers::ping_if_due(cx, self.source().into());
        if self
            .transfer
            .has_stalled(cx, self.read_time(), self.stake())
        {
            cx.source_failures.note(cx.now, self.source());
            return false;
        }
        let first = if self.transfer.is_overdue(cx, self.read_time()) {
            self.delivered
        } else {
            self.requested
        };
        let wanted = self.delivered + self.window(cx);
        self.requested = wanted.clamp(self.requested, self.manifest.chunk_count);
        for chunk in (first..self.requested).filter(|chunk| !self.arrived.contains_key(chunk)) {
            cx.send(
                self.source(),
                Message::Fetch {
                    manifest: self.manifest,
                    chunk,
                },
            );
            self.transfer.asked(cx);
        }
        true
    }
}
