//! A voter's module log as lines of JSON in its data directory. The file is never synced, since the
//! voter's log needs the disk, and nothing depends on it.

use std::fs::{File, OpenOptions};
use std::io::{self, Read, Write};
use std::path::Path;
use std::sync::MutexGuard;
use std::time::SystemTime;

use worldkeep_api::ModuleLine;
use worldkeep_system::OwnerOnly;

use super::ModuleLog;
use crate::clock;

pub(super) const NAME: &str = "module-log.jsonl";
/// It is written afresh once it has grown by this much.
const GROWTH_BYTES_MAX: u64 = 4 << 20;

pub(super) struct LogFile {
    file: File,
    /// The time of the last line that it has.
    saved_until: i64,
    added_bytes: u64,
}

impl ModuleLog {
    /// Takes in the lines of earlier runs. Returns when the last of those was seen to be running.
    pub fn open_file(&self, directory: &Path) -> io::Result<Option<SystemTime>> {
        let path = directory.join(NAME);
        let last_seen = path.metadata().and_then(|it| it.modified()).ok();
        let mut options = OpenOptions::new();
        let mut file = (options.read(true).append(true).create(true).owner_only()).open(path)?;
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        let saved = bytes.split(|&it| it == b'\n');
        let saved =
            Vec::from_iter(saved.filter_map(|it| serde_json::from_slice::<ModuleLine>(it).ok()));

        let mut lines = self.lines();
        let new = std::mem::take(&mut lines.latest);
        // Times must rise, whatever the clock has done meanwhile.
        let (mut last, end) = (0, new.front().map_or(clock::read().wall.0, |it| it.time));
        for line in saved {
            if (last + 1..end).contains(&line.time) {
                last = line.time;
                lines.push(line);
            }
        }
        new.into_iter().for_each(|line| lines.push(line));
        drop(lines);
        // The first save writes it afresh, without a line that was cut short.
        *self.file() = Some(LogFile {
            file,
            saved_until: 0,
            added_bytes: GROWTH_BYTES_MAX,
        });
        Ok(last_seen)
    }

    /// Adds the new lines to the file. Its time of change then tells that the node was still running.
    pub fn save(&self) -> io::Result<()> {
        let Some(log) = &mut *self.file() else {
            return Ok(());
        };
        let is_afresh = log.added_bytes >= GROWTH_BYTES_MAX;
        if is_afresh {
            log.file.set_len(0)?;
            log.saved_until = 0;
        }
        let (lines, mut bytes) = (self.after(log.saved_until), Vec::new());
        for line in &lines {
            serde_json::to_writer(&mut bytes, line)?;
            bytes.push(b'\n');
        }
        let written = log.file.write_all(&bytes);
        log.saved_until = lines.last().map_or(log.saved_until, |it| it.time);
        log.added_bytes = match (&written, is_afresh) {
            (Err(_), _) => GROWTH_BYTES_MAX,
            (Ok(()), true) => 0,
            (Ok(()), false) => log.added_bytes + bytes.len() as u64,
        };
        written.and(log.file.set_modified(SystemTime::now()))
    }

    /// For a purge, since a line may quote a row that has been erased.
    pub fn erase(&self) -> io::Result<()> {
        let (mut file, mut lines) = (self.file(), self.lines());
        (lines.latest, lines.older_errors) = Default::default();
        drop(lines);
        let Some(log) = &mut *file else {
            return Ok(());
        };
        log.file.set_len(0)?;
        log.file.sync_data()
    }

    fn file(&self) -> MutexGuard<'_, Option<LogFile>> {
        self.file.lock().expect("a panic ends the process")
    }
}
