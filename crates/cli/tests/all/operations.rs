//! What operators do, and what machines do to them, under load. No call may fail.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::os::unix::fs::symlink;

use serde_json::{Value, json};
use worldkeep_admin::{Api, Fleet, FleetError, LocalOptions, ReservedPort, Role};
use worldkeep_config::{Encryption, NodeConfig};

use crate::load::Load;
use crate::meddler::{self, Message};
use crate::memory::hide_secrets;
use crate::rollbacks::empty_all;
use crate::world::{PROGRAM, World, eventually, fails, options, program, refusal};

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
fn a_rolling_restart_waits_for_a_voter_that_had_crashed_before_its_turn() {
    let mut world = World::without_module(options().edges(1));
    let nodes = Vec::from_iter((0..4).map(|node| world.cluster.admin(node)));
    let fleet = Fleet { nodes };
    let mut turns = 0;
    let mut progress = |line: &str| {
        if !line.starts_with("restarting") {
            return;
        }
        turns += 1;
        let is_steady = |status: &&worldkeep_admin::Status| status.serving && !status.leaving;
        let steady = fleet.statuses().iter().flatten().filter(is_steady).count();
        assert!(steady >= 3, "{line}, with {steady} nodes steady");
        if turns == 1 {
            let standby = (0..3).find(|node| *node != world.cluster.primary().unwrap());
            world.cluster.kill(standby.unwrap());
            world.cluster.restart(standby.unwrap()).unwrap();
        }
    };
    fleet.restart_in_turn(&mut progress).unwrap();
    assert_eq!(turns, 4);
}

#[test]
fn a_restart_runs_the_program_that_a_link_points_at_by_then() {
    let directory = tempfile::tempdir().unwrap();
    let [link, successor, witness] =
        ["current", "next", "ran"].map(|name| directory.path().join(name));
    symlink(PROGRAM, &link).unwrap();
    let world = World::without_module(LocalOptions::new(&link).threads(2));
    let script = format!("#!/bin/sh\necho \"$@\" >>{witness:?}\nexec {PROGRAM:?} \"$@\"\n");
    std::fs::write(&successor, script).unwrap();
    let executable = std::os::unix::fs::PermissionsExt::from_mode(0o755);
    std::fs::set_permissions(&successor, executable).unwrap();
    std::fs::remove_file(&link).unwrap();
    symlink(&successor, &link).unwrap();

    world.run(&["rolling-restart"]);
    let runs = std::fs::read_to_string(witness).unwrap();
    assert_eq!(
        runs.lines().filter(|run| !run.contains("--check")).count(),
        3
    );
}

/// Stands in for a node, and gives these answers in turn.
fn scripted_node(answers: Vec<Value>) -> Api {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let node = Api::new(&listener.local_addr().unwrap().to_string(), None).unwrap();
    std::thread::spawn(move || {
        for (answer, socket) in answers.iter().zip(listener.incoming().flatten()) {
            let mut request = BufReader::new(&socket);
            (&mut request)
                .lines()
                .find(|line| line.as_ref().unwrap().is_empty());
            let (body, head) = (answer.to_string(), "HTTP/1.1 200 OK\r\nconnection: close");
            write!(
                &socket,
                "{head}\r\ncontent-length: {}\r\n\r\n{body}",
                body.len()
            )
            .unwrap();
            _ = request.read_to_end(&mut Vec::new());
        }
    });
    node
}

#[test]
fn a_drain_fails_if_the_node_restarts_meanwhile() {
    let nodes = vec![scripted_node(vec![
        json!({ "clients": 9 }),
        json!({ "boot": 1, "draining": true, "clients": 5 }),
        json!({ "boot": 2, "draining": false, "clients": 0 }),
    ])];
    let result = Fleet { nodes }.drain(&mut |_| {});
    assert!(
        matches!(result, Err(FleetError::DrainEnded(_))),
        "{result:?}"
    );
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

    let all = Vec::from_iter((0..3).map(|node| world.cluster.admin(node).url().to_owned()));
    fails(
        &mut world.command(&["rolling-restart", "--node", &all.join(",")]),
        "start that node, or if it has left the world, take it out of the list of nodes",
    );
}

