//! `worldkeep purge`.

use std::time::Duration;

use anyhow::{Result, bail};
use serde_json::json;

use crate::outcome;
use crate::target::Target;
use crate::terminal::progress;

/// Each voter writes a whole checkpoint.
const PURGE_TIMEOUT: Duration = Duration::from_secs(3600);

/// One voter at a time, so that the others' disks are free for commits.
pub fn purge(target: &Target) -> Result<()> {
    let fleet = target.fleet()?;
    let (voters, statuses) = (fleet.voter()?.status()?.voters, fleet.statuses());
    let (mut missed, mut may_have_run) = (Vec::new(), false);
    for id in voters.iter().map(|voter| voter.id) {
        let found = (statuses.iter())
            .position(|status| status.as_ref().is_ok_and(|status| status.id == Some(id)));
        let Some(node) = found.map(|place| fleet.nodes[place].with_timeout(PURGE_TIMEOUT)) else {
            missed.push(format!("voter {id} is not among the nodes that answer"));
            continue;
        };
        progress(&format!("voter {id} is writing a checkpoint"));
        if let Err(error) = node.change("/v1/admin/purge", &json!({}), "purged") {
            may_have_run |= error.may_have_run();
            missed.push(format!("voter {id}: {error}"));
        }
    }
    let problem = format!("erased rows may still be on a disk: {}", missed.join("; "));
    if may_have_run {
        return Err(outcome::in_doubt(problem));
    }
    if !missed.is_empty() {
        bail!(problem);
    }
    outcome::show_done(format_args!(
        "the files of all {} voters hold nothing that was erased before this command",
        voters.len()
    ))
}
