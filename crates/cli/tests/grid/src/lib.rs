//! Tables that `grid-next` changes, each in its own way.

use worldkeep_module::prelude::*;

#[table]
pub struct Hero {
    #[key]
    pub id: u32,
    pub gold: u32,
}

#[table]
pub struct Slot {
    #[key]
    pub bag: u32,
    #[key]
    pub pos: u32,
    pub item: String,
}

#[table]
pub struct Cell {
    #[key]
    pub x: u32,
    #[key]
    pub y: u32,
    pub item: String,
}

#[table]
pub struct Badge {
    #[key]
    pub id: u32,
    pub name: String,
}

#[table]
pub struct East {
    #[key]
    pub id: u32,
}

#[table]
pub struct West {
    #[key]
    pub id: u32,
}

#[table]
pub struct Pet {
    #[key]
    pub id: u32,
    pub owner: u32,
}

#[table]
pub struct Mount {
    #[key]
    pub id: u32,
    pub owner: u32,
}

#[table]
pub struct Chest {
    #[key]
    pub id: u32,
    pub item: String,
}

#[table]
pub struct Shop {
    #[key]
    pub name: String,
    pub item: String,
}

module! {
    tables: [Hero, Slot, Cell, Badge, East, West, Pet, Mount, Chest, Shop],
}
