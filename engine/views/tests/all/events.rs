//! A snapshot has every event that its viewer missed, or does not claim to.

use crate::cache::Cache;
use crate::row;
use crate::stage::{Stage, principal, viewer};
use crate::tables::{numbers, schema};
use worldkeep_protocol::{Query, QueryId};
use worldkeep_schema::{Moment, Offset, Schema};
use worldkeep_state::Migration;
use worldkeep_views::{Deltas, Gap, Limits, REPLAY_TIME_MAX, Turn};

const HEROES: &str = "SELECT * FROM hero";
const HITS: &str = "SELECT * FROM hit";
const NEAR_HITS: &str = "SELECT h.* FROM hit h JOIN hero me ON h.zone = me.zone WHERE me.id = 0";

fn tables(hero: &str, hit: &str) -> Schema {
    schema([numbers("hero", hero), numbers("hit", hit).events()])
}

/// No resume can pass more than a few commits.
fn arena(queries: &[&str], limits: Limits) -> Stage {
    let limits = Limits {
        resume_work_max: 200,
        ..limits
    };
    let mut stage = Stage::limited(tables("id zone", "zone number"), limits);
    stage.put("hero", row![0, 1]);
    for (id, text) in (0..).zip(queries) {
        stage.set(1, id, *text).unwrap();
    }
    stage
}

/// With the last offset that the first client got, whose view has grown too large.
fn left_behind() -> (Stage, Offset) {
    let limits = Limits {
        rows_max: 10,
        ..Limits::default()
    };
    let mut stage = arena(&[HEROES, HITS], limits);
    let before = stage.world.offset();
    stage.fill("hero", 11, |id| row![id, 1]);
    (stage, before)
}

/// Gives the heroes a rule, so that all who read them need a snapshot.
fn with_rule(rule: &str, hit: &str) -> Migration {
    let hero = numbers("hero", "id zone").rule(rule);
    Migration::new(&schema([hero, numbers("hit", hit).events()]))
}

fn strike(stage: &mut Stage, count: u32) {
    (0..count).for_each(|n| stage.put("hit", row![1, n]));
}

/// The number of events in the first client's snapshot, and whether they are said to be all.
fn snapshot(stage: &mut Stage, after: Offset) -> (usize, bool) {
    let (views, world, deltas) = (&mut stage.views, &stage.world, &mut Deltas::default());
    views
        .keep_events_after(world, (viewer(1), &[]), after)
        .unwrap();
    let (mut rows, _) = views
        .resnapshot_what_fits(world, viewer(1), (&[], ""), deltas)
        .unwrap();
    views.add_kept_events(viewer(1), &mut rows);
    assert_eq!(views.statistics().viewers, 1, "a listener is left");
    let mut cache = Cache::default();
    cache.reshape(rows.shapes);
    cache.apply(&rows.ops);
    (cache.events.len(), rows.has_all_events)
}

#[test]
fn a_viewer_that_a_publish_leaves_behind_gets_its_events_and_all_later_ones() {
    for (hits, written) in [(HITS, 1), (NEAR_HITS, 1), (HITS, 80_000)] {
        let mut stage = arena(&[HEROES, hits], Limits::default());
        let before = stage.world.offset();
        stage.publish(with_rule("id < 5", "zone number"), |writes| {
            (1..=written).for_each(|id| writes.put("hero", row![id, id]));
            writes.put("hit", row![1, 0]);
        });
        strike(&mut stage, 500);
        stage.put("hero", row![0, 2]);
        strike(&mut stage, 100);
        stage.put("hit", row![2, 0]);
        let expected = if hits == HITS { 602 } else { 502 };
        assert_eq!(snapshot(&mut stage, before), (expected, true), "{hits}");
    }
}

#[test]
fn a_second_publish_loses_only_the_events_whose_shape_it_changes() {
    for (hit, expected) in [("zone number", (200, true)), ("zone count", (100, false))] {
        let mut stage = arena(&[HEROES, HITS], Limits::default());
        let before = stage.world.offset();
        stage.publish(with_rule("id < 5", "zone number"), |_| {});
        strike(&mut stage, 100);
        stage.publish(with_rule("id < 6", hit), |_| {});
        strike(&mut stage, 100);
        assert_eq!(snapshot(&mut stage, before), expected);
    }
}

