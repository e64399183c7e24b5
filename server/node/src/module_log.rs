//! The latest lines that game logic logged on this node.

use std::collections::VecDeque;
use std::sync::{Mutex, MutexGuard};

use worldkeep_api::ModuleLine;
use worldkeep_logic::LogLine;

use crate::clock;

/// The writer only pushes here. Another thread copies the lines to the node's log, which may block.
#[derive(Default)]
pub(crate) struct ModuleLog(Mutex<VecDeque<ModuleLine>>);

impl ModuleLog {
    pub fn push(&self, line: LogLine) {
        let mut lines = self.lines();
        let time = clock::read()
            .wall
            .0
            .max(lines.back().map_or(0, |last| last.time + 1));
        if lines.len() == ModuleLine::KEPT_MAX {
            lines.pop_front();
        }
        let level = format!("{:?}", line.level).to_lowercase();
        lines.push_back(ModuleLine {
            time,
            level,
            source: line.source,
            text: line.text + &line.backtrace,
        });
    }

    pub fn after(&self, time: i64) -> Vec<ModuleLine> {
        let lines = self.lines();
        lines
            .range(lines.partition_point(|line| line.time <= time)..)
            .cloned()
            .collect()
    }

    fn lines(&self) -> MutexGuard<'_, VecDeque<ModuleLine>> {
        self.0.lock().expect("a panic ends the process")
    }
}
