//! Keeps rows that may be hidden out of what a reader is charged, and out of its refusals.
//!
//! A search that may pass over such rows is paid for beforehand, at a price that depends only on
//! the query and on its tables' rough sizes. Afterwards only the rows that it found are charged.
//! On a small table the price covers all that the search can cost. On a large one the rest must be
//! bounded too, so it has a limit of its own, which is drawn at random: no query can then be padded
//! until one row tips it over.

use super::Snapshot;
use crate::budget::{Budget, work};
use foldhash::fast::FixedState;
use hashbrown::HashMap;
use std::cell::{Cell, RefCell};
use worldkeep_query::{Filter, Key, Path, Selection};
use worldkeep_schema::{ColumnMask, TableId};

/// A price covers this many rows at most.
const PREPAID_ROWS_MAX: usize = 1024;
/// Smaller tables all count as this large.
const ROUGH_ROWS_MIN: usize = 16;

/// One budget's work on rows that may be hidden.
pub(crate) struct HiddenWork {
    /// Makes the limit differ between two requests at one offset.
    salt: u64,
    prepaid: Cell<usize>,
    done: Cell<usize>,
    /// Searches under different keys of an index meet different rows, so one payment covers them
    /// all. Each further search under the same key needs another.
    indexes: RefCell<HashMap<(TableId, Option<usize>), Searches, FixedState>>,
}

#[derive(Default)]
struct Searches {
    by_key: HashMap<Key, usize>,
    /// The most under any one key.
    repeats: usize,
    /// The highest of any of them.
    price: usize,
}

impl HiddenWork {
    #[inline]
    pub fn new(salt: u64) -> HiddenWork {
        HiddenWork {
            salt,
            prepaid: Cell::new(0),
            done: Cell::new(0),
            indexes: RefCell::default(),
        }
    }

    #[inline]
    pub fn prepaid(&self) -> usize {
        self.prepaid.get()
    }

    #[inline]
    pub fn done(&self) -> usize {
        self.done.get()
    }

    /// What the prices did not cover, to within a factor of two.
    pub fn rough_excess(&self) -> usize {
        let excess = self.done().saturating_sub(self.prepaid());
        excess.next_power_of_two() * 3 / 4
    }

    /// Notes a search, and returns what is owed for it.
    fn owed(&self, index: (TableId, Option<usize>), key: Key, price: usize) -> usize {
        let mut indexes = self.indexes.borrow_mut();
        let searches = indexes.entry(index).or_default();
        let paid = searches.repeats * searches.price;
        let count = searches.by_key.entry(key).or_default();
        *count += 1;
        searches.repeats = searches.repeats.max(*count);
        searches.price = searches.price.max(price);
        searches.repeats * searches.price - paid
    }
}

impl<'a> Snapshot<'a, '_> {
    /// Whether reading `selection` may meet a row that the reader must learn nothing of.
    #[inline]
    pub(super) fn may_hide(self, selection: &Selection) -> bool {
        let is_public = |filter: &Filter| self.catalog.table(filter.table).is_public();
        self.budget.hidden.is_some() && !selection.filters().all(is_public)
    }

    /// Pays for one search for `selection`, which finds the rows of `start` through one of `paths`.
    pub(super) fn prepay<'p>(
        self,
        selection: &Selection,
        start: &Filter,
        paths: impl Iterator<Item = Option<&'p Path>>,
    ) {
        let hidden = self.budget.hidden.as_ref().expect("a reader with rules");
        let (least, most) = self.work_for_each_row(selection);
        // Testing a row costs by its width, which no rough size bounds.
        let has_tests = selection.filters().any(|filter| !filter.tests.is_empty());
        if !has_tests && least == most && self.finds_one(&selection.filter, ColumnMask(0)) {
            return self.pay(hidden, work::LOOKUP + most);
        }
        let partners = (selection.links.iter())
            .map(|link| self.rough_rows(&link.filter) * (work::LOOKUP + link.filter.work(&[])));
        let whole = self.rough_rows(&selection.filter) * most + partners.sum::<usize>();
        let price = match has_tests {
            true => PREPAID_ROWS_MAX * least,
            false => whole.min(PREPAID_ROWS_MAX * least),
        };
        let table = self.catalog.table(start.table);
        self.pay(hidden, work::LOOKUP);
        for path in paths {
            let known = path.map_or(&[][..], |p| &p.columns[..p.known_prefix(start.equal)]);
            let values = (known.iter()).filter_map(|&column| start.value_of(table, column.into()));
            let index = (start.table, path.and_then(|path| path.index));
            let owed = hidden.owed(index, values.flatten().copied().collect(), price);
            self.pay(hidden, owed);
        }
    }

    /// Pays for following the links of one row that is at hand.
    pub(super) fn prepay_links(self, selection: &Selection) {
        let hidden = self.budget.hidden.as_ref().expect("a reader with rules");
        self.pay(hidden, self.work_for_each_row(selection).0);
    }

    fn pay(self, hidden: &HiddenWork, price: usize) {
        hidden.prepaid.set(hidden.prepaid() + price);
        self.budget.spend(price);
    }

    /// Runs `read` apart from the budget. It returns how many rows it found and has charged for.
    pub(super) fn read_apart(self, read: impl FnOnce(Snapshot<'a, '_>) -> usize) {
        let hidden = self.budget.hidden.as_ref().expect("a reader with rules");
        if self.budget.is_exhausted() {
            return;
        }
        let limit = self.budget.limit();
        let surely_allowed = hidden.prepaid().saturating_add(limit);
        let most = surely_allowed.saturating_add(limit);
        let apart = Budget::with(most.saturating_sub(hidden.done()), None);
        let found = read(self.spending(&apart));
        (hidden.done).set(hidden.done() + apart.spent().saturating_sub(found));
        // No player knows the checksum, and a simulation can repeat it.
        let drawn =
            || fastrand::Rng::with_seed(self.world.checksum() ^ hidden.salt).usize(..=limit);
        let beyond = hidden.done().saturating_sub(surely_allowed);
        if apart.is_exhausted() || beyond > 0 && beyond > drawn() {
            self.budget.exhaust();
        }
    }

    /// The work of trying one row, if each link finds its partner at once, and if none does.
    fn work_for_each_row(self, selection: &Selection) -> (usize, usize) {
        let own = selection.filter.work(&[]);
        (selection.links.iter()).fold((own, own), |(least, most), link| {
            let partners = match self.finds_one(&link.filter, link.columns().1) {
                true => 1,
                false => self.rough_rows(&link.filter),
            };
            let each = link.filter.work(&[]);
            (
                least + work::LOOKUP + each,
                most + work::LOOKUP + partners * each,
            )
        })
    }

    /// Whether a unique key picks `filter`'s row, once `joined` columns are known too.
    fn finds_one(self, filter: &Filter, joined: ColumnMask) -> bool {
        (self.catalog.table(filter.table)).is_identified_by(ColumnMask(filter.equal.0 | joined.0))
    }

    fn rough_rows(self, filter: &Filter) -> usize {
        let table = self.catalog.table(filter.table);
        match table.holds_events() {
            true => 0,
            false => (self.stored(table).len().next_power_of_two()).max(ROUGH_ROWS_MIN),
        }
    }
}
