//! A world written by version 0.1.0, which every later version must open.
//!
//! The tests use only the module inside it and values written out here, so that a change to the
//! bank's source or to a format cannot move both sides at once. Never write the file again: a new
//! format gets a new file beside it.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use serde_json::json;
use worldkeep_admin::{LocalCluster, LocalOptions};
use worldkeep_client::schema::{Codec, Outcome, StreamId};

use crate::world::{SECOND, backup, bank, commit, eventually, player, restore, rows, run};

const ANN: &str = "12b430270e42c78119880199b44aeb0b";
const BO: &str = "90f3b87557227ec60fbd7c3553f56eb6";
/// Each begins with a payment. The first is in the checkpoint, and the second in the log.
const STREAMS: [(&str, u64); 2] = [("ann", 5), ("bo", 6)];
/// Bo's first payment, which only timers follow before the migration.
const BEFORE_MIGRATION: &str = "10";
const BEATS: u64 = 26;

fn archive(version: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("fixtures/{version}.tar.gz"))
}

fn tar(mode: &str, archive: &Path, directory: &Path) -> Command {
    let mut tar = Command::new("tar");
    tar.arg(mode).arg(archive).arg("-C").arg(directory);
    tar
}

pub fn unpack() -> tempfile::TempDir {
    unpack_release("0.1.0")
}

pub fn unpack_release(release: &str) -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    run(&mut tar("-xzf", &archive(release), directory.path()));
    directory
}

#[test]
fn a_voters_checkpoint_and_log_from_0_1_0_open() {
    let directory = unpack();
    // The other two voters start with empty disks, and get the world from this one. It may lack
    // commits that they had, so the world waits for an operator.
    let options = LocalOptions::for_tests().directory(directory.path());
    let cluster = LocalCluster::start(options.unfounded()).unwrap();
    eventually("a loss to accept", || {
        let voter = cluster.admin(1);
        let accepted = voter.post::<serde_json::Value>("/v1/admin/accept-loss", &json!({}));
        accepted.is_ok()
    });
    check(cluster);
}

#[test]
fn a_backup_from_0_1_0_restores_to_its_end() {
    check(restore(&unpack().path().join("world.backup"), &[]));
}

#[test]
fn a_backup_from_0_1_0_restores_to_an_offset_before_its_migration() {
    let file = unpack();
    let extra = ["--offset", BEFORE_MIGRATION];
    let cluster = restore(&file.path().join("world.backup"), &extra);
    let admin = cluster.admin(2);
    let accounts = json!([{ "id": 0, "gold": 999_970 }, { "id": 1, "gold": 1_000_030 }]);
    assert_eq!(rows(&admin, "account"), accounts);
    assert!(admin.query("SELECT * FROM census", json!({})).is_err());
    assert_eq!(commit(&admin, "pay", json!([0, 1, 1]))["value"], 1_000_031);
}

/// Read from the file, since running nodes expire a stream after an hour.
#[test]
fn the_streams_in_a_backup_from_0_1_0_keep_their_outcomes() {
    let file = File::open(unpack().path().join("world.backup")).unwrap();
    let mut backup = worldkeep_backup::Reader::new(file).unwrap();
    while backup.advance().unwrap() {}
    for ((_, stream), balance) in STREAMS.into_iter().zip([1_000_010_i64, 1_000_030]) {
        let stream = backup.world().stream(StreamId(stream)).unwrap();
        let Some(Outcome::Committed { value, .. }) = stream.outcome(1) else {
            panic!("the payment that left {balance} has no outcome");
        };
        assert_eq!(i64::from_bytes(&value).unwrap(), balance);
    }
}

fn check(mut cluster: LocalCluster) {
    cluster.wait_until_serving().unwrap();
    for (name, stream) in STREAMS {
        let request = format!("{stream}-1");
        let again = player(&cluster, 0, name).call_as(Some(&request), "pay", json!([0, 1, 500]));
        let outcome = again.unwrap()["outcome"].take();
        assert!(outcome == "committed" || outcome == "gone", "{outcome}");
    }
    (0..3).for_each(|node| check_rows(&cluster, node));

    let (admin, ann) = (cluster.admin(0), player(&cluster, 0, "ann"));
    assert_eq!(rows(&ann, "relic"), json!([rows(&admin, "relic")[0]]));
    let beats = || rows(&admin, "pulse")[0]["beats"].as_u64().unwrap();
    let before = beats();
    assert!(before >= BEATS);
    eventually("the repeating timer", || beats() > before);
    for (relic, was_set) in [("crown", true), ("épée", true), ("urn", false)] {
        assert_eq!(commit(&ann, "preserve", json!([relic]))["value"], was_set);
    }
    assert_eq!(commit(&ann, "bury", json!(["new", [], "Lost"]))["value"], 4);
    let ranked = admin.query("SELECT id FROM account WHERE rank > 1", json!({}));
    assert_eq!(ranked.unwrap()["rows"], json!([{ "id": 2 }]));
}

