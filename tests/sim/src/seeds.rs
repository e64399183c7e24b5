//! Runs seeds, one or many, and reports on each.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::panic::{self, AssertUnwindSafe};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Once, mpsc};
use std::time::Duration;

use crate::simulation::Simulation;
use crate::{Promise, Violation};

/// How often things happened, which shows whether the runs reach what they are meant to test.
#[derive(Clone, Debug, Default, Eq, PartialEq)]
pub struct Tally(pub BTreeMap<&'static str, u64>);

impl Tally {
    pub(crate) fn add(&mut self, what: &'static str) {
        self.add_many(what, 1);
    }

    pub(crate) fn add_many(&mut self, what: &'static str, count: u64) {
        *self.0.entry(what).or_default() += count;
    }

    pub fn merge(&mut self, other: &Tally) {
        other
            .0
            .iter()
            .for_each(|(what, count)| self.add_many(what, *count));
    }
}

/// What one seed did. The same build gives the same report for it every time.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct Report {
    pub seed: u64,
    pub violation: Option<Violation>,
    /// In simulated time.
    pub duration: Duration,
    /// A hash of every message and frame, and of when it was sent.
    pub digest: u64,
    pub tally: Tally,
}

thread_local! {
    /// Set while this thread runs a seed, and then filled by a panic.
    static PANIC: RefCell<Option<String>> = const { RefCell::new(None) };
}

/// Only the hook knows a panic's file and line.
fn capture_panics() {
    static INSTALLED: Once = Once::new();
    INSTALLED.call_once(|| {
        let previous = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            PANIC.with_borrow_mut(|slot| match slot {
                Some(text) => *text = panic.to_string().replace('\n', " "),
                None => previous(panic),
            });
        }));
    });
}

/// With `trace`, prints what happens, step by step.
pub fn run_seed(seed: u64, trace: bool) -> Report {
    capture_panics();
    let mut simulation = Simulation::new(seed, trace);
    let mut report = run(&mut simulation, seed, trace);
    if simulation.had_return_to_await && report.violation.is_none() {
        let mut other = Simulation::new(seed, trace);
        other.awaits_returns = !simulation.awaits_returns;
        let other = run(&mut other, seed, trace);
        if other.violation.is_some() {
            return other;
        }
        report
            .tally
            .add("seeds run with and without the wait for a voter");
    }
    report
}

fn run(simulation: &mut Simulation, seed: u64, trace: bool) -> Report {
    // While tracing, a panic also prints as usual, with a backtrace if one was asked for.
    PANIC.set((!trace).then(String::new));
    let result = panic::catch_unwind(AssertUnwindSafe(|| simulation.run()));
    let problem = PANIC.take().unwrap_or_else(|| "it panicked".into());
    let agenda = &simulation.agenda;
    Report {
        seed,
        violation: result
            .unwrap_or(Err(Violation {
                promise: Promise::NoCrash,
                problem,
            }))
            .err(),
        duration: Duration::from_micros(agenda.now.0),
        digest: agenda.digest,
        tally: agenda.tally.clone(),
    }
}

/// Runs seeds in parallel, and passes on each report as it is ready.
pub fn run_seeds(seeds: Range<u64>, threads: usize, on_report: impl FnMut(Report)) {
    let taken = AtomicU64::new(0);
    let next_seed = || {
        seeds
            .start
            .checked_add(taken.fetch_add(1, Ordering::Relaxed))
            .filter(|seed| seeds.contains(seed))
    };
    let (sender, reports) = mpsc::channel();
    std::thread::scope(|scope| {
        for sender in vec![sender; threads] {
            scope.spawn(move || {
                std::iter::from_fn(next_seed)
                    .try_for_each(|seed| sender.send(run_seed(seed, false)).ok())
            });
        }
        reports.into_iter().for_each(on_report);
    });
}
