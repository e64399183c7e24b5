//! Arrays and vectors as columns, and large transactions.

use worldkeep_module::glam::{IVec2, Quat, Vec3};
use worldkeep_module::prelude::*;

#[table(public)]
pub struct Troop {
    #[key]
    pub id: u32,
    pub at: [f32; 3],
    pub gear: Option<Gear>,
}

#[data]
pub struct Gear {
    pub slots: [Option<u16>; 2],
    pub grid: [[u8; 2]; 3],
    pub path: Vec<[IVec2; 1]>,
    pub velocity: Vec3,
    pub facing: Quat,
}

#[call]
pub fn post(cx: &Context, id: u32, at: [f32; 3], gear: Option<Gear>) -> Result<[f32; 3]> {
    cx.upsert(&Troop { id, at, gear });
    Ok(at)
}

/// Leaves the troops below `count`, all in one place.
#[call(admin, deadline_ms = 1000, writes_mib = 8)]
pub fn march(cx: &Context, count: u32, at: [f32; 3]) {
    for troop in cx.all::<Troop>().filter(|troop| troop.id >= count) {
        cx.delete::<Troop>(&troop.id);
    }
    (0..count).for_each(|id| cx.upsert(&Troop { id, at, gear: None }));
}
