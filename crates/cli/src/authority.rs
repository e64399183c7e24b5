//! `worldkeep authority`.

use std::path::PathBuf;

use anyhow::Result;
use clap::{Args, ValueEnum};
use worldkeep_admin::LocalCluster;
use worldkeep_auth::AuthorityStep;

use crate::outcome::in_doubt;
use crate::target::DEFAULT_KEYS;

#[derive(Args)]
pub struct Authority {
    step: RotationStep,
    /// The directory of the world's keys
    #[arg(long, value_name = "DIR", env = "WORLDKEEP_KEYS", default_value = DEFAULT_KEYS)]
    keys: PathBuf,
}

#[derive(Clone, Copy, ValueEnum)]
enum RotationStep {
    /// First make a new authority, which nodes accept beside the old
    Add,
    /// Then have them sign with the new one
    Switch,
    /// At last drop the old one
    Finish,
}

impl Authority {
    pub fn run(self) -> Result<()> {
        let (step, then) = match self.step {
            RotationStep::Add => (
                AuthorityStep::Add,
                "Give the new ca.pem to the clients that use it, and go on with `switch`.",
            ),
            RotationStep::Switch => (AuthorityStep::Switch, "Then go on with `finish`."),
            RotationStep::Finish => (AuthorityStep::Finish, "The old authority is then shut out."),
        };
        let has_changed = step.take(&self.keys)?;
        LocalCluster::follow_authority(&self.keys).map_err(|error| {
            in_doubt(format!("the local cluster's copy of ca.pem cannot be written: {error}; take this step again"))
        })?;
        if !has_changed {
            show!(
                "Nothing was changed, since the files are already as this step leaves them. A change begins with `add`, and ends with `finish`."
            );
            return Ok(());
        }
        show!("Copy ca.key and ca.pem to every node, and run `worldkeep rolling-restart`. {then}");
        Ok(())
    }
}
