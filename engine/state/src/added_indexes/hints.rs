//! Which values a [`Hint`] shows, and when that last changed for each.
//!
//! A value *flips* when it gains its first partner or loses its last. Its rows are then refiled, in
//! the order of the flips. A search that may lack them in an index finds them by that value.
//!
//! If very many rows are hidden at once, their subscribers are left behind, and each reads at the offset
//! before. So those rows *linger* in the indexes for a while, or each such read would pass them all.
//! They do so only if all who can search them could see them before.
//! If they are shown again meanwhile, only those that were written need filing.

use crate::Change;
use hashbrown::HashMap;
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;
use worldkeep_query::{Filter, Hint, Key, Table};
use worldkeep_schema::{ColumnMask, Offset, Timestamp};
use worldkeep_store::SlotId;

/// A read that is older than so many flips does without the indexes that the hint decides.
const FLIPS_KEPT: usize = 1 << 16;
const LINGERING_ROWS_MIN: usize = 1024;
/// The commit that shows a lingering value again files at most so many of its rows itself.
const STRAYS_MAX: usize = 256;
/// Longer than a client may be behind.
const LINGERING_TIME: Duration = Duration::from_secs(10);

#[derive(Debug)]
pub struct HintLog {
    pub(super) hint: Hint,
    columns: ColumnMask,
    /// By the values of `columns`. No count is zero.
    partners: HashMap<Key, u32>,
    flips: VecDeque<Flip>,
    flip_offsets: HashMap<Key, VecDeque<Offset>>,
    /// It has every flip after this offset.
    since: Offset,
    /// How many flips have ever been forgotten, and how many have had all their rows refiled.
    forgotten: u64,
    refiled: u64,
    /// How many there were with the last that hid a value.
    hidden_until: u64,
    /// How many rows of the next are yet to be.
    rows_left: usize,
    lingering: VecDeque<Lingering>,
    /// The primary keys of rows that the latest commit has shown, and must refile.
    pub(super) returning: Vec<Key>,
}

#[derive(Debug)]
struct Lingering {
    value: Key,
    until: Timestamp,
    /// Of its flip.
    number: u64,
    offset: Offset,
    /// The primary keys of its rows that may be unfiled. It stops growing once they are too many.
    strays: BTreeSet<Key>,
}

