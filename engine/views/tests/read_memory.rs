//! Reads and catch-ups keep to a share of memory together. This has its own program, since it counts for a whole process.

#[path = "all"]
#[expect(dead_code, reason = "the other tests use the rest")]
mod all {
    pub mod cache;
    pub mod stage;
    pub mod tables;
}

use all::stage::{Stage, connection};
use all::{cache, tables};
use stats_alloc::{INSTRUMENTED_SYSTEM, Region, StatsAlloc};
use std::alloc::System;
use std::sync::Mutex;
use tables::{numbers, schema, table};
use worldkeep_protocol::{Query, QueryChange, QueryId};
use worldkeep_schema::Type;
use worldkeep_views::{Limits, Need, Update};

#[global_allocator]
static ALLOCATOR: &StatsAlloc<System> = &INSTRUMENTED_SYSTEM;
static ONE_AT_A_TIME: Mutex<()> = Mutex::new(());

const SHARE: usize = 32 << 20;
const CROWD: std::ops::Range<u32> = 10..40;

fn taken(region: &Region<System>) -> usize {
    let change = region.change();
    (change.bytes_allocated).saturating_sub(change.bytes_deallocated)
}

fn limits() -> Limits {
    Limits {
        subscription_bytes_max: SHARE,
        ..Limits::default()
    }
}

#[test]
fn large_reads_wait_for_each_other_and_all_end() {
    let _alone = ONE_AT_A_TIME.lock();
    let post = table("post", &[("id", Type::U32), ("text", Type::String)]);
    let mut stage = Stage::limited(schema([post]), limits());
    (0..8000).for_each(|n| stage.put("post", row![n, "x".repeat(1000)]));
    let query = |n: u32| {
        Query::new("SELECT id FROM post WHERE id > :n ORDER BY text LIMIT 6000").bind("n", n)
    };
    for client in CROWD.step_by(2) {
        stage.connect(client, &[]);
        let (drop, set) = (Vec::new(), vec![(QueryId(0), query(client))]);
        stage
            .views
            .change(connection(client), &QueryChange { drop, set });
    }
    let (region, mut waiting, mut peak) = (Region::new(ALLOCATOR), Vec::from_iter(CROWD), 0);
    while !waiting.is_empty() {
        waiting.retain(|&client| {
            peak = peak.max(taken(&region));
            if client % 2 == 1 {
                let answer = stage.answer_slice(client, &query(client));
                return answer
                    .map(|it| assert_eq!(it.unwrap().count, 6000))
                    .is_none();
            }
            let (updates, need) = stage.slice(client);
            assert!(matches!(updates[..], [] | [Update::Changed(Ok(_))]));
            need != Need::Nothing
        });
    }
    assert!(peak < 2 * SHARE, "{peak}");
}

#[test]
fn reads_that_find_little_wait_for_each_other_too_while_their_table_is_rewritten() {
    let _alone = ONE_AT_A_TIME.lock();
    let mut stage = Stage::limited(schema([numbers("unit", "id x")]), limits());
    stage.fill("unit", 200_000, |n| row![n, 0u32]);
    let query = |n: u32| Query::new("SELECT * FROM unit WHERE x > :n").bind("n", n);
    for client in CROWD {
        stage.connect(client, &[]);
        let (drop, set) = (Vec::new(), vec![(QueryId(0), query(client))]);
        match client % 2 {
            0 => (stage.views).change(connection(client), &QueryChange { drop, set }),
            _ => assert!(stage.answer_slice(client, &query(client)).is_none()),
        }
        (0..3).for_each(|_| _ = stage.slice(client));
    }
    stage.fill("unit", 200_000, |n| row![n, 1u32]);
    let (region, mut waiting, mut peak) = (Region::new(ALLOCATOR), Vec::from_iter(CROWD), 0);
    while !waiting.is_empty() {
        waiting.retain(|&client| {
            peak = peak.max(taken(&region));
            if client % 2 == 1 {
                let answer = stage.answer_slice(client, &query(client));
                return answer.map(|it| assert_eq!(it.unwrap().count, 0)).is_none();
            }
            let (updates, need) = stage.slice(client);
            assert!(matches!(updates[..], [] | [Update::Changed(Ok(_))]));
            need != Need::Nothing
        });
    }
    assert!(peak < 2 * SHARE, "{peak}");
}

