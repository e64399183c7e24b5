//! Tables that `field-next` makes larger, each in its own way. A test fills one of them.

use worldkeep_module::prelude::*;

/// How many rows the next version's hook writes.
#[table]
pub struct Order {
    #[key]
    pub seeds: u32,
}

#[table]
pub struct Tile {
    #[key]
    pub id: u32,
    pub height: u32,
    pub owner: u32,
}

#[table]
pub struct Stone {
    #[key]
    pub id: u32,
    pub marks: [u16; 12],
}

#[table]
pub struct Tree {
    #[key]
    pub id: u32,
    pub rings: u32,
}

#[table]
pub struct Sign {
    #[key]
    pub id: u32,
    pub reads: u32,
    pub text: String,
}

#[call(admin, deadline_ms = 1000)]
pub fn fill(cx: &Context, table: String, first: u32, count: u32) {
    for id in first..first + count {
        match &*table {
            "tile" => cx.insert(&Tile {
                id,
                height: id.reverse_bits(),
                owner: id,
            }),
            "stone" => cx.insert(&Stone { id, marks: [1; 12] }),
            "tree" => cx.insert(&Tree { id, rings: 100 }),
            _ => cx.insert(&Sign {
                id,
                reads: 0,
                text: "x".repeat(1000),
            }),
        }
    }
}

#[call(admin)]
pub fn order_seeds(cx: &Context, seeds: u32) {
    cx.insert(&Order { seeds });
}

/// Its record is small and the world stays as large, but a node holds each row twice more meanwhile.
#[call(admin, deadline_ms = 1000, writes_mib = 8)]
pub fn read_signs(cx: &Context, count: u32) {
    for id in 0..count {
        if let Some(mut sign) = cx.get::<Sign>(&id) {
            sign.reads += 1;
            cx.update(&sign);
        }
    }
}

module! {
    tables: [Order, Tile, Stone, Tree, Sign],
    calls: [Fill, OrderSeeds, ReadSigns],
}
