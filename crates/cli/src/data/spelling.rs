//! Rewrites values as other programs spell them into Worldkeep's own JSON.

use anyhow::{Context, Result, bail, ensure};
use jiff::civil::DateTime;
use jiff::tz::TimeZone;
use jiff::{SignedDuration, Timestamp};
use serde_json::Value as Json;
use worldkeep_schema::{Field, Type};

use super::spreadsheet_text;

/// From here on, a float stands for several whole numbers.
const INEXACT_FLOATS: f64 = (1u64 << 53) as f64;

#[derive(Default)]
pub struct Spelling {
    /// For times that name no offset.
    pub time_zone: Option<TimeZone>,
    /// A file that replaces rows needs every column and field, since one that it lacks would be cleared unseen.
    pub replaces: bool,
}

impl Spelling {
    /// Works at any depth. What is no value of `ty` is left as it is, for `Value::from_json` to refuse.
    pub fn rewrite(&self, json: &mut Json, ty: &Type) -> Result<()> {
        let rewrite_part = |part: &mut Json, field: &Field| {
            (self.rewrite(part, &field.ty)).with_context(|| format!("in `{}`", field.name))
        };
        match (ty, json) {
            (Type::Option(inner), Json::Array(wrapped)) if matches!(**inner, Type::Option(_)) => {
                wrapped
                    .iter_mut()
                    .try_for_each(|it| self.rewrite(it, inner))
            }
            (Type::Option(inner), json) => self.rewrite(json, inner),
            (Type::List(element), Json::Array(items)) => items
                .iter_mut()
                .try_for_each(|it| self.rewrite(it, element)),
            (Type::Struct(inner), Json::Array(parts)) => (parts.iter_mut().zip(&inner.fields))
                .try_for_each(|(part, field)| rewrite_part(part, field)),
            (Type::Struct(inner), Json::Object(parts)) => {
                inner
                    .fields
                    .iter()
                    .try_for_each(|field| match parts.get_mut(&field.name) {
                        Some(part) => rewrite_part(part, field),
                        None if self.replaces && matches!(field.ty, Type::Option(_)) => {
                            bail!("`{}` is missing; to clear it, give it as null", field.name)
                        }
                        None => Ok(()),
                    })
            }
            (Type::Enum(inner), json) => inner.fields.iter().try_for_each(|variant| match json {
                Json::String(name) if *name == variant.name => {
                    rewrite_part(&mut Json::Object(Default::default()), variant)
                }
                _ => (json.get_mut(&variant.name)).map_or(Ok(()), |it| rewrite_part(it, variant)),
            }),
            (_, json) => {
                if let Some(own) = self.scalar(json, ty)? {
                    *json = own;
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
            (Type::Timestamp, Json::String(text)) => {
                Some(whole_number(text)?.map_or_else(|| self.time(text), Ok)?)
            }
            (Type::Duration, Json::String(text)) => match text.parse::<SignedDuration>() {
                Ok(duration) => Some(duration.as_micros().to_string().into()),
                Err(_) => whole_number(text)?,
            },
            (_, Json::String(text)) => whole_number(text)?,
            (_, Json::Number(number)) if number.is_f64() => (number.as_f64())
                .filter(|float| float.fract() == 0.0 && float.abs() < INEXACT_FLOATS)
                .map(|float| (float as i64).into()),
            _ => None,
        })
    }

    fn time(&self, text: &str) -> Result<Json> {
        let time = text
            .replace(" UTC", "Z")
            .replace(" +", "+")
            .replace(" -", "-");
        let time = time.parse::<Timestamp>().or_else(|_| {
            let local = (text.parse::<DateTime>().ok()).with_context(|| {
                format!("expected a time such as 2027-01-31T18:00:00Z, or microseconds since 1970; found \"{text:.80}\"")
            })?;
            let zone = self.time_zone.as_ref().with_context(|| {
                format!("{text} names no time zone; give one with --time-zone, such as UTC or Europe/Paris")
            })?;
            (zone.to_ambiguous_timestamp(local).unambiguous()).with_context(|| format!("add an offset to {text}"))
        })?;
        Ok(time.as_microsecond().into())
    }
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

/// The digits of a number such as `7.0`. One with an exponent is not taken, since a spreadsheet
/// writes that after it has dropped digits.
fn whole_number(text: &str) -> Result<Option<Json>> {
    ensure!(
        !may_count_thousands(&text.replace(',', ".")),
        "the mark in {text} may part thousands or decimals; write the number without it"
    );
    let parts = text.split_once(['.', ',']);
    let whole = parts
        .filter(|(whole, rest)| whole.parse::<i128>().is_ok() && rest.bytes().all(|it| it == b'0'));
    Ok(whole.map(|(whole, _)| whole.into()))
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
