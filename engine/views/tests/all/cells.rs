//! A rule opens a window of cells, and hides stealthed units in it. A player's join must not pick the cell of one.

use crate::oracle::seeds;
use crate::row;
use crate::rule_indexes::me;
use crate::stage::{SAME_PLAYER, Stage, identity};
use crate::tables::{numbers, schema};
use fastrand::Rng;
use worldkeep_protocol::QueryId;

const JOINS: [&str; 8] = [
    "SELECT u.* FROM unit u JOIN flag f ON f.x = u.x AND f.y = u.y",
    "SELECT u.* FROM unit u JOIN flag f ON f.x = u.x AND f.y = u.y WHERE f.a = 0 AND f.b = 0 AND f.c = 0",
    "SELECT u.* FROM unit u JOIN flag f ON f.x = u.x AND f.y = u.y ORDER BY u.stealth LIMIT 3",
    "SELECT f.* FROM flag f JOIN unit u ON f.x = u.x AND f.y = u.y",
    "SELECT * FROM unit WHERE x IN (SELECT x FROM flag)",
    "SELECT * FROM unit WHERE x NOT IN (SELECT x FROM flag)",
    "SELECT * FROM flag WHERE x IN (SELECT x FROM unit)",
    "SELECT * FROM flag WHERE x NOT IN (SELECT x FROM unit)",
];

/// The player's flag stands at (9, 9), and many stealthed units at `(x, 9)`.
fn field(x: u32) -> Stage {
    let unit = numbers("unit", "id x y stealth").hashed("x y").hashed("x").rule(
        "EXISTS (SELECT 1 FROM me WHERE me.who = :viewer AND unit.x BETWEEN me.x - 2 AND me.x + 2 \
         AND unit.y BETWEEN me.x - 2 AND me.x + 2 AND unit.stealth <= me.x)",
    );
    let flag = numbers("flag", "id x y a b c").hashed("x y").hashed("x");
    let mut stage = Stage::new(schema([unit, flag, me()]));
    stage.put("me", row![identity(1), 10]);
    stage.put("flag", row![0, 9, 9, 0, 0, 0]);
    stage.fill("unit", 30, |n| row![n, x, 9, 50]);
    stage.put("unit", row![100, 11, 11, 0]);
    stage
}

fn assert_equal_work(work: impl Fn(&mut Stage, &str, u32) -> usize) {
    let works = JOINS.map(|text| ([9, 8].map(|x| work(&mut field(x), text, x)), text));
    let unequal = Vec::from_iter(works.iter().filter(|([right, wrong], _)| right != wrong));
    assert!(unequal.is_empty(), "a join picks a cell: {unequal:?}");
}

fn commit_work(stage: &mut Stage, text: &str, commit: impl FnOnce(&mut Stage)) -> usize {
    stage.set(1, 0, text).unwrap();
    let before = stage.commit_work();
    commit(stage);
    stage.commit_work() - before
}

#[test]
fn an_answer_or_a_snapshot_picks_no_cell() {
    for stealth in [50, 0] {
        let work = |stage: &mut Stage, read: &dyn Fn(&mut Stage)| {
            stage.fill("unit", 2, |n| row![101 + n, 8 + n, 9, stealth]);
            stage.put("unit", row![101, 8, 9, 50]);
            stage.work(read)
        };
        assert_equal_work(|stage, text, _| work(stage, &|it| drop(it.ask(1, text).unwrap())));
        assert_equal_work(|stage, text, _| work(stage, &|it| it.set(1, 0, text).unwrap()));
    }
}

#[test]
fn a_hidden_write_costs_the_same_in_any_cell() {
    assert_equal_work(|stage, text, x| {
        commit_work(stage, text, |it| it.put("unit", row![0, x, 9, 51]))
    });
    assert_equal_work(|stage, text, x| {
        let from = stage.world.offset();
        stage.put("unit", row![0, x, 9, 51]);
        stage.work(|it| {
            assert!(
                it.resume(1, &[(QueryId(0), text.into())], from)
                    .unwrap()
                    .is_some()
            )
        })
    });
}

