//! A ranking costs by the rows that it moves, whether or not an index has its order.

use crate::resumes::work_of_resume;
use crate::row;
use crate::stage::{ADMIN, Stage};
use crate::tables::{numbers, schema, table};
use fastrand::Rng;
use std::collections::BTreeSet;
use std::time::Duration;
use worldkeep_protocol::QueryId;
use worldkeep_schema::Type;

#[test]
fn the_latest_lines_of_a_long_chat_need_no_ordered_index() {
    let mut stage = Stage::new(schema([numbers("chat", "id channel").hashed("channel")]));
    stage.fill("chat", 250_000, |n| row![n, 1]);
    let latest = "SELECT * FROM chat WHERE channel = 1 ORDER BY id DESC LIMIT 50";
    stage.set(1, 0, latest).unwrap();
    assert!(stage.work(|stage| stage.set(2, 0, latest).unwrap()) < 1000);
    for n in 250_000..253_000 {
        assert!(stage.work(|stage| stage.put("chat", row![n, 1])) < 50);
        assert_eq!(stage.told(1), format!("+chat {n} 1, -chat {} 1", n - 50));
    }
    assert!(stage.work(|stage| stage.commit(|writes| writes.delete("chat", 252_999))) < 50);
    assert_eq!(stage.told(2), "+chat 252949 1, -chat 252999 1");
}

#[test]
fn a_queue_is_read_again_only_when_its_spare_rows_run_out() {
    let mut stage = Stage::new(schema([numbers("job", "id")]));
    stage.fill("job", 20_000, |n| row![n]);
    stage
        .set(1, 0, "SELECT * FROM job ORDER BY id LIMIT 5")
        .unwrap();
    stage
        .set(2, 0, "SELECT * FROM job ORDER BY id LIMIT 5")
        .unwrap();
    let work = stage.work(|stage| {
        for n in 0..2000 {
            stage.pass(Duration::from_millis(1));
            stage.commit(|writes| writes.delete("job", n));
            assert_eq!(stage.told(1), format!("+job {}, -job {n}", n + 5));
        }
    });
    assert!(work < 2000 * 400, "{work}");
}

/// The oracle's tables are too small to have rows beyond the spare ones.
#[test]
fn a_kept_order_agrees_with_sorting_while_scores_and_ties_change() {
    let mut rng = Rng::with_seed(1);
    let mut stage = Stage::new(schema([numbers("hero", "id level xp").ordered("level")]));
    stage.fill("hero", 400, |n| row![n, 60, n % 50]);
    let top = "SELECT * FROM hero ORDER BY level DESC, xp DESC LIMIT 10";
    let mut leaders = stage.ask(2, top).unwrap();
    (1..3).for_each(|client| stage.set(client, 0, top).unwrap());
    for _ in 0..3000 {
        let leader: u32 = leaders[0].split(' ').nth(1).unwrap().parse().unwrap();
        stage.commit(|writes| {
            writes.put("hero", row![leader, 60 - rng.u32(..2), rng.u32(..30)]);
            let others = (0..rng.usize(..4)).map(|_| (rng.u32(..400), rng.u32(..35)));
            Vec::from_iter(others)
                .into_iter()
                .for_each(|(id, xp)| writes.put("hero", row![id, 60, xp]));
        });
        leaders = stage.ask(3, top).unwrap();
        let ids = leaders
            .iter()
            .map(|leader| leader.split(' ').nth(1).unwrap());
        let listed = format!(
            "SELECT * FROM hero WHERE id IN ({})",
            Vec::from_iter(ids).join(",")
        );
        stage.set(4, 0, listed.as_str()).unwrap();
        let rows = |client| BTreeSet::from_iter(stage.caches[&client].rows());
        assert_eq!(rows(1), rows(4));
    }
}

