//! Answers a one-off query at one offset, in short steps, while commits go on.
//!
//! The past does not change, so no commit can make it begin again while the history lasts.

use super::binding::Binding;
use super::{Failed, KEPT_BYTES_MAX};
use crate::Limits;
use crate::audience::{Subscription, at_most};
use crate::budget::{Budget, work};
use crate::encoder::Encoder;
use crate::gathered::Gathered;
use crate::read::{Recollection, Search, Snapshot, primary_key};
use crate::topics::{Role, Topics};
use worldkeep_protocol::{QueryError, Rows};
use worldkeep_query::{Order, Selection, too_large};
use worldkeep_schema::limits::SNAPSHOT_BYTES_MAX;
use worldkeep_schema::{Identity, Offset};

pub(crate) struct PastAnswer {
    pub offset: Offset,
    query: Subscription,
    player: Identity,
    /// What counts toward the limit on a request, besides the result.
    charge: usize,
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
}

impl PastAnswer {
    /// `charge` is what planning and binding it at this offset have been charged so far.
    pub fn new(offset: Offset, query: Subscription, player: Identity, charge: usize) -> PastAnswer {
        PastAnswer {
            offset,
            query,
            player,
            charge,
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

    /// Lets go of them. It begins again with its next step.
    pub fn rest(&mut self) {
        self.stage = Stage::Binding(Binding::default());
    }

    /// The history must reach its offset, and the budget must have no limit.
    pub fn step(&mut self, latest: Snapshot, limits: &Limits) -> Result<Option<Rows>, QueryError> {
        let snapshot = latest.at(self.offset);
        let Stage::Reading(reading) = &mut self.stage else {
            return self.bind(snapshot, limits).map(|()| None);
        };
        let plan = &self.query.prepared.plan;
        let table = snapshot.catalog.table(plan.table());
        let is_done = reading.search.step(snapshot, limits.brief_work);
        let (gathered, encoder) = (&mut reading.gathered, Encoder::new(table, plan.columns()));
        for (_, row) in reading.search.take_rows() {
            let key = match &reading.order {
                Some(order) => order.sort_key(table, &row),
                None => primary_key(table, &row).to_vec(),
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
        Budget::check_work(
            sorting.max(self.charge + count + copying),
            limits.request_work_max,
        )?;
        snapshot.budget.spend(copying);
        Ok(is_done.then(|| Rows {
            offset: self.offset,
            shape: table.shape(plan.columns()),
            count: count as u64,
            rows: std::mem::take(gathered).into_bytes(count),
        }))
    }

    fn bind(&mut self, snapshot: Snapshot, limits: &Limits) -> Result<(), QueryError> {
        let Stage::Binding(binding) = &mut self.stage else {
            unreachable!("it is bound once");
        };
        let bound = binding.step_with(
            snapshot,
            (limits, limits.request_work_max, true),
            |recalling| {
                let mut topics = Topics::new(limits);
                let limit = self
                    .query
                    .bind(recalling, &mut topics, (self.player, &[]))?;
                let read = (self.query.topics.iter())
                    .filter(|&&it| matches!(topics.role(it), Role::Rows(_)));
                let selections = Vec::from_iter(read.map(|&it| topics[it].selection().clone()));
                Ok((selections, limit, recalling.budget.charge()))
            },
        );
        let too_many = |Failed| {
            too_large(format!(
                "the query follows over {KEPT_BYTES_MAX} bytes of rows"
            ))
        };
        let Some(bound) = bound.map_err(too_many)? else {
            return Ok(());
        };
        let (mut selections, limit, charge): (Vec<Selection>, _, _) =
            bound.map_err(|error| QueryError {
                query: None,
                ..error
            })?;
        let plan = &self.query.prepared.plan;
        // An event is not a stored row.
        selections.retain(|it| !snapshot.catalog.table(it.filter.table).holds_events());
        let passed = selections.iter().map(|it| snapshot.least_rows_to_pass(it));
        let passed = passed.filter(|_| !plan.hides_rows() && limit.is_none());
        self.charge = self.charge.max(charge);
        Budget::check_work(self.charge + passed.sum::<usize>(), limits.request_work_max)?;
        let (limit, by_key) = limit.unzip();
        let order = (plan.order().cloned()).or(by_key.filter(|_| plan.hides_rows()));
        let first = order.clone().zip(limit);
        self.stage = Stage::Reading(Box::new(Reading {
            search: Recollection::new(Search { selections, first }),
            order,
            limit: limit.unwrap_or(usize::MAX),
            gathered: Gathered::default(),
        }));
        Ok(())
    }
}
