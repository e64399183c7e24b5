//! Matches new tables with old ones, and works out what becomes of their rows.

use super::correspondence::Correspondence;
use super::name_ledger::check_conversion;
use super::names::{Name, match_names};
use super::recode::{self, Recode, Source};
use super::{Plan, conversions, visibility};
use crate::{Description, Logic};
use std::collections::BTreeMap;
use worldkeep_module::abi::Hint;
use worldkeep_schema::limits::{ROW_BYTES_MAX, TABLE_IDS_MAX};
use worldkeep_schema::{Field, IndexDef, Reader, RowLayout, TableDef, TableId, TableKind, Value};
use worldkeep_state::World;

/// The tables that are on both sides.
pub(super) type KeptTables<'a> = BTreeMap<TableId, KeptTable<'a>>;

/// It goes into the new schema, so none of it may depend on the table's rows.
pub(super) struct KeptTable<'a> {
    pub names: Correspondence<'a>,
    /// Whether rows go through the module's code, if there are any.
    pub is_converted: bool,
}

pub(super) fn plan<'a>(
    world: &World,
    old_tables: &'a [TableDef],
    running: &'a Description,
    module: &'a Description,
    plan: &mut Plan,
) -> Result<KeptTables<'a>, String> {
    let old_names = table_names(running, old_tables);
    let new_names = table_names(module, &module.schema.tables);
    let matches =
        match_names(&old_names, &new_names).map_err(|problem| format!("the table {problem}"))?;
    let rows_of = |table: &TableDef| world.table(table.id).map_or(0, |table| table.len());

    let mut kept = KeptTables::new();
    for (position, (new, found)) in module.schema.tables.iter().zip(matches).enumerate() {
        let old = found
            .map(|found| &old_tables[found])
            .filter(|old| old.kind == new.kind);
        plan.schema.tables[position].id = match old {
            Some(old) => {
                let rows = rows_of(old);
                let change = TableChange {
                    old,
                    new,
                    rows,
                    running,
                    module,
                };
                let table = change
                    .plan(world, plan)
                    .map_err(|problem| format!("table `{}`: {problem}", new.name))?;
                kept.insert(old.id, table);
                old.id
            }
            None => {
                let unknown =
                    table_was(module, new).filter(|_| world.module().is_some() && found.is_none());
                plan.note(format!("add table `{}`{}", new.name, not_from(unknown)));
                let id = new_id(world, plan)?;
                plan.added_tables.push(id);
                id
            }
        };
    }
    visibility::plan(world.schema(), &kept, plan);
    for old in old_tables {
        if plan.schema.table(old.id).is_none() {
            let rows = rows_of(old);
            let text = format!("drop table `{}` with its {rows} rows", old.name);
            match (rows, world.counter(&old.id.0.to_le_bytes())) {
                // Timers and other tables may still hold ids that a successor would give out again.
                (0, ids @ 1..) => {
                    let text = format!("{text}, and its counter, which has given out {ids} ids");
                    plan.add_loss(old.name.clone(), text);
                }
                _ => plan.add_drop(rows, old.name.clone(), text),
            }
        }
    }
    Ok(kept)
}

/// The position that each of a table's columns had before a publish, as its plan matched them.
/// `None` if such a publish would be refused.
pub fn former_columns(
    (running, old): (&Description, &TableDef),
    (module, new): (&Description, &TableDef),
) -> Option<Vec<Option<usize>>> {
    match_names(&column_names(running, old), &column_names(module, new)).ok()
}

/// Ids go round, so that one is reused as late as possible, and never within one publish.
fn new_id(world: &World, plan: &mut Plan) -> Result<TableId, String> {
    if world.schema().tables.len() + plan.schema.tables.len() > TABLE_IDS_MAX {
        return Err(format!(
            "the old and new modules have more than {TABLE_IDS_MAX} tables together"
        ));
    }
    loop {
        let id = TableId((plan.tables_numbered % TABLE_IDS_MAX as u64) as u16);
        plan.tables_numbered += 1;
        if world.table(id).is_none() {
            return Ok(id);
        }
    }
}

fn table_names<'a>(module: &'a Description, tables: &'a [TableDef]) -> Vec<Name<'a>> {
    let names = tables.iter().map(|table| Name {
        current: &table.name,
        was: table_was(module, table),
    });
    names.collect()
}

