//! Binds a plan for one viewer: reads its anchors, and puts constants in place of all else.

mod arguments;
mod constants;
mod domain;
mod dropped_variants;
mod permits;
mod step;
mod window;

pub(crate) use arguments::scalar_of;
pub(crate) use constants::Constants;
pub use permits::HiddenSearch;
pub use window::Window;

use crate::error::{Result, invalid, too_large, unsupported};
use crate::pattern::Pattern;
use crate::plan::{Anchor, Branch};
use crate::tree::{Atom, Condition, Overflow, Set, Term};
use crate::{Catalog, Order, Plan, Scalar, Selection, Table};
use arguments::Arguments;
use domain::Domain;
use permits::Permits;
use smallvec::SmallVec;
use std::rc::Rc;
use step::{Conditions, Join, Purpose};
use worldkeep_protocol::{QueryError, QueryErrorKind};
use worldkeep_schema::{ColumnMask, Identity, TableId, Type, Value};

/// The most selections that one query may bind to.
pub const SELECTIONS_MAX: usize = 4096;
/// Bounds the time and the memory of one binding. A step is about one value handled.
const STEPS_MAX: usize = 100_000;
/// Each set of values in the rows that a binding follows takes a step, so it refuses more.
pub const FOLLOWED_VALUES_MAX: usize = STEPS_MAX;
/// Keeping a row that is followed, and sorting it among the others.
const STEPS_PER_ANCHOR_ROW: usize = 3;
/// The values that it is followed for are copied to be sorted.
const SORTED_BYTES_PER_STEP: usize = 64;
/// Selections are compared in pairs, to drop those within another, only if they are this few.
const PRUNED_MAX: usize = 32;
/// So are their filters and tests, if there are this few in all.
const PRUNED_CONDITIONS_MAX: usize = 256;
/// For all of a query's exact boxes. Each cell is a selection.
const BOX_CELLS_MAX: usize = 64;
/// A cell and its neighbours.
const SELECTIONS_EXPECTED: usize = 9;

pub type AnchorSelections = SmallVec<[Selection; 1]>;
pub type AnchorRows<'r> = SmallVec<[&'r [u8]; 2]>;

/// What a piece of work may show, and so how it is charged.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Meter {
    /// It depends only on the query and on rows that the viewer may see.
    Open,
    /// It depends on the query and on hidden rows, so it may cost only time.
    Hidden,
    /// It depends on a rule, the viewer and hidden rows, but not on the query.
    Rule,
}

/// Where a binding reads the rows that it follows, and pays for its work.
pub trait Anchors<'r> {
    /// Of the rows that any of `selections` has, one for each set of values in `used`, in the order of those.
    /// The binding stands until a row enters or leaves the selections, or changes in a column of `used`.
    fn read(
        &mut self,
        selections: AnchorSelections,
        used: ColumnMask,
        meter: Meter,
    ) -> Result<AnchorRows<'r>>;

    /// Hears of the work that binding took, in values handled, whether or not it succeeded.
    fn charge(&mut self, steps: usize, meter: Meter);

    /// Hears of a search before it is made or returned.
    fn prepay(&mut self, search: &HiddenSearch) -> Result<()>;

    /// Pays on [`Meter::Open`] for steps that may follow. Fails if that is too much.
    fn pay(&mut self, steps: usize) -> Result<()>;

    /// Forgets what it has counted toward the binding's limits, since that begins again.
    fn begin_again(&mut self) {}
}

/// Into how many selections a query is divided. Its rows are the same.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub enum Grain {
    /// A narrow range becomes cells if an index can find those, and a joined table has a filter for each
    /// listed value. That is quick and shared, but the numbers multiply, and so a new index could pass a limit.
    #[default]
    Fine,
    /// Both stay tests.
    Coarse,
}

