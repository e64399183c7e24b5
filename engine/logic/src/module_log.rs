//! The module's log, from the call that wrote it until the writer takes it.

use crate::Level;
use crate::backtrace::Rations;
use crate::limits::{LOG_LINE_BYTES_MAX, LOG_LINES_MAX};
use worldkeep_schema::{Identity, Offset, Timestamp};

#[derive(Clone, Debug, Eq, PartialEq)]
pub struct LogLine {
    pub level: Level,
    /// The name of the call or hook.
    pub source: String,
    pub text: String,
    /// For a failure, the game's own lines, in words that follow the text. It may be empty.
    pub backtrace: String,
    /// For a call's failure: its caller, and the latest commit that it saw.
    pub failed_at: Option<(Identity, Offset)>,
}

#[derive(Default)]
pub(crate) struct ModuleLog {
    pub lines: Vec<LogLine>,
    /// Of the running entry, whose name is looked up only if there are any.
    pending: Vec<(Level, String, String)>,
    /// Set if the last of those tells how the entry failed.
    pub failed_at: Option<(Identity, Offset)>,
    /// Set by a runtime at each fault.
    pub backtrace: String,
    rations: Rations,
}

impl ModuleLog {
    pub fn write(&mut self, level: Level, text: &[u8]) {
        if self.pending.len() < LOG_LINES_MAX {
            self.pending.push((level, line_text(text), String::new()));
        } else if self.pending.len() == LOG_LINES_MAX {
            let notice = format!("lines after the first {LOG_LINES_MAX} were dropped");
            self.pending.push((Level::Warn, notice, String::new()));
        }
    }

    /// Unlike other lines, this is never dropped.
    pub fn write_failure(&mut self, text: String, now: Timestamp) {
        let is_shown = self.rations.allow(&self.backtrace, now);
        let backtrace = if is_shown { &self.backtrace } else { "" };
        self.pending.push((Level::Error, text, backtrace.into()));
    }

    /// The entry will run again, and write its lines again.
    pub fn forget_entry(&mut self) {
        self.pending.clear();
        self.failed_at = None;
    }

    #[inline]
    pub fn end_entry<'a>(&mut self, source: impl Fn() -> &'a str) {
        if self.pending.is_empty() {
            return;
        }
        let lines = self
            .pending
            .drain(..)
            .map(|(level, text, backtrace)| LogLine {
                level,
                source: source().into(),
                text,
                backtrace,
                failed_at: None,
            });
        self.lines.extend(lines);
        self.lines.last_mut().expect("there was one").failed_at = self.failed_at.take();
    }
}

pub(crate) fn line_text(bytes: &[u8]) -> String {
    String::from_utf8_lossy(&bytes[..bytes.len().min(LOG_LINE_BYTES_MAX)]).into()
}
