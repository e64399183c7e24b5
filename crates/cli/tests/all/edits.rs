//! `worldkeep edit`.

use std::sync::atomic::{AtomicBool, Ordering};

use serde_json::{Value, json};
use worldkeep_protocol::{
    Action, ClientMessage, Edit, PATH, Query, Request, RowEdit, TableShape, VERSION,
};
use worldkeep_schema::{Codec, Identity, Schema};

use crate::guild::{self, call, following, json_lines};
use crate::sockets::hello;
use crate::world::{World, eventually, fails, refusal};

const INSERT: &str =
    "INSERT INTO member (id, name, gold, steps, luck, active, rank, friends) VALUES";

fn members(world: &World, columns: &str) -> Value {
    let text = format!("SELECT {columns} FROM member ORDER BY id");
    let offset = world.cluster.admin(0).call("forge", json!([0])).unwrap()["offset"].as_u64();
    world
        .cluster
        .admin(0)
        .query_from(offset.unwrap(), &text, json!({}))
        .unwrap()["rows"]
        .clone()
}

#[test]
fn each_edit_is_one_commit_under_its_authors_name() {
    let world = guild::start();
    let insert = format!(
        "{INSERT} (7, 'O''Neil', 5, 0, 1, TRUE, 'Novice', :none), (8, :name, 2 * 3, 0, -0.5, FALSE, :rank, :some)"
    );
    let parameters = json!({ "none": [], "some": [7], "name": "x'); --", "rank": { "Master": 3 } });
    world.run(&["edit", &insert, &parameters.to_string(), "--by", "dana"]);
    let update = "update Member set gold = gold + 10, motto = name where gold > 5; -- bonus";
    let tried = json_lines(&mut world.command(&["edit", update, "--dry-run"]));
    let token = world.run(&["token", "--admin", "eli"]);
    assert_eq!(
        json_lines(&mut world.command(&["edit", update, "--token", token.trim()])),
        tried
    );
    let after = json!({
        "id": 8, "name": "x'); --", "gold": 16, "steps": 0, "luck": -0.5, "active": false,
        "rank": { "Master": 3 }, "motto": "x'); --", "friends": [7],
    });
    assert_eq!(tried[0]["after"], after);
    world.run(&["edit", "DELETE FROM member WHERE name = 'nobody'"]);
    world.run(&["edit", "DELETE FROM member WHERE name = 'O''Neil'"]);

    let lines = json_lines(&mut following(&world, &["changes", "--after", "1"]));
    let told = |line: &Value| {
        json!([
            line["offset"],
            line["cause"],
            line["by"],
            line["changes"].as_array().unwrap().len()
        ])
    };
    let expected = json!([
        [2, "edit", "dana", 2],
        [3, "edit", "eli", 1],
        [4, "edit", "admin", 1]
    ]);
    assert_eq!(lines.iter().map(told).collect::<Value>(), expected);
    assert_eq!(lines[1]["changes"][0]["after"], after);
    call(&world, "ann", "join", json!(["Ann"]));
    assert_eq!(members(&world, "id"), json!([{ "id": 8 }, { "id": 9 }]));
}

#[test]
fn an_edit_that_cannot_be_made_whole_changes_nothing() {
    let world = guild::start();
    for name in ["a", "b", "c", "d", "e", "f"] {
        call(&world, name, "join", json!([name]));
    }
    call(&world, "f", "earn", json!([6, 1]));
    let before = members(&world, "*");
    let parameters = json!({ "none": [], "long": "x".repeat(60_000) }).to_string();
    let new = |id| format!("({id}, 'new {id}', 0, 0, 0, TRUE, 'Novice', :none)");
    for (text, expected) in [
        (
            &*format!("{INSERT} {}, {}", new(9), new(1)),
            "already has a row",
        ),
        (
            &format!("{INSERT} (9, name, 0, 0, 0, TRUE, 'Novice', :none)"),
            "cannot name a column",
        ),
        (&format!("{INSERT} (9)"), "8 values"),
        ("INSERT INTO member (id) VALUES (9)", "`name` needs a value"),
        ("UPDATE member SET name = 'same' WHERE TRUE", "unique index"),
        (
            "UPDATE member SET motto = :long WHERE TRUE",
            "more than the limit",
        ),
        (
            "UPDATE member SET gold = 10 - gold WHERE TRUE",
            "would be -1",
        ),
        (
            "UPDATE member SET gold = gold / 0 WHERE TRUE",
            "is divided by zero",
        ),
        ("UPDATE member SET gold = 1.5 WHERE TRUE", "would be 1.5"),
        ("UPDATE member SET gold = 'x' WHERE TRUE", "not of type"),
        ("UPDATE member SET gold = 1, gold = 2 WHERE TRUE", "twice"),
        (
            "UPDATE member SET id = 9 WHERE id = 1",
            "cannot change a key",
        ),
        ("UPDATE member SET gold = 0", "needs a WHERE"),
        ("DELETE FROM member WHERE TRUE LIMIT 1", "LIMIT"),
        (
            "DELETE FROM member WHERE id = 1; DELETE FROM item WHERE TRUE",
            "not supported",
        ),
        ("DELETE FROM member WHERE", "syntax error"),
        ("DELETE FROM $timers WHERE TRUE", "expected a name"),
        ("SELECT * FROM member", "an edit starts with"),
    ] {
        fails(&mut world.command(&["edit", text, &parameters]), expected);
    }
    let body = json!({ "statement": "DELETE FROM member WHERE TRUE" });
    assert_eq!(
        refusal(world.player(0, "a").post("/v1/admin/edit", &body)).0,
        403
    );
    assert_eq!(members(&world, "*"), before);
}

