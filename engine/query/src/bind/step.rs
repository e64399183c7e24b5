//! Turns one table's conditions into selections.

use super::domain::Domains;
use super::{Binder, Grain, Meter, SELECTIONS_MAX, too_many_selections};
use crate::error::Result;
use crate::plan::{PlanStep, SemiJoinStep};
use crate::{Filter, Scalar, Selection, SemiJoin, SemiJoinKind, Table, Test};
use smallvec::SmallVec;
use std::rc::Rc;
use worldkeep_schema::{ColumnMask, TableId};

/// `NOT IN` needs a semi-join for each filter of its subquery. With more, it lists the values instead.
pub(super) const NEGATED_SEMI_JOINS_MAX: usize = 8;

/// What a step's selections are for.
#[derive(Clone, Copy)]
pub(super) enum Purpose {
    Rows {
        /// Whether they are read apart even if this step meets no rule, since another's do.
        is_hidden: bool,
    },
    /// They become the far side of a semi-join, which has no semi-joins of its own.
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
    pub kind: SemiJoinKind,
    pub filters: Rc<[Filter]>,
    pub selected: Selected,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Selected {
    /// How many selections there are at most. If they are hidden, this is not their real number.
    pub most: usize,
    /// A rule may let this many count as one.
    pub spare: usize,
    /// At least the memory of each, without what a rule adds.
    pub bytes: usize,
    /// Whether a rule had a part in them.
    pub is_hidden: bool,
    /// The columns that all fix at other than NULL.
    pub equal: ColumnMask,
}

impl Selected {
    /// What the selections count as toward a limit.
    pub fn count(&self) -> usize {
        self.most.div_ceil(self.spare.max(1))
    }

    /// These and `other` together. They need fix no column in common.
    pub fn and(self, other: Selected) -> Selected {
        Selected {
            most: self.most + other.most,
            spare: self.spare.max(other.spare),
            bytes: self.bytes.max(other.bytes),
            is_hidden: self.is_hidden || other.is_hidden,
            equal: ColumnMask(0),
        }
    }
}

impl Join {
    /// How many semi-joins it gives each selection at most.
    fn semi_joins(&self) -> usize {
        if self.kind.negated {
            self.selected.most.max(1)
        } else {
            1
        }
    }

    fn semi_join(&self, filter: &Filter) -> SemiJoin {
        SemiJoin {
            on: self.on.clone(),
            filter: filter.clone(),
            kind: self.kind,
        }
    }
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

    pub fn add_tests_and_joins(&mut self, other: &Conditions) {
        self.tests.extend_from_slice(&other.tests);
        self.joins.extend_from_slice(&other.joins);
    }

    /// The joins of which each selection takes one filter.
    pub fn choices(&self) -> impl Iterator<Item = &Join> {
        self.joins.iter().filter(|join| !join.kind.negated)
    }

    /// How many selections each filter makes at most.
    pub fn partner_choices(&self) -> usize {
        (self.choices()).fold(1, |all, join| all.saturating_mul(join.selected.most))
    }

    /// At least the memory of each selection, without what rules add to it.
    pub fn bytes(&self) -> usize {
        let semi_joins = self
            .joins
            .iter()
            .map(|join| join.semi_joins() * join.selected.bytes);
        let tests = self.domains.test_count() * size_of::<Test>();
        let own = self.domains.measure(&self.tests).1 + size_of::<SemiJoin>() - size_of::<Filter>();
        own + tests + semi_joins.sum::<usize>()
    }

