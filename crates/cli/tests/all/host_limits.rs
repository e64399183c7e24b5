//! Modules and worlds that ask more of a machine than it has.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use serde_json::json;
use tempfile::TempDir;
use worldkeep_admin::{ApiError, LocalCluster, LocalOptions, PublishOptions};
use worldkeep_client::Publish;
use worldkeep_schema::{Reader, write_bytes, write_varint};

use crate::memory::hide_secrets;
use crate::world::{
    PROGRAM, SHOP, World, eventually, fails, options, program, refusal, stopping_clients, succeeds,
};

/// Nodes that start after this shell command.
fn after(command: &str) -> (TempDir, LocalOptions) {
    started_by(&format!("{command}\nexec"))
}

/// Nodes whose command line follows these words in a shell script.
fn started_by(words: &str) -> (TempDir, LocalOptions) {
    let directory = tempfile::tempdir().unwrap();
    let script = directory.path().join("limited");
    fs::write(&script, format!("#!/bin/sh\n{words} '{PROGRAM}' \"$@\"\n")).unwrap();
    fs::set_permissions(&script, fs::Permissions::from_mode(0o755)).unwrap();
    (directory, LocalOptions::new(script).threads(2))
}

fn leb(number: u64) -> Vec<u8> {
    let mut bytes = Vec::new();
    write_varint(&mut bytes, number);
    bytes
}

/// Adds a function with this many variables, which live through as many branches.
fn with_function(module: &[u8], count: u64) -> Vec<u8> {
    let mut body = [&[1][..], &leb(count), &[0x7f]].concat();
    (1..=count).for_each(|local| body.extend([&[0x20, 0, 0x21][..], &leb(local)].concat()));
    body.extend([0x02, 0x40, 0x20, 0, 0x0d, 0, 0x0b].repeat(count as usize));
    body.extend([0x20, 0]);
    (1..=count).for_each(|local| body.extend([&[0x20][..], &leb(local), &[0x6a]].concat()));
    body.push(0x0b);
    let (mut result, mut sections) = (module[..8].to_vec(), Reader::new(&module[8..]));
    let mut own_type = 0;
    while let Ok(kind) = sections.byte() {
        let mut content = sections.bytes().unwrap().to_vec();
        if let 1 | 3 | 10 = kind {
            let mut items = Reader::new(&content);
            let length = items.varint().unwrap();
            content = [&leb(length + 1), items.rest()].concat();
            match kind {
                1 => {
                    own_type = length;
                    content.extend([0x60, 1, 0x7f, 1, 0x7f]);
                }
                3 => content.extend(leb(own_type)),
                _ => write_bytes(&mut content, &body),
            }
        }
        result.push(kind);
        write_bytes(&mut result, &content);
    }
    result
}

fn publish(world: &World, module: &[u8]) -> String {
    format!(
        "{:?}",
        world.cluster.admin(0).publish(module, stopping_clients())
    )
}

fn club() -> Vec<u8> {
    crate::guild::build("club")
}

fn buy(world: &World) {
    let bought = world.player(0, "ann").call("buy", json!(["north"]));
    assert_eq!(bought.unwrap()["outcome"], "committed");
}

/// Returns the first answer that is not a commit, unless `goes_on` ends the growth.
fn grow(world: &mut World, mut goes_on: impl FnMut(&mut World) -> bool) -> Option<String> {
    for batch in 0..4000 {
        let arguments = json!([4 * batch, 4, "x".repeat(60_000)]);
        let answer = world.cluster.admin(0).call("hide", arguments).unwrap();
        if answer["code"].is_string() || !goes_on(world) {
            return answer["code"].as_str().map(str::to_owned);
        }
    }
    panic!("the world grew without end");
}

#[test]
fn a_module_that_is_too_costly_to_compile_is_refused_unless_the_world_has_it() {
    // It takes about 400 MiB to compile, even without the waste of huge pages.
    let costly = with_function(&SHOP, 3000);
    let mut world = World::start(options().configure(|_, it| it.memory_mib = Some(16 << 10)));
    assert!(publish(&world, &costly).starts_with("Ok"));
    for node in 0..3 {
        world.cluster.config_mut(node).memory_mib = Some(512);
        world.cluster.restart(node).unwrap();
    }
    world.cluster.wait_until_agreed().unwrap();
    eventually("a commit", || {
        let bought = world.player(0, "ann").call("buy", json!(["north"])).ok()?;
        (bought["outcome"] == "committed").then_some(())
    });
    let refused = publish(&world, &with_function(&SHOP, 3001));
    assert!(
        refused.contains("more than the 256 MiB of memory"),
        "{refused}"
    );
    world.cluster.check_running().unwrap();
    buy(&world);
}

