//! Estimates what a plan takes of the voters' and the edges' memory, before any of it is carried out.
//!
//! A publish is measured exactly as it goes, so an estimate refuses only one that is far too large.
//! A dry run has nothing else to go by.

use super::Plan;
use super::recode::Source;
use crate::{Logic, limits};
use std::collections::BTreeMap;
use worldkeep_schema::limits::SCHEMA_BYTES_MAX;
use worldkeep_schema::{Codec, Grid, IndexDef, Schema, TableDef, TableId};
use worldkeep_state::{Footprint, Table, World};

#[derive(Clone, Copy, Default)]
struct Estimate {
    likely: Footprint,
    /// Without what a sample cannot tell: how many rows agree in an index, and what code makes of them.
    least: Footprint,
}

/// What the module's code has made of each table's [sample](Table::sample).
type Converted = BTreeMap<TableId, Vec<Vec<u8>>>;

/// Returns what a dry run is to say, if the plan probably does not fit.
pub(super) fn check(world: &World, plan: &Plan) -> Result<Option<String>, String> {
    check_with(world, plan, &Converted::new())
}

fn check_with(world: &World, plan: &Plan, converted: &Converted) -> Result<Option<String>, String> {
    let (mut all, mut doubt) = (Estimate::default(), None);
    for new in &plan.schema.tables {
        if let Some(table) = world.table(new.id).filter(|table| !table.is_empty())
            && world.draft(new.id).is_none()
        {
            let built = memory_for(table, &plan.as_prepared(new), plan, converted.get(&new.id));
            let in_place = plan.in_place.get(&new.id);
            let growth = in_place.map(|it| Footprint::of_growth(table, &it.wider, &it.fills));
            let growth = growth.unwrap_or_default();
            let of_column = |column| key_bytes_of(table, new, column, plan);
            let for_rules = Footprint::once(plan.rule_indexes.added_growth(table, new, of_column));
            all.likely += built.likely + growth + for_rules;
            all.least += built.least + growth;
            let what = || format!("changing `{}`", new.name);
            if let Err(problem) = plan.check_room(all.likely, what) {
                // The rest is for the sample's error.
                plan.check_room(all.least.map(|it| it / 4 * 3), what)
                    .map_err(|_| problem.clone())?;
                doubt.get_or_insert(format!("{problem}, going by a sample of its rows"));
            }
        }
    }
    Ok(doubt)
}

/// For a column of `new`, under whatever name and in whatever place the table has it.
fn key_bytes_of(table: &Table, new: &TableDef, column: u16, plan: &Plan) -> usize {
    let in_place = plan.in_place.get(&new.id).map(|it| &it.rewrite);
    let Some(rewrite) = in_place.or(plan.rewrites.get(&new.id)) else {
        return table.estimated_key_bytes(column);
    };
    let old = match rewrite.source(column.into()) {
        Some(Source::Constant(value)) => return value.len() * table.len(),
        Some(Source::Old(old, _)) => Some(*old as u16),
        None => namesake(table.def(), new, column),
    };
    old.map_or(0, |old| table.estimated_key_bytes(old))
}

fn namesake(old: &TableDef, new: &TableDef, column: u16) -> Option<u16> {
    let name = &new.columns[usize::from(column)].name;
    (old.columns.iter().zip(0..)).find_map(|(it, place)| (it.name == *name).then_some(place))
}

/// One that is no larger than the running one always passes, so that any world can be patched.
pub(super) fn check_schema(world: &World, schema: &Schema) -> Result<(), String> {
    let [old_bytes, bytes] = [world.schema(), schema].map(|it| it.to_bytes().len());
    if bytes > SCHEMA_BYTES_MAX.max(old_bytes) {
        return Err(format!(
            "the schema takes {bytes} bytes, and a client can be sent {SCHEMA_BYTES_MAX}; it repeats \
             an array's type for each element, so use a `Vec` for the largest"
        ));
    }
    world.admit_schema(schema)
}

