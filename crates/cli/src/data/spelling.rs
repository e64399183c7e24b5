//! Rewrites values as other programs spell them into Worldkeep's own JSON.

use anyhow::{Context, Result, bail, ensure};
use jiff::tz::TimeZone;
use serde_json::Value as Json;
use worldkeep_schema::{Field, Type};

use super::{spreadsheet_text, times};

/// From here on, a float stands for several whole numbers.
const INEXACT_FLOATS: u128 = 1 << 53;

#[derive(Clone, Copy, Default)]
pub struct Spelling<'a> {
    /// For times that name no offset.
    pub time_zone: Option<&'a TimeZone>,
    pub has_decimal_comma: bool,
    /// Whether a time's number is known to be microseconds, whatever its size.
    pub counts_microseconds: bool,
    /// A file that replaces rows needs every column and field, since one that it lacks would be cleared unseen.
    pub replaces: bool,
}

impl Spelling<'_> {
    /// Works at any depth. What is no value of `ty` is left as it is, for `Value::from_json` to refuse.
    pub fn rewrite(&self, json: &mut Json, ty: &Type) -> Result<()> {
        let rewrite_part = |part: &mut Json, field: &Field| {
            (self.rewrite(part, &field.ty)).with_context(|| format!("in `{}`", field.name))
        };
        let rewrite_field = |part: Option<&mut Json>, field: &Field| match part {
            Some(part) => rewrite_part(part, field),
            None if self.replaces && matches!(field.ty, Type::Option(_)) => {
                bail!("`{}` is missing; to clear it, give it as null", field.name)
            }
            None => Ok(()),
        };
        match (ty, json) {
            (Type::Option(inner), Json::Array(wrapped)) if matches!(**inner, Type::Option(_)) => {
                wrapped
                    .iter_mut()
                    .try_for_each(|it| self.rewrite(it, inner))
            }
            (Type::Option(inner), json) => self.rewrite(json, inner),
            (Type::List(element) | Type::Array(element, _), Json::Array(items)) => items
                .iter_mut()
                .try_for_each(|it| self.rewrite(it, element)),
            (Type::Array(element, length), Json::Object(parts)) => {
                (0..*length).try_for_each(|at| {
                    let field = Field::new(at.to_string(), (**element).clone());
                    rewrite_field(parts.get_mut(&field.name), &field)
                })
            }
            (Type::Struct(inner), Json::Array(parts)) => (inner.fields.iter().enumerate())
                .try_for_each(|(at, field)| rewrite_field(parts.get_mut(at), field)),
            (Type::Struct(inner), Json::Object(parts)) => {
                let mut given = Vec::from_iter(inner.fields.iter().map(|_| None));
                for (name, part) in parts {
                    if let Some(at) = inner.position_known_as(name) {
                        given[at] = Some(part);
                    }
                }
                (given.into_iter().zip(&inner.fields))
                    .try_for_each(|(part, field)| rewrite_field(part, field))
            }
            (Type::Enum(inner), Json::String(name)) => match inner.position_known_as(name) {
                Some(at) => rewrite_part(&mut Json::Object(Default::default()), &inner.fields[at]),
                None => Ok(()),
            },
            (Type::Enum(inner), Json::Object(parts)) => {
                (parts.iter_mut()).try_for_each(|(name, part)| {
                    match inner.position_known_as(name) {
                        Some(at) => rewrite_part(part, &inner.fields[at]),
                        None => Ok(()),
                    }
                })
            }
            (Type::Timestamp, Json::String(text))
                if text.parse::<i128>().is_err() && self.whole_number(text)?.is_none() =>
            {
                *text = times::time(text, self.time_zone)?.to_string();
                Ok(())
            }
            (_, json) => {
                if let Some(own) = self.scalar(json, ty)? {
                    *json = own;
                }
                if *ty == Type::Timestamp && !self.counts_microseconds {
                    check_microseconds(json)?;
                }
                Ok(())
            }
        }
    }

    fn scalar(&self, json: &Json, ty: &Type) -> Result<Option<Json>> {
        Ok(match (ty, json) {
            (Type::String | Type::F32 | Type::F64, _) => None,
            (Type::Bool, Json::Number(number)) => truth_of(&number.to_string()).map(Json::from),
            (Type::Bool, Json::String(word)) => truth_of(word).map(Json::from),
            (Type::Bytes | Type::Identity, Json::String(text)) => {
                (text.strip_prefix("\\x").or(text.strip_prefix("0x"))).map(Json::from)
            }
            (_, Json::String(text)) if text.parse::<i128>().is_ok() => None,
            (Type::Duration, Json::String(text)) => {
                let thousands_mark = if self.has_decimal_comma { '.' } else { ',' };
                match times::duration(text, thousands_mark)? {
                    Some(microseconds) => Some(microseconds.to_string().into()),
                    None => self.whole_number(text)?,
                }
            }
            (_, Json::String(text)) => self.whole_number(text)?,
            (_, Json::Number(number)) if number.is_f64() => (number.as_f64())
                .filter(|float| float.fract() == 0.0 && float.abs() < INEXACT_FLOATS as f64)
                .map(|float| (float as i64).into()),
            _ => None,
        })
    }

    /// The digits of a number such as `7.0`. One with an exponent is not taken, since a spreadsheet
    /// writes that after it has dropped digits.
    fn whole_number(&self, text: &str) -> Result<Option<Json>> {
        let Some((whole, rest)) = text.split_once(['.', ',']) else {
            return Ok(None);
        };
        let Ok(number) = whole.parse::<i128>() else {
            return Ok(None);
        };
        let is_whole = rest.bytes().all(|it| it == b'0');
        // Some languages part digits in groups of four.
        let may_be_a_group =
            text.contains(',') && !self.has_decimal_comma && is_whole && rest.len() >= 3;
        ensure!(
            !may_be_a_group && !may_count_thousands(&text.replace(',', ".")),
            "the mark in {text} may part thousands or decimals; write the number without it"
        );
        ensure!(
            !is_whole || number.unsigned_abs() < INEXACT_FLOATS,
            "{text} is written as a float, which may have rounded so long a number; export it again as a whole number"
        );
        Ok(is_whole.then(|| whole.into()))
    }
}

