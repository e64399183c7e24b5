//! What every part of a replica needs: the time, the tuning, and somewhere to put effects.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use worldkeep_log::Job;
use worldkeep_schema::{Clock, FIRST_FORMAT_LEVEL, Moment, WorldId};

use crate::awaited_jobs::AwaitedJobs;
use crate::incarnation::{Incarnations, Stamp};
use crate::peers::Peers;
use crate::source_failures::SourceFailures;
use crate::wire::{self, Header, Message, Payload};
use crate::{Config, Counters, Effect, Fatal, Lane, LinkOp, Peer, Stalls, Tuning};

pub(crate) const SLOWNESS_WINDOW: Duration = Duration::from_secs(1);

pub(crate) struct Context {
    /// Time during which this replica was running. A pause of the process or the machine counts
    /// only briefly, so that a node does not blame its peers for a silence that was its own.
    pub now: Moment,
    pub tuning: Tuning,
    pub boot: u64,
    pub world: Option<WorldId>,
    /// The highest that this node has applied. No message or file may use what a later one has brought.
    pub format_level: u32,
    pub format_level_max: u32,
    /// On a voter: the processes that hold the seats.
    pub incarnations: Option<Incarnations>,
    /// For the stamps on messages to voters.
    pub unchecked_term: u64,
    pub counters: Counters,
    pub peers: Peers,
    pub source_failures: SourceFailures,
    pub awaited_jobs: AwaitedJobs,
    pub stalls: Stalls,
    pub rng: fastrand::Rng,
    /// The last reading of it.
    pub wall_clock: Clock,
    real_now: Option<Moment>,
    wake: Option<Moment>,
    tokens: u64,
    effects: VecDeque<Effect>,
    stopped: bool,
}

impl Context {
    pub fn new(config: &Config) -> Self {
        Self {
            now: Moment::default(),
            tuning: config.tuning.clone(),
            boot: config.boot,
            world: None,
            format_level: FIRST_FORMAT_LEVEL,
            format_level_max: config.format_level_max,
            incarnations: None,
            unchecked_term: 0,
            counters: Counters::default(),
            peers: Peers::default(),
            source_failures: SourceFailures::default(),
            awaited_jobs: AwaitedJobs::default(),
            stalls: Stalls::default(),
            rng: fastrand::Rng::with_seed(config.boot),
            wall_clock: Clock::default(),
            real_now: None,
            wake: None,
            tokens: 0,
            effects: VecDeque::new(),
            stopped: false,
        }
    }

    pub fn set_time(&mut self, real_now: Moment) {
        let before = self.real_now.unwrap_or(real_now);
        self.now = self.now + real_now.since(before).min(2 * self.tuning.heartbeat);
        self.real_now = Some(real_now.max(before));
        self.stalls.set_time(real_now.max(before));
        // A deadline that was noted while handling an event may have passed since.
        self.wake.take_if(|wake| *wake <= self.now);
    }

    /// The machine's own clocks, in which a pause counts in full.
    pub fn clock(&self) -> Clock {
        let now = self.real_now.unwrap_or_default();
        let wall = self.wall_clock.wall + now.since(self.wall_clock.now);
        Clock { now, wall }
    }

    /// As [`Replica::slowness`](crate::Replica::slowness).
    pub fn slowness(&self) -> Duration {
        self.stalls.lasting_wait(SLOWNESS_WINDOW)
    }

    /// Whether `deadline` has passed. If not, the replica wakes up for it.
    pub fn is_due(&mut self, deadline: Moment) -> bool {
        if deadline > self.now {
            self.wake = Some(self.wake.map_or(deadline, |wake| wake.min(deadline)));
        }
        deadline <= self.now
    }

    /// Whether `next` has passed, in which case it moves to one `period` from now.
    pub fn tick(&mut self, next: &mut Moment, period: Duration) -> bool {
        let due = self.is_due(*next);
        if due {
            *next = self.now + period;
            self.is_due(*next);
        }
        due
    }

    pub fn is_recent(&self, moment: Option<Moment>, limit: Duration) -> bool {
        moment.is_some_and(|moment| self.now.since(moment) < limit)
    }

    /// How long until the nearest deadline. Never over a heartbeat, which serves coarse timeouts.
    pub fn take_sleep(&mut self) -> Duration {
        let heartbeat = self.tuning.heartbeat;
        self.wake
            .take()
            .map_or(heartbeat, |wake| wake.since(self.now).min(heartbeat))
    }

    /// A duration from zero up to `limit`.
    pub fn jitter(&mut self, limit: Duration) -> Duration {
        limit.mul_f64(self.rng.f64())
    }

    /// A number that this run of the replica has not used yet. Never zero.
    pub fn token(&mut self) -> u64 {
        self.tokens += 1;
        self.tokens
    }

    pub fn emit(&mut self, effect: Effect) {
        if !self.stopped {
            self.effects.push_back(effect);
        }
    }

    pub fn poll_effect(&mut self) -> Option<Effect> {
        self.effects.pop_front()
    }

    pub fn disk(&mut self, job: Job) {
        self.emit(Effect::Disk(job));
    }

    /// For a sync or a read that this voter cannot go on without.
    pub fn await_disk(&mut self, job: Job) {
        self.awaited_jobs.asked(self.now, &job);
        self.disk(job);
    }

    pub fn send(&mut self, to: impl Into<Peer>, message: Message) {
        self.send_with(to, message, Payload::None);
    }

    pub fn send_with(&mut self, to: impl Into<Peer>, message: Message, payload: Payload<'_>) {
        let to = to.into();
        let known = self.incarnations.filter(|_| matches!(to, Peer::Voter(_)));
        let stamp = known.map(|known| known.stamp(self.boot, self.unchecked_term));
        let encoded = wire::encode(self.header(stamp), &message, payload);
        self.send_encoded(to, message.lane(), encoded);
    }

    pub fn header(&self, stamp: Option<Stamp>) -> Header {
        Header {
            world: self.world,
            format_level: self.format_level,
            stamp,
        }
    }

    pub fn send_encoded(&mut self, to: Peer, lane: Lane, message: Bytes) {
        self.counters.messages_sent += 1;
        self.counters.bytes_sent += message.len() as u64;
        self.emit(Effect::Link(LinkOp::Send { to, lane, message }));
    }

    pub fn stop(&mut self, fatal: Fatal) {
        self.emit(Effect::Fatal(fatal));
        self.stopped = true;
    }

    pub fn is_stopped(&self) -> bool {
        self.stopped
    }
}
