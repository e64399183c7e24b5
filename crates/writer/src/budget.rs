//! Decides whose calls are refused when the writer cannot keep up. While it can, only long ones
//! are, by their [reserves](crate::reserve), and those of an identity that is ahead of its share
//! only wait for the others'.
//!
//! The sign of load is how long a call has waited, on a *load clock* that runs only while the
//! writer works for players or is held up by the log. So a migration, an administrator's import or
//! a pause of the process delays calls but gets none refused. As waits grow:
//!
//! 1. Contended: identities that take more than an equal share of the writer's time are refused.
//! 2. Overloaded: so are those that have used the most in this second, and more of them the longer
//!    the wait.
//! 3. Past the longest wait: everyone is, which empties the queue quickly.

use crate::WriterConfig;
use crate::reserve::{BRIEF_CALL, Reserves};
use std::time::Duration;
use worldkeep_schema::{CallId, Identity, Moment, Refusal};
use worldkeep_state::CacheLine;

/// Identities share an account if their hashes collide, which bounds the memory.
const ACCOUNT_BITS: u32 = 16;
/// One call counts for no more than this. Longer means that the thread was not running.
const COST_MAX: Duration = Duration::from_millis(20);
/// How far an identity may be ahead of its share before the others' calls overtake its own. It is
/// more than one call adds, so whoever happens to meet a pause of the writer keeps its place.
const DEBT_PROMPT_NANOS: u32 = 3_000_000;
/// How far an identity may be ahead of its share while the writer is contended.
const DEBT_ALLOWED_NANOS: u32 = 25_000_000;
const DEBT_MAX_NANOS: u32 = 100_000_000;
/// However many identities are active, each may take this part of the writer's time.
const SHARERS_MAX: u32 = 10;
const CONTENTION_LASTS: Duration = Duration::from_secs(2);
const BUSY_WINDOW: Duration = Duration::from_millis(100);
const BUSY_PERCENT: u32 = 70;

#[derive(Default)]
pub(crate) struct Budgets {
    /// Empty until this writer first leads.
    accounts: Vec<Account>,
    reserves: Reserves,
    /// What one call can add to a debt. The rest is the reserve's, if there is a clock for that.
    call_debt_max_nanos: u32,
    salt: u64,
    load_clock: Duration,
    now: Moment,
    now_millis: u32,
    second: Second,
    active_last_second: u32,
    /// When the current window began, on both clocks.
    window: (Moment, Duration),
    busy: bool,
    contended_until: Moment,
}

#[derive(Clone, Copy, Default)]
struct Account {
    at_millis: u32,
    debt_nanos: u32,
    /// These two cover the second that `at_millis` is in.
    spent_nanos: u32,
    calls: u32,
}

#[derive(Default)]
struct Second {
    active: u32,
    spent_nanos: u64,
}

#[derive(Clone, Copy)]
pub(crate) struct AccountId(usize);

impl Budgets {
    pub(crate) fn new(config: &WriterConfig) -> Self {
        let accounts = vec![Account::default(); 1 << ACCOUNT_BITS];
        Budgets {
            accounts,
            call_debt_max_nanos: (config.cpu_clock.map_or(COST_MAX, |_| BRIEF_CALL)).subsec_nanos(),
            salt: config.seed,
            ..Budgets::default()
        }
    }

    pub(crate) fn load_clock(&self) -> Duration {
        self.load_clock
    }

    pub(crate) fn advance(&mut self, now: Moment) {
        let now_millis = (now.0 / 1000) as u32;
        if now_millis / 1000 != self.now_millis / 1000 {
            self.active_last_second = std::mem::take(&mut self.second).active;
        }
        (self.now, self.now_millis) = (now, now_millis);
        let window = now.since(self.window.0);
        if window >= BUSY_WINDOW {
            self.busy = (self.load_clock - self.window.1) * 100 > window * BUSY_PERCENT;
            self.window = (now, self.load_clock);
        }
    }

    /// Counts time for which the log kept the writer waiting.
    pub(crate) fn add_stall(&mut self, stall: Duration) {
        self.load_clock += stall;
    }

    /// Counts a timer, a hook or a call.
    #[inline]
    pub(crate) fn add_work(&mut self, cost: Duration) {
        self.load_clock += cost.min(COST_MAX);
    }

