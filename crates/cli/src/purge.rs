//! `worldkeep purge`.

use std::time::Duration;

use anyhow::{Result, bail};
use serde_json::{Value, json};
use worldkeep_admin::Api;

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
        if let Err(error) = purge_voter(&node) {
            may_have_run |= error.may_have_run;
            missed.push(format!("voter {id}: {}", error.cause));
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

struct Miss {
    cause: String,
    may_have_run: bool,
}

/// The node answers `{}`, as a proxy might by itself, so only the node's status shows success.
fn purge_voter(node: &Api) -> Result<(), Miss> {
    let miss = |cause: &dyn ToString, may_have_run| Miss {
        cause: cause.to_string(),
        may_have_run,
    };
    let before = node.status().map_err(|error| miss(&error, false))?;
    (node.post::<Value>("/v1/admin/purge", &json!({})))
        .map_err(|error| miss(&error, error.may_have_run()))?;
    let after = node.status().map_err(|error| miss(&error, true))?;
    let has_purged = match after.purges {
        Some(_) => after.purges > before.purges,
        // An earlier release shows only the checkpoint that every purge takes.
        None => after.checkpoints > before.checkpoints,
    };
    if after.boot != before.boot || !has_purged {
        let cause = "its status shows no purge; it has restarted, or the answer was a proxy's";
        return Err(miss(&cause, true));
    }
    Ok(())
}
