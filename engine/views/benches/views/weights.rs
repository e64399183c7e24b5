//! Checks the counts of work against a clock, on the requests that a client can make costliest.
//!
//! Slices end by the count, so a request whose rows take much longer than `TIME_PER_ROW` holds the
//! thread for too long.

use crate::tables::{numbers, schema};
use crate::{Bench, connection, numbered, report, row};
use fastrand::Rng;
use std::time::{Duration, Instant};
use worldkeep_protocol::Query;
use worldkeep_schema::Value;
use worldkeep_views::Has;

const UNITS: u32 = 900_000;

fn requests() -> Vec<(&'static str, Vec<Query>)> {
    let unit = |rest: &str| Query::new(format!("SELECT * FROM unit {rest}"));
    let list = |count: u32| Value::List((0..count).map(|n| (n * 7).into()).collect());
    let branches = |n: u32| {
        let either = |m| format!("(x > {n} OR y > {m}) AND ");
        unit(&format!(
            "WHERE {}id = 0",
            String::from_iter((0..7).map(either))
        ))
    };
    let excluding = |n: u32| unit("WHERE id = 5 AND y <> :n").bind("n", n);
    let join = |on| {
        Query::new(format!(
            "SELECT a.* FROM unit a JOIN unit b ON {on} WHERE b.score < 400000"
        ))
    };
    let following = "SELECT a.* FROM unit a JOIN unit b ON a.id = b.id + 1 WHERE b.y > 100";
    let keys = unit("WHERE zone IN (:ids)").bind("ids", list(4000));
    let ranges = unit("WHERE zone IN (:few) AND x IN (:few) AND y > 0").bind("few", list(64));
    let outside = unit("WHERE y NOT IN (:ids) AND id < 0 + 1 AND x <> 1").bind("ids", list(4000));
    vec![
        ("scan", vec![unit("WHERE y = 1000000")]),
        (
            "scan_with_tests",
            vec![unit("WHERE id > 0 AND y > 0 AND y < id AND id < zone")],
        ),
        ("rows_in_a_range", vec![unit("WHERE score < 450000")]),
        ("rows_by_keys", vec![keys]),
        ("overlapping", vec![unit("WHERE score < 200000 OR x < 200")]),
        ("first_unsorted", vec![unit("ORDER BY y LIMIT 10")]),
        ("last_unsorted", vec![unit("ORDER BY id DESC LIMIT 10")]),
        (
            "all_unsorted",
            vec![unit("WHERE score < 150000 ORDER BY y LIMIT 1000000")],
        ),
        ("join_by_key", vec![join("a.id = b.zone")]),
        ("join_of_many", vec![join("a.zone = b.zone")]),
        ("following", vec![following.into()]),
        ("many_topics", vec![ranges]),
        ("equal_ranges", (0..512).map(excluding).collect()),
        ("long_lists", vec![outside]),
        ("planning", (0..25).map(branches).collect()),
    ]
}

pub fn run() {
    let unit = numbers("unit", "id x y score zone");
    let mut rng = Rng::with_seed(1);
    let mut values = |n| {
        row![
            n,
            rng.u32(..1000),
            rng.u32(..1000),
            rng.u32(..UNITS),
            rng.u32(..UNITS / 10)
        ]
    };
    let mut bench = Bench::new(
        schema([unit.ordered("x y").ordered("score").hashed("zone")]),
        (0..UNITS).map(|n| ("unit", values(n))),
    );
    let (connection, principal) = connection(0);
    for (name, queries) in requests() {
        let mut time = |how: &str, request: &mut dyn FnMut(&mut Bench) -> Vec<Duration>| {
            let (before, slices) = (bench.views.work(), request(&mut bench));
            let (time, work) = (
                slices.iter().sum::<Duration>().as_secs_f64(),
                bench.views.work() - before,
            );
            let name = format!("weights/{name}/{how}");
            report(&name, time * 1e3, "ms");
            report(&format!("{name}/row"), time * 1e9 / work as f64, "ns");
            let longest = slices.into_iter().max().unwrap_or_default();
            report(
                &format!("{name}/longest_slice"),
                longest.as_secs_f64() * 1e3,
                "ms",
            );
        };
        let queries = numbered(queries);
        time("subscribed", &mut |bench| {
            let since = bench.world.offset();
            let (slices, _) = bench.connect(0, &queries, Has::NoCache { since });
            let steps = bench.views.remove(connection, &mut bench.deltas);
            bench.fan_out(&[steps]);
            slices
        });
        if let [(_, query)] = &queries[..] {
            time("once", &mut |Bench { world, views, .. }| {
                let (mut slices, mut answer) = (Vec::new(), None);
                while answer.is_none() {
                    let start = Instant::now();
                    answer = views.answer(world, (connection, principal), query);
                    slices.push(start.elapsed());
                }
                slices
            });
        }
    }
}
