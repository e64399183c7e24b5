//! Lets a shard tell which changes of queries ask for events, without waiting for their turn.

use std::collections::BTreeSet;
use std::sync::Arc;
use worldkeep_protocol::QueryChange;
use worldkeep_query::possible_event_sources;
use worldkeep_schema::{Schema, TableKind};

/// A shard's time is on nobody's account, so in a larger change any mention of a name will do.
const EXAMINED_BYTES_MAX: usize = 16 << 10;

/// The names of those that a client can see, in lower case.
#[derive(Clone)]
pub(crate) struct EventTables(Arc<BTreeSet<String>>);

impl EventTables {
    pub fn of(schema: &Schema) -> Self {
        let events = (schema.tables.iter()).filter(|table| table.kind == TableKind::Events);
        let names = events.map(|table| table.name.to_ascii_lowercase());
        EventTables(Arc::new(names.collect()))
    }

    /// It is never wrongly false.
    pub fn may_be_watched_by(&self, change: &QueryChange) -> bool {
        let mut examined = 0;
        change.set.iter().any(|(_, query)| {
            let text = query.text.to_ascii_lowercase();
            let mut words = text.split(|it: char| !it.is_ascii_alphanumeric() && it != '_');
            words.any(|word| self.0.contains(word)) && {
                examined += text.len();
                examined > EXAMINED_BYTES_MAX
                    || (possible_event_sources(&text).iter()).any(|name| self.0.contains(name))
            }
        })
    }
}
