//! Reads a whole file of CSV or JSON as rows of a table, and checks them against each other.

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde_json::Value as Json;
use worldkeep_schema::{CallId, Schema, TableDef, Type, Value, check_arrays, loose_name};
use worldkeep_state::{Cause, Undo, World, parallel};

use super::cells::{self, GUARD_HEADING};
use super::conversions::stamp_in_heading;
use super::dialect::{Dialect, Habit, Origin};
use super::records::{Cell, Csv, Format, Splitting, json_rows};
use super::spelling::{Spelling, has_doubtful_time};
use super::{copy_text, position_named, stray_lines};
use crate::terminal::printable_line;

/// Ends an exported line whose times might not pass for microseconds. Other readers of JSON skip the tab.
const MICROSECONDS_MARK: &str = "\t}";

/// So many rows are parsed at once, on all cores, in parts of the second size.
const BLOCK_ROWS: usize = 1 << 15;
const PART_ROWS: usize = 256;
/// Parsing a row takes about as long as going through this much memory.
const ROW_WORK_BYTES: usize = 1 << 10;

/// A row, with its number as a spreadsheet or an editor shows it.
pub type Numbered = (usize, Vec<u8>);

pub fn json_line(row: &Json, ty: &Type) -> String {
    let mut line = printable_line(&row.to_string());
    if has_doubtful_time(row, ty) {
        line.pop();
        line.push_str(MICROSECONDS_MARK);
    }
    line
}

pub fn splitting(table: &TableDef, origin: Option<Origin>) -> Splitting {
    let may_be_blank = (0..).zip(&table.columns).all(|(position, column)| {
        cells::may_be_empty(&column.ty)
            || matches!(column.ty, Type::Option(_)) && !table.key.contains(&position)
    });
    match origin {
        Some(Origin::CopyText) => Splitting::CopyText,
        _ if !may_be_blank => Splitting::SkipsBlankRows,
        Some(Origin::Typed | Origin::Export) => Splitting::KeepsBlankText,
        _ => Splitting::KeepsBlankRows,
    }
}

pub fn read(
    bytes: &[u8],
    table: &TableDef,
    spelling: Spelling<'_>,
    origin: Option<Origin>,
) -> Result<Vec<Numbered>> {
    let rows = read_from(bytes, table, spelling, origin);
    let has_escapes = bytes.windows(2).any(|it| it[0] == b'\\' && it[1] != b'N');
    let has_tabs = matches!(Format::of(bytes, splitting(table, origin)), Format::Csv(csv) if csv.delimiter == b'\t');
    if (origin.is_none() || origin == Some(Origin::Database) && has_tabs && has_escapes)
        && (copy_text::is_suggested_by(bytes, has_tabs) || has_tabs && rows.is_err())
        && let Ok(copied) = read_from(bytes, table, spelling, Some(Origin::CopyText))
    {
        const ASK: &str = "the file may be CSV, or in the text format of PostgreSQL's COPY, which has \
            escapes and no quotes; give --origin copy-text for that, and for CSV --origin elsewhere, \
            --origin typed or --origin database";
        let rows = rows.map_err(|error| {
            anyhow!("{error:#}; for the text format of PostgreSQL's COPY, give --origin copy-text")
        })?;
        let differs = |&at: &usize| rows.get(at) != copied.get(at);
        return match (0..rows.len().max(copied.len())).find(differs) {
            Some(at) => bail!(
                "row {}: {ASK}",
                copied.get(at).unwrap_or_else(|| &rows[at]).0
            ),
            None => Ok(rows),
        };
    }
    rows
}

fn read_from(
    bytes: &[u8],
    table: &TableDef,
    mut spelling: Spelling<'_>,
    origin: Option<Origin>,
) -> Result<Vec<Numbered>> {
    spelling.counts_microseconds = origin == Some(Origin::Export);
    let mut rows = Rows {
        read: Vec::new(),
        table,
        scratch: scratch_world(table),
    };
    match Format::of(bytes, splitting(table, origin)) {
        Format::Json(text) => read_json(text, spelling, &mut rows)?,
        Format::Csv(csv) => read_csv(csv, (spelling, origin), &mut rows)?,
    }
    Ok(rows.read)
}

struct Rows<'a> {
    read: Vec<Numbered>,
    table: &'a TableDef,
    scratch: World,
}

impl Rows<'_> {
    /// Fails with the first problem in the order of the file, whichever thread has met it.
    fn take<T: Sync>(
        &mut self,
        block: &[(usize, T)],
        parse: impl Fn(usize, &T) -> Result<Value> + Sync,
    ) -> Result<()> {
        let ty = self.table.row_type();
        let encode = |(number, text): &(usize, T)| {
            let mut row = Vec::new();
            parse(*number, text)?.write(&ty, &mut row)?;
            anyhow::Ok((*number, row))
        };
        let work_bytes = block.len() * ROW_WORK_BYTES;
        let parts = parallel::map(block.chunks(PART_ROWS), work_bytes, |part| {
            let mut rows = Vec::with_capacity(part.len());
            let ending = (part.iter()).try_for_each(|it| encode(it).map(|row| rows.push(row)));
            (rows, ending)
        });
        let (mut undo, mut record) = (Undo::default(), Vec::new());
        for (rows, ending) in parts {
            for (number, row) in &rows {
                let mut transaction = self.scratch.begin(&mut undo);
                (transaction.insert(self.table.id, row))
                    .with_context(|| format!("row {number}, within the file"))?;
                transaction.commit(&Cause::Timer(CallId(0)), &mut record);
                undo.clear();
                record.clear();
            }
            ending?;
            self.read.extend(rows);
        }
        Ok(())
    }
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

