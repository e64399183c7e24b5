//! What the topics of one group have in common.

use super::index::{Filing, short_code};
use crate::encoder::{CacheOutput, Encoder};
use std::sync::Arc;
use worldkeep_query::{Gate, Hint, Selection, SemiJoin, SemiJoinKind, SemiJoinTurn, Table};
use worldkeep_schema::{ColumnMask, TableId};

/// Why a topic is kept.
#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
pub(crate) enum Role {
    /// Connections get these columns of its rows.
    Rows(CacheOutput),
    /// Connections get the number of its rows, in this shape.
    Count(TableId),
    /// Connections are bound again when these columns of its rows change.
    Anchor { used: ColumnMask },
    /// Rankings choose from its rows.
    Input,
}

impl Role {
    /// The one in which connections get something of it, if they do.
    #[inline]
    pub fn shape(self) -> Option<TableId> {
        match self {
            Role::Rows(CacheOutput { shape, .. }) | Role::Count(shape) => Some(shape),
            _ => None,
        }
    }

    pub fn encoder(self, table: &Table) -> Option<Encoder> {
        match self {
            Role::Rows(output) => Some(Encoder::to(table, output)),
            Role::Count(shape) => Some(Encoder::of_count(table, shape)),
            _ => None,
        }
    }

    #[inline]
    pub fn is_count(self) -> bool {
        matches!(self, Role::Count(_))
    }
}

#[derive(Clone, Debug, Eq, Hash, PartialEq)]
pub(crate) struct Form {
    pub table: TableId,
    pub role: Role,
    /// `None` for rankings, which are found through their inputs.
    pub search: Option<Search>,
}

#[derive(Clone, Debug, Eq, Hash, PartialEq)]
pub(crate) struct Search {
    /// A row is tried against this before any topic is looked for.
    pub gate: Gate,
    pub semi_joins: Arc<[Join]>,
    /// The semi-join by whose filter the topics are indexed, unless that is their own.
    pub driver: Option<usize>,
    pub filing: Filing,
    /// With a driver, the columns of their own table by which they are indexed too. A row that their
    /// rule hides then finds none of them.
    pub own_key: ColumnMask,
    /// Whether a hidden row can find its topics, since their rule has a remainder.
    pub meets_hidden: bool,
    /// Whether having the key is all that a topic asks of a row.
    pub exact: bool,
    /// Whether the key and the indexed ranges are.
    pub boxed: bool,
}

#[derive(Clone, Debug, Eq, Hash, PartialEq)]
pub(crate) struct Join {
    pub table: TableId,
    pub on: Box<[(usize, usize)]>,
    pub kind: SemiJoinKind,
    /// As in [`Search`], for the partners.
    pub gate: Gate,
    pub meets_hidden: bool,
    /// The column in which `<> :viewer` hides partners.
    pub excluded: Option<usize>,
}

/// Set if a short key is all that a selection asks of a row. Its group then knows it by this alone.
#[inline]
pub(crate) fn sole_code(selection: &Selection) -> Option<u64> {
    short_code([&selection.filter.key[..]].into_iter()).filter(|_| is_exact(selection))
}

#[inline]
pub(super) fn is_exact(selection: &Selection) -> bool {
    let filter = &selection.filter;
    selection.semi_joins.is_empty()
        && filter.tests.is_empty()
        && filter.safe_columns() == ColumnMask::ALL
}

/// What two selections must agree in to be one topic.
#[derive(Eq, Hash, PartialEq)]
pub(super) enum Sameness<'s> {
    /// An exact group must have one topic for each key, whichever permit has let that key through.
    Key(TableId, ColumnMask, &'s [u8], &'s Gate),
    Whole(&'s Selection),
}

impl Sameness<'_> {
    #[inline]
    pub fn of(selection: &Selection) -> Sameness<'_> {
        let filter = &selection.filter;
        match is_exact(selection) {
            true => Sameness::Key(filter.table, filter.equal, &filter.key, filter.gate()),
            false => Sameness::Whole(selection),
        }
    }
}

