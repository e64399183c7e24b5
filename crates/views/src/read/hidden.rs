//! Keeps rows that may be hidden out of what a reader is charged, and out of its refusals.
//!
//! A search that may pass over such rows is paid for beforehand, at a price that depends only on
//! the query and on its tables' rough sizes. It then runs apart, and only the rows that it returns
//! are charged. On a small table the price covers all that the search can cost. On a large one the
//! rest must be bounded too, so it has a limit of its own, which is drawn at random: no query can
//! then be padded until one row tips it over.

use super::{Snapshot, path};
use crate::budget::{Budget, work};
use foldhash::fast::FixedState;
use hashbrown::{HashMap, HashSet};
use std::cell::{Cell, RefCell};
use worldkeep_protocol::QueryError;
use worldkeep_query::{Filter, HiddenSearch, Key, Meter, Path};
use worldkeep_schema::{ColumnMask, TableId};

/// A price covers this many rows at most. As much work is never charged for at all.
pub(crate) const PREPAID_ROWS_MAX: usize = 1024;
/// Prices stand for more work than they are, but never let a reader pass this many times its limit.
const COVERED_LIMITS_MAX: usize = 4;
/// Smaller tables all count as this large.
const ROUGH_ROWS_MIN: usize = 16;
/// Of each selection. It covers making its topic, which mostly exists already.
const SELECTION_PRICE: usize = work::LOOKUP + 4;
const SELECTION_COVER: usize = 2 * work::TOPIC;
/// Of binding a rule, unless that takes more than [`PREPAID_ROWS_MAX`].
const RULE_PRICE: usize = 64;
/// A request may try one row this many times at the usual price. Each further try pays as if for
/// [`REPEAT_ROWS`] rows, so that no row can be made a telling part of the limit.
const FREE_REPEATS: usize = 64;
const REPEAT_ROWS: usize = 256;

/// One budget's work on rows that may be hidden.
#[derive(Default)]
pub(crate) struct HiddenWork {
    /// Makes the limit differ between two requests at one offset.
    salt: u64,
    /// The world's, once there is enough work for a draw to matter.
    checksum: Cell<u64>,
    prepaid: Cell<usize>,
    /// What was charged for work that other viewers' topics saved.
    saved: Cell<usize>,
    /// The work that the prices stand for.
    covered: Cell<usize>,
    done: Cell<usize>,
    /// On the rule that is being bound.
    rule: Cell<usize>,
    /// Searches under different keys of an index meet different rows, so one payment covers them
    /// all. Each further search under the same key needs another.
    indexes: RefCell<HashMap<(TableId, Option<usize>), Searches, FixedState>>,
}

#[derive(Default)]
struct Searches {
    /// How many there are under each key, with the copies that a rule makes and without.
    by_key: HashMap<Key, (usize, usize)>,
    /// The most under any one key.
    repeats: usize,
    /// The highest of any of them.
    price: usize,
    /// The same without the copies that a rule makes, of which a row passes one at most.
    most_tries: usize,
    try_price: usize,
}

impl Searches {
    fn paid(&self) -> usize {
        self.repeats * self.price + self.most_tries.saturating_sub(FREE_REPEATS) * self.try_price
    }
}

/// Within a factor of two of `work`.
fn rough(work: usize) -> usize {
    work.next_power_of_two() * 3 / 4
}

fn work_per_row(tests: usize, links: usize) -> usize {
    1 + tests / 3 + links * (work::LOOKUP + 1)
}

