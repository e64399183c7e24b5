//! Sorts the conditions of one branch of a rule by how rows can be filed under them.
//!
//! - *Keys* are equalities, with constants or with the viewer's values.
//! - The *flag* is all else that is the same for every viewer.
//! - A *block list* takes rows from one viewer that it shows to all others.
//! - The *remainder* is what is left. No index can leave out the rows that it hides.

use crate::bind::Constants;
use crate::error::Result;
use crate::plan::{Branch, PlanStep, Subquery};
use crate::scalar::{is_float, present_type};
use crate::tree::{Condition, Set, Term};
use crate::{Catalog, Comparison, Exclusion, Flag, Guard, Plan};
use std::sync::Arc;
use worldkeep_schema::{ColumnMask, Identity, TableId, Type};

#[derive(Debug)]
pub(crate) struct Parts {
    /// All of it that is the same for every viewer. It has no tests.
    pub guard: Arc<Guard>,
    /// Whether some key comes from the viewer or from other rows.
    pub has_own_keys: bool,
    /// The columns by which a semi-join leads to its rows, and by which a viewer's partners are picked.
    pub looked_up: Vec<(TableId, ColumnMask)>,
}

impl Parts {
    pub fn of(
        catalog: &Catalog,
        plan: &Plan,
        branch: &Branch,
        revealed: ColumnMask,
    ) -> Result<Parts> {
        let step = branch.target.as_ref().expect("not a subquery");
        let (table, constants) = (catalog.table(step.table), Constants { catalog, plan });
        let (mut guard, mut has_own_keys, mut looked_up) = (Guard::default(), false, Vec::new());
        let (mut tested, mut hints, mut block_lists) = (Vec::new(), Vec::new(), Vec::new());
        for (column, condition) in &step.conditions {
            let mask = ColumnMask(1 << column);
            let semi_join = plan.as_semi_join(catalog, (step.table, *column), condition);
            looked_up.extend(semi_join.map(|_| (step.table, mask)));
            if is_block_list(plan, condition) {
                block_lists.push((mask, semi_join.is_some()));
            } else if let Some((subquery, negated)) = semi_join {
                if let Some(hint) = constants.subquery_hint(*column, subquery, negated) {
                    hints.push(hint);
                    continue;
                }
                guard.joined |= mask;
                if !negated {
                    guard.leading |= mask;
                    let branches = plan.subqueries[subquery].branches.iter();
                    let lasts = branches.filter_map(|branch| branch.anchors.last());
                    looked_up.extend(lasts.map(|last| keys_of(catalog, &last.step)));
                }
            } else if condition.is_fixing() && !is_float(present_type(table.column_type(*column))) {
                guard.gate.keys |= mask;
                has_own_keys |= !condition.is_constant();
            } else if condition.is_constant() {
                tested.push((*column, condition));
            } else {
                guard.compared |= mask;
            }
        }
        for semi_join in &branch.semi_joins {
            let columns = semi_join
                .on
                .iter()
                .map(|on| ColumnMask(1 << on.0))
                .collect();
            looked_up.push((step.table, columns));
            if let Some(hint) = constants.join_hint(semi_join) {
                hints.push(hint);
                continue;
            }
            guard.joined |= columns;
            guard.leading |= columns;
            looked_up.push(keys_of(catalog, &semi_join.step));
        }
        let has_checks = !(branch.anchors.is_empty() && branch.checks.is_empty());
        let is_not_viewer =
            |it: &Condition| *it == Condition::Compare(Comparison::NotEqual, Term::Viewer);
        let mut compared = step
            .conditions
            .iter()
            .filter(|it| guard.compared.contains(it.0));
        let is_open_to_others = !(has_own_keys || has_checks || guard.compared.is_empty())
            && guard.joined.is_empty()
            && compared
                .all(|it| is_not_viewer(&it.1) || it.1.is_constant() || is_block_list(plan, &it.1));
        guard.revealed = table.with_cells(revealed);
        let indexes = table.definition().indexes.iter();
        let indexed = ColumnMask::from_iter(indexes.map(|it| ColumnMask::of(&it.columns)));
        let is_present = Condition::Null { negated: true };
        if is_open_to_others
            && (revealed.is_empty() || !revealed.includes(indexed))
            && let [column] = Vec::from_iter(table.positions(guard.compared & !guard.gate.keys))[..]
        {
            guard.exclusion = Some(Exclusion {
                column,
                viewer: Identity::default(),
                steered: table.key_columns() | table.with_cells(indexed),
            });
            // It hides a NULL from everybody.
            let is_optional = matches!(table.column_type(column), Type::Option(_));
            tested.extend(is_optional.then_some((column, &is_present)));
        }
        // Where the viewer decides nothing else, a new account could read what a block list hides.
        if has_own_keys || has_checks || guard.has_remainder() && !is_open_to_others {
            for (column, is_semi_join) in block_lists {
                match is_semi_join {
                    true => guard.joined |= column,
                    false => guard.compared |= column,
                }
            }
        }
        // A value that fails a test is not among the keys that a binding opens.
        let keys = guard.gate.keys;
        tested.retain(|(column, _)| !keys.contains(*column));
        guard.compared = guard.compared & !keys;
        guard.leading |= keys;
        let is_looked_up = |(column, condition): &(usize, Condition)| {
            condition.has_subquery() && (keys | guard.compared).contains(*column)
        };
        guard.gate.may_lapse =
            has_checks || !guard.joined.is_empty() || step.conditions.iter().any(is_looked_up);
        let tests = [constants.tests(table, &tested)?, step.tests.clone()].concat();
        if tests.len() + hints.len() > 0 {
            let (tests, hints) = (tests.into(), hints.into());
            guard.gate.flag = Some(Arc::new(Flag { tests, hints }));
        }
        Ok(Parts {
            guard: Arc::new(guard),
            has_own_keys,
            looked_up,
        })
    }
}

pub(super) fn keys_of(catalog: &Catalog, step: &PlanStep) -> (TableId, ColumnMask) {
    (
        step.table,
        step.fixed() & !catalog.table(step.table).float_columns(),
    )
}

/// Whether it holds of every row for a viewer whom no row mentions. `<> :viewer` does too, but
/// is written to keep a secret from that one player.
fn is_block_list(plan: &Plan, condition: &Condition) -> bool {
    match condition {
        &Condition::In {
            set: Set::Subquery(subquery),
            negated,
        } => negated && is_viewers_own(&plan.subqueries[subquery]),
        _ => false,
    }
}

fn is_viewers_own(subquery: &Subquery) -> bool {
    (subquery.branches.iter()).all(|branch| branch.anchors.iter().any(|it| is_viewers(&it.step)))
}

pub(super) fn is_viewers(step: &PlanStep) -> bool {
    let mut conditions = step.conditions.iter();
    conditions.any(|(_, it)| *it == Condition::Compare(Comparison::Equal, Term::Viewer))
}
