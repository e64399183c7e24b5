//! Runs the work that clients ask for, a short turn at a time between live traffic.
//!
//! Each task gets a first try, for which [players take turns](super::players). One that needs more
//! goes on in slices, in a [queue](super::job_queues). The thread never idles while there is work.

use super::CommittedState;
use super::job_queues::{Job, JobKind};
use super::players::Task;
use crate::messages::Read;
use std::time::Duration;
use worldkeep_schema::{Offset, Principal};
use worldkeep_views::{ConnectionId, Need, time_of};

/// Where there is no stopwatch, a task counts for this on top of its rows.
const TIME_PER_TASK: Duration = Duration::from_micros(3);
/// It is enough for an ordinary resume. A player who is over its share gets one slice.
const FIRST_TRY: Duration = Duration::from_millis(1);
/// After this, the rest of a round waits for the next turn. So commits never wait for several long steps in a row.
const TURN_MAX: Duration = Duration::from_millis(1);
/// A crowd's first tries get several turns at once. One that follows another takes a quarter less time than one
/// that follows commits, whose work has pushed its own out of the processor's caches.
const WAITING_PER_TURN: usize = 4;
const TURNS_AT_ONCE_MAX: usize = 10;
/// Turns are rare on a thread that is short of time. A client that awaits its Welcome can do nothing
/// meanwhile, so its catching up gets one part in so many of the time, in as many turns at once.
const TIME_PER_WELCOMING: u32 = 8;

impl CommittedState {
    pub(super) fn work_one_turn(&mut self) {
        self.admit_downloads();
        let start = self.stopwatch();
        let waited = self.now.since(self.jobs_left_at.unwrap_or(self.now));
        let for_welcome =
            (waited / TIME_PER_WELCOMING).min(self.config.read_turn * TURNS_AT_ONCE_MAX as u32);
        if !self.queues.is_amid_round() {
            let turns = (1 + self.players.waiting() / WAITING_PER_TURN).min(TURNS_AT_ONCE_MAX);
            while self.has_room(start + self.config.read_turn * turns as u32)
                && let Some((connection, task)) = self.next_task()
            {
                self.try_first(connection, task);
            }
            self.queues.begin_round();
        }
        while self.stopwatch() < start + TURN_MAX
            && let Some(queue) = self.queues.next_of_round()
        {
            let mut part = self.queues.part_for(queue, self.config.read_turn);
            if (self.queues.first_of(queue)).is_some_and(|it| self.catches_up_for_welcome(it)) {
                part = part.max(for_welcome);
            }
            let end = self.stopwatch() + part;
            while self.has_room(end)
                && let Some(job) = self.queues.take_next(queue)
            {
                self.go_on_with(job, queue);
            }
        }
        self.jobs_left_at = (!self.queues.is_empty()).then_some(self.now);
    }

    fn catches_up_for_welcome(&self, job: &Job) -> bool {
        job.kind == JobKind::CatchUp
            && (self.behind.get(&job.connection)).is_some_and(|it| it.greeting.is_some())
    }

    fn next_task(&mut self) -> Option<(ConnectionId, Task)> {
        self.queue_retry();
        self.players.next()
    }

    /// Whether more work fits in before `end`, and its rows in this delta batch.
    fn has_room(&self, end: Duration) -> bool {
        self.stopwatch() < end
            && self.delta_batches.open.size() <= self.config.delta_batch_bytes_max
    }

    fn stopwatch(&self) -> Duration {
        match self.config.stopwatch {
            Some(read) => read(),
            None => self.task_time + time_of(self.loaded.as_ref().map_or(0, |it| it.views.work())),
        }
    }

    fn try_first(&mut self, connection: ConnectionId, mut task: Task) {
        let (principal, start) = (self.principal_of(connection), self.stopwatch());
        let end = start + FIRST_TRY * u32::from(self.players.has_share(self.now, principal));
        let next = loop {
            self.check_room(principal, None);
            let next = self.work_a_slice(connection, &mut task, false);
            if next.is_none_or(|kind| kind == JobKind::Rows) || !self.has_room(end) {
                break next;
            }
        };
        (self.players).charge(self.now, principal, self.stopwatch() - start);
        next.inspect(|&kind| self.enqueue(connection, kind, task));
    }