fn column_names<'a>(module: &'a Description, table: &'a TableDef) -> Vec<Name<'a>> {
    let names = table.columns.iter().map(|column| Name {
        current: &column.name,
        was: column_was(module, table, column),
    });
    names.collect()
}

fn table_was<'a>(module: &'a Description, new: &TableDef) -> Option<&'a str> {
    module.hints.iter().find_map(|hint| match hint {
        Hint::TableWas { table, name } if *table == new.name => Some(&**name),
        _ => None,
    })
}

fn column_was<'a>(module: &'a Description, of: &TableDef, field: &Field) -> Option<&'a str> {
    module.hints.iter().find_map(|hint| match hint {
        Hint::ColumnWas {
            table,
            column,
            name,
        } if *table == of.name && *column == field.name => Some(&**name),
        _ => None,
    })
}

/// For something that is added although it has a `was`, which may be misspelt.
fn not_from(was: Option<&str>) -> String {
    was.map_or(String::new(), |was| {
        format!(", since there is no `{was}` to rename")
    })
}

/// A table that is on both sides.
struct TableChange<'a> {
    old: &'a TableDef,
    new: &'a TableDef,
    rows: usize,
    running: &'a Description,
    module: &'a Description,
}

impl<'a> TableChange<'a> {
    fn plan(&self, world: &World, plan: &mut Plan) -> Result<KeptTable<'a>, String> {
        let TableChange { old, new, rows, .. } = *self;
        let name = &new.name;
        if old.name != new.name {
            plan.note(format!("rename table `{}` to `{name}`", old.name));
        }
        let matches = self.match_columns()?;
        let choice = conversions::Choice::new(
            world,
            (self.running, self.module),
            (old, new),
            plan.is_rollback,
        );
        let conversion = match rows {
            0 => None,
            _ => choice.make(plan)?,
        };
        let names = Correspondence::new(&old.columns, &new.columns, matches.clone());
        let method = match conversion {
            Some(conversion) => self.plan_conversion(conversion, plan)?,
            None => Method::Recode(self.plan_columns(&matches, plan)?),
        };
        for (position, column) in old.columns.iter().enumerate() {
            if !matches.contains(&Some(position)) {
                let column = format!("{name}.{}", column.name);
                plan.add_drop(rows, column.clone(), format!("drop column `{column}`"));
            }
        }
        let same_columns = |old: &[u16], new: &[u16]| {
            let old = old.iter().map(|&column| Some(usize::from(column)));
            old.eq(new.iter().map(|&column| matches[usize::from(column)]))
        };
        let same_key = same_columns(&old.key, &new.key);
        if !same_key {
            plan.note(format!("change the primary key of `{name}`"));
        }
        self.plan_indexes(plan, |old, new| {
            (old.kind, old.unique, old.grid) == (new.kind, new.unique, new.grid)
                && same_columns(&old.columns, &new.columns)
        });
        let rows_stay = same_key && method.keeps_bytes(&new.columns);
        if !rows_stay && old.kind == TableKind::Rows {
            plan.note(match method {
                Method::Code(conversion, _) => {
                    let function = &self.module.conversions[conversion as usize].function;
                    format!("convert the {rows} rows of `{name}` with `{function}`")
                }
                Method::Recode(_) => format!("rewrite the {rows} rows of `{name}`"),
            });
            let rewrite = Rewrite {
                old: old.clone(),
                new: new.layout(),
                method,
            };
            plan.rewrites.insert(old.id, rewrite);
        }
        Ok(KeptTable {
            names,
            is_converted: choice.has_one_to_run(),
        })
    }

    /// The parameter has the stored names, but it is written in the new module, whose `was` may have
    /// given some of them to other variants, and whose unnamed fields may have changed places.
    fn plan_conversion(&self, position: u32, plan: &mut Plan) -> Result<Method, String> {
        let (stored, conversion) = (
            &self.old.columns,
            &self.module.conversions[position as usize],
        );
        let names = Correspondence::new(
            stored,
            &conversion.from,
            (0..stored.len()).map(Some).collect(),
        );
        check_conversion(&names).map_err(|problem| {
            format!(
                "the conversion `{}` cannot run: {problem}",
                conversion.function
            )
        })?;
        let mut sources = Vec::new();
        for (at, field) in conversion.from.iter().enumerate() {
            sources.push(self.recode_column(at, field, plan).map_err(|problem| {
                let (function, column) = (&conversion.function, &field.name);
                format!("the conversion `{function}` cannot take `{column}`: {problem}")
            })?);
        }
        let is_copy = (sources.iter()).all(|it| matches!(it, Source::Old(_, Recode::Copy(_))));
        let input = (!is_copy).then(|| Recode::Struct {
            old: stored.clone(),
            new: sources,
        });
        Ok(Method::Code(position, input))
    }

    fn match_columns(&self) -> Result<Vec<Option<usize>>, String> {
        let old = column_names(self.running, self.old);
        let new = column_names(self.module, self.new);
        match_names(&old, &new).map_err(|problem| format!("the column {problem}"))
    }

    fn plan_columns(&self, matches: &[Option<usize>], plan: &mut Plan) -> Result<Recode, String> {
        let mut sources = Vec::new();
        for (column, found) in self.new.columns.iter().zip(matches) {
            let source = match *found {
                Some(position) => self.keep_column(position, column, plan),
                None => self.add_column(column, plan),
            };
            match source {
                Ok(source) => sources.push(source),
                // With no row to convert, any change is safe.
                Err(_) if self.rows == 0 => sources.push(Source::Constant(Vec::new())),
                Err(problem) => return Err(problem),
            }
        }
        Ok(Recode::Struct {
            old: self.old.columns.clone(),
            new: sources,
        })
    }

    fn keep_column(&self, position: usize, new: &Field, plan: &mut Plan) -> Result<Source, String> {
        let old = &self.old.columns[position];
        let name = format!("{}.{}", self.new.name, new.name);
        if old.name != new.name {
            plan.note(format!(
                "rename column `{}.{}` to `{}`",
                self.new.name, old.name, new.name
            ));
        }
        if old.ty != new.ty {
            plan.note(match (old.ty.to_string(), new.ty.to_string()) {
                (from, to) if from == to => format!("change the definition of {to} in `{name}`"),
                (from, to) => format!("retype column `{name}` from {from} to {to}"),
            });
        }
        self.recode_column(position, new, plan).map_err(|problem| {
            format!(
                "column `{}`: {problem}; add a conversion for the table",
                new.name
            )
        })
    }

    fn recode_column(
        &self,
        position: usize,
        new: &Field,
        plan: &mut Plan,
    ) -> Result<Source, String> {
        let (name, mut dropped) = (format!("{}.{}", self.new.name, new.name), Vec::new());
        let recode = recode::between(&self.old.columns[position].ty, &new.ty, &mut dropped)?;
        for field in dropped {
            let text = format!("drop the field `{field}` inside `{name}`");
            plan.add_drop(self.rows, format!("{name}.{field}"), text);
        }
        Ok(Source::Old(position, recode))
    }

    fn add_column(&self, new: &Field, plan: &mut Plan) -> Result<Source, String> {
        let not_from = not_from(column_was(self.module, self.new, new));
        plan.note(format!(
            "add column `{}.{}`{not_from}",
            self.new.name, new.name
        ));
        let default = self.module.hints.iter().find_map(|hint| match hint {
            Hint::Default {
                table,
                column,
                value,
            } if *table == self.new.name && *column == new.name => {
                Some(Source::Constant(value.clone()))
            }
            _ => None,
        });
        default.or_else(|| new.stand_in().map(Source::Constant)).ok_or_else(|| {
            format!(
                "the new column `{}` has no value for the existing rows; mark it #[default(VALUE)] \
                 or #[was(\"old_name\")], or add a conversion for the table",
                new.name
            )
        })
    }

    fn plan_indexes(&self, plan: &mut Plan, same: impl Fn(&IndexDef, &IndexDef) -> bool) {
        let (table, old_indexes, new_indexes) =
            (&self.new.name, &self.old.indexes, &self.new.indexes);
        for old in old_indexes {
            if !new_indexes.iter().any(|new| same(old, new)) {
                plan.note(format!("drop index `{}` of `{table}`", old.name));
            }
        }
        for new in new_indexes {
            match old_indexes.iter().find(|old| same(old, new)) {
                Some(_) if old_indexes.iter().any(|old| old.name == new.name) => {}
                Some(old) => plan.note(format!(
                    "rename index `{}` of `{table}` to `{}`",
                    old.name, new.name
                )),
                None => plan.note(format!(
                    "build index `{}` of `{table}` over {} rows",
                    new.name, self.rows
                )),
            }
        }
    }
}

