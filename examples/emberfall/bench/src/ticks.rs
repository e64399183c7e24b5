//! Timers that each move many monsters, and that are all due at once.

use crate::edge::Edge;
use crate::seed::{self, Host, StageSeeding, admin_call};
use crate::stage::Stage;
use crate::{Laps, Options, median_seconds, on_thread, report, time_replay};
use anyhow::{Result, ensure};
use bytes::Bytes;
use emberfall::plan::Plan;
use emberfall_module::{Patrol, StartRoaming, StartStraying};
use std::time::Duration;
use worldkeep_logic::{Compiler, WasmCompiler};
use worldkeep_state::World;

pub const ROWS_PER_TICK: [u32; 3] = [10, 500, 5000];
const ROWS_PER_SECOND: u32 = 500_000;

/// The order in which a tick asks for its monsters.
#[derive(Clone, Copy)]
pub enum Order {
    Key,
    Random,
}

pub const ORDERS: [(Order, &str); 2] = [(Order::Key, "key-order"), (Order::Random, "random")];

pub fn seed(host: &mut impl Host, plan: &Plan, options: &Options) -> Result<()> {
    let mut monsters = Vec::from_iter(plan.monsters());
    if options.shuffled {
        plan.random("order", 0).shuffle(&mut monsters);
    }
    seed::field(host, plan, monsters, options.clients)
}

/// Returns the input that starts the ticks, and how many there will be.
pub fn start(world: &World, order: Order, rows_per_tick: u32, seconds: u32) -> (Bytes, u64) {
    let ticks = seconds * ROWS_PER_SECOND / rows_per_tick;
    let patrol = Patrol {
        from: world.time() - Duration::from_secs(1),
        until: world.time(),
        per_second: ticks.into(),
        monsters: rows_per_tick,
    };
    let input = match order {
        Order::Key => admin_call(world, 0, &StartRoaming { patrol }),
        Order::Random => admin_call(world, 0, &StartStraying { patrol }),
    };
    (input, ticks.into())
}

pub fn time_alone(plan: &Plan, options: &Options) -> Result<()> {
    let (module, compiler) = (emberfall::build_module()?, WasmCompiler::new()?);
    let mut seeding = StageSeeding::begin()?;
    seed(&mut seeding, plan, options)?;
    let world = seeding.world();
    for (order, order_name) in ORDERS {
        for size in ROWS_PER_TICK {
            let (input, ticks) = start(world, order, size, options.seconds);
            let [mut writer, mut replay, mut edge] =
                ["writer", "replay", "edge"].map(|part| (part, Vec::new()));
            for _ in 0..options.runs {
                let mut stage = Stage::new(world.clone(), compiler.compile(&module)?);
                stage.keep_log();
                writer
                    .1
                    .push(on_thread(&format!("w/{order_name:.3}/{size}"), || {
                        let mut laps = Laps::default();
                        laps.time(|| stage.play_and_confirm(input.clone()))?;
                        Ok(laps)
                    })?);
                let (commits, checksum) = (
                    stage.world().offset().0 - world.offset().0,
                    stage.world().checksum(),
                );
                ensure!(commits == 1 + ticks, "only {commits} of {ticks} ticks ran");
                let (log, mut copy) = (stage.into_log(), world.clone());
                let thread = format!("r/{order_name:.3}/{size}");
                replay
                    .1
                    .push(on_thread(&thread, || time_replay(&mut copy, &log))?);
                ensure!(copy.checksum() == checksum, "replay gave another world");
                let mut watched = Edge::new(world.clone(), plan, options.clients)?;
                let thread = format!("e/{order_name:.3}/{size}");
                edge.1.push(on_thread(&thread, || watched.time(&log))?);
            }
            for (part, mut runs) in [writer, replay, edge] {
                let rate = ticks as f64 * f64::from(size) / median_seconds(&mut runs);
                report(&format!("ticks/{order_name}/{size}/{part}"), rate, "rows/s");
            }
        }
    }
    Ok(())
}
