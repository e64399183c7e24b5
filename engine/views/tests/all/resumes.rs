//! A replay goes in slices, so what it costs decides only how long it takes.

use crate::row;
use crate::stage::{Stage, catch_up_from, identity, viewer};
use crate::tables::{numbers, schema, table};
use std::time::Duration;
use worldkeep_protocol::{Query, QueryError, QueryId};
use worldkeep_schema::{Moment, Type};
use worldkeep_state::Migration;
use worldkeep_views::{Deltas, Limits, REPLAY_TIME_MAX, Views};

/// The number of transactions that are replayed, or `None` for a snapshot.
pub type Replayed = Result<Option<usize>, QueryError>;

/// Player 1 misses `gap` on a node that has no other client, and has resumed nobody. Also returns
/// what it is charged, and the real work of its longest turn. It gets a slice every 10 ms, so
/// a replay that needs too much work is given up.
pub fn resume_after(
    stage: &mut Stage,
    queries: &[Query],
    gap: impl FnOnce(&mut Stage),
) -> (Replayed, usize, usize) {
    resume_in_time(stage, (queries, Duration::from_millis(10)), gap)
}

/// The same with another time for each slice.
pub fn resume_in_time(
    stage: &mut Stage,
    (queries, slice_time): (&[Query], Duration),
    gap: impl FnOnce(&mut Stage),
) -> (Replayed, usize, usize) {
    if stage.caches.contains_key(&1) {
        stage.disconnect(1);
    }
    stage.views = Views::new(&stage.world, Limits::default());
    let from = stage.world.offset();
    gap(stage);
    let set = Vec::from_iter((0..).map(QueryId).zip(queries.iter().cloned()));
    let (mut resumed, mut longest, mut now) = (None, 0, Moment(0));
    while resumed.is_none() {
        let attempt = |stage: &mut Stage| resumed = stage.in_turn(1, |it| it.resume(1, &set, from));
        longest = longest.max(stage.work(attempt));
        let mut is_ready = resumed.is_some();
        while !is_ready {
            now = now + slice_time;
            stage.views.time_replay(viewer(1), now);
            longest = longest.max(stage.work(|stage| is_ready = stage.read_slice(1)));
        }
    }
    let charged = stage.views.charged();
    stage.caches.insert(1, Default::default());
    stage.disconnect(1);
    let replayed = (resumed.unwrap()).map(|resumed| resumed.map(|it| it.transactions.len()));
    (replayed, charged, longest)
}

#[test]
fn a_view_that_follows_a_busy_row_is_replayed_in_linear_work() {
    let columns = [
        ("id", Type::U32),
        ("owner", Type::Identity),
        ("zone", Type::U32),
    ];
    let avatar = table("avatar", &columns).rule("owner = :viewer");
    let mut stage = Stage::new(schema([avatar, numbers("orc", "id zone").hashed("zone")]));
    stage.fill("orc", 4000, |n| row![n, n]);
    let near = "SELECT o.* FROM orc o JOIN avatar me ON o.zone = me.zone WHERE me.id = 0";
    let (resumed, _, longest) = resume_after(&mut stage, &[Query::new(near)], |stage| {
        (0..4000).for_each(|zone| stage.put("avatar", row![0, identity(1), zone]));
    });
    assert_eq!(resumed, Ok(Some(4000)));
    assert!(longest < 2 * Limits::default().brief_work, "{longest}");
    assert!(stage.views.work() < 4000 * 500, "{}", stage.views.work());
}

#[test]
fn a_players_events_are_replayed_however_many_others_have() {
    let columns = [("target", Type::Identity), ("damage", Type::U32)];
    let hit = table("hit", &columns).events().rule("target = :viewer");
    let mut stage = Stage::new(schema([hit]));
    let own = Query::new("SELECT * FROM hit WHERE damage > 0");
    let (resumed, ..) = resume_after(&mut stage, &[own], |stage| {
        stage.put("hit", row![identity(1), 5]);
        stage.fill("hit", 300_000, |_| row![identity(2), 5]);
        stage.put("hit", row![identity(1), 5]);
    });
    assert_eq!(resumed, Ok(Some(2)));
}

