//! Guesses at a hidden value, where the random test of equal work does not go.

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
fn a_resume_just_after_leaving_tries_no_later_value() {
    resume_after_leaving(Duration::from_secs(4));
}

#[test]
fn the_commit_that_ends_a_permission_tries_none_of_its_own_values() {
    assert_equal_work(|code| {
        let mut stage = guilds(1);
        stage.set(10, 0, GUESS).unwrap();
        let before = stage.commit_work();
        stage.commit(|writes| {
            writes.delete("member", 10);
            writes.put("note", row![1, 10, code]);
        });
        assert!(stage.caches[&10].rows().is_empty());
        stage.commit_work() - before
    });
}

/// Each shape of query that can hold a guess.
const GUESSES: [&str; 5] = [
    GUESS,
    "SELECT * FROM note WHERE code BETWEEN 100 AND 4711",
    "SELECT * FROM note WHERE code = 4711 ORDER BY id DESC LIMIT 1",
    "SELECT l.* FROM lock l JOIN note n ON l.code = n.code",
    "SELECT l.* FROM lock l JOIN note n ON l.code >= n.code WHERE n.id = 1 AND n.code = 4711",
];

#[test]
fn a_commit_that_opens_or_closes_a_key_tries_only_the_side_that_is_shown() {
    for (text, opens) in GUESSES.iter().flat_map(|it| [(it, false), (it, true)]) {
        assert_equal_work(|code| {
            let mut stage = guilds(1);
            let (guild, [old, new]) = if opens {
                (99, [code, 1])
            } else {
                (10, [1, code])
            };
            stage.put("lock", row![1, 4711]);
            stage.put("note", row![1, guild, old]);
            stage.set(10, 0, *text).unwrap();
            let before = stage.commit_work();
            stage.commit(|writes| {
                writes.put("member", row![10, identity(10), 99]);
                writes.put("note", row![1, guild, new]);
            });
            assert!(stage.evicted.is_empty() && stage.caches[&10].rows().is_empty());
            stage.commit_work() - before
        });
    }
}

#[test]
fn a_read_that_a_lost_permission_overtakes_tries_no_later_value() {
    assert_equal_work(|code| {
        let mut stage = guilds(1);
        stage.fill("note", 20_000, |n| row![n, 10, n % 2 * 9000]);
        let query = "SELECT * FROM note WHERE code IN (0, 4711, 9000)".into();
        let mut has_left = false;
        let leave = |stage: &mut Stage| {
            if !std::mem::replace(&mut has_left, true) {
                stage.commit(|writes| writes.delete("member", 10));
                stage.put("note", row![50_000, 10, code]);
            }
        };
        let work =
            stage.work(|it| assert_eq!(it.rows_while(10, &query, leave).unwrap().count, 20_000));
        assert!(has_left);
        work
    });
}

#[test]
fn a_join_under_many_keys_looks_only_under_those_with_its_value() {
    for text in [
        "SELECT n.* FROM note n JOIN lock l ON l.code = n.code",
        "SELECT l.* FROM lock l JOIN note n ON l.code = n.code",
    ] {
        let mut stage = guilds(500);
        stage.fill("note", 500, |n| row![n, 10 + n, n]);
        (10..510).for_each(|client| stage.set(client, 0, text).unwrap());
        // It has so many values in turn that they are listed afresh.
        (4600..=4711).for_each(|code| stage.put("note", row![400, 410, code]));
        for (code, client) in [(300, 310), (4711, 410)] {
            let work = stage.work(|stage| stage.put("lock", row![1, code]));
            assert!(work < 1000, "{work}: {text}");
            let holders = stage.caches.iter().filter(|it| !it.1.rows().is_empty());
            assert_eq!(Vec::from_iter(holders.map(|it| *it.0)), [client]);
        }
    }
}

fn join_in_a_commit(subscribers: u32) {
    assert_equal_work(|code| {
        let mut stage = guilds(subscribers);
        stage.put("note", row![1, 99, code]);
        let text = "SELECT n.* FROM note n JOIN lock l ON l.code = n.code";
        (10..10 + subscribers).for_each(|client| stage.set(client, 0, text).unwrap());
        stage.work(|stage| stage.put("lock", row![1, 4711]))
    });
}

#[test]
fn a_join_under_16_keys_passes_no_hidden_row() {
    join_in_a_commit(16);
}

#[test]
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

#[test]
fn a_key_that_is_gained_after_a_ban_leads_to_none_of_its_rows() {
    for delays_filing in [false, true] {
        assert_equal_work(|code| {
            let note = numbers("note", "id guild author code").hashed("code").rule(
                "guild IN (SELECT guild FROM member WHERE who = :viewer) \
                 AND author NOT IN (SELECT id FROM banned)",
            );
            let member = table("member", &[("who", Type::Identity), ("guild", Type::U32)]);
            let mut stage = Stage::new(schema([
                note,
                member.private(),
                numbers("banned", "id").private(),
            ]));
            stage.fill("note", 2000, |n| row![n, 7, 1, code]);
            stage.delays_filing = delays_filing;
            stage.put("banned", row![1]);
            stage.put("member", row![identity(1), 7]);
            stage.real_work(1, GUESS.into()).unwrap()
        });
    }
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
