//! One-off queries. They are bound and read exactly as subscriptions are, rules included.

use crate::audience::at_most;
use crate::encoder::Encoder;
use crate::read::{Snapshot, Start};
use hashbrown::HashSet;
use worldkeep_protocol::{Query, QueryError, Rows};
use worldkeep_query::{Anchors, Filter, Plan};
use worldkeep_schema::limits::SNAPSHOT_BYTES_MAX;
use worldkeep_schema::{ColumnMask, Identity};

impl<'a> Anchors<'a> for Snapshot<'a, '_> {
    fn read(&mut self, filter: Filter, _: ColumnMask) -> Result<Vec<&'a [u8]>, QueryError> {
        let rows = self.scan(&filter).collect();
        self.budget.check().map(|()| rows)
    }

    fn charge(&mut self, steps: usize) {
        self.budget.spend(steps);
    }
}

pub(crate) fn answer(
    mut snapshot: Snapshot,
    (plan, query): (&Plan, &Query),
    viewer: Identity,
) -> Result<Rows, QueryError> {
    let catalog = snapshot.catalog;
    let bound = plan.bind(catalog, &query.parameters, viewer, &mut snapshot)?;
    let limit = bound.limit.map_or(usize::MAX, |(limit, _)| limit);
    let mut found = Vec::new();
    if let Some(order) = plan.order() {
        found = snapshot.first_rows(bound.selections.iter(), order, Start::First, limit);
    } else {
        let (mut seen, single) = (HashSet::new(), bound.selections.len() == 1);
        for selection in &bound.selections {
            snapshot.for_each(selection, |row| {
                if found.len() < limit && (single || seen.insert(row)) {
                    found.push(row);
                }
                found.len() < limit
            });
        }
    }
    snapshot.budget.check()?;
    let table = catalog.table(plan.table());
    let (encoder, mut rows) = (Encoder::new(table, plan.columns()), Vec::new());
    for row in &found {
        rows.extend_from_slice(&encoder.narrow(table, row));
        at_most(rows.len(), SNAPSHOT_BYTES_MAX, "bytes at once")?;
    }
    Ok(Rows {
        offset: snapshot.offset,
        shape: table.shape(plan.columns()),
        count: found.len() as u64,
        rows,
    })
}
