//! `EXPLAIN` shows an administrator how a player's query is answered.

use crate::row;
use crate::stage::{ADMIN, Stage, identity};
use crate::tables::{game, numbers, schema};
use worldkeep_protocol::Query;

fn explained(stage: &mut Stage, query: impl Into<Query>) -> String {
    stage.ask(ADMIN, query).unwrap().join("\n")
}

#[track_caller]
fn assert_has(text: &str, parts: &[&str]) {
    assert!(parts.iter().all(|part| text.contains(part)), "{text}");
}

#[test]
fn it_names_the_index_that_is_used_and_the_one_that_is_lacking() {
    let mut stage = Stage::new(schema([
        numbers("chat", "id channel time").hashed("channel")
    ]));
    stage.fill("chat", 300, |n| row![n, n % 3, n]);
    let latest = "explain SELECT * FROM chat WHERE channel = 1 ORDER BY time DESC LIMIT 5";
    let parts = [
        "by the hash index (channel): up to 100 rows",
        "an ordered index on (channel, time)",
        "returns 5 rows",
    ];
    assert_has(&explained(&mut stage, latest), &parts);
    let scan = explained(&mut stage, "EXPLAIN SELECT * FROM chat WHERE time > 7");
    assert_has(
        &scan,
        &[
            "the whole table: up to 300 rows",
            "an ordered index on (time)",
        ],
    );
    assert!(
        !explained(&mut stage, "EXPLAIN SELECT * FROM chat WHERE id IN (1, 2)").contains(" on (")
    );
}

#[test]
fn it_shows_a_rule_for_the_connection_that_is_named_and_never_to_a_player() {
    let mut stage = Stage::new(game());
    stage.put("player", row![identity(1), 7]);
    stage.put("item", row![1, 7, 1]);
    let query = Query::new("EXPLAIN SELECT * FROM item");
    assert_has(
        &explained(&mut stage, query.clone()),
        &["rule follows", "nothing:", "returns 0 rows"],
    );
    let theirs = explained(&mut stage, query.clone().bind("viewer", identity(1)));
    assert_has(&theirs, &["by the hash index (owner)", "returns 1 rows"]);
    assert!(
        stage
            .ask(1, query)
            .unwrap_err()
            .reason
            .contains("administrator")
    );
    assert_has(
        &explained(&mut stage, "EXPLAIN SELECT * FROM player"),
        &["returns 1 rows"],
    );
    assert!(stage.ask(ADMIN, "EXPLAIN SELECT * FROM nothing").is_err());
}

#[test]
fn it_shows_why_a_query_is_refused() {
    let notice = numbers("notice", "id guild").rule("guild IN (SELECT guild + 0 FROM open)");
    let mut stage = Stage::new(schema([numbers("open", "id guild").private(), notice]));
    stage.fill("open", 20_000, |n| row![n, n]);
    let text = explained(&mut stage, "EXPLAIN SELECT * FROM notice");
    assert_has(&text, &["the whole table: up to 20000 rows", "refused: "]);
}

#[test]
fn it_names_the_indexes_that_a_subquery_lacks_to_be_shared() {
    let mut stage = Stage::new(schema([
        numbers("open", "id guild"),
        numbers("notice", "id club"),
    ]));
    let text = "EXPLAIN SELECT * FROM notice WHERE club IN (SELECT guild FROM open)";
    assert_has(
        &explained(&mut stage, text),
        &["an index on (guild)", "an index on (club)"],
    );
}
