//! Indexes that the views keep for themselves, on the columns that rules look values up in.
//!
//! Without one, a rule's list would become constants in every viewer's topics, and each change to
//! it would bind them all again.

use foldhash::fast::FixedState;
use hashbrown::{HashMap, HashSet};
use worldkeep_query::{Catalog, Filter, Key, Table};
use worldkeep_schema::TableId;
use worldkeep_state::{Change, World};

#[derive(Default)]
pub(crate) struct RuleIndexes(Vec<RuleIndex>);

struct RuleIndex {
    table: TableId,
    column: usize,
    /// For each value, the primary keys of its rows.
    keys: HashMap<Key, HashSet<Key, FixedState>>,
}

impl RuleIndexes {
    pub fn new(catalog: &Catalog, world: &World) -> RuleIndexes {
        let build = |(table, column)| {
            let keys = HashMap::new();
            let mut index = RuleIndex {
                table,
                column,
                keys,
            };
            let stored = world.store().table(table).expect("a table of this schema");
            (stored.rows()).for_each(|row| index.set(catalog.table(table), row, true));
            index
        };
        RuleIndexes(
            catalog
                .unindexed_rule_columns()
                .into_iter()
                .map(build)
                .collect(),
        )
    }

    /// Changes that the indexes have already are harmless.
    #[inline]
    pub fn apply<'a>(
        &mut self,
        catalog: &Catalog,
        changes: impl Iterator<Item = Change<'a>> + Clone,
    ) {
        for index in &mut self.0 {
            let table = catalog.table(index.table);
            for change in changes.clone().filter(|change| change.table == table.id()) {
                (change.old.iter()).for_each(|row| index.set(table, row, false));
                (change.new.iter()).for_each(|row| index.set(table, row, true));
            }
        }
    }

    /// The primary keys of some rows among which are all of `filter`'s, if one of these narrows it.
    #[inline]
    pub fn find<'s>(
        &'s self,
        table: &Table,
        filter: &Filter,
    ) -> Option<impl Iterator<Item = &'s Key> + use<'s>> {
        let narrows =
            |index: &&RuleIndex| index.table == filter.table && filter.equal.contains(index.column);
        let index = self.0.iter().find(narrows)?;
        let keys = index.keys.get(filter.value_of(table, index.column)?);
        (!table.is_identified_by(filter.equal)).then(|| keys.into_iter().flatten())
    }
}

impl RuleIndex {
    fn set(&mut self, table: &Table, row: &[u8], is_present: bool) {
        let (value, mut key) = (table.layout().column(row, self.column), Vec::new());
        table.layout().write_key(row, &mut key);
        let keys = self.keys.entry(Key::from_slice(value)).or_default();
        match is_present {
            true => keys.insert(Key::from_slice(&key)),
            false => keys.remove(&key[..]),
        };
        if keys.is_empty() {
            self.keys.remove(value);
        }
    }
}
