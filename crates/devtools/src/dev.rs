//! Rebuilds and republishes a module whenever its source changes, and shows its log.
//!
//! A build or a publish that fails is reported, and the world keeps running the last good module.

use crate::build::{BuildError, Reuse, build_crate};
use crate::watched::{Fingerprint, add_package, fingerprint};
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant, SystemTime};
use std::{fs, thread};
use xxhash_rust::xxh3::xxh3_64;

/// Files are polled: a module has few, and that works on every file system and with every editor.
const POLL_PERIOD: Duration = Duration::from_millis(100);

/// Why a module is not known to be published.
pub struct PublishFailure {
    pub reason: String,
    pub may_have_run: bool,
}

/// The running world that [`dev`] publishes to.
pub trait DevWorld {
    /// Returns the migration's report.
    fn publish(&mut self, module: &[u8]) -> Result<String, PublishFailure>;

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
    let mut game = Game::default();
    let mut sources = Fingerprint::new();
    while !stop.load(Ordering::Relaxed) {
        // A save can be several writes, so wait for one quiet period.
        let earlier = std::mem::replace(&mut sources, fingerprint(&game.watched));
        if sources == earlier && game.built.as_ref() != Some(&sources) {
            let started = Instant::now();
            let outcome = match game.build(directory, &sources) {
                Ok(module) => game.publish(world, module, started),
                Err(error @ BuildError::Compilation(_)) => format!("Not published: {error}"),
                // No edit could put this right.
                Err(error) => return Err(io::Error::other(error)),
            };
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

#[derive(Default)]
struct Game {
    watched: BTreeSet<PathBuf>,
    /// What Cargo listed after any build that succeeded, since one that fails lists nothing.
    inputs: BTreeSet<PathBuf>,
    /// The files as the last build is known to have read them.
    built: Option<Fingerprint>,
    /// The files as that build left them, if Cargo will see by their times what changed during it.
    left: Option<Fingerprint>,
    /// Hashes of the files when it began, and of the module if it made one.
    hashes: (BTreeMap<PathBuf, Option<u64>>, Option<u64>),
    /// The module that the world is known to run.
    published: Option<Vec<u8>>,
}

impl Game {
    /// A file that changes during a build may have been saved, or written by a build script.
    /// Either way another build follows, until one changes nothing.
    fn build(&mut self, directory: &Path, sources: &Fingerprint) -> Result<Vec<u8>, BuildError> {
        // Built from nothing, a script that writes the time to a file would run for ever.
        let reuse = match self.left.as_ref() == Some(sources) {
            true => Reuse::ByFileTimes,
            false => Reuse::NoLocalPackage,
        };
        self.watch(directory);
        let (started, mut built) = (Some(SystemTime::now()), fingerprint(&self.watched));
        let contents = BTreeMap::from_iter(built.keys().map(|file| (file.clone(), hash(file))));
        let module = build_crate(directory, reuse).map(|build| {
            self.inputs.extend(build.inputs);
            build.module
        });
        self.watch(directory);
        let left = fingerprint(&self.watched);
        // A file that is no longer watched has not been deleted.
        built.retain(|file, _| left.contains_key(file) || !file.exists());
        // A rewrite with equal contents may be a save that was undone while the build read it.
        // It is taken for a script's only if the build before began and ended as this one did.
        let hashes = (contents.clone(), module.as_deref().ok().map(xxh3_64));
        let is_repeat = std::mem::replace(&mut self.hashes, hashes) == self.hashes;
        let mut are_times_new = built.keys().all(|file| left.contains_key(file));
        for (file, &stamp) in &left {
            let is_new = stamp.0 >= started;
            let was_read = match contents.get(file) {
                // Cargo writes this itself.
                _ if file.ends_with("Cargo.lock") => true,
                Some(_) if built[file] == stamp => true,
                Some(before) => is_repeat && *before == hash(file),
                None => !is_new && self.inputs.iter().any(|input| file.starts_with(input)),
            };
            match was_read {
                true => drop(built.insert(file.clone(), stamp)),
                false => are_times_new &= is_new,
            }
        }
        (self.built, self.left) = (Some(built), are_times_new.then_some(left));
        module
    }

    fn watch(&mut self, directory: &Path) {
        self.watched.clear();
        add_package(directory, &mut self.watched);
        self.watched.extend(self.inputs.iter().cloned());
    }

    /// Says what happened.
    fn publish(&mut self, world: &mut impl DevWorld, module: Vec<u8>, started: Instant) -> String {
        if self.published.as_ref() == Some(&module) {
            return "The module has not changed.".into();
        }
        match world.publish(&module) {
            Ok(report) => {
                self.published = Some(module);
                let (time, report) = (started.elapsed(), report.trim_end());
                format!("Built and published in {time:.1?}.\n{report}")
            }
            Err(failure) if failure.may_have_run => {
                self.published = None;
                format!("It may or may not be published: {}", failure.reason)
            }
            Err(PublishFailure { reason, .. }) => {
                let cause = reason.trim_start_matches("the module was not published: ");
                format!("Not published: {cause}")
            }
        }
    }
}

fn hash(file: &Path) -> Option<u64> {
    fs::read(file).ok().as_deref().map(xxh3_64)
}