#[test]
fn an_update_loses_no_call_that_races_with_it() {
    let world = guild::start();
    call(&world, "ann", "join", json!(["Ann"]));
    let (stop, mut granted) = (AtomicBool::new(false), 0);
    let earned = std::thread::scope(|scope| {
        let player = scope.spawn(|| {
            let rounds = (0..).take_while(|_| !stop.load(Ordering::Relaxed));
            // Most calls change only the steps, which the edit does not name.
            let gold = rounds.map(|round| u64::from(round % 4 == 0));
            Vec::from_iter(gold.inspect(|gold| _ = call(&world, "ann", "earn", json!([1, gold]))))
        });
        let body = json!({ "statement": "UPDATE member SET gold = gold + 1000 WHERE id = 1" });
        for _ in 0..100 {
            let answer = world
                .cluster
                .admin(1)
                .post::<Value>("/v1/admin/edit", &body);
            granted += answer.map_or(0, |_| 1000);
        }
        stop.store(true, Ordering::Relaxed);
        player.join().unwrap()
    });
    assert!(granted > 0);
    let gold = 10 + granted + earned.iter().sum::<u64>();
    assert_eq!(
        members(&world, "gold, steps"),
        json!([{ "id": 1, "gold": gold, "steps": earned.len() }])
    );
}

/// Runs `edit` while a player does `play` over and over.
fn while_playing(play: impl Fn() + Sync, edit: impl FnOnce()) {
    std::thread::scope(|scope| {
        let (_editing, ended) = std::sync::mpsc::channel::<()>();
        let play = &play;
        scope.spawn(move || {
            while ended.try_recv() == Err(std::sync::mpsc::TryRecvError::Empty) {
                play();
            }
        });
        edit();
    });
}

fn post_edit(world: &World, statement: &str) -> Value {
    let body = json!({ "statement": statement });
    (world.cluster.admin(1).post("/v1/admin/edit", &body)).unwrap()
}

fn logged(world: &World, table: &str) -> Vec<Value> {
    json_lines(&mut following(world, &["changes", table, "--after", "1"]))
}

#[test]
fn an_edit_of_a_busy_row_gets_through_and_shows_what_the_log_has() {
    let world = guild::start();
    call(&world, "ann", "join", json!(["Ann"]));
    let mut answers = Vec::new();
    let earn = || _ = call(&world, "ann", "earn", json!([1, 1]));
    while_playing(earn, || {
        for column in ["gold", "luck"].repeat(20) {
            let statement = format!("UPDATE member SET {column} = {column} + 1000 WHERE id = 1");
            answers.push(post_edit(&world, &statement));
        }
    });
    let lines = logged(&world, "member");
    for answer in answers {
        let line = lines.iter().find(|it| it["offset"] == answer["offset"]);
        let change = &line.unwrap()["changes"][0];
        let rows = json!([{ "before": change["before"], "after": change["after"] }]);
        assert_eq!((&answer["count"], &answer["rows"]), (&json!(1), &rows));
    }
    let idle = post_edit(&world, "UPDATE member SET gold = gold WHERE TRUE");
    assert_eq!((&idle["count"], &idle["rows"]), (&json!(1), &json!([])));
}

#[test]
fn an_edit_goes_by_the_rows_and_the_subquery_of_its_own_offset() {
    let world = guild::start();
    call(&world, "ann", "join", json!(["Ann"]));
    // Each item is worth one more than the last, and the member's steps follow.
    let forge = || {
        let steps = members_steps(&world);
        call(&world, "ann", "forge", json!([steps + 1]));
        call(&world, "ann", "earn", json!([1, 0]));
    };
    forge();
    while_playing(forge, || {
        for _ in 0..60 {
            post_edit(
                &world,
                "DELETE FROM item WHERE worth NOT IN (SELECT steps FROM member)",
            );
        }
    });
    let (mut worths, mut steps) = (Vec::new(), json!(0));
    for line in json_lines(&mut following(&world, &["changes", "--after", "2"])) {
        let changes = line["changes"].as_array().unwrap();
        match line["call"].as_str() {
            Some("forge") => worths.push(changes[0]["after"]["worth"].clone()),
            Some(_) => steps = changes[0]["after"]["steps"].clone(),
            None => {
                let mut due = Vec::from_iter(worths.extract_if(.., |worth| *worth != steps));
                let mut deleted =
                    Vec::from_iter(changes.iter().map(|it| it["before"]["worth"].clone()));
                due.sort_by_key(Value::as_i64);
                deleted.sort_by_key(Value::as_i64);
                assert_eq!(deleted, due, "{line}");
            }
        }
    }
}

