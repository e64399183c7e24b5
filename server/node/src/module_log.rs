//! The latest lines that game logic logged on this node. A voter also keeps them in a file, so that
//! they outlast a restart.

mod file;

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Mutex, MutexGuard};

use worldkeep_api::ModuleLine;
use worldkeep_logic::LogLine;

use crate::clock;
use file::LogFile;

/// So many of each call's errors are kept beyond the latest lines, so that one call's flood hides no other's.
const OLDER_ERRORS_MAX: usize = 10;

/// The writer only pushes here. Other threads copy the lines to the node's log and the file, which may block.
pub(crate) struct ModuleLog {
    /// Lines up to this time are of earlier runs.
    pub run_began: i64,
    lines: Mutex<Lines>,
    file: Mutex<Option<LogFile>>,
}

impl Default for ModuleLog {
    fn default() -> Self {
        let (lines, file) = Default::default();
        ModuleLog {
            run_began: clock::read().wall.0 - 1,
            lines,
            file,
        }
    }
}

#[derive(Default)]
struct Lines {
    latest: VecDeque<ModuleLine>,
    /// By their source.
    older_errors: BTreeMap<String, VecDeque<ModuleLine>>,
    /// That of the last line, even if it has been erased. Readers ask for those after a time.
    last_time: i64,
}

impl Lines {
    fn push(&mut self, line: ModuleLine) {
        self.last_time = line.time;
        self.latest.push_back(line);
        let is_full = self.latest.len() > ModuleLine::KEPT_MAX;
        if let Some(old) = self
            .latest
            .pop_front_if(|_| is_full)
            .filter(|it| it.level == "error")
        {
            let errors = self.older_errors.entry(old.source.clone()).or_default();
            errors.push_back(old);
            errors.drain(..errors.len().saturating_sub(OLDER_ERRORS_MAX));
        }
    }
}

impl ModuleLog {
    pub fn push(&self, line: LogLine) {
        let mut lines = self.lines();
        let after_last = lines.last_time + 1;
        let (caller, offset) = line.failed_at.unzip();
        lines.push(ModuleLine {
            time: clock::read().wall.0.max(after_last),
            level: format!("{:?}", line.level).to_lowercase(),
            source: line.source,
            text: line.text + &line.backtrace,
            caller: caller.map(|it| it.to_string()),
            after_offset: offset.map(|it| it.0),
        });
    }

    /// Oldest first.
    pub fn after(&self, time: i64) -> Vec<ModuleLine> {
        let Lines {
            latest,
            older_errors,
            ..
        } = &*self.lines();
        let older = older_errors.values().flatten();
        let mut lines = Vec::from_iter(older.filter(|it| it.time > time).cloned());
        lines.sort_by_key(|it| it.time);
        lines.extend(
            latest
                .range(latest.partition_point(|it| it.time <= time)..)
                .cloned(),
        );
        lines
    }

    fn lines(&self) -> MutexGuard<'_, Lines> {
        self.lines.lock().expect("a panic ends the process")
    }
}

#[cfg(test)]
mod tests {
    use worldkeep_logic::Level;

    use super::*;

    fn log(to: &ModuleLog, source: &str, text: &str) {
        to.push(LogLine {
            level: Level::Error,
            source: source.into(),
            text: text.into(),
            backtrace: String::new(),
            failed_at: None,
        });
    }

    fn texts(log: &ModuleLog) -> Vec<String> {
        Vec::from_iter(log.after(0).into_iter().map(|it| it.text))
    }

    #[test]
    fn one_calls_flood_hides_no_other_calls_error_even_after_a_restart() {
        let (directory, first) = (tempfile::tempdir().unwrap(), ModuleLog::default());
        first.open_file(directory.path()).unwrap();
        log(&first, "buy", "rare");
        for number in 0..30_000 {
            log(&first, "tick", &format!("{number:>400}"));
            if number % 1000 == 0 {
                first.save().unwrap();
            }
        }
        first.save().unwrap();
        let kept = texts(&first);
        assert_eq!(
            (&*kept[0], kept.len()),
            ("rare", 1 + OLDER_ERRORS_MAX + ModuleLine::KEPT_MAX)
        );
        assert!(directory.path().join(file::NAME).metadata().unwrap().len() < 8 << 20);
        let second = ModuleLog::default();
        second.open_file(directory.path()).unwrap();
        assert_eq!(second.after(0), first.after(0));
    }

    #[test]
    fn a_file_that_is_cut_or_garbled_anywhere_loses_only_those_lines() {
        let (directory, first) = (tempfile::tempdir().unwrap(), ModuleLog::default());
        first.open_file(directory.path()).unwrap();
        log(&first, "buy", "one");
        log(&first, "buy", "two");
        first.save().unwrap();
        let path = directory.path().join(file::NAME);
        let whole = std::fs::read(&path).unwrap();
        for (at, is_cut) in (0..whole.len()).flat_map(|at| [(at, true), (at, false)]) {
            let rest = if is_cut { &[][..] } else { &whole[at + 1..] };
            std::fs::write(&path, [&whole[..at], &[0xff], rest].concat()).unwrap();
            let (second, third) = (ModuleLog::default(), ModuleLog::default());
            second.open_file(directory.path()).unwrap();
            log(&second, "buy", "three");
            second.save().unwrap();
            third.open_file(directory.path()).unwrap();
            let kept = texts(&third).join(" ");
            assert!(
                ["one two three", "one three", "two three", "three"].contains(&&*kept),
                "{kept}"
            );
        }
    }
}
