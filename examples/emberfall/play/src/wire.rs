//! What the coordinator and its workers say to each other.
//!
//! A worker is told the workload, its share of it and the time, and nothing else. Which nodes it
//! dials, and with which keys, is on its own command line. The link is neither signed nor
//! encrypted, so it belongs on a private network.

use crate::clock::Skew;
use crate::evidence::Evidence;
use crate::latency::Latencies;
use crate::machine::CpuUse;
use crate::tally::{Counts, Tally};
use crate::workload::Workload;
use anyhow::{Context, Result, ensure};
use std::io::{ErrorKind, Read, Write};
use std::ops::Range;
use std::time::Duration;
use worldkeep_schema::{Codec, Timestamp};

const MESSAGE_BYTES_MAX: u64 = 1 << 31;

/// A workload file and the options that change it.
#[derive(Clone, Debug, Codec)]
pub struct Script {
    pub text: String,
    pub players: Option<u32>,
    pub seed: Option<u64>,
    /// Every this-many-th player keeps a trace of each delivery.
    pub trace_one_in: u32,
    pub loss: Option<Loss>,
    /// Stops the bots' clock five times a second, until the cluster has answered all that they did. What
    /// the run counts then does not depend on the machine's speed, and its latencies mean nothing.
    /// It is for tests, and for one worker.
    pub stepwise: bool,
}

/// Nodes that someone else will take down together during the run.
#[derive(Clone, Debug, Codec)]
pub struct Loss {
    /// Their URLs.
    pub nodes: Vec<String>,
    /// From the start of the first phase. They are lost at this time or later.
    pub after: Duration,
    /// Whether the primary is among them.
    pub primary: bool,
}

impl Script {
    pub fn workload(&self) -> Result<Workload> {
        Workload::parse(&self.text, self.players, self.seed)
    }
}

/// One of `parts` near-equal pieces of `whole`.
pub fn piece(whole: &Range<u32>, part: u32, parts: u32) -> Range<u32> {
    let edge =
        |part: u32| whole.start + (whole.len() as u64 * u64::from(part) / u64::from(parts)) as u32;
    edge(part)..edge(part + 1)
}

#[derive(Debug, Codec)]
pub enum ToWorker {
    Assignment {
        script: Script,
        worker: u32,
        workers: u32,
    },
    Time(Timestamp),
    Start(Timestamp),
}

#[derive(Debug, Codec)]
pub enum FromWorker {
    Hello {
        version: String,
        /// Of its machine and process.
        name: String,
    },
    WhatTime,
    /// When the first login began, and when the last cache was complete.
    LoggedIn(Timestamp, Timestamp),
    /// One of the worker's squads has counted this since its last such message.
    Progress(Progress),
    Finished(Box<WorkerResults>),
    Failed(String),
}

#[derive(Clone, Copy, Debug, Default, Codec)]
pub struct Progress {
    pub commits: u64,
    pub deliveries: u64,
    pub refusals: u64,
}

impl From<Counts> for Progress {
    fn from(counts: Counts) -> Self {
        Self {
            commits: counts.calls_committed,
            deliveries: counts.deliveries,
            refusals: counts.calls_refused,
        }
    }
}

impl std::ops::Sub for Progress {
    type Output = Self;

    fn sub(self, earlier: Self) -> Self {
        Self {
            commits: self.commits - earlier.commits,
            deliveries: self.deliveries - earlier.deliveries,
            refusals: self.refusals - earlier.refusals,
        }
    }
}

#[derive(Debug, Codec)]
pub struct WorkerResults {
    pub machine: Machine,
    pub play: PlayResults,
}

#[derive(Clone, Debug, Codec)]
pub struct Machine {
    pub name: String,
    pub cores: u32,
    pub players: u32,
    /// Its error includes any drift during the run.
    pub skew: Skew,
    /// In each phase.
    pub cores_used: Vec<CpuUse>,
    /// Of its own players, in each phase.
    pub scores_ms: Vec<f64>,
}

#[derive(Debug, Default, Codec)]
pub struct PlayResults {
    pub phases: Vec<Tally>,
    /// Those before the first phase.
    pub first_logins: Latencies,
    /// For each fault, what each squad saw of it.
    pub recoveries: Vec<Vec<Recovery>>,
    /// Healthy players who saw a stall in any phase.
    pub players_stalled: u64,
    pub evidence: Evidence,
    /// Why calls were rejected or refused and healthy clients lost, and how often.
    pub reasons: Vec<(String, u64)>,
}

/// How long after a fault things were back. `None` is never.
#[derive(Clone, Debug, Default, Codec)]
pub struct Recovery {
    pub struck_at: Timestamp,
    pub commits_resumed: Option<Duration>,
    pub caches_live: Option<Duration>,
    /// Until each of the hit nodes' players was live.
    pub hit_players: Latencies,
    /// What everyone else saw just after the fault, all counted as one second.
    pub others: Tally,
}

