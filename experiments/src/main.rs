//! `worldkeep-experiments holding|outboxes|edges WORKLOAD PLAYERS PHASE SECONDS [SEED]`
//!
//! One thread, simulated time, no sockets. The variants need private parts of the views and the
//! sessions, so those crates' own source files are compiled into this one.
#![allow(dead_code, unused_imports)]

#[path = "../../crates/views/src/audience/mod.rs"]
mod audience;
#[path = "../../crates/views/src/budget.rs"]
mod budget;
#[path = "../../crates/views/src/deltas.rs"]
mod deltas;
#[path = "../../crates/views/src/encoder.rs"]
mod encoder;
#[path = "../../crates/views/src/fanout.rs"]
mod fanout;
#[path = "../../crates/views/src/history.rs"]
mod history;
#[path = "../../crates/views/src/once.rs"]
mod once;
#[path = "../../crates/views/src/plans.rs"]
mod plans;
#[path = "../../crates/views/src/read/mod.rs"]
mod read;
#[path = "../../crates/views/src/resume.rs"]
mod resume;
#[path = "../../crates/views/src/topics/mod.rs"]
mod topics;
#[path = "../../crates/views/src/views.rs"]
mod views;

mod cache;
#[path = "../../examples/emberfall/bench/src/seed.rs"]
mod seed;
#[path = "../../examples/emberfall/bench/src/stage.rs"]
mod stage;

mod edges;
mod link;
mod meter;
mod shard;
mod story;
mod traffic;
mod turn;

use anyhow::{Result, bail};
use budget::Limits;
use deltas::{Deltas, Steps, Viewer};
use emberfall::{plan::Plan, workload::Workload};
use fanout::Fanout;
use meter::timed;
use views::{Eviction, Views};
use worldkeep_logic::{Compiler, Logic, NativeCompiler, native_module};
use worldkeep_sessions::Config;

fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [name, workload, players, phase, seconds, seed @ ..] = &arguments[..] else {
        bail!("expected holding|outboxes|edges WORKLOAD PLAYERS PHASE SECONDS [SEED]");
    };
    let seed = seed.first().map(|seed| seed.parse()).transpose()?;
    let text = std::fs::read_to_string(workload)?;
    let plan = Plan::new(Workload::parse(&text, Some(players.parse()?), seed)?);
    let traffic = traffic::play(plan, phase.parse()?, seconds.parse()?)?;
    match name.as_str() {
        "holding" => shard::holding::compare(&traffic),
        "outboxes" => shard::outboxes::compare(&traffic),
        "edges" => edges::compare(&traffic),
        _ => bail!("no experiment is called {name}"),
    }
    Ok(())
}

fn native_logic() -> Result<Box<dyn Logic>> {
    let module = &emberfall_module::MODULE;
    Ok(NativeCompiler::new()
        .with(module)
        .compile(&native_module(module))?)
}
