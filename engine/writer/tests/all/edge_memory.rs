//! Edges with less memory than the voters hold back publishes and large tables, and nothing else.

use crate::memory::{fill, is_committed, limited_to, put, set_limit};
use crate::migrations::{MODULES, filled};
use crate::rig::{ADMIN, Client, Rig, publish};
use worldkeep_module::Module;
use worldkeep_protocol::{Action, Edit, EditEffect, Publish, RowEdit, TableShape};
use worldkeep_schema::{Codec, Outcome, Refusal};
use worldkeep_state::{Capacity, ImageError, ImageLoader, Input, World};

fn report(rig: &mut Rig, name: &str, bytes_max: usize) {
    let (name, bytes_max) = (name.into(), bytes_max as u64);
    rig.send_and_settle(&Input::EdgeLimit { name, bytes_max });
}

pub fn load(world: &mut World, capacity: Capacity) -> Result<World, ImageError> {
    let mut loader = ImageLoader::with_capacity(Some(capacity));
    world.image().try_for_each(|chunk| loader.push(&chunk))?;
    loader.finish()
}

pub fn publish_fully(rig: &mut Rig, admin: &mut Client, module: &Module) -> Outcome {
    let request = rig.start(admin, Action::Publish(publish(module)));
    rig.run_seconds(1);
    rig.outcomes[&request].clone()
}

#[test]
fn nothing_that_is_accepted_takes_the_world_past_an_edges_limit() {
    let (mut published, mut refused) = (0, 0);
    for seed in 0..40 {
        let random = &mut fastrand::Rng::with_seed(seed);
        let (rig, admin) = &mut filled();
        set_limit(rig, 1, 1 << 30, &[]);
        let limit = rig.committed.edge_bytes() * random.usize(120..500) / 100;
        report(rig, "small:7400", limit);
        rig.edge_peak_bytes = Some(0);
        for step in 1..12 {
            match random.u8(..5) {
                0 => rig.fail_over(0),
                1 | 2 if rig.committed.schema().call_named("put").is_some() => {
                    for batch in 0..random.u32(..10) {
                        let first = step * 50_000 + batch * 5000;
                        rig.ask(admin, rig.call("put", (first, 5000u32, 0u32)));
                    }
                }
                // The slow conversions come first, and take minutes of the world's time.
                _ => match publish_fully(rig, admin, MODULES[random.usize(3..MODULES.len())]) {
                    Outcome::Refused(Refusal::BadModule(problem)) if problem.contains("memory") => {
                        assert!(problem.contains("small:7400"), "seed {seed}: {problem}");
                        refused += 1;
                    }
                    outcome => published += u32::from(is_committed(&outcome)),
                },
            }
            let peak = rig.edge_peak_bytes.unwrap();
            assert!(peak <= limit, "seed {seed}, step {step}: {peak} of {limit}");
        }
        // An edge that starts now takes the world if it has room, and only then.
        let size = rig.committed.edge_bytes();
        let loaded = load(&mut rig.committed, Capacity::Edge(size + size / 100)).unwrap();
        assert_eq!(
            (loaded.checksum(), loaded.edge_bytes()),
            (rig.committed.checksum(), size)
        );
        let too_small = load(&mut rig.committed, Capacity::Edge(size - size / 100)).err();
        assert!(
            matches!(too_small, Some(ImageError::TooLarge(_))),
            "seed {seed}"
        );
    }
    assert!(published > 20 && refused > 20, "{published} and {refused}");
}

#[test]
fn a_plan_names_the_edges_that_it_would_not_fit() {
    let (rig, admin) = &mut filled();
    let size = rig.committed.edge_bytes();
    set_limit(rig, 1, 100 * size, &[]);
    report(rig, "one:7400", size * 3 / 2);
    report(rig, "two:7400", size * 3 / 2);
    report(rig, "large:7400", 90 * size);
    let dry_run = Publish {
        dry_run: true,
        ..publish(MODULES[0])
    };
    let outcome = format!("{:?}", rig.ask(admin, Action::Publish(dry_run)));
    let named = ["BadModule", "one:7400", "two:7400", "large:7400"].map(|it| outcome.contains(it));
    assert_eq!(named, [true, true, true, false], "{outcome}");
}

#[test]
fn a_small_edge_stops_only_large_tables_and_only_while_it_is_there() {
    let (rig, player) = &mut limited_to(64 << 20);
    report(rig, "small:7400", 1 << 20);
    let next = fill(rig, player);
    rig.fail_over(0);
    for _ in 0..3 {
        rig.run_seconds(20);
        assert!(!is_committed(&put(rig, player, next, 10_000)));
        report(rig, "small:7400", 1 << 20);
    }
    let reason = rig.committed.nodes_that_limit_growth().unwrap();
    assert!(reason.contains("the edge small:7400 (1 MiB)"), "{reason}");
    // Its login adds a row to a small table.
    rig.open(2, true);
    rig.run_seconds(32);
    assert_eq!(rig.committed.nodes_that_limit_growth(), None);
    assert!(is_committed(&put(rig, player, next, 10_000)));
}

#[test]
fn an_import_is_told_which_edge_leaves_it_too_little_room() {
    let (rig, player) = &mut limited_to(64 << 20);
    let admin = &mut rig.open(ADMIN, false);
    report(rig, "small:7400", 1 << 20);
    let table = rig.committed.schema().table_named("upload").unwrap();
    let mut edit = Edit::of(TableShape::whole(table));
    edit.rows = vec![RowEdit::Upsert((u64::MAX, vec![0u8; 20_000]).to_bytes())];
    let dry = Edit {
        dry_run: true,
        ..edit.clone()
    };
    let Outcome::Refused(Refusal::DryRun(effect)) = rig.ask(admin, Action::Edit(dry.into())) else {
        panic!("it is not a dry run's outcome");
    };
    assert!(EditEffect::parse(&effect).is_some() && effect.contains("small:7400"));
    fill(rig, player);
    let Outcome::Refused(refusal) = rig.ask(admin, Action::Edit(edit.into())) else {
        panic!("it was not refused");
    };
    assert!(refusal.to_string().contains("small:7400"), "{refusal}");
}

#[test]
fn an_edge_that_restarts_with_more_memory_frees_the_world_in_seconds() {
    let (rig, player) = &mut limited_to(64 << 20);
    let name = "ü".repeat(100);
    report(rig, &name, 1 << 20);
    let next = fill(rig, player);
    rig.run_seconds(4);
    report(rig, &name, 4 << 20);
    assert!(is_committed(&put(rig, player, next, 10_000)));
}

#[test]
fn an_edge_that_cannot_hold_the_world_holds_nothing_back() {
    let (rig, player) = &mut limited_to(64 << 20);
    let admin = &mut rig.open(ADMIN, false);
    rig.ask(admin, rig.call("put_many", 2000u64));
    report(rig, "tiny:7400", 1 << 20);
    assert!(is_committed(&put(rig, player, 0, 10_000)));
}

#[test]
fn a_voter_with_less_memory_than_the_others_is_named() {
    let (rig, player) = &mut limited_to(64 << 20);
    set_limit(rig, 4, 4 << 20, &[]);
    fill(rig, player);
    let reason = rig.committed.nodes_that_limit_growth().unwrap();
    assert!(reason.contains("nodes: voter 4 (4 MiB);"), "{reason}");
}
