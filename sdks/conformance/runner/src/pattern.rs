//! Patterns over JSON. `"?name"` matches anything and remembers it; `"$name"` stands for it later.

use anyhow::{Context, Result};
use serde_json::Value;
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Variables(pub BTreeMap<String, Value>);

impl Variables {
    pub fn substitute(&self, value: &Value) -> Result<Value> {
        Ok(match value {
            Value::String(text) if text.starts_with('$') => {
                let known = self.0.get(&text[1..]);
                known
                    .with_context(|| format!("{text} has no value"))?
                    .clone()
            }
            Value::Array(items) => items
                .iter()
                .map(|item| self.substitute(item))
                .collect::<Result<_>>()?,
            Value::Object(fields) => {
                let field =
                    |(name, field): (&String, _)| Ok((name.clone(), self.substitute(field)?));
                Value::Object(fields.iter().map(field).collect::<Result<_>>()?)
            }
            _ => value.clone(),
        })
    }

    /// An event may have more fields than its pattern. Everything inside them must match in full.
    pub fn matches_event(&mut self, pattern: &Value, event: &Value) -> bool {
        let mut fields = pattern.as_object().into_iter().flatten();
        fields.all(|(name, part)| {
            event
                .get(name)
                .is_some_and(|found| self.matches(part, found))
        })
    }

    fn matches(&mut self, pattern: &Value, found: &Value) -> bool {
        match (pattern, found) {
            (Value::String(text), _) if text.starts_with('?') => {
                self.0.insert(text[1..].into(), found.clone());
                true
            }
            (Value::Array(parts), Value::Array(items)) => {
                parts.len() == items.len()
                    && parts
                        .iter()
                        .zip(items)
                        .all(|(part, item)| self.matches(part, item))
            }
            (Value::Object(parts), Value::Object(fields)) => {
                parts.len() == fields.len() && self.matches_event(pattern, found)
            }
            _ => pattern == found,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use serde_json::json;

    #[test]
    fn only_the_top_level_may_have_more() {
        let mut variables = Variables::default();
        let event = json!({"offset": 7, "rows": [{"id": 1, "gold": 2}]});
        assert!(variables.matches_event(&json!({"offset": "?at"}), &event));
        assert_eq!(variables.substitute(&json!(["$at"])).unwrap(), json!([7]));
        for wrong in [
            json!({"rows": []}),
            json!({"rows": [{"id": 1}]}),
            json!({"tag": null}),
        ] {
            assert!(!variables.matches_event(&wrong, &event), "{wrong}");
        }
    }
}
