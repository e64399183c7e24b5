//! Tells which of an overdrawn player's queries ran up its bill, so that the others can stay.

use super::long_read::shadow_of;
use super::{Audience, Subscription, WatcherId};
use crate::Viewer;
use crate::accounts::Bill;
use crate::deltas::TopicId;
use crate::meter::Meter;
use crate::topics::Role;
use worldkeep_protocol::QueryId;
use worldkeep_store::SlotId;

/// As many as a player may have with subscriptions, so that one of them has this part of its bill.
const CONNECTIONS_MAX: usize = 16;

impl Audience {
    /// The queries that were found too costly since this was last asked.
    pub fn take_costly(&mut self, viewer: Viewer) -> Vec<QueryId> {
        // The snapshot that it waits for costs what a subscription does, and can overdraw it again.
        let found = [viewer, shadow_of(viewer)].map(|it| self.costly.remove(&it));
        found.into_iter().flatten().flatten().collect()
    }

    /// Call it before an overdrawn watcher is evicted.
    pub(super) fn blame_queries(&mut self, id: WatcherId) {
        let watcher = &self.watchers[SlotId(id)];
        let bill = &self.accounts.overdrawn()[&watcher.principal.identity];
        let costly = self.costly_queries(id, bill);
        self.costly.insert(watcher.viewer, costly);
    }

    /// Those with half of the mean cost or more, which have over half of the whole.
    fn costly_queries(&self, id: WatcherId, bill: &Bill) -> Vec<QueryId> {
        let all = &self.watchers[SlotId(id)].subscriptions;
        // No meter tells whose moves they were, or whose forms each written row was tried against.
        let is_followed = |&topic: &TopicId| matches!(self.topics.role(topic), Role::Anchor { .. });
        let moves = |it: &Subscription| usize::from(it.topics.iter().any(is_followed));
        let tries = |it: &Subscription| {
            let tries = it.tries().iter().map(|tries| 1 + tries.count as usize);
            it.forms_max() + tries.sum::<usize>()
        };
        let [all_moves, all_tries] = [all.iter().map(moves).sum(), all.iter().map(tries).sum()];
        let cost = |it: &Subscription| {
            let mut meters = Vec::new();
            for &topic in &it.topics {
                (self.topics).for_each_meter(topic, |meter| meters.push(meter));
            }
            meters.sort_unstable();
            meters.dedup();
            meters.into_iter().map(|it| bill.on(it)).sum::<usize>()
                + (bill.own * moves(it)).div_ceil(usize::max(all_moves, 1))
                + (bill.on(Meter::WrittenRows) * tries(it)).div_ceil(usize::max(all_tries, 1))
        };
        let costs = Vec::from_iter(all.iter().map(|it| (it.id, cost(it))));
        let total = usize::max(
            costs.iter().map(|it| it.1).sum(),
            bill.total / CONNECTIONS_MAX,
        );
        let costly = (costs.into_iter()).filter(|(_, cost)| 2 * all.len() * cost >= total.max(1));
        costly.map(|(id, _)| id).collect()
    }
}