impl Recovery {
    /// A squad that gets no notice takes any silence for the fault, so a stall of its own node or
    /// machine can mislead it. Those who saw it long before the middle one are left out. Also returns how many are.
    pub fn agreed(seen: &[Recovery]) -> (Recovery, usize) {
        const DOUBT: Duration = Duration::from_millis(150);
        let mut seen = seen.to_vec();
        seen.sort_by_key(|it| it.struck_at);
        let Some(&Recovery { struck_at, .. }) = seen.get(seen.len() / 2) else {
            return Default::default();
        };
        let all = seen.len();
        seen.retain(|it| it.struck_at >= struck_at - DOUBT);
        let (mut hit_players, mut others) = <(Latencies, Tally)>::default();
        for squad in &seen {
            hit_players.merge(&squad.hit_players);
            others.merge(&squad.others);
        }
        let mut live = seen.iter().map(|it| it.caches_live);
        let agreed = Recovery {
            struck_at,
            commits_resumed: seen.iter().filter_map(|it| it.commits_resumed).min(),
            caches_live: live.try_fold(Duration::ZERO, |last, it| Some(last.max(it?))),
            hit_players,
            others,
        };
        (agreed, all - seen.len())
    }
}

impl PlayResults {
    pub fn merge(&mut self, other: Self) {
        self.phases
            .resize_with(self.phases.len().max(other.phases.len()), Tally::default);
        for (ours, theirs) in self.phases.iter_mut().zip(&other.phases) {
            ours.merge(theirs);
        }
        let faults = self.recoveries.len().max(other.recoveries.len());
        self.recoveries.resize_with(faults, Vec::new);
        for (ours, theirs) in self.recoveries.iter_mut().zip(other.recoveries) {
            ours.extend(theirs);
        }
        self.first_logins.merge(&other.first_logins);
        self.players_stalled += other.players_stalled;
        self.evidence.merge(other.evidence);
        for (reason, count) in other.reasons {
            self.count_reason(reason, count);
        }
    }

    pub fn count_reason(&mut self, reason: String, count: u64) {
        const REASONS_MAX: usize = 64;
        let full = self.reasons.len() >= REASONS_MAX;
        match self.reasons.iter_mut().find(|(known, _)| *known == reason) {
            Some((_, total)) => *total += count,
            None if full => {}
            None => self.reasons.push((reason, count)),
        }
    }
}

/// News of a fault. A local run writes these to the standard input of the workers that it started.
#[derive(Clone, Copy, Debug, Codec)]
pub enum Notice {
    /// The victims are `first..end` in the worker's list of nodes, which may lack the primary.
    Coming {
        first: u32,
        end: u32,
        primary: bool,
    },
    /// If `cut_off`, the workers' sockets to the node must go silent too.
    Hit {
        at: Timestamp,
        cut_off: bool,
    },
    Healed,
}

pub fn send(mut to: impl Write, message: &impl Codec) -> Result<()> {
    let mut frame = vec![0; 8];
    message.encode(&mut frame);
    let length = frame.len() as u64 - 8;
    frame[..8].copy_from_slice(&length.to_le_bytes());
    Ok(to.write_all(&frame)?)
}

pub fn receive<T: Codec>(from: impl Read) -> Result<T> {
    decode(&receive_bytes(from)?)
}

pub fn receive_bytes(mut from: impl Read) -> Result<Vec<u8>> {
    let explain = |error: std::io::Error| match error.kind() {
        ErrorKind::WouldBlock => anyhow::anyhow!("the other end has fallen silent"),
        ErrorKind::UnexpectedEof => anyhow::anyhow!("the other end has gone"),
        _ => anyhow::Error::new(error).context("the other end has gone"),
    };
    let mut length = [0; 8];
    from.read_exact(&mut length).map_err(explain)?;
    let length = u64::from_le_bytes(length);
    ensure!(
        length <= MESSAGE_BYTES_MAX,
        "the other end is not Emberfall"
    );
    let mut message = Vec::new();
    from.take(length)
        .read_to_end(&mut message)
        .map_err(explain)?;
    ensure!(message.len() as u64 == length, "the other end has gone");
    Ok(message)
}

pub fn decode<T: Codec>(message: &[u8]) -> Result<T> {
    T::from_bytes(message).context("the other end is not this version of Emberfall")
}

#[test]
fn a_squad_that_took_a_stall_for_the_fault_does_not_shorten_the_recovery() {
    let ms = |count| Some(Duration::from_millis(count));
    let seen =
        [(5_000, 900, 950), (2_000, 160, 170), (5_020, 880, 1200)].map(|(at, resumed, live)| {
            Recovery {
                struck_at: Timestamp(1000 * at),
                commits_resumed: ms(resumed),
                caches_live: ms(live),
                ..Recovery::default()
            }
        });
    let (agreed, misled) = Recovery::agreed(&seen);
    assert_eq!(
        (agreed.commits_resumed, agreed.caches_live, misled),
        (ms(880), ms(1200), 1)
    );
}