#[test]
fn a_narrow_range_is_sorted_and_a_wide_one_is_walked_in_order() {
    let profile = numbers("profile", "id name power")
        .ordered("name")
        .ordered("power");
    let mut stage = Stage::new(schema([profile]));
    stage.fill("profile", 100_000, |n| row![n, n, n * 7919 % 100_003]);
    for (range, count) in [("BETWEEN 500 AND 509", 10), ("> 9", 20)] {
        let text = format!("SELECT * FROM profile WHERE name {range} ORDER BY power DESC LIMIT 20");
        let work = stage.work(|stage| assert_eq!(stage.ask(1, &*text).unwrap().len(), count));
        assert!(work < 1000, "{work} for {range}");
    }
}

const TOP_100: &str = "SELECT * FROM hero ORDER BY score DESC LIMIT 100";
const HEROES: u32 = 20_000;

/// Each gives the hero and the score that a commit writes: heroes rise to the top, fall from it, or both in turn.
const SCORINGS: [fn(u32) -> (u32, u32); 3] = [
    |n| (n, 2 * HEROES + n),
    |n| (HEROES - 1 - n, 0),
    |n| (n / 2, (n + 1) % 2 * 2 * HEROES),
];

fn leaderboard() -> Stage {
    let mut stage = Stage::new(schema([numbers("hero", "id score").ordered("score")]));
    stage.fill("hero", HEROES, |n| row![n, n]);
    stage.set(1, 0, TOP_100).unwrap();
    stage.set(ADMIN, 0, TOP_100).unwrap();
    stage
}

#[test]
fn the_one_player_of_a_few_who_watches_a_busy_leaderboard_is_not_left_behind() {
    for scoring in SCORINGS {
        let mut stage = leaderboard();
        (10..40).for_each(|client| drop(stage.connect(client, &[])));
        // No time passes, as if the commits came infinitely fast.
        for (id, score) in (0..10_000).map(scoring) {
            stage.put("hero", row![id, score]);
            assert_eq!(stage.evicted, []);
            assert_eq!(stage.caches[&1].told.len(), 2);
        }
    }
}

#[test]
fn a_leaderboards_missed_commits_each_cost_little_however_many_they_are() {
    for scoring in SCORINGS {
        for missed in [500, 8000] {
            let mut stage = leaderboard();
            let (mut cache, from) = (stage.disconnect(1), stage.world.offset());
            for (id, score) in (0..missed).map(scoring) {
                stage.put("hero", row![id, score]);
            }
            let work = stage.work(|stage| {
                let resumed = stage.resume(1, &[(QueryId(0), TOP_100.into())], from);
                let transactions = resumed.unwrap().unwrap().transactions;
                assert_eq!(transactions.len(), missed as usize);
                transactions.iter().for_each(|it| cache.apply(&it.ops));
            });
            assert_eq!(cache.rows(), stage.caches[&ADMIN].rows());
            assert!(work < 150 * missed as usize, "{work} for {missed}");
        }
    }
}

/// A client resumes a ranking by names of so many bytes, after 1,000 new names have each taken the lead.
pub fn work_for_each_missed_rise(limit: u32, name_bytes: usize) -> usize {
    let (heroes, missed) = (5000, 1000);
    let columns = [("id", Type::U32), ("name", Type::String)];
    let mut stage = Stage::new(schema([table("hero", &columns).ordered("name")]));
    let hero = |n: u32| row![n, format!("{n:0name_bytes$}")];
    stage.fill("hero", heroes, hero);
    let text = format!("SELECT * FROM hero ORDER BY name DESC LIMIT {limit}");
    let rises = |stage: &mut Stage| {
        (heroes..)
            .take(missed)
            .for_each(|n| stage.put("hero", hero(n)))
    };
    work_of_resume(stage, (&text, missed), rises) / missed
}

#[test]
fn an_order_whose_keys_are_too_long_to_keep_is_not_read_again_for_each_missed_commit() {
    let work = work_for_each_missed_rise(100, 140);
    assert!(work < 1000, "{work}");
}
