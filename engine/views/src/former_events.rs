//! Remembers the names that publishes have taken from tables of events.
//!
//! A client that comes back may have watched such events with a query that now selects rows.

use crate::plans::Prepared;
use std::collections::BTreeMap;
use worldkeep_query::Catalog;
use worldkeep_schema::Offset;

/// Each name, with the last offset at which it meant events.
#[derive(Default)]
pub(crate) struct FormerEvents(BTreeMap<String, Offset>);

impl FormerEvents {
    /// For a publish that follows the offset `last`.
    pub fn add(&mut self, [old, new]: [&Catalog; 2], last: Offset, history_start: Offset) {
        self.0.retain(|_, until| *until > history_start);
        for table in old.tables().filter(|it| it.holds_events()) {
            let kept = new.get(table.id());
            if !kept.is_some_and(|it| it.holds_events() && it.name() == table.name()) {
                self.0.insert(table.name().to_owned(), last);
            }
        }
    }

    /// Whether a query on rows may have selected events after `offset`.
    pub fn may_have_served(&self, query: &Prepared, catalog: &Catalog, offset: Offset) -> bool {
        let is_in_name = |letter: char| letter.is_ascii_alphanumeric() || letter == '_';
        let words = query.text.split(|it| !is_in_name(it));
        let names = words.chain([catalog.table(query.plan.table()).name()]);
        let mut later = self.0.iter().filter(|it| *it.1 > offset);
        later.any(|(former, _)| names.clone().any(|it| it.eq_ignore_ascii_case(former)))
    }
}
