//! No client can make a node read or hold without bound, or harm another by trying.

use crate::row;
use crate::stage::{ADMIN, Stage, principal};
use crate::stories::{around, guildmates};
use crate::tables::{game, numbers, schema, table};
use worldkeep_protocol::{Query, QueryChange, QueryErrorKind, QueryId};
use worldkeep_schema::limits::QUERIES_MAX;
use worldkeep_schema::{Offset, Type, Value};
use worldkeep_views::{Eviction, Limits, Views};

fn limited(change: impl FnOnce(&mut Limits)) -> Stage {
    let mut limits = Limits::default();
    change(&mut limits);
    Stage::limited(game(), limits)
}

#[test]
fn a_long_scan_is_answered_and_an_index_avoids_it() {
    let mut stage = Stage::new(game());
    stage.fill("avatar", 500_000, |n| row![n, n, n, n.min(1)]);
    let mut work = |text| stage.work(|stage| assert_eq!(stage.ask(1, text).unwrap().len(), 1));
    assert!(work("SELECT * FROM avatar WHERE hp = 0") > 500_000);
    assert!(work("SELECT * FROM avatar WHERE hp = 0 AND cell_x = 0 AND cell_y < 9") < 1000);
    assert!(work("SELECT * FROM avatar LIMIT 1") < 1000);
}

#[test]
fn a_player_can_get_all_that_it_may_hold_in_one_snapshot() {
    let mut stage = Stage::new(game());
    stage.fill("resource", 300_000, |n| row![n, 1]);
    stage.set(1, 0, "SELECT * FROM resource").unwrap();
    stage.put("score", row![1, 1]);
    let error = stage.set(1, 1, "SELECT * FROM score").unwrap_err();
    assert!(error.reason.contains("300000 rows"), "{error}");
    stage.disconnect(1);
    for (id, text) in (0..).zip(["SELECT * FROM resource", "SELECT * FROM score"]) {
        stage.set(ADMIN, id, text).unwrap();
    }
    let ids = |n: u32| Value::List((n * 4096..n * 4096 + 4096).map(Value::from).collect());
    let by_ids = |n| Query::new("SELECT * FROM resource WHERE id IN (:ids)").bind("ids", ids(n));
    let (drop, set) = (Vec::new(), [0, 1].map(|n| (QueryId(n), by_ids(n))).into());
    stage.change(1, &QueryChange { drop, set }).unwrap();
}

#[test]
fn a_hidden_row_does_not_change_the_work_of_asking_for_it() {
    let mut stage = guildmates();
    stage.put("item", row![30, 3, 1]);
    let mut work = |id: u32| {
        let query = Query::new("SELECT * FROM item WHERE id = :id").bind("id", id);
        stage.work(|stage| assert!(stage.ask(1, query).unwrap().is_empty()))
    };
    let planned_and_absent = work(31);
    assert!(work(31) < planned_and_absent);
    assert_eq!(work(30), work(31));
}

#[test]
fn a_view_that_outgrows_the_limit_is_evicted_alone() {
    let mut stage = limited(|limits| limits.rows_max = 10);
    stage.set(0, 0, "SELECT * FROM score").unwrap();
    stage
        .set(2, 0, "SELECT * FROM score WHERE id = 10")
        .unwrap();
    stage.fill("score", 10, |n| row![n, n]);
    assert_eq!(stage.evicted, []);
    stage.put("score", row![10, 10]);
    assert!(matches!(stage.evicted[..], [(0, Eviction::TooLarge)]));
    assert_eq!(stage.told(2), "+score 10 10");
    assert_eq!(
        stage.resnapshot(0).unwrap_err().kind,
        QueryErrorKind::TooLarge
    );
}

#[test]
fn a_commit_that_brings_more_than_a_snapshot_may_have_evicts_only_those_who_would_get_it() {
    let columns = [
        ("id", Type::U32),
        ("zone", Type::U32),
        ("tiles", Type::String),
    ];
    let chunk = || table("chunk", &columns).hashed("zone");
    let joined = "FROM chunk c JOIN zone z ON c.zone = z.id WHERE z.open = 1";
    let by_rule = "EXISTS (SELECT 1 FROM zone z WHERE z.id = chunk.zone AND z.open = 1)";
    for (chunk, rows) in [
        (chunk(), joined),
        (chunk().rule(by_rule), "FROM chunk c WHERE c.id >= 0"),
    ] {
        let mut stage = Stage::new(schema([numbers("zone", "id open"), chunk]));
        (0..600u32).for_each(|n| stage.put("chunk", row![n, 1, "x".repeat(32 << 10)]));
        stage.set(1, 0, &*format!("SELECT c.* {rows}")).unwrap();
        stage.set(2, 0, &*format!("SELECT c.id {rows}")).unwrap();
        stage
            .set(3, 0, &*format!("SELECT c.* {rows} AND c.id < 100"))
            .unwrap();
        stage.put("zone", row![1, 1]);
        assert!(matches!(stage.evicted[..], [(1, Eviction::TooLarge)]));
        assert_eq!([2, 3].map(|n| stage.caches[&n].rows().len()), [600, 100]);
        assert_eq!(stage.resnapshot_what_fits(1), [0]);
    }
}