impl Form {
    pub fn of(role: Role, selection: &Selection) -> Form {
        Form {
            table: selection.filter.table,
            role,
            search: Some(Search::of(selection)),
        }
    }
}

impl Search {
    /// The semi-joins for which the [permits](super::permits) of their own table list values. Only a semi-join
    /// to each hint has a commit pass the rows that it stops hiding.
    pub fn listed_joins(&self) -> impl Iterator<Item = &Join> {
        let is_joined = |hint: &Hint| {
            let mut semi_joins = self.semi_joins.iter().filter(|it| it.kind.of_rule);
            semi_joins.any(|it| (it.table, &it.on) == (hint.far, &hint.on))
        };
        let can_list = (self.meets_hidden || !self.gate.keys.is_empty())
            && self.gate.hints().iter().all(is_joined);
        self.semi_joins
            .iter()
            .filter(move |it| can_list && !it.kind.of_rule)
    }

    /// The semi-joins whose own permits do, with their positions. Without a list, the driver would be searched
    /// under every permit, and a semi-join with a remainder among all the rows that its rule finds.
    pub fn listed_semi_joins(&self) -> impl Iterator<Item = (usize, &Join)> {
        self.semi_joins.iter().enumerate().filter(|&(at, it)| {
            !it.kind.of_rule
                && (it.meets_hidden || self.driver == Some(at) && !it.gate.keys.is_empty())
        })
    }

    fn of(selection: &Selection) -> Search {
        let (filter, driver) = (&selection.filter, driver_of(selection));
        let filing = Filing::of(driver.map_or(filter, |(_, semi_join)| &semi_join.filter));
        let own_key =
            driver
                .filter(|_| filter.guard.is_some())
                .map(|(_, semi_join)| match semi_join.kind.of_rule {
                    true => filter.filing_columns() | semi_join.columns().0,
                    false => filter.filing_columns(),
                });
        let meets_hidden = filter.safe_columns() != ColumnMask::ALL;
        let join = |semi_join: &SemiJoin| Join {
            table: semi_join.filter.table,
            on: semi_join.on.clone(),
            kind: semi_join.kind,
            gate: semi_join.filter.gate().clone(),
            excluded: semi_join.filter.exclusion().map(|it| it.column),
            meets_hidden: semi_join.filter.safe_columns() != ColumnMask::ALL,
        };
        Search {
            gate: filter.gate().clone(),
            semi_joins: selection.semi_joins.iter().map(join).collect(),
            driver: driver.map(|(position, _)| position),
            own_key: filter.equal & own_key.unwrap_or_default(),
            meets_hidden,
            exact: is_exact(selection),
            boxed: selection.semi_joins.is_empty()
                && !meets_hidden
                && filter.tests.len() == filing.narrowness().1,
            filing,
        }
    }
}

/// A semi-join of the rule's remainder, since a row that it hides then finds no topic. Else the narrowest
/// of the player's semi-joins that may steer, if that is narrower than the selection's own filter.
fn driver_of(selection: &Selection) -> Option<(usize, &SemiJoin)> {
    let filter = &selection.filter;
    let is_of_remainder = |semi_join| filter.turn_of(semi_join) == SemiJoinTurn::First;
    let narrowness = |semi_join: &SemiJoin| Filing::of(&semi_join.filter).narrowness();
    let is_narrower = |semi_join: &SemiJoin| {
        !semi_join.kind.of_rule
            && filter.filing_columns().includes(semi_join.columns().0)
            && !filter.has_cells_in(semi_join.columns().0)
            && narrowness(semi_join) > Filing::of(filter).narrowness()
    };
    let semi_joins = selection.semi_joins.iter().enumerate();
    let usable =
        semi_joins.filter(|(_, it)| !it.kind.negated && (is_of_remainder(it) || is_narrower(it)));
    usable.max_by_key(|(_, semi_join)| (semi_join.kind.of_rule, narrowness(semi_join)))
}
