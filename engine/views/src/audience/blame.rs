//! Tells which of an overdrawn player's queries ran up its bill, so that the others can stay.

use super::long_read::shadow_of;
use super::{Audience, Subscription, Watcher, WatcherId};
use crate::Viewer;
use crate::accounts::Bill;
use crate::meter::Meter;
use worldkeep_protocol::QueryId;
use worldkeep_store::SlotId;

/// As many as a player may have with subscriptions, so that one of them has this part of its bill.
const CONNECTIONS_MAX: usize = 16;
/// No query is blamed beside one of its player's that costs over this many times as much.
const SPREAD_MAX: usize = 8;

/// What one query's moves were billed, in the last period in which it had any.
#[derive(Clone, Copy, Default)]
pub(super) struct MoveBill {
    period: u32,
    work: u32,
}

impl MoveBill {
    #[inline]
    pub fn add(&mut self, period: u32, work: usize) {
        let work = u32::try_from(self.during(period) + work).unwrap_or(u32::MAX);
        *self = MoveBill { period, work };
    }

    #[inline]
    fn during(self, period: u32) -> usize {
        usize::from(self.period == period) * self.work as usize
    }
}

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
        if bill.costliest.get().is_none() {
            self.find_costliest();
        }
        let most = bill.costliest.get().unwrap_or(0);
        let suspects = self.suspects(id, bill).into_iter();
        let costly = suspects.filter(|(_, cost)| SPREAD_MAX * cost >= most);
        self.costly
            .insert(watcher.viewer, costly.map(|(id, _)| id).collect());
    }

    /// For all new bills at once, since it passes every watcher and a crowd may run out together.
    fn find_costliest(&self) {
        let new_bill = |watcher: &Watcher| {
            let bill = self.accounts.overdrawn().get(&watcher.payer()?)?;
            bill.costliest.get().is_none().then_some(bill)
        };
        let ids = self.watchers_with(|it| new_bill(it).is_some());
        let bills = ids
            .iter()
            .filter_map(|&id| Some((id, new_bill(&self.watchers[SlotId(id)])?)));
        for (id, bill) in Vec::from_iter(bills) {
            let costs = self.suspects(id, bill).into_iter().map(|(_, cost)| cost);
            bill.costliest
                .set(bill.costliest.get().max(costs.max()).or(Some(0)));
        }
    }

    /// A watcher's queries with half of its mean cost or more, each with its cost.
    fn suspects(&self, id: WatcherId, bill: &Bill) -> Vec<(QueryId, usize)> {
        let all = &self.watchers[SlotId(id)].subscriptions;
        // No meter tells whose forms each written row was tried against.
        let tries = |it: &Subscription| {
            let tries = it.tries().iter().map(|tries| 1 + tries.count as usize);
            it.forms_max() + tries.sum::<usize>()
        };
        let all_tries = all.iter().map(tries).sum();
        let cost = |it: &Subscription| {
            let mut meters = Vec::new();
            for &topic in &it.topics {
                (self.topics).for_each_meter(topic, |meter| meters.push(meter));
            }
            meters.sort_unstable();
            meters.dedup();
            meters.into_iter().map(|it| bill.on(it)).sum::<usize>()
                + it.moves.during(bill.period)
                + (bill.on(Meter::WrittenRows) * tries(it)).div_ceil(usize::max(all_tries, 1))
        };
        let mut costs = Vec::from_iter(all.iter().map(|it| (it.id, cost(it))));
        let total = usize::max(
            costs.iter().map(|it| it.1).sum(),
            bill.total / CONNECTIONS_MAX,
        );
        costs.retain(|(_, cost)| 2 * all.len() * cost >= total.max(1));
        costs
    }
}
