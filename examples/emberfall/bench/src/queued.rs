//! Times a writer whose calls come whether or not it keeps up.
//!
//! Loads and results are shares of the rate at which it runs the same calls with no queue.

use crate::script::Script;
use crate::stage::Stage;
use crate::{on_thread, report, time_writer};
use anyhow::{Result, ensure};
use std::time::{Duration, Instant};

/// Each has a name, a load, and a backlog at the start.
const CASES: [(&str, f64, Duration); 3] = [
    ("backlog", 0.9, Duration::from_millis(120)),
    ("overload", 1.2, Duration::ZERO),
    ("flood", 2.0, Duration::ZERO),
];

pub fn run(new_stage: &dyn Fn() -> Result<Stage>, script: &Script) -> Result<()> {
    let mut stage = new_stage()?;
    let plain = on_thread("writer/wasm", move || time_writer(&mut stage, script))?.total;
    let calls = script.calls as f64;
    report("writer/wasm", calls / plain.as_secs_f64(), "calls/s");
    for (name, load, backlog) in CASES {
        let mut stage = new_stage()?;
        let gap = plain.div_f64(load * script.rounds.len() as f64);
        let busy = on_thread(name, || play(&mut stage, script, gap, backlog))?;
        let stats = stage.stats();
        let ran = stats.committed + stats.rejected;
        ensure!(
            ran + stats.refused == script.calls,
            "not every call had an outcome: {stats:?}"
        );
        let ran = ran as f64 / calls;
        let speed = ran * plain.div_duration_f64(busy);
        report(&format!("writer/{name}/speed"), speed * 100.0, "%");
        report(&format!("writer/{name}/refused"), (1.0 - ran) * 100.0, "%");
    }
    Ok(())
}

/// A round comes after each `gap`. Returns for how long the writer worked.
fn play(stage: &mut Stage, script: &Script, gap: Duration, backlog: Duration) -> Result<Duration> {
    let mut rounds = (script.rounds.iter().zip(0..))
        .map(|(round, position)| (gap * position, round))
        .peekable();
    let (mut now, mut busy) = (backlog, Duration::ZERO);
    loop {
        let start = Instant::now();
        stage.confirm()?;
        while let Some((_, round)) = rounds.next_if(|&(due, _)| due <= now) {
            stage.deliver(round)?;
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
