//! Four rules for holding frames, each swept over its setting, on one shard of 5,000 or fewer.

use super::{Copies, Hold, OpenFrame, Shard, budget};
use crate::story::{Story, evaluate};
use crate::traffic::Traffic;
use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use worldkeep_schema::Moment;

const HOLD_MS_MAX: u64 = 35;

/// A frame leaves a set time after its first change, or no sooner than that after the last write.
struct Timer {
    micros: u64,
    from_last_write: bool,
    written_at: Vec<u64>,
    /// When, slot and ticket.
    held: BinaryHeap<Reverse<(u64, u32, u32)>>,
    urgent: VecDeque<(u32, u32)>,
}

impl Timer {
    fn new(clients: usize, millis: u64, from_last_write: bool) -> Self {
        Timer {
            micros: millis * 1000,
            from_last_write,
            written_at: vec![0; clients],
            held: BinaryHeap::new(),
            urgent: VecDeque::new(),
        }
    }
}

impl Hold for Timer {
    fn schedule(&mut self, now: Moment, slot: u32, frame: &mut OpenFrame) {
        if !std::mem::replace(&mut frame.scheduled, true) {
            let from = if self.from_last_write {
                self.written_at[slot as usize]
            } else {
                now.0
            };
            self.held
                .push(Reverse((from + self.micros, slot, frame.ticket)));
        }
    }

    fn hurry(&mut self, slot: u32, frame: &mut OpenFrame) {
        frame.scheduled = true;
        self.urgent.push_back((slot, frame.ticket));
    }

    fn next(&mut self, now: Moment, frames: &mut [OpenFrame]) -> Option<u32> {
        loop {
            let (slot, ticket) = self.urgent.pop_front().or_else(|| {
                let Reverse((_, slot, ticket)) =
                    *self.held.peek().filter(|held| held.0.0 <= now.0)?;
                self.held.pop();
                Some((slot, ticket))
            })?;
            let frame = &mut frames[slot as usize];
            if frame.ticket == ticket {
                (frame.ticket, frame.scheduled) = (ticket.wrapping_add(1), false);
                return Some(slot);
            }
        }
    }

    fn wrote(&mut self, now: Moment, slot: u32) {
        self.written_at[slot as usize] = now.0;
    }
}

/// A hold from the first change, the same for all, which is steered so that frames meet a budget.
struct Steered {
    frames_per_milli: f64,
    micros: f64,
    steered_at: Moment,
    written: u32,
    /// Since when, slot and ticket.
    held: VecDeque<(u64, u32, u32)>,
    urgent: VecDeque<(u32, u32)>,
}

impl Steered {
    /// How much the hold grows in a millisecond at twice the budget.
    const GAIN_MICROS: f64 = 100.0;

    fn new(frames_per_second: u64) -> Self {
        Steered {
            frames_per_milli: frames_per_second as f64 / 1e3,
            micros: 0.0,
            steered_at: Moment(0),
            written: 0,
            held: VecDeque::new(),
            urgent: VecDeque::new(),
        }
    }
}

impl Hold for Steered {
    fn schedule(&mut self, now: Moment, slot: u32, frame: &mut OpenFrame) {
        if !std::mem::replace(&mut frame.scheduled, true) {
            self.held.push_back((now.0, slot, frame.ticket));
        }
    }

    fn hurry(&mut self, slot: u32, frame: &mut OpenFrame) {
        frame.scheduled = true;
        self.urgent.push_back((slot, frame.ticket));
    }

    fn next(&mut self, now: Moment, frames: &mut [OpenFrame]) -> Option<u32> {
        if std::mem::replace(&mut self.steered_at, now) != now {
            let excess = f64::from(std::mem::take(&mut self.written)) / self.frames_per_milli - 1.0;
            self.micros =
                (self.micros + excess * Self::GAIN_MICROS).clamp(0.0, HOLD_MS_MAX as f64 * 1e3);
        }
        loop {
            let (slot, ticket) = self.urgent.pop_front().or_else(|| {
                let (_, slot, ticket) = self
                    .held
                    .pop_front_if(|held| held.0 + self.micros as u64 <= now.0)?;
                Some((slot, ticket))
            })?;
            let frame = &mut frames[slot as usize];
            if frame.ticket == ticket {
                (frame.ticket, frame.scheduled) = (ticket.wrapping_add(1), false);
                return Some(slot);
            }
        }
    }

    fn wrote(&mut self, _: Moment, _: u32) {
        self.written += 1;
    }
}

/// Counts how many milliseconds each delivery waited.
struct Watched<H> {
    hold: H,
    pending: Vec<Vec<u32>>,
    /// Frames in each 10 ms.
    windows: Vec<u32>,
    waits: [u64; HOLD_MS_MAX as usize + 1],
}

