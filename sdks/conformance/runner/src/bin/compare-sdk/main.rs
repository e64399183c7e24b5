//! Plays random traces through the Rust client and another SDK, step by step, and fails where they differ.
//!
//! A node in this process answers the Rust client, and both get its frames. A seed decides everything.

mod pair;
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
    let mut pair = pair::Pair::start(&other)?;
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
