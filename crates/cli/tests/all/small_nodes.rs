//! Real edges and spares that have less memory than the voters.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use serde_json::json;
use worldkeep_admin::{LocalOptions, ReservedPort, Status};
use worldkeep_config::Peer;

use crate::world::{PROGRAM, World, eventually, options};

const EDGE: usize = 3;

/// Adds 240 kB of rows, and returns whether that committed.
fn grow(world: &World, batch: u64) -> bool {
    let arguments = json!({ "first": 4 * batch, "count": 4, "text": "x".repeat(60_000) });
    world.cluster.admin(0).call("hide", arguments).unwrap()["outcome"] == "committed"
}

fn wait_for(world: &World, node: usize, what: &str, holds: impl Fn(&Status) -> bool) -> Status {
    eventually(what, || {
        world.cluster.admin(node).status().ok().filter(&holds)
    })
}

fn wait_until_it_lacks_memory(world: &World, node: usize) {
    wait_for(world, node, "the node to give up", |it| {
        !it.serving
            && it
                .waiting_for
                .as_ref()
                .is_some_and(|it| it.starts_with("more memory"))
    });
    eventually("a warning", || {
        world.cluster.log(node).find("waits for more memory")
    });
}

fn can_play(world: &World, node: usize) -> bool {
    let bought = world
        .player(node, "ann")
        .call("buy", json!({ "till": "north" }));
    bought.is_ok_and(|it| it["outcome"] == "committed")
}

#[test]
fn a_small_edge_stops_large_tables_is_named_and_goes_on_serving() {
    let small_edge = options()
        .edges(1)
        .configure(|node, it| it.memory_mib = (node == EDGE).then_some(64));
    let mut world = World::start(small_edge);
    wait_for(&world, 0, "the edge's limit", |it| {
        it.edge_bytes_max == Some(32 << 20)
    });
    let refused = (0..200).find(|&batch| !grow(&world, batch)).unwrap();
    world.cluster.restart(EDGE).unwrap();
    world.cluster.wait_until_agreed().unwrap();
    assert!(can_play(&world, EDGE));
    let name = format!("the edge {} (32 MiB)", world.cluster.address(EDGE));
    eventually("the edge's name", || {
        String::from_utf8(world.command(&["status"]).output().unwrap().stdout)
            .unwrap()
            .find(&name)
    });

    world.cluster.config_mut(EDGE).memory_mib = Some(128);
    world.cluster.restart(EDGE).unwrap();
    eventually("room", || grow(&world, refused).then_some(()));
}

#[test]
fn an_edge_that_cannot_hold_the_world_says_so_and_serves_once_it_has_shrunk() {
    // The edge meets the rows in the log, or in a checkpoint.
    for has_checkpoint in [false, true] {
        let mut world = World::start(
            options().configure(|node, it| it.memory_mib = (node == EDGE).then_some(64)),
        );
        let run = |world: &World, words: &[&str]| {
            let output = world
                .command(words)
                .env("WORLDKEEP_NODES", world.cluster.urls()[..EDGE].join(","))
                .output()
                .unwrap();
            assert!(output.status.success(), "{output:?}");
        };
        assert!((0..150).all(|batch| grow(&world, batch)));
        if has_checkpoint {
            run(&world, &["purge"]);
        }
        world.cluster.add_edge().unwrap();
        wait_until_it_lacks_memory(&world, EDGE);
        assert!(grow(&world, 150) && can_play(&world, 0));

        for end in (4..=120).step_by(4) {
            run(
                &world,
                &["edit", &format!("DELETE FROM secret WHERE id < {end}")],
            );
        }
        run(&world, &["purge"]);
        world.cluster.wait_until_agreed().unwrap();
        assert!(can_play(&world, EDGE));
    }
}

/// The spare's process may take `data_mib`, and its file says `setting_mib`.
fn with_late_spare(
    data_mib: u64,
    setting_mib: Option<u64>,
    batches: u64,
    check: fn(&mut World, usize),
) {
    let (directory, port) = (tempfile::tempdir().unwrap(), ReservedPort::any().unwrap());
    let (program, address) = (directory.path().join("limited"), port.address);
    let script = format!(
        "#!/bin/sh\n[ -e \"$0.on\" ] && ulimit -d {}\nexec '{PROGRAM}' \"$@\"\n",
        data_mib << 10
    );
    fs::write(&program, script).unwrap();
    fs::set_permissions(&program, fs::Permissions::from_mode(0o755)).unwrap();
    let mut world = World::start(LocalOptions::new(&program).threads(1).configure(
        move |_, config| {
            config.peers.voters.truncate(3);
            config.peers.spare = Some(Peer {
                id: 4,
                address: address.to_string(),
            });
            if config.id == Some(4) {
                (config.peers.listen, config.memory_mib) = (Some(address), setting_mib);
            }
        },
    ));
    assert!((0..batches).all(|batch| grow(&world, batch)));
    fs::write(program.with_extension("on"), "").unwrap();
    let spare = world.cluster.add_replacement(4, 4).unwrap();
    check(&mut world, spare);
    assert!(grow(&world, batches) && can_play(&world, 0));
    world.cluster.check_running().unwrap();
    assert!(world.cluster.terminate(spare).unwrap().success());
}

#[test]
fn a_spare_that_cannot_hold_the_world_says_so_and_stops_nothing() {
    with_late_spare(400, None, 700, |world, spare| {
        wait_until_it_lacks_memory(world, spare)
    });
}

#[test]
fn a_spare_that_the_world_has_outgrown_does_not_make_it_full() {
    with_late_spare(4000, Some(64), 60, |world, spare| {
        // It looks several times a second whether to state its limit.
        let first = wait_for(world, spare, "the spare", |it| it.serving && it.is_outgrown);
        wait_for(world, spare, "its next looks", |it| {
            it.uptime_seconds > first.uptime_seconds + 1.0
        });
    });
}
