//! Refuses a plan for which the voters lack the memory, before any of it is carried out.

use super::Plan;
use worldkeep_schema::limits::SCHEMA_BYTES_MAX;
use worldkeep_schema::{Codec, Schema, TableDef};
use worldkeep_state::{SlotId, Table, World, memory_of, memory_of_fills, room_after};

/// A sample is this many runs of as many neighbours, since neighbours often share an index's keys.
const SAMPLE_RUNS: u32 = 32;

pub(super) fn check(world: &World, plan: &Plan) -> Result<(), String> {
    let mut needed = 0;
    for new in &plan.schema.tables {
        if let Some(table) = world.table(new.id).filter(|table| !table.is_empty())
            && world.draft(new.id).is_none()
        {
            needed += memory_for(table, &plan.as_prepared(new), plan);
            needed += memory_of_fills(table, plan.fills_of(new));
            needed += plan.rule_indexes.added_growth(table, new);
            plan.check_room(needed, || format!("changing `{}`", new.name))?;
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
        None => memory_of(table),
    }
}

fn sample_of(table: &Table) -> Vec<Vec<u8>> {
    let stride = (table.slot_count() / SAMPLE_RUNS).max(SAMPLE_RUNS);
    let slots = (0..SAMPLE_RUNS).flat_map(|run| run * stride..run * stride + SAMPLE_RUNS);
    let rows = slots.filter_map(|slot| table.row_if_any(SlotId(slot)));
    rows.map(<[u8]>::to_vec).collect()
}

impl Plan {
    pub(super) fn check_room(
        &self,
        needed: usize,
        what: impl FnOnce() -> String,
    ) -> Result<(), String> {
        room_after(self.room_bytes, needed, what).map(drop)
    }
}
