//! Commits a new roster through the log.
//!
//! The voter that leaves may hold the second copy of a commit. So the primary holds proposals back,
//! appends the roster only once the other voter that stays has its whole log, and goes on only when
//! the roster is in force. Whichever primary commits that entry, and however late, everything before
//! it is on both voters that stay. Neither the entry nor anything behind it can count on the one that
//! leaves, which is [barred](is_barred).

use worldkeep_log::Position;
use worldkeep_schema::{Codec, Moment};

use super::raft_core::RaftCore;
use super::store::VoterStore;
use crate::batch::{ROSTER, TERM_START};
use crate::context::Context;
use crate::roster::{Roster, Seat};

#[derive(Default)]
pub(super) enum SeatChange {
    #[default]
    None,
    Waiting {
        roster: Roster,
        witness: Witness,
        until: Moment,
        /// Whether the log has got an empty entry since the command. Acknowledging that shows that
        /// the witness works now, which being level in a quiet world does not.
        has_probed: bool,
    },
    Appended {
        roster: Roster,
        index: u64,
        until: Moment,
    },
    /// The witness did not catch up in time, and the roster was not appended.
    Abandoned,
}

/// Who must have the whole log before the roster is appended.
#[derive(Clone, Copy)]
pub(super) enum Witness {
    /// The standby that stays.
    Standby(Seat),
    /// Both [newcomers](super::growth) of a world of one voter.
    Newcomers { level_with: Option<Position> },
}

impl Witness {
    fn has_whole_log(self, store: &VoterStore, raft_core: &RaftCore) -> bool {
        let end = store.log.end();
        store.synced_index() == end.index
            && match self {
                Witness::Standby(seat) => raft_core.matched(seat) == end.index,
                Witness::Newcomers { level_with } => level_with == Some(end),
            }
    }
}

impl SeatChange {
    pub fn new(cx: &Context, store: &VoterStore, roster: Roster, witness: Witness) -> Self {
        SeatChange::Waiting {
            roster,
            witness,
            until: deadline(cx, store),
            has_probed: false,
        }
    }

    /// Proposals wait while it is.
    pub fn is_under_way(&self) -> bool {
        matches!(
            self,
            SeatChange::Waiting { .. } | SeatChange::Appended { .. }
        )
    }

    /// Whether the roster fails to commit. Nothing else can either, so the primary must not go on
    /// passing for one that works.
    pub fn is_stuck(&self, cx: &Context, raft_core: &RaftCore) -> bool {
        matches!(self, SeatChange::Appended { index, until, .. }
            if raft_core.commit() < *index && cx.now >= *until + cx.tuning.seat_change_time())
    }

    /// `may_append`: the log does not end inside a split proposal.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        store: &mut VoterStore,
        raft_core: &mut RaftCore,
        may_append: bool,
    ) {
        *self = match self {
            SeatChange::Waiting { until, .. } if cx.is_due(*until) => SeatChange::Abandoned,
            SeatChange::Waiting { .. } if !may_append => return,
            SeatChange::Waiting { has_probed, .. } if !*has_probed => {
                *has_probed = true;
                return raft_core.append(cx, store, TERM_START, Default::default());
            }
            SeatChange::Waiting {
                roster, witness, ..
            } if witness.has_whole_log(store, raft_core) => {
                if raft_core.is_alone() {
                    raft_core.add_standbys(cx, store);
                }
                raft_core.append(cx, store, ROSTER, roster.to_bytes().into());
                SeatChange::Appended {
                    roster: roster.clone(),
                    index: store.log.end().index,
                    until: deadline(cx, store),
                }
            }
            SeatChange::Appended { roster, .. }
                if store.roster().is_some_and(|r| r.includes(roster)) =>
            {
                SeatChange::None
            }
            _ => return,
        };
    }
}

/// For an entry that is appended now to be synced here and on the witness.
fn deadline(cx: &Context, store: &VoterStore) -> Moment {
    let sync_time = store.last_sync_took().min(cx.tuning.sync_allowance_max());
    cx.now + cx.tuning.seat_change_time() + 2 * sync_time
}

/// Whether the voter in `seat` is sent no entries, does not stand and has no vote, because a roster in
/// this log takes its seat. Once an operator has removed one of the two that stay, nobody else can help to
/// commit that roster, and no commit could have a second lasting copy anyway.
pub(super) fn is_barred(store: &VoterStore, seat: Seat) -> bool {
    (store.coming_roster().zip(store.roster())).is_some_and(|(coming, known)| {
        coming.voter(seat) != known.voter(seat)
            && seat.others().all(|other| known.voter(other).is_some())
    })
}
