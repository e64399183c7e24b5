//! The simulator's command line.

use std::io::Write;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use clap::Parser;
use worldkeep_sim::{Report, Tally, run_seed, run_seeds};

/// With the allocator of the C library, a sixth of a run goes to allocating.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PROGRESS_PERIOD: Duration = Duration::from_secs(15);

/// Unlike `println!`, does not panic when a reader such as `head` has left.
macro_rules! say {
    ($($line:tt)+) => {
        drop(writeln!(std::io::stdout(), $($line)+))
    };
}

/// Checks Worldkeep's promises on simulated clusters. Exits with 0 only if every seed passes.
#[derive(Parser)]
#[command(name = "sim", bin_name = "./sim")]
struct Arguments {
    /// One seed, or a range: A..B leaves B out, and A..=B does not.
    #[arg(long, value_parser = parse_seeds, default_value = "0..1000")]
    seeds: Range<u64>,
    /// How many seeds to run at once [default: the number of cores]
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Prints every step, and runs the seeds one after another.
    #[arg(long)]
    trace: bool,
    /// Prints how often each fault and each kind of event occurred.
    #[arg(long)]
    counts: bool,
}

fn parse_seeds(text: &str) -> Result<Range<u64>, String> {
    let number = |text: &str| {
        text.trim()
            .parse::<u64>()
            .map_err(|_| format!("`{text}` is not a seed; write 7 or 0..1000"))
    };
    let after = |last: &str| {
        number(last)?
            .checked_add(1)
            .ok_or("the last seed is too large".to_string())
    };
    let seeds = match (text.split_once("..="), text.split_once("..")) {
        (Some((first, last)), _) => number(first)?..after(last)?,
        (_, Some((first, end))) => number(first)?..number(end)?,
        _ => number(text)?..after(text)?,
    };
    if seeds.is_empty() {
        Err("the range holds no seed; A..B leaves B out".into())
    } else {
        Ok(seeds)
    }
}

#[derive(Default)]
struct Summary {
    runs: u64,
    failed: Vec<u64>,
    /// Of all runs, in any order.
    digest: u64,
    tally: Tally,
}

impl Summary {
    fn add(&mut self, report: &Report) {
        self.runs += 1;
        self.digest = self.digest.wrapping_add(report.digest);
        self.tally.merge(&report.tally);
        if let Some(violation) = &report.violation {
            say!(
                "seed {} failed at {:.6} s: {violation}",
                report.seed,
                report.duration.as_secs_f64()
            );
            self.failed.push(report.seed);
        }
    }
}

fn main() -> ExitCode {
    let Arguments {
        seeds,
        threads,
        trace,
        counts,
    } = Arguments::parse();
    let total = seeds.end - seeds.start;
    let threads = threads
        .or(std::thread::available_parallelism().ok())
        .map_or(1, NonZeroUsize::get);
    let (start, mut summary) = (Instant::now(), Summary::default());
    let mut last_progress = start;
    if trace {
        seeds.for_each(|seed| summary.add(&run_seed(seed, true)));
    } else {
        run_seeds(
            seeds,
            threads.min(total.try_into().unwrap_or(usize::MAX)),
            |report| {
                summary.add(&report);
                if last_progress.elapsed() >= PROGRESS_PERIOD {
                    last_progress = Instant::now();
                    eprintln!(
                        "{} of {total} seeds run, {} failed",
                        summary.runs,
                        summary.failed.len()
                    );
                }
            },
        );
    }
    if counts {
        summary
            .tally
            .0
            .iter()
            .for_each(|(what, count)| say!("{count:>14}  {what}"));
    }
    let passed = summary.runs - summary.failed.len() as u64;
    say!(
        "{passed} of {total} seeds passed in {:.1?} (digest {:016x})",
        start.elapsed(),
        summary.digest
    );
    if let Some(seed) = summary.failed.iter().min() {
        say!("to replay one: ./sim --seeds {seed} --trace");
    }
    if passed == total {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    }
}
