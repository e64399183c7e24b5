//! Plays the Rust client and another SDK side by side, and fails where they differ: first through
//! every order of a few steps around a publish, and then through random traces.
//!
//! A node in this process answers the Rust client, and both get its frames. A seed decides a whole trace.

mod orders;
mod pair;
mod shop;
mod trace;

use anyhow::{Context, Result, ensure};

fn main() -> Result<()> {
    let other = Vec::from_iter(std::env::args().skip(1));
    ensure!(
        !other.is_empty(),
        "usage: compare-sdk SCRIPTED_ADAPTER [ARGUMENT]..."
    );
    let seeds = std::env::var("TRACE_SEEDS").unwrap_or("0..200".into());
    let (first, end) = seeds
        .split_once("..")
        .context("write TRACE_SEEDS like 0..1000")?;
    let steps = std::env::var("ORDER_STEPS").unwrap_or("5".into());
    let steps = steps.parse().context("ORDER_STEPS must be a number")?;
    let mut pairs = [pair::Pair::start(&other)?, pair::Pair::start(&other)?];
    let played = orders::play_all(&mut pairs, steps)?;
    println!("ok    the results are the logic's in {played} orders of up to {steps} steps");
    let [mut pair, _] = pairs;
    for seed in first.parse()?..end.parse()? {
        pair.steps.clear();
        if let Err(error) = trace::play(&mut pair, seed) {
            println!("{}", pair.steps.join("\n"));
            return Err(error.context(format!("TRACE_SEEDS={seed}..{}", seed + 1)));
        }
    }
    println!("ok    the traces {seeds} are those of the Rust client");
    Ok(())
}
