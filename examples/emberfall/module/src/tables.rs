//! The game's tables, and who may see their rows.

use crate::Place;
use worldkeep_module::prelude::*;

pub const HIT_POINTS_FULL: u8 = 100;

/// The one row that says what kind of world this is. Its id is 0.
#[table]
pub struct Realm {
    #[key]
    pub id: u8,
    pub map_cells: u16,
    pub view_radius: u16,
    /// Monsters have the ids below this.
    pub monsters: u32,
    /// Items that are made in play have ids above this.
    pub seeded_items: u32,
    /// How far the players' clock is ahead of the world's, for the stamps of timers.
    pub skew_micros: i64,
}

/// Who plays which character.
#[table]
pub struct Player {
    #[key]
    pub identity: Identity,
    pub character: u32,
    /// Where the avatar appears at the next login.
    pub left_at: Place,
}

#[table(
    rule = "id IN (SELECT character FROM player WHERE identity = :viewer) \
    OR guild IN (SELECT c.guild FROM character c JOIN player p ON c.id = p.character \
                 WHERE p.identity = :viewer)"
)]
pub struct Character {
    #[key]
    pub id: u32,
    pub name: String,
    pub gold: u64,
    #[index]
    pub guild: Option<u32>,
}

/// An online player's body. It has its character's id.
#[table(public)]
#[index(cell = (cell_x, cell_y))]
pub struct Avatar {
    #[key]
    pub id: u32,
    pub cell_x: u16,
    pub cell_y: u16,
    pub x: u8,
    pub y: u8,
    pub hit_points: u8,
}

#[table(public)]
#[index(cell = (cell_x, cell_y))]
pub struct Monster {
    #[key]
    pub id: u32,
    pub cell_x: u16,
    pub cell_y: u16,
    pub x: u8,
    pub y: u8,
    pub hit_points: u8,
}

macro_rules! bodies {
    ($($body:ident),+) => {$(
        impl $body {
            pub fn new(id: u32, Place { cell_x, cell_y, x, y }: Place) -> Self {
                Self { id, cell_x, cell_y, x, y, hit_points: HIT_POINTS_FULL }
            }

            pub fn place(&self) -> Place {
                Place { cell_x: self.cell_x, cell_y: self.cell_y, x: self.x, y: self.y }
            }

            pub(crate) fn moved_to(self, place: Place) -> Self {
                Self { hit_points: self.hit_points, ..Self::new(self.id, place) }
            }

            /// At zero, hit points refill.
            pub(crate) fn wounded(self, damage: u8) -> Self {
                let left = self.hit_points.saturating_sub(damage);
                Self { hit_points: if left == 0 { HIT_POINTS_FULL } else { left }, ..self }
            }
        }
    )+};
}

bodies!(Avatar, Monster);

/// A resource on the map.
#[table(public)]
#[index(cell = (cell_x, cell_y))]
pub struct Node {
    #[key]
    pub id: u32,
    pub cell_x: u16,
    pub cell_y: u16,
    pub kind: u8,
    pub amount: u32,
}

/// A stack of goods, never empty. Goods are conserved in total, not by kind.
#[table(rule = "owner IN (SELECT character FROM player WHERE identity = :viewer)")]
pub struct Item {
    #[key]
    pub id: u32,
    #[index]
    pub owner: u32,
    pub kind: u8,
    pub quantity: u32,
}

#[table(
    rule = "id IN (SELECT c.guild FROM character c JOIN player p ON c.id = p.character \
    WHERE p.identity = :viewer)"
)]
pub struct Guild {
    #[key]
    pub id: u32,
    pub name: String,
    pub bank: u64,
}

#[table(public)]
pub struct Market {
    #[key]
    pub id: u32,
    pub price: u32,
    pub stock: u32,
    pub till: u64,
}

/// A proposed trade. It holds the seller's goods until it is accepted or expires.
#[table(
    rule = "seller IN (SELECT character FROM player WHERE identity = :viewer) \
    OR buyer IN (SELECT character FROM player WHERE identity = :viewer)"
)]
pub struct Offer {
    #[key]
    pub id: u64,
    #[index]
    pub seller: u32,
    #[index]
    pub buyer: u32,
    /// The seller's item that the goods came out of.
    pub item: u32,
    pub kind: u8,
    pub quantity: u32,
    pub price: u32,
    pub expiry: TimerId,
}
