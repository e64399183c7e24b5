//! The part of a filter that a visibility rule wrote.
//!
//! A filter has the rule's conditions and the player's together, and means the same rows without its
//! guard. The guard tells a search which are the rule's, so that it can apply those first. The
//! player's conditions then only choose among rows that the player may see.

use crate::{Filter, Key, Scalar, SemiJoin, SemiJoinKind, Table, Test};
use std::sync::Arc;
use worldkeep_schema::{ColumnMask, Identity, TableId, Type};

/// One branch of a rule, for one viewer.
#[derive(Clone, Debug, Default, Eq, Hash, PartialEq)]
pub struct Guard {
    pub gate: Gate,
    /// The columns with which the branch's indexes begin.
    pub leading: ColumnMask,
    /// The columns that its remainder compares with values.
    pub compared: ColumnMask,
    /// The columns that its remainder looks up through the selection's semi-joins.
    pub joined: ColumnMask,
    /// The columns on which the player may steer a search past rows that its remainder hides.
    pub revealed: ColumnMask,
    /// The keys that come from its remainder's window, if that hides rows under them too. No guess may pick among those.
    pub cells: ColumnMask,
    /// Those of its remainder, and of any hints that it lists.
    pub tests: Box<[Test]>,
    pub exclusion: Option<Exclusion>,
}

/// A remainder that is only `column <> :viewer`. The rows that it hides are all under one key, so they can be
/// skipped at a price that does not depend on their values.
#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
pub struct Exclusion {
    pub column: usize,
    /// It is set once the rule is bound.
    pub viewer: Identity,
    /// The columns on which the player may steer whatever skips those rows.
    pub steered: ColumnMask,
}

impl Exclusion {
    /// The value that hides a row.
    pub fn value(&self) -> Scalar {
        Scalar::read(&Type::Identity, &self.viewer.0)
    }
}

/// The conditions of a branch by which rows can be filed, whoever the viewer is.
#[derive(Clone, Debug, Default, Eq, Hash, PartialEq)]
pub struct Gate {
    /// The columns that the rule fixes. The filter has their values.
    pub keys: ColumnMask,
    pub flag: Option<Arc<Flag>>,
    /// Whether the filter lists the values that the flag's hints had when it was bound, in place of
    /// joining to them. It is also used for the commit before that, and for the one that changes them.
    pub lists_hints: bool,
    /// Whether other rows than the hints' decide what it opens to a viewer, who can so lose that.
    pub may_lapse: bool,
}

/// What a branch asks of a row for every viewer alike, other than equalities.
#[derive(Debug, Eq, Hash, PartialEq)]
pub struct Flag {
    pub tests: Box<[Test]>,
    pub hints: Box<[Hint]>,
}

/// A rule's join that does not mention the viewer, such as to a list of bans. Indexes follow it some
/// time after it has changed, so it is still tested on the rows that they give.
#[derive(Clone, Debug, Eq, Hash, PartialEq)]
pub struct Hint {
    pub far: TableId,
    /// As in [`SemiJoin`].
    pub on: Box<[(usize, usize)]>,
    pub negated: bool,
    /// A partner passes any of these.
    pub filters: Box<[Filter]>,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum SemiJoinTurn {
    /// Never, since one of the flag's hints stands for it.
    AsHint,
    /// Before anything that the player wrote, since it is of the rule's remainder.
    First,
    Last,
}

impl Guard {
    /// The columns by which the rule or the player can ever steer a search.
    pub fn steering_columns(&self) -> ColumnMask {
        self.passing_columns() | self.exclusion.map_or(ColumnMask(0), |it| it.steered)
    }

    /// The same for a search that passes the rows which its remainder hides.
    pub(crate) fn passing_columns(&self) -> ColumnMask {
        match self.has_remainder() {
            true => self.gate.keys | self.compared | self.joined | self.revealed,
            false => ColumnMask::ALL,
        }
    }

    /// The columns in whose order a search may pass hidden rows. That order decides where its slices end.
    #[inline]
    pub fn sorting_columns(&self, table: &Table) -> ColumnMask {
        self.passing_columns() | table.key_columns()
    }

    #[inline]
    pub fn is_only_keys(&self) -> bool {
        self.gate.flag.is_none() && !self.has_remainder()
    }

    #[inline]
    pub fn has_remainder(&self) -> bool {
        !(self.compared.is_empty() && self.joined.is_empty())
    }
}

impl Gate {
    /// Whether a commit can take a filter with it from a viewer who may then not see its rows.
    #[inline]
    pub fn can_close(&self) -> bool {
        self.may_lapse || self.lists_hints
    }

    #[inline]
    pub fn hints(&self) -> &[Hint] {
        self.flag.as_ref().map_or(&[], |flag| &flag.hints)
    }

    /// Whether `row` passes the flag, apart from its hints.
    #[inline]
    pub fn passes_tests(&self, table: &Table, row: &[u8]) -> bool {
        (self.flag.as_ref()).is_none_or(|flag| flag.passes_tests(table, row))
    }
}

impl Flag {
    #[inline]
    pub fn passes_tests(&self, table: &Table, row: &[u8]) -> bool {
        self.tests.iter().all(|test| test.passes(table, row))
    }

    /// Every column of a row that decides it.
    pub fn columns(&self) -> ColumnMask {
        let hinted = self.hints.iter().map(Hint::columns);
        (self.tests.iter().map(Test::columns).chain(hinted)).collect()
    }
}

impl Hint {
    /// Those of the rule's own table.
    pub fn columns(&self) -> ColumnMask {
        (self.on.iter().map(|on| ColumnMask(1 << on.0))).collect()
    }

