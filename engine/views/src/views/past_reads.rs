//! Sees through a player's one-off query that reads a table with a rule.
//!
//! Each is [answered at the offset](PastAnswer) of its first try, whether it is brief or long. With
//! two ways to an answer, its offset or its order would show on which side of a limit the hidden rows
//! had put it. It outlasts the times that its viewer is left behind.

use super::Views;
use crate::Viewer;
use crate::plans::Prepared;
use crate::replay::PastAnswer;
use std::sync::Arc;
use worldkeep_protocol::{Query, QueryError, Rows};
use worldkeep_query::too_large;
use worldkeep_schema::Identity;
use worldkeep_schema::limits::SNAPSHOT_BYTES_MAX;
use worldkeep_search::{Budget, UNLIMITED};
use worldkeep_state::World;

/// One that has to wait lets go of its rows if all of them together hold more than this.
const HELD_BYTES_MAX: usize = 4 * SNAPSHOT_BYTES_MAX;
/// How often one may outlast its history and begin again. It can do so by waiting in each of two lines.
const RESTARTS_MAX: u32 = 2;

type Answered = Result<Rows, QueryError>;

pub(super) struct PastRead {
    prepared: Arc<Prepared>,
    query: Query,
    answer: PastAnswer,
    result: Option<Answered>,
    /// Otherwise its request has been put aside, and the viewer may read for another.
    is_active: bool,
    work: usize,
    restarts: u32,
}

impl Views {
    /// The first try.
    pub(super) fn begin_past_read(
        &mut self,
        world: &World,
        (prepared, query): (Arc<Prepared>, &Query),
        player: Identity,
    ) -> Answered {
        let mut answer = PastAnswer::new(world.offset(), player);
        let budget = Budget::with(UNLIMITED, None);
        let result = answer.advance(
            self.past.latest(world, &budget),
            (&prepared.plan, query),
            (&self.limits, !self.must_be_brief()),
            self.turn.map_or(UNLIMITED, |_| self.limits.brief_work),
        );
        self.uncharged += budget.spent();
        if let Some(result) = result {
            self.charge_past_read(&answer, budget.spent());
            return result;
        }
        let viewer = self.turn.expect("only a turn has an end").viewer;
        let read = PastRead {
            prepared,
            query: query.clone(),
            answer,
            result: None,
            is_active: false,
            work: budget.spent(),
            restarts: 0,
        };
        self.past_reads.insert(viewer, read);
        if self.must_be_brief() {
            self.rest_past_read(viewer);
        }
        self.go_on_in_the_past().expect("just begun")
    }

    /// What a one-off query gets in this turn. `None` if this is its first try.
    pub(super) fn go_on_in_the_past(&mut self) -> Option<Answered> {
        let turn = self.turn?;
        let read = self.past_reads.get_mut(&turn.viewer)?;
        if read.result.is_some() {
            let read = self.past_reads.remove(&turn.viewer)?;
            self.charge_past_read(&read.answer, read.work);
            return read.result;
        }
        (read.is_active, self.cut_short) = (turn.may_be_long, true);
        Some(Err(super::turns::unfinished()))
    }

    /// Its `work` has counted as uncharged so far. As far as the charge covers it, not even its
    /// player's wait shows it.
    fn charge_past_read(&mut self, answer: &PastAnswer, work: usize) {
        self.work += answer.charge;
        self.uncharged -= answer.charge.min(work);
    }

    pub(super) fn is_reading_the_past(&self, viewer: Viewer) -> bool {
        self.past_reads.get(&viewer).is_some_and(|it| it.is_active)
    }

    pub(super) fn past_work(&self, viewer: Viewer) -> usize {
        (self.past_reads.get(&viewer).filter(|it| it.is_active)).map_or(0, |it| it.work)
    }

    /// Returns whether the request is ready to be made again. `None` unless the viewer is reading for
    /// that one. It goes on all the same, since a client may be catching up nearly all the time.
    pub(super) fn advance_past_read(
        &mut self,
        world: &World,
        viewer: Viewer,
        mut work: usize,
    ) -> Option<bool> {
        if !self.past_reads.get(&viewer)?.is_active && self.past_reads_are_full() {
            return None;
        }
        let read = self.past_reads.get_mut(&viewer)?;
        if read.result.is_none() && read.answer.offset < self.past.history.start() {
            read.answer.begin_again(world.offset());
            read.restarts += 1;
            // The last try is hurried, so that no history is too short for a read of the usual size.
            if read.restarts == RESTARTS_MAX {
                work = work.max(self.limits.request_work_max);
            }
            let reason = "the query takes longer than the node keeps its history; \
                          narrow the query or add an index";
            read.result = (read.restarts > RESTARTS_MAX).then(|| Err(too_large(reason)));
        }
        let budget = Budget::with(UNLIMITED, None);
        if read.result.is_none() {
            read.result = read.answer.advance(
                self.past.latest(world, &budget),
                (&read.prepared.plan, &read.query),
                (&self.limits, true),
                work,
            );
        }
        read.work += budget.spent();
        self.uncharged += budget.spent();
        self.sliced += usize::from(budget.spent() <= self.limits.brief_work) * budget.spent();
        (read.is_active).then_some(read.result.is_some())
    }

    fn past_reads_are_full(&self) -> bool {
        let bytes = self.past_reads.values().map(|it| match &it.result {
            Some(Ok(rows)) => rows.rows.len(),
            _ => it.answer.bytes(),
        });
        bytes.sum::<usize>() > HELD_BYTES_MAX
    }

    /// For one that has to wait.
    pub(super) fn rest_past_read(&mut self, viewer: Viewer) {
        if self.past_reads.contains_key(&viewer)
            && self.past_reads_are_full()
            && let Some(PastRead { answer, .. }) = self.past_reads.get_mut(&viewer)
        {
            answer.begin_again(answer.offset);
        }
    }

    pub(super) fn put_past_read_aside(&mut self, viewer: Viewer) {
        self.rest_past_read(viewer);
        if let Some(read) = self.past_reads.get_mut(&viewer) {
            read.is_active = false;
        }
    }

    pub(super) fn past_answers(&self) -> impl Iterator<Item = &PastAnswer> {
        let unanswered = self.past_reads.values().filter(|it| it.result.is_none());
        unanswered.map(|it| &it.answer)
    }
}
