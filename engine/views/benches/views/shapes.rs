//! How a commit's cost grows with the queries and the rows that it does not touch.

use crate::tables::{numbers, schema, table};
use crate::{Bench, Times, connection, numbered, report_time, row};
use fastrand::Rng;
use std::time::Instant;
use worldkeep_protocol::Query;
use worldkeep_schema::{Type, Value};
use worldkeep_views::Has;

const COMMITS: usize = 200_000;

/// Each commit moves a row within one of `count` ranges or boxes, which do not overlap.
pub fn ranges() {
    for (shape, boxes) in [("ranges", false), ("boxes", true)] {
        for count in [100, 10_000] {
            let corner = |n: u32| {
                if boxes {
                    (n % 100 * 1000, n / 100 * 1000)
                } else {
                    (n * 1000, 0)
                }
            };
            let rows = (0..count).map(|n| ("unit", row![n, corner(n).0, corner(n).1]));
            let mut bench = Bench::new(schema([numbers("unit", "id x y").ordered("x y")]), rows);
            let mut rng = Rng::with_seed(1);
            let mut order = Vec::from_iter(0..count);
            rng.shuffle(&mut order);
            for n in order {
                let text = match boxes {
                    true => {
                        "SELECT * FROM unit WHERE x BETWEEN :x AND :x + :side AND y BETWEEN :y AND :y + :side"
                    }
                    false => "SELECT * FROM unit WHERE x BETWEEN :x AND :x + :side",
                };
                let query = Query::new(text)
                    .bind("x", corner(n).0)
                    .bind("y", corner(n).1);
                bench.subscribe(n, numbered([query.bind("side", rng.u32(200..1000))]));
            }
            let mut times = Times::default();
            for _ in 0..COMMITS / 100 {
                let moves = (0..100).map(|_| {
                    let n = rng.u32(..count);
                    (
                        "unit",
                        row![
                            n,
                            corner(n).0 + rng.u32(..200),
                            corner(n).1 + rng.u32(..200)
                        ],
                    )
                });
                times.0.extend(bench.commit(moves));
            }
            assert!(bench.deliveries > COMMITS * 99 / 100);
            times.report(&format!("{shape}/{count}"));
            let whole = (bench.commit_time + bench.fanout_time) / COMMITS as u32;
            report_time(&format!("{shape}/{count}/with_apply_and_fanout"), whole);
        }
    }
}

/// Each commit takes one row into the top 100 or out of it, and so moves another the other way.
pub fn leaderboard() {
    for count in [10_000, 1_000_000] {
        let rows = (0..count).map(|n| ("score", row![n, n / 10]));
        let mut bench = Bench::new(
            schema([numbers("score", "id points").ordered("points")]),
            rows,
        );
        bench.subscribe(
            0,
            numbered(["SELECT * FROM score ORDER BY points DESC LIMIT 100".into()]),
        );
        let (mut rng, mut times) = (Rng::with_seed(1), Times::default());
        for _ in 0..COMMITS / 2 {
            let n = rng.u32(..count - 100);
            times.0.extend(
                bench.commit(
                    [count, n / 10]
                        .into_iter()
                        .map(|points| ("score", row![n, points])),
                ),
            );
        }
        assert_eq!(bench.deliveries, 2 * COMMITS);
        times.report(&format!("top-100/{count}"));
    }
}

/// The slices of an answer and of a snapshot, just within their limit and past it.
pub fn large() {
    for (count, bytes) in [(290_000, 48), (250, 60_000)] {
        let rows = (0..2 * count).map(|n| ("blob", row![n, Value::Bytes(vec![7; bytes])]));
        let blob = table("blob", &[("id", Type::U32), ("data", Type::Bytes)]);
        let mut bench = Bench::new(schema([blob]), rows);
        let first = |count: u32| Query::new("SELECT * FROM blob WHERE id < :n").bind("n", count);
        for (name, query) in [("answer", first(count)), ("refusal", first(2 * count))] {
            let (mut times, mut answer) = (Times::default(), None);
            while answer.is_none() {
                let start = Instant::now();
                answer = bench.views.answer(&bench.world, connection(0), &query);
                times.0.push(start.elapsed());
            }
            times.report(&format!("large/{count}/{name}/slice"));
        }
        let since = bench.world.offset();
        let (slices, _) = bench.connect(0, &numbered([first(count)]), Has::NoCache { since });
        Times(slices).report(&format!("large/{count}/snapshot/slice"));
    }
}

/// Each of 200 connections sees 49 of 40,000 units by a rule on distance, and watches the zones that those are in.
pub fn distance() {
    let rule = "EXISTS (SELECT 1 FROM eye e WHERE e.who = :viewer \
        AND unit.x BETWEEN e.x - 30 AND e.x + 30 AND unit.y BETWEEN e.y - 30 AND e.y + 30)";
    let unit = numbers("unit", "id x y zone").ordered("x y").hashed("zone");
    let eye = table(
        "eye",
        &[("who", Type::Identity), ("x", Type::U32), ("y", Type::U32)],
    );
    let schema = schema([unit.rule(rule), numbers("zone", "id owner"), eye.private()]);
    let units = (0..40_000).map(|n| {
        (
            "unit",
            row![n, n % 200 * 10, n / 200 * 10, n % 200 / 10 + n / 2000 * 20],
        )
    });
    let eyes = (0..200).map(|n| {
        (
            "eye",
            row![
                connection(n).1.identity,
                50 + n % 20 * 100,
                50 + n / 20 * 200
            ],
        )
    });
    let zones = |owner| (0..400).map(move |id| ("zone", row![id, owner]));
    let mut bench = Bench::new(schema, units.chain(eyes).chain(zones(0)));
    let query = Query::new("SELECT * FROM zone WHERE id IN (SELECT zone FROM unit)");
    (0..200).for_each(|slot| _ = bench.subscribe(slot, numbered([query.clone()])));
    Times(bench.commit(zones(1))).report("distance/commit");
}
