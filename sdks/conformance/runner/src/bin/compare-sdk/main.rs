//! Plays the Rust client and another SDK side by side, and fails where they differ: through
//! every order of a few steps around random and fixed releases, and then through random traces.
//!
//! A node in this process answers the Rust client, and both get its frames. A seed decides a whole trace.

mod link;
mod orders;
mod pair;
mod random_releases;
mod shop;
mod sign_ins;
mod trace;
mod travels;

use anyhow::{Context, Result, ensure};
use std::ops::Range;

fn main() -> Result<()> {
    let other = Vec::from_iter(std::env::args().skip(1));
    ensure!(
        !other.is_empty(),
        "usage: compare-sdk SCRIPTED_ADAPTER [ARGUMENT]..."
    );
    let (traces, releases) = (seeds("TRACE_SEEDS", 200)?, seeds("RELEASE_SEEDS", 24)?);
    let steps = std::env::var("ORDER_STEPS").unwrap_or("5".into());
    let steps = steps.parse().context("ORDER_STEPS must be a number")?;
    let mut pairs = [pair::Pair::start(&other)?, pair::Pair::start(&other)?];
    for seed in releases.clone() {
        let played = travels::play_all(&mut pairs[0], seed);
        played.with_context(|| format!("RELEASE_SEEDS={seed}..{}", seed + 1))?;
    }
    println!("ok    arguments and results keep their values through the releases {releases:?}");
    let played = orders::play_all(&mut pairs, steps)?;
    println!("ok    the results are the logic's in {played} orders of up to {steps} steps");
    let [mut pair, _] = pairs;
    let played = sign_ins::play_all(&mut pair)?;
    println!("ok    only its own denial stops the client in {played} orders with a late Hello");
    for seed in traces.clone() {
        pair.steps.clear();
        if let Err(error) = trace::play(&mut pair, seed) {
            println!("{}", pair.steps.join("\n"));
            return Err(error.context(format!("TRACE_SEEDS={seed}..{}", seed + 1)));
        }
    }
    println!("ok    the traces {traces:?} are those of the Rust client");
    Ok(())
}

fn seeds(variable: &str, usual_count: u64) -> Result<Range<u64>> {
    let Ok(text) = std::env::var(variable) else {
        return Ok(0..usual_count);
    };
    let (first, end) =
        (text.split_once("..")).with_context(|| format!("write {variable} like 0..1000"))?;
    Ok(first.parse()?..end.parse()?)
}
