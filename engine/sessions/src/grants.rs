//! Holds a service to the calls and tables that its token names.
//!
//! Everywhere else a service counts as an administrator. Its node screens all that it sends, so the
//! writer and the log need know nothing of grants.

use crate::messages::Read;
use worldkeep_protocol::{Action, CloseReason, Query};
use worldkeep_query::{Catalog, has_engine_name};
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
            Read::Change(change) => self.check(change.set.iter().map(|(_, query)| query), schema),
            Read::Query { query, .. } => self.check([query].into_iter(), schema),
            Read::Lookup(_) => Ok(()),
        }
    }

    /// Each must be a valid query in a world that had only the granted tables.
    pub(crate) fn check<'a>(
        &self,
        mut queries: impl ExactSizeIterator<Item = &'a Query>,
        schema: &Schema,
    ) -> Result<(), CloseReason> {
        if queries.len() == 0 {
            return Ok(());
        }
        let catalog = Catalog::new(&self.part_of(schema));
        queries.try_for_each(|query| {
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

    fn part_of(&self, schema: &Schema) -> Schema {
        // A query's names need not have the table's own case.
        let is_granted = |table: &&TableDef| {
            let mut alike =
                (schema.tables.iter()).filter(|it| it.name.eq_ignore_ascii_case(&table.name));
            self.tables.contains(&table.name) && alike.all(|it| self.tables.contains(&it.name))
        };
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
