//! Two worlds written by release 0.4.0, which every later version must open.
//!
//! One has the game of the earlier fixtures, and also an archive. The other's logic is in TypeScript.
//! Never write the file again.

use serde_json::{Value, json};

use crate::fixture::unpack_release;
use crate::fixture_of_a7d56ffb::{open_the_disks, repeat_the_last_migration, restore_to_the_end};
use crate::world::{commit, eventually, player, restore, rows};

const RELEASE: &str = "0cc837cd";
const BEFORE_LAST_MIGRATION: &str = "62";

#[test]
fn the_disks_of_the_voters_and_the_spare_open() {
    open_the_disks(RELEASE);
}

#[test]
fn the_backup_restores_to_its_end() {
    restore_to_the_end(RELEASE, "world.backup");
}

#[test]
fn the_archive_restores_to_its_end() {
    restore_to_the_end(RELEASE, "archive");
}

#[test]
fn the_backup_restores_to_before_its_last_migration_which_then_runs_as_it_did() {
    repeat_the_last_migration(RELEASE, BEFORE_LAST_MIGRATION);
}

#[test]
fn the_stored_module_in_typescript_runs_its_timers_and_calls() {
    let directory = unpack_release(RELEASE);
    let cluster = restore(&directory.path().join("mines.backup"), &[]);
    let (admin, ann) = (cluster.admin(0), player(&cluster, 0, "ann"));
    let miners = std::fs::read(directory.path().join("miners.json")).unwrap();
    let miners: Value = serde_json::from_slice(&miners).unwrap();
    assert_eq!(rows(&admin, "miner"), miners);

    eventually("her rest", || rows(&ann, "energy")[0]["left"] == 3);
    let found = commit(&ann, "dig", json!([]))["value"].as_u64().unwrap();
    let gold = miners[0]["gold"].as_u64().unwrap() + found;
    assert_eq!(rows(&admin, "miner")[0]["gold"], gold);
}
