//! Splits a query at its `OR`s, and decides in each branch what part each table plays.
//!
//! - The *target* is the table whose rows are returned.
//! - An *anchor* is read when the query is bound, and its values become constants. The query is
//!   bound again when they change. This suits the few rows that a view follows.
//! - A *link* is joined to the target by indexed equality and stays in the selection, so that all
//!   who watch it share the work. This suits joins of many rows to many.

use crate::conjunction::{ATOMS_MAX, multiply_out, size};
use crate::error::{Result, unsupported};
use crate::scalar::{is_float, present_type};
use crate::tree::{Atom, Body, Condition, Parameter, Statement, Term};
use crate::{Catalog, Comparison, Order, Table, Test};
use worldkeep_schema::{ColumnMask, TableId};

#[derive(Debug)]
pub struct Plan {
    table: TableId,
    columns: ColumnMask,
    tables_read: Vec<TableId>,
    order: Option<Order>,
    atoms: usize,
    pub(crate) limit: Option<Term>,
    pub(crate) branches: Vec<Branch>,
    pub(crate) subqueries: Vec<(Vec<Branch>, Term)>,
    pub(crate) parameters: Vec<Parameter>,
}

/// Conditions that must all hold.
#[derive(Debug)]
pub(crate) struct Branch {
    /// Those that mention no table.
    pub checks: Vec<Atom>,
    pub anchors: Vec<Anchor>,
    /// A subquery has none: all its tables are anchors.
    pub target: Option<Step>,
    pub links: Vec<LinkStep>,
}

/// The conditions on one table, given the anchors before it.
#[derive(Debug)]
pub(crate) struct Step {
    pub table: TableId,
    /// Sorted by column.
    pub conditions: Vec<(usize, Condition)>,
    pub tests: Vec<Test>,
}

#[derive(Debug)]
pub(crate) struct Anchor {
    pub source: usize,
    pub step: Step,
    /// Conditions that no filter can hold, tried on each row.
    pub checks: Vec<Atom>,
    /// The columns whose values are needed.
    pub used: ColumnMask,
}

#[derive(Debug)]
pub(crate) struct LinkStep {
    pub on: Box<[(usize, usize)]>,
    pub step: Step,
}

impl Plan {
    pub(crate) fn new(catalog: &Catalog, statement: Statement) -> Result<Plan> {
        let mut atoms_left = ATOMS_MAX;
        let mut plan = |body: &Body, target, output| {
            let conjunctions = multiply_out(&body.predicate, atoms_left)?;
            atoms_left -= size(&conjunctions);
            let tables: Vec<_> = body.sources.iter().map(|&id| catalog.table(id)).collect();
            let branches = conjunctions.into_iter().map(|conjunction| Planner {
                tables: &tables,
                atoms: conjunction.atoms,
                joined: conjunction.joined,
                target,
                known: 0,
            });
            branches
                .map(|planner| planner.branch(output))
                .collect::<Result<Vec<_>>>()
        };
        let branches = plan(&statement.body, Some(statement.target), None)?;
        let mut subqueries = Vec::new();
        let mut tables_read = statement.body.sources.clone();
        for subquery in &statement.subqueries {
            let branches = plan(&subquery.body, None, Some(&subquery.output))?;
            subqueries.push((branches, subquery.output.clone()));
            tables_read.extend(&subquery.body.sources);
        }
        let table = statement.body.sources[statement.target];
        let ordered = !statement.order.is_empty();
        Ok(Plan {
            table,
            columns: statement.columns,
            tables_read,
            atoms: ATOMS_MAX - atoms_left,
            order: ordered.then(|| Order::new(catalog.table(table), &statement.order)),
            limit: statement.limit,
            branches,
            subqueries,
            parameters: statement.parameters,
        })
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

    pub fn order(&self) -> Option<&Order> {
        self.order.as_ref()
    }

    /// Its conditions, with its rules added and its `OR`s multiplied out.
    pub fn atoms(&self) -> usize {
        self.atoms
    }

    /// Roughly the memory that it takes, if its text was `text_length` bytes long.
    pub fn bytes(&self, text_length: usize) -> usize {
        // A list such as `1,2,3` makes a term of every two bytes.
        self.atoms * size_of::<Branch>() + text_length / 2 * size_of::<Term>()
    }

    pub(crate) fn filtered_columns(&self) -> ColumnMask {
        let targets = self.branches.iter().flat_map(|branch| &branch.target);
        let conditions = targets.flat_map(|step| &step.conditions);
        ColumnMask(conditions.fold(0, |mask, (column, _)| mask | 1 << column))
    }
}

/// Plans one branch, using up its atoms.
struct Planner<'a> {
    tables: &'a [&'a Table],
    atoms: Vec<&'a Atom>,
    target: Option<usize>,
    /// The sources of this branch, one bit each.
    joined: u32,
    /// The anchors so far.
    known: u32,
}

