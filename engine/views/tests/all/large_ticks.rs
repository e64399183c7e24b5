//! A client that is behind gains on a game's ticks only if following one costs about what it wrote.

use crate::resumes::resume_after;
use crate::row;
use crate::stage::Stage;
use crate::tables::{numbers, schema};
use worldkeep_protocol::Query;

const PLOTS: u32 = 50_000;
const TICKS: usize = 5;

/// No index serves the query on the table that ticks.
fn assert_ticks_are_replayed_without_scans(rows_per_tick: u32, other_queries: &[&str]) {
    let tables = [numbers("plot", "id zone age"), numbers("orc", "id a b c")];
    let mut stage = Stage::new(schema(tables));
    stage.fill("plot", PLOTS, |n| row![n, n % 500, 0]);
    let texts = ["SELECT * FROM plot WHERE zone BETWEEN 1 AND 20".to_owned()].into_iter();
    let others = (other_queries.iter()).map(|it| format!("SELECT * FROM orc WHERE {it}"));
    let queries = Vec::from_iter(texts.chain(others).map(Query::new));
    let resumed = resume_after(&mut stage, &queries, |stage| {
        for age in 1..=TICKS as u32 {
            let rows = (0..rows_per_tick).map(|n| row![n, n % 500, age]);
            stage.commit(|writes| rows.for_each(|row| writes.put("plot", row)));
        }
    });
    assert_eq!(resumed, Ok(Some(TICKS)));
    let work = stage.views.work() / TICKS;
    assert!(work < PLOTS as usize, "a scan for each tick: {work}");
}

#[test]
fn queries_on_other_tables_do_not_slow_the_replay_of_a_tick() {
    let others = ["id = 1", "a = 1", "b = 1", "c = 1", "a > 5", "b > 5"];
    assert_ticks_are_replayed_without_scans(2500, &others);
}

/// An open bug: see journal/bugs/a-watcher-of-large-ticks-never-catches-up.md.
#[test]
#[should_panic(expected = "a scan for each tick")]
fn a_tick_that_is_too_long_for_one_step_is_replayed_without_a_scan() {
    assert_ticks_are_replayed_without_scans(8000, &[]);
}
