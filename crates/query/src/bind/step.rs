//! Turns one table's conditions into selections.

use super::domain::Domains;
use super::{Binder, Meter, SELECTIONS_MAX, too_many_selections};
use crate::error::Result;
use crate::plan::{LinkStep, Step};
use crate::{Filter, Link, LinkKind, Scalar, Selection, Table, Test};
use smallvec::SmallVec;
use std::rc::Rc;
use worldkeep_schema::{ColumnMask, TableId};

/// `NOT IN` needs a link for each filter of its subquery. With more, it lists the values instead.
const NEGATED_LINKS_MAX: usize = 8;

/// What a step's selections are for.
#[derive(Clone, Copy)]
pub(super) enum Purpose {
    Rows {
        /// Whether they are read apart even if this step meets no rule, since another's do.
        is_hidden: bool,
        is_sorted: bool,
    },
    /// They become the far side of a link, which has no links of its own.
    Partners,
}

/// A step with constants in place of its terms.
#[derive(Clone)]
pub(super) struct Conditions<'a> {
    pub domains: Domains<'a>,
    pub tests: Vec<Test>,
    pub joins: Vec<Join>,
}

/// A row passes if it has a partner in any of `filters`, or if negated in none.
#[derive(Clone)]
pub(super) struct Join {
    pub table: TableId,
    pub on: Box<[(usize, usize)]>,
    pub kind: LinkKind,
    pub filters: Rc<[Filter]>,
    pub selected: Selected,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Selected {
    /// What the selections count as. If they are hidden, this is not their real number.
    pub count: usize,
    /// Whether a rule had a part in them.
    pub is_hidden: bool,
    /// The most tests that any has, and the columns that all fix.
    pub tests: usize,
    pub equal: ColumnMask,
}

impl<'a> Conditions<'a> {
    #[inline]
    pub fn new(table: &'a Table) -> Self {
        let columns = SmallVec::new();
        Conditions {
            domains: Domains { table, columns },
            tests: Vec::new(),
            joins: Vec::new(),
        }
    }
}

impl Purpose {
    pub const ANCHOR: Purpose = Purpose::Rows {
        is_hidden: false,
        is_sorted: false,
    };
}

impl<'a> Binder<'a, '_, '_> {
    /// They are large, so they are filled in place.
    pub(super) fn fill(
        &mut self,
        conditions: &mut Conditions<'a>,
        (step, links): (&Step, &[LinkStep]),
        purpose: Purpose,
    ) -> Result<()> {
        let Conditions {
            domains,
            tests,
            joins,
        } = conditions;
        for (column, condition) in &step.conditions {
            let link = self
                .plan
                .as_link(self.catalog, (step.table, *column), condition);
            if let (Some((subquery, negated)), Purpose::Rows { .. }) = (link, purpose) {
                let mut join = self.join_with(subquery)?;
                (join.on[0].0, join.kind.negated) = (*column, negated);
                if !negated || join.selected.count <= NEGATED_LINKS_MAX {
                    joins.push(join);
                    continue;
                }
            }
            self.narrow(domains.of(*column), condition)?;
        }
        for link in links {
            let mut filters = Vec::new();
            let selected = self.add_partners(&link.step, &mut filters)?;
            joins.push(self.join(link.step.table, link.on.clone(), filters, selected));
        }
        tests.extend_from_slice(&step.tests);
        Ok(())
    }

    fn join(
        &self,
        table: TableId,
        on: Box<[(usize, usize)]>,
        filters: Vec<Filter>,
        selected: Selected,
    ) -> Join {
        Join {
            table,
            on,
            kind: LinkKind {
                negated: false,
                of_rule: self.meter == Meter::Rule,
            },
            filters: filters.into(),
            selected,
        }
    }

