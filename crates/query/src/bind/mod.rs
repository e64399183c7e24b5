//! Binds a plan for one viewer: reads its anchors, and puts constants in place of all else.

mod arguments;
mod domain;

pub(crate) use arguments::scalar_of;

use crate::error::{Result, invalid, too_large};
use crate::plan::{Anchor, Branch, LinkStep, Step};
use crate::tree::{Atom, Condition, Overflow, Set, Term};
use crate::{Catalog, Filter, Link, Order, Plan, Scalar, Selection, Table};
use arguments::Arguments;
use domain::{Domain, Domains};
use smallvec::SmallVec;
use worldkeep_protocol::QueryError;
use worldkeep_schema::{ColumnMask, Identity, Type, Value};

/// The most selections that one query may bind to.
pub const SELECTIONS_MAX: usize = 4096;
/// Bounds the time and the memory of one binding. A step is about one value handled.
const STEPS_MAX: usize = 100_000;
/// Selections are compared in pairs, to drop those within another, only if they are this few.
const PRUNED_MAX: usize = 32;
/// A cell and its neighbours.
const SELECTIONS_EXPECTED: usize = 9;

pub type AnchorRows<'r> = SmallVec<[&'r [u8]; 2]>;

/// Where a binding reads the rows that it follows.
pub trait Anchors<'r> {
    /// The rows of `selection`. The binding stands until a row enters or leaves them, or one of
    /// them changes in a column of `used`.
    fn read(&mut self, selection: Selection, used: ColumnMask) -> Result<AnchorRows<'r>>;

    /// Hears of the work that binding took, in values handled, whether or not it succeeded.
    fn charge(&mut self, steps: usize);
}

/// What a query means to one viewer at one offset.
#[derive(Debug)]
pub struct Bound {
    /// The result is their union. They may overlap or repeat.
    pub selections: Vec<Selection>,
    /// `LIMIT`, and the order in which it applies: the key's, if the query gave none.
    pub limit: Option<(usize, Order)>,
}

fn too_many_selections() -> QueryError {
    too_large(format!(
        "the query picks rows by over {SELECTIONS_MAX} separate keys or ranges"
    ))
}

impl Plan {
    /// `catalog` must agree, on the tables that this plan reads, with the one that made it.
    pub fn bind<'r>(
        &self,
        catalog: &Catalog,
        parameters: &[(impl AsRef<str>, Value)],
        viewer: Identity,
        anchors: &mut dyn Anchors<'r>,
    ) -> Result<Bound> {
        anchors.charge(parameters.len());
        let arguments = &self.arguments(parameters)?;
        let mut binder = Binder {
            catalog,
            arguments,
            viewer,
            anchors,
            subqueries: Vec::with_capacity(self.subqueries.len()),
            rows: SmallVec::new(),
            steps: 0,
            scratch: Vec::new(),
        };
        let bound = self.bind_with(&mut binder);
        binder.anchors.charge(binder.steps);
        bound
    }

    fn bind_with(&self, binder: &mut Binder) -> Result<Bound> {
        let table = binder.catalog.table(self.table());
        let limit = (self.limit.as_ref().map(|limit| binder.limit(limit))).transpose()?;
        let limit = limit.map(|n| {
            (
                n,
                self.order()
                    .cloned()
                    .unwrap_or_else(|| Order::new(table, &[])),
            )
        });
        for (branches, output) in &self.subqueries {
            let mut values = Vec::new();
            binder.branches(branches, &mut |binder, _| {
                values.push(binder.value(output)?);
                Ok(())
            })?;
            binder.subqueries.push(values);
        }
        let mut selections = Vec::with_capacity(SELECTIONS_EXPECTED);
        binder.branches(&self.branches, &mut |binder, branch| {
            binder.select(branch, &mut selections)
        })?;
        if self.branches.len() > 1 && selections.len() <= PRUNED_MAX {
            prune(&mut selections, table);
        }
        Ok(Bound { selections, limit })
    }
}

