//! Carries a module's map of lines through its compilation, and looks a trap's frames up in it.

use crate::backtrace::{self, LINES_MAX, SourceLine};
use wasmparser::{Parser, Payload};
use wasmtime::{FrameInfo, WasmBacktrace};
use worldkeep_module::lines::{FrameId, LineMap, SECTION};
use worldkeep_schema::Codec;

/// Libraries' frames count too.
pub(super) const FRAMES_MAX: usize = 64;

/// It is empty unless `worldkeep` built the module, just as it is.
pub(super) fn map_of(module: &[u8]) -> LineMap {
    let (mut map, mut code_bytes) = (None, 0);
    for payload in Parser::new(0).parse_all(module).map_while(Result::ok) {
        match payload {
            Payload::CodeSectionStart { range, .. } => code_bytes = range.len(),
            Payload::CustomSection(it) if it.name() == SECTION => map = Some(it.data()),
            _ => {}
        }
    }
    let map = map.and_then(|bytes| LineMap::from_bytes(bytes).ok());
    (map.filter(|map| map.code_bytes as usize == code_bytes)).unwrap_or_default()
}

/// The map is the module's own word, so any number in it may lead nowhere, or in a circle.
#[cold]
pub(super) fn in_words(map: &LineMap, trace: &WasmBacktrace) -> String {
    if map.functions.is_empty() {
        return by_names(trace);
    }
    let frame = |id: FrameId| map.frames.get(id.checked_sub(1)? as usize);
    let name = |number: u32| map.names.get(number as usize).map_or("", String::as_str);
    let innermost = trace.frames().iter().filter_map(|it| frame_at(map, it));
    let with_callers = innermost
        .flat_map(|id| std::iter::successors(frame(id), |it| frame(it.caller)).take(LINES_MAX));
    backtrace::in_words(with_callers.map(|it| SourceLine {
        function: name(it.function),
        file: name(it.file),
        line: it.line,
    }))
}

/// Without a map, only the functions that were not inlined are known.
fn by_names(trace: &WasmBacktrace) -> String {
    let symbols = trace.frames().iter().filter_map(FrameInfo::func_name);
    let names = Vec::from_iter(symbols.map(|it| format!("{:#}", rustc_demangle::demangle(it))));
    let own = names.iter().filter(|name| backtrace::is_of_game(name));
    backtrace::in_words(own.map(|function| SourceLine {
        function,
        file: "",
        line: 0,
    }))
}

fn frame_at(map: &LineMap, place: &FrameInfo) -> Option<FrameId> {
    let function = (map.functions).binary_search_by_key(&place.func_index(), |it| it.0);
    let (stretches, offset) = (
        &map.functions[function.ok()?].1,
        place.func_offset().unwrap_or(0),
    );
    let begun = stretches.partition_point(|it| it.start as usize <= offset);
    Some(stretches[..begun].last()?.frame)
}
