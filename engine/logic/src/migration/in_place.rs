//! Finds the tables whose columns only grow in number or in width. They need no rewriting,
//! since the store can change each row as it reaches it.

use super::Plan;
use super::recode::{Recode, Source};
use super::tables::Rewrite;
use crate::Logic;
use worldkeep_schema::limits::ROW_BYTES_MAX;
use worldkeep_schema::{IndexDef, TableDef};
use worldkeep_state::{Fill, Migration, Table, Widening, WiderColumn, World};

/// A table within both is rewritten in no time, which spares its rows the slower hash of fills.
const SMALL_ROWS_MAX: usize = 256;
const SMALL_BYTES_MAX: usize = 64 << 10;

#[derive(Debug)]
pub(super) struct InPlace {
    /// By their old positions.
    pub wider: Vec<WiderColumn>,
    pub fills: Vec<Fill>,
    /// The one that this stands for.
    pub rewrite: Rewrite,
}

/// Takes them out of the plan's rewrites.
pub(super) fn plan(world: &World, plan: &mut Plan) {
    for new in &plan.schema.tables {
        if let Some((rewrite, table)) = plan.rewrites.get(&new.id).zip(world.table(new.id))
            && world.draft(new.id).is_none()
            && !table.is_empty()
            && let Some((wider, fills)) =
                changes_for(table, &plan.rule_indexes.declared_in(new), rewrite)
            && (fills.is_empty()
                || table.len() > SMALL_ROWS_MAX
                || table.row_bytes() > SMALL_BYTES_MAX)
        {
            let step = format!("rewrite the {} rows of `{}`", table.len(), new.name);
            plan.steps.retain(|it| it.text != step);
            let rewrite = plan.rewrites.remove(&new.id).expect("it was found");
            let change = InPlace {
                wider,
                fills,
                rewrite,
            };
            plan.in_place.insert(new.id, change);
        }
    }
}

/// `None` also if a column that is new or wider is indexed, since only a draft can have that index
/// before the publish. Where nothing is widened, and so no row is looked at, all must be sure to fit.
fn changes_for(
    table: &Table,
    new: &TableDef,
    rewrite: &Rewrite,
) -> Option<(Vec<WiderColumn>, Vec<Fill>)> {
    let (old, mut wider, mut fills) = (table.def(), Vec::new(), Vec::new());
    for (position, field) in new.columns.iter().enumerate() {
        match rewrite.source(position)? {
            Source::Constant(value) => fills.push(Fill {
                column: position as u16,
                value: value.clone(),
            }),
            Source::Old(from, _) if from + fills.len() != position => return None,
            Source::Old(_, Recode::Copy(ty)) if field.ty.reads(ty) => {}
            Source::Old(from, recode) => {
                Widening::between(&old.columns[*from].ty, &field.ty)
                    .filter(|it| it.does_as(recode))?;
                wider.push(WiderColumn {
                    column: *from as u16,
                    ty: field.ty.clone(),
                });
            }
        }
    }
    let before = Fill::remove_all(&fills, new)?;
    let has_wider = |index: &IndexDef| wider.iter().any(|it| index.columns.contains(&it.column));
    let old_indexes = (old.indexes.iter()).chain(table.extra_indexes().map(|it| it.1));
    let is_possible = (before.columns.len(), &before.key) == (old.columns.len(), &old.key)
        && WiderColumn::apply_all(&wider, old).is_some()
        && !old_indexes.chain(&before.indexes).any(has_wider)
        && (!wider.is_empty() || leaves_room(table.row_bytes_bound(), &fills));
    is_possible.then_some((wider, fills))
}

fn leaves_room(row_bytes: usize, fills: &[Fill]) -> bool {
    row_bytes + Fill::bytes_of(fills) <= ROW_BYTES_MAX
}

impl InPlace {
    /// Fails as the rewrite would, with the key of a row that grows too long.
    pub fn add_to(
        &self,
        migration: &mut Migration,
        (table, new): (&Table, &TableDef),
        logic: &mut dyn Logic,
    ) -> Result<(), String> {
        let bound = table.widened_row_bytes_bound(&self.wider);
        if !self.wider.is_empty() && !bound.is_some_and(|it| leaves_room(it, &self.fills)) {
            let mut out = Vec::new();
            (table.rows()).try_for_each(|row| self.rewrite.convert(row, logic, &mut out))?;
        }
        migration.keep_columns(new.id, self.rewrite.kept_columns(new));
        migration.change_in_place(table, self.wider.clone(), self.fills.clone());
        Ok(())
    }
}

impl Plan {
    /// A new definition with the indexes that rules need, and without the columns that are only
    /// filled in. So its indexes can be built ahead.
    pub(super) fn as_prepared(&self, new: &TableDef) -> TableDef {
        let fills = self.in_place.get(&new.id).map_or(&[][..], |it| &it.fills);
        Fill::remove_all(fills, &self.rule_indexes.declared_in(new)).expect("it was planned")
    }
}