fn read_json(text: &[u8], spelling: Spelling<'_>, rows: &mut Rows<'_>) -> Result<()> {
    let (table, ty) = (rows.table, &rows.table.row_type());
    let parse = |row: &str| {
        let mut json = worldkeep_admin::read_json(row.as_bytes())?;
        let is_marked = row.ends_with(MICROSECONDS_MARK) && !row.contains(['\n', '\r']);
        let spelling = Spelling {
            counts_microseconds: spelling.counts_microseconds || is_marked,
            ..spelling
        };
        check_arrays(&json, ty, "", &table.gone)?;
        spelling.rewrite(&mut json, ty)?;
        anyhow::Ok(Value::from_json(&json, ty)?)
    };
    json_rows(text)?.chunks(BLOCK_ROWS).try_for_each(|block| {
        rows.take(block, |number, row| {
            parse(row).with_context(|| format!("row {number}"))
        })
    })
}

fn read_csv(
    mut csv: Csv<'_>,
    (mut spelling, origin): (Spelling<'_>, Option<Origin>),
    rows: &mut Rows<'_>,
) -> Result<()> {
    let table = rows.table;
    let mut cells = Vec::new();
    let number = csv.header(&mut cells)?.context(
        "the file is empty; if it is the export of an empty table, give --origin export",
    )?;
    let header = read_header(&cells, table, spelling.replaces)
        .with_context(|| format!("row {number}, which must name the columns"))?;
    let types = Vec::from_iter(header.iter().map(|at| at.map(|at| &table.columns[at].ty)));
    let dialect = Dialect::of(&cells, &types, csv.clone(), origin);
    spelling.has_decimal_comma = csv.delimiter == b';';
    let first_header = stray_lines::Header {
        headings: std::mem::take(&mut cells),
        columns: Vec::from_iter(table.columns.iter().map(|it| loose_name(&it.name))),
        has_byte_order_mark: csv.has_byte_order_mark,
    };
    let mut next_row = || {
        let mut cells = Vec::with_capacity(header.len());
        anyhow::Ok(csv.next_row(&mut cells)?.map(|number| (number, cells)))
    };
    let is_meant =
        |cell: &Cell<'_>| cell.has_text() || cell.is_quoted && dialect.quoted_none == Habit::Absent;
    loop {
        let mut block = Vec::new();
        let next_rows = std::iter::from_fn(|| next_row().transpose());
        let ending = (next_rows.take(BLOCK_ROWS)).try_for_each(|row| row.map(|it| block.push(it)));
        let first = (block.first().map(|it| it.0)).filter(|_| rows.read.is_empty());
        rows.take(&block, |number, cells| {
            stray_lines::check(cells, &first_header, first == Some(number), origin)
                .with_context(|| format!("row {number}"))?;
            ensure!(
                origin.is_some_and(|it| it != Origin::Export) || cells.iter().any(is_meant),
                "row {number} may be a blank line, or a row of blank texts; \
                 delete it, or say how to read it with --origin elsewhere, --origin typed or --origin database"
            );
            read_row(cells, &header, table, (number, dialect), spelling)
        })?;
        if ending.is_err() || block.len() < BLOCK_ROWS {
            return ending;
        }
    }
}

/// For each cell, the table's column, unless its heading is empty.
fn read_header(cells: &[Cell<'_>], table: &TableDef, replaces: bool) -> Result<Vec<Option<usize>>> {
    let mut header = Vec::new();
    for name in cells.iter().map(|cell| cell.text.trim()) {
        let mut names = table.columns.iter().map(|column| &column.name);
        let column = position_named(names.clone(), name)
            .or_else(|| names.position(|it| loose_name(it) == loose_name(name)));
        ensure!(
            column.is_some()
                || ["", GUARD_HEADING].contains(&name)
                || stamp_in_heading(name).is_some(),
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
    (number, dialect): (usize, Dialect),
    spelling: Spelling<'_>,
) -> Result<Value> {
    let mut values = vec![Value::NONE; table.columns.len()];
    for place in 0..cells.len().max(header.len()) {
        match (cells.get(place), header.get(place).copied().flatten()) {
            (cell, Some(position)) => {
                let column = &table.columns[position];
                let value = cell
                    .context("the row ends before it")
                    .and_then(|cell| cells::read(cell, column, &table.gone, dialect, spelling));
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
mod random_tables;
#[cfg(test)]
mod tests;
