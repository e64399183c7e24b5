//! Values as the cells of a spreadsheet.
//!
//! A spreadsheet runs a cell that looks like a formula, and rewrites one that looks like a number or
//! a date. So a value that could be mistaken gets an apostrophe in front, which reading takes off again.

use anyhow::{Context, Result, bail, ensure};
use serde_json::Value as Json;
use worldkeep_schema::{Field, Type, Value, check_arrays};

use super::dialect::{Dialect, Habit, is_null_word};
use super::records::Cell;
use super::spelling::{Spelling, has_doubtful_time, may_count_thousands};
use super::spreadsheet_text;

/// The last heading of an export that has guarded a text. Unlike a byte order mark, it outlasts a spreadsheet.
pub const GUARD_HEADING: &str = "(an apostrophe guards text)";
/// Excel saves a longer number as it shows it, with an exponent.
const DIGITS_MAX: usize = 11;
/// With more, a spreadsheet that has a decimal comma takes the point for a mark of thousands.
const DECIMALS_MAX: usize = 2;

pub fn holds_text(ty: &Type) -> bool {
    *ty == Type::String || matches!(ty, Type::Option(inner) if **inner == Type::String)
}

/// Whether a cell with nothing in it can be a value, and not only `None`.
pub fn may_be_empty(ty: &Type) -> bool {
    holds_text(ty)
        || *ty == Type::Bytes
        || matches!(ty, Type::Option(inner) if **inner == Type::Bytes)
}

/// An empty cell is `None`, and a row of them is skipped. So empty text is guarded in an option or a key,
/// and `None` in a key.
pub fn write(value: Json, ty: &Type, is_key: bool) -> String {
    match value {
        Json::Number(_) | Json::Array(_) | Json::Object(_) if has_doubtful_time(&value, ty) => {
            format!("'{}", spreadsheet_text::json_cell(&value))
        }
        Json::Null if is_key => spreadsheet_text::escaped(&value),
        Json::Null => String::new(),
        Json::String(text) if text.is_empty() && !is_key && !matches!(ty, Type::Option(_)) => text,
        Json::String(text) => spreadsheet_text::guarded(text),
        Json::Number(number) => {
            let digits = match number
                .as_f64()
                .filter(|_| ty.contains(&|it| *it == Type::F32))
            {
                Some(float) => format!("{:?}", float as f32),
                None => number.to_string(),
            };
            let decimals = digits.split_once('.').map_or(0, |(_, rest)| rest.len());
            let is_safe = digits.matches(char::is_numeric).count() <= DIGITS_MAX
                && decimals <= DECIMALS_MAX
                && !digits.contains('e')
                && digits != "-0.0";
            if is_safe {
                digits
            } else {
                format!("'{digits}")
            }
        }
        other => spreadsheet_text::json_cell(&other),
    }
}

pub fn read(
    cell: &Cell<'_>,
    column: &Field,
    gone: &[String],
    dialect: Dialect,
    spelling: Spelling<'_>,
) -> Result<Value> {
    let ty = &column.ty;
    let mut json = match holds_text(ty) || may_be_empty(ty) && cell.text.is_empty() {
        true => text_of(cell, matches!(ty, Type::Option(_)), dialect)?,
        false => json_of(&cell.text, ty, spelling)?,
    };
    let spelling = Spelling {
        counts_microseconds: spelling.counts_microseconds || cell.text.starts_with('\''),
        ..spelling
    };
    if json.is_array() || json.is_object() {
        check_arrays(&json, ty, &format!(".{}", column.name), gone)?;
    }
    spelling.rewrite(&mut json, ty)?;
    Ok(Value::from_json(&json, ty)?)
}

