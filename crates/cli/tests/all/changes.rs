//! `worldkeep changes`.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader};
use std::process::Stdio;

use serde_json::{Value, json};
use worldkeep_auth::player_identity;

use crate::archives::archive_place;
use crate::backups::{EndOnDrop, backup_place, follow, signal};
use crate::guild::{self, call, following, json_lines};
use crate::load::Load;
use crate::world::{World, eventually, fails, options, program, succeeds};

#[test]
fn a_row_is_followed_through_a_publish_in_the_world_and_in_its_backup() {
    let world = guild::start();
    let forged = call(&world, "ann", "forge", json!([7]));
    call(&world, "ann", "forge", json!([8]));
    call(&world, "ann", "join", json!(["Ann"]));
    guild::publish_next(&world);
    call(&world, "bob", "melt", json!([1]));

    let lines = json_lines(&mut following(
        &world,
        &["changes", "ITEM", "1", "--after", "1"],
    ));
    let [made, published, melted] = &lines[..] else {
        panic!("{lines:?}")
    };
    let (ann, bob) = (
        player_identity("ann").to_string(),
        player_identity("bob").to_string(),
    );
    let mut row = json!({ "id": 1, "owner": ann, "worth": 7 });
    assert_eq!(
        (&made["offset"], &made["call"]),
        (&json!(forged), &json!("forge"))
    );
    assert_eq!(
        made["changes"],
        json!([{ "table": "item", "before": null, "after": row }])
    );
    assert_eq!(published["renamed"], json!({ "item": "relic" }));
    assert_eq!(published["rewritten"], json!(["relic"]));
    assert_eq!(published["dropped"], json!(["member"]));
    row["level"] = json!(1);
    assert_eq!(
        melted["changes"],
        json!([{ "table": "relic", "before": row, "after": null }])
    );
    assert_eq!(
        (&melted["caller"], &melted["admin"]),
        (&json!(bob), &json!(false))
    );

    let directory = tempfile::tempdir().unwrap();
    let file = directory.path().join("backup").display().to_string();
    succeeds(&mut following(&world, &["backup", &file, "--keep-history"]));
    let all = json_lines(&mut following(&world, &["changes"]));
    assert_eq!(all.len(), 6);
    assert_eq!(
        json_lines(&mut program(&["changes", "--backup", &file])),
        all
    );

    let term = made["term"].as_str().unwrap();
    let rest = json_lines(&mut following(
        &world,
        &["changes", "--after", "2", "--term", term],
    ));
    assert_eq!(rest, all[2..]);
    for (arguments, expected) in [
        (
            &["--after", "2", "--term", "5"][..],
            "not in this world's past",
        ),
        (&["--after", "99"], "the latest is 6"),
        (&["swords"], "there is no table `swords`"),
        (&["item", "x"], "not a key of `item`"),
    ] {
        fails(following(&world, &["changes"]).args(arguments), expected);
    }
    world.run(&["purge"]);
    fails(
        &mut following(&world, &["changes", "--after", "2"]),
        "the oldest start is --after 6",
    );
}

#[test]
fn a_feed_has_every_commit_once_across_a_failover() {
    let mut world = World::start(options());
    let load = Load::start(&world);
    let mut command = following(
        &world,
        &["changes", "till", "busy", "--after", "1", "--follow"],
    );
    let mut feed = EndOnDrop(command.stdout(Stdio::piped()).spawn().unwrap());
    let mut lines = BufReader::new(feed.0.stdout.take().unwrap()).lines();
    let mut sales = 0;
    let mut read_up_to = |last| {
        while sales < last {
            let line: Value = serde_json::from_str(&lines.next().unwrap().unwrap()).unwrap();
            sales += 1;
            assert_eq!(line["changes"][0]["after"]["sales"], json!(sales));
        }
    };
    read_up_to(load.confirmed());
    let primary = world.cluster.primary().unwrap();
    world.cluster.kill(primary);
    load.goes_on();
    world.cluster.restart(primary).unwrap();
    load.finish(&mut world, primary);
    read_up_to(world.sales(primary, "busy"));
}

#[test]
fn a_hooks_changes_name_the_hook_and_its_player() {
    let (module, world) = (guild::build("club"), World::without_module(options()));
    (world.cluster.admin(0).publish(&module, Default::default())).unwrap();
    let _ann = world
        .connect(0, &world.cluster.player_token("ann"))
        .unwrap();
    let ann = player_identity("ann").to_string();
    world
        .cluster
        .admin(0)
        .call("kick", json!([ann, "bye"]))
        .unwrap();
    let told = eventually("the disconnect hook", || {
        let lines = json_lines(&mut following(
            &world,
            &["changes", "inside", &ann, "--after", "1"],
        ));
        let told = Vec::from_iter(
            lines
                .iter()
                .map(|line| json!([line["cause"], line["caller"]])),
        );
        (told.len() > 1).then_some(told)
    });
    assert_eq!(told, [json!(["connect", ann]), json!(["disconnect", ann])]);
}

