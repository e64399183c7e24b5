//! Brings to an end a read that commits keep making begin again.
//!
//! Its slices are done one after the other, with no commit between them. They are the same slices
//! as ever, so hidden rows, which may have caused that, change neither its result nor its charge.
//! One that is too long for that, and goes on losing, is refused.

use super::Views;
use crate::Viewer;
use worldkeep_query::too_large;
use worldkeep_state::World;

/// How many times in a row a read that is too long to hurry may be lost. A player waits for its
/// reserve between them, so it has fewer.
const PLAYER_LOSSES_MAX: u32 = 4;
const ADMIN_LOSSES_MAX: u32 = 8;

impl Views {
    /// Whether a read that is ready has no result, so that its request will begin again.
    pub fn has_lost_read(&self, viewer: Viewer) -> bool {
        self.audience.has_lost_read(viewer)
    }

    /// Call it when a read has just begun, with how many its request has lost in a row. Returns
    /// what [`Views::read_slice`] does.
    pub fn hurry_read(&mut self, world: &World, viewer: Viewer, lost: u32) -> bool {
        if self.is_reading_the_past(viewer) {
            return self.advance_past_read(world, viewer, self.limits.request_work_max)
                == Some(true);
        }
        // A replay of its events has to end first.
        let is_free = !self.is_replaying(viewer) || self.is_resuming(viewer);
        let Some(unfinished) = self.unfinished.get(&viewer).filter(|_| is_free) else {
            return false;
        };
        let (budget, slice) = (&unfinished.budget, self.slice_work());
        let is_admin = budget.hidden.is_none();
        let most = (self.audience).limit_for_read(viewer, self.limits.request_work_max);
        // A player's own limit bounds the rest.
        let unbounded = || match is_admin {
            true => budget.spent(),
            false => budget.hidden_work(),
        };
        let (until, mut is_ready) = (unbounded().saturating_add(most), false);
        while !is_ready && unbounded() <= until {
            let before = budget.spent();
            is_ready = (self.audience).read_slice(self.past.latest(world, budget), viewer, slice);
            self.uncharged += slice.max(budget.spent().saturating_sub(before));
        }
        let losses_max = match is_admin {
            true => ADMIN_LOSSES_MAX,
            false => PLAYER_LOSSES_MAX,
        };
        if !is_ready && lost >= losses_max {
            let reason = "the query's rows change faster than they can be read; narrow the query";
            self.audience.refuse_read(viewer, too_large(reason));
            return true;
        }
        is_ready
    }
}
