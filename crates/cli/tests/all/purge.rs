//! What a purge and a new backup leave of rows that were erased.

use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use serde_json::{Value, json};

use crate::world::{World, eventually, options, program, stopping_clients, succeeds};
use crate::{guild, meddler};

/// Every value that these tests erase has this in it.
const ERASED: &str = "@erased";

fn erased_values_in(files: impl IntoIterator<Item = PathBuf>) -> Vec<String> {
    let mut found = Vec::new();
    for file in files {
        let bytes = std::fs::read(&file).unwrap_or_default();
        let windows = bytes.windows(ERASED.len() + 3);
        let values = windows.filter(|text| text.ends_with(ERASED.as_bytes()));
        found.extend(values.map(|text| format!("{} in {file:?}", text.escape_ascii())));
    }
    found
}

fn erased_values_on_disks(world: &World) -> Vec<String> {
    let directories = (0..3).map(|node| world.cluster.node_directory(node).join("data"));
    let files = directories.flat_map(|directory| std::fs::read_dir(directory).unwrap());
    erased_values_in(files.map(|file| file.unwrap().path()))
}

fn erased_values_in_backup(world: &World) -> Vec<String> {
    let directory = tempfile::tempdir().unwrap();
    let config = world.cluster.node_directory(0).join("node.toml");
    let file = directory.path().join("new.backup");
    succeeds(program(&["backup"]).arg(&file).arg("--config").arg(config));
    erased_values_in([file])
}

fn rows(world: &World, query: &str) -> Vec<Value> {
    let answer = world.cluster.admin(0).query(query, json!({})).unwrap();
    answer["rows"].as_array().unwrap().clone()
}

/// A world with the `accounts` module, and a loan that `accounts-next` has no room for.
fn with_loan() -> (World, Vec<u8>) {
    let [first, next] = ["accounts", "accounts-next"].map(guild::build);
    let world = World::without_module(options());
    (world.cluster.admin(0).publish(&first, Default::default())).unwrap();
    world.run(&[
        "edit",
        "INSERT INTO loan (email, sum) VALUES ('eve@erased', 999)",
    ]);
    (world, next)
}

fn fail_to_publish(world: &World, module: &[u8]) {
    let answer = world.cluster.admin(0).publish(module, stopping_clients());
    let error = answer.unwrap_err().to_string();
    assert!(error.contains("eve@erased"), "{error}");
}

/// The pass deletes `bob`, and fails at `cat`.
fn fail_a_pass(world: &World, first: &str, debtor: &str) {
    let insert = format!(
        "INSERT INTO account (id, email, debt, visits) VALUES (1, 'abe', 0, 0), \
         (2, '{first}', 0, 0), (3, 'bob@erased', 0, 1), (4, '{debtor}', 5, 0), (5, 'dan', 0, 0)"
    );
    world.run(&["edit", &insert]);
    world.run(&["call", "audit_all"]);
    eventually("a failure", || {
        rows(world, "SELECT id FROM $failures").pop()
    });
}

#[test]
fn no_copy_of_an_erased_row_outlasts_a_purge() {
    let (mut world, next) = with_loan();
    world.run(&["purge"]);
    fail_to_publish(&world, &next);
    fail_a_pass(&world, "ann@erased", "cat@erased");
    world.run(&["edit", "DELETE FROM account WHERE id IN (2, 4)"]);
    world.run(&["edit", "DELETE FROM loan WHERE TRUE"]);
    (0..3).for_each(|node| world.cluster.restart(node).unwrap());
    world.cluster.wait_until_agreed().unwrap();
    assert!(!erased_values_on_disks(&world).is_empty());

    world.run(&["purge"]);
    assert_eq!(erased_values_on_disks(&world), [""; 0]);
    assert_eq!(erased_values_in_backup(&world), [""; 0]);

    // The pass goes on where it was: a second visit would delete `abe`, and `amy` is behind it.
    world.run(&[
        "edit",
        "INSERT INTO account (id, email, debt, visits) VALUES (6, 'amy', 0, 0)",
    ]);
    let failure = rows(&world, "SELECT id FROM $failures").remove(0);
    world.run(&["timer", "retry", &failure["id"].to_string()]);
    let visited = || {
        rows(
            &world,
            "SELECT id FROM account WHERE visits = 1 ORDER BY id",
        )
    };
    eventually("the pass", || {
        visited().contains(&json!({ "id": 5 })).then_some(())
    });
    assert_eq!(visited(), [json!({ "id": 1 }), json!({ "id": 5 })]);
}