/// Why a rolling restart refuses three healthy voters, if the second one's status has this `value` at `key`.
fn refusal_to_restart(key: &str, value: Value) -> String {
    let voters = [1, 2, 3].map(|id| json!({ "id": id, "address": "" }));
    let nodes = [1, 2, 3].map(|id| {
        let mut status = json!({ "id": id, "role": "standby", "serving": true, "format_level_max": 5, "voters": voters });
        if id == 2 {
            status[key] = value.clone();
        }
        scripted_node(vec![status])
    });
    let fleet = Fleet {
        nodes: nodes.into(),
    };
    match fleet.restart_in_turn(&mut |_| {}) {
        Err(FleetError::Unsafe(reason)) => reason,
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_rolling_restart_refuses_while_a_voters_disk_is_nearly_full() {
    let reason = refusal_to_restart("disk_low", json!(true));
    assert!(reason.contains("nearly full"), "{reason}");
}

#[test]
fn a_rolling_restart_refuses_nodes_from_before_format_levels() {
    let reason = refusal_to_restart("format_level_max", json!(0));
    assert!(reason.contains("0.3.0 or earlier"), "{reason}");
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

fn change_files(world: &World, change: impl Fn(&mut NodeConfig)) {
    for node in 0..world.cluster.node_count() {
        let mut config = world.cluster.config(node).clone();
        change(&mut config);
        let file = world.cluster.node_directory(node).join("node.toml");
        config.save(&file).unwrap();
    }
}

#[test]
fn a_rolling_restart_turns_tls_between_the_nodes_on_and_off() {
    let world = World::without_module(options().edges(1));
    for tls in [Encryption::On, Encryption::Off] {
        change_files(&world, |it| it.peers.tls = tls);
        world.run(&["rolling-restart"]);
    }
}

#[test]
fn a_rolling_restart_lowers_a_nodes_memory_only_as_far_as_the_world_fits() {
    let world = World::start(options().voters(1));
    hide_secrets(&world, 150);
    let boot = || world.cluster.admin(0).status().unwrap().boot;
    let before = boot();
    change_files(&world, |it| it.memory_mib = Some(64));
    fails(&mut world.command(&["rolling-restart"]), "`memory_mib`");
    assert_eq!(boot(), before);
    change_files(&world, |it| it.memory_mib = Some(512));
    world.run(&["rolling-restart"]);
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
fn players_who_all_sit_on_one_node_spread_to_the_others() {
    let mut world = World::start(options().edges(1));
    let edge = 3;
    let crowded = world.cluster.primary().unwrap();
    let load = Load::start_on(&world, [crowded; 36]);
    let clients = |node| world.cluster.admin(node).status().map(|it| it.clients);
    eventually("the players to spread", || {
        (clients(crowded).ok()? <= 30 && clients(edge).ok()? > 0).then_some(())
    });
    load.finish(&mut world, edge);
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
fn a_second_process_with_a_voters_number_stops_and_stays_out() {
    let mut world = World::start(options());
    let load = Load::start(&world);
    let directory = tempfile::tempdir().unwrap();
    let ports = [(); 2].map(|()| ReservedPort::any().unwrap());
    // Nobody dials a twin, and the lowest voter is the last to dial for itself.
    for node in [2, 0] {
        let mut config = world.cluster.config(node).clone();
        config.data = Some(directory.path().join(format!("data{node}")));
        config.clients.listen = ports[0].address;
        config.peers.listen = Some(ports[1].address);
        let file = directory.path().join("twin.toml");
        config.save(&file).unwrap();
        let mut twin = program(&["node", file.to_str().unwrap()]);
        fails(&mut twin, "another process was running as voter");
        load.goes_on();

        world.cluster.kill(node);
        fails(&mut twin, "another process was running as voter");
        world.cluster.restart(node).unwrap();
        world.cluster.wait_until_serving().unwrap();
    }
    load.finish(&mut world, 1);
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
    let table = world.command(&["status"]).output().unwrap().stdout;
    let table = String::from_utf8(table).unwrap();
    assert!(table.contains("  waiting for an answer from"), "{table}");

    fails(&mut world.command(&["remove-voter", "3"]), "--accept-risk");
    world.run_once_accepted(&["remove-voter", "3", "--accept-risk"]);
    world.cluster.wait_until_serving().unwrap();
    let metrics = world.cluster.admin(0).get_bytes("/metrics").unwrap();
    assert!(world.run(&["status"]).contains("a seat is empty"));
    assert!((String::from_utf8(metrics).unwrap()).contains("\nworldkeep_voters_out 1\n"));
    assert_eq!(
        world
            .player(1, "ann")
            .call("buy", json!(["stall"]))
            .unwrap()["value"],
        2
    );
}

#[test]
fn a_removal_is_not_sent_to_the_voter_that_is_to_go() {
    let mut world = World::without_module(options());
    // It answers operators with the highest term, and no other voter hears it.
    let cut_off = meddler::start(&world.cluster.admin(2), |request, _| {
        Some(match request.is_post_to("/") {
            true => Message::answer(500, ""),
            false => Message::answer(200, r#"{"id": 3, "term": 99}"#),
        })
    });
    world.cluster.kill(2);
    let [one, two] = [0, 1].map(|node| world.cluster.admin(node).url().to_owned());
    let mut removal = world.command(&["remove-voter", "3", "--accept-risk"]);
    removal.env("WORLDKEEP_NODES", [one, two, cut_off].join(","));
    eventually("the removal", || {
        removal.output().unwrap().status.success().then_some(())
    });
    assert_eq!(world.cluster.admin(0).status().unwrap().voters.len(), 2);
}

#[test]
fn a_rolling_restart_changes_the_administrators_key_even_after_a_false_start() {
    let world = World::without_module(options());
    let (keys, old_keys) = (world.cluster.keys(), tempfile::tempdir().unwrap());
    let old = old_keys.path().to_str().unwrap();
    std::fs::copy(keys.join("admin.key"), old_keys.path().join("admin.key")).unwrap();
    let before = [0, 1, 2].map(|node| world.cluster.admin(node));
    std::fs::write(keys.join("admin.key"), "7".repeat(64)).unwrap();

    fails(&mut world.command(&["rolling-restart"]), "--old-keys");
    let mut with_the_old_key = world.command(&["rolling-restart", "--keys", old]);
    let stopped = with_the_old_key.output().unwrap();
    assert_eq!(stopped.status.code(), Some(3));
    assert!(String::from_utf8_lossy(&stopped.stderr).contains("--old-keys"));
    eventually("a node that serves with the new key", || {
        let mut nodes = before.iter().map(|node| node.as_admin(&keys).unwrap());
        nodes.find(|node| node.status().is_ok_and(|status| status.serving))
    });

    world.run(&["rolling-restart", "--old-keys", old]);
    world.run(&["status"]);
    assert!(before.iter().all(|node| node.status().is_err()));
}

#[test]
fn a_rolling_restart_does_not_go_on_into_another_world() {
    let mut world = World::without_module(options());
    let fleet = Fleet {
        nodes: Vec::from_iter((0..3).map(|node| world.cluster.admin(node))),
    };
    let mut is_first = true;
    let ending = fleet.restart_in_turn(&mut |_| {
        if std::mem::take(&mut is_first) {
            empty_all(&mut world);
            world.run_once_accepted(&["found"]);
        }
    });
    assert!(
        matches!(ending, Err(FleetError::Interrupted(_))),
        "{ending:?}"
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

#[test]
fn a_rolling_restart_that_another_has_overtaken_restarts_no_further_node() {
    let world = World::start(options());
    let fleet = |nodes| Fleet { nodes };
    let nodes = Vec::from_iter((0..3).map(|node| world.cluster.admin(node)));
    let boots = || Vec::from_iter(nodes.iter().map(|node| node.status().unwrap().boot));
    let mut after_second = None;
    let first = fleet(nodes.clone()).restart_in_turn(&mut |said| {
        if said.starts_with("restarting") && after_second.is_none() {
            world.run_once_accepted(&["rolling-restart"]);
            after_second = Some(boots());
            // All have forgotten their claims, so a third run stands for one that is under way.
            let claim = json!({ "run": "third", "take_over": true });
            _ = nodes[0].post::<Value>("/v1/admin/restart/claim", &claim);
        }
    });
    assert!(
        matches!(first, Err(FleetError::Interrupted(_))),
        "{first:?}"
    );
    let late = nodes[0].post("/v1/admin/restart", &json!({ "run": "first" }));
    assert_eq!(refusal(late), (409, "refused".into()));
    assert_eq!(Some(boots()), after_second);
    // A run that has died keeps no other out.
    world.run(&["rolling-restart"]);
}

#[test]
fn the_status_and_the_version_show_the_commit() {
    let world = World::without_module(options());
    let (version, commit) = (env!("CARGO_PKG_VERSION"), env!("WORLDKEEP_COMMIT"));
    assert_eq!(
        world.run(&["--version"]),
        format!("worldkeep {version} ({commit})\n")
    );
    let table = world.run(&["status"]);
    assert_eq!(table.matches(&format!(" {version}+{commit} ")).count(), 3);
}
