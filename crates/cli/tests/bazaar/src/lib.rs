//! A game with which tests load nodes in every way that takes memory.

use worldkeep_module::prelude::*;

#[table(public)]
pub struct Ware {
    #[key]
    pub id: u32,
    #[index]
    pub zone: u32,
    pub data: Vec<u8>,
}

#[table(public)]
pub struct Hero {
    #[key]
    pub id: u32,
    pub name: String,
    pub title: String,
}

#[table(public)]
pub struct Market {
    #[key]
    pub id: u32,
    pub note: Vec<u8>,
}

/// Only takes room.
#[table]
pub struct Ballast {
    #[key]
    pub id: u32,
    pub data: Vec<u8>,
}

/// Equal bytes would be held once, or packed.
fn noise(cx: &Context, bytes: u32) -> Vec<u8> {
    let mut state = cx.random();
    let words = (0..bytes.div_ceil(8)).flat_map(|_| {
        state = state.wrapping_mul(0x5851_f42d_4c95_7f2d).wrapping_add(1);
        (state ^ state >> 32).to_le_bytes()
    });
    words.collect()
}

#[call(admin, deadline_ms = 1000, writes_mib = 2)]
fn stock(cx: &Context, first: u32, count: u32, bytes: u32) {
    for id in first..first + count {
        let (zone, data) = (id / 10, noise(cx, bytes));
        cx.upsert(&Ware { id, zone, data });
    }
}

#[call(admin, deadline_ms = 1000, writes_mib = 2)]
fn enlist(cx: &Context, first: u32, count: u32) {
    for id in first..first + count {
        let (name, title) = ("ann".into(), "sir".into());
        cx.upsert(&Hero { id, name, title });
    }
}

#[call(admin, deadline_ms = 1000, writes_mib = 2)]
fn weigh_down(cx: &Context, first: u32, count: u32, bytes: u32) {
    for id in first..first + count {
        let data = vec![1; bytes as usize];
        cx.upsert(&Ballast { id, data });
    }
}

#[call]
fn deal(cx: &Context, id: u32, bytes: u32) {
    let note = noise(cx, bytes);
    cx.upsert(&Market { id, note });
}

#[call]
fn save(_cx: &Context, data: Vec<u8>) {
    std::hint::black_box(data);
}

module! {
    tables: [Ware, Hero, Market, Ballast],
    calls: [Stock, Enlist, WeighDown, Deal, Save],
}
