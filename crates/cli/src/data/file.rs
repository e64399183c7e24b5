//! Reads a whole file of CSV or JSON Lines as rows of a table, and checks them against each other.

use anyhow::{Context, Result, bail, ensure};
use serde_json::Value as Json;
use worldkeep_schema::{CallId, Field, Schema, TableDef, Type, Value};
use worldkeep_state::{Cause, Undo, World};

use super::cells::{self, Cell, GUARD_HEADING, Origin, Style};
use super::position_named;

/// A row, with its number as a spreadsheet or an editor shows it.
pub type Numbered = (usize, Vec<u8>);

/// A row's number, and how many bytes of the file it takes.
pub type RowSize = (usize, usize);

/// Those of the rows that [`read`] gives, whatever the table is like.
pub fn row_sizes(bytes: &[u8]) -> Result<Vec<RowSize>> {
    let text = without_order_mark(bytes);
    if is_json_lines(text) {
        return Ok(Vec::from_iter(
            lines(text).map(|(number, line)| (number, line.len())),
        ));
    }
    let mut sizes = Vec::new();
    read_records(text, |number, cells| {
        sizes.push((number, cells.iter().map(|cell| cell.text.len() + 1).sum()));
        Ok(())
    })?;
    Ok(sizes.into_iter().skip(1).collect())
}

/// A file that `replaces` rows needs every column and field, since one that it lacks would be cleared unseen.
pub fn read(
    bytes: &[u8],
    table: &TableDef,
    replaces: bool,
    origin: Option<Origin>,
) -> Result<Vec<Numbered>> {
    let text = without_order_mark(bytes);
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
    match is_json_lines(text) {
        true => read_json_lines(text, &ty, replaces, &mut take)?,
        false => read_csv(text, table, (replaces, origin), &mut take)?,
    }
    Ok(rows)
}

fn without_order_mark(bytes: &[u8]) -> &[u8] {
    bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes)
}

fn is_json_lines(text: &[u8]) -> bool {
    text.trim_ascii_start().starts_with(b"{")
}

