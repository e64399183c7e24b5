//! The operator's consent to a loss that the voters know of.

use anyhow::{Result, ensure};
use clap::Args;
use serde_json::json;
use worldkeep_admin::ApiError;

use crate::outcome::{self, SEE_STATUS};
use crate::target::Target;

#[derive(Args)]
pub struct AcceptLoss {
    /// Confirm that calls which were reported as committed may be gone
    #[arg(long)]
    accept_risk: bool,
    #[command(flatten)]
    target: Target,
}

impl AcceptLoss {
    pub fn run(self) -> Result<()> {
        ensure!(
            self.accept_risk,
            "this lets the world go on from the best log that is left; `worldkeep status` says where it ends.\n\
             Calls that were confirmed after that are lost for good, even if a missing disk turns up later.\n\
             To go ahead, add --accept-risk."
        );
        let fleet = self.target.fleet()?;
        fleet.voter()?;
        let mut accepted = Vec::new();
        for (node, status) in fleet.nodes.iter().zip(fleet.statuses()) {
            let Some(id) = status.ok().and_then(|status| status.id) else {
                continue;
            };
            match node.change("/v1/admin/accept-loss", &json!({}), "primary") {
                Ok(_) => accepted.push(format!("voter {id} has given up the entries that it lost")),
                Err(ApiError::Refused { code, .. }) if code == "no_loss" => {}
                Err(error) if accepted.is_empty() => outcome::of(Err(error), SEE_STATUS)?,
                Err(error) => {
                    let done = accepted.join("; ");
                    return Err(outcome::in_doubt(format!(
                        "{done}; but voter {id}: {error}"
                    )));
                }
            }
        }
        ensure!(
            !accepted.is_empty(),
            "no voter that answers is waiting for a loss to be accepted; see `worldkeep status`"
        );
        outcome::show_done(accepted.join("\n"))
    }
}
