//! Works out the parts of a rule that are the same for every viewer.

use super::arguments::Arguments;
use super::step::{Conditions, NEGATED_SEMI_JOINS_MAX};
use super::{Binder, Meter, NoRows};
use crate::error::Result;
use crate::plan::{Branch, PlanStep, SemiJoinStep};
use crate::tree::Condition;
use crate::{Catalog, Hint, Plan, Table, Test};
use worldkeep_schema::{ColumnMask, Identity};

pub(crate) struct Constants<'a> {
    pub catalog: &'a Catalog,
    pub plan: &'a Plan,
}

fn is_constant(step: &PlanStep) -> bool {
    step.conditions.iter().all(|(_, it)| it.is_constant())
}

impl<'a> Constants<'a> {
    fn bind<T>(&self, bind: impl FnOnce(&mut Binder<'_, '_, 'static>) -> T) -> T {
        let (plan, anchors) = ((self.plan, &Arguments(Default::default())), &mut NoRows);
        bind(&mut Binder::new(
            self.catalog,
            plan,
            Identity::default(),
            anchors,
            Meter::Rule,
        ))
    }

    pub fn tests(&self, table: &Table, conditions: &[(usize, &Condition)]) -> Result<Vec<Test>> {
        let mut domains = Conditions::new(table).domains;
        for &(column, condition) in conditions {
            self.bind(|binder| binder.narrow(domains.of(column), condition))?;
        }
        domains.settle_without(ColumnMask(0), ColumnMask::ALL);
        Ok(domains.tests_of(ColumnMask::ALL).collect())
    }

    /// `None` unless the subquery, which a semi-join can stand for, picks its rows by constants alone.
    pub fn subquery_hint(&self, column: usize, subquery: usize, negated: bool) -> Option<Hint> {
        let is_fixed = |branch: &Branch| {
            branch.checks.is_empty()
                && matches!(&branch.anchors[..], [only] if is_constant(&only.step))
        };
        let branches = &self.plan.subqueries[subquery].branches;
        branches.iter().all(is_fixed).then_some(())?;
        let join = self.bind(|binder| binder.join_with(subquery)).ok()?;
        (!negated || join.selected.count() <= NEGATED_SEMI_JOINS_MAX).then(|| Hint {
            far: join.table,
            on: [(column, join.on[0].1)].into(),
            negated,
            filters: join.filters[..].into(),
        })
    }

    /// The same for a joined table.
    pub fn join_hint(&self, semi_join: &SemiJoinStep) -> Option<Hint> {
        is_constant(&semi_join.step).then_some(())?;
        let mut filters = Vec::new();
        (self.bind(|binder| binder.add_partners(&semi_join.step, &mut filters))).ok()?;
        Some(Hint {
            far: semi_join.step.table,
            on: semi_join.on.clone(),
            negated: false,
            filters: filters.into(),
        })
    }
}
