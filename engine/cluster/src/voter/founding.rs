//! How three empty disks become a world, without passing for three lost ones.
//!
//! The founder's disk shows that nothing has committed for as long as it stays in the founding's
//! term, because no voter passes the restart rule until then. On that word the other two give up their
//! claims of a loss. The founder then leaves the term, and from there on an empty disk is a lost one.

use worldkeep_log::Position;

use super::loss::DiskSummary;
use super::store::VoterStore;
use crate::context::Context;
use crate::term::FOUNDING;

/// Does this voter's part, if the world is still being founded. Returns whether it is.
pub(super) fn take_part(
    cx: &mut Context,
    store: &mut VoterStore,
    disk_summaries: &[DiskSummary],
) -> bool {
    let is_whole = |it: &DiskSummary| it.lost_through <= FOUNDING;
    let is_under_way = disk_summaries.iter().all(|it| it.term <= FOUNDING.term)
        && disk_summaries
            .iter()
            .any(|it| it.end == FOUNDING && is_whole(it));
    if is_under_way {
        store.miss_nothing_after(cx, Position::default());
        if store.log.end() == FOUNDING && disk_summaries.iter().all(is_whole) {
            store.end_founding(cx);
        }
    }
    is_under_way
}
