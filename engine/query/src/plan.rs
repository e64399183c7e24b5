//! Splits a query at its `OR`s, and decides in each branch what part each table plays.
//!
//! - The *target* is the table whose rows are returned.
//! - An *anchor* is read when the query is bound, and its values become constants. The query is
//!   bound again when they change. This suits the few rows that a view follows.
//! - A *semi-join* is joined to the target by indexed equality and stays in the selection, so that all
//!   who watch it share the work. This suits joins of many rows to many.
//!
//! A subquery after `IN` becomes a semi-join too, unless it yields only a few values or the viewer's own.
//!
//! Visibility rules are planned apart, and binding narrows each step by its table's rule. So a step
//! yields only rows that the viewer may see, and nothing that the player wrote follows from any other.

mod across_indexes;
mod bytes;
mod planner;

pub(crate) use bytes::PlanBytes;

use crate::conjunction::{ATOMS_MAX, multiply_out, size};
use crate::error::Result;
use crate::rule::Rule;
use crate::scalar::{is_float, present_type};
use crate::tree::{Atom, Body, Condition, Parameter, Set, Statement, Term};
use crate::{Catalog, ColumnsRead, Order, Test};
use planner::Planner;
use std::collections::BTreeSet;
use std::sync::Arc;
use worldkeep_schema::{ColumnMask, TableId, Type};

/// A short text can multiply out into many conditions, each as costly as reading this many rows.
const WORK_PER_ATOM: usize = 24;

#[derive(Debug)]
pub struct Plan {
    table: TableId,
    columns: ColumnMask,
    tables_read: Vec<TableId>,
    columns_read: ColumnsRead,
    order: Option<Order>,
    count: Option<String>,
    bytes: usize,
    reader: Reader,
    hides_rows: bool,
    /// Of the tables that it names. A rule has none, and nor has an administrator's query.
    rules: Vec<(TableId, Arc<Rule>)>,
    pub(crate) limit: Option<Term>,
    pub(crate) branches: Vec<Branch>,
    pub(crate) subqueries: Vec<Subquery>,
    pub(crate) parameters: Vec<Parameter>,
    /// As in [`Statement::quoted_names`].
    pub(crate) quoted_names: BTreeSet<String>,
}

/// Whose query it is. Only a player's is subject to rules.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) enum Reader {
    Player,
    Admin,
    Rule,
}

#[derive(Debug)]
pub(crate) struct Subquery {
    pub branches: Vec<Branch>,
    pub output: Term,
    /// The table and the column of its output, if that can be the far side of a semi-join. The last
    /// anchor of each branch then holds the partners.
    pub partners: Option<(TableId, usize)>,
}

/// Conditions that must all hold.
#[derive(Debug)]
pub(crate) struct Branch {
    /// Those that mention no table.
    pub checks: Vec<Atom>,
    pub anchors: Vec<Anchor>,
    /// A subquery has none: all its tables are anchors.
    pub target: Option<PlanStep>,
    /// The target's.
    pub semi_joins: Vec<SemiJoinStep>,
}

/// The conditions on one table, given the anchors before it.
#[derive(Debug)]
pub(crate) struct PlanStep {
    pub table: TableId,
    /// Sorted by column.
    pub conditions: Vec<(usize, Condition)>,
    pub tests: Vec<Test>,
}

#[derive(Debug)]
pub(crate) struct Anchor {
    pub source: usize,
    pub step: PlanStep,
    /// Whether its rows are picked by a unique key, or by `:viewer`.
    pub is_narrow: bool,
    /// Conditions that no filter can hold, tried on each row.
    pub checks: Vec<Atom>,
    /// The columns whose values are needed.
    pub used: ColumnMask,
}

#[derive(Debug)]
pub(crate) struct SemiJoinStep {
    pub on: Box<[(usize, usize)]>,
    pub step: PlanStep,
}

