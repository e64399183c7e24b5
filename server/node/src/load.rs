//! Measures how full a node is and how long its clients wait, which decides how players are spread.

use std::sync::Arc;
use std::time::{Duration, Instant};

use worldkeep_parts::{NodeLoad, ToReplica};

use crate::node::Node;
use crate::threads::{Envelope, visit};
use crate::{clock, process};

/// Out of step with a container's CPU quota and with a game's ticks.
const SAMPLE_PERIOD: Duration = Duration::from_millis(137);
const REPORT_PERIOD: Duration = Duration::from_millis(900);

impl Node {
    pub async fn keep_load_known(self: Arc<Self>) {
        loop {
            let (used_before, began) = (self.sessions_cpu_time().await, Instant::now());
            let mut delays = Vec::new();
            while delays.is_empty() || began.elapsed() < REPORT_PERIOD {
                delays.push(self.next_delay().await);
            }
            let used = self.sessions_cpu_time().await - used_before;
            let threads = (self.router.connection_groups.len()).min(process::cpu_count());
            let busy = used.div_duration_f32(began.elapsed()) / threads as f32;
            let load = NodeLoad {
                fullness: busy.max(self.admission.fullness()).min(1.0),
                delay: delays.iter().sum::<Duration>() / delays.len() as u32,
            };
            (self.router.replica).send(Envelope::Mail(ToReplica::Load(load)));
        }
    }

    /// A node that stands still as a whole also hears of commits late. It sees only that it overslept.
    async fn next_delay(&self) -> Duration {
        let due = Instant::now() + SAMPLE_PERIOD;
        tokio::time::sleep_until(due.into()).await;
        let groups = self.router.connection_groups.iter();
        let holds = groups.map(|group| visit(group, |it| it.sessions.hold(clock::now())));
        let (holds, lag) = (Vec::from_iter(holds), self.replica_status().await.lag);
        let mut delay = lag;
        for hold in holds {
            delay = delay.max(lag + hold.await);
        }
        delay.max(due.elapsed())
    }

    async fn sessions_cpu_time(&self) -> Duration {
        let mut total = Duration::ZERO;
        for group in &self.router.connection_groups {
            total += visit(group, |_| worldkeep_system::thread_cpu_time()).await;
        }
        total
    }
}
