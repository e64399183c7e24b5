//! A world written by release 0.1.2, which every later version must open.
//!
//! `write.py` in the archive says what was done to it, and `rows.json` is what that release answered
//! to each viewer. It was killed with three players online, and a job under way. The conformance suite
//! loads those players' saves. Never write the file again.

use std::fs::File;
use std::path::Path;

use serde_json::{Value, json};
use worldkeep_admin::{Api, LocalCluster, LocalOptions, PublishOptions};
use worldkeep_client::schema::{Outcome, Refusal, StreamId};

use crate::fixture::unpack_release;
use crate::fixture_of_a7d56ffb::requests_have_expired;
use crate::world::{commit, eventually, player, restore, rows};

const RELEASE: &str = "afed090d";
const BEFORE_MIGRATION: &str = "16";
/// It has one request, which is a publish of a file that is no module.
const PUBLISHERS_STREAM: StreamId = StreamId(17_797_991_146);

#[test]
fn the_voters_checkpoints_and_logs_open() {
    let directory = unpack_release(RELEASE);
    let options = LocalOptions::for_tests().directory(directory.path());
    check(
        LocalCluster::start(options.unfounded()).unwrap(),
        directory.path(),
    );
}

#[test]
fn the_backup_restores_to_its_end() {
    let directory = unpack_release(RELEASE);
    let cluster = restore(&directory.path().join("world.backup"), &[]);
    check(cluster, directory.path());
}

#[test]
fn the_backup_restores_to_before_its_migration_which_then_runs_as_it_did() {
    let directory = unpack_release(RELEASE);
    let extra = ["--offset", BEFORE_MIGRATION];
    let cluster = restore(&directory.path().join("world.backup"), &extra);
    let admin = cluster.admin(0);
    assert_eq!(rows(&admin, "gear")[0]["name"], "crown");
    publish_last(&admin, &directory.path().join("second.wasm"));
    let recorded = sorted(&recorded_rows(directory.path())["admin"]["gear"]);
    assert_eq!(sorted(&rows(&admin, "gear")), recorded[..2]);
}

#[test]
fn the_streams_in_the_backup_keep_outcomes_of_every_kind() {
    let file = File::open(unpack_release(RELEASE).path().join("world.backup")).unwrap();
    let mut backup = worldkeep_backup::Reader::new(file).unwrap();
    while backup.advance().unwrap() {}
    let world = backup.world();
    assert_eq!(world.online_count(), 3);
    let publish = world.stream(PUBLISHERS_STREAM).unwrap().outcome(1);
    assert!(matches!(
        publish,
        Some(Outcome::Refused(Refusal::BadModule(_)))
    ));

    let streams = (0..world.stream_positions()).filter_map(|position| world.stream_at(position));
    for stream in streams.filter(|stream| stream.session().keeps_online()) {
        let outcomes = Vec::from_iter((1..).map_while(|sequence| stream.outcome(sequence)));
        let are_as_written = matches!(
            outcomes[..],
            [
                Outcome::Committed { .. },
                Outcome::Rejected(_),
                Outcome::Failed(_),
                Outcome::Refused(Refusal::Cancelled),
                Outcome::Committed { .. },
            ]
        );
        assert!(are_as_written, "{outcomes:?}");
    }
}

pub fn recorded_rows(directory: &Path) -> Value {
    serde_json::from_slice(&std::fs::read(directory.join("rows.json")).unwrap()).unwrap()
}

pub fn sorted(rows: &Value) -> Vec<Value> {
    let mut rows = rows.as_array().unwrap().clone();
    rows.sort_by_cached_key(|row| (row["id"].as_u64(), row.to_string()));
    rows
}

pub fn publish_last(admin: &Api, module: &Path) {
    let module = std::fs::read(module).unwrap();
    // It renames an indexed column, which older clients' queries may name.
    let options = PublishOptions {
        consent: vec!["clients:gear".into()],
        dry_run: false,
    };
    admin.publish(&module, options).unwrap();
}

pub fn check_rows(cluster: &LocalCluster, node: usize, directory: &Path) {
    for (viewer, tables) in recorded_rows(directory).as_object().unwrap() {
        let api = match viewer.as_str() {
            "admin" => cluster.admin(node),
            name => player(cluster, node, name),
        };
        for (table, recorded) in tables.as_object().unwrap() {
            let mut found = sorted(&rows(&api, table));
            if table == "$failed_requests" && requests_have_expired(directory) {
                // These were pending when the world was stored.
                found.retain(|row| !row["url"].as_str().is_some_and(|it| it.ends_with("/503")));
            }
            assert_eq!(found, sorted(recorded), "{table} for {viewer}");
        }
    }
}

fn check(mut cluster: LocalCluster, directory: &Path) {
    check_and_play(&mut cluster, directory, "second.wasm");
}

/// The worlds of later releases have all of this too.
pub fn check_and_play(cluster: &mut LocalCluster, directory: &Path, last_module: &str) {
    cluster.wait_until_serving().unwrap();
    (0..3).for_each(|node| check_rows(cluster, node, directory));

    let (admin, ann) = (cluster.admin(0), player(cluster, 0, "ann"));
    let realm = |column: &str| rows(&admin, "realm")[0][column].as_u64().unwrap();
    eventually("the pass to end", || realm("passes") == 1);
    let fed_once = admin.query("SELECT COUNT(*) FROM hero WHERE meals = 1", json!({}));
    assert_eq!(fed_once.unwrap()["rows"][0]["count(*)"], 3000);
    let beats = realm("beats");
    eventually("the repeating timer", || realm("beats") > beats);

    publish_last(&admin, &directory.join(last_module));
    check_rows(cluster, 0, directory);
    for gear in 1..=3 {
        assert_eq!(commit(&ann, "oil", json!([gear]))["value"], true);
    }
    assert_eq!(
        commit(&ann, "forge", json!(["Gold", "orb", []]))["value"],
        10
    );
    let twin = ann.call("forge", json!(["Wood", "orb", []])).unwrap();
    assert_eq!(twin["outcome"], "failed");
    let by_tier = ann.query("SELECT id FROM gear ORDER BY tier, id", json!({}));
    let expected = json!([{ "id": 3 }, { "id": 1 }, { "id": 4 }]);
    assert_eq!(by_tier.unwrap()["rows"], expected);

    let visits = || sorted(&rows(&admin, "visit"));
    let has_left = |visit: &Value| visit["logins"] == 1 && visit["logouts"] == 1;
    eventually("the logouts", || visits().iter().all(has_left));
    // Three players left saves. In 0.3.0's world, logic had thrown out three more.
    let has_outcasts = directory.join("market_first.rs").exists();
    assert_eq!(visits().len(), if has_outcasts { 6 } else { 3 });
}
