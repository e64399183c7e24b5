//! A replay goes in slices, so what it costs decides only how long it takes.

use crate::row;
use crate::stage::{Stage, identity, viewer};
use crate::tables::{numbers, schema, table};
use std::time::Duration;
use worldkeep_protocol::{Query, QueryError, QueryId};
use worldkeep_schema::{Moment, Type};
use worldkeep_views::{Limits, REPLAY_TIME_MAX, Views};

/// The number of transactions that are replayed, or `None` for a snapshot.
pub type Replayed = Result<Option<usize>, QueryError>;

/// Player 1 misses `gap` on a node that has no other client, and has resumed nobody. Also returns
/// what it is charged, and the real work of its longest turn.
pub fn resume_after(
    stage: &mut Stage,
    queries: &[Query],
    gap: impl FnOnce(&mut Stage),
) -> (Replayed, usize, usize) {
    resume_in_time(stage, (queries, Duration::ZERO), gap)
}

/// The same where time passes with each slice.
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
