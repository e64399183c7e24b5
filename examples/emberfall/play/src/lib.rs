//! Plays Emberfall on a Worldkeep cluster through its public interfaces, times it and audits it.
//!
//! A [`workload`] gives a [`plan`]. The [`coordinator`] seeds that world and has workers
//! ([`bots`]) play it; [`local`] starts them all on one machine. The bots' [`evidence`] goes to the
//! [`audit`], and their tallies to the [`Report`].

mod access;
pub mod audit;
pub mod bots;
pub mod children;
mod clock;
pub mod coordinator;
pub mod evidence;
mod latency;
pub mod local;
pub mod machine;
pub mod plan;
mod queries;
mod random;
mod report;
mod tally;
pub mod time_spent;
mod timeline;
mod wire;
pub mod workload;

pub use queries::{queries_of, subscribe, with_tables};
pub use report::Report;
pub use wire::{Loss, Script};

/// Builds the game's logic to WebAssembly, from the source tree that this program was built in.
pub fn build_module() -> anyhow::Result<Vec<u8>> {
    Ok(worldkeep_devtools::build_module(concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/../module"
    ))?)
}
