//! The schema as players and administrators receive it, encoded once.

use bytes::Bytes;
use std::collections::VecDeque;
use worldkeep_protocol::{ServerMessage, ops};
use worldkeep_schema::{Codec, Schema};

/// How many replaced schemas are kept.
const EARLIER_MAX: usize = 16;

pub(super) struct Schemas {
    pub players: EncodedSchema,
    pub admins: EncodedSchema,
    current: Schema,
    /// Each with its hashes for players and administrators. A returning client may have one.
    earlier: VecDeque<([u64; 2], Schema)>,
}

pub(super) struct EncodedSchema {
    pub hash: u64,
    pub item: Bytes,
}

impl Schemas {
    pub fn of(schema: &Schema) -> Self {
        Schemas {
            players: encode(schema.for_players()),
            admins: encode(schema.clone()),
            current: schema.clone(),
            earlier: VecDeque::new(),
        }
    }

    /// Returns whether `schema` is another than the current one.
    pub fn change_to(&mut self, schema: &Schema) -> bool {
        let new = Schemas::of(schema);
        if new.admins.item == self.admins.item {
            return false;
        }
        let old = std::mem::replace(self, new);
        self.earlier = old.earlier;
        self.earlier.truncate(EARLIER_MAX - 1);
        (self.earlier).push_front(([old.players.hash, old.admins.hash], old.current));
        true
    }

    pub fn earlier(&self, hash: u64) -> Option<&Schema> {
        let found = (self.earlier.iter()).find(|(hashes, _)| hashes.contains(&hash));
        found.map(|(_, schema)| schema)
    }
}

fn encode(schema: Schema) -> EncodedSchema {
    // A Hello uses 0 for no schema at all.
    let hash = xxhash_rust::xxh3::xxh3_64(&schema.to_bytes()).max(1);
    let mut item = Vec::new();
    ops::write_message(&mut item, &ServerMessage::Schema { hash, schema });
    EncodedSchema {
        hash,
        item: item.into(),
    }
}