#[test]
fn a_rolling_restart_waits_until_each_voter_has_compiled_the_module() {
    let world = World::start(options().configure(|_, it| it.memory_mib = Some(16 << 10)));
    assert!(publish(&world, &with_function(&SHOP, 2000)).starts_with("Ok"));
    world.run(&["rolling-restart"]);
    let lacks_logic = |node| world.cluster.admin(node).status().unwrap().lacks_logic;
    assert_eq!([0, 1, 2].map(lacks_logic), [false; 3]);
    buy(&world);
}

/// Adds a section of this length that nothing reads.
fn padded(module: &[u8], bytes: usize) -> Vec<u8> {
    let mut module = [module, &[0]].concat();
    write_bytes(&mut module, &vec![0; bytes]);
    module
}

#[test]
fn a_module_whose_copies_would_not_fit_is_refused_and_the_longest_that_is_taken_fits() {
    let (_script, options) = after("ulimit -d 419840");
    let mut world = World::start(options);
    let limit = eventually("the limit", || {
        let status = world.cluster.admin(0).status().ok()?;
        Some(status.world_bytes_max as usize).filter(|&bytes| bytes > 0)
    });
    let longest = (limit + limit / 2) / 32 - SHOP.len() - (64 << 10);
    for (node, dry_run) in [(0, true), (1, false), (2, false)] {
        let module = padded(&SHOP, 31 << 20);
        let options = PublishOptions {
            dry_run,
            ..Default::default()
        };
        let over_http = world.cluster.admin(node).publish(&module, options);
        let request = Publish {
            module,
            dry_run,
            allow_data_loss: false,
        };
        let token = world.cluster.admin(node).token().unwrap();
        let over_socket = world.connect(node, &token).unwrap().publish(request);
        for refusal in [format!("{over_http:?}"), format!("{over_socket:?}")] {
            assert!(refusal.contains("passing on a module of"), "{refusal}");
        }
    }
    for release in 0..4 {
        let published = publish(&world, &padded(&SHOP, longest - release));
        assert!(published.starts_with("Ok"), "{published}");
    }
    assert_eq!(grow(&mut world, |_| true).unwrap(), "memory_full");
    let refused = publish(&world, &padded(&SHOP, longest - 4));
    assert!(refused.contains("passing on a module of"), "{refused}");
    assert!(publish(&world, &padded(&SHOP, limit / 64 - SHOP.len() - 16)).starts_with("Ok"));
    world.cluster.check_running().unwrap();
}

#[test]
fn modules_that_are_sent_at_once_share_the_room_of_one() {
    let (_script, options) = after("ulimit -d 419840");
    let mut world = World::start(options);
    let api = &world.cluster.admin(0);
    let dry_run = PublishOptions {
        dry_run: true,
        ..Default::default()
    };
    for (bytes, count, expected) in [(31 << 20, 8, "passing on a module of"), (5 << 20, 16, "Ok")] {
        let module = padded(&SHOP, bytes);
        let send = || format!("{:?}", api.publish(&module, dry_run.clone()));
        let answers: Vec<_> = std::thread::scope(|scope| {
            let senders: Vec<_> = (0..count).map(|_| scope.spawn(send)).collect();
            senders.into_iter().map(|it| it.join().unwrap()).collect()
        });
        assert!(
            answers.iter().any(|it| it.contains(expected)),
            "{answers:?}"
        );
        for answer in answers {
            assert!(
                answer.contains(expected) || answer.contains("another publish"),
                "{answer}"
            );
        }
    }
    assert!(publish(&world, &padded(&SHOP, 5 << 20)).starts_with("Ok"));
    world.cluster.check_running().unwrap();
}

#[test]
fn long_modules_come_over_websockets_one_at_a_time() {
    let (_script, options) = after("ulimit -d 419840");
    let mut world = World::start(options);
    let token = world.cluster.admin_token();
    let clients = [(); 8].map(|()| world.connect(0, &token).unwrap());
    let request = &Publish {
        module: padded(&SHOP, 31 << 20),
        dry_run: true,
        allow_data_loss: false,
    };
    std::thread::scope(|scope| {
        for mut client in clients {
            scope.spawn(move || {
                let refusal = format!("{:?}", client.publish(request.clone()));
                assert!(refusal.contains("passing on a module of"), "{refusal}");
            });
        }
    });
    world.cluster.check_running().unwrap();
}