fn check_rows(cluster: &LocalCluster, node: usize) {
    let tables = json!({
        "account": [
            { "id": 0, "rank": 1, "gold": 999_940 },
            { "id": 1, "rank": 1, "gold": 1_000_030 },
            { "id": 2, "rank": 2, "gold": 37 },
        ],
        "census": [{ "release": 1, "gold": 2_000_000 }],
        "parcel": [{ "id": 1, "bytes": "ababab" }, { "id": 2, "bytes": "ff".repeat(300) }],
        "relic": [
            { "id": 1, "owner": ANN, "name": "crown", "runes": [-300, null, 7],
              "place": { "Buried": { "depth": 2.5 } }, "decay": 1 },
            { "id": 2, "owner": BO, "name": "urn", "runes": [], "place": "Lost", "decay": 2 },
            { "id": 3, "owner": BO, "name": "épée", "runes": [null], "place": "Lost", "decay": 4 },
        ],
    });
    for (table, expected) in tables.as_object().unwrap() {
        assert_eq!(rows(&cluster.admin(node), table), *expected, "on {node}");
    }
}

#[test]
#[ignore = "writes this version's fixture"]
fn write_the_fixture() {
    let (archive, directory) = (
        archive(env!("CARGO_PKG_VERSION")),
        tempfile::tempdir().unwrap(),
    );
    assert!(!archive.exists(), "a fixture is never written again");
    let pay_once = |cluster: &LocalCluster, name: &str, amount: i64| {
        let api = player(cluster, 0, name);
        let stream: serde_json::Value = api.post("/v1/streams", &json!({})).unwrap();
        let request = stream["next_request_id"].as_str();
        let answer = api.call_as(request, "pay", json!([0, 1, amount])).unwrap();
        println!("{name}: {answer}");
    };

    // A restore turns this much into a checkpoint.
    let origin = bank(LocalOptions::for_tests());
    let (ann, bo) = (player(&origin, 0, "ann"), player(&origin, 0, "bo"));
    let buried = json!({ "Buried": { "depth": 2.5 } });
    commit(&ann, "bury", json!(["crown", [-300, null, 7], buried]));
    commit(&bo, "bury", json!(["urn", [], "Lost"]));
    commit(&bo, "pack", json!([1, 1, 40]));
    commit(&origin.admin(0), "start_pulse", json!([]));
    pay_once(&origin, "ann", 10);
    let seed = directory.path().join("seed.backup");
    run(&mut backup(&origin, &seed));

    // The rest is in the log, and in the records of a backup that follows it.
    let mut cluster = restore(&seed, &[]);
    let file = directory.path().join("world.backup");
    let mut command = backup(&cluster, &file);
    let mut recorder = (command.arg("--follow").stdout(Stdio::piped()).spawn()).unwrap();
    let mut said = BufReader::new(recorder.stdout.take().unwrap()).lines();
    said.next().unwrap().unwrap();
    let (admin, bo) = (cluster.admin(0), player(&cluster, 0, "bo"));
    pay_once(&cluster, "bo", 20);
    admin.publish(&SECOND, Default::default()).unwrap();
    commit(&bo, "open", json!([2, 7]));
    commit(&bo, "pay", json!([0, 2, 30]));
    commit(&bo, "pack", json!([1, 0xab, 3]));
    commit(&bo, "pack", json!([2, 0xff, 300]));
    commit(&bo, "bury", json!(["épée", [null], "Lost"]));
    println!("{}\n{}", rows(&admin, "relic"), rows(&admin, "pulse"));
    let last = commit(&bo, "preserve", json!(["urn"]))["offset"].to_string();
    eventually("the backup to catch up", || {
        let mut check = Command::new(worldkeep_admin::workspace_binary());
        check
            .args(["restore", "--check", "--offset", &last])
            .arg(&file);
        check.output().unwrap().status.success()
    });
    run(Command::new("sh").args(["-c", &format!("kill {}", recorder.id())]));
    assert!(recorder.wait().unwrap().success());

    cluster.wait_until_agreed().unwrap();
    (0..3).for_each(|node| cluster.kill(node));
    let voters = cluster.node_directory(0).parent().unwrap();
    let mut pack = tar("-czf", &archive, directory.path());
    run(pack
        .args(["world.backup", "-C"])
        .arg(voters)
        .arg("voter1/data"));
}
