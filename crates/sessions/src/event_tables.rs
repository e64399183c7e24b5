//! Lets a shard tell which changes of queries ask for events, without waiting for their turn.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use worldkeep_protocol::QueryChange;
use worldkeep_query::possible_event_sources;
use worldkeep_schema::{Schema, TableKind};

/// A shard's time is on nobody's account, so in a larger change any mention of a name will do.
const EXAMINED_BYTES_MAX: usize = 16 << 10;

/// The kinds of the tables that a client can see, by their names in lower case.
#[derive(Clone)]
pub(crate) struct EventTables(Arc<BTreeMap<String, TableKind>>);

impl EventTables {
    pub fn of(schema: &Schema) -> Self {
        let tables = schema.tables.iter();
        let kinds = tables.map(|table| (table.name.to_ascii_lowercase(), table.kind));
        EventTables(Arc::new(kinds.collect()))
    }

    /// It is never wrongly false for a table that the schema has.
    pub fn may_be_watched_by(&self, change: &QueryChange) -> bool {
        let mut examined = 0;
        change.set.iter().any(|(_, query)| {
            let text = query.text.to_ascii_lowercase();
            let names = self.possible_names_in(&text);
            !names.is_empty() && {
                examined += text.len();
                examined > EXAMINED_BYTES_MAX
                    || (possible_event_sources(&text).iter()).any(|name| names.contains(&**name))
            }
        })
    }

    /// An unknown table counts too, since a publish may add it before the query's turn.
    fn possible_names_in<'a>(&self, text: &'a str) -> BTreeSet<&'a str> {
        let words = text.split(|it: char| !it.is_ascii_alphanumeric() && it != '_');
        // Only the tokens tell what follows `FROM` then.
        let may_have_comment = text.contains("--") || text.contains("/*");
        let mut before = "";
        let may_be_events = |word: &&'a str| {
            let is_source = matches!(std::mem::replace(&mut before, word), "from" | "join");
            (self.0.get(*word)).map_or(is_source || may_have_comment, |kind| {
                *kind == TableKind::Events
            })
        };
        let words = words.filter(|word| !word.is_empty());
        words.filter(may_be_events).collect()
    }
}
