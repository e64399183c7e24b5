//! Builds a module crate to WebAssembly.
//!
//! The build has a Cargo profile of its own, so it neither disturbs nor waits for the crate's
//! native builds, and it gives the same code whatever the crate's release profile says.

use std::env;
use std::ffi::OsString;
use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

const TARGET: &str = "wasm32-unknown-unknown";
const PROFILE: &str = "worldkeep";
const PROFILE_SETTINGS: [&str; 6] = [
    "inherits='release'",
    "lto='fat'",
    "debug=false",
    "strip='debuginfo'",
    "panic='abort'",
    // Gold that wraps around is worse than a failed call, and tests already run with checks.
    "overflow-checks=true",
];

/// Why there is no module.
#[derive(Debug, thiserror::Error)]
pub enum BuildError {
    #[error("{} is not a Rust crate: it has no Cargo.toml", .0.display())]
    NotACrate(PathBuf),
    #[error(
        "no Rust compiler here builds for {TARGET}: run `rustup target add {TARGET}`, \
         or set WORLDKEEP_WASM_RUSTC to one that does"
    )]
    NoWasmCompiler,
    #[error("cannot run cargo: {0}")]
    Cargo(io::Error),
    #[error("the module in {} did not compile; see cargo's messages above", .0.display())]
    Compilation(PathBuf),
    #[error("cargo built no .wasm file for {}", .0.display())]
    NoArtifact(PathBuf),
    #[error("cannot read {}: {source}", path.display())]
    Read { path: PathBuf, source: io::Error },
}

/// Builds the library crate in `directory` and returns the module, ready to publish.
///
/// Cargo's progress and the compiler's messages go to this process's standard error.
pub fn build_module(directory: impl AsRef<Path>) -> Result<Vec<u8>, BuildError> {
    let directory = directory.as_ref();
    if !directory.join("Cargo.toml").is_file() {
        return Err(BuildError::NotACrate(directory.into()));
    }
    let output = cargo_command(directory)?
        .output()
        .map_err(BuildError::Cargo)?;
    if !output.status.success() {
        return Err(BuildError::Compilation(directory.into()));
    }
    let path = last_wasm_artifact(&String::from_utf8_lossy(&output.stdout))
        .ok_or_else(|| BuildError::NoArtifact(directory.into()))?;
    fs::read(&path).map_err(|source| BuildError::Read { path, source })
}

fn cargo_command(directory: &Path) -> Result<Command, BuildError> {
    let mut cargo = Command::new(env::var_os("CARGO").unwrap_or_else(|| "cargo".into()));
    cargo
        .current_dir(directory)
        .env("RUSTC", wasm_compiler(directory)?)
        .args(["rustc", "--lib", "--crate-type", "cdylib"])
        .args(["--target", TARGET, "--profile", PROFILE])
        .arg("--message-format=json-render-diagnostics")
        .stdin(Stdio::null())
        .stderr(Stdio::inherit());
    for setting in PROFILE_SETTINGS {
        cargo.args(["--config", &format!("profile.{PROFILE}.{setting}")]);
    }
    Ok(cargo)
}

/// The first compiler that has the target's standard library. The last candidate is where
/// `scripts/wasm-env.sh` installs one if rustup cannot.
fn wasm_compiler(directory: &Path) -> Result<OsString, BuildError> {
    let cache = env::var_os("XDG_CACHE_HOME")
        .map(PathBuf::from)
        .or_else(|| Some(env::home_dir()?.join(".cache")));
    let candidates = [
        env::var_os("WORLDKEEP_WASM_RUSTC"),
        Some("rustc".into()),
        cache.map(|cache| cache.join("worldkeep/wasm-toolchain/bin/rustc").into()),
    ];
    let builds_wasm = |rustc: &OsString| {
        Command::new(rustc)
            .current_dir(directory)
            .args(["--print", "target-libdir", "--target", TARGET])
            .output()
            .is_ok_and(|found| Path::new(String::from_utf8_lossy(&found.stdout).trim()).is_dir())
    };
    let mut candidates = candidates.into_iter().flatten();
    candidates
        .find(builds_wasm)
        .ok_or(BuildError::NoWasmCompiler)
}

/// Cargo reports a crate after its dependencies, so the last WebAssembly file is the module.
fn last_wasm_artifact(messages: &str) -> Option<PathBuf> {
    messages.lines().rev().find_map(|line| {
        let message: serde_json::Value = serde_json::from_str(line).ok()?;
        let files = message.get("filenames")?.as_array()?;
        let mut files = files.iter().filter_map(|file| file.as_str());
        files
            .find(|file| file.ends_with(".wasm"))
            .map(PathBuf::from)
    })
}