fn text_of(cell: &Cell<'_>, is_optional: bool, dialect: Dialect) -> Result<Json> {
    const ASK: &str = "say which with --origin export, or with --origin elsewhere, --origin typed or --origin database";
    let text = match dialect.padding {
        _ if cell.is_quoted || !cell.is_padded() => &cell.text,
        _ if dialect.is_export => cell.text.trim_ascii_start(),
        Habit::Present => cell.text.trim_ascii(),
        Habit::Absent => &cell.text,
        Habit::Open => bail!(
            "the spaces around it may be a part of the text; --origin typed drops them, and --origin elsewhere keeps them"
        ),
    };
    ensure!(
        !(is_optional && is_null_word(text) && dialect.may_quote_null_word),
        "in a file that quotes all its cells, {text} may be None or a text; \
         take off the quotes for None, or give --origin elsewhere for a text"
    );
    let may_be_none = !cell.is_quoted || dialect.quotes_null_word;
    if may_be_none && is_null_word(text) {
        match dialect.null_words {
            Habit::Present if dialect.mixes_null_words => bail!(
                "{text} may be None or a text, since the file has another word for None too; quotes make it a text"
            ),
            Habit::Present if text == "null" && !dialect.has_lowercase_null => {}
            Habit::Present => return Ok(Json::Null),
            Habit::Absent => {}
            Habit::Open if dialect.is_export => {
                bail!(
                    "{text} may be None or a text; empty the cell, or put an apostrophe before it"
                )
            }
            Habit::Open if dialect.has_null_word && !cell.is_quoted => bail!(
                "{text} may be None, as in other columns; --origin database reads it so, and quotes make it a text"
            ),
            Habit::Open if text == "null" && !dialect.has_lowercase_null => bail!(
                "null may be None or a text; write NULL for None, or give --origin elsewhere for a text"
            ),
            Habit::Open => bail!(
                "{text} may be None or a text; --origin database reads it as None, and --origin elsewhere \
                 or --origin typed as a text"
            ),
        }
    }
    if is_optional && text.is_empty() {
        return match (dialect.null_words, dialect.quoted_none) {
            (Habit::Present, _) if dialect.has_null_word => Ok("".into()),
            (Habit::Present, _) if !cell.is_quoted => bail!(
                "in a file that has no word for None, an empty cell may be None or an empty text; \
                 --origin elsewhere reads it as None, and quotes make it a text"
            ),
            _ if may_be_none && dialect.has_null_word && !dialect.is_named => bail!(
                "in a file that has a word for None, an empty cell may be an empty text; \
                 --origin database reads it so, and --origin elsewhere as None"
            ),
            (_, Habit::Absent) if cell.is_quoted => Ok("".into()),
            (_, Habit::Open) if cell.is_quoted && !dialect.has_null_word => bail!(
                "in a file that quotes all its cells, \"\" may be None or an empty text; {ASK}"
            ),
            (_, Habit::Open) if cell.is_quoted => Ok("".into()),
            _ => Ok(Json::Null),
        };
    }
    match (spreadsheet_text::unguarded(text), dialect.guards) {
        (None, _) | (_, Habit::Absent) => Ok(text.into()),
        (Some(value), Habit::Present) => Ok(value),
        (Some(value), _) if dialect.is_export && spreadsheet_text::is_guarded(text) => Ok(value),
        (Some(_), _) if dialect.is_export => bail!(
            "its apostrophe may be left from a guard, or be a part of the text; \
             double it to keep it, or drop it with --origin export"
        ),
        (Some(_), _) => {
            bail!("its apostrophe may be an export's guard or a part of the text; {ASK}")
        }
    }
}

fn json_of(cell: &str, ty: &Type, spelling: Spelling<'_>) -> Result<Json> {
    let guarded = spreadsheet_text::unguarded(cell.trim_start());
    let plain = match &guarded {
        Some(Json::String(text)) => text.trim(),
        Some(other) => return Ok(other.clone()),
        None => cell.trim(),
    };
    Ok(match ty {
        Type::Option(_) if cell.trim().is_empty() => Json::Null,
        Type::Option(inner) if means_null(plain, inner) => Json::Null,
        Type::Option(inner) if !matches!(**inner, Type::Option(_)) => {
            json_of(cell, inner, spelling)?
        }
        Type::F32 | Type::F64 if spelling.has_decimal_comma => {
            ensure!(
                guarded.is_some() || !may_count_thousands(plain),
                "in a file with semicolons, the point in {plain} may mark thousands; leave it out, or write a comma for it"
            );
            plain.replace(',', ".").into()
        }
        Type::Enum(variants) if !plain.starts_with('{') => {
            let names = variants.fields.iter().map(|variant| &variant.name);
            let found = super::position_named(names, plain);
            found
                .map_or(plain, |position| &variants.fields[position].name)
                .into()
        }
        Type::Option(_) | Type::List(_) | Type::Struct(_) | Type::Enum(_) | Type::Array(..) => {
            worldkeep_admin::read_json(plain.as_bytes())
                .with_context(|| format!("expected {ty} as JSON"))?
        }
        _ => plain.into(),
    })
}

/// As other databases write it.
pub fn means_null(word: &str, ty: &Type) -> bool {
    let is_null = |word: &str| word.eq_ignore_ascii_case("null");
    let has_such_variant =
        || matches!(ty, Type::Enum(it) if it.fields.iter().any(|it| is_null(&it.name)));
    word == "\\N" || is_null(word) && !has_such_variant()
}

