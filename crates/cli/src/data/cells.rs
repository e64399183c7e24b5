//! Values as the cells of a spreadsheet.
//!
//! A spreadsheet runs a cell that looks like a formula, and rewrites one that looks like a number or
//! a date. So text that could be mistaken gets an apostrophe in front, which reading takes off again.

use anyhow::{Context, Result};
use serde_json::Value as Json;
use worldkeep_schema::{Type, Value};

/// A spreadsheet rounds a longer number.
const DIGITS_MAX: usize = 15;
const MONTHS: [&str; 12] = [
    "jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec",
];

fn needs_guard(text: &str) -> bool {
    let is_month = |start: &str| MONTHS.iter().any(|month| month.eq_ignore_ascii_case(start));
    !text.starts_with(char::is_alphabetic)
        || ["true", "false"]
            .iter()
            .any(|word| word.eq_ignore_ascii_case(text.trim_end()))
        || text.get(..3).is_some_and(is_month) && text.contains(|c: char| c.is_ascii_digit())
}

/// An empty cell is `None`, and a row of them is skipped. So in an option or a key, empty text is guarded too.
pub fn write(value: Json, ty: &Type, is_key: bool) -> String {
    match value {
        Json::Null => String::new(),
        Json::String(text) if text.is_empty() && !is_key && !matches!(ty, Type::Option(_)) => text,
        Json::String(text) if needs_guard(&text) => format!("'{text}"),
        Json::String(text) => text,
        Json::Number(number) if number.as_i64().is_some_and(is_long) => format!("'{number}"),
        other => other.to_string(),
    }
}

fn is_long(number: i64) -> bool {
    number.unsigned_abs() >= 10_u64.pow(DIGITS_MAX as u32)
}

pub fn read(cell: &str, ty: &Type, has_decimal_comma: bool) -> Result<Value> {
    let text = (cell.strip_prefix('\'').filter(|rest| needs_guard(rest))).unwrap_or(cell);
    let (plain, parsed) = (text.trim(), || worldkeep_admin::read_json(text.as_bytes()));
    let json = match ty {
        Type::Option(inner)
            if cell.is_empty() || **inner != Type::String && cell.trim().is_empty() =>
        {
            Json::Null
        }
        Type::Option(inner) if !matches!(**inner, Type::Option(_)) => {
            return Ok(Some(read(cell, inner, has_decimal_comma)?).into());
        }
        Type::String => text.into(),
        Type::Bool => match &*plain.to_ascii_lowercase() {
            "true" | "1" => true.into(),
            "false" | "0" => false.into(),
            _ => plain.into(),
        },
        Type::F32 | Type::F64 if has_decimal_comma => plain.replace(',', ".").into(),
        Type::Enum(variants) if !plain.starts_with('{') => {
            let names = variants.fields.iter().map(|variant| &variant.name);
            let found = super::position_named(names, plain);
            found
                .map_or(plain, |position| &variants.fields[position].name)
                .into()
        }
        Type::Option(_) | Type::List(_) | Type::Struct(_) | Type::Enum(_) => {
            parsed().with_context(|| format!("expected {ty} as JSON"))?
        }
        _ => plain.into(),
    };
    Ok(Value::from_json(&json, ty)?)
}

#[test]
fn any_text_comes_back_and_none_is_taken_for_more() {
    let optional = Type::Option(Box::new(Type::String));
    let risky = [
        "", " ", "=1+1", "+1", "-x", "@a", "\t=a", "007", "1e5", "TRUE", "Sept2", "'", "'tis",
        "''=a",
    ];
    for text in risky.into_iter().chain(["Ann", "é,\"\n", "null"]) {
        let cell = write(text.into(), &optional, false);
        assert_eq!(cell != text, risky.contains(&text), "{text}");
        assert_eq!(read(&cell, &optional, true).unwrap(), Some(text).into());
    }
    assert_eq!(read("'tis", &Type::String, false).unwrap(), "'tis".into());
    for number in [0, 999_999_999_999_999, 1 << 50, u64::MAX] {
        let cell = write(Value::from(number).to_json(&Type::U64), &Type::U64, false);
        assert_eq!(cell.starts_with('\''), number >= 1 << 50);
        assert_eq!(read(&cell, &Type::U64, false).unwrap(), number.into());
    }
}
