//! The game that the conformance suite plays. Every SDK's bindings are generated from it.

mod common;
mod pets;
mod troops;

pub use common::*;
pub use pets::*;
pub use troops::*;
use worldkeep_module::prelude::*;

#[table(public)]
pub struct Account {
    #[key]
    pub id: u32,
    pub gold: i64,
    #[index]
    pub zone: u16,
}

#[call]
pub fn open(cx: &Context, id: u32, gold: i64, zone: u16) {
    cx.insert(&Account { id, gold, zone });
}

module! {
    tables: [Account, Receipt, Note, Sample, Pet, Troop, Bell],
    calls: [Open, Remove, Relocate, Transfer, Crash, WriteNote, Keep, Reset, ThrowOut, Appraise, Train, Post, March, Ring, Buy],
}
