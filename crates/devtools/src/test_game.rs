//! Builds the games that Worldkeep's own tests publish.

use std::fs::File;
use std::io::{self, Read, Write};
use std::path::Path;

use xxhash_rust::xxh3::xxh3_64;

use crate::build::{Reuse, build_crate};

/// The module of a game in this checkout. Its build trusts file times, as that of the tests does.
///
/// Hundreds of test processes would queue only to hear from Cargo that nothing has changed. So
/// `./test` names an empty folder in `WORLDKEEP_TEST_GAMES`, where the first leaves it for the rest.
///
/// # Panics
/// If the build fails.
pub fn test_game(directory: impl AsRef<Path>) -> Vec<u8> {
    let directory = directory.as_ref();
    match std::env::var_os("WORLDKEEP_TEST_GAMES") {
        Some(folder) => build_once(directory, folder.as_ref()),
        None => build(directory),
    }
    .unwrap_or_else(|error| panic!("cannot build {}: {error}", directory.display()))
}

fn build_once(directory: &Path, folder: &Path) -> io::Result<Vec<u8>> {
    let name = xxh3_64(directory.canonicalize()?.as_os_str().as_encoded_bytes());
    let path = folder.join(format!("{name:016x}.wasm"));
    let mut file = (File::options().create(true).read(true).append(true)).open(path)?;
    file.lock()?;
    let mut module = Vec::new();
    if file.read_to_end(&mut module)? == 0 {
        module = build(directory)?;
        file.write_all(&module)?;
    }
    Ok(module)
}

fn build(directory: &Path) -> io::Result<Vec<u8>> {
    build_crate(directory, Reuse::ByFileTimes).map_err(io::Error::other)
}
