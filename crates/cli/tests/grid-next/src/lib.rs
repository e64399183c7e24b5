//! The grid with converted rows, keys that are renamed, reordered or moved, and a name passed on.

use worldkeep_module::prelude::*;

#[data]
pub struct OldHero {
    id: u32,
    gold: u32,
}

#[table]
pub struct Hero {
    #[key]
    pub id: u32,
    pub gold: i64,
}

#[table]
pub struct Slot {
    #[key]
    pub bag: u32,
    #[key]
    #[was("pos")]
    pub place: u32,
    pub item: String,
}

#[table]
pub struct Cell {
    #[key]
    pub y: u32,
    #[key]
    pub x: u32,
    pub item: String,
}

#[table]
pub struct Badge {
    pub id: u32,
    #[key]
    pub name: String,
}

#[table(was = "east")]
pub struct FarEast {
    #[key]
    pub id: u32,
}

#[table(was = "west")]
pub struct East {
    #[key]
    pub id: u32,
}

#[table]
pub struct Pet {
    #[key]
    #[was("owner")]
    pub owner_id: u32,
}

#[table]
pub struct Mount {
    #[was("id")]
    pub former_id: u32,
    #[key]
    #[was("owner")]
    pub id: u32,
}

#[table]
pub struct Chest {
    #[key]
    #[was("id")]
    pub number: u64,
    pub item: String,
}

#[table]
pub struct Shop {
    #[key]
    pub name: Vec<u8>,
    pub item: String,
}

fn to_copper(old: OldHero) -> Hero {
    Hero {
        id: old.id + 1,
        gold: i64::from(old.gold) * 100,
    }
}

fn migrate(cx: &Context) -> Result<()> {
    cx.update(&Hero { id: 2, gold: 1 });
    Ok(())
}

module! {
    tables: [Hero, Slot, Cell, Badge, FarEast, East, Pet, Mount, Chest, Shop],
    conversions: [to_copper],
    migrate: migrate,
}
