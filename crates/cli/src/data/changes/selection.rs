//! Which rows `changes` shows, how it follows them through a publish, and what became of them.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use serde_json::{Value as Json, json};
use worldkeep_backup::RowChange;
use worldkeep_backup::archive::{Epoch, Term};
use worldkeep_query::RowCondition;
use worldkeep_schema::{
    Field, Offset, Reader, RowLayout, Schema, TableDef, TableId, TableKind, Type, Value,
};
use worldkeep_state::{Applied, Published, World};

use super::key_change::{KeyChange, KeyChanges, key_columns};
use super::range::Place;
use crate::data::table_named;
use crate::terminal::{printable_line, progress};

/// The command's arguments.
#[derive(Clone, Copy)]
pub struct Request<'a> {
    pub table: Option<&'a str>,
    pub key: Option<&'a str>,
    pub condition: Option<&'a str>,
}

/// What is shown under one schema.
pub struct Selection<'a> {
    request: Request<'a>,
    schema: Arc<Schema>,
    tables: BTreeMap<TableId, Shown>,
    /// Why nothing is, unless an earlier schema had it.
    problem: Option<anyhow::Error>,
}

struct Shown {
    def: TableDef,
    row_type: Type,
    layout: RowLayout,
    key: Option<Vec<u8>>,
    /// Or why it cannot be read for this table.
    condition: Option<Result<RowCondition, String>>,
    /// From the selection before, if that showed this table with a key of the same columns.
    key_change: Option<KeyChange>,
}

/// The rows that were shown just before a publish.
pub struct OldRows {
    /// End to end for each table.
    tables: BTreeMap<TableId, Vec<u8>>,
}

impl<'a> Selection<'a> {
    pub fn new(request: Request<'a>, schema: &Arc<Schema>) -> Self {
        let chosen = match request.table {
            None => Ok(Vec::from_iter(&schema.tables)),
            Some(name) => table_named(schema, name).map(|table| vec![table]),
        };
        let show = |table| Ok(Shown::new(table, request.key_in(table)?));
        let shown = chosen.and_then(|chosen| chosen.into_iter().map(show).collect());
        Self::of(request, schema, shown)
    }

    pub fn of_nothing(request: Request<'a>, schema: &Arc<Schema>) -> Self {
        Self::of(request, schema, Ok(Vec::new()))
    }

    fn of(request: Request<'a>, schema: &Arc<Schema>, shown: Result<Vec<Shown>>) -> Self {
        let (shown, problem) = match shown {
            Ok(shown) => (shown, None),
            Err(problem) => (Vec::new(), Some(problem)),
        };
        Self {
            request,
            schema: Arc::clone(schema),
            tables: (shown
                .into_iter()
                .map(|it| (it.def.id, it.narrowed(request, schema))))
            .collect(),
            problem,
        }
    }

    pub fn schema(&self) -> &Schema {
        &self.schema
    }

    pub fn tables(&self) -> impl Iterator<Item = &TableDef> {
        self.tables.values().map(|it| &it.def)
    }

    pub fn is_of_one_row(&self) -> bool {
        self.request.key.is_some()
    }

    /// Whether any schema so far has had the table and the key.
    pub fn is_known(&self) -> bool {
        self.problem.is_none()
    }

    pub fn condition_problem(&self) -> Option<&str> {
        let table = self.tables.values().next()?;
        Some(table.condition.as_ref()?.as_ref().err()?)
    }

    pub fn check_condition(&self) -> Result<()> {
        (self.condition_problem()).map_or(Ok(()), |problem| bail!("{problem}"))
    }

    /// Fails if no schema so far has had what was asked for.
    pub fn check(&mut self) -> Result<()> {
        self.problem.take().map_or(Ok(()), Err)
    }

