//! Measures how full a node is and how long its clients wait, which decides how players are spread.

use std::sync::Arc;
use std::time::{Duration, Instant};

use worldkeep_parts::{ConnectionGroupPart, NodeLoad, ToReplica};

use crate::headroom::Usage;
use crate::node::Node;
use crate::threads::{Envelope, visit};
use crate::{clock, process};

/// Out of step with a container's CPU quota and with a game's ticks.
const SAMPLE_PERIOD: Duration = Duration::from_millis(137);
/// Each report is of the samples of about the last second.
const SAMPLES: usize = 8;
/// A delay that has shrunk by more than this part shows a node that is catching up.
const WAVERING: f32 = 0.2;
/// A process that uses this part of its cores makes its own threads wait.
const CORES_FILLED: f32 = 0.75;

struct Sample {
    at: Instant,
    clients: usize,
    cpu_time: Duration,
    process_time: Duration,
    delay: Duration,
    /// The same with all of the hold, whatever its reason.
    wait: Duration,
    frames: u64,
    spare_hold: Duration,
    network_max: Option<f32>,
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
            let usage = Usage {
                clients: last.clients,
                frames_per_second: (last.frames - first.frames) as f32
                    / (last.at - first.at).as_secs_f32(),
                spare_hold: samples.iter().map(|it| it.spare_hold).sum::<Duration>()
                    / samples.len() as u32,
                processor: busy / threads as f32,
                connections: self.admission.fullness(),
                network_max: last.network_max,
            };
            *self.headroom.lock().expect("a panic ends the process") = usage.headroom();
            let mut delays = Vec::from_iter(samples.iter().map(|it| it.delay));
            delays.sort_unstable();
            let mut waits = Vec::from_iter(samples.iter().map(|it| it.wait));
            waits.sort_unstable();
            let cores =
                (last.process_time - first.process_time).div_duration_f32(last.at - first.at);
            // Those who have just come do not show in the times yet.
            let clients = first.clients.min(last.clients);
            let is_lasting =
                samples.len() == SAMPLES && last.delay >= first.delay.mul_f32(1.0 - WAVERING);
            let load = NodeLoad {
                players_max: Some(
                    Usage { clients, ..usage }.players_max(waits[(waits.len() - 1) / 2], threads),
                ),
                fills_its_cores: cores > CORES_FILLED * process::cpu_count() as f32,
                fullness: usage.processor.max(usage.connections).min(1.0),
                delay: delays.iter().sum::<Duration>() / SAMPLES as u32,
                lasting_delay: delays[1] * u32::from(is_lasting),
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
                    it.sessions.status(clock::now()),
                )
            })
        };
        let looks = Vec::from_iter(self.router.connection_groups.iter().map(look));
        let status = self.replica_status().await;
        let (mut cpu_time, mut groups) = (Duration::ZERO, Vec::new());
        for look in looks {
            let (own_time, group) = look.await;
            cpu_time += own_time;
            groups.push(group);
        }
        let hold = groups.iter().map(|it| it.delay).max().unwrap_or_default();
        // The threads share one network, and need not all have found it full.
        let limits = Vec::from_iter(groups.iter().filter_map(|it| it.network_max));
        let scale = groups.len() as f32 / limits.len() as f32;
        Sample {
            at: Instant::now(),
            clients: self.client_count(),
            cpu_time,
            process_time: worldkeep_system::process_cpu_time(),
            wait: status.lag
                + groups.iter().map(|it| it.hold).sum::<Duration>() / groups.len() as u32,
            frames: groups.iter().map(|it| it.frames).sum(),
            spare_hold: groups
                .iter()
                .map(|it| it.spare_hold)
                .min()
                .unwrap_or_default(),
            network_max: (2 * limits.len() >= groups.len())
                .then(|| scale * limits.iter().sum::<u32>() as f32),
            delay: due.elapsed().max(status.lag + hold) * u32::from(status.serving),
        }
    }
}
