//! Migrations of tables that are large for the writer's time, or for the voters' memory.

use crate::memory::set_limit;
use crate::rig::{ADMIN, Client, HOOK_TIME, Rig, publish};
use std::time::Duration;
use worldkeep_module::Module;
use worldkeep_protocol::{Action, Publish};
use worldkeep_schema::{Codec, Outcome, Refusal};
use worldkeep_writer::{WriterConfig, with_wait_on_node};

const ROWS: u32 = 20_000;

/// A game of one table. `extra` are the values of the columns that come after the first three.
macro_rules! game {
    ($name:ident, { $($columns:tt)* }, { $($extra:tt)* }, { $($items:tt)* }, { $($entries:tt)* }) => {
        mod $name {
            use worldkeep_module::prelude::*;

            #[table(public)]
            pub struct Item { $($columns)* }

            #[call]
            pub fn put(cx: &Context, first: u32, count: u32, kind: u32) {
                for id in first..first + count {
                    cx.upsert(&Item { id, owner: id / 30, kind: kind + id, $($extra)* });
                }
            }

            #[call]
            pub fn remove(cx: &Context, first: u32, count: u32, keeps: bool) -> Result<()> {
                (first..first + count).for_each(|id| _ = cx.delete::<Item>(&id));
                ensure!(!keeps, "as asked");
                Ok(())
            }

            $($items)*

            module! { tables: [Item], calls: [Put, Remove], $($entries)* }
        }
    };
}

game!(plain, { #[key] pub id: u32, #[index] pub owner: u32, pub kind: u32 }, {}, {}, {});
game!(indexed, { #[key] pub id: u32, #[index] pub owner: u32, #[unique(ordered)] pub kind: u32 }, {}, {}, {});
game!(
    wider,
    { #[key] pub id: u32, #[index] pub owner: u32, #[unique] pub kind: u32, #[default(7)] pub stars: u8 },
    { stars: 1 }, {}, {}
);
game!(
    hooked,
    { #[key] pub id: u32, #[index] pub owner: u32, pub kind: u32 },
    {},
    {
        fn migrate(cx: &Context) -> Result<()> {
            crate::rig::spend(crate::rig::HOOK_TIME.get());
            put(cx, 1 << 20, super::ROWS, 0);
            Ok(())
        }
    },
    { migrate: migrate }
);

pub static MODULES: [&Module; 4] = [
    &plain::MODULE,
    &indexed::MODULE,
    &wider::MODULE,
    &hooked::MODULE,
];

fn filled() -> (Rig, Client) {
    let mut rig = Rig::without_module(WriterConfig::default());
    let mut admin = rig.open(ADMIN, false);
    rig.ask(&mut admin, Action::Publish(publish(&plain::MODULE)));
    for first in (0..ROWS).step_by(5000) {
        rig.ask(&mut admin, rig.call("put", (first, 5000u32, 0u32)));
    }
    assert_eq!(rig.committed.row_count(), ROWS as usize);
    (rig, admin)
}

fn refusal(rig: &mut Rig, admin: &mut Client, publish: Publish) -> String {
    let rows = rig.committed.store().checksum();
    let outcome = rig.ask(admin, Action::Publish(publish));
    assert_eq!(rig.committed.store().checksum(), rows);
    match outcome {
        Outcome::Refused(Refusal::BadModule(problem)) => problem,
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_migration_that_memory_cannot_hold_is_refused_and_new_code_is_not() {
    let (mut rig, mut admin) = filled();
    let size = rig.committed.memory_bytes();
    set_limit(&mut rig, 1, size * 3 / 2, &[]);
    for module in [&indexed::MODULE, &wider::MODULE] {
        for dry_run in [true, false] {
            let problem = refusal(
                &mut rig,
                &mut admin,
                Publish {
                    dry_run,
                    ..publish(module)
                },
            );
            assert!(problem.contains("`item` needs"), "{problem}");
        }
    }
    let problem = refusal(&mut rig, &mut admin, publish(&hooked::MODULE));
    assert!(
        problem.contains("memory that the voters have left"),
        "{problem}"
    );

    for (limit, module) in [(size / 2, &plain::MODULE), (size * 3, &indexed::MODULE)] {
        set_limit(&mut rig, 1, limit, &[]);
        let outcome = rig.ask(&mut admin, Action::Publish(publish(module)));
        assert!(matches!(outcome, Outcome::Committed { .. }), "{outcome:?}");
    }
}

#[test]
fn a_long_migration_logs_nobody_out_and_its_report_counts_the_nodes_too() {
    let (mut rig, mut admin) = filled();
    let (_, dropped) = (rig.open(1, true), rig.open(2, true));
    rig.send_and_settle(&dropped.detach(false));
    HOOK_TIME.set(Duration::from_secs(15));
    let Outcome::Committed { value, .. } =
        rig.ask(&mut admin, Action::Publish(publish(&hooked::MODULE)))
    else {
        panic!("it was not published");
    };
    let report = with_wait_on_node(
        &String::from_bytes(&value).unwrap(),
        Duration::from_secs(20),
    );
    assert!(
        report.starts_with("Calls were held for 35000.0 ms.\n- "),
        "{report}"
    );

    // The node is applying the migration.
    rig.node_lives = false;
    rig.run_seconds(30);
    assert_eq!(rig.committed.online_count(), 2);
    rig.run_seconds(30);
    assert_eq!(rig.committed.online_count(), 0);
}
