//! Counts the memory of all subscriptions together, and knows who has most of it.
//!
//! The sum counts a plan or an openly shared topic once, so that a crowd with the same queries fits. A player's
//! *weight* counts as if it shared none, so that it is no lighter for what others watch.

use super::Views;
use super::read_room::Reader;
use crate::ConnectionId;
use crate::plans::Prepared;
use crate::subscriber_set::{SubscribedQuery, Subscriber, Subscription};
use foldhash::fast::FixedState;
use hashbrown::HashMap;
use smallvec::SmallVec;
use std::collections::BTreeMap;
use std::sync::Arc;
use worldkeep_schema::Identity;

/// A connection's entries in the maps here, and in those of a subscriber set.
const CONNECTION_BYTES: usize = 768;
/// Idle plans are kept until they take as much as those in use.
const COPIES_PER_PLAN: usize = 2;

/// The logarithm of a player's weight, and when it came to that. Among players who are much alike the
/// newest goes, or each who came back would push out another.
type Rank = (u32, u64);

#[derive(Default)]
pub(super) struct Holdings {
    connections: HashMap<ConnectionId, Holding, FixedState>,
    players: HashMap<Identity, Player, FixedState>,
    ranks: BTreeMap<Rank, Identity>,
    ranked: u64,
    /// How often each is held, by its address.
    plans: HashMap<usize, usize, FixedState>,
    /// All but the live topics.
    bytes: usize,
    /// The rows that those which are behind keep in order.
    ordered_rows: usize,
}

struct Holding {
    identity: Identity,
    unshared_bytes: usize,
    weight: usize,
    ordered_rows: usize,
    plans: SmallVec<[Arc<Prepared>; 8]>,
}

#[derive(Default)]
struct Player {
    connections: SmallVec<[ConnectionId; 2]>,
    weight: usize,
    rank: Rank,
}

impl Holding {
    fn new<'a>(
        identity: Identity,
        queries: impl Iterator<Item = &'a SubscribedQuery>,
        bound: impl Iterator<Item = &'a Subscriber>,
    ) -> Holding {
        let bytes = queries
            .map(|it| size_of::<Subscription>() + it.sent_bytes())
            .sum();
        let mut holding = Holding {
            identity,
            unshared_bytes: CONNECTION_BYTES + bytes,
            weight: bytes,
            ordered_rows: 0,
            plans: SmallVec::new(),
        };
        for subscription in bound.flat_map(|it| &it.subscriptions) {
            holding.weight += subscription.held_bytes();
            holding.plans.push(subscription.prepared.clone());
        }
        holding
    }
}

impl Holdings {
    fn set(&mut self, connection: ConnectionId, new: Option<Holding>) {
        let old = self.connections.remove(&connection);
        let Some(identity) = new.as_ref().or(old.as_ref()).map(|it| it.identity) else {
            return;
        };
        let [before, after] = [&old, &new].map(|it| match it {
            Some(it) => (it.unshared_bytes, it.weight, &it.plans[..]),
            None => (0, 0, &[][..]),
        });
        self.bytes = self.bytes + after.0 - before.0;
        self.ordered_rows += new.as_ref().map_or(0, |it| it.ordered_rows);
        self.ordered_rows -= old.as_ref().map_or(0, |it| it.ordered_rows);
        if !before
            .2
            .iter()
            .map(Arc::as_ptr)
            .eq(after.2.iter().map(Arc::as_ptr))
        {
            self.exchange_plans(before.2, after.2);
        }
        let player = self.players.entry(identity).or_default();
        player.weight = player.weight + after.1 - before.1;
        match (&old, &new) {
            (None, _) => player.connections.push(connection),
            (_, None) => player.connections.retain(|it| *it != connection),
            _ => {}
        }
        match player.weight.checked_ilog2() {
            Some(class) if class == player.rank.0 => {}
            Some(class) => {
                self.ranks.remove(&player.rank);
                self.ranked += 1;
                player.rank = (class, self.ranked);
                self.ranks.insert(player.rank, identity);
            }
            None => {
                self.ranks.remove(&player.rank);
                self.players.remove(&identity);
            }
        }
        self.connections.extend(new.map(|it| (connection, it)));
    }

    fn exchange_plans(&mut self, old: &[Arc<Prepared>], new: &[Arc<Prepared>]) {
        for plan in new {
            *self
                .plans
                .entry(Arc::as_ptr(plan).addr())
                .or_insert_with(|| {
                    self.bytes += COPIES_PER_PLAN * plan.bytes();
                    0
                }) += 1;
        }
        for plan in old {
            let entry = self.plans.entry(Arc::as_ptr(plan).addr());
            entry.and_replace_entry_with(|_, count| {
                self.bytes -= usize::from(count == 1) * COPIES_PER_PLAN * plan.bytes();
                (count > 1).then(|| count - 1)
            });
        }
    }
}

impl Views {
    /// What all connections' queries, plans and topics take.
    #[inline]
    pub fn subscription_bytes(&self) -> usize {
        self.holdings.bytes + self.subscriber_set.topics.counted_bytes()
    }

    pub fn set_subscription_bytes_max(&mut self, bytes: usize) {
        self.limits.subscription_bytes_max = bytes;
        self.subscriber_set.limits.subscription_bytes_max = bytes;
    }

    /// While subscriptions take more than they may, the connection to remove next. Ask after each
    /// commit and each slice.
    #[inline]
    pub fn connection_to_shed(&self) -> Option<ConnectionId> {
        if self.subscription_bytes() <= self.limits.subscription_bytes_max {
            return None;
        }
        let (_, identity) = self.holdings.ranks.last_key_value()?;
        let own = self.holdings.players[identity].connections.iter().copied();
        own.max_by_key(|it| self.holdings.connections[it].weight.ilog2())
    }

    /// Must follow whatever changes what a connection holds.
    pub(super) fn count_holding(&mut self, connection: ConnectionId) {
        let own = self.holdings.connections.get(&connection);
        let of_others = self.holdings.ordered_rows - own.map_or(0, |it| it.ordered_rows);
        let (topics, mut read_bytes) = (&self.subscriber_set.topics, 0);
        let holding = match self.behind.get_mut(&connection) {
            Some(behind) => {
                read_bytes = behind.read_bytes();
                let it = &mut behind.catch_up;
                let queries = it.served.iter().chain(&it.suspended);
                let mut holding = Holding::new(it.principal.identity, queries, it.subscribers());
                holding.unshared_bytes += it.topic_bytes();
                holding.weight += it.boundary_bytes();
                holding.ordered_rows = it.limit_ordered_rows(
                    self.limits
                        .ordered_rows_behind_max()
                        .saturating_sub(of_others),
                );
                Some(holding)
            }
            None => self.subscriber_set.get(connection).map(|it| {
                let mut holding =
                    Holding::new(it.principal.identity, it.queries(), [it].into_iter());
                if topics.boundary_bytes() > 0 {
                    let held = it.subscriptions.iter().flat_map(|it| &it.topics);
                    holding.weight += held.map(|&id| topics[id].boundary_bytes()).sum::<usize>();
                }
                holding
            }),
        };
        self.read_room.set(Reader::Cache(connection), read_bytes);
        self.holdings
            .set(connection, holding.filter(|it| it.weight > 0));
    }
}
