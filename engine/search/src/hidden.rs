//! Keeps rows that may be hidden out of what a reader is charged, and out of its refusals.
//!
//! A search that may pass over such rows runs apart, and only the rows that it returns are charged.
//! Its own work costs nothing but time. So much of it can be done at once, and then the request is
//! *cut*: it has no result, and must be done in slices, where that work has no limit.

use crate::Snapshot;
use crate::budget::{Budget, work};
use hashbrown::HashMap;
use std::cell::{Cell, RefCell};
use worldkeep_protocol::QueryError;
use worldkeep_query::{AnchorRows, HiddenSearch, Key, Meter, Order, Selection, too_large};

/// More work than can be done, with room to add to it.
pub const UNLIMITED: usize = usize::MAX >> 16;
/// Of each selection. It covers making its topic, which mostly exists already.
const SELECTION_PRICE: usize = work::LOOKUP + 4;
/// Of binding a rule, unless that handles more values than the second.
const RULE_PRICE: usize = 64;
const PLAIN_RULE_STEPS_MAX: usize = 1024;
/// One row's joins are tried at once. The partners that they could pass may come to this many
/// rows, or to so many times the largest of their tables.
const PARTNERS_MAX: usize = 1 << 22;
const PARTNER_TABLES_MAX: usize = 4;
const SORTED_IN_PLACE_MAX: usize = 1024;

/// Rows that a binding needs: all that any of the selections has, or the first so many.
#[derive(Clone, Eq, Hash, PartialEq)]
pub struct Search {
    pub selections: Vec<Selection>,
    pub first: Option<(Order, usize)>,
}

/// The primary keys of the rows that searches have at the latest offset, in their order.
pub type Found = HashMap<Search, Vec<Key>>;

/// One budget's work on rows that may be hidden.
#[derive(Default)]
pub struct HiddenWork {
    /// How much more searching can be done at once.
    left: Cell<usize>,
    done: Cell<usize>,
    /// What was spent openly without being work.
    prepaid: Cell<usize>,
    /// What was charged for work that other viewers' topics saved.
    saved: Cell<usize>,
    /// The steps of the rule that is being bound.
    rule: Cell<usize>,
    is_cut: Cell<bool>,
    /// Set while a long read is bound, whose searches can be done in slices beforehand.
    scouting: RefCell<Option<Box<Scouting>>>,
}

#[derive(Default)]
pub struct Scouting {
    found: Found,
    /// Those of `found` that the binding took.
    pub used: Vec<Search>,
    /// Those that it went on without. Unless there are none, its outcome is void.
    pub wanted: Vec<Search>,
}