fn check_microseconds(json: &Json) -> Result<()> {
    let number = (json.as_i64()).or_else(|| json.as_str()?.parse().ok());
    match number {
        Some(number) if times::is_doubtful(number.into()) => bail!(
            "{number} may be a date, or count days, seconds or another unit; write the time as \
             2027-01-31T18:00:00Z, or give --origin export if Worldkeep exported the file"
        ),
        _ => Ok(()),
    }
}

/// Whether an export must mark this value for its times to be read back.
pub fn has_doubtful_time(value: &Json, ty: &Type) -> bool {
    ty.contains(&|it| *it == Type::Timestamp)
        && (Spelling::default().rewrite(&mut value.clone(), ty)).is_err()
}

fn truth_of(word: &str) -> Option<bool> {
    let is_among = |words: [&str; 5]| words.iter().any(|it| it.eq_ignore_ascii_case(word));
    match (
        is_among(["1", "t", "y", "yes", "on"]),
        is_among(["0", "f", "n", "no", "off"]),
    ) {
        (false, false) => spreadsheet_text::truth_of(word),
        (is_true, _) => Some(is_true),
    }
}

pub fn may_count_thousands(number: &str) -> bool {
    let parts = number.trim_start_matches(['-', '+']).split_once('.');
    parts.is_some_and(|(whole, rest)| {
        (1..=3).contains(&whole.len())
            && !whole.starts_with('0')
            && rest.len() == 3
            && rest.bytes().all(|it| it.is_ascii_digit())
    })
}
