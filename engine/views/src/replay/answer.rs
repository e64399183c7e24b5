//! Answers a one-off query at one offset, in short steps, while commits go on.
//!
//! The past does not change, so no commit can make it begin again while the history lasts. Hidden
//! rows decide how many steps it takes, and nothing that the answer shows.

use super::binding::Binding;
use super::{Failed, KEPT_BYTES_MAX};
use crate::Limits;
use crate::audience::at_most;
use crate::encoder::Encoder;
use crate::gathered::Gathered;
use worldkeep_protocol::{Query, QueryError, Rows};
use worldkeep_query::{
    AnchorRows, AnchorSelections, Anchors, HiddenSearch, Meter, Order, Plan, too_large,
};
use worldkeep_schema::limits::SNAPSHOT_BYTES_MAX;
use worldkeep_schema::{ColumnMask, Identity, Offset};
use worldkeep_search::{Budget, Recollection, Search, Snapshot, kept_bytes, primary_key, work};

pub(crate) struct PastAnswer {
    pub offset: Offset,
    player: Identity,
    /// What has counted toward the limit on a request.
    pub charge: usize,
    stage: Stage,
}

enum Stage {
    Binding(Binding),
    Reading(Box<Reading>),
}

struct Reading {
    search: Recollection,
    order: Option<Order>,
    limit: usize,
    gathered: Gathered,
    binding_charge: usize,
}

/// What came of a step.
enum Stepped {
    Further,
    /// Its binding, which cannot be done in steps, is charged more than this step was given.
    NeedsLongStep,
    Done(Rows),
}

/// Holds the rows that a binding follows to a limit. They count whether they were found at once or
/// in steps, since hidden rows decide that.
struct Followed<'a, 'b> {
    snapshot: Snapshot<'a, 'b>,
    bytes: usize,
}

impl PastAnswer {
    pub fn new(offset: Offset, player: Identity) -> PastAnswer {
        PastAnswer {
            offset,
            player,
            charge: 0,
            stage: Stage::Binding(Binding::default()),
        }
    }

    /// Of the rows that it holds.
    pub fn bytes(&self) -> usize {
        match &self.stage {
            Stage::Binding(binding) => binding.bytes(),
            Stage::Reading(it) => it.gathered.bytes() + it.gathered.key_bytes(),
        }
    }

    /// Lets go of them. Its next step is its first at this offset.
    pub fn begin_again(&mut self, offset: Offset) {
        *self = PastAnswer::new(offset, self.player);
    }

    /// Takes steps until `latest`'s budget, which must have no limit, has spent `work`, or until one
    /// would be long and may not. The history must reach its offset.
    pub fn advance(
        &mut self,
        latest: Snapshot,
        asked: (&Plan, &Query),
        terms: (&Limits, bool),
        work: usize,
    ) -> Option<Result<Rows, QueryError>> {
        while latest.budget.spent() < work {
            match self.step(latest, asked, terms) {
                Ok(Stepped::Further) => {}
                Ok(Stepped::NeedsLongStep) => break,
                Ok(Stepped::Done(rows)) => return Some(Ok(rows)),
                Err(error) => return Some(Err(error)),
            }
        }
        None
    }

    fn step(
        &mut self,
        latest: Snapshot,
        (plan, query): (&Plan, &Query),
        (limits, may_be_long): (&Limits, bool),
    ) -> Result<Stepped, QueryError> {
        let snapshot = latest.at(self.offset);
        let Stage::Reading(reading) = &mut self.stage else {
            return self.bind(snapshot, (plan, query), (limits, may_be_long));
        };
        let table = snapshot.catalog.table(plan.table());
        let is_done = reading.search.step(snapshot, limits.brief_work);
        let (gathered, encoder) = (&mut reading.gathered, Encoder::new(table, plan.columns()));
        for (sort_key, row) in reading.search.take_rows() {
            let key = match (&reading.order, reading.search.search.first.is_some()) {
                (_, true) => sort_key,
                (Some(order), _) => order.sort_key(table, &row),
                (None, _) => primary_key(table, &row).to_vec(),
            };
            gathered.set(&key, Some(&encoder.narrow(table, &row)));
            if gathered.len() > reading.limit {
                gathered.set(&Vec::from(gathered.last_key().expect("a row")), None);
            }
        }
        let (count, bytes) = (gathered.len(), gathered.bytes());
        let is_ranked = reading.order.is_some() && (1..usize::MAX).contains(&reading.limit);
        let is_done = is_done || !is_ranked && count == reading.limit;
        // Rows that a `LIMIT` has gathered may yet give way to shorter ones.
        let bytes_max = SNAPSHOT_BYTES_MAX << usize::from(is_ranked && !is_done);
        if bytes > bytes_max {
            at_most(bytes, SNAPSHOT_BYTES_MAX, "bytes at once")?;
        }
        let copying = usize::from(is_done) * bytes / work::BYTES_PER_ROW;
        let sorting = gathered.key_bytes() / work::BYTES_PER_ROW;
        self.charge = sorting.max(reading.binding_charge + count + copying);
        Budget::check_work(self.charge, limits.request_work_max)?;
        snapshot.budget.spend(copying);
        if !is_done {
            return Ok(Stepped::Further);
        }
        Ok(Stepped::Done(Rows {
            offset: self.offset,
            shape: table.shape(plan.columns()),
            count: count as u64,
            rows: std::mem::take(gathered).into_bytes(count),
        }))
    }

