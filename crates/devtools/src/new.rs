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

/// A game keeps its own copy of the package, so that it installs on other machines too.
const PACKED_FILE: &str = "worldkeep-logic.tgz";
const TYPESCRIPT_FILES: [(&str, &str); 6] = [
    (
        "package.json",
        include_str!("../template/typescript/package.json"),
    ),
    (
        "tsconfig.json",
        include_str!("../template/typescript/tsconfig.json"),
    ),
    (
        "README.md",
        include_str!("../template/typescript/README.md"),
    ),
    (".gitignore", "/node_modules\n/target\n/.worldkeep\n"),
    (
        "src/game.ts",
        include_str!("../template/typescript/game.ts"),
    ),
    (
        "src/game.test.ts",
        include_str!("../template/typescript/game.test.ts"),
    ),
];

#[derive(Debug, thiserror::Error)]
pub enum NewError {
    #[error("{0:?} cannot name a crate: start with a letter, and use letters, digits, - and _")]
    BadName(String),
    #[error("{} exists and is not empty", .0.display())]
    NotEmpty(PathBuf),
    #[error("{} is not a checkout of Worldkeep", .0.display())]
    NoSdk(PathBuf),
    #[error("cannot find the npm package {}: {}", .0.display(), .1)]
    NoPackage(PathBuf, io::Error),
    #[error("the npm package has not been built; run `npm ci && npm run build` in {}", .0.display())]
    PackageNotBuilt(PathBuf),
    #[error("cannot write {}: {source}", path.display())]
    Write { path: PathBuf, source: io::Error },
}

/// Writes a game that is named after `directory`, which must be absent or empty.
pub fn new_game(directory: &Path, sdk: &Sdk) -> Result<(), NewError> {
    let module = sdk.dependency("module").map_err(NewError::NoSdk)?;
    let testkit = sdk.dependency("testkit").map_err(NewError::NoSdk)?;
    write_files(directory, &FILES, |text| {
        (text.replace("$RUST", env!("CARGO_PKG_RUST_VERSION")))
            .replace("\"$MODULE\"", &module)
            .replace("\"$TESTKIT\"", &testkit)
    })
}

/// As [`new_game`], with logic in TypeScript. `package` is a file that `npm pack` made, to use instead of `sdk`.
pub fn new_typescript_game(
    directory: &Path,
    sdk: &Sdk,
    package: Option<&Path>,
) -> Result<(), NewError> {
    let local = |path: &Path| dunce::canonicalize(path).map(|it| format!("file:{}", it.display()));
    let read =
        |file: &Path| fs::read(file).map_err(|error| NewError::NoPackage(file.into(), error));
    let packed = package.map(read).transpose()?;
    let package = match (&packed, sdk) {
        (Some(_), _) => format!("file:{PACKED_FILE}"),
        (None, Sdk::Path(root)) => {
            let package = root.join("sdks").join("typescript-logic");
            let is_built = package.join("dist/build/engine.wasm").exists();
            (local(&package).ok().filter(|_| is_built)).ok_or(NewError::PackageNotBuilt(package))?
        }
        (None, _) => env!("CARGO_PKG_VERSION").into(),
    };
    let package = serde_json::Value::from(package).to_string();
    write_files(directory, &TYPESCRIPT_FILES, |text| {
        text.replace("\"$PACKAGE\"", &package)
    })?;
    let path = directory.join(PACKED_FILE);
    let written = packed.map_or(Ok(()), |bytes| fs::write(&path, bytes));
    written.map_err(|source| NewError::Write { path, source })
}

fn write_files(
    directory: &Path,
    files: &[(&str, &str)],
    fill: impl Fn(String) -> String,
) -> Result<(), NewError> {
    let name = crate_name(directory)?;
    if fs::read_dir(directory).is_ok_and(|mut entries| entries.next().is_some()) {
        return Err(NewError::NotEmpty(directory.into()));
    }
    for (file, template) in files {
        let (path, text) = (directory.join(file), fill(template.replace("$NAME", &name)));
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
