//! Views of the cells around a row, which move without being bound again.

use crate::row;
use crate::stage::{ADMIN, Stage};
use crate::tables::{numbers, schema, table};
use fastrand::Rng;
use worldkeep_protocol::{Query, QueryId};
use worldkeep_query::{Catalog, EditStatement};
use worldkeep_schema::{Schema, Type};
use worldkeep_state::Migration;
use worldkeep_views::Limits;

fn around(table: &str, me: u32, radius: u32) -> Query {
    let text = format!(
        "SELECT t.* FROM {table} t JOIN hero me ON t.x BETWEEN me.x - :radius AND me.x + :radius \
         AND t.y > me.y - 2 AND t.y < me.y + 3 WHERE me.id = :me"
    );
    Query::new(text).bind("me", me).bind("radius", radius)
}

fn stage() -> Stage {
    let tables = ["hero", "orc"].map(|it| numbers(it, "id x y health").hashed("x y"));
    let paced = false;
    Stage::limited(
        schema(tables),
        Limits {
            paced,
            ..Limits::default()
        },
    )
}

/// The walks reach the end of the type, cells with longer keys, and keys too long to be their own codes.
#[test]
fn a_window_has_the_rows_of_a_fresh_snapshot_wherever_it_moves() {
    for corner in [0, 124, (1 << 21) - 4, u32::MAX - 7] {
        let (mut stage, mut rng) = (stage(), Rng::with_seed(corner.into()));
        let queries = |me| {
            let overlapping = (me == 2).then(|| Query::new("SELECT * FROM orc WHERE health = 1"));
            let all = ["hero", "orc"]
                .map(|it| around(it, me, me))
                .into_iter()
                .chain(overlapping);
            Vec::from_iter((0..).map(QueryId).zip(all))
        };
        (0..3).for_each(|me| _ = stage.connect(10 + me, &queries(me)));
        let (from, mut resumed) = (stage.world.offset(), stage.caches[&11].clone());
        for _ in 0..300 {
            stage.commit(|writes| {
                for _ in 0..rng.u8(1..6) {
                    let (table, id) = if rng.bool() {
                        ("hero", rng.u32(..5))
                    } else {
                        ("orc", rng.u32(..60))
                    };
                    let [x, y] = [(); 2].map(|()| corner + rng.u32(..8));
                    writes.put(table, row![id, x, y, rng.u32(..3)]);
                    if rng.u8(..20) == 0 {
                        writes.delete(table, id);
                    }
                }
            });
            for me in 0..3 {
                stage.connect(20, &queries(me));
                assert_eq!(stage.disconnect(20).rows(), stage.caches[&(10 + me)].rows());
            }
        }
        let replay = stage.resume(21, &queries(1), from).unwrap().unwrap();
        replay
            .transactions
            .iter()
            .for_each(|it| resumed.apply(&it.ops));
        assert_eq!(resumed.rows(), stage.caches[&11].rows());
    }
}

#[test]
fn a_step_costs_by_the_edge_of_a_window_and_not_by_its_area() {
    let mut stage = stage();
    stage.put("hero", row![1, 1000, 1000, 0]);
    stage.set(1, 0, around("orc", 1, 100)).unwrap();
    let work = stage.work(|stage| stage.put("hero", row![1, 1001, 1000, 0]));
    assert!(work < 400, "{work}");
}

/// A publish that only changes indexes binds no query again.
#[test]
fn a_window_follows_every_row_when_a_publish_changes_what_is_unique() {
    let tables = |unique| {
        let mut hero = numbers("hero", "id owner x").hashed("owner");
        hero.0.indexes[0].unique = unique;
        schema([hero, numbers("orc", "id x").hashed("x")])
    };
    // With no work to spare, the connection is behind during the publish.
    for commit_work_max in [Limits::default().commit_work_max, 0] {
        let limits = Limits {
            commit_work_max,
            ..Limits::default()
        };
        let mut stage = Stage::limited(tables(true), limits);
        stage.fill("orc", 9, |n| row![n, n]);
        stage.put("hero", row![1, 7, 1]);
        let text = "SELECT o.* FROM orc o JOIN hero me ON o.x = me.x WHERE me.owner = 7";
        stage.set(1, 0, text).unwrap();
        let assert_fresh = |stage: &mut Stage, count| {
            stage.settle(1, |_| {});
            stage.set(2, 0, text).unwrap();
            assert_eq!(stage.disconnect(2).rows(), stage.caches[&1].rows());
            assert_eq!(stage.caches[&1].rows().len(), count);
        };
        stage.publish(Migration::new(&tables(false)), |_| {});
        stage.put("hero", row![2, 7, 5]);
        assert_fresh(&mut stage, 2);
        stage.put("hero", row![2, 7, 6]);
        stage.commit(|writes| writes.delete("hero", 1));
        stage.publish(Migration::new(&tables(true)), |_| {});
        stage.put("hero", row![2, 7, 8]);
        assert_fresh(&mut stage, 1);
    }
}

fn positioned(sizes: [Option<f64>; 2]) -> Schema {
    let columns = [("id", Type::U32), ("x", Type::F32), ("y", Type::F32)];
    let tables = ["hero", "orc"].into_iter().zip(sizes);
    schema(tables.map(|(name, size)| match size {
        Some(size) => table(name, &columns).grid("x y", 2, size),
        None => table(name, &columns),
    }))
}

