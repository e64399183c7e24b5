//! The console, in a real browser.

use std::os::unix::fs::MetadataExt;
use std::process::Command;

use serde_json::json;

use crate::world::{World, eventually, options, succeeds};

fn page_at(link: &str) -> String {
    let profile = tempfile::tempdir().unwrap();
    let is_root = profile.path().metadata().unwrap().uid() == 0;
    let mut browser = Command::new(std::env::var_os("CHROMIUM").unwrap_or("chromium".into()));
    browser.args([
        "--headless",
        "--disable-gpu",
        "--disable-quic",
        "--no-first-run",
        "--disable-sync",
    ]);
    browser.args([
        "--disable-background-networking",
        "--disable-component-update",
    ]);
    browser
        .args(is_root.then_some("--no-sandbox"))
        .arg(format!("--user-data-dir={}", profile.path().display()));
    succeeds(browser.args(["--virtual-time-budget=5000", "--dump-dom", link]))
}

#[test]
#[ignore = "needs Chromium, so `./test web` runs it"]
fn the_console_shows_the_nodes_and_keeps_players_text_as_text() {
    let mut world = World::start(options().edges(1));
    world
        .player(0, "mallory")
        .call("buy", json!(["<b id=injected>bold</b>"]))
        .unwrap();
    world.cluster.wait_until_agreed().unwrap();
    let link = format!(
        "{}&query=SELECT+*+FROM+till",
        world.run(&["console"]).trim()
    );
    let page = page_at(&link);

    assert_eq!(page.matches("<td>serving</td>").count(), 4, "{page}");
    assert!(
        page.contains("<td>&lt;b id=injected&gt;bold&lt;/b&gt;</td>"),
        "{page}"
    );
}

#[test]
#[ignore = "needs Chromium, so `./test web` runs it"]
fn the_console_shows_a_voter_that_is_out_and_an_empty_seat() {
    let mut world = World::without_module(options());
    world.cluster.kill(2);
    eventually("the voter to be out", || {
        let voters = world.cluster.admin(0).status().ok()?.voters;
        voters.into_iter().find(|it| it.is_out)
    });
    let link = world.run(&["console"]);
    let page = page_at(link.trim());
    assert!(page.contains("voter 3 is out until it answers"), "{page}");
    assert!(!page.contains("a seat is empty"), "{page}");

    world.run_once_accepted(&["remove-voter", "3", "--accept-risk"]);
    world.cluster.wait_until_serving().unwrap();
    let page = page_at(link.trim());
    assert!(page.contains("a seat is empty"), "{page}");
}
