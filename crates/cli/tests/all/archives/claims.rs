//! An archive claims only what the voters have proved, and they keep the log that it needs.

use std::process::Command;
use std::time::Duration;

use serde_json::json;
use worldkeep_node::{LogTail, TailItem};

use super::{archive_place, start, stop};
use crate::backups::{EndOnDrop, signal};
use crate::guild::following;
use crate::world::{World, eventually, fails, options, program, succeeds};

const FAST_CLOCK: &str = r#"
#define _GNU_SOURCE
#include <dlfcn.h>
#include <time.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int (*real)(clockid_t, struct timespec *) = dlsym(RTLD_NEXT, "clock_gettime");
    int result = real(clock, time);
    time->tv_sec += clock == CLOCK_REALTIME ? 7200 : 0;
    return result;
}
"#;

fn buy(world: &World, till: &str) {
    commit(world, "buy", till);
}

fn commit(world: &World, name: &str, till: &str) {
    eventually("a commit", || {
        let answer = world.cluster.admin(0).call(name, json!([till])).ok()?;
        (answer["outcome"] == "committed").then_some(())
    });
}

fn checkpoints(world: &World) -> Vec<String> {
    let files = std::fs::read_dir(world.cluster.node_directory(0).join("data")).unwrap();
    let names = files.map(|it| it.unwrap().file_name().into_string().unwrap());
    names.filter(|it| it.starts_with("checkpoint-")).collect()
}

/// Writes log until the voter would have pruned all that it has now.
fn outgrow_the_log(world: &World) {
    let mut seen = std::collections::BTreeSet::from_iter(checkpoints(world));
    let (goal, till) = (seen.len() + 3, "x".repeat(60_000));
    while seen.len() < goal {
        for name in ["buy", "close"].repeat(20) {
            commit(world, name, &till);
        }
        seen.extend(checkpoints(world));
    }
}

#[test]
fn a_short_run_holds_the_log_whatever_a_copy_of_its_archive_does() {
    let (world, (directory, place)) = (World::start(options().voters(1)), archive_place());
    let once = || following(&world, &["archive", &place, "--once"]);
    succeeds(&mut once());
    let copy = directory.path().join("copy");
    succeeds(Command::new("cp").arg("-r").arg(&place).arg(&copy));
    let other = start(&mut following(&world, &["archive", copy.to_str().unwrap()]));
    outgrow_the_log(&world);
    succeeds(&mut once());
    stop(other);
}

#[test]
fn a_voter_that_restarts_hears_of_an_archive_that_waits_for_its_store() {
    let (mut world, (_directory, place)) = (World::start(options().voters(1)), archive_place());
    let archiver = start(&mut following(&world, &["archive", &place]));
    // A directory in the way makes each write of the manifest fail, as a full disk does.
    let obstacle = format!("{place}/manifest.next");
    eventually("an obstacle", || std::fs::create_dir(&obstacle).ok());
    // Three rounds fill the queue of jobs. On a slow machine this only tests less.
    std::thread::sleep(Duration::from_secs(9));
    world.cluster.restart(0).unwrap();
    world.cluster.wait_until_agreed().unwrap();
    outgrow_the_log(&world);
    std::fs::remove_dir(&obstacle).unwrap();
    stop(archiver);
}

fn next(follower: &mut LogTail) -> TailItem {
    eventually("an item", || follower.next(Duration::from_secs(1)).unwrap())
}

#[test]
fn the_answer_to_an_earlier_question_does_not_end_a_later_one() {
    let world = World::start(options().voters(1));
    let file = world.cluster.node_directory(0).join("node.toml");
    let config = worldkeep_config::NodeConfig::load(&file).unwrap();
    let mut follower = worldkeep_node::follow(&config).unwrap();
    follower.catch_up();
    while !matches!(next(&mut follower), TailItem::CaughtUp) {}
    for round in 0..20 {
        // The answer is read together with one of these batches, and only the batch is taken.
        follower.catch_up();
        for _ in 0..=round % 2 {
            buy(&world, "earlier");
            next(&mut follower);
        }
        let till = format!("till {round}.");
        buy(&world, &till);
        follower.catch_up();
        let mut records = Vec::new();
        while let TailItem::Batch(batch) = next(&mut follower) {
            records.extend(batch.records());
        }
        assert!(String::from_utf8_lossy(&records).contains(&till));
    }
}

