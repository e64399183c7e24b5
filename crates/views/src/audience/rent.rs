//! What a viewer pays for trying changed rows that may be hidden from it.
//!
//! Billing that work as it is done would show the rows. An ordinary viewer's queries can try each
//! row only a few times, and that is free. One whose queries could try a row more often pays for
//! the rest with every commit, whatever the commit wrote.

use super::{Audience, Subscription, WatcherId};
use crate::Viewer;
use crate::accounts::{Accounts, Payer};
use hashbrown::HashMap;
use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};
use worldkeep_schema::Offset;

const FREE_TRIES: usize = 64;

/// The selections under one key of one form, which a row with that key is tried against.
#[derive(Clone, Copy)]
pub(crate) struct Tries {
    pub form: u32,
    pub key: u32,
    /// Zero if the key alone decides, and the index need try none.
    pub count: u32,
}

#[derive(Default)]
pub(super) struct Rents {
    by_watcher: BTreeMap<WatcherId, Rent>,
    /// They take turns, so that a commit's cost does not grow with their number.
    last_collected: WatcherId,
}

struct Rent {
    payer: Payer,
    per_commit: usize,
    /// The offset up to which it is paid, and what a player had earned by then.
    paid: Option<(Offset, u64)>,
}

/// What these subscriptions pay for each commit.
pub(super) fn rent_of(subscriptions: &[Subscription]) -> usize {
    let all = || subscriptions.iter().flat_map(Subscription::tries);
    if all().map(|tries| 1 + tries.count as usize).sum::<usize>() <= FREE_TRIES {
        return 0;
    }
    let (mut by_key, mut by_form) = (HashMap::<_, usize>::new(), HashMap::<_, usize>::new());
    for tries in all() {
        let count = by_key.entry((tries.form, tries.key)).or_default();
        *count += tries.count as usize;
        let most = by_form.entry(tries.form).or_default();
        *most = (*most).max(*count);
    }
    (by_form.len() + by_form.values().sum::<usize>()).saturating_sub(FREE_TRIES)
}

impl Rents {
    #[inline]
    pub fn set(&mut self, id: WatcherId, payer: Option<Payer>, per_commit: usize) {
        let paid = self.by_watcher.remove(&id).and_then(|rent| rent.paid);
        if let (Some(payer), 1..) = (payer, per_commit) {
            self.by_watcher.insert(
                id,
                Rent {
                    payer,
                    per_commit,
                    paid,
                },
            );
        }
    }
}

impl Audience {
    /// What a viewer's queries cost for each commit.
    pub fn rent(&self, viewer: Viewer) -> usize {
        self.watcher(viewer)
            .map_or(0, |watcher| rent_of(&watcher.subscriptions))
    }

    /// Call once for each commit.
    #[inline]
    pub fn collect_rent(&mut self, offset: Offset, accounts: &Accounts) {
        let Rents {
            by_watcher,
            last_collected,
        } = &mut self.rents;
        let Some((&first, _)) = by_watcher.first_key_value() else {
            return;
        };
        let mut later = by_watcher.range((Excluded(*last_collected), Unbounded));
        *last_collected = later.next().map_or(first, |(&id, _)| id);
        let rent = by_watcher.get_mut(last_collected).expect("just found");
        if let Some((since, earned)) = rent.paid.replace((offset, accounts.earned())) {
            // Billed at once, what it earned meanwhile would look like a long hold.
            let due = rent.per_commit * (offset.0 - since.0) as usize;
            let earned = accounts.earned().saturating_sub(earned) as usize;
            accounts.charge(due.saturating_sub(earned), || Some(rent.payer));
        }
    }
}
