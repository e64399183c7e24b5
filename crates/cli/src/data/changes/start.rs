//! Whether a feed's `--after` and `--term` name a point of this world's history.

use anyhow::{Result, ensure};
use worldkeep_cluster::term_count;
use worldkeep_protocol::HistoryMark;
use worldkeep_state::World;

/// The term may be a bare count of elections, as in a node's status, log and metrics.
pub fn check(world: &World, mark @ HistoryMark { term, offset }: HistoryMark) -> Result<()> {
    if world.has_passed(mark) != Some(false) {
        return Ok(());
    }
    ensure!(
        world.terms().any(|known| term <= term_count(known)),
        "offset {offset} of term {term} is not in this world's past, as after a restore or a rollback; \
         start afresh from an export"
    );
    // An erased history may have had the same counts at the same offsets, and has left no trace.
    ensure!(
        world.first_break().is_none_or(|shared| offset <= shared),
        "term {term} is only a count of elections, which cannot tell this world's history from another; \
         give the TERM that `status` shows (`full_term` in its JSON), or that of a line of `changes`"
    );
    Ok(())
}
