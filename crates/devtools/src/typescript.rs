//! Builds a game whose logic is in TypeScript. The game's own copy of the npm package does the work.

use crate::build::{BuildError, Findings, file_error};
use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

/// Where a build leaves the module, so that it can be published as it is.
const MODULE_FILE: &str = "target/game.wasm";
/// The exit status of [`SCRIPT`] if the package is not there.
const NOT_INSTALLED: i32 = 3;
const SCRIPT: &str = "\
    const lacks = (error) => error.code === 'ERR_MODULE_NOT_FOUND' ? process.exit(3) : Promise.reject(error); \
    const { buildForProgram } = await import('worldkeep-logic/build').catch(lacks); \
    await buildForProgram('.');";

/// A crate may have a package.json too, for its client.
pub(crate) fn is_game(directory: &Path) -> bool {
    directory.join("package.json").is_file() && !directory.join("Cargo.toml").is_file()
}

/// The game's errors go to this process's standard error.
pub(crate) fn build(directory: &Path, findings: &mut Findings) -> Result<Vec<u8>, BuildError> {
    let output = Command::new("node")
        .args(["--input-type=module", "--eval", SCRIPT])
        .current_dir(directory)
        .stdin(Stdio::null())
        .stderr(Stdio::inherit())
        .output()
        .map_err(BuildError::Node)?;
    if output.status.code() == Some(NOT_INSTALLED) {
        return Err(BuildError::NotInstalled(directory.into()));
    }
    let mut parts = output.stdout.splitn(2, |&byte| byte == b'\n');
    let inputs = serde_json::from_slice::<Vec<PathBuf>>(parts.next().unwrap_or_default());
    // Libraries have many files, and change only with npm's list of them.
    let is_own = |file: &PathBuf| !file.iter().any(|part| part == "node_modules");
    findings.inputs = inputs.into_iter().flatten().filter(is_own).collect();
    let module = parts.next().filter(|_| output.status.success());
    let module = module.ok_or_else(|| BuildError::Compilation(directory.into()))?;
    let file = directory.join(MODULE_FILE);
    (fs::create_dir_all(file.with_file_name("")).and_then(|()| fs::write(&file, module)))
        .map_err(file_error(&file))?;
    Ok(module.into())
}

/// Adds what may change a build, besides the files that the last one read.
pub(crate) fn add_sources(directory: &Path, paths: &mut BTreeSet<PathBuf>) {
    let directory = dunce::canonicalize(directory).unwrap_or(directory.into());
    let names = [
        "src",
        "package.json",
        "tsconfig.json",
        "node_modules/.package-lock.json",
    ];
    paths.extend(names.map(|name| directory.join(name)));
}
