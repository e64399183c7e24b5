//! Keeps one player, or one address, from speaking for everyone's network.
//!
//! A client chooses what its link seems to be like, and may open many connections. So each sample of links takes
//! only a few from one player. The same holds for one address, once the node's clients come from many.

use super::{ConnectionGroup, ConnectionSlot, Phase};

/// The parts of a sample that one player and one address may fill. Neither is enough to decide it.
const PLAYERS_PART: usize = 16;
const ADDRESSES_PART: usize = 4;

/// Whose link it is, in hashes.
#[derive(Clone, Copy, Debug, Default)]
pub struct LinkOwner {
    player: u32,
    address: Option<u32>,
}

/// The owners of the links in one sample.
#[derive(Default)]
pub(super) struct Votes {
    players: Vec<u32>,
    addresses: Vec<u32>,
}

impl Votes {
    /// Returns whether a sample that is to have `size` links takes this one.
    pub fn add(&mut self, owner: LinkOwner, size: usize) -> bool {
        let count = |all: &[u32], own: u32| all.iter().filter(|&&it| it == own).count();
        let has_room = count(&self.players, owner.player) < size / PLAYERS_PART
            && (owner.address).is_none_or(|it| count(&self.addresses, it) < size / ADDRESSES_PART);
        if has_room {
            self.players.push(owner.player);
            self.addresses.extend(owner.address);
        }
        has_room
    }

    pub fn clear(&mut self) {
        self.players.clear();
        self.addresses.clear();
    }
}

impl ConnectionGroup {
    /// Behind a proxy or at a LAN party, a few addresses are everyone.
    pub fn set_has_many_addresses(&mut self, has_many: bool) {
        self.has_many_addresses = has_many;
    }

    /// Takes a hash of its client's address. Before its Welcome a client has no vote.
    #[inline]
    pub fn link_owner(&self, connection: ConnectionSlot, address: u32) -> Option<LinkOwner> {
        let connection = &self.connections[connection.0 as usize];
        matches!(connection.phase, Phase::Live(_)).then(|| LinkOwner {
            player: connection.player_hash,
            address: self.has_many_addresses.then_some(address),
        })
    }
}

#[cfg(test)]
impl LinkOwner {
    pub(super) fn new_player() -> Self {
        use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
        static LAST: AtomicU32 = AtomicU32::new(0);
        let (player, address) = (LAST.fetch_add(1, Relaxed) + 1, None);
        LinkOwner { player, address }
    }
}

#[test]
fn no_player_and_no_address_fills_a_sample() {
    let taken = |owner: fn(u32) -> (u32, Option<u32>)| {
        let mut votes = Votes::default();
        let owners = (0..128).map(owner);
        let is_taken = |&(player, address): &_| votes.add(LinkOwner { player, address }, 128);
        owners.filter(is_taken).count()
    };
    assert_eq!(taken(|n| (1, Some(n))), 8);
    assert_eq!(taken(|n| (n, Some(1))), 32);
    assert_eq!(taken(|n| (n, None)), 128);
    assert_eq!(taken(|n| (n % 16, Some(n % 4))), 128);
}
