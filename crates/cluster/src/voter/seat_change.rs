//! Commits a new roster through the log.
//!
//! The voter that leaves may hold the second copy of a commit. So the primary holds proposals back,
//! appends the roster only once the other voter that stays has its whole log, and goes on only when
//! the roster is in force. Whichever primary commits that entry, and however late, everything before
//! it is on both voters that stay. Nothing behind it can count on the one that leaves, not even a term's
//! first entry: a later primary that holds the roster sends that voter no entries, and that voter does
//! not stand while it holds the roster itself.

use worldkeep_schema::{Codec, Moment};

use super::library::Library;
use super::store::Store;
use crate::batch::ROSTER;
use crate::context::Context;
use crate::roster::{Roster, Seat};

#[derive(Default)]
pub(super) enum SeatChange {
    #[default]
    None,
    Waiting {
        roster: Roster,
        witness: Seat,
        until: Moment,
    },
    Appended(Roster),
    /// The witness did not catch up in time, and nothing was appended.
    Abandoned,
}

impl SeatChange {
    /// `witness` is the seat of the standby that stays.
    pub fn new(cx: &Context, store: &Store, roster: Roster, witness: Seat) -> Self {
        let patience = cx.tuning.patience();
        SeatChange::Waiting {
            roster,
            witness,
            until: cx.now + patience + 2 * store.last_sync_took().min(patience),
        }
    }

    /// Proposals wait while it is.
    pub fn is_under_way(&self) -> bool {
        matches!(self, SeatChange::Waiting { .. } | SeatChange::Appended(_))
    }

    /// `may_append`: the log is synced here, and does not end inside a split proposal.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        store: &mut Store,
        library: &mut Library,
        may_append: bool,
    ) {
        *self = match self {
            SeatChange::Waiting { until, .. } if cx.is_due(*until) => SeatChange::Abandoned,
            SeatChange::Waiting {
                roster, witness, ..
            } if may_append && library.matched(*witness) == store.log.end().index => {
                library.append(cx, store, ROSTER, roster.to_bytes().into());
                SeatChange::Appended(roster.clone())
            }
            SeatChange::Appended(roster) if store.roster().is_some_and(|r| r.includes(roster)) => {
                SeatChange::None
            }
            _ => return,
        };
    }
}
