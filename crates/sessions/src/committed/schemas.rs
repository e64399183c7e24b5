//! The schema as players and administrators receive it, encoded once.

use crate::epoch_stamp::without_stamp;
use bytes::Bytes;
use std::collections::VecDeque;
use worldkeep_protocol::{Hello, QueryError, QueryErrorKind, ServerMessage, ops};
use worldkeep_schema::{Codec, Schema};

/// How many replaced schemas are remembered.
const EARLIER_MAX: usize = 16;

pub(super) struct Schemas {
    pub players: EncodedSchema,
    pub admins: EncodedSchema,
    /// The hashes of each for players and administrators. A returning client may have one.
    earlier: VecDeque<[u64; 2]>,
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
        (self.earlier).push_front([old.players.hash, old.admins.hash]);
        true
    }

    /// Refuses values that are given by position, unless the client has last seen a schema of this
    /// world. A world knows nothing of the orders in an erased history, or from before format 2.
    pub fn check_positions(&self, hello: &Hello) -> Result<(), QueryError> {
        let current = [0, self.players.hash, self.admins.hash];
        let mut known = current.iter().chain(self.earlier.iter().flatten());
        let positional = (hello.queries.iter())
            .find(|(_, query)| query.parameters.iter().any(|it| it.1.is_positional()));
        match positional {
            Some((id, _)) if !known.any(|hash| without_stamp(*hash) == without_stamp(hello.schema_hash)) => Err(QueryError {
                query: Some(*id),
                kind: QueryErrorKind::Invalid,
                reason: "the schema has changed, and a value that is given by position may mean something else now".into(),
            }),
            _ => Ok(()),
        }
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
