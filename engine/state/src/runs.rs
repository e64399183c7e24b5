//! Timers that have fired and whose work is not done: a job's pass, a call that is to be tried
//! again, or either of them after it has failed.
//!
//! An id is in one table at most: `$timers`, `$runs` or `$failures`. So a repeating job's next tick
//! waits until its pass has ended, and one id cancels both.

use crate::system::{FAILURES, RUNS};
use crate::timers::{self, stored};
use crate::{JobCursor, Timer, Transaction, TransactionError, World, memory_of};
use std::ops::Bound;
use std::time::Duration;
use worldkeep_schema::{Codec, Field, Timestamp, Type};

/// A repeating job leaves no further failures while its call has this many.
pub const FAILURES_MAX: usize = 1000;
/// The least time between two steps of one pass.
const STEP_PAUSE: Duration = Duration::from_millis(1);

#[derive(Clone, Debug, Codec, Eq, PartialEq)]
pub struct Run {
    /// As it was when it fired.
    pub timer: Timer,
    pub started: Timestamp,
    /// When it may go on, or when it failed.
    pub at: Timestamp,
    /// How many rows the pass has visited.
    pub rows: u64,
    /// `None` while a pass is at the start of its table.
    pub place: Option<JobCursor>,
    /// How often in a row it has failed.
    pub attempts: u32,
    /// What went wrong the last time.
    pub error: Option<String>,
}

pub(crate) fn columns() -> Vec<Field> {
    let place = vec![
        Field::new("table", Type::U16),
        Field::new("columns", Type::List(Box::new(Type::U16))),
        Field::new("values", Type::Bytes),
    ];
    let mut columns = timers::columns();
    columns.extend([
        Field::new("started", Type::Timestamp),
        Field::new("at", Type::Timestamp),
        Field::new("rows", Type::U64),
        Field::new(
            "place",
            Type::Option(Box::new(Type::structure("Place", place))),
        ),
        Field::new("attempts", Type::U32),
        Field::new("error", Type::Option(Box::new(Type::String))),
    ]);
    columns
}

impl Run {
    pub fn new(timer: Timer, now: Timestamp) -> Self {
        Run {
            timer,
            started: now,
            at: now,
            rows: 0,
            place: None,
            attempts: 0,
            error: None,
        }
    }
}

impl World {
    /// The runs that are under way, in the order in which they may go on.
    pub fn runs(&self) -> impl Iterator<Item = Run> {
        self.rows_in_order(RUNS).map(stored)
    }

    /// Those of [`World::runs`] that may not go on before `time`.
    pub fn runs_from(&self, time: Timestamp) -> impl Iterator<Item = Run> {
        self.rows_from(RUNS, Bound::Included(time)).map(stored)
    }

    pub fn run(&self, id: u64) -> Option<Run> {
        self.row_with_id(RUNS, id)
    }

    pub fn run_count(&self) -> usize {
        self.known_table(RUNS).len()
    }

    /// By call, and then the oldest first.
    pub fn failures(&self) -> impl Iterator<Item = Run> {
        self.rows_in_order(FAILURES).map(stored)
    }

    pub fn failure(&self, id: u64) -> Option<Run> {
        self.row_with_id(FAILURES, id)
    }

    /// What the failures take of a voter's memory.
    pub fn failure_memory_bytes(&self) -> usize {
        memory_of(self.known_table(FAILURES))
    }

    pub fn failure_count(&self) -> usize {
        self.known_table(FAILURES).len()
    }
}

impl Transaction<'_> {
    /// Takes the place of whatever had the run's id.
    pub fn put_run(&mut self, run: &Run) -> Result<(), TransactionError> {
        self.take_timer_out(run.timer.id)?;
        self.put_encoded(RUNS, run)
    }

    /// Takes the place of whatever had the run's id.
    pub fn put_failure(&mut self, run: &Run) -> Result<(), TransactionError> {
        self.take_timer_out(run.timer.id)?;
        self.put_encoded(FAILURES, run)
    }

    /// Lets a timer wait again, in the place of whatever had its id.
    pub fn put_timer_back(&mut self, timer: &Timer) -> Result<(), TransactionError> {
        self.take_timer_out(timer.id)?;
        self.put_timer(timer)
    }

    /// Records a step that visited `rows` more rows. The pass ends if there is no `place` to go on
    /// from. Returns false if it has been cancelled.
    pub fn end_step(
        &mut self,
        id: u64,
        rows: u32,
        place: Option<JobCursor>,
    ) -> Result<bool, TransactionError> {
        let Some(mut run) = self.world().run(id) else {
            return Ok(false);
        };
        match place {
            None => self.end_run(&mut run)?,
            Some(place) => {
                timers::check_size(run.timer.arguments.len() + place.values.len())?;
                let next = Run {
                    at: self.world().time() + STEP_PAUSE,
                    rows: run.rows.saturating_add(rows.into()),
                    place: Some(place),
                    attempts: 0,
                    error: None,
                    ..run
                };
                self.put_encoded(RUNS, &next)?;
            }
        }
        Ok(true)
    }

    /// Removes the run. A timer that repeats then waits for its next tick.
    pub fn end_run(&mut self, run: &mut Run) -> Result<(), TransactionError> {
        let next = run.timer.next_tick(run.started);
        if next.is_none() {
            return self.cancel(run.timer.id).map(drop);
        }
        self.remove_timer(run.timer.id)?;
        self.move_timer(&mut run.timer, next)
    }

    /// Keeps a run that has failed. A timer that repeats goes on at its `next` tick, and its failure
    /// gets an id of its own. Returns the failure's id, or `None` past [`FAILURES_MAX`].
    pub fn fail_run(
        &mut self,
        mut run: Run,
        next: Option<Timestamp>,
    ) -> Result<Option<u64>, TransactionError> {
        // Three rows may be written, each with the largest arguments.
        self.world.pending.size_bytes_max = usize::MAX;
        if next.is_some() {
            self.remove_timer(run.timer.id)?;
            self.move_timer(&mut run.timer, next)?;
            let kept = (self.world().known_table(FAILURES)).lookup(0, &run.timer.call.to_bytes());
            if kept.count() >= FAILURES_MAX {
                return Ok(None);
            }
            let id = self.next_timer_id()?;
            self.note_failed_pass(id, run.timer.id)?;
            (run.timer.id, run.timer.repeat) = (id, None);
        }
        self.put_failure(&run)?;
        Ok(Some(run.timer.id))
    }

    /// Lets a failure go on from where it stopped. Returns whether there was one with this id.
    pub fn retry(&mut self, id: u64) -> Result<bool, TransactionError> {
        let Some(failure) = self.world().failure(id) else {
            return Ok(false);
        };
        self.put_run(&Run {
            at: self.world().time(),
            attempts: 0,
            ..failure
        })?;
        self.give_turn_to(id)?;
        Ok(true)
    }
}
