//! A snapshot has every event that its connection missed, or does not claim to.

use crate::cache::Journal;
use crate::row;
use crate::stage::{Stage, connection};
use crate::tables::{numbers, schema};
use worldkeep_protocol::{Query, QueryId};
use worldkeep_schema::{Codec, Offset, Schema};
use worldkeep_state::Migration;
use worldkeep_views::{Has, Limits, Need, Update};

const HEROES: &str = "SELECT * FROM hero";
const HITS: &str = "SELECT * FROM hit";
const NEAR_HITS: &str = "SELECT h.* FROM hit h JOIN hero me ON h.zone = me.zone WHERE me.id = 0";

fn tables(hero: &str, hit: &str) -> Schema {
    schema([numbers("hero", hero), numbers("hit", hit).events()])
}

/// No resume can pass more than a few commits.
fn arena(queries: &[&str], limits: Limits) -> Stage {
    let limits = Limits {
        resumed_transactions_max: 16,
        ..limits
    };
    let mut stage = Stage::limited(tables("id zone", "zone number"), limits);
    stage.put("hero", row![0, 1]);
    for (id, text) in (0..).zip(queries) {
        stage.set(1, id, *text).unwrap();
    }
    stage
}

/// An arena whose first client is connected. If it keeps tables through a publish, it may be brought up
/// to date by transactions. Otherwise its snapshot has to seek the events.
fn watched(keeps_tables: bool, queries: &[&str], limits: Limits) -> Stage {
    let mut stage = arena(queries, limits);
    stage.keeps_tables = keeps_tables;
    stage.caches.get_mut(&1).unwrap().journal = Some(Journal::default());
    stage
}

/// Each case for a client that keeps no tables, and for one that does.
fn for_both_clients<T: Copy>(cases: &[T]) -> impl Iterator<Item = (bool, T)> {
    (cases.iter()).flat_map(|&case| [(false, case), (true, case)])
}

