//! A table's visibility rule, planned once as a query for the rows that it shows.

mod indexes;
mod parts;

pub(crate) use indexes::WantedIndex;
pub(crate) use parts::Parts;

use crate::error::Result;
use crate::plan::{Branch, Reader};
use crate::scalar::{is_float, present_type};
use crate::tree::{Condition, Set, Term};
use crate::{Catalog, Comparison, Plan, Table, parse};
use std::collections::BTreeSet;
use worldkeep_schema::{ColumnMask, TableId};

#[derive(Debug)]
pub(crate) struct Rule {
    pub plan: Plan,
    /// One for each of the plan's branches.
    pub shapes: Vec<Shape>,
    pub parts: Vec<Parts>,
    /// The columns on which a player's conditions may steer a search past hidden rows.
    pub revealed: ColumnMask,
    /// Whether it has a semi-join that no list of values could replace.
    pub has_joins: bool,
    /// The columns that must equal `:viewer`.
    pub viewers: ColumnMask,
    /// The tables in which a new row can end a permission.
    pub denying: BTreeSet<TableId>,
}

/// What one branch of a rule adds to a search, whatever the rows are that it reads.
#[derive(Clone, Debug, Default)]
pub(crate) struct Shape {
    pub equal: ColumnMask,
    pub tests: usize,
    /// Each semi-join's table, and whether a row has one partner there at most.
    pub semi_joins: Vec<(TableId, bool)>,
    /// Whether rows decide how many keys and ranges it opens, rather than its text alone.
    pub is_looked_up: bool,
    /// Whether all that it opens can be said as one set of conditions, in which no key comes twice.
    pub is_one_permit: bool,
}

impl Rule {
    pub fn new(catalog: &Catalog, table: &Table, text: &str) -> Result<Rule> {
        let (statement, revealed) = parse::rule(catalog, table, text)?;
        let plan = Plan::new(catalog, statement, Reader::Rule, &mut 0)?;
        let parts = plan
            .branches
            .iter()
            .map(|it| Parts::of(catalog, &plan, it, revealed));
        let viewers = plan.branches.iter().map(|branch| {
            let is_viewer = Condition::Compare(Comparison::Equal, Term::Viewer);
            let conditions = branch.target.iter().flat_map(|step| &step.conditions);
            let own = conditions.filter(|(_, condition)| *condition == is_viewer);
            own.fold(0, |mask, (column, _)| mask | 1 << column)
        });
        Ok(Rule {
            shapes: Vec::from_iter(plan.branches.iter().map(|b| Shape::of(catalog, &plan, b))),
            parts: parts.collect::<Result<_>>()?,
            revealed,
            denying: tables_under_not(&plan),
            has_joins: plan
                .branches
                .iter()
                .any(|branch| !branch.semi_joins.is_empty()),
            viewers: ColumnMask(viewers.reduce(|all, next| all & next).unwrap_or(0)),
            plan,
        })
    }

    /// The columns that every branch fixes.
    pub fn fixed(&self) -> ColumnMask {
        let masks = self.shapes.iter().map(|shape| shape.equal.0);
        ColumnMask(masks.reduce(|all, next| all & next).unwrap_or(0))
    }

    /// The columns that some branch fixes at NULL.
    pub fn nulls(&self) -> ColumnMask {
        let targets = self.plan.branches.iter().flat_map(|branch| &branch.target);
        ColumnMask(targets.fold(0, |mask, step| mask | step.nulls().0))
    }

