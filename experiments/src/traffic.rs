//! Plays one phase of a workload on the real writer, with calls arriving at random.

use crate::seed::{self, ADMIN};
use crate::turn::{Turn, draw, running_sums};
use anyhow::Result;
use bytes::Bytes;
use emberfall::plan::Plan;
use emberfall_module::{Patrol, StartRoaming};
use std::collections::BTreeMap;
use std::time::Duration;
use worldkeep_schema::Offset;
use worldkeep_state::World;

pub struct Traffic {
    pub plan: Plan,
    pub phase: usize,
    pub seconds: f64,
    pub start: World,
    pub log: Vec<Bytes>,
    /// The offset at the end of each millisecond.
    pub ends: Vec<Offset>,
}

pub fn play(plan: Plan, phase: usize, seconds: u32) -> Result<Traffic> {
    let (mut stage, _) = seed::seed(&plan)?;
    let (start, mut rng) = (stage.world().clone(), plan.random("experiment", 0));
    let (workload, load) = (&plan.workload, &plan.workload.phases[phase]);
    let rates = running_sums(plan.players.iter().map(|player| player.rate));
    let kinds = workload.mix.weights();
    let weights = running_sums(kinds.iter().map(|(_, weight)| *weight));
    let hot = load.hot_market_changes_per_s * f64::from(workload.world.districts);
    let per_second = rates[rates.len() - 1] * workload.calls_per_player + hot;
    stage.keep_log();

    let (from, mut inputs) = (start.time(), Vec::new());
    let patrol = Patrol {
        from,
        until: from + Duration::from_secs(seconds.into()),
        per_second: load.timers[0].per_s,
        monsters: 1,
        skew_micros: 0,
    };
    stage.write_call(ADMIN, 0, &StartRoaming { patrol }, &mut inputs);
    let (mut ends, mut next_call) = (Vec::new(), 0.0);
    for round in 1..=seconds * 1000 {
        let mut unsent = BTreeMap::new();
        while next_call < f64::from(round) {
            next_call -= (1.0 - rng.f64()).ln() * 1000.0 / per_second;
            let (me, kind) = (
                draw(&rates, &mut rng) as u32,
                kinds[draw(&weights, &mut rng)].0,
            );
            let is_hot = rng.f64() * per_second < hot;
            let ahead = *unsent
                .entry(me)
                .and_modify(|count| *count += 1)
                .or_insert(0);
            let mut turn = Turn {
                plan: &plan,
                stage: &stage,
                rng: &mut rng,
                me,
                ahead,
                inputs: &mut inputs,
            };
            let sent = if is_hot {
                turn.hot_deal()
            } else {
                turn.choose(kind)
            };
            sent.or_else(|| turn.walk()).expect("anyone can walk");
        }
        stage.play(std::mem::take(&mut inputs).into())?;
        ends.push(stage.world().offset());
    }
    let (log, seconds) = (stage.into_log(), f64::from(seconds));
    println!(
        "{} players, {}: {} rows, {:.0} commits/s, {:.2} MB/s of log",
        workload.players,
        load.name,
        start.row_count(),
        (ends[ends.len() - 1].0 - start.offset().0) as f64 / seconds,
        log.iter().map(Bytes::len).sum::<usize>() as f64 / seconds / 1e6,
    );
    Ok(Traffic {
        plan,
        phase,
        seconds,
        start,
        log,
        ends,
    })
}
