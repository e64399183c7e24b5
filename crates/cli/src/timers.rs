//! Commands for one timer, by the id that a query of `$timers`, `$runs` or `$failures` shows.

use anyhow::Result;
use clap::{Args, Subcommand};
use serde_json::json;

use crate::outcome;
use crate::target::Target;

#[derive(Subcommand)]
pub enum Timer {
    /// Run a failed timer again, or let a failed pass go on from where it stopped
    Retry(Which),
    /// Remove a timer, whether it waits, is under way or has failed
    Cancel(Which),
}

#[derive(Args)]
pub struct Which {
    /// From a query of $timers, $runs or $failures
    id: u64,
    #[command(flatten)]
    target: Target,
}

impl Timer {
    pub fn run(self) -> Result<()> {
        let (Which { id, target }, path, result) = match self {
            Timer::Retry(which) => (which, "/v1/admin/retry-timer", "will run again"),
            Timer::Cancel(which) => (which, "/v1/admin/cancel-timer", "is cancelled"),
        };
        let answer = (target.fleet()?.primary()?).change(path, &json!({ "id": id }), "offset");
        outcome::of(
            answer,
            "query $timers, $runs and $failures before you repeat it",
        )?;
        outcome::show_done(format_args!("timer {id} {result}"))
    }
}
