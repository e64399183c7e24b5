//! Measures how full a node is and how long its clients wait, which decides how players are spread.

use std::sync::Arc;
use std::time::{Duration, Instant};

use worldkeep_parts::{ConnectionGroupPart, NodeLoad, ToReplica};

use crate::node::Node;
use crate::threads::{Envelope, visit};
use crate::{clock, process};

/// Out of step with a container's CPU quota and with a game's ticks.
const SAMPLE_PERIOD: Duration = Duration::from_millis(137);
/// Each report is of the samples of about the last second.
const SAMPLES: usize = 8;

struct Sample {
    at: Instant,
    cpu_time: Duration,
    delay: Duration,
}

impl Node {
    pub async fn keep_load_known(self: Arc<Self>) {
        let threads = (self.router.connection_groups.len()).min(process::cpu_count());
        let mut samples = vec![self.next_sample().await];
        loop {
            samples.push(self.next_sample().await);
            samples.drain(..samples.len().saturating_sub(SAMPLES));
            let (first, last) = (&samples[0], &samples[samples.len() - 1]);
            let busy = (last.cpu_time - first.cpu_time).div_duration_f32(last.at - first.at);
            let delays = || samples.iter().map(|it| it.delay);
            let load = NodeLoad {
                fullness: ((busy / threads as f32).max(self.admission.fullness())).min(1.0),
                delay: delays().sum::<Duration>() / SAMPLES as u32,
                lasting_delay: (delays().min())
                    .filter(|_| last.delay >= first.delay && samples.len() == SAMPLES)
                    .unwrap_or_default(),
            };
            (self.router.replica).send(Envelope::Mail(ToReplica::Load(load)));
        }
    }

    /// A node that stands still as a whole also hears of commits late. It sees only that it overslept.
    async fn next_sample(&self) -> Sample {
        let due = Instant::now() + SAMPLE_PERIOD;
        tokio::time::sleep_until(due.into()).await;
        let look = |group| {
            visit(group, |it: &mut ConnectionGroupPart| {
                (
                    worldkeep_system::thread_cpu_time(),
                    it.sessions.hold(clock::now()),
                )
            })
        };
        let looks = Vec::from_iter(self.router.connection_groups.iter().map(look));
        let status = self.replica_status().await;
        let (mut cpu_time, mut hold) = (Duration::ZERO, Duration::ZERO);
        for look in looks {
            let (own_time, own_hold) = look.await;
            (cpu_time, hold) = (cpu_time + own_time, hold.max(own_hold));
        }
        Sample {
            at: Instant::now(),
            cpu_time,
            delay: due.elapsed().max(status.lag + hold) * u32::from(status.serving),
        }
    }
}
