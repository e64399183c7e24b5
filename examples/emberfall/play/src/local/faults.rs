//! Hits the nodes of a local cluster while it is played.

use super::relay::Switchboard;
use super::{Servers, VOTERS};
use crate::children::Child;
use crate::clock::RunClock;
use crate::coordinator::{Fault, Mischief};
use crate::timeline::Timeline;
use crate::wire::{self, Notice};
use anyhow::{Context, Result};
use fastrand::Rng;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use worldkeep_admin::Fleet;

const FIRST_AFTER: Duration = Duration::from_secs(2);
const PERIOD: Duration = Duration::from_secs(10);
const LASTING: Duration = Duration::from_secs(3);
/// Time for the workers to hear of a fault before it strikes.
const WARNING: Duration = Duration::from_millis(10);

#[derive(Clone, Debug)]
pub enum Schedule {
    Seeded(Series),
    /// Every node is killed at once, halfway through the run.
    Blackout,
    /// As `worldkeep rolling-restart`.
    RollingRestart,
}

/// Faults of one node at a time.
#[derive(Clone, Debug)]
pub struct Series {
    pub seed: u64,
    /// Each list is taken in turn. If it is empty, the seed chooses.
    pub kinds: Vec<Kind>,
    pub targets: Vec<Target>,
    pub first_after: Duration,
    pub period: Duration,
}

impl Series {
    pub fn new(seed: u64) -> Self {
        Self {
            seed,
            kinds: Vec::new(),
            targets: Vec::new(),
            first_after: FIRST_AFTER,
            period: PERIOD,
        }
    }
}

#[derive(Clone, Copy, Debug, Eq, PartialEq, clap::ValueEnum)]
pub enum Target {
    Primary,
    Standby,
    Edge,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq, clap::ValueEnum)]
#[value(rename_all = "snake_case")]
pub enum Kind {
    Kill,
    Pause,
    Cut,
    OldDisk,
    EmptyDisk,
}

impl Kind {
    const ALL: [Kind; 5] = [
        Kind::Kill,
        Kind::Pause,
        Kind::Cut,
        Kind::OldDisk,
        Kind::EmptyDisk,
    ];

    fn name(self) -> &'static str {
        ["kill", "pause", "cut", "old_disk", "empty_disk"][self as usize]
    }
}

pub struct Faults<'a> {
    pub schedule: Schedule,
    /// The workers know only the nodes from this one on.
    pub first_host: usize,
    pub servers: &'a mut Servers,
    pub switchboard: Switchboard,
    pub workers: &'a mut [Child],
}

impl Mischief for Faults<'_> {
    /// Copies each voter's disk as a power cut would leave it, to come back to later.
    fn prepare(&mut self) -> Result<()> {
        if let Schedule::Seeded(_) = self.schedule {
            for voter in 0..VOTERS {
                self.servers.cluster.pause(voter);
                copy_directory(&self.disk(voter), &self.old_disk(voter))?;
                self.servers.cluster.resume(voter);
                self.servers.cluster.wait_until_serving()?;
            }
        }
        Ok(())
    }

    fn run(
        &mut self,
        timeline: &Timeline,
        clock: RunClock,
        abandoned: &AtomicBool,
    ) -> Result<Vec<Fault>> {
        if let Schedule::RollingRestart = self.schedule {
            clock.sleep_until(timeline.start() + FIRST_AFTER);
            return Ok(vec![self.restart_in_turn(timeline, clock)?]);
        }
        let Schedule::Seeded(series) = self.schedule.clone() else {
            clock.sleep_until(timeline.start() + timeline.end().since(timeline.start()) / 2);
            return Ok(vec![self.strike(Kind::Kill, None, timeline, clock)?]);
        };
        let mut rng = crate::random::stream(series.seed, "faults", 0);
        let (mut faults, mut deck) = (Vec::new(), Vec::new());
        let mut next = timeline.start() + series.first_after;
        while next.max(clock.now()) + LASTING <= timeline.end()
            && !abandoned.load(Ordering::Relaxed)
        {
            clock.sleep_until(next);
            next = clock.now() + series.period;
            let (turn, nodes) = (faults.len(), self.servers.cluster.node_count());
            let (anyone, primary) = (rng.usize(..nodes), self.servers.cluster.primary()?);
            let node = match series.targets.iter().cycle().nth(turn) {
                Some(Target::Primary) => primary,
                Some(Target::Standby) => (primary + rng.usize(1..VOTERS)) % VOTERS,
                Some(Target::Edge) => rng.usize(VOTERS..nodes),
                None if turn % 2 == 0 => primary,
                None => anyone,
            };
            let chosen = series.kinds.iter().copied().cycle().nth(turn);
            let kind = match chosen.unwrap_or_else(|| deal(&mut deck, &mut rng)) {
                Kind::OldDisk | Kind::EmptyDisk if node >= VOTERS => Kind::Kill,
                kind => kind,
            };
            faults.push(self.strike(kind, Some(node), timeline, clock)?);
        }
        Ok(faults)
    }
}

