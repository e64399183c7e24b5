//! Calls that run later, and jobs, which are timers that set themselves again.

use crate::abi::{Edge, Op, Schedule, Subject, TimerId};
use crate::declare::decode;
use crate::{Context, Handler, Index, Ordered, Table, Unique};
use std::time::Duration;
use worldkeep_schema::{Codec, Missed, Repeat, Timestamp};

impl Context<'_> {
    /// Runs a call once, after a delay.
    pub fn after(&self, delay: Duration, call: &impl Handler) -> TimerId {
        self.at(self.now() + delay, call)
    }

    /// Runs a call once, at a time or as soon as possible after it.
    pub fn at(&self, time: Timestamp, call: &impl Handler) -> TimerId {
        self.schedule(time, None, call)
    }

    /// Runs a call once every period, starting one period from now. Missed ticks are skipped.
    pub fn every(&self, period: Duration, call: &impl Handler) -> TimerId {
        let missed = Missed::Skip;
        self.schedule(self.now() + period, Some(Repeat { period, missed }), call)
    }

    /// Runs a call at `first`, and then as `repeat` says.
    pub fn schedule<C: Handler>(
        &self,
        first: Timestamp,
        repeat: Option<Repeat>,
        call: &C,
    ) -> TimerId {
        let schedule = Schedule {
            call: C::POSITION,
            first,
            repeat,
        };
        let write = |out: &mut Vec<u8>| {
            schedule.encode(out);
            call.encode(out);
        };
        self.request(Op::Schedule, Subject::default(), write, |_, id| decode(id))
    }

    /// Returns whether the timer was still pending.
    pub fn cancel(&self, timer: TimerId) -> bool {
        self.ask(Op::Cancel, Subject::default(), &timer)
    }

    /// Between a job's steps. Without it, a job can write faster than nodes apply its changes, and
    /// every player's call then waits behind them.
    #[doc(hidden)]
    pub const JOB_PAUSE: Duration = Duration::from_millis(1);

    /// One step of a job: visits up to `rows` rows past `after`, and returns where the next step
    /// starts, unless this was the last.
    #[doc(hidden)]
    pub fn job_step<T: Table, V: Codec, Columns, E>(
        &self,
        index: Index<T, V, Ordered<Columns>, Unique>,
        after: Option<Vec<u8>>,
        rows: u32,
        mut visit: impl FnMut(T) -> Result<(), E>,
    ) -> Result<Option<Vec<u8>>, E> {
        let value_of = index.value_of;
        let mut scan = self.scan(index).limit(rows);
        if let Some(values) = after {
            let exclusive = true;
            scan.range.lower = Edge { values, exclusive };
        }
        let mut next = None;
        for (number, row) in (1..).zip(scan) {
            if number == rows {
                next = Some(value_of(&row).to_bytes());
            }
            visit(row)?;
        }
        Ok(next)
    }
}
