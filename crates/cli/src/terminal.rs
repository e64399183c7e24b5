//! Output and Ctrl-C.

use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::{flag, low_level};

/// What a shell reports for a program that Ctrl-C ended.
const INTERRUPTED: i32 = 130;

static OUTPUT_CLOSED: AtomicBool = AtomicBool::new(false);

/// A reader that has gone does not end the command, whose work and exit status are still wanted.
pub fn print_line(line: std::fmt::Arguments<'_>) {
    match writeln!(io::stdout(), "{line}") {
        Ok(()) => {}
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => {
            OUTPUT_CLOSED.store(true, Ordering::Relaxed)
        }
        Err(error) => {
            progress(&format!("error: cannot write the output: {error}"));
            std::process::exit(1)
        }
    }
}

/// For commands that do nothing but print, and so can stop when nobody reads.
pub fn output_is_closed() -> bool {
    OUTPUT_CLOSED.load(Ordering::Relaxed)
}

/// For such a command that writes by itself, whose error may only say that nobody reads.
pub fn unless_unread(result: anyhow::Result<()>) -> anyhow::Result<()> {
    let is_unread = |error: &io::Error| error.kind() == io::ErrorKind::BrokenPipe;
    result.or_else(|error| {
        error
            .downcast_ref()
            .is_some_and(is_unread)
            .then_some(())
            .ok_or(error)
    })
}

pub fn progress(line: &str) {
    _ = writeln!(io::stderr(), "{line}");
}

/// Players' text must not be able to steer an operator's terminal, start a line of its own, or
/// reorder one. The escapes are JSON's, so a JSON text keeps its meaning.
pub fn printable_line(text: &str) -> String {
    let mut line = String::with_capacity(text.len());
    for c in text.chars() {
        match c {
            '\n' => line += "\\n",
            '\r' => line += "\\r",
            '\t' => line += "\\t",
            // The controls, the separators of lines and paragraphs, and the marks and overrides of direction.
            '\0'..='\x1f'
            | '\x7f'..='\u{9f}'
            | '\u{61c}'
            | '\u{200e}'..='\u{200f}'
            | '\u{2028}'..='\u{202e}'
            | '\u{2066}'..='\u{2069}' => line += &format!("\\u{:04x}", u32::from(c)),
            _ => line.push(c),
        }
    }
    line
}

/// For messages whose line breaks are the program's own.
pub fn printable(text: &str) -> String {
    let lines: Vec<_> = text.split('\n').map(printable_line).collect();
    lines.join("\n")
}

/// What the program says when it fails.
pub fn error_line(error: &anyhow::Error) -> String {
    format!("error: {}", printable(&format!("{error:#}")))
}

/// Prints rows in aligned columns.
pub fn print_table(rows: &[Vec<String>]) {
    let cell = |text: &String| printable_line(text);
    let rows: Vec<Vec<_>> = rows
        .iter()
        .map(|row| row.iter().map(cell).collect())
        .collect();
    let width = |column| {
        rows.iter()
            .filter_map(|row| row.get(column))
            .map(|cell: &String| cell.chars().count())
            .max()
    };
    let widths: Vec<_> = (0..).map_while(width).map(|width| width.min(60)).collect();
    for row in &rows {
        let cells: Vec<_> = row
            .iter()
            .zip(&widths)
            .map(|(cell, width)| format!("{cell:width$}"))
            .collect();
        show!("{}", cells.join("  ").trim_end());
    }
}

/// Set by the first SIGINT or SIGTERM. A second ends the program at once.
pub fn stop_flag() -> io::Result<Arc<AtomicBool>> {
    let stop = Arc::new(AtomicBool::new(false));
    let (began, first) = (Instant::now(), Arc::new(AtomicU64::new(u64::MAX)));
    for signal in [SIGINT, SIGTERM] {
        let first = Arc::clone(&first);
        let end_if_second = move || {
            let now = began.elapsed().as_millis() as u64;
            let since_first = now.saturating_sub(first.fetch_min(now, Ordering::Relaxed));
            if Duration::from_millis(since_first) >= worldkeep_node::SAME_STOP_REQUEST {
                low_level::exit(INTERRUPTED);
            }
        };
        // SAFETY: a handler may read the clock, use an atomic and call `_exit`.
        unsafe { low_level::register(signal, end_if_second) }?;
        flag::register(signal, Arc::clone(&stop))?;
    }
    Ok(stop)
}
