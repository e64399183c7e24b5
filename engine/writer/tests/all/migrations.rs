//! Migrations of tables that are large for the writer's time, or for the voters' memory.

use crate::memory::set_limit;
use crate::rig::{ADMIN, Client, HOOK_TIME, NODE, Rig, publish};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use worldkeep_module::Module;
use worldkeep_protocol::{Action, Publish};
use worldkeep_schema::{Codec, Outcome, Reader, Refusal, RequestId};
use worldkeep_state::{ImageLoader, Input, World};
use worldkeep_writer::{WriterConfig, with_wait_on_node};

const ROWS: u32 = 20_000;

/// A game of one table. `extra` are the values of the columns that come after the first three.
macro_rules! game {
    ($name:ident, { $($columns:tt)* }, { $($extra:tt)* }, { $($items:tt)* }, { $($entries:tt)* }) => {
        pub mod $name {
            use worldkeep_module::prelude::*;

            #[table(public)]
            pub struct Item { $($columns)* }

            #[call]
            pub fn put(cx: &Context, first: u32, count: u32, kind: u32) {
                for id in first..first + count {
                    cx.upsert(&Item { id, owner: id / 30, kind: kind.wrapping_add(id), $($extra)* });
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
    { #[key] pub id: u32, pub owner: u32, #[unique] pub kind: u32, #[default(7)] #[index] pub stars: u8 },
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

game!(rekeyed, { #[key] pub kind: u32, pub id: u32, #[index] pub owner: u32 }, {}, {}, {});
game!(reordered, { #[key] pub id: u32, pub kind: u32, #[index] pub owner: u32 }, {}, {}, {});

/// The plain game's table, and another whose rule looks up its kinds.
macro_rules! ruled_game {
    ($name:ident, { $($columns:tt)* }, { $($extra:tt)* }) => {
        mod $name {
            use worldkeep_module::prelude::*;

            #[table(public)]
            pub struct Item { #[key] pub id: u32, #[index] pub owner: u32, pub kind: u32, $($columns)* }

            #[table(rule = "id IN (SELECT kind FROM item WHERE owner > 0)")]
            pub struct Kind { #[key] pub id: u32, $($extra)* }

            module! { tables: [Item, Kind], calls: [] }
        }
    };
}

ruled_game!(ruled, {}, {});
ruled_game!(ruled_again, {}, { #[default(0)] pub stars: u8 });
ruled_game!(ruled_wider, { #[default(7)] #[index] pub stars: u8 }, { pub stars: u8 });

/// Converts the plain game's table, and has a rule that needs a new index on it.
mod ruled_converted {
    use worldkeep_module::prelude::*;

    #[table(public)]
    pub struct Item {
        #[key]
        pub id: u32,
        pub owner: u32,
        pub kind: i64,
    }

    #[data]
    pub struct OldItem {
        id: u32,
        owner: u32,
        kind: u32,
    }

    pub fn negate(OldItem { id, owner, kind }: OldItem) -> Item {
        let kind = -i64::from(kind);
        Item { id, owner, kind }
    }

    #[table(rule = "id IN (SELECT kind FROM item WHERE owner > 0)")]
    pub struct Kind {
        #[key]
        pub id: i64,
    }

    module! { tables: [Item, Kind], calls: [], conversions: [negate] }
}

/// Gives each item an owner of its own, so that its rule's index is larger than the old rows suggest.
mod spread {
    use worldkeep_module::prelude::*;

    #[table(public)]
    pub struct Item {
        #[key]
        pub id: u32,
        pub owner: i64,
        pub kind: u32,
    }

    fn spread(super::plain::Item { id, kind, .. }: super::plain::Item) -> Item {
        let owner = id.into();
        Item { id, owner, kind }
    }

    #[table(rule = "id IN (SELECT owner FROM item WHERE kind > 0)")]
    pub struct Owner {
        #[key]
        pub id: i64,
    }

    module! { tables: [Item, Owner], calls: [], conversions: [spread] }
}

/// Reorders the plain game's columns, and gives `put` one more parameter.
pub mod noted {
    use worldkeep_module::prelude::*;

    #[table(public)]
    pub struct Item {
        #[key]
        pub id: u32,
        pub kind: u32,
        #[index]
        pub owner: u32,
    }

    #[call]
    pub fn remove(_: &Context, first: u32, count: u32, keeps: bool) -> Result<()> {
        reject!("{first}, {count}, {keeps}")
    }

    #[call]
    pub fn put(cx: &Context, first: u32, count: u32, kind: u32, owner: Option<u32>) {
        let owner = owner.unwrap_or_default();
        (first..first + count).for_each(|id| cx.upsert(&Item { id, kind, owner }));
    }

    module! { tables: [Item], calls: [Put, Remove] }
}

const ROW_TIME: Duration = Duration::from_millis(10);

/// A conversion of the plain game that takes [`ROW_TIME`], and adds this to each key.
macro_rules! slow_game {
    ($name:ident, $shift:literal) => {
        game!(
            $name,
            { #[key] pub id: u32, pub owner: u32, pub kind: u32, pub mesh: u8 },
            { mesh: 0 },
            {
                fn remesh(old: super::plain::Item) -> Item {
                    crate::rig::spend(super::ROW_TIME);
                    Item { id: old.id.wrapping_add($shift), owner: old.owner, kind: old.kind, mesh: 1 }
                }
            },
            { conversions: [remesh] }
        );
    };
}

slow_game!(remeshed, 0);
slow_game!(moved, 1000);

pub static MODULES: [&Module; 15] = [
    &spread::MODULE,
    &remeshed::MODULE,
    &moved::MODULE,
    &starred::MODULE,
    &titled::MODULE,
    &ruled_converted::MODULE,
    &ruled::MODULE,
    &ruled_again::MODULE,
    &ruled_wider::MODULE,
    &rekeyed::MODULE,
    &plain::MODULE,
    &indexed::MODULE,
    &wider::MODULE,
    &hooked::MODULE,
    &signed::MODULE,
];

pub fn filled() -> (Rig, Client) {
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

/// Expected to fail, as docs/known-issues.md says.
#[test]
#[should_panic(expected = "changing `item` needs")]
fn reordering_columns_needs_no_second_copy_of_their_table() {
    let (mut rig, mut admin) = filled();
    let size = rig.committed.memory_bytes();
    set_limit(&mut rig, 1, size * 3 / 2, &[]);
    let outcome = rig.ask(&mut admin, Action::Publish(publish(&reordered::MODULE)));
    assert!(matches!(outcome, Outcome::Committed { .. }), "{outcome:?}");
}

#[test]
fn the_index_that_a_rule_needs_is_counted_prepared_and_kept() {
    let (mut rig, mut admin) = filled();
    let size = rig.committed.memory_bytes();
    set_limit(&mut rig, 1, size * 3 / 2, &[]);
    for dry_run in [true, false] {
        let ruled = Publish {
            dry_run,
            ..publish(&ruled::MODULE)
        };
        let problem = refusal(&mut rig, &mut admin, ruled);
        assert!(problem.contains("`item` needs"), "{problem}");
    }
    set_limit(&mut rig, 1, size * 8, &[]);
    let request = prepare_half(&mut rig, &mut admin, &ruled::MODULE);
    rig.settle();
    assert!(matches!(rig.outcomes[&request], Outcome::Committed { .. }));
    let with_index = rig.committed.memory_bytes();
    assert!(with_index > size * 3 / 2, "{size} became {with_index}");
    let loaded = ImageLoader::load(rig.committed.image()).unwrap();
    assert_eq!(loaded.memory_bytes(), with_index);

    // There is no room to build it again.
    set_limit(&mut rig, 1, with_index, &[]);
    let outcome = rig.ask(&mut admin, Action::Publish(publish(&ruled_again::MODULE)));
    assert!(matches!(outcome, Outcome::Committed { .. }), "{outcome:?}");

    set_limit(&mut rig, 1, size * 8, &[]);
    let mut admin = rig.open(ADMIN, false);
    let id = rig.committed.schema().table_named("item").unwrap().id;
    prepare_half(&mut rig, &mut admin, &ruled_wider::MODULE);
    let draft = rig.primary.world().draft(id).unwrap();
    assert_eq!(draft.extra_indexes().count(), 1);
}

#[test]
fn a_rules_index_on_a_converted_table_is_counted_as_it_is_built() {
    let (mut rig, mut admin) = filled();
    let size = rig.committed.memory_bytes();
    // There is room for the draft.
    set_limit(&mut rig, 1, size * 5 / 2, &[]);
    let problem = refusal(&mut rig, &mut admin, publish(&spread::MODULE));
    assert!(problem.contains("indexing `item` needs"), "{problem}");
    let store = |world: &World| {
        world
            .store()
            .tables()
            .map(|it| it.size_bytes())
            .sum::<usize>()
    };
    assert!(store(rig.primary.world()) < size / 2);

    set_limit(&mut rig, 1, size * 4, &[]);
    let dry_run = Publish {
        dry_run: true,
        ..publish(&spread::MODULE)
    };
    let rehearsed = format!("{:?}", rig.ask(&mut admin, Action::Publish(dry_run)));
    assert!(
        rehearsed.contains("only estimated the size of the converted rows"),
        "{rehearsed}"
    );
    let converted = Action::Publish(publish(&spread::MODULE));
    let outcome = rig.ask(&mut admin, converted);
    assert!(matches!(outcome, Outcome::Committed { .. }), "{outcome:?}");
}

#[test]
fn a_dry_run_counts_an_index_on_values_that_its_conversion_changes() {
    let (mut rig, mut admin) = filled();
    let size = rig.committed.memory_bytes();
    set_limit(&mut rig, 1, size * 5 / 2, &[]);
    let problem = refusal(&mut rig, &mut admin, publish(&spread::MODULE));
    assert!(problem.contains("`item` needs"), "{problem}");
    let dry_run = Publish {
        dry_run: true,
        ..publish(&spread::MODULE)
    };
    let rehearsed = format!("{:?}", rig.ask(&mut admin, Action::Publish(dry_run)));
    assert!(
        rehearsed.contains("`item` needs"),
        "the dry run passed: {rehearsed}"
    );
}

#[test]
fn a_dry_run_counts_a_rules_index_on_a_converted_table() {
    let (mut rig, mut admin) = filled();
    let size = rig.committed.memory_bytes();
    set_limit(&mut rig, 1, size * 5 / 2, &[]);
    let dry_run = Publish {
        dry_run: true,
        ..publish(&ruled_converted::MODULE)
    };
    for publish in [dry_run, publish(&ruled_converted::MODULE)] {
        let problem = refusal(&mut rig, &mut admin, publish);
        assert!(problem.contains("`item` needs"), "{problem}");
    }
    set_limit(&mut rig, 1, size * 4, &[]);
    let outcome = rig.ask(
        &mut admin,
        Action::Publish(publish(&ruled_converted::MODULE)),
    );
    assert!(matches!(outcome, Outcome::Committed { .. }), "{outcome:?}");
}

#[test]
fn what_a_module_grows_by_counts_against_its_publish() {
    let (mut rig, mut admin) = filled();
    let size = rig.committed.memory_bytes();
    set_limit(&mut rig, 1, size * 3 / 2, &[]);
    for dry_run in [true, false] {
        let large = Publish {
            module: vec![0; size / 4],
            dry_run,
            ..publish(&plain::MODULE)
        };
        let problem = refusal(&mut rig, &mut admin, large);
        assert!(problem.contains("the larger module needs"), "{problem}");
    }
    let room = |module_bytes| rig.committed.room_for_publish(module_bytes).unwrap().voter;
    assert_eq!(room(1000) - room(6000), 10_000);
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
    assert!(rig.clock.now < rig.primary.nodes_migrate_until());
    rig.run_seconds(30);
    assert_eq!(rig.committed.online_count(), 0);
}

/// The kind of each item, from a table whose first three columns are those of the plain game.
fn kinds(world: &World) -> BTreeMap<u32, u32> {
    let table = world.table(world.schema().tables[0].id).unwrap();
    let rows = table.rows().map(|row| {
        let (id, _, kind): (u32, u32, u32) = Codec::decode(&mut Reader::new(row)).unwrap();
        for (position, index) in table.def().indexes.iter().enumerate() {
            let value = table.layout().column(row, index.columns[0].into());
            assert!(table.lookup(position, value).any(|found| found == row));
        }
        (id, kind)
    });
    rows.collect()
}

/// Starts a publish, and stops in the middle of its preparation.
fn prepare_half(rig: &mut Rig, admin: &mut Client, module: &Module) -> RequestId {
    let request = rig.start(admin, Action::Publish(publish(module)));
    let is_half = (0..100).any(|_| rig.poll() && rig.primary.publish_progress() > Some(0.5));
    assert!(is_half && !rig.outcomes.contains_key(&request));
    request
}

#[test]
fn calls_go_on_while_an_index_is_built_or_a_table_rewritten_and_none_is_lost() {
    for (seed, module) in (0..20).zip([&indexed::MODULE, &wider::MODULE].iter().cycle()) {
        let ((mut rig, mut admin), mut rng) = (filled(), fastrand::Rng::with_seed(seed));
        let (mut player, mut model) = (rig.open(ADMIN, false), kinds(&rig.committed));
        let request = rig.start(&mut admin, Action::Publish(publish(module)));
        let (mut calls, mut joiner) = (0, None);
        while !rig.outcomes.contains_key(&request) {
            // Removals are many, so that rows move to other slots, and some of them are undone.
            let (first, count, choice) = (rng.u32(..ROWS), rng.u32(..3000), rng.u8(..4));
            let kind = rng.u32(1..100) << 20;
            let action = match choice {
                0 => rig.call("put", (first, count, kind)),
                _ => rig.call("remove", (first, count, choice == 1)),
            };
            let call = rig.start(&mut player, action);
            while !rig.outcomes.contains_key(&call) {
                rig.poll();
            }
            for id in first..first + count {
                match choice {
                    0 => _ = model.insert(id, kind + id),
                    1 => {}
                    _ => _ = model.remove(&id),
                }
            }
            calls += 1;
            if calls == 5 {
                joiner = Some((
                    ImageLoader::load(rig.committed.image()).unwrap(),
                    rig.log.len(),
                ));
            }
        }
        assert!(matches!(rig.outcomes[&request], Outcome::Committed { .. }) && calls > 5);
        rig.settle();
        let (mut joiner, position) = joiner.unwrap();
        joiner
            .apply_batch(&rig.log[position..], &mut Default::default())
            .unwrap();
        assert_eq!(joiner.checksum(), rig.committed.checksum());
        for world in [rig.primary.world(), &rig.committed, &joiner] {
            assert!(kinds(world) == model, "seed {seed}");
            assert_eq!(world.schema().tables[0].indexes.len(), 2);
            assert_eq!(world.memory_bytes(), joiner.memory_bytes());
        }
    }
}

#[test]
fn a_preparation_leaves_nothing_if_it_is_cancelled_or_its_primary_fails() {
    for module in [&indexed::MODULE, &wider::MODULE] {
        for survivors in [None, Some(0), Some(1)] {
            let (mut rig, mut admin) = filled();
            let (rows, size) = (kinds(&rig.committed), rig.committed.memory_bytes());
            prepare_half(&mut rig, &mut admin, module);
            rig.log_runs = false;
            (0..3).for_each(|_| _ = rig.poll());
            rig.log_runs = true;
            match survivors {
                Some(survivors) => rig.fail_over(survivors),
                None => rig.send(&admin.detach(true)),
            }
            rig.settle();
            for world in [rig.primary.world(), rig.standby.world(), &rig.committed] {
                assert!(!world.has_staged() && kinds(world) == rows);
                assert_eq!(world.memory_bytes(), size);
            }
            let mut admin = rig.open(ADMIN, false);
            let outcome = rig.ask(&mut admin, Action::Publish(publish(module)));
            assert!(matches!(outcome, Outcome::Committed { .. }) && kinds(&rig.committed) == rows);
        }
    }
}

#[test]
fn rows_that_come_to_clash_fail_the_publish_and_rows_that_trade_values_do_not() {
    // Each is a first id, a count, and the first row's kind.
    let trade = [(0, 1, ROWS - 1), (ROWS - 1, 1, 0), (1, 1, 2), (2, 1, 1)];
    for module in [&indexed::MODULE, &wider::MODULE] {
        for (puts, succeeds) in [
            (&trade[..], true),
            (&trade[..1], false),
            (&trade[..3], false),
        ] {
            let (mut rig, mut admin) = filled();
            let mut player = rig.open(ADMIN, false);
            let request = prepare_half(&mut rig, &mut admin, module);
            for &(first, count, kind) in puts {
                rig.start(
                    &mut player,
                    rig.call("put", (first, count as u32, kind.wrapping_sub(first))),
                );
            }
            rig.settle();
            match &rig.outcomes[&request] {
                Outcome::Committed { .. } => assert!(succeeds),
                Outcome::Refused(Refusal::BadModule(problem)) if !succeeds => {
                    assert_eq!(problem, "rows of `item` clash in the unique index `kind`");
                }
                other => panic!("{other:?}"),
            }
            assert_eq!(kinds(&rig.committed)[&0], ROWS - 1);
        }
    }
}

#[test]
fn a_table_whose_keys_change_is_rewritten_at_once() {
    let (mut rig, mut admin) = filled();
    rig.ask(&mut admin, rig.call("put", (7u32, 1u32, ROWS)));
    let outcome = rig.ask(&mut admin, Action::Publish(publish(&rekeyed::MODULE)));
    assert!(matches!(outcome, Outcome::Committed { .. }), "{outcome:?}");
    let table = rig
        .committed
        .table(rig.committed.schema().tables[0].id)
        .unwrap();
    assert_eq!(
        (table.len(), rig.committed.store().tables().count()),
        (ROWS as usize, 1 + World::new().store().tables().count())
    );
    assert!(table.get(&(ROWS + 7).to_bytes()).is_some() && table.get(&[7]).is_none());
}

/// Other tables may take minutes more, and a backup or a purge meanwhile must not keep the row.
#[test]
fn a_draft_that_is_given_up_keeps_no_row_that_was_erased() {
    let (mut rig, mut admin) = filled();
    let (mut player, table) = (rig.open(ADMIN, false), rig.committed.schema().tables[0].id);
    let request = prepare_half(&mut rig, &mut admin, &rekeyed::MODULE);
    let has_last = |rig: &Rig| {
        let draft = rig.primary.world().draft(table).unwrap();
        draft.get(&(ROWS - 1).to_bytes()).is_some()
    };
    assert!(has_last(&rig));
    rig.start(&mut player, rig.call("put", (7u32, 1u32, ROWS)));
    rig.start(&mut player, rig.call("remove", (ROWS - 1, 1u32, false)));
    assert!((0..100).any(|_| rig.poll() && rig.primary.publish_progress() == Some(1.0)));
    assert!(!has_last(&rig));
    rig.settle();
    assert!(matches!(rig.outcomes[&request], Outcome::Committed { .. }));
    assert_eq!(rig.committed.row_count(), ROWS as usize - 1);
}

game!(
    starred,
    { #[default(7)] pub stars: u8, #[key] pub id: u32, #[index] pub owner: u32, pub kind: u32 },
    { stars: 1 }, {}, {}
);
game!(
    titled,
    { #[default(9)] pub stars: u8, #[key] pub id: u32, pub title: Option<String>, #[index] pub owner: u32, #[unique] pub kind: u32 },
    { stars: 1, title: None }, {}, {}
);

#[test]
fn columns_are_added_with_no_pass_over_the_rows_and_no_room_for_a_copy() {
    let (mut rig, mut admin) = filled();
    let (size, logged) = (rig.committed.memory_bytes(), rig.log.len());
    let (id, before) = (rig.committed.schema().tables[0].id, kinds(&rig.committed));
    set_limit(&mut rig, 1, size * 3 / 2, &[]);
    let request = rig.start(&mut admin, Action::Publish(publish(&starred::MODULE)));
    while !rig.outcomes.contains_key(&request) {
        rig.poll();
        assert_eq!(rig.primary.publish_progress(), None);
    }
    assert!(matches!(rig.outcomes[&request], Outcome::Committed { .. }));

    // This changes a default, and has an index built ahead, on a column that is about to move.
    let request = prepare_half(&mut rig, &mut admin, &titled::MODULE);
    rig.settle();
    assert!(matches!(rig.outcomes[&request], Outcome::Committed { .. }));
    assert!(rig.log.len() - logged < ROWS as usize);
    for world in [rig.primary.world(), rig.standby.world(), &rig.committed] {
        for (&item, &kind) in &before {
            let expected = (7u8, item, None::<String>, (item / 30, kind)).to_bytes();
            assert!(
                world
                    .table(id)
                    .unwrap()
                    .lookup(1, &kind.to_bytes())
                    .eq([expected])
            );
        }
    }

    set_limit(&mut rig, 1, size * 4, &[]);
    let mut back = publish(&plain::MODULE);
    back.consent = vec!["item.stars".into(), "item.title".into()];
    let back = rig.ask(&mut admin, Action::Publish(back));
    assert!(matches!(back, Outcome::Committed { .. }), "{back:?}");
    assert!(kinds(&rig.committed) == before);
}

mod signed {
    use worldkeep_module::prelude::*;

    #[table(public)]
    pub struct Item {
        #[key]
        pub id: u32,
        #[index]
        pub owner: u32,
        pub kind: i64,
        #[default(7)]
        pub stars: u8,
    }

    module! { tables: [Item], calls: [] }
}

#[test]
fn a_column_is_widened_beside_calls_and_failovers_with_no_room_for_a_copy() {
    for seed in 0..12 {
        let ((mut rig, mut admin), mut rng) = (filled(), fastrand::Rng::with_seed(seed));
        let (size, mut model) = (rig.committed.memory_bytes(), kinds(&rig.committed));
        set_limit(&mut rig, 1, size * 3 / 2, &[]);
        if seed % 3 > 0 {
            prepare_half(&mut rig, &mut admin, &signed::MODULE);
            rig.log_runs = false;
            (0..3).for_each(|_| _ = rig.poll());
            rig.log_runs = true;
            rig.fail_over(seed as usize % 2);
            rig.settle();
            admin = rig.open(ADMIN, false);
        }
        let (mut player, mut joiner) = (rig.open(ADMIN, false), None);
        let request = rig.start(&mut admin, Action::Publish(publish(&signed::MODULE)));
        while !rig.outcomes.contains_key(&request) {
            // Removals are many, so that rows move to other slots, and some of them are undone.
            let (first, count, choice) = (rng.u32(..ROWS), rng.u32(..9000), rng.u8(..4));
            let (kind, count) = (rng.u32(..1 << 30), count.min(ROWS - first));
            let action = match choice {
                0 => rig.call("put", (first, count, kind)),
                _ => rig.call("remove", (first, count, choice == 1)),
            };
            let call = rig.start(&mut player, action);
            while !rig.outcomes.contains_key(&call) {
                rig.poll();
            }
            if matches!(rig.outcomes[&call], Outcome::Committed { .. }) {
                model.retain(|id, _| !(first..first + count).contains(id));
                let put = (first..first + count).filter(|_| choice == 0);
                model.extend(put.map(|id| (id, kind + id)));
            }
            if joiner.is_none() && rig.primary.publish_progress() > Some(0.2) {
                let world = ImageLoader::load(rig.committed.image()).unwrap();
                joiner = Some((world, rig.log.len()));
            }
        }
        assert!(matches!(rig.outcomes[&request], Outcome::Committed { .. }));
        rig.settle();
        let (mut joiner, position) = joiner.unwrap();
        (joiner.apply_batch(&rig.log[position..], &mut Default::default())).unwrap();
        let loaded = ImageLoader::load(rig.committed.image()).unwrap();
        let expected = |(&id, &kind): (&u32, &u32)| (id, id / 30, i64::from(kind), 7u8).to_bytes();
        let expected = BTreeSet::from_iter(model.iter().map(expected));
        let (primary, standby) = (rig.primary.world(), rig.standby.world());
        for world in [primary, standby, &rig.committed, &joiner] {
            let table = world.table(world.schema().tables[0].id).unwrap();
            assert!(BTreeSet::from_iter(table.rows().map(<[u8]>::to_vec)) == expected);
            assert_eq!(world.checksum(), loaded.checksum(), "seed {seed}");
            assert_eq!(world.memory_bytes(), loaded.memory_bytes());
        }
    }
}

#[test]
fn a_small_table_that_keeps_being_written_is_converted_twice_at_most() {
    let (mut rig, count) = (Rig::without_module(WriterConfig::default()), 50u32);
    let (mut admin, mut player) = (rig.open(ADMIN, false), rig.open(ADMIN, false));
    rig.ask(&mut admin, Action::Publish(publish(&plain::MODULE)));
    rig.ask(&mut admin, rig.call("put", (0u32, count, 0u32)));
    let request = rig.start(&mut admin, Action::Publish(publish(&remeshed::MODULE)));
    let (mut spent, mut kind) = (std::time::Duration::ZERO, 0u32);
    while !rig.outcomes.contains_key(&request) {
        kind += 1;
        rig.start(&mut player, rig.call("put", (0u32, count, kind)));
        let before = rig.clock.now;
        rig.poll();
        spent += rig.clock.now.since(before);
        rig.pass(ROW_TIME);
    }
    assert!(matches!(rig.outcomes[&request], Outcome::Committed { .. }));
    assert!(spent < 3 * count * ROW_TIME, "{spent:?}");
}

#[test]
fn a_slow_conversion_holds_calls_for_a_few_rows_at_most_and_misses_no_write() {
    for (module, shift, count) in [
        (&remeshed::MODULE, 0, 200u32),
        (&remeshed::MODULE, 0, 600),
        (&moved::MODULE, 1000, 600),
    ] {
        let mut rig = Rig::without_module(WriterConfig::default());
        let (mut admin, mut player) = (rig.open(ADMIN, false), rig.open(ADMIN, false));
        rig.ask(&mut admin, Action::Publish(publish(&plain::MODULE)));
        rig.ask(&mut admin, rig.call("put", (0u32, count, 0u32)));
        let (mut model, mut has_written) = (kinds(&rig.committed), false);
        let request = rig.start(&mut admin, Action::Publish(publish(module)));
        while !rig.outcomes.contains_key(&request) {
            // The last row is the first to be converted.
            if !has_written && rig.primary.publish_progress() > Some(0.5) {
                rig.start(&mut player, rig.call("put", (count - 1, 2u32, 7u32)));
                model.extend([count - 1, count].map(|id| (id, id + 7)));
                has_written = true;
            }
            let before = rig.clock.now;
            rig.send(&Input::Alive { node_boot: NODE });
            rig.poll();
            assert!(rig.clock.now <= before + 3 * ROW_TIME);
            rig.pass(ROW_TIME);
        }
        assert!(has_written && matches!(rig.outcomes[&request], Outcome::Committed { .. }));
        let shifted = model.into_iter().map(|(id, kind)| (id + shift, kind));
        assert_eq!(kinds(&rig.committed), shifted.collect());
    }
}

#[test]
fn a_publish_that_changes_a_call_outlasts_the_commits_while_its_table_is_prepared() {
    let (mut rig, mut admin) = filled();
    let mut player = rig.open(1, false);
    let request = prepare_half(&mut rig, &mut admin, &noted::MODULE);
    let before = rig.committed.offset();
    rig.start(&mut player, rig.call("put", (0u32, 1u32, 5u32)));
    rig.settle();
    let outcome = &rig.outcomes[&request];
    let is_after_it =
        matches!(outcome, Outcome::Committed { offset, .. } if *offset > before.next());
    assert!(is_after_it, "{outcome:?}");
}