#[test]
fn a_growing_backup_is_followed_until_it_ends() {
    let world = guild::start();
    let (_directory, file) = backup_place();
    let recorder = follow(&world, &file);
    let mut command = program(&["changes", "--backup", &file, "--follow"]);
    let mut feed = EndOnDrop(command.stdout(Stdio::piped()).spawn().unwrap());
    let mut lines = BufReader::new(feed.0.stdout.take().unwrap()).lines();
    for worth in 0..3 {
        let offset = call(&world, "ann", "forge", json!([worth]));
        let line: Value = serde_json::from_str(&lines.next().unwrap().unwrap()).unwrap();
        assert_eq!(line["offset"], json!(offset));
    }
    signal(&recorder, "INT");
    assert!(lines.next().is_none() && feed.0.wait().unwrap().success());
}

#[test]
fn a_feed_from_a_backup_fails_once_its_recorder_is_killed() {
    let world = guild::start();
    let (_directory, file) = backup_place();
    let recorder = follow(&world, &file);
    let mut command = program(&["changes", "--backup", &file, "--follow"]);
    command.stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut feed = EndOnDrop(command.spawn().unwrap());
    let mut lines = BufReader::new(feed.0.stdout.take().unwrap()).lines();
    let offset = call(&world, "ann", "forge", json!([7]));
    lines.next().unwrap().unwrap();
    signal(&recorder, "KILL");
    let status = eventually("its end", || feed.0.try_wait().unwrap());
    let said = std::io::read_to_string(feed.0.stderr.take().unwrap()).unwrap();
    let place = format!("to go on: --after {offset} --term");
    assert!(
        said.contains(&place) && said.contains("cut short"),
        "{said}"
    );
    assert!(!status.success());
    fails(&mut program(&["changes", "--backup", &file]), "cut short");
    let mut export = program(&["export", "item", "--format=jsonl", "--backup", &file]);
    fails(&mut export, &format!("give --offset {offset}"));
    assert_eq!(
        json_lines(export.arg(format!("--offset={offset}"))).len(),
        1
    );
}

#[test]
fn a_feed_goes_on_from_its_own_place_when_the_term_began_after_the_last_commit() {
    let world = guild::start();
    call(&world, "ann", "forge", json!([7]));
    world.run(&["hand-over"]);
    let said = following(&world, &["changes"]).output().unwrap().stderr;
    let said = String::from_utf8(said).unwrap();
    let (_, place) = said.split_once("to go on: ").unwrap();
    let go_on = || json_lines(following(&world, &["changes"]).args(place.split_whitespace()));
    assert_eq!(go_on().len(), 0);
    let mut wrong = following(&world, &["changes", "--after", "2", "--term", "5"]);
    fails(&mut wrong, "not in this world's past");
    world.run(&["edit", "DELETE FROM item WHERE id = 1"]);
    assert_eq!(go_on().len(), 1);
}

/// A world whose tables have gone from the `grid` module to `grid-next`, at offset 8.
fn migrated_grid() -> World {
    migrate_grid(World::without_module(options()))
}

fn migrate_grid(world: World) -> World {
    let modules = ["grid", "grid-next"].map(guild::build);
    let publish = |module| {
        world
            .cluster
            .admin(0)
            .publish(module, guild::as_developer())
    };
    publish(&modules[0]).unwrap();
    for rows in [
        "hero (id, gold) VALUES (1, 7), (2, 8), (3, 9)",
        "slot (bag, pos, item) VALUES (1, 2, 'sword')",
        "cell (x, y, item) VALUES (1, 2, 'sword'), (2, 1, 'stick')",
        "badge (id, name) VALUES (1, 'first')",
        "east (id) VALUES (1)",
        "west (id) VALUES (2)",
    ] {
        world.run(&["edit", &format!("INSERT INTO {rows}")]);
    }
    publish(&modules[1]).unwrap();
    world.run(&["edit", "DELETE FROM slot WHERE bag = 1"]);
    world.run(&["edit", "UPDATE cell SET item = 'blunt' WHERE x = 1"]);
    world.run(&["edit", "DELETE FROM cell WHERE x = 2"]);
    world
}

fn changes_of(world: &World, arguments: &[&str]) -> Vec<Value> {
    let lines = json_lines(following(world, &["changes"]).args(arguments));
    (lines
        .iter()
        .flat_map(|line| line["changes"].as_array().unwrap().clone()))
    .collect()
}

