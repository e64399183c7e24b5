//! Narrows a step by its table's rule, at a price that shows nothing of what the rule yields.
//!
//! A rule is bound for the viewer by itself, into *permits*. The step's selections are its own
//! conditions within each permit. How many those are depends on hidden rows: a guess at a value that
//! the rule does not yield leaves none. So the step pays, and is held to its limits, for the most
//! that it could come to if every guess held. Making the real ones is not metered, and cannot fail.

use super::step::{Conditions, Purpose, Selected};
use super::{Anchors, Binder, Grain, Meter, SELECTIONS_MAX, too_many_selections};
use crate::error::Result;
use crate::rule::{Parts, Rule, Shape};
use crate::{Catalog, Exclusion, Filter, Gate, Guard, Hint, Scalar, Selection, Table, Test};
use smallvec::SmallVec;
use std::rc::Rc;
use std::sync::Arc;
use worldkeep_schema::{ColumnMask, Identity, TableId, Value};

/// Up to this many permits cost the same as one, and as none.
const FREE_PERMITS: usize = 4;
/// A permit that excludes many values counts once for each this many bytes.
const BYTES_PER_PERMIT: usize = 1024;
/// Copying this many values takes about as long as a step of binding does.
const COPIES_PER_STEP: usize = 4;

static NO_RULE: Shape = Shape {
    equal: ColumnMask(0),
    tests: 0,
    semi_joins: Vec::new(),
    is_looked_up: false,
    is_one_permit: true,
};

/// The searches that one step makes under one branch of a rule. Only the rough number
/// of permits in it depends on hidden rows.
pub struct HiddenSearch<'s> {
    /// The step's own, without the rule. There is at least one.
    pub filters: &'s [Filter],
    /// Each semi-join's table, and whether a row has one partner there at most.
    pub semi_joins: &'s [(TableId, bool)],
    /// How many of those, at the front, are the rule's.
    pub rule_semi_joins: usize,
    /// How many selections each filter counts as.
    pub copies: usize,
    /// The memory that each counts as.
    pub bytes: usize,
}

/// What a rule comes to for one viewer.
pub(super) struct Permits<'a> {
    /// For each of its branches. A row is visible if it passes any.
    by_branch: Vec<Vec<Conditions<'a>>>,
}

/// What one branch's permits count as.
#[derive(Clone, Copy)]
struct Opened {
    /// At least the number of permits, and of their selections.
    permits: usize,
    selections: usize,
}

impl Opened {
    fn new(shape: &Shape, permits: &[Conditions]) -> Opened {
        let rough = |count: usize| match shape.is_looked_up {
            true => count.next_power_of_two().max(FREE_PERMITS),
            false => count.max(1),
        };
        Opened {
            permits: if shape.is_one_permit {
                1
            } else {
                rough(permits.len())
            },
            selections: rough(permits.iter().map(Conditions::count).sum()),
        }
    }
}