impl Plan {
    /// Adds to `work` as it goes, so that a plan which fails is paid for too.
    pub(crate) fn new(
        catalog: &Catalog,
        statement: Statement,
        reader: Reader,
        work: &mut usize,
    ) -> Result<Plan> {
        let bodies = statement.subqueries.iter().map(|subquery| &subquery.body);
        let named = std::iter::once(&statement.body).chain(bodies);
        let named = BTreeSet::from_iter(named.flat_map(|body| body.sources.iter().copied()));
        let (mut rules, mut tables_read) = (Vec::new(), Vec::from_iter(named.clone()));
        let mut columns_read = statement.read;
        for id in named.into_iter().filter(|_| reader == Reader::Player) {
            if let Some(rule) = catalog.table(id).rule()? {
                tables_read.extend(rule.plan.tables_read());
                columns_read.add_rule(&rule.plan.columns_read);
                rules.push((id, rule));
            }
        }
        let (mut atoms_left, mut bytes) = (ATOMS_MAX, statement.bytes);
        let names = statement
            .parameters
            .iter()
            .map(|it| &it.name)
            .chain(&statement.quoted_names);
        bytes.add(names.map(|it| size_of::<Parameter>() + it.len()).sum())?;
        let mut plan = |body: &Body, target: Option<usize>, output| {
            let conjunctions = multiply_out(&body.predicate, atoms_left, work);
            let conjunctions = conjunctions.inspect_err(|_| *work += atoms_left * WORK_PER_ATOM)?;
            atoms_left -= size(&conjunctions);
            for conjunction in &conjunctions {
                let tables = conjunction.joined.count_ones() as usize;
                let atoms: usize = conjunction.atoms.iter().map(|it| it.bytes()).sum();
                bytes.add(size_of::<Branch>() + tables * size_of::<Anchor>() + atoms)?;
            }
            // Each branch looks at all its other tables to choose each next one.
            let choices = conjunctions
                .iter()
                .map(|it| it.joined.count_ones().saturating_sub(1).pow(2) as usize);
            *work += size(&conjunctions) * WORK_PER_ATOM + choices.sum::<usize>();
            let tables: Vec<_> = body.sources.iter().map(|&id| catalog.table(id)).collect();
            let branches = conjunctions.into_iter().map(|conjunction| Planner {
                tables: &tables,
                rules: &rules,
                atoms: conjunction.atoms,
                undecided: conjunction.joined & !target.map_or(0, |target| 1 << target),
                target,
                known: 0,
            });
            (branches.map(|planner| planner.branch(output))).collect::<Result<Vec<_>>>()
        };
        let branches = plan(&statement.body, Some(statement.target), None)?;
        let mut subqueries = Vec::new();
        for subquery in &statement.subqueries {
            let branches = plan(&subquery.body, None, Some(&subquery.output))?;
            subqueries.push(Subquery {
                partners: partners_of(catalog, (reader, &rules), &branches, &subquery.output),
                output: subquery.output.clone(),
                branches,
            });
        }
        let table = statement.body.sources[statement.target];
        let ordered = !statement.order.is_empty();
        let mut plan = Plan {
            table,
            columns: statement.columns,
            tables_read,
            bytes: bytes.count + columns_read.bytes(),
            columns_read,
            reader,
            hides_rows: false,
            rules,
            order: ordered.then(|| Order::new(catalog.table(table), &statement.order)),
            limit: statement.limit,
            count: statement.count,
            branches,
            subqueries,
            parameters: statement.parameters,
            quoted_names: statement.quoted_names,
        };
        plan.hides_rows = plan.branches.iter().any(|branch| {
            let mut tables = plan.joined_tables(catalog, branch).chain([table]);
            tables.any(|table| plan.rule(table).is_some())
        });
        Ok(plan)
    }

    /// Whether finding the rows that it returns may meet rows that the viewer must not know of.
    #[inline]
    pub fn hides_rows(&self) -> bool {
        self.hides_rows
    }

    #[inline]
    pub fn has_rules(&self) -> bool {
        !self.rules.is_empty()
    }

    /// Whether it reads another table than its own, whose rule has a remainder.
    pub fn joins_a_remainder(&self) -> bool {
        let others = self.rules.iter().filter(|it| it.0 != self.table);
        (others.flat_map(|it| &it.1.parts)).any(|it| it.guard.has_remainder())
    }

    #[inline]
    pub(crate) fn rule(&self, table: TableId) -> Option<&Rule> {
        rule_of(&self.rules, table)
    }

    /// The subquery of a condition on `column` of `near`, if a semi-join can stand for it. Also whether
    /// the condition is negated.
    pub(crate) fn as_semi_join(
        &self,
        catalog: &Catalog,
        (near, column): (TableId, usize),
        condition: &Condition,
    ) -> Option<(usize, bool)> {
        let (subquery, negated) = self.as_search(catalog, condition)?;
        let near = catalog.table(near);
        let ty = near.column_type(column);
        // A rule's semi-join is shared by all, so it is worth a pass over the table when it changes.
        let finds_rows = near.holds_events() || near.is_indexed_by(ColumnMask(1 << column));
        let is_exact = !is_float(present_type(ty));
        (is_exact && (finds_rows || self.reader == Reader::Rule)).then_some((subquery, negated))
    }

    /// The same if a search of the subquery's table for one value can stand for it.
    pub(crate) fn as_search(
        &self,
        catalog: &Catalog,
        condition: &Condition,
    ) -> Option<(usize, bool)> {
        let &Condition::In {
            set: Set::Subquery(subquery),
            negated,
        } = condition
        else {
            return None;
        };
        let (far, column) = self.subqueries[subquery].partners?;
        // One NULL among its values would decide for every row.
        (!(negated && is_optional(catalog.table(far).column_type(column))))
            .then_some((subquery, negated))
    }

