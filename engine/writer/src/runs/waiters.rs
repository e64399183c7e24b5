//! Keeps the runs that wait for memory from holding up the others, one of which may make room.
//! A pass counts as a waiter too if its timer's last step failed, since such timers keep starting new ones.
//! So does one that was started once and has taken no step, while the last such pass of its job failed at once.
//!
//! A try of each waiter may take longer than their pause, and then they are always first in the
//! world's order. So in every other turn the others go first. The turns between keep that order,
//! in which every run gets to the front.
//!
//! Only the primary knows which runs wait. Its successor learns it by trying each of them once.

use std::collections::BTreeSet;
use worldkeep_schema::{CallId, Timestamp};
use worldkeep_state::{Run, World};

#[derive(Default)]
pub(crate) struct Waiters {
    /// The runs whose last try found no memory, among some that have been cancelled since.
    ids: BTreeSet<u64>,
    /// The timers whose last step failed, among some that are gone. A pass has its timer's id.
    failing: BTreeSet<u64>,
    /// How many of those were left when the gone were last dropped.
    failing_kept: usize,
    /// The jobs whose last [new](is_new) pass failed.
    failing_jobs: BTreeSet<CallId>,
    /// All runs before this time were waiters, so no look passes them again. No other joins them,
    /// because a run is never set to go on in the past.
    passed_until: Timestamp,
    others_go_first: bool,
}

impl Waiters {
    pub(super) fn add(&mut self, id: u64, world: &World) {
        if self.ids.len() > 2 * world.run_count() {
            self.ids.retain(|&id| world.run(id).is_some());
        }
        self.ids.insert(id);
    }

    pub(super) fn note_step(&mut self, run: &Run, has_failed: bool, world: &World) {
        let (id, job) = (run.timer.id, run.timer.call);
        if is_new(run) {
            match has_failed {
                true => self.failing_jobs.insert(job),
                false => self.failing_jobs.remove(&job),
            };
        }
        if self.failing.len() > 2 * self.failing_kept {
            (self.failing).retain(|&id| world.run(id).is_some() || world.timer(id).is_some());
            self.failing_kept = self.failing.len();
        }
        match has_failed {
            true => self.failing.insert(id),
            false => self.failing.remove(&id),
        };
    }

    /// Chooses among the runs that may go on. The caller must try it.
    pub(crate) fn take_next(&mut self, world: &World, now: Timestamp) -> Option<Run> {
        let other = self.others_go_first && !(self.ids.is_empty() && self.failing.is_empty());
        let other = other.then(|| self.first_other(world, now)).flatten();
        let run = other.or_else(|| world.runs().next().filter(|run| run.at <= now))?;
        self.ids.remove(&run.timer.id);
        Some(run)
    }

    pub(super) fn end_turn(&mut self) {
        self.others_go_first = !self.others_go_first;
    }

    fn first_other(&mut self, world: &World, now: Timestamp) -> Option<Run> {
        let mut due = (world.runs_from(self.passed_until)).take_while(|run| run.at <= now);
        let other = due.find(|run| !self.stands_back(run));
        self.passed_until = other.as_ref().map_or(now, |run| run.at);
        other
    }

    fn stands_back(&self, run: &Run) -> bool {
        self.ids.contains(&run.timer.id)
            || self.failing.contains(&run.timer.id)
            || (is_new(run) && self.failing_jobs.contains(&run.timer.call))
    }
}

/// Whether its id can tell nothing of it yet.
fn is_new(run: &Run) -> bool {
    run.timer.repeat.is_none() && run.place.is_none()
}
