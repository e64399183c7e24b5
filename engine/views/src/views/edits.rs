//! The rows of an administrator's statement: those that it comes to, and those that it changed.

use super::Views;
use crate::limits::UNSLICED_WORK_MAX;
use crate::{brief_answer, timer_tables};
use worldkeep_protocol::{Edit, Query, QueryError};
use worldkeep_query::{EditStatement, contain_panic};
use worldkeep_schema::{Offset, Principal};
use worldkeep_search::{Budget, History, WorldAt};
use worldkeep_state::{Change, World};

impl Views {
    /// For the writer, whose world has no views. It reads in one go, and needs the indexes to be
    /// up to date.
    pub fn edit_of(world: &World, admin: Principal, statement: &Query) -> Result<Edit, QueryError> {
        let catalog = &worldkeep_query::Catalog::new(world.schema());
        let world_at = WorldAt {
            deferred: None,
            lapses: None,
            catalog,
            world,
            history: &History::new(world.offset(), 0),
            offset: world.offset(),
            budget: &Budget::new(UNSLICED_WORK_MAX),
        };
        let read = |query| match timer_tables::may_be_named(query, admin) {
            true => timer_tables::answer(world_at, query, admin),
            false => {
                let plan = catalog.plan(&query.text, admin.admin)?;
                brief_answer::answer(world_at, (&plan, query), admin.identity)
            }
        };
        let statement = contain_panic(|| EditStatement::parse(catalog, statement))?;
        contain_panic(|| {
            statement.edit_without_quoting(statement.rows_query().map(read).transpose()?.as_ref())
        })
    }

    /// The changes of a commit, under today's schema. `None` once the history has let go of them.
    pub fn changes_at(
        &self,
        world: &World,
        offset: Offset,
    ) -> Option<impl Iterator<Item = Change<'_>> + use<'_>> {
        let is_kept = self.past.history.start() < offset
            && self.past.oversized != Some(offset)
            && (self.past.schema_since..=world.offset()).contains(&offset);
        is_kept.then(|| self.past.history.commit(offset, &self.past.catalog).1)
    }
}