/// A rule's `OR` often yields a selection within another, which would only cost time.
fn prune(selections: &mut Vec<Selection>, table: &Table) {
    for n in (0..selections.len()).rev() {
        let mut others = selections.iter().enumerate().filter(|&(m, _)| m != n);
        if others.any(|(_, other)| selections[n].is_within(other, table)) {
            selections.remove(n);
        }
    }
}

/// The steps that it takes to copy `values`.
fn weight(values: &[Scalar]) -> usize {
    values.iter().map(Scalar::bytes).sum::<usize>() / size_of::<Scalar>()
}

struct Binder<'a, 'r> {
    catalog: &'a Catalog,
    arguments: &'a Arguments,
    viewer: Identity,
    anchors: &'a mut dyn Anchors<'r>,
    /// The values of those evaluated so far.
    subqueries: Vec<Vec<Scalar>>,
    /// The current row of each anchor so far, with its source.
    rows: SmallVec<[(usize, &'a Table, &'r [u8]); 4]>,
    steps: usize,
    scratch: Vec<u8>,
}

type Found<'f, 'a, 'r> = dyn FnMut(&mut Binder<'a, 'r>, &Branch) -> Result<()> + 'f;

impl<'a, 'r> Binder<'a, 'r> {
    /// Calls `found` for each branch and each combination of its anchors' rows.
    fn branches(&mut self, branches: &[Branch], found: &mut Found<'_, 'a, 'r>) -> Result<()> {
        for branch in branches {
            if self.all_hold(&branch.checks)? {
                self.follow(branch, &branch.anchors, found)?;
            }
        }
        Ok(())
    }

    fn follow(
        &mut self,
        branch: &Branch,
        anchors: &[Anchor],
        found: &mut Found<'_, 'a, 'r>,
    ) -> Result<()> {
        let Some((anchor, rest)) = anchors.split_first() else {
            return found(self, branch);
        };
        let table = self.catalog.table(anchor.step.table);
        let mut selections = SmallVec::<[Selection; 1]>::new();
        self.selections(&anchor.step, &anchor.links, |found| selections.push(found))?;
        for selection in selections {
            let mut rows = self.anchors.read(selection, anchor.used)?;
            // Rows that agree in every column that is used would only repeat each other.
            rows.sort_by_cached_key(|row| table.key_of(row, anchor.used));
            rows.dedup_by_key(|row| table.key_of(row, anchor.used));
            for row in rows {
                self.spend(1)?;
                self.rows.push((anchor.source, table, row));
                if self.all_hold(&anchor.checks)? {
                    self.follow(branch, rest, found)?;
                }
                self.rows.pop();
            }
        }
        Ok(())
    }

    fn select(&mut self, branch: &Branch, selections: &mut Vec<Selection>) -> Result<()> {
        let target = branch.target.as_ref().expect("not a subquery");
        self.selections(target, &branch.links, |found| selections.push(found))?;
        match selections.len() <= SELECTIONS_MAX {
            true => Ok(()),
            false => Err(too_many_selections()),
        }
    }

    fn selections(
        &mut self,
        step: &Step,
        links: &[LinkStep],
        mut give: impl FnMut(Selection),
    ) -> Result<()> {
        if links.is_empty() {
            return self.filters(step, |filter| give(filter.into()));
        }
        let mut selections: Vec<Selection> = Vec::new();
        self.filters(step, |filter| selections.push(filter.into()))?;
        for link in links {
            let mut partners = Vec::new();
            self.filters(&link.step, |filter| partners.push(filter))?;
            for selection in std::mem::take(&mut selections) {
                for filter in partners.iter().cloned() {
                    let on = link.on.clone();
                    let linked = Selection {
                        filter: selection.filter.clone(),
                        links: [&selection.links[..], &[Link { on, filter }]]
                            .concat()
                            .into(),
                    };
                    self.spend(linked.bytes() / size_of::<Scalar>())?;
                    selections.push(linked);
                }
            }
        }
        selections.into_iter().for_each(give);
        Ok(())
    }

