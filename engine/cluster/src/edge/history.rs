//! Whether a source's durable log is the one that this edge has followed.

use worldkeep_log::Position;

use crate::log::ReplicaLog;

pub(super) enum Match {
    /// The two logs are the same up to that position.
    Same,
    Differs,
    TooNewToTell,
    TooOldToTell,
}

/// No two histories share a term that began after they parted, so one position decides.
pub(super) fn compare(ours: &ReplicaLog, theirs: Position) -> Match {
    let base = ours.base();
    match ours.position(theirs.index) {
        Some(position) if position == theirs => Match::Same,
        Some(_) => Match::Differs,
        None if theirs.index > base.index => Match::TooNewToTell,
        None if theirs.term == base.term => Match::Same,
        None if theirs.term > base.term => Match::Differs,
        None => Match::TooOldToTell,
    }
}
