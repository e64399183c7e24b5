//! Refuses a plan for which the voters or the edges lack the memory, before any of it is carried out.

use super::Plan;
use worldkeep_schema::limits::SCHEMA_BYTES_MAX;
use worldkeep_schema::{Codec, Grid, IndexDef, Schema, TableDef};
use worldkeep_state::{SlotId, Table, World, memory_of, memory_of_growth, room_after};

/// A sample is this many runs of as many neighbours, since neighbours often share an index's keys.
const SAMPLE_RUNS: u32 = 32;

pub(super) fn check(world: &World, plan: &Plan) -> Result<(), String> {
    let (mut needed, mut for_rules) = (0, 0);
    let of_edges = world.edge_limit().map(|it| world.room_for_publish_on(it));
    for new in &plan.schema.tables {
        if let Some(table) = world.table(new.id).filter(|table| !table.is_empty())
            && world.draft(new.id).is_none()
        {
            needed += memory_for(table, &plan.as_prepared(new), plan);
            let in_place = plan.in_place.get(&new.id);
            needed += in_place.map_or(0, |it| memory_of_growth(table, &it.wider, &it.fills));
            for_rules += plan.rule_indexes.added_growth(table, new);
            let what = || format!("changing `{}`", new.name);
            plan.check_room(needed + for_rules, what)?;
            // Room is counted for a voter, which has two of all else, but only one of these indexes.
            room_after(of_edges.unwrap_or(usize::MAX), needed + 2 * for_rules, what)?;
        }
    }
    Ok(())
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
fn memory_for(table: &Table, new: &TableDef, plan: &Plan) -> usize {
    let old = &mut table.def().clone();
    (old.indexes).extend(table.extra_indexes().map(|(_, index)| index.clone()));
    let rewrite = plan.rewrites.get(&new.id);
    let added = (new.indexes.iter()).filter(|index| table.index_progress(index).is_none());
    if rewrite.is_none() && added.clone().next().is_none() {
        return 0;
    }
    let sample = sample_of(table);
    let scaled = |def: &TableDef, rows: &[Vec<u8>]| {
        let mut small = Table::new(def.clone());
        rows.iter().for_each(|row| _ = small.insert(row));
        memory_of(&small) * table.len() / rows.len().max(1)
    };
    let Some(rewrite) = rewrite else {
        let mut both = old.clone();
        both.indexes.extend(added.cloned());
        // Rows that clash in a new unique index are left out, so the difference may be negative.
        return scaled(&both, &sample).saturating_sub(scaled(old, &sample));
    };
    let recoded = sample.iter().map(|row| rewrite.recoded(row));
    match recoded.collect::<Option<Vec<_>>>() {
        // The sample overrates an index's groups, but does so for the old and the new alike.
        Some(rows) => (memory_of(table) + scaled(new, &rows)).saturating_sub(scaled(old, &sample)),
        None => {
            let guess = scaled(&with_indexes_like(table.def(), new), &sample);
            (memory_of(table) + guess).saturating_sub(scaled(old, &sample))
        }
    }
}

/// Only running a conversion shows what it makes. This takes a column that keeps its name to keep
/// its values too, and leaves out the others.
fn with_indexes_like(old: &TableDef, new: &TableDef) -> TableDef {
    let in_old = |&column: &u16| {
        let name = &new.columns[usize::from(column)].name;
        (old.columns.iter().zip(0..)).find_map(|(it, place)| (it.name == *name).then_some(place))
    };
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

fn sample_of(table: &Table) -> Vec<Vec<u8>> {
    let stride = (table.slot_count() / SAMPLE_RUNS).max(SAMPLE_RUNS);
    let slots = (0..SAMPLE_RUNS).flat_map(|run| run * stride..run * stride + SAMPLE_RUNS);
    let rows = slots.filter_map(|slot| table.row_if_any(SlotId(slot)));
    rows.map(<[u8]>::to_vec).collect()
}

impl Plan {
    /// What a dry run must say of the tables that the module's own code converts.
    pub fn unchecked_memory(&self) -> Option<String> {
        let runs_code = self.rewrites.values().any(|it| it.runs_code());
        (runs_code && self.room_bytes < isize::MAX as usize).then(|| {
            format!(
                "A dry run executes no conversion, so it has only estimated the size of the converted \
                 rows and their indexes. The publish is refused if it needs over {} MiB.",
                self.room_bytes >> 20
            )
        })
    }

    pub(super) fn check_room(
        &self,
        needed: usize,
        what: impl FnOnce() -> String,
    ) -> Result<(), String> {
        room_after(self.room_bytes, needed, what).map(drop)
    }
}