    fn filters(&mut self, step: &Step, give: impl FnMut(Filter)) -> Result<()> {
        let table = self.catalog.table(step.table);
        let columns = SmallVec::new();
        let mut domains = Domains { table, columns };
        for conditions in step.conditions.chunk_by(|left, right| left.0 == right.0) {
            let mut domain = Domain::everything();
            for (_, condition) in conditions {
                self.narrow(&mut domain, condition)?;
            }
            domains.columns.push((conditions[0].0, domain));
        }
        domains.settle();
        let (count, bytes_each) = domains.measure(&step.tests);
        if count > SELECTIONS_MAX {
            return Err(too_many_selections());
        }
        self.spend(1 + count * bytes_each.div_ceil(size_of::<Scalar>()))?;
        if count > 0 {
            domains.for_each_filter(&step.tests, &mut self.scratch, give);
        }
        Ok(())
    }

    fn all_hold(&mut self, atoms: &[Atom]) -> Result<bool> {
        for atom in atoms {
            let mut domain = Domain::everything();
            self.narrow(&mut domain, &atom.condition)?;
            if !domain.admits(&self.value(&atom.subject)?) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn narrow(&mut self, domain: &mut Domain, condition: &Condition) -> Result<()> {
        let mut handled = 1;
        match condition {
            Condition::Compare(comparison, term) => domain.compare(*comparison, self.value(term)?),
            Condition::Null { negated: false } => domain.null(),
            Condition::Null { negated: true } => domain.not_null(),
            Condition::In { set, negated } => {
                let listed;
                let values = match set {
                    Set::Subquery(subquery) => &self.subqueries[*subquery],
                    Set::List(terms) => {
                        listed = self.list(terms)?;
                        &listed
                    }
                };
                handled += weight(values);
                match negated {
                    true => domain.outside(values),
                    false => domain.inside(values),
                }
            }
        }
        self.spend(handled)
    }

    fn list(&mut self, terms: &[Term]) -> Result<Vec<Scalar>> {
        let mut values = Vec::with_capacity(terms.len());
        for term in terms {
            match term {
                Term::Parameter(n) => {
                    let given = self.arguments.0[*n].values();
                    self.spend(weight(given))?;
                    values.extend_from_slice(given);
                }
                term => values.push(self.value(term)?),
            }
        }
        Ok(values)
    }

    fn value(&mut self, term: &Term) -> Result<Scalar> {
        let value = match term {
            Term::Constant(constant) => constant.0.clone(),
            Term::Parameter(n) => self.arguments.0[*n].values()[0].clone(),
            Term::Viewer => Scalar::read(&Type::Identity, &self.viewer.0),
            Term::Column(column) => {
                let anchor = self.rows.iter().find(|anchor| anchor.0 == column.source);
                let (_, table, row) = anchor.expect("anchors come before their uses");
                table.value(row, column.position)
            }
            Term::Arithmetic(parts, overflow) => {
                let (left, right) = (self.value(&parts.0)?, self.value(&parts.2)?);
                (left.apply(parts.1, &right))
                    .or((*overflow == Overflow::Null).then_some(Scalar::Null))
                    .ok_or_else(|| invalid("the query's arithmetic overflows"))?
            }
        };
        self.steps += value.bytes() / size_of::<Scalar>();
        Ok(value)
    }

    fn limit(&mut self, term: &Term) -> Result<usize> {
        let limit = self.value(term)?.as_integer();
        (limit.and_then(|limit| u32::try_from(limit).ok()))
            .map(|limit| limit as usize)
            .ok_or_else(|| invalid("LIMIT must be a whole number from 0 to 4294967295"))
    }

    fn spend(&mut self, steps: usize) -> Result<()> {
        self.steps += steps;
        match self.steps <= STEPS_MAX {
            true => Ok(()),
            false => Err(too_large(
                "the query's joins, lists and subqueries yield too many values; \
                 a join of many rows needs an equality that both tables index",
            )),
        }
    }
}
