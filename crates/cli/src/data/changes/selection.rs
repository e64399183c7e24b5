//! Which rows `changes` shows, how it follows them through a publish, and what became of them.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use serde_json::{Value as Json, json};
use worldkeep_schema::{Field, Offset, Reader, RowLayout, Schema, TableDef, TableId, Type, Value};
use worldkeep_state::{Applied, Module, Published, World};

use super::key_change::{KeyChange, LoggedPublish, key_columns};
use crate::data::table_named;
use crate::terminal::{printable_line, progress};

/// The command's arguments.
#[derive(Clone, Copy)]
pub struct Request<'a> {
    pub table: Option<&'a str>,
    pub key: Option<&'a str>,
}

/// What is shown under one schema.
pub struct Selection<'a> {
    request: Request<'a>,
    schema: Arc<Schema>,
    module: Option<Module>,
    tables: BTreeMap<TableId, Shown>,
    /// Why nothing is, unless an earlier schema had it.
    problem: Option<anyhow::Error>,
}

struct Shown {
    def: TableDef,
    row_type: Type,
    layout: RowLayout,
    key: Option<Vec<u8>>,
    /// From the selection before, if that showed this table with a key of the same columns.
    key_change: Option<KeyChange>,
}

/// The rows that were shown just before a publish.
pub struct OldRows {
    /// End to end for each table.
    tables: BTreeMap<TableId, Vec<u8>>,
    /// Whether that publish is the feed's first commit.
    is_at_start: bool,
}

impl<'a> Selection<'a> {
    pub fn new(request: Request<'a>, world: &World) -> Self {
        let schema = world.schema();
        let chosen = match request.table {
            None => Ok(Vec::from_iter(&schema.tables)),
            Some(name) => table_named(schema, name).map(|table| vec![table]),
        };
        let show = |table| Ok(Shown::new(table, request.key_in(table)?));
        let shown = chosen.and_then(|chosen| chosen.into_iter().map(show).collect());
        Self::of(request, world, shown)
    }

    fn of(request: Request<'a>, world: &World, shown: Result<Vec<Shown>>) -> Self {
        let (shown, problem) = match shown {
            Ok(shown) => (shown, None),
            Err(problem) => (Vec::new(), Some(problem)),
        };
        Self {
            request,
            schema: Arc::clone(world.schema()),
            module: world.module().cloned(),
            tables: shown.into_iter().map(|it| (it.def.id, it)).collect(),
            problem,
        }
    }

    pub fn schema(&self) -> &Schema {
        &self.schema
    }

    /// Fails if no schema so far has had what was asked for.
    pub fn check(&mut self) -> Result<()> {
        self.problem.take().map_or(Ok(()), Err)
    }

    /// Follows the table to a new name, and the row to a new form of its key. `old_rows` are
    /// given if the publish is in the feed, so that the request has been read for good.
    ///
    /// Within the feed it must mean one table and one row. Otherwise what it shows would depend on
    /// how much history is kept, and would change when a follower restarts.
    pub fn after_publish(
        &mut self,
        world: &World,
        published: &Published,
        old_rows: Option<&OldRows>,
    ) -> Result<Self> {
        let has_begun = old_rows.is_some();
        let (request, schema, offset) = (self.request, world.schema(), world.offset());
        if let Some(old_rows) = old_rows.filter(|_| self.tables.is_empty()) {
            self.trace_back(world, old_rows)?;
        }
        let modules = self.module.as_ref().zip(world.module());
        let mut publish =
            modules.map(|modules| LoggedPublish::new(world, published, modules.into()));
        let mut key_change = |old: Option<&Shown>, new: &TableDef| match (old, &mut publish) {
            (Some(old), Some(publish)) if has_begun || old.key.is_some() => {
                let rows = old_rows.into_iter().flat_map(|rows| rows.of(old));
                publish.key_change(&old.def, new, &Vec::from_iter(rows))
            }
            _ => Ok(None),
        };
        let Some(name) = request.table else {
            let mut next = Self::new(request, world);
            for (id, shown) in &mut next.tables {
                shown.key_change = key_change(self.tables.get(id), &shown.def)?;
            }
            return Ok(next);
        };
        let old = self.tables.values().next();
        let renamed = old.and_then(|old| schema.table(old.def.id));
        let Some(table) = table_named(schema, name).ok().or(renamed) else {
            let mut next = Self::of(request, world, Ok(Vec::new()));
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
        Ok(Self::of(request, world, shown))
    }

    /// For a request that means nothing now. If it names what the publish has only renamed, this
    /// selects that, or fails since the feed has passed over its commits.
    fn trace_back(&mut self, world: &World, old_rows: &OldRows) -> Result<()> {
        let (request, offset) = (self.request, world.offset());
        let table = (request.table).and_then(|name| table_named(world.schema(), name).ok());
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
            old_rows.is_at_start,
            "before offset {offset}, `{}` was `{}`; ask for that name, which is followed through \
             the rename, or start with --after {offset}",
            table.name,
            former.name
        );
        self.tables.insert(former.id, Shown::new(former, key));
        self.problem = None;
        Ok(())
    }