/// What a query means to one viewer at one offset.
#[derive(Debug)]
pub struct Bound {
    /// The result is their union. They may overlap or repeat.
    pub selections: Vec<Selection>,
    /// `LIMIT`, and the order in which it applies: the key's, if the query gave none.
    pub limit: Option<(usize, Order)>,
    /// Set if it asks only for the cells around a followed row. It is that of the last such row.
    pub window: Option<Window>,
    /// Whether [`Grain::Coarse`] may make fewer selections. No hidden row decides this.
    pub may_be_coarser: bool,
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
        self.bind_from(Grain::Fine, catalog, parameters, viewer, anchors)
    }

    /// The same, but no finer than `grain`. It is coarse if it would otherwise be too large.
    pub fn bind_from<'r>(
        &self,
        grain: Grain,
        catalog: &Catalog,
        parameters: &[(impl AsRef<str>, Value)],
        viewer: Identity,
        anchors: &mut dyn Anchors<'r>,
    ) -> Result<Bound> {
        anchors.charge(parameters.len(), Meter::Open);
        let arguments = &self.arguments(parameters)?;
        let mut binder = Binder::new(catalog, (self, arguments), viewer, anchors, Meter::Open);
        binder.grain = grain;
        let bound = self.bind_with(&mut binder);
        binder.finish();
        match bound {
            Err(error) if error.kind == QueryErrorKind::TooLarge && binder.may_be_coarser() => {
                anchors.begin_again();
                self.bind_from(Grain::Coarse, catalog, parameters, viewer, anchors)
            }
            bound => bound,
        }
    }

    fn bind_with<'a>(&'a self, binder: &mut Binder<'a, '_, '_>) -> Result<Bound> {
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
        let (mut selections, mut count) = (Vec::with_capacity(SELECTIONS_EXPECTED), 0);
        let mut window = None;
        let purpose = Purpose::Rows {
            is_hidden: self.hides_rows(),
        };
        binder.branches(&self.branches, 0, &mut |binder, branch| {
            let target = branch.target.as_ref().expect("not a subquery");
            let conditions = &mut Conditions::new(table);
            binder.fill(conditions, (target, &branch.semi_joins), purpose)?;
            count += binder
                .select(conditions, purpose, |found| selections.push(found))?
                .count();
            window = binder.window();
            match count <= SELECTIONS_MAX {
                true => Ok(()),
                false => Err(too_many_selections()),
            }
        })?;
        let rule = self.rule(self.table());
        let may_overlap = self.branches.len() > 1 || rule.is_some_and(|r| r.shapes.len() > 1);
        if may_overlap {
            prune(&mut selections, table);
        }
        Ok(Bound {
            selections,
            limit,
            window,
            may_be_coarser: binder.may_be_coarser(),
        })
    }
}

/// A rule's `OR` often yields a selection within another, which would only cost time.
fn prune(selections: &mut Vec<Selection>, table: &Table) {
    let filters = selections.iter().flat_map(Selection::filters);
    let conditions = filters.map(|filter| 1 + filter.tests.len());
    if selections.len() > PRUNED_MAX || conditions.sum::<usize>() > PRUNED_CONDITIONS_MAX {
        return;
    }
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

struct Binder<'a, 'b, 'r> {
    catalog: &'a Catalog,
    plan: &'a Plan,
    arguments: &'a Arguments,
    viewer: Identity,
    anchors: &'b mut dyn Anchors<'r>,
    /// [`Meter::Rule`] if the plan is a rule's.
    meter: Meter,
    /// The subqueries that have been needed so far, as values or as partners.
    values: SmallVec<[(usize, Vec<Scalar>); 2]>,
    partners: Vec<(usize, Join)>,
    /// The rules that have been needed so far.
    permits: SmallVec<[BoundRule<'a>; 2]>,
    /// The current row of each anchor so far, with its source.
    rows: SmallVec<[(usize, &'a Table, &'r [u8]); 4]>,
    steps: usize,
    grain: Grain,
    /// Whether the fine grain has divided any step that meets no rule.
    has_divided: bool,
    box_cells_left: usize,
    scratch: Vec<u8>,
}

/// A table, whether its rule could have semi-joins, and what that came to.
type BoundRule<'a> = ((TableId, bool), Rc<Permits<'a>>);

type Found<'f, 'a, 'b, 'r> = dyn FnMut(&mut Binder<'a, 'b, 'r>, &'a Branch) -> Result<()> + 'f;

