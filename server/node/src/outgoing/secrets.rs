//! One host's secrets. They are read for each attempt, so a changed file needs no restart.

use std::collections::BTreeMap;

use worldkeep_config::SecretSource;
use worldkeep_logic::outgoing::stand_in;
use worldkeep_writer::{AttemptError, AttemptResult};

/// Names and values, the longest value first, since one may begin with another.
pub(super) struct Secrets(Vec<(String, String)>);

impl Secrets {
    pub fn read(sources: &BTreeMap<String, SecretSource>) -> Result<Secrets, String> {
        let mut secrets = Vec::new();
        for (name, source) in sources {
            let value = match source {
                SecretSource::File(path) => {
                    std::fs::read_to_string(path).map_err(|it| format!("{}: {it}", path.display()))
                }
                // The variable's own error would quote it.
                SecretSource::Env(variable) => std::env::var(variable)
                    .map_err(|_| format!("the variable {variable} is not set")),
            };
            let value = value.map_err(|problem| format!("the secret `{name}`: {problem}"))?;
            match value.trim_start_matches('\u{feff}').trim() {
                "" => return Err(format!("the secret `{name}` is empty")),
                value => secrets.push((name.clone(), value.to_owned())),
            }
        }
        secrets.sort_by_key(|(_, value)| std::cmp::Reverse(value.len()));
        Ok(Secrets(secrets))
    }

    pub fn get(&self, name: &str) -> Option<String> {
        let found = self.0.iter().find(|(each, _)| each == name);
        found.map(|(_, value)| value.clone())
    }

    /// Hosts quote keys in their errors and redirects, and the result goes into the log.
    pub fn remove_from(&self, mut result: AttemptResult) -> AttemptResult {
        let clean = |text: &mut String| {
            *text = String::from_utf8_lossy(&self.cleaned(text.as_bytes())).into();
        };
        match &mut result {
            _ if self.0.is_empty() => {}
            Ok(response) => {
                response.headers.iter_mut().for_each(|it| clean(&mut it.1));
                response.body = self.cleaned(&response.body);
            }
            Err(AttemptError::Passing(error) | AttemptError::Final(error)) => clean(error),
        }
        result
    }

    fn cleaned(&self, mut text: &[u8]) -> Vec<u8> {
        let mut cleaned = Vec::with_capacity(text.len());
        while let [first, rest @ ..] = text {
            let mut secrets = self.0.iter();
            let found = secrets.find_map(|(name, it)| Some((name, after(text, it.as_bytes())?)));
            match found {
                Some((name, _)) => cleaned.extend(stand_in(name).bytes()),
                None => cleaned.push(*first),
            }
            text = found.map_or(rest, |(_, rest)| rest);
        }
        cleaned
    }
}

/// What follows the secret, if `text` begins with it. Any of its bytes may be escaped.
fn after<'a>(text: &'a [u8], secret: &[u8]) -> Option<&'a [u8]> {
    // A `%` or a backslash may stand for itself or begin an escape, so both readings are followed.
    let readings = |text, byte| {
        after_escape(text, byte)
            .into_iter()
            .chain(after_plain(text, byte))
    };
    let mut rests: Vec<&[u8]> = readings(text, secret[0]).collect();
    for &byte in &secret[1..] {
        if rests.is_empty() {
            break;
        }
        rests = rests.iter().flat_map(|it| readings(it, byte)).collect();
        rests.sort_by_key(|it| it.len());
        rests.dedup_by_key(|it| it.len());
    }
    rests.first().copied()
}

/// A form spells a space as `+`.
fn after_plain(text: &[u8], byte: u8) -> Option<&[u8]> {
    let (&first, rest) = text.split_first()?;
    (first == byte || (first, byte) == (b'+', b' ')).then_some(rest)
}

/// Takes the escapes of URLs and JSON.
fn after_escape(text: &[u8], byte: u8) -> Option<&[u8]> {
    let is_hex_of_byte = |digits: [u8; 2]| hex::decode(digits).is_ok_and(|it| it == [byte]);
    match *text {
        [b'%', high, low, ref rest @ ..] | [b'\\', b'u', b'0', b'0', high, low, ref rest @ ..]
            if is_hex_of_byte([high, low]) =>
        {
            Some(rest)
        }
        [b'\\', next, ref rest @ ..]
            if next == byte || matches!((next, byte), (b'n', b'\n') | (b'r', b'\r')) =>
        {
            Some(rest)
        }
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_secret_is_removed_however_a_url_or_json_spells_it() {
        let secrets = [("LONG", "a/b c%25"), ("SHORT", "a/b")];
        let secrets = Secrets(secrets.map(|(name, it)| (name.into(), it.into())).into());
        for (text, expected) in [
            ("aa/b c%25a/b", "a~LONG~~SHORT~"),
            ("?k=a%2fb+c%2525&", "?k=~LONG~&"),
            (r#"{"k":"a\/b\u0020c%25"}"#, r#"{"k":"~LONG~"}"#),
            ("a%2Fc a/ a%2", "a%2Fc a/ a%2"),
        ] {
            assert_eq!(secrets.cleaned(text.as_bytes()), expected.as_bytes());
        }
    }
}