    pub fn semi_joins(&self) -> impl Iterator<Item = SemiJoin> {
        let (negated, of_rule) = (self.negated, true);
        self.filters.iter().map(move |filter| SemiJoin {
            on: self.on.clone(),
            filter: filter.clone(),
            kind: SemiJoinKind { negated, of_rule },
        })
    }

    /// Whether every row that it shows passes `semi_join`.
    fn implies(&self, semi_join: &SemiJoin) -> bool {
        (
            semi_join.kind.of_rule,
            semi_join.kind.negated,
            &semi_join.on,
        ) == (true, self.negated, &self.on)
            && (self.negated || self.filters.len() == 1)
            && self.filters.contains(&semi_join.filter)
    }
}

impl Filter {
    /// Whether the rule shows `row`, apart from its semi-joins. It tries nothing that the player wrote.
    #[inline]
    pub fn permits(&self, table: &Table, row: &[u8]) -> bool {
        self.guard.as_ref().is_none_or(|guard| {
            // The keys come last, since the player picks among those that the rule opens.
            guard.gate.passes_tests(table, row)
                && guard.tests.iter().all(|test| test.passes(table, row))
                && self.matches_key_in(guard.gate.keys, table, row)
        })
    }

    /// The rows with `key` in `columns`, unless the rule's tests rule those out.
    pub fn permissible(&self, (columns, key): (ColumnMask, &Key), table: &Table) -> Option<Filter> {
        let rows = Filter {
            equal: columns,
            key: key.clone(),
            ..Filter::all(self.table)
        };
        let tests = self.guard.iter().flat_map(|guard| &guard.tests);
        let mut decided = tests.filter(|test| columns.includes(test.columns()));
        decided
            .all(|test| test.holds(|column| rows.fixed_value(table, column)))
            .then_some(rows)
    }

    /// It reads all of `columns`. To stop at the first that differs would show how many guesses held.
    #[inline]
    fn matches_key_in(&self, columns: ColumnMask, table: &Table, row: &[u8]) -> bool {
        match columns.count() {
            0 => true,
            1 if columns == self.equal => self.matches_key(table, row),
            _ => {
                self.values_in(columns, table)
                    .zip(table.values(row, columns))
                    .filter(|(key, value)| key != value)
                    .count()
                    == 0
            }
        }
    }

    fn values_in(&self, columns: ColumnMask, table: &Table) -> impl Iterator<Item = &[u8]> {
        let values = table.split_key(&self.key, self.equal);
        values.filter_map(move |(column, value)| columns.contains(column).then_some(value))
    }

    /// The part of its key that is in `columns`.
    #[inline]
    pub fn key_in(&self, columns: ColumnMask, table: &Table) -> Key {
        match columns == self.equal {
            true => self.key.clone(),
            false => self.values_in(columns, table).flatten().copied().collect(),
        }
    }

    #[inline]
    pub fn gate(&self) -> &Gate {
        static OPEN: Gate = Gate {
            keys: ColumnMask(0),
            flag: None,
            lists_hints: false,
            may_lapse: false,
        };
        self.guard.as_ref().map_or(&OPEN, |guard| &guard.gate)
    }

    /// When `semi_join`, of a selection with this filter, is tried on a row.
    #[inline]
    pub fn turn_of(&self, semi_join: &SemiJoin) -> SemiJoinTurn {
        match self.guard.as_ref().filter(|_| semi_join.kind.of_rule) {
            Some(guard) if guard.gate.hints().iter().any(|it| it.implies(semi_join)) => {
                SemiJoinTurn::AsHint
            }
            Some(guard) if guard.joined.includes(semi_join.columns().0) => SemiJoinTurn::First,
            _ => SemiJoinTurn::Last,
        }
    }

    /// The columns by whose conditions it can be filed, so that no guess of the player's decides
    /// whether a hidden row finds it.
    #[inline]
    pub fn safe_columns(&self) -> ColumnMask {
        match &self.guard {
            Some(guard) if !(guard.joined.is_empty() && self.equal.includes(guard.compared)) => {
                guard.gate.keys | guard.revealed
            }
            _ => ColumnMask::ALL,
        }
    }

    /// Whether a join on `columns` would pick among its rule's [cells](Guard::cells).
    #[inline]
    pub fn has_cells_in(&self, columns: ColumnMask) -> bool {
        self.guard
            .as_ref()
            .is_some_and(|it| it.cells.intersects(columns))
    }

    #[inline]
    pub fn exclusion(&self) -> Option<&Exclusion> {
        self.guard.as_ref()?.exclusion.as_ref()
    }

    /// Its [safe columns](Filter::safe_columns) where the rows that its exclusion hides are never looked up.
    #[inline]
    pub fn filing_columns(&self) -> ColumnMask {
        self.safe_columns() | self.exclusion().map_or(ColumnMask(0), |it| it.steered)
    }

    /// Its tests of `columns`, which include the rule's, and the rule's tests of all others.
    #[inline]
    pub fn tests_in(&self, columns: ColumnMask) -> impl Iterator<Item = &Test> {
        let is_in = move |test: &&Test| columns.includes(test.columns());
        let ruled = self.guard.iter().flat_map(|guard| &guard.tests);
        (self.tests.iter().filter(is_in)).chain(ruled.filter(move |it| !is_in(it)))
    }

    /// The rule's conditions alone.
    #[must_use]
    pub fn permit(&self, table: &Table) -> Filter {
        let Gate { keys, flag, .. } = self.gate();
        let flagged = flag.iter().flat_map(|flag| &flag.tests);
        Filter {
            table: self.table,
            equal: *keys,
            key: self.key_in(*keys, table),
            tests: self
                .tests_in(ColumnMask(0))
                .chain(flagged)
                .cloned()
                .collect(),
            guard: self.guard.clone(),
        }
    }
}