#[derive(Debug)]
enum Method {
    Recode(Recode),
    /// The position of one of the module's conversions, and what makes its parameter of a stored row,
    /// unless the bytes are the same.
    Code(u32, Option<Recode>),
}

impl Method {
    /// Whether the stored rows are valid as they are. Replay must be able to tell from the types.
    fn keeps_bytes(&self, columns: &[Field]) -> bool {
        let Method::Recode(Recode::Struct { old, new }) = self else {
            return false;
        };
        let stays = |(position, source): (usize, &Source)| match source {
            Source::Old(from, Recode::Copy(ty)) => {
                *from == position && columns[position].ty.reads(ty)
            }
            _ => false,
        };
        old.len() == new.len() && new.iter().enumerate().all(stays)
    }
}

/// How the rows of one table are converted.
#[derive(Debug)]
pub(super) struct Rewrite {
    old: TableDef,
    new: RowLayout,
    method: Method,
}

impl Rewrite {
    pub fn runs_code(&self) -> bool {
        matches!(self.method, Method::Code(..))
    }

    /// Where a new column's values come from. `None` if the module's code makes them.
    pub fn source(&self, column: usize) -> Option<&Source> {
        match &self.method {
            Method::Recode(Recode::Struct { new, .. }) => new.get(column),
            _ => None,
        }
    }

