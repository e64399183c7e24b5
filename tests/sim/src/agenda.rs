//! Simulated time, what is due when, and the one source of chance.

use std::cmp::{Ordering, Reverse};
use std::collections::BinaryHeap;
use std::fmt;
use std::io::Write;
use std::time::Duration;

use worldkeep_schema::Moment;

use crate::Tally;
use crate::faults::FaultEvent;
use crate::machines::MachineEvent;
use crate::players::PlayerEvent;

pub(crate) enum Event {
    Machine(usize, MachineEvent),
    Player(usize, PlayerEvent),
    Fault(FaultEvent),
    /// Looks whether the run is over.
    Inspect,
}

/// What every part of the simulator shares.
pub(crate) struct Agenda {
    /// True time, which no node can see.
    pub now: Moment,
    pub random: fastrand::Rng,
    pub tally: Tally,
    /// A hash of all traffic and its timing.
    pub digest: u64,
    tracing: bool,
    queue: BinaryHeap<Reverse<Due>>,
    /// Events are large, so the heap only points at them.
    events: Vec<Option<Event>>,
    free: Vec<usize>,
    scheduled: u64,
}

#[derive(Eq, PartialEq)]
struct Due {
    at: Moment,
    /// Events of the same moment happen in the order in which they were scheduled.
    number: u64,
    slot: usize,
}

impl Ord for Due {
    fn cmp(&self, other: &Self) -> Ordering {
        (self.at, self.number).cmp(&(other.at, other.number))
    }
}

impl PartialOrd for Due {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Agenda {
    pub fn new(seed: u64, tracing: bool) -> Self {
        Agenda {
            now: Moment(0),
            // Hashed, because the generator's streams for neighbouring seeds are related.
            random: fastrand::Rng::with_seed(xxhash_rust::xxh3::xxh3_64(&seed.to_le_bytes())),
            tally: Tally::default(),
            digest: 0,
            tracing,
            queue: BinaryHeap::new(),
            events: Vec::new(),
            free: Vec::new(),
            scheduled: 0,
        }
    }

    pub fn at(&mut self, at: Moment, event: Event) {
        let slot = self.free.pop().unwrap_or_else(|| {
            self.events.push(None);
            self.events.len() - 1
        });
        self.events[slot] = Some(event);
        self.scheduled += 1;
        self.queue.push(Reverse(Due {
            at: at.max(self.now),
            number: self.scheduled,
            slot,
        }));
    }

    pub fn after(&mut self, delay: Duration, event: Event) {
        self.at(self.now + delay, event);
    }

    /// Schedules an event after a random [`Agenda::span`].
    pub fn within(&mut self, max: Duration, event: Event) {
        let at = self.soon(max);
        self.at(at, event);
    }

    pub fn next(&mut self) -> Option<Event> {
        loop {
            let Reverse(due) = self.queue.pop()?;
            self.now = due.at;
            self.free.push(due.slot);
            if let Some(event) = self.events[due.slot].take() {
                return Some(event);
            }
        }
    }

    pub fn cancel(&mut self, is_cancelled: impl Fn(&Event) -> bool) {
        for event in &mut self.events {
            event.take_if(|event| is_cancelled(event));
        }
    }

    pub fn one_in(&mut self, odds: u32) -> bool {
        self.random.u32(..odds) == 0
    }

    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.random.usize(..choices.len())]
    }

    /// A time of up to `max`, and often far less: races hide in the short ones.
    pub fn span(&mut self, max: Duration) -> Duration {
        let scale = self.pick(&[1, 1, 4, 32]);
        Duration::from_micros(1 + self.random.u64(..=max.as_micros() as u64 / scale))
    }

    pub fn soon(&mut self, max: Duration) -> Moment {
        self.now + self.span(max)
    }

    pub fn absorb(&mut self, traffic: &[u8]) {
        self.digest = xxhash_rust::xxh3::xxh3_64_with_seed(traffic, self.digest ^ self.now.0);
    }

    pub fn is_tracing(&self) -> bool {
        self.tracing
    }

    pub fn trace(&self, line: fmt::Arguments<'_>) {
        if self.tracing {
            // The reader may be `head`, which leaves early.
            let _ = writeln!(std::io::stdout(), "{:10.6} {line}", self.now.0 as f64 / 1e6);
        }
    }
}

pub(crate) const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}
