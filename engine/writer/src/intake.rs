//! The stage before the writer. It joins the nodes' inputs into batches, decodes the calls among them,
//! checks their arguments and draws their seeds, so that the writer's thread need not.
//!
//! It keeps nothing of the world but its calls' types, and it drops and refuses nothing. Whatever it has
//! left undone, or has done for a schema that is no longer in force, the writer does itself. So it needs no
//! undo, and a publish need not wait for it. See journal/writer-stages.md.

use crate::WriterConfig;
use crate::inputs::{Inputs, ReadAheadShare, ReadCall};
use crate::seeds::Seeds;
use bytes::Bytes;
use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use worldkeep_schema::{Access, Codec, Reader};
use worldkeep_state::{CallCatalog, Input};

/// A longer piece of inputs is not copied, and makes a batch of its own.
const BATCH_BYTES_MAX: usize = 64 << 10;
/// Checking longer arguments is left to the writer, which charges their sender for the time.
const CHECKED_BYTES_MAX: usize = 256;
/// Decoded calls take about three times the room of their inputs. All that wait for the writer may take
/// this part of what its queue holds, and further ones go to it as they came.
const READ_AHEAD_SHARE: usize = 8;

pub struct Intake {
    catalog: Option<CallCatalog>,
    seeds: Seeds,
    /// The batch that is being filled, and its calls.
    bytes: Vec<u8>,
    calls: Vec<ReadCall>,
    closed: VecDeque<Inputs>,
    batch_bytes_max: usize,
    /// The size of the decoded calls that the writer has not dropped yet.
    read_ahead_bytes: Arc<AtomicUsize>,
    read_ahead_bytes_max: usize,
}

impl Intake {
    pub fn new(config: &WriterConfig) -> Self {
        Intake {
            catalog: None,
            seeds: Seeds::of_intake(config.seed),
            bytes: Vec::new(),
            calls: Vec::new(),
            closed: VecDeque::new(),
            // A full queue drops whole batches.
            batch_bytes_max: BATCH_BYTES_MAX.min(config.queue_bytes_max / 16),
            read_ahead_bytes: Arc::default(),
            read_ahead_bytes_max: config.queue_bytes_max / READ_AHEAD_SHARE,
        }
    }

    /// Takes what [`Writer::new_catalog`](crate::Writer::new_catalog) has returned.
    pub fn set_catalog(&mut self, catalog: CallCatalog) {
        self.close();
        self.catalog = Some(catalog);
    }

    /// Takes a piece of encoded [`Input`]s.
    pub fn add(&mut self, piece: Bytes) {
        if self.bytes.len() + piece.len() > self.batch_bytes_max {
            self.close();
        }
        if piece.len() > self.batch_bytes_max {
            if self.has_room_for(piece.len() * 4) {
                self.read(&piece);
            }
            return self.close_with(piece);
        }
        let is_whole = self.read(&piece);
        self.bytes.extend_from_slice(&piece);
        // The writer drops all that follows a malformed input, and that must be of the same piece.
        if !is_whole {
            self.close();
        }
    }

    /// The batches for [`Writer::take_batch`](crate::Writer::take_batch), in order.
    pub fn next_batch(&mut self) -> Option<Inputs> {
        self.close();
        self.closed.pop_front()
    }

    /// Decodes the calls of a piece that is to follow the batch's bytes. Returns whether it got to the end.
    fn read(&mut self, piece: &[u8]) -> bool {
        let (mut reader, end) = (Reader::new(piece), self.bytes.len() + piece.len());
        while let rest @ [_, ..] = reader.rest() {
            if let Some((mut call, arguments)) = ReadCall::read(&mut reader, end) {
                call.seed = Some(self.seeds.draw());
                call.is_open_to_all = arguments.len() <= CHECKED_BYTES_MAX
                    && (self.catalog.as_ref())
                        .and_then(|catalog| catalog.check(call.id, arguments).ok())
                        .is_some_and(|call| call.access == Access::Anyone);
                self.calls.push(call);
                continue;
            }
            // Another input must be decoded to find its end, and that may copy a whole module.
            reader = Reader::new(&rest[..rest.len().min(BATCH_BYTES_MAX)]);
            let start = reader.rest();
            if Input::decode(&mut reader).is_err() {
                return false;
            }
            reader = Reader::new(&rest[reader.read_since(start).len()..]);
        }
        true
    }

    fn has_room_for(&self, bytes: usize) -> bool {
        self.read_ahead_bytes.load(Relaxed) + bytes <= self.read_ahead_bytes_max
    }

    fn close(&mut self) {
        if !self.bytes.is_empty() {
            let bytes = Bytes::copy_from_slice(&self.bytes);
            self.bytes.clear();
            self.close_with(bytes);
        }
    }

    fn close_with(&mut self, bytes: Bytes) {
        let (mut inputs, size) = (Inputs::from(bytes), size_of_val(&self.calls[..]));
        if size > 0 && self.has_room_for(size) {
            let schema = self.catalog.as_ref().map(|it| it.schema().clone());
            let share = ReadAheadShare::take(&self.read_ahead_bytes, size);
            inputs.set_calls(self.calls.clone(), schema, share);
        }
        self.calls.clear();
        self.calls.shrink_to(BATCH_BYTES_MAX / 8);
        self.closed.push_back(inputs);
    }
}
