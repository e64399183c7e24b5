//! Tells which queries a publish gives other rows, and which it only needs to have planned again.

use crate::plans::Prepared;
use hashbrown::HashMap;
use std::collections::BTreeSet;
use worldkeep_query::{Catalog, Plan, Table};
use worldkeep_schema::{ColumnMask, Field, Grid, TableDef, TableId, former_orders};
use worldkeep_state::Published;

/// The tables that queries cannot go on reading as they were planned.
pub(crate) struct Alterations<'c> {
    old: &'c Catalog,
    new: &'c Catalog,
    /// `None` if more has changed than columns and indexes.
    tables: HashMap<TableId, Option<ChangedColumns<'c>>>,
    /// Those whose rules are planned in another way. The world keeps indexes and logs only for the new one.
    planned_anew: Vec<TableId>,
}

/// A column that has changed in any way is both among the old and among the new.
struct ChangedColumns<'c> {
    old: ColumnMask,
    new: Vec<&'c Field>,
    has_other_grid: bool,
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
        if !read.clone().any(|table| self.tables.contains_key(table)) {
            // Cells decide the order of rows, and one who is left behind is bound with the new indexes.
            let has_other_order = !plan.has_rules()
                && self.old.table(plan.table()).is_public()
                && plan.may_change_cells(text, [self.old, self.new]);
            return match has_other_order || read.clone().any(|it| self.planned_anew.contains(it)) {
                true => Effect::SameRows,
                false => Effect::None,
            };
        }
        let keeps_rows = |&table: &TableId| match self.tables.get(&table) {
            Some(Some(changed)) => self.keeps_rows(plan, table, changed),
            altered => altered.is_none(),
        };
        match read.clone().all(keeps_rows) && self.keeps_shape(plan, columns) {
            true => Effect::SameRows,
            false => Effect::OtherRows,
        }
    }

    fn keeps_rows(&self, plan: &Plan, table: TableId, changed: &ChangedColumns) -> bool {
        let read = plan.columns_read();
        let named = (plan.tables_read().iter()).flat_map(|&table| {
            let columns = (0..).zip(&self.old.table(table).definition().columns);
            columns.filter_map(move |(at, it)| read.of(table).contains(at).then_some(it))
        });
        // The query is planned again from its text, in which a name could then mean a new column.
        let takes_a_name = |new: &&Field| named.clone().any(|old| share_a_name(old, new));
        !(changed.old.intersects(read.of(table))
            || changed.has_other_grid && read.uses_near
            || changed.new.iter().any(takes_a_name))
    }

    /// The table of `plan` must still be there.
    fn keeps_shape(&self, plan: &Plan, columns: ColumnMask) -> bool {
        let Some(Some(changed)) = self.tables.get(&plan.table()) else {
            return true;
        };
        let chosen = self.old.table(plan.table()).shape(columns).columns;
        let new = self.new.table(plan.table()).definition().columns.iter();
        let selects_all = plan.columns_read().selects_all;
        !changed.old.intersects(columns)
            && (new.filter(|it| selects_all || chosen.contains(it))).eq(&chosen)
    }
}

fn share_a_name(one: &Field, other: &Field) -> bool {
    let [own, others] = [one, other].map(|it| it.was.iter().chain([&it.name]));
    (own.into_iter()).any(|name| others.clone().any(|it| it.eq_ignore_ascii_case(name)))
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
) -> Option<ChangedColumns<'c>> {
    let copied = (published.kept_columns.iter()).find(|(table, _)| *table == old.id);
    let is_kept = |column: &Field| match published.rewritten.contains(&old.id) {
        true => {
            copied.is_some_and(|(_, names)| names.contains(&column.name))
                && [old, new].iter().all(|it| it.columns.contains(column))
        }
        false => (old.columns.iter().zip(&new.columns)).any(|both| both == (column, column)),
    };
    let changed = (0..).zip(&old.columns).filter(|(_, it)| !is_kept(it));
    (is_same_but_for_columns(old, new) && key_of(old).all(is_kept)).then(|| ChangedColumns {
        old: changed.map(|(at, _)| ColumnMask(1 << at)).collect(),
        new: new.columns.iter().filter(|it| !is_kept(it)).collect(),
        has_other_grid: grid_of(old) != grid_of(new),
    })
}
