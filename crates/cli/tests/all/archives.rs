//! `worldkeep archive`, and restoring what it keeps.

mod claims;

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use serde_json::{Value, json};
use worldkeep_admin::ReservedPort;

use crate::backups::{EndOnDrop, restored_sales, signal};
use crate::guild::{self, call, following, json_lines};
use crate::load::Load;
use crate::world::{World, eventually, fails, options, program, succeeds};

/// A scratch directory, and the path of an archive in it.
pub fn archive_place() -> (tempfile::TempDir, String) {
    let directory = tempfile::tempdir().unwrap();
    let place = directory.path().join("archive");
    (directory, place.to_str().unwrap().to_owned())
}

/// Returns once the archive has all that was confirmed before.
pub fn start(command: &mut Command) -> EndOnDrop {
    let mut archiver = EndOnDrop(command.stdout(Stdio::piped()).spawn().unwrap());
    let mut lines = BufReader::new(archiver.0.stdout.take().unwrap()).lines();
    assert!(lines.next().unwrap().unwrap().starts_with("caught up"));
    archiver
}

pub fn stop(mut archiver: EndOnDrop) {
    signal(&archiver, "TERM");
    assert!(archiver.0.wait().unwrap().success());
}

/// Each purchase must be there once.
pub fn assert_all_sales(lines: &[Value], count: u64) {
    let sales = lines
        .iter()
        .map(|it| it["changes"][0]["after"]["sales"].as_u64().unwrap());
    assert_eq!(Vec::from_iter(sales), Vec::from_iter(1..=count));
}

#[test]
fn an_archive_has_every_commit_once_through_kills_and_failovers() {
    let mut world = World::start(options());
    let (_directory, place) = archive_place();
    let archive = |world: &World| following(world, &["archive", &place]);
    drop(start(&mut archive(&world)));
    let mut feed = program(&["changes", "till", "busy", "--follow", "--backup", &place]);
    let mut feed = EndOnDrop(feed.stdout(Stdio::piped()).spawn().unwrap());
    let load = Load::start(&world);
    for round in 0..6 {
        let archiver = match round % 2 {
            0 => start(&mut archive(&world)),
            _ => EndOnDrop(archive(&world).spawn().unwrap()),
        };
        if round % 3 == 0 {
            let primary = world.cluster.primary().unwrap();
            world.cluster.restart(primary).unwrap();
            world.cluster.wait_until_agreed().unwrap();
        }
        load.goes_on();
        drop(archiver);
    }
    let archiver = start(&mut archive(&world));
    fails(
        &mut archive(&world),
        "another `worldkeep archive` is writing it",
    );
    load.finish(&mut world, 0);
    stop(archiver);

    let sales = world.sales(0, "busy");
    let fed = BufReader::new(feed.0.stdout.take().unwrap())
        .lines()
        .take(sales as usize);
    let fed = Vec::from_iter(fed.map(|line| line.unwrap().parse::<Value>().unwrap()));
    assert_all_sales(&fed, sales);
    assert_eq!(
        json_lines(&mut program(&[
            "changes", "till", "busy", "--backup", &place
        ])),
        fed
    );
    assert!(succeeds(&mut program(&["restore", "--check", &place])).contains("is intact"));
    assert_eq!(restored_sales(&world, &place, &[]), sales);
    let middle = &fed[fed.len() / 2];
    let offset = middle["offset"].to_string();
    assert_eq!(
        restored_sales(&world, &place, &["--offset", &offset]),
        sales / 2 + 1
    );
    let time = middle["time"].as_str().unwrap();
    let by_then = fed.iter().rposition(|it| it["time"] == time).unwrap() + 1;
    assert_eq!(
        restored_sales(&world, &place, &["--time", time]),
        by_then as u64
    );
}