    /// The join of a table's first column with a subquery's output.
    fn join_with(&mut self, subquery: usize) -> Result<Join> {
        if let Some((_, known)) = self.partners.iter().find(|(n, _)| *n == subquery) {
            return Ok(known.clone());
        }
        let (table, column) = self.plan.subqueries[subquery].partners.expect("a link");
        let (mut filters, mut all) = (Vec::new(), Selected::default());
        self.subquery(subquery, 1, &mut |binder, branch| {
            let last = branch.anchors.last().expect("the partners");
            let selected = binder.add_partners(&last.step, &mut filters)?;
            all.count += selected.count;
            all.is_hidden |= selected.is_hidden;
            all.tests = all.tests.max(selected.tests);
            Ok(())
        })?;
        // Without any link, a viewer who may see no partner would be billed as for a public table.
        if all.is_hidden && filters.is_empty() {
            filters.push(Filter::none(table));
        }
        let join = self.join(table, [(0, column)].into(), filters, all);
        self.partners.push((subquery, join.clone()));
        Ok(join)
    }

    fn add_partners(&mut self, step: &Step, filters: &mut Vec<Filter>) -> Result<Selected> {
        let conditions = &mut Conditions::new(self.catalog.table(step.table));
        self.fill(conditions, (step, &[]), Purpose::Partners)?;
        self.select(conditions, Purpose::Partners, |found| {
            filters.push(found.filter)
        })
    }

    /// Gives selections that together have the rows which pass `conditions` and their table's rule.
    pub(super) fn select(
        &mut self,
        conditions: &mut Conditions<'a>,
        purpose: Purpose,
        mut give: impl FnMut(Selection),
    ) -> Result<Selected> {
        let is_hidden = matches!(
            purpose,
            Purpose::Rows {
                is_hidden: true,
                ..
            }
        ) || self.plan.rule(conditions.domains.table.id()).is_some()
            || conditions.joins.iter().any(|join| join.selected.is_hidden);
        if is_hidden {
            return self.select_hidden(conditions, purpose, &mut give);
        }
        let mut selected = Selected::default();
        conditions.domains.settle(ColumnMask(0));
        self.multiply(conditions, |found| {
            selected.count += 1;
            selected.tests = selected.tests.max(found.filter.tests.len());
            selected.equal = found.filter.equal;
            give(found);
        })?;
        Ok(selected)
    }

    /// Gives a selection for each combination of listed values and of partners' filters.
    /// The domains are settled.
    pub(super) fn multiply(
        &mut self,
        conditions: &Conditions,
        mut give: impl FnMut(Selection),
    ) -> Result<()> {
        let (domains, tests) = (&conditions.domains, &conditions.tests);
        if conditions.joins.is_empty() {
            return self.filters(domains, tests, |filter| give(filter.into()));
        }
        let mut selections: Vec<Selection> = Vec::new();
        self.filters(domains, tests, |filter| selections.push(filter.into()))?;
        for join in &conditions.joins {
            let link = |filter: &Filter| Link {
                on: join.on.clone(),
                filter: filter.clone(),
                kind: join.kind,
            };
            let choices: Vec<&[Filter]> = match join.kind.negated {
                true => vec![&join.filters],
                false => join.filters.chunks(1).collect(),
            };
            for selection in std::mem::take(&mut selections) {
                for filters in &choices {
                    let links = selection.links.iter().cloned();
                    let linked = Selection {
                        filter: selection.filter.clone(),
                        links: links.chain(filters.iter().map(link)).collect(),
                    };
                    self.spend(linked.bytes() / size_of::<Scalar>())?;
                    selections.push(linked);
                }
            }
        }
        selections.into_iter().for_each(give);
        Ok(())
    }

    /// `domains` are settled.
    pub(super) fn filters(
        &mut self,
        domains: &Domains,
        tests: &[Test],
        give: impl FnMut(Filter),
    ) -> Result<()> {
        let (count, bytes_each) = domains.measure(tests);
        if count > SELECTIONS_MAX && self.meter != Meter::Hidden {
            return Err(too_many_selections());
        }
        let steps = count.saturating_mul(bytes_each.div_ceil(size_of::<Scalar>()));
        self.spend(1 + steps.min(u32::MAX as usize))?;
        if count > 0 {
            domains.for_each_filter(tests, &mut self.scratch, give);
        }
        Ok(())
    }
}
