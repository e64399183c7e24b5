//! Rebuilds and republishes a module whenever its source changes, and shows its log.
//!
//! A build or a publish that fails is reported, and the world keeps running the last good module.

use crate::{BuildError, build_module};
use std::collections::BTreeMap;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant, SystemTime};
use std::{fs, thread};

/// Files are polled: a module has few, and that works on every file system and with every editor.
const POLL_PERIOD: Duration = Duration::from_millis(100);
const WATCHED: [&str; 3] = ["src", "Cargo.toml", "build.rs"];

/// The running world that [`dev`] publishes to.
pub trait DevWorld {
    /// Returns the migration's report, or why the module was not published.
    fn publish(&mut self, module: &[u8]) -> Result<String, String>;

    /// The module's log since the last time. An error ends [`dev`].
    fn new_log_lines(&mut self) -> Result<Vec<String>, String>;
}

/// Publishes the crate in `directory` now and after each save, until `stop` is set.
pub fn dev(
    directory: &Path,
    world: &mut impl DevWorld,
    out: &mut impl Write,
    stop: &AtomicBool,
) -> io::Result<()> {
    let mut built = None;
    let mut published = Vec::new();
    let mut sources = fingerprint(directory);
    while !stop.load(Ordering::Relaxed) {
        // A save can be several writes, so wait for one quiet period.
        let earlier = std::mem::replace(&mut sources, fingerprint(directory));
        if sources == earlier && built.as_ref() != Some(&sources) {
            built = Some(earlier);
            let outcome = rebuild(directory, world, &mut published)?;
            writeln!(
                out,
                "{outcome}\nWatching {} for changes.",
                directory.display()
            )?;
        }
        for line in world.new_log_lines().map_err(io::Error::other)? {
            writeln!(out, "{line}")?;
        }
        out.flush()?;
        thread::sleep(POLL_PERIOD);
    }
    Ok(())
}

/// Says what happened. It is an error only if no edit could put it right.
fn rebuild(
    directory: &Path,
    world: &mut impl DevWorld,
    published: &mut Vec<u8>,
) -> io::Result<String> {
    let started = Instant::now();
    let module = match build_module(directory) {
        Ok(module) if module == *published => return Ok("The module has not changed.".into()),
        Ok(module) => module,
        Err(error @ BuildError::Compilation(_)) => return Ok(format!("Not published: {error}")),
        Err(error) => return Err(io::Error::other(error)),
    };
    Ok(match world.publish(&module) {
        Ok(report) => {
            *published = module;
            format!(
                "Built and published in {:.1?}.\n{}",
                started.elapsed(),
                report.trim_end()
            )
        }
        Err(reason) => {
            let cause = reason.trim_start_matches("the module was not published: ");
            format!("Not published: {cause}")
        }
    })
}

type Fingerprint = BTreeMap<PathBuf, (Option<SystemTime>, u64)>;

/// Files that vanish or cannot be read are left out, which is a change like any other.
fn fingerprint(directory: &Path) -> Fingerprint {
    let mut files = Fingerprint::new();
    let mut pending = Vec::from(WATCHED.map(|name| directory.join(name)));
    while let Some(path) = pending.pop() {
        match fs::metadata(&path) {
            Ok(metadata) if metadata.is_dir() => {
                let entries = fs::read_dir(&path).into_iter().flatten().flatten();
                // Editors keep their swap files hidden.
                let visible =
                    entries.filter(|entry| !entry.file_name().as_encoded_bytes().starts_with(b"."));
                pending.extend(visible.map(|entry| entry.path()));
            }
            Ok(metadata) => drop(files.insert(path, (metadata.modified().ok(), metadata.len()))),
            Err(_) => {}
        }
    }
    files
}
