//! Narrows a step by its table's rule, at a price that shows nothing of what the rule yields.
//!
//! A rule is bound for the viewer by itself, into *permits*. The step's selections are its own
//! conditions within each permit. How many those are depends on hidden rows: a guess at a value that
//! the rule does not yield leaves none. So they are made on a hidden meter, and what counts toward
//! prices and limits is the step's own filters, as if every guess held.

use super::step::{Conditions, Purpose, Selected};
use super::{Binder, Meter, SELECTIONS_MAX, too_many_selections};
use crate::error::Result;
use crate::rule::{Rule, Shape};
use crate::{Filter, Scalar, Selection};
use smallvec::SmallVec;
use std::rc::Rc;
use worldkeep_schema::{ColumnMask, TableId};

/// Up to this many permits cost the same as one, and as none.
const FREE_PERMITS: usize = 4;
/// A permit that excludes many values counts once for each this many bytes.
const BYTES_PER_PERMIT: usize = 1024;

static NO_RULE: Shape = Shape {
    equal: ColumnMask(0),
    tests: 0,
    links: Vec::new(),
};

/// The searches that one step makes under one branch of a rule. Only `spare` depends on hidden rows.
pub struct HiddenSearch<'s> {
    /// The step's own, without the rule. There is at least one.
    pub filters: &'s [Filter],
    /// The columns that the rule fixes as well.
    pub rule_columns: ColumnMask,
    /// The most tests of any selection, those of its rule and its links included.
    pub tests: usize,
    /// Each link's table, and whether a row has one partner there at most.
    pub links: &'s [(TableId, bool)],
    pub is_sorted: bool,
    /// How many selections each filter counts as.
    pub copies: usize,
    /// The real number is up to this many times that.
    pub spare: usize,
    /// The memory that each counts as.
    pub bytes: usize,
}

/// What a rule comes to for one viewer, for each of its branches. A row is visible if it passes any.
pub(super) type Permits<'a> = Vec<Vec<Conditions<'a>>>;

fn rough(permits: usize) -> usize {
    permits.next_power_of_two().div_ceil(FREE_PERMITS)
}

impl Conditions<'_> {
    /// How many selections a settled permit counts as.
    fn count(&self) -> usize {
        let (count, bytes) = self.domains.measure(&self.tests);
        (count.saturating_mul(bytes.div_ceil(BYTES_PER_PERMIT)))
            .saturating_mul(self.partner_choices())
            .min(u32::MAX as usize)
    }

    fn partner_choices(&self) -> usize {
        let choices = self.joins.iter().filter(|join| !join.kind.negated);
        choices.fold(1, |all, join| all.saturating_mul(join.selected.count))
    }
}

impl<'a> Binder<'a, '_, '_> {
    pub(super) fn select_hidden(
        &mut self,
        own: &mut Conditions<'a>,
        purpose: Purpose,
        give: &mut dyn FnMut(Selection),
    ) -> Result<Selected> {
        let Some(rule) = self.plan.rule(own.domains.table.id()) else {
            own.domains.settle(ColumnMask(0));
            let selected = self.price(own, (&NO_RULE, 1), purpose)?;
            return self
                .hiding(|binder| binder.multiply(own, give))
                .map(|()| selected);
        };
        let (all_permits, mut all) = (self.permits(rule, purpose)?, Selected::default());
        let listed = own.domains.listed();
        for (shape, permits) in rule.shapes.iter().zip(all_permits.iter()) {
            // Each side lists its own windows, so that together they make no more than was counted.
            let mut permits = permits.clone();
            // Listed values stay as they are, so most steps need no copy for each branch.
            let mut copy;
            let own = match listed.0.count_ones() as usize == own.domains.columns.len() {
                true => &mut *own,
                false => {
                    copy = own.clone();
                    &mut copy
                }
            };
            own.domains.settle(shape.equal);
            permits
                .iter_mut()
                .for_each(|permit| permit.domains.settle(listed));
            let selected = self.price(
                own,
                (shape, permits.iter().map(Conditions::count).sum()),
                purpose,
            )?;
            (all.count, all.tests) = (all.count.max(selected.count), all.tests.max(selected.tests));
            for both in permits.iter_mut().filter(|_| selected.count > 0) {
                self.hiding(|binder| {
                    binder.spend(own.domains.listed_values() + both.domains.listed_values())?;
                    both.domains.intersect(&own.domains);
                    both.tests.extend_from_slice(&own.tests);
                    both.joins.extend_from_slice(&own.joins);
                    binder.multiply(both, &mut *give)
                })?;
            }
        }
        Ok(Selected {
            is_hidden: true,
            equal: ColumnMask(listed.0 | rule.fixed().0),
            ..all
        })
    }

