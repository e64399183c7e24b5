//! How the kinds of work share the writer's time.
//!
//! Each has an [`Allowance`], and of those with work waiting the fullest goes next. The allowances
//! fill only as fast as the writer gets through the work, so a share that one kind leaves goes to
//! the others. [`SenderQueues`](crate::sender_queues::SenderQueues) shares a kind's time among its senders the same way.

use std::time::Duration;
use worldkeep_schema::{Allowance, Moment};

/// A call can take less than a microsecond, so the clocks of these allowances count nanoseconds.
pub(crate) const SHARE_CLOCK_SCALE: u32 = 1000;
/// How far anyone may be ahead before its inputs no longer run in the order of arrival.
const AHEAD_MAX: Duration = Duration::from_millis(3);

/// An account that gets one part in `share` of what an account of 1 gets.
pub(crate) const fn account(share: u32) -> Allowance {
    Allowance::new(AHEAD_MAX, share * SHARE_CLOCK_SCALE)
}

/// Among equals, they go in this order.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) enum WorkKind {
    Timers,
    /// Hooks, and the sweep that ends sessions.
    Logins,
    /// The connect hook, as a check of a session that has not ended. An HTTP call may wait for it.
    Rechecks,
    Administrators,
    Services,
    /// Players' calls, and the reading of all inputs.
    Players,
}

pub(crate) const KINDS: [WorkKind; 6] = [
    WorkKind::Timers,
    WorkKind::Logins,
    WorkKind::Rechecks,
    WorkKind::Administrators,
    WorkKind::Services,
    WorkKind::Players,
];

pub(crate) struct Shares {
    accounts: [Allowance; KINDS.len()],
    clock: Moment,
}

impl Default for Shares {
    fn default() -> Self {
        Shares {
            // Logins and imports can wait, whereas a player's call that waits is refused.
            accounts: [1, 2, 2, 4, 4, 1].map(account),
            clock: Moment(0),
        }
    }
}

impl Shares {
    /// The kind that has used least comes first.
    pub(crate) fn order(&self) -> [WorkKind; KINDS.len()] {
        let mut kinds = KINDS;
        kinds.sort_by_key(|&kind| self.full_at(kind));
        kinds
    }

    /// The kinds before it in the order have no work, and so no claim to the time that they left.
    pub(crate) fn begin_turn(&mut self, kind: WorkKind) {
        self.clock = self.full_at(kind);
    }

    /// Nothing waits, so nobody owes anything.
    pub(crate) fn forgive(&mut self) {
        *self = Shares::default();
    }

    #[inline]
    pub(crate) fn is_prompt(&self, kind: WorkKind) -> bool {
        !self.accounts[kind as usize].is_overdrawn(self.clock)
    }

    #[inline]
    pub(crate) fn charge(&mut self, kind: WorkKind, cost: Duration) {
        self.accounts[kind as usize].spend(self.clock, cost);
    }

    fn full_at(&self, kind: WorkKind) -> Moment {
        self.accounts[kind as usize].full_at().max(self.clock)
    }
}
