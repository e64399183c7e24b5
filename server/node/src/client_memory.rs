//! Divides the memory for clients, as the world grows and shrinks.

use std::sync::Arc;
use std::time::{Duration, Instant};

use worldkeep_parts::LoadBudget;
use worldkeep_state::World;

use crate::freed_memory;
use crate::memory::{BUDGET, watch};
use crate::node::Node;
use crate::threads::visit;

const PERIOD: Duration = Duration::from_millis(200);
const GIVE_BACK_PERIOD: Duration = Duration::from_secs(1);
/// Clients keep this part of their memory, since they may not be what fills the node.
const KEPT_PART: usize = 4;
/// The session threads are told of no smaller change.
const STEP_BYTES: usize = 1 << 20;

/// Lowers the clients' memory while the process holds too much, whatever the reason.
#[derive(Default)]
struct Shedding {
    given_back_at: Option<Instant>,
    last_excess: usize,
}

impl Shedding {
    fn cut(&mut self, client_bytes: usize) -> usize {
        let excess = usize::try_from(watch::excess_bytes()).unwrap_or(usize::MAX);
        if excess > 0 && (self.given_back_at).is_none_or(|it| it.elapsed() >= GIVE_BACK_PERIOD) {
            freed_memory::stop_keeping();
            // The threads for blocking work may all be busy with what has to shrink.
            freed_memory::give_back();
            self.given_back_at = Some(Instant::now());
        }
        // What the allocators give back in one period costs no client anything.
        let lasting = excess.min(std::mem::replace(&mut self.last_excess, excess));
        (client_bytes.saturating_sub(lasting)).max(client_bytes / KEPT_PART)
    }
}

impl Node {
    pub async fn keep_sharing_memory(self: Arc<Self>) {
        let groups = &self.router.connection_groups;
        let budget = *BUDGET.get().expect("the node has started");
        let (size_of, size_max): (fn(&World) -> usize, _) = match self.config.id {
            Some(_) => (World::memory_bytes, budget.world_bytes_max()),
            None => (World::edge_bytes, budget.edge_bytes_max()),
        };
        let (mut world_bytes, mut told, mut shedding) = (0, None, Shedding::default());
        loop {
            let left = usize::try_from(budget.usable_bytes - world_bytes).unwrap_or(usize::MAX);
            let client_bytes = shedding.cut(self.load_budget.client_bytes(left));
            let taken = visit(&self.router.committed, move |it| {
                it.limit_subscriptions(LoadBudget::subscription_bytes_max(client_bytes))
            });
            let steps = self.load_budget.divide(client_bytes, taken.await) / STEP_BYTES;
            if told.replace(steps) != Some(steps) {
                let each = steps * STEP_BYTES / groups.len();
                for group in groups {
                    // A thread that stands still must not keep the others' parts from shrinking.
                    drop(visit(group, move |it| it.sessions.set_memory_bytes(each)));
                }
            }
            tokio::time::sleep(PERIOD).await;
            let size = visit(&self.router.committed, move |it| it.world().map(size_of));
            world_bytes = size.await.map_or(world_bytes, |it| size_max.min(it as u64));
        }
    }
}
