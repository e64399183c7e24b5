//! Checks Worldkeep's promises from outside. `docs/reference/promises.md` lists them.
//!
//! It knows the product only by its documents, its command line and its two public protocols.

mod client;
mod cluster;
mod faults;
mod limits;
mod load;
mod record;
mod run;
mod target;
mod verify;

use anyhow::{Result, ensure};
use clap::Parser;
use clap::builder::PossibleValuesParser;
use faults::CHAPTERS;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Mutex;
use std::thread;
use std::time::Duration;

/// Checks Worldkeep's promises from outside, under faults.
#[derive(Parser)]
struct Options {
    /// Run only these chapters
    #[arg(value_parser = PossibleValuesParser::new(CHAPTERS.iter().map(|chapter| chapter.name)))]
    chapters: Vec<String>,
    /// Chooses the calls, the order of faults and their victims. Timing still varies
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// How many times each chapter goes through its faults
    #[arg(long, default_value_t = 1)]
    rounds: u32,
    /// How many chapters run at once
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u32).range(1..))]
    jobs: u32,
    /// Cause no faults: only play on these nodes (HOST:PORT, no TLS) of a new, empty world, and check
    #[arg(
        long,
        value_delimiter = ',',
        requires = "keys",
        conflicts_with = "chapters"
    )]
    nodes: Vec<String>,
    /// The directory of that world's keys
    #[arg(long, requires = "nodes")]
    keys: Option<PathBuf>,
    /// How long to play there. All nodes must be back within two minutes of the end
    #[arg(long, default_value_t = 60, requires = "nodes")]
    seconds: u64,
}

fn main() -> ExitCode {
    match check(Options::parse()) {
        Ok(()) => {
            println!("Every check passed.");
            ExitCode::SUCCESS
        }
        Err(error) => {
            println!("FAILED: {error:#}");
            ExitCode::FAILURE
        }
    }
}

fn check(options: Options) -> Result<()> {
    if let Some(keys) = &options.keys {
        let target = target::Target::new(keys, options.nodes)?;
        return run::observe(&target, Duration::from_secs(options.seconds), options.seed);
    }
    let is_chosen = |name: &str| {
        options.chapters.is_empty() || options.chapters.iter().any(|chosen| chosen == name)
    };
    let waiting = Mutex::new(CHAPTERS.iter().filter(|chapter| is_chosen(chapter.name)));
    let next = || waiting.lock().unwrap().next();
    let failed = Mutex::new(Vec::new());
    thread::scope(|scope| {
        for _ in 0..options.jobs {
            scope.spawn(|| {
                while let Some(chapter) = next() {
                    if let Err(error) = run::play(chapter, options.seed, options.rounds) {
                        println!("{}: FAILED: {error:#}", chapter.name);
                        failed.lock().unwrap().push(chapter.name);
                    }
                }
            });
        }
    });
    let failed = failed.into_inner()?;
    ensure!(
        failed.is_empty(),
        "{}, with --seed {}",
        failed.join(", "),
        options.seed
    );
    Ok(())
}
