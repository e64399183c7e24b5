//! Times the writer alone, on Emberfall's standard world and mix, with no disk and no network.
//!
//! A rehearsal chooses each call from the world as it then is, as a bot would from its cache. The
//! timed runs feed the same encoded inputs to a writer that starts from the same world. They cover
//! all that its thread does: parsing, admission, logic, timers, undo, records and confirmation.
//! Times are that thread's CPU time. Each figure is one line of JSON.

mod script;
mod seed;
mod stage;

use anyhow::{Result, ensure};
use bytes::Bytes;
use clap::Parser;
use emberfall::plan::Plan;
use emberfall::workload::Workload;
use rustix::time::{ClockId, clock_gettime};
use stage::Stage;
use std::time::Duration;
use worldkeep_logic::{Compiler, Logic, NativeCompiler, WasmCompiler, native_module};
use worldkeep_state::{Applied, ImageLoader, World};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const WORKLOAD: &str = include_str!("../../../../workloads/steady.toml");
const IMAGE_SLICE_BYTES: usize = 64 << 10;

#[derive(Parser)]
struct Options {
    /// The world has 75 rows for each.
    #[arg(long, default_value_t = 40_000)]
    players: u32,
    /// Of simulated time, each with 300,000 calls and 10,000 timers.
    #[arg(long, default_value_t = 10)]
    seconds: u32,
    /// The median run is reported.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..))]
    runs: u32,
}

fn main() -> Result<()> {
    let options = Options::parse();
    let plan = Plan::new(Workload::parse(WORKLOAD, Some(options.players), None)?);
    let resident = resident_bytes()?;
    let (mut stage, slowest_insert) = seed::seed(&plan)?;
    let mut start = stage.world().clone();
    let rows = start.row_count() as f64;
    let both_copies = (resident_bytes()? - resident) as f64;
    report("state/rows", rows, "rows");
    report(
        "state/memory-of-two-copies",
        both_copies / f64::from(1 << 20),
        "MiB",
    );
    report(
        "state/slowest-1000-inserts",
        slowest_insert.as_secs_f64() * 1e3,
        "ms",
    );

    let script = script::rehearse(&plan, &mut stage, options.seconds)?;
    let log = stage.into_log();
    let calls = script.calls as f64;
    report(
        "writer/rejected",
        script.rejected as f64 / calls * 100.0,
        "%",
    );
    report(
        "writer/log",
        log.iter().map(Bytes::len).sum::<usize>() as f64 / calls,
        "bytes/call",
    );

    let (module, compiler) = (emberfall::build_module()?, WasmCompiler::new()?);
    let mut times = [Vec::new(), Vec::new(), Vec::new()];
    for _ in 0..options.runs {
        times[0].push(time_writer(&start, native_logic()?, &script)?);
        times[1].push(time_writer(&start, compiler.compile(&module)?, &script)?);
        times[2].push(time_replay(&start, &log)?);
    }
    for (name, mut times) in ["writer/native", "writer/wasm", "writer/replay"]
        .into_iter()
        .zip(times)
    {
        times.sort();
        report(
            name,
            calls / times[times.len() / 2].as_secs_f64(),
            "calls/s",
        );
    }
    time_image(&mut start)
}

fn native_logic() -> Result<Box<dyn Logic>> {
    let module = &emberfall_module::MODULE;
    Ok(NativeCompiler::new()
        .with(module)
        .compile(&native_module(module))?)
}

fn time_writer(start: &World, logic: Box<dyn Logic>, script: &script::Script) -> Result<Duration> {
    let mut stage = Stage::new(start.clone(), logic);
    let (played, time) = timed(|| {
        script
            .rounds
            .iter()
            .try_for_each(|inputs| stage.play(inputs.clone()))
    });
    played?;
    let stats = stage.stats();
    ensure!(
        stats.committed + stats.rejected == script.calls,
        "not every call ran: {stats:?}"
    );
    // Monsters roam at random, so a few attacks miss that hit in the rehearsal.
    ensure!(
        stats.rejected < script.calls * 3 / 100,
        "too many calls were rejected: {stats:?}"
    );
    Ok(time)
}

/// What a standby's writer does, and every node's committed state before its views.
fn time_replay(start: &World, log: &[Bytes]) -> Result<Duration> {
    let (mut world, mut applied) = (start.clone(), Applied::default());
    let (replayed, time) = timed(|| {
        log.iter()
            .try_for_each(|batch| world.apply_batch(batch, &mut applied))
    });
    Ok(replayed.map(|()| time)?)
}

fn time_image(world: &mut World) -> Result<()> {
    let (image, mut slowest) = timed(|| world.begin_image());
    let (mut chunks, mut total) = (Vec::new(), slowest);
    while let (Some(chunk), time) = timed(|| world.image_slice(image, IMAGE_SLICE_BYTES)) {
        chunks.push(chunk);
        (slowest, total) = (slowest.max(time), total + time);
    }
    let (loaded, loading) = timed(|| ImageLoader::load(&chunks));
    ensure!(
        loaded?.checksum() == world.checksum(),
        "the image is of another world"
    );
    report(
        "image/size",
        chunks.iter().map(Bytes::len).sum::<usize>() as f64 / f64::from(1 << 20),
        "MiB",
    );
    for (name, time) in [
        ("image/write", total),
        ("image/slowest-slice", slowest),
        ("image/load", loading),
    ] {
        report(name, time.as_secs_f64() * 1e3, "ms");
    }
    Ok(())
}

fn timed<T>(work: impl FnOnce() -> T) -> (T, Duration) {
    let now =
        || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).expect("a positive time");
    let start = now();
    (work(), now() - start)
}

fn resident_bytes() -> Result<usize> {
    let statm = std::fs::read_to_string("/proc/self/statm")?;
    let pages: usize = statm.split(' ').nth(1).unwrap_or_default().parse()?;
    Ok(pages * rustix::param::page_size())
}

fn report(name: &str, value: f64, unit: &str) {
    println!(
        "{}",
        serde_json::json!({ "name": name, "value": (value * 100.0).round() / 100.0, "unit": unit })
    );
}
