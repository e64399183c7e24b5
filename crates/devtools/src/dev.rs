//! Rebuilds and republishes a module whenever its source changes, and shows its log.
//!
//! A build or a publish that fails is reported, and the world keeps running the last good module.

use crate::build::{BuildError, Cargo, Findings, Reuse};
use crate::script_inputs::ScriptInputs;
use crate::script_outputs::ScriptOutputs;
use crate::typescript;
use crate::watched::{Fingerprint, Stamp, add_package, fingerprint};
use std::collections::BTreeSet;
use std::io::{self, Write};
use std::path::{Component, Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant, SystemTime};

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

/// Publishes the game in `directory` now and after each save, until `stop` is set.
pub fn dev(
    directory: &Path,
    world: &mut impl DevWorld,
    out: &mut impl Write,
    stop: &AtomicBool,
) -> io::Result<()> {
    let mut game = Game::default();
    let (mut sources, mut script_inputs) = (Fingerprint::new(), ScriptInputs::default());
    while !stop.load(Ordering::Relaxed) {
        // A save can be several writes, so wait for one quiet period.
        let earlier = std::mem::replace(&mut sources, fingerprint(&game.watched));
        if sources == earlier
            && (game.built.as_ref() != Some(&sources) || script_inputs.have_changed(&sources))
        {
            let (started, started_at, mut findings) =
                (Instant::now(), SystemTime::now(), Findings::default());
            let outcome = match game.build(directory, &mut findings) {
                Ok(module) => game.publish(world, module, started),
                Err(error @ BuildError::Compilation(_)) => format!("Not published: {error}"),
                // No edit could put this right.
                Err(error) => return Err(io::Error::other(error)),
            };
            for file in game.outputs.presumed().filter(|_| game.built.is_some()) {
                let file = file.display();
                writeln!(
                    out,
                    "{file} changes during every build, so it counts as a build script's output."
                )?;
            }
            writeln!(
                out,
                "{outcome}\nWatching {} for changes.",
                directory.display()
            )?;
            if !findings.script_inputs.is_empty() {
                // Lets those lines reach a log that may be among the files.
                out.flush()?;
                thread::sleep(POLL_PERIOD);
            }
            script_inputs.watch(findings.script_inputs, started_at);
        }
        for line in world.new_log_lines().map_err(io::Error::other)? {
            writeln!(out, "{line}")?;
        }
        out.flush()?;
        thread::sleep(POLL_PERIOD);
    }
    Ok(())
}

/// The compiler names an included file as `src/../map`.
fn lies_in(file: &Path, directory: &Path) -> bool {
    file.strip_prefix(directory)
        .is_ok_and(|rest| !rest.components().any(|it| it == Component::ParentDir))
}

#[derive(Default)]
struct Game {
    watched: BTreeSet<PathBuf>,
    /// Those of every build so far, since one that fails lists only a few.
    inputs: BTreeSet<PathBuf>,
    /// The files that the last build read, unless one changed under it.
    built: Option<Fingerprint>,
    outputs: ScriptOutputs,
    /// The module that the world is known to run.
    published: Option<Vec<u8>>,
}

impl Game {
    /// Another build follows if any file changes during this one, unless it is a build script's output.
    fn build(&mut self, directory: &Path, findings: &mut Findings) -> Result<Vec<u8>, BuildError> {
        let cargo = (!typescript::is_game(directory))
            .then(|| Cargo::new(directory))
            .transpose()?;
        self.watch(directory);
        let (started, mut before) = (SystemTime::now(), fingerprint(&self.watched));
        let module = match cargo {
            None => typescript::build(directory, findings),
            Some(cargo) => cargo.prepare(Reuse::NoLocalPackage).and_then(|_lock| {
                // Cargo has written these by now, so any later change is someone else's.
                let locks = self.watched.iter().filter(|it| it.ends_with("Cargo.lock"));
                before.extend(fingerprint(&locks.cloned().collect()));
                cargo.build(findings)
            }),
        };
        let watched_before = std::mem::take(&mut self.watched);
        self.inputs.extend(findings.inputs.drain(..));
        self.watch(directory);
        let after = fingerprint(&self.watched);

        let has_changed = |&(file, stamp): &(&PathBuf, &Stamp)| match before.get(file) {
            Some(old) => old != stamp,
            None => stamp.changed >= started || watched_before.iter().any(|it| lies_in(file, it)),
        };
        let mut is_current = before.keys().all(|file| after.contains_key(file));
        let changed = Fingerprint::from_iter(
            after
                .iter()
                .filter(has_changed)
                .map(|(file, stamp)| (file.clone(), *stamp)),
        );
        is_current &= self.outputs.explain(&changed, findings);
        if module.is_ok() {
            let unchanged = after.keys().filter(|file| !changed.contains_key(*file));
            self.outputs.rule_out(unchanged, findings);
        }
        self.built = is_current.then_some(after);
        module
    }

    fn watch(&mut self, directory: &Path) {
        self.watched.clear();
        match typescript::is_game(directory) {
            true => typescript::add_sources(directory, &mut self.watched),
            false => add_package(directory, &mut self.watched),
        }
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
