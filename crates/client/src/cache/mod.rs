//! The rows that a client's queries select, all at one committed offset.
//!
//! A transaction or a block is applied whole. If any part of it is wrong, what was applied is
//! undone, so a program never sees a state that the world did not have.

mod changes;
mod described;
mod dynamic;
mod encodings;
mod list;
mod mapping;
mod staging;
mod store;
mod typed;

pub use changes::{Change, Changes};
pub use described::RowConverter;
pub use dynamic::DynamicRow;
pub(crate) use dynamic::DynamicTable;
pub use list::List;
pub(crate) use staging::Staging;
pub use typed::Table;
pub(crate) use typed::{RowTypes, decode_rows};

use crate::Reason;
use std::any::Any;
use std::panic::{AssertUnwindSafe, catch_unwind};
use store::{AnyStore, Operation, RowStore};
use worldkeep_protocol::ops::Item;
use worldkeep_protocol::{QueryId, TableShape};
use worldkeep_schema::{Burst, Codec, Offset, Reader, Row, TableId, limits};

/// A table is worth fetching ahead if one frame in this many changes it.
const HEAT_OF_CHANGE: u8 = 4;
const HEAT_MAX: u8 = 16;

#[derive(Default)]
pub struct Cache {
    /// Sorted by id.
    tables: Vec<Entry>,
    pub(crate) offset: Offset,
}

struct Entry {
    id: TableId,
    /// Rises with each change, and falls each time that the rows are fetched ahead.
    heat: u8,
    store: Box<dyn AnyStore>,
}

impl Cache {
    /// The commit that the rows are exact for. 0 before the first snapshot.
    pub fn offset(&self) -> Offset {
        self.offset
    }

    /// It is empty if no query selects from it, or if `R` was not given to
    /// [`Config::table`](crate::Config::table).
    ///
    /// # Panics
    ///
    /// If the table is cached as a row type that was given after `R`.
    pub fn table<R: Row>(&self) -> Table<'_, R> {
        let store = self.stores().find_map(<dyn Any>::downcast_ref);
        if store.is_none() {
            let replaced = self.tables.iter().filter_map(|it| it.store.replaced());
            replaced.for_each(|it| it.assert_lacks::<R>());
        }
        Table::new(store)
    }

    /// The rows of a table that has no row type, in no particular order.
    pub fn dynamic(&self, table: &str) -> impl Iterator<Item = &DynamicRow> {
        self.dynamic_store(table)
            .into_iter()
            .flat_map(|store| store.rows.iter())
    }

    /// `None` unless the query is a [list](crate::Query::list), and is being served.
    pub fn list(&self, query: QueryId) -> Option<List<'_>> {
        self.dynamic_store(&query.list_name()).map(List)
    }

    fn dynamic_store(&self, name: &str) -> Option<&RowStore<DynamicTable>> {
        self.dynamic_stores()
            .find(|store| store.binding.shape().name == name)
    }

    /// The rows of all tables that have no row type.
    pub fn dynamic_rows(&self) -> impl Iterator<Item = &DynamicRow> {
        self.dynamic_stores().flat_map(|store| store.rows.iter())
    }

    /// Rows in all tables.
    pub fn row_count(&self) -> usize {
        self.tables.iter().map(|entry| entry.store.len()).sum()
    }

    /// Step 0 names the list of tables, 1 the tables that change often, and 2 their rows.
    #[cfg(feature = "net")]
    #[inline]
    pub(crate) fn prefetch(&mut self, step: usize, burst: &mut Burst) {
        match step {
            0 => burst.add_whole(&self.tables[..]),
            1 => (self.tables.iter().filter(|entry| entry.heat > 0))
                .for_each(|entry| burst.add_whole(&*entry.store)),
            _ => self.prefetch_changing_tables(store::PREFETCHED_BYTES_MAX, burst),
        }
    }

    /// Names the rows of those that take no more than `bytes_max` each.
    #[inline]
    fn prefetch_changing_tables(&mut self, bytes_max: usize, burst: &mut Burst) {
        for entry in self.tables.iter_mut().filter(|entry| entry.heat > 0) {
            entry.heat -= 1;
            entry.store.prefetch_rows(bytes_max, burst);
        }
    }

    fn stores(&self) -> impl Iterator<Item = &dyn Any> {
        self.tables.iter().map(|entry| &*entry.store as &dyn Any)
    }

    fn dynamic_stores(&self) -> impl Iterator<Item = &RowStore<DynamicTable>> {
        self.stores().filter_map(<dyn Any>::downcast_ref)
    }

    /// Applies `item` if it is a row operation, and says whether it was one.
    #[inline(always)]
    pub(crate) fn apply(
        &mut self,
        item: &Item<'_>,
        body: &mut Reader<'_>,
        changes: &mut Changes,
    ) -> Result<bool, Reason> {
        let Some((operation, table)) = row_operation(item) else {
            return Ok(false);
        };
        let Ok(at) = self.tables.binary_search_by_key(&table, |entry| entry.id) else {
            return Err(Reason::Protocol(format!("table {table} has no shape")));
        };
        let Entry { heat, store, .. } = &mut self.tables[at];
        *heat = HEAT_MAX.min(*heat + HEAT_OF_CHANGE);
        catch_unwind(AssertUnwindSafe(|| store.apply(operation, body, changes)))
            .unwrap_or_else(|panic| Err(panicked(store.encoded_shape(), &*panic)))?;
        Ok(true)
    }

    /// Takes back the operations that made `changes`.
    pub(crate) fn undo(&mut self, changes: &mut Changes) {
        for entry in &mut self.tables {
            entry.store.undo(changes);
        }
        changes.clear();
    }

    /// Whether these are the shapes in force, so that a resumed session can go on with the rows.
    pub(crate) fn has_shapes(&self, shapes: &[TableShape]) -> bool {
        let held = |shape| self.tables.iter().any(|entry| entry.has_shape(shape));
        shapes.len() == self.tables.len() && shapes.iter().all(held)
    }

    fn entry(&self, id: TableId) -> Option<&Entry> {
        let at = self.tables.binary_search_by_key(&id, |entry| entry.id);
        Some(&self.tables[at.ok()?])
    }

    fn add(&mut self, entry: Entry) {
        let at = self.tables.partition_point(|other| other.id <= entry.id);
        self.tables.insert(at, entry);
    }
}