#[test]
fn long_modules_that_come_both_ways_and_to_all_nodes_end_no_voter_of_a_full_world() {
    let (_script, options) = after("ulimit -d 419840");
    let mut world = World::start(options);
    let limit = eventually("the limit", || {
        let status = world.cluster.admin(0).status().ok()?;
        Some(status.world_bytes_max as usize).filter(|&bytes| bytes > 0)
    });
    assert_eq!(grow(&mut world, |_| true).unwrap(), "memory_full");
    let longest_passed_on = (limit + limit / 2) / 32 - SHOP.len() - (64 << 10);
    for bytes in [31 << 20, longest_passed_on] {
        let module = &padded(&SHOP, bytes);
        std::thread::scope(|scope| {
            for node in 0..3 {
                let (api, token) = (world.cluster.admin(node), world.cluster.admin_token());
                let mut client = world.connect(node, &token).unwrap();
                let request = Publish {
                    module: module.clone(),
                    dry_run: false,
                    allow_data_loss: false,
                };
                let check = |it: String| {
                    let is_crowded_out = it.to_lowercase().contains("overloaded");
                    assert!(
                        is_crowded_out || it.contains("of each voter's memory"),
                        "{it}"
                    )
                };
                scope.spawn(move || check(format!("{:?}", client.publish(request))));
                scope
                    .spawn(move || check(format!("{:?}", api.publish(module, Default::default()))));
            }
        });
        world.cluster.check_running().unwrap();
    }
}

