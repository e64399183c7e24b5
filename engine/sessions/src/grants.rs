//! Holds a service to the calls and tables that its token names.
//!
//! Everywhere else a service counts as an administrator. Its node screens all that it sends, so the
//! writer and the log need know nothing of grants.

use crate::messages::Read;
use worldkeep_protocol::{Action, CloseReason, Query};
use worldkeep_query::{Catalog, has_engine_name, named_tables};
use worldkeep_schema::{Refusal, Schema, TableDef, Visibility};

/// By their exact names.
#[derive(Clone, Debug, Default)]
pub struct Grant {
    pub calls: Vec<String>,
    pub tables: Vec<String>,
}

impl Grant {
    pub(crate) fn screen(&self, action: Action, schema: &Schema) -> Action {
        let is_granted = match action {
            Action::Refuse(_) => true,
            Action::Call { call, .. } | Action::ExpiringCall { call, .. } => {
                let granted = self
                    .calls
                    .iter()
                    .filter_map(|name| schema.call_known_as(name));
                granted.flat_map(|it| it.versions()).any(|it| it.id == call)
            }
            _ => false,
        };
        match is_granted {
            true => action,
            false => Action::Refuse(Refusal::Forbidden),
        }
    }

    pub(crate) fn check_read(&self, read: &Read, schema: &Schema) -> Result<(), CloseReason> {
        match read {
            Read::Change(change) | Read::OvertakenChange(change) => {
                self.check(change.set.iter().map(|(_, query)| query), schema)
            }
            // One that does not plan may still be answered, as `EXPLAIN` is.
            Read::Query { query, .. } => self.check_valid(vec![query], schema),
            Read::Lookup(_) => Ok(()),
        }
    }

    /// For subscriptions. They need only name granted tables, since a publish can make them invalid for a while.
    pub(crate) fn check<'a>(
        &self,
        queries: impl Iterator<Item = &'a Query>,
        schema: &Schema,
    ) -> Result<(), CloseReason> {
        self.check_valid(
            queries
                .filter(|it| !self.has_all_tables_of(it, schema))
                .collect(),
            schema,
        )
    }

    /// Each must be a valid query in a world that had only the granted tables.
    fn check_valid(&self, queries: Vec<&Query>, schema: &Schema) -> Result<(), CloseReason> {
        if queries.is_empty() {
            return Ok(());
        }
        let catalog = Catalog::new(&self.part_of(schema));
        queries.into_iter().try_for_each(|query| {
            let problem = match catalog.plan(&query.text, true) {
                _ if has_engine_name(&query.text) => "it reads the engine's own tables".to_owned(),
                Ok(_) => return Ok(()),

                Err(error) => error.to_string(),
            };
            let tables = self.tables.join(", ");
            Err(CloseReason::Denied(format!(
                "a query does not fit this token's tables ({tables}): {problem}"
            )))
        })
    }

    fn has_all_tables_of(&self, query: &Query, schema: &Schema) -> bool {
        !has_engine_name(&query.text)
            && named_tables(&query.text).is_some_and(|names| {
                !names.is_empty() && names.iter().all(|it| self.has_table(it, schema))
            })
    }

    /// A query's names need not have the table's own case.
    fn has_table(&self, name: &str, schema: &Schema) -> bool {
        let mut alike = (schema.tables.iter()).filter(|it| it.name.eq_ignore_ascii_case(name));
        self.tables.iter().any(|it| it.eq_ignore_ascii_case(name))
            && alike.all(|it| self.tables.contains(&it.name))
    }

    fn part_of(&self, schema: &Schema) -> Schema {
        let is_granted = |table: &&TableDef| self.has_table(&table.name, schema);
        // A rule may name other tables, and does not bind an administrator.
        let without_rule = |table: &TableDef| TableDef {
            visibility: Visibility::Private,
            ..table.clone()
        };
        Schema {
            tables: schema
                .tables
                .iter()
                .filter(is_granted)
                .map(without_rule)
                .collect(),
            calls: Vec::new(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_invalid_subscription_is_denied_only_if_it_may_name_another_table() {
        let grant = Grant {
            calls: Vec::new(),
            tables: vec!["refund".into()],
        };
        let is_allowed = |text: &str| {
            grant
                .check([&Query::new(text)].into_iter(), &Schema::default())
                .is_ok()
        };
        assert!(is_allowed(
            "SELECT id FROM Refund r WHERE (gold IS DISTINCT FROM paid)"
        ));
        for text in [
            "SELECT gone FROM refund, secret",
            "SELECT gone FROM refund r JOIN secret s ON r.id = s.id",
            "SELECT gone FROM refund r JOIN refund s ON r.id IS DISTINCT FROM s.id, secret",
            "SELECT gone FROM refund WHERE id IN (SELECT id FROM secret)",
            "SELECT gone FROM refund, (secret)",
            "SELECT gone FROM refund.secret",
            "SELECT gone FROM refund, $timers",
        ] {
            assert!(!is_allowed(text), "{text}");
        }
    }
}
