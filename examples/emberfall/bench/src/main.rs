//! Times the writer and replay on Emberfall's standard world and mix, and on ticks.
//!
//! A rehearsal chooses each call from the world as it then is, as a bot would from its cache. The
//! timed runs feed the same encoded inputs to a writer that starts from the same world. They cover
//! all that its thread does: admission, logic, timers, undo, records and confirmation.
//! Inputs come through an intake, which is not timed. Times are that thread's CPU
//! time. Each figure is one line of JSON.

mod cluster;
mod edge;
mod injector;
mod languages;
mod queued;
mod script;
mod seed;
mod stage;
mod ticks;
mod watchers;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use clap::{Parser, ValueEnum};
use edge::Edge;
use emberfall::plan::Plan;
use emberfall::workload::Workload;
use rustix::time::{ClockId, clock_gettime};
use seed::StageSeeding;
use stage::Stage;
use std::time::Duration;
use worldkeep_logic::{Compiler, Logic, NativeCompiler, WasmCompiler, native_module};
use worldkeep_state::{Applied, ImageLoader, World};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const STEADY: &str = include_str!("../../../../workloads/steady.toml");
const ACTION: &str = include_str!("../../../../workloads/action.toml");
const IMAGE_SLICE_BYTES: usize = 64 << 10;

#[derive(Parser)]
struct Options {
    #[arg(default_value = "calls")]
    benchmark: Benchmark,
    /// The world has 75 rows for each.
    #[arg(long, default_value_t = 40_000)]
    players: u32,
    /// In the world of the ticks.
    #[arg(long, default_value_t = 250_000)]
    monsters: u32,
    // It gains nothing, and shows the worst case. It is off since a new table is in order. Use it after a
    // change to how rows are found. See journal/wider-ticks.md.
    /// Inserts those monsters in a random order, as in a table whose slots have all been reused.
    #[arg(long)]
    shuffled: bool,
    /// So many of the players watch on the edge.
    #[arg(long, default_value_t = 1000)]
    clients: u32,
    /// Each stands for 300,000 calls and 10,000 timers, or for ticks that move 500,000 rows.
    #[arg(long, default_value_t = 10)]
    seconds: u32,
    /// Of a part alone. The median is reported.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..))]
    runs: u32,
    /// The calls a second in `cluster-action`. A thread's cost depends on its batches, so compare at one pace.
    #[arg(long, default_value_t = 150_000, value_parser = clap::value_parser!(u32).range(1..))]
    pace: u32,
    /// A file to take the world and the mix from, and for `cluster-action` and `deliveries` the ticks.
    #[arg(long)]
    workload: Option<std::path::PathBuf>,
    /// Chooses another world and other calls.
    #[arg(long)]
    seed: Option<u64>,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Benchmark {
    /// The mix of calls on each part alone: the writer, replay, and replay with views.
    Calls,
    /// The same on a writer that has a queue.
    Queued,
    /// An action game's calls and ticks, on the writer alone.
    Action,
    /// The same with the logic in Rust and in TypeScript, which must leave the same world.
    Languages,
    /// Timers that move many rows, on each part alone.
    Ticks,
    /// An action game's calls and ticks on an edge alone, and clients that leave it and come back.
    Edge,
    /// The mix, through three voters to an edge's clients.
    ClusterCalls,
    /// The timers, likewise.
    ClusterTicks,
    /// What an action game's calls and ticks cost each thread of that cluster.
    ClusterAction,
    /// What they cost its clients, at the game's own pace.
    Deliveries,
}

fn main() -> Result<()> {
    let options = Options::parse();
    let workload = match (&options.workload, options.benchmark) {
        (Some(file), _) => std::fs::read_to_string(file)
            .with_context(|| format!("cannot read {}", file.display()))?,
        (
            None,
            Benchmark::Action | Benchmark::Edge | Benchmark::ClusterAction | Benchmark::Deliveries,
        ) => ACTION.into(),
        (None, _) => STEADY.into(),
    };
    let mut plan = Plan::new(Workload::parse(
        &workload,
        Some(options.players),
        options.seed,
    )?);
    if let Benchmark::Ticks | Benchmark::ClusterTicks = options.benchmark {
        plan.realm.monsters = options.monsters;
    }
    match options.benchmark {
        Benchmark::Calls | Benchmark::Queued => time_calls(&plan, &options),
        Benchmark::Action => time_action(&plan, &options),
        Benchmark::Languages => languages::compare(&plan, &options),
        Benchmark::Ticks => ticks::time_alone(&plan, &options),
        Benchmark::Edge => edge::time_alone(&plan, &options),
        Benchmark::ClusterCalls => cluster::time_calls(&plan, &options),
        Benchmark::ClusterTicks => cluster::time_ticks(&plan, &options),
        Benchmark::ClusterAction => cluster::time_action(&plan, &options),
        Benchmark::Deliveries => cluster::time_deliveries(&plan, &options),
    }
}

fn time_calls(plan: &Plan, options: &Options) -> Result<()> {
    let resident = resident_bytes()?;
    let mut seeding = StageSeeding::begin()?;
    seed::standard_world(&mut seeding, plan)?;
    let StageSeeding {
        mut stage,
        slowest: slowest_insert,
    } = seeding;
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

    let script = script::rehearse(plan, &mut stage, options.seconds, script::Style::Wandering)?;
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
    if options.benchmark == Benchmark::Queued {
        let new_stage = || Ok(Stage::new(start.clone(), compiler.compile(&module)?));
        return (0..options.runs).try_for_each(|_| queued::run(&new_stage, &script));
    }
    let mut runs = [
        "writer/native",
        "writer/wasm",
        "writer/replay",
        "writer/edge",
    ]
    .map(|name| (name, Vec::new()));
    for _ in 0..options.runs {
        let [native, wasm, replay, edge] = &mut runs;
        for ((name, laps), logic) in [
            (native, native_logic()?),
            (wasm, compiler.compile(&module)?),
        ] {
            let mut stage = Stage::new(start.clone(), logic);
            laps.push(on_thread(name, || time_writer(&mut stage, &script))?);
        }
        let (mut world, (name, laps)) = (start.clone(), replay);
        laps.push(on_thread(name, || time_replay(&mut world, &log))?);
        let ((name, laps), mut edge) = (edge, Edge::new(start.clone(), plan, options.clients)?);
        laps.push(on_thread(name, || edge.time(&log))?);
    }
    for (name, mut laps) in runs {
        report(name, calls / median_seconds(&mut laps), "calls/s");
        let slowest = laps.iter().map(|laps| laps.slowest).max();
        let slowest = slowest.unwrap_or_default().as_secs_f64() * 1e3;
        report(&format!("{name}/slowest-round"), slowest, "ms");
    }
    time_image(&mut start)
}

fn time_action(plan: &Plan, options: &Options) -> Result<()> {
    let mut seeding = StageSeeding::begin()?;
    seed::standard_world(&mut seeding, plan)?;
    let (start, style) = (seeding.stage.world().clone(), script::Style::AsPlayed);
    let script = script::rehearse(plan, &mut seeding.stage, options.seconds, style)?;
    drop(seeding);
    let (module, compiler) = (emberfall::build_module()?, WasmCompiler::new()?);
    let mut runs = Vec::new();
    for _ in 0..options.runs {
        let mut stage = Stage::new(start.clone(), compiler.compile(&module)?);
        runs.push(on_thread("writer/wasm", || {
            time_writer(&mut stage, &script)
        })?);
    }
    let each = median_seconds(&mut runs) / script.calls as f64;
    report("writer/action", each * 1e9, "ns/call");
    Ok(())
}

/// The name lets a profiler tell the timed runs from each other and from their preparation.
fn on_thread<T: Send>(name: &str, work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
    std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().name(name.into());
        let ended = thread.spawn_scoped(scope, work)?.join();
        ended.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })
}

