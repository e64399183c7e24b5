//! Tells which queries a publish gives other rows, and which it only needs to have planned again.

use crate::plans::Prepared;
use hashbrown::HashMap;
use std::collections::BTreeSet;
use worldkeep_query::{Catalog, NEAR, Table};
use worldkeep_schema::{ColumnMask, Field, Grid, TableDef, TableId, Visibility, former_orders};
use worldkeep_state::Published;

/// The tables that queries cannot go on reading as they were planned.
pub(crate) struct Alterations<'c> {
    old: &'c Catalog,
    new: &'c Catalog,
    /// With the names of the columns that have come, gone or changed, and `NEAR` if its grid has. `None` if more than that has.
    tables: HashMap<TableId, Option<Vec<&'c str>>>,
    /// Those whose rules are planned in another way. The world keeps indexes and logs only for the new one.
    planned_anew: Vec<TableId>,
}

#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
pub(crate) enum Effect {
    None,
    /// It has the same rows in the same shape, but must be planned again.
    SameRows,
    OtherRows,
}

impl<'c> Alterations<'c> {
    pub fn new(old: &'c Catalog, new: &'c Catalog, published: &Published) -> Self {
        let mut tables = HashMap::new();
        for before in old.tables().map(Table::definition) {
            let after = new.get(before.id).map(Table::definition);
            let is_rewritten = published.rewritten.contains(&before.id);
            if is_rewritten || after.is_none_or(|after| !reads_alike(before, after)) {
                let changed = after.and_then(|after| changed_columns(before, after, published));
                tables.insert(before.id, changed);
            }
        }
        let is_planned_anew = |before: &&Table| {
            (new.get(before.id())).is_some_and(|it| it.guards().ne(before.guards()))
        };
        let planned_anew = old
            .tables()
            .filter(is_planned_anew)
            .map(Table::id)
            .collect();
        Alterations {
            old,
            new,
            tables,
            planned_anew,
        }
    }

    /// For a table whose changes are too many to be sent.
    pub fn add_whole(&mut self, table: TableId) {
        self.tables.insert(table, None);
    }

    /// Those whose earlier changes no query of the new schema can read.
    pub fn tables_without_past(&self) -> Vec<TableId> {
        let added = (self.new.tables().map(Table::id)).filter(|&id| self.old.get(id).is_none());
        added.chain(self.tables.keys().copied()).collect()
    }

    pub fn effect_on(&self, Prepared { text, plan, .. }: &Prepared, columns: ColumnMask) -> Effect {
        let read = plan.tables_read().iter();
        let altered = Vec::from_iter(read.clone().filter_map(|table| self.tables.get(table)));
        if altered.is_empty() {
            // Cells decide the order of rows, and one who is left behind is bound with the new indexes.
            let has_other_order = !plan.has_rules()
                && self.old.table(plan.table()).is_public()
                && plan.may_change_cells(text, [self.old, self.new]);
            return match has_other_order || read.clone().any(|it| self.planned_anew.contains(it)) {
                true => Effect::SameRows,
                false => Effect::None,
            };
        }
        // A column that no text names cannot matter, even by hiding one of another table.
        let rules =
            read.filter_map(
                |&table| match &self.old.table(table).definition().visibility {
                    Visibility::Rule(rule) => Some(&rule[..]),
                    _ => None,
                },
            );
        let is_in_name = |letter: char| letter.is_ascii_alphanumeric() || letter == '_';
        let words = (rules.chain([&text[..]])).flat_map(|text| text.split(|it| !is_in_name(it)));
        let is_named = |name: &&str| words.clone().any(|word| word.eq_ignore_ascii_case(name));
        if (altered.iter()).any(|changed| changed.as_ref().is_none_or(|it| it.iter().any(is_named)))
        {
            return Effect::OtherRows;
        }
        let (old, new) = (self.old.table(plan.table()), self.new.table(plan.table()));
        let chosen = old.shape(columns).columns;
        let takes_all =
            plan.columns() == old.all_columns() && text.contains('*') && plan.count().is_none();
        let changed = self
            .tables
            .get(&plan.table())
            .into_iter()
            .flatten()
            .flatten();
        let is_chosen = |name: &&str| takes_all || chosen.iter().any(|it| it.name == *name);
        let columns = (new.definition().columns.iter()).filter(|it| is_chosen(&&it.name[..]));
        match columns.eq(&chosen) && !changed.clone().any(is_chosen) {
            true => Effect::SameRows,
            false => Effect::OtherRows,
        }
    }
}

/// Bindings and searches of the past rely on what is unique.
fn reads_alike(old: &TableDef, new: &TableDef) -> bool {
    is_same_but_for_columns(old, new)
        && old.columns == new.columns
        && grid_of(old) == grid_of(new)
        && unique_keys_of(old) == unique_keys_of(new)
}

/// It decides which rows `NEAR` finds, and what the columns of cells mean.
fn grid_of(table: &TableDef) -> Option<(Grid, Vec<&Field>)> {
    let index = table.grid_index()?;
    let columns = index.columns.iter();
    Some((
        index.grid?,
        columns.map(|&at| &table.columns[usize::from(at)]).collect(),
    ))
}

fn unique_keys_of(table: &TableDef) -> BTreeSet<&[u16]> {
    let unique = table.indexes.iter().filter(|it| it.unique);
    unique.map(|it| &it.columns[..]).collect()
}

fn is_same_but_for_columns(old: &TableDef, new: &TableDef) -> bool {
    (&old.name, old.kind, &old.visibility) == (&new.name, new.kind, &new.visibility)
        && key_of(old).eq(key_of(new))
        && former_orders(&old.gone) == former_orders(&new.gone)
}

fn key_of(table: &TableDef) -> impl Iterator<Item = &Field> {
    table.key.iter().map(|&at| &table.columns[usize::from(at)])
}

fn changed_columns<'c>(
    old: &'c TableDef,
    new: &'c TableDef,
    published: &Published,
) -> Option<Vec<&'c str>> {
    let copied = (published.kept_columns.iter()).find(|(table, _)| *table == old.id);
    let is_kept = |column: &Field| match published.rewritten.contains(&old.id) {
        true => {
            copied.is_some_and(|(_, names)| names.contains(&column.name))
                && [old, new].iter().all(|it| it.columns.contains(column))
        }
        false => (old.columns.iter().zip(&new.columns)).any(|both| both == (column, column)),
    };
    let changed = (old.columns.iter().chain(&new.columns)).filter(|column| !is_kept(column));
    let near = (grid_of(old) != grid_of(new)).then_some(NEAR);
    (is_same_but_for_columns(old, new) && key_of(old).all(is_kept))
        .then(|| changed.map(|column| &column.name[..]).chain(near).collect())
}
