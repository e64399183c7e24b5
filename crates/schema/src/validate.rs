//! Checks a schema that a module described, and names what is wrong with it.

use crate::limits::{
    ARRAY_LENGTH_MAX, COLUMNS_MAX, FIRST_CELL_COLUMN, INDEXES_MAX, NAME_BYTES_MAX, TABLE_IDS_MAX,
    TYPE_DEPTH_MAX,
};
use crate::{CallDef, Field, Grid, IndexDef, IndexKind, Schema, TableDef, TableKind, Type};
use std::collections::BTreeSet;
use std::fmt::Display;

#[derive(Clone, Debug, Eq, PartialEq, thiserror::Error)]
#[error("{0}")]
pub struct SchemaError(pub String);

type Checked = Result<(), String>;

impl Schema {
    /// Visibility rules are checked apart from this, by the query planner.
    pub fn validate(&self) -> Result<(), SchemaError> {
        check_schema(self).map_err(SchemaError)
    }
}

fn check_schema(schema: &Schema) -> Checked {
    check_names("table", schema.tables.iter().map(|table| &table.name))?;
    check_names("call", schema.calls.iter().map(|call| &call.name))?;
    distinct("table id", schema.tables.iter().map(|table| table.id))?;
    distinct("call id", schema.calls.iter().map(|call| call.id))?;
    for table in &schema.tables {
        within("table", &table.name, check_table(table))?;
    }
    for call in &schema.calls {
        within("call", &call.name, check_call(call))?;
    }
    Ok(())
}

fn check_table(table: &TableDef) -> Checked {
    at_most("table ids", usize::from(table.id.0) + 1, TABLE_IDS_MAX)?;
    at_most("columns", table.columns.len(), COLUMNS_MAX)?;
    at_most("indexes", table.indexes.len(), INDEXES_MAX)?;
    check_fields("column", &table.columns)?;
    check_names("index", table.indexes.iter().map(|index| &index.name))?;
    if table.kind == TableKind::Events {
        let plain = table.key.is_empty() && table.indexes.is_empty();
        return require(plain, "events have no key and no index");
    }
    // Replay and undo take an empty row for an absent one.
    require(!table.row_type().is_empty(), "its rows must hold data")?;
    require(table.key.is_sorted(), "the key's columns are out of order")?;
    within(
        "key of",
        &table.name,
        check_key(table, &table.key, IndexKind::Hash),
    )?;
    for index in &table.indexes {
        let checked = match index.grid {
            Some(grid) => check_grid(table, index, grid),
            None => check_key(table, &index.columns, index.kind),
        };
        within("index", &index.name, checked)?;
    }
    let grids = table.indexes.iter().filter(|it| it.grid.is_some());
    at_most("grids", grids.count(), 1)
}

fn check_grid(table: &TableDef, index: &IndexDef, grid: Grid) -> Checked {
    let (equal, axes) = grid.split(&index.columns);
    let has_axes = (2..=Grid::AXES_MAX).contains(&axes.len()) && axes.len() == grid.axes();
    require(has_axes, "a grid needs two or three coordinates")?;
    let has_size = grid.size().is_finite() && grid.size() > 0.0;
    require(has_size, "a grid's size must be a finite number above 0")?;
    let is_plain = index.kind == IndexKind::Hash && !index.unique;
    require(is_plain, "a grid cannot be ordered or unique")?;
    at_most(
        "columns beside a grid",
        table.columns.len(),
        FIRST_CELL_COLUMN,
    )?;
    check_key(table, &index.columns, IndexKind::Ordered)?;
    for column in axes.iter().map(|&it| &table.columns[usize::from(it)]) {
        let problem = format!("a coordinate must be a number, and not a {}", column.ty);
        within(
            "column",
            &column.name,
            require(Grid::takes(&column.ty), &problem),
        )?;
    }
    match equal {
        [] => Ok(()),
        _ => check_key(table, equal, IndexKind::Hash),
    }
}