impl<'a, 'b, 'r> Binder<'a, 'b, 'r> {
    fn new(
        catalog: &'a Catalog,
        (plan, arguments): (&'a Plan, &'a Arguments),
        viewer: Identity,
        anchors: &'b mut dyn Anchors<'r>,
        meter: Meter,
    ) -> Self {
        Binder {
            catalog,
            plan,
            arguments,
            viewer,
            anchors,
            meter,
            values: SmallVec::new(),
            partners: Vec::new(),
            permits: SmallVec::new(),
            rows: SmallVec::new(),
            steps: 0,
            grain: Grain::Fine,
            has_divided: false,
            box_cells_left: BOX_CELLS_MAX,
            scratch: Vec::new(),
        }
    }

    fn may_be_coarser(&self) -> bool {
        self.grain == Grain::Fine && (self.has_divided || self.plan.has_rules())
    }

    /// The columns whose narrow ranges must not become cells.
    fn kept_ranges(&self) -> ColumnMask {
        match self.grain {
            Grain::Fine => ColumnMask(0),
            Grain::Coarse => ColumnMask::ALL,
        }
    }

    fn finish(&mut self) {
        self.anchors.charge(self.steps, self.meter);
    }

    /// Calls `found` for each branch and each combination of its anchors' rows, leaving out the
    /// last `unread` anchors.
    fn branches(
        &mut self,
        branches: &'a [Branch],
        unread: usize,
        found: &mut Found<'_, 'a, 'b, 'r>,
    ) -> Result<()> {
        for branch in branches {
            if self.all_hold(&branch.checks)? {
                self.follow(
                    branch,
                    &branch.anchors[..branch.anchors.len() - unread],
                    found,
                )?;
            }
        }
        Ok(())
    }

    /// The same for a subquery, whose sources are numbered afresh.
    fn subquery(
        &mut self,
        subquery: usize,
        unread: usize,
        found: &mut Found<'_, 'a, 'b, 'r>,
    ) -> Result<()> {
        let around = std::mem::take(&mut self.rows);
        let result = self.branches(&self.plan.subqueries[subquery].branches, unread, found);
        self.rows = around;
        result
    }

    fn follow(
        &mut self,
        branch: &'a Branch,
        anchors: &'a [Anchor],
        found: &mut Found<'_, 'a, 'b, 'r>,
    ) -> Result<()> {
        let Some((anchor, rest)) = anchors.split_first() else {
            return found(self, branch);
        };
        let table = self.catalog.table(anchor.step.table);
        let conditions = &mut Conditions::new(table);
        self.fill(conditions, (&anchor.step, &[]), Purpose::ANCHOR)?;
        for row in self.read(conditions, anchor.used)? {
            self.spend(1)?;
            self.rows.push((anchor.source, table, row));
            if self.all_hold(&anchor.checks)? {
                self.follow(branch, rest, found)?;
            }
            self.rows.pop();
        }
        Ok(())
    }

