//! What the bots record of a run, for the audit to check against what committed.
//!
//! A set of rows is recorded as its digest: the wrapping sum of its rows' hashes. The order of
//! rows then does not matter, and a transaction's effect is the difference that it makes.

use crate::random::mix;
use crate::tally::Class;
use emberfall_module::Stamp;
use std::num::Wrapping;
use worldkeep_schema::{Codec, Offset};

pub type Digest = Wrapping<u64>;

/// The tables that players subscribe to.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Table {
    Avatar,
    Monster,
    Node,
    Market,
    Character,
    Item,
    Guild,
    Offer,
}

impl Table {
    pub const ALL: [Table; 8] = {
        use Table::*;
        [Avatar, Monster, Node, Market, Character, Item, Guild, Offer]
    };

    pub fn named(name: &str) -> Option<Self> {
        Self::ALL
            .into_iter()
            .find(|table| format!("{table:?}").eq_ignore_ascii_case(name))
    }

    pub fn class(self) -> Class {
        match self {
            Table::Avatar | Table::Monster | Table::Node => Class::Nearby,
            Table::Market => Class::Market,
            Table::Character | Table::Item | Table::Guild | Table::Offer => Class::Social,
        }
    }

    pub fn hash(self, encoded_row: &[u8]) -> Digest {
        Wrapping(xxhash_rust::xxh3::xxh3_64_with_seed(
            encoded_row,
            self as u64,
        ))
    }
}

#[derive(Clone, Debug, Default, Codec)]
pub struct Evidence {
    /// Each player's spans are in the order in which they happened.
    pub spans: Vec<Span>,
    pub confirmed: Vec<Confirmed>,
    /// Calls whose outcome never came. Each may have committed once.
    pub unsettled: Vec<Stamp>,
    /// Players whose caches had not caught up soon after the last phase.
    pub left_behind: Vec<u32>,
    /// Players whose worker was lost with all that it had recorded.
    pub lost_players: Vec<u32>,
    /// Broken promises that a bot could see by itself.
    pub complaints: Vec<String>,
}

impl Evidence {
    pub fn merge(&mut self, other: Self) {
        self.spans.extend(other.spans);
        self.confirmed.extend(other.confirmed);
        self.unsettled.extend(other.unsettled);
        self.left_behind.extend(other.left_behind);
        self.lost_players.extend(other.lost_players);
        self.complaints.extend(other.complaints);
    }
}

/// A call that its caller was told had committed.
#[derive(Clone, Copy, Debug, Codec)]
pub struct Confirmed {
    pub offset: Offset,
    pub stamp: Stamp,
}

/// The life of one cache, from a snapshot through any number of resumes.
#[derive(Clone, Debug, Default, Codec)]
pub struct Span {
    pub player: u32,
    pub from: Offset,
    pub to: Offset,
    /// Each table's digest at `to`. Empty if a snapshot replaced the cache unannounced.
    pub tables: Vec<u64>,
    pub deliveries: Deliveries,
    pub trace: Option<Trace>,
    /// The player was healthy and online at `to`, so whatever they missed after it is late for ever.
    pub owed_more: bool,
}

/// Which transactions arrived, and in what order, at next to no cost for each.
#[derive(Clone, Copy, Debug, Default, Codec, Eq, PartialEq)]
pub struct Deliveries {
    pub count: u64,
    order: u64,
}

impl Deliveries {
    #[inline]
    pub fn add(&mut self, offset: Offset) {
        self.count += 1;
        self.order = mix(self.order ^ offset.0);
    }
}

/// What every transaction did to the cache. Only some players keep one.
#[derive(Clone, Debug, Default, Codec)]
pub struct Trace {
    /// The digest of all tables together in the snapshot.
    pub snapshot: u64,
    pub steps: Vec<Step>,
}

#[derive(Clone, Copy, Debug, Codec)]
pub struct Step {
    pub offset: Offset,
    pub tag: Option<Stamp>,
    /// The hashes of the new rows, less those of the old.
    pub difference: u64,
}