fn following(condition: &str) -> String {
    format!("SELECT o.* FROM orc o JOIN hero me ON {condition} WHERE me.id = 1")
}

const NEAR: &str = "NEAR((o.x, o.y), (me.x, me.y), 10)";
const BOX: &str = "o.x BETWEEN me.x - 10 AND me.x + 10 AND o.y BETWEEN me.y - 10 AND me.y + 10";

#[test]
fn a_view_by_position_reads_only_the_cells_that_it_gains() {
    for heroes_size in [Some(10.0), Some(7.0), None] {
        let mut stage = Stage::new(positioned([heroes_size, Some(10.0)]));
        // Each cell has four.
        stage.fill("orc", 10_000, |n| {
            row![n, f64::from(n % 100 * 5), f64::from(n / 100 * 5)]
        });
        stage.put("hero", row![1, 101.0, 101.0]);
        assert!(stage.work(|it| it.set(1, 0, &*following(NEAR)).unwrap()) < 1000);
        assert_eq!(stage.caches[&1].rows().len(), 36);
        let work = stage.work(|it| it.put("hero", row![1, 109.5, 100.0]));
        assert!(work < 20 && stage.told(1).is_empty(), "{work}");
        let work = stage.work(|it| it.put("hero", row![1, 110.0, 100.0]));
        assert!(work < 200 && stage.caches[&1].told.len() == 24, "{work}");
        let ask = |it: &mut Stage| assert_eq!(it.ask(2, &*following(BOX)).unwrap().len(), 25);
        assert!(stage.work(ask) < 1500);
    }
}

#[test]
fn explain_advises_a_grid_for_a_box_that_follows_a_position() {
    for (size, condition, is_advised) in [
        (None, NEAR, true),
        (Some(9.0), BOX, true),
        (Some(9.0), NEAR, false),
    ] {
        let mut stage = Stage::new(positioned([size; 2]));
        stage.put("hero", row![1, 0.0, 0.0]);
        let text = format!("EXPLAIN {}", following(condition));
        let lines = stage.ask(ADMIN, &*text).unwrap().join("\n");
        assert_eq!(
            lines.contains("`NEAR`, with a grid on (x, y)"),
            is_advised,
            "{lines}"
        );
        assert_eq!(
            lines.contains("by the grid (x, y)"),
            size.is_some(),
            "{lines}"
        );
    }
}

#[test]
fn a_malformed_near_is_refused_with_the_cause() {
    let mut stage = Stage::new(positioned([Some(9.0); 2]));
    for (condition, expected) in [
        ("NEAR(o.x, me.x, 1)", "as in `NEAR((m.x, m.y)"),
        ("NEAR(o, me, 1)", "as in `NEAR((m.x, m.y)"),
        ("NEAR((o.x, o.y), (me.x, me.y))", "and a radius"),
        (
            "NEAR((o.x, o.y), (me.x, me.y, 0), 1)",
            "as many of a centre",
        ),
        ("NEAR(DISTINCT (o.x, o.y), (1, 1), 1)", "NEAR takes"),
        ("NEAR()", "NEAR takes"),
        ("NEAR(*)", "NEAR takes"),
        ("NEAR((o.x, o.y), (1, 'a'), 1)", "is not of type number"),
        (
            "NEAR((me.x, me.y), (o.x, o.y), 1)",
            "name its columns first in NEAR",
        ),
        ("NEAR((o.x, o.y), (o.y, o.x), 1)", "must stand alone"),
        ("NEAR((o.x, o.y), (1, 1), 1) = TRUE", "NEAR is a condition"),
    ] {
        let reason = stage.ask(1, &*following(condition)).unwrap_err().reason;
        assert!(reason.contains(expected), "{condition}: {reason}");
    }
}

#[test]
fn a_query_with_many_boxes_goes_on_when_a_publish_adds_a_grid() {
    let mut stage = Stage::new(positioned([None; 2]));
    for name in ["hero", "orc"] {
        stage.fill(name, 500, |n| row![n, f64::from(n * 100), 0.0]);
    }
    let text = format!("SELECT o.* FROM orc o JOIN hero me ON {BOX}");
    stage.set(1, 0, &*text).unwrap();
    stage.publish(Migration::new(&positioned([None, Some(5.0)])), |_| {});
    stage.settle(1, |_| {});
    assert_eq!(stage.caches[&1].rows().len(), 500);
    assert_eq!(stage.ask(2, &*text).unwrap().len(), 500);
}

#[test]
fn an_edit_refuses_near_but_takes_an_exact_box() {
    let catalog = Catalog::new(&positioned([Some(9.0); 2]));
    let refusal = |condition| {
        let query = Query::new(format!("DELETE FROM orc WHERE {condition}"));
        EditStatement::parse(&catalog, &query)
            .err()
            .map(|it| it.reason)
    };
    let reason = refusal("id > 0 AND (near((x, y), (1, 1), 2))").unwrap();
    assert!(reason.contains("beyond its radius"), "{reason}");
    assert_eq!(refusal("x BETWEEN 0 AND 2 AND y BETWEEN 0 AND 2"), None);
}
