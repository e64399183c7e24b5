//! Finds the large tables that only gain columns. They need no rewriting, since the store can fill
//! those in as it goes.

use super::Plan;
use super::recode::{Recode, Source};
use super::tables::Rewrite;
use worldkeep_schema::TableDef;
use worldkeep_schema::limits::ROW_BYTES_MAX;
use worldkeep_state::{Fill, Table, World};

/// A table within both is rewritten in no time, which keeps its rows quicker to hash.
const SMALL_ROWS_MAX: usize = 256;
const SMALL_BYTES_MAX: usize = 64 << 10;

/// Takes them out of the plan's rewrites.
pub(super) fn plan(world: &World, plan: &mut Plan) {
    for new in &plan.schema.tables {
        if let Some((rewrite, table)) = plan.rewrites.get(&new.id).zip(world.table(new.id))
            && (table.len() > SMALL_ROWS_MAX || table.row_bytes() > SMALL_BYTES_MAX)
            && world.draft(new.id).is_none()
            && let Some(fills) = fills_for(table, &plan.rule_indexes.declared_in(new), rewrite)
        {
            let step = format!("rewrite the {} rows of `{}`", table.len(), new.name);
            plan.steps.retain(|it| it.text != step);
            (plan.added_columns).insert(new.id, (fills, rewrite.kept_columns(new)));
            plan.rewrites.remove(&new.id);
        }
    }
}

/// `None` also if a row might not fit, since a rewrite names it, or if a new column is indexed,
/// since only a draft can have that index before the publish.
fn fills_for(table: &Table, new: &TableDef, rewrite: &Rewrite) -> Option<Vec<Fill>> {
    let mut fills = Vec::new();
    for (position, field) in new.columns.iter().enumerate() {
        match rewrite.source(position)? {
            Source::Constant(value) => fills.push(Fill {
                column: position as u16,
                value: value.clone(),
            }),
            Source::Old(old, Recode::Copy(ty))
                if old + fills.len() == position && field.ty.reads(ty) => {}
            _ => return None,
        }
    }
    let (before, old) = (Fill::remove_all(&fills, new)?, table.def());
    let fits = table.row_bytes_bound() + Fill::bytes_of(&fills) <= ROW_BYTES_MAX;
    (fits && (before.columns.len(), &before.key) == (old.columns.len(), &old.key)).then_some(fills)
}

impl Plan {
    pub(super) fn fills_of(&self, new: &TableDef) -> &[Fill] {
        self.added_columns.get(&new.id).map_or(&[], |it| &it.0)
    }

    /// A new definition with the indexes that rules need, and without the columns that are only
    /// filled in. So its indexes can be built ahead.
    pub(super) fn as_prepared(&self, new: &TableDef) -> TableDef {
        Fill::remove_all(self.fills_of(new), &self.rule_indexes.declared_in(new))
            .expect("it was planned")
    }
}
