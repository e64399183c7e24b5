//! A client that is behind gains on a game's ticks only if following one costs about what it wrote.

use crate::resumes::resume_after;
use crate::row;
use crate::stage::{SLICE_WORK_MAX, Stage, connection};
use crate::tables::{numbers, schema, table};
use std::time::Duration;
use worldkeep_protocol::{Query, QueryId};
use worldkeep_schema::{Moment, Type};
use worldkeep_views::{Has, Limits, Update, time_of};

const PLOTS: u32 = 50_000;
const TICKS: usize = 5;

/// No index serves the query on the table that ticks.
fn assert_ticks_are_replayed_without_scans(rows_per_tick: u32, other_queries: &[&str]) {
    let tables = [numbers("plot", "id zone age"), numbers("orc", "id a b c")];
    let mut stage = Stage::new(schema(tables));
    stage.fill("plot", PLOTS, |n| row![n, n % 500, 0]);
    let texts = ["SELECT * FROM plot WHERE zone BETWEEN 1 AND 20".to_owned()].into_iter();
    let others = (other_queries.iter()).map(|it| format!("SELECT * FROM orc WHERE {it}"));
    let queries = Vec::from_iter(texts.chain(others).map(Query::new));
    let resumed = resume_after(&mut stage, &queries, |stage| {
        for age in 1..=TICKS as u32 {
            let rows = (0..rows_per_tick).map(|n| row![n, n % 500, age]);
            stage.commit(|writes| rows.for_each(|row| writes.put("plot", row)));
        }
    });
    assert_eq!(resumed, Ok(Some(TICKS)));
    let work = stage.views.work() / TICKS;
    assert!(work < PLOTS as usize, "a scan for each tick: {work}");
}

#[test]
fn queries_on_other_tables_do_not_slow_the_replay_of_a_tick() {
    let others = ["id = 1", "a = 1", "b = 1", "c = 1", "a > 5", "b > 5"];
    assert_ticks_are_replayed_without_scans(2500, &others);
}

#[test]
fn a_tick_that_is_too_long_for_one_step_is_replayed_without_a_scan() {
    assert_ticks_are_replayed_without_scans(8000, &[]);
}

#[test]
fn a_tick_of_which_a_client_sees_thousands_of_rows_is_replayed_without_a_scan() {
    let mut stage = Stage::new(schema([numbers("plot", "id zone age")]));
    stage.fill("plot", 10 * PLOTS, |n| row![n, n, 0]);
    let queries = [Query::new("SELECT * FROM plot WHERE zone < 8000")];
    let resumed = resume_after(&mut stage, &queries, |stage| {
        stage.commit(|writes| (0..8000).for_each(|n| writes.put("plot", row![n, n, 1])));
    });
    assert_eq!(resumed, Ok(Some(1)));
    let work = stage.views.work();
    assert!(work < 10 * PLOTS as usize, "a scan for each tick: {work}");
    assert!(stage.longest_slice < SLICE_WORK_MAX);
}

/// The work of replaying one more tick, each of which changes 8,000 of the rows that the query reads.
fn work_of_another_tick(query: Query) -> usize {
    let [one, three] = [1, 3].map(|ticks| {
        let mut stage = Stage::new(schema([numbers("plot", "id zone age")]));
        stage.fill("plot", 10 * PLOTS, |n| row![n, n, 0]);
        let resumed = resume_after(&mut stage, std::slice::from_ref(&query), |stage| {
            for age in 1..=ticks {
                let rows = (0..8000).map(|n| row![n, n, age * n]);
                stage.commit(|writes| rows.for_each(|row| writes.put("plot", row)));
            }
        });
        assert_eq!(resumed, Ok(Some(ticks as usize)));
        stage.views.work()
    });
    (three - one) / 2
}

#[test]
fn a_tick_of_thousands_of_counted_rows_is_replayed_without_a_scan() {
    let work = work_of_another_tick(Query::list("SELECT COUNT(*) FROM plot WHERE age < 5000"));
    assert!(work < 10 * PLOTS as usize, "a scan for each tick: {work}");
}

/// An open bug: see docs/known-issues.md.
#[test]
#[should_panic(expected = "a scan for each tick")]
fn a_tick_of_thousands_of_ranked_rows_is_replayed_without_a_scan() {
    let work = work_of_another_tick(Query::new("SELECT * FROM plot ORDER BY age DESC LIMIT 9"));
    assert!(work < 10 * PLOTS as usize, "a scan for each tick: {work}");
}

