//! Real voters that run short of memory.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use serde_json::{Value, json};
use worldkeep_admin::LocalOptions;

use crate::world::{PROGRAM, World, eventually, options};

const MIB: u64 = 1 << 20;

fn wait_for_limit(world: &World, is_right: impl Fn(u64) -> bool) {
    eventually("the voters' limit", || {
        let status = world.cluster.admin(0).status().ok()?;
        is_right(status.world_bytes_max).then_some(())
    });
}

#[test]
fn an_import_that_would_fill_the_world_is_refused_whole() {
    let world = World::start(options().configure(|_, config| config.memory_mib = Some(64)));
    wait_for_limit(&world, |limit| limit == 32 * MIB);
    let import = |count: u64| {
        let rows = (0..count).map(|id| format!("{id},{}\n", "x".repeat(10_000)));
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, format!("id,text\n{}", String::from_iter(rows))).unwrap();
        let path = file.path().to_str().unwrap();
        world.command(&["import", "secret", path]).output().unwrap()
    };
    let refusal = String::from_utf8(import(1100).stderr).unwrap();
    assert!(
        refusal.contains("nothing was imported") && refusal.contains("has room for"),
        "{refusal}"
    );
    // Rows that are there already need no room.
    for count in [600, 800] {
        let output = import(count);
        assert!(output.status.success(), "{output:?}");
    }
}

#[test]
fn a_full_world_refuses_growth_goes_on_and_restarts() {
    let smallest_last = options().configure(|node, config| config.memory_mib = Some(256 >> node));
    let mut world = World::start(smallest_last);
    wait_for_limit(&world, |limit| limit == 32 * MIB);
    // Its limit holds while it is away, so that it can catch up.
    world.cluster.kill(2);
    fs::remove_dir_all(world.cluster.node_directory(2).join("data")).unwrap();
    let primary = world.cluster.primary().unwrap();
    let hide = |world: &World, batch: u64| {
        let arguments = json!({ "first": 4 * batch, "count": 4, "text": "x".repeat(60_000) });
        let answer = world
            .cluster
            .admin(primary)
            .call("hide", arguments)
            .unwrap();
        answer["code"]
            .as_str()
            .or(answer["outcome"].as_str())
            .unwrap()
            .to_owned()
    };
    let refused = (0..200)
        .find(|&batch| hide(&world, batch) != "committed")
        .unwrap();
    assert_eq!(hide(&world, refused), "memory_full");
    let status = world.cluster.admin(primary).status().unwrap();
    assert!(
        (28 * MIB..32 * MIB).contains(&status.world_bytes),
        "{status:?}"
    );
    assert_eq!(status.largest_tables[0].name, "secret");
    assert!(
        status
            .memory_refusal
            .unwrap()
            .contains("the table `secret`")
    );

    (0..3).for_each(|node| world.cluster.restart(node).unwrap());
    world.cluster.wait_until_agreed().unwrap();
    assert_eq!(hide(&world, refused), "memory_full");
    let bought = world
        .player(2, "ann")
        .call("buy", json!({ "till": "north" }));
    assert_eq!(bought.unwrap()["outcome"], "committed");

    world.cluster.config_mut(2).memory_mib = Some(256);
    world.cluster.restart(2).unwrap();
    wait_for_limit(&world, |limit| limit == 64 * MIB);
    world.cluster.wait_until_agreed().unwrap();
    assert_eq!(hide(&world, refused), "committed");
}

#[test]
fn a_voter_keeps_to_the_limit_of_its_process() {
    let directory = tempfile::tempdir().unwrap();
    let limited = directory.path().join("limited");
    fs::write(
        &limited,
        format!("#!/bin/sh\nulimit -d 2097152\nexec '{PROGRAM}' \"$@\"\n"),
    )
    .unwrap();
    fs::set_permissions(&limited, fs::Permissions::from_mode(0o755)).unwrap();
    let world = World::without_module(LocalOptions::new(&limited).threads(2));
    wait_for_limit(&world, |limit| (1..=1536 * MIB).contains(&limit));
}

/// Adds this many times 240 kB of rows.
pub fn hide_secrets(world: &World, batches: u64) {
    let admin = world.cluster.admin(0);
    for batch in 0..batches {
        let arguments = json!([4 * batch, 4, "x".repeat(60_000)]);
        // A busy machine can make a call miss its deadline.
        eventually("a commit", || {
            let answer = admin.call("hide", arguments.clone()).ok()?;
            (answer["outcome"] == "committed").then_some(())
        });
    }
}

