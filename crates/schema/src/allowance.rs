//! An account of time that fills at a steady rate. Whatever must be rationed can be given one.

use crate::Moment;
use std::time::Duration;

/// It starts full. Work may begin while the balance is not negative, and is charged its whole cost
/// afterwards, so the cost need not be known ahead and the long-run share is exact.
#[derive(Clone, Copy, Debug)]
pub struct Allowance {
    holds: Duration,
    share: u32,
    full_at: Moment,
}

impl Allowance {
    /// It holds `holds` at most, and fills by one part in `share` of the time that passes.
    pub const fn new(holds: Duration, share: u32) -> Self {
        Allowance {
            holds,
            share,
            full_at: Moment(0),
        }
    }

    /// Many of one size can be kept as their [`Allowance::full_at`] alone.
    #[inline]
    pub const fn with_full_at(self, full_at: Moment) -> Self {
        Allowance { full_at, ..self }
    }

    #[inline]
    pub fn spend(&mut self, now: Moment, cost: Duration) {
        self.full_at = Moment(
            self.full_at
                .max(now)
                .0
                .saturating_add(self.micros_to_fill(cost)),
        );
    }

    #[inline]
    pub fn full_at(&self) -> Moment {
        self.full_at
    }

    #[inline]
    pub fn overdrawn_until(&self) -> Moment {
        Moment(
            self.full_at
                .0
                .saturating_sub(self.micros_to_fill(self.holds)),
        )
    }

    /// Every call comes here, and arithmetic on a `Duration` is several times as slow.
    #[inline]
    fn micros_to_fill(&self, amount: Duration) -> u64 {
        let nanos = u64::try_from(amount.as_nanos()).unwrap_or(u64::MAX);
        nanos.saturating_mul(self.share.into()) / 1000
    }

    #[inline]
    pub fn is_overdrawn(&self, now: Moment) -> bool {
        now < self.overdrawn_until()
    }

    /// Spends unless the allowance is overdrawn, and returns whether it did.
    pub fn try_spend(&mut self, now: Moment, cost: Duration) -> bool {
        let allowed = !self.is_overdrawn(now);
        if allowed {
            self.spend(now, cost);
        }
        allowed
    }

    /// A full allowance is the same as a new one, so it can be forgotten.
    pub fn is_full(&self, now: Moment) -> bool {
        self.full_at <= now
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_gives_what_it_holds_at_once_and_then_its_share() {
        let second = Duration::from_secs(1);
        let mut allowance = Allowance::new(2 * second, 10);
        let mut taken = |seconds: u32| {
            let now = Moment(0) + second * seconds;
            std::iter::from_fn(|| allowance.try_spend(now, second).then_some(())).count()
        };
        // The last of each burst overdraws it.
        assert_eq!([0, 9, 10, 30, 1000].map(&mut taken), [3, 0, 1, 2, 3]);
    }
}
