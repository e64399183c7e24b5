//! Guesses at a hidden value, where the random test of equal work does not go.
//!
//! Those that are expected to fail are known issues: see `journal/bugs/a-guess-can-still-be-timed.md`.

use crate::row;
use crate::stage::{Stage, identity};
use crate::tables::{numbers, schema, table};
use std::time::Duration;
use worldkeep_protocol::QueryId;
use worldkeep_schema::Type;

const GUESS: &str = "SELECT * FROM note WHERE code = 4711";

/// `work_with` is given the hidden code.
fn assert_equal_work(work_with: impl Fn(u32) -> usize) {
    let [right, wrong] = [4711, 4712].map(work_with);
    assert_eq!(right, wrong, "the guess changed the work");
}

/// Each player from 10 on is alone in the guild that has its number.
fn guilds(count: u32) -> Stage {
    let note = numbers("note", "id guild code").hashed("code");
    let columns = [
        ("id", Type::U32),
        ("who", Type::Identity),
        ("guild", Type::U32),
    ];
    let mut stage = Stage::new(schema([
        note.rule("guild IN (SELECT guild FROM member WHERE who = :viewer)"),
        table("member", &columns).private().hashed("who"),
        numbers("lock", "id code").hashed("code"),
    ]));
    stage.fill("member", count, |n| row![10 + n, identity(10 + n), 10 + n]);
    stage
}

fn resume_after_leaving(wait: Duration) {
    assert_equal_work(|code| {
        let mut stage = guilds(1);
        let from = stage.world.offset();
        stage.commit(|writes| writes.delete("member", 10));
        stage.put("note", row![1, 10, code]);
        stage.pass(wait);
        let queries = [(QueryId(0), format!("{GUESS} LIMIT 1").as_str().into())];
        stage.work(|stage| assert!(stage.resume(10, &queries, from).unwrap().is_some()))
    });
}

#[test]
fn a_resume_long_after_leaving_tries_no_later_value() {
    resume_after_leaving(Duration::from_secs(6));
}

#[test]
#[should_panic(expected = "the guess changed the work")]
fn a_resume_just_after_leaving_tries_no_later_value() {
    resume_after_leaving(Duration::from_secs(4));
}

#[test]
#[should_panic(expected = "the guess changed the work")]
fn the_commit_that_ends_a_permission_tries_none_of_its_own_values() {
    assert_equal_work(|code| {
        let mut stage = guilds(1);
        stage.set(10, 0, GUESS).unwrap();
        let before = stage.views.commit_work();
        stage.commit(|writes| {
            writes.delete("member", 10);
            writes.put("note", row![1, 10, code]);
        });
        assert!(stage.caches[&10].rows().is_empty());
        stage.views.commit_work() - before
    });
}

fn join_in_a_commit(watchers: u32) {
    assert_equal_work(|code| {
        let mut stage = guilds(watchers);
        stage.put("note", row![1, 99, code]);
        let text = "SELECT n.* FROM note n JOIN lock l ON l.code = n.code";
        (10..10 + watchers).for_each(|client| stage.set(client, 0, text).unwrap());
        stage.work(|stage| stage.put("lock", row![1, 4711]))
    });
}

#[test]
fn a_join_under_16_keys_passes_no_hidden_row() {
    join_in_a_commit(16);
}

#[test]
#[should_panic(expected = "the guess changed the work")]
fn a_join_under_17_keys_passes_no_hidden_row() {
    join_in_a_commit(17);
}

/// Room 7 has so many notes that they linger in the indexes once it is closed.
fn rooms() -> Stage {
    let note = numbers("note", "id room author code").hashed("code");
    let rule = "room NOT IN (SELECT id FROM closed) AND author NOT IN (SELECT id FROM banned)";
    let mut stage = Stage::new(schema([
        note.rule(rule),
        numbers("closed", "id").private(),
        numbers("banned", "id").private(),
    ]));
    stage.fill("note", 2000, |n| row![n, 7, 1, 0]);
    stage
}

fn write_while_closing(room: u32) {
    assert_equal_work(|code| {
        let mut stage = rooms();
        stage.put("closed", row![if room == 7 { 8 } else { 7 }]);
        stage.commit(|writes| {
            writes.put("closed", row![room]);
            writes.put("note", row![1, 7, 1, code]);
        });
        stage.real_work(1, GUESS.into()).unwrap()
    });
}

#[test]
fn a_value_that_is_written_beside_another_change_of_permission_does_not_linger() {
    write_while_closing(8);
}

#[test]
#[should_panic(expected = "the guess changed the work")]
fn a_value_that_is_written_by_the_commit_that_hides_it_does_not_linger() {
    write_while_closing(7);
}

#[test]
fn a_value_that_is_written_before_refiling_has_ended_does_not_linger() {
    assert_equal_work(|code| {
        let mut stage = rooms();
        stage.delays_filing = true;
        stage.put("closed", row![7]);
        stage.put("note", row![1000, 7, 1, code]);
        stage.world.file_rows(usize::MAX);
        stage.real_work(1, GUESS.into()).unwrap()
    });
}

#[test]
#[should_panic(expected = "the guess changed the work")]
fn a_row_that_was_never_shown_does_not_begin_to_linger() {
    assert_equal_work(|code| {
        let mut stage = rooms();
        stage.put("banned", row![2]);
        stage.put("closed", row![7]);
        stage.put("note", row![5000, 7, 2, code]);
        stage.commit(|writes| writes.delete("banned", 2));
        stage.real_work(1, GUESS.into()).unwrap()
    });
}
