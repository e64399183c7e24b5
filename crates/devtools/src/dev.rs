//! Rebuilds and republishes a module whenever its source changes, and shows its log.
//!
//! A build or a publish that fails is reported, and the world keeps running the last good module.

use crate::build::{BuildError, LOCK_FILE, build_crate};
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant, SystemTime};
use std::{fs, thread};

/// Files are polled: a module has few, and that works on every file system and with every editor.
const POLL_PERIOD: Duration = Duration::from_millis(100);
/// Of the game and of each path dependency, besides the files that Cargo lists.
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
    let mut watched = BTreeSet::from(WATCHED.map(|name| directory.join(name)));
    let mut sources = fingerprint(&watched);
    while !stop.load(Ordering::Relaxed) {
        // A save can be several writes, so wait for one quiet period.
        let earlier = std::mem::replace(&mut sources, fingerprint(&watched));
        if sources == earlier && built.as_ref() != Some(&sources) {
            let (started, known) = (Some(SystemTime::now()), watched.clone());
            let outcome = rebuild(directory, world, &mut published, &mut watched)?;
            // A file that the build has made known is in it, unless it was saved meanwhile.
            let mut seen = fingerprint(watched.difference(&known));
            seen.retain(|_, (modified, _)| *modified < started);
            seen.extend(earlier);
            built = Some(seen);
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
    watched: &mut BTreeSet<PathBuf>,
) -> io::Result<String> {
    let started = Instant::now();
    let (module, build) = match build_crate(directory) {
        Ok(built) => built,
        Err(error @ BuildError::Compilation(_)) => return Ok(format!("Not published: {error}")),
        Err(error) => return Err(io::Error::other(error)),
    };
    watched.extend(build.listed()?);
    for package in build.local_packages().values() {
        watched.extend(WATCHED.map(|name| package.join(name)));
    }
    if module == *published {
        return Ok("The module has not changed.".into());
    }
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
fn fingerprint<'a>(watched: impl IntoIterator<Item = &'a PathBuf>) -> Fingerprint {
    let mut files = Fingerprint::new();
    let mut pending = Vec::from_iter(watched.into_iter().cloned());
    while let Some(path) = pending.pop() {
        match fs::metadata(&path) {
            // A build script may name a directory that holds the build's own.
            Ok(_) if path.join(LOCK_FILE).exists() => {}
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