/// The old table and indexes stay until the new ones take over.
fn memory_for(
    table: &Table,
    new: &TableDef,
    plan: &Plan,
    converted: Option<&Vec<Vec<u8>>>,
) -> Estimate {
    let old = &mut table.def().clone();
    (old.indexes).extend(table.extra_indexes().map(|(_, index)| index.clone()));
    let rewrite = plan.rewrites.get(&new.id);
    let added = (new.indexes.iter()).filter(|index| table.index_progress(index).is_none());
    if rewrite.is_none() && added.clone().next().is_none() {
        return Estimate::default();
    }
    let sample = Vec::from_iter(table.sample().into_iter().map(<[u8]>::to_vec));
    let scaled = |def: &TableDef, rows: &[Vec<u8>]| {
        let mut small = Table::new(def.clone());
        rows.iter().for_each(|row| _ = small.insert(row));
        let all = Footprint::of_table(&small);
        let [likely, least] = [all, all - Footprint::per_copy(small.group_bytes())]
            .map(|it| it.map(|bytes| table.scale_up(bytes, rows.len())));
        Estimate { likely, least }
    };
    let before = scaled(old, &sample);
    let Some(rewrite) = rewrite else {
        let mut both = old.clone();
        both.indexes.extend(added.cloned());
        let after = scaled(&both, &sample);
        return Estimate {
            likely: after.likely - before.likely,
            least: after.least - before.least,
        };
    };
    let recoded = sample.iter().map(|row| rewrite.recoded(row));
    let after = match recoded.collect::<Option<Vec<_>>>() {
        Some(rows) => scaled(new, &rows),
        None => Estimate {
            least: Footprint::default(),
            ..match converted {
                Some(rows) => scaled(new, rows),
                None => scaled(&with_indexes_like(table.def(), new), &sample),
            }
        },
    };
    Estimate {
        // The sample overrates an index's groups, but does so for the old and the new alike.
        likely: Footprint::of_table(table) + after.likely - before.likely,
        least: after.least,
    }
}

/// Only running a conversion shows what it makes. This takes a column that keeps its name to keep
/// its values too, and leaves out the others.
fn with_indexes_like(old: &TableDef, new: &TableDef) -> TableDef {
    let in_old = |&column: &u16| namesake(old, new, column);
    let is_old_axis =
        |it| in_old(it).is_some_and(|at: u16| Grid::takes(&old.columns[usize::from(at)].ty));
    let indexes = new.indexes.iter().map(|index| IndexDef {
        columns: index.columns.iter().filter_map(in_old).collect(),
        grid: index
            .grid
            .filter(|it| it.split(&index.columns).1.iter().all(is_old_axis)),
        ..index.clone()
    });
    TableDef {
        indexes: indexes.filter(|it| !it.columns.is_empty()).collect(),
        ..old.clone()
    }
}

impl Plan {
    /// For a dry run: runs the module's conversions on a sample of each table, and estimates again.
    /// A table that is left when it `is_late` keeps the estimate from its old rows.
    pub fn convert_samples(
        &mut self,
        world: &World,
        logic: &mut dyn Logic,
        mut is_late: impl FnMut() -> bool,
    ) -> Result<(), String> {
        logic.limit_migrations(limits::for_migration(self.room.voter));
        let mut converted = Converted::new();
        for (&id, rewrite) in self.rewrites.iter().filter(|it| it.1.runs_code()) {
            let sample = world.table(id).map(Table::sample).unwrap_or_default();
            let rows = sample.iter().take_while(|_| !is_late()).map(|old_row| {
                let mut row = Vec::new();
                rewrite.convert(old_row, logic, &mut row).map(|()| row)
            });
            let rows = rows.collect::<Result<Vec<_>, _>>()?;
            converted.extend((rows.len() == sample.len()).then_some((id, rows)));
        }
        if !converted.is_empty() {
            self.likely_shortage = check_with(world, self, &converted)?;
        }
        Ok(())
    }

    /// What a dry run must say of the tables that the module's own code converts.
    pub fn unchecked_memory(&self) -> Option<String> {
        let runs_code = self.rewrites.values().any(|it| it.runs_code());
        (runs_code && self.room.voter < isize::MAX as usize).then(|| {
            format!(
                "A dry run converts only a sample, so it has only estimated the size of the converted \
                 rows and their indexes. The publish is refused if it needs over {} MiB of each voter's memory.",
                self.room.voter >> 20
            )
        })
    }

    pub(super) fn check_room(
        &self,
        needed: Footprint,
        what: impl FnOnce() -> String,
    ) -> Result<(), String> {
        self.room.after(needed, what).map(drop)
    }
}
