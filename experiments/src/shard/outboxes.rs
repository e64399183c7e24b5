//! Copies against cursors, on one shard, under the real pacer.

use super::cursors::Cursors;
use super::{Copies, Hold, OpenFrame, Outboxes, Pacer, Shard, budget};
use crate::Fanout;
use crate::meter::{median, peak, timed};
use crate::story::{Notice, Story, evaluate};
use crate::traffic::Traffic;
use std::time::Duration;

const RUNS: usize = 5;
const SHARDS: usize = 8;
/// Frames are copied into a ring of this size, as the kernel would copy them.
const RING_BYTES: usize = 8 << 20;

struct Bench {
    story: Story,
    stalled: Vec<bool>,
    frames_per_second: u64,
}

struct Cost {
    seconds: f64,
    slowest_step: Duration,
    waking: Duration,
    mib: f64,
    frames: u64,
}

impl Bench {
    fn shard<O: Outboxes>(&self) -> Shard<O, Pacer> {
        let shard = Shard::new(
            self.stalled.len(),
            budget(self.frames_per_second),
            &self.story.logins,
        );
        Shard {
            stalled: self.stalled.clone(),
            ..shard
        }
    }

    fn cost<O: Outboxes>(&self) -> Cost {
        let (mut ring, mut at) = (vec![1u8; RING_BYTES], 0);
        let mut send = |_, frame: &[u8]| {
            at = if at + frame.len() > RING_BYTES { 0 } else { at };
            ring[at..at + frame.len()].copy_from_slice(frame);
            at += frame.len();
        };
        let (mut total, mut slowest_step) = (Duration::ZERO, Duration::ZERO);
        let (mut shard, mib) = peak(|| {
            let mut shard = self.shard::<O>();
            for release in &self.story.releases {
                let ((), time) = timed(|| shard.step(release, &mut send));
                (total, slowest_step) = (total + time, slowest_step.max(time));
            }
            shard
        });
        let ((), waking) = timed(|| shard.finish(&mut send));
        std::hint::black_box(&ring);
        Cost {
            seconds: (total + waking).as_secs_f64(),
            slowest_step,
            waking,
            mib,
            frames: shard.frames,
        }
    }

    fn deliveries(&self) -> u64 {
        let (mut fanout, mut count) = (Fanout::new(0), 0);
        for release in [&self.story.logins].into_iter().chain(&self.story.releases) {
            for notice in &release.notices {
                if let Notice::Transaction { steps, .. } | Notice::Watching(steps) = notice {
                    fanout.run(&release.deltas, *steps, |_, _| count += 1);
                }
            }
        }
        count
    }
}

pub fn compare(traffic: &Traffic) {
    let players: Vec<u32> = (0..traffic.plan.workload.players).collect();
    let mut stalled = vec![false; players.len().div_ceil(SHARDS)];
    for slow in traffic.plan.slow_clients(traffic.phase) {
        stalled[slow as usize / SHARDS] |= (slow as usize).is_multiple_of(SHARDS);
    }
    let mut bench = Bench {
        story: evaluate(traffic, &players, SHARDS),
        stalled,
        frames_per_second: 0,
    };
    let deliveries = bench.deliveries() as f64;
    let stalled = bench.stalled.iter().filter(|stalled| **stalled).count();
    println!(
        "one shard of {SHARDS}: {:.0} deliveries/s, {stalled} stalled",
        deliveries / traffic.seconds
    );
    for frames_per_second in [200_000, 100_000, 20_000] {
        bench.frames_per_second = frames_per_second;
        let same = bench.shard::<Copies>().digests(&bench.story)
            == bench.shard::<Cursors>().digests(&bench.story);
        assert!(same, "a client got other bytes");
        let (copies, cursors): (Vec<_>, Vec<_>) = (0..RUNS)
            .map(|_| (bench.cost::<Copies>(), bench.cost::<Cursors>()))
            .unzip();
        for (name, costs) in [("copies", copies), ("cursors", cursors)] {
            let of = |figure: fn(&Cost) -> f64| median(costs.iter().map(figure).collect());
            let all: Vec<_> = costs
                .iter()
                .map(|cost| format!("{:.1}", cost.seconds * 1e9 / deliveries))
                .collect();
            println!(
                "budget {frames_per_second}, {name}: {:.1} ns a delivery ({}), {:.3} cores, {:.1} MiB, {:.0} frames/s, slowest step {:.2} ms, last flush {:.1} ms",
                of(|cost| cost.seconds) * 1e9 / deliveries,
                all.join(" "),
                of(|cost| cost.seconds) / traffic.seconds,
                of(|cost| cost.mib),
                of(|cost| cost.frames as f64) / traffic.seconds,
                of(|cost| cost.slowest_step.as_secs_f64()) * 1e3,
                of(|cost| cost.waking.as_secs_f64()) * 1e3,
            );
        }
    }
}