/// A closed zone with `chunks` rows of 32 KiB.
fn closed_zone(chunks: u32, limits: Limits) -> Stage {
    let mut columns = Vec::from(["id", "zone", "a", "b", "c"].map(|name| (name, Type::U32)));
    columns.push(("tiles", Type::String));
    let chunk = table("chunk", &columns).hashed("zone");
    let mut stage = Stage::limited(schema([numbers("zone", "id open"), chunk]), limits);
    (0..chunks).for_each(|n| stage.put("chunk", row![n, 1, 0, 0, 0, "x".repeat(32 << 10)]));
    stage
}

const OPEN_CHUNKS: &str = "FROM chunk c JOIN zone z ON c.zone = z.id WHERE z.open = 1";

#[test]
fn each_choice_of_columns_counts_toward_the_bytes_of_a_commit() {
    for (choices, fits) in [([""; 4], true), (["", ", c.a", ", c.b", ", c.c"], false)] {
        let limits = Limits {
            deltas_bytes_max: 1 << 20,
            ..Limits::default()
        };
        let mut stage = closed_zone(12, limits);
        for (client, more) in (1..).zip(choices) {
            let text = format!("SELECT c.id, c.tiles{more} {OPEN_CHUNKS}");
            stage.set(client, 0, &*text).unwrap();
        }
        stage.put("zone", row![1, 1]);
        assert_eq!(stage.evicted.is_empty(), fits);
    }
}

#[test]
fn a_row_that_two_queries_share_counts_once_toward_the_bytes_of_a_commit() {
    let mut stage = closed_zone(300, Limits::default());
    for (id, column) in (0..).zip(["a", "b"]) {
        let text = format!("SELECT c.* {OPEN_CHUNKS} AND c.{column} = 0");
        stage.set(1, id, &*text).unwrap();
    }
    stage.put("zone", row![1, 1]);
    assert_eq!(stage.evicted, []);
    assert_eq!(stage.caches[&1].rows().len(), 300);
}

#[test]
fn a_row_that_two_queries_share_counts_once_whatever_others_get() {
    let mut stage = closed_zone(600, Limits::default());
    let half = |condition| format!("SELECT c.* {OPEN_CHUNKS} AND c.id {condition}");
    stage.set(1, 0, &*half("< 300")).unwrap();
    stage.set(1, 1, &*half("< 300 AND c.a = 0")).unwrap();
    stage.set(2, 0, &*half(">= 300")).unwrap();
    stage.set(3, 0, &*half("< 300")).unwrap();
    stage.set(3, 1, &*half(">= 300")).unwrap();
    stage.put("zone", row![1, 1]);
    assert!(matches!(stage.evicted[..], [(3, Eviction::TooLarge)]));
    assert_eq!([1, 2].map(|n| stage.caches[&n].rows().len()), [300; 2]);
}

#[test]
fn a_move_that_is_too_large_for_a_commit_is_replayed() {
    let mut stage = limited(|limits| limits.commit_work_max = 500);
    stage.fill("monster", 1000, |n| row![n, 20, 20, 1]);
    stage.put("avatar", row![1, 5, 5, 1]);
    stage.set(1, 0, around("monster", 1)).unwrap();
    stage.put("avatar", row![1, 20, 20, 1]);
    assert_eq!(stage.evicted, [(1, Eviction::TooLong)]);
    assert_eq!(stage.catch_up(), 1);
    assert_eq!(stage.caches[&1].rows().len(), 1000);
}