    /// Follows the table to a new name, and the row to a new form of its key.
    ///
    /// Within the feed it must mean one table and one row. Otherwise what it shows would depend on
    /// how much history is kept, and would change when a follower restarts.
    pub fn after_publish(
        &mut self,
        schema: &Arc<Schema>,
        offset: Offset,
        place: Place,
        key_changes: &mut KeyChanges<'_>,
    ) -> Result<Self> {
        let (request, has_begun) = (self.request, place != Place::Before);
        if has_begun && self.tables.is_empty() {
            self.trace_back(schema, offset, place)?;
        }
        let mut key_change = |old: Option<&Shown>, new: &TableDef| match old {
            Some(old) if has_begun || old.key.is_some() => key_changes(&old.def, new),
            _ => Ok(None),
        };
        let Some(name) = request.table else {
            let mut next = Self::new(request, schema);
            for (id, shown) in &mut next.tables {
                shown.key_change = key_change(self.tables.get(id), &shown.def)?;
            }
            return Ok(next);
        };
        let old = self.tables.values().next();
        let renamed = old.and_then(|old| schema.table(old.def.id));
        let Some(table) = table_named(schema, name).ok().or(renamed) else {
            let mut next = Self::of_nothing(request, schema);
            next.problem = self.problem.take();
            return Ok(next);
        };
        if let Some(followed) = renamed.filter(|it| has_begun && it.id != table.id) {
            // A feed that starts before this publish would take a name that was in use for its old table.
            let selection = match table_named(&self.schema, &followed.name) {
                Ok(_) => "all tables".into(),
                Err(_) => format!("`{}`", followed.name),
            };
            bail!(
                "from offset {offset} on, `{name}` is another table; go on with {selection} and --after {}",
                offset.0 - 1
            );
        }
        let same = old.filter(|old| old.def.id == table.id);
        let key_change = key_change(same, table)?;
        let carried = same.and_then(|old| key_change.as_ref()?.apply(old.key.as_ref()?));
        let key = match (request.key_in(table), carried) {
            (Ok(None), _) => Ok(None),
            (Ok(read), _) if !has_begun || same.is_none() => Ok(read),
            (Ok(Some(read)), Some(carried)) if read != carried => bail!(
                "from offset {offset} on, that key names another row, and the one that it named has the key {}; \
                 {}",
                key_text(table, &carried)?,
                match table.key.len() {
                    1 => past_a_new_key(&table.name, offset),
                    _ => format!(
                        "give it as an object, and go on with --after {}",
                        offset.0 - 1
                    ),
                }
            ),
            (read, Some(carried)) => {
                // A former name is still read, but the feed's lines have the new one.
                let names = |it| Vec::from_iter(key_columns(it).into_iter().map(|it| it.name));
                let is_renamed =
                    table.key.len() > 1 && same.is_some_and(|old| names(&old.def) != names(table));
                if has_begun && (is_renamed || read.is_err()) {
                    let text = key_text(table, &carried)?;
                    progress(&format!("from offset {offset} on, the row's key is {text}"));
                }
                Ok(Some(carried))
            }
            (Err(problem), None) if !has_begun || self.problem.is_some() => Err(problem),
            (_, None) => bail!(
                "the publish at offset {offset} gave `{}` another key; {}",
                table.name,
                past_a_new_key(&table.name, offset)
            ),
        };
        let shown = key.map(|key| {
            vec![Shown {
                key_change,
                ..Shown::new(table, key)
            }]
        });
        Ok(Self::of(request, schema, shown))
    }

    /// For a request that means nothing now. If it names what the publish has only renamed, this
    /// selects that, or fails since the feed has passed over its commits.
    fn trace_back(&mut self, schema: &Schema, offset: Offset, place: Place) -> Result<()> {
        let request = self.request;
        let table = (request.table).and_then(|name| table_named(schema, name).ok());
        let table = table.filter(|table| request.key_in(table).is_ok());
        let Some((table, former)) = table.and_then(|it| Some((it, self.schema.table(it.id)?)))
        else {
            return Ok(());
        };
        let Ok(key) = request.key_in(former) else {
            // No row can have had a number that did not fit, or a new variant.
            let (old, new) = (key_columns(former), key_columns(table));
            let is_widened = |(old, new): (&Field, &Field)| {
                let has_rename = |it: &Type| matches!(it, Type::Struct(inner) | Type::Enum(inner) if inner.fields.iter().any(|it| it.was.is_some()));
                old.name == new.name
                    && (old.ty.is_integer() && new.ty.is_integer()
                        || new.ty.reads(&old.ty) && !new.ty.contains(&has_rename))
            };
            ensure!(
                old.len() == new.len() && old.iter().zip(&new).all(is_widened),
                "before offset {offset}, the key of `{}` was written otherwise; give it as it was then, \
                 or start with --after {offset}",
                former.name
            );
            return Ok(());
        };
        ensure!(
            place == Place::First,
            "before offset {offset}, `{}` was `{}`; ask for that name, which is followed through \
             the rename, or start with --after {offset}",
            table.name,
            former.name
        );
        let shown = Shown::new(former, key).narrowed(request, &self.schema);
        self.tables.insert(former.id, shown);
        self.problem = None;
        Ok(())
    }

    pub fn copy_rows(&self, world: &World, place: Place) -> OldRows {
        let copy = |shown: &Shown| {
            let mut bytes = Vec::new();
            (shown.rows(world)).for_each(|row| bytes.extend_from_slice(row));
            (shown.def.id, bytes)
        };
        let tables = match place == Place::First && self.tables.is_empty() {
            // Any of them may get the name that is asked for.
            true => (self.schema.tables.iter())
                .filter_map(|table| {
                    Some(copy(&Shown::new(table, self.request.key_in(table).ok()?)))
                })
                .collect(),
            false => self.tables.values().map(copy).collect(),
        };
        OldRows { tables }
    }

