//! Real voters that run short of memory.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use serde_json::json;
use worldkeep_admin::LocalOptions;

use crate::world::{PROGRAM, World, eventually, options};

const MIB: u64 = 1 << 20;

fn wait_for_limit(world: &World, is_right: impl Fn(u64) -> bool) {
    eventually("the voters' limit", || {
        let status = world.cluster.admin(0).status().ok()?;
        is_right(status.world_bytes_max).then_some(())
    });
}

#[test]
fn a_full_world_refuses_growth_goes_on_and_restarts() {
    let smallest_last = options().configure(|node, config| config.memory_mib = Some(256 >> node));
    let mut world = World::start(smallest_last);
    wait_for_limit(&world, |limit| limit == 32 * MIB);
    // Its limit holds while it is away, so that it can catch up.
    world.cluster.kill(2);
    fs::remove_dir_all(world.cluster.node_directory(2).join("data")).unwrap();
    let primary = world.cluster.primary().unwrap();
    let hide = |world: &World, batch: u64| {
        let arguments = json!({ "first": 4 * batch, "count": 4, "text": "x".repeat(60_000) });
        let answer = world
            .cluster
            .admin(primary)
            .call("hide", arguments)
            .unwrap();
        answer["code"]
            .as_str()
            .or(answer["outcome"].as_str())
            .unwrap()
            .to_owned()
    };
    let refused = (0..200)
        .find(|&batch| hide(&world, batch) != "committed")
        .unwrap();
    assert_eq!(hide(&world, refused), "memory_full");
    let status = world.cluster.admin(primary).status().unwrap();
    assert!(
        (28 * MIB..32 * MIB).contains(&status.world_bytes),
        "{status:?}"
    );
    assert_eq!(status.largest_tables[0].name, "secret");
    assert!(
        status
            .memory_refusal
            .unwrap()
            .contains("the table `secret`")
    );

    (0..3).for_each(|node| world.cluster.restart(node).unwrap());
    world.cluster.wait_until_agreed().unwrap();
    assert_eq!(hide(&world, refused), "memory_full");
    let bought = world
        .player(2, "ann")
        .call("buy", json!({ "till": "north" }));
    assert_eq!(bought.unwrap()["outcome"], "committed");

    world.cluster.config_mut(2).memory_mib = Some(256);
    world.cluster.restart(2).unwrap();
    wait_for_limit(&world, |limit| limit == 64 * MIB);
    world.cluster.wait_until_agreed().unwrap();
    assert_eq!(hide(&world, refused), "committed");
}

#[test]
fn a_voter_keeps_to_the_limit_of_its_process() {
    let directory = tempfile::tempdir().unwrap();
    let limited = directory.path().join("limited");
    fs::write(
        &limited,
        format!("#!/bin/sh\nulimit -d 2097152\nexec '{PROGRAM}' \"$@\"\n"),
    )
    .unwrap();
    fs::set_permissions(&limited, fs::Permissions::from_mode(0o755)).unwrap();
    let world = World::without_module(LocalOptions::new(&limited).threads(2));
    wait_for_limit(&world, |limit| (1..=1536 * MIB).contains(&limit));
}