#[derive(Debug)]
struct Flip {
    offset: Offset,
    value: Key,
    kind: Kind,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
enum Kind {
    Shown,
    Hidden,
    /// Hidden, but its rows that have not been written since are still filed.
    Lingering,
    /// Shown while it lingered, so its rows are filed already.
    Returned,
    /// No flip, but the turn to refile the rows that have lingered.
    Sweep,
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
            flip_offsets: HashMap::default(),
            since,
            forgotten: 0,
            refiled: 0,
            hidden_until: 0,
            rows_left: usize::MAX,
            lingering: VecDeque::new(),
            returning: Vec::new(),
        }
    }

    /// Whether it knows of every flip after `offset`.
    #[inline]
    pub fn reaches(&self, offset: Offset) -> bool {
        self.since <= offset
    }

    /// Whether the hint showed `row` at `offset`, which it reaches.
    #[inline]
    pub fn showed(&self, table: &Table, row: &[u8], offset: Offset) -> bool {
        let value = table.key_of(row, self.columns);
        let may_have_flipped = self.flips.back().is_some_and(|last| last.offset > offset);
        let offsets = may_have_flipped
            .then(|| self.flip_offsets.get(&value))
            .flatten();
        let later = offsets.map_or(0, |it| it.len() - it.partition_point(|&at| at <= offset));
        self.shows(&value) == later.is_multiple_of(2)
    }

    /// Whether indexes may still have rows that it hides, besides those that linger.
    #[inline]
    pub fn is_hiding(&self) -> bool {
        self.refiled < self.hidden_until
    }

    /// How far refiling has come, for [`HintLog::unfiled`].
    pub fn progress(&self) -> u64 {
        self.refiled
    }

    /// The values that have been hidden after `offset`, which it reaches. They may repeat.
    pub fn hidden_after(&self, offset: Offset) -> impl Iterator<Item = &Key> {
        let is_hidden = |it: &&Flip| matches!(it.kind, Kind::Hidden | Kind::Lingering);
        self.flips_after(offset)
            .filter(is_hidden)
            .map(|it| &it.value)
    }

    /// The values that the commit at `offset` has shown.
    pub fn shown_at(&self, offset: Offset) -> impl Iterator<Item = &Key> {
        let from = self
            .flips
            .range(self.flips.partition_point(|it| it.offset < offset)..);
        let flips = from.take_while(move |it| it.offset == offset);
        flips
            .filter(|it| matches!(it.kind, Kind::Shown | Kind::Returned))
            .map(|it| &it.value)
    }

    fn flips_after(&self, offset: Offset) -> impl Iterator<Item = &Flip> {
        self.flips
            .iter()
            .rev()
            .take_while(move |it| it.offset > offset)
    }

    /// The values that were shown at `offset`, and whose rows an index may have lacked at some time
    /// since refiling was at `progress`. It gives a few others too. `None` if it has forgotten them.
    pub fn unfiled(&self, offset: Offset, progress: u64) -> Option<impl Iterator<Item = &Key>> {
        let first = progress
            .checked_sub(self.forgotten)
            .filter(|_| self.reaches(offset))?;
        let waiting = self
            .flips
            .range(first as usize..)
            .filter(|it| it.kind == Kind::Shown);
        let gone = self
            .flips_after(offset)
            .filter(|it| it.kind == Kind::Hidden);
        Some(waiting.chain(gone).map(|it| &it.value))
    }

    /// Whether indexes may have rows that it hides.
    pub(super) fn is_behind(&self) -> bool {
        self.has_work() || !self.lingering.is_empty()
    }

    pub(super) fn lingers(&self, table: &Table, row: &[u8]) -> bool {
        (self.lingering.iter()).any(|it| it.value == table.key_of(row, self.columns))
    }

    /// Must be given each row that is refiled, since that leaves a lingering one unfiled.
    pub(super) fn note_refiled(&mut self, table: &Table, row: &[u8]) {
        for it in &mut self.lingering {
            if it.strays.len() <= STRAYS_MAX && it.value == table.key_of(row, self.columns) {
                it.strays.insert(table.key_of(row, table.key_columns()));
            }
        }
    }

    /// Returns whether it has ended the lingering of a value that is shown again.
    fn take_back(&mut self, value: &Key) -> bool {
        let last_flip = self.flip_offsets.get(value).and_then(VecDeque::back);
        let is_it = |it: &Lingering| {
            it.value == *value
                && Some(&it.offset) == last_flip
                && self.returning.len() + it.strays.len() <= STRAYS_MAX
        };
        let ended =
            (self.lingering.iter().position(is_it)).and_then(|at| self.lingering.remove(at));
        ended.map(|it| self.returning.extend(it.strays)).is_some()
    }

    /// The flips that showed a value whose rows may not all be filed yet.
    pub(super) fn waiting_to_show(&self) -> impl Iterator<Item = &Key> {
        let waiting = self.flips.range((self.refiled - self.forgotten) as usize..);
        waiting
            .filter(|it| it.kind == Kind::Shown)
            .map(|it| &it.value)
    }

    /// Has the rows refiled that have lingered for long enough.
    pub(super) fn end_lingering(&mut self, now: Timestamp) {
        while let Some(Lingering { number, value, .. }) =
            self.lingering.pop_front_if(|it| it.until <= now)
        {
            if let Some(position) = number.checked_sub(self.forgotten) {
                self.flips[position as usize].kind = Kind::Hidden;
            }
            let (offset, kind) = (
                self.flips.back().map_or(self.since, |it| it.offset),
                Kind::Sweep,
            );
            self.flips.push_back(Flip {
                offset,
                value,
                kind,
            });
        }
    }

    pub(super) fn shows_now(&self, table: &Table, row: &[u8]) -> bool {
        self.shows(&table.key_of(row, self.columns))
    }

    #[inline]
    fn shows(&self, value: &Key) -> bool {
        self.partners.contains_key(value) != self.hint.negated
    }

    /// Takes the changes of a commit, and returns whether any value has flipped. `are_all_filed` is
    /// whether only this log can keep a row that is shown from being in the indexes.
    pub(super) fn follow<'r>(
        &mut self,
        (tables, stored): ((&Table, &Table), &crate::Table),
        changes: impl Iterator<Item = Change<'r>>,
        (offset, now): (Offset, Timestamp),
        are_all_filed: bool,
    ) -> bool {
        // If this commit made the log, it began with them.
        let changes = changes.filter(|it| it.table == self.hint.far && offset > self.since);
        let mut steps = Vec::new();
        for (row, step) in changes.flat_map(|it| [(it.old, -1), (it.new, 1)]) {
            let values = row
                .into_iter()
                .flat_map(|row| values_of(&self.hint, tables, row));
            steps.extend(values.map(|value| (value, step)));
        }
        steps.sort_unstable();
        let flips_before = self.flips.len();
        for run in steps.chunk_by(|left, right| left.0 == right.0) {
            let (value, step) = (run[0].0.clone(), run.iter().map(|it| it.1).sum());
            let before = self.partners.remove(&value).unwrap_or(0);
            let after = before.checked_add_signed(step).expect("each was counted");
            self.partners
                .extend((after > 0).then(|| (value.clone(), after)));
            if (before == 0) != (after == 0) {
                let place = tables.0.hashed(self.columns, &value);
                let rows =
                    place.and_then(|(index, key)| Some(stored.lookup(index?, &key).size_hint().0));
                let kind = match self.shows(&value) {
                    true if self.take_back(&value) => Kind::Returned,
                    true => Kind::Shown,
                    false if rows < Some(LINGERING_ROWS_MIN) => Kind::Hidden,
                    false if tables.0.can_be_gained(&self.hint) => Kind::Hidden,
                    // Only rows that are filed can stay so.
                    false if !are_all_filed || self.waiting_to_show().any(|it| *it == value) => {
                        Kind::Hidden
                    }
                    false => {
                        let number = self.forgotten + self.flips.len() as u64;
                        self.lingering.push_back(Lingering {
                            value: value.clone(),
                            until: now + LINGERING_TIME,
                            number,
                            offset,
                            strays: BTreeSet::new(),
                        });
                        Kind::Lingering
                    }
                };
                if kind == Kind::Hidden {
                    self.hidden_until = self.forgotten + self.flips.len() as u64 + 1;
                }
                self.flip_offsets
                    .entry(value.clone())
                    .or_default()
                    .push_back(offset);
                self.flips.push_back(Flip {
                    offset,
                    value,
                    kind,
                });
            }
        }
        self.flips.len() > flips_before
    }

    pub(super) fn has_work(&self) -> bool {
        self.refiled < self.forgotten + self.flips.len() as u64
    }

    /// Begins again with the value that is being refiled, since another index may have its rows in another order.
    pub(super) fn restart_value(&mut self) {
        self.rows_left = usize::MAX;
    }

    /// Up to `most` rows, which the caller refiles. There must be work.
    pub(super) fn next_slots(
        &mut self,
        table: &Table,
        stored: &crate::Table,
        most: usize,
    ) -> Vec<SlotId> {
        let Flip {
            offset,
            value,
            kind,
        } = &self.flips[(self.refiled - self.forgotten) as usize];
        let last_flip = self.flip_offsets.get(value).and_then(VecDeque::back);
        let (slots, left) = match table.hashed(self.columns, value) {
            // They stay as they are, until a sweep or until the turn of a later flip.
            _ if matches!(kind, Kind::Lingering | Kind::Returned) || last_flip > Some(offset) => {
                (Vec::new(), 0)
            }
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
        if let Some(Flip {
            offset,
            value,
            kind,
        }) = self.flips.pop_front_if(|_| is_full)
        {
            (self.since, self.forgotten) = (offset, self.forgotten + 1);
            let offsets = self
                .flip_offsets
                .get_mut(&value)
                .filter(|_| kind != Kind::Sweep);
            if offsets.is_some_and(|it| it.pop_front().is_some() && it.is_empty()) {
                self.flip_offsets.remove(&value);
            }
        }
    }
}

/// The values of which `partner` is one. After `NOT IN`, any row is a partner of NULL.
fn values_of(
    hint: &Hint,
    (near, far): (&Table, &Table),
    partner: &[u8],
) -> impl Iterator<Item = Key> + use<> {
    let joined = hint
        .filters
        .iter()
        .any(|it| it.matches(far, partner))
        .then(|| {
            let on = hint.on.iter().map(|&(near, far)| (far, near));
            let nulls = Filter::null_in(near, hint.on[0].0).filter(|_| hint.negated);
            [Filter::joining(near, (far, partner), on), nulls]
        });
    joined.into_iter().flatten().flatten().map(|it| it.key)
}
