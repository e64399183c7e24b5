//! Runs the work that clients ask for, on their players' accounts.
//!
//! Only a bounded amount is done in a turn, so that neither 40,000 logins nor one large read holds
//! up live traffic.

use super::welcome::ResumeFrom;
use super::{Committed, Loaded};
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
/// A single one is mostly a publish or one large move, and no reason to hold the thread.
const OVERDUE_SETBACKS: u32 = 2;
/// A replay follows a commit in one step, so its slices may be this much longer without the reserve.
const REPLAY_HOLD: Duration = Duration::from_millis(3);

pub(super) enum Work {
    Welcome(Box<Greeting>, ResumeFrom),
    Read(Read),
    /// Dropping queries that are too large to be dropped row by row.
    DropBySnapshot(QueryChange),
    Restore(QueryId),
    CatchUp,
}

pub(super) struct Task {
    work: Work,
    /// How many times in a row its read has come to nothing, or its viewer has been behind.
    setbacks: u32,
}

impl Task {
    pub fn is_overdue(&self) -> bool {
        self.setbacks >= OVERDUE_SETBACKS
    }
}

impl From<Work> for Task {
    fn from(work: Work) -> Task {
        let setbacks = 0;
        Task { work, setbacks }
    }
}

/// The work whose rows are being read in slices. A player has one such at most.
#[derive(Default)]
pub(super) struct LongReads {
    lines: [VecDeque<(Viewer, Task)>; 4],
}

/// What some work took.
struct Cost {
    /// As a player is charged it.
    charged: Duration,
    /// The part of that which was not done in short slices.
    held: Duration,
    /// What it takes out of a turn.
    spent: Duration,
}

#[derive(Clone, Copy, Eq, PartialEq)]
struct Line {
    /// A storm of replays must not keep other reads waiting.
    is_replay: bool,
    /// [Slow](worldkeep_views::Views::is_slow) ones go at the pace of their players' accounts.
    is_slow: bool,
}

impl Line {
    fn both(is_slow: bool) -> [Line; 2] {
        [false, true].map(|is_replay| Line { is_replay, is_slow })
    }

    fn index(self) -> usize {
        2 * usize::from(self.is_replay) + usize::from(self.is_slow)
    }
}

impl Committed {
    pub(super) fn work_one_turn(&mut self) {
        // Some of the turn is always left, so that evictions cannot keep all other work waiting.
        let mut spent = std::mem::take(&mut self.spent_on_evicted).min(self.config.read_turn / 2);
        while self.has_room_after(spent)
            && let Some((viewer, task)) = self.next_work()
        {
            spent += self.start_work(viewer, task);
        }
        for line in Line::both(false) {
            if let Some((viewer, task)) = self.long_reads.lines[line.index()].pop_front() {
                self.read_slice(viewer, task, line);
            }
        }
        for line in Line::both(true) {
            let due = self.slow_slices_at(line).position(|at| at <= self.now);
            let reads = &mut self.long_reads.lines[line.index()];
            if let Some((viewer, task)) = due.and_then(|at| reads.remove(at)) {
                self.read_slice(viewer, task, line);
            }
        }
    }

    pub(super) fn next_slice_at(&self, now: Moment) -> Option<Moment> {
        let has_any = |line: Line| !self.long_reads.lines[line.index()].is_empty();
        let slow = Line::both(true).map(|line| self.slow_slices_at(line));
        match Line::both(false).into_iter().any(has_any) {
            true => Some(now),
            false => slow.into_iter().flatten().min(),
        }
    }

    fn slow_slices_at(&self, line: Line) -> impl Iterator<Item = Moment> {
        let started = (self.long_reads.lines[line.index()].iter()).take(READING_AT_ONCE_MAX);
        let players = started.map(|(viewer, _)| self.principal_of(*viewer));
        players.map(move |principal| match line.is_replay {
            true => self.players.replay_at(principal),
            false => self.players.clear_at(principal),
        })
    }

    fn read_slice(&mut self, viewer: Viewer, mut task: Task, line: Line) {
        let (mut is_ready, principal) = (false, self.principal_of(viewer));
        let mut cost = self.cost_of(|this| {
            let loaded = this.loaded.as_mut().expect("members need a world");
            loaded.views.time_replay(viewer, this.now);
            is_ready = loaded.views.read_slice(&loaded.world, viewer);
            this.players.set_reading(principal, !is_ready);
        });
        if line.is_replay {
            cost.held = cost.held.saturating_sub(REPLAY_HOLD);
            if line.is_slow
                && self
                    .players
                    .pay_for_replay(self.now, principal, cost.charged)
            {
                cost.charged = Duration::ZERO;
            }
        }
        (self.players).charge(self.now, principal, cost.charged, cost.held);
        if is_ready {
            task.setbacks += u32::from(self.views().has_lost_read(viewer));
            self.do_work(viewer, task);
            return;
        }
        let is_slow = self.views().is_slow(viewer);
        let place = match is_slow == line.is_slow {
            true => READING_AT_ONCE_MAX - 1,
            false => usize::MAX,
        };
        self.line_up(viewer, task, (Line { is_slow, ..line }, place));
    }

    /// Puts a read at this place in its line, or at the end.
    fn line_up(&mut self, viewer: Viewer, task: Task, (line, place): (Line, usize)) {
        let line = &mut self.long_reads.lines[line.index()];
        let place = place.min(line.len());
        line.insert(place, (viewer, task));
        if place >= READING_AT_ONCE_MAX {
            self.views().rest(viewer);
        }
    }

