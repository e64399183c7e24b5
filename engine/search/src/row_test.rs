//! Tries rows against a selection: first its rule, and only then what the player wrote.
//!
//! So a hidden row that a search has to meet costs the same whatever the player has guessed.

use crate::WorldAt;
use crate::access_path::{AccessPath, Sought};
use crate::partners::Known;
use worldkeep_query::{Filter, Selection, SemiJoin, SemiJoinTurn, Table};

pub(crate) struct RowTest<'a, 'f> {
    world_at: WorldAt<'a, 'f>,
    table: &'a Table,
    filter: &'f Filter,
    /// The one that has the tests. A filter for one joined value borrows those of its semi-join.
    tested: &'f Filter,
    semi_joins: &'f [SemiJoin],
    has_passed_semi_joins: bool,
    /// Whether the rule asks more than a key.
    has_rule_tests: bool,
    /// If so, a row that the rule hides, or that lacks the key, costs as little as a missing one.
    pub is_by_unique_key: bool,
    pub known: Known,
}

impl<'a, 'f> RowTest<'a, 'f> {
    #[inline]
    pub fn new(
        world_at: WorldAt<'a, 'f>,
        (sought, access): (&Sought<'a, 'f>, Option<AccessPath>),
        (tested, semi_joins): (&'f Filter, &'f [SemiJoin]),
    ) -> Self {
        let guard = sought.filter.guard.as_deref();
        RowTest {
            world_at,
            table: sought.table,
            filter: sought.filter,
            tested,
            semi_joins,
            has_passed_semi_joins: sought.has_passed_semi_joins,
            has_rule_tests: guard.is_some_and(|it| !it.is_only_keys()),
            is_by_unique_key: access.is_some_and(|it| it.merit.unique),
            known: Known::default(),
        }
    }

    /// False too once the budget is exhausted. `has_key` saves looking whether the row has the filter's.
    #[inline]
    pub fn passes(&mut self, row: &[u8], has_key: bool) -> bool {
        let (table, budget) = (self.table, self.world_at.budget);
        let is_shown = has_key && !self.has_rule_tests || self.shows(row);
        if !(is_shown && (has_key || self.filter.matches_key(table, row))) {
            budget.spend(usize::from(!self.is_by_unique_key));
            return false;
        }
        budget.spend(self.tested.work(row))
            && self.tested.passes_tests(table, row)
            && (self.semi_joins.is_empty() || self.semi_joins_hold(SemiJoinTurn::Last, row))
    }

    fn shows(&mut self, row: &[u8]) -> bool {
        self.world_at.permits(self.filter, row)
            && (self.has_passed_semi_joins || self.semi_joins_hold(SemiJoinTurn::First, row))
    }

    fn semi_joins_hold(&mut self, turn: SemiJoinTurn, row: &[u8]) -> bool {
        let (filter, mut semi_joins) = (self.filter, self.semi_joins.iter().enumerate());
        semi_joins.all(|(at, semi_join)| {
            filter.turn_of(semi_join) != turn
                || self
                    .known
                    .holds(self.world_at, (at, semi_join), (self.table, row))
        })
    }
}

impl WorldAt<'_, '_> {
    /// Whether `selection` has `row`, which need not be stored.
    #[inline]
    pub fn selects(self, selection: &Selection, row: &[u8]) -> bool {
        let (filter, semi_joins) = (&selection.filter, &selection.semi_joins[..]);
        self.passes_filter((filter, semi_joins), row)
            && self.semi_joins_hold((filter, semi_joins), SemiJoinTurn::Last, row)
    }

    /// Whether `row` passes `filter` and its whole rule. `semi_joins` are those of its selection.
    #[inline]
    pub fn passes_filter(self, (filter, semi_joins): (&Filter, &[SemiJoin]), row: &[u8]) -> bool {
        let table = self.catalog.table(filter.table);
        self.permits(filter, row)
            && self.semi_joins_hold((filter, semi_joins), SemiJoinTurn::First, row)
            && filter.matches_key(table, row)
            && {
                // The caller counts the row itself.
                self.budget.spend(filter.work(row) - 1);
                filter.passes_tests(table, row)
            }
    }

    /// Whether the filter's rule shows `row`, apart from the semi-joins of its remainder.
    #[inline]
    pub fn permits(self, filter: &Filter, row: &[u8]) -> bool {
        filter.guard.as_deref().is_none_or(|guard| {
            let table = self.catalog.table(filter.table);
            // Hints come before the keys, which a guess has narrowed.
            (guard.gate.lists_hints || self.passes_hints(&guard.gate, (table, row)))
                && filter.permits(table, row)
        })
    }

    #[inline]
    fn semi_joins_hold(
        self,
        (filter, semi_joins): (&Filter, &[SemiJoin]),
        turn: SemiJoinTurn,
        row: &[u8],
    ) -> bool {
        let mut due = semi_joins
            .iter()
            .filter(|semi_join| filter.turn_of(semi_join) == turn);
        due.all(|semi_join| {
            self.semi_join_holds(semi_join, (self.catalog.table(filter.table), row))
        })
    }

    pub fn semi_join_holds(self, semi_join: &SemiJoin, row: (&Table, &[u8])) -> bool {
        let partners = semi_join.partners_of(row, self.catalog.table(semi_join.filter.table));
        partners.is_some_and(|it| self.has_any(&it, &semi_join.filter)) != semi_join.kind.negated
    }

    /// Whether the semi-joins of the rule's remainder hold for the filter's key. `None` if that does not
    /// decide them.
    #[inline]
    pub(crate) fn try_semi_joins_on_key(
        self,
        filter: &Filter,
        semi_joins: &[SemiJoin],
    ) -> Option<bool> {
        let joined = filter.guard.as_ref()?.joined;
        if joined.is_empty() || semi_joins.is_empty() || !filter.equal.includes(joined) {
            return None;
        }
        let mut due = semi_joins
            .iter()
            .filter(|it| filter.turn_of(it) == SemiJoinTurn::First);
        Some(due.all(|semi_join| {
            let [table, far] = [filter, &semi_join.filter].map(|it| self.catalog.table(it.table));
            let partners = semi_join.partners_by(|column| filter.fixed_value(table, column), far);
            partners.is_some_and(|it| self.has_any(&it, &semi_join.filter))
                != semi_join.kind.negated
        }))
    }
}