#[test]
fn a_history_that_is_being_read_counts_its_growth_and_keeps_to_the_share() {
    let _alone = ONE_AT_A_TIME.lock();
    let post = table("post", &[("id", Type::U32), ("text", Type::String)]);
    let mut stage = Stage::limited(schema([post]), limits());
    stage.views.allow_extra_history(0);
    stage.fill("post", 100_000, |n| row![n, ""]);
    stage.connect(1, &[]);
    let query = Query::new("SELECT * FROM post WHERE text = 'rare'");
    assert!(stage.answer_slice(1, &query).is_none());
    let (usual, mut peak) = (limits().history_bytes_max, 0);
    for n in 0..1000 {
        stage.put("post", row![0u32, format!("{n:60000}")]);
        let bytes = stage.views.statistics().history_bytes;
        assert_eq!(
            stage.views.allow_extra_history(0),
            bytes.saturating_sub(usual)
        );
        peak = peak.max(bytes);
    }
    assert!(peak.abs_diff(usual + SHARE) < 1 << 20, "{peak}");
}

#[test]
fn large_reads_that_take_seconds_give_way_to_a_quick_one_and_still_end() {
    let _alone = ONE_AT_A_TIME.lock();
    let post = table("post", &[("id", Type::U32), ("text", Type::String)]);
    let limits = Limits {
        brief_work: 500,
        subscription_bytes_max: SHARE / 8,
        ..limits()
    };
    let mut stage = Stage::limited(schema([post]), limits);
    (0..8000).for_each(|n| stage.put("post", row![n, "x".repeat(1000)]));
    let mut ask = |client, scans: u32| {
        stage.connect(client, &[]);
        let texts = (0..scans).map(|n| format!("SELECT * FROM post WHERE text = '{n}'"));
        let texts = ["SELECT * FROM post WHERE id < 2000".to_owned()]
            .into_iter()
            .chain(texts);
        let (drop, set) = (
            Vec::new(),
            (0..).map(QueryId).zip(texts.map(Query::new)).collect(),
        );
        stage
            .views
            .change(connection(client), &QueryChange { drop, set });
    };
    [(10, 300), (11, 300), (12, 300), (13, 0)]
        .into_iter()
        .for_each(|it| ask(it.0, it.1));
    let (mut waiting, mut ended) = (vec![10, 11, 12], Vec::new());
    for round in 0.. {
        waiting.extend((round == 2000).then_some(13));
        ended.extend(waiting.extract_if(.., |it| stage.slice(*it).1 == Need::Nothing));
        if waiting.is_empty() {
            break;
        }
    }
    assert_eq!((ended[0], ended.len()), (13, 4));
}

#[test]
fn a_crowd_that_is_behind_does_not_keep_a_rankings_order_once_each() {
    let _alone = ONE_AT_A_TIME.lock();
    let mut stage = Stage::limited(schema([numbers("score", "id points")]), limits());
    stage.fill("score", 30_000, |n| row![n, n]);
    let queries = [(
        QueryId(0),
        Query::new("SELECT id FROM score ORDER BY points LIMIT 29000"),
    )];
    let from = stage.world.offset();
    (0..2000).for_each(|n| stage.put("score", row![29_999, 40_000 + n]));
    let (region, mut waiting, mut peak) = (Region::new(ALLOCATOR), Vec::from_iter(CROWD), 0);
    for client in CROWD {
        stage
            .arrive(client, &queries, (worldkeep_views::Has::Cache(from), false))
            .unwrap();
    }
    while !waiting.is_empty() {
        waiting.retain(|&client| stage.slice(client).1 != Need::Nothing);
        peak = peak.max(taken(&region));
    }
    assert!(peak < 2 * SHARE, "{peak}");
}