#[test]
fn events_are_kept_from_the_first_attempt_at_a_snapshot_however_long_it_takes() {
    for (before_attempt, expected) in [(1, (501, true)), (100, (600, true))] {
        let (mut stage, before) = left_behind();
        strike(&mut stage, before_attempt);
        (stage
            .views
            .keep_events_after(&stage.world, (viewer(1), &[]), before))
        .unwrap();
        strike(&mut stage, 500);
        assert_eq!(snapshot(&mut stage, before), expected);
    }
}

#[test]
fn events_past_the_room_for_them_are_said_to_be_missing() {
    let limits = Limits {
        deltas_bytes_max: 1000,
        ..Limits::default()
    };
    let mut stage = arena(&[HEROES, HITS], limits);
    let before = stage.world.offset();
    stage.publish(with_rule("id < 5", "zone number"), |_| {});
    strike(&mut stage, 1000);
    let (count, has_all) = snapshot(&mut stage, before);
    assert!(count < 500 && !has_all, "{count}");
}

#[test]
fn a_replay_that_is_not_brief_waits_for_its_players_reserve() {
    let mut stage = Stage::new(tables("id zone", "zone number"));
    let gap = Gap {
        after: stage.world.offset(),
        is_connected: false,
    };
    strike(&mut stage, 2000);
    let (viewer, queries) = (viewer(1), [(QueryId(0), Query::new(HITS))]);
    let keep = |stage: &mut Stage| {
        (stage.views).keep_events(&stage.world, (viewer, principal(1)), &queries, gap)
    };
    stage.views.set_turn(Some(Turn {
        viewer,
        may_be_long: false,
    }));
    assert_eq!(keep(&mut stage), None);
    assert!(!stage.views.is_reading(viewer));
    assert_eq!(stage.in_slices(1, keep, |_| {}), Some(()));
    stage.set(1, 0, HITS).unwrap();
    assert_eq!(snapshot(&mut stage, gap.after), (2000, true));
}

#[test]
fn a_viewer_that_was_behind_before_a_publish_loses_only_the_events_whose_shape_it_changes() {
    for (hit, expected) in [("zone number", (200, true)), ("zone count", (100, false))] {
        let (mut stage, before) = left_behind();
        strike(&mut stage, 100);
        stage.publish(with_rule("id < 5", hit), |_| {});
        strike(&mut stage, 100);
        assert_eq!(snapshot(&mut stage, before), expected);
    }
}

#[test]
fn events_whose_replay_is_given_up_are_said_to_be_missing() {
    let (mut stage, before) = left_behind();
    strike(&mut stage, 5000);
    let keep =
        |stage: &mut Stage| (stage.views).keep_events_after(&stage.world, (viewer(1), &[]), before);
    let give_up = |stage: &mut Stage| {
        for now in [Moment(0), Moment(0) + REPLAY_TIME_MAX] {
            stage.views.time_replay(viewer(1), now);
        }
    };
    assert_eq!(stage.in_slices(1, keep, give_up), Some(()));
    strike(&mut stage, 500);
    assert_eq!(snapshot(&mut stage, before), (500, false));
}

#[test]
fn a_publish_after_a_move_loses_only_the_events_whose_shape_it_changes() {
    for (hit, expected) in [("zone number", (200, true)), ("zone count", (100, false))] {
        let limits = Limits {
            commit_work_max: 0,
            ..Limits::default()
        };
        let mut stage = arena(&[HEROES, NEAR_HITS], limits);
        let before = stage.world.offset();
        stage.publish(with_rule("id < 5", "zone number"), |_| {});
        strike(&mut stage, 100);
        stage.put("hero", row![0, 2]);
        stage.put("hero", row![0, 1]);
        let hero = numbers("hero", "id zone").rule("id < 5");
        let tables = [hero, numbers("hit", hit).events(), numbers("spare", "id")];
        stage.publish(Migration::new(&schema(tables)), |_| {});
        strike(&mut stage, 100);
        assert_eq!(snapshot(&mut stage, before), expected);
    }
}
