//! Decides which of a branch's tables are anchors and which are semi-joins.

use super::{Anchor, Branch, PlanStep, SemiJoinStep, rule_of};
use crate::error::{Result, unsupported};
use crate::rule::Rule;
use crate::scalar::{is_float, present_type};
use crate::tree::{Atom, Condition, Term};
use crate::{Comparison, Table, Test};
use std::sync::Arc;
use worldkeep_schema::{ColumnMask, TableId};

/// Plans one branch, using up its atoms.
pub(super) struct Planner<'a> {
    pub tables: &'a [&'a Table],
    pub rules: &'a [(TableId, Arc<Rule>)],
    pub atoms: Vec<&'a Atom>,
    pub target: Option<usize>,
    /// The sources of this branch that have no part yet, one bit each.
    pub undecided: u32,
    /// The anchors so far.
    pub known: u32,
}

impl<'a> Planner<'a> {
    pub(super) fn branch(mut self, output: Option<&Term>) -> Result<Branch> {
        let checks = self.take_atoms(0).into_iter().cloned().collect();
        let mut anchors = Vec::new();
        while let Some(source) = self.next_anchor() {
            anchors.push(self.anchor(source));
        }
        let semi_joins = self.target.map_or(Ok(Vec::new()), |t| self.semi_joins(t))?;
        let target = self.target.map(|t| self.filter_step(t)).transpose()?;
        assert!(self.atoms.is_empty(), "every condition has its place");
        let mut branch = Branch {
            checks,
            anchors,
            target,
            semi_joins,
        };
        branch.note_uses(output);
        Ok(branch)
    }

    fn anchor(&mut self, source: usize) -> Anchor {
        let is_narrow = self.is_identified(source) || !self.viewers(source).is_empty();
        let (step, checks) = self.step(source);
        self.known |= 1 << source;
        self.undecided &= !(1 << source);
        Anchor {
            source,
            step,
            is_narrow,
            checks,
            used: ColumnMask(0),
        }
    }

    /// Makes a semi-join to `near` of each source that did not become an anchor.
    fn semi_joins(&mut self, near: usize) -> Result<Vec<SemiJoinStep>> {
        let mut semi_joins = Vec::new();
        for source in self.undecided() {
            let on = (self.semi_join_columns(near, source)).expect("all others are anchors");
            let both = 1 << source | 1 << near;
            self.atoms.retain(|atom| atom.sources() != both);
            self.undecided &= !(1 << source);
            let step = self.filter_step(source)?;
            semi_joins.push(SemiJoinStep { on, step });
        }
        Ok(semi_joins)
    }

    fn undecided(&self) -> Vec<usize> {
        let is_open = |source: &usize| self.undecided >> source & 1 == 1;
        (0..self.tables.len()).filter(is_open).collect()
    }

    /// A table with one matching row at most, or only the viewer's own; else the most searchable of
    /// those that cannot be semi-joins of the target.
    fn next_anchor(&self) -> Option<usize> {
        let (sources, near) = (self.undecided(), self.target);
        let few = |&&source: &&usize| {
            let table = self.tables[source];
            self.is_identified(source) || table.is_indexed_by(self.viewers(source))
        };
        sources.iter().find(few).copied().or_else(|| {
            let is_unjoined =
                |&&s: &&usize| near.and_then(|n| self.semi_join_columns(n, s)).is_none();
            let unjoined = sources.iter().filter(is_unjoined);
            unjoined.copied().min_by_key(|&source| {
                let fixed = self.fixed(source);
                (!self.tables[source].is_indexed_by(fixed), fixed.is_empty())
            })
        })
    }

    /// The columns of `source` that must equal values known so far.
    fn fixed(&self, source: usize) -> ColumnMask {
        let conditions = self.atoms.iter().filter_map(|atom| atom.about(source));
        let fixing = conditions.filter(|(_, condition)| match condition {
            Condition::Compare(Comparison::Equal, term) => term.sources() & !self.known == 0,
            Condition::In { negated, .. } => !negated,
            _ => false,
        });
        let by_rule = self.rule(source).map_or(0, |rule| rule.fixed().0);
        ColumnMask(fixing.fold(by_rule, |mask, (column, _)| mask | 1 << column))
    }

    /// Whether one row of `source` at most has the values known so far.
    fn is_identified(&self, source: usize) -> bool {
        let nulls = self.rule(source).map_or(0, |rule| rule.nulls().0);
        self.tables[source].is_identified_by(ColumnMask(self.fixed(source).0 & !nulls))
    }