fn send_query(world: &World, token: &str, query: &str) -> TcpStream {
    let body = json!({ "query": query }).to_string();
    let headers = format!(
        "Host: here\r\nAuthorization: Bearer {token}\r\nContent-Length: {}",
        body.len()
    );
    let mut socket = TcpStream::connect(world.cluster.address(0)).unwrap();
    let request = format!("POST /v1/query HTTP/1.1\r\n{headers}\r\n\r\n{body}");
    socket.write_all(request.as_bytes()).unwrap();
    socket
}

#[test]
fn answers_that_nobody_reads_keep_their_room_until_their_callers_leave() {
    const SECRETS: &str = "SELECT * FROM secret";
    // Answers then have about 256 MiB.
    let world = World::start(options().configure(|_, it| it.memory_mib = Some(2048)));
    hide_secrets(&world, 64);
    let (token, mut unread) = (world.cluster.admin_token(), Vec::new());
    let is_refused = |_: &u32| {
        let (mut socket, mut status) = (send_query(&world, &token, SECRETS), [0; 12]);
        socket.read_exact(&mut status).unwrap();
        unread.push(socket);
        &status == b"HTTP/1.1 429"
    };
    // Each has over 15 MB.
    let answered = (0..18).find(is_refused);
    assert!(answered >= Some(8), "{answered:?}");
    drop(unread);
    let admin = world.cluster.admin(0);
    eventually("room", || admin.query(SECRETS, json!({})).ok());
}

#[test]
fn a_reader_who_hangs_up_leaves_no_streams_behind() {
    const TILLS: &str = "SELECT * FROM till";
    let world = World::start(options());
    let (admin, token) = (world.cluster.admin(0), world.run(&["token", "--read"]));
    for round in 0..400 {
        let socket = send_query(&world, token.trim(), TILLS);
        std::thread::sleep(Duration::from_micros(round * 3));
        drop(socket);
        // Lets whatever it started come to an end.
        admin.call("buy", json!(["north"])).unwrap();
    }
    let streams = admin.status().unwrap().streams;
    assert!(streams < 20, "{streams}");
}

#[test]
fn more_readers_than_a_node_keeps_sessions_for_get_one_stream_each() {
    const READERS: u64 = 4400;
    let world = World::start(options());
    let admin = world.cluster.admin(0);
    let tokens = Vec::from_iter((0..READERS).map(|it| world.cluster.player_token(&it.to_string())));
    for _ in 0..2 {
        std::thread::scope(|scope| {
            for tokens in tokens.chunks(200) {
                let read = |token: &String| admin.with_token(token).get_bytes("/v1/schema").ok();
                scope.spawn(move || {
                    for token in tokens {
                        eventually("an answer", || read(token));
                    }
                });
            }
        });
    }
    let streams = admin.status().unwrap().streams;
    assert!((READERS..READERS + 100).contains(&streams), "{streams}");
}

#[test]
fn workers_of_one_identity_get_their_outcomes_however_full_the_world_is() {
    const WORKERS: usize = 100;
    let mut world = World::start(options());
    let shop = world.player(0, "shop");
    let open = |_| {
        eventually("a stream", || {
            shop.post::<Value>("/v1/streams", &json!({})).ok()
        })
    };
    let streams = Vec::from_iter((0..WORKERS).map(open));
    let work = |world: &World, sequences: std::ops::Range<u64>| {
        std::thread::scope(|scope| {
            for (stream, sequences) in streams.iter().zip(std::iter::repeat(sequences)) {
                let (shop, stream) = (world.player(0, "shop"), stream["stream"].to_string());
                scope.spawn(move || {
                    for sequence in sequences {
                        let id = format!("{}-{sequence}", stream.trim_matches('"'));
                        let body = json!({ "arguments": ["x".repeat(60)], "request_id": id });
                        eventually("an outcome", || {
                            let answer = shop.post::<Value>("/v1/call/echo", &body).ok()?;
                            answer.get("outcome").cloned().filter(|it| it != "pending")
                        });
                    }
                });
            }
        });
    };
    work(&world, 1..66);
    hide_secrets(&world, 48);
    for node in 0..3 {
        world.cluster.config_mut(node).memory_mib = Some(64);
    }
    (0..3).for_each(|node| world.cluster.restart(node).unwrap());
    wait_for_limit(&world, |limit| limit == 32 * MIB);
    work(&world, 66..70);
}
