//! Where in the game's own code an entry failed. It goes to the module's log, and never to a player.

use crate::limits::LOG_LINE_BYTES_MAX;
use std::collections::BTreeMap;
use std::fmt::Write;
use std::time::Duration;
use worldkeep_schema::{Allowance, Moment, Timestamp};
use xxhash_rust::xxh3::xxh3_64;

pub(crate) const LINES_MAX: usize = 16;
/// Each backtrace is logged ten times at once, and then once a second.
const REPEATS: Allowance = Allowance::new(Duration::from_secs(9), 1);
const REPEAT_COST: Duration = Duration::from_secs(1);
const REMEMBERED_MAX: usize = 1024;

/// A function is no part of the game if its path begins with one of these.
const LIBRARIES: [&str; 9] = [
    "__rust",
    "alloc::",
    "core::",
    "dlmalloc::",
    "std::",
    "worldkeep_logic::",
    "worldkeep_module::",
    "worldkeep_schema::",
    "worldkeep_v1_",
];

#[derive(Clone, Copy, PartialEq)]
pub(crate) struct SourceLine<'a> {
    pub function: &'a str,
    /// Empty, or 0, if it is not known.
    pub file: &'a str,
    pub line: u32,
}

pub(crate) fn is_of_game(function: &str) -> bool {
    let path = function.trim_start_matches('<');
    !(LIBRARIES.iter().any(|it| path.starts_with(it)) || path.ends_with("worldkeep_run"))
}

/// Text to follow the failure's. It takes the innermost line first, and shows a recursion's once.
pub(crate) fn in_words<'a>(lines: impl Iterator<Item = SourceLine<'a>>) -> String {
    let (mut text, mut last) = (String::new(), None);
    let different = lines.filter(|&line| last.replace(line) != Some(line));
    for SourceLine {
        function,
        file,
        line,
    } in different.take(LINES_MAX)
    {
        _ = match (file, line) {
            _ if text.len() + function.len() + file.len() > LOG_LINE_BYTES_MAX => break,
            ("", _) => write!(text, "; in {function}"),
            (_, 0) => write!(text, "; in {function} at {file}"),
            _ => write!(text, "; in {function} at {file}:{line}"),
        };
    }
    text
}

/// Keeps a flood of one failure from filling the log, or from costing another its backtrace.
#[derive(Default)]
pub(crate) struct Rations(BTreeMap<u64, Allowance>);

impl Rations {
    pub fn allow(&mut self, backtrace: &str, now: Timestamp) -> bool {
        if self.0.len() == REMEMBERED_MAX {
            self.0.clear();
        }
        let repeats = self
            .0
            .entry(xxh3_64(backtrace.as_bytes()))
            .or_insert(REPEATS);
        repeats.try_spend(Moment(now.0.max(0) as u64), REPEAT_COST)
    }
}
