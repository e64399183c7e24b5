//! Where in the game's own code a module stopped.

use crate::limits::LOG_LINE_BYTES_MAX;
use rustc_demangle::demangle;
use wasmtime::{FrameInfo, WasmBacktrace};

/// Looking them up holds the writer, so a deep recursion shows only its end.
pub(super) const FRAMES_MAX: usize = 32;
/// The compiler's own sources, and the SDK's as a checkout or a registry has them.
const LIBRARIES: [&str; 7] = [
    "/rustc/",
    "/rust/deps/",
    "/rustlib/",
    "crates/module/src/",
    "crates/schema/src/",
    "/worldkeep-module-",
    "/worldkeep-schema-",
];

/// Text to follow the failure's, innermost first. It is empty for a module without line tables.
#[cold]
pub(super) fn describe(backtrace: &WasmBacktrace) -> String {
    let symbols = backtrace.frames().iter().flat_map(FrameInfo::symbols);
    let mut places = Vec::from_iter(symbols.filter_map(|symbol| {
        let (name, file, line) = (demangle(symbol.name()?), symbol.file()?, symbol.line()?);
        let is_own = !LIBRARIES.iter().any(|library| file.contains(library));
        is_own.then(|| format!("; in {name:#} at {file}:{line}"))
    }));
    places.dedup();
    let mut text = places.concat();
    text.truncate(text.floor_char_boundary(LOG_LINE_BYTES_MAX));
    text
}
