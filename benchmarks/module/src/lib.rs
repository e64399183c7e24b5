//! The game that the benchmarks play: a bank, and a map with one call for each feature.

mod common;

pub use common::*;
use worldkeep_module::prelude::*;

#[table(rule = "zone IN (SELECT zone FROM permit WHERE holder = :viewer)")]
pub struct Cargo {
    #[key]
    #[unique(ordered)]
    pub unit: u32,
    #[index]
    pub zone: u32,
    pub amount: u32,
}

#[call(admin)]
pub fn populate(cx: &Context, first: u32, count: u32, side: u32) {
    for unit in (first..first + count).map(|id| Unit::at_start(id, side)) {
        cx.insert(&unit);
        cx.insert(&Cargo {
            unit: unit.id,
            zone: unit.zone,
            amount: 0,
        });
    }
}

#[job(Cargo::UNIT, rows = 500)]
fn restock(cx: &Context, mut cargo: Cargo, amount: u32) -> Result<()> {
    cargo.amount += amount;
    cx.update(&cargo);
    Ok(())
}

#[call(admin)]
pub fn restock_all(cx: &Context, amount: u32) {
    cx.after(Duration::ZERO, &Restock::start(amount));
}

module! {
    tables: [Account, Unit, Permit, Shout, Cargo],
    calls: [
        OpenAccounts, Transfer, Shift, ShiftLater, SetScore, SetZone, SetPermit, ShoutIn, Echo,
        Populate, Restock, RestockAll, Ponder,
    ],
}