#[test]
fn a_copy_that_is_kept_from_the_feed_is_true_after_a_migration() {
    let world = migrated_grid();
    // The order of a row's fields means nothing.
    let sorted = |row: &Value| {
        let mut row = row.clone();
        row.sort_all_objects();
        row.to_string()
    };
    for first_name in ["hero", "slot", "cell", "badge", "west"] {
        let table = &*first_name.replace("west", "east");
        let mut copy = BTreeSet::new();
        for change in changes_of(&world, &[first_name]) {
            let [before, after] = ["before", "after"].map(|it| sorted(&change[it]));
            assert!(before == "null" || copy.remove(&before), "{change}");
            assert!(after == "null" || copy.insert(after), "{change}");
        }
        let rows = json_lines(&mut following(&world, &["export", table, "--format=jsonl"]));
        assert_eq!(copy, rows.iter().map(sorted).collect(), "{table}");
    }
}

#[test]
fn a_row_is_followed_to_a_new_form_of_its_key_or_the_feed_says_where_to_go_on() {
    let world = migrated_grid();
    let items = |arguments: &[&str]| -> Value {
        let changes = changes_of(&world, arguments).into_iter();
        (changes.map(|change| change["after"]["item"].clone())).collect()
    };
    let slot = items(&["slot", r#"{"bag": 1, "pos": 2}"#]);
    assert_eq!(slot, json!(["sword", "sword", null]));
    let renamed = following(&world, &["changes", "slot", r#"{"bag": 1, "pos": 2}"#]).output();
    let notes = String::from_utf8(renamed.unwrap().stderr).unwrap();
    assert!(notes.contains(r#"key is {"bag":1,"place":2}"#), "{notes}");
    let mut reordered = following(&world, &["changes", "cell", "[1, 2]"]);
    fails(
        &mut reordered,
        "give it as an object, and go on with --after 7",
    );
    assert_eq!(
        items(&["cell", r#"{"x": 1, "y": 2}"#]),
        json!(["sword", "blunt"])
    );
    let mut later = following(&world, &["changes", "slot", r#"{"bag": 1, "place": 2}"#]);
    fails(&mut later, "give it as it was then");
    assert_eq!(items(&["cell", "[2, 1]", "--after", "8"]), json!(["blunt"]));
    let mut lost = following(&world, &["changes", "badge", "1"]);
    fails(&mut lost, "the row's new key and --after 8");
}

#[test]
fn a_name_that_comes_or_passes_on_within_the_feed_ends_it_with_advice_that_works() {
    let world = migrated_grid();
    world.run(&["edit", "DELETE FROM far_east WHERE id = 1"]);
    fails(
        &mut following(&world, &["changes", "far_east"]),
        "`far_east` was `east`",
    );
    fails(
        &mut following(&world, &["changes", "east"]),
        "go on with `far_east` and --after 7",
    );
    let rest = json_lines(&mut following(
        &world,
        &["changes", "far_east", "--after", "7"],
    ));
    assert_eq!(rest[0]["renamed"]["east"], "far_east");
    let changes = Value::from_iter(rest.iter().map(|line| line["changes"].clone()));
    let deletion = json!({ "table": "far_east", "before": { "id": 1 }, "after": null });
    assert_eq!(changes, json!([[], [deletion]]));
}

#[test]
fn no_row_turns_into_another_when_a_conversion_changes_their_keys() {
    let world = migrated_grid();
    let mut lost = following(&world, &["changes", "hero", "3"]);
    fails(&mut lost, "the row's new key and --after 8");
    for change in changes_of(&world, &["hero"]) {
        assert!(change["before"].is_null() || change["after"].is_null());
    }
}

#[test]
fn a_search_of_an_archives_index_follows_converted_rows_and_keys_as_the_feed_does() {
    let (world, (_directory, place)) = (World::without_module(options()), archive_place());
    let store = |world: &World| succeeds(&mut following(world, &["archive", &place, "--once"]));
    store(&world);
    let world = migrate_grid(world);
    store(&world);
    for sought in [
        &[][..],
        &["hero"],
        &["hero", "3"],
        &["hero", "--where", "gold > 7"],
        &["slot", r#"{"bag": 1, "pos": 2}"#],
        &["cell", r#"{"x": 1, "y": 2}"#],
        &["cell", "[1, 2]"],
        &["badge", "1"],
        &["west"],
    ] {
        let [by_index, by_log] = [["--since", "1d"], ["--after", "0"]].map(|way| {
            let mut command = program(&["changes", "--backup", &place]);
            let output = command.args(sought).args(way).output().unwrap();
            (
                output.status.code(),
                String::from_utf8(output.stdout).unwrap(),
            )
        });
        assert!(!by_log.1.is_empty(), "{sought:?}");
        assert_eq!(by_index, by_log, "{sought:?}");
    }
}

#[test]
fn a_key_that_moves_under_a_new_name_is_told_from_one_that_is_renamed() {
    let modules = ["grid", "grid-next"].map(guild::build);
    let world = World::without_module(options());
    let admin = world.cluster.admin(0);
    admin.publish(&modules[0], guild::as_developer()).unwrap();
    for rows in [
        "pet (id, owner) VALUES (1, 2), (2, 1)",
        "mount (id, owner) VALUES (1, 2), (2, 1)",
        "chest (id, item) VALUES (1, 'sword'), (2, 'stick')",
        "hero (id, gold) VALUES (1, 7)",
    ] {
        world.run(&["edit", &format!("INSERT INTO {rows}")]);
    }
    let mut options = guild::as_developer();
    options.consent.push("pet.id".into());
    admin.publish(&modules[1], options).unwrap();
    world.run(&["edit", "UPDATE chest SET item = 'blunt' WHERE number = 1"]);
    for table in ["pet", "mount"] {
        let mut lost = following(&world, &["changes", table, "1"]);
        fails(&mut lost, "the row's new key and --after 6");
    }
    let changes = changes_of(&world, &["chest", "1"]).into_iter();
    let items: Value = changes.map(|it| it["after"]["item"].clone()).collect();
    assert_eq!(items, json!(["sword", "sword", "blunt"]));
}

#[test]
fn a_key_is_retyped_in_the_feed_as_the_publish_retyped_it() {
    let modules = ["grid", "grid-next"].map(guild::build);
    let world = World::without_module(options());
    let publish = |module| {
        world
            .cluster
            .admin(0)
            .publish(module, guild::as_developer())
    };
    publish(&modules[0]).unwrap();
    // The second name, read as hex, is the first one's bytes.
    let rows = "('ann', 'sword'), ('616e6e', 'stick')";
    world.run(&[
        "edit",
        &format!("INSERT INTO shop (name, item) VALUES {rows}"),
    ]);
    world.run(&["edit", "INSERT INTO hero (id, gold) VALUES (1, 7)"]);
    publish(&modules[1]).unwrap();
    world.run(&["edit", "UPDATE shop SET item = 'club' WHERE item = 'stick'"]);
    let items = |key: &str, after: &str| -> Value {
        let changes = changes_of(&world, &["shop", key, "--after", after]).into_iter();
        (changes.map(|change| change["after"]["item"].clone())).collect()
    };
    let mut twofold = following(&world, &["changes", "shop", "616e6e", "--after", "1"]);
    fails(&mut twofold, r#"has the key "363136653665""#);
    assert_eq!(items("363136653665", "4"), json!(["club"]));
    assert_eq!(items("ann", "1"), json!(["sword", "sword"]));
}

#[test]
fn a_feed_starts_from_a_status_unless_a_restore_has_erased_that() {
    let mut world = World::start(options());
    let (_directory, file) = backup_place();
    succeeds(&mut following(&world, &["backup", &file]));
    let status_between_two_sales = |world: &mut World| {
        call(world, "ann", "buy", json!(["stall"]));
        let status = world.cluster.wait_until_agreed().unwrap();
        call(world, "ann", "buy", json!(["stall"]));
        (status.offset, status.term.to_string(), status.full_term)
    };
    let feed = |world: &World, offset: u64, term: &str| {
        following(
            world,
            &["changes", "--after", &offset.to_string(), "--term", term],
        )
    };
    let (offset, count, term) = status_between_two_sales(&mut world);
    world.run_once_accepted(&["hand-over"]);
    for term in [&count, &term] {
        assert_eq!(json_lines(&mut feed(&world, offset, term)).len(), 1);
    }

    crate::rollbacks::empty_all(&mut world);
    world.run_once_accepted(&["restore", &file]);
    world.cluster.wait_until_serving().unwrap();
    let (new_offset, _, new_term) = status_between_two_sales(&mut world);
    assert_eq!(
        json_lines(&mut feed(&world, new_offset, &new_term)).len(),
        1
    );
    fails(&mut feed(&world, offset, &term), "not in this world's past");
}

#[test]
fn a_count_of_elections_does_not_carry_a_feed_into_another_history() {
    let mut world = World::start(options());
    let (_directory, file) = backup_place();
    succeeds(&mut following(&world, &["backup", &file]));
    world.run_once_accepted(&["hand-over"]);
    call(&world, "ann", "buy", json!(["erased"]));
    let erased = world.cluster.wait_until_agreed().unwrap();

    crate::rollbacks::empty_all(&mut world);
    world.run_once_accepted(&["restore", &file]);
    while world.cluster.wait_until_agreed().unwrap().term < erased.term {
        world.run_once_accepted(&["hand-over"]);
    }
    for _ in 0..2 {
        call(&world, "ann", "buy", json!(["stall"]));
    }
    let mut feed = following(&world, &["changes"]);
    feed.arg(format!("--after={}", erased.offset));
    fails(feed.arg(format!("--term={}", erased.term)), "full_term");
}