    /// Whether more work fits in this turn, and its rows in this release.
    pub(super) fn has_room_after(&self, spent: Duration) -> bool {
        spent < self.config.read_turn && self.releases.open.size() <= self.config.release_bytes_max
    }

    fn next_work(&mut self) -> Option<(Viewer, Task)> {
        self.queue_retry();
        self.players.next(self.now)
    }

    /// A viewer's work must wait while it is behind, or has other work under way.
    fn start_work(&mut self, viewer: Viewer, mut task: Task) -> Duration {
        let principal = self.principal_of(viewer);
        if self.views().is_reading(viewer) {
            self.players.put_aside(principal, viewer, task);
        } else if let Some(behind) = self.behind.get_mut(&viewer)
            && !matches!(task.work, Work::CatchUp)
        {
            task.setbacks += 1;
            behind.waiting.push(task);
        } else {
            return self.do_work(viewer, task);
        }
        self.players.schedule(self.now, principal);
        COST_PER_REQUEST
    }

    /// Returns what it cost, charged or not.
    pub(super) fn do_work(&mut self, viewer: Viewer, task: Task) -> Duration {
        self.on_account_of(viewer, |this, principal| {
            let turn = |may_be_long| Turn {
                viewer,
                may_be_long,
            };
            let is_catch_up = matches!(task.work, Work::CatchUp);
            // Catching up may use up the reserve each time, so what waited for it shares its right.
            let had_reserve =
                this.views().is_reading(viewer) || this.players.has_reserve(this.now, principal);
            let may_be_long = this.players.may_be_long(this.now, principal);
            if this.carry_on(turn(may_be_long), principal, task)
                && is_catch_up
                && let Some(overdue) = this.stop_being_behind(viewer)
            {
                let may_be_long = had_reserve && !this.players.is_reading(principal);
                this.carry_on(turn(may_be_long), principal, overdue);
            }
        })
    }

    /// Returns whether the task is done. Otherwise it waits in a line, or for its player's reserve.
    fn carry_on(&mut self, turn: Turn, principal: Principal, mut task: Task) -> bool {
        let viewer = turn.viewer;
        while self.attempt(turn, principal, &mut task.work).is_none() {
            let Loaded { world, views, .. } = self.loaded.as_mut().expect("members need a world");
            if !views.is_reading(viewer) {
                self.players.put_aside(principal, viewer, task);
                return false;
            }
            if task.is_overdue() {
                self.players.note_hurried(principal);
            }
            if !task.is_overdue() || !views.hurry_read(world, viewer, task.setbacks) {
                views.time_replay(viewer, self.now);
                let line = Line {
                    is_replay: views.is_replaying(viewer),
                    is_slow: false,
                };
                self.players.set_reading(principal, true);
                self.line_up(viewer, task, (line, usize::MAX));
                return false;
            }
            task.setbacks = 0;
        }
        // It may have ended before it came to its rows.
        self.views().stop_reading(viewer);
        true
    }

    /// `None` if it was cut short.
    fn attempt(&mut self, turn: Turn, principal: Principal, work: &mut Work) -> Option<()> {
        let viewer = turn.viewer;
        self.views().set_turn(Some(turn));
        let done = match work {
            Work::Welcome(greeting, from) => self.greet(viewer, greeting, from),
            Work::Read(_) | Work::DropBySnapshot(_) => self.answer(viewer, principal, work),
            Work::Restore(id) => self.restore(viewer, principal, *id),
            Work::CatchUp => self.catch_up(viewer),
        };
        self.views().set_turn(None);
        done
    }

    /// Returns the work that it was for.
    pub(super) fn stop_reading(&mut self, viewer: Viewer) -> Option<Task> {
        let (_, mut task) =
            self.long_reads.lines.iter_mut().find_map(|line| {
                line.remove(line.iter().position(|(other, _)| *other == viewer)?)
            })?;
        self.on_account_of(viewer, |this, principal| {
            this.views().stop_reading(viewer);
            this.players.set_reading(principal, false);
        });
        task.setbacks += 1;
        Some(task)
    }

    fn on_account_of(
        &mut self,
        viewer: Viewer,
        work: impl FnOnce(&mut Self, Principal),
    ) -> Duration {
        let principal = self.principal_of(viewer);
        let cost = self.cost_of(|this| work(this, principal));
        (self.players).charge(self.now, principal, cost.charged, cost.held);
        cost.spent
    }

    fn cost_of(&mut self, work: impl FnOnce(&mut Self)) -> Cost {
        let counts = |this: &mut Self| {
            let views = this.views();
            [
                views.work(),
                views.charged() + views.uncharged(),
                views.sliced(),
            ]
        };
        let before = counts(self);
        work(self);
        let after = counts(self);
        let [done, charged, sliced] =
            std::array::from_fn(|n| TIME_PER_ROW * (after[n] - before[n]) as u32);
        Cost {
            charged: COST_PER_REQUEST + charged,
            held: COST_PER_REQUEST + charged - sliced,
            spent: COST_PER_REQUEST + done.saturating_sub(sliced),
        }
    }

    pub(super) fn principal_of(&self, viewer: Viewer) -> Principal {
        self.members
            .principal_of(viewer)
            .expect("work ends with its member")
    }
}
