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
use worldkeep_views::ConnectionId;

/// A job moves on to the next line when it has taken each of these, so that none waits for the end of
/// a far longer one. If it has to wait there it begins again, which is why they are far apart.
const MOVES_ON_AFTER: [Duration; 4] = [
    Duration::from_millis(10),
    Duration::from_millis(100),
    Duration::from_secs(1),
    Duration::from_secs(10),
];
/// Reads have a set of so many lines, and catching up has another. All but the first are *slow*.
const LINES_PER_SET: usize = MOVES_ON_AFTER.len() + 1;
const LINES: usize = 2 * LINES_PER_SET;
/// So many at the front of a line take turns. The others wait.
const UNDER_WAY_MAX: usize = 4;

/// A connection has one job of each kind at most.
#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
pub(super) enum Kind {
    Answer,
    Rows,
    CatchUp,
}

pub(super) struct Job {
    pub connection: ConnectionId,
    pub principal: Principal,
    pub kind: Kind,
    pub task: Task,
    pub used: Duration,
    /// By how many commits its connection was behind when it last came under way.
    pub lag: Option<u64>,
}

#[derive(Default)]
pub(super) struct Lines {
    lines: [VecDeque<Job>; LINES],
    /// Within each set, the slow line that had the last turn.
    last_slow: [usize; 2],
    /// For each player with a job in a set of lines, its next ones.
    later: BTreeMap<(Key, bool), VecDeque<Job>>,
    all: BTreeSet<(ConnectionId, Kind)>,
}

impl Job {
    fn line(&self) -> usize {
        let moves = MOVES_ON_AFTER.partition_point(|&time| time <= self.used);
        LINES_PER_SET * usize::from(self.kind == Kind::CatchUp) + moves
    }

    fn turn_key(&self) -> (Key, bool) {
        (key(self.principal), self.kind == Kind::CatchUp)
    }
}

impl Lines {
    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn is_under_way(&self, connection: ConnectionId, kind: Kind) -> bool {
        let mut under_way = self
            .lines
            .iter()
            .flat_map(|line| line.iter().take(UNDER_WAY_MAX));
        under_way.any(|job| (job.connection, job.kind) == (connection, kind))
    }

    /// Of each set, the first line and one slow one, so that more lines make no longer turn.
    pub fn for_next_turn(&mut self) -> impl Iterator<Item = usize> + use<> {
        let of_sets = [0, 1].map(|set| {
            let (first, last) = (set * LINES_PER_SET, &mut self.last_slow[set]);
            let mut slow = (*last + 1..LINES_PER_SET).chain(1..=*last);
            *last = (slow.find(|it| !self.lines[first + it].is_empty())).unwrap_or(1);
            [first, first + *last]
        });
        of_sets.into_iter().flatten()
    }

    /// A line gets all of a turn's time once it is full.
    pub fn part_for(&self, line: usize, turn: Duration) -> Duration {
        turn * self.lines[line].len().min(UNDER_WAY_MAX) as u32 / UNDER_WAY_MAX as u32
    }

    /// Does nothing if the connection has one of its kind.
    pub fn add(&mut self, job: Job) {
        if !self.all.insert((job.connection, job.kind)) {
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
        let is_last = job.line() % LINES_PER_SET == LINES_PER_SET - 1;
        let line = &mut self.lines[job.line()];
        // No job moves on from the last line, so there a far shorter one takes its place.
        let waiting = UNDER_WAY_MAX - 1..if is_last { line.len() } else { 0 };
        let shortest = waiting.min_by_key(|&at| line[at].used);
        if let Some(at) = shortest.filter(|&at| 2 * line[at].used < job.used) {
            line.swap(UNDER_WAY_MAX - 1, at);
            line.push_back(job);
        } else if job.line() == from_line {
            line.insert(line.len().min(UNDER_WAY_MAX - 1), job);
        } else {
            line.push_back(job);
        }
    }

    /// Whether a job of the same player waits for this one, and has had less time.
    pub fn holds_up_shorter(&self, job: &Job) -> bool {
        (self.later[&job.turn_key()].iter()).any(|it| it.used < job.used)
    }

    pub fn end(&mut self, job: &Job) {
        self.all.remove(&(job.connection, job.kind));
        match self
            .later
            .get_mut(&job.turn_key())
            .and_then(VecDeque::pop_front)
        {
            Some(next) => self.lines[next.line()].push_back(next),
            None => drop(self.later.remove(&job.turn_key())),
        }
    }

    pub fn remove(&mut self, connection: ConnectionId, principal: Principal) {
        let own = (connection, Kind::Answer)..=(connection, Kind::CatchUp);
        if self.all.extract_if(own, |_| true).count() == 0 {
            return;
        }
        let own = (key(principal), false)..=(key(principal), true);
        (self.later.range_mut(own))
            .for_each(|(_, jobs)| jobs.retain(|job| job.connection != connection));
        for line in 0..LINES {
            while let Some(place) = self.lines[line]
                .iter()
                .position(|job| job.connection == connection)
            {
                let job = self.lines[line].remove(place).expect("just found");
                self.end(&job);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use worldkeep_schema::Identity;

    #[test]
    fn four_endless_reads_give_way_to_a_far_shorter_one() {
        let mut lines = Lines::default();
        for (slot, seconds) in (0..).zip([100, 100, 100, 100, 10]) {
            lines.add(Job {
                connection: ConnectionId { group: 0, slot },
                principal: Principal {
                    identity: Identity([slot as u8; 16]),
                    admin: false,
                },
                kind: Kind::Answer,
                task: Task::Advance,
                used: Duration::from_secs(seconds),
                lag: None,
            });
        }
        for _ in 0..20 {
            let job = lines.take_next(LINES_PER_SET - 1).unwrap();
            lines.put_back(job, LINES_PER_SET - 1);
            assert!(lines.is_under_way(ConnectionId { group: 0, slot: 4 }, Kind::Answer));
        }
    }
}
