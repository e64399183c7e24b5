//! A world written by release 0.1.1, which every later version must open.
//!
//! Its game has 2,000 heroes, whose 7 gold each a conversion has made 700. Voter 4 has replaced voter
//! 3. It was killed with Ann online, and a job 38 rows into its pass. Never write the file again.

use std::fs::File;
use std::path::Path;

use serde_json::{Value, json};
use worldkeep_admin::{Api, LocalCluster, LocalOptions, PublishOptions};
use worldkeep_client::schema::{Codec, Outcome, StreamId};

use crate::fixture::unpack_release;
use crate::world::{commit, eventually, player, restore, rows};

const RELEASE: &str = "bb8e745";
/// Each begins with a payment. The first is in the checkpoint, and the second in the log.
const STREAMS: [(&str, u64); 2] = [("ann", 65_981_428_925), ("bo", 65_981_428_929)];
const BEFORE_CONVERSION: &str = "43";
/// Ann paid 10 before the conversion, and Bo 20 after it.
const GOLD: u64 = 1_401_020;

#[test]
fn the_voters_checkpoints_and_logs_open() {
    let directory = unpack_release(RELEASE);
    let options = LocalOptions::for_tests().directory(directory.path());
    let options = options.unfounded().configure(|_, config| {
        config.id = config.id.map(|id| if id == 3 { 4 } else { id });
        config.peers.voters[2].id = 4;
    });
    check(LocalCluster::start(options).unwrap(), directory.path());
}

#[test]
fn the_backup_restores_to_its_end() {
    let directory = unpack_release(RELEASE);
    let cluster = restore(&directory.path().join("world.backup"), &[]);
    check(cluster, directory.path());
}

#[test]
fn the_backup_restores_to_before_its_conversion_which_then_runs_once() {
    let directory = unpack_release(RELEASE);
    let extra = ["--offset", BEFORE_CONVERSION];
    let cluster = restore(&directory.path().join("world.backup"), &extra);
    assert_eq!(total(&cluster.admin(0), "gold"), 14_010);
    for _ in 0..2 {
        publish(&cluster.admin(0), directory.path(), "copper").unwrap();
        assert_eq!(total(&cluster.admin(0), "gold"), 1_401_000);
    }
}

/// Read from the file, since running nodes expire a stream after an hour.
#[test]
fn the_streams_in_the_backup_keep_their_outcomes() {
    let file = File::open(unpack_release(RELEASE).path().join("world.backup")).unwrap();
    let mut backup = worldkeep_backup::Reader::new(file).unwrap();
    while backup.advance().unwrap() {}
    assert_eq!(backup.world().online_count(), 1);
    for ((_, stream), balance) in STREAMS.into_iter().zip([17_u64, 720]) {
        let stream = backup.world().stream(StreamId(stream)).unwrap();
        let Some(Outcome::Committed { value, .. }) = stream.outcome(1) else {
            panic!("the payment that left {balance} has no outcome");
        };
        assert_eq!(u64::from_bytes(&value).unwrap(), balance);
    }
}

fn total(admin: &Api, column: &str) -> Value {
    let answer = admin.query(&format!("SELECT SUM({column}) FROM hero"), json!({}));
    answer.unwrap()["rows"][0][format!("sum({column})")].take()
}

fn publish(admin: &Api, directory: &Path, release: &str) -> Result<String, String> {
    let module = std::fs::read(directory.join(format!("{release}.wasm"))).unwrap();
    (admin.publish(&module, PublishOptions::default())).map_err(|error| error.to_string())
}

fn check(mut cluster: LocalCluster, directory: &Path) {
    cluster.wait_until_serving().unwrap();
    for ((name, stream), payment) in STREAMS.into_iter().zip([[0, 10], [1, 20]]) {
        let request = format!("{stream}-1");
        let again = player(&cluster, 0, name).call_as(Some(&request), "pay", json!(payment));
        let outcome = again.unwrap()["outcome"].take();
        assert!(outcome == "committed" || outcome == "gone", "{outcome}");
    }
    (0..3).for_each(|node| assert_eq!(total(&cluster.admin(node), "gold"), GOLD));

    let admin = cluster.admin(0);
    let realm = |column: &str| rows(&admin, "realm")[0][column].as_u64().unwrap();
    commit(&admin, "hurry", json!([]));
    eventually("the pass to end", || realm("passes") == 1);
    let fed_once = admin.query("SELECT COUNT(*) FROM hero WHERE meals = 1", json!({}));
    assert_eq!(fed_once.unwrap()["rows"][0]["count(*)"], 2000);
    let beats = realm("beats");
    eventually("the repeating timer", || realm("beats") > beats);
    assert_eq!(commit(&admin, "lift_siege", json!([]))["value"], true);
    eventually("Ann's logout", || rows(&admin, "visit")[0]["logouts"] == 1);
    assert_eq!(rows(&admin, "visit")[0]["logins"], 1);

    publish(&admin, directory, "gold").unwrap();
    let refusal = publish(&admin, directory, "copper").unwrap_err();
    assert!(refusal.contains("was in an earlier publish"), "{refusal}");
    assert_eq!(total(&admin, "gold"), GOLD);
}