    /// Gives a selection for each combination of listed values and of partners' filters.
    /// The domains are settled. `key` is only lent as a buffer.
    pub fn multiply(&self, key: &mut Vec<u8>, mut give: impl FnMut(Selection)) {
        let choices = self.choices().map(|join| join.filters.len());
        let combinations = choices.fold(1, usize::saturating_mul);
        if combinations == 0 || self.domains.measure(&self.tests).0 == 0 {
            return;
        }
        self.domains.for_each_filter(&self.tests, key, |filter| {
            if self.joins.is_empty() {
                return give(filter.into());
            }
            for combination in 0..combinations {
                let (mut semi_joins, mut stride) =
                    (Vec::with_capacity(self.joins.len()), combinations);
                for join in &self.joins {
                    let mut filters = &join.filters[..];
                    if !join.kind.negated {
                        stride /= filters.len();
                        filters =
                            std::slice::from_ref(&filters[combination / stride % filters.len()]);
                    }
                    semi_joins.extend(filters.iter().map(|filter| join.semi_join(filter)));
                }
                give(Selection {
                    filter: filter.clone(),
                    semi_joins: semi_joins.into(),
                });
            }
        });
    }
}

impl Purpose {
    pub const ANCHOR: Purpose = Purpose::Rows { is_hidden: false };
}

impl<'a> Binder<'a, '_, '_> {
    /// They are large, so they are filled in place.
    pub(super) fn fill(
        &mut self,
        conditions: &mut Conditions<'a>,
        (step, semi_joins): (&PlanStep, &[SemiJoinStep]),
        purpose: Purpose,
    ) -> Result<()> {
        let Conditions {
            domains,
            tests,
            joins,
        } = conditions;
        for (column, condition) in &step.conditions {
            let semi_join = self
                .plan
                .as_semi_join(self.catalog, (step.table, *column), condition);
            if let (Some((subquery, negated)), Purpose::Rows { .. }) = (semi_join, purpose) {
                let mut join = self.join_with(subquery)?;
                (join.on[0].0, join.kind.negated) = (*column, negated);
                if !negated || join.selected.count() <= NEGATED_SEMI_JOINS_MAX {
                    joins.push(join);
                    continue;
                }
            }
            self.narrow(domains.of(*column), condition)?;
        }
        for semi_join in semi_joins {
            let mut filters = Vec::new();
            let selected = self.add_partners(&semi_join.step, &mut filters)?;
            joins.push(self.join(
                semi_join.step.table,
                semi_join.on.clone(),
                filters,
                selected,
            ));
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
            kind: SemiJoinKind {
                negated: false,
                of_rule: self.meter == Meter::Rule,
            },
            filters: filters.into(),
            selected,
        }
    }

    /// The join of a table's first column with a subquery's output.
    pub(super) fn join_with(&mut self, subquery: usize) -> Result<Join> {
        if let Some((_, known)) = self.partners.iter().find(|(n, _)| *n == subquery) {
            return Ok(known.clone());
        }
        let (table, column) = self.plan.subqueries[subquery]
            .partners
            .expect("a semi-join");
        let (mut filters, mut all) = (Vec::new(), Selected::default());
        self.subquery(subquery, 1, &mut |binder, branch| {
            let last = branch.anchors.last().expect("the partners");
            all = all.and(binder.add_partners(&last.step, &mut filters)?);
            Ok(())
        })?;
        // Without any semi-join, a viewer who may see no partner would be billed as for a public table.
        if all.is_hidden && filters.is_empty() {
            filters.push(Filter::none(table));
        }
        let join = self.join(table, [(0, column)].into(), filters, all);
        self.partners.push((subquery, join.clone()));
        Ok(join)
    }

    pub(super) fn add_partners(
        &mut self,
        step: &PlanStep,
        filters: &mut Vec<Filter>,
    ) -> Result<Selected> {
        let conditions = &mut Conditions::new(self.catalog.table(step.table));
        self.fill(conditions, (step, &[]), Purpose::Partners)?;
        // A rule's keys must stay keys, so `select_hidden` does this for the other columns of a table with a rule.
        if self.meter != Meter::Rule && self.plan.rule(step.table).is_none() {
            match self.grain {
                Grain::Fine => self.has_divided |= conditions.domains.measure(&[]).0 > 1,
                Grain::Coarse => conditions.domains.test_lists(ColumnMask::ALL),
            }
        }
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
        let domains = &mut conditions.domains;
        self.has_divided |=
            self.grain == Grain::Fine && domains.add_cells_of_box(&mut self.box_cells_left);
        self.has_divided |= domains.settle_without(ColumnMask(0), self.kept_ranges());
        let keys = self.pay_for_filters(conditions)?;
        let mut selected = Selected {
            bytes: conditions.bytes(),
            ..Selected::default()
        };
        if !conditions.joins.is_empty() {
            let count = keys.saturating_mul(conditions.partner_choices());
            self.spend(count.saturating_mul(selected.bytes / size_of::<Scalar>()))?;
        }
        conditions.multiply(&mut self.scratch, |found| {
            selected.most += 1;
            selected.equal = found.filter.non_null(conditions.domains.table);
            give(found);
        });
        Ok(selected)
    }

    /// Returns how many filters the settled `conditions` make at most.
    pub(super) fn pay_for_filters(&mut self, conditions: &Conditions) -> Result<usize> {
        let (count, bytes_each) = conditions.domains.measure(&conditions.tests);
        if count > SELECTIONS_MAX {
            return Err(too_many_selections());
        }
        self.spend(1 + count * bytes_each.div_ceil(size_of::<Scalar>()))?;
        Ok(count)
    }
}
