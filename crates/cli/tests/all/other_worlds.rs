//! A developer's command never touches a world that it did not start.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use worldkeep_admin::{LocalCluster, LocalError};

use crate::world::{SHOP, fails, options, program, succeeds};

/// Those that join the voters by a node's file.
const READING_COMMANDS: [&[&str]; 4] = [
    &["backup", "world.backup"],
    &["export", "wallet"],
    &["changes"],
    &["rollback"],
];

fn files(directory: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let mut found = BTreeMap::new();
    for entry in fs::read_dir(directory).unwrap() {
        let path = entry.unwrap().path();
        match path.is_dir() {
            true => found.extend(files(&path)),
            false => _ = found.insert(path.clone(), fs::read(path).unwrap()),
        }
    }
    found
}

#[test]
fn no_local_command_changes_the_files_that_init_wrote() {
    let game = tempfile::tempdir().unwrap();
    fs::write(game.path().join("Cargo.toml"), "").unwrap();
    let here = |arguments: &[&str]| {
        let mut command = program(arguments);
        command.current_dir(&game);
        command
    };
    succeeds(&mut here(&["init", ".worldkeep"]));
    let world = game.path().join(".worldkeep");
    let parts = ["voter1.toml voter2.toml voter3.toml nodes", "keys"];
    for stored_away in ["", parts[0], parts[1]] {
        let names = || stored_away.split_whitespace();
        names().for_each(|name| fs::rename(world.join(name), game.path().join(name)).unwrap());
        let before = files(&world);
        let refusal = "is not a local cluster's";
        fails(&mut here(&["dev", "--fresh", "--port", "0"]), refusal);
        fails(&mut here(&["dev", "--port", "0"]), refusal);
        fails(&mut here(&["cluster", "--port", "0"]), refusal);
        fails(&mut here(&["init", ".worldkeep"]), "never overwritten");
        assert_eq!(files(&world), before);
        names().for_each(|name| fs::rename(game.path().join(name), world.join(name)).unwrap());
    }
}

/// `.worldkeep/keys` is where all commands look for keys, so a real world's get put there.
#[test]
fn keys_that_have_replaced_a_local_clusters_own_are_left_alone() {
    let [local, real] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    drop(LocalCluster::start(options().edges(0).directory(local.path())).unwrap());
    succeeds(program(&["init", "."]).current_dir(&real));
    fs::remove_dir_all(local.path().join("keys")).unwrap();
    fs::rename(real.path().join("keys"), local.path().join("keys")).unwrap();
    let before = files(local.path());
    let erased = LocalCluster::erase(local.path());
    assert!(matches!(erased, Err(LocalError::OtherWorld(_))));
    assert_eq!(files(local.path()), before);
}

#[test]
fn keys_that_a_cluster_of_the_first_release_left_are_set_aside_and_not_deleted() {
    let directory = tempfile::tempdir().unwrap();
    let run = || drop(LocalCluster::start(options().edges(0).directory(directory.path())).unwrap());
    let key = |keys: &str| fs::read(directory.path().join(keys).join("admin.key")).unwrap();
    run();
    fs::remove_file(directory.path().join("local-ca.pem")).unwrap();
    run();
    let before = key("keys");
    LocalCluster::erase(directory.path()).unwrap();
    run();
    assert_ne!(key("keys"), before);
    assert_eq!(key("old-keys"), before);
}

#[test]
fn a_real_worlds_files_in_a_directory_of_the_first_release_are_left_alone() {
    let [game, real] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let local = game.path().join(".worldkeep");
    let cluster = LocalCluster::start(options().edges(0).directory(&local)).unwrap();
    let urls = [0, 1, 2].map(|node| cluster.admin(node).url().to_owned());
    drop(cluster);
    fs::remove_file(local.join("local-ca.pem")).unwrap();
    fs::write(local.join("nodes"), urls.join("\n")).unwrap();
    LocalCluster::check_directory(&local).unwrap();

    succeeds(program(&["init", "."]).current_dir(&real));
    fs::remove_dir_all(local.join("keys")).unwrap();
    for name in ["keys", "nodes"] {
        fs::rename(real.path().join(name), local.join(name)).unwrap();
    }
    let checked = LocalCluster::check_directory(&local);
    assert!(matches!(checked, Err(LocalError::OtherWorld(_))));
    fs::write(game.path().join("Cargo.toml"), "").unwrap();
    let before = files(&local);
    for command in [&["dev"][..], &["dev", "--fresh"], &["cluster"]] {
        let mut command = program(command);
        command.args(["--port", "0"]).current_dir(&game);
        fails(&mut command, "is not a local cluster's");
    }
    assert_eq!(files(&local), before);
}

