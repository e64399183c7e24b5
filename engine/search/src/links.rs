//! Tries a selection's links on its rows.
//!
//! Rows with the same values have the same partners, so a search that had to pass over any is not
//! repeated.

use crate::Snapshot;
use crate::budget::work;
use std::collections::BTreeMap;
use worldkeep_query::{Filter, Key, Link, Selection};

/// Longer values are not kept, since no budget counts their bytes.
const KEPT_KEY_BYTES_MAX: usize = 256;

/// Whether there is a partner, by the link's position and the row's values.
pub(crate) type Known = BTreeMap<(usize, Key), bool>;

pub(crate) struct Links<'a, 'b, 's> {
    snapshot: Snapshot<'a, 'b>,
    selection: &'s Selection,
    pub known: Known,
}

impl<'a, 'b, 's> Links<'a, 'b, 's> {
    #[inline]
    pub fn new(snapshot: Snapshot<'a, 'b>, selection: &'s Selection) -> Self {
        Links {
            snapshot,
            selection,
            known: BTreeMap::new(),
        }
    }

    #[inline]
    pub fn hold_for(&mut self, row: &[u8]) -> bool {
        self.first_failed(row).is_none()
    }

    #[inline]
    pub fn first_failed(&mut self, row: &[u8]) -> Option<&'s Link> {
        let mut links = self.selection.links.iter().enumerate();
        let failed =
            links.find(|&(at, link)| self.has_partner((at, link), row) == link.kind.negated);
        failed.map(|(_, link)| link)
    }

    fn has_partner(&mut self, (at, link): (usize, &Link), row: &[u8]) -> bool {
        let (snapshot, budget) = (self.snapshot, self.snapshot.budget);
        let (table, far) = snapshot.tables(self.selection, link);
        let values = || (at, table.key_of(row, link.columns().0));
        let least_work = |is_found| work::LOOKUP + usize::from(is_found);
        if !self.known.is_empty()
            && let Some(&is_found) = self.known.get(&values())
        {
            return budget.spend(least_work(is_found)) && is_found;
        }
        let before = budget.spent();
        let finds = |joined: Filter| {
            snapshot
                .scan_both(&joined, Some(&link.filter))
                .next()
                .is_some()
        };
        let is_found = link.partners_of((table, row), far).is_some_and(finds);
        if budget.spent() - before > least_work(is_found) {
            let values = Some(values()).filter(|(_, key)| key.len() <= KEPT_KEY_BYTES_MAX);
            self.known.extend(values.map(|values| (values, is_found)));
        }
        is_found
    }
}
