//! Indexes that the views keep for themselves, on the columns that rules look values up in.
//!
//! Without one, a rule's list would become constants in every viewer's topics, and each change to
//! it would bind them all again. Each has all the columns that its rule fixes. A hidden row would
//! otherwise cost as much as it has partners, and that would show whether a search has met it.

use foldhash::fast::FixedState;
use hashbrown::{HashMap, HashSet};
use worldkeep_query::{Catalog, Filter, Key, Table};
use worldkeep_schema::{ColumnMask, TableId};
use worldkeep_state::{Change, World};

#[derive(Default)]
pub(crate) struct RuleIndexes(Vec<RuleIndex>);

struct RuleIndex {
    table: TableId,
    columns: ColumnMask,
    /// For each set of values, the primary keys of its rows.
    keys: HashMap<Key, HashSet<Key, FixedState>>,
}

impl RuleIndexes {
    pub fn new(catalog: &Catalog, world: &World) -> RuleIndexes {
        let build = |(table, columns)| {
            let keys = HashMap::new();
            let mut index = RuleIndex {
                table,
                columns,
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
        let narrows = |index: &&RuleIndex| {
            index.table == filter.table && index.columns.0 & !filter.equal.0 == 0
        };
        let index = (self.0.iter().filter(narrows)).max_by_key(|it| it.columns.0.count_ones())?;
        let values = table.split_key(&filter.key, filter.equal);
        let values = values.filter(|(column, _)| index.columns.contains(*column));
        let keys = (index.keys).get(&Key::from_iter(
            values.flat_map(|(_, value)| value).copied(),
        ));
        (!table.is_identified_by(filter.equal)).then(|| keys.into_iter().flatten())
    }
}

impl RuleIndex {
    fn set(&mut self, table: &Table, row: &[u8], is_present: bool) {
        let (value, mut key) = (table.key_of(row, self.columns), Vec::new());
        table.layout().write_key(row, &mut key);
        let keys = self.keys.entry(value.clone()).or_default();
        match is_present {
            true => keys.insert(Key::from_slice(&key)),
            false => keys.remove(&key[..]),
        };
        if keys.is_empty() {
            self.keys.remove(&value);
        }
    }
}