impl<H: Hold> Hold for Watched<H> {
    fn schedule(&mut self, now: Moment, slot: u32, frame: &mut OpenFrame) {
        self.pending[slot as usize].push(now.0 as u32);
        self.hold.schedule(now, slot, frame);
    }
    fn hurry(&mut self, slot: u32, frame: &mut OpenFrame) {
        self.hold.hurry(slot, frame);
    }
    fn next(&mut self, now: Moment, frames: &mut [OpenFrame]) -> Option<u32> {
        self.hold.next(now, frames)
    }
    fn wrote(&mut self, now: Moment, slot: u32) {
        for since in self.pending[slot as usize].drain(..) {
            self.waits[(now.0 as u32 - since) as usize / 1000] += 1;
        }
        self.windows[now.0 as usize / 10_000] += 1;
        self.hold.wrote(now, slot);
    }
}

#[derive(Clone, Copy, Debug)]
struct Point {
    frames: f64,
    /// The 99th percentile of frames in 10 ms, over their mean.
    burst: f64,
    deliveries: f64,
    p50: usize,
    p99: usize,
}

struct Bench {
    story: Story,
    clients: usize,
    /// From one shard's counts to the world's rates.
    scale: f64,
    expected: Vec<u64>,
}

impl Bench {
    fn run(&self, hold: impl Hold) -> Point {
        let hold = Watched {
            hold,
            pending: vec![Vec::new(); self.clients],
            windows: vec![0; self.story.releases.len() / 10 + 102],
            waits: [0; _],
        };
        let mut shard = Shard::<Copies, _>::new(self.clients, hold, &self.story.logins);
        assert!(
            shard.digests(&self.story) == self.expected,
            "a client got other bytes"
        );
        let total: u64 = shard.hold.waits.iter().sum();
        let percentile = |percent: u64| {
            let mut sum = 0;
            let reached = shard.hold.waits.iter().position(|count| {
                sum += count;
                sum * 100 >= total * percent
            });
            reached.expect("a last bucket")
        };
        let mut windows = shard.hold.windows[100..].to_vec();
        windows.sort_unstable();
        let burst = f64::from(windows[windows.len() * 99 / 100]) * windows.len() as f64
            / shard.frames as f64;
        Point {
            burst,
            frames: shard.frames as f64 * self.scale,
            deliveries: total as f64 * self.scale,
            p50: percentile(50),
            p99: percentile(99),
        }
    }
}

pub fn compare(traffic: &Traffic) {
    let players: Vec<u32> = (0..traffic.plan.workload.players).collect();
    let shards = players.len().div_ceil(5000);
    let (story, clients) = (
        evaluate(traffic, &players, shards),
        players.len().div_ceil(shards),
    );
    let expected = Shard::<Copies, _>::new(clients, Timer::new(clients, 0, false), &story.logins)
        .digests(&story);
    let bench = Bench {
        story,
        clients,
        scale: shards as f64 / traffic.seconds,
        expected,
    };
    let timers = |from_last_write| -> Vec<Point> {
        (0..=HOLD_MS_MAX)
            .map(|millis| bench.run(Timer::new(clients, millis, from_last_write)))
            .collect()
    };
    let (fixed, last_write) = (timers(false), timers(true));
    let (mut budgeted, mut steered, mut rate) = (Vec::new(), Vec::new(), fixed[0].frames * 1.5);
    while rate > fixed[HOLD_MS_MAX as usize].frames * 0.95 {
        budgeted.push(bench.run(budget(rate as u64 / shards as u64)));
        steered.push(bench.run(Steered::new(rate as u64 / shards as u64)));
        rate *= 0.975;
    }
    println!("unheld: {:?}", fixed[0]);
    for rate in [800_000, 1_200_000, 1_600_000] {
        let each = rate / shards as u64;
        println!(
            "{rate}: budget {:.2?}, steered {:.2?}",
            bench.run(budget(each)),
            bench.run(Steered::new(each))
        );
    }
    println!(
        "20 ms: fixed {:?}, from the last write {:?}",
        fixed[20], last_write[20]
    );
    println!("fewest frames a second (p50, p99, burst): budget | last write | fixed | steered");
    for (p50, p99) in [
        (99, 5),
        (99, 10),
        (99, 20),
        (99, 30),
        (2, 99),
        (5, 99),
        (10, 99),
    ] {
        let cells = [&budgeted, &last_write, &fixed, &steered].map(|points| {
            let good = points
                .iter()
                .filter(|point| point.p50 <= p50 && point.p99 <= p99);
            let best = good.min_by(|left, right| left.frames.total_cmp(&right.frames));
            best.map_or("none".into(), |best| {
                format!(
                    "{:.0} ({}, {}, {:.2})",
                    best.frames, best.p50, best.p99, best.burst
                )
            })
        });
        println!("p50 <= {p50}, p99 <= {p99} | {}", cells.join(" | "));
    }
}
