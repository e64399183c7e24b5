//! Reads that take far more work than they should, as docs/known-issues.md says. Beside the tests that
//! are expected to fail, one of each kind leaves the trigger out and passes.

use crate::rankings::work_for_each_missed_rise;
use crate::row;
use crate::rule_indexes::{NEAR, NOT_BANNED, me};
use crate::stage::{SLICE_WORK_MAX, Stage, identity};
use crate::tables::{numbers, schema, table};
use std::time::Duration;
use worldkeep_protocol::Query;
use worldkeep_schema::Type;
use worldkeep_views::Limits;

const POSTS: u32 = 4000;

/// Its reads take many slices, so that a commit can overtake them.
fn forum(rule: &str, authors: u32) -> Stage {
    let post = numbers("post", "id author zone").hashed("zone").rule(rule);
    let limits = Limits {
        brief_work: 400,
        ..Limits::default()
    };
    let tables = [post, numbers("banned", "who").private(), me()];
    let mut stage = Stage::limited(schema(tables), limits);
    stage.put("me", row![identity(1), 0]);
    stage.fill("post", POSTS, |n| row![n, n % authors, n / 10]);
    stage
}

/// A few passes over the posts would do.
fn assert_200_zones_are_read_in_few_passes(mut stage: Stage, overtake: impl FnOnce(&mut Stage)) {
    let zones = Vec::from_iter((0..200).map(|n| n.to_string())).join(", ");
    let query = Query::new(format!("SELECT * FROM post WHERE zone IN ({zones})"));
    let mut overtake = Some(overtake);
    let work = stage.work(|stage| {
        let rows = stage.rows_while(1, &query, |stage| _ = overtake.take().map(|it| it(stage)));
        assert_eq!(rows.unwrap().count, 2000);
    });
    assert!(overtake.is_none(), "it was read in one slice");
    assert!(work < 20 * POSTS as usize, "a pass for each key: {work}");
}

#[test]
fn a_long_list_of_keys_is_read_in_few_passes() {
    assert_200_zones_are_read_in_few_passes(forum(NOT_BANNED, 8), |_| {});
}

#[test]
#[should_panic(expected = "a pass for each key")]
fn small_bans_do_not_slow_a_long_list_of_keys() {
    assert_200_zones_are_read_in_few_passes(forum(NOT_BANNED, 8), |stage| {
        stage.fill("banned", 8, |who| row![who]);
    });
}

#[test]
#[should_panic(expected = "a pass for each key")]
fn a_large_ban_of_long_ago_does_not_slow_a_long_list_of_keys() {
    assert_200_zones_are_read_in_few_passes(forum(NOT_BANNED, 1), |stage| {
        stage.put("banned", row![0]);
        stage.pass(Duration::from_secs(11));
    });
}

fn assert_a_lifted_ban_is_soon_refiled(rule: &str, written_meanwhile: u32) {
    let mut stage = forum(rule, 1);
    stage.delays_filing = true;
    stage.put("banned", row![0]);
    stage.fill("post", written_meanwhile, |n| row![POSTS + n, 0, 1000]);
    stage.commit(|writes| writes.delete("banned", 0));
    let query = "SELECT * FROM post WHERE zone = 5";
    let work = stage.work(|stage| assert_eq!(stage.ask(1, query).unwrap().len(), 10));
    assert!(work < 1000, "a read passes all the banned rows: {work}");
}

#[test]
fn a_large_ban_that_is_soon_lifted_does_not_slow_reads() {
    assert_a_lifted_ban_is_soon_refiled(NOT_BANNED, 1);
}

#[test]
#[should_panic(expected = "a read passes all the banned rows")]
fn a_large_ban_with_hundreds_of_writes_does_not_slow_reads_once_it_is_lifted() {
    assert_a_lifted_ban_is_soon_refiled(NOT_BANNED, 300);
}

#[test]
#[should_panic(expected = "a read passes all the banned rows")]
fn a_large_ban_under_a_viewers_permission_does_not_slow_reads_once_it_is_lifted() {
    let rule = format!(":viewer IN (SELECT who FROM me) AND {NOT_BANNED}");
    assert_a_lifted_ban_is_soon_refiled(&rule, 1);
}

fn assert_a_join_to_50_keys_takes_few_passes(rule: &str) {
    let unit = numbers("unit", "id x zone").hashed("zone").rule(rule);
    let zone = numbers("zone", "id kind").hashed("kind");
    let mut stage = Stage::new(schema([unit, zone, me()]));
    stage.put("me", row![identity(1), 0]);
    stage.fill("zone", 1000, |n| row![n, n % 100]);
    stage.fill("unit", 4000, |n| row![n, n / 60, n % 1000]);
    let kinds = Vec::from_iter((0..50).map(|n| n.to_string())).join(", ");
    let query = Query::new(format!(
        "SELECT u.* FROM unit u JOIN zone z ON z.id = u.zone WHERE z.kind IN ({kinds})"
    ));
    let work = stage.work(|stage| assert_eq!(stage.ask(1, query).unwrap().len(), 300));
    assert!(work < 20 * 4000, "a pass for each key: {work}");
}

