//! Pulls a checkpoint from a voter, a window of chunks at a time.
//!
//! The receiver keeps all the state and sets the pace, so a sender needs no memory for it.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use worldkeep_log::Position;
use worldkeep_schema::Moment;

use crate::context::Context;
use crate::throughput::Throughput;
use crate::wire::{Manifest, Message};
use crate::{Tuning, VoterId};

/// A sender that reads a chunk more slowly than this is asked for it again.
const SLOW_READ_BYTES_PER_MILLISECOND: u64 = 1_000;

/// How many chunks of this checkpoint may be on their way at once.
pub(crate) fn chunks_in_window(tuning: &Tuning, manifest: &Manifest) -> u64 {
    (tuning.window_bytes as u64 / manifest.mean_chunk_bytes()).clamp(1, 32)
}

pub(crate) struct Download {
    source: VoterId,
    manifest: Manifest,
    /// Counts of chunks: handed over in order, and asked for.
    delivered: u64,
    requested: u64,
    arrived: BTreeMap<u64, Bytes>,
    arrivals: Throughput,
    progress_at: Moment,
    asked_at: Moment,
    refused: bool,
}

impl Download {
    pub fn new(cx: &Context, source: VoterId, manifest: Manifest) -> Self {
        Self {
            source,
            manifest,
            delivered: 0,
            requested: 0,
            arrived: BTreeMap::new(),
            arrivals: Throughput::default(),
            progress_at: cx.now,
            asked_at: cx.now,
            refused: false,
        }
    }

    pub fn source(&self) -> VoterId {
        self.source
    }

    pub fn position(&self) -> Position {
        self.manifest.position.0
    }

    pub fn is_complete(&self) -> bool {
        self.delivered == self.manifest.chunk_count
    }

    pub fn has_failed(&self, cx: &Context) -> bool {
        self.refused
            || cx.now.since(self.progress_at) > cx.tuning.patience() + 3 * self.retry_after(cx)
    }

    pub fn describe(&self) -> String {
        let (source, chunk_count) = (self.source, self.manifest.chunk_count);
        format!(
            "a checkpoint from {source}: at chunk {} of {chunk_count}",
            self.delivered
        )
    }

    fn retry_after(&self, cx: &Context) -> Duration {
        let transfer = self.manifest.mean_chunk_bytes() / SLOW_READ_BYTES_PER_MILLISECOND;
        let round_trip = cx.peers.round_trip(self.source).unwrap_or_default();
        cx.tuning.election_timeout + 2 * round_trip + Duration::from_millis(transfer.min(10_000))
    }

    pub fn receive(&mut self, cx: &Context, manifest: Manifest, chunk: u64, data: Option<Bytes>) {
        if manifest == self.manifest && (self.delivered..self.requested).contains(&chunk) {
            self.progress_at = cx.now;
            match data {
                Some(data) => {
                    self.arrivals.add(cx.now, data.len() as u64);
                    self.arrived.insert(chunk, data);
                }
                None => self.refused = true,
            }
        }
    }

    pub fn next_chunk(&mut self) -> Option<Bytes> {
        self.arrived
            .remove(&self.delivered)
            .inspect(|_| self.delivered += 1)
    }

    /// Enough chunks to keep the link busy, and few enough that others' messages pass.
    fn window(&mut self, cx: &Context) -> u64 {
        let round_trip = cx.peers.round_trip(self.source).unwrap_or_default();
        let span = 2 * round_trip + cx.tuning.heartbeat / 4;
        let lately = self.arrivals.within(cx.now, span) / self.manifest.mean_chunk_bytes();
        (2 + lately).min(chunks_in_window(&cx.tuning, &self.manifest))
    }

    /// Asks for the chunks that fit the window, and again for those that are overdue.
    pub fn request(&mut self, cx: &mut Context) {
        if self.arrived.contains_key(&self.delivered) {
            // It is the receiver that holds things up.
            self.progress_at = cx.now;
        }
        self.progress_at = (cx.peers.arriving_at(self.source))
            .map_or(self.progress_at, |at| at.max(self.progress_at));
        let overdue = cx.now.since(self.progress_at.max(self.asked_at)) > self.retry_after(cx);
        let first = if overdue {
            self.delivered
        } else {
            self.requested
        };
        let wanted = self.delivered + self.window(cx);
        self.requested = wanted.clamp(self.requested, self.manifest.chunk_count);
        for chunk in (first..self.requested).filter(|chunk| !self.arrived.contains_key(chunk)) {
            cx.send(
                self.source,
                Message::Fetch {
                    manifest: self.manifest,
                    chunk,
                },
            );
            self.asked_at = cx.now;
        }
    }
}