#[cfg(test)]
mod tests {
    use super::*;

    const EXPORT: Dialect = Dialect {
        padding: Habit::Absent,
        guards: Habit::Present,
        null_words: Habit::Absent,
        quoted_none: Habit::Present,
        has_null_word: false,
        quotes_null_word: false,
        may_quote_null_word: false,
        mixes_null_words: false,
        has_lowercase_null: false,
        is_named: true,
        is_export: true,
    };

    /// As from a German spreadsheet.
    fn read(cell: Cell<'_>, ty: &Type) -> Result<Value> {
        let spelling = Spelling {
            has_decimal_comma: true,
            ..Spelling::default()
        };
        super::read(
            &cell,
            &Field::new("cell", ty.clone()),
            &[],
            EXPORT,
            spelling,
        )
    }

    fn optional(ty: Type) -> Type {
        Type::Option(Box::new(ty))
    }

    fn bare(text: &str) -> Cell<'_> {
        Cell {
            text: text.into(),
            is_quoted: false,
            is_indented: false,
        }
    }

    /// The cell, once it has been seen to read back as `value`.
    fn cell_of(value: impl Into<Value>, ty: &Type, is_key: bool) -> String {
        let (value, mut bytes) = (value.into(), [Vec::new(), Vec::new()]);
        let cell = write(value.to_json(ty), ty, is_key);
        value.write(ty, &mut bytes[0]).unwrap();
        (read(bare(&cell), ty).unwrap().write(ty, &mut bytes[1])).unwrap();
        assert_eq!(bytes[0], bytes[1], "{cell}");
        cell
    }

    #[test]
    fn any_text_comes_back_and_none_is_taken_for_more() {
        let ty = optional(Type::String);
        for text in [
            "",
            " ",
            "=1+1",
            "+1",
            "-x",
            "@a",
            "007",
            "1e5",
            "TRUE",
            "Sept2",
            "'",
            "'tis",
            "''=a",
            "Mai 5",
            "Wahr",
            "EUR 5",
            "Mo 1.2.",
            "März 24",
            "X-5",
            "tammi 5",
            "null",
            "NULL",
            "Ann ",
            "hero 7",
            "ian 5",
            "Μαΐ 5",
            "sij 5",
            "трав 5",
            "Tháng 5",
            "五月五日",
        ] {
            assert_eq!(cell_of(Some(text), &ty, false), format!("'{text}"));
        }
        for text in ["Ann", "é,\"\n", "Null", "a; b"] {
            assert_eq!(cell_of(Some(text), &ty, false), text);
        }
        for text in [
            "\t=a",
            "Ann;=6*7",
            "a; \"@b",
            "a\n=1",
            "a\r\nb",
            "a\0",
            "json:\"a\"",
        ] {
            let cell = cell_of(Some(text), &ty, false);
            assert!(
                cell.starts_with("'json:") && !cell.contains([';', '\t', '\r', '\n', '\0']),
                "{cell}"
            );
        }
        let list = Type::List(Box::new(Type::String));
        assert!(!cell_of(Value::List(vec!["a;=1".into()]), &list, false).contains(';'));
    }

    #[test]
    fn only_numbers_that_every_spreadsheet_keeps_are_bare() {
        for number in [0, 99_999_999_999, 1 << 40, u64::MAX] {
            assert_eq!(
                cell_of(number, &Type::U64, false).starts_with('\''),
                number >= 1 << 40
            );
        }
        for float in [0.25, -1.0, 1234567.5] {
            assert!(!cell_of(Value::Float(float), &Type::F64, false).starts_with('\''));
        }
        for float in [
            1.125,
            1.2549e-7,
            1e-7,
            1.0 / 3.0,
            1.2345678901234568e17,
            -0.0,
        ] {
            assert!(cell_of(Value::Float(float), &Type::F64, false).starts_with('\''));
        }
        assert_eq!(
            cell_of(Value::Float(0.1_f32.into()), &Type::F32, false),
            "0.1"
        );
    }

    #[test]
    fn a_key_is_never_an_empty_cell() {
        for ty in [optional(Type::U32), optional(Type::String)] {
            assert_ne!(cell_of(Value::NONE, &ty, true), "");
        }
    }

    #[test]
    fn a_number_that_can_be_read_in_two_ways_is_refused() {
        assert!(read(bare("1.200"), &Type::F64).is_err());
        assert_eq!(
            read(bare("0.125"), &Type::F64).unwrap(),
            Value::Float(0.125)
        );
        assert_eq!(read(bare("WAHR"), &Type::Bool).unwrap(), true.into());
    }
}
