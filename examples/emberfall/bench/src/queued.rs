//! Times a writer whose calls come whether or not it keeps up.
//!
//! Loads and results are shares of the rate at which it runs the same calls with no queue.

use crate::script::Script;
use crate::stage::Stage;
use crate::{on_thread, report};
use anyhow::{Result, ensure};
use bytes::Bytes;
use std::time::{Duration, Instant};

/// Each has a name, a load, and a backlog at the start.
const CASES: [(&str, f64, Duration); 3] = [
    ("backlog", 0.9, Duration::from_millis(120)),
    ("overload", 1.2, Duration::ZERO),
    ("flood", 2.0, Duration::ZERO),
];

pub fn run(new_stage: &dyn Fn() -> Result<Stage>, script: &Script) -> Result<()> {
    // A stream's first call is dearer, since nothing is known of what it reads.
    let (first, rounds) = script.rounds.split_at(script.rounds.len() * 2 / 5);
    let warm_stage = || -> Result<Stage> {
        let mut stage = new_stage()?;
        first.iter().try_for_each(|round| stage.play(round))?;
        Ok(stage)
    };
    let mut stage = warm_stage()?;
    let calls = (script.calls - calls_run(&stage)) as f64;
    let start = Instant::now();
    rounds.iter().try_for_each(|round| stage.play(round))?;
    let plain = start.elapsed();
    drop(stage);
    report("writer/no-queue", calls / plain.as_secs_f64(), "calls/s");
    for (name, load, backlog) in CASES {
        let mut stage = warm_stage()?;
        let gap = plain.div_f64(load * rounds.len() as f64);
        let busy = on_thread(name, || play(&mut stage, rounds, gap, backlog))?;
        let stats = stage.stats();
        ensure!(
            calls_run(&stage) + stats.refused == script.calls,
            "not every call had an outcome: {stats:?}"
        );
        let refused = stats.refused as f64 / calls;
        let speed = (1.0 - refused) * plain.div_duration_f64(busy);
        report(&format!("writer/{name}/speed"), speed * 100.0, "%");
        report(&format!("writer/{name}/refused"), refused * 100.0, "%");
    }
    Ok(())
}

fn calls_run(stage: &Stage) -> u64 {
    stage.stats().committed + stage.stats().rejected
}

/// A round comes after each `gap`. Returns for how long the writer worked.
fn play(
    stage: &mut Stage,
    rounds: &[Vec<Bytes>],
    gap: Duration,
    backlog: Duration,
) -> Result<Duration> {
    let mut rounds = (rounds.iter().zip(0..))
        .map(|(round, position)| (gap * position, round))
        .peekable();
    let (mut now, mut busy) = (backlog, Duration::ZERO);
    loop {
        let start = Instant::now();
        stage.confirm()?;
        while let Some((_, round)) = rounds.next_if(|&(due, _)| due <= now) {
            let batches = stage.take_in(round);
            stage.deliver(batches)?;
        }
        let has_more = stage.poll();
        let mut passed = start.elapsed();
        busy += passed;
        match rounds.peek() {
            _ if has_more => {}
            Some((due, _)) => passed = passed.max(*due - now),
            None => return Ok(busy),
        }
        now += passed;
        stage.pass(passed);
    }
}
