//! Reads saved checkpoints: for this voter's own committed state, and for peers that fetch them.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use worldkeep_log::Job;
use worldkeep_schema::Moment;

use super::checkpoints::Checkpoints;
use super::store::VoterStore;
use crate::apply_gate::ApplyGate;
use crate::context::Context;
use crate::download::{WINDOW_CHUNKS_MIN, chunks_in_window};
use crate::term::FOUNDING;
use crate::wire::{Manifest, Message, Payload};
use crate::{Fatal, Peer};

/// Each costs up to a window of memory in its link's queue. Voters are never turned away.
const FETCHING_EDGES_MAX: usize = 4;

/// Loads the voter's own checkpoint.
pub(super) struct Loader {
    manifest: Manifest,
    requested: u64,
    /// The tokens of the reads under way, which end in order.
    reads: VecDeque<u64>,
    /// The chunks so far, if it is a sole voter's image of the empty world.
    founding_image: Vec<Bytes>,
}

impl Loader {
    pub fn begin(cx: &mut Context, gate: &mut ApplyGate, manifest: Manifest) -> Self {
        gate.begin_image(cx);
        Self {
            manifest,
            requested: 0,
            reads: VecDeque::new(),
            founding_image: Vec::new(),
        }
    }

    /// Returns whether the image is loaded.
    pub fn advance(&mut self, cx: &mut Context, gate: &mut ApplyGate) -> bool {
        let position = self.manifest.position.0;
        while self.requested < self.manifest.chunk_count
            && (self.reads.len() as u64) < chunks_in_window(&cx.tuning, &self.manifest)
            && gate.has_room(cx)
        {
            let token = cx.token();
            cx.await_disk(Job::ReadChunk {
                token,
                position,
                chunk: self.requested,
            });
            self.reads.push_back(token);
            self.requested += 1;
        }
        let loaded = self.requested == self.manifest.chunk_count && self.reads.is_empty();
        if loaded {
            gate.end_image(cx, position);
        }
        loaded
    }

    pub fn chunk_read(
        &mut self,
        cx: &mut Context,
        store: &mut VoterStore,
        gate: &mut ApplyGate,
        token: u64,
        data: Option<Bytes>,
    ) {
        if self
            .reads
            .pop_front_if(|expected| *expected == token)
            .is_some()
        {
            match data {
                Some(data) => {
                    self.keep_founding_image(cx, store, &data);
                    gate.image_chunk(cx, data);
                }
                None => cx.stop(Fatal::Unreadable("the checkpoint".into())),
            }
        }
    }

    /// The log lacks it if an earlier release founded the world, or a start could not read the metadata.
    fn keep_founding_image(&mut self, cx: &mut Context, store: &mut VoterStore, chunk: &Bytes) {
        if store.is_sole_voter()
            && self.manifest.position.0 == FOUNDING
            && VoterStore::can_keep_founding_image(self.manifest.data_bytes)
        {
            self.founding_image.push(chunk.clone());
            if self.founding_image.len() as u64 == self.manifest.chunk_count {
                store.keep_founding_image(cx, &self.founding_image);
            }
        }
    }
}

/// Answers peers' requests for chunks.
#[derive(Default)]
pub(super) struct Uploads {
    /// When each peer that is fetching last asked.
    peers: BTreeMap<Peer, Moment>,
    reads: Vec<ChunkRead>,
}

struct ChunkRead {
    token: u64,
    to: Peer,
    manifest: Manifest,
    chunk: u64,
}

impl Uploads {
    pub fn expire(&mut self, cx: &Context) {
        self.peers
            .retain(|_, asked_at| cx.is_recent(Some(*asked_at), cx.tuning.upload_idle_max()));
    }

    pub fn is_busy(&self) -> bool {
        !self.peers.is_empty() || !self.reads.is_empty()
    }

    pub fn admits(&self, peer: Peer) -> bool {
        matches!(peer, Peer::Voter(_))
            || self.peers.contains_key(&peer)
            || self.peers.len() < FETCHING_EDGES_MAX
    }

    pub fn finished(&mut self, peer: Peer) {
        self.peers.remove(&peer);
    }

    pub fn fetch(
        &mut self,
        cx: &mut Context,
        checkpoints: &Checkpoints,
        to: Peer,
        manifest: Manifest,
        chunk: u64,
    ) {
        // On a narrow link, a peer's place lapses between two of its requests.
        let has_begun = chunk >= WINDOW_CHUNKS_MIN;
        if manifest.edition != checkpoints.edition(cx) || !(has_begun || self.admits(to)) {
            return cx.send(
                to,
                Message::Chunk {
                    manifest,
                    chunk,
                    found: false,
                },
            );
        }
        self.peers.insert(to, cx.now);
        // A slow disk must not be asked again with every retry.
        if !self
            .reads
            .iter()
            .any(|read| (read.to, read.manifest, read.chunk) == (to, manifest, chunk))
        {
            let token = cx.token();
            self.reads.push(ChunkRead {
                token,
                to,
                manifest,
                chunk,
            });
            cx.awaited_jobs.asked_for_peer(cx.now, token);
            cx.disk(Job::ReadChunk {
                token,
                position: manifest.position.0,
                chunk,
            });
        }
    }

    pub fn chunk_read(&mut self, cx: &mut Context, token: u64, data: Option<Bytes>) {
        if let Some(place) = self.reads.iter().position(|read| read.token == token) {
            let ChunkRead {
                to,
                manifest,
                chunk,
                ..
            } = self.reads.remove(place);
            let message = Message::Chunk {
                manifest,
                chunk,
                found: data.is_some(),
            };
            cx.send_with(to, message, Payload::Joined(data.as_slice()));
        }
    }
}
