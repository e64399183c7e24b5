//! A world written by release 0.2.0, which every later version must open.
//!
//! `write.py` in the archive says what was done to it, and `rows.json` is what that release answered
//! to each viewer. `pending.json` has its waiting timers, and the keys that its pending HTTP requests
//! were sent with. Never write the file again.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::sync::{Mutex, Once};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use serde_json::{Value, json};
use worldkeep_admin::{Api, LocalCluster, LocalOptions, ReservedPort, workspace_binary};
use worldkeep_config::{OutgoingHost, Peer, SecretSource};

use crate::fixture::unpack_release;
use crate::fixture_of_afed090d::{check_and_play, check_rows, publish_last, recorded_rows, sorted};
use crate::world::{commit, eventually, player, restore, restore_with, rows, run};

const RELEASE: &str = "a7d56ffb";
const BEFORE_LAST_MIGRATION: &str = "45";
/// The stored requests name it. It is below the ports that the system gives out.
const STORE: &str = "127.0.0.1:27563";
const REQUESTS_RETRY_FOR: Duration = Duration::from_secs(7 * 86_400);

/// The header lines and the body of each request that the store got.
static RECEIVED: Mutex<Vec<(Vec<String>, String)>> = Mutex::new(Vec::new());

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

/// Later releases' worlds have all that this one has, so their tests call these functions too.
pub fn open_the_disks(release: &str) {
    let directory = unpack_release(release);
    let secret = format!("key-of-the-disks-of-{release}");
    let store = store(directory.path(), &secret);
    let port = ReservedPort::any().unwrap();
    let address = port.address;
    let options = LocalOptions::for_tests().configure(move |_, config| {
        config.outgoing = vec![store.clone()];
        config.peers.voters.truncate(3);
        config.peers.spare = Some(Peer {
            id: 4,
            address: address.to_string(),
        });
        if config.id == Some(4) {
            config.peers.listen = Some(address);
        }
    });
    let mut cluster = LocalCluster::start(options.directory(directory.path()).unfounded()).unwrap();
    let spare = cluster.add_replacement(4, 4).unwrap();
    cluster.wait_until_serving().unwrap();
    check_rows(&cluster, spare, directory.path());
    check(cluster, directory.path(), &secret);
}

pub fn restore_to_the_end(release: &str, name: &str) {
    let directory = unpack_release(release);
    let secret = format!("key-of-{name}-of-{release}");
    let store = store(directory.path(), &secret);
    let options =
        LocalOptions::for_tests().configure(move |_, config| config.outgoing = vec![store.clone()]);
    let cluster = restore_with(options, &directory.path().join(name), &[]);
    check(cluster, directory.path(), &secret);
}

pub fn repeat_the_last_migration(release: &str, offset_before_it: &str) {
    let directory = unpack_release(release);
    let extra = ["--offset", offset_before_it];
    let cluster = restore(&directory.path().join("world.backup"), &extra);
    let admin = cluster.admin(0);
    assert_eq!(
        rows(&admin, "tile")[0],
        json!({"id": 10, "zone": 1, "height": 7})
    );
    publish_last(&admin, &directory.path().join("third.wasm"));
    for (table, count) in [("gear", 2), ("member", 3), ("troop", 2), ("tile", 408)] {
        let mut recorded = sorted(&recorded_rows(directory.path())["admin"][table]);
        if table == "tile" {
            // After the migration, four were laid and one was moved.
            recorded.retain(|tile| tile["depth"] != 3);
            recorded[3]["zone"] = json!(1);
        }
        assert_eq!(sorted(&rows(&admin, table)), recorded[..count], "{table}");
    }
}

fn pending(directory: &Path) -> Value {
    serde_json::from_slice(&std::fs::read(directory.join("pending.json")).unwrap()).unwrap()
}

pub fn requests_have_expired(directory: &Path) -> bool {
    let first_asked = pending(directory)["requests"][0]["asked"].as_u64().unwrap();
    SystemTime::now() > UNIX_EPOCH + Duration::from_micros(first_asked) + REQUESTS_RETRY_FOR
}

/// Allows the store only once its port is ours. All worlds share it, and `secret` tells them apart.
fn store(directory: &Path, secret: &str) -> OutgoingHost {
    static LISTENING: Once = Once::new();
    LISTENING.call_once(|| {
        let mut listener = None;
        // Another run of these tests may have it.
        eventually("the store's port to be free", || {
            listener = TcpListener::bind(STORE).ok();
            listener.is_some()
        });
        std::thread::spawn(move || {
            for stream in listener.unwrap().incoming().flatten() {
                std::thread::spawn(move || answer(&stream));
            }
        });
    });
    let file = directory.join("store.key");
    std::fs::write(&file, secret).unwrap();
    OutgoingHost {
        host: format!("http://{STORE}"),
        secrets: [("STORE_KEY".into(), SecretSource::File(file))].into(),
        ..Default::default()
    }
}

