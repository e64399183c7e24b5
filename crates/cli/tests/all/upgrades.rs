//! A rolling restart into another program, which may give a query other rows.

use std::os::unix::fs::symlink;
use std::process::Command;
use std::time::Duration;

use worldkeep_admin::LocalOptions;
use worldkeep_client::{Cause, Client, Config, Event, Pool};

use crate::world::{PROGRAM, World, eventually, succeeds};

fn next_start(pool: &mut Pool) -> &'static str {
    eventually("a snapshot or a resume", || {
        let mut start = None;
        pool.poll(Duration::ZERO, |_, _, event| match event {
            Event::Resumed => start = Some("resume"),
            Event::Update(update) if update.cause == Cause::Snapshot => start = Some("snapshot"),
            _ => {}
        })
        .unwrap();
        start
    })
}

#[test]
fn a_client_resumes_only_on_the_program_that_filled_its_cache() {
    let directory = tempfile::tempdir().unwrap();
    let link = directory.path().join("current");
    symlink(PROGRAM, &link).unwrap();
    let world = World::start(LocalOptions::new(&link).threads(2));
    let mut client =
        Client::new(Config::new([&world.cluster.urls()[0]]).token(world.cluster.admin_token()));
    client.subscribe("SELECT * FROM till").unwrap();
    let mut pool = Pool::new().unwrap();
    pool.add(client, world.socket_options()).unwrap();
    assert_eq!(next_start(&mut pool), "snapshot");

    // It has the same version and commit, as a patched program would.
    let patch = r#"cp "$0" "$0.new" && echo patch >>"$0.new" && mv "$0.new" "$0""#;
    succeeds(Command::new("sh").args(["-c", patch]).arg(&link));
    for expected in ["snapshot", "resume"] {
        world.run(&["rolling-restart"]);
        assert_eq!(next_start(&mut pool), expected);
    }
}

#[test]
#[should_panic(expected = "known issue")]
fn a_rolling_restart_goes_through_the_wrapper_that_started_the_node() {
    let directory = tempfile::tempdir().unwrap();
    let wrapper = directory.path().join("wrapper");
    // A shell writes it, since another thread's child could inherit this process's open file.
    let script = format!("#!/bin/sh\necho >>\"$0.runs\"\nexec '{PROGRAM}' \"$@\"");
    let write = r#"echo "$1" >"$0" && chmod +x "$0""#;
    succeeds((Command::new("sh").args(["-c", write]).arg(&wrapper)).arg(script));
    let world = World::without_module(LocalOptions::new(&wrapper).threads(2).voters(1));
    let runs = || std::fs::read(wrapper.with_extension("runs")).unwrap().len();
    let before = runs();
    world.run(&["rolling-restart"]);
    assert!(runs() > before, "known issue: the wrapper was passed over");
}
