//! The schema as players and administrators receive it, encoded once.

use crate::event_tables::EventTables;
use crate::messages::BatchEntry;
use bytes::Bytes;
use worldkeep_protocol::{ServerMessage, ops};
use worldkeep_schema::{Codec, Schema};

pub(super) struct Schemas {
    pub players: EncodedSchema,
    pub admins: EncodedSchema,
}

pub(super) struct EncodedSchema {
    pub hash: u64,
    pub item: Bytes,
    pub event_tables: EventTables,
}

impl Schemas {
    pub fn of(schema: &Schema) -> Self {
        Schemas {
            players: encode(schema.for_players()),
            admins: encode(schema.clone()),
        }
    }

    pub fn entry(&self) -> BatchEntry {
        let both = [&self.players, &self.admins];
        BatchEntry::Schema(Box::new(
            both.map(|it| (it.item.clone(), it.event_tables.clone())),
        ))
    }

    /// Returns whether `schema` is another than the current one.
    pub fn change_to(&mut self, schema: &Schema) -> bool {
        let new = Schemas::of(schema);
        if new.admins.item == self.admins.item {
            return false;
        }
        *self = new;
        true
    }
}

fn encode(schema: Schema) -> EncodedSchema {
    // A Hello uses 0 for no schema at all.
    let hash = xxhash_rust::xxh3::xxh3_64(&schema.to_bytes()).max(1);
    let event_tables = EventTables::of(&schema);
    let mut item = Vec::new();
    ops::write_message(&mut item, &ServerMessage::Schema { hash, schema });
    EncodedSchema {
        hash,
        item: item.into(),
        event_tables,
    }
}
