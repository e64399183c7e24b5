//! Emberfall's logic in Rust and in TypeScript, in turn on the same calls. Both must leave the same world.

use crate::seed::{self, StageSeeding};
use crate::stage::Stage;
use crate::{Options, on_thread, report, script, time_writer};
use anyhow::{Result, ensure};
use emberfall::plan::Plan;
use std::collections::BTreeSet;
use worldkeep_logic::{Compiler, WasmCompiler};
use worldkeep_writer::WriterConfig;

const TYPESCRIPT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../typescript");

pub fn compare(plan: &Plan, options: &Options) -> Result<()> {
    // A writer that times its calls orders them by their cost, so the runs would differ from each other and from the rehearsal.
    let config = || WriterConfig {
        stopwatch: None,
        cpu_clock: None,
        ..WriterConfig::default()
    };
    let mut seeding = StageSeeding::with_config(config())?;
    seed::standard_world(&mut seeding, plan)?;
    let (start, style) = (seeding.stage.world().clone(), script::Style::Wandering);
    let script = script::rehearse(plan, &mut seeding.stage, options.seconds, style)?;
    drop(seeding);
    let modules = [
        ("languages/rust", emberfall::build_module()?),
        (
            "languages/typescript",
            worldkeep_devtools::build_module(TYPESCRIPT)?,
        ),
    ];
    let (compiler, mut checksums) = (WasmCompiler::new()?, BTreeSet::new());
    for (name, module) in (0..options.runs).flat_map(|_| &modules) {
        let mut stage = Stage::with_config(start.clone(), compiler.compile(module)?, config());
        let laps = on_thread(name, || time_writer(&mut stage, &script))?;
        report(
            name,
            script.calls as f64 / laps.total.as_secs_f64(),
            "calls/s",
        );
        checksums.insert(stage.world().checksum());
    }
    ensure!(checksums.len() == 1, "the worlds differ: {checksums:x?}");
    ensure!(
        !checksums.contains(&start.checksum()),
        "no call has changed the world"
    );
    Ok(())
}