impl Conditions<'_> {
    /// What marks this settled permit's conditions in a filter. `None` if it hides nothing.
    fn guard(&self, parts: &Parts, purpose: Purpose, viewer: Identity) -> Option<Arc<Guard>> {
        let (common, gate) = (&parts.guard, &parts.guard.gate);
        let lists_hints = matches!(purpose, Purpose::Partners) && !gate.hints().is_empty();
        if !lists_hints && !common.has_remainder() {
            return (*gate != Gate::default()).then(|| common.clone());
        }
        // A window of cells becomes keys, and so does a subquery that cannot be a semi-join here.
        let (remainder, domains) = (common.compared | common.joined, &self.domains);
        let keys = gate.keys | domains.listed() & remainder & !domains.table.float_columns();
        let mut tests = Vec::from_iter(domains.tests_of(remainder & !keys));
        let compared: ColumnMask = tests.iter().map(Test::columns).collect();
        if lists_hints {
            let hinted = ColumnMask::from_iter(gate.hints().iter().map(Hint::columns));
            tests.extend(domains.tests_of(hinted & !(remainder | keys)));
        }
        let joined = self.joins.iter().flat_map(|join| &join.on);
        let joined = common.joined & joined.map(|on| ColumnMask(1 << on.0)).collect();
        let cells = match (joined | compared).is_empty() {
            true => ColumnMask(0),
            false => keys & !(gate.keys | common.revealed | common.joined),
        };
        Some(Arc::new(Guard {
            gate: Gate {
                keys,
                flag: gate.flag.clone(),
                lists_hints,
                may_lapse: gate.may_lapse,
            },
            leading: common.leading,
            revealed: common.revealed,
            compared,
            joined,
            cells,
            tests: tests.into(),
            exclusion: common.exclusion.map(|it| Exclusion { viewer, ..it }),
        }))
    }

    /// How many selections a settled permit counts as. Copying it takes no longer than making them.
    fn count(&self) -> usize {
        let count = match self.domains.measure(&self.tests).0 {
            0 => self.domains.listed_values(),
            count => count,
        };
        (count
            .max(1)
            .saturating_mul(self.bytes().div_ceil(BYTES_PER_PERMIT)))
        .saturating_mul(self.partner_choices().max(1))
        .min(u32::MAX as usize)
    }
}

impl Table {
    /// Reads through `anchors` the rows that decide the viewer's permissions which [may lapse](Gate::may_lapse).
    /// Returns the filters of the rows that those join, with the joined columns.
    pub fn read_permissions(
        &self,
        catalog: &Catalog,
        viewer: Identity,
        anchors: &mut dyn Anchors,
    ) -> Result<Vec<(Filter, ColumnMask)>> {
        let (rule, mut joined) = (self.rule()?.expect("it has a guard"), Vec::new());
        let arguments = rule.plan.arguments(&[] as &[(&str, Value)])?;
        let mut binder = Binder::new(
            catalog,
            (&rule.plan, &arguments),
            viewer,
            anchors,
            Meter::Rule,
        );
        let branches = rule.plan.branches.chunks(1).zip(&rule.parts);
        for (branch, parts) in branches.filter(|(_, parts)| parts.guard.gate.may_lapse) {
            binder.branches(branch, 0, &mut |binder, branch| {
                let (target, mut permit) = (branch.target.as_ref(), Conditions::new(self));
                let step = (target.expect("not a subquery"), &branch.semi_joins[..]);
                binder.fill(&mut permit, step, Purpose::ANCHOR)?;
                permit
                    .joins
                    .retain(|it| parts.guard.joined.contains(it.on[0].0));
                for join in &permit.joins {
                    let columns = join.on.iter().map(|on| ColumnMask(1 << on.1)).collect();
                    joined.extend(join.filters.iter().map(|it| (it.clone(), columns)));
                }
                Ok(())
            })?;
        }
        binder.finish();
        Ok(joined)
    }

