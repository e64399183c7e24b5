//! Backup and restore, through the commands.

use std::io::{BufRead, BufReader};
use std::net::TcpListener;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use serde_json::json;
use worldkeep_admin::LocalCluster;
use worldkeep_node::TailItem;

use crate::load::{Load, TILL};
use crate::memory::hide_secrets;
use crate::output::exit_code_when_unread;
use crate::world::{PATIENCE, SHOP, World, eventually, fails, options, program, succeeds};

pub fn backup(world: &World, file: &str) -> Command {
    let config = world.cluster.node_directory(0).join("node.toml");
    program(&["backup", file, "--config", config.to_str().unwrap()])
}

/// Restores into new machines with the old keys.
fn restore(world: &World, file: &str, extra: &[&str]) -> (LocalCluster, tempfile::TempDir) {
    let keys = world.cluster.keys();
    let directory = tempfile::tempdir().unwrap();
    std::os::unix::fs::symlink(&keys, directory.path().join("keys")).unwrap();
    let mut cluster =
        LocalCluster::start(options().directory(directory.path()).unfounded()).unwrap();
    succeeds(at(&cluster, &["restore", file]).args(extra));
    assert_ne!(
        cluster.wait_until_agreed().unwrap().world,
        world.cluster.admin(0).status().unwrap().world
    );
    (cluster, directory)
}

fn at(cluster: &LocalCluster, arguments: &[&str]) -> Command {
    let mut command = program(arguments);
    command.args(["--node", cluster.admin(0).url()]);
    command.arg("--keys").arg(cluster.keys());
    command
}

/// The busy till's sales after a restore, which starts held if `extra` names a point.
pub fn restored_sales(world: &World, file: &str, extra: &[&str]) -> u64 {
    let (cluster, _directory) = restore(world, file, extra);
    assert_eq!(cluster.admin(0).status().unwrap().held, !extra.is_empty());
    if !extra.is_empty() {
        succeeds(&mut at(&cluster, &["open"]));
    }
    let next = cluster
        .admin(1)
        .with_token(&world.cluster.player_token("ann"))
        .call("buy", json!([TILL]))
        .unwrap();
    next["value"].as_u64().unwrap() - 1
}

