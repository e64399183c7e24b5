//! Packs the frames of the clients that ask for it, at the last moment before they leave.
//!
//! Outboxes hold plain bytes, so they can be shared, cut and dropped without a client's unpacker noticing.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use worldkeep_protocol::ops::{Item, read_item};
use worldkeep_protocol::packed::{Layouts, Packer, Room};
use worldkeep_protocol::{ServerMessage, TableShape};
use worldkeep_schema::{Codec, Reader};
use worldkeep_store::Burst;
use xxhash_rust::xxh3::xxh3_64;

/// One connection's part.
#[derive(Default)]
pub(super) struct Packing {
    pub is_wanted: bool,
    packer: Packer,
    /// Those of the last shapes that went into its outbox. Nothing is packed without them.
    layouts: Option<Arc<Layouts>>,
}

/// Most clients of a game have the same shapes. One copy of their layouts stays in the processor's cache.
#[derive(Default)]
pub(super) struct KnownLayouts(HashMap<u64, Weak<Layouts>>);

impl Packing {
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
    pub fn pack<'a>(&mut self, frame: &'a [u8], room: &'a mut Room) -> &'a [u8] {
        match &self.layouts {
            Some(layouts) => self.packer.pack(frame, layouts, room),
            None => frame,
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