    /// The tables that a branch's target is joined to, by joins or by subqueries.
    pub(crate) fn joined_tables(
        &self,
        catalog: &Catalog,
        branch: &Branch,
    ) -> impl Iterator<Item = TableId> {
        let conditions = branch.target.iter().flat_map(|step| &step.conditions);
        let subqueries = conditions.filter_map(|(column, condition)| {
            let (subquery, _) = self.as_semi_join(catalog, (self.table, *column), condition)?;
            Some(self.subqueries[subquery].partners?.0)
        });
        (branch
            .semi_joins
            .iter()
            .map(|semi_join| semi_join.step.table))
        .chain(subqueries)
    }

    /// The table whose rows are returned.
    pub fn table(&self) -> TableId {
        self.table
    }

    /// The chosen columns, with the key.
    pub fn columns(&self) -> ColumnMask {
        self.columns
    }

    /// Every table that the result depends on, through rules too. May repeat.
    pub fn tables_read(&self) -> &[TableId] {
        &self.tables_read
    }

    pub fn columns_read(&self) -> &ColumnsRead {
        &self.columns_read
    }

    pub fn order(&self) -> Option<&Order> {
        self.order.as_ref()
    }

    /// Set if it returns only how many rows there are: the name of that column.
    #[inline]
    pub fn count(&self) -> Option<&str> {
        self.count.as_deref()
    }

    /// Roughly the memory that it takes.
    pub fn bytes(&self) -> usize {
        self.bytes
    }
}

fn is_optional(ty: &Type) -> bool {
    matches!(ty, Type::Option(_))
}

#[inline]
fn rule_of(rules: &[(TableId, Arc<Rule>)], table: TableId) -> Option<&Rule> {
    (rules.iter()).find_map(|(other, rule)| (*other == table).then_some(&**rule))
}

/// See [`Subquery::partners`].
fn partners_of(
    catalog: &Catalog,
    (reader, rules): (Reader, &[(TableId, Arc<Rule>)]),
    branches: &[Branch],
    output: &Term,
) -> Option<(TableId, usize)> {
    let Term::Column(column) = output else {
        return None;
    };
    let lasts = branches.iter().map(|branch| branch.anchors.last());
    let lasts: Vec<&Anchor> = lasts.collect::<Option<_>>()?;
    let table = catalog.table(lasts.first()?.step.table);
    let can_be_partners = |last: &&Anchor| {
        last.source == column.source
            && last.checks.is_empty()
            // The views index a rule's list by themselves.
            && (reader == Reader::Rule || table.finds_by(column.position, last.step.fixed()))
    };
    let is_semi_join = lasts.iter().all(can_be_partners)
        && !lasts.iter().all(|last| last.is_narrow)
        && !is_float(present_type(table.column_type(column.position)))
        && rule_of(rules, table.id()).is_none_or(|rule| !rule.has_joins);
    is_semi_join.then_some((table.id(), column.position))
}

impl Subquery {
    /// Its partners' table and column, if no index of that table finds them.
    pub fn unindexed_partners(&self, catalog: &Catalog) -> Option<(TableId, usize)> {
        let mut lasts = self
            .branches
            .iter()
            .filter_map(|branch| branch.anchors.last());
        self.partners.filter(|&(table, column)| {
            lasts.any(|last| !catalog.table(table).finds_by(column, last.step.fixed()))
        })
    }
}

impl PlanStep {
    /// The columns that must equal a constant, or one of several.
    pub fn fixed(&self) -> ColumnMask {
        let fixing = self.conditions.iter().filter(|(_, c)| c.is_fixing());
        ColumnMask(fixing.fold(0, |mask, (column, _)| mask | 1 << column))
    }

    /// The columns that it fixes at NULL, which picks no one row even in a unique index.
    pub fn nulls(&self) -> ColumnMask {
        let nulls =
            (self.conditions.iter()).filter(|(_, c)| *c == Condition::Null { negated: false });
        ColumnMask(nulls.fold(0, |mask, (column, _)| mask | 1 << column))
    }
}

impl Branch {
    /// Tells each anchor which of its columns are needed.
    fn note_uses(&mut self, output: Option<&Term>) {
        let anchors = self.anchors.iter();
        let steps = (anchors.clone().map(|anchor| &anchor.step))
            .chain(&self.target)
            .chain(self.semi_joins.iter().map(|semi_join| &semi_join.step));
        let operands = (steps.flat_map(|step| &step.conditions)).filter_map(|(_, c)| c.operand());
        let checked = (anchors.flat_map(|anchor| &anchor.checks)).flat_map(Atom::terms);
        let mut used = Vec::new();
        for term in operands.chain(checked).chain(output) {
            term.for_each_column(&mut |column| used.push(column));
        }
        for anchor in &mut self.anchors {
            let own = used.iter().filter(|column| column.source == anchor.source);
            anchor.used = ColumnMask(own.fold(0, |mask, column| mask | 1 << column.position));
        }
    }
}