impl<'a> Planner<'a> {
    fn branch(mut self, output: Option<&Term>) -> Result<Branch> {
        let mut used = vec![0; self.tables.len()];
        let mut uses = |term: &Term| {
            term.for_each_column(&mut |column| used[column.source] |= 1 << column.position);
        };
        output.into_iter().for_each(&mut uses);
        let checks = self.take_atoms(0).into_iter().cloned().collect();
        let mut anchors = Vec::new();
        while let Some(source) = self.next_anchor() {
            let (step, checks) = self.step(source);
            self.known |= 1 << source;
            (checks.iter().flat_map(Atom::terms)).for_each(&mut uses);
            anchors.push((source, step, checks));
        }
        let mut links = Vec::new();
        for source in self.undecided() {
            let on = self.link_columns(source).expect("all others are anchors");
            let both = self
                .target
                .iter()
                .fold(1 << source, |bits, t| bits | 1 << t);
            self.atoms.retain(|atom| atom.sources() != both);
            let step = self.filter_step(source)?;
            links.push(LinkStep { on, step });
        }
        let target = self.target.map(|t| self.filter_step(t)).transpose()?;
        assert!(self.atoms.is_empty(), "every condition has its place");
        let steps = anchors.iter().map(|(_, step, _)| step).chain(&target);
        for step in steps.chain(links.iter().map(|link| &link.step)) {
            let operands = step.conditions.iter().filter_map(|(_, c)| c.operand());
            operands.for_each(&mut uses);
        }
        let anchor = |(source, step, checks)| Anchor {
            source,
            step,
            checks,
            used: ColumnMask(used[source]),
        };
        Ok(Branch {
            checks,
            anchors: anchors.into_iter().map(anchor).collect(),
            target,
            links,
        })
    }

    fn undecided(&self) -> Vec<usize> {
        let is_open = |&source: &usize| {
            Some(source) != self.target && (self.joined & !self.known) >> source & 1 == 1
        };
        (0..self.tables.len()).filter(is_open).collect()
    }

    /// A table with one matching row at most, or only the viewer's own; else the most searchable of those that cannot be links.
    fn next_anchor(&self) -> Option<usize> {
        let sources = self.undecided();
        let few = |&&source: &&usize| {
            let table = self.tables[source];
            table.is_identified_by(self.fixed(source)) || table.is_indexed_by(self.viewers(source))
        };
        sources.iter().find(few).copied().or_else(|| {
            let unlinked = sources.iter().filter(|&&s| self.link_columns(s).is_none());
            unlinked.copied().min_by_key(|&source| {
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
        ColumnMask(fixing.fold(0, |mask, (column, _)| mask | 1 << column))
    }

    /// The columns of `source` that must equal `:viewer`.
    fn viewers(&self, source: usize) -> ColumnMask {
        let conditions = self.atoms.iter().filter_map(|atom| atom.about(source));
        let own =
            conditions.filter(|(_, c)| *c == Condition::Compare(Comparison::Equal, Term::Viewer));
        ColumnMask(own.fold(0, |mask, (column, _)| mask | 1 << column))
    }

    /// How `source` joins the target, if it can be a link.
    fn link_columns(&self, source: usize) -> Option<Box<[(usize, usize)]>> {
        let target = self.target?;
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
            term.sources() & !self.known == 0
                || matches!(term, Term::Column(c) if c.source == source)
        })
    }

    /// Takes the atoms that mention only anchors and `sources`.
    fn take_atoms(&mut self, sources: u32) -> Vec<&'a Atom> {
        let ready = |atom: &mut &Atom| atom.sources() & !(self.known | sources) == 0;
        self.atoms.extract_if(.., ready).collect()
    }

    /// The filter on `source`, and the conditions on it that a filter cannot hold.
    fn step(&mut self, source: usize) -> (Step, Vec<Atom>) {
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
                Some(about) if self.is_filter(source, &about.1) => conditions.push(about),
                _ => checks.push(atom.clone()),
            }
        }
        conditions.sort_by_key(|(column, _)| *column);
        let step = Step {
            table: self.tables[source].id(),
            conditions,
            tests,
        };
        (step, checks)
    }

    fn filter_step(&mut self, source: usize) -> Result<Step> {
        match self.step(source) {
            (step, checks) if checks.is_empty() => Ok(step),
            _ => Err(unsupported(format!(
                "a column of `{}` must stand alone on its side of a comparison: \
                 write `x < :a - 1`, not `x + 1 < :a`",
                self.tables[source].name()
            ))),
        }
    }
}
