//! What commits do for each player on rows that may be hidden from it.
//!
//! A bill for that would show the rows, so it costs time instead. A player who has had more than its
//! share is *late*: its views are left behind, and catch up at the pace of its reads.

use crate::Limits;
use crate::accounts::{Accounts, BRIEF_WORK, TIME_SHARE, time_of};
use crate::meter::Meter;
use foldhash::fast::FixedState;
use hashbrown::HashMap;
use worldkeep_schema::{Allowance, Identity, Moment};

/// By how many of the longest moves a player may be ahead of its share.
const MOVES_AHEAD_MAX: usize = 32;
/// So many allowances are kept before those that are full are looked for.
const UNSWEPT_MIN: usize = 64;

pub(super) struct Delays {
    full: Allowance,
    allowances: HashMap<Identity, Allowance, FixedState>,
    sweep_at: usize,
    /// Shared work that has not been divided yet, since a meter may have thousands of holders.
    readings: HashMap<Meter, usize, FixedState>,
    undivided: usize,
}

impl Delays {
    pub fn new(limits: &Limits) -> Delays {
        let ahead = limits.commit_work_max.saturating_mul(MOVES_AHEAD_MAX);
        Delays {
            full: Allowance::new(time_of(ahead), TIME_SHARE),
            allowances: HashMap::default(),
            sweep_at: UNSWEPT_MIN,
            readings: HashMap::default(),
            undivided: 0,
        }
    }

    #[inline]
    pub fn is_late(&self, player: Identity, now: Moment) -> bool {
        (self.allowances.get(&player)).is_some_and(|it| it.is_overdrawn(now))
    }

    /// Returns whether the player is late by it.
    #[inline]
    pub fn spend(&mut self, player: Identity, now: Moment, work: usize) -> bool {
        if work == 0 {
            return false;
        }
        if self.allowances.len() >= self.sweep_at {
            self.allowances.retain(|_, it| !it.is_full(now));
            self.sweep_at = UNSWEPT_MIN.max(2 * self.allowances.len());
        }
        let allowance = self.allowances.entry(player).or_insert(self.full);
        allowance.spend(now, time_of(work));
        allowance.is_overdrawn(now)
    }

    /// Divides work among the holders of its meters. Returns those who are late by it, sorted.
    pub fn share(&mut self, accounts: &Accounts, readings: Vec<(Meter, usize)>) -> Vec<Identity> {
        for (meter, work) in readings {
            *self.readings.entry(meter).or_default() += work;
            self.undivided += work;
        }
        let mut late = Vec::new();
        if self.undivided > BRIEF_WORK {
            self.undivided = 0;
            for (meter, work) in std::mem::take(&mut self.readings) {
                let mut players = Vec::from_iter(accounts.players_of(meter));
                let part = work.div_ceil(players.len().max(1));
                players.retain(|&player| self.spend(player, accounts.now(), part));
                late.append(&mut players);
            }
        }
        late.sort_unstable();
        late
    }
}
