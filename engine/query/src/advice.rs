//! The indexes for want of which a plan follows many rows, or passes over a whole table.

use crate::plan::Branch;
use crate::tree::{Condition, Set, Term};
use crate::{Catalog, Comparison, Plan};
use std::collections::BTreeSet;
use worldkeep_schema::{ColumnMask, TableId};

impl Plan {
    /// The columns that its joins and subqueries compare, and those of its rules, which no index has.
    pub fn unindexed_joins(&self, catalog: &Catalog) -> BTreeSet<(TableId, usize)> {
        let subqueries = self.subqueries.iter().flat_map(|s| &s.branches);
        let mut columns = BTreeSet::new();
        for branch in self.branches.iter().chain(subqueries) {
            self.add_joined_columns(branch, &mut columns);
        }
        columns.retain(|&(table, column)| {
            let table = catalog.table(table);
            !table.holds_events() && !table.is_indexed_by(ColumnMask(1 << column))
        });
        for subquery in &self.subqueries {
            // The views keep that index.
            columns.retain(|&column| subquery.unindexed_partners(catalog) != Some(column));
        }
        let rules = self
            .tables_read()
            .iter()
            .filter_map(|&table| self.rule(table));
        columns.extend(rules.flat_map(|rule| rule.plan.unindexed_joins(catalog)));
        columns
    }

    /// The floats of its own table that it bounds by a followed row's exact values, if they are a position.
    pub fn followed_position(&self, catalog: &Catalog) -> Option<ColumnMask> {
        let steps = self.branches.iter().flat_map(|it| &it.target);
        let is_exact = |term: &Term| term.sources() != 0 && !matches!(term, Term::InGrid(_));
        let bounded = (steps.flat_map(|it| &it.conditions))
            .filter(|(_, condition)| condition.operand().is_some_and(is_exact))
            .map(|it| ColumnMask(1 << it.0));
        let floats = catalog.table(self.table()).float_columns();
        Some(floats & bounded.collect()).filter(|it| it.count() > 1)
    }

    fn add_joined_columns(&self, branch: &Branch, columns: &mut BTreeSet<(TableId, usize)>) {
        let steps = branch.anchors.iter().map(|anchor| &anchor.step);
        for step in steps.chain(&branch.target) {
            for (column, condition) in &step.conditions {
                let far = match condition {
                    Condition::Compare(Comparison::Equal, term) => {
                        Vec::from_iter(branch.many(term))
                    }
                    _ => self.many_yielded(condition),
                };
                columns.extend(far.first().map(|_| (step.table, *column)));
                columns.extend(far);
            }
        }
        let checks = branch.anchors.iter().flat_map(|anchor| &anchor.checks);
        for atom in checks.chain(&branch.checks) {
            columns.extend(self.many_yielded(&atom.condition));
        }
    }

    fn many_yielded(&self, condition: &Condition) -> Vec<(TableId, usize)> {
        let Condition::In {
            set: Set::Subquery(subquery),
            ..
        } = condition
        else {
            return Vec::new();
        };
        let subquery = &self.subqueries[*subquery];
        Vec::from_iter(
            subquery
                .branches
                .iter()
                .filter_map(|b| b.many(&subquery.output)),
        )
    }
}

impl Branch {
    /// The column that `term` is, if that is one of an anchor which may have many rows.
    fn many(&self, term: &Term) -> Option<(TableId, usize)> {
        let Term::Column(column) = term else {
            return None;
        };
        let anchor = self.anchors.iter().find(|a| a.source == column.source)?;
        (!anchor.is_narrow).then_some((anchor.step.table, column.position))
    }
}
