//! `worldkeep purge`.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, bail};
use serde_json::{Value, json};
use worldkeep_admin::Api;

use crate::outcome;
use crate::target::Target;
use crate::terminal::progress;

/// Each voter writes a whole checkpoint.
const PURGE_TIMEOUT: Duration = Duration::from_secs(3600);
/// How often the voters are gone through, if some keep restarting.
const ROUNDS_MAX: usize = 3;

/// One voter at a time, so that the others' disks are free for commits.
///
/// A voter that restarts after its turn may have lost its disk, and copied the past from one whose
/// turn had not come. So the command ends only when it finds each in the run that it purged.
pub fn purge(target: &Target) -> Result<()> {
    let fleet = target.fleet()?;
    let mut purged_runs = BTreeSet::new();
    let mut rounds = 0;
    loop {
        let (voters, statuses) = (fleet.voter()?.status()?.voters, fleet.statuses());
        let (mut missed, mut may_have_run, purged_before) = (Vec::new(), false, purged_runs.len());
        for id in voters.iter().map(|voter| voter.id) {
            let found = (fleet.nodes.iter().zip(&statuses)).find_map(|(node, status)| {
                Some((node, status.as_ref().ok().filter(|it| it.id == Some(id))?))
            });
            match found {
                None => missed.push(format!("voter {id} is not among the nodes that answer")),
                Some((_, status)) if purged_runs.contains(&(id, status.boot)) => {}
                Some(_) if rounds == ROUNDS_MAX => {
                    missed.push(format!("voter {id} has restarted since its turn"));
                }
                Some((node, _)) => {
                    progress(&format!("voter {id} is writing a checkpoint"));
                    match purge_voter(&node.with_timeout(PURGE_TIMEOUT)) {
                        Ok(boot) => _ = purged_runs.insert((id, boot)),
                        Err(error) => {
                            may_have_run |= error.may_have_run;
                            missed.push(format!("voter {id}: {}", error.cause));
                        }
                    }
                }
            }
        }
        let problem = format!("erased rows may still be on a disk: {}", missed.join("; "));
        if may_have_run {
            return Err(outcome::in_doubt(problem));
        }
        if !missed.is_empty() {
            bail!(problem);
        }
        if purged_runs.len() == purged_before {
            return outcome::show_done(format_args!(
                "the files of all {} voters hold nothing that was erased before this command",
                voters.len()
            ));
        }
        rounds += 1;
    }
}

struct Miss {
    cause: String,
    may_have_run: bool,
}

/// The node answers `{}`, as a proxy might by itself, so only the node's status shows success.
/// Returns the `boot` of the run that purged.
fn purge_voter(node: &Api) -> Result<u32, Miss> {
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
    Ok(after.boot)
}