#[cfg(target_os = "linux")]
#[test]
fn a_fast_clock_makes_no_archive_or_backup_claim_a_later_time() {
    let (world, (directory, place)) = (World::start(options()), archive_place());
    let [source, library, backup] =
        ["fast.c", "fast.so", "backup"].map(|it| directory.path().join(it));
    std::fs::write(&source, FAST_CLOCK).unwrap();
    succeeds(
        Command::new("cc")
            .args(["-shared", "-fPIC", "-o"])
            .args([&library, &source]),
    );
    let backup = backup.to_str().unwrap();
    let after = (jiff::Timestamp::now() + Duration::from_hours(1)).to_string();
    for arguments in [&["archive", &place, "--once"][..], &["backup", backup]] {
        succeeds(following(&world, arguments).env("LD_PRELOAD", &library));
        let restore = |time| program(&["restore", arguments[1], "--check", "--time", time]);
        fails(&mut restore(&after), &after[..16]);
    }
}

#[test]
fn a_check_names_every_damaged_file() {
    let (world, (_directory, place)) = (World::start(options().voters(1)), archive_place());
    for _ in 0..4 {
        buy(&world, "any");
        succeeds(&mut following(&world, &["archive", &place, "--once"]));
    }
    let files = std::fs::read_dir(&place)
        .unwrap()
        .map(|it| it.unwrap().path());
    let logs = Vec::from_iter(files.filter(|it| it.extension().is_some_and(|it| it == "log")));
    assert!(logs.len() > 2);
    logs.iter()
        .for_each(|it| std::fs::write(it, "rot").unwrap());
    for log in &logs {
        let name = log.file_name().unwrap().to_str().unwrap();
        fails(&mut program(&["restore", &place, "--check"]), name);
    }
}

#[test]
fn one_signal_ends_an_archive_that_waits_for_a_silent_voter() {
    let (mut world, (directory, place)) = (World::start(options()), archive_place());
    succeeds(&mut following(&world, &["archive", &place, "--once"]));
    buy(&world, "first");
    world.run(&["purge"]);
    world.cluster.kill(2);
    let log = directory.path().join("log");
    let mut command = following(&world, &["archive", &place]);
    command.stderr(std::fs::File::create(&log).unwrap());
    let mut archiver = EndOnDrop(command.spawn().unwrap());
    let said = || std::fs::read_to_string(&log).unwrap();
    eventually("the wait", || {
        said().contains("a silent voter").then_some(())
    });
    signal(&archiver, "TERM");
    assert_eq!(archiver.0.wait().unwrap().code(), Some(1));
    assert!(said().contains("got no nearer"), "{}", said());
    let listed = succeeds(&mut program(&["archive", &place, "--list"]));
    assert!(!listed.contains("lacks"), "{listed}");
}

/// A search succeeds only if a later record shows that no commit of that time is under way.
#[test]
fn an_archive_restores_no_time_for_which_a_commit_may_still_come() {
    let (world, (_directory, place)) = (World::start(options()), archive_place());
    let archiver = start(&mut following(&world, &["archive", &place]));
    buy(&world, "first");
    let time = (jiff::Timestamp::now() + Duration::from_millis(100)).to_string();
    eventually("the archive to reach that time", || {
        let restore = program(&["restore", &place, "--check", "--time", &time]).output();
        restore.unwrap().status.success().then_some(())
    });
    let search = ["changes", "--backup", &place, "--until", &time];
    succeeds(&mut program(&search));
    stop(archiver);
}
