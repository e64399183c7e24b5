//! Indexes on the columns that visibility rules look values up in, where none was declared.
//!
//! Without one, a rule's list would become constants in every viewer's topics, and each change to
//! it would bind them all again. Each has all the columns that its rule fixes. A hidden row would
//! otherwise cost as much as it has partners, and that would show whether a search has met it.
//!
//! They follow from the schema, so neither the log nor an image has them. The tables keep them, so
//! they count toward the world's size, and a publish prepares and keeps them like any other.

use hashbrown::HashSet;
use worldkeep_query::{Catalog, IndexPath};
use worldkeep_schema::{IndexDef, IndexKind, Schema, TableDef, TableId};
use worldkeep_store::Table;

#[derive(Debug, Default)]
pub struct RuleIndexes(Catalog);

impl RuleIndexes {
    pub fn of(schema: &Schema) -> Self {
        RuleIndexes(Catalog::new(schema))
    }

    pub(crate) fn on(&self, table: &TableDef) -> impl Iterator<Item = IndexDef> {
        self.0
            .table(table.id)
            .partner_paths()
            .iter()
            .map(IndexPath::definition)
    }

    /// Those that [only committed state](crate::World::keep_added_indexes) keeps.
    pub(crate) fn added_to(&self, table: &TableDef) -> impl Iterator<Item = IndexDef> {
        self.0
            .table(table.id)
            .added_paths()
            .iter()
            .map(IndexPath::definition)
    }

    /// The columns by which each [`HintLog`](crate::HintLog) counts its partners in `table`.
    pub(crate) fn tallies_of(&self, table: &TableDef) -> Vec<IndexDef> {
        let hints = self.0.tables().flat_map(|near| {
            let hints = near.flags().flat_map(|flag| &flag.hints);
            hints
                .filter(|hint| hint.far == table.id)
                .collect::<HashSet<_>>()
        });
        let columns = hints.map(|it| it.on.iter().map(|on| on.1 as u16).collect());
        columns.map(index_on).collect()
    }

    /// How much more memory they take once `table` has the definition `new`, whose columns have
    /// [`Table::estimated_key_bytes`] of these sizes.
    pub fn added_growth(
        &self,
        table: &Table,
        new: &TableDef,
        of_column: impl Fn(u16) -> usize,
    ) -> usize {
        let bytes = table.added_bytes_under(new, self.added_to(new), of_column);
        bytes.saturating_sub(table.added_bytes())
    }

    /// What a publish's plan says of searches on `table`.
    pub fn notes_on(&self, table: TableId) -> Vec<String> {
        self.0.get(table).map_or(Vec::new(), |it| it.search_notes())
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
        grid: None,
    }
}
