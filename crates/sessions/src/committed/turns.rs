//! Runs the work that clients ask for, on their players' accounts.
//!
//! Only a bounded amount is done in a turn, so that neither 40,000 logins nor one large read holds
//! up live traffic.

use super::Committed;
use crate::messages::{Greeting, Read};
use std::collections::VecDeque;
use std::time::Duration;
use worldkeep_protocol::{QueryChange, QueryId};
use worldkeep_schema::{Moment, Principal};
use worldkeep_views::{TIME_PER_ROW, Turn, Viewer};

/// On top of the rows that it reads.
const COST_PER_REQUEST: Duration = Duration::from_micros(3);
/// Each holds what it has gathered, and adds a little to every commit. The others wait in line.
const READING_AT_ONCE_MAX: usize = 4;

pub(super) enum Work {
    Welcome(Box<Greeting>),
    Read(Read),
    /// Dropping queries that are too large to be dropped row by row.
    DropBySnapshot(QueryChange),
    Restore(QueryId),
    CatchUp,
}

/// The work whose rows are being read in slices. A player has one such at most.
#[derive(Default)]
pub(super) struct LongReads {
    /// Indexed by whether they are [slow](worldkeep_views::Views::is_slow). Those go at the pace of
    /// their players' accounts, so they have a line of their own.
    lines: [VecDeque<(Viewer, Work)>; 2],
}

impl Committed {
    pub(super) fn work_one_turn(&mut self) {
        // Some of the turn is always left, so that evictions cannot keep all other work waiting.
        let mut spent = std::mem::take(&mut self.spent_on_evicted).min(self.config.read_turn / 2);
        while self.has_room_after(spent)
            && let Some((viewer, work)) = self.next_work()
        {
            spent += self.start_work(viewer, work);
        }
        if let Some((viewer, work)) = self.long_reads.lines[0].pop_front() {
            self.read_slice(viewer, work, false);
        }
        let due = self.slow_slices_at().position(|at| at <= self.now);
        if let Some((viewer, work)) = due.and_then(|at| self.long_reads.lines[1].remove(at)) {
            self.read_slice(viewer, work, true);
        }
    }

    pub(super) fn next_slice_at(&self, now: Moment) -> Option<Moment> {
        let at_once = self.long_reads.lines[0].front().map(|_| now);
        at_once.or_else(|| self.slow_slices_at().min())
    }

    fn slow_slices_at(&self) -> impl Iterator<Item = Moment> {
        let started = self.long_reads.lines[1].iter().take(READING_AT_ONCE_MAX);
        started.map(|(viewer, _)| self.players.clear_at(self.principal_of(*viewer)))
    }

    fn read_slice(&mut self, viewer: Viewer, work: Work, was_slow: bool) {
        let mut is_ready = false;
        self.on_account_of(viewer, |this, principal| {
            let loaded = this.loaded.as_mut().expect("members need a world");
            is_ready = loaded.views.read_slice(&loaded.world, viewer);
            this.players.set_reading(principal, !is_ready);
        });
        if is_ready {
            self.do_work(viewer, work);
            return;
        }
        let is_slow = self.views().is_slow(viewer);
        let line = &mut self.long_reads.lines[usize::from(is_slow)];
        let place = match is_slow == was_slow {
            true => line.len().min(READING_AT_ONCE_MAX - 1),
            false => line.len(),
        };
        line.insert(place, (viewer, work));
        if place >= READING_AT_ONCE_MAX {
            self.views().rest(viewer);
        }
    }

    /// Whether more work fits in this turn, and its rows in this release.
    pub(super) fn has_room_after(&self, spent: Duration) -> bool {
        spent < self.config.read_turn && self.releases.open.size() <= self.config.release_bytes_max
    }

    fn next_work(&mut self) -> Option<(Viewer, Work)> {
        self.queue_retry();
        self.players.next(self.now)
    }

    /// A viewer's work must wait while it is behind, or has other work under way.
    fn start_work(&mut self, viewer: Viewer, work: Work) -> Duration {
        let principal = self.principal_of(viewer);
        if self.views().is_reading(viewer) {
            self.players.put_aside(principal, viewer, work);
        } else if let Some(behind) = self.behind.get_mut(&viewer)
            && !matches!(work, Work::CatchUp)
        {
            behind.waiting.push(work);
        } else {
            return self.do_work(viewer, work);
        }
        self.players.schedule(self.now, principal);
        COST_PER_REQUEST
    }

    /// Returns what it cost, charged or not.
    pub(super) fn do_work(&mut self, viewer: Viewer, mut work: Work) -> Duration {
        self.on_account_of(viewer, |this, principal| {
            let may_be_long = this.players.may_be_long(this.now, principal);
            this.views().set_turn(Some(Turn {
                viewer,
                may_be_long,
            }));
            let done = match &mut work {
                Work::Welcome(greeting) => this.greet(viewer, greeting),
                Work::Read(_) | Work::DropBySnapshot(_) => {
                    this.answer(viewer, principal, &mut work)
                }
                Work::Restore(id) => this.restore(viewer, principal, *id),
                Work::CatchUp => this.catch_up(viewer),
            };
            this.views().set_turn(None);
            if done.is_some() {
                // It may have ended before it came to its rows.
                return this.views().stop_reading(viewer);
            }
            if this.views().is_reading(viewer) {
                this.players.set_reading(principal, true);
                this.long_reads.lines[0].push_back((viewer, work));
            } else {
                this.players.put_aside(principal, viewer, work);
            }
        })
    }

    /// Returns the work that it was for.
    pub(super) fn stop_reading(&mut self, viewer: Viewer) -> Option<Work> {
        let (_, work) =
            self.long_reads.lines.iter_mut().find_map(|line| {
                line.remove(line.iter().position(|(other, _)| *other == viewer)?)
            })?;
        self.on_account_of(viewer, |this, principal| {
            this.views().stop_reading(viewer);
            this.players.set_reading(principal, false);
        });
        Some(work)
    }

    fn on_account_of(
        &mut self,
        viewer: Viewer,
        work: impl FnOnce(&mut Self, Principal),
    ) -> Duration {
        let principal = self.principal_of(viewer);
        let counts = |this: &mut Self| {
            let views = this.views();
            [
                views.work(),
                views.charged() + views.uncharged(),
                views.sliced(),
            ]
        };
        let before = counts(self);
        work(self, principal);
        let after = counts(self);
        let [done, charged, sliced] =
            std::array::from_fn(|n| TIME_PER_ROW * (after[n] - before[n]) as u32);
        let cost = COST_PER_REQUEST + charged;
        self.players
            .charge(self.now, principal, cost, cost - sliced);
        COST_PER_REQUEST + done.saturating_sub(sliced)
    }

    pub(super) fn principal_of(&self, viewer: Viewer) -> Principal {
        self.members
            .principal_of(viewer)
            .expect("work ends with its member")
    }
}
