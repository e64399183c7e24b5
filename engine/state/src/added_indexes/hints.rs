//! Which values a [`Hint`] shows, and when that last changed for each.
//!
//! A value *flips* when it gains its first partner or loses its last. Its rows are then refiled, in
//! the order of the flips. A search that may lack them in an index finds them by that value.

use crate::Change;
use hashbrown::HashMap;
use std::collections::VecDeque;
use worldkeep_query::{Filter, Hint, Key, Table};
use worldkeep_schema::{ColumnMask, Offset};
use worldkeep_store::SlotId;

/// A read that is older than so many flips does without the indexes that the hint decides.
const FLIPS_KEPT: usize = 1 << 16;

#[derive(Debug)]
pub struct HintLog {
    pub(super) hint: Hint,
    columns: ColumnMask,
    /// By the values of `columns`. No count is zero.
    partners: HashMap<Key, u32>,
    flips: VecDeque<Flip>,
    last_flips: HashMap<Key, Offset>,
    /// It has every flip after this offset.
    since: Offset,
    /// How many flips have ever been forgotten, and how many have had all their rows refiled.
    forgotten: u64,
    refiled: u64,
    /// How many rows of the next are yet to be.
    rows_left: usize,
}

#[derive(Debug)]
struct Flip {
    offset: Offset,
    value: Key,
    shows: bool,
}

impl HintLog {
    pub(super) fn new<'r>(
        hint: &Hint,
        tables: (&Table, &Table),
        partners: impl Iterator<Item = &'r [u8]>,
        since: Offset,
    ) -> HintLog {
        let mut counts = HashMap::default();
        for value in partners.flat_map(|row| values_of(hint, tables, row)) {
            *counts.entry(value).or_default() += 1;
        }
        HintLog {
            hint: hint.clone(),
            columns: hint.columns(),
            partners: counts,
            flips: VecDeque::new(),
            last_flips: HashMap::default(),
            since,
            forgotten: 0,
            refiled: 0,
            rows_left: usize::MAX,
        }
    }

    /// Whether it knows of every flip after `offset`.
    #[inline]
    pub fn reaches(&self, offset: Offset) -> bool {
        self.since <= offset
    }

    /// Whether the hint showed `row` at `offset`. `None` if its value may have flipped since.
    #[inline]
    pub fn showed(&self, table: &Table, row: &[u8], offset: Offset) -> Option<bool> {
        let value = table.key_of(row, self.columns);
        let has_flipped = self.flips.back().is_some_and(|last| last.offset > offset)
            && self.last_flips.get(&value).is_some_and(|&at| at > offset);
        (self.reaches(offset) && !has_flipped).then(|| self.shows(&value))
    }

    /// How far refiling has come, for [`HintLog::unfiled`].
    pub fn progress(&self) -> u64 {
        self.refiled
    }

    /// The values that have been hidden after `offset`, which it reaches. They may repeat.
    pub fn hidden_after(&self, offset: Offset) -> impl Iterator<Item = &Key> {
        let later = self.flips.iter().rev().take_while(move |it| it.offset > offset);
        later.filter(|it| !it.shows).map(|it| &it.value)
    }

    /// The values that were shown at `offset`, and whose rows an index may have lacked at some time
    /// since refiling was at `progress`. It gives a few others too. `None` if it has forgotten them.
    pub fn unfiled(&self, offset: Offset, progress: u64) -> Option<impl Iterator<Item = &Key>> {
        let first = progress.checked_sub(self.forgotten).filter(|_| self.reaches(offset))?;
        let waiting = self.flips.range(first as usize..).filter(|it| it.shows);
        Some(waiting.map(|it| &it.value).chain(self.hidden_after(offset)))
    }

    pub(super) fn shows_now(&self, table: &Table, row: &[u8]) -> bool {
        self.shows(&table.key_of(row, self.columns))
    }

    #[inline]
    fn shows(&self, value: &Key) -> bool {
        self.partners.contains_key(value) != self.hint.negated
    }

    /// Takes the changes of a commit, and returns whether any value has flipped.
    pub(super) fn follow<'r>(
        &mut self,
        tables: (&Table, &Table),
        changes: impl Iterator<Item = Change<'r>>,
        offset: Offset,
    ) -> bool {
        // If this commit made the log, it began with them.
        let changes = changes.filter(|it| it.table == self.hint.far && offset > self.since);
        let mut steps = Vec::new();
        for (row, step) in changes.flat_map(|it| [(it.old, -1), (it.new, 1)]) {
            let values = row.into_iter().flat_map(|row| values_of(&self.hint, tables, row));
            steps.extend(values.map(|value| (value, step)));
        }
        steps.sort_unstable();
        let flips_before = self.flips.len();
        for run in steps.chunk_by(|left, right| left.0 == right.0) {
            let (value, step) = (run[0].0.clone(), run.iter().map(|it| it.1).sum());
            let before = self.partners.remove(&value).unwrap_or(0);
            let after = before.checked_add_signed(step).expect("each was counted");
            self.partners.extend((after > 0).then(|| (value.clone(), after)));
            if (before == 0) != (after == 0) {
                let shows = self.shows(&value);
                self.last_flips.insert(value.clone(), offset);
                self.flips.push_back(Flip { offset, value, shows });
            }
        }
        self.flips.len() > flips_before
    }

    pub(super) fn has_work(&self) -> bool {
        self.refiled < self.forgotten + self.flips.len() as u64
    }

    /// Up to `most` rows, which the caller refiles. There must be work.
    pub(super) fn next_slots(&mut self, table: &Table, stored: &crate::Table, most: usize) -> Vec<SlotId> {
        let value = &self.flips[(self.refiled - self.forgotten) as usize].value;
        let (slots, left) = match table.hashed(self.columns, value) {
            Some((Some(index), key)) => {
                let mut rows = stored.lookup(index, &key);
                rows.truncate(self.rows_left);
                let slots = Vec::from_iter(std::iter::from_fn(|| rows.next_slot_back()).take(most));
                (slots, rows.size_hint().0)
            }
            Some((None, key)) => (Vec::from_iter(stored.find(&key)), 0),
            // Then the hint decides no index.
            None => (Vec::new(), 0),
        };
        self.rows_left = left;
        if left == 0 {
            (self.refiled, self.rows_left) = (self.refiled + 1, usize::MAX);
            self.forget_oldest();
        }
        slots
    }

    fn forget_oldest(&mut self) {
        let is_full = self.refiled - self.forgotten > FLIPS_KEPT as u64;
        if let Some(Flip { offset, value, .. }) = self.flips.pop_front_if(|_| is_full) {
            (self.since, self.forgotten) = (offset, self.forgotten + 1);
            if self.last_flips.get(&value) == Some(&offset) {
                self.last_flips.remove(&value);
            }
        }
    }
}

/// The values of which `partner` is one. After `NOT IN`, any row is a partner of NULL.
fn values_of(hint: &Hint, (near, far): (&Table, &Table), partner: &[u8]) -> impl Iterator<Item = Key> + use<> {
    let joined = hint.filters.iter().any(|it| it.matches(far, partner)).then(|| {
        let on = hint.on.iter().map(|&(near, far)| (far, near));
        let nulls = Filter::null_in(near, hint.on[0].0).filter(|_| hint.negated);
        [Filter::joining(near, (far, partner), on), nulls]
    });
    joined.into_iter().flatten().flatten().map(|it| it.key)
}