/// The first client's view has grown too large.
fn left_behind(keeps_tables: bool) -> Stage {
    let limits = Limits {
        rows_max: 10,
        ..Limits::default()
    };
    let mut stage = watched(keeps_tables, &[HEROES, HITS], limits);
    stage.fill("hero", 11, |id| row![id, 1]);
    stage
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
fn snapshot(stage: &mut Stage) -> (usize, bool) {
    let [Update::Snapshot { has_all_events, .. }] = stage.settle(1, |_| {})[..] else {
        panic!("no snapshot");
    };
    (stage.caches[&1].events.len(), has_all_events)
}

fn journal(stage: &Stage) -> &Journal {
    stage.caches[&1].journal.as_ref().unwrap()
}

/// The same of all that a [watched] arena's client has been sent, once it is up to date.
fn received(stage: &mut Stage) -> (usize, bool) {
    match stage.keeps_tables {
        true => _ = stage.settle(1, |_| {}),
        false => assert_eq!(snapshot(stage).0, journal(stage).events.len()),
    }
    assert!(!stage.views.is_behind(connection(1)));
    (journal(stage).events.len(), !journal(stage).lacks_events)
}

/// Does the first client's work as far as it needs no turn at reading.
fn wait_for_turn(stage: &mut Stage) {
    while stage.views.is_behind(connection(1)) {
        let (updates, need) = stage.slice_that_may_read(1, false);
        let cache = stage.caches.get_mut(&1).unwrap();
        updates.iter().for_each(|update| cache.update(update));
        if need == Need::Reading {
            return;
        }
    }
    assert!(stage.keeps_tables, "a whole snapshot was read out of turn");
}

#[test]
fn a_connection_that_a_publish_leaves_behind_gets_its_events_and_all_later_ones() {
    for (keeps_tables, (hits, written)) in
        for_both_clients(&[(HITS, 1), (NEAR_HITS, 1), (HITS, 80_000)])
    {
        let mut stage = watched(keeps_tables, &[HEROES, hits], Limits::default());
        stage.publish(with_rule("id < 5", "zone number"), |writes| {
            (1..=written).for_each(|id| writes.put("hero", row![id, id]));
            writes.put("hit", row![1, 0]);
        });
        strike(&mut stage, 500);
        stage.put("hero", row![0, 2]);
        strike(&mut stage, 100);
        stage.put("hit", row![2, 0]);
        let expected = if hits == HITS { 602 } else { 502 };
        assert_eq!(received(&mut stage), (expected, true), "{hits}");
        // A join reads the altered table, and a very long publish is not worth comparing.
        let is_kept = keeps_tables && (hits, written) == (HITS, 1);
        assert_eq!(journal(&stage).has_kept_tables, is_kept);
    }
}

#[test]
fn a_second_publish_loses_only_the_events_whose_shape_it_changes() {
    for (keeps_tables, (hit, expected)) in
        for_both_clients(&[("zone number", (200, true)), ("zone count", (100, false))])
    {
        let mut stage = watched(keeps_tables, &[HEROES, HITS], Limits::default());
        stage.publish(with_rule("id < 5", "zone number"), |_| {});
        strike(&mut stage, 100);
        stage.publish(with_rule("id < 6", hit), |_| {});
        strike(&mut stage, 100);
        assert_eq!(received(&mut stage), expected);
    }
}

#[test]
fn events_are_kept_however_long_a_snapshot_waits_for_its_turn() {
    for keeps_tables in [false, true] {
        let limits = Limits {
            brief_work: 20,
            history_bytes_max: 20_000,
            ..Limits::default()
        };
        let mut stage = watched(keeps_tables, &[HEROES, HITS], limits);
        stage.publish(with_rule("id < 5", "zone number"), |_| {});
        let published = stage.world.offset();
        for _ in 0..50 {
            strike(&mut stage, 100);
            wait_for_turn(&mut stage);
        }
        assert!(stage.views.statistics().history_start > published);
        assert_eq!(received(&mut stage), (5000, true));
    }
}

#[test]
fn events_past_the_room_for_them_are_said_to_be_missing() {
    for keeps_tables in [false, true] {
        let limits = Limits {
            deltas_bytes_max: 1000,
            ..Limits::default()
        };
        let mut stage = watched(keeps_tables, &[HEROES, HITS], limits);
        stage.publish(with_rule("id < 5", "zone number"), |_| {});
        strike(&mut stage, 1000);
        let (count, has_all) = received(&mut stage);
        match keeps_tables {
            // Transactions bring them one at a time, so they need no room.
            true => assert_eq!((count, has_all), (1000, true)),
            false => assert!(count < 500 && !has_all, "{count}"),
        }
    }
}

#[test]
fn a_client_that_has_missed_too_much_to_resume_gets_the_events_in_its_snapshot() {
    let mut stage = arena(&[], Limits::default());
    let from = Has::Cache(stage.world.offset());
    strike(&mut stage, 2000);
    stage
        .arrive(1, &[(QueryId(0), Query::new(HITS))], (from, true))
        .unwrap();
    stage.caches.insert(1, Default::default());
    assert_eq!(snapshot(&mut stage), (2000, true));
}

#[test]
fn a_connection_that_was_behind_before_a_publish_loses_only_the_events_whose_shape_it_changes() {
    for (keeps_tables, (hit, expected)) in
        for_both_clients(&[("zone number", (200, true)), ("zone count", (100, false))])
    {
        let mut stage = left_behind(keeps_tables);
        strike(&mut stage, 100);
        stage.publish(with_rule("id < 5", hit), |_| {});
        strike(&mut stage, 100);
        assert_eq!(received(&mut stage), expected);
    }
}

#[test]
fn events_that_the_history_has_forgotten_are_said_to_be_missing() {
    for keeps_tables in [false, true] {
        let limits = Limits {
            history_bytes_max: 20_000,
            ..Limits::default()
        };
        let mut stage = watched(keeps_tables, &[HEROES, HITS], limits);
        stage.publish(with_rule("id < 5", "zone number"), |_| {});
        strike(&mut stage, 5000);
        let (count, has_all) = received(&mut stage);
        assert!((500..5000).contains(&count) && !has_all, "{count}");
    }
}

#[test]
fn a_search_that_is_cut_short_leaves_no_gap_after_the_events_that_it_brings() {
    for (keeps_tables, is_outlasted) in for_both_clients(&[false, true]) {
        let limits = Limits {
            brief_work: 20,
            history_bytes_max: 20_000,
            ..Limits::default()
        };
        let mut stage = watched(keeps_tables, &[HEROES, HITS], limits);
        stage.publish(with_rule("id < 5", "zone number"), |_| {});
        strike(&mut stage, 100);
        wait_for_turn(&mut stage);
        let count = if is_outlasted { 5000 } else { 400 };
        (100..count).for_each(|n| stage.put("hit", row![1, n]));
        if !is_outlasted {
            (2..9000)
                .for_each(|client| come_back(&mut stage, client, HITS, Has::UnfitCache(Offset(0))));
            stage.views.give_up(connection(1), false);
        }
        let (found, has_all) = received(&mut stage);
        let latest = (count - found as u32..count).map(|n| (1u32, n).to_bytes());
        assert!(
            latest.eq(journal(&stage).events.clone()),
            "{found} of {count}"
        );
        // One that keeps tables needs no turn, so it has caught up before anything cuts it short.
        assert_eq!(
            (has_all, found == count as usize),
            (keeps_tables, keeps_tables)
        );
    }
}

#[test]
fn a_publish_after_a_move_loses_only_the_events_whose_shape_it_changes() {
    for (keeps_tables, (hit, expected)) in
        for_both_clients(&[("zone number", (200, true)), ("zone count", (100, false))])
    {
        let limits = Limits {
            commit_work_max: 0,
            ..Limits::default()
        };
        let mut stage = watched(keeps_tables, &[HEROES, NEAR_HITS], limits);
        stage.publish(with_rule("id < 5", "zone number"), |_| {});
        strike(&mut stage, 100);
        stage.put("hero", row![0, 2]);
        stage.put("hero", row![0, 1]);
        let hero = numbers("hero", "id zone").rule("id < 5");
        let tables = [hero, numbers("hit", hit).events(), numbers("spare", "id")];
        stage.publish(Migration::new(&schema(tables)), |_| {});
        strike(&mut stage, 100);
        assert_eq!(received(&mut stage), expected);
    }
}

#[test]
fn a_query_that_a_publish_made_invalid_brings_no_events_and_marks_its_snapshot() {
    for (keeps_tables, slices) in for_both_clients(&Vec::from_iter(0..40)) {
        let limits = Limits {
            brief_work: 200,
            ..Limits::default()
        };
        let mut stage = watched(keeps_tables, &["SELECT id FROM hero", NEAR_HITS], limits);
        stage.fill("hero", 1000, |id| row![id, 1]);
        stage.publish(with_rule("id < 900", "zone number"), |_| {});
        strike(&mut stage, 5);
        (0..slices).for_each(|_| assert!(stage.slice(1).0.is_empty()));
        let renamed = tables("id area", "zone number");
        stage.publish(Migration::new(&renamed), |_| {});
        assert_eq!(received(&mut stage), (0, false), "after {slices} slices");
    }
}

fn come_back(stage: &mut Stage, client: u32, text: &str, has: Has) {
    stage
        .arrive(client, &[(QueryId(0), Query::new(text))], (has, true))
        .unwrap();
    stage.caches.entry(client).or_default();
}

#[test]
fn each_of_a_crowd_that_comes_back_gets_all_its_events() {
    let mut stage = arena(&[], Limits::default());
    let from = stage.world.offset();
    strike(&mut stage, 20_000);
    (1..800)
        .rev()
        .for_each(|client| come_back(&mut stage, client, HITS, Has::Cache(from)));
    assert_eq!(snapshot(&mut stage), (20_000, true));
}

fn after_50_ticks(text: &str, clients: u32) -> Stage {
    let mut stage = arena(&[], Limits::default());
    let from = stage.world.offset();
    for number in 0..50 {
        stage.commit(|it| (0..2000).for_each(|zone| it.put("hit", row![zone, number])));
    }
    (1..=clients).for_each(|client| come_back(&mut stage, client, text, Has::UnfitCache(from)));
    stage
}

#[test]
fn the_events_of_ticks_cost_what_the_client_gets_of_them() {
    let mut stage = after_50_ticks(NEAR_HITS, 2);
    stage.settle(2, |_| {});
    let work = stage.work(|it| assert_eq!(snapshot(it), (50, true)));
    assert!(work < 2000, "{work}");
}

#[test]
fn those_who_are_late_share_one_limit_on_the_search_for_their_events() {
    for (clients, has_all) in [(1, true), (3000, false)] {
        let mut stage = after_50_ticks("SELECT * FROM hit WHERE zone < 1", clients);
        stage.views.give_up(connection(1), false);
        let work = stage.work(|it| assert_eq!(snapshot(it).1, has_all));
        assert!(has_all || work < 20_000, "{work}");
    }
}

#[test]
fn missed_events_whose_table_has_become_one_of_rows_are_said_to_be_missing() {
    for (text, strikes, restarts, has_all) in [
        (HITS, 3, false, false),
        (HITS, 3, true, false),
        (HITS, 0, false, true),
        (HEROES, 3, false, true),
    ] {
        let mut stage = arena(&[], Limits::default());
        let from = Has::Cache(stage.world.offset());
        strike(&mut stage, strikes);
        let mut rows = schema([numbers("hero", "id zone"), numbers("hit", "zone number")]);
        rows.tables[1].id.0 += 1;
        stage.publish(Migration::new(&rows), |_| {});
        if restarts {
            stage = stage.afresh();
        }
        come_back(&mut stage, 1, text, from);
        assert_eq!(
            snapshot(&mut stage),
            (0, has_all),
            "{text}, {strikes}, {restarts}"
        );
    }
}
