//! A command's exit status is true, whatever becomes of its answers.

use std::fs::File;
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use serde_json::json;
use worldkeep_admin::ReservedPort;

use crate::backups::{EndOnDrop, signal};
use crate::guild::{self, following};
use crate::meddler::{self, Message};
use crate::world::{SHOP, World, eventually, fails, options, succeeds};

const OPEN_TILL: &str = "INSERT INTO till (name, sales) VALUES ('stall', 0)";
const SELL: &str = "UPDATE till SET sales = sales + 1 WHERE TRUE";

fn ending(command: &mut Command) -> (i32, String) {
    let output = command.output().unwrap();
    let said = String::from_utf8(output.stderr).unwrap();
    (output.status.code().unwrap(), said)
}

fn file(directory: &tempfile::TempDir, name: &str, content: impl AsRef<[u8]>) -> String {
    let path = directory.path().join(name);
    std::fs::write(&path, content).unwrap();
    path.to_str().unwrap().to_owned()
}

#[test]
fn no_command_takes_a_proxys_answer_for_the_nodes() {
    let (world, directory) = (guild::start(), tempfile::tempdir().unwrap());
    guild::publish_next(&world);
    let module = file(&directory, "shop.wasm", &*SHOP);
    let backup = directory.path().join("backup");
    let backup = backup.to_str().unwrap();
    succeeds(&mut following(&world, &["backup", backup]));
    let config = world.cluster.node_directory(0).join("node.toml");

    let lie = Arc::new(Mutex::new(None));
    let proxies = [0, 1, 2].map(|node| {
        let lie = Arc::clone(&lie);
        meddler::start(&world.cluster.admin(node), move |request, forward| {
            match request.is_post_to("/") && !request.is_post_to("/v1/streams") {
                true => lie.lock().unwrap().clone(),
                false => forward(&request),
            }
        })
    });
    let lies = [
        (504, "<h1>Gateway Time-out</h1>"),
        (504, r#"{"code":504,"message":"timeout"}"#),
        (504, r#"{"code":"unavailable","message":"","retry":true}"#),
        (503, r#"{"code":"unavailable","message":"upstream reset"}"#),
        (503, r#"{"code":"reset","message":"","retry":false}"#),
        (408, ""),
        (200, "{}"),
        (200, "<h1>Down for maintenance</h1>"),
    ];
    let lies = lies.map(|(status, body)| Some(Message::answer(status, body)));
    for answer in lies.into_iter().chain([None]) {
        *lie.lock().unwrap() = answer;
        for arguments in [
            &["call", "join", r#"["Ann"]"#][..],
            &["edit", "DELETE FROM member WHERE TRUE"],
            &["publish", &module],
            &["rollback", "--config", config.to_str().unwrap()],
            &["timer", "retry", "1"],
            &["timer", "cancel", "1"],
            &["found"],
            &["restore", backup],
            &["open"],
            &["purge"],
            &["drain", &proxies[0]],
            &["drain", &proxies[0], "--undo"],
            &["hand-over"],
            &["rolling-restart"],
            &["replace-voter", "3", "4", "127.0.0.1:1"],
            &["remove-voter", "3", "--accept-risk"],
            &["accept-loss", "--accept-risk"],
        ] {
            let mut command = world.command(arguments);
            let (status, said) = ending(command.env("WORLDKEEP_NODES", proxies.join(",")));
            assert_eq!(status, 3, "{arguments:?}: {said}");
        }
    }
}

#[test]
fn a_command_fails_plainly_if_it_reached_no_node_but_not_if_only_its_output_failed() {
    let (world, directory) = (World::start(options()), tempfile::tempdir().unwrap());
    let module = file(&directory, "shop.wasm", &*SHOP);
    let closed = ReservedPort::any().unwrap();
    for arguments in [&["publish", &module][..], &["open"], &["edit", OPEN_TILL]] {
        let nowhere = closed.address.to_string();
        fails(
            world.command(arguments).env("WORLDKEEP_NODES", nowhere),
            "no answer",
        );
        let full = File::options().write(true).open("/dev/full").unwrap();
        let (status, said) = ending(world.command(arguments).stdout(full));
        assert_eq!(status, 4, "{said}");
    }
}

#[test]
fn an_edit_whose_answer_is_lost_is_settled_for_good() {
    let world = World::start(options());
    world.run(&["edit", OPEN_TILL]);
    let node = world.cluster.admin(0);
    let loses_answers = meddler::start(&node, |request, forward| {
        forward(&request).filter(|_| !request.is_post_to("/v1/admin/edit"))
    });
    world.run(&["edit", SELL, "--node", &loses_answers]);
    assert_eq!(world.sales(0, "stall"), 1);

    // The edit reaches the node only after the command has given up on it.
    let held = Mutex::new(None);
    let delays_edits = meddler::start(&node, move |request, forward| {
        if request.is_post_to("/v1/admin/edit") {
            *held.lock().unwrap() = Some(request);
            return Some(Message::answer(504, ""));
        }
        let answer = forward(&request);
        held.lock().unwrap().take().map(|late| forward(&late));
        answer
    });
    fails(
        &mut world.command(&["edit", SELL, "--node", &delays_edits]),
        "never will",
    );
    world.run(&["edit", SELL]);
    assert_eq!(world.sales(0, "stall"), 2);
}

#[test]
fn a_call_gets_its_id_from_any_node_that_answers() {
    let world = World::start(options());
    let failing = meddler::start(&world.cluster.admin(0), |request, forward| {
        forward(&request).filter(|_| !request.is_post_to("/"))
    });
    let nodes = format!("{failing},{}", world.cluster.admin(1).url());
    world.run(&["call", "buy", r#"["stall"]"#, "--node", &nodes]);
}

/// It is cut off after more batches than a stream keeps the outcomes of.
#[test]
fn an_import_that_goes_on_from_any_of_its_lines_repeats_no_batch() {
    const BATCHES_MADE: usize = 70;
    let (world, directory) = (World::start(options()), tempfile::tempdir().unwrap());
    let rows = String::from_iter((1..=40_000).map(|id| format!("{id},t\n")));
    let rows = file(&directory, "secrets.csv", format!("id,text\n{rows}"));
    let (batches, is_cut) = (AtomicUsize::new(0), Arc::new(AtomicBool::new(false)));
    let cut = Arc::clone(&is_cut);
    let proxy = meddler::start(&world.cluster.admin(0), move |request, forward| {
        let answer = (!cut.load(Relaxed)).then(|| forward(&request))?;
        let is_batch = request.is_post_to("/v1/admin/import?request_id");
        if is_batch && batches.fetch_add(1, Relaxed) + 1 == BATCHES_MADE {
            cut.store(true, Relaxed);
            return None;
        }
        answer
    });
    let log = directory.path().join("log");
    let mut import = world.command(&["import", "secret", &rows, "--node", &proxy]);
    import
        .stdout(Stdio::null())
        .stderr(File::create(&log).unwrap());
    let mut import = EndOnDrop(import.spawn().unwrap());
    eventually("the cut", || is_cut.load(Relaxed).then_some(()));
    signal(&import, "INT");
    assert_eq!(import.0.wait().unwrap().code(), Some(3));

    let said = std::fs::read_to_string(log).unwrap();
    let advice = said.split_once("--from-row ").unwrap().1.trim();
    let first_line = said
        .split_once("the next is row ")
        .unwrap()
        .1
        .lines()
        .next();
    for (row, id) in [
        advice.split_once(" --request-id ").unwrap(),
        first_line.unwrap().split_once(", as request ").unwrap(),
    ] {
        for first in (1..40_000).step_by(5_000) {
            let deletion =
                format!("DELETE FROM secret WHERE id >= {first} AND id < {first} + 5000");
            world.run(&["edit", &deletion]);
        }
        world.run(&[
            "import",
            "secret",
            &rows,
            "--from-row",
            row,
            "--request-id",
            id,
        ]);
        let query = "SELECT min(id) AS first, count(*) AS n FROM secret";
        let offset = world.cluster.admin(0).call("echo", json!([""])).unwrap()["offset"].as_u64();
        let answer = world
            .cluster
            .admin(0)
            .query_from(offset.unwrap(), query, json!({}));
        assert_eq!(
            answer.unwrap()["rows"][0],
            json!({ "first": 35_001, "n": 5_000 })
        );
    }
}

#[test]
fn an_import_goes_on_from_the_right_row_after_a_publish_and_refuses_another_file() {
    let (world, directory) = (guild::start(), tempfile::tempdir().unwrap());
    guild::call(&world, "ann", "forge", json!([0]));
    let owner = (world.player(0, "ann")).query("SELECT owner FROM item", json!({}));
    let owner = owner.unwrap()["rows"][0]["owner"].clone();
    // Rows of so many sizes that no two batches need be alike.
    let items = |name, more: &str| {
        let rows = (2..=5_000).map(|id| {
            let padding = " ".repeat(id % 301);
            format!("{{\"id\": {id}, \"owner\": {owner}, \"worth\": 1{more}{padding}}}\n")
        });
        file(&directory, name, String::from_iter(rows))
    };
    let (original, mended) = (items("original", ""), items("mended", ", \"level\": 2"));
    let batches = AtomicUsize::new(0);
    let proxy = meddler::start(&world.cluster.admin(0), move |request, forward| {
        let is_batch = request.is_post_to("/v1/admin/import?request_id");
        match is_batch && batches.fetch_add(1, Relaxed) == 4 {
            true => Some(Message::answer(
                403,
                r#"{"code":"forbidden","message":"","retry":false}"#,
            )),
            false => forward(&request),
        }
    });
    let (_, said) = ending(&mut world.command(&["import", "item", &original, "--node", &proxy]));
    let first_line = said.split_once("the next is row 1, as request ").unwrap().1;
    let id = first_line.lines().next().unwrap();
    let next = said.split_once("--from-row ").unwrap().1.trim();
    let resume = |table, file, row| {
        world.command(&["import", table, file, "--from-row", row, "--request-id", id])
    };
    let edited = items("edited", &" ".repeat(50));
    fails(&mut resume("item", &edited, "1"), "another file");
    fails(&mut resume("item", &original, "2"), "another row");

    guild::publish_next(&world);
    let advice = format!("go on with --from-row {next} alone");
    fails(&mut resume("relic", &original, "1"), &advice);
    world.run(&["import", "relic", &mended, "--from-row", next]);
    let made: u64 = next.parse().unwrap();
    let query = "SELECT level, count(*) AS n FROM relic GROUP BY level ORDER BY level";
    let offset = guild::call(&world, "ann", "melt", json!([0]));
    let answer = world.cluster.admin(0).query_from(offset, query, json!({}));
    assert_eq!(
        answer.unwrap()["rows"],
        json!([{ "level": 1, "n": made }, { "level": 2, "n": 5_000 - made }])
    );
}