#[test]
fn a_view_that_leaves_a_join_in_the_commit_that_breaks_it_is_evicted() {
    const MEMBERS: &str = "SELECT m.* FROM member m JOIN club c ON c.id = m.club \
        JOIN pass p ON c.town = p.town WHERE p.id = 1";
    let tables = || {
        [
            numbers("member", "id club").hashed("club"),
            numbers("club", "id town").hashed("town"),
            numbers("pass", "id town"),
        ]
    };
    let limits = Limits {
        commit_work_max: 100,
        ..Limits::default()
    };
    for clients in [1..2, 1..3] {
        let mut stage = Stage::limited(schema(tables()), limits);
        stage.fill("member", 1000, |n| row![n, 1]);
        stage.put("club", row![1, 7]);
        stage.put("pass", row![1, 7]);
        (clients.clone()).for_each(|client| stage.set(client, 0, MEMBERS).unwrap());
        stage.commit(|writes| {
            writes.delete("pass", 1);
            writes.put("club", row![1, 8]);
        });
        assert!(
            stage
                .evicted
                .iter()
                .map(|(client, _)| *client)
                .eq(clients.clone())
        );
        assert_eq!(stage.catch_up(), clients.len());
        assert!(stage.caches.values().all(|cache| cache.rows().is_empty()));
    }
}

#[test]
fn the_moves_of_all_views_in_one_commit_are_bounded_together() {
    let mut stage = limited(|limits| limits.deltas_bytes_max = 10_000);
    stage.fill("monster", 1000, |n| row![n, 20, 20, 1]);
    stage.put("avatar", row![1, 5, 5, 1]);
    for client in 1..=10 {
        stage.set(client, 0, around("monster", 1)).unwrap();
    }
    stage.put("avatar", row![1, 20, 20, 1]);
    assert_eq!(stage.evicted.len(), 8, "two moves of 6 kB pass the limit");
}

#[test]
fn queries_topics_and_bytes_are_bounded_for_each_client() {
    let mut stage = Stage::new(game());
    let mut refusal = |query: &dyn Fn(u32) -> Query| {
        let mut results = (0..=QUERIES_MAX as u32).map(|id| stage.set(1, id, query(id)));
        let error = results.find_map(Result::err).unwrap();
        stage.disconnect(1);
        assert_eq!(stage.views.statistics().topics, 0);
        error.reason
    };
    assert!(refusal(&|_| "SELECT * FROM score".into()).contains("512 subscriptions"));
    let ids = |n: u32| Value::List((n * 1000..n * 1000 + 1000).map(Value::from).collect());
    let by_ids = |n| Query::new("SELECT * FROM score WHERE id IN (:ids)").bind("ids", ids(n));
    assert!(refusal(&by_ids).contains("8192 separate keys"));
    let padded = |_| Query::new("SELECT * FROM score").bind("unused", vec![0u8; 60_000]);
    assert!(refusal(&padded).contains("229376 bytes of queries"));
    // A short text whose plan is large, since its alternatives are multiplied out.
    let either = |n| format!(" AND (points <> {n} OR id <> {n})");
    let alternatives: String = (0..5).map(either).collect();
    let branching = |n| Query::new(format!("SELECT * FROM score WHERE id = {n}{alternatives}"));
    let reason = refusal(&branching);
    assert!(
        reason.contains("4194304 bytes of a node's memory"),
        "{reason}"
    );
    let mut small = limited(|limits| limits.held_bytes_max = 100_000);
    small.set(1, 0, padded(0)).unwrap();
    let error = small.set(1, 1, padded(1)).unwrap_err();
    assert!(error.reason.contains("memory"));
    small.disconnect(1);
    assert_eq!(small.views.statistics().topics, 0);

    let set = vec![(QueryId(1), "SELECT * FROM score".into()); 2];
    let twice = stage.change(
        1,
        &QueryChange {
            drop: Vec::new(),
            set,
        },
    );
    assert!(twice.unwrap_err().reason.contains("same id"));
}

#[test]
fn the_history_is_bounded_and_what_it_forgot_is_not_resumed() {
    const BYTES: usize = 200_000;
    let mut stage = limited(|limits| limits.history_bytes_max = BYTES);
    (0..30_000).for_each(|n| stage.put("score", row![n % 100, n]));
    let statistics = stage.views.statistics();
    assert!((BYTES / 2..BYTES * 5 / 4).contains(&statistics.history_bytes));
    let queries = [(QueryId(0), Query::new("SELECT * FROM score WHERE id = 7"))];
    let start = statistics.history_start;
    assert!(
        stage
            .resume(1, &queries, Offset(start.0 - 1))
            .unwrap()
            .is_none()
    );
    let missed = stage
        .resume(1, &queries, start)
        .unwrap()
        .unwrap()
        .transactions;
    let expected = (start.0 + 1..=30_000).filter(|offset| (offset - 1) % 100 == 7);
    assert!(missed.iter().map(|it| it.offset.0).eq(expected));
}