/// Those that are not empty, with their numbers.
fn lines(text: &[u8]) -> impl Iterator<Item = (usize, &[u8])> {
    let lines = (1..).zip(text.split(|&byte| byte == b'\n'));
    lines.filter(|(_, line)| !line.trim_ascii().is_empty())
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

fn read_json_lines(
    text: &[u8],
    ty: &Type,
    replaces: bool,
    take: &mut impl FnMut(usize, Value) -> Result<()>,
) -> Result<()> {
    for (number, line) in lines(text) {
        let parse = || {
            let json = worldkeep_admin::read_json(line)?;
            let value = Value::from_json(&json, ty)?;
            if replaces {
                check_whole(&json, ty)?;
            }
            anyhow::Ok(value)
        };
        take(number, parse().with_context(|| format!("row {number}"))?)?;
    }
    Ok(())
}

/// Refuses an optional field that is left out, at any depth, of a valid value of `ty`.
fn check_whole(json: &Json, ty: &Type) -> Result<()> {
    let check_part = |part: &Json, field: &Field| {
        check_whole(part, &field.ty).with_context(|| format!("in `{}`", field.name))
    };
    match (ty, json) {
        (Type::Option(inner), Json::Array(wrapped)) if matches!(**inner, Type::Option(_)) => {
            wrapped.iter().try_for_each(|it| check_whole(it, inner))
        }
        (Type::Option(inner), _) => check_whole(json, inner),
        (Type::List(element), Json::Array(items)) => {
            items.iter().try_for_each(|it| check_whole(it, element))
        }
        (Type::Struct(inner), Json::Array(parts)) => {
            (parts.iter().zip(&inner.fields)).try_for_each(|(part, field)| check_part(part, field))
        }
        (Type::Struct(inner), Json::Object(parts)) => inner.fields.iter().try_for_each(|field| {
            let missing = || format!("`{}` is missing; to clear it, give it as null", field.name);
            check_part(parts.get(&field.name).with_context(missing)?, field)
        }),
        (Type::Enum(inner), _) => inner.fields.iter().try_for_each(|variant| match json {
            Json::String(name) if name.eq_ignore_ascii_case(&variant.name) => {
                check_part(&Json::Object(Default::default()), variant)
            }
            _ => json
                .get(&variant.name)
                .map_or(Ok(()), |it| check_part(it, variant)),
        }),
        _ => Ok(()),
    }
}

/// The same for a cell. One that is not JSON has no fields, unless it names a variant.
fn check_whole_cell(cell: &str, ty: &Type) -> Result<()> {
    let text = cell.trim().trim_start_matches('\'');
    let json = worldkeep_admin::read_json(text.as_bytes());
    check_whole(&json.unwrap_or_else(|_| text.into()), ty)
}

fn read_csv(
    text: &[u8],
    table: &TableDef,
    (replaces, origin): (bool, Option<Origin>),
    take: &mut impl FnMut(usize, Value) -> Result<()>,
) -> Result<()> {
    let (mut style, mut header) = (Style::default(), None);
    read_records(text, |number, cells| match &header {
        None => {
            let is_export = cells.iter().any(|cell| cell.text == GUARD_HEADING);
            style = Style {
                origin: origin.or(is_export.then_some(Origin::Export)),
                has_decimal_comma: delimiter(text) == b';',
                has_quoted_headings: cells.iter().all(|cell| cell.is_quoted),
            };
            let columns = read_header(cells, table, replaces);
            header = Some(columns.with_context(|| format!("row {number}"))?);
            Ok(())
        }
        Some(header) => take(
            number,
            read_row(cells, header, table, (number, style), replaces)?,
        ),
    })?;
    header.map(drop).context("the file is empty")
}

/// A column's name has none of the three, so the header's first is the delimiter.
fn delimiter(text: &[u8]) -> u8 {
    let first_line = text
        .trim_ascii_start()
        .split(|byte| b"\r\n".contains(byte))
        .next();
    let delimiter = first_line.and_then(|line| line.iter().find(|byte| b",;\t".contains(byte)));
    delimiter.copied().unwrap_or(b',')
}

/// Gives the cells of each row that is not empty, the header's too, with its number.
fn read_records(text: &[u8], mut take: impl FnMut(usize, &[Cell<'_>]) -> Result<()>) -> Result<()> {
    let mut builder = csv::ReaderBuilder::new();
    let mut reader = (builder
        .delimiter(delimiter(text))
        .has_headers(false)
        .flexible(true))
    .from_reader(text);
    let (mut record, mut number) = (csv::ByteRecord::new(), 0);
    loop {
        let start = reader.position().byte() as usize;
        if !reader.read_byte_record(&mut record)? {
            return Ok(());
        }
        number += 1 + empty_lines_at(text, start);
        let quoted = which_are_quoted(&text[start..], &record).with_context(|| {
            format!("row {number}: a quote is not closed at the end of its cell")
        })?;
        let cells = (1..)
            .zip(&record)
            .zip(quoted)
            .map(|((column, cell), is_quoted)| {
                let advice = || {
                    format!(
                        "row {number}, column {column}: this is not UTF-8; save it as \"CSV UTF-8\""
                    )
                };
                let text = str::from_utf8(cell).with_context(advice)?;
                Ok(Cell { text, is_quoted })
            });
        let cells = cells.collect::<Result<Vec<_>>>()?;
        if !cells.iter().all(|cell| cell.text.trim().is_empty()) {
            take(number, &cells)?;
        }
    }
}

/// `None` if a quote is left open. The reader takes any later quote for the closing one, and so the rows between for one cell.
fn which_are_quoted(text: &[u8], record: &csv::ByteRecord) -> Option<Vec<bool>> {
    let mut start = text
        .iter()
        .take_while(|byte| b"\r\n".contains(byte))
        .count();
    let is_quoted = |cell: &[u8]| {
        let written = text.get(start..).unwrap_or_default();
        if !written.starts_with(b"\"") {
            start += cell.len() + 1;
            return Some(false);
        }
        let inside = Vec::from_iter(cell.split(|&byte| byte == b'"')).join(&b"\"\""[..]);
        let quoted = [b"\"", &inside[..], b"\""].concat();
        start += quoted.len() + 1;
        written.starts_with(&quoted).then_some(true)
    };
    record.iter().map(is_quoted).collect()
}

/// The reader passes over them in silence, and leaves the end of a CRLF for the next record.
fn empty_lines_at(text: &[u8], start: usize) -> usize {
    let ends = text[start..]
        .iter()
        .take_while(|byte| b"\r\n".contains(byte));
    let is_inside_end = text[..start].ends_with(b"\r") && text[start..].starts_with(b"\n");
    ends.filter(|&&byte| byte == b'\n').count() - usize::from(is_inside_end)
}

/// For each cell, the table's column, unless its heading is empty.
fn read_header(cells: &[Cell<'_>], table: &TableDef, replaces: bool) -> Result<Vec<Option<usize>>> {
    let mut header = Vec::new();
    for name in cells.iter().map(|cell| cell.text.trim()) {
        let column = position_named(table.columns.iter().map(|column| &column.name), name);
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
    replaces: bool,
) -> Result<Value> {
    let mut values = vec![Value::NONE; table.columns.len()];
    for place in 0..cells.len().max(header.len()) {
        match (cells.get(place), header.get(place).copied().flatten()) {
            (cell, Some(position)) => {
                let column = &table.columns[position];
                let value = cell.context("the row ends before it").and_then(|cell| {
                    let value = cells::read(*cell, &column.ty, style)?;
                    if replaces
                        && matches!(
                            value,
                            Value::Option(Some(_))
                                | Value::List(_)
                                | Value::Struct(_)
                                | Value::Enum(..)
                        )
                    {
                        check_whole_cell(cell.text, &column.ty)?;
                    }
                    Ok(value)
                });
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

#[test]
fn a_replacement_must_give_every_field() {
    let optional = |ty| Type::Option(Box::new(ty));
    let stats = Type::structure("Stats", vec![Field::new("gem", optional(Type::U32))]);
    let kind = Type::enumeration("Kind", vec![Field::new("Ring", stats.clone())]);
    let list = optional(Type::List(Box::new(stats.clone())));
    for (ty, whole, lacking) in [
        (stats.clone(), r#"{"gem": null}"#, "{}"),
        (optional(optional(stats)), r#"[{"gem": 1}]"#, "[{}]"),
        (list, "[[null]]", r#"[{"gem": 1}, {}]"#),
        (kind.clone(), r#"{"Ring": {"gem": 1}}"#, r#"{"Ring": {}}"#),
        (kind, r#"{"Ring": [1]}"#, "Ring"),
    ] {
        let table = TableDef {
            id: worldkeep_schema::TableId(0),
            name: "item".into(),
            kind: worldkeep_schema::TableKind::Rows,
            visibility: worldkeep_schema::Visibility::Public,
            columns: vec![Field::new("stats", ty)],
            key: Vec::new(),
            indexes: Vec::new(),
        };
        let read = |text, replaces| {
            read_row(
                &[Cell {
                    text,
                    is_quoted: false,
                }],
                &[Some(0)],
                &table,
                (1, Style::default()),
                replaces,
            )
        };
        assert!(
            read(whole, true).is_ok() && read(lacking, false).is_ok(),
            "{whole}"
        );
        let error = format!("{:#}", read(lacking, true).unwrap_err());
        assert!(error.contains("`gem` is missing"), "{error}");
    }
}