    /// Decides on a call that was queued at `since` on the load clock.
    #[inline]
    pub(crate) fn admit(
        &mut self,
        (identity, call): (Identity, CallId),
        since: Duration,
        config: &WriterConfig,
    ) -> Result<AccountId, Refusal> {
        let wait = self.load_clock.saturating_sub(since);
        if wait > config.contended_wait && (self.busy || wait > 4 * config.contended_wait) {
            self.contended_until = self.now + CONTENTION_LASTS;
        }
        let id = self.bring_up_to_date(identity);
        let account = self.accounts[id.0];
        let in_debt = self.now < self.contended_until && account.debt_nanos > DEBT_ALLOWED_NANOS;
        if in_debt
            || self.reserves.refuses(self.now, identity, call)
            || config
                .calls_per_second_max
                .is_some_and(|limit| account.calls > limit)
        {
            return Err(Refusal::OverBudget);
        }
        if wait > config.overloaded_wait && self.is_shed(account, wait, config) {
            return Err(Refusal::Overloaded);
        }
        Ok(id)
    }

    /// The use that is allowed falls from the average to nothing as the wait nears its limit. With
    /// a fixed bar, equal callers would stay under it until the queue was long enough to shed all.
    fn is_shed(&self, account: Account, wait: Duration, config: &WriterConfig) -> bool {
        let Some(room) = config.wait_max.checked_sub(wait) else {
            return true;
        };
        let average = self.second.spent_nanos as f64 / f64::from(self.second.active.max(1));
        f64::from(account.spent_nanos)
            > average * room.div_duration_f64(config.wait_max - config.overloaded_wait)
    }

    #[inline]
    pub(crate) fn charge(&mut self, id: AccountId, cost: Duration) {
        self.add_work(cost);
        let nanos = cost.min(COST_MAX).subsec_nanos();
        let account = &mut self.accounts[id.0];
        account.debt_nanos =
            DEBT_MAX_NANOS.min(account.debt_nanos + nanos.min(self.call_debt_max_nanos));
        account.spent_nanos = account.spent_nanos.saturating_add(nanos);
        self.second.spent_nanos += u64::from(nanos);
    }

    /// Also charges the reserve, unless there is nobody whom the call could have delayed.
    #[cold]
    pub(crate) fn charge_long(&mut self, identity: Identity, call: CallId, cost: Duration) {
        if self.sharers() > 1 {
            (self.reserves).draw(self.now, identity, call, cost.min(COST_MAX));
        }
    }

    /// Whether the others' calls should go first.
    #[inline]
    pub(crate) fn is_ahead(&self, identity: Identity) -> bool {
        let account = &self.accounts[self.account_of(identity).0];
        account.debt_nanos > DEBT_PROMPT_NANOS && self.debt_now(account) > DEBT_PROMPT_NANOS
    }

    #[inline]
    fn sharers(&self) -> u32 {
        (self.second.active.max(self.active_last_second)).clamp(1, SHARERS_MAX)
    }

    /// What is left once the account's share of the time that has passed is paid off.
    #[inline]
    fn debt_now(&self, account: &Account) -> u32 {
        let millis = self.now_millis.wrapping_sub(account.at_millis);
        (account.debt_nanos).saturating_sub(millis.saturating_mul(1_000_000 / self.sharers()))
    }

    #[inline]
    pub(crate) fn account_line(&self, identity: Identity) -> CacheLine {
        CacheLine::of(&self.accounts[self.account_of(identity).0])
    }

    #[inline]
    fn account_of(&self, identity: Identity) -> AccountId {
        let bits = u128::from_le_bytes(identity.0);
        let hash =
            (bits as u64 ^ (bits >> 64) as u64 ^ self.salt).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        AccountId((hash >> (64 - ACCOUNT_BITS)) as usize)
    }

    /// Pays off the identity's share of the time that has passed, and counts a call.
    #[inline]
    fn bring_up_to_date(&mut self, identity: Identity) -> AccountId {
        let id = self.account_of(identity);
        let debt_nanos = self.debt_now(&self.accounts[id.0]);
        let account = &mut self.accounts[id.0];
        account.debt_nanos = debt_nanos;
        if account.at_millis / 1000 != self.now_millis / 1000 {
            (account.spent_nanos, account.calls) = (0, 0);
        }
        self.second.active += u32::from(account.calls == 0);
        account.calls = account.calls.saturating_add(1);
        account.at_millis = self.now_millis;
        id
    }
}
