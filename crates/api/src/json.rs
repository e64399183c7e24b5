//! Reads JSON that a user wrote. `serde_json` alone keeps only the last value of a repeated key.

use serde::de::{
    Deserialize, DeserializeOwned, Deserializer, Error, MapAccess, SeqAccess, Visitor,
};
use std::collections::HashSet;
use std::fmt;

/// Refuses an object that has one key twice, at any depth, and a number that could be misread.
pub fn read_json<T: DeserializeOwned>(text: &[u8]) -> serde_json::Result<T> {
    serde_json::from_slice::<DistinctKeys>(text)?;
    if let Some(number) = numbers(text).find(|number| rounds_twice(number)) {
        let number: String = number.chars().take(80).collect();
        return Err(Error::custom(format!(
            "{number} is so near halfway between two f32s that its last digits would be lost; put it in quotes"
        )));
    }
    serde_json::from_slice(text)
}

/// The numbers of a valid JSON text, as they were written.
fn numbers(text: &[u8]) -> impl Iterator<Item = &str> {
    let (mut is_quoted, mut is_escaped) = (false, false);
    let words = text.split(move |&byte| {
        is_quoted ^= byte == b'"' && !is_escaped;
        is_escaped = byte == b'\\' && !is_escaped;
        is_quoted || !matches!(byte, b'0'..=b'9' | b'-' | b'+' | b'.' | b'e' | b'E')
    });
    words.filter_map(|word| str::from_utf8(word).ok().filter(|word| !word.is_empty()))
}

/// Whether the digits that `serde_json` keeps of a number lead to another `f32` than its own do.
fn rounds_twice(number: &str) -> bool {
    if number.parse::<i64>().is_ok() {
        return false;
    }
    let kept = number.parse::<serde_json::Number>();
    kept.is_ok_and(|kept| kept.to_string().parse::<f32>() != number.parse())
}

struct DistinctKeys;

impl<'de> Deserialize<'de> for DistinctKeys {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(DistinctKeys)
    }
}

macro_rules! accept {
    ($($method:ident($($ty:ty)?)),+) => {$(
        fn $method<E>(self $(, _: $ty)?) -> Result<Self, E> {
            Ok(self)
        }
    )+};
}

impl<'de> Visitor<'de> for DistinctKeys {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("JSON")
    }

    accept! {
        visit_unit(), visit_bool(bool), visit_u64(u64), visit_i64(i64), visit_f64(f64), visit_str(&str)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Self, A::Error> {
        while items.next_element::<Self>()?.is_some() {}
        Ok(self)
    }

    fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> Result<Self, A::Error> {
        let mut keys = HashSet::new();
        while let Some((key, Self)) = entries.next_entry::<String, Self>()? {
            if let Some(key) = keys.replace(key) {
                return Err(Error::custom(format!("the key {key:?} is given twice")));
            }
        }
        Ok(self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_number_that_would_reach_the_wrong_f32_is_refused_unless_it_is_quoted() {
        let read = |text: &str| read_json::<serde_json::Value>(text.as_bytes());
        let refused = read(r#"{"a\"\\": [true, 1.0000000596046447]}"#).unwrap_err();
        assert!(refused.to_string().contains("put it in quotes"));
        read(r#"["\" 1.0000000596046447", 1.0000000596046448, 16777217, 0.1, -0, 1e300, false]"#)
            .unwrap();
    }
}