#[test]
fn no_running_voter_shows_an_erased_value_in_its_log_or_its_errors_after_a_purge() {
    let world = World::start(options());
    let player = world.player(0, "eve");
    // A busy machine can make a call miss its deadline.
    let buy = |till: &str| {
        eventually("a commit", || {
            let answer = player.call("buy", json!([till])).ok()?;
            (answer["outcome"] == "committed").then_some(())
        })
    };
    buy("eve@erased");
    player.call("crash", json!({})).unwrap();
    let failures = || {
        let statuses = (0..3).map(|node| world.cluster.admin(node).status().unwrap());
        let errors = statuses.flat_map(|it| it.call_errors);
        Vec::from_iter(
            errors
                .filter(|it| it.call == "crash")
                .map(|it| (!it.example.contains("purge"), it.count)),
        )
    };
    eventually("the line", || {
        world.run(&["logs"]).contains(ERASED).then_some(())
    });
    assert_eq!(failures(), [(true, 1)]);
    // It is no longer the primary that has them.
    world.run_once_accepted(&["hand-over"]);

    world.run(&["purge"]);
    assert!(!world.run(&["logs"]).contains(ERASED));
    assert_eq!(failures(), [(false, 1)]);
    buy("later");
    eventually("a later line", || {
        world.run(&["logs"]).contains("opened later").then_some(())
    });
}

#[test]
fn a_purge_names_the_outcomes_and_timers_that_it_must_leave_as_they_are() {
    let (world, _) = with_loan();
    assert!(
        world
            .run(&["purge"])
            .contains("hold nothing that was erased")
    );
    let player = world.player(0, "eve");
    let answer = player.call("remind_later", json!(["eve@erased"])).unwrap();
    world.run(&["edit", "DELETE FROM loan WHERE TRUE"]);
    let timers = rows(&world, "SELECT id, arguments FROM $timers");

    let (said, request) = (
        world.run(&["purge"]),
        answer["request_id"].as_str().unwrap(),
    );
    assert!(!said.contains("nothing"), "{said}");
    assert!(
        said.contains(&format!("outcomes of `remind_later`: {request}\n")),
        "{said}"
    );
    assert!(
        said.contains(&format!("timers of `remind`: {}\n", timers[0]["id"])),
        "{said}"
    );
    assert_eq!(rows(&world, "SELECT id, arguments FROM $timers"), timers);
    let found: Value = player
        .get(&format!("/v1/requests/{request}?call=remind_later"))
        .unwrap();
    assert_eq!(found["value"], "eve@erased", "{found}");
}

#[test]
fn a_failed_publish_takes_no_earlier_outcome_along() {
    let (world, next) = with_loan();
    let admin = world.cluster.admin(0);
    let answer = admin.call("remind_later", json!(["kept"])).unwrap();
    let error = admin.publish(&next, Default::default()).unwrap_err();
    assert!(error.to_string().contains("not published"), "{error}");
    let request = answer["request_id"].as_str().unwrap();
    let path = format!("/v1/requests/{request}?call=remind_later");
    assert_eq!(admin.get::<Value>(&path).unwrap()["outcome"], "committed");
}

#[test]
fn a_failed_publish_or_pass_leaves_no_erased_row_for_a_backup() {
    let (world, next) = with_loan();
    fail_to_publish(&world, &next);
    fail_a_pass(&world, "ann", "cat");
    world.run(&["edit", "DELETE FROM loan WHERE TRUE"]);
    assert_eq!(erased_values_in_backup(&world), [""; 0]);
}

#[test]
fn a_purge_does_not_pass_a_voter_that_was_refilled_after_its_turn() {
    let world = World::start(options());
    world.run(&["call", "buy", r#"["ann@erased"]"#]);
    world.run(&["call", "close", r#"["ann@erased"]"#]);
    let mut nodes = [0, 1, 2].map(|node| world.cluster.admin(node).url().to_owned());
    let (mut purge, second) = (world.command(&["purge"]), world.cluster.admin(1));
    let world = Arc::new(Mutex::new(Some(world)));
    let (shared, refill) = (Arc::clone(&world), std::sync::Once::new());
    nodes[1] = meddler::start(&second, move |request, forward| {
        if request.is_post_to("/v1/admin/purge") {
            refill.call_once(|| {
                let mut world = shared.lock().unwrap();
                let cluster = &mut world.as_mut().unwrap().cluster;
                cluster.kill(0);
                std::fs::remove_dir_all(cluster.node_directory(0).join("data")).unwrap();
                cluster.restart(0).unwrap();
                cluster.wait_until_agreed().unwrap();
            });
        }
        forward(&request)
    });
    succeeds(purge.env("WORLDKEEP_NODES", nodes.join(",")));
    let world = world.lock().unwrap().take().unwrap();
    assert_eq!(erased_values_on_disks(&world), [""; 0]);
}

#[test]
fn a_purge_that_a_proxy_makes_up_is_not_believed() {
    let world = World::start(options());
    let mut nodes = [0, 1, 2].map(|node| world.cluster.admin(node).url().to_owned());
    nodes[2] = meddler::start(&world.cluster.admin(2), |request, forward| {
        match request.is_post_to("/v1/admin/purge") {
            true => Some(meddler::Message::answer(200, r#"{"kept": []}"#)),
            false => forward(&request),
        }
    });
    let ended = world
        .command(&["purge"])
        .env("WORLDKEEP_NODES", nodes.join(","))
        .output()
        .unwrap();
    let said = String::from_utf8_lossy(&ended.stderr);
    assert!(
        ended.status.code() == Some(3) && said.contains("voter 3: "),
        "{said}"
    );

    let answer = world.cluster.admin(0).post("/v1/admin/purge", &json!({}));
    assert_eq!(answer.ok(), Some(json!({})));
}
