//! Reads a selection that has a [`Verdict`], so that the work does not tell whether its guess holds.
//!
//! That is a secret only while the guess would show no row. So a wrong guess must work as a right one
//! does that finds every row hidden, and may save itself a search where a right one would show a row.

use super::links::Links;
use super::{Snapshot, path};
use crate::budget::{Budget, work};
use std::borrow::Cow;
use worldkeep_query::{Filter, Link, Path, Selection, Table, Test, Verdict};
use worldkeep_schema::ColumnMask;

/// Of looking for a row that a right guess would show.
const WITNESS_WORK_MAX: usize = 1024;

/// The filter to scan for `selection`. A wrong guess lets rows get as far as the rule's links, as a
/// right one does, and then [`Links`] rejects them.
#[inline]
pub(super) fn searched_filter(selection: &Selection) -> Cow<'_, Filter> {
    let mut filter = Cow::Borrowed(&selection.filter);
    if is_wrong(selection)
        && selection.links.iter().any(|link| link.kind.of_rule)
        && let Some(Test::Verdict(verdict)) = filter.to_mut().tests.last_mut()
    {
        verdict.holds = true;
    }
    filter
}

#[inline]
pub(super) fn is_wrong(selection: &Selection) -> bool {
    (selection.filter.verdict()).is_some_and(|verdict| !verdict.holds)
}

impl Snapshot<'_, '_> {
    /// Whether a search of `selection` is left out, if it would start from `link`.
    #[inline]
    pub(super) fn skips_search(self, selection: &Selection, link: Option<&Link>) -> bool {
        let skips = |filter: &Filter, links| {
            filter.verdict().is_some() && {
                let table = self.catalog.table(filter.table);
                let stored = self.stored(table);
                let is_by_rule_index = path::by_rule_index(stored, table, filter).is_some()
                    && !path::is_keyed(table, filter);
                let path = path::narrowest(stored, table, filter).filter(|_| !is_by_rule_index);
                path.is_some_and(|path| self.skips_path(filter, links, path))
            }
        };
        skips(&selection.filter, &selection.links) || link.is_some_and(|it| skips(&it.filter, &[]))
    }

    /// The same for a search through `path`. Only one that stays under the guessed key is left out:
    /// saving any other would tell that the key has a row.
    pub(super) fn skips_path(self, filter: &Filter, links: &[Link], path: &Path) -> bool {
        let table = self.catalog.table(filter.table);
        let Some(verdict) = filter.verdict() else {
            return false;
        };
        let (known, rest) = path.columns.split_at(path.known_prefix(filter.equal));
        let known = ColumnMask::of(known);
        let ranged = ColumnMask::of(rest.get(..usize::from(path.ordered)).unwrap_or_default());
        if !known.intersects(verdict.guessed) || verdict.guessed.0 & !(known.0 | ranged.0) != 0 {
            return false;
        }
        let links = links.iter().filter(|link| link.kind.of_rule);
        let witnesses = Selection {
            filter: without_query(table, (filter, verdict), known),
            links: links.cloned().collect(),
        };
        let is_any_row = witnesses.filter.equal == known
            && witnesses.filter.tests.is_empty()
            && witnesses.links.is_empty();
        // A right guess looks too, so that both work alike if there is none.
        let is_skipped = (is_any_row || self.has_early_row(&witnesses)) && !verdict.has_key;
        if is_skipped {
            self.budget.spend(work::LOOKUP);
        }
        is_skipped
    }

    fn has_early_row(self, selection: &Selection) -> bool {
        let apart = Budget::with(WITNESS_WORK_MAX, None);
        let snapshot = self.at(self.world.offset()).spending(&apart);
        let mut links = Links::new(snapshot, selection);
        let is_found = (snapshot.scan(&selection.filter)).any(|row| links.hold_for(row));
        self.budget.spend(apart.spent().min(WITNESS_WORK_MAX));
        is_found && !apart.is_exhausted()
    }
}

/// What `filter` asks of the columns of its rule, and of the `known` ones of an index. The query's
/// other conditions must have no say, or they could try the values of hidden rows.
fn without_query(
    table: &Table,
    (filter, verdict): (&Filter, &Verdict),
    known: ColumnMask,
) -> Filter {
    let equal = ColumnMask(filter.equal.0 & (known.0 | verdict.ruled.0));
    let values = table.split_key(&filter.key, filter.equal);
    let values = values.filter(|(column, _)| equal.contains(*column));
    let (comparisons, others) = filter.tests.split_at(verdict.comparisons as usize);
    let ruled = others.iter().filter(|test| match test {
        Test::Within { column, .. } | Test::NoneOf { column, .. } => {
            verdict.ruled.contains(*column)
        }
        Test::Columns { .. } | Test::Verdict(_) => false,
    });
    Filter {
        table: filter.table,
        equal,
        key: values.flat_map(|(_, value)| value).copied().collect(),
        tests: comparisons.iter().chain(ruled).cloned().collect(),
    }
}
