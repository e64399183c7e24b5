//! `worldkeep changes` with filters.

mod random;

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::sync::LazyLock;

use serde_json::json;
use worldkeep_auth::{identity_of, player_identity};

use crate::archives::archive_place;
use crate::backups::EndOnDrop;
use crate::guild::{self, call, following, json_lines};
use crate::world::{World, eventually, fails, options, program, stopping_clients, succeeds};

static RELEASES: LazyLock<[Vec<u8>; 3]> =
    LazyLock::new(|| ["guild", "guild-renamed", "guild-next"].map(guild::build));

fn publish(world: &World, release: usize) {
    let mut options = stopping_clients();
    let consent = ["member", "item.shine", "relic.shine", "clients:smith"];
    options.consent.extend(consent.map(String::from));
    (world.cluster.admin(0).publish(&RELEASES[release], options)).unwrap();
}

fn store(world: &World, place: &str) {
    succeeds(&mut following(world, &["archive", place, "--once"]));
}

fn offsets(command: &mut Command) -> Vec<u64> {
    Vec::from_iter(
        json_lines(command)
            .iter()
            .map(|it| it["offset"].as_u64().unwrap()),
    )
}

#[test]
fn a_search_that_means_nothing_or_may_miss_something_fails() {
    let (world, (_directory, place)) = (guild::start(), archive_place());
    store(&world, &place);
    call(&world, "ann", "forge", json!([7]));
    guild::publish_next(&world);
    store(&world, &place);
    for (arguments, expected) in [
        (&["relic", "1"][..], "`relic` was `item`"),
        (&["item", "--where", "level = 1"], "until 3, --where"),
        (&["item", "--where", "colour = 1"], "colour"),
        (&["item", "--where", "worth > 1 LIMIT 1"], "LIMIT"),
        (
            &["item", "--where", "id IN (SELECT id FROM item)"],
            "other rows",
        ),
        (&["item", "x"], "not a key of"),
        (&["--call", "froge"], "no call `froge`"),
        (&["swords", "1"], "there is no table `swords`"),
        (&["--since", "1h", "--until", "2h"], "later than"),
        (&["--since", "3d"], "this history starts after offset 1"),
        (&["--until", "3d"], "this history starts after offset 1"),
        (&["--since", "0s"], "this history ends at offset 3"),
        (&["--call", "forge", "--after", "9"], "the latest is 3"),
    ] {
        fails(
            program(&["changes", "--backup", &place]).args(arguments),
            expected,
        );
    }
    let time_of_day = program(&["changes", "--backup", &place, "--until", "14:30:00"]).output();
    assert_eq!(time_of_day.unwrap().status.code(), Some(2));
}

#[test]
fn a_search_shows_only_the_matching_rows_of_a_commit_that_changed_several() {
    let (world, (directory, place)) = (guild::start(), archive_place());
    store(&world, &place);
    for worth in 1..=3 {
        call(&world, "ann", "forge", json!([worth]));
    }
    world.run(&["edit", "UPDATE item SET worth = 9 WHERE TRUE"]);
    store(&world, &place);
    let file = directory.path().join("backup").display().to_string();
    succeeds(&mut following(&world, &["backup", &file, "--keep-history"]));
    let feed = json_lines(&mut following(&world, &["changes", "--after", "1"]));
    let mut edit = feed[3].clone();
    let changes = edit["changes"].as_array_mut().unwrap();
    changes.retain(|it| it["before"]["worth"] == 2);
    assert_eq!(changes.len(), 1);
    let expected = [feed[1].clone(), edit];
    for source in [&place, &file] {
        let search = |filter: &[&str]| {
            json_lines(program(&["changes", "--after", "1", "--backup", source]).args(filter))
        };
        assert_eq!(search(&[]), feed);
        assert_eq!(search(&["item", "--where", "worth = 2"]), expected);
    }
    let mut by_subject = following(&world, &["changes", "--caller", "ann"]);
    assert_eq!(json_lines(&mut by_subject), feed[..3]);
}

