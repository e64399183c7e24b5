//! Backup and restore, through the commands.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use serde_json::json;
use worldkeep_admin::LocalCluster;

use crate::load::{Load, TILL};
use crate::world::{World, fails, options, program, succeeds};

fn backup(world: &World, file: &str) -> Command {
    let config = world.cluster.node_directory(0).join("node.toml");
    program(&["backup", file, "--config", config.to_str().unwrap()])
}

/// Restores into new machines with the old keys, and returns the busy till's sales there.
fn restored_sales(world: &World, file: &str, extra: &[&str]) -> u64 {
    let keys = world.cluster.keys();
    let directory = tempfile::tempdir().unwrap();
    std::os::unix::fs::symlink(&keys, directory.path().join("keys")).unwrap();
    let mut cluster =
        LocalCluster::start(options().directory(directory.path()).unfounded()).unwrap();
    succeeds(
        program(&[
            "restore",
            file,
            "--node",
            cluster.admin(0).url(),
            "--keys",
            keys.to_str().unwrap(),
        ])
        .args(extra),
    );
    assert_ne!(
        cluster.wait_until_agreed().unwrap().world,
        world.cluster.admin(0).status().unwrap().world
    );
    let next = cluster
        .admin(1)
        .with_token(&world.cluster.player_token("ann"))
        .call("buy", json!([TILL]))
        .unwrap();
    next["value"].as_u64().unwrap() - 1
}

/// A scratch directory, and the path of a backup in it.
fn backup_place() -> (tempfile::TempDir, String) {
    let directory = tempfile::tempdir().unwrap();
    let file = directory.path().join("world.backup");
    (directory, file.to_str().unwrap().to_owned())
}

#[test]
fn a_backup_under_load_holds_all_that_was_confirmed_before_it() {
    let mut world = World::start(options());
    let (_directory, file) = backup_place();
    let load = Load::start(&world);
    let confirmed = load.confirmed();
    succeeds(&mut backup(&world, &file));
    load.finish(&mut world, 0);
    assert!(restored_sales(&world, &file, &[]) >= confirmed);

    fails(&mut backup(&world, &file), "exists");
    fails(
        &mut world.command(&["restore", &file]),
        "already hold a world",
    );
    let mut bytes = std::fs::read(&file).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    std::fs::write(&file, bytes).unwrap();
    fails(&mut program(&["restore", &file, "--check"]), "damaged");
}

#[test]
fn a_following_backup_spans_a_failover_and_restores_to_an_offset() {
    let mut world = World::start(options());
    let (_directory, file) = backup_place();
    let mut recorder = EndOnDrop(
        backup(&world, &file)
            .arg("--follow")
            .stdout(Stdio::piped())
            .spawn()
            .unwrap(),
    );
    let mut output = BufReader::new(recorder.0.stdout.take().unwrap()).lines();
    assert!(
        output
            .next()
            .unwrap()
            .unwrap()
            .starts_with("image complete")
    );

    let early = world.player(0, "ann").call("buy", json!([TILL])).unwrap();
    let primary = world.cluster.primary().unwrap();
    world.cluster.restart(primary).unwrap();
    world.cluster.wait_until_agreed().unwrap();
    let late = world
        .player(world.cluster.node_count() - 1, "bob")
        .call("buy", json!([TILL]))
        .unwrap();
    crate::world::eventually("the recorder to catch up", || {
        program(&[
            "restore",
            &file,
            "--check",
            "--offset",
            &late["offset"].to_string(),
        ])
        .output()
        .unwrap()
        .status
        .success()
        .then_some(())
    });
    succeeds(Command::new("sh").args(["-c", &format!("kill {}", recorder.0.id())]));
    assert!(recorder.0.wait().unwrap().success());

    assert_eq!(
        restored_sales(&world, &file, &["--offset", &early["offset"].to_string()]),
        1
    );
    assert_eq!(restored_sales(&world, &file, &[]), 2);
    fails(
        &mut program(&["restore", &file, "--check", "--offset", "999"]),
        "past the backup's end",
    );
}

pub struct EndOnDrop(pub std::process::Child);

impl Drop for EndOnDrop {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}
