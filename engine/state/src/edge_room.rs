//! How much of an edge's memory a world takes, and what edges with less memory than the voters allow.
//!
//! Their limits are among the engine's counters, so that they outlast a failover. They hold back
//! publishes, large tables and very large transactions, but never the rest of the game: the world does not depend on any edge.

use crate::system::COUNTERS;
use crate::timers::stored;
use crate::{Cause, Footprint, MemoryLimit, Table, Transaction, World};
use std::collections::BTreeMap;
use worldkeep_schema::Codec;
use worldkeep_schema::limits::NAME_BYTES_MAX;

/// The least of the edges' limits. An edge's own has its name after this one.
const LIMIT: &[u8] = b"edge ";
/// That counter's key, encoded ahead since the writer asks in every slice.
const LIMIT_KEY: &[u8] = b"\x01\x05edge ";
/// The pieces of a migration are joined, and then become a table beside the old one.
const PIECE_COPIES: usize = 3;
const EDGES_NAMED_MAX: usize = 8;
/// An edge runs no module and keeps no log, so a small one keeps back half as much as a voter.
pub const EDGE_OTHER_USES_BYTES: usize = crate::OTHER_USES_BYTES / 2;

/// As much of an edge's name as a counter holds. The end is kept, since it has the port.
pub fn edge_name_as_kept(name: &str) -> &str {
    let start = (name.len() + LIMIT.len()).saturating_sub(NAME_BYTES_MAX);
    &name[name.ceil_char_boundary(start)..]
}

impl MemoryLimit {
    /// What the edge with this limit has for applying one transaction, in a world of this size. The
    /// other half of what the world leaves is the clients'.
    pub(crate) fn edge_room_for_transaction(self, world_bytes: usize) -> usize {
        let kept_back = EDGE_OTHER_USES_BYTES.clamp(self.full / 7, self.full);
        self.full.saturating_sub(world_bytes) / 2 + kept_back / 4
    }
}

impl World {
    /// About what it takes of an edge's memory.
    pub fn edge_bytes(&self) -> usize {
        let pieces = self
            .staged
            .pieces
            .iter()
            .filter(|_| self.staged.module.is_some());
        let migration: usize = pieces.map(|it| it.len()).sum();
        self.footprint().edge + migration * PIECE_COPIES
    }

    /// What a voter holds even while it writes no checkpoint.
    pub fn least_voter_bytes(&self) -> usize {
        2 * (self.footprint().edge + self.staged.size_bytes()) - self.added_bytes()
    }

    /// The least limit on [`World::edge_bytes`], if an edge has less memory than the voters.
    #[inline]
    pub fn edge_limit(&self) -> Option<MemoryLimit> {
        MemoryLimit::of(self.counter_with_key(LIMIT_KEY))
    }

    /// By the edge's name.
    pub fn edge_limits(&self) -> BTreeMap<String, u64> {
        let counters = self.known_table(COUNTERS).rows().map(stored);
        let limits = counters.filter_map(|(engine, name, limit): (bool, Vec<u8>, u64)| {
            let edge = name
                .strip_prefix(LIMIT)
                .filter(|it| engine && !it.is_empty())?;
            Some((String::from_utf8(edge.into()).ok()?, limit))
        });
        limits.collect()
    }

    pub(crate) fn room_for_publish_on(&self, edge: MemoryLimit) -> usize {
        let left_until = |size: usize| size.saturating_sub(self.edge_bytes());
        edge.room_for_publish(left_until(edge.nearly_full), left_until(edge.full))
    }

    /// Names the edges that may refuse a publish which the voters have room for.
    pub fn edges_that_limit_publishes(&self) -> Option<String> {
        self.tightest_edges(self.voters_room_for_publish(), |it| {
            self.room_for_publish_on(it)
        })
    }

    pub(crate) fn room_for_table_on(&self, edge: MemoryLimit, table: &Table) -> usize {
        let for_large = edge.nearly_full.saturating_sub(self.edge_bytes());
        for_large.max(edge.large.saturating_sub(Footprint::of_table(table).edge))
    }

    /// Names the edges that may refuse this table rows which the voters have room for.
    pub fn edges_that_limit_table(&self, table: &Table) -> Option<String> {
        self.tightest_edges(self.voters_room_for_table(table), |it| {
            self.room_for_table_on(it, table)
        })
    }

    /// An edge needs half as much as a voter for most things, and as much for some.
    fn tightest_edges(
        &self,
        of_voters: usize,
        room_on: impl Fn(MemoryLimit) -> usize,
    ) -> Option<String> {
        let least = room_on(self.edge_limit()?);
        let rooms = (self.edge_limits().into_iter())
            .filter_map(|(name, limit)| Some((room_on(MemoryLimit::of(limit)?), name)));
        listed(rooms.filter(|it| it.0 < of_voters / 2 || (it.0 == least && least < of_voters)))
    }

    /// The name of the one whose limit is [`World::edge_limit`].
    pub fn smallest_edge(&self) -> Option<String> {
        Some(self.edge_limits().into_iter().min_by_key(|it| it.1)?.0)
    }

    /// Says which nodes keep large tables from growing, unless all the voters do.
    pub fn nodes_that_limit_growth(&self) -> Option<String> {
        let is_near =
            |limit: u64, size| MemoryLimit::of(limit).is_some_and(|it| size >= it.nearly_full);
        let (on_edge, on_voter) = (self.edge_bytes(), self.taken_of(self.memory_limit()?));
        let mut voters = self.voter_limits();
        if voters.values().all(|&limit| is_near(limit, on_voter)) {
            voters.clear();
        }
        let voters = voters.into_iter().filter(|it| is_near(it.1, on_voter));
        let edges = self
            .edge_limits()
            .into_iter()
            .filter(|it| is_near(it.1, on_edge));
        let nodes = (voters.map(|(id, limit)| (limit as usize, format!("voter {id}"))))
            .chain(edges.map(|(name, limit)| (limit as usize, format!("the edge {name}"))));
        Some(format!(
            "large tables may not grow, because the world nearly fills these nodes: {}; give them \
             more memory, or take them out of the cluster",
            listed(nodes)?
        ))
    }
}

/// Each node with its room, the smallest first.
fn listed(nodes: impl Iterator<Item = (usize, String)>) -> Option<String> {
    let mut nodes = Vec::from_iter(nodes);
    nodes.sort_unstable();
    let named = nodes.iter().take(EDGES_NAMED_MAX);
    let mut words =
        Vec::from_iter(named.map(|(room, name)| format!("{name} ({} MiB)", room >> 20)));
    if nodes.len() > words.len() {
        words.push(format!("and {} more", nodes.len() - words.len()));
    }
    (!words.is_empty()).then(|| words.join(", "))
}

impl Transaction<'_> {
    /// Replaces all the edges' limits, in a record that takes no offset. Each name is
    /// [as it is kept](edge_name_as_kept).
    pub fn set_edge_limits(mut self, limits: &BTreeMap<String, u64>, out: &mut Vec<u8>) {
        let name = |edge: &str| [LIMIT, edge.as_bytes()].concat();
        let fits = "a few hundred counters fit in a transaction";
        for edge in self.world().edge_limits().keys() {
            (self.remove_row(COUNTERS, &(true, name(edge)).to_bytes())).expect(fits);
        }
        for (edge, &limit) in limits {
            (self.change_counter(true, &name(edge), |_| Some(limit))).expect(fits);
        }
        let least = limits.values().min().copied().unwrap_or(0);
        (self.change_counter(true, LIMIT, |_| Some(least))).expect(fits);
        let time = self.world().time();
        self.record(&Cause::Time(time), out);
    }
}