fn work_of_lowering_the_flag(stage: &mut Stage, text: &str) -> usize {
    commit_work(stage, text, |it| it.commit(|it| it.delete("flag", 0)))
}

#[test]
fn a_write_to_a_joined_row_picks_no_cell_that_looks_empty() {
    assert_equal_work(|stage, text, _| work_of_lowering_the_flag(stage, text));
}

#[test]
fn a_write_to_a_joined_row_picks_no_cell_that_has_a_visible_unit() {
    assert_equal_work(|stage, text, _| {
        stage.put("unit", row![101, 9, 9, 0]);
        work_of_lowering_the_flag(stage, text)
    });
}

#[test]
fn a_resume_past_such_a_write_picks_no_cell() {
    assert_equal_work(|stage, text, _| {
        stage.put("unit", row![101, 9, 9, 0]);
        let from = stage.world.offset();
        stage.commit(|it| it.delete("flag", 0));
        let queries = [(QueryId(0), text.into())];
        stage.work(|it| assert!(it.resume(1, &queries, from).unwrap().is_some()))
    });
}

#[test]
fn visible_units_that_pass_through_a_cell_do_not_have_its_hidden_ones_passed() {
    assert_equal_work(|stage, text, _| {
        commit_work(stage, text, |stage| {
            for id in 200..300 {
                stage.put("unit", row![id, 9, 9, 0]);
                stage.commit(|it| it.delete("unit", id));
            }
        })
    });
}

/// An open bug: see journal/bugs/refusal-locates-a-stealthed-unit.md.
#[test]
#[should_panic(expected = "a join picks a cell")]
fn a_write_to_a_joined_row_picks_no_cell_that_is_too_full_to_list() {
    assert_equal_work(|stage, text, _| {
        stage.fill("unit", 2100, |n| row![1000 + n, 9, 9, 0]);
        work_of_lowering_the_flag(stage, text)
    });
}

#[test]
fn such_joins_keep_their_caches_right_while_units_flags_and_viewers_move() {
    for seed in seeds(24) {
        let (mut stage, mut rng) = (field(9), Rng::with_seed(seed));
        let clients = Vec::from_iter(
            (1..rng.u32(2..5))
                .map(|it| (it, JOINS[(seed as usize + rng.usize(..2)) % JOINS.len()])),
        );
        clients
            .iter()
            .for_each(|&(client, text)| stage.set(client, 0, text).unwrap());
        for turn in 0..40 {
            let (from, mut cache) = (stage.world.offset(), stage.caches[&1].clone());
            for _ in 0..rng.u8(1..4) {
                stage.commit(|writes| {
                    for _ in 0..rng.u8(1..6) {
                        let (id, x, y) = (rng.u32(..12), rng.u32(7..11), rng.u32(7..10));
                        match rng.u8(..5) {
                            0 => writes.put("me", row![identity(1 + id % 3), rng.u32(5..13)]),
                            1 | 2 => writes.put("flag", row![id % 4, x, y, id / 8, 0, 0]),
                            _ => writes.put("unit", row![id, x, y, rng.u32(4..14)]),
                        }
                    }
                });
                stage.catch_up();
            }
            let mut fresh = stage.afresh();
            for &(client, text) in &clients {
                fresh.set(client, 0, text).unwrap();
                assert_eq!(
                    stage.caches[&client].rows(),
                    fresh.caches[&client].rows(),
                    "seed {seed}, turn {turn}: {text}"
                );
            }
            let resumed = stage.resume(1 + SAME_PLAYER, &[(QueryId(0), clients[0].1.into())], from);
            stage.disconnect(1 + SAME_PLAYER);
            resumed
                .unwrap()
                .unwrap()
                .transactions
                .iter()
                .for_each(|it| cache.apply(&it.ops));
            assert_eq!(
                cache.rows(),
                fresh.caches[&1].rows(),
                "a resume, seed {seed}, turn {turn}"
            );
        }
    }
}
