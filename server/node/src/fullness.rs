//! Measures how much of its room for clients a node uses, which decides how players are spread.

use std::sync::Arc;
use std::time::{Duration, Instant};

use worldkeep_parts::ToReplica;

use crate::node::Node;
use crate::process;
use crate::threads::{Envelope, visit};

const PERIOD: Duration = Duration::from_secs(1);

impl Node {
    pub async fn keep_fullness_known(self: Arc<Self>) {
        let mut last = (Instant::now(), self.sessions_cpu_time().await);
        loop {
            tokio::time::sleep(PERIOD).await;
            let (used, now) = (self.sessions_cpu_time().await, Instant::now());
            let threads = self
                .router
                .connection_groups
                .len()
                .min(process::cpu_count());
            let busy = (used - last.1).div_duration_f32(now - last.0) / threads as f32;
            let fullness = busy.max(self.admission.fullness()).min(1.0);
            (self.router.replica).send(Envelope::Mail(ToReplica::Fullness(fullness)));
            last = (now, used);
        }
    }

    async fn sessions_cpu_time(&self) -> Duration {
        let mut total = Duration::ZERO;
        for group in &self.router.connection_groups {
            total += visit(group, |_| worldkeep_system::thread_cpu_time()).await;
        }
        total
    }
}
