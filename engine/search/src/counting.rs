//! Counts the rows of some selections: from an index's own counts, by reading them, or in steps.

use crate::budget::work;
use crate::sliced_search::Reading;
use crate::{Search, WorldAt, primary_key};
use hashbrown::{DefaultHashBuilder, HashSet};
use std::hash::BuildHasher;
use worldkeep_query::{Key, Selection};

/// One set of a million keys would take many milliseconds to grow, or to drop.
const KEY_SETS: usize = 256;

impl WorldAt<'_, '_> {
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
    fn count_by_index(self, Selection { filter, semi_joins }: &Selection) -> Option<usize> {
        let is_plain = filter.guard.as_deref().is_none_or(|guard| {
            !guard.has_remainder() && guard.gate.hints().is_empty() && !self.has_lapsed(filter)
        });
        (is_plain && semi_joins.is_empty()).then_some(())?;
        let sought = self.seek_without_semi_joins(filter);
        let access = sought
            .accesses()
            .chain([sought.best()])
            .find(|&it| sought.is_exact(it))?;
        let mut count = sought.count(access) as isize;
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
    /// The last is under way.
    selections: Vec<Selection>,
    reading: Option<Reading>,
    keys: Vec<HashSet<Key>>,
    hasher: DefaultHashBuilder,
    count: usize,
    pub bytes: usize,
}

impl Counting {
    pub fn new(Search { selections, .. }: Search) -> Counting {
        Counting {
            selections,
            reading: None,
            keys: vec![HashSet::new(); KEY_SETS],
            hasher: Default::default(),
            count: 0,
            bytes: 0,
        }
    }

    pub fn noted_bytes(&self) -> usize {
        self.reading.as_ref().map_or(0, Reading::noted_bytes)
    }

    /// Its last step returns the count.
    pub fn step(&mut self, world_at: WorldAt, rows_max: usize) -> Option<usize> {
        let Some(selection) = self.selections.last() else {
            world_at.budget.spend(1 + self.count / KEY_SETS / 8);
            return self.keys.pop().is_none().then_some(self.count);
        };
        let reading = (self.reading).get_or_insert_with(|| Reading::new(world_at, selection, None));
        let is_done = reading.step(world_at, (selection, rows_max), |row| {
            let key = primary_key(world_at.catalog.table(selection.filter.table), row);
            world_at
                .budget
                .spend(work::REMEMBERED_ROW + key.len() / work::BYTES_PER_ROW);
            let bytes = size_of::<Key>() + usize::from(key.spilled()) * key.len();
            if self.keys[self.hasher.hash_one(&key) as usize % KEY_SETS].insert(key) {
                self.count += 1;
                self.bytes += bytes;
            }
        });
        if is_done {
            self.reading = None;
            self.selections.pop();
        }
        None
    }
}
