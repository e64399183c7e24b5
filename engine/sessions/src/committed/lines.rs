//! The work that goes on in slices, after its first try.
//!
//! A node works on only a few such jobs at a time, since each holds what it has gathered and must end
//! before the history does. A player has one in the lines for reads and one in those for catching up.

use super::players::{Key, key};
use super::turns::Task;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;
use worldkeep_schema::Principal;
use worldkeep_views::Viewer;

/// Reads and catching up have two each: one for new jobs, and one for slow ones.
pub(super) const LINES: usize = 4;
/// So many at the front of a line take turns. The others wait.
const UNDER_WAY_MAX: usize = 4;
/// A job that has taken this long is slow, and makes room for new ones.
const NEW_FOR: Duration = Duration::from_millis(100);

/// A viewer has one job of each kind at most.
#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
pub(super) enum Kind {
    Answer,
    Rows,
    CatchUp,
}

pub(super) struct Job {
    pub viewer: Viewer,
    pub principal: Principal,
    pub kind: Kind,
    pub task: Task,
    pub used: Duration,
}

#[derive(Default)]
pub(super) struct Lines {
    lines: [VecDeque<Job>; LINES],
    /// For each player with a job in a pair of lines, its next ones.
    later: BTreeMap<(Key, bool), VecDeque<Job>>,
    all: BTreeSet<(Viewer, Kind)>,
}

impl Job {
    fn line(&self) -> usize {
        2 * usize::from(self.kind == Kind::CatchUp) + usize::from(self.used >= NEW_FOR)
    }

    fn turn_key(&self) -> (Key, bool) {
        (key(self.principal), self.kind == Kind::CatchUp)
    }
}

impl Lines {
    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn is_under_way(&self, viewer: Viewer, kind: Kind) -> bool {
        let mut under_way = self
            .lines
            .iter()
            .flat_map(|line| line.iter().take(UNDER_WAY_MAX));
        under_way.any(|job| (job.viewer, job.kind) == (viewer, kind))
    }

    /// A line gets all of a turn's time once it is full.
    pub fn part_for(&self, line: usize, turn: Duration) -> Duration {
        turn * self.lines[line].len().min(UNDER_WAY_MAX) as u32 / UNDER_WAY_MAX as u32
    }

    /// Does nothing if the viewer has one of its kind.
    pub fn add(&mut self, job: Job) {
        if !self.all.insert((job.viewer, job.kind)) {
            return;
        }
        match self.later.entry(job.turn_key()) {
            Entry::Occupied(mut later) => later.get_mut().push_back(job),
            Entry::Vacant(vacant) => {
                vacant.insert(VecDeque::new());
                self.lines[job.line()].push_back(job);
            }
        }
    }

    /// It must be [put back](Lines::put_back) or [ended](Lines::end) next.
    pub fn take_next(&mut self, line: usize) -> Option<Job> {
        self.lines[line].pop_front()
    }

    pub fn put_back(&mut self, job: Job, from_line: usize) {
        let line = &mut self.lines[job.line()];
        match job.line() == from_line {
            true => line.insert(line.len().min(UNDER_WAY_MAX - 1), job),
            false => line.push_back(job),
        }
    }

    pub fn end(&mut self, job: &Job) {
        self.all.remove(&(job.viewer, job.kind));
        match self
            .later
            .get_mut(&job.turn_key())
            .and_then(VecDeque::pop_front)
        {
            Some(next) => self.lines[next.line()].push_back(next),
            None => drop(self.later.remove(&job.turn_key())),
        }
    }

    pub fn remove(&mut self, viewer: Viewer, principal: Principal) {
        let own = (viewer, Kind::Answer)..=(viewer, Kind::CatchUp);
        if self.all.extract_if(own, |_| true).count() == 0 {
            return;
        }
        let own = (key(principal), false)..=(key(principal), true);
        (self.later.range_mut(own)).for_each(|(_, jobs)| jobs.retain(|job| job.viewer != viewer));
        for line in 0..LINES {
            while let Some(place) = self.lines[line].iter().position(|job| job.viewer == viewer) {
                let job = self.lines[line].remove(place).expect("just found");
                self.end(&job);
            }
        }
    }
}
