//! `worldkeep dev` on a real cluster.

use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::net::TcpListener;
use std::process::{Command, Stdio};

use crate::world::{fails, program, succeeds};

#[test]
fn a_port_that_is_taken_names_the_option_for_another() {
    let game = tempfile::tempdir().unwrap();
    fs::write(game.path().join("Cargo.toml"), "").unwrap();
    let taken = TcpListener::bind("127.0.0.1:0").unwrap();
    let port = taken.local_addr().unwrap().port().to_string();
    let mut dev = program(&["dev", "--port", &port]);
    fails(dev.current_dir(&game), "choose others with --port");
}

#[test]
fn a_build_is_published_though_the_first_voter_was_killed_during_it() {
    let game = tempfile::tempdir().unwrap();
    let (path, cli) = (|name| game.path().join(name), env!("CARGO_MANIFEST_DIR"));
    let manifest = format!(
        "[package]\nname = 'game'\nedition = '2024'\n[lib]\npath = '{cli}/tests/empty/src/lib.rs'\n\
         [dependencies]\nworldkeep-module = {{ path = '{cli}/../module' }}\n[workspace]\n"
    );
    fs::write(path("Cargo.toml"), manifest).unwrap();
    fs::copy(format!("{cli}/../../Cargo.lock"), path("Cargo.lock")).unwrap();
    // The build waits for this.
    let lock = File::create(path(".worldkeep-lock")).unwrap();
    lock.lock().unwrap();
    let mut dev = (program(&["dev", "--port", "0", "--voters", "3"]).current_dir(&game))
        .envs(std::env::vars_os())
        .env("CARGO_TARGET_DIR", game.path())
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    let mut lines = (BufReader::new(dev.stdout.take().unwrap()).lines()).map_while(Result::ok);
    let first_voter = lines.next().unwrap();
    let pid = first_voter.split_whitespace().nth(2).unwrap();
    succeeds(Command::new("sh").args(["-c", &format!("kill -9 {pid}")]));
    lock.unlock().unwrap();
    let outcome = lines.find(|line| line.contains("published")).unwrap();
    dev.kill().unwrap();
    dev.wait().unwrap();
    assert!(outcome.starts_with("Built and published"), "{outcome}");
}