#[test]
fn a_running_feed_ends_at_the_publish_that_drops_the_column_of_its_condition() {
    let world = guild::start();
    publish(&world, 1);
    let offset = call(&world, "ann", "smith", json!([7, 1]));
    let arguments = [
        "changes",
        "item",
        "--where",
        "shine = 1",
        "--after",
        "2",
        "--follow",
    ];
    let mut command = following(&world, &arguments);
    let mut feed = EndOnDrop(
        command
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .spawn()
            .unwrap(),
    );
    let mut lines = BufReader::new(feed.0.stdout.take().unwrap()).lines();
    lines.next().unwrap().unwrap();
    publish(&world, 2);
    let status = eventually("the feed's end", || feed.0.try_wait().unwrap());
    let said = std::io::read_to_string(feed.0.stderr.take().unwrap()).unwrap();
    assert!(
        said.contains(&format!("another condition and --after {offset}")),
        "{said}"
    );
    assert!(status.code() == Some(1) && lines.next().is_none());
}

#[test]
fn a_search_by_key_keeps_to_one_row_as_the_feed_does() {
    let modules = ["grid", "grid-next"].map(guild::build);
    let (world, (_directory, place)) = (World::without_module(options()), archive_place());
    let admin = world.cluster.admin(0);
    admin.publish(&modules[0], guild::as_developer()).unwrap();
    store(&world, &place);
    for rows in [
        "cell (x, y, item) VALUES (1, 2, 'sword'), (2, 1, 'stick')",
        "slot (bag, pos, item) VALUES (1, 2, 'sword')",
        "mount (id, owner) VALUES (1, 2), (2, 1)",
        "hero (id, gold) VALUES (1, 7)",
    ] {
        world.run(&["edit", &format!("INSERT INTO {rows}")]);
    }
    admin.publish(&modules[1], guild::as_developer()).unwrap();
    world.run(&["edit", "DELETE FROM cell WHERE x = 1"]);
    world.run(&["edit", "DELETE FROM cell WHERE x = 2"]);
    world.run(&["edit", "DELETE FROM slot WHERE bag = 1"]);
    store(&world, &place);
    let search = |table, key| program(&["changes", table, key, "--backup", &place]);
    fails(&mut search("cell", "[1, 2]"), "names another row");
    fails(&mut search("mount", "1"), "another key");
    assert_eq!(
        offsets(&mut search("cell", r#"{"x": 1, "y": 2}"#)),
        [2, 6, 7]
    );
    assert_eq!(
        offsets(&mut search("slot", r#"{"bag": 1, "pos": 2}"#)),
        [3, 6, 9]
    );
}

#[test]
fn a_search_by_key_notices_that_an_archives_first_commit_gave_its_row_another_key() {
    let modules = ["grid", "grid-next"].map(guild::build);
    let (world, (_directory, place)) = (World::without_module(options()), archive_place());
    let admin = world.cluster.admin(0);
    admin.publish(&modules[0], guild::as_developer()).unwrap();
    let rows = "INSERT INTO mount (id, owner) VALUES (1, 2), (2, 1)";
    world.run(&["edit", rows]);
    world.run(&["edit", "INSERT INTO hero (id, gold) VALUES (1, 7)"]);
    store(&world, &place);
    admin.publish(&modules[1], guild::as_developer()).unwrap();
    let ann = player_identity("ann").to_string();
    store(&world, &place);
    // The filter hides the publish itself.
    let search = ["changes", "mount", "1", "--caller", &ann];
    fails(program(&search).args(["--backup", &place]), "another key");
}

#[test]
fn a_subject_is_read_in_every_way_or_the_search_says_that_it_knows_no_such_player() {
    let (world, (directory, place)) = (guild::start(), archive_place());
    store(&world, &place);
    let account = "0002a1b2c3d4e5f60718293a4b5c6d7e";
    let offset = call(&world, account, "forge", json!([1]));
    call(&world, "ann", "forge", json!([2]));
    store(&world, &place);
    let file = directory.path().join("backup").display().to_string();
    succeeds(&mut following(&world, &["backup", &file, "--keep-history"]));
    for source in [&place, &file] {
        let search = |caller: &str| program(&["changes", "--caller", caller, "--backup", source]);
        assert_eq!(offsets(&mut search(account)), [offset]);
        assert_eq!(
            offsets(&mut search(&player_identity(account).to_string())),
            [offset]
        );
        assert_eq!(offsets(search(account).args(["--after", "2"])), [0; 0]);
        assert_eq!(offsets(search("ann").args(["--after", "3"])), [0; 0]);
        fails(&mut search("108234567890"), "OpenID Connect");
        fails(search("108234567890").arg("--follow"), "OpenID Connect");
        let unseen = account.replace('2', "3");
        fails(&mut search(&unseen), "OpenID Connect");
        fails(search(&unseen).arg("--follow"), "OpenID Connect");
        assert_eq!(offsets(&mut search(&format!("id:{unseen}"))), [0; 0]);
        let marked = format!("id:{}", player_identity(account));
        assert_eq!(offsets(&mut search(&marked)), [offset]);
    }

    let follow = ["changes", "--follow", "--backup", &file, "--caller", "ann"];
    assert_eq!(offsets(&mut program(&follow)).len(), 1);

    // A node's file names the providers.
    let issuer = "https://id.example.invalid";
    let path = world.cluster.node_directory(0).join("node.toml");
    let provider = format!("\n[[sign_in.oidc]]\nissuer = \"{issuer}\"\naudience = \"game\"\n");
    std::fs::write(&path, std::fs::read_to_string(&path).unwrap() + &provider).unwrap();
    let identity = identity_of(issuer, "108234567890").to_string();
    world.run(&["call", "forge", "[3]", "--as", &identity]);
    let mut search = following(&world, &["changes", "--caller", "108234567890"]);
    assert_eq!(offsets(&mut search), [4]);
}

#[test]
fn a_search_of_a_quiet_world_succeeds_up_to_the_present_and_no_further() {
    let (world, (directory, place)) = (guild::start(), archive_place());
    store(&world, &place);
    let offset = call(&world, "ann", "forge", json!([1]));
    let file = directory.path().join("backup").display().to_string();
    for source in [None, Some(&place), Some(&file)] {
        // The voters' agreed time may trail this clock a little.
        let now = jiff::Timestamp::now();
        std::thread::sleep(std::time::Duration::from_secs(1));
        let search = |until: jiff::Timestamp| {
            let words = ["changes", "--call", "forge", "--until", &until.to_string()];
            match source {
                Some(path) => program(&[&words[..], &["--backup", path]].concat()),
                None => following(&world, &words),
            }
        };
        match source {
            Some(path) if *path == place => store(&world, &place),
            Some(_) => _ = succeeds(&mut following(&world, &["backup", &file, "--keep-history"])),
            None => {}
        }
        assert_eq!(offsets(&mut search(now)), [offset]);
        fails(
            &mut search(now + std::time::Duration::from_hours(2)),
            "there may be more",
        );
    }
}

#[test]
fn a_guest_is_found_by_its_tokens_subject() {
    let world = guild::start();
    let subject = worldkeep_auth::guest_subject(&Default::default());
    let identity = identity_of("worldkeep:guest", &subject).to_string();
    world.run(&["call", "forge", "[3]", "--as", &identity]);
    let mut search = following(&world, &["changes", "--caller", &subject]);
    assert_eq!(offsets(&mut search), [2]);
}

#[test]
fn a_publish_that_is_an_archives_first_commit_says_what_it_renamed_and_dropped() {
    let (world, (_directory, place)) = (guild::start(), archive_place());
    store(&world, &place);
    guild::publish_next(&world);
    store(&world, &place);
    let lines = json_lines(&mut program(&["changes", "relic", "1", "--backup", &place]));
    assert_eq!(lines[0]["renamed"], json!({ "item": "relic" }));
    assert_eq!(lines[0]["dropped"], json!(["member"]));
}

#[test]
fn a_search_of_the_index_lists_the_rows_that_a_publish_converted() {
    let (world, (_directory, place)) = (guild::start(), archive_place());
    store(&world, &place);
    call(&world, "ann", "forge", json!([7]));
    guild::publish_next(&world);
    store(&world, &place);
    let search = ["changes", "item", "1", "--backup", &place];
    let feed = json_lines(program(&search).args(["--after", "1"]));
    assert_eq!(json_lines(&mut program(&search)), feed);
}

#[test]
fn a_table_that_is_left_out_of_the_index_is_still_found_by_its_name() {
    let (world, (_directory, place)) = (guild::start(), archive_place());
    let store = || {
        succeeds(&mut following(
            &world,
            &["archive", &place, "--once", "--unindexed", "item"],
        ))
    };
    store();
    call(&world, "ann", "forge", json!([7]));
    call(&world, "ann", "join", json!(["Ann"]));
    store();
    for (table, name) in [(&[][..], "join"), (&["item"], "forge")] {
        let mut search = program(&["changes", "--caller", "ann", "--backup", &place]);
        let lines = json_lines(search.args(table));
        assert!(
            matches!(&lines[..], [only] if only["call"] == name),
            "{lines:?}"
        );
        let said = String::from_utf8(search.output().unwrap().stderr).unwrap();
        assert!(said.contains("index leaves out `item`"), "{said}");
    }
}