/// Every kind comes once before any comes again.
fn deal(deck: &mut Vec<Kind>, rng: &mut Rng) -> Kind {
    if deck.is_empty() {
        deck.extend(Kind::ALL);
    }
    deck.swap_remove(rng.usize(..deck.len()))
}

impl Faults<'_> {
    fn restart_in_turn(&self, timeline: &Timeline, clock: RunClock) -> Result<Fault> {
        let (cluster, at) = (&self.servers.cluster, clock.now());
        let nodes = Vec::from_iter((0..cluster.node_count()).map(|node| cluster.admin(node)));
        let mut show = |line: &str| {
            if line.starts_with("restarting") {
                eprintln!("         {line}");
            }
        };
        (Fleet { nodes }.restart_in_turn(&mut show)).context("the rolling restart")?;
        Ok(Fault {
            kind: Fault::ROLLING_RESTART,
            role: "all",
            at: at.since(timeline.start()),
            nodes: Vec::from_iter(0..cluster.node_count()),
            over_after: Some(clock.now().since(at)),
            serving_after: None,
        })
    }

    /// Hits one node or all, heals them, and waits until every node serves.
    fn strike(
        &mut self,
        kind: Kind,
        node: Option<usize>,
        timeline: &Timeline,
        clock: RunClock,
    ) -> Result<Fault> {
        let primary = self.servers.cluster.primary()?;
        let victims = node.map_or(0..self.servers.cluster.node_count(), |node| node..node + 1);
        let role = match node {
            None => "all",
            Some(node) if node == primary => "primary",
            Some(node) if node < VOTERS => "standby",
            Some(_) => "edge",
        };
        let [first, end] =
            [victims.start, victims.end].map(|node| node.saturating_sub(self.first_host) as u32);
        self.notify(Notice::Coming {
            first,
            end,
            primary: victims.contains(&primary),
        })?;
        std::thread::sleep(WARNING);
        for victim in victims.clone() {
            match kind {
                Kind::Cut => self.switchboard.cut_off(Some(victim)),
                // A node to be killed is frozen first, since reaping it takes long and would
                // make the fault's time late and the nodes of a blackout die one by one.
                _ => self.servers.cluster.pause(victim),
            }
        }
        let at = clock.now();
        self.notify(Notice::Hit {
            at,
            cut_off: kind == Kind::Cut,
        })?;
        eprintln!("         fault: {} ({role})", kind.name());
        victims
            .clone()
            .try_for_each(|victim| self.take_down(kind, victim))?;
        clock.sleep_until(at + LASTING);
        victims
            .clone()
            .try_for_each(|victim| self.heal(kind, victim))?;
        self.notify(Notice::Healed)?;
        let healed = Instant::now();
        let serving = self.servers.cluster.wait_until_serving();
        serving.with_context(|| format!("after the fault {} ({role})", kind.name()))?;
        Ok(Fault {
            kind: kind.name(),
            role,
            at: at.since(timeline.start()),
            nodes: victims.collect(),
            over_after: Some(clock.now().since(at)),
            serving_after: Some(healed.elapsed()),
        })
    }

    fn take_down(&mut self, kind: Kind, node: usize) -> Result<()> {
        if !matches!(kind, Kind::Pause | Kind::Cut) {
            self.servers.cluster.kill(node);
        }
        let (disk, old_disk) = (self.disk(node), self.old_disk(node));
        match kind {
            Kind::OldDisk => {
                // The disk of this moment is what the voter gets back next time.
                let spare = disk.with_extension("spare");
                for (from, to) in [(&disk, &spare), (&old_disk, &disk), (&spare, &old_disk)] {
                    std::fs::rename(from, to)?;
                }
            }
            Kind::EmptyDisk => {
                std::fs::remove_dir_all(&old_disk)?;
                std::fs::rename(&disk, &old_disk)?;
            }
            Kind::Kill | Kind::Pause | Kind::Cut => {}
        }
        Ok(())
    }

    fn heal(&mut self, kind: Kind, node: usize) -> Result<()> {
        match kind {
            Kind::Pause => self.servers.cluster.resume(node),
            Kind::Cut => self.switchboard.cut_off(None),
            Kind::Kill | Kind::OldDisk | Kind::EmptyDisk => self.servers.restart(node)?,
        }
        Ok(())
    }

    fn notify(&mut self, notice: Notice) -> Result<()> {
        let mut inputs = self
            .workers
            .iter_mut()
            .filter_map(|worker| worker.stdin.as_mut());
        inputs
            .try_for_each(|input| wire::send(input, &notice))
            .context("a worker has gone")
    }

    fn disk(&self, voter: usize) -> PathBuf {
        self.servers.cluster.node_directory(voter).join("data")
    }

    fn old_disk(&self, voter: usize) -> PathBuf {
        self.disk(voter).with_extension("old")
    }
}

fn copy_directory(from: &Path, to: &Path) -> Result<()> {
    std::fs::create_dir(to)?;
    for entry in std::fs::read_dir(from)? {
        let entry = entry?;
        let copy = to.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            copy_directory(&entry.path(), &copy)?;
        } else {
            std::fs::copy(entry.path(), copy)?;
        }
    }
    Ok(())
}
