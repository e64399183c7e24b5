//! Runs a game as a real world does, for tests of what a native module cannot show.

use crate::{Options, TestWorld};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{LazyLock, Mutex, PoisonError};
use worldkeep_logic::WasmCompiler;

pub(crate) static COMPILER: LazyLock<WasmCompiler> =
    LazyLock::new(|| WasmCompiler::new().expect("wasmtime starts"));

impl TestWorld {
    /// Builds the crate in `directory` to WebAssembly, once for all tests, and founds a world with it.
    /// Its calls have their deadlines and their memory limit, and its statics are its own.
    #[track_caller]
    pub fn in_webassembly(directory: impl AsRef<Path>, options: Options) -> TestWorld {
        static BUILT: Mutex<BTreeMap<PathBuf, Vec<u8>>> = Mutex::new(BTreeMap::new());
        let module = (BUILT.lock().unwrap_or_else(PoisonError::into_inner))
            .entry(directory.as_ref().into())
            .or_insert_with(|| worldkeep_devtools::test_game(directory))
            .clone();
        TestWorld::found(options, |_| module)
    }
}
