//! The work that goes on in slices, after its first try.
//!
//! A node works on only a few such jobs at a time, since each holds what it has gathered and must end
//! before the history does. A player has one in the queues for reads and one in those for catching up.

use super::players::{PlayerKey, Task, key};
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;
use worldkeep_schema::Principal;
use worldkeep_views::ConnectionId;

/// A job moves on to the next queue when it has taken each of these, so that none waits for the end of
/// a far longer one. If it has to wait there it begins again, which is why they are far apart.
const MOVES_ON_AFTER: [Duration; 4] = [
    Duration::from_millis(10),
    Duration::from_millis(100),
    Duration::from_secs(1),
    Duration::from_secs(10),
];
/// Reads have a set of so many queues, and catching up has another. All but the first are *slow*.
const QUEUES_PER_SET: usize = MOVES_ON_AFTER.len() + 1;
const QUEUES: usize = 2 * QUEUES_PER_SET;
/// So many at the front of a queue take turns. The others wait.
const UNDER_WAY_MAX: usize = 4;

/// A connection has one job of each kind at most.
#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
pub(super) enum JobKind {
    Answer,
    Rows,
    CatchUp,
}

pub(super) struct Job {
    pub connection: ConnectionId,
    pub principal: Principal,
    pub kind: JobKind,
    pub task: Task,
    pub used: Duration,
    /// By how many commits its connection was behind when it last came under way.
    pub lag: Option<u64>,
}

#[derive(Default)]
pub(super) struct JobQueues {
    queues: [VecDeque<Job>; QUEUES],
    /// Within each set, the slow queue that had the last turn.
    last_slow: [usize; 2],
    /// The queues that have yet to get their part of the present round.
    round: VecDeque<usize>,
    /// For each player with a job in a set of queues, its next ones.
    later: BTreeMap<(PlayerKey, bool), VecDeque<Job>>,
    all: BTreeSet<(ConnectionId, JobKind)>,
}

impl Job {
    fn queue(&self) -> usize {
        let moves = MOVES_ON_AFTER.partition_point(|&time| time <= self.used);
        QUEUES_PER_SET * usize::from(self.kind == JobKind::CatchUp) + moves
    }

    fn turn_key(&self) -> (PlayerKey, bool) {
        (key(self.principal), self.kind == JobKind::CatchUp)
    }
}

impl JobQueues {
    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn is_under_way(&self, connection: ConnectionId, kind: JobKind) -> bool {
        let mut under_way = self
            .queues
            .iter()
            .flat_map(|queue| queue.iter().take(UNDER_WAY_MAX));
        under_way.any(|job| (job.connection, job.kind) == (connection, kind))
    }

    /// It has of each set the first queue and one slow one, so that more queues make no longer round.
    pub fn begin_round(&mut self) {
        let of_sets = [0, 1].map(|set| {
            let (first, last) = (set * QUEUES_PER_SET, &mut self.last_slow[set]);
            let mut slow = (*last + 1..QUEUES_PER_SET).chain(1..=*last);
            *last = (slow.find(|it| !self.queues[first + it].is_empty())).unwrap_or(1);
            [first, first + *last]
        });
        let queues = of_sets.into_iter().flatten();
        (self.round).extend(queues.filter(|&it| !self.queues[it].is_empty()));
    }

    pub fn is_amid_round(&self) -> bool {
        !self.round.is_empty()
    }

    pub fn next_of_round(&mut self) -> Option<usize> {
        self.round.pop_front()
    }

    /// A queue gets all of a turn's time once it is full.
    pub fn part_for(&self, queue: usize, turn: Duration) -> Duration {
        turn * self.queues[queue].len().min(UNDER_WAY_MAX) as u32 / UNDER_WAY_MAX as u32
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
                self.queues[job.queue()].push_back(job);
            }
        }
    }

    pub fn first_of(&self, queue: usize) -> Option<&Job> {
        self.queues[queue].front()
    }

    /// It must be [put back](JobQueues::put_back) or [ended](JobQueues::end) next.
    pub fn take_next(&mut self, queue: usize) -> Option<Job> {
        self.queues[queue].pop_front()
    }

    pub fn put_back(&mut self, job: Job, from_queue: usize) {
        let is_last = job.queue() % QUEUES_PER_SET == QUEUES_PER_SET - 1;
        let queue = &mut self.queues[job.queue()];
        // No job moves on from the last queue, so there a far shorter one takes its place.
        let waiting = UNDER_WAY_MAX - 1..if is_last { queue.len() } else { 0 };
        let shortest = waiting.min_by_key(|&at| queue[at].used);
        if let Some(at) = shortest.filter(|&at| 2 * queue[at].used < job.used) {
            queue.swap(UNDER_WAY_MAX - 1, at);
            queue.push_back(job);
        } else if job.queue() == from_queue {
            queue.insert(queue.len().min(UNDER_WAY_MAX - 1), job);
        } else {
            queue.push_back(job);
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
            Some(next) => self.queues[next.queue()].push_back(next),
            None => drop(self.later.remove(&job.turn_key())),
        }
    }

    pub fn remove(&mut self, connection: ConnectionId, principal: Principal) {
        let own = (connection, JobKind::Answer)..=(connection, JobKind::CatchUp);
        if self.all.extract_if(own, |_| true).count() == 0 {
            return;
        }
        let own = (key(principal), false)..=(key(principal), true);
        (self.later.range_mut(own))
            .for_each(|(_, jobs)| jobs.retain(|job| job.connection != connection));
        for queue in 0..QUEUES {
            while let Some(place) = self.queues[queue]
                .iter()
                .position(|job| job.connection == connection)
            {
                let job = self.queues[queue].remove(place).expect("just found");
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
        let mut queues = JobQueues::default();
        for (slot, seconds) in (0..).zip([100, 100, 100, 100, 10]) {
            queues.add(Job {
                connection: ConnectionId { group: 0, slot },
                principal: Principal {
                    identity: Identity([slot as u8; 16]),
                    admin: false,
                },
                kind: JobKind::Answer,
                task: Task::Advance,
                used: Duration::from_secs(seconds),
                lag: None,
            });
        }
        for _ in 0..20 {
            let job = queues.take_next(QUEUES_PER_SET - 1).unwrap();
            queues.put_back(job, QUEUES_PER_SET - 1);
            assert!(queues.is_under_way(ConnectionId { group: 0, slot: 4 }, JobKind::Answer));
        }
    }
}
