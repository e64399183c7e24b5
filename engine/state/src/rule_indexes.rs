//! Indexes on the columns that visibility rules look values up in, where none was declared.
//!
//! Without one, a rule's list would become constants in every viewer's topics, and each change to
//! it would bind them all again. Each has all the columns that its rule fixes. A hidden row would
//! otherwise cost as much as it has partners, and that would show whether a search has met it.
//!
//! They follow from the schema, so neither the log nor an image has them. The tables keep them, so
//! they count toward the world's size, and a publish prepares and keeps them like any other.

use worldkeep_query::Catalog;
use worldkeep_schema::{ColumnMask, IndexDef, IndexKind, Schema, TableDef, TableId};
use worldkeep_store::Table;

#[derive(Debug, Default)]
pub struct RuleIndexes(Vec<(TableId, ColumnMask)>);

impl RuleIndexes {
    pub fn of(schema: &Schema) -> Self {
        RuleIndexes(Catalog::new(schema).unindexed_rule_columns())
    }

    pub(crate) fn on(&self, table: &TableDef) -> impl Iterator<Item = IndexDef> {
        let masks = self.0.iter().filter(|(id, _)| *id == table.id);
        masks.map(|(_, mask)| {
            let columns = 0..table.columns.len() as u16;
            index_on(columns.filter(|&it| mask.contains(it.into())).collect())
        })
    }

    /// The table's definition as if it declared them.
    pub fn declared_in(&self, table: &TableDef) -> TableDef {
        let mut def = table.clone();
        def.indexes.extend(self.on(table));
        def
    }
}

/// A draft is made before the new rules are known. It gets the indexes that the old ones need.
pub(crate) fn carry_over(old: &Table, draft: &mut Table) {
    for (_, index) in old.extra_indexes() {
        let in_draft = |&column: &u16| {
            let name = &old.def().columns[usize::from(column)].name;
            (draft.def().columns.iter().zip(0..))
                .find_map(|(it, n)| (it.name == *name).then_some(n))
        };
        if let Some(mut columns) = index
            .columns
            .iter()
            .map(in_draft)
            .collect::<Option<Vec<u16>>>()
        {
            columns.sort_unstable();
            draft.add_extra_index(index_on(columns));
        }
    }
}

fn index_on(columns: Vec<u16>) -> IndexDef {
    IndexDef {
        name: "rule".into(),
        columns,
        kind: IndexKind::Hash,
        unique: false,
    }
}