    /// In an archive's index, each commit that is shown has all the terms of one of these lists.
    pub fn terms(&self, epoch: &Epoch) -> Vec<Vec<Term>> {
        if self.request.table.is_none() {
            return vec![Vec::new()];
        }
        let of_rows = self.tables.values().flat_map(|table| table.terms(epoch));
        of_rows.chain([vec![Term::PUBLISH]]).collect()
    }

    /// Those of a commit's changes and events that are shown.
    pub fn changes<'r>(
        &self,
        all: impl Iterator<Item = RowChange<'r>>,
    ) -> impl Iterator<Item = Json> {
        all.filter_map(|change| {
            let table = self.tables.get(&change.table)?;
            let row = change.new.or(change.old)?;
            let json = |row: Option<&[u8]>| row.map(|row| table.row_type.json_of(row));
            let is_shown = (table.key.as_ref()).is_none_or(|key| table.layout.has_key(row, key))
                && (table.meets(change.old) || table.meets(change.new));
            is_shown.then(|| match table.def.kind {
                TableKind::Events => json!({ "table": table.def.name, "event": json(change.new) }),
                _ => change_json(&table.def, json(change.old), json(change.new)),
            })
        })
    }

    /// A publish's changes: all that lead from the rows that were shown to those that are, but for
    /// the tables that it dropped.
    ///
    /// The log lists only what the hook did, so where there may be more, the rows are compared.
    pub fn changes_since<'b>(
        &'b self,
        (earlier, old_rows): (&'b Selection<'b>, &'b OldRows),
        world: &'b World,
        applied: &'b Applied,
        published: &'b Published,
    ) -> impl Iterator<Item = Json> {
        let is_intact = move |new: &Shown| {
            let old = earlier.tables.get(&new.def.id);
            !published.rewritten.contains(&new.def.id)
                && old.is_some_and(|old| old.def.columns == new.def.columns)
        };
        let compared = (self.tables.values())
            .filter(move |new| !is_intact(new))
            .flat_map(|new| new.compare(earlier.tables.get(&new.def.id), old_rows, world));
        let logged = RowChange::all_of(applied).filter(move |change| {
            (self.tables.get(&change.table))
                .is_some_and(|it| it.def.kind == TableKind::Events || is_intact(it))
        });
        compared.chain(self.changes(logged))
    }
}

impl Request<'_> {
    fn key_in(&self, table: &TableDef) -> Result<Option<Vec<u8>>> {
        let Some(text) = self.key else {
            return Ok(None);
        };
        let ty = key_type(table)?;
        // Text needs no quotes, so the plain reading comes first.
        let value = Value::from_json(&text.into(), &ty).or_else(|plain| {
            let json = worldkeep_admin::read_json(text.as_bytes()).map_err(|_| plain)?;
            Value::from_json(&json, &ty)
        });
        let mut key = Vec::new();
        let value = value.with_context(|| format!("not a key of `{}`", table.name))?;
        value.write(&ty, &mut key)?;
        Ok(Some(key))
    }
}

impl Shown {
    fn new(table: &TableDef, key: Option<Vec<u8>>) -> Self {
        Shown {
            def: table.clone(),
            row_type: table.row_type(),
            layout: table.layout(),
            key,
            condition: None,
            key_change: None,
        }
    }

    fn narrowed(self, request: Request<'_>, schema: &Schema) -> Self {
        let plan = |text| {
            RowCondition::plan(schema, &self.def, text).map_err(|it| format!("--where: {it}"))
        };
        let condition = request.condition.map(plan);
        Shown { condition, ..self }
    }

    fn meets(&self, row: Option<&[u8]>) -> bool {
        row.is_some_and(|row| {
            (self.condition.as_ref()).is_none_or(|it| it.as_ref().is_ok_and(|it| it.holds(row)))
        })
    }

    fn terms(&self, epoch: &Epoch) -> Vec<Vec<Term>> {
        let cases = match &self.condition {
            None => vec![Vec::new()],
            Some(Ok(condition)) => condition.fixed_values(),
            Some(Err(_)) => Vec::new(),
        };
        let (id, key_layout) = (self.def.id, RowLayout::new(&key_columns(&self.def), &[]));
        let of_key = (self.key.iter())
            .flat_map(|key| self.def.key.iter().copied().zip(key_layout.split(key)));
        let (of_key, indexed) = (
            Vec::from_iter(of_key),
            epoch.indexed_columns(id).unwrap_or_default(),
        );
        let of_case = |case: &Vec<(u16, &[u8])>| {
            let values = of_key
                .iter()
                .chain(case)
                .filter(|(column, _)| indexed.contains(column));
            let terms = values.map(|&(column, value)| Term::value(id, column, value));
            Vec::from_iter(terms.chain([Term::table(id)]))
        };
        cases.iter().map(of_case).collect()
    }