#[derive(Default)]
struct Laps {
    total: Duration,
    slowest: Duration,
}

impl Laps {
    fn time<T>(&mut self, work: impl FnOnce() -> T) -> T {
        let (result, time) = timed(work);
        (self.total, self.slowest) = (self.total + time, self.slowest.max(time));
        result
    }
}

fn median_seconds(runs: &mut [Laps]) -> f64 {
    runs.sort_by_key(|laps| laps.total);
    runs[runs.len() / 2].total.as_secs_f64()
}

fn native_logic() -> Result<Box<dyn Logic>> {
    let module = &emberfall_module::MODULE;
    Ok(NativeCompiler::new()
        .with(module)
        .compile(&native_module(module))?)
}

#[inline(never)]
fn time_writer(stage: &mut Stage, script: &script::Script) -> Result<Laps> {
    let mut laps = Laps::default();
    for round in &script.rounds {
        let batches = stage.take_in(round);
        laps.time(|| stage.play_batches(batches))?;
    }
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
    Ok(laps)
}

/// What a standby's writer does, and every node's committed state before its views.
fn time_replay(world: &mut World, log: &[Bytes]) -> Result<Laps> {
    let (mut laps, mut applied) = (Laps::default(), Applied::default());
    for batch in log {
        laps.time(|| world.apply_batch(batch, &mut applied))?;
    }
    Ok(laps)
}

fn time_image(world: &mut World) -> Result<()> {
    let (mut laps, mut chunks) = (Laps::default(), Vec::new());
    let image = laps.time(|| world.begin_image());
    while let Some(chunk) = laps.time(|| world.image_slice(image, IMAGE_SLICE_BYTES)) {
        chunks.push(chunk);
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
        ("image/write", laps.total),
        ("image/slowest-slice", laps.slowest),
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
