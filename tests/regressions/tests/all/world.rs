//! Real nodes that run the bank, and ways to use them.

use std::path::Path;
use std::process::Command;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use bank_first::{Account, Open, Parcel, Pulse};
use serde_json::{Value, json};
use worldkeep_admin::{Api, LocalCluster, LocalOptions, workspace_binary};
use worldkeep_client::{Client, Config, Connection, Event, Pool, SocketOptions};

pub const PATIENCE: Duration = Duration::from_secs(60);
pub const GOLD: i64 = 1_000_000;

pub static FIRST: LazyLock<Vec<u8>> = LazyLock::new(|| build("first"));
pub static SECOND: LazyLock<Vec<u8>> = LazyLock::new(|| build("second"));

fn build(release: &str) -> Vec<u8> {
    let games = Path::new(env!("CARGO_MANIFEST_DIR")).join("games");
    worldkeep_devtools::test_game(games.join(release))
}

/// The first release, with accounts 0 and 1 that have `GOLD` each.
pub fn bank(options: LocalOptions) -> LocalCluster {
    let module = &*FIRST;
    let mut cluster = LocalCluster::start(options).unwrap();
    let admin = cluster.admin(0);
    admin.publish(module, Default::default()).unwrap();
    let mut clerk = connect(&cluster, 0, "clerk");
    for id in 0..2 {
        clerk.call(&Open { id, gold: GOLD }).unwrap();
    }
    clerk.close().unwrap();
    cluster.wait_until_agreed().unwrap();
    cluster
}

/// A client of the first release that stays on one node, and is patient with a busy machine.
pub fn config(cluster: &LocalCluster, node: usize, name: &str) -> Config {
    let mut config = Config::new([&cluster.urls()[node]]).token(cluster.player_token(name));
    config.silence_max = PATIENCE;
    config.table::<Account>().table::<Parcel>().table::<Pulse>()
}

pub fn connect(cluster: &LocalCluster, node: usize, name: &str) -> Connection {
    let config = config(cluster, node, name);
    Connection::connect_with(config, SocketOptions::default(), PATIENCE).unwrap()
}

/// Clients who have asked for `query`, and connect at the first poll.
pub fn crowd(cluster: &LocalCluster, node: usize, size: usize, query: &str) -> Pool {
    let mut pool = Pool::new().unwrap();
    for player in 0..size {
        let mut client = Client::new(config(cluster, node, &format!("player {player}")));
        client.subscribe(query).unwrap();
        pool.add(client, SocketOptions::default()).unwrap();
    }
    pool
}

/// Fails if anyone is disconnected, or a call does not commit.
#[track_caller]
pub fn poll_until_all(pool: &mut Pool, done: impl Fn(&Client) -> bool) {
    let started = Instant::now();
    while !pool.ids().all(|id| done(pool.client(id))) {
        assert!(started.elapsed() < PATIENCE, "a client never got there");
        let polled = pool.poll(Duration::from_millis(10), |_, _, event| all_is_well(&event));
        polled.unwrap();
    }
}

pub fn all_is_well(event: &Event<'_>) {
    match event {
        Event::Finished(call) => assert!(call.offset().is_some(), "{call:?}"),
        Event::Disconnected { .. } | Event::Stopped(_) | Event::QueryRefused { .. } => {
            panic!("{event:?}")
        }
        _ => {}
    }
}

pub fn gold(client: &Client, account: u32) -> Option<i64> {
    Some(client.cache().table::<Account>().get(&account)?.gold)
}

pub fn player(cluster: &LocalCluster, node: usize, name: &str) -> Api {
    cluster.admin(node).with_token(&cluster.player_token(name))
}

/// The answer to a call that must commit.
#[track_caller]
pub fn commit(api: &Api, call: &str, arguments: Value) -> Value {
    let answer = api.call(call, arguments).unwrap();
    assert_eq!(answer["outcome"], "committed", "{answer}");
    answer
}

/// A whole table, in the order of its first column, which is a number.
#[track_caller]
pub fn rows(api: &Api, table: &str) -> Value {
    let answer = api.query(&format!("SELECT * FROM {table}"), json!({}));
    let mut rows = answer.unwrap()["rows"].take();
    let key = |row: &Value| row["id"].as_u64().or(row["release"].as_u64());
    rows.as_array_mut().unwrap().sort_by_key(key);
    rows
}

pub fn backup(cluster: &LocalCluster, file: &Path) -> Command {
    let mut command = Command::new(workspace_binary());
    let config = cluster.node_directory(0).join("node.toml");
    command.arg("backup").arg(file).arg("--config").arg(config);
    command
}

/// New voters, founded by `worldkeep restore`.
pub fn restore(file: &Path, extra: &[&str]) -> LocalCluster {
    restore_with(LocalOptions::for_tests(), file, extra)
}

pub fn restore_with(options: LocalOptions, file: &Path, extra: &[&str]) -> LocalCluster {
    let mut cluster = LocalCluster::start(options.unfounded()).unwrap();
    let mut command = Command::new(workspace_binary());
    command.env_clear().arg("restore").arg(file).args(extra);
    command.args(["--node", cluster.admin(0).url()]);
    run(command.arg("--keys").arg(cluster.keys()));
    cluster.wait_until_compiled().unwrap();
    cluster
}

#[track_caller]
pub fn run(command: &mut Command) {
    let output = command.output().unwrap();
    let errors = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "{command:?} failed: {errors}");
}

#[track_caller]
pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let started = Instant::now();
    while !holds() {
        assert!(started.elapsed() < PATIENCE, "gave up waiting for {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}
