//! `worldkeep purge`.

use std::time::Duration;

use anyhow::{Result, ensure};
use serde_json::{Value, json};

use crate::target::Target;
use crate::terminal::progress;

/// Each voter writes a whole checkpoint.
const PURGE_TIMEOUT: Duration = Duration::from_secs(3600);

/// One voter at a time, so that the others' disks are free for commits.
pub fn purge(target: &Target) -> Result<()> {
    let fleet = target.fleet()?;
    let (voters, statuses) = (fleet.voter()?.status()?.voters, fleet.statuses());
    let mut missed = Vec::new();
    for id in voters.iter().map(|voter| voter.id) {
        let found = (statuses.iter())
            .position(|status| status.as_ref().is_ok_and(|status| status.id == Some(id)));
        let Some(node) = found.map(|place| fleet.nodes[place].with_timeout(PURGE_TIMEOUT)) else {
            missed.push(format!("voter {id} is not among the nodes that answer"));
            continue;
        };
        progress(&format!("voter {id} is writing a checkpoint"));
        if let Err(error) = node.post::<Value>("/v1/admin/purge", &json!({})) {
            missed.push(format!("voter {id}: {error}"));
        }
    }
    ensure!(
        missed.is_empty(),
        "erased rows may still be on a disk: {}",
        missed.join("; ")
    );
    show!(
        "the files of all {} voters hold nothing that was erased before this command",
        voters.len()
    );
    Ok(())
}
