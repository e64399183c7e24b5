//! The conformance suite's game after a release that adds a column, a table and a call, and changes
//! a parameter's width. No SDK has bindings for it.

#[path = "../../module/src/common.rs"]
mod common;
mod pets;
#[path = "../../module/src/troops.rs"]
mod troops;

pub use common::*;
pub use pets::*;
pub use troops::*;
use worldkeep_module::prelude::*;

#[table(public)]
pub struct Title {
    #[key]
    pub name: String,
}

#[table(public)]
pub struct Account {
    #[key]
    pub id: u32,
    pub title: Option<String>,
    pub gold: i64,
    #[index]
    pub zone: u16,
}

#[call]
pub fn open(cx: &Context, id: u32, gold: i64, zone: u8) {
    cx.insert(&Account {
        id,
        title: None,
        gold,
        zone: zone.into(),
    });
}

#[call]
pub fn entitle(cx: &Context, id: u32, name: String) -> Result<()> {
    let title = Some(name.clone());
    cx.update(&Account {
        title,
        ..cx.require(&id)?
    });
    cx.upsert(&Title { name });
    Ok(())
}

module! {
    tables: [Title, Account, Receipt, Note, Sample, Pet, Troop, Bell],
    calls: [Entitle, Open, Remove, Relocate, Transfer, Crash, WriteNote, Keep, Reset, ThrowOut, Appraise, Train, Post, March, Ring, Buy],
}