    fn rule(&self, source: usize) -> Option<&Rule> {
        rule_of(self.rules, self.tables[source].id())
    }

    /// The columns of `source` that must equal `:viewer`.
    fn viewers(&self, source: usize) -> ColumnMask {
        let conditions = self.atoms.iter().filter_map(|atom| atom.about(source));
        let own =
            conditions.filter(|(_, c)| *c == Condition::Compare(Comparison::Equal, Term::Viewer));
        let by_rule = self.rule(source).map_or(0, |rule| rule.viewers.0);
        ColumnMask(own.fold(by_rule, |mask, (column, _)| mask | 1 << column))
    }

    /// How `source` joins `target`, if it can be its semi-join.
    fn semi_join_columns(&self, target: usize, source: usize) -> Option<Box<[(usize, usize)]>> {
        // A semi-join has no semi-joins of its own.
        if self.rule(source).is_some_and(|rule| rule.has_joins) {
            return None;
        }
        let (near, far) = (self.tables[target], self.tables[source]);
        let exact = |table: &Table, column| !is_float(present_type(table.column_type(column)));
        let mut on = Vec::new();
        let (mut near_columns, mut far_columns) = (ColumnMask(0), ColumnMask(0));
        for atom in self.atoms.iter().filter(|a| a.sources() >> source & 1 == 1) {
            match atom.about(source)? {
                (_, condition) if self.is_filter(source, &condition) => {}
                (column, Condition::Compare(Comparison::Equal, Term::Column(other)))
                    if other.source == target
                        && exact(far, column)
                        && exact(near, other.position)
                        && !far_columns.contains(column)
                        && !near_columns.contains(other.position) =>
                {
                    on.push((other.position, column));
                    near_columns.0 |= 1 << other.position;
                    far_columns.0 |= 1 << column;
                }
                _ => return None,
            }
        }
        on.sort_unstable();
        let finds_targets = near.holds_events() || near.is_indexed_by(near_columns);
        (finds_targets && far.is_indexed_by(far_columns)).then(|| on.into())
    }

    /// Whether a filter on `source` can hold `condition` on one of its columns.
    fn is_filter(&self, source: usize, condition: &Condition) -> bool {
        condition.operand().is_none_or(|term| {
            term.sources() & !self.known == 0 || term.column_in(source).is_some()
        })
    }

    /// Takes the atoms that mention only anchors and `sources`.
    fn take_atoms(&mut self, sources: u32) -> Vec<&'a Atom> {
        let ready = |atom: &mut &Atom| atom.sources() & !(self.known | sources) == 0;
        self.atoms.extract_if(.., ready).collect()
    }

    /// The filter on `source`, and the conditions on it that a filter cannot hold.
    pub(super) fn step(&mut self, source: usize) -> (PlanStep, Vec<Atom>) {
        let (mut conditions, mut tests, mut checks) = (Vec::new(), Vec::new(), Vec::new());
        for atom in self.take_atoms(1 << source) {
            match atom.about(source) {
                Some((left, Condition::Compare(comparison, Term::Column(right))))
                    if right.source == source =>
                {
                    tests.push(Test::Columns {
                        left,
                        comparison,
                        right: right.position,
                    });
                }
                _ if let Some(test) = self.test_of_fields(source, atom) => tests.push(test),
                Some(about) if self.is_filter(source, &about.1) => conditions.push(about),
                _ => checks.push(atom.clone()),
            }
        }
        conditions.sort_by_key(|(column, _)| *column);
        let step = PlanStep {
            table: self.tables[source].id(),
            conditions,
            tests,
        };
        (step, checks)
    }

    fn test_of_fields(&self, source: usize, atom: &Atom) -> Option<Test> {
        let Condition::Compare(comparison, right) = &atom.condition else {
            return None;
        };
        // A cell has no fields, and is never compared with a column of its own row.
        right.column_in(source)?;
        let side = |term: &Term| {
            let column = term.column_in(source)?;
            Some(match term {
                Term::Field(_, path) => (column, path.clone()),
                _ => (column, self.tables[source].path_to(column).into()),
            })
        };
        Some(Test::Fields {
            sides: [side(&atom.subject)?, side(right)?],
            comparison: *comparison,
        })
    }

    fn filter_step(&mut self, source: usize) -> Result<PlanStep> {
        match self.step(source) {
            (step, checks) if checks.is_empty() => Ok(step),
            _ => Err(unsupported(format!(
                "a column of `{}` must stand alone on its side of a comparison: \
                 write `x < :a - 1`, not `x + 1 < :a`, and name its columns first in NEAR",
                self.tables[source].name()
            ))),
        }
    }
}