#[test]
fn the_world_keeps_to_an_edges_limit_on_data() {
    let (_script, options) = after(r#"grep -qs -- '^data =' "$@" || ulimit -d 307200"#);
    let mut world = World::start(options.edges(1));
    eventually("the edge's limit", || {
        world.cluster.admin(0).status().ok()?.edge_bytes_max
    });
    assert_eq!(grow(&mut world, |_| true).unwrap(), "memory_full");
    world.cluster.restart(3).unwrap();
    world.cluster.wait_until_agreed().unwrap();
    let bought = world.player(3, "ann").call("buy", json!(["north"]));
    assert_eq!(bought.unwrap()["outcome"], "committed");
    world.cluster.check_running().unwrap();
}

#[test]
fn an_edge_whose_limit_leaves_it_no_memory_does_not_start() {
    let world = World::without_module(options().edges(1));
    let (script, _) = after("ulimit -d 204800");
    let mut check = std::process::Command::new(script.path().join("limited"));
    let file = world.cluster.node_directory(3).join("node.toml");
    fails(check.arg("node").arg(file).arg("--check"), "ulimit -d");
}

/// The edge has 300 MiB by `ulimit -d`.
fn with_an_edge_that_overstates_its_memory() -> (TempDir, World) {
    let (script, options) = after(r#"grep -qs -- '^data =' "$@" || ulimit -d 307200"#);
    let options =
        (options.edges(1)).configure(|node, it| it.memory_mib = (node == 3).then_some(1 << 20));
    (script, World::start(options))
}

#[cfg(target_os = "linux")]
#[test]
fn the_world_stops_growing_for_a_node_that_really_runs_short() {
    let (_script, mut world) = with_an_edge_that_overstates_its_memory();
    // The edge must have applied each step, since it cannot speak of what it has not seen.
    let goes_on = |world: &mut World| world.cluster.wait_until_agreed().is_ok();
    assert_eq!(grow(&mut world, goes_on).unwrap(), "memory_full");
    assert!(kib_of(&world, 3, "VmData:") > 225 << 10);
    let log = fs::read_to_string(world.cluster.node_directory(3).join("node.log")).unwrap();
    assert!(log.contains("nears the end of its memory"), "{log}");
    world.cluster.check_running().unwrap();
    buy(&world);
}

#[cfg(target_os = "linux")]
#[test]
fn a_voter_whose_memory_is_taken_away_lowers_its_limit_until_it_is_given_back() {
    let (_script, options) = after("ulimit -S -d 921600");
    let mut world = World::start(options);
    let limit = |world: &World| world.cluster.admin(0).status().unwrap().world_bytes_max;
    let usual = eventually("the limit", || Some(limit(&world)).filter(|&it| it > 0));
    grow(&mut world, |it| kib_of(it, 2, "RssAnon:") < 200 << 10);
    world.cluster.wait_until_agreed().unwrap();
    leave_room(&world, 2, "VmData:", 64 << 20);
    eventually("a lower limit", || (limit(&world) < usual).then_some(()));
    leave_room(&world, 2, "VmData:", 400 << 20);
    eventually("the usual limit", || (limit(&world) == usual).then_some(()));
    world.cluster.check_running().unwrap();
}

#[cfg(target_os = "linux")]
#[test]
fn an_edge_that_is_left_no_memory_stops_with_the_reason() {
    let (_script, mut world) = with_an_edge_that_overstates_its_memory();
    // A running edge would stop the world's growth in time.
    world.cluster.pause(3);
    let mut batches = 0..100;
    assert_eq!(grow(&mut world, |_| batches.next().is_some()), None);
    leave_room(&world, 3, "VmData:", 2 << 20);
    world.cluster.resume(3);
    let ended = eventually("its end", || world.cluster.check_running().err()).to_string();
    assert!(ended.contains("exit status: 1"), "{ended}");
    let log = fs::read_to_string(world.cluster.node_directory(3).join("node.log")).unwrap();
    assert!(log.contains("run out of memory"), "{log}");
}

#[test]
fn voters_with_many_threads_refuse_growth_within_their_limit_on_data() {
    let (_script, options) = after("ulimit -d 614400");
    let mut world = World::start(options.threads(16));
    eventually("the limit", || {
        (world.cluster.admin(0).status().ok()?.world_bytes_max > 0).then_some(())
    });
    assert_eq!(grow(&mut world, |_| true).unwrap(), "memory_full");
    let limit = world.cluster.admin(0).status().unwrap().world_bytes_max;
    assert!(limit < 150 << 20, "the stacks alone take 300 MiB: {limit}");
    world.cluster.check_running().unwrap();
}

#[test]
fn the_allocators_reserve_leaves_room_for_the_stacks() {
    let (_script, options) = after("ulimit -d 1126400");
    buy(&World::start(options.threads(16)));
}

/// Whether a reserve ends a node depends on the limit to within a few megabytes, so this asks the allocator.
#[test]
fn the_allocator_reserves_nothing_under_a_low_limit() {
    let reserves = [300, 4000].map(|mib| {
        let (script, _) = after(&format!("ulimit -d {}", mib << 10));
        let mut command = std::process::Command::new("sh");
        command.arg(script.path().join("limited")).arg("--version");
        let notes = command
            .env("MIMALLOC_VERBOSE", "1")
            .output()
            .unwrap()
            .stderr;
        String::from_utf8_lossy(&notes).contains("mimalloc: reserved")
    });
    assert_eq!(reserves, [false, true]);
}

#[cfg(target_os = "linux")]
#[test]
fn repeated_queries_use_up_no_limit_on_data() {
    for mib in [700, 1100] {
        let (_script, options) = after(&format!("ulimit -d {}", mib << 10));
        let world = World::start(options.voters(1));
        hide_secrets(&world, 5);
        let admin = world.cluster.admin(0);
        let after_queries = |count| {
            for _ in 0..count {
                admin.query("SELECT * FROM secret", json!({})).unwrap();
            }
            kib_of(&world, 0, "VmData:")
        };
        // An arena that is added meanwhile spoils one of these.
        let mut last = after_queries(20);
        let growths = [(); 3].map(|()| {
            let before = std::mem::replace(&mut last, after_queries(150));
            last.saturating_sub(before)
        });
        assert!(
            growths.iter().any(|&kib| kib < 6 << 10),
            "{growths:?} KiB under {mib} MiB"
        );
    }
}

#[test]
fn players_get_in_after_many_releases_under_a_limit_on_addresses() {
    let (_script, options) = after("ulimit -v 4194304");
    let (world, club) = (World::without_module(options), club());
    for release in 1..7 {
        let published = publish(&world, &with_function(&club, release));
        assert!(published.starts_with("Ok"), "{published}");
        let answer = world
            .player(0, &release.to_string())
            .call("resign", json!([1]));
        assert_eq!(answer.unwrap()["outcome"], "committed");
    }
}

#[cfg(target_os = "linux")]
fn kib_of(world: &World, node: usize, line: &str) -> u64 {
    let pid = world.cluster.pid(node).unwrap();
    let sizes = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let size = sizes.lines().find_map(|it| it.strip_prefix(line)).unwrap();
    size.trim_end_matches("kB").trim().parse().unwrap()
}

/// Limits a running node to what it has by this line of its status, and `bytes` more.
#[cfg(target_os = "linux")]
pub fn leave_room(world: &World, node: usize, line: &str, bytes: u64) {
    let pid = world.cluster.pid(node).unwrap();
    let kib = kib_of(world, node, line);
    let resource = match line {
        "VmSize:" => libc::RLIMIT_AS,
        _ => libc::RLIMIT_DATA,
    };
    let (rlim_cur, rlim_max) = (0, 0);
    let mut limit = libc::rlimit { rlim_cur, rlim_max };
    // SAFETY: it only writes `limit`.
    unsafe { libc::prlimit(pid as _, resource, std::ptr::null(), &mut limit) };
    limit.rlim_cur = (kib << 10) + bytes;
    // SAFETY: it only reads `limit`.
    let set = unsafe { libc::prlimit(pid as _, resource, &limit, std::ptr::null_mut()) };
    assert_eq!(set, 0);
}

#[cfg(target_os = "linux")]
#[test]
fn a_voter_that_dies_while_it_is_short_of_memory_does_not_leave_the_limit_lowered() {
    let (_script, options) = after("ulimit -S -d 921600");
    let mut world = World::start(options);
    let primary = world.cluster.primary().unwrap();
    let (short, admin) = ((primary + 1) % 3, world.cluster.admin(primary));
    let limit = || Some(admin.status().ok()?.world_bytes_max).filter(|it| *it > 0);
    let usual = eventually("a limit", limit);
    eventually("the standby's module", || {
        world.cluster.admin(short).get_bytes("/ready").ok()
    });
    leave_room(&world, short, "VmData:", 24 << 20);
    eventually("a lower limit", || limit().filter(|it| *it < usual));
    world.cluster.kill(short);
    eventually("the usual limit", || limit().filter(|it| *it == usual));
}

#[cfg(target_os = "linux")]
#[test]
fn a_call_whose_memory_the_machine_will_not_grow_is_refused_for_now() {
    let mut world = World::without_module(options());
    assert!(publish(&world, &club()).starts_with("Ok"));
    world.cluster.wait_until_agreed().unwrap();
    (0..3).for_each(|node| leave_room(&world, node, "VmData:", 32 << 20));
    let answer = world.cluster.admin(0).call("resign", json!([50 << 20]));
    assert_eq!(answer.unwrap()["code"], "overloaded");
}

#[cfg(target_os = "linux")]
#[test]
fn a_voter_that_is_denied_memory_for_the_module_gives_no_verdict_and_hands_over() {
    let mut world = World::without_module(options());
    assert!(publish(&world, &club()).starts_with("Ok"));
    let primary = world.cluster.primary().unwrap();
    // Enough for anything but another instance of the module.
    leave_room(&world, primary, "VmSize:", 3 << 30);
    eventually("a commit", || {
        match world.player(primary, "ann").call("resign", json!([1])) {
            Ok(answer) => {
                assert_eq!(answer["outcome"], "committed");
                Some(())
            }
            refused => {
                assert_eq!(refusal(refused).0, 503);
                None
            }
        }
    });
    assert_ne!(world.cluster.primary().unwrap(), primary);
    world.cluster.check_running().unwrap();
}

#[test]
fn a_restore_onto_a_voter_that_is_too_small_is_refused() {
    let (world, directory) = (World::start(options()), tempfile::tempdir().unwrap());
    hide_secrets(&world, 64);
    let file = directory.path().join("world.backup");
    let config = world.cluster.node_directory(0).join("node.toml");
    succeeds(program(&["backup", "--config"]).args([&config, &file]));
    let last_is_small = options().configure(|node, it| it.memory_mib = Some(256 >> node));
    let mut cluster = LocalCluster::start(last_is_small.unfounded()).unwrap();
    let urls = Vec::from_iter((0..3).map(|node| cluster.admin(node).url().to_owned()));
    let mut restore = program(&["restore", file.to_str().unwrap()]);
    restore
        .env("WORLDKEEP_KEYS", cluster.keys())
        .env("WORLDKEEP_NODES", urls.join(","));
    fails(&mut restore, "voter 3 has room for 36 MiB");

    let backup = std::io::BufReader::new(fs::File::open(file).unwrap());
    let restored = worldkeep_backup::restore(backup, worldkeep_backup::Point::End).unwrap();
    let mut image = Vec::new();
    restored
        .image
        .for_each(|chunk| write_bytes(&mut image, &chunk));
    let founded: Result<_, ApiError> = cluster
        .admin(2)
        .post_bytes("/v1/admin/found?held=false", &image);
    assert_eq!(refusal(founded), (413, "too_large".to_owned()));
    cluster.check_running().unwrap();
    assert_eq!(cluster.admin(2).status().unwrap().world, None);
}

#[test]
fn crowds_leave_a_voter_its_files_and_a_refused_connection_is_closed() {
    let (_script, limited) = after("ulimit -n 700");
    let world = World::start(limited.threads(12));
    let config = world.cluster.config(0);
    let crowd =
        |address, count| Vec::from_iter((0..count).map(|_| TcpStream::connect(address).unwrap()));
    let token = world.cluster.player_token("ann");
    let mut clients = Vec::new();
    let answer = eventually("a refusal", || {
        clients.append(&mut crowd(config.clients.listen, 20));
        let mut caller = BufReader::new(TcpStream::connect(config.clients.listen).unwrap());
        let request =
            format!("GET /v1/schema HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {token}\r\n\r\n");
        caller.get_mut().write_all(request.as_bytes()).ok()?;
        let head = Vec::from_iter(
            caller
                .lines()
                .map_while(Result::ok)
                .take_while(|line| !line.is_empty()),
        );
        head.first()?.contains("429").then_some(head)
    });
    assert!(answer.contains(&"connection: close".into()), "{answer:?}");

    // The log lists its directory each second.
    for _ in 0..3 {
        let _held = [config.clients.listen, config.peers.listen.unwrap()]
            .map(|address| crowd(address, 400));
        std::thread::sleep(Duration::from_millis(1500));
    }
    drop(clients);
    eventually("the voter to serve", || {
        world.player(0, "ann").call("buy", json!(["stall"])).ok()
    });
}

#[cfg(target_os = "linux")]
#[test]
fn voters_compile_and_restart_however_they_were_started() {
    let maps = fs::read_to_string("/proc/self/maps").unwrap();
    let mut paths = maps.split_whitespace();
    let loader = paths.find(|path| path.contains("/ld-")).unwrap();
    for words in [
        "exec env --ignore-signal=CHLD",
        &format!("exec {loader} --library-path /nowhere"),
    ] {
        let (_script, options) = started_by(words);
        let world = World::start(options);
        world.run(&["rolling-restart"]);
        assert!(publish(&world, &with_function(&SHOP, 1)).starts_with("Ok"));
        buy(&world);
    }
}

#[test]
fn the_command_publishes_to_voters_that_cannot_compile_the_worlds_module() {
    let (directory, options) = after(r#"[ ! -e "$0.tight" ] || ulimit -d 262144"#);
    let mut world = World::start(options.configure(|_, it| it.memory_mib = Some(16 << 10)));
    assert!(publish(&world, &with_function(&SHOP, 3000)).starts_with("Ok"));
    fs::write(directory.path().join("limited.tight"), "").unwrap();
    for node in 0..3 {
        world.cluster.config_mut(node).memory_mib = None;
        world.cluster.restart(node).unwrap();
    }
    for node in 0..3 {
        eventually("the compiler to fail", || {
            let ready = world.stranger(node).get_bytes("/ready");
            ready.err()?.to_string().contains("compile").then_some(())
        });
    }
    let small = directory.path().join("shop.wasm");
    fs::write(&small, &*SHOP).unwrap();
    world.run(&["publish", small.to_str().unwrap()]);
    buy(&world);
}

#[cfg(target_os = "linux")]
#[test]
fn two_voters_in_trouble_do_not_keep_the_lead_from_the_third() {
    let mut world = World::without_module(options());
    assert!(publish(&world, &club()).starts_with("Ok"));
    world.cluster.wait_until_agreed().unwrap();
    world.run_once_accepted(&["hand-over", "--to", "3"]);
    (1..3).for_each(|node| leave_room(&world, node, "VmSize:", 3 << 30));
    eventually("a commit", || {
        let answer = world.player(0, "ann").call("resign", json!([1])).ok()?;
        (answer["outcome"] == "committed").then_some(())
    });
    assert_eq!(world.cluster.primary().unwrap(), 0);
}

#[test]
fn a_limit_on_files_that_leaves_none_for_clients_is_refused() {
    let world = World::without_module(options());
    let (script, _) = after("ulimit -n 256");
    let mut check = std::process::Command::new(script.path().join("limited"));
    check
        .arg("node")
        .arg(world.cluster.node_directory(0).join("node.toml"));
    fails(check.arg("--check"), "may open 256 files");
}

#[test]
fn the_lowest_limit_on_files_that_is_accepted_lets_a_player_in() {
    let world = World::without_module(options().threads(16));
    let (script, _) = after("ulimit -n 256");
    let mut check = std::process::Command::new(script.path().join("limited"));
    let file = world.cluster.node_directory(0).join("node.toml");
    let said = check.arg("node").arg(file).arg("--check").output().unwrap();
    let said = String::from_utf8(said.stderr).unwrap();
    let (_, needs) = said.split_once("needs ").unwrap();
    let files = needs.split(' ').next().unwrap();
    drop(world);

    let (_script, limited) = after(&format!("ulimit -n {files}"));
    let world = World::start(limited.threads(16));
    let token = world.cluster.player_token("ann");
    (0..3).for_each(|node| drop(world.connect(node, &token).unwrap()));
}

#[cfg(target_os = "linux")]
#[test]
fn a_limit_on_addresses_may_come_or_go_while_voters_run() {
    for (at_start, later) in [("unlimited", 1 << 44), ("17179869184", libc::RLIM_INFINITY)] {
        let (_script, options) = after(&format!("ulimit -S -v {at_start}"));
        let world = World::without_module(options);
        let limit = libc::rlimit {
            rlim_cur: later,
            rlim_max: libc::RLIM_INFINITY,
        };
        for node in 0..3 {
            let pid = world.cluster.pid(node).unwrap() as libc::pid_t;
            // SAFETY: it only reads `limit`.
            let result =
                unsafe { libc::prlimit(pid, libc::RLIMIT_AS, &limit, std::ptr::null_mut()) };
            assert_eq!(result, 0);
        }
        let published = publish(&world, &SHOP);
        assert!(published.starts_with("Ok"), "{published}");
        buy(&world);
    }
}

#[test]
fn a_restarted_voter_is_ready_only_once_it_could_lead() {
    let mut world = World::start(options().configure(|_, it| it.memory_mib = Some(16 << 10)));
    assert!(publish(&world, &with_function(&SHOP, 2000)).starts_with("Ok"));
    let standby = (world.cluster.primary().unwrap() + 1) % 3;
    world.cluster.restart(standby).unwrap();
    let voter = world.cluster.admin(standby);
    eventually("readiness", || voter.get_bytes("/ready").ok());
    assert!(!voter.status().unwrap().lacks_logic);
}

/// The process's parent and its niceness.
#[cfg(target_os = "linux")]
fn parent_and_niceness(process: &std::path::Path) -> Option<(u32, i32)> {
    let stat = fs::read_to_string(process.join("stat")).ok()?;
    let fields = Vec::from_iter(stat.rsplit_once(") ")?.1.split(' '));
    Some((fields[1].parse().ok()?, fields[16].parse().ok()?))
}

#[cfg(target_os = "linux")]
#[test]
fn the_compiler_that_a_starting_voter_waits_for_has_no_lower_priority() {
    let mut world = World::start(options());
    let standby = (world.cluster.primary().unwrap() + 1) % 3;
    world.cluster.restart(standby).unwrap();
    let (pid, of_compiler) = eventually("a running compiler", || {
        let status = world.cluster.admin(standby).status().ok()?;
        if status.serving && !status.lacks_logic {
            world.cluster.restart(standby).unwrap();
        }
        let processes = fs::read_dir("/proc").unwrap().flatten();
        (processes.filter_map(|it| parent_and_niceness(&it.path())))
            .find(|&(parent, _)| Some(parent) == world.cluster.pid(standby))
    });
    let (_, of_node) = parent_and_niceness(format!("/proc/{pid}").as_ref()).unwrap();
    assert!(of_compiler <= of_node, "{of_compiler} against {of_node}");
}
