//! Makes a small working game.

use crate::Sdk;
use std::path::{Path, PathBuf};
use std::{fs, io};

const FILES: [(&str, &str); 5] = [
    ("Cargo.toml", include_str!("../template/manifest.toml")),
    ("README.md", include_str!("../template/README.md")),
    (".gitignore", "/target\n/.worldkeep\n"),
    ("src/lib.rs", include_str!("../template/lib.rs")),
    ("src/tests.rs", include_str!("../template/tests.rs")),
];

#[derive(Debug, thiserror::Error)]
pub enum NewError {
    #[error("{0:?} cannot name a crate: start with a letter, and use letters, digits, - and _")]
    BadName(String),
    #[error("{} exists and is not empty", .0.display())]
    NotEmpty(PathBuf),
    #[error("{} is not a checkout of Worldkeep", .0.display())]
    NoSdk(PathBuf),
    #[error("cannot write {}: {source}", path.display())]
    Write { path: PathBuf, source: io::Error },
}

/// Writes a game that is named after `directory`, which must be absent or empty.
pub fn new_game(directory: &Path, sdk: &Sdk) -> Result<(), NewError> {
    let name = crate_name(directory)?;
    if fs::read_dir(directory).is_ok_and(|mut entries| entries.next().is_some()) {
        return Err(NewError::NotEmpty(directory.into()));
    }
    let module = sdk.dependency("module").map_err(NewError::NoSdk)?;
    let testkit = sdk.dependency("testkit").map_err(NewError::NoSdk)?;
    for (file, template) in FILES {
        let text = (template.replace("$NAME", &name))
            .replace("$RUST", env!("CARGO_PKG_RUST_VERSION"))
            .replace("\"$MODULE\"", &module)
            .replace("\"$TESTKIT\"", &testkit);
        let path = directory.join(file);
        let written = fs::create_dir_all(path.parent().unwrap_or(directory))
            .and_then(|()| fs::write(&path, text));
        written.map_err(|source| NewError::Write { path, source })?;
    }
    Ok(())
}

fn crate_name(directory: &Path) -> Result<String, NewError> {
    let absolute = std::path::absolute(directory).unwrap_or_default();
    let name = absolute
        .file_name()
        .unwrap_or_default()
        .to_string_lossy()
        .into_owned();
    let is_plain = name.starts_with(|first: char| first.is_ascii_alphabetic())
        && name
            .chars()
            .all(|c| c.is_ascii_alphanumeric() || c == '-' || c == '_');
    if is_plain {
        Ok(name)
    } else {
        Err(NewError::BadName(name))
    }
}