#[test]
fn a_join_to_listed_keys_takes_few_passes_by_a_revealed_column() {
    assert_a_join_to_50_keys_takes_few_passes(&format!("{NEAR} REVEALING zone"));
}

#[test]
#[should_panic(expected = "a pass for each key")]
fn a_join_to_listed_keys_takes_few_passes_under_a_remainder() {
    assert_a_join_to_50_keys_takes_few_passes(NEAR);
}

fn assert_ranges_are_bound_in_short_slices(values: u32) {
    let mut stage = Stage::new(schema([numbers("unit", "id x y score").ordered("x y")]));
    let list = Vec::from_iter((0..values).map(|n| n.to_string())).join(", ");
    let text = format!("SELECT * FROM unit WHERE x IN ({list}) AND y IN ({list}) AND score > 0");
    stage.set(1, 0, &*text).unwrap();
    let work = stage.longest_slice;
    assert!(work <= SLICE_WORK_MAX, "bound in one step: {work}");
}

#[test]
fn hundreds_of_ranges_are_bound_in_short_slices() {
    assert_ranges_are_bound_in_short_slices(20);
}

#[test]
#[should_panic(expected = "bound in one step")]
fn thousands_of_ranges_are_bound_in_short_slices() {
    assert_ranges_are_bound_in_short_slices(50);
}

fn assert_a_ranking_catches_up_in_one_pass(limit: u32, name_bytes: usize) {
    let work = work_for_each_missed_rise(limit, name_bytes);
    assert!(work < 300, "each commit passes the later ones: {work}");
}

#[test]
fn a_ranking_of_2048_rows_catches_up_in_one_pass() {
    assert_a_ranking_catches_up_in_one_pass(2048, 8);
}

#[test]
#[should_panic(expected = "each commit passes the later ones")]
fn a_ranking_of_over_2048_rows_catches_up_in_one_pass() {
    assert_a_ranking_catches_up_in_one_pass(2049, 8);
}

#[test]
#[should_panic(expected = "each commit passes the later ones")]
fn a_ranking_by_long_names_catches_up_in_one_pass() {
    assert_a_ranking_catches_up_in_one_pass(100, 140);
}

/// One tick gives each score a point. Sorting those would tell every count how it changes.
fn assert_a_tick_under_ranks_costs_by_its_rows(watchers: u32) {
    const SCORES: u32 = 6000;
    let mut stage = Stage::new(schema([numbers("score", "id points").ordered("points")]));
    stage.fill("score", SCORES, |n| row![n, n]);
    for n in 0..watchers {
        let above = Query::new("SELECT COUNT(*) FROM score WHERE points > :mine");
        let rank = Query {
            list: Some(0),
            ..above.bind("mine", n * SCORES / watchers)
        };
        stage.set(10 + n, 0, rank).unwrap();
    }
    let before = stage.commit_work();
    stage.commit(|writes| (0..SCORES).for_each(|n| writes.put("score", row![n, n + 1])));
    let work = stage.commit_work() - before + stage.work(|it| _ = it.catch_up());
    assert!(stage.evicted.is_empty() && stage.caches.values().all(|it| it.told.len() == 1));
    let most = 200 * (SCORES + watchers) as usize;
    assert!(work < most, "each count passes the rows: {work}");
}

#[test]
fn a_tick_under_a_few_ranks_costs_by_its_rows() {
    assert_a_tick_under_ranks_costs_by_its_rows(4);
}

#[test]
#[should_panic(expected = "each count passes the rows")]
fn a_tick_under_thousands_of_ranks_costs_by_its_rows() {
    assert_a_tick_under_ranks_costs_by_its_rows(2000);
}

/// The work of 40 steps inside one cell, by a player who watches the monsters around it.
fn work_of_steps(condition: &str) -> usize {
    let columns = [("id", Type::U32), ("x", Type::F32), ("y", Type::F32)];
    let tables = ["player", "monster"].map(|name| table(name, &columns).grid("x y", 2, 64.0));
    let mut stage = Stage::new(schema(tables));
    let at = |place: u32| f64::from(place * 16);
    stage.fill("monster", 1600, |id| row![id, at(id % 40), at(id / 40)]);
    stage.put("player", row![0, 330.0, 330.0]);
    let text = format!("SELECT t.* FROM monster t JOIN player me ON {condition} WHERE me.id = 0");
    stage.set(1, 0, Query::new(text)).unwrap();
    stage.work(|stage| {
        for x in 331..371 {
            stage.put("player", row![0, f64::from(x), 330.0]);
            stage.catch_up();
            assert_eq!(stage.evicted, []);
        }
    })
}

#[test]
#[should_panic(expected = "the box is searched again at each step")]
fn an_exact_box_follows_a_row_about_as_cheaply_as_near() {
    let near = work_of_steps("NEAR((t.x, t.y), (me.x, me.y), 64)");
    let exact = work_of_steps(
        "t.x BETWEEN me.x - 96 AND me.x + 96 AND t.y BETWEEN me.y - 96 AND me.y + 96",
    );
    assert!(
        exact < 10 * near.max(100),
        "the box is searched again at each step: {exact} against {near}"
    );
}
