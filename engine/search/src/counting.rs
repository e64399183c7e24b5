//! Counts the rows of some selections: from an index's own counts, by reading them, or in steps.

use crate::budget::work;
use crate::{Recollection, Search, Snapshot, primary_key};
use hashbrown::HashSet;
use std::collections::BTreeSet;
use worldkeep_query::{Key, Selection};

const KEYS_DROPPED_PER_STEP: usize = 1024;

impl Snapshot<'_, '_> {
    pub(crate) fn count_at_once(self, selections: &[Selection]) -> usize {
        let mut keys = HashSet::new();
        let are_apart = (selections.iter().map(|it| &it.filter))
            .all(|it| it.equal == selections[0].filter.equal && keys.insert(&it.key));
        let (mut count, mut seen) = (0, HashSet::new());
        for selection in selections
            .iter()
            .take_while(|_| !self.budget.is_exhausted())
        {
            match are_apart.then(|| self.count_by_index(selection)).flatten() {
                Some(known) => count += known,
                None => self.for_each(selection, |row| {
                    let mut is_new = || self.budget.spend(work::REMEMBERED_ROW) && seen.insert(row);
                    count += usize::from(are_apart || is_new());
                    true
                }),
            }
        }
        count
    }

    /// `None` unless an index has just its rows, and so no hidden one.
    fn count_by_index(self, Selection { filter, links }: &Selection) -> Option<usize> {
        let is_plain = filter.guard.as_deref().is_none_or(|guard| {
            !guard.has_remainder() && guard.gate.hints().is_empty() && !self.has_lapsed(filter)
        });
        (is_plain && links.is_empty()).then_some(())?;
        let sought = self.seek_without_links(filter);
        let route = sought
            .routes()
            .chain([sought.best()])
            .find(|&it| sought.is_exact(it))?;
        let mut count = sought.count(route) as isize;
        self.budget.spend(work::LOOKUP);
        if self.offset < self.world.offset() {
            self.changes(
                (filter, &[]),
                (self.offset, self.world.offset()),
                |_, images| {
                    let [was, is] =
                        images.map(|it| it.is_some_and(|it| filter.matches(sought.table, it)));
                    count += isize::from(was) - isize::from(is);
                },
            );
        }
        Some(count.max(0) as usize)
    }
}

/// A search in steps can meet a row twice, so this keeps their keys.
pub(crate) struct Counting {
    search: Recollection,
    keys: BTreeSet<Key>,
    count: usize,
    pub bytes: usize,
}

impl Counting {
    pub fn new(search: Search) -> Counting {
        Counting {
            search: Recollection::new(search),
            keys: BTreeSet::new(),
            count: 0,
            bytes: 0,
        }
    }

    /// Its last step returns the count.
    pub fn step(&mut self, snapshot: Snapshot, rows_max: usize) -> Option<usize> {
        if self.search.step(snapshot, rows_max) {
            let dropped = std::iter::from_fn(|| self.keys.pop_last()).take(KEYS_DROPPED_PER_STEP);
            snapshot.budget.spend(dropped.count());
            return self.keys.is_empty().then_some(self.count);
        }
        for (_, row) in self.search.take_rows() {
            let table = snapshot
                .catalog
                .table(self.search.search.selections[0].filter.table);
            let key = primary_key(table, &row);
            snapshot
                .budget
                .spend(work::REMEMBERED_ROW + key.len() / work::BYTES_PER_ROW);
            let bytes = size_of::<Key>() + usize::from(key.spilled()) * key.len();
            if self.keys.insert(key) {
                self.count += 1;
                self.bytes += bytes;
            }
        }
        None
    }
}
