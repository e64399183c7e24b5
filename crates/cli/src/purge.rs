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
    let (mut rounds, mut kept) = (0, None);
    loop {
        let (known, statuses) = (fleet.voter()?.status()?, fleet.statuses());
        let (voters, copies) = ([known.voters, known.spares].concat(), known.copies);
        let (mut missed, mut may_have_run, purged_before) = (Vec::new(), false, purged_runs.len());
        let of_voters = voters.iter().map(|it| ("voter", it.id));
        for (role, id) in of_voters.chain(copies.iter().map(|it| ("copy", it.id))) {
            let found = (fleet.nodes.iter().zip(&statuses)).find_map(|(node, status)| {
                Some((node, status.as_ref().ok().filter(|it| it.id == Some(id))?))
            });
            match found {
                None => missed.push(format!("{role} {id} is not among the nodes that answer")),
                Some((_, status)) if purged_runs.contains(&(id, status.boot)) => {}
                Some(_) if rounds == ROUNDS_MAX => {
                    missed.push(format!("{role} {id} has restarted since its turn"));
                }
                Some((node, _)) => {
                    progress(&format!("{role} {id} is writing a checkpoint"));
                    match purge_voter(&node.with_timeout(PURGE_TIMEOUT)) {
                        Ok((boot, its_kept)) => {
                            purged_runs.insert((id, boot));
                            // Whatever a later voter keeps from before the command, the first one keeps too.
                            kept.get_or_insert(its_kept);
                        }
                        Err(error) => {
                            may_have_run |= error.may_have_run;
                            missed.push(format!("{role} {id}: {}", error.cause));
                        }
                    }
                }
            }
        }
        let problem = format!("erased rows may still be on a disk: {}", missed.join("; "));
        if may_have_run {
            return Err(outcome::in_doubt(problem));
        }
        if !missed.is_empty() && known.is_file_outdated {
            bail!(
                "{problem}; the nodes' files are from before a promotion, and may list lost machines"
            );
        }
        if !missed.is_empty() {
            bail!(problem);
        }
        if purged_runs.len() == purged_before {
            let holders = match copies.len() {
                0 => format!("all {} voters", voters.len()),
                _ => format!("all {} voters and every copy", voters.len()),
            };
            return outcome::show_done(summary(&holders, &kept.unwrap_or_default()));
        }
        rounds += 1;
    }
}

fn summary(holders: &str, kept: &[String]) -> String {
    if kept.is_empty() {
        return format!("the files of {holders} hold nothing that was erased before this command");
    }
    format!(
        "the rows that were erased before this command are gone from the files of {holders}, \
         but copies of their values may remain in:\n  {}\n\
         An outcome goes when it is acknowledged, or an hour after its session, as a reason does. A timer goes when it has run or is cancelled. \
         If any of these matters, purge again then.",
        kept.join("\n  ")
    )
}

struct Miss {
    cause: String,
    may_have_run: bool,
}

/// A proxy might make up an answer, so the node's status must show the purge too.
/// Returns the `boot` of the run that purged, and what it has kept.
fn purge_voter(node: &Api) -> Result<(u32, Vec<String>), Miss> {
    let miss = |cause: &dyn ToString, may_have_run| Miss {
        cause: cause.to_string(),
        may_have_run,
    };
    let before = node.status().map_err(|error| miss(&error, false))?;
    let mut answer = (node.post::<Value>("/v1/admin/purge", &json!({ "list_kept": true })))
        .map_err(|error| miss(&error, error.may_have_run()))?;
    let after = node.status().map_err(|error| miss(&error, true))?;
    if after.boot != before.boot || after.purges <= before.purges {
        let cause = "its status shows no purge; it has restarted, or the answer was a proxy's";
        return Err(miss(&cause, true));
    }
    let kept = answer
        .get_mut("kept")
        .and_then(|it| serde_json::from_value(it.take()).ok());
    let cause = "what came has no `kept`, so it is not the node's answer";
    Ok((after.boot, kept.ok_or_else(|| miss(&cause, true))?))
}
