//! What operators do, and what machines do to them, under load. No call may fail.

use serde_json::json;
use worldkeep_admin::Role;

use crate::load::Load;
use crate::world::{World, eventually, fails, options};

fn id_of(world: &World, node: usize) -> String {
    world.cluster.config(node).id.unwrap().to_string()
}

#[test]
fn the_primary_hands_over_to_each_voter() {
    let mut world = World::start(options().edges(1));
    let load = Load::start(&world);
    for _ in 0..3 {
        let successor = (world.cluster.primary().unwrap() + 1) % 3;
        let id = id_of(&world, successor);
        assert_eq!(
            world.run(&["hand-over", "--to", &id]),
            format!("voter {id} is the primary\n")
        );
        load.goes_on();
    }
    fails(&mut world.command(&["hand-over", "--to", "9"]), "voter 9");
    load.finish(&mut world, 0);
}

#[test]
fn a_rolling_restart_restarts_every_node() {
    let mut world = World::start(options().edges(2));
    let boots = |world: &World| {
        (0..5)
            .map(|node| world.cluster.admin(node).status().unwrap().boot)
            .collect::<Vec<_>>()
    };
    let (load, before) = (Load::start(&world), boots(&world));
    world.run(&["rolling-restart"]);
    assert!(
        boots(&world)
            .iter()
            .zip(before)
            .all(|(after, before)| *after != before)
    );
    load.finish(&mut world, 4);
}

#[test]
fn a_rolling_restart_refuses_while_a_voter_is_down() {
    let mut world = World::without_module(options());
    world.cluster.kill(2);
    world.cluster.primary().unwrap();
    fails(
        &mut world.command(&["rolling-restart"]),
        "nothing was restarted",
    );
}

#[test]
fn a_rolling_restart_spares_a_node_that_could_not_start_again() {
    let world = World::without_module(options().edges(1));
    let (edge, file) = (
        world.cluster.admin(3),
        world.cluster.node_directory(3).join("node.toml"),
    );
    let boot = edge.status().unwrap().boot;

    let mut config = world.cluster.config(3).clone();
    config.clients.certificate = Some("renewed.pem".into());
    config.clients.private_key = Some("renewed.key".into());
    config.save(&file).unwrap();
    fails(&mut world.command(&["rolling-restart"]), "renewed.pem");
    std::fs::write(&file, "rôle = 'edge'").unwrap();
    fails(&mut world.command(&["rolling-restart"]), "would not start");

    let status = edge.status().unwrap();
    assert_eq!((status.boot, status.draining), (boot, false));
}

#[test]
fn an_edge_is_added_and_another_drained() {
    let mut world = World::start(options().edges(1));
    let load = Load::start(&world);
    let (old, new) = (world.cluster.admin(3), world.cluster.add_edge().unwrap());
    world.cluster.wait_until_serving().unwrap();
    eventually("the edge to have clients", || {
        (old.status().ok()?.clients > 0).then_some(())
    });
    world.run(&["drain", old.url()]);
    assert!(old.get_bytes("/ready").is_err() && old.get_bytes("/health").is_ok());
    load.goes_on();
    world.run(&["drain", old.url(), "--undo"]);
    eventually("the edge to be ready", || old.get_bytes("/ready").ok());
    load.finish(&mut world, new);
}

#[test]
fn a_primary_that_is_told_to_stop_leaves_a_successor() {
    let mut world = World::start(options());
    let load = Load::start(&world);
    let primary = world.cluster.primary().unwrap();
    assert!(world.cluster.terminate(primary).unwrap().success());
    assert!(!world.cluster.log(primary).contains("without a successor"));
    load.finish(&mut world, (primary + 1) % 3);
}

#[test]
fn the_primary_is_killed_paused_and_wiped() {
    let mut world = World::start(options().edges(1));
    let load = Load::start(&world);
    for fault in ["kill", "pause", "wipe"] {
        let primary = world.cluster.primary().unwrap();
        match fault {
            "pause" => world.cluster.pause(primary),
            _ => world.cluster.kill(primary),
        }
        load.goes_on();
        if fault == "wipe" {
            std::fs::remove_dir_all(world.cluster.node_directory(primary).join("data")).unwrap();
        }
        match fault {
            "pause" => world.cluster.resume(primary),
            _ => world.cluster.restart(primary).unwrap(),
        }
        world.cluster.wait_until_serving().unwrap();
    }
    load.finish(&mut world, 3);
}

#[test]
fn a_cluster_killed_whole_keeps_every_confirmed_call() {
    let mut world = World::start(options().edges(1));
    let load = Load::start(&world);
    (0..4).for_each(|node| world.cluster.kill(node));
    (0..4).for_each(|node| world.cluster.restart(node).unwrap());
    load.finish(&mut world, 0);
}

#[test]
fn a_lost_voter_is_replaced_and_cannot_come_back() {
    let mut world = World::start(options().edges(1));
    let load = Load::start(&world);
    world.cluster.kill(1);
    world.cluster.primary().unwrap();
    let new = world.cluster.add_replacement(2, 4).unwrap();
    let address = world.cluster.config(new).peers.listen.unwrap().to_string();
    world.run_once_accepted(&["replace-voter", "2", "4", &address]);
    world.cluster.wait_until_serving().unwrap();

    world.cluster.restart(1).unwrap();
    assert!(!world.cluster.wait_for_exit(1).unwrap().success());
    assert!(world.cluster.log(1).contains("was removed"));

    // Commits now need the newcomer, and the edge has to find it without a change to its file.
    world.cluster.kill(0);
    load.finish(&mut world, 3);
}

#[test]
fn two_voters_go_on_only_once_told_to() {
    let mut world = World::start(options());
    world
        .player(0, "ann")
        .call("buy", json!(["stall"]))
        .unwrap();
    (0..3).for_each(|node| world.cluster.kill(node));
    (0..2).for_each(|node| world.cluster.restart(node).unwrap());
    let status = eventually("voter 1 to say whom it waits for", || {
        world.cluster.admin(0).status().ok().filter(|status| {
            status
                .waiting_for
                .as_ref()
                .is_some_and(|why| why.contains("voter 3"))
        })
    });
    assert_eq!((status.role, status.serving), (Role::Recovering, false));

    fails(&mut world.command(&["remove-voter", "3"]), "--accept-risk");
    world.run_once_accepted(&["remove-voter", "3", "--accept-risk"]);
    world.cluster.wait_until_serving().unwrap();
    assert_eq!(
        world
            .player(1, "ann")
            .call("buy", json!(["stall"]))
            .unwrap()["value"],
        2
    );
}

#[test]
fn readiness_follows_real_commits() {
    let mut world = World::without_module(options());
    let primary = world.cluster.primary().unwrap();
    let (node, standbys) = (
        world.stranger(primary),
        [(primary + 1) % 3, (primary + 2) % 3],
    );
    eventually("readiness", || node.get_bytes("/ready").ok());
    standbys
        .iter()
        .for_each(|&standby| world.cluster.pause(standby));
    eventually("the end of readiness", || node.get_bytes("/ready").err());
    node.get_bytes("/health").unwrap();
    world.cluster.resume(standbys[0]);
    eventually("readiness again", || node.get_bytes("/ready").ok());
}
