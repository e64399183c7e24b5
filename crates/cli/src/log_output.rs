//! Writes the log to standard error from a thread of its own.
//!
//! Whatever collects the log can stop reading. That costs lines, and must not stop a node.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::sync::{Condvar, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use tracing::{Level, Metadata};
use tracing_subscriber::fmt::MakeWriter;

use crate::terminal::printable_line;

const WAITING_BYTES_MAX: usize = 4 << 20;
/// Once a line has waited this long, nobody waits for the reader any more.
const PATIENCE: Duration = Duration::from_secs(1);

pub static LOG_OUTPUT: LogOutput = LogOutput::new();

pub struct LogOutput {
    waiting: Mutex<Waiting>,
    changed: Condvar,
}

struct Waiting {
    /// The first may be being written.
    lines: VecDeque<(String, Instant)>,
    bytes: usize,
    dropped: u64,
}

impl LogOutput {
    const fn new() -> Self {
        LogOutput {
            waiting: Mutex::new(Waiting {
                lines: VecDeque::new(),
                bytes: 0,
                dropped: 0,
            }),
            changed: Condvar::new(),
        }
    }

    /// Never returns. Lines that cannot be written are lost.
    pub fn copy_to(&self, mut reader: impl Write) {
        loop {
            let waiting = self
                .changed
                .wait_while(self.waiting(), |it| it.lines.is_empty());
            let line = std::mem::take(&mut waiting.expect("no holder panics").lines[0].0);
            _ = reader.write_all(line.as_bytes());
            let mut waiting = self.waiting();
            waiting.lines.pop_front();
            waiting.bytes -= line.len();
            let dropped = (waiting.lines.is_empty()).then(|| std::mem::take(&mut waiting.dropped));
            drop(waiting);
            self.changed.notify_all();
            if let Some(dropped @ 1..) = dropped {
                tracing::warn!("{dropped} lines of this log were dropped, since nothing read them");
            }
        }
    }

    /// Waits until all lines are written, unless the reader is far behind.
    pub fn flush(&self) {
        let waiting = self.waiting();
        if let Some((_, since)) = waiting.lines.front() {
            let patience = PATIENCE.saturating_sub(since.elapsed());
            drop((self.changed).wait_timeout_while(waiting, patience, |it| !it.lines.is_empty()));
        }
    }

    pub fn push(&self, line: String) {
        let mut waiting = self.waiting();
        if waiting.bytes < WAITING_BYTES_MAX {
            waiting.bytes += line.len();
            waiting.lines.push_back((line, Instant::now()));
            self.changed.notify_all();
        } else {
            waiting.dropped += 1;
        }
    }

    fn waiting(&self) -> MutexGuard<'_, Waiting> {
        self.waiting.lock().expect("no holder panics")
    }
}

/// Takes one event in one write, and keeps it on one line.
pub struct EventOutput {
    log: &'static LogOutput,
    /// An error may be the last that the process says.
    is_error: bool,
}

impl MakeWriter<'_> for &'static LogOutput {
    type Writer = EventOutput;

    fn make_writer(&self) -> EventOutput {
        let (log, is_error) = (*self, false);
        EventOutput { log, is_error }
    }

    fn make_writer_for(&self, event: &Metadata<'_>) -> EventOutput {
        let (log, is_error) = (*self, *event.level() == Level::ERROR);
        EventOutput { log, is_error }
    }
}

impl Write for EventOutput {
    fn write(&mut self, event: &[u8]) -> io::Result<usize> {
        let text = String::from_utf8_lossy(event);
        (self.log).push(printable_line(text.strip_suffix('\n').unwrap_or(&text)) + "\n");
        if self.is_error {
            self.log.flush();
        }
        Ok(event.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io::BufRead;

    #[test]
    fn a_reader_that_stops_costs_lines_and_holds_nobody_up() {
        static LOG: LogOutput = LogOutput::new();
        let (reader, pipe) = io::pipe().unwrap();
        std::thread::spawn(|| LOG.copy_to(pipe));
        for number in 0..10_000 {
            let (log, is_error) = (&LOG, true);
            let event = format!("{number:<1000}\n");
            (EventOutput { log, is_error }.write_all(event.as_bytes())).unwrap();
        }
        let kept = 10_000 - LOG.waiting().dropped as usize;
        assert!((4000..6000).contains(&kept), "{kept}");
        let lines = io::BufReader::new(reader).lines().take(kept);
        assert!(
            lines
                .map(|line| line.unwrap().trim().parse())
                .eq((0..kept).map(Ok))
        );
    }
}
