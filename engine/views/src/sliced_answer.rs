//! Answers a one-off query at one offset, in short steps, while commits go on.

use crate::anchors::{OneOffAnchors, check_followed};
use crate::encoder::Encoder;
use crate::gathered_rows::GatheredRows;
use crate::limits::{KEPT_BYTES_MAX, at_most, outlasted_history};
use crate::plans::Prepared;
use crate::{Limits, brief_answer};
use std::sync::Arc;
use worldkeep_protocol::{Query, QueryError, Rows};
use worldkeep_query::{Bound, Order, Plan, Table};
use worldkeep_schema::limits::SNAPSHOT_BYTES_MAX;
use worldkeep_schema::{Offset, Principal};
use worldkeep_search::{
    DeferredSearches, Lapses, Search, SlicedSearch, WorldAt, primary_key, work,
};

pub(crate) struct SlicedAnswer {
    pub offset: Offset,
    prepared: Arc<Prepared>,
    principal: Principal,
    lapses: Option<Lapses>,
    stage: Stage,
    work: usize,
    /// Of that, in tries that outlasted the history.
    lost_work: usize,
}

enum Stage {
    Binding(Box<DeferredSearches>),
    Reading(Box<Reading>),
    /// The rows that are left, and the answer so far.
    Joining(GatheredRows, Box<Rows>),
}

struct Reading {
    search: SlicedSearch,
    encoder: Encoder,
    order: Option<Order>,
    limit: usize,
    gathered: GatheredRows,
}

impl SlicedAnswer {
    pub fn new(prepared: Arc<Prepared>, principal: Principal, offset: Offset) -> SlicedAnswer {
        let stage = Stage::Binding(Box::default());
        SlicedAnswer {
            offset,
            prepared,
            principal,
            lapses: None,
            stage,
            work: 0,
            lost_work: 0,
        }
    }

    pub fn held_bytes(&self) -> usize {
        match &self.stage {
            Stage::Binding(deferred) => deferred.held_bytes(),
            Stage::Reading(reading) => reading.gathered.held_bytes(),
            Stage::Joining(left, answer) => left.held_bytes() + answer.rows.capacity(),
        }
    }

    /// As [`SlicedSearch::noted_bytes`].
    pub fn noted_bytes(&self) -> usize {
        match &self.stage {
            Stage::Binding(deferred) => deferred.noted_bytes(),
            Stage::Reading(reading) => reading.search.noted_bytes(),
            Stage::Joining(..) => 0,
        }
    }

    /// Takes steps until it has the rows, or `latest`'s budget, which must have no limit, has spent `work`.
    /// It may spend more once it has begun again.
    pub fn advance(
        &mut self,
        latest: WorldAt,
        query: &Query,
        (limits, work): (&Limits, usize),
    ) -> Result<Option<Rows>, QueryError> {
        if self.offset < latest.history.start() {
            if !limits.allows_another_try(self.work, self.lost_work) {
                return Err(outlasted_history());
            }
            self.lost_work = self.work;
            (self.offset, self.stage) = (latest.offset, Stage::Binding(Box::default()));
        }
        let lapses = (self.lapses.take()).unwrap_or_else(|| Lapses::new(self.principal.identity));
        let work = work.max(limits.slice_work_after(self.lost_work));
        let mut rows = None;
        while rows.is_none() && latest.budget.spent() < work {
            rows = self.step(latest.at(self.offset).minding(&lapses), query, limits)?;
        }
        self.lapses = Some(lapses);
        self.work += latest.budget.spent();
        Ok(rows)
    }