#[test]
fn a_replay_that_does_not_catch_up_in_time_is_given_up_for_good() {
    let card = numbers("card", "id pin shown").rule("shown > 0");
    let mut stage = Stage::new(schema([card]));
    stage.fill("card", 100_000, |n| row![n, n, 0]);
    let from = stage.world.offset();
    stage.put("card", row![0, 0, 1]);
    let top = Query::new("SELECT * FROM card ORDER BY pin LIMIT 3");
    let set = [(QueryId(0), top)];
    let resume = |stage: &mut Stage| stage.in_turn(1, |it| it.resume(1, &set, from).unwrap());
    assert!(resume(&mut stage).is_none());
    for (now, is_over) in [(Moment(0), false), (Moment(0) + REPLAY_TIME_MAX, true)] {
        stage.views.time_replay(viewer(1), now);
        assert_eq!(stage.read_slice(1), is_over);
    }
    for _ in 0..2 {
        assert!(matches!(resume(&mut stage), Some(None)));
    }
}

#[test]
fn the_history_waits_for_a_replay_that_is_between_its_slices() {
    let limits = Limits {
        history_bytes_max: 200_000,
        brief_work: 100,
        ..Limits::default()
    };
    let mut stage = Stage::limited(schema([numbers("orc", "id step")]), limits);
    let from = stage.world.offset();
    (0..100).for_each(|step| stage.put("orc", row![0, step]));
    let set = [(QueryId(0), Query::new("SELECT * FROM orc WHERE id = 0"))];
    let mut steps = 0..6000;
    let resumed = stage.in_slices(
        1,
        |stage| stage.resume(1, &set, from).unwrap(),
        |stage| (&mut steps).for_each(|step| stage.put("orc", row![1, step])),
    );
    assert_eq!(resumed.map(|it| it.transactions.len()), Some(100));
}

#[test]
fn a_storm_of_resumes_that_cannot_finish_does_not_all_wait_for_slices() {
    for commits in [1500, 3000, 40_000] {
        let mut stage = Stage::new(schema([numbers("orc", "id step")]));
        let from = stage.world.offset();
        (0..commits).for_each(|step| stage.put("orc", row![0, step]));
        let set = [(QueryId(0), Query::new("SELECT * FROM orc"))];
        let mut resume = |client| stage.in_turn(client, |it| it.resume(client, &set, from));
        let lined_up = (10..2000).filter(|&it| resume(it).is_none()).count();
        assert!(lined_up < 150, "{lined_up} after {commits}");
    }
}

#[test]
fn a_replay_pays_little_for_the_other_rows_of_a_large_commit() {
    for (written, most) in [("brain", 1), ("orc", 6)] {
        let orc = numbers("orc", "id step").rule("id < 5");
        let mut stage = Stage::new(schema([orc, numbers("brain", "id step").private()]));
        let own = Query::new("SELECT * FROM orc WHERE id = 0");
        let (resumed, ..) = resume_after(&mut stage, &[own], |stage| {
            for step in 0..20 {
                stage.commit(|writes| {
                    writes.put("orc", row![0, step]);
                    (1..4000).for_each(|id| writes.put(written, row![id, step]));
                });
            }
        });
        assert_eq!(resumed, Ok(Some(20)));
        let work = stage.views.work();
        assert!(work < 20 * 4000 * most, "{work} beside {written}");
    }
}