#[test]
fn the_history_keeps_four_seconds_as_far_as_it_has_room() {
    const BYTES: usize = 20_000;
    /// With the lists of its short commits and their changes.
    const BLOCK_BYTES_MAX: usize = 11_000;
    let mut stage = limited(|limits| limits.history_bytes_max = BYTES);
    // Returns how many tenths of a second it then keeps, and how many more bytes it takes for that.
    let mut play = |per_tenth: u32, room: usize| {
        stage.views.allow_extra_history(room);
        for _ in 0..100 {
            stage.pass(std::time::Duration::from_millis(100));
            (0..per_tenth).for_each(|n| stage.put("score", row![n, stage.world.offset().0 as u32]));
        }
        let kept = stage.world.offset().0 - stage.views.history_start().0;
        assert!(stage.views.statistics().history_bytes <= (BYTES + room) * 5 / 4);
        (
            kept / u64::from(per_tenth),
            stage.views.allow_extra_history(room),
        )
    };
    assert!(matches!(play(100, 1 << 20), (40..45, 100_000..)));
    assert!(matches!(play(100, 50_000), (5..25, ..=50_000)));
    let (tenths, extra) = play(4, 1 << 20);
    assert!(tenths >= 40 && extra <= BLOCK_BYTES_MAX, "{tenths} {extra}");
}

#[test]
fn a_storm_resumes_those_who_wait_in_it_although_a_few_fail_and_commits_go_on() {
    const BYTES: usize = 200_000;
    let mut stage = limited(|limits| limits.history_bytes_max = BYTES);
    (0..2500).for_each(|n| stage.put("score", row![n % 8, n]));
    let resumes = |stage: &mut Stage, client, query| {
        let resumed = stage.resume(client, &[(QueryId(0), Query::new(query))], Offset(0));
        resumed.unwrap().is_some()
    };
    for client in 10..1010 {
        (0..5).for_each(|n| stage.put("avatar", row![1, 1, 1, 5 * client + n]));
        match client % 10 {
            0 => _ = resumes(&mut stage, client, "SELECT * FROM score"),
            _ => assert!(
                resumes(&mut stage, client, "SELECT * FROM score WHERE id = 7"),
                "{client}"
            ),
        }
    }
    assert!(stage.views.statistics().history_start == Offset(0));
    (0..2000).for_each(|n| stage.put("avatar", row![1, 1, 1, n]));
    assert!(stage.views.statistics().history_bytes < BYTES * 5 / 4);
}

#[test]
fn a_costly_query_is_charged_for_even_if_it_reads_no_row() {
    let mut stage = Stage::new(game());
    let many = Value::List((0..4000).map(Value::from).collect());
    let lists = format!(
        "SELECT * FROM score WHERE id NOT IN ({}1)",
        ":many, ".repeat(30)
    );
    let padded = (0..40_000).fold(Query::new("SELECT * FROM score"), |query, _| {
        query.bind("unused", 1)
    });
    let branches = |count| {
        format!(
            "SELECT * FROM score WHERE {}1 = 1",
            "(1 = 2 OR 2 = 3) AND ".repeat(count)
        )
    };
    let costly = [
        Query::new(lists).bind("many", many),
        padded,
        Query::new(branches(7)),
        Query::new(branches(8)),
    ];
    for query in costly {
        let text = query.text.clone();
        let asking = stage.work(|stage| drop(stage.ask(1, query.clone())));
        assert!(asking > 20_000, "{asking} for {text}");
    }
}

#[test]
fn planning_stops_once_a_change_is_sure_to_be_refused() {
    let branches = "(1 = 2 OR 2 = 3) AND ".repeat(7);
    let query = |id| Query::new(format!("SELECT * FROM score WHERE {branches}id = {id}"));
    let mut set: Vec<_> = (0..100).map(|id| (QueryId(id), query(id))).collect();
    set.push((QueryId(100), "never parsed".into()));
    let drop = Vec::new();
    let change = QueryChange { drop, set };
    let error = Stage::new(game()).change(1, &change).unwrap_err();
    assert!(error.reason.contains("memory"), "{error}");
}

