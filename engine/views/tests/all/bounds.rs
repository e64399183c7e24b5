//! Work is counted by the bytes that it handles, so that slices are short and memory is bounded.

use crate::row;
use crate::stage::{SLICE_WORK_MAX, Stage};
use crate::tables::{numbers, schema, table};
use worldkeep_protocol::{QueryChange, QueryErrorKind, QueryId};
use worldkeep_schema::{Type, Value};

/// Its `tiles` come to 64 MiB, which is more than a request may keep.
fn chunks(rule: Option<&str>) -> Stage {
    let columns = [("id", Type::U32), ("tiles", Type::Bytes)];
    let chunk = rule
        .into_iter()
        .fold(table("chunk", &columns), |it, rule| it.rule(rule));
    let mut stage = Stage::new(schema([chunk.hashed("tiles")]));
    for first in (0..16_384).step_by(32) {
        let tiles = |n: u32| Value::Bytes(n.to_be_bytes().repeat(1024));
        stage.commit(|writes| {
            (first..first + 32).for_each(|n| writes.put("chunk", row![n, tiles(n)]))
        });
    }
    stage
}

#[test]
fn long_values_that_are_copied_and_not_returned_count_toward_the_limit() {
    for rule in [None, Some("id < 9000")] {
        let mut stage = chunks(rule);
        for text in [
            "SELECT id FROM chunk ORDER BY tiles",
            "SELECT id FROM chunk ORDER BY tiles LIMIT 16000",
        ] {
            let answer = stage.ask(1, text);
            assert_eq!(
                answer.err().map(|it| it.kind),
                Some(QueryErrorKind::TooLarge),
                "{text}"
            );
        }
        let text = "SELECT id FROM chunk WHERE id < 2000 ORDER BY tiles";
        assert_eq!(stage.ask(1, text).unwrap().len(), 2000);
    }
}

#[test]
fn long_values_are_copied_in_short_slices() {
    let mut stage = chunks(None);
    for text in [
        "SELECT id FROM chunk ORDER BY tiles",
        "SELECT id FROM chunk WHERE X'00' IN (SELECT tiles FROM chunk WHERE id + 0 >= 0)",
    ] {
        assert!(stage.ask(1, text).is_err());
        assert!(
            stage.longest_slice < SLICE_WORK_MAX,
            "{text}: {}",
            stage.longest_slice
        );
    }
}

#[test]
fn very_many_followed_rows_are_sorted_in_short_slices() {
    let mut stage = Stage::new(schema([numbers("item", "id zone score")]));
    stage.fill("item", 120_000, |n| row![n, n % 8, n]);
    let text = "SELECT * FROM item WHERE score IN (SELECT zone FROM item)";
    assert_eq!(stage.ask(1, text).unwrap().len(), 8);
    stage.set(1, 0, text).unwrap();
    let longest = stage.longest_slice;
    assert!(longest < SLICE_WORK_MAX, "{longest}");
    // Only some of these values are kept, which must not pass for all.
    let text = "SELECT a.* FROM item a JOIN item b ON b.score + 0 = 119999 WHERE a.id = 1";
    assert_eq!(
        stage.ask(1, text).err().map(|it| it.kind),
        Some(QueryErrorKind::TooLarge)
    );
}

#[test]
fn dropping_a_limit_whose_join_has_become_costly_goes_in_slices() {
    let columns = [
        ("id", Type::U32),
        ("guild", Type::U32),
        ("title", Type::String),
    ];
    let member = numbers("member", "id guild online").hashed("guild");
    let mut stage = Stage::new(schema([member, table("post", &columns).hashed("guild")]));
    // One long title keeps the order from being held.
    let title = |n| "a".repeat(if n == 0 { 140 } else { 1 }) + "b";
    stage.fill("post", 1000, |n| row![n, n, title(n)]);
    stage.fill("member", 1000, |n| row![n, n, 1]);
    let top = "SELECT * FROM post WHERE guild IN (SELECT guild FROM member WHERE online = 1) ORDER BY title LIMIT 10";
    stage.set(1, 0, "SELECT * FROM post WHERE id = 1").unwrap();
    stage.set(1, 1, top).unwrap();
    stage.fill("member", 600_000, |n| row![1000 + n, n % 1000, 0]);
    stage.fill("member", 1000, |n| row![700_000 + n, n, 1]);
    stage.fill("member", 1000, |n| row![n, n, 0]);
    stage.settle(1, |_| {});
    let drop = QueryChange {
        drop: vec![QueryId(1)],
        set: Vec::new(),
    };
    stage.change(1, &drop).unwrap();
    assert!(
        stage.longest_slice < SLICE_WORK_MAX,
        "{}",
        stage.longest_slice
    );
}

#[test]
fn a_plan_that_fails_or_comes_to_nothing_pays_for_what_it_built() {
    let mut stage = Stage::new(schema([numbers("item", "id")]));
    let either = |count| format!("({})", vec!["1 NOT IN ()"; count].join(" OR "));
    let branches = [2, 2, 2, 5, 5, 5].map(either).join(" AND ");
    let mut work = |condition: String| {
        let text = format!("SELECT * FROM item WHERE {condition}");
        stage.work(|stage| drop(stage.ask(1, &*text))) - text.len()
    };
    assert!(work(format!("{branches} OR id + 1 = 2")) > 24_000);
    assert!(work(vec![format!("{branches} AND 1 IN ()"); 10].join(" OR ")) > 10_000);
    assert!(work("id + 1 = 2".into()) < 100);
}
