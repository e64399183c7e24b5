//! Calls that run later.

use crate::abi::{Op, Schedule, Subject, TimerId};
use crate::declare::decode;
use crate::{Context, Handler};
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

    /// Stops a timer, and the pass that it has begun if its call is a job. Returns whether any of
    /// its work was left: it was waiting, under way, or kept after a failure.
    pub fn cancel(&self, timer: TimerId) -> bool {
        if self.timer().is_some_and(|own| own.id == timer) {
            self.has_cancelled_itself.set(true);
        }
        self.ask(Op::Cancel, Subject::default(), &timer)
    }
}