    fn rows<'w>(&self, world: &'w World) -> Box<dyn Iterator<Item = &'w [u8]> + 'w> {
        let table = world.table(self.def.id).expect("a table of the schema");
        match &self.key {
            Some(key) => Box::new(table.get(key).into_iter()),
            None => Box::new(table.rows()),
        }
    }

    fn key_of(&self, row: &[u8]) -> Vec<u8> {
        let mut key = Vec::new();
        self.layout.write_key(row, &mut key);
        key
    }

    /// The rows that read differently from the `old` ones. Deletions come first, since a new row's
    /// key may read as a deleted one's did.
    fn compare<'a>(
        &'a self,
        old: Option<&'a Shown>,
        old_rows: &'a OldRows,
        world: &'a World,
    ) -> impl Iterator<Item = Json> {
        let table = world.table(self.def.id).expect("a table of the schema");
        let (mut deleted, mut updated, mut kept) = (Vec::new(), Vec::new(), HashSet::new());
        if let Some(old) = old {
            for row in old_rows.of(&old.def) {
                let key =
                    (self.key_change.as_ref()).and_then(|change| change.apply(&old.key_of(row)));
                let new = key.and_then(|key| table.get(&key));
                match new.filter(|new| kept.insert(*new)) {
                    Some(new) => updated.push((old, Some(row), Some(new))),
                    None => deleted.push((old, Some(row), None)),
                }
            }
        }
        let inserted = self.rows(world).filter(move |row| !kept.contains(row));
        let inserted = inserted.map(move |row| (self, None, Some(row)));
        let all = deleted.into_iter().chain(updated).chain(inserted);
        let all = all.filter(|&(old, before, after)| old.meets(before) || self.meets(after));
        all.filter_map(|(old, before, after)| {
            let before = before.map(|row| old.row_type.json_of(row));
            let after = after.map(|row| self.row_type.json_of(row));
            (before != after).then(|| change_json(&self.def, before, after))
        })
    }
}

impl OldRows {
    pub fn of(&self, table: &TableDef) -> impl Iterator<Item = &[u8]> + use<'_> {
        let (mut rows, layout) = (Reader::new(&self.tables[&table.id]), table.layout());
        std::iter::from_fn(move || {
            (!rows.is_empty()).then(|| layout.read_row(&mut rows).expect("it was stored"))
        })
    }
}

/// No key selects the row on both sides of that publish, whose changes must not be skipped.
fn past_a_new_key(table: &str, offset: Offset) -> String {
    format!(
        "go on with all of `{table}` and --after {}, or query the row again and go on with the row's new key and --after {offset}",
        offset.0 - 1
    )
}

fn key_type(table: &TableDef) -> Result<Type> {
    Ok(match &key_columns(table)[..] {
        [] => bail!("`{}` holds events, which have no key", table.name),
        [only] => only.ty.clone(),
        several => Type::structure("", several.to_vec()),
    })
}

fn key_text(table: &TableDef, key: &[u8]) -> Result<String> {
    Ok(printable_line(&key_type(table)?.json_of(key).to_string()))
}

fn change_json(table: &TableDef, before: Option<Json>, after: Option<Json>) -> Json {
    json!({ "table": table.name, "before": before, "after": after })
}

#[cfg(test)]
mod tests {
    use worldkeep_schema::Visibility;

    use super::*;

    fn schema(tables: &[(u16, &str)]) -> Arc<Schema> {
        let tables = tables.iter().map(|&(id, name)| TableDef {
            id: TableId(id),
            name: name.into(),
            kind: TableKind::Rows,
            visibility: Visibility::Public,
            columns: vec![Field::new("id", Type::U32)],
            key: vec![0],
            indexes: Vec::new(),
            gone: Vec::new(),
        });
        Arc::new(Schema {
            tables: tables.collect(),
            calls: Vec::new(),
        })
    }

    #[test]
    fn a_dropped_tables_feed_does_not_pass_to_an_older_table_that_takes_its_name() {
        let before = schema(&[(0, "item"), (1, "item2")]);
        let (dropped, renamed) = (schema(&[(1, "item2")]), schema(&[(1, "item")]));
        let publish = |mut selection: Selection<'static>, new| {
            selection.after_publish(new, Offset(9), Place::Within, &mut |_, _| Ok(None))
        };
        let request = Request {
            table: Some("item"),
            key: None,
            condition: None,
        };
        let selection = publish(Selection::new(request, &before), &dropped).unwrap();
        let error = publish(selection, &renamed).err().unwrap();
        assert!(error.to_string().contains("`item` was `item2`"), "{error}");
    }
}
