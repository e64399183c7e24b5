//! What this machine has, and how much of it is in use.

use crate::timeline::Timeline;
use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Resource, Rlimit, getrlimit, setrlimit};
use rustix::time::{ClockId, clock_gettime};
use std::collections::BTreeSet;
use std::str::FromStr;
use std::time::Duration;
use worldkeep_admin::MachineTime;
use worldkeep_schema::{Codec, Timestamp};

pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

pub fn name() -> String {
    rustix::system::uname()
        .nodename()
        .to_string_lossy()
        .into_owned()
}

/// Raises this process's limit on open files as far as it goes, and returns it.
pub fn open_files_max() -> u64 {
    let maximum = getrlimit(Resource::Nofile).maximum;
    // If this fails, the limit read below is simply the old one.
    _ = setrlimit(
        Resource::Nofile,
        Rlimit {
            current: maximum,
            maximum,
        },
    );
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

/// Seconds of CPU, or cores once they are divided by a time.
#[derive(Clone, Copy, Debug, Default, Codec)]
pub struct CpuUse {
    pub process: f64,
    pub machine: f64,
    pub stolen: f64,
}

impl CpuUse {
    pub fn new(process: f64, machine: MachineTime) -> Self {
        CpuUse {
            process,
            machine: machine.busy_seconds,
            stolen: machine.stolen_seconds,
        }
    }

    fn so_far() -> Self {
        let process = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime));
        CpuUse::new(
            process.unwrap_or_default().as_secs_f64(),
            MachineTime::read(),
        )
    }

    /// Adds what was used between two readings, as cores over the whole `phase`.
    pub fn add(&mut self, before: CpuUse, after: CpuUse, phase: Duration) {
        // A machine that has restarted counts from zero.
        let cores =
            |from: f64, to: f64| (if to < from { to } else { to - from }) / phase.as_secs_f64();
        self.process += cores(before.process, after.process);
        self.machine += cores(before.machine, after.machine);
        self.stolen += cores(before.stolen, after.stolen);
    }

    /// The cores that this process and its machine use in each phase.
    pub fn meter(timeline: &Timeline, phases: usize, sleep_until: impl Fn(Timestamp)) -> Vec<Self> {
        let read_at = |time| {
            sleep_until(time);
            CpuUse::so_far()
        };
        let meter_phase = |phase| {
            let ((start, end), mut cores) = (timeline.span(phase), CpuUse::default());
            cores.add(read_at(start), read_at(end), end.since(start));
            cores
        };
        (0..phases).map(meter_phase).collect()
    }
}

/// As [`Cpus::during`], if there are any.
pub fn on<T>(cpus: Option<&Cpus>, start: impl FnOnce() -> Result<T>) -> Result<T> {
    match cpus {
        Some(cpus) => cpus.during(start),
        None => start(),
    }
}

/// CPUs by number, written as for `taskset`: `0-7,16`.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct Cpus(BTreeSet<usize>);

impl FromStr for Cpus {
    type Err = anyhow::Error;

    fn from_str(list: &str) -> Result<Self> {
        let mut cpus = BTreeSet::new();
        for range in list.split(',') {
            let (first, last) = range.split_once('-').unwrap_or((range, range));
            let number = |text: &str| {
                text.trim()
                    .parse::<u16>()
                    .context("write a list like 0-7,16")
            };
            let (first, last) = (number(first)?, number(last)?);
            ensure!(first <= last, "the range {range} runs backwards");
            cpus.extend(usize::from(first)..=usize::from(last));
        }
        Ok(Self(cpus))
    }
}

impl std::fmt::Display for Cpus {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&Vec::from_iter(self.0.iter().map(usize::to_string)).join(","))
    }
}

impl Cpus {
    /// So many of them, after the first `skipped`.
    pub fn part(&self, skipped: usize, count: usize) -> Self {
        Self(self.0.iter().copied().skip(skipped).take(count).collect())
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// The other CPUs that this thread may use.
    pub fn others(&self) -> Result<Self> {
        let allowed = Self::allowed()?.0;
        let missing = self.0.difference(&allowed).next();
        ensure!(
            missing.is_none(),
            "CPU {} is not available",
            missing.unwrap_or(&0)
        );
        ensure!(allowed.len() > self.0.len(), "no CPU is left for the bots");
        Ok(Self(&allowed - &self.0))
    }

    /// Runs `start` on these CPUs, so that the processes which it starts stay on them.
    pub fn during<T>(&self, start: impl FnOnce() -> Result<T>) -> Result<T> {
        let before = Self::allowed()?;
        self.confine(None)?;
        let started = start();
        before.confine(None)?;
        started
    }
}

#[cfg(target_os = "linux")]
impl Cpus {
    pub fn allowed() -> Result<Self> {
        let set = rustix::thread::sched_getaffinity(None)?;
        Ok(Self(
            (0..rustix::thread::CpuSet::MAX_CPU)
                .filter(|cpu| set.is_set(*cpu))
                .collect(),
        ))
    }

    /// `None` is this thread.
    pub fn confine(&self, thread: Option<Pid>) -> Result<()> {
        let mut set = rustix::thread::CpuSet::new();
        self.0.iter().for_each(|cpu| set.set(*cpu));
        Ok(rustix::thread::sched_setaffinity(thread, &set)?)
    }
}

#[cfg(not(target_os = "linux"))]
impl Cpus {
    pub fn allowed() -> Result<Self> {
        anyhow::bail!("choosing CPUs needs Linux")
    }

    pub fn confine(&self, _: Option<Pid>) -> Result<()> {
        Self::allowed().map(drop)
    }
}

#[test]
fn cpu_lists_read_as_for_taskset() {
    assert_eq!("0-2,7".parse::<Cpus>().unwrap(), Cpus([0, 1, 2, 7].into()));
    for bad in ["", "3-1", "a", "1,", "1-2-3"] {
        assert!(bad.parse::<Cpus>().is_err(), "{bad}");
    }
    assert!("60000".parse::<Cpus>().unwrap().others().is_err());
}
