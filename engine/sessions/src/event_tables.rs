//! Lets a connection group tell which changes of queries ask for events, without waiting for their turn.

use std::collections::BTreeMap;
use std::sync::Arc;
use worldkeep_protocol::QueryChange;
use worldkeep_query::possible_event_sources;
use worldkeep_schema::{Schema, TableKind};

/// A connection group's time is on nobody's account, so in a larger change any mention of a name will do.
const EXAMINED_BYTES_MAX: usize = 16 << 10;

#[derive(Clone)]
pub(crate) struct EventTables {
    /// As far as the client can see it.
    pub schema: Arc<Schema>,
    /// By the tables' names in lower case.
    kinds: Arc<BTreeMap<String, TableKind>>,
}

impl EventTables {
    pub fn of(schema: &Schema) -> Self {
        let tables = schema.tables.iter();
        let kinds = tables.map(|table| (table.name.to_ascii_lowercase(), table.kind));
        EventTables {
            schema: Arc::new(schema.clone()),
            kinds: Arc::new(kinds.collect()),
        }
    }

    /// It is never wrongly false for a table that the schema has.
    pub fn may_be_watched_by(&self, change: &QueryChange) -> bool {
        let mut examined = 0;
        change.set.iter().any(|(_, query)| {
            let text = query.text.to_ascii_lowercase();
            self.is_mentioned_in(&text) && {
                examined += text.len();
                examined > EXAMINED_BYTES_MAX
                    || (possible_event_sources(&text).iter())
                        .any(|name| self.may_be_events(name, true))
            }
        })
    }

    /// Whether a name that `earlier` had for rows may now be one of events.
    pub fn may_have_replaced_rows_of(&self, earlier: &EventTables) -> bool {
        earlier
            .kinds
            .iter()
            .any(|(name, kind)| *kind != TableKind::Events && self.may_be_events(name, true))
    }

    /// An unknown table counts too, since a publish may add it before the query's turn.
    fn may_be_events(&self, name: &str, is_table: bool) -> bool {
        (self.kinds.get(name)).map_or(is_table, |kind| *kind == TableKind::Events)
    }

    fn is_mentioned_in(&self, text: &str) -> bool {
        let is_separator = |it: char| !it.is_ascii_alphanumeric() && it != '_';
        let (mut is_in_from, mut is_table) = (false, false);
        let mut rest = text;
        for piece in text.split_inclusive(is_separator) {
            let word = piece.trim_end_matches(is_separator);
            if !word.is_empty() {
                if self.may_be_events(word, is_table) {
                    return true;
                }
                is_table = matches!(word, "from" | "join");
                is_in_from = is_table || is_in_from && !matches!(word, "where" | "by");
            }
            // A comment can hide where the list of tables goes on.
            if is_in_from
                && ["--", "/*"]
                    .iter()
                    .any(|it| rest[word.len()..].starts_with(it))
            {
                return true;
            }
            is_table |= is_in_from && piece.ends_with(',');
            rest = &rest[piece.len()..];
        }
        false
    }
}