#[test]
fn an_edit_finds_its_rows_by_the_indexes_that_rules_need() {
    let post = numbers("post", "id author").rule("author NOT IN (SELECT hero FROM ban)");
    let ban = numbers("ban", "id hero").private();
    let mut stage = Stage::new(schema([ban, post.hashed("author")]));
    stage.fill("ban", 10_000, |n| row![n, n]);
    let heroes = Value::List((0..500u32).map(Value::from).collect());
    let statement = Query::new("DELETE FROM ban WHERE hero IN (:heroes)").bind("heroes", heroes);
    Views::edit_of(&stage.world, principal(ADMIN), &statement).unwrap();
}

/// The writer keeps the error as an outcome, which may outlast the row.
#[test]
fn an_edit_that_the_writer_rejects_quotes_no_row() {
    let mut stage = Stage::new(schema([numbers("purse", "id gold")]));
    stage.fill("purse", 1, |n| row![n, 987_654_321u32]);
    let statement = Query::new("UPDATE purse SET gold = gold * 10 WHERE TRUE");
    let error = Views::edit_of(&stage.world, principal(ADMIN), &statement).unwrap_err();
    let text = error.to_string();
    assert!(text.contains("`gold`") && !text.contains("987"), "{text}");
}

#[test]
fn the_rows_that_a_client_resumed_with_count_toward_its_limit() {
    for brief_work in [100, 20_000] {
        let limits = Limits {
            player_rows_max: 1000,
            brief_work,
            ..Limits::default()
        };
        let mut stage = Stage::limited(schema([numbers("tile", "id zone").hashed("zone")]), limits);
        stage.fill("tile", 1200, |n| row![n, n / 400]);
        let zone = |n: u32| Query::new("SELECT * FROM tile WHERE zone = :n").bind("n", n);
        stage.set(1, 0, zone(0)).unwrap();
        let cache = stage.disconnect(1);
        stage
            .resume(1, &[(QueryId(0), zone(0))], stage.world.offset())
            .unwrap()
            .unwrap();
        stage.caches.insert(1, cache);
        stage.set(1, 1, zone(1)).unwrap();
        let refusal = stage.set(1, 2, zone(2)).unwrap_err();
        assert!(refusal.reason.contains("over 1000 rows"), "{refusal}");
    }
}

#[test]
fn a_query_that_a_client_resumed_with_is_suspended_when_it_outgrows_the_limit() {
    for rule in [None, Some("zone < 5")] {
        for text in ["WHERE zone = 0", "WHERE zone < 1"] {
            let tile = numbers("tile", "id zone").hashed("zone");
            let tile = rule.into_iter().fold(tile, |it, rule| it.rule(rule));
            let limits = Limits {
                rows_max: 1000,
                brief_work: 400,
                ..Limits::default()
            };
            let mut stage = Stage::limited(schema([tile]), limits);
            stage.fill("tile", 900, |n| row![n, 0]);
            let queries = [(QueryId(0), Query::new(format!("SELECT * FROM tile {text}")))];
            stage.connect(1, &queries);
            let cache = stage.disconnect(1);
            let resumed = stage.resume(1, &queries, stage.world.offset());
            assert!(resumed.unwrap().is_some());
            stage.caches.insert(1, cache);
            let served = (900..1200u32).find(|&n| {
                stage.put("tile", row![n, 0]);
                !stage.evicted.is_empty() && stage.resnapshot(1).is_err()
            });
            assert!(
                served.is_some_and(|it| (1000..=1001 + 1000 / 64).contains(&it)),
                "{served:?} under {rule:?} {text}"
            );
        }
    }
}

#[test]
fn a_query_may_join_many_times_to_a_table_whose_rule_lists_values() {
    let post = numbers("post", "id author zone")
        .hashed("zone")
        .rule("author NOT IN (0, 2, 4, 6, 8, 10, 12, 14, 16, 18, 20, 22, 24, 26, 28, 30) AND author < 50 AND id > author");
    let mut stage = Stage::new(schema([post, numbers("zone", "id").rule("id < 9")]));

    stage.fill("zone", 2, |id| row![id]);
    stage.fill("post", 2, |n| row![100 + n, n, n]);
    let joins = (0..8).map(|n| format!("id NOT IN (SELECT zone FROM post WHERE id <> {n})"));
    let text = format!(
        "SELECT * FROM zone z WHERE {}",
        Vec::from_iter(joins).join(" AND ")
    );
    assert_eq!(stage.ask(1, &*text).unwrap(), ["zone 0"]);
}
