//! Reads the rows of a selection, at the latest offset or at any that the history reaches.

use crate::budget::Budget;
use crate::history::History;
use crate::partners::Known;
use crate::scan::Scan;
use crate::stored_rows::READ_AHEAD_ROWS;
use crate::{DeferredSearches, Lapses};
use smallvec::SmallVec;
use worldkeep_query::{AnchorRows, Catalog, Filter, Selection, SemiJoin, SemiJoinTurn, Table};
use worldkeep_schema::{ColumnMask, Offset, TableId, Timestamp};
use worldkeep_state::{Rows, World};

/// The world at one offset. What it reads is incomplete once the budget is exhausted.
#[derive(Clone, Copy)]
pub struct WorldAt<'a, 'b> {
    pub catalog: &'a Catalog,
    pub world: &'a World,
    pub history: &'a History,
    pub offset: Offset,
    pub budget: &'b Budget,
    /// Set while a replay binds its queries.
    pub deferred: Option<&'a DeferredSearches>,
    /// Set while it is read for one viewer.
    pub lapses: Option<&'a Lapses>,
}

impl<'a, 'b> WorldAt<'a, 'b> {
    #[must_use]
    pub fn at(self, offset: Offset) -> Self {
        WorldAt { offset, ..self }
    }

    /// A time at which the world stood at this offset.
    pub fn time(self) -> Timestamp {
        match self.offset == self.world.offset() {
            true => self.world.time(),
            false => (self.history).time_of(self.offset.max(self.history.start().next())),
        }
    }

    pub fn spending(self, budget: &Budget) -> WorldAt<'a, '_> {
        WorldAt {
            catalog: self.catalog,
            world: self.world,
            history: self.history,
            offset: self.offset,
            budget,
            deferred: self.deferred,
            lapses: self.lapses,
        }
    }

    pub fn scan<'f>(self, filter: &'f Filter) -> impl Iterator<Item = &'a [u8]> + use<'a, 'f>
    where
        'a: 'f,
        'b: 'f,
    {
        self.scan_joined(filter, &[], &mut Known::default())
            .into_iter()
            .flatten()
    }

    /// The rows of `filter` that pass `semi_joins`. `None` if those hide them all. It takes what is `known`.
    #[inline]
    fn scan_joined<'f>(
        self,
        filter: &'f Filter,
        semi_joins: &'f [SemiJoin],
        known: &mut Known,
    ) -> Option<Scan<'a, 'f>>
    where
        'a: 'f,
        'b: 'f,
    {
        let sought = self.seek(filter, semi_joins)?;
        let access = sought.narrowest();
        Some(Scan::new(
            self,
            (&sought, access, sought.open(access)),
            (filter, semi_joins),
            std::mem::take(known),
        ))
    }

    /// Visits those rows until `visit` returns false, and returns whether it never did.
    #[inline]
    pub(crate) fn for_each_joined(
        self,
        (filter, semi_joins): (&Filter, &[SemiJoin]),
        known: &mut Known,
        visit: impl FnMut(&'a [u8]) -> bool,
    ) -> bool {
        self.scan_joined(filter, semi_joins, known)
            .is_none_or(|mut scan| {
                let has_ended = scan.all(visit);
                *known = scan.into_known();
                has_ended
            })
    }

    /// Whether `filter` has a row with the key of `joined`, which [has its key](Filter::with_key_of).
    pub fn has_any(self, joined: &Filter, filter: &Filter) -> bool {
        let sought = self.seek_without_semi_joins(joined);
        let access = sought.narrowest();
        let mut scan = Scan::new(
            self,
            (&sought, access, sought.open(access)),
            (filter, &[]),
            Known::default(),
        );
        match joined.guard.is_none() || access.steered == ColumnMask::ALL {
            true => scan.next().is_some(),
            // Stopping at a row that the player picks would count the hidden ones before it.
            false => scan.count() > 0,
        }
    }

    /// The rows that any of `selections` has, each once, in no useful order.
    pub fn rows_of(self, selections: &[Selection]) -> AnchorRows<'a> {
        let mut rows = AnchorRows::new();
        for selection in selections {
            self.for_each(selection, |row| {
                rows.push(row);
                true
            });
        }
        if selections.len() > 1 {
            rows.sort_unstable_by_key(|row| row.as_ptr());
            rows.dedup_by_key(|row| row.as_ptr());
        }
        rows
    }

    /// Fetches the rows of those `filters` that a hash index finds. The look-ups come close together, so
    /// that the processor can start one while it waits for another. Returns, for each filter, the stored
    /// rows with its key.
    pub fn prefetch<'f>(
        self,
        filters: impl Iterator<Item = Option<&'f Filter>>,
    ) -> SmallVec<[Option<Rows<'a>>; 20]> {
        let hashed = filters.map(|filter| {
            let filter = filter.filter(|it| {
                it.guard
                    .as_ref()
                    .is_none_or(|guard| guard.is_only_keys() && !self.has_lapsed(it))
            })?;
            let table = self.catalog.table(filter.table);
            let ((index, key), stored) =
                (table.hashed(filter.equal, &filter.key)?, self.stored(table));
            // A unique index has no row with a NULL.
            let has_all =
                |&it: &usize| stored.has_index(it) && filter.non_null(table) == filter.equal;
            Some((stored, index.filter(has_all)?, key))
        });
        let hashed: SmallVec<[_; 20]> = hashed.collect();
        let found = hashed.iter().map(|it| {
            it.as_ref()
                .map(|(stored, index, key)| stored.lookup(*index, key))
        });
        let found = SmallVec::from_iter(found);
        (found.iter().flatten()).for_each(|rows: &Rows| rows.prefetch(READ_AHEAD_ROWS));
        found
    }

    #[inline]
    pub(crate) fn stored(self, table: &Table) -> &'a worldkeep_state::Table {
        (self.world.store())
            .table(table.id())
            .expect("a table of this schema")
    }

    /// Visits each row of `selection` once, until `visit` returns false.
    #[inline]
    pub fn for_each(self, selection: &Selection, mut visit: impl FnMut(&'a [u8]) -> bool) {
        let mut known = Known::default();
        self.for_each_part(selection, |filter, leading| {
            known.leading = leading;
            self.for_each_joined((filter, &selection.semi_joins), &mut known, &mut visit)
        });
    }

    /// What any player may find out of how many rows a table has.
    pub fn rough_size(self, table: TableId) -> usize {
        (self.stored(self.catalog.table(table)).len()).next_power_of_two()
    }

    /// Whether trying one row against `selection` may pass over many partners.
    pub fn has_crowded_semi_join(self, selection: &Selection) -> bool {
        selection.semi_joins.iter().any(|semi_join| {
            let far = self.catalog.table(semi_join.filter.table);
            selection.filter.turn_of(semi_join) != SemiJoinTurn::AsHint
                && !far.is_identified_by(semi_join.columns().1 | semi_join.filter.non_null(far))
        })
    }
}
