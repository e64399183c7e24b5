//! How many times a viewer's queries could try one written row, where no meter counts that.
//!
//! Counting the tries of a row that may be hidden would show it, and counting the look-up in each
//! form of query would slow every commit. An ordinary viewer has few of either, and they are free.
//! Any other pays for the rest with every written row, whatever that is.

use super::Subscription;
use crate::topics::Topics;
use hashbrown::{HashMap, HashSet};
use worldkeep_schema::TableId;

pub(super) const FREE_TRIES: usize = 64;

/// The selections under one key of one form, which a row with that key is tried against.
#[derive(Clone, Copy)]
pub(crate) struct Tries {
    pub table: TableId,
    pub form: u32,
    pub key: u32,
    /// Zero if the key alone decides, and the index need try none.
    pub count: u32,
}

/// What these subscriptions pay for each written row.
#[inline]
pub(super) fn rate_of(subscriptions: &[Subscription], topics: &Topics) -> usize {
    let all = || subscriptions.iter().flat_map(Subscription::tries);
    let forms: usize = subscriptions.iter().map(Subscription::forms_max).sum();
    if forms + all().map(|tries| 1 + tries.count as usize).sum::<usize>() <= FREE_TRIES {
        return 0;
    }
    let (mut by_key, mut by_form) = (HashMap::<_, usize>::new(), HashMap::<_, usize>::new());
    for tries in all() {
        let count = by_key.entry((tries.form, tries.key)).or_default();
        *count += tries.count as usize;
        let most = by_form.entry((tries.table, tries.form)).or_default();
        *most = (*most).max(*count);
    }
    let mut by_table = HashMap::<_, usize>::new();
    for ((table, _), most) in by_form {
        *by_table.entry(table).or_default() += 1 + most;
    }
    let held = subscriptions.iter().flat_map(|it| &it.topics);
    for group in HashSet::<_>::from_iter(held.map(|&topic| topics[topic].group)) {
        let group = &topics[group];
        if let (false, Some(search)) = (group.is_guarded, &group.form.search) {
            for table in search
                .links
                .iter()
                .map(|link| link.table)
                .chain([group.form.table])
            {
                *by_table.entry(table).or_default() += 1;
            }
        }
    }
    (by_table.into_values().max()).map_or(0, |most| most.saturating_sub(FREE_TRIES))
}
