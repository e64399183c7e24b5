//! Keeps one identity's long calls out of the others' 99th percentile.
//!
//! A share of the writer's time cannot: a tenth of it, in pieces of 20 ms, has a tenth of all calls
//! wait that long. So what a call takes beyond [`BRIEF_CALL`] comes out of a reserve that fills very
//! slowly. While that is overdrawn, only the calls that drew on it are refused.

use std::collections::BTreeMap;
use std::time::Duration;
use worldkeep_schema::{CallId, Identity, Moment};

pub(crate) const BRIEF_CALL: Duration = Duration::from_millis(2);
/// More than any one call is charged, so that a single accident has no consequence.
const RESERVE: Duration = Duration::from_millis(20);
/// The reserve fills by one part in this many of the time.
const SHARE: u32 = 400;
const DEBTS_KEPT_MIN: usize = 64;

/// A debt lasts in proportion to the writer's time that made it, so there are about [`SHARE`] at most.
#[derive(Default)]
pub(crate) struct Reserves {
    debts: BTreeMap<Identity, Debt>,
    tidy_at: usize,
    /// From then on, no reserve is overdrawn.
    overdrawn_until: Moment,
}

#[derive(Default)]
struct Debt {
    whole_at: Moment,
    /// Those that have drawn on the reserve since it was last whole.
    calls: Vec<CallId>,
}

impl Debt {
    fn overdrawn_until(&self) -> Moment {
        self.whole_at - RESERVE * SHARE
    }
}

impl Reserves {
    #[inline]
    pub(crate) fn refuses(&self, now: Moment, identity: Identity, call: CallId) -> bool {
        let bars = |debt: &Debt| now < debt.overdrawn_until() && debt.calls.contains(&call);
        now < self.overdrawn_until && self.debts.get(&identity).is_some_and(bars)
    }

    pub(crate) fn draw(&mut self, now: Moment, identity: Identity, call: CallId, cost: Duration) {
        if cost <= BRIEF_CALL {
            return;
        }
        if self.debts.len() >= self.tidy_at {
            self.debts.retain(|_, debt| debt.whole_at > now);
            self.tidy_at = DEBTS_KEPT_MIN.max(2 * self.debts.len());
        }
        let debt = self.debts.entry(identity).or_default();
        if debt.whole_at <= now {
            debt.calls.clear();
        }
        if !debt.calls.contains(&call) {
            debt.calls.push(call);
        }
        debt.whole_at = debt.whole_at.max(now) + (cost - BRIEF_CALL) * SHARE;
        self.overdrawn_until = self.overdrawn_until.max(debt.overdrawn_until());
    }
}