#[test]
fn erasing_a_local_world_leaves_other_files() {
    let directory = tempfile::tempdir().unwrap();
    drop(LocalCluster::start(options().edges(1).directory(directory.path())).unwrap());
    fs::write(directory.path().join("voters.txt"), "mine").unwrap();
    LocalCluster::erase(directory.path()).unwrap();
    let left = Vec::from_iter(files(directory.path()).into_keys());
    assert_eq!(
        left,
        ["lock", "voters.txt"].map(|it| directory.path().join(it))
    );
}

#[test]
fn a_command_in_a_copy_of_a_game_does_not_reach_the_originals_cluster() {
    let [original, copy] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let world = original.path().join(".worldkeep");
    let cluster = LocalCluster::start(options().edges(0).directory(&world)).unwrap();
    let url = cluster.admin(0).url().to_owned();
    fs::write(world.join("nodes"), &url).unwrap();
    fs::write(original.path().join("shop.wasm"), &*SHOP).unwrap();
    let copied = |path: &Path| copy.path().join(path.strip_prefix(&original).unwrap());
    let others = [
        ".worldkeep/nodes",
        ".worldkeep/voter1/node.toml",
        "shop.wasm",
    ];
    let others = others.map(|name| original.path().join(name));
    for path in files(&cluster.keys()).into_keys().chain(others) {
        fs::create_dir_all(copied(&path).parent().unwrap()).unwrap();
        fs::copy(&path, copied(&path)).unwrap();
    }

    let publish = ["publish", "shop.wasm"];
    fails(program(&publish).current_dir(&copy), "is a copy");
    fails(program(&["console"]).current_dir(&copy), "is a copy");
    for reading in READING_COMMANDS {
        fails(program(reading).current_dir(&copy), "is a copy");
    }
    assert_eq!(cluster.admin(0).status().unwrap().offset, 0);
    succeeds(program(&publish).current_dir(&original));
    succeeds(program(&publish).args(["--node", &url]).current_dir(&copy));

    // The original's nodes no longer know where their directory is.
    let moved = tempfile::tempdir().unwrap();
    fs::rename(&world, moved.path().join(".worldkeep")).unwrap();
    fails(program(&publish).current_dir(&copy), "is a copy");
    succeeds(program(&["query", "SELECT id FROM $timers"]).current_dir(&moved));
}

/// The copy's nodes are a program that starts and never binds, so the original always answers first.
#[test]
fn a_copy_with_the_same_keys_does_not_take_the_originals_nodes_for_its_own() {
    use std::os::unix::fs::PermissionsExt;
    let original = LocalCluster::start(options().edges(0)).unwrap();
    let copy = tempfile::tempdir().unwrap();
    std::os::unix::fs::symlink(original.keys(), copy.path().join("keys")).unwrap();
    let slow = copy.path().join("slow");
    fs::write(&slow, "#!/bin/sh\nexec cat\n").unwrap();
    fs::set_permissions(&slow, fs::Permissions::from_mode(0o700)).unwrap();
    let taken = [0, 1, 2].map(|node| original.address(node));
    let options = worldkeep_admin::LocalOptions::new(slow)
        .directory(copy.path())
        .configure(move |node, config| config.clients.listen = taken[node]);
    let started = LocalCluster::start(options);
    assert!(matches!(started, Err(LocalError::PortTaken(_))));
}

#[test]
fn commands_that_read_the_log_choose_their_world_as_all_others_do() {
    let games = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [local, chosen] = games.each_ref().map(|game| {
        let world = game.path().join(".worldkeep");
        let cluster = LocalCluster::start(options().edges(0).directory(&world)).unwrap();
        fs::write(world.join("nodes"), cluster.admin(0).url()).unwrap();
        cluster
    });
    chosen.admin(0).publish(&SHOP, Default::default()).unwrap();
    let here = |arguments: &[&str]| {
        let mut command = program(arguments);
        command.current_dir(&games[0]);
        command
    };

    let elsewhere = chosen.admin(0).url().to_owned();
    for reading in READING_COMMANDS {
        let mut command = here(reading);
        fails(command.env("WORLDKEEP_NODES", &elsewhere), "give --config");
    }
    let export = ["export", "wallet"];
    succeeds(here(&export).env("WORLDKEEP_KEYS", chosen.keys()));
    // Only the chosen world has that table.
    for own in [local.admin(0).url(), &local.address(0).to_string()] {
        fails(here(&export).env("WORLDKEEP_NODES", own), "wallet");
    }
}
