//! Splits a query at its `OR`s, and decides in each branch what part each table plays.
//!
//! - The *target* is the table whose rows are returned.
//! - An *anchor* is read when the query is bound, and its values become constants. The query is
//!   bound again when they change. This suits the few rows that a view follows.
//! - A *link* is joined to the target by indexed equality and stays in the selection, so that all
//!   who watch it share the work. This suits joins of many rows to many.
//!
//! The tables that a rule joins are placed first, as anchors before the table that has the rule or
//! as its links. So a table's step yields only rows that the viewer may see, and nothing that the
//! player wrote is ever tried on, or follows from, a hidden row.

use crate::conjunction::{ATOMS_MAX, multiply_out, size};
use crate::error::{Result, unsupported};
use crate::scalar::{is_float, present_type};
use crate::tree::{Atom, Body, Condition, Parameter, Statement, Term};
use crate::{Catalog, Comparison, Order, Table, Test};
use std::collections::BTreeSet;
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
    /// As in [`Statement::quoted_names`].
    pub(crate) quoted_names: BTreeSet<String>,
}

/// Conditions that must all hold.
#[derive(Debug)]
pub(crate) struct Branch {
    /// Those that mention no table.
    pub checks: Vec<Atom>,
    pub anchors: Vec<Anchor>,
    /// A subquery has none: all its tables are anchors.
    pub target: Option<Step>,
    /// The target's. Those of its rule come first.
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
    /// Those of its rule.
    pub links: Vec<LinkStep>,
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
        let mut plan = |body: &Body, target: Option<usize>, output| {
            let conjunctions = multiply_out(&body.predicate, atoms_left)?;
            atoms_left -= size(&conjunctions);
            let tables: Vec<_> = body.sources.iter().map(|&id| catalog.table(id)).collect();
            let branches = conjunctions.into_iter().map(|conjunction| Planner {
                tables: &tables,
                atoms: conjunction.atoms,
                undecided: conjunction.joined & !target.map_or(0, |target| 1 << target),
                target,
                known: 0,
                with_links: 0,
            });
            branches
                .map(|planner| planner.branch(&body.rules, output))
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
            quoted_names: statement.quoted_names,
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
    /// The sources of this branch that have no part yet, one bit each.
    undecided: u32,
    /// The anchors so far.
    known: u32,
    /// The sources whose rules link to others. A link has no links, so they cannot be one.
    with_links: u32,
}

/// The parts of the tables that one source's rule joins.
#[derive(Default)]
struct Guard {
    anchors: Vec<Anchor>,
    links: Vec<LinkStep>,
}

impl Branch {
    /// Tells each anchor which of its columns are needed.
    fn note_uses(&mut self, output: Option<&Term>) {
        let anchors = self.anchors.iter();
        let links = (anchors.clone().flat_map(|anchor| &anchor.links)).chain(&self.links);
        let steps = (anchors.clone().map(|anchor| &anchor.step))
            .chain(&self.target)
            .chain(links.map(|link| &link.step));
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

impl<'a> Planner<'a> {
    fn branch(mut self, rules: &[(usize, u32)], output: Option<&Term>) -> Result<Branch> {
        let checks = self.take_atoms(0).into_iter().cloned().collect();
        let mut guards = Vec::from_iter(self.tables.iter().map(|_| Guard::default()));
        for &(source, joined) in rules {
            guards[source] = self.guard(source, joined)?;
        }
        let mut followed = Vec::new();
        while let Some(source) = self.next_anchor(u32::MAX, self.target) {
            let guard = std::mem::take(&mut guards[source]);
            followed.extend(guard.anchors);
            followed.push(self.anchor(source, guard.links));
        }
        let (mut anchors, mut links) = (Vec::new(), Vec::new());
        for guard in guards {
            anchors.extend(guard.anchors);
            links.extend(guard.links);
        }
        anchors.extend(followed);
        if let Some(target) = self.target {
            links.extend(self.links(u32::MAX, target)?);
        }
        let target = self.target.map(|t| self.filter_step(t)).transpose()?;
        assert!(self.atoms.is_empty(), "every condition has its place");
        let mut branch = Branch {
            checks,
            anchors,
            target,
            links,
        };
        branch.note_uses(output);
        Ok(branch)
    }

    /// Places the sources that the rule of `guarded` joins, as if `guarded` were the target.
    fn guard(&mut self, guarded: usize, joined: u32) -> Result<Guard> {
        let mut anchors = Vec::new();
        while let Some(source) = self.next_anchor(joined, Some(guarded)) {
            anchors.push(self.anchor(source, Vec::new()));
        }
        let links = self.links(joined, guarded)?;
        self.with_links |= u32::from(!links.is_empty()) << guarded;
        Ok(Guard { anchors, links })
    }

    fn anchor(&mut self, source: usize, links: Vec<LinkStep>) -> Anchor {
        let (step, checks) = self.step(source);
        self.known |= 1 << source;
        self.undecided &= !(1 << source);
        Anchor {
            source,
            step,
            links,
            checks,
            used: ColumnMask(0),
        }
    }

    /// Links to `near` those of `among` that did not become anchors.
    fn links(&mut self, among: u32, near: usize) -> Result<Vec<LinkStep>> {
        let mut links = Vec::new();
        for source in self.undecided(among) {
            let on = (self.link_columns(near, source)).expect("all others are anchors");
            let both = 1 << source | 1 << near;
            self.atoms.retain(|atom| atom.sources() != both);
            self.undecided &= !(1 << source);
            let step = self.filter_step(source)?;
            links.push(LinkStep { on, step });
        }
        Ok(links)
    }

    fn undecided(&self, among: u32) -> Vec<usize> {
        let is_open = |source: &usize| (self.undecided & among) >> source & 1 == 1;
        (0..self.tables.len()).filter(is_open).collect()
    }

    /// A table with one matching row at most, or only the viewer's own; else the most searchable of
    /// those that cannot be links of `near`.
    fn next_anchor(&self, among: u32, near: Option<usize>) -> Option<usize> {
        let sources = self.undecided(among);
        let few = |&&source: &&usize| {
            let table = self.tables[source];
            table.is_identified_by(self.fixed(source)) || table.is_indexed_by(self.viewers(source))
        };
        sources.iter().find(few).copied().or_else(|| {
            let is_unlinked = |&&s: &&usize| near.and_then(|n| self.link_columns(n, s)).is_none();
            let unlinked = sources.iter().filter(is_unlinked);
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

    /// How `source` joins `target`, if it can be its link.
    fn link_columns(&self, target: usize, source: usize) -> Option<Box<[(usize, usize)]>> {
        if self.with_links >> source & 1 == 1 {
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