fn check_key(table: &TableDef, positions: &[u16], kind: IndexKind) -> Checked {
    require(!positions.is_empty(), "it needs at least one column")?;
    distinct("column number", positions.iter())?;
    for &position in positions {
        let column = table.columns.get(usize::from(position));
        let column = column.ok_or_else(|| format!("there is no column number {position}"))?;
        let has_float = column
            .ty
            .contains(&|ty| matches!(ty, Type::F32 | Type::F64));
        let usable = require(
            kind == IndexKind::Ordered || !has_float,
            "only an ordered index can hold a float",
        );
        within("column", &column.name, usable)?;
    }
    Ok(())
}

fn check_call(call: &CallDef) -> Checked {
    check_fields("parameter", &call.parameters)?;
    check_type(&call.value, 1)?;
    check_type(&call.error, 1)
}

fn check_fields(what: &str, fields: &[Field]) -> Checked {
    check_names(what, fields.iter().map(|field| &field.name))?;
    fields.iter().try_for_each(|field| {
        let checked = check_type(&field.ty, 1).and_then(|()| check_attributes(field));
        within(what, &field.name, checked)
    })
}

fn check_attributes(field: &Field) -> Checked {
    check_names("former", field.was.iter())?;
    let has_payload = field.is_unknown && !field.ty.is_empty();
    require(!has_payload, "the unknown variant can hold no data")?;
    let default = field.default.as_ref();
    let checked = default.map_or(Ok(()), |bytes| field.ty.check(bytes));
    checked.map_err(|error| format!("its default is malformed: {error}"))
}

fn check_type(ty: &Type, depth: usize) -> Checked {
    at_most("levels of nesting", depth, TYPE_DEPTH_MAX)?;
    match ty {
        Type::List(element) => require(!element.is_empty(), "a list's elements must hold data")?,
        Type::Array(_, length) => {
            at_most("elements of an array", *length, ARRAY_LENGTH_MAX)?;
            require(!ty.is_empty(), "an array's elements must hold data")?;
        }
        Type::Struct(inner) | Type::Enum(inner) => {
            if !inner.name.is_empty() {
                check_names("type", [&inner.name].into_iter())?;
            }
            check_names("field", inner.fields.iter().map(|field| &field.name))?;
            distinct("the variant number", inner.numbers())?;
            for field in &inner.fields {
                within("field", &field.name, check_attributes(field))?;
            }
        }
        _ => {}
    }
    (ty.children().into_iter()).try_for_each(|child| check_type(child, depth + 1))
}

/// Names end up in queries and in generated code, so they are kept plain.
fn check_names<'a>(what: &str, names: impl Iterator<Item = &'a String> + Clone) -> Checked {
    for name in names.clone() {
        let plain = name
            .bytes()
            .all(|byte| byte.is_ascii_alphanumeric() || byte == b'_');
        if !plain || !(1..=NAME_BYTES_MAX).contains(&name.len()) {
            return Err(format!(
                "the {what} name {name:?} is not 1 to {NAME_BYTES_MAX} ASCII letters, digits or underscores"
            ));
        }
    }
    distinct(what, names)
}

fn distinct<T: Copy + Display + Ord>(what: &str, mut items: impl Iterator<Item = T>) -> Checked {
    let mut seen = BTreeSet::new();
    match items.find(|&item| !seen.insert(item)) {
        Some(item) => Err(format!("{what} `{item}` appears twice")),
        None => Ok(()),
    }
}

fn at_most(what: &str, count: usize, limit: usize) -> Checked {
    match count <= limit {
        true => Ok(()),
        false => Err(format!("{count} {what}, over the limit of {limit}")),
    }
}

fn require(holds: bool, otherwise: &str) -> Checked {
    holds.then_some(()).ok_or_else(|| otherwise.to_owned())
}

fn within(what: &str, name: &str, checked: Checked) -> Checked {
    checked.map_err(|problem| format!("{what} `{name}`: {problem}"))
}