    fn hiding(&mut self, work: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        let meter = std::mem::replace(&mut self.meter, Meter::Hidden);
        let result = work(self);
        self.meter = meter;
        result
    }

    /// Holds a settled step to its limits and pays for it, under one branch of its rule.
    fn price(
        &mut self,
        own: &Conditions,
        (shape, permits): (&Shape, usize),
        purpose: Purpose,
    ) -> Result<Selected> {
        let mut filters = SmallVec::<[Filter; 1]>::new();
        self.filters(&own.domains, &own.tests, |filter| filters.push(filter))?;
        let listed = own.domains.listed();
        // A key that the step gives in full lies in one permit at most.
        let is_within = shape.equal.0 & !listed.0 == 0 && shape.tests + shape.links.len() == 0;
        let permits = if is_within { 1 } else { permits };
        let copies = own.partner_choices().saturating_mul(rough(permits));
        let count = filters.len().saturating_mul(copies);
        if count > SELECTIONS_MAX {
            return Err(too_many_selections());
        }
        let bytes = own.domains.measure(&own.tests).1 * (1 + own.joins.len());
        self.spend(count.saturating_sub(filters.len()) * bytes.div_ceil(size_of::<Scalar>()))?;
        if let Purpose::Partners = purpose {
            // No search has a price here, and the link may never lead to one.
            let steps = (bytes + BYTES_PER_PERMIT).div_ceil(size_of::<Scalar>());
            self.covered_steps += count * permits.clamp(1, FREE_PERMITS) * steps;
        }
        let own_tests = filters.iter().map(|filter| filter.tests.len()).max();
        let partner_tests: usize = own.joins.iter().map(|join| join.selected.tests).sum();
        let tests = own_tests.unwrap_or(0) + partner_tests + shape.tests;
        if let (Purpose::Rows { is_sorted, .. }, 1..) = (purpose, count) {
            let own_links = own.joins.iter().map(|join| {
                let known = join
                    .on
                    .iter()
                    .fold(join.selected.equal.0, |m, on| m | 1 << on.1);
                (
                    join.table,
                    self.catalog
                        .table(join.table)
                        .is_identified_by(ColumnMask(known)),
                )
            });
            let links = SmallVec::<[_; 2]>::from_iter(shape.links.iter().copied().chain(own_links));
            let partners = own
                .joins
                .iter()
                .map(|j| j.filters.len() / j.selected.count.max(1));
            self.anchors.prepay(&HiddenSearch {
                filters: &filters,
                rule_columns: shape.equal,
                tests,
                links: &links,
                is_sorted,
                copies,
                spare: partners.fold(permits.clamp(1, FREE_PERMITS), |all, n| all * n.max(1)),
                bytes,
            })?;
        }
        Ok(Selected {
            count,
            is_hidden: true,
            tests: tests + shape.links.len(),
            equal: listed,
        })
    }

    fn permits(&mut self, rule: &'a Rule, purpose: Purpose) -> Result<Rc<Permits<'a>>> {
        let key = (rule.plan.table(), matches!(purpose, Purpose::Rows { .. }));
        if let Some((_, known)) = self.permits.iter().find(|(other, _)| *other == key) {
            return Ok(known.clone());
        }
        // A rule has no parameters, so it looks at no arguments.
        let plan = (&rule.plan, self.arguments);
        let mut binder = Binder::new(self.catalog, plan, self.viewer, self.anchors, Meter::Rule);
        let mut permits = Permits::new();
        let bound = rule.plan.branches.chunks(1).try_for_each(|branch| {
            let mut found = Vec::with_capacity(1);
            binder.branches(branch, 0, &mut |binder, branch| {
                let target = branch.target.as_ref().expect("not a subquery");
                let permit = found.push_mut(Conditions::new(binder.catalog.table(target.table)));
                binder.fill(permit, (target, &branch.links), purpose)
            })?;
            permits.push(found);
            Ok(())
        });
        binder.finish();
        self.anchors.close_rule().and(bound)?;
        let permits = Rc::new(permits);
        self.permits.push((key, permits.clone()));
        Ok(permits)
    }
}
