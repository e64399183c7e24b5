//! `worldkeep changes` with filters.

use serde_json::{Value, json};
use worldkeep_auth::player_identity;

use crate::archives::archive_place;
use crate::guild::{self, call, following, json_lines};
use crate::world::{fails, program, succeeds};

const PLAYERS: [&str; 3] = ["ann", "bob", "cy"];

type Test = Box<dyn Fn(&Value) -> bool>;

/// A search, as the command's arguments and as a plain filter of the whole feed.
struct Search {
    arguments: Vec<String>,
    has_commit: Vec<Test>,
    has_row: Vec<Test>,
    is_of_items: bool,
}

impl Search {
    fn random(rng: &mut fastrand::Rng, feed: &[Value]) -> Search {
        let (mut arguments, is_of_items) = (Vec::<String>::new(), rng.bool());
        let (mut has_commit, mut has_row) = (Vec::<Test>::new(), Vec::<Test>::new());
        let mut player = || player_identity(PLAYERS[rng.usize(..3)]).to_string();
        let (owner, caller) = (player(), player());
        if is_of_items {
            arguments.push("item".into());
            let (id, worth) = (rng.u64(1..20), rng.i64(0..5));
            if rng.u8(..3) == 0 {
                arguments.push(id.to_string());
                has_row.push(Box::new(move |row| row["id"] == id));
            }
            let conditions: [(String, Test); 3] = [
                (
                    format!("worth > {worth}"),
                    Box::new(move |row| row["worth"].as_i64() > Some(worth)),
                ),
                (
                    format!("id IN (2, {id}) OR worth = {worth}"),
                    Box::new(move |row| row["id"] == 2 || row["id"] == id || row["worth"] == worth),
                ),
                (
                    format!("owner = '{owner}'"),
                    Box::new(move |row| row["owner"] == owner),
                ),
            ];
            if let Some((text, holds)) = conditions.into_iter().nth(rng.usize(..4)) {
                arguments.extend(["--where".into(), text]);
                has_row.push(holds);
            }
        }
        if rng.u8(..3) == 0 {
            arguments.extend(["--caller".into(), caller.clone()]);
            has_commit.push(Box::new(move |line| line["caller"] == caller));
        }
        // A replay that ends before the publish would not know `melt`.
        if let Some(&name) = ["forge", "join"].get(rng.usize(..6)) {
            arguments.extend(["--call".into(), name.into()]);
            has_commit.push(Box::new(move |line| line["call"] == name));
        }
        let time = |line: &Value| {
            line["time"]
                .as_str()
                .unwrap()
                .parse::<jiff::Timestamp>()
                .unwrap()
        };
        // The name `item` is known only before the publish.
        let since = time(&feed[rng.usize(1..feed.len() / 3)]);
        let until = time(&feed[rng.usize(feed.len() / 3..feed.len())]);
        arguments.extend(["--until".into(), until.to_string()]);
        has_commit.push(Box::new(move |line| time(line) <= until));
        if rng.bool() {
            arguments.extend(["--since".into(), since.to_string()]);
            has_commit.push(Box::new(move |line| time(line) >= since));
        }
        Search {
            arguments,
            has_commit,
            has_row,
            is_of_items,
        }
    }

    fn expected(&self, feed: &[Value]) -> Vec<Value> {
        let has_row = |row: &Value| !row.is_null() && self.has_row.iter().all(|it| it(row));
        let has_change = |change: &Value| {
            !self.is_of_items
                || change["table"] != "member"
                    && (has_row(&change["before"]) || has_row(&change["after"]))
        };
        let lines = feed
            .iter()
            .filter(|line| self.has_commit.iter().all(|it| it(line)));
        let lines = lines.cloned().filter_map(|mut line| {
            // A search does not list the rows that a publish converted.
            let is_publish = line["cause"] == "publish";
            let changes = line["changes"].as_array_mut().unwrap();
            changes.retain(|it| !is_publish && has_change(it));
            (is_publish || !changes.is_empty()).then_some(line)
        });
        lines.collect()
    }
}

#[test]
fn a_search_of_the_index_or_of_the_log_finds_what_a_plain_filter_of_the_feed_does() {
    let (world, (directory, place)) = (guild::start(), archive_place());
    let mut rng = fastrand::Rng::with_seed(1);
    let store = || succeeds(&mut following(&world, &["archive", &place, "--once"]));
    store();
    for number in 0..30 {
        let player = PLAYERS[rng.usize(..3)];
        match number % 3 {
            0 => call(&world, player, "join", json!([format!("member {number}")])),
            _ => call(&world, player, "forge", json!([rng.i64(0..5)])),
        };
    }
    world.run(&[
        "edit",
        "UPDATE item SET worth = 4 WHERE id < 9",
        "--by",
        "dee",
    ]);
    store();
    guild::publish_next(&world);
    for id in 1..15 {
        call(&world, PLAYERS[rng.usize(..3)], "melt", json!([id]));
    }
    store();
    let feed = json_lines(&mut following(&world, &["changes", "--after", "1"]));
    assert_eq!(
        json_lines(&mut program(&["changes", "--backup", &place])),
        feed
    );
    let file = directory.path().join("backup").display().to_string();
    succeeds(&mut following(&world, &["backup", &file, "--keep-history"]));

    let mut lines = 0;
    for _ in 0..60 {
        let search = Search::random(&mut rng, &feed);
        let expected = search.expected(&feed);
        lines += expected.len();
        for source in [&place, &file] {
            let mut command = program(&["changes", "--after", "1", "--backup", source]);
            assert_eq!(
                json_lines(command.args(&search.arguments)),
                expected,
                "{command:?}"
            );
        }
    }
    assert!(lines > 300, "{lines}");
    let by_ann = ["changes", "--caller", "ann"];
    assert_eq!(
        json_lines(&mut following(&world, &by_ann)),
        json_lines(program(&by_ann).args(["--backup", &place]))
    );

    for (arguments, expected) in [
        (&["relic", "1"][..], "`relic` was `item`"),
        (&["item", "--where", "level = 1"], "until 33, --where"),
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
    ] {
        fails(
            program(&["changes", "--backup", &place]).args(arguments),
            expected,
        );
    }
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
