//! What commands print, and what their exit status says, when the text or the reader is awkward.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::time::Duration;

use serde_json::{Value, json};
use worldkeep_auth::Signer;
use worldkeep_config::LogFormat;

use crate::backups::EndOnDrop;
use crate::world::{World, eventually, fails, options, program};

pub fn exit_code_when_unread(mut command: Command) -> Option<i32> {
    let (reader, writer) = std::io::pipe().unwrap();
    drop(reader);
    let command = command.stdout(writer).stderr(Stdio::null());
    command.status().unwrap().code()
}

#[test]
fn a_closed_pipe_changes_neither_the_work_nor_the_exit_status() {
    let world = World::start(options());
    let code = |arguments| exit_code_when_unread(world.command(arguments));
    assert_eq!(code(&["call", "buy", r#"[""]"#, "--json"]), Some(1));
    assert_eq!(code(&["call", "buy", r#"["stall"]"#, "--json"]), Some(0));
    assert_eq!(code(&["status", "--token", "wrong"]), Some(1));
    assert_eq!(code(&["logs", "--follow"]), Some(0));

    let directory = tempfile::tempdir().unwrap();
    let init = program(&["init", directory.path().to_str().unwrap()]);
    assert_eq!(exit_code_when_unread(init), Some(0));
    assert!(directory.path().join("nodes").exists());
}

#[test]
fn a_players_text_stays_on_its_line_and_json_stays_json() {
    let world = World::start(options().configure(|node, config| {
        config.log.format = [LogFormat::Json, LogFormat::Text][node % 2];
    }));
    let name = "a\n12:00:00.000Z error forged\u{9b}2J\u{202e}\u{2028}";
    world.run(&["call", "buy", &json!([name]).to_string()]);
    let (logs, rows) = (
        world.run(&["logs"]),
        world.run(&["query", "SELECT * FROM till", "--json"]),
    );
    for output in [&logs, &rows] {
        assert!(output.is_ascii(), "{output}");
        assert!(output.contains("a\\n12:00:00.000Z error forged\\u009b2J"));
    }
    let rows: Value = serde_json::from_str(&rows).unwrap();
    assert_eq!(rows["rows"][0]["name"], name);

    for node in 0..2 {
        world.run_once_accepted(&["hand-over", "--to", &(node + 1).to_string()]);
        world.run(&["call", "buy", &json!([format!("{name}{node}")]).to_string()]);
        let line = eventually("the node's own log", || {
            let log = std::fs::read_to_string(world.cluster.node_directory(node).join("node.log"));
            Some(
                log.ok()?
                    .lines()
                    .find(|line| line.contains("forged"))?
                    .to_owned(),
            )
        });
        assert!(line.is_ascii() && line.contains("opened a"), "{line}");
    }
}

#[test]
fn no_spelling_of_a_scheme_falls_back_to_plain_http() {
    let world = World::without_module(options());
    let url = world.cluster.admin(0).url().to_owned();
    let status = |scheme| world.command(&["status", "--node", &url.replace("http", scheme)]);
    assert!(status("HTTP").output().unwrap().status.success());
    for scheme in ["HTTPS", "Wss", " https", "htps"] {
        fails(&mut status(scheme), "");
    }
}

#[test]
fn following_the_log_names_a_node_that_has_gone() {
    let mut world = World::start(options());
    world.run(&["call", "buy", r#"["stall"]"#]);
    let mut follow = world.command(&["logs", "--follow"]);
    let follow = follow.stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut follow = EndOnDrop(follow.spawn().unwrap());
    let mut lines = BufReader::new(follow.0.stdout.take().unwrap()).lines();
    assert!(lines.next().unwrap().unwrap().contains("stall"));
    let url = world.cluster.admin(2).url().to_owned();
    world.cluster.kill(2);
    let mut warnings = BufReader::new(follow.0.stderr.take().unwrap()).lines();
    assert!(warnings.any(|line| line.unwrap().contains(&url)));
}

#[test]
fn following_the_log_reports_a_gap_before_a_nodes_first_line() {
    let mut world = World::start(options());
    let mut follow = world.command(&["logs", "--follow"]);
    let last = world.cluster.admin(2).url().to_owned();
    world.cluster.kill(2);
    let follow = follow.stdout(Stdio::null()).stderr(Stdio::piped());
    let mut follow = EndOnDrop(follow.spawn().unwrap());
    let mut warnings = BufReader::new(follow.0.stderr.take().unwrap()).lines();
    // It asks the last node last.
    assert!(warnings.any(|line| line.unwrap().contains(&last)));
    let signal = |name: &str| {
        let kill = std::process::Command::new("kill")
            .args([name, &follow.0.id().to_string()])
            .status();
        assert!(kill.unwrap().success());
    };
    signal("-STOP");
    let admin = &world.cluster.admin(0);
    std::thread::scope(|scope| {
        for buyer in 0..20 {
            scope.spawn(move || {
                for till in 0..110 {
                    eventually("a sale", || {
                        admin.call("buy", json!([format!("{buyer} {till}")])).ok()
                    });
                }
            });
        }
    });
    signal("-CONT");
    let warned =
        std::thread::spawn(move || warnings.any(|line| line.unwrap().contains("may be missing")));
    eventually("the warning", || warned.is_finished().then_some(()));
    assert!(warned.join().unwrap());
}

#[test]
fn following_the_log_fails_when_its_token_expires() {
    let world = World::without_module(options());
    let signer = Signer::for_admins(&world.cluster.keys()).unwrap();
    let token = signer.sign("admin", Duration::ZERO);
    let mut follow = world.command(&["logs", "--follow", "--token", &token]);
    let mut follow = EndOnDrop(follow.stderr(Stdio::null()).spawn().unwrap());
    let status = eventually("the command to end", || follow.0.try_wait().unwrap());
    assert_eq!(status.code(), Some(1));
}

#[test]
#[cfg(target_os = "linux")]
fn a_full_disk_does_not_make_a_committed_call_look_failed() {
    let world = World::start(options());
    let code = |arguments| {
        let full = std::fs::File::options()
            .write(true)
            .open("/dev/full")
            .unwrap();
        world
            .command(arguments)
            .stdout(full)
            .output()
            .unwrap()
            .status
            .code()
    };
    assert_eq!(code(&["call", "buy", r#"["stall"]"#]), Some(4));
    assert_eq!(code(&["call", "buy", r#"["stall"]"#, "--json"]), Some(4));
    assert_eq!(code(&["call", "buy", r#"[""]"#, "--json"]), Some(1));
}
