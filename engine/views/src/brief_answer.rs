//! Answers at once a one-off query in which no rule has a say. Any other, and any that is not brief, is a
//! [`SlicedAnswer`](crate::sliced_answer::SlicedAnswer).

use crate::anchors::OneOffAnchors;
use crate::encoder::Encoder;
use crate::limits::at_most;
use hashbrown::HashSet;
use worldkeep_protocol::{Query, QueryError, Rows};
use worldkeep_query::{Bound, Plan};
use worldkeep_schema::limits::SNAPSHOT_BYTES_MAX;
use worldkeep_schema::{Codec, Identity};
use worldkeep_search::{Start, WorldAt, work};

/// It is void if the budget runs out, or if its count was deferred.
pub(crate) fn count(world_at: WorldAt, plan: &Plan, bound: &Bound) -> Rows {
    let table = world_at.catalog.table(plan.table());
    Rows {
        offset: world_at.offset,
        shape: table.count_shape(plan.count().expect("a count")),
        count: 1,
        rows: (world_at.count(&bound.selections).unwrap_or(0) as u64).to_bytes(),
    }
}

pub(crate) fn answer(
    world_at: WorldAt,
    (plan, query): (&Plan, &Query),
    viewer: Identity,
) -> Result<Rows, QueryError> {
    assert!(!plan.has_rules(), "it would show where rows are stored");
    let catalog = world_at.catalog;
    let bound = plan.bind(
        catalog,
        &query.parameters,
        viewer,
        &mut OneOffAnchors::new(world_at),
    )?;
    if plan.count().is_some() {
        let rows = count(world_at, plan, &bound);
        return world_at.budget.check().map(|()| rows);
    }
    let limit = (bound.limit.as_ref()).map_or(usize::MAX, |(limit, _)| *limit);
    let table = catalog.table(plan.table());
    let (encoder, mut rows, mut count) = (Encoder::new(table, plan.columns()), Vec::new(), 0);
    let bytes_max = world_at.budget.bytes_max();
    // Returns whether there is room for more.
    let mut write = |row| {
        rows.extend_from_slice(&encoder.narrow(table, row));
        count += 1;
        count < limit && rows.len() <= bytes_max
    };
    if let Some(order) = plan.order() {
        let first = world_at.first_rows(bound.selections.iter(), order, Start::First, limit);
        first.into_iter().all(write);
    } else {
        let (mut seen, single) = (HashSet::new(), bound.selections.len() == 1);
        let mut has_room = limit > 0;
        for selection in &bound.selections {
            if has_room {
                world_at.for_each(selection, |row| {
                    if single || world_at.budget.spend(work::REMEMBERED_ROW) && seen.insert(row) {
                        has_room = write(row);
                    }
                    has_room
                });
            }
        }
    }
    world_at.budget.spend(rows.len() / work::BYTES_PER_ROW);
    at_most(rows.len(), SNAPSHOT_BYTES_MAX, "bytes at once")?;
    world_at.budget.check()?;
    Ok(Rows {
        offset: world_at.offset,
        shape: table.shape(plan.columns()),
        count: count as u64,
        rows,
    })
}