impl HiddenWork {
    #[inline]
    pub fn new(at_once: usize) -> HiddenWork {
        HiddenWork {
            left: Cell::new(at_once.min(UNLIMITED)),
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
}

impl Budget {
    /// Pays openly for work that is done apart.
    pub fn prepay(&self, price: usize) {
        if let Some(hidden) = &self.hidden {
            hidden.prepaid.update(|prepaid| prepaid + price);
            self.spend(price);
        }
    }

    /// Charges for work that another viewer's topic saved. Hidden rows may decide what others watch.
    #[inline]
    pub fn charge_as_unshared(&self, work: usize) {
        (self.hidden.iter()).for_each(|hidden| hidden.saved.update(|saved| saved + work));
        self.spend(work);
    }

    /// All that was charged in that way.
    pub fn saved(&self) -> usize {
        self.hidden.as_ref().map_or(0, |hidden| hidden.saved.get())
    }

    #[inline]
    pub fn hidden_work(&self) -> usize {
        self.hidden.as_ref().map_or(0, HiddenWork::done)
    }

    /// Whether it was exhausted by searching, rather than by what it is charged for.
    #[inline]
    pub fn is_cut(&self) -> bool {
        self.hidden.as_ref().is_some_and(|it| it.is_cut.get())
    }

    #[inline]
    pub fn spend_on(&self, meter: Meter, work: usize) {
        match (meter, &self.hidden) {
            (Meter::Open, _) | (_, None) => drop(self.spend(work)),
            (Meter::Hidden, Some(hidden)) => hidden.done.update(|done| done + work),
            (Meter::Rule, Some(hidden)) => hidden.rule.update(|rule| rule + work),
        }
    }

    /// Charges for the values that one rule yields, to within a factor of two. No query adds to them.
    pub fn close_rule(&self) -> Result<(), QueryError> {
        if let Some(hidden) = &self.hidden {
            let steps = hidden.rule.take();
            self.spend_on(Meter::Hidden, steps);
            self.prepay(match steps > PLAIN_RULE_STEPS_MAX {
                true => steps.next_power_of_two() * 3 / 4,
                false => RULE_PRICE,
            });
        }
        self.check()
    }

    /// Runs the binding of a long read, which may search for `at_once` besides what was `found`.
    /// If it wants any more searches, none of it is charged.
    pub fn scouting<T>(
        &self,
        (found, at_once): (Found, usize),
        bind: impl FnOnce() -> T,
    ) -> (T, Scouting) {
        let Some(hidden) = &self.hidden else {
            return (bind(), Scouting::default());
        };
        let before = (self.open_spent(), hidden.prepaid(), hidden.saved.get());
        hidden.left.set(at_once);
        hidden.scouting.replace(Some(Box::new(Scouting {
            found,
            ..Scouting::default()
        })));
        let bound = bind();
        let scouting = *hidden.scouting.take().expect("just set");
        hidden.left.set(UNLIMITED);
        if !scouting.wanted.is_empty() {
            self.spend_on(Meter::Hidden, self.refund_to(before.0));
            hidden.prepaid.set(before.1);
            hidden.saved.set(before.2);
        }
        (bound, scouting)
    }
}

impl<'a> Snapshot<'a, '_> {
    /// Runs `read` with its work on `meter`. If that is too much at once, this budget is cut.
    #[inline]
    pub fn on<T>(self, meter: Meter, read: impl FnOnce(Snapshot<'a, '_>) -> T) -> T {
        let (result, is_whole) = self.try_on(meter, read);
        if !is_whole {
            self.cut();
        }
        result
    }

    /// The same for work whose amount a price bounds, and which is never cut.
    #[inline]
    pub fn paid_on<T>(self, meter: Meter, work: impl FnOnce(Snapshot<'a, '_>) -> T) -> T {
        if meter == Meter::Open || self.budget.hidden.is_none() {
            return work(self);
        }
        let apart = Budget::with(UNLIMITED, None);
        let result = work(self.spending(&apart));
        self.budget.spend_on(Meter::Hidden, apart.spent());
        result
    }

    /// Runs `read`, for which the rows of `search` suffice. It is given them if they were found in
    /// slices. `None` if it was too long, and is to be done so or has cut this budget.
    #[inline]
    pub fn search<T>(
        self,
        meter: Meter,
        search: impl Fn() -> Search,
        read: impl FnOnce(Snapshot<'a, '_>, Option<&[&'a [u8]]>) -> T,
    ) -> Option<T> {
        if let Some(recall) = self.recall {
            return recall.search(self, search, read);
        }
        let hidden = self.budget.hidden.as_ref().filter(|_| meter != Meter::Open);
        let mut scouting = hidden.map(|hidden| hidden.scouting.borrow_mut());
        let mut scouting = scouting.as_mut().and_then(|it| it.as_deref_mut());
        if let Some(scouting) = scouting.as_mut().filter(|it| !it.found.is_empty())
            && let Some((search, keys)) = scouting.found.get_key_value(&search())
        {
            let stored = || self.stored(self.catalog.table(search.selections[0].filter.table));
            let row = |key: &Key| {
                stored()
                    .get(key)
                    .expect("commits keep what was found exact")
            };
            let rows = Vec::from_iter(keys.iter().map(row));
            scouting.used.push(search.clone());
            self.budget.spend_on(Meter::Hidden, rows.len());
            return Some(self.paid_on(meter, |apart| read(apart, Some(&rows))));
        }
        let (result, is_whole) = self.try_on(meter, |apart| read(apart, None));
        match (is_whole, scouting) {
            (true, _) => {}
            (false, Some(scouting)) => scouting.wanted.push(search()),
            (false, None) => self.cut(),
        }
        is_whole.then_some(result)
    }

    /// The rows that a binding follows. They are left out if the search was too long.
    #[inline]
    pub fn followed_rows(self, selections: &[Selection], meter: Meter) -> AnchorRows<'a> {
        let search = || Search {
            selections: selections.to_vec(),
            first: None,
        };
        let rows = self.search(meter, search, |apart, found| {
            found.map_or_else(|| apart.rows_of(selections), AnchorRows::from_slice)
        });
        rows.unwrap_or_default()
    }

    /// Also returns false if `read` was stopped for its hidden work.
    #[inline]
    fn try_on<T>(self, meter: Meter, read: impl FnOnce(Snapshot<'a, '_>) -> T) -> (T, bool) {
        let Some(hidden) = self.budget.hidden.as_ref().filter(|_| meter != Meter::Open) else {
            return (read(self), true);
        };
        let is_over = self.budget.is_exhausted();
        let apart = Budget::with(if is_over { 0 } else { hidden.left.get() }, None);
        let result = read(self.spending(&apart));
        hidden
            .left
            .update(|left| left.saturating_sub(apart.spent()));
        self.budget.spend_on(Meter::Hidden, apart.spent());
        (result, is_over || !apart.is_exhausted())
    }

    fn cut(self) {
        if let Some(hidden) = &self.budget.hidden {
            hidden.is_cut.set(true);
            self.budget.prepay(self.budget.left() + 1);
        }
    }

    /// Pays for making the selections of `search`, and refuses it if no slice could bound it.
    pub fn prepay(self, search: &HiddenSearch) -> Result<(), QueryError> {
        let count = search.filters.len() * search.copies;
        (self.budget).prepay(count * (SELECTION_PRICE + search.links.len() * work::LOOKUP));
        let crowded = search.links[search.rule_links..].iter().filter(|it| !it.1);
        let sizes = crowded.map(|&(far, _)| self.rough_size(far));
        let largest = sizes.clone().max().unwrap_or(0);
        if sizes.sum::<usize>() > PARTNERS_MAX.max(PARTNER_TABLES_MAX * largest) {
            return Err(too_large(format!(
                "the query joins more than {PARTNER_TABLES_MAX} times to very large tables, \
                 other than by a unique key"
            )));
        }
        self.budget.check()
    }
}

/// Puts rows in an order that shows nothing of where they are stored, which hidden rows affect.
pub fn conceal_order(rows: &mut [&[u8]]) {
    if rows.len() < 2 {
        return;
    }
    let leading = |row: &[u8]| {
        row.first_chunk()
            .map_or(0, |bytes| u64::from_be_bytes(*bytes))
    };
    match rows.len() <= SORTED_IN_PLACE_MAX {
        true => rows.sort_unstable(),
        // Most comparisons then need not wait for a row.
        false => rows.sort_by_cached_key(|row| (row.len() >= 8, leading(row), *row)),
    }
}
