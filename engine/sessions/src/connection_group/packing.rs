//! Packs the frames of the clients that ask for it, at the last moment before they leave.
//!
//! Outboxes hold plain bytes, so they can be shared, cut and dropped without a client's unpacker noticing.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use worldkeep_budget::{Reservation, Share};
use worldkeep_protocol::ops::{Item, read_item};
use worldkeep_protocol::packed::{Layouts, PLAIN_BYTES_MAX, Packer, Room};
use worldkeep_protocol::{Features, ServerMessage, TableShape};
use worldkeep_schema::{Codec, Reader};
use worldkeep_store::Burst;
use xxhash_rust::xxh3::xxh3_64;

/// Packing this much takes about 2 µs, or a fifth of what it takes to send any frame.
const SHORT_BYTES_MAX: usize = 512;
/// Packing this much keeps the last of a queue waiting for a quarter of a millisecond.
const QUEUE_BYTES_MAX: usize = 64 << 10;
const AVERAGED_FRAMES: usize = 64;

/// One connection's part.
#[derive(Default)]
pub(super) struct Packing {
    is_wanted: bool,
    packer: Packer,
    /// For what the packer has learnt.
    memory: Option<Reservation>,
    /// Those of the last shapes that went into its outbox. Nothing is packed without them.
    layouts: Option<Arc<Layouts>>,
}

/// Most clients of a game have the same shapes. One copy of their layouts stays in the processor's cache.
#[derive(Default)]
pub(super) struct KnownLayouts(HashMap<u64, Weak<Layouts>>);

/// A group's part.
///
/// A row is encoded once for all its subscribers, but packed once for each. Where a crowd watches much,
/// packing would take several times as long as sending, so those frames go plain.
#[derive(Default)]
pub(super) struct PackingTime {
    room: Room,
    /// The length of the last [`AVERAGED_FRAMES`] frames, roughly.
    recent_bytes: usize,
    /// How many frames each one delays.
    queued: usize,
    /// No frame is packed while it is full, since any may teach its packer more.
    memory: Share,
    has_memory: bool,
}

impl PackingTime {
    pub fn new(memory: Share) -> Self {
        PackingTime {
            memory,
            ..PackingTime::default()
        }
    }

    /// While the network is full, frames wait for bytes and not for the thread.
    pub fn begin_turn(&mut self, queued: usize, is_network_full: bool) {
        self.queued = if is_network_full { 0 } else { queued };
        self.has_memory = self.memory.free_bytes() > 0;
    }

    #[inline]
    fn allows(&mut self, bytes: usize) -> bool {
        self.recent_bytes -= self.recent_bytes / AVERAGED_FRAMES;
        self.recent_bytes += bytes;
        self.has_memory
            && (bytes.min(self.recent_bytes / AVERAGED_FRAMES) <= SHORT_BYTES_MAX
                || bytes * self.queued <= QUEUE_BYTES_MAX)
    }
}

impl Packing {
    /// Takes those of the Hello. A client without whole counts would not notice 128 missing frames.
    pub fn use_features(&mut self, features: Features) {
        self.is_wanted = features.has(Features::PACKED) && features.has(Features::WHOLE_COUNTS);
        self.packer = Packer::new(features);
    }

    pub fn use_shapes(&mut self, shapes: &[TableShape], known: &mut KnownLayouts) {
        if !self.is_wanted {
            return;
        }
        let mut encoded = Vec::new();
        shapes.iter().for_each(|shape| shape.encode(&mut encoded));
        let known = known.0.entry(xxh3_64(&encoded)).or_default();
        let layouts = (known.upgrade()).unwrap_or_else(|| Arc::new(Layouts::new(shapes)));
        *known = Arc::downgrade(&layouts);
        self.layouts = Some(layouts);
    }

    /// Takes the shapes from `items`, if those start with `Resumed`.
    pub fn notice_resume(&mut self, items: &[u8], known: &mut KnownLayouts) {
        if self.layouts.is_none()
            && let Ok(Item::Message(message)) = read_item(&mut Reader::new(items))
            && let ServerMessage::Resumed { shapes } = *message
        {
            self.use_shapes(&shapes, known);
        }
    }

    /// The message that must be sent for a frame or a part.
    #[inline]
    pub fn pack<'a>(&mut self, frame: &'a [u8], time: &'a mut PackingTime) -> &'a [u8] {
        match &self.layouts {
            Some(layouts) if frame.len() <= PLAIN_BYTES_MAX && time.allows(frame.len()) => {
                let before = self.packer.held_bytes();
                let message = self.packer.pack(frame, layouts, &mut time.room);
                if self.packer.held_bytes() != before {
                    let memory = self.memory.get_or_insert_with(|| time.memory.reserve(0));
                    memory.resize(self.packer.held_bytes());
                    time.has_memory = time.memory.free_bytes() > 0;
                }
                message
            }
            _ => frame,
        }
    }

    /// Frees what it has learnt. The client's unpacker cannot forget that, so all later frames go plain.
    pub fn give_back(&mut self) {
        if self.memory.is_some() {
            *self = Packing::default();
        }
    }

    #[inline]
    pub fn prefetch(&self, burst: &mut Burst) {
        self.packer.prefetch(burst);
    }
}

impl KnownLayouts {
    pub fn forget_unused(&mut self) {
        self.0.retain(|_, layouts| layouts.strong_count() > 0);
    }
}