    fn step(
        &mut self,
        world_at: WorldAt,
        query: &Query,
        limits: &Limits,
    ) -> Result<Option<Rows>, QueryError> {
        let (plan, catalog) = (&self.prepared.plan, world_at.catalog);
        let table = catalog.table(plan.table());
        match &mut self.stage {
            Stage::Binding(deferred) => {
                let bound = deferred.step(world_at, limits.step_work(), |world_at| {
                    let anchors = &mut OneOffAnchors::new(world_at);
                    let bound =
                        plan.bind(catalog, &query.parameters, self.principal.identity, anchors);
                    bound.map(|it| {
                        (
                            plan.count()
                                .map(|_| brief_answer::count(world_at, plan, &it)),
                            it,
                        )
                    })
                });
                check_followed(deferred.bytes())?;
                match bound.transpose()? {
                    Some((Some(count), _)) => return Ok(Some(count)),
                    Some((None, bound)) => {
                        self.stage = Stage::Reading(Box::new(Reading::new(table, plan, bound)))
                    }
                    None => {}
                }
            }
            Stage::Reading(reading) => {
                let is_done = reading.step(world_at, table, limits)?;
                let count = reading.gathered.len();
                if !self.principal.admin {
                    at_most(count, limits.rows_max, "rows")?;
                }
                if is_done {
                    let rows = Rows {
                        offset: self.offset,
                        shape: table.shape(plan.columns()),
                        count: count as u64,
                        rows: Vec::with_capacity(reading.gathered.bytes()),
                    };
                    self.stage = Stage::Joining(std::mem::take(&mut reading.gathered), rows.into());
                }
            }
            Stage::Joining(left, answer) => {
                let Some(more) = left.take_first_values() else {
                    let rows = std::mem::take(&mut answer.rows);
                    return Ok(Some(Rows {
                        rows,
                        ..Rows::clone(answer)
                    }));
                };
                world_at.budget.spend(1 + more.len() / work::BYTES_PER_ROW);
                answer.rows.extend(more);
            }
        }
        Ok(None)
    }
}

impl Reading {
    fn new(table: &Table, plan: &Plan, bound: Bound) -> Reading {
        let (limit, by_key) = bound.limit.unzip();
        // Which rows come must not show where rows are stored.
        let order = (plan.order().cloned()).or(by_key.filter(|_| plan.hides_rows()));
        let (selections, first) = (bound.selections, order.clone().zip(limit));
        Reading {
            search: SlicedSearch::new(Search { selections, first }),
            encoder: Encoder::new(table, plan.columns()),
            order,
            limit: limit.unwrap_or(usize::MAX),
            gathered: GatheredRows::default(),
        }
    }

    /// Returns whether it has all its rows.
    fn step(
        &mut self,
        world_at: WorldAt,
        table: &Table,
        limits: &Limits,
    ) -> Result<bool, QueryError> {
        let is_done = self.search.step(world_at, limits.slice_work());
        for (sort_key, row) in self.search.take_rows() {
            let key = match (&self.order, self.search.search.first.is_some()) {
                (_, true) => sort_key,
                (Some(order), _) => order.sort_key(table, &row),
                (None, _) => primary_key(table, &row).to_vec(),
            };
            let is_full = self.gathered.len() == self.limit;
            if is_full && self.gathered.last_key().is_none_or(|last| *last < *key) {
                continue;
            }
            world_at
                .budget
                .spend(work::GATHERED_ROW + key.len() / work::BYTES_PER_ROW);
            if self
                .gathered
                .insert(&key, &self.encoder.narrow(table, &row))
                && is_full
            {
                self.gathered.remove_last();
            }
        }
        let is_ranked = self.order.is_some() && (1..usize::MAX).contains(&self.limit);
        let is_done = is_done || !is_ranked && self.gathered.len() == self.limit;
        // Rows that a `LIMIT` has gathered may yet give way to shorter ones.
        let bytes = self.gathered.bytes() >> usize::from(is_ranked && !is_done);
        at_most(bytes, SNAPSHOT_BYTES_MAX, "bytes at once")?;
        at_most(
            self.gathered.key_bytes(),
            KEPT_BYTES_MAX,
            "bytes to sort by",
        )
        .map(|()| is_done)
    }
}
