//! Puts operations in one order, whichever way they were worked out.
//!
//! Hidden rows can decide between following a commit and comparing, and between reading a change of
//! queries at once and in slices. So nothing may tell the two apart.

use crate::audience::Shapes;
use hashbrown::HashMap;
use std::collections::BTreeMap;
use worldkeep_protocol::ops::{Item, read_item};
use worldkeep_query::{Catalog, Key};
use worldkeep_schema::{DecodeError, Reader, RowLayout, TableId};
use worldkeep_search::{Budget, Snapshot, work};

/// As in a live transaction.
#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
enum Place {
    /// At this position in the commit.
    Written(usize),
    /// Both ways give events in the order of emission.
    Emitted(usize),
    Leaving,
    Entering,
}

struct Operation<'o> {
    place: Place,
    row: (TableId, Key),
    bytes: &'o [u8],
}

pub(crate) struct Order {
    /// Of the rows as the client gets them.
    layouts: BTreeMap<TableId, RowLayout>,
    /// Sorted.
    stored_tables: Vec<TableId>,
}

impl Order {
    pub fn new(catalog: &Catalog, shapes: &Shapes) -> Order {
        let layout = |(&id, &columns)| (id, catalog.table(id).shape(columns).layout());
        let is_stored = |id: &TableId| !catalog.table(*id).holds_events();
        Order {
            layouts: shapes.iter().map(layout).collect(),
            stored_tables: shapes.keys().copied().filter(is_stored).collect(),
        }
    }

    /// `ops` are of the commit that led to `after`.
    pub fn apply(&self, after: Snapshot, ops: Vec<u8>) -> Vec<u8> {
        let mut all = self.read_all(&ops);
        if all.len() < 2 {
            return ops;
        }
        let rows = all.iter().map(|it| it.row.clone());
        let positions = HashMap::<_, _>::from_iter(rows.zip(0..));
        let (tables, mut scratch) = ((after.catalog, &self.stored_tables[..]), Vec::new());
        let changes = (after.history).changes_to(after.offset, tables, after.budget);
        for (position, change) in changes.enumerate() {
            after.budget.spend(1);
            let row = change.new.or(change.old).expect("a change has a side");
            let key = (after.catalog.table(change.table).layout()).key(row, &mut scratch);
            if let Some(&at) = positions.get(&(change.table, Key::from_slice(key))) {
                let operation: &mut Operation = &mut all[at];
                operation.place = Place::Written(position);
            }
        }
        after.budget.spend(all.len() * work::SORTED_ROW);
        all.sort_unstable_by(|left, right| (left.place, &left.row).cmp(&(right.place, &right.row)));
        Vec::from_iter(all.iter().map(|it| it.bytes)).concat()
    }

    /// For a change of queries. It is the order in which slices gather them.
    pub fn by_key(&self, ops: &[u8], budget: &Budget) -> Vec<u8> {
        let mut all = self.read_all(ops);
        budget.spend(all.len() * work::SORTED_ROW);
        all.sort_unstable_by(|left, right| left.row.cmp(&right.row));
        Vec::from_iter(all.iter().map(|it| it.bytes)).concat()
    }

    fn read_all<'o>(&self, ops: &'o [u8]) -> Vec<Operation<'o>> {
        let (mut reader, mut all) = (Reader::new(ops), Vec::new());
        while !reader.is_empty() {
            all.push((self.read(&mut reader, all.len())).expect("its own encoding"));
        }
        all
    }

    fn read<'o>(
        &self,
        reader: &mut Reader<'o>,
        position: usize,
    ) -> Result<Operation<'o>, DecodeError> {
        let (mut place, mut row) = (Place::Leaving, (TableId(0), Key::new()));
        let bytes = reader.span(|reader| {
            match read_item(reader)? {
                Item::Event(table) => {
                    self.layouts[&table].read_row(reader)?;
                    (place, row.0) = (Place::Emitted(position), table);
                }
                Item::Insert(table) => {
                    let (layout, mut scratch) = (&self.layouts[&table], Vec::new());
                    let key = layout.key(layout.read_row(reader)?, &mut scratch);
                    (place, row) = (Place::Entering, (table, key.into()));
                }
                Item::Delete(table) => row = (table, self.layouts[&table].read_key(reader)?.into()),
                Item::Update(table) => {
                    row = (table, self.layouts[&table].read_key(reader)?.into());
                    self.layouts[&table].skip_patch(reader)?;
                }
                Item::Splice(table) => {
                    let layout = &self.layouts[&table];
                    row = (table, layout.read_key(reader)?.into());
                    worldkeep_protocol::splice::to_patch(reader, layout.column_count(), |_| None)?;
                }
                _ => unreachable!("a replay has only whole operations on rows"),
            }
            Ok(())
        })?;
        Ok(Operation { place, row, bytes })
    }
}
