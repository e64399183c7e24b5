//! Tries a flag's hints at one offset, and finds the rows that its indexes lack there.

use crate::WorldAt;
use crate::budget::work;
use crate::stored_rows::Stored;
use smallvec::SmallVec;
use worldkeep_query::{Filter, Gate, HashKey, Hint, Key, Table};
use worldkeep_schema::{ColumnMask, Offset};
use worldkeep_state::HintLog;

/// For each hint of a flag, how far its refiling has come.
pub(crate) type HintProgress = SmallVec<[u64; 2]>;

impl<'a> WorldAt<'a, '_> {
    #[inline]
    pub fn passes_hints(self, gate: &Gate, row: (&Table, &[u8])) -> bool {
        gate.hints().iter().all(|hint| self.passes_hint(hint, row))
    }

    fn passes_hint(self, hint: &Hint, (table, row): (&Table, &[u8])) -> bool {
        let log = self.world.hint_log(table.id(), hint);
        let has_partner =
            |semi_join| self.semi_join_holds(&semi_join, (table, row)) != hint.negated;
        match log.filter(|it| it.reaches(self.offset)) {
            Some(log) => log.showed(table, row, self.offset),
            None => hint.semi_joins().any(has_partner) != hint.negated,
        }
    }

    /// The filter may have rows whose values were hidden after this offset, and no other hidden rows.
    pub(crate) fn offset_of_hints(self, filter: &Filter) -> Offset {
        Offset((self.offset.0).saturating_sub(filter.gate().lists_hints.into()))
    }

    /// One for each of the filter's hints. `None` unless they all reach back far enough.
    #[inline]
    pub(crate) fn hint_logs(self, filter: &Filter) -> Option<SmallVec<[&'a HintLog; 2]>> {
        let log = |hint| self.world.hint_log(filter.table, hint);
        let reaches = |log: &&HintLog| log.reaches(self.offset_of_hints(filter));
        filter
            .gate()
            .hints()
            .iter()
            .map(|hint| log(hint).filter(reaches))
            .collect()
    }

    pub(crate) fn refiling_progress(self, filter: &Filter) -> HintProgress {
        self.hint_logs(filter)
            .into_iter()
            .flatten()
            .map(HintLog::progress)
            .collect()
    }

    /// The rows among which are those of `filter` that an index with its flag lacks now.
    pub(crate) fn unfiled_rows(self, filter: &Filter) -> Vec<Stored<'a>> {
        let stored = self.stored(self.catalog.table(filter.table));
        let places = self.unfiled(filter, &self.refiling_progress(filter));
        let rows = |(index, key): (Option<usize>, HashKey)| match index {
            Some(index) => stored.lookup(index, &key).into(),
            None => Stored::One(stored.get(&key)),
        };
        places.into_iter().flatten().map(rows).collect()
    }

    /// How many of those a search for `filter` passes.
    pub(crate) fn count_unfiled(self, filter: &Filter) -> usize {
        match !filter.gate().hints().is_empty()
            && self.seek_without_semi_joins(filter).best().is_flagged()
        {
            true => self
                .unfiled_rows(filter)
                .iter()
                .map(Stored::least_count)
                .sum(),
            false => 0,
        }
    }

    /// Where to find the filter's rows that an index with its flag may have lacked since `progress`:
    /// under these keys of these hash indexes. `None` if that is no longer known.
    pub(crate) fn unfiled(
        self,
        filter: &Filter,
        progress: &HintProgress,
    ) -> Option<Vec<(Option<usize>, HashKey)>> {
        let mut places = Vec::new();
        let logs = self.hint_logs(filter)?.into_iter().zip(progress);
        for ((log, &progress), hint) in logs.zip(filter.gate().hints()) {
            let values = log.unfiled(self.offset_of_hints(filter), progress)?;
            let values = values.take_while(|_| self.budget.spend(work::LOOKUP));
            places
                .extend(values.filter_map(|value| self.place_of(filter, (hint.columns(), value))));
        }
        places.sort_unstable();
        places.dedup();
        Some(places)
    }

    /// Of the filter's rows with `value` in `columns`. It has the rule's keys too, if an index allows.
    /// `None` if the rule hides them all.
    fn place_of(
        self,
        filter: &Filter,
        (columns, value): (ColumnMask, &Key),
    ) -> Option<(Option<usize>, HashKey)> {
        let table = self.catalog.table(filter.table);
        let leading = filter.gate().keys & filter.guard.as_ref()?.leading;
        let keys = Filter {
            equal: leading,
            key: filter.key_in(leading, table),
            ..Filter::all(filter.table)
        };
        let both = filter
            .permissible((columns, value), table)?
            .with_key_of(&keys, table)?;
        (table.hashed(both.equal, &both.key))
            .filter(|(index, _)| self.stored(table).has_index(index.unwrap_or(0)))
            .or_else(|| table.hashed(columns, value))
    }
}
