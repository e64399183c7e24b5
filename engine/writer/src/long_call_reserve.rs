//! Keeps one identity's long calls out of the others' 99th percentile.
//!
//! A share of the writer's time cannot: a tenth of it, in pieces of 20 ms, has a tenth of all calls
//! wait that long. So what a call takes beyond [`BRIEF_CALL`] comes out of a reserve that fills very
//! slowly. While that is overdrawn, only the calls that drew on it are refused.

use crate::load::WORK_MAX;
use std::collections::BTreeMap;
use std::time::Duration;
use worldkeep_schema::{Allowance, CallId, Identity, Moment};

pub(crate) const BRIEF_CALL: Duration = Duration::from_millis(5);
/// More than any one call is charged, so that a single accident has no consequence.
const RESERVE: Duration = Duration::from_millis(16);
/// The reserve fills by one part in this many of the time.
const SHARE: u32 = 500;
/// A call is charged in full if this many players have called lately, and not at all if two have.
const CROWD: usize = 10;
/// Callers are remembered for one or two of these.
const CALLERS_PERIOD: Duration = Duration::from_secs(1);
const DEBTS_KEPT_MIN: usize = 64;

/// A debt lasts in proportion to the writer's time that made it, so there are about [`SHARE`] at most.
#[derive(Default)]
pub(crate) struct Reserves {
    debts: BTreeMap<Identity, Debt>,
    tidy_at: usize,
    /// From then on, no reserve is overdrawn.
    overdrawn_until: Moment,
    /// The players who have called in this period, until they are a crowd.
    callers: Vec<Identity>,
    callers_before: usize,
    period_ends: Moment,
}

struct Debt {
    reserve: Allowance,
    /// Those that have drawn on the reserve since it was last whole.
    calls: Vec<CallId>,
}

impl Default for Debt {
    fn default() -> Self {
        Debt {
            reserve: Allowance::new(RESERVE, SHARE),
            calls: Vec::new(),
        }
    }
}

impl Reserves {
    #[inline]
    pub(crate) fn refuses(&self, now: Moment, identity: Identity, call: CallId) -> bool {
        let bars = |debt: &Debt| debt.reserve.is_overdrawn(now) && debt.calls.contains(&call);
        now < self.overdrawn_until && self.debts.get(&identity).is_some_and(bars)
    }

    #[inline]
    pub(crate) fn note_caller(&mut self, now: Moment, identity: Identity) {
        if now >= self.period_ends {
            let is_next_period = now < self.period_ends + CALLERS_PERIOD;
            self.callers_before = self.callers.len() * usize::from(is_next_period);
            self.callers.clear();
            self.period_ends = now + CALLERS_PERIOD;
        }
        if self.callers.len() < CROWD && !self.callers.contains(&identity) {
            self.callers.push(identity);
        }
    }

    #[cold]
    pub(crate) fn draw(&mut self, now: Moment, identity: Identity, call: CallId, took: Duration) {
        let crowd = (self.callers.len().max(self.callers_before)).saturating_sub(2);
        let beyond = took.min(WORK_MAX).saturating_sub(BRIEF_CALL);
        let cost = beyond * crowd as u32 / (CROWD as u32 - 2);
        if cost.is_zero() {
            return;
        }
        if self.debts.len() >= self.tidy_at {
            self.debts.retain(|_, debt| !debt.reserve.is_full(now));
            self.tidy_at = DEBTS_KEPT_MIN.max(2 * self.debts.len());
        }
        let debt = self.debts.entry(identity).or_default();
        if debt.reserve.is_full(now) {
            debt.calls.clear();
        }
        if !debt.calls.contains(&call) {
            debt.calls.push(call);
        }
        debt.reserve.spend(now, cost);
        self.overdrawn_until = self.overdrawn_until.max(debt.reserve.overdrawn_until());
    }
}