#[test]
fn a_gap_is_reported_by_the_archiver_its_metrics_and_each_reader() {
    let (world, (_directory, place)) = (guild::start(), archive_place());
    let once = || following(&world, &["archive", &place, "--once"]);
    succeeds(&mut once());
    call(&world, "ann", "forge", json!([1]));
    succeeds(&mut once());
    call(&world, "ann", "forge", json!([2]));
    call(&world, "ann", "forge", json!([3]));
    world.run(&["purge"]);
    call(&world, "ann", "forge", json!([4]));
    let gap = "lacks the commits from offset 3 to 4";
    fails(&mut once(), gap);
    fails(&mut program(&["restore", "--check", &place]), gap);
    fails(
        &mut program(&["restore", "--check", &place, "--offset", "3"]),
        "lacks",
    );
    fails(
        &mut program(&["changes", "--caller", "ann", "--backup", &place]),
        gap,
    );
    fails(
        &mut program(&["changes", "--backup", &place]),
        "are missing",
    );
    assert!(succeeds(&mut program(&["archive", &place, "--list"])).contains(gap));
    for (offset, rows) in [("2", 1), ("4", 3), ("5", 4)] {
        let export = [
            "export", "item", "--format", "jsonl", "--offset", offset, "--backup", &place,
        ];
        assert_eq!(json_lines(&mut program(&export)).len(), rows);
    }

    let port = ReservedPort::any().unwrap();
    let address = port.address.to_string();
    let archiver = start(&mut following(
        &world,
        &["archive", &place, "--metrics", &address],
    ));
    let gauge = |name: &str| -> f64 {
        let request = crate::meddler::Message {
            head: vec!["GET /metrics HTTP/1.1".into()],
            body: Vec::new(),
        };
        let page = request
            .send_to(&worldkeep_admin::Api::new(&format!("http://{address}"), None).unwrap());
        let page = String::from_utf8(page.unwrap().body).unwrap();
        let prefix = format!("worldkeep_archive_{name} ");
        page.lines()
            .find_map(|it| it.strip_prefix(&prefix))
            .unwrap()
            .parse()
            .unwrap()
    };
    assert!(gauge("gap_timestamp_seconds") > 0.0 && gauge("offset") == 5.0);
    // A directory in the way makes each write of the manifest fail, as a full disk does.
    let obstacle = format!("{place}/manifest.next");
    eventually("an obstacle", || std::fs::create_dir(&obstacle).ok());
    call(&world, "ann", "forge", json!([5]));
    eventually("the lag to show", || {
        (gauge("lag_seconds") > 5.0).then_some(())
    });
    assert_eq!(gauge("offset"), 5.0);
    std::fs::remove_dir(&obstacle).unwrap();
    eventually("it to go on", || {
        (gauge("offset") == 6.0 && gauge("lag_seconds") < 5.0).then_some(())
    });
    stop(archiver);
}

#[test]
fn an_archive_whose_manifest_is_damaged_can_be_restored_and_goes_on() {
    let (world, (_directory, place)) = (guild::start(), archive_place());
    let archive = || following(&world, &["archive", &place, "--once"]);
    let check = || program(&["restore", &place, "--check"]);
    call(&world, "ann", "join", json!(["Ann"]));
    succeeds(&mut archive());
    std::fs::write(format!("{place}/manifest"), [0; 512]).unwrap();
    let checked = check().output().unwrap();
    assert!(String::from_utf8_lossy(&checked.stdout).contains("can be restored"));
    fails(&mut check(), "`manifest` is damaged");

    call(&world, "bob", "join", json!(["Bob"]));
    let mended = archive().output().unwrap();
    let said = String::from_utf8_lossy(&mended.stderr);
    assert!(
        mended.status.success() && said.contains("written again from its copy"),
        "{said}"
    );
    succeeds(&mut check());
}

