//! Settings from the environment: `WORLDKEEP__CLIENTS__LISTEN` sets the key `clients.listen`.

use std::ffi::OsString;

use toml::{Table, Value};

use crate::ConfigError;

/// With one underscore it would take in the commands' variables, and those that Kubernetes makes up.
const PREFIX: &str = "WORLDKEEP__";

/// The variables that set a node's keys, each with its key, in the order of their names.
#[derive(Default)]
pub struct Variables(Vec<Variable>);

struct Variable {
    name: String,
    key: String,
    text: OsString,
}

impl Variables {
    /// Takes an environment, such as [`std::env::vars_os`]. An empty variable sets nothing.
    pub fn among(all: impl IntoIterator<Item = (OsString, OsString)>) -> Self {
        let mut own = Vec::from_iter(all.into_iter().filter_map(|(name, text)| {
            let name = name.into_string().ok().filter(|_| !text.is_empty())?;
            let key = name.strip_prefix(PREFIX)?.to_lowercase().replace("__", ".");
            Some(Variable { name, key, text })
        }));
        own.sort_by(|one, other| one.name.cmp(&other.name));
        Self(own)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn apply(&self, settings: &mut Table) -> Result<(), ConfigError> {
        self.0.iter().try_for_each(|variable| {
            let key = variable.key.clone();
            (variable.apply(settings)).map_err(|problem| ConfigError::Key { key, problem })
        })
    }

    /// Names the variable that set the key of an error, if any did.
    pub(crate) fn blame(&self, error: ConfigError) -> ConfigError {
        let ConfigError::Key { key, mut problem } = error else {
            return error;
        };
        let is_within = |inner: &str, outer: &str| {
            (inner.strip_prefix(outer))
                .is_some_and(|it| it.is_empty() || it.starts_with(['.', '[']))
        };
        let sets_it = |it: &&Variable| is_within(&key, &it.key) || is_within(&it.key, &key);
        if let Some(variable) = self.0.iter().rfind(sets_it) {
            problem += &format!(" (set by {})", variable.name);
        }
        ConfigError::Key { key, problem }
    }
}

impl Variable {
    fn apply(&self, mut table: &mut Table) -> Result<(), String> {
        let mut path = self.key.split('.');
        let last = path.next_back().unwrap_or_default();
        for name in path {
            let inner = table.entry(name).or_insert(Table::new().into());
            table = (inner.as_table_mut()).ok_or(format!("`{name}` has no keys of its own"))?;
        }
        table.insert(last.to_owned(), self.value()?);
        Ok(())
    }

    /// As in the file, but a string needs no quotes.
    fn value(&self) -> Result<Value, String> {
        let text = self.text.to_str().ok_or("is not UTF-8")?.trim();
        match text.parse() {
            Err(error) if text.starts_with(['{', '"']) || text.ends_with(']') => {
                Err(toml::de::Error::message(&error).to_owned())
            }
            Err(_) | Ok(Value::Float(_) | Value::Datetime(_)) => Ok(text.into()),
            Ok(value) => Ok(value),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::NodeConfig;

    const VOTERS: &str = "[{id=1, address='a:1'}, {id=2, address='b:1'}, {id=3, address='c:1'}]";

    fn load(variables: &[(&str, &str)]) -> Result<NodeConfig, ConfigError> {
        let all = [("WORLDKEEP__PEERS__VOTERS", VOTERS)]
            .iter()
            .chain(variables);
        let variables = Variables::among(all.map(|(name, text)| (name.into(), text.into())));
        NodeConfig::parse_with("role = 'edge'\nkeys = 'k'\nclients.threads = 3", &variables)
    }

    #[test]
    fn variables_override_the_file_and_leave_its_other_keys() {
        let config = load(&[
            ("WORLDKEEP__ROLE", "voter"),
            ("WORLDKEEP__ID", "2"),
            ("WORLDKEEP__DATA", "2027-01-08"),
            ("WORLDKEEP__CLIENTS__LISTEN", "[::]:7400"),
            ("WORLDKEEP__SIGN_IN__GUESTS", "true"),
            ("WORLDKEEP__KEYS", ""),
            ("WORLDKEEP_KEYS", "for commands"),
        ]);
        let config = config.unwrap();
        assert_eq!(
            (config.id, config.data),
            (Some(2), Some("2027-01-08".into()))
        );
        assert_eq!((config.keys, config.clients.threads), ("k".into(), Some(3)));
        assert!(config.sign_in.guests && config.clients.listen.is_ipv6());
    }

    #[test]
    fn an_error_names_the_variable() {
        for (name, text) in [
            ("WORLDKEEP__CLIENTS__LISTN", "x"),
            ("WORLDKEEP__CLIENT__LISTEN", "x"),
            ("WORLDKEEP__CLIENTS__THREADS", "many"),
            ("WORLDKEEP__CLIENTS__THREADS", "0"),
            ("WORLDKEEP__CLIENTS__NAMES", "[a b]"),
            ("WORLDKEEP__ROLE__X", "1"),
        ] {
            let error = load(&[(name, text)]).unwrap_err().to_string();
            assert!(error.ends_with(&format!("(set by {name})")), "{error}");
        }
    }
}
