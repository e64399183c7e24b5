//! Tries rows against a selection: first its rule, and only then what the player wrote.
//!
//! So a hidden row that a search has to meet costs the same whatever the player has guessed.

use crate::Snapshot;
use crate::partners::Known;
use crate::route::{Route, Sought};
use worldkeep_query::{Filter, Link, LinkTurn, Selection, Table};

pub(crate) struct Sieve<'a, 'f> {
    snapshot: Snapshot<'a, 'f>,
    table: &'a Table,
    filter: &'f Filter,
    /// The one that has the tests. A filter for one joined value borrows those of its link.
    tested: &'f Filter,
    links: &'f [Link],
    has_passed_links: bool,
    /// Whether the rule asks more than a key.
    has_rule_tests: bool,
    /// If so, a row that the rule hides, or that lacks the key, costs as little as a missing one.
    pub is_by_unique_key: bool,
    pub known: Known,
}

impl<'a, 'f> Sieve<'a, 'f> {
    #[inline]
    pub fn new(
        snapshot: Snapshot<'a, 'f>,
        (sought, route): (&Sought<'a, 'f>, Option<Route>),
        (tested, links): (&'f Filter, &'f [Link]),
    ) -> Self {
        let guard = sought.filter.guard.as_deref();
        Sieve {
            snapshot,
            table: sought.table,
            filter: sought.filter,
            tested,
            links,
            has_passed_links: sought.has_passed_links,
            has_rule_tests: guard.is_some_and(|it| !it.is_only_keys()),
            is_by_unique_key: route.is_some_and(|it| it.merit.unique),
            known: Known::default(),
        }
    }

    /// False too once the budget is exhausted. `has_key` saves looking whether the row has the filter's.
    #[inline]
    pub fn passes(&mut self, row: &[u8], has_key: bool) -> bool {
        let (table, budget) = (self.table, self.snapshot.budget);
        let is_shown = has_key && !self.has_rule_tests || self.shows(row);
        if !(is_shown && (has_key || self.filter.matches_key(table, row))) {
            budget.spend(usize::from(!self.is_by_unique_key));
            return false;
        }
        budget.spend(self.tested.work(row))
            && self.tested.passes_tests(table, row)
            && (self.links.is_empty() || self.links_hold(LinkTurn::Last, row))
    }

    fn shows(&mut self, row: &[u8]) -> bool {
        self.snapshot.permits(self.filter, row)
            && (self.has_passed_links || self.links_hold(LinkTurn::First, row))
    }

    fn links_hold(&mut self, turn: LinkTurn, row: &[u8]) -> bool {
        let (filter, mut links) = (self.filter, self.links.iter().enumerate());
        links.all(|(at, link)| {
            filter.turn_of(link) != turn
                || self
                    .known
                    .holds(self.snapshot, (at, link), (self.table, row))
        })
    }
}

impl Snapshot<'_, '_> {
    /// Whether `selection` has `row`, which need not be stored.
    #[inline]
    pub fn selects(self, selection: &Selection, row: &[u8]) -> bool {
        let (filter, links) = (&selection.filter, &selection.links[..]);
        self.passes_filter((filter, links), row)
            && self.links_hold((filter, links), LinkTurn::Last, row)
    }

    /// Whether `row` passes `filter` and its whole rule. `links` are those of its selection.
    #[inline]
    pub fn passes_filter(self, (filter, links): (&Filter, &[Link]), row: &[u8]) -> bool {
        let table = self.catalog.table(filter.table);
        self.permits(filter, row)
            && self.links_hold((filter, links), LinkTurn::First, row)
            && filter.matches_key(table, row)
            && {
                // The caller counts the row itself.
                self.budget.spend(filter.work(row) - 1);
                filter.passes_tests(table, row)
            }
    }

    /// Whether the filter's rule shows `row`, apart from the links of its remainder.
    #[inline]
    pub fn permits(self, filter: &Filter, row: &[u8]) -> bool {
        filter.guard.as_deref().is_none_or(|guard| {
            let table = self.catalog.table(filter.table);
            filter.permits(table, row)
                && (guard.gate.lists_hints || self.passes_hints(&guard.gate, (table, row)))
        })
    }

    #[inline]
    fn links_hold(self, (filter, links): (&Filter, &[Link]), turn: LinkTurn, row: &[u8]) -> bool {
        let mut due = links.iter().filter(|link| filter.turn_of(link) == turn);
        due.all(|link| self.link_holds(link, (self.catalog.table(filter.table), row)))
    }

    pub fn link_holds(self, link: &Link, row: (&Table, &[u8])) -> bool {
        let partners = link.partners_of(row, self.catalog.table(link.filter.table));
        partners.is_some_and(|it| self.has_any(&it, &link.filter)) != link.kind.negated
    }

    /// Whether the links of the rule's remainder hold for the filter's key. `None` if that does not
    /// decide them.
    #[inline]
    pub(crate) fn try_links_on_key(self, filter: &Filter, links: &[Link]) -> Option<bool> {
        let linked = filter.guard.as_ref()?.linked;
        if linked.is_empty() || links.is_empty() || !filter.equal.includes(linked) {
            return None;
        }
        let mut due = links
            .iter()
            .filter(|it| filter.turn_of(it) == LinkTurn::First);
        Some(due.all(|link| {
            let [table, far] = [filter, &link.filter].map(|it| self.catalog.table(it.table));
            let partners = link.partners_by(|column| filter.fixed_value(table, column), far);
            partners.is_some_and(|it| self.has_any(&it, &link.filter)) != link.kind.negated
        }))
    }
}
