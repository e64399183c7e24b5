//! The console, in a real browser.

use std::os::unix::fs::MetadataExt;
use std::process::Command;

use serde_json::json;
use worldkeep_admin::LocalOptions;
use worldkeep_config::Encryption;

use crate::world::{World, eventually, options, succeeds};

fn with_and_without_tls() -> impl Iterator<Item = LocalOptions> {
    let with = |tls| options().configure(move |_, config| config.clients.tls = tls);
    [Encryption::Off, Encryption::On].into_iter().map(with)
}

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
        // As an operator does who passes the warning about the world's own authority.
        "--ignore-certificate-errors",
    ]);
    browser
        .args(is_root.then_some("--no-sandbox"))
        .arg(format!("--user-data-dir={}", profile.path().display()));
    succeeds(browser.args(["--virtual-time-budget=5000", "--dump-dom", link]))
}

#[test]
#[ignore = "needs Chromium, so `./test web` runs it"]
fn the_console_shows_the_nodes_and_keeps_players_text_as_text() {
    with_and_without_tls().for_each(check_nodes_and_text);
}

fn check_nodes_and_text(options: LocalOptions) {
    let mut world = World::start(options.edges(1));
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
    with_and_without_tls().for_each(check_absent_voter);
}

fn check_absent_voter(options: LocalOptions) {
    let mut world = World::without_module(options);
    world.cluster.kill(2);
    eventually("the voter to be out", || {
        let voters = world.cluster.admin(0).status().ok()?.voters;
        voters.into_iter().find(|it| it.is_out)
    });
    let link = world.run(&["console"]);
    let page = page_at(link.trim());
    assert!(page.contains("voter 3 is out until it answers"), "{page}");
    assert!(page.contains("without those that voter 3 ran"), "{page}");
    assert!(!page.contains("a seat is empty"), "{page}");

    world.run_once_accepted(&["remove-voter", "3", "--accept-risk"]);
    world.cluster.wait_until_serving().unwrap();
    let page = page_at(link.trim());
    assert!(page.contains("a seat is empty"), "{page}");
}

/// Has a call fail, and restarts the only voter once its file has that line.
fn world_restarted_after_a_failure() -> World {
    let mut world = World::start(options().voters(1));
    world.player(0, "ann").call("crash", json!({})).unwrap();
    let file = world
        .cluster
        .node_directory(0)
        .join("data/module-log.jsonl");
    eventually("the line to be saved", || {
        std::fs::read_to_string(&file)
            .ok()
            .filter(|it| it.contains("crash"))
    });
    world.cluster.kill(0);
    world.cluster.restart(0).unwrap();
    world.cluster.wait_until_serving().unwrap();
    world
}

#[test]
fn a_failed_calls_line_names_its_caller_and_offset_and_outlasts_a_restart_but_not_a_purge() {
    let mut world = world_restarted_after_a_failure();
    let ann = worldkeep_auth::player_identity("ann");
    let named = format!("(caller {ann}, after offset 1)");
    eventually("the earlier line", || {
        world.run(&["logs"]).contains(&named).then_some(())
    });
    let went_down = |world: &World| {
        let history: serde_json::Value = world.cluster.admin(0).get("/v1/admin/history").ok()?;
        let mut events = history["events"].as_array()?.iter();
        events.find(|it| it["text"] == "voter 1 went down")?["at"].as_f64()
    };
    assert!(eventually("the event", || went_down(&world)) < 0.0);

    world.run(&["purge"]);
    world.cluster.restart(0).unwrap();
    eventually("the file to be read", || went_down(&world));
    assert!(!world.run(&["logs"]).contains("crash"));
}

#[test]
#[ignore = "needs Chromium, so `./test web` runs it"]
fn the_console_shows_what_failed_before_a_restart_and_when_the_voter_went_down() {
    let world = world_restarted_after_a_failure();
    let page = page_at(world.run(&["console"]).trim());
    for expected in [
        "voter 1 went down",
        "last at ",
        ", after offset 1)",
        "timers rejected",
    ] {
        assert!(page.contains(expected), "{expected}: {page}");
    }
}