    fn bind(
        &mut self,
        snapshot: Snapshot,
        (plan, query): (&Plan, &Query),
        (limits, may_be_long): (&Limits, bool),
    ) -> Result<Stepped, QueryError> {
        let Stage::Binding(binding) = &mut self.stage else {
            unreachable!("it is bound once");
        };
        let work_max = match may_be_long {
            true => limits.request_work_max,
            false => limits.request_work_max.min(limits.brief_work),
        };
        let stepped = binding.step_with(snapshot, (limits, work_max, true), |snapshot| {
            let anchors = &mut Followed { snapshot, bytes: 0 };
            let bound = plan.bind(snapshot.catalog, &query.parameters, self.player, anchors);
            (bound, snapshot.budget.charge())
        });
        let Some((bound, charge)) = stepped.map_err(|Failed| follows_too_much())? else {
            return Ok(Stepped::Further);
        };
        if charge > work_max && work_max < limits.request_work_max {
            return Ok(Stepped::NeedsLongStep);
        }
        self.charge = charge;
        let bound = bound?;
        let mut selections = bound.selections;
        // An event is not a stored row.
        selections.retain(|it| !snapshot.catalog.table(it.filter.table).holds_events());
        let passed = (selections.iter())
            .filter(|_| !plan.hides_rows() && bound.limit.is_none())
            .map(|it| snapshot.least_rows_to_pass(it));
        Budget::check_work(charge + passed.sum::<usize>(), limits.request_work_max)?;
        let (limit, by_key) = bound.limit.unzip();
        // Which rows come must not show where rows are stored.
        let order = (plan.order().cloned()).or(by_key.filter(|_| plan.hides_rows()));
        let first = order.clone().zip(limit);
        self.stage = Stage::Reading(Box::new(Reading {
            search: Recollection::new(Search { selections, first }),
            order,
            limit: limit.unwrap_or(usize::MAX),
            gathered: Gathered::default(),
            binding_charge: charge,
        }));
        Ok(Stepped::Further)
    }
}

fn follows_too_much() -> QueryError {
    too_large(format!(
        "the query follows over {KEPT_BYTES_MAX} bytes of rows"
    ))
}

impl<'a> Anchors<'a> for Followed<'a, '_> {
    fn read(
        &mut self,
        selections: AnchorSelections,
        _: ColumnMask,
        meter: Meter,
    ) -> Result<AnchorRows<'a>, QueryError> {
        let rows = self.snapshot.followed_rows(&selections, meter);
        let mut bytes = kept_bytes(&Default::default()) * rows.len();
        bytes += rows.iter().map(|row| row.len()).sum::<usize>();
        // A rule's rows are hidden, so nothing that a query follows may be added to them.
        if meter != Meter::Rule {
            self.bytes += bytes;
        }
        if bytes.max(self.bytes) > KEPT_BYTES_MAX {
            return Err(follows_too_much());
        }
        self.snapshot.budget.check().map(|()| rows)
    }

    fn charge(&mut self, steps: usize, meter: Meter) {
        self.snapshot.charge(steps, meter);
    }

    fn prepay(&mut self, search: &HiddenSearch) -> Result<(), QueryError> {
        self.snapshot.prepay(search)
    }

    fn close_rule(&mut self) -> Result<(), QueryError> {
        self.snapshot.close_rule()
    }

    fn pay(&mut self, steps: usize) -> Result<(), QueryError> {
        self.snapshot.pay(steps)
    }
}