fn members_steps(world: &World) -> u64 {
    let admin = world.cluster.admin(0);
    let answer = admin.query_from(2, "SELECT steps FROM member", json!({}));
    answer.unwrap()["rows"][0]["steps"].as_u64().unwrap()
}

#[test]
fn only_a_new_id_below_the_top_of_its_range_raises_the_counter() {
    let world = guild::start();
    let new = |id| format!("({id}, 'new {id}', 0, 0, 0, TRUE, 'Novice', :none)");
    let insert = format!("{INSERT} {}, {}", new(u64::MAX - 9), new(7));
    world.run(&["edit", &insert, r#"{"none": []}"#]);
    let joined = world.player(0, "bo").call("join", json!(["Bo"])).unwrap();
    assert_eq!(joined["value"], 8);
}

#[test]
fn a_name_that_is_not_the_tokens_is_not_shown() {
    let world = guild::start();
    let token = world.run(&["token", "--admin", "mallory"]);
    call(&world, "ann", "join", json!(["Ann"]));
    let (mut socket, _) =
        tungstenite::connect(format!("{}{PATH}", world.cluster.urls()[0])).unwrap();
    socket
        .send(hello(VERSION, token.trim().into(), None))
        .unwrap();
    socket.read().unwrap();
    for (sequence, by) in [(1, "dana"), (2, "mallory")] {
        let action = Action::Statement {
            statement: Box::new(Query::new("UPDATE member SET gold = gold + 1 WHERE TRUE")),
            by: by.into(),
            dry_run: false,
        };
        let request = ClientMessage::Request(Request {
            sequence,
            acknowledged: 0,
            mark: None,
            action,
            counted_ms: 0,
            floats: false,
            fingerprint: 0,
        });
        socket.send(request.to_bytes().into()).unwrap();
    }
    let lines = eventually("the edits", || {
        Some(logged(&world, "member")).filter(|it| it.len() == 3)
    });
    assert_eq!(
        json!([lines[1]["by"], lines[2]["by"]]),
        json!([null, "mallory"])
    );
}

#[test]
fn the_writer_trusts_no_byte_of_an_edit() {
    let mut world = guild::start();
    let admin = world.cluster.admin(0);
    let schema = Schema::from_bytes(&admin.get_bytes("/v1/schema?binary=true").unwrap()).unwrap();
    let shape = TableShape::whole(schema.table_named("item").unwrap());
    let send = |shape: &TableShape, rows| {
        let edit = Edit {
            rows,
            compared: vec![2, 999],
            ..Edit::of(shape.clone())
        };
        let id = crate::http::open_stream(&admin)(1);
        admin.post_bytes::<Value>(
            &format!("/v1/admin/import?request_id={id}"),
            &edit.to_bytes(),
        )
    };
    let item = |id: u64, worth: i64| (id, Identity([1; 16]), worth).to_bytes();
    let update = |old, new| RowEdit::Update { old, new };
    send(&shape, vec![RowEdit::Insert(item(1, 5))]).unwrap();
    let mut wrong = vec![
        update(item(1, 5), item(2, 5)),
        update(item(1, 6), item(1, 7)),
        RowEdit::Delete(item(2, 5)),
    ];
    for bytes in [
        Vec::new(),
        vec![1],
        vec![0xff; 30],
        [item(1, 5), vec![0]].concat(),
    ] {
        let kinds = [
            RowEdit::Insert,
            RowEdit::Ensure,
            RowEdit::Upsert,
            RowEdit::Delete,
        ];
        wrong.extend(kinds.map(|kind| kind(bytes.clone())));
        wrong.extend([update(item(1, 5), bytes.clone()), update(bytes, item(1, 5))]);
    }
    for row in wrong {
        let rows = vec![RowEdit::Insert(item(9, 9)), row.clone()];
        assert_eq!(refusal(send(&shape, rows)).0, 409, "{row:?}");
    }
    let other = TableShape {
        key: vec![77],
        ..shape.clone()
    };
    assert_eq!(
        refusal(send(&other, vec![RowEdit::Delete(item(1, 5))])).0,
        409
    );
    let many = vec![RowEdit::Upsert(item(1, 5)); Edit::ROWS_MAX + 1];
    assert_eq!(refusal(send(&shape, many)).0, 400);
    assert_eq!(world.cluster.wait_until_agreed().unwrap().offset, 2);
}