/// Returns once the file has its image.
pub fn follow(world: &World, file: &str) -> EndOnDrop {
    let mut command = backup(world, file);
    let mut recorder = EndOnDrop(
        command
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
    recorder
}

pub fn signal(process: &EndOnDrop, name: &str) {
    succeeds(Command::new("sh").args(["-c", &format!("kill -{name} {}", process.0.id())]));
}

/// A scratch directory, and the path of a backup in it.
pub fn backup_place() -> (tempfile::TempDir, String) {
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
    let mut recorder = follow(&world, &file);
    let early = world.player(0, "ann").call("buy", json!([TILL])).unwrap();
    let primary = world.cluster.primary().unwrap();
    world.cluster.restart(primary).unwrap();
    world.cluster.wait_until_agreed().unwrap();
    let late = world
        .player(world.cluster.node_count() - 1, "bob")
        .call("buy", json!([TILL]))
        .unwrap();
    eventually("the recorder to catch up", || {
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
    signal(&recorder, "TERM");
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

#[test]
fn a_backup_that_is_stopped_while_behind_first_records_all_that_was_confirmed() {
    let mut world = World::start(options());
    let (_directory, file) = backup_place();
    let mut recorder = follow(&world, &file);
    signal(&recorder, "STOP");
    // With a new primary and new links, nothing is on its way when the recorder wakes.
    for node in 0..3 {
        world.cluster.restart(node).unwrap();
        world.cluster.wait_until_agreed().unwrap();
    }
    let last = world.cluster.admin(0).call("buy", json!([TILL])).unwrap();
    signal(&recorder, "TERM");
    signal(&recorder, "CONT");
    assert!(recorder.0.wait().unwrap().success());
    let verdict = succeeds(&mut program(&["restore", &file, "--check"]));
    assert!(verdict.contains(&format!("intact at offset {},", last["offset"])));
}

#[test]
fn a_backup_that_cannot_show_that_it_is_whole_fails_and_so_does_its_check() {
    let mut world = World::start(options());
    let (_directory, file) = backup_place();
    let mut recorder = follow(&world, &file);
    succeeds(&mut program(&["restore", &file, "--check"]));
    (0..3).for_each(|node| world.cluster.kill(node));
    signal(&recorder, "TERM");
    assert_eq!(recorder.0.wait().unwrap().code(), Some(1));
    fails(&mut program(&["restore", &file, "--check"]), "no end mark");
    world.cluster.restart(0).unwrap();
    eventually("the old world", || world.cluster.admin(0).status().ok());
    let refusal = world.command(&["restore", &file]).output().unwrap();
    let said = String::from_utf8(refusal.stderr).unwrap();
    assert_eq!(refusal.status.code(), Some(1), "{said}");
    let (_, last) = (said.split_once("give up any later commits with --offset ")).expect(&said);
    let consented = ["--offset", last.trim(), "--hold"];
    assert_eq!(restored_sales(&world, &file, &consented), 0);
}

#[test]
fn a_new_backup_holds_no_history_unless_it_is_asked_to() {
    let world = World::start(options());
    let offset =
        || world.cluster.admin(0).call("buy", json!([TILL])).unwrap()["offset"].to_string();
    let (early, late) = (offset(), offset());
    let check = |file, offset| program(&["restore", file, "--check", "--offset", offset]);

    let (_directory, file) = backup_place();
    assert_eq!(exit_code_when_unread(backup(&world, &file)), Some(0));
    succeeds(&mut check(&file, &late));
    fails(&mut check(&file, &early), "before the backup's start");

    let (_directory, history) = backup_place();
    succeeds(backup(&world, &history).arg("--keep-history"));
    let verdict = succeeds(&mut check(&history, &early));
    let time = verdict
        .split("as of ")
        .nth(1)
        .unwrap()
        .lines()
        .next()
        .unwrap();
    assert_eq!(restored_sales(&world, &history, &["--time", time]), 1);
}

#[test]
fn a_world_stays_held_through_restarts_and_is_mended_before_it_is_opened() {
    let world = World::start(options());
    let (_directory, file) = backup_place();
    succeeds(&mut backup(&world, &file));
    let (mut cluster, _directory) = restore(&world, &file, &["--hold"]);
    let token = world.cluster.player_token("ann");
    let mend = |cluster: &mut LocalCluster| {
        (0..3).for_each(|node| cluster.kill(node));
        (0..3).for_each(|node| cluster.restart(node).unwrap());
        cluster.wait_until_agreed().unwrap();
        cluster.admin(1).publish(&SHOP, Default::default()).unwrap();
        succeeds(&mut at(cluster, &["call", "buy", r#"["stall"]"#]));
        at(cluster, &["query", "SELECT * FROM till", "--token", &token])
    };
    fails(&mut mend(&mut cluster), "held");
    assert!(succeeds(&mut at(&cluster, &["status"])).contains("held"));
    for _ in 0..2 {
        succeeds(&mut at(&cluster, &["open"]));
    }
    assert_eq!(
        succeeds(&mut mend(&mut cluster)),
        "name   sales\nstall  2\n"
    );
}

#[test]
fn a_held_world_takes_edits_and_stays_held() {
    let world = World::start(options());
    let (_directory, file) = backup_place();
    succeeds(&mut backup(&world, &file));
    let (cluster, _directory) = restore(&world, &file, &["--hold"]);
    let run = |arguments: &[&str]| succeeds(&mut at(&cluster, arguments));
    run(&["edit", "INSERT INTO till (name, sales) VALUES ('stall', 4)"]);
    run(&["edit", "UPDATE till SET sales = sales + 1 WHERE TRUE"]);
    assert_eq!(
        run(&["query", "SELECT * FROM till"]),
        "name   sales\nstall  5\n"
    );
    assert!(run(&["status"]).contains("held"));
}

#[test]
fn a_purge_takes_the_past_off_every_voter_or_names_the_one_that_it_missed() {
    let mut world = World::start(options());
    let copies = |world: &World| {
        let directories = (0..3).map(|node| world.cluster.node_directory(node).join("data"));
        let files = directories.flat_map(|directory| std::fs::read_dir(directory).unwrap());
        let contents = files.filter_map(|file| std::fs::read(file.unwrap().path()).ok());
        contents
            .filter(|bytes| bytes.windows(5).any(|text| text == b"erika"))
            .count()
    };
    world.run(&["call", "buy", r#"["erika"]"#]);
    world.run(&["call", "close", r#"["erika"]"#]);
    assert!(copies(&world) >= 2);
    let load = Load::start(&world);
    world.run(&["purge"]);
    assert_eq!(copies(&world), 0);
    load.finish(&mut world, 0);

    world.cluster.kill(2);
    fails(&mut world.command(&["purge"]), "voter 3");
    world.cluster.restart(2).unwrap();
    world.cluster.wait_until_agreed().unwrap();
}

/// The restored world counts its terms afresh, so the old world's are the higher.
#[test]
fn a_worker_that_is_ahead_of_a_restored_world_loses_its_stream() {
    let mut world = World::start(options());
    for _ in 0..2 {
        let primary = world.cluster.primary().unwrap();
        let mut hand_over = program(&["hand-over", "--node", world.cluster.admin(primary).url()]);
        succeeds(hand_over.arg("--keys").arg(world.cluster.keys()));
        eventually("another primary", || {
            world.cluster.primary().ok().filter(|it| *it != primary)
        });
    }
    let worker = world.player(0, "worker");
    let id = crate::http::open_stream(&worker);
    let (_directory, file) = backup_place();
    succeeds(&mut backup(&world, &file));
    worker.call_as(Some(&id(1)), "buy", json!([TILL])).unwrap();

    let (restored, _directory) = restore(&world, &file, &[]);
    let worker = (restored.admin(0)).with_token(&world.cluster.player_token("worker"));
    for sequence in [2, 1] {
        let answer = worker.call_as(Some(&id(sequence)), "buy", json!([TILL]));
        assert_eq!(answer.unwrap()["code"], "stream_gone");
    }
}

/// After a restore onto new machines, the old world's nodes have the same keys and numbers.
#[test]
fn a_list_of_nodes_from_two_worlds_does_not_pass_for_one_cluster() {
    let world = World::start(options());
    let (_directory, file) = backup_place();
    succeeds(&mut backup(&world, &file));
    let (restored, _directory) = restore(&world, &file, &[]);
    let commands =
        ["status", "purge", "hand-over", "open", "rolling-restart"].map(|name| vec![name]);
    let requests = [
        vec!["call", "buy", r#"["stall"]"#],
        vec!["query", "SELECT * FROM till", "--as", "ann"],
    ];
    for arguments in commands.into_iter().chain(requests) {
        let mut command = at(&restored, &arguments);
        for node in [restored.admin(1), world.cluster.admin(2)] {
            command.args(["--node", node.url()]);
        }
        fails(&mut command, "hold different worlds");
    }
}

pub struct EndOnDrop(pub std::process::Child);

impl Drop for EndOnDrop {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

/// The most that the process has had in memory, if it still runs.
fn peak_bytes(process: u32) -> Option<u64> {
    let status = std::fs::read_to_string(format!("/proc/{process}/status")).ok()?;
    let line = status.lines().find(|line| line.starts_with("VmHWM"))?;
    Some(line.split_whitespace().nth(1)?.parse::<u64>().ok()? << 10)
}

#[test]
fn a_held_restore_takes_one_copy_in_the_command_and_no_more_than_the_world_on_a_voter() {
    let (world, directory) = (World::start(options()), tempfile::tempdir().unwrap());
    hide_secrets(&world, 800);
    let file = directory.path().join("world.backup");
    succeeds(&mut backup(&world, file.to_str().unwrap()));
    let file_bytes = file.metadata().unwrap().len();
    std::os::unix::fs::symlink(world.cluster.keys(), directory.path().join("keys")).unwrap();
    let cluster = LocalCluster::start(options().directory(directory.path()).unfounded()).unwrap();
    let mut command = at(&cluster, &["restore", file.to_str().unwrap(), "--hold"]);
    let (mut command, mut peak) = (command.stdout(Stdio::null()).spawn().unwrap(), 0);
    while command.try_wait().unwrap().is_none() {
        peak = peak_bytes(command.id()).unwrap_or(peak);
        std::thread::sleep(std::time::Duration::from_millis(10));
    }
    assert!(command.wait().unwrap().success());
    let on_voter = peak_bytes(cluster.pid(0).unwrap()).unwrap();
    let world_bytes = world.cluster.admin(0).status().unwrap().world_bytes;
    let figures = format!(
        "{peak} and {on_voter} bytes, for a file of {file_bytes} and a world of {world_bytes}"
    );
    println!("{figures}");
    assert!(
        peak < 2 * file_bytes && on_voter < world_bytes + file_bytes / 2,
        "{figures}"
    );
}

#[test]
fn batches_are_no_progress_for_a_follower_that_reaches_only_one_voter() {
    let world = World::start(options());
    let file = world.cluster.node_directory(0).join("node.toml");
    let mut config = worldkeep_config::NodeConfig::load(&file).unwrap();
    let mute = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    for voter in &mut config.peers.voters[1..] {
        voter.address = mute.local_addr().unwrap().to_string();
    }
    let mut follower = worldkeep_node::follow(&config).unwrap();
    follower.catch_up();
    let (mut batches, mut stalled_for) = (0, Duration::ZERO);
    while batches < 20 {
        world.cluster.admin(0).call("buy", json!([TILL])).unwrap();
        match follower.next(Duration::from_millis(50)).unwrap() {
            Some(TailItem::Batch(_)) => {
                assert!(follower.stalled_for() >= stalled_for);
                (batches, stalled_for) = (batches + 1, follower.stalled_for());
            }
            Some(TailItem::Image(_)) => stalled_for = Duration::ZERO,
            other => assert!(other.is_none()),
        }
    }
    assert!(stalled_for > Duration::ZERO);
}

#[test]
fn a_follower_gives_up_if_each_checkpoint_is_deleted_before_it_has_arrived() {
    let mut world = World::start(options());
    hide_secrets(&world, 80);
    world.run(&["purge"]);
    let file = world.cluster.node_directory(0).join("node.toml");
    let config = worldkeep_config::NodeConfig::load(&file).unwrap();
    let mut follower = worldkeep_node::follow(&config).unwrap();
    follower.catch_up();
    // Only the follower's time counts, since the purges alone can take a busy machine a minute.
    let (mut images, mut followed_for) = (0, Duration::ZERO);
    let error = loop {
        assert!(followed_for < PATIENCE / 2, "the follower did not give up");
        let start = Instant::now();
        let next = follower.next(Duration::from_millis(50));
        followed_for += start.elapsed();
        match next {
            Ok(Some(TailItem::Image(worldkeep_cluster::Restore::Begin { .. }))) => {
                images += 1;
                assert!(images <= 5);
                world.cluster.admin(0).call("buy", json!([TILL])).unwrap();
                world.cluster.wait_until_agreed().unwrap();
                world.run(&["purge"]);
            }
            Ok(followed) => assert!(matches!(followed, None | Some(TailItem::Image(_)))),
            Err(error) => break error.to_string(),
        }
    };
    println!("The follower took {followed_for:?}.");
    assert!(error.contains("in a row broke off"), "{error}");
}

/// While the machine is down its address accepts and says nothing, as a proxy in front of it would.
#[test]
fn no_world_is_founded_on_a_machine_of_one_whose_dials_hang() {
    let mut world = World::without_module(options());
    let address = world.cluster.config(0).peers.listen.unwrap();
    world.cluster.kill(0);
    let proxy = TcpListener::bind(address).unwrap();
    // Two voters dial two lanes each.
    let _hanging = [(); 4].map(|()| proxy.accept().unwrap());
    drop(proxy);
    let directory = tempfile::tempdir().unwrap();
    std::os::unix::fs::symlink(world.cluster.keys(), directory.path().join("keys")).unwrap();
    let reusing = options().configure(move |node, config| {
        config.peers.voters[0].address = address.to_string();
        if node == 0 {
            config.peers.listen = Some(address);
        }
    });
    let cluster = LocalCluster::start(reusing.directory(directory.path()).unfounded()).unwrap();
    fails(&mut at(&cluster, &["found"]), "another world still serves");
}

#[test]
fn two_signals_at_once_end_a_followed_backup_like_one() {
    let world = World::start(options().voters(1));
    let (_directory, file) = backup_place();
    let mut command = backup(&world, &file);
    let mut recorder = command
        .arg("--follow")
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    BufReader::new(recorder.stdout.as_mut().unwrap())
        .lines()
        .next()
        .unwrap()
        .unwrap();
    // Stopping it makes the two arrive together, however busy the machine is.
    for signal in [libc::SIGSTOP, libc::SIGINT, libc::SIGTERM, libc::SIGCONT] {
        // SAFETY: it only signals and waits for a child.
        unsafe {
            libc::kill(recorder.id() as i32, signal);
            if signal == libc::SIGSTOP {
                libc::waitpid(recorder.id() as i32, &mut 0, libc::WUNTRACED);
            }
        }
    }
    assert!(recorder.wait().unwrap().success());
    succeeds(&mut program(&["restore", "--check", &file]));
}