    /// The names of the columns of `new` that are copied from columns with those names.
    pub fn kept_columns(&self, new: &TableDef) -> Vec<String> {
        let kept = new.columns.iter().enumerate().filter(|(position, column)| {
            matches!(self.source(*position), Some(Source::Old(old, Recode::Copy(_))) if self.old.columns[*old].name == column.name)
        });
        kept.map(|(_, column)| column.name.clone()).collect()
    }

    /// The new row, if that takes none of the module's code and the row fits.
    pub fn recoded(&self, old_row: &[u8]) -> Option<Vec<u8>> {
        let (Method::Recode(recode), mut row) = (&self.method, Vec::new()) else {
            return None;
        };
        recode.apply(&mut Reader::new(old_row), &mut row).ok()?;
        self.check(&row).ok().map(|()| row)
    }

    /// Replaces `out` with a valid new row.
    pub fn convert(
        &self,
        old_row: &[u8],
        logic: &mut dyn Logic,
        out: &mut Vec<u8>,
    ) -> Result<(), String> {
        out.clear();
        let converted = match &self.method {
            Method::Recode(recode) => {
                (recode.apply(&mut Reader::new(old_row), out)).map_err(String::from)
            }
            Method::Code(conversion, None) => logic.convert(*conversion, old_row, out),
            Method::Code(conversion, Some(input)) => (input.convert(old_row).map_err(String::from))
                .and_then(|row| logic.convert(*conversion, &row, out)),
        };
        let checked = converted.and_then(|()| self.check(out));
        checked.map_err(|problem| {
            format!(
                "table `{}`, row {}: {problem}",
                self.old.name,
                self.key_of(old_row)
            )
        })
    }

    /// Defaults and conversions come from the module, so their bytes may be anything.
    fn check(&self, row: &[u8]) -> Result<(), String> {
        if row.len() > ROW_BYTES_MAX {
            return Err(format!(
                "it grows to {} bytes, over the limit of {ROW_BYTES_MAX}",
                row.len()
            ));
        }
        self.new
            .check(row)
            .map_err(|error| format!("the new row is malformed: {error}"))
    }

    fn key_of(&self, row: &[u8]) -> String {
        let layout = self.old.layout();
        let values = self.old.key.iter().filter_map(|&column| {
            let mut bytes = Reader::new(layout.column(row, column.into()));
            Some(
                match Value::read(layout.column_type(column.into()), &mut bytes).ok()? {
                    Value::Unsigned(number) => number.to_string(),
                    Value::Signed(number) => number.to_string(),
                    Value::String(text) => format!("{text:?}"),
                    Value::Identity(identity) => identity.to_string(),
                    other => format!("{other:?}"),
                },
            )
        });
        values.collect::<Vec<_>>().join(", ")
    }
}