#[test]
fn a_commit_is_replayed_to_the_same_bytes_whether_it_is_followed_or_compared() {
    let texts = [
        "SELECT b.* FROM bid b JOIN desk d ON b.round = d.round WHERE d.id = 1 ORDER BY b.gold DESC LIMIT 5",
        "SELECT o.id, o.round FROM orc o JOIN desk d ON o.round = d.round WHERE d.id = 1",
        "SELECT * FROM desk",
        "SELECT * FROM bell",
        "SELECT * FROM horn",
    ];
    let set = Vec::from_iter((0..).map(QueryId).zip(texts.map(Query::new)));
    let [followed, compared] = [100_000, 1].map(|commit_work_max| {
        let tables = schema([
            numbers("bid", "id gold round")
                .ordered("gold")
                .rule("round < 5"),
            numbers("orc", "id gold round").hashed("round"),
            numbers("desk", "id round"),
            numbers("bell", "n").events(),
            numbers("horn", "n").events(),
        ]);
        let limits = Limits {
            commit_work_max,
            ..Limits::default()
        };
        let mut stage = Stage::limited(tables, limits);
        for table in ["bid", "orc"] {
            stage.fill(table, 40, |n| row![n * 7 % 40, n, 1 + n % 2]);
        }
        stage.put("desk", row![1, 1]);
        let from = stage.world.offset();
        stage.commit(|writes| {
            writes.put("orc", row![50, 0, 2]);
            writes.put("desk", row![1, 2]);
            writes.put("orc", row![0, 0, 2]);
            (0..6).for_each(|n| writes.put(["horn", "bell"][n as usize % 2], row![9 - n]));
        });
        stage.resume(1, &set, from).unwrap().unwrap().transactions
    });
    assert_eq!(followed.len(), 1);
    assert_eq!(followed, compared);
}

#[test]
fn a_crowd_that_is_left_behind_sorts_a_shared_table_once() {
    let tables = schema([
        numbers("score", "id kills"),
        numbers("orc", "id zone").hashed("zone"),
        numbers("ship", "id zone"),
    ]);
    let mut stage = Stage::new(tables);
    stage.fill("score", 100_000, |n| row![n, n * 7919 % 100_003]);
    stage.fill("orc", 20_000, |n| row![n, n % 16]);
    stage.put("ship", row![1, 0]);
    for client in 10..70 {
        let near = "SELECT o.* FROM orc o JOIN ship s ON s.zone = o.zone WHERE s.id = 1";
        stage.set(client, 0, near).unwrap();
        (stage.set(
            client,
            1,
            "SELECT * FROM score ORDER BY kills DESC LIMIT 10",
        ))
        .unwrap();
    }
    stage.put("ship", row![1, 1]);
    let behind = stage.evicted.len();
    assert!(behind >= 30, "{behind}");
    let work = stage.work(|stage| assert_eq!(stage.catch_up(), behind));
    assert!(work < 3_000_000 + behind * 100_000, "{work} for {behind}");
}

#[test]
fn a_publish_ends_only_the_replays_of_the_tables_that_it_alters() {
    let tables = |orc, more: &[&str]| {
        let own = [numbers("orc", orc), numbers("shout", "n").events()];
        schema(
            own.into_iter()
                .chain(more.iter().map(|it| numbers(it, "id"))),
        )
    };
    for (orc, expected) in [("id step", Some(100)), ("id stride", None)] {
        let limits = Limits {
            rows_max: 10,
            ..Limits::default()
        };
        let mut stage = Stage::limited(tables("id step", &[]), limits);
        stage.set(1, 0, "SELECT * FROM orc").unwrap();
        stage.set(1, 1, "SELECT * FROM shout").unwrap();
        let from = stage.world.offset();
        stage.fill("orc", 11, |n| row![n, 0]);
        (1..11).for_each(|id| stage.commit(|writes| writes.delete("orc", id)));
        (0..89).for_each(|n| stage.put("shout", row![n]));
        stage.publish(Migration::new(&tables(orc, &["other"])), |_| {});
        let (views, world, deltas) = (&mut stage.views, &stage.world, &mut Deltas::default());
        let resumed = views.catch_up(world, viewer(1), catch_up_from(from), deltas);
        assert_eq!(resumed.map(|it| it.transactions.len()), expected);
    }
}
