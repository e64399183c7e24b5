//! `[[outgoing]]`: the hosts to which game logic may send HTTP requests.

use std::collections::BTreeMap;
use std::path::PathBuf;

use serde::{Deserialize, Deserializer, Serialize};

#[derive(Clone, Debug, Default, Deserialize, PartialEq, Serialize)]
#[serde(deny_unknown_fields)]
pub struct OutgoingHost {
    /// A scheme, a name and perhaps a port.
    pub host: String,
    /// The PEM certificates of the authorities to trust for it, in place of the machine's.
    pub ca: Option<PathBuf>,
    /// By the names that the game uses. They go to no other host.
    #[serde(default, deserialize_with = "sources")]
    pub secrets: BTreeMap<String, SecretSource>,
}

/// Settings only say where a secret is, so they can be shown and copied.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum SecretSource {
    File(PathBuf),
    Env(String),
}

/// The usual error would quote a secret that was written in place of its source.
fn sources<'de, D: Deserializer<'de>>(
    input: D,
) -> Result<BTreeMap<String, SecretSource>, D::Error> {
    let problem = r#"each secret must be NAME = { file = "PATH" } or NAME = { env = "VARIABLE" }"#;
    BTreeMap::deserialize(input).map_err(|_| serde::de::Error::custom(problem))
}

impl OutgoingHost {
    pub(crate) fn paths(&mut self) -> impl Iterator<Item = &mut PathBuf> {
        let files = self.secrets.values_mut().filter_map(|source| match source {
            SecretSource::File(path) => Some(path),
            SecretSource::Env(_) => None,
        });
        files.chain(&mut self.ca)
    }
}