#[test]
fn a_tick_that_is_replayed_in_parts_has_the_bytes_that_live_clients_got() {
    const TEXTS: [&str; 9] = [
        "SELECT * FROM orc WHERE zone = 2",
        "SELECT * FROM orc WHERE hp < 6",
        "SELECT id, hp FROM elf",
        "SELECT COUNT(*) FROM orc WHERE hp > 3",
        "SELECT COUNT(*) FROM elf WHERE zone < 2",
        "SELECT COUNT(*) FROM purse",
        "SELECT * FROM purse",
        "SELECT * FROM bell",
        "SELECT o.* FROM orc o JOIN elf me ON o.zone = me.zone WHERE me.id = 0",
    ];
    for seed in 0..200 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let tables = [
            numbers("orc", "id zone hp").hashed("zone"),
            numbers("elf", "id zone hp"),
            numbers("purse", "id zone hp").rule("zone < 3"),
            numbers("bell", "id zone hp").events(),
        ];
        let limits = Limits {
            brief_work: rng.usize(60..400),
            paced: false,
            ..Limits::default()
        };
        let mut stage = Stage::limited(schema(tables), limits);
        let query = |text: &str| match text.contains("COUNT") {
            true => Query::list(text),
            false => Query::new(text),
        };
        let queries = (0..).zip(TEXTS.map(query)).filter(|_| rng.u8(..3) > 0);
        let queries = Vec::from_iter(queries.map(|(id, mut query): (u16, Query)| {
            query.list = query.list.map(|_| id);
            (QueryId(id.into()), query)
        }));
        stage.connect(1, &queries);
        let (from, mut sent) = (stage.world.offset(), Vec::new());
        for _ in 0..8 {
            stage.commit(|writes| {
                for _ in 0..rng.usize(1..400) {
                    let table = ["purse", "bell"].get(rng.usize(..80)).copied();
                    let table = table.unwrap_or(if rng.bool() { "orc" } else { "elf" });
                    let id = rng.u32(..300);
                    writes.put(table, row![id, rng.u32(..5), rng.u32(..9)]);
                    if table != "bell" && rng.u8(..8) == 0 {
                        writes.delete(table, id);
                    }
                }
            });
            stage.catch_up();
            sent.push(stage.caches[&1].ops.clone());
        }
        sent.retain(|it| !it.is_empty());
        let missed = stage.resume(2, &queries, from).unwrap().unwrap();
        let missed = missed.transactions.iter().map(|it| &it.ops);
        assert!(missed.eq(&sent), "seed {seed}");
    }
}

/// The rows of its two groups would be too many bytes for one client, but it sends only the columns that differ.
#[test]
fn a_large_tick_of_small_changes_is_left_to_the_router() {
    const ROWS: u32 = 20_000;
    let columns = [
        ("id", Type::U32),
        ("zone", Type::U32),
        ("name", Type::String),
        ("hp", Type::U32),
    ];
    let mut stage = Stage::new(schema([table("orc", &columns).hashed("zone")]));
    let name = "n".repeat(230);
    stage.fill("orc", ROWS, |n| row![n, n % 100, &name[..], 0]);
    stage.set(1, 0, "SELECT * FROM orc").unwrap();
    stage.set(2, 0, "SELECT * FROM orc WHERE zone = 7").unwrap();
    // The second makes each row longer.
    for hp in [1, 1000] {
        let before = stage.views.commit_work();
        stage.commit(|writes| {
            writes.0.allow_bytes(8 << 20);
            (0..ROWS).for_each(|n| writes.put("orc", row![n, n % 100, &name[..], hp]));
        });
        assert_eq!(stage.views.commit_work(), before);
        assert_eq!([1, 2].map(|it| stage.caches[&it].told.len()), [20_000, 200]);
    }
}

#[test]
fn a_tick_under_many_views_lists_a_bounded_number_of_hits_and_loses_nothing() {
    let limits = Limits {
        hits_max: 5000,
        paced: false,
        ..Limits::default()
    };
    for text in [
        "SELECT * FROM orc WHERE x BETWEEN :n AND :n + 1000",
        "SELECT COUNT(*) FROM orc WHERE x > :n",
        "SELECT * FROM orc WHERE x > 0 ORDER BY x DESC LIMIT :n",
        "SELECT COUNT(*) FROM orc o WHERE EXISTS (SELECT 1 FROM orc me WHERE me.id = :n AND o.x > me.x)",
    ] {
        let mut stage = Stage::limited(schema([numbers("orc", "id x").ordered("x")]), limits);
        stage.fill("orc", 500, |n| row![n, 0]);
        let query = |n: u32| Query {
            list: Some(0),
            ..Query::new(text).bind("n", n)
        };
        (10..110).for_each(|n| stage.set(n, 0, query(n)).unwrap());
        stage.set(1, 0, "SELECT * FROM orc WHERE id = 7").unwrap();
        stage.fill("orc", 500, |n| row![n, 500 + n]);
        assert_eq!(stage.told(1), "~orc 7 507");
        // Each has at least 390 hits.
        assert!(100 - stage.catch_up() <= limits.hits_max / 390, "{text}");
        assert_eq!(stage.evicted, []);
        let mut fresh = stage.afresh();
        for n in 10..110 {
            fresh.set(n, 0, query(n)).unwrap();
            assert_eq!(stage.caches[&n].rows(), fresh.caches[&n].rows(), "{text}");
        }
    }
}