    /// Follows the rows that pass `conditions`, and returns one for each set of values in `used`.
    fn read(
        &mut self,
        conditions: &mut Conditions<'a>,
        used: ColumnMask,
    ) -> Result<AnchorRows<'r>> {
        let table = conditions.domains.table;
        let mut selections = AnchorSelections::new();
        let selected = self.select(conditions, Purpose::ANCHOR, |found| selections.push(found))?;
        let meter = if selected.is_hidden {
            Meter::Hidden
        } else {
            self.meter
        };
        let rows = self.anchors.read(selections, used, meter)?;
        if rows.len() > FOLLOWED_VALUES_MAX {
            self.spend(rows.len())?;
        }
        if rows.len() > 1 {
            let copied = |row: &&[u8]| table.values(row, used).map(<[u8]>::len).sum::<usize>();
            let steps = rows
                .iter()
                .map(|row| copied(row) / SORTED_BYTES_PER_STEP)
                .sum();
            match self.meter {
                Meter::Open => self.anchors.pay(steps)?,
                meter => self.anchors.charge(steps, meter),
            }
        }
        self.anchors
            .charge(rows.len() * STEPS_PER_ANCHOR_ROW, self.meter);
        Ok(rows)
    }

    fn all_hold(&mut self, atoms: &[Atom]) -> Result<bool> {
        for atom in atoms {
            let subject = self.value(&atom.subject)?;
            let holds = match self.plan.as_search(self.catalog, &atom.condition) {
                Some((subquery, negated)) if !subject.is_null() => {
                    self.yields(subquery, subject)? != negated
                }
                _ => {
                    let mut domain = Domain::everything(0);
                    self.narrow(&mut domain, &atom.condition)?;
                    domain.admits(&subject)
                }
            };
            if !holds {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Searches a subquery for one value, so that only the rows with that value are followed.
    fn yields(&mut self, subquery: usize, value: Scalar) -> Result<bool> {
        let (_, column) = self.plan.subqueries[subquery]
            .partners
            .expect("an indexed column");
        let mut is_found = false;
        self.subquery(subquery, 1, &mut |binder, branch| {
            let last = branch.anchors.last().expect("the partners");
            let conditions = &mut Conditions::new(binder.catalog.table(last.step.table));
            binder.fill(conditions, (&last.step, &[]), Purpose::ANCHOR)?;
            conditions
                .domains
                .of(column)
                .inside(std::slice::from_ref(&value));
            is_found |= !binder.read(conditions, ColumnMask(0))?.is_empty();
            Ok(())
        })?;
        Ok(is_found)
    }

    /// Evaluates a subquery unless that has been done, and returns its position in `values`.
    fn evaluate(&mut self, subquery: usize) -> Result<usize> {
        if let Some(known) = self.values.iter().position(|(n, _)| *n == subquery) {
            return Ok(known);
        }
        let (output, mut values) = (&self.plan.subqueries[subquery].output, Vec::new());
        self.subquery(subquery, 0, &mut |binder, _| {
            values.push(binder.value(output)?);
            Ok(())
        })?;
        self.values.push((subquery, values));
        Ok(self.values.len() - 1)
    }

    fn narrow(&mut self, domain: &mut Domain, condition: &Condition) -> Result<()> {
        let mut handled = 1;
        match condition {
            Condition::Compare(comparison, term) => domain.compare(*comparison, self.value(term)?),
            Condition::Null { negated: false } => domain.null(),
            Condition::Null { negated: true } => domain.not_null(),
            Condition::Like {
                parts,
                escape,
                negated,
            } => {
                handled += weight(domain.listed());
                let parts = self.list(parts)?;
                let text: Option<String> = parts.iter().map(Scalar::as_text).collect();
                domain.like(
                    text.map(|it| Pattern::new(&it, *escape)).transpose()?,
                    *negated,
                );
            }
            Condition::Inside(path, inner) => {
                handled += weight(domain.listed());
                let mut field = domain.for_field();
                self.narrow(&mut field, inner)?;
                domain.narrow_field(path, &field);
            }
            Condition::In { set, negated } => {
                let listed;
                let values = match set {
                    Set::Subquery(subquery) => {
                        let position = self.evaluate(*subquery)?;
                        &self.values[position].1
                    }
                    Set::List(terms) => {
                        listed = self.list(terms)?;
                        &listed
                    }
                };
                let trials = if *negated { 0 } else { domain.test_count() };
                handled += weight(values) * (1 + trials);
                match negated {
                    // It is refused below.
                    _ if handled > STEPS_MAX => {}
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
            Term::Field(column, path) => path.of(&self.value(&Term::Column(*column))?),
            Term::InGrid(it) => it.function.apply(it.grid, &self.value(&it.of)?),
            Term::Arithmetic(it) => {
                let (left, right) = (self.value(&it.left)?, self.value(&it.right)?);
                (left.apply(it.operator, &right))
                    .or((it.overflow == Overflow::Null).then_some(Scalar::Null))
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
        self.steps += steps.min(STEPS_MAX + 1);
        match self.steps <= STEPS_MAX {
            true => Ok(()),
            false => Err(too_large(
                "the query's joins, lists and subqueries yield too many values; \
                 a join of many rows needs an equality that both tables index",
            )),
        }
    }
}

/// For a condition that must follow from its text and parameters alone.
pub(crate) struct NoRows;

impl<'r> Anchors<'r> for NoRows {
    fn read(&mut self, _: AnchorSelections, _: ColumnMask, _: Meter) -> Result<AnchorRows<'r>> {
        Err(unsupported("the condition reads other rows"))
    }

    fn charge(&mut self, _: usize, _: Meter) {}

    fn prepay(&mut self, _: &HiddenSearch) -> Result<()> {
        Ok(())
    }

    fn pay(&mut self, _: usize) -> Result<()> {
        Ok(())
    }
}