    fn go_on_with(&mut self, mut job: Job, queue: usize) {
        let (
            Job {
                connection, kind, ..
            },
            start,
        ) = (&job, self.stopwatch());
        let (connection, kind) = (*connection, *kind);
        if let Some(lane) = self.check_room(job.principal, Some(&job)) {
            self.queues.end(&job);
            self.download_line.join(job, lane);
            return self.rest_if_waiting_and_catch_up(connection, kind);
        }
        let (latest, reached) = (self.offset(), self.views().offset_of(connection));
        let lag = |reached: Option<Offset>| reached.map(|it| latest.0 - it.0);
        job.lag = job.lag.or(lag(reached));
        let next = self.work_a_slice(connection, &mut job.task, kind == JobKind::Rows);
        let time = self.stopwatch() - start;
        job.used += time;
        if let (JobKind::CatchUp, Some(behind)) = (kind, self.behind.get_mut(&connection)) {
            behind.used += time;
        }
        self.players.spend(self.now, job.principal, time);
        // A read keeps its place while it catches up to the offset at which it will begin.
        let stays =
            next == Some(kind) || kind == JobKind::Rows && self.views().awaits_rows(connection);
        if !stays {
            self.download_line.end_turn(&job);
            self.queues.end(&job);
            next.inspect(|&kind| self.enqueue(connection, kind, job.task));
            return;
        }
        // Catching up may never end, but just after a commit it loses little by waiting.
        // Those that gain on the commits go on, so that in a storm the first are done soon.
        let now_reached = self.views().offset_of(connection);
        let may_wait = kind == JobKind::CatchUp && now_reached != reached;
        if may_wait && (lag(now_reached) >= job.lag || self.queues.holds_up_shorter(&job)) {
            self.queues.end(&job);
            self.queues.add(Job { lag: None, ..job });
        } else {
            self.queues.put_back(job, queue);
        }
        self.rest_if_waiting_and_catch_up(connection, kind);
    }

    fn rest_if_waiting_and_catch_up(&mut self, connection: ConnectionId, kind: JobKind) {
        if self.rest_if_waiting(connection, kind) && kind == JobKind::Rows {
            self.queue_catching_up(connection);
        }
    }

    /// Returns the kind of work that is left of the task.
    fn work_a_slice(
        &mut self,
        connection: ConnectionId,
        task: &mut Task,
        may_read: bool,
    ) -> Option<JobKind> {
        self.task_time += TIME_PER_TASK;
        if let Task::Read(Read::Query { ticket, query }) = task {
            return (!self.answer(connection, *ticket, query)).then_some(JobKind::Answer);
        }
        let concerns_cache = match std::mem::replace(task, Task::Advance) {
            Task::Welcome(greeting, before) => self.greet(connection, greeting, before),
            Task::Read(Read::Change(change)) => self.ask_for_change(connection, &change),
            Task::Read(Read::OvertakenChange(change)) => (self.ask_for_change(connection, &change))
                .then(|| self.views().note_overtaken(connection))
                .is_some(),
            Task::Read(Read::Lookup(request)) => {
                self.look_up(connection, request);
                false
            }
            Task::Restore(id) => {
                self.views().restore(connection, id);
                true
            }
            Task::Advance | Task::Read(Read::Query { .. }) => true,
        };
        match concerns_cache.then(|| self.advance(connection, may_read))? {
            Need::CatchingUp => Some(JobKind::CatchUp),
            Need::Reading => Some(JobKind::Rows),
            Need::Nothing | Need::NextCommit => None,
        }
    }

    fn enqueue(&mut self, connection: ConnectionId, kind: JobKind, task: Task) {
        let principal = self.principal_of(connection);
        let used = match (kind, self.behind.get(&connection)) {
            (JobKind::CatchUp, Some(behind)) => behind.used,
            _ => Duration::ZERO,
        };
        if !self.download_line.contains(connection, kind) {
            self.queues.add(Job {
                connection,
                principal,
                kind,
                task,
                used,
                lag: None,
            });
        }
        self.rest_if_waiting(connection, kind);
    }

    /// Returns whether the job has to wait.
    fn rest_if_waiting(&mut self, connection: ConnectionId, kind: JobKind) -> bool {
        let waits = !self.queues.is_under_way(connection, kind);
        match kind {
            _ if !waits => {}
            JobKind::Answer => self.views().rest_answer(connection),
            JobKind::Rows => self.views().rest(connection, Need::Reading),
            JobKind::CatchUp => self.views().rest(connection, Need::CatchingUp),
        }
        waits
    }

    pub(super) fn principal_of(&self, connection: ConnectionId) -> Principal {
        self.logins
            .principal_of(connection)
            .expect("work ends with its login")
    }
}