/// Some clients have missed 100 ticks, which move their views too. Returns the work and the updates of
/// each from the third on, but for the last, who has no crowd left.
fn resume_in_a_crowd(condition: &str, clients: u32) -> Vec<(usize, Vec<Update>)> {
    let mut stage = Stage::new(schema([numbers("mob", "id zone age").ordered("zone")]));
    let tick = |stage: &mut Stage, age: u32| {
        stage.commit(|it| {
            (0..2500)
                .for_each(|n| it.put("mob", row![n, if n == 0 { age / 2 } else { n / 5 }, age]))
        })
    };
    tick(&mut stage, 0);
    let text = format!("SELECT m.* FROM mob m JOIN mob me ON {condition} WHERE me.id = 0");
    let (queries, has) = (
        [(QueryId(0), Query::new(text))],
        Has::Cache(stage.world.offset()),
    );
    (1..=100).for_each(|age| tick(&mut stage, age));
    (1..=clients).for_each(|client| stage.arrive(client, &queries, (has, false)).unwrap());
    let began = stage.views.work();
    let served = (1..clients).map(|client| {
        let (before, mut updates) = (stage.views.work(), Vec::new());
        while updates.is_empty() {
            let waited = time_of(stage.views.work() - began);
            stage.views.note_wait(connection(client), Moment(0), waited);
            updates = stage.slice(client).0;
        }
        (stage.views.work() - before, updates)
    });
    // The first ones file the ticks by their keys, for all.
    Vec::from_iter(served).split_off(2)
}

#[test]
fn a_resume_passes_only_its_own_rows_of_each_tick() {
    for (work, updates) in resume_in_a_crowd("m.zone = me.zone", 20) {
        assert_eq!(updates.len(), 1 + 100);
        assert!(work < 100 * 1000, "{work}");
    }
}

#[test]
fn a_resume_that_must_pass_every_row_gives_way_to_a_snapshot_in_a_crowd() {
    for (work, updates) in resume_in_a_crowd("m.zone <= me.zone", 200) {
        assert!(matches!(updates[..], [Update::Snapshot { .. }]));
        assert!(work < 100 * 500, "{work}");
    }
}

#[test]
fn the_search_for_missed_events_takes_a_second_at_most_in_short_slices() {
    search_for_a_second("");
}

/// An open bug: see journal/bugs/snapshot-outlasts-the-limit-on-missed-events.md.
#[test]
#[should_panic(expected = "the snapshot came after 1.")]
fn a_search_under_a_subquery_takes_a_second_at_most_too() {
    search_for_a_second("AND NOT EXISTS (SELECT 1 FROM unit)");
}

fn search_for_a_second(condition: &str) {
    let rule = |name| {
        format!("EXISTS (SELECT 1 FROM me WHERE me.who = :viewer AND {name}.stealth <= me.x)")
    };
    let mut stage = Stage::new(schema([
        numbers("shout", "stealth").events().rule(&rule("shout")),
        numbers("unit", "id stealth").rule(&rule("unit")),
        crate::rule_indexes::me(),
    ]));
    stage.put("me", row![crate::stage::identity(1), 1]);
    let has = Has::UnfitCache(stage.world.offset());
    stage.fill("shout", 600_000, |_| row![9]);
    let text = |n| format!("SELECT * FROM shout WHERE stealth <> {n} {condition}");
    let queries = Vec::from_iter((10..110).map(|n| (QueryId(n), Query::new(text(n)))));
    stage.arrive(1, &queries, (has, true)).unwrap();
    stage.caches.entry(1).or_default();
    // The client waits for nothing but its own search, which leaves that most time.
    let before = stage.views.work();
    let updates = stage.settle(1, |stage| {
        let waited = time_of(stage.views.work() - before);
        stage.views.note_wait(connection(1), Moment(0), waited);
    });
    let (time, second) = (time_of(stage.views.work() - before), Duration::from_secs(1));
    assert!(
        (second..second + time_of(600_000)).contains(&time),
        "the snapshot came after {time:?}"
    );
    assert!(
        stage.longest_slice < SLICE_WORK_MAX,
        "{} {condition}",
        stage.longest_slice
    );
    assert!(matches!(
        updates[..],
        [Update::Snapshot {
            has_all_events: false,
            ..
        }]
    ));
}

#[test]
fn the_search_for_missed_events_has_a_limit_under_any_rule() {
    for text in [
        "SELECT * FROM shout",
        "SELECT * FROM shout WHERE NOT EXISTS (SELECT 1 FROM unit)",
    ] {
        let rule = |name| {
            format!("EXISTS (SELECT 1 FROM me WHERE me.who = :viewer AND {name}.stealth <= me.x)")
        };
        let mut stage = Stage::new(schema([
            numbers("shout", "stealth").events().rule(&rule("shout")),
            numbers("unit", "id stealth").rule(&rule("unit")),
            crate::rule_indexes::me(),
        ]));
        stage.put("me", row![crate::stage::identity(1), 1]);
        let has = Has::UnfitCache(stage.world.offset());
        stage.fill("shout", 600_000, |_| row![9]);
        stage
            .arrive(1, &[(QueryId(0), Query::new(text))], (has, true))
            .unwrap();
        stage.caches.entry(1).or_default();
        (stage.views).note_wait(connection(1), Moment(0), Duration::from_secs(1));
        let work = stage.work(|it| _ = it.settle(1, |_| {}));
        assert!(work < 600_000, "{work} for {text}");
    }
}