fn answer(mut stream: &TcpStream) -> std::io::Result<()> {
    let mut reader = BufReader::new(stream);
    let lines = reader.by_ref().lines().map_while(Result::ok);
    let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
    let mut body = [0; "order=12".len()];
    reader.read_exact(&mut body)?;
    let body = String::from_utf8_lossy(&body).into_owned();
    RECEIVED.lock().unwrap().push((head, body));
    stream.write_all(b"HTTP/1.1 201 Created\r\ncontent-length: 0\r\nconnection: close\r\n\r\n")
}

/// What the game's release of this number stored, under the last release's names.
fn traits(release: u32) -> Value {
    json!({"fire": release, "cold": 10 * release, "tempers": ["Calm", {"Furious": {"level": release}}]})
}

fn ids(api: &Api, query: &str) -> Vec<u64> {
    let answer = api.query(query, json!({})).unwrap();
    let rows = answer["rows"].as_array().unwrap();
    rows.iter().map(|row| row["id"].as_u64().unwrap()).collect()
}

fn check(mut cluster: LocalCluster, directory: &Path, secret: &str) {
    cluster.wait_until_serving().unwrap();
    let admin = cluster.admin(0);
    let pending = pending(directory);
    let mut timers = sorted(&rows(&admin, "$timers"));
    timers.retain(|timer| timer["call"] == "rust" || timer["call"] == "drill");
    assert_eq!(timers, sorted(&pending["timers"]));

    check_and_play(&mut cluster, directory, "third.wasm");
    check_requests(&admin, directory, secret);
    retry_failures(&cluster);

    commit(&admin, "rezone", json!([10, 2]));
    let oldest = json!({"id": 10, "depth": -9, "zone": 2, "height": 7});
    assert_eq!(rows(&admin, "tile")[0], oldest);
    let in_zone = "SELECT id FROM tile WHERE zone = 2 ORDER BY id";
    assert_eq!(ids(&admin, in_zone), [10, 11, 12, 13]);

    let newcomer = player(&cluster, 0, "di");
    commit(&newcomer, "enlist", json!([6, 1, null, false]));
    let by_level = "SELECT id FROM member WHERE level > 0 ORDER BY level DESC LIMIT 5";
    assert_eq!(ids(&newcomer, by_level), [6, 1]);
    assert_eq!(ids(&player(&cluster, 0, "bo"), by_level), [6, 2, 1]);
    let by_text = "SELECT id FROM plot ORDER BY text LIMIT 5";
    assert_eq!(ids(&newcomer, by_text), [2, 1, 6]);
}

/// Each release left four requests: one answered, one failed, and two pending. One of those had
/// been tried, so after its time it gets an error, and is not sent.
fn check_requests(admin: &Api, directory: &Path, secret: &str) {
    let keys = &pending(directory)["keys"];
    eventually("the responses", || rows(admin, "$requests") == json!([]));
    let failed = sorted(&rows(admin, "$failed_requests"));
    let has_expired = |id: u32| {
        failed
            .iter()
            .any(|it| it["request_key"] == keys[format!("order={id}")])
    };
    let is_late = requests_have_expired(directory);
    let purchases = (1..=3).flat_map(|release| {
        let tried = if is_late && has_expired(10 * release + 2) {
            "none"
        } else {
            "201"
        };
        (10 * release..).zip(["200", "none", tried, "201"]).map(move |(id, answer)| {
            json!({"id": id, "traits": traits(release), "answers": 1, "answer": answer})
        })
    });
    assert_eq!(rows(admin, "purchase"), Value::from_iter(purchases));

    let mut received = RECEIVED.lock().unwrap().clone();
    received.retain(|(head, _)| head.contains(&format!("authorization: Bearer {secret}")));
    for (head, body) in &received {
        let key = keys[body].as_str().expect("only pending requests are sent");
        assert!(
            head.contains(&format!("idempotency-key: {key}")),
            "{key} in {head:?}"
        );
    }
    for pending in keys.as_object().unwrap().keys() {
        assert!(
            received.iter().any(|(_, body)| body == pending)
                || failed.iter().any(|it| it["request_key"] == keys[pending]),
            "{pending}"
        );
    }
}

fn retry_failures(cluster: &LocalCluster) {
    let admin = cluster.admin(0);
    for troop in 11..=13 {
        commit(&admin, "muster", json!([troop, [0, 0, 0], traits(0)]));
    }
    let failures = sorted(&rows(&admin, "$failures"));
    for failure in failures.iter().filter(|it| it["call"] == "drill") {
        let mut command = std::process::Command::new(workspace_binary());
        command
            .env_clear()
            .args(["timer", "retry", &failure["id"].to_string()]);
        for node in 0..cluster.node_count() {
            command.args(["--node", cluster.admin(node).url()]);
        }
        run(command.arg("--keys").arg(cluster.keys()));
    }
    eventually("the drills", || {
        let troops = rows(&admin, "troop");
        (1..=3).all(|release| troops[2 + release as usize]["traits"] == traits(release))
    });
}
