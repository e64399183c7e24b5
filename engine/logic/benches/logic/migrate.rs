//! How long migrations of a large table hold the writer.

use crate::{install, native, report};
use std::time::Instant;
use worldkeep_schema::{CallId, Codec};
use worldkeep_state::{Cause, Undo, World};

const ROWS: u32 = 2_500_000;

macro_rules! version {
    ($name:ident { $($columns:tt)* }) => {
        mod $name {
            use worldkeep_module::prelude::*;
            #[table]
            pub struct Item { #[key] pub id: u32, #[index] pub owner: u32, $($columns)* }
            module! { tables: [Item] }
        }
    };
}

version!(first { pub kind: u16, pub amount: u32 });
version!(renamed { pub kind: u16, #[was("amount")] pub quantity: u64 });
version!(indexed { #[index] pub kind: u16, pub quantity: u64 });
version!(extended { #[index] pub kind: u16, pub quantity: u64, #[default(100)] pub wear: u8 });

pub fn run() {
    let mut world = World::new();
    install(&mut world, &mut *native(&first::MODULE));
    let table = world.schema().tables[0].id;
    for id in 0..ROWS {
        let item = first::Item {
            id,
            owner: id / 25,
            kind: (id % 500) as u16,
            amount: 1,
        };
        let mut undo = Undo::default();
        let mut transaction = world.begin(&mut undo);
        transaction.insert(table, &item.to_bytes()).unwrap();
        transaction.commit(&Cause::Timer(CallId(0)), &mut Vec::new());
    }
    for (name, module) in [
        ("rename", &renamed::MODULE),
        ("add_index", &indexed::MODULE),
        ("add_column", &extended::MODULE),
    ] {
        let started = Instant::now();
        install(&mut world, &mut *native(module));
        report(
            &format!("migrate/{name}"),
            started.elapsed().as_secs_f64() * 1e3,
            "ms",
        );
    }
}
