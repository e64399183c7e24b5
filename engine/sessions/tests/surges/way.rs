//! The parts between the writer and the clients, each of limited speed.

use bytes::Bytes;
use std::collections::VecDeque;
use std::time::Duration;
use worldkeep_schema::Moment;

#[derive(Clone, Copy, Debug, Default)]
pub struct Speed {
    /// For each round of work, which takes all that waits, as a sync does.
    pub per_round: Duration,
    pub per_byte: Duration,
    pub per_commit: Duration,
    /// After the work, without holding other work up.
    pub delay: Duration,
}

pub struct Batch {
    pub index: u64,
    pub records: Bytes,
    pub commits: u32,
}

pub struct Part {
    pub speed: Speed,
    waiting: VecDeque<Batch>,
    free_at: Moment,
    done: VecDeque<(Moment, Batch)>,
}

impl Part {
    pub fn new(speed: Speed) -> Self {
        let (waiting, free_at, done) = Default::default();
        Part {
            speed,
            waiting,
            free_at,
            done,
        }
    }

    pub fn stand_still_until(&mut self, end: Moment) {
        self.free_at = self.free_at.max(end);
    }

    /// Takes batches, and gives those that it is through with. It must be run every `step`.
    pub fn run(&mut self, now: Moment, step: Duration, batches: Vec<Batch>) -> Vec<Batch> {
        let speed = self.speed;
        self.waiting.extend(batches);
        if self.free_at < now + step && !self.waiting.is_empty() {
            let (first, mut at) = (self.done.len(), self.free_at.max(now) + speed.per_round);
            for batch in self.waiting.drain(..) {
                at = at + speed.per_byte * batch.records.len() as u32;
                at = at + speed.per_commit * batch.commits;
                self.done.push_back((at + speed.delay, batch));
            }
            if !speed.per_round.is_zero() {
                (self.done.range_mut(first..)).for_each(|done| done.0 = at + speed.delay);
            }
            self.free_at = at;
        }
        let through = std::iter::from_fn(|| self.done.pop_front_if(|done| done.0 <= now));
        through.map(|(_, batch)| batch).collect()
    }
}