impl HiddenWork {
    #[inline]
    pub fn new(salt: u64) -> HiddenWork {
        HiddenWork {
            salt,
            ..HiddenWork::default()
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

    #[inline]
    pub fn covered(&self) -> usize {
        self.covered.get()
    }

    /// What the prices did not cover. `charged` includes the rows that were found, and so covers
    /// finding them.
    #[inline]
    pub fn rough_excess(&self, charged: usize) -> usize {
        let covered = PREPAID_ROWS_MAX + self.covered() + 2 * (charged - self.prepaid());
        let Some(excess) = self.done().checked_sub(covered).filter(|&work| work > 0) else {
            return 0;
        };
        // A query can be padded up to any fixed point at which the rounding turns, so that is drawn.
        let below = 1 << excess.ilog2();
        let is_up = self.draws().fork().usize(..below) < excess - below;
        below << usize::from(is_up)
    }

    /// No player knows the checksum, and a simulation can repeat it.
    fn draws(&self) -> fastrand::Rng {
        fastrand::Rng::with_seed(self.checksum.get() ^ self.salt)
    }

    /// Notes the searches of one filter, and returns what is owed for them.
    fn owed(
        &self,
        (index, key): ((TableId, Option<usize>), Key),
        search: &HiddenSearch,
        price: usize,
    ) -> usize {
        let mut indexes = self.indexes.borrow_mut();
        let searches = indexes.entry(index).or_default();
        let paid = searches.paid();
        let (count, tries) = searches.by_key.entry(key).or_default();
        (*count, *tries) = (*count + search.copies, *tries + search.own_copies);
        searches.repeats = searches.repeats.max(*count);
        searches.most_tries = searches.most_tries.max(*tries);
        searches.price = searches.price.max(price);
        let try_price = REPEAT_ROWS * work_per_row(search.tests, search.rule_links);
        searches.try_price = searches.try_price.max(try_price.saturating_sub(price));
        searches.paid() - paid
    }
}

impl Budget {
    /// Pays `price` for `covered` work that will be done apart.
    pub fn prepay(&self, price: usize, covered: usize) {
        if let Some(hidden) = &self.hidden {
            hidden.prepaid.set(hidden.prepaid() + price);
            hidden.covered.set(hidden.covered() + covered);
            self.spend(price);
        }
    }

    /// Charges for work that another viewer's topic saved. Hidden rows may decide what others watch.
    #[inline]
    pub fn charge_as_unshared(&self, work: usize) {
        (self.hidden.iter()).for_each(|hidden| hidden.saved.set(hidden.saved.get() + work));
        self.spend(work);
    }

    /// All that was charged in that way.
    pub fn saved(&self) -> usize {
        self.hidden.as_ref().map_or(0, |hidden| hidden.saved.get())
    }

    /// The work that has been paid for so far.
    #[inline]
    pub fn covered(&self) -> usize {
        self.hidden.as_ref().map_or(0, HiddenWork::covered)
    }

    #[inline]
    pub fn spend_on(&self, meter: Meter, work: usize) {
        match (meter, &self.hidden) {
            (Meter::Open, _) | (_, None) => drop(self.spend(work)),
            (Meter::Hidden, Some(hidden)) => hidden.done.set(hidden.done() + work),
            (Meter::Rule, Some(hidden)) => hidden.rule.set(hidden.rule.get() + work),
        }
    }

    /// Charges for binding one rule. No query can add to that work, so none can measure it finely.
    pub fn close_rule(&self) -> Result<(), QueryError> {
        if let Some(hidden) = &self.hidden {
            let work = hidden.rule.take();
            hidden.done.set(hidden.done() + work);
            self.prepay(
                if work > PREPAID_ROWS_MAX {
                    rough(work)
                } else {
                    RULE_PRICE
                },
                work,
            );
        }
        self.check()
    }
}

impl<'a> Snapshot<'a, '_> {
    /// Runs `read` with its work on `meter`. If that runs out, this budget is exhausted too.
    #[inline]
    pub fn on<T>(self, meter: Meter, read: impl FnOnce(Snapshot<'a, '_>) -> T) -> T {
        let Some(hidden) = self.budget.hidden.as_ref().filter(|_| meter != Meter::Open) else {
            return read(self);
        };
        let limit = self.budget.limit();
        let covered = hidden
            .covered()
            .min(limit.saturating_mul(COVERED_LIMITS_MAX));
        let surely_allowed = (PREPAID_ROWS_MAX + covered).saturating_add(limit);
        let most = surely_allowed.saturating_add(limit);
        let left = most.saturating_sub(hidden.done() + hidden.rule.get());
        let apart = Budget::with(if self.budget.is_exhausted() { 0 } else { left }, None);
        let result = read(self.spending(&apart));
        self.budget.spend_on(meter, apart.spent());
        if hidden.done() > PREPAID_ROWS_MAX && hidden.checksum.get() == 0 {
            hidden.checksum.set(self.world.checksum());
        }
        let drawn = || hidden.draws().usize(..=limit);
        let beyond = hidden.done().saturating_sub(surely_allowed);
        if apart.is_exhausted() && !self.budget.is_exhausted() || beyond > 0 && beyond > drawn() {
            self.budget.exhaust();
        }
        result
    }

    /// Pays for making the selections of `search`, and for reading them.
    pub fn prepay(self, search: &HiddenSearch) -> Result<(), QueryError> {
        let Some(hidden) = &self.budget.hidden else {
            return Ok(());
        };
        let count = search.filters.len() * search.copies;
        let links = search.links.len() * work::LOOKUP;
        (self.budget).prepay(
            count * (SELECTION_PRICE + links),
            count * (SELECTION_COVER + links) * search.spare,
        );
        let table = self.catalog.table(search.filters[0].table);
        // Only its form is used, to tell which indexes the real searches may take.
        let form = Filter {
            equal: ColumnMask(search.filters[0].equal.0 | search.rule_columns.0),
            ..search.filters[0].clone()
        };
        let Some(price) = self.price_of_passing(search, &form) else {
            return self.budget.check();
        };
        let keys_in = |path: Option<&Path>| {
            let known = path.map_or(&[][..], |p| &p.columns[..p.known_prefix(form.equal)]);
            let key = |filter: &Filter| {
                let values = known
                    .iter()
                    .filter_map(|&c| filter.value_of(table, c.into()));
                Key::from_iter(values.flatten().copied())
            };
            (
                path.and_then(|path| path.index),
                Vec::from_iter(search.filters.iter().map(key)),
            )
        };
        let bounds = path::bounds(table, &form).into_iter().map(keys_in);
        let most_keys = bounds.max_by_key(|(_, keys)| HashSet::<_>::from_iter(keys).len());
        let (index, keys) = most_keys.expect("some way to search");
        let owing = |key| hidden.owed(((form.table, index), key), search, price);
        let owed: usize = keys.into_iter().map(owing).sum();
        // Some of the searches may take a range, or sort what they find.
        let passes = match search.is_sorted {
            true => 1 + work::SORTED_ROW + 2,
            false => search
                .filters
                .len()
                .min(1 + PREPAID_ROWS_MAX / path::FEW_ROWS),
        };
        self.budget.prepay(owed, owed * passes * search.spare);
        self.budget.check()
    }

    /// Of the rows that one search may meet and not return. `None` if it meets none.
    fn price_of_passing(self, search: &HiddenSearch, form: &Filter) -> Option<usize> {
        let table = self.catalog.table(form.table);
        let is_one = table.is_identified_by(form.equal);
        let is_plain = search.tests == 0 && search.links.is_empty();
        if table.holds_events()
            || is_plain && (is_one || !search.is_sorted) && path::is_keyed(table, form)
        {
            return None;
        }
        let least = work_per_row(search.tests, search.links.len());
        // Testing a row costs by its width, which no rough size bounds. Looking up its partners does not.
        let width = match search.tests {
            0 => 0,
            tests => PREPAID_ROWS_MAX * work_per_row(tests, 0),
        };
        let crowded = search.links.iter().filter(|(_, is_unique)| !is_unique);
        let partners: usize = crowded.map(|&(far, _)| self.rough_rows(far)).sum();
        let rows = if is_one {
            1
        } else {
            self.rough_rows(form.table)
        };
        Some((rows * (least + partners) + width).min(PREPAID_ROWS_MAX * least))
    }

    pub fn rough_rows(self, table: TableId) -> usize {
        let stored = self.stored(self.catalog.table(table));
        stored.len().next_power_of_two().max(ROUGH_ROWS_MIN)
    }
}

/// Puts rows in an order that shows nothing of where they are stored, which hidden rows affect.
pub(crate) fn conceal_order(rows: &mut [&[u8]]) {
    if rows.len() < 2 {
        return;
    }
    let leading = |row: &[u8]| {
        row.first_chunk()
            .map_or(0, |bytes| u64::from_be_bytes(*bytes))
    };
    match rows.len() <= PREPAID_ROWS_MAX {
        true => rows.sort_unstable(),
        // Most comparisons then need not wait for a row.
        false => rows.sort_by_cached_key(|row| (row.len() >= 8, leading(row), *row)),
    }
}
