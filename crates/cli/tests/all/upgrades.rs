//! A rolling restart into another program, which may give a query other rows.

use std::os::unix::fs::symlink;
use std::process::Command;
use std::time::Duration;

use worldkeep_admin::LocalOptions;
use worldkeep_client::{Cause, Client, Config, Event, Pool};

use crate::meddler::{self, Message};
use crate::world::{PROGRAM, World, eventually, fails, options, succeeds};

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

/// A wrapper script that now names a newer program has this effect, since a node does not run it again.
#[test]
fn a_rolling_restart_fails_if_a_node_keeps_another_version_than_the_commands() {
    let world = World::without_module(options().voters(1));
    let restart = |changes_version: bool| {
        let proxy = meddler::start(&world.cluster.admin(0), move |request, forward| {
            let answer = forward(&request)?;
            let mut status: serde_json::Value = serde_json::from_slice(&answer.body).ok()?;
            if status.get("commit").is_none() {
                return Some(answer);
            }
            status["commit"] = match changes_version {
                true => status["boot"].to_string().into(),
                false => "older".into(),
            };
            Some(Message::answer(200, &status.to_string()))
        });
        world.command(&["rolling-restart", "--node", &proxy])
    };
    fails(&mut restart(false), "(older), and this command is");
    assert!(succeeds(restart(false).arg("--any-version")).contains("no upgrade"));
    assert!(!succeeds(&mut restart(true)).contains("no upgrade"));
    // The command is of the old version too, so it cannot know that an upgrade was meant.
    assert!(
        world
            .run(&["rolling-restart"])
            .contains("This was no upgrade")
    );
}
