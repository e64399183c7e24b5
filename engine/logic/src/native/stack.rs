//! Picks the game's own lines out of the process's stack.

use crate::backtrace::{self, SourceLine};
use std::backtrace::Backtrace;

const LIBRARY_DIRECTORIES: [&str; 3] = ["/rustc/", "/rustlib/", "/registry/"];

/// The standard library gives its frames only as text: `7: function`, then perhaps `at file:line:column`.
pub(super) fn in_words() -> String {
    let text = Backtrace::force_capture().to_string();
    let mut frames = Vec::new();
    let of_entry = text
        .lines()
        .take_while(|it| !it.contains("worldkeep_logic::hosted"));
    for text in of_entry.map(str::trim) {
        if let Some((place, frame)) = text.strip_prefix("at ").zip(frames.last_mut()) {
            let mut parts = place.rsplitn(3, ':').skip(1);
            let line = parts.next().and_then(|it| it.parse().ok()).unwrap_or(0);
            let file = parts.next().unwrap_or_default().trim_start_matches("./");
            *frame = SourceLine {
                file,
                line,
                ..*frame
            };
        } else if let Some((_, function)) = text.split_once(": ") {
            frames.push(SourceLine {
                function,
                file: "",
                line: 0,
            });
        }
    }
    backtrace::in_words(frames.into_iter().filter(|frame| {
        backtrace::is_of_game(frame.function)
            && !LIBRARY_DIRECTORIES.iter().any(|it| frame.file.contains(it))
    }))
}
