//! The field with a hook that writes many rows, new indexes, a wider column and longer rows.

use worldkeep_module::prelude::*;

#[table]
pub struct Order {
    #[key]
    pub seeds: u32,
}

#[table]
pub struct Seed {
    #[key]
    pub id: u32,
}

#[table]
pub struct Tile {
    #[key]
    #[index(ordered)]
    pub id: u32,
    #[index(ordered)]
    pub height: u32,
    #[index]
    pub owner: u32,
}

#[table]
pub struct Stone {
    #[key]
    pub id: u32,
    pub marks: [f64; 12],
}

#[data]
pub struct OldTree {
    id: u32,
    rings: u32,
}

#[table]
pub struct Tree {
    #[key]
    pub id: u32,
    pub rings: String,
}

#[table]
pub struct Sign {
    #[key]
    pub id: u32,
    pub reads: u32,
    pub text: String,
}

#[call(admin)]
pub fn order_seeds(cx: &Context, seeds: u32) {
    cx.insert(&Order { seeds });
}

fn draw_rings(old: OldTree) -> Tree {
    Tree {
        id: old.id,
        rings: "o".repeat(old.rings as usize),
    }
}

fn sow(cx: &Context) -> Result<()> {
    let seeds = cx.all::<Order>().map(|order| order.seeds).sum();
    (0..seeds).for_each(|id| cx.insert(&Seed { id }));
    Ok(())
}

module! {
    tables: [Order, Seed, Tile, Stone, Tree, Sign],
    calls: [OrderSeeds],
    conversions: [draw_rings],
    migrate: sow,
}