    pub fn copy_rows(&self, world: &World, is_at_start: bool) -> OldRows {
        let copy = |shown: &Shown| {
            let mut bytes = Vec::new();
            (shown.rows(world)).for_each(|row| bytes.extend_from_slice(row));
            (shown.def.id, bytes)
        };
        let tables = match is_at_start && self.tables.is_empty() {
            // Any of them may get the name that is asked for.
            true => (self.schema.tables.iter())
                .filter_map(|table| {
                    Some(copy(&Shown::new(table, self.request.key_in(table).ok()?)))
                })
                .collect(),
            false => self.tables.values().map(copy).collect(),
        };
        OldRows {
            tables,
            is_at_start,
        }
    }

    /// A commit's changes, and then its events.
    pub fn changes(&self, applied: &Applied) -> impl Iterator<Item = Json> {
        self.logged_changes(applied, |_| true)
    }

    /// The same, with the changes of only some tables.
    fn logged_changes(
        &self,
        applied: &Applied,
        is_listed: impl Fn(&Shown) -> bool,
    ) -> impl Iterator<Item = Json> {
        let rows = applied.changes().filter_map(move |change| {
            let table = self.tables.get(&change.table).filter(|it| is_listed(it))?;
            let row = change.new.or(change.old)?;
            let json = |row: Option<&[u8]>| row.map(|row| table.row_type.json_of(row));
            (table.key.as_ref())
                .is_none_or(|key| table.layout.has_key(row, key))
                .then(|| change_json(&table.def, json(change.old), json(change.new)))
        });
        rows.chain(applied.events().filter_map(|(id, row)| {
            let table = self.tables.get(&id)?;
            Some(json!({ "table": table.def.name, "event": table.row_type.json_of(row) }))
        }))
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
        compared.chain(self.logged_changes(applied, is_intact))
    }
}

impl Request<'_> {
    pub fn key_in(&self, table: &TableDef) -> Result<Option<Vec<u8>>> {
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
            key_change: None,
        }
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
            for row in old_rows.of(old) {
                let key =
                    (self.key_change.as_ref()).and_then(|change| change.apply(&old.key_of(row)));
                let new = key.and_then(|key| table.get(&key));
                match new.filter(|new| kept.insert(*new)) {
                    Some(new) => updated.push((&old.row_type, Some(row), Some(new))),
                    None => deleted.push((&old.row_type, Some(row), None)),
                }
            }
        }
        let inserted = self.rows(world).filter(move |row| !kept.contains(row));
        let inserted = inserted.map(|row| (&self.row_type, None, Some(row)));
        let all = deleted.into_iter().chain(updated).chain(inserted);
        all.filter_map(|(old_type, before, after)| {
            let before = before.map(|row| old_type.json_of(row));
            let after = after.map(|row| self.row_type.json_of(row));
            (before != after).then(|| change_json(&self.def, before, after))
        })
    }
}

impl OldRows {
    fn of(&self, table: &Shown) -> impl Iterator<Item = &[u8]> {
        let mut rows = Reader::new(&self.tables[&table.def.id]);
        std::iter::from_fn(move || {
            (!rows.is_empty()).then(|| table.layout.read_row(&mut rows).expect("it was stored"))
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

pub fn change_json(table: &TableDef, before: Option<Json>, after: Option<Json>) -> Json {
    json!({ "table": table.name, "before": before, "after": after })
}

#[cfg(test)]
mod tests {
    use worldkeep_schema::{TableKind, Visibility};

    use super::*;

    fn world(tables: &[(u16, &str)]) -> World {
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
        World::with_schema(Schema {
            tables: tables.collect(),
            calls: Vec::new(),
        })
    }

    #[test]
    fn a_dropped_tables_feed_does_not_pass_to_an_older_table_that_takes_its_name() {
        let before = world(&[(0, "item"), (1, "item2")]);
        let (dropped, renamed) = (world(&[(1, "item2")]), world(&[(1, "item")]));
        let publish = |mut selection: Selection<'static>, old: &World, new: &World| {
            let rows = selection.copy_rows(old, false);
            selection.after_publish(new, &Published::default(), Some(&rows))
        };
        let request = Request {
            table: Some("item"),
            key: None,
        };
        let selection = publish(Selection::new(request, &before), &before, &dropped).unwrap();
        let error = publish(selection, &dropped, &renamed).err().unwrap();
        assert!(error.to_string().contains("`item` was `item2`"), "{error}");
    }
}
