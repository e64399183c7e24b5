//! What each sender of one kind has used of the writer's time.
//!
//! A crowded writer looks here for every call, so an account lies in one cache line whose place is
//! known beforehand, which a library's table does not offer. An account that is full is the same as
//! none, and is forgotten when the table is next rebuilt.

use crate::shares::account;
use hashbrown::DefaultHashBuilder;
use std::hash::BuildHasher;
use std::time::Duration;
use worldkeep_schema::{Allowance, Moment};
use worldkeep_state::CacheLine;

const KEPT_MIN: usize = 128;

#[derive(Clone, Copy)]
struct Account {
    sender: [u8; 16],
    full_at: Moment,
}

const _: () = assert!(size_of::<Option<Account>>() == 32);

pub(super) struct Accounts {
    hasher: DefaultHashBuilder,
    /// A third at least is vacant. A search goes on from its start to the next vacancy.
    places: Vec<Option<Account>>,
    count: usize,
}

impl Default for Accounts {
    fn default() -> Self {
        Accounts {
            hasher: DefaultHashBuilder::default(),
            places: vec![None; 3 * KEPT_MIN],
            count: 0,
        }
    }
}

impl Accounts {
    pub(super) fn count(&self) -> usize {
        self.count
    }

    #[inline]
    pub(super) fn get(&self, sender: u128) -> Allowance {
        let found = &self.places[self.search(sender)];
        account(1).with_full_at(found.map_or(Moment(0), |it| it.full_at))
    }

    /// `clock` is what the accounts fill by. Returns what is left.
    #[inline]
    pub(super) fn charge(&mut self, sender: u128, clock: Moment, cost: Duration) -> Allowance {
        if 3 * self.count >= 2 * self.places.len() {
            self.rebuild(clock);
        }
        let place = self.search(sender);
        let Account { full_at, .. } = self.places[place].get_or_insert_with(|| {
            self.count += 1;
            Account {
                sender: sender.to_le_bytes(),
                full_at: clock,
            }
        });
        let mut allowance = account(1).with_full_at(*full_at);
        allowance.spend(clock, cost);
        *full_at = allowance.full_at();
        allowance
    }

    /// A search seldom goes further than these two lines.
    #[inline]
    pub(super) fn prefetch(&self, sender: u128) {
        let line = CacheLine::of(&self.places[self.start(sender)]);
        line.prefetch();
        line.next().prefetch();
    }

    /// It rises with the hash, so a rebuild writes in order.
    #[inline]
    fn start(&self, sender: u128) -> usize {
        ((u128::from(self.hasher.hash_one(sender)) * self.places.len() as u128) >> 64) as usize
    }

    #[inline]
    fn search(&self, sender: u128) -> usize {
        let mut place = self.start(sender);
        while (self.places[place].as_ref())
            .is_some_and(|account| account.sender != sender.to_le_bytes())
        {
            place += 1;
            if place == self.places.len() {
                place = 0;
            }
        }
        place
    }

    #[cold]
    fn rebuild(&mut self, clock: Moment) {
        let old = std::mem::take(&mut self.places);
        let kept = (old.iter().flatten()).filter(|it| it.full_at > clock);
        self.count = kept.clone().count();
        self.places = vec![None; 3 * self.count.max(KEPT_MIN)];
        for &account in kept {
            let place = self.search(u128::from_le_bytes(account.sender));
            self.places[place] = Some(account);
        }
    }
}
