//! Reads a whole file of CSV or JSON as rows of a table, and checks them against each other.

use anyhow::{Context, Result, bail, ensure};
use worldkeep_schema::{CallId, Schema, TableDef, Type, Value};
use worldkeep_state::{Cause, Undo, World};

use super::cells::{self, GUARD_HEADING, Origin, Style};
use super::position_named;
use super::records::{Cell, Csv, Format, json_rows};
use super::spelling::Spelling;

/// A row, with its number as a spreadsheet or an editor shows it.
pub type Numbered = (usize, Vec<u8>);

pub fn read(
    bytes: &[u8],
    table: &TableDef,
    spelling: &Spelling,
    origin: Option<Origin>,
) -> Result<Vec<Numbered>> {
    let (mut rows, ty) = (Vec::new(), table.row_type());
    let mut scratch = scratch_world(table);
    let mut take = |number: usize, value: Value| {
        let (mut row, mut undo) = (Vec::new(), Undo::default());
        value.write(&ty, &mut row)?;
        let mut transaction = scratch.begin(&mut undo);
        (transaction.insert(table.id, &row))
            .with_context(|| format!("row {number}, within the file"))?;
        transaction.commit(&Cause::Timer(CallId(0)), &mut Vec::new());
        rows.push((number, row));
        Ok(())
    };
    match Format::of(bytes) {
        Format::Json(text) => read_json(text, &ty, spelling, &mut take)?,
        Format::Csv(csv) => read_csv(csv, table, (spelling, origin), &mut take)?,
    }
    Ok(rows)
}

/// Holds the file's rows to the same rules as the real table does.
fn scratch_world(table: &TableDef) -> World {
    let mut table = table.clone();
    table.indexes.retain(|index| index.unique);
    World::with_schema(Schema {
        tables: vec![table],
        calls: Vec::new(),
    })
}

fn read_json(
    text: &[u8],
    ty: &Type,
    spelling: &Spelling,
    take: &mut impl FnMut(usize, Value) -> Result<()>,
) -> Result<()> {
    for (number, row) in json_rows(text)? {
        let parse = || {
            let mut json = worldkeep_admin::read_json(row.as_bytes())?;
            spelling.rewrite(&mut json, ty)?;
            anyhow::Ok(Value::from_json(&json, ty)?)
        };
        take(number, parse().with_context(|| format!("row {number}"))?)?;
    }
    Ok(())
}

fn read_csv(
    mut csv: Csv<'_>,
    table: &TableDef,
    (spelling, origin): (&Spelling, Option<Origin>),
    take: &mut impl FnMut(usize, Value) -> Result<()>,
) -> Result<()> {
    let mut cells = Vec::new();
    let number = csv.next_row(&mut cells)?.context("the file is empty")?;
    let header = read_header(&cells, table, spelling.replaces)
        .with_context(|| format!("row {number}, which must name the columns"))?;
    let is_export = cells.iter().any(|cell| cell.text.trim() == GUARD_HEADING);
    let style = Style {
        origin: origin.or(is_export.then_some(Origin::Export)),
        has_decimal_comma: csv.delimiter == b';',
        has_quoted_headings: cells.iter().all(|cell| cell.is_quoted),
        is_mostly_unspaced: csv.is_mostly_unspaced(),
        is_spaced: origin == Some(Origin::Typed) || cells.iter().any(|cell| cell.is_indented),
    };
    while let Some(number) = csv.next_row(&mut cells)? {
        // No program writes a space before a quote or a number, so such a row was typed.
        let is_typed = cells.iter().zip(&header).any(|(cell, column)| {
            let holds_text = |it: usize| cells::holds_text(&table.columns[it].ty);
            let is_value = !column.is_none_or(holds_text) && !cell.text.trim().is_empty();
            cell.is_indented && (cell.is_quoted || is_value)
        });
        let style = Style {
            is_spaced: style.is_spaced || is_typed,
            ..style
        };
        take(
            number,
            read_row(&cells, &header, table, (number, style), spelling)?,
        )?;
    }
    Ok(())
}

/// For each cell, the table's column, unless its heading is empty.
fn read_header(cells: &[Cell<'_>], table: &TableDef, replaces: bool) -> Result<Vec<Option<usize>>> {
    let mut header = Vec::new();
    for name in cells.iter().map(|cell| cell.text.trim()) {
        let mut names = table.columns.iter().map(|column| &column.name);
        let letters = |name: &str| name.replace(['_', '-', ' '], "").to_lowercase();
        let column = position_named(names.clone(), name)
            .or_else(|| names.position(|it| letters(it) == letters(name)));
        ensure!(
            column.is_some() || ["", GUARD_HEADING].contains(&name),
            "`{}` has no column `{name}`",
            table.name
        );
        ensure!(
            column.is_none() || !header.contains(&column),
            "column `{name}` comes twice"
        );
        header.push(column);
    }
    for (position, column) in table.columns.iter().enumerate() {
        let is_given =
            header.contains(&Some(position)) || !replaces && matches!(column.ty, Type::Option(_));
        ensure!(is_given, "column `{}` is missing", column.name);
    }
    Ok(header)
}

fn read_row(
    cells: &[Cell<'_>],
    header: &[Option<usize>],
    table: &TableDef,
    (number, style): (usize, Style),
    spelling: &Spelling,
) -> Result<Value> {
    let mut values = vec![Value::NONE; table.columns.len()];
    for place in 0..cells.len().max(header.len()) {
        match (cells.get(place), header.get(place).copied().flatten()) {
            (cell, Some(position)) => {
                let column = &table.columns[position];
                let value = cell
                    .context("the row ends before it")
                    .and_then(|cell| cells::read(cell, &column.ty, style, spelling));
                values[position] =
                    value.with_context(|| format!("row {number}, column `{}`", column.name))?;
            }
            (Some(cell), None) if !cell.text.trim().is_empty() => {
                bail!(
                    "row {number}, column {}: it has a value but no heading",
                    place + 1
                )
            }
            (_, None) => {}
        }
    }
    Ok(Value::Struct(values))
}

#[cfg(test)]
mod tests;