    /// Whether a new row of `other` can end a permission to see rows of this table.
    pub fn is_denied_by(&self, other: TableId) -> bool {
        matches!(self.rule(), Ok(Some(rule)) if rule.denying.contains(&other))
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
            own.domains
                .settle_without(ColumnMask(0), self.kept_ranges());
            let selected = self.price(own, (&NO_RULE, Opened::new(&NO_RULE, &[])), purpose)?;
            if selected.most > 0 {
                own.multiply(&mut self.scratch, give);
            }
            return Ok(selected);
        };
        let (all_permits, mut all) = (self.permits(rule, purpose)?, Selected::default());
        let listed = own.domains.listed();
        let mut keyed = listed;
        let primary_key = own.domains.table.key_columns();
        for ((shape, parts), permits) in rule
            .shapes
            .iter()
            .zip(&rule.parts)
            .zip(&all_permits.by_branch)
        {
            // Each side lists its own windows, so that together they make no more than was counted.
            let mut permits = permits.clone();
            let mut unsteered = !parts.guard.steering_columns();
            // As for a joined table without a rule, but for the columns that the rule picks its rows by.
            if matches!((self.grain, purpose), (Grain::Coarse, Purpose::Partners)) {
                let guard = &parts.guard;
                unsteered |= !(shape.equal | guard.gate.keys | guard.compared | guard.joined);
            }
            // Listed values stay as they are, so most steps need no copy for each branch.
            let mut copy;
            let own = match listed.count() == own.domains.columns.len()
                && !listed.intersects(unsteered)
            {
                true => &mut *own,
                false => {
                    copy = own.clone();
                    &mut copy
                }
            };
            let tests = parts.guard.gate.flag.iter().flat_map(|flag| &flag.tests);
            let flagged = ColumnMask::from_iter(tests.map(Test::columns)) & !parts.guard.compared;
            // Each key or cell that could not steer a search would pass over the same rows.
            own.domains
                .settle_without(shape.equal, unsteered | self.kept_ranges());
            own.domains.test_lists(unsteered);
            keyed = keyed & own.domains.listed();
            permits.iter_mut().for_each(|permit| {
                permit
                    .domains
                    .settle_permit(listed, flagged | self.kept_ranges())
            });
            let opened = Opened::new(shape, &permits);
            let selected = self.price(own, (shape, opened), purpose)?;
            let mut made = 0;
            let give = &mut |selection: Selection| {
                made += 1;
                // A float that is listed is held twice, as both ends of a range.
                debug_assert!({
                    let joined = own
                        .joins
                        .iter()
                        .map(|it| it.selected)
                        .filter(|it| it.is_hidden);
                    let permits = selected.most + joined.map(|it| it.most).sum::<usize>();
                    selection.bytes() <= 2 * (selected.bytes + BYTES_PER_PERMIT * permits)
                });
                give(selection);
            };
            permits.retain(|_| selected.most > 0);
            for both in &mut permits {
                let guard = both.guard(parts, purpose, self.viewer);
                let cells = guard.as_ref().map_or(ColumnMask(0), |it| it.cells);
                if cells.is_empty() {
                    both.domains.intersect(&own.domains);
                } else {
                    let mut others = own.domains.clone();
                    others.columns.retain(|it| !cells.contains(it.0));
                    both.domains.intersect(&others);
                    both.tests.extend(own.domains.tests_of(cells));
                }
                both.add_tests_and_joins(own);
                // One row by the rule's own key can share its topic with whoever else follows it.
                let is_one_row = |it: &Selection| {
                    matches!(purpose, Purpose::Rows { .. })
                        && [parts.guard.gate.keys, it.filter.equal] == [primary_key; 2]
                        && it.filter.tests.len() + it.semi_joins.len() == 0
                };
                both.multiply(&mut self.scratch, |mut selection| {
                    if !is_one_row(&selection) {
                        selection.filter.guard.clone_from(&guard);
                    }
                    give(selection);
                });
            }
            debug_assert!(made <= selected.most, "more selections than were paid for");
            all = match purpose {
                // Each is a choice for whatever is joined to them, and so multiplies that out.
                Purpose::Partners => all.and(selected),
                // The limit on keys is for the query's own, in however many ways a rule shows them.
                Purpose::Rows { .. } => std::cmp::max_by_key(all, selected, Selected::count),
            };
        }
        Ok(Selected {
            is_hidden: true,
            equal: ColumnMask(
                (keyed.0 | rule.fixed().0) & !(own.domains.nulls().0 | rule.nulls().0),
            ),
            ..all
        })
    }

    /// Holds a settled step to its limits and pays for it, under one branch of its rule.
    fn price(
        &mut self,
        own: &Conditions,
        (shape, opened): (&Shape, Opened),
        purpose: Purpose,
    ) -> Result<Selected> {
        let (keys, mut filters) = (self.pay_for_filters(own)?, SmallVec::<[Filter; 1]>::new());
        if keys > 0 {
            (own.domains).for_each_filter(&own.tests, &mut self.scratch, |it| filters.push(it));
        }
        let listed = own.domains.listed();
        // A key that the step gives in full is let through once at most.
        let is_within = shape.is_one_permit
            && shape.equal.0 & !listed.0 == 0
            && shape.tests + shape.semi_joins.len() == 0;
        let permitted = if is_within { 1 } else { opened.selections };
        let copies = own.partner_choices().saturating_mul(permitted);
        let spares = own.choices().map(|join| join.selected.spare);
        let selected = Selected {
            most: filters.len().saturating_mul(copies),
            spare: spares.fold(permitted.min(FREE_PERMITS), usize::max),
            bytes: own.bytes(),
            is_hidden: true,
            equal: ColumnMask(listed.0 & !own.domains.nulls().0),
        };
        if selected.count() > SELECTIONS_MAX {
            return Err(too_many_selections());
        }
        let copied = (keys.saturating_mul(copies))
            .saturating_mul(selected.bytes.div_ceil(size_of::<Scalar>()))
            .saturating_add(opened.permits * (own.domains.weight() + own.joins.len()))
            .saturating_add(opened.selections);
        (self.anchors).pay(copied.min(u32::MAX as usize) / COPIES_PER_STEP)?;
        if let (Purpose::Rows { .. }, 1..) = (purpose, selected.most) {
            let own_semi_joins = own.joins.iter().flat_map(|join| {
                let known = (join.on.iter()).fold(join.selected.equal.0, |m, on| m | 1 << on.1);
                let is_one = (self.catalog.table(join.table)).is_identified_by(ColumnMask(known));
                let count = if join.kind.negated {
                    join.selected.count()
                } else {
                    1
                };
                std::iter::repeat_n((join.table, is_one), count.max(1))
            });
            let semi_joins = SmallVec::<[_; 2]>::from_iter(
                shape.semi_joins.iter().copied().chain(own_semi_joins),
            );
            self.anchors.prepay(&HiddenSearch {
                filters: &filters,
                semi_joins: &semi_joins,
                rule_semi_joins: shape.semi_joins.len(),
                copies: copies.div_ceil(selected.spare),
                bytes: selected.bytes,
            })?;
        }
        Ok(selected)
    }

    fn permits(&mut self, rule: &'a Rule, purpose: Purpose) -> Result<Rc<Permits<'a>>> {
        let key = (rule.plan.table(), matches!(purpose, Purpose::Rows { .. }));
        if let Some((_, known)) = self.permits.iter().find(|(other, _)| *other == key) {
            return Ok(known.clone());
        }
        // A rule has no parameters, so it looks at no arguments.
        let plan = (&rule.plan, self.arguments);
        let mut binder = Binder::new(self.catalog, plan, self.viewer, self.anchors, Meter::Rule);
        binder.grain = self.grain;
        let mut by_branch = Vec::new();
        let bound =
            (rule.plan.branches.chunks(1).zip(&rule.shapes)).try_for_each(|(branch, shape)| {
                let mut found = Vec::with_capacity(1);
                binder.branches(branch, 0, &mut |binder, branch| {
                    let target = branch.target.as_ref().expect("not a subquery");
                    let permit =
                        found.push_mut(Conditions::new(binder.catalog.table(target.table)));
                    binder.fill(permit, (target, &branch.semi_joins), purpose)
                })?;
                if shape.is_one_permit && found.len() > 1 {
                    let (first, others) = found.split_first_mut().expect("several");
                    (first.domains).add_listed(others.iter().map(|other| &other.domains));
                    found.truncate(1);
                }
                by_branch.push(found);
                Ok(())
            });
        binder.finish();
        let permits = bound.map(|()| Rc::new(Permits { by_branch }))?;
        self.permits.push((key, permits.clone()));
        Ok(permits)
    }
}
