//! A world written by release 0.3.0, which every later version must open.
//!
//! It has all that 0.2.0's has. Its second release also drops names, reuses one, swaps unnamed
//! fields and converts a table: see `second.plan` in the archive. Never write the file again.

use serde_json::json;

use crate::fixture::unpack_release;
use crate::fixture_of_a7d56ffb::{open_the_disks, repeat_the_last_migration, restore_to_the_end};
use crate::world::{commit, restore};

const RELEASE: &str = "39af10a5";
const BEFORE_LAST_MIGRATION: &str = "55";

#[test]
fn the_disks_of_the_voters_and_the_spare_open() {
    open_the_disks(RELEASE);
}

#[test]
fn the_backup_restores_to_its_end() {
    restore_to_the_end(RELEASE, "world.backup");
}

#[test]
fn the_backup_restores_to_before_its_last_migration_which_then_runs_as_it_did() {
    repeat_the_last_migration(RELEASE, BEFORE_LAST_MIGRATION);
}

#[test]
fn the_stored_module_builds_its_derived_data_again_after_a_change() {
    let directory = unpack_release(RELEASE);
    let cluster = restore(&directory.path().join("world.backup"), &[]);
    let admin = cluster.admin(0);
    assert_eq!(commit(&admin, "sum_stalls", json!([]))["value"], 6);
    commit(
        &admin,
        "rent",
        json!({"id": 10, "offer": {"0": 600, "1": 8}}),
    );
    assert_eq!(commit(&admin, "sum_stalls", json!([]))["value"], 16);
}