    /// For each of its semi-joins, the far table and the columns whose values it looks up there.
    pub fn lookups<'r>(
        &'r self,
        catalog: &'r Catalog,
    ) -> impl Iterator<Item = (TableId, ColumnMask)> {
        let joins = self
            .plan
            .branches
            .iter()
            .flat_map(|branch| &branch.semi_joins);
        let joins = joins.map(|semi_join| {
            (
                &semi_join.step,
                semi_join.on.iter().fold(0, |m, on| m | 1 << on.1),
            )
        });
        let subqueries = self.plan.subqueries.iter().flat_map(|subquery| {
            let lasts = subquery.branches.iter().filter_map(|it| it.anchors.last());
            lasts.filter_map(|last| Some((&last.step, 1 << subquery.partners?.1)))
        });
        joins.chain(subqueries).map(|(step, joined): (_, u128)| {
            let table = catalog.table(step.table);
            let fixing = step.conditions.iter().filter(|(column, condition)| {
                condition.is_fixing()
                    && !condition.has_subquery()
                    && !is_float(present_type(table.column_type(*column)))
            });
            (
                step.table,
                ColumnMask(fixing.fold(joined, |m, (column, _)| m | 1 << column)),
            )
        })
    }
}

fn tables_under_not(plan: &Plan) -> BTreeSet<TableId> {
    let (mut tables, mut seen) = (BTreeSet::new(), BTreeSet::new());
    let mut unseen = Vec::from_iter(plan.branches.iter().map(|it| (it, false)));
    while let Some((branch, is_negated)) = unseen.pop() {
        let followed = branch.anchors.iter().map(|it| &it.step);
        tables.extend(followed.clone().filter(|_| is_negated).map(|it| it.table));
        let steps = followed
            .chain(&branch.target)
            .chain(branch.semi_joins.iter().map(|it| &it.step));
        let checks = (branch.anchors.iter().flat_map(|it| &it.checks)).chain(&branch.checks);
        let conditions = steps.flat_map(|it| &it.conditions).map(|it| &it.1);
        for condition in conditions.chain(checks.map(|it| &it.condition)) {
            if let Condition::In {
                set: Set::Subquery(subquery),
                negated,
            } = *condition.inner()
                && seen.insert((subquery, is_negated || negated))
            {
                let branches = plan.subqueries[subquery].branches.iter();
                unseen.extend(branches.map(|it| (it, is_negated || negated)));
            }
        }
    }
    tables
}

impl Shape {
    fn of(catalog: &Catalog, plan: &Plan, branch: &Branch) -> Shape {
        let step = branch.target.as_ref().expect("not a subquery");
        let mut shape = Shape {
            tests: step.tests.len(),
            ..Shape::default()
        };
        let semi_join = |far, known| (far, catalog.table(far).is_identified_by(ColumnMask(known)));
        for (column, condition) in &step.conditions {
            let ty = present_type(catalog.table(step.table).column_type(*column));
            if let Some((subquery, _)) =
                plan.as_semi_join(catalog, (step.table, *column), condition)
            {
                let (far, output) = plan.subqueries[subquery].partners.expect("a semi-join");
                shape.semi_joins.push(semi_join(far, 1 << output));
                continue;
            }
            if condition.is_fixing() && !is_float(ty) {
                shape.equal.0 |= 1 << column;
            } else {
                shape.tests += 1;
            }
        }
        for joined in &branch.semi_joins {
            let fixed = joined.step.fixed().0 & !joined.step.nulls().0;
            let known = (joined.on.iter()).fold(fixed, |m, on| m | 1 << on.1);
            shape.semi_joins.push(semi_join(joined.step.table, known));
            shape.tests += joined
                .step
                .conditions
                .iter()
                .filter(|c| !c.1.is_fixing())
                .count();
        }
        let steps = branch
            .semi_joins
            .iter()
            .map(|semi_join| &semi_join.step)
            .chain([step]);
        let conditions = steps.flat_map(|step| &step.conditions).map(|it| &it.1);
        let mut conditions = conditions.chain(branch.checks.iter().map(|atom| &atom.condition));
        shape.is_looked_up = !branch.anchors.is_empty() || conditions.any(Condition::has_subquery);
        shape.is_one_permit = branch.anchors.is_empty()
            || shape.equal.0.count_ones() <= 1 && shape.tests + shape.semi_joins.len() == 0;
        shape
    }
}
