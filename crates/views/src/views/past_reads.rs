//! Sees through a player's one-off query that commits keep from being read at the latest offset.
//!
//! It is [answered at the offset](PastAnswer) at which that was given up. Its work is charged to
//! nobody and only makes its player wait. It outlasts the times that its viewer is left behind.

use super::Views;
use crate::Viewer;
use crate::budget::Budget;
use crate::read::UNLIMITED;
use crate::replay::PastAnswer;
use worldkeep_protocol::{QueryError, Rows};
use worldkeep_schema::limits::SNAPSHOT_BYTES_MAX;
use worldkeep_state::World;

/// One that has to wait lets go of its rows if all of them together hold more than this.
const HELD_BYTES_MAX: usize = 4 * SNAPSHOT_BYTES_MAX;

pub(super) struct PastRead {
    state: State,
    /// Otherwise its request has been put aside, and the viewer may read for another.
    is_active: bool,
    work: usize,
}

enum State {
    Reading(Box<PastAnswer>),
    Done(Result<Rows, QueryError>),
    /// The history or the schema of its offset is gone.
    Lost,
}

impl Views {
    /// Does nothing unless the viewer is reading for a player's one-off query.
    pub(super) fn read_in_the_past(&mut self, world: &World, viewer: Viewer) {
        let Some((query, principal)) = self.audience.one_off_of(viewer) else {
            return;
        };
        let charge = self.unfinished[&viewer].charged;
        let answer = PastAnswer::new(world.offset(), query, principal.identity, charge);
        self.stop_reading(viewer);
        let read = PastRead {
            state: State::Reading(Box::new(answer)),
            is_active: true,
            work: 0,
        };
        self.past_reads.insert(viewer, read);
    }

    pub(super) fn is_reading_the_past(&self, viewer: Viewer) -> bool {
        self.past_reads.get(&viewer).is_some_and(|it| it.is_active)
    }

    pub(super) fn past_work(&self, viewer: Viewer) -> usize {
        (self.past_reads.get(&viewer).filter(|it| it.is_active)).map_or(0, |it| it.work)
    }

    pub(super) fn has_lost_past_read(&self, viewer: Viewer) -> bool {
        (self.past_reads.get(&viewer)).is_some_and(|it| matches!(it.state, State::Lost))
    }

    /// Returns whether the request is ready to be made again. `None` unless the viewer is reading for
    /// that one. It goes on all the same, since a client may be catching up nearly all the time.
    pub(super) fn advance_past_read(
        &mut self,
        world: &World,
        viewer: Viewer,
        work: usize,
    ) -> Option<bool> {
        if !self.past_reads.get(&viewer)?.is_active && self.past_reads_are_full() {
            return None;
        }
        let read = self.past_reads.get_mut(&viewer)?;
        let budget = Budget::with(UNLIMITED, None);
        while let State::Reading(answer) = &mut read.state
            && budget.spent() < work
        {
            if answer.offset < self.past.history.start() {
                read.state = State::Lost;
            } else if let Some(result) =
                (answer.step(self.past.latest(world, &budget), &self.limits)).transpose()
            {
                read.state = State::Done(result);
            }
        }
        read.work += budget.spent();
        self.uncharged += budget.spent();
        self.sliced += usize::from(budget.spent() <= self.limits.brief_work) * budget.spent();
        (read.is_active).then_some(!matches!(read.state, State::Reading(_)))
    }

    /// What a one-off query gets in this turn. `None` if it is to be read at the latest offset.
    pub(super) fn go_on_in_the_past(&mut self) -> Option<Result<Rows, QueryError>> {
        let turn = self.turn?;
        let mut read = self.past_reads.remove(&turn.viewer)?;
        let is_lost = match read.state {
            State::Done(result) => return Some(result),
            State::Reading(_) => false,
            State::Lost => true,
        };
        (read.is_active, self.cut_short) = (turn.may_be_long && !is_lost, !is_lost);
        self.past_reads.insert(turn.viewer, read);
        (!is_lost).then(|| Err(super::turns::unfinished()))
    }

    fn past_reads_are_full(&self) -> bool {
        let bytes = self.past_reads.values().map(|it| match &it.state {
            State::Reading(answer) => answer.bytes(),
            State::Done(Ok(rows)) => rows.rows.len(),
            _ => 0,
        });
        bytes.sum::<usize>() > HELD_BYTES_MAX
    }

    /// No answer may come in a schema that is gone.
    pub(super) fn void_past_reads(&mut self) {
        (self.past_reads.values_mut()).for_each(|it| it.state = State::Lost);
    }

    /// For one that has to wait.
    pub(super) fn rest_past_read(&mut self, viewer: Viewer) {
        if self.past_reads.contains_key(&viewer)
            && self.past_reads_are_full()
            && let Some(State::Reading(answer)) =
                self.past_reads.get_mut(&viewer).map(|it| &mut it.state)
        {
            answer.rest();
        }
    }

    pub(super) fn put_past_read_aside(&mut self, viewer: Viewer) {
        self.rest_past_read(viewer);
        if let Some(read) = self.past_reads.get_mut(&viewer) {
            read.is_active = false;
        }
    }

    pub(super) fn past_answers(&self) -> impl Iterator<Item = &PastAnswer> {
        self.past_reads.values().filter_map(|it| match &it.state {
            State::Reading(answer) => Some(&**answer),
            _ => None,
        })
    }
}
