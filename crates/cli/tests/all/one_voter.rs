//! A world of one voter, on real processes.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use serde_json::json;
use worldkeep_admin::{LocalCluster, Status};
use worldkeep_config::Peer;

use crate::backups::{backup, backup_place};
use crate::load::Load;
use crate::world::{World, eventually, fails, options, program, succeeds};

/// Returns the till's sales so far.
fn buy(world: &World, node: usize) -> u64 {
    let answer = world.player(node, "ann").call("buy", json!(["till"]));
    answer.unwrap()["value"].as_u64().unwrap()
}

fn restored(world: &World, voters: usize) -> World {
    let (_directory, file) = backup_place();
    succeeds(&mut backup(world, &file));
    let mut next = World::without_module(options().voters(voters).unfounded());
    next.run(&["restore", &file]);
    next.cluster.wait_until_compiled().unwrap();
    next
}

#[test]
fn it_serves_an_edge_and_survives_a_crash_and_a_restart() {
    let mut world = World::start(options().voters(1).edges(1));
    assert_eq!([buy(&world, 0), buy(&world, 1)], [1, 2]);
    assert!(world.run(&["status"]).contains(Status::ONE_VOTER));
    fails(&mut world.command(&["hand-over"]), "has one voter");
    world.cluster.restart(0).unwrap();
    world.cluster.wait_until_compiled().unwrap();
    assert_eq!(buy(&world, 0), 3);
    world.run(&["purge"]);
    world.run(&["rolling-restart"]);
    assert_eq!(buy(&world, 0), 4);

    let others = [2, 3].map(|id| Peer {
        id,
        address: format!("voter{id}.invalid:7500"),
    });
    world.cluster.config_mut(0).peers.voters.extend(others);
    world.cluster.restart(0).unwrap();
    eventually("a wait for the listed voters", || {
        let awaited = world.cluster.admin(0).status().ok()?.waiting_for?;
        awaited.starts_with("an answer from voter 2").then_some(())
    });
    let file = world.cluster.node_directory(0).join("node.toml");
    fails(
        program(&["node", "--check"]).arg(file),
        "number of voters is 1",
    );
}

#[test]
fn three_voters_fail_the_check_while_the_log_still_begins_before_the_founding() {
    let mut world = World::without_module(options().voters(1));
    let file = world.cluster.node_directory(0).join("three.toml");
    let mut config = world.cluster.config_mut(0).clone();
    config.peers.voters.extend([2, 3].map(|id| Peer {
        id,
        address: format!("voter{id}.invalid:7500"),
    }));
    config.save(&file).unwrap();
    fails(
        program(&["node", "--check"]).arg(file),
        "number of voters is 1",
    );
}

#[test]
fn it_grows_to_three_voters_while_players_call_and_then_survives_the_first() {
    let mut world = World::start(options().voters(1).edges(1));
    fails(&mut world.command(&["grow"]), "must list it and two voters");
    let load = Load::start(&world);
    let [second, _] = world.cluster.add_newcomers().unwrap();
    fails(&mut world.command(&["rolling-restart"]), "");
    let boot = world.cluster.admin(0).status().unwrap().boot;
    world.run_once_accepted(&["grow"]);
    assert!(world.run(&["grow"]).contains("the voters are now 1, 2, 3"));
    assert_eq!(world.cluster.admin(0).status().unwrap().boot, boot);
    assert!(!world.run(&["status"]).contains(Status::ONE_VOTER));
    load.goes_on();

    world.cluster.kill(0);
    std::fs::remove_dir_all(world.cluster.node_directory(0).join("data")).unwrap();
    load.goes_on();
    world.cluster.restart(0).unwrap();
    load.finish(&mut world, second);
}

#[test]
fn a_restore_goes_from_one_voter_to_three_and_back() {
    let mut world = World::start(options().voters(1));
    for (sales, voters) in [(1, 3), (2, 1)] {
        assert_eq!(buy(&world, 0), sales);
        world = restored(&world, voters);
        let status = world.cluster.admin(0).status().unwrap();
        assert_eq!(
            (status.voters.len(), status.has_one_voter),
            (voters, voters == 1)
        );
    }
    assert_eq!(buy(&world, 0), 3);
}

#[test]
fn a_local_world_that_lost_its_log_asks_for_consent_while_it_can_be_given() {
    let directory = tempfile::tempdir().unwrap();
    let world = directory.path().join("world");
    drop(LocalCluster::start(options().voters(1).directory(&world)).unwrap());
    std::fs::remove_file(world.join("voter1/data/log-000000000001")).unwrap();
    let mut cluster = (program(&["cluster", "--port", "0", "--dir"]).arg(&world))
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    let mut told = (BufReader::new(cluster.stderr.take().unwrap()).lines()).map_while(Result::ok);
    let advice = told.find(|line| line.contains("accept-loss")).unwrap();
    let node = advice.split(' ').next().unwrap();
    assert!(node.starts_with("http://127.0.0.1:"), "{advice}");
    let mut accept = program(&["accept-loss", "--accept-risk", "--node", node, "--keys"]);
    succeeds(accept.arg(world.join("keys")));
    let mut shown = (BufReader::new(cluster.stdout.take().unwrap()).lines()).map_while(Result::ok);
    let has_served = shown.any(|line| line.starts_with("Serving"));
    cluster.kill().unwrap();
    cluster.wait().unwrap();
    assert!(has_served);
}

#[test]
fn init_says_what_one_voter_does_not_survive() {
    let directory = tempfile::tempdir().unwrap();
    let run = |arguments: &[&str]| succeeds(program(arguments).current_dir(&directory));
    let said = run(&["init", ".", "--voter", "localhost", "--edge", "localhost"]);
    assert!(said.contains(Status::ONE_VOTER), "{said}");
    for file in ["voter1.toml", "edge1.toml"] {
        run(&["node", file, "--check"]);
    }
}