#[inline]
fn row_operation(item: &Item<'_>) -> Option<(Operation, TableId)> {
    Some(match *item {
        Item::Insert(table) => (Operation::Insert, table),
        Item::Update(table) => (Operation::Update, table),
        Item::Splice(table) => (Operation::Splice, table),
        Item::Delete(table) => (Operation::Delete, table),
        Item::Event(table) => (Operation::Event, table),
        _ => return None,
    })
}

impl Entry {
    fn new(shape: &TableShape, types: &RowTypes) -> Result<Self, Reason> {
        let (id, store) = (shape.table, types.bind(shape)?);
        Ok(Entry { id, heat: 0, store })
    }

    fn has_shape(&self, shape: &TableShape) -> bool {
        self.id == shape.table
            && TableShape::from_bytes(self.store.encoded_shape())
                .is_ok_and(|it| it.is_same_as(shape))
    }
}

/// A row type's codec may be the program's own, and would panic again on the next connection.
#[cold]
fn panicked(shape: &[u8], panic: &(dyn Any + Send)) -> Reason {
    let table = TableShape::from_bytes(shape)
        .expect("its own encoding")
        .name;
    let text =
        (panic.downcast_ref::<String>().map(String::as_str)).or(panic.downcast_ref().copied());
    Reason::Incompatible(format!(
        "the row type of `{table}` panicked: {}",
        text.unwrap_or_default()
    ))
}

/// `RowLayout` trusts its shape, and this one came over the network.
fn check_shape(shape: &TableShape) -> Result<(), Reason> {
    let columns = shape.columns.len();
    let sorted = shape.order.iter().map(|it| &it.0);
    let key_exists = shape
        .key
        .iter()
        .chain(sorted)
        .all(|&column| usize::from(column) < columns);
    match key_exists && columns <= limits::COLUMNS_MAX {
        true => Ok(()),
        false => Err(Reason::Protocol(format!(
            "`{}` has a bad shape",
            shape.name
        ))),
    }
}
