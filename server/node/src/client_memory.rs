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
/// A closed connection frees its memory late, so each period closes only this part of the surplus.
const SHEDDING_PERIODS: usize = 8;
/// The session threads are told of no smaller change.
const STEP_BYTES: usize = 1 << 20;

/// Lowers the clients' memory while the process holds too much, whatever the reason.
#[derive(Default)]
struct Shedding {
    given_back_at: Option<Instant>,
    last_excess: usize,
}

impl Shedding {
    /// Returns by how much.
    fn lasting_excess(&mut self) -> usize {
        let excess = usize::try_from(watch::excess_bytes()).unwrap_or(usize::MAX);
        if excess > 0 && (self.given_back_at).is_none_or(|it| it.elapsed() >= GIVE_BACK_PERIOD) {
            freed_memory::stop_keeping();
            // The threads for blocking work may all be busy with what has to shrink.
            freed_memory::give_back();
            self.given_back_at = Some(Instant::now());
        }
        // What the allocators give back in one period costs no client anything.
        excess.min(std::mem::replace(&mut self.last_excess, excess))
    }
}

impl Node {
    /// A world that grows leaves less for connections that were admitted earlier. They stay while the process has room.
    fn shed_connections(&self, excess: usize, bytes_max: usize) {
        let held = self.load_budget.connections.held_bytes();
        // The other uses count on this room, so the excess goes on growing until all of it is back.
        let surplus = held.saturating_sub(bytes_max);
        if surplus == 0 || excess == 0 {
            return;
        }
        let groups = &self.router.connection_groups;
        let count = self.client_count() * surplus / held / SHEDDING_PERIODS / groups.len() + 1;
        // A busy thread is late with each order. One that has stood still must not close more than the surplus.
        let until = Instant::now() + PERIOD * SHEDDING_PERIODS as u32;
        for group in groups {
            drop(visit(group, move |it| {
                if Instant::now() < until {
                    it.sessions.close_for_memory(count);
                }
            }));
        }
    }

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
            let (usual, excess) = (
                self.load_budget.client_bytes(left),
                shedding.lasting_excess(),
            );
            let client_bytes = usual.saturating_sub(excess).max(usual / KEPT_PART);
            let taken = visit(&self.router.committed, move |it| {
                it.limit_subscriptions(LoadBudget::subscription_bytes_max(client_bytes))
            });
            let taken = taken.await;
            let steps = self.load_budget.divide(client_bytes, taken) / STEP_BYTES;
            self.shed_connections(excess, LoadBudget::connection_bytes_max(usual, taken));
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