#[test]
fn the_past_is_erased_only_with_consent_and_the_archive_then_goes_on() {
    let (world, (_directory, place)) = (guild::start(), archive_place());
    let archive = |options: &[&str]| {
        let mut command = following(&world, &["archive", &place]);
        command.args(options);
        command
    };
    let files = || {
        Vec::from_iter(
            std::fs::read_dir(&place)
                .unwrap()
                .map(|it| it.unwrap().file_name()),
        )
    };
    succeeds(&mut archive(&["--once"]));
    call(&world, "ann", "join", json!(["Ann"]));
    succeeds(&mut archive(&["--once"]));
    world.run(&["edit", "DELETE FROM member WHERE id = 1"]);
    let before = files();
    fails(&mut archive(&["--erase-past"]), "nothing was erased");
    assert_eq!(files(), before);

    succeeds(&mut archive(&["--erase-past", "--allow-data-loss"]));
    let kept = files().into_iter().filter(|it| before.contains(it));
    let has_no_rows = ["manifest", "manifest.copy", "lock"];
    assert!(
        kept.into_iter()
            .all(|it| has_no_rows.contains(&it.to_str().unwrap()))
    );
    call(&world, "bob", "join", json!(["Bob"]));
    succeeds(&mut archive(&["--once"]));
    for filter in [&[][..], &["--where", "gold > 0"]] {
        let lines = json_lines(program(&["changes", "member", "--backup", &place]).args(filter));
        assert!(matches!(&lines[..], [only] if only["changes"][0]["after"]["name"] == "Bob"));
    }
    fails(
        &mut program(&["restore", "--check", &place, "--offset", "2"]),
        "before",
    );
}

#[test]
fn an_archive_is_kept_from_other_worlds_and_other_files_are_kept_from_it() {
    let (directory, place) = archive_place();
    let once = |world: &World, place: &str| following(world, &["archive", place, "--once"]);
    succeeds(&mut once(
        &World::without_module(options().voters(1)),
        &place,
    ));
    let listed = succeeds(&mut program(&["archive", &place, "--list"]));
    let other = World::without_module(options().voters(1));
    fails(&mut once(&other, &place), "another world");
    assert_eq!(
        succeeds(&mut program(&["archive", &place, "--list"])),
        listed
    );

    let around = directory.path().to_str().unwrap();
    fails(&mut once(&other, around), "needs an empty place");
    fails(
        &mut program(&["restore", "--check", around]),
        "no archive here",
    );
    fails(&mut once(&other, "s3://saves/past"), "that last slash");
    let names = std::fs::read_dir(&place)
        .unwrap()
        .map(|it| it.unwrap().path());
    let image = names
        .into_iter()
        .find(|it| it.extension().is_some_and(|it| it == "image"))
        .unwrap();
    std::fs::File::options()
        .write(true)
        .open(&image)
        .unwrap()
        .set_len(10)
        .unwrap();
    fails(
        &mut program(&["restore", "--check", &place]),
        ".image` is damaged or cut short",
    );
}

#[test]
fn an_archive_with_a_damaged_log_goes_on_with_its_own_world_and_no_gap() {
    let (world, (_directory, place)) = (guild::start(), archive_place());
    let once = |world: &World| following(world, &["archive", &place, "--once"]);
    succeeds(&mut once(&world));
    call(&world, "ann", "forge", json!([1]));
    succeeds(&mut once(&world));
    for file in std::fs::read_dir(&place)
        .unwrap()
        .map(|it| it.unwrap().path())
    {
        if file.extension().is_some_and(|it| it == "log") {
            std::fs::write(file, "rot").unwrap();
        }
    }
    call(&world, "ann", "forge", json!([2]));
    call(&world, "ann", "forge", json!([3]));
    let other = World::without_module(options().voters(1));
    fails(&mut once(&other), "hold another world");
    fails(&mut once(&world), "has met a damaged file");
    call(&world, "ann", "forge", json!([4]));
    succeeds(&mut once(&world));
    fails(&mut program(&["restore", "--check", &place]), "is damaged");
    for (offset, rows) in [("2", 1), ("3", 2), ("5", 4)] {
        let export = [
            "export", "item", "--format", "jsonl", "--offset", offset, "--backup", &place,
        ];
        assert_eq!(json_lines(&mut program(&export)).len(), rows);
    }
}
