//! Holds an instance to its limits of time and memory.
//!
//! Reading a thread's CPU clock is a system call, which costs a good part of a whole call. So it
//! is read only at ticks: an entry's time counts from the first tick that lands in it.
//!
//! That clock also counts stalls that the entry did not cause: interrupts, the kernel's search for a
//! free page, or a hypervisor's. However long, a stall ends in a single tick, whereas running code
//! meets one tick after another. So no one gap between ticks can use up a deadline.

use super::ticker::{Demand, Ticker};
use crate::fault::Fault;
use crate::limits::{Limits, PAST_DEADLINE, PAST_MEMORY};
use std::time::Duration;
use wasmtime::UpdateDeadline;
use worldkeep_system::thread_cpu_time;

/// It takes at least this many gaps to pass a deadline. More would let a loop run on for longer when
/// the ticker is starved.
const GAPS_MIN: u32 = 4;

pub(super) struct Meter {
    ticker: Ticker,
    limits: Limits,
    /// From this entry's first tick on.
    ticking: Option<Ticking>,
    memory_bytes: usize,
}

struct Ticking {
    /// The thread's CPU time at the latest tick.
    ticked_at: Duration,
    counted: Duration,
    _demand: Demand,
}

impl Meter {
    pub fn new(ticker: Ticker, limits: &Limits) -> Self {
        Meter {
            ticker,
            limits: *limits,
            ticking: None,
            memory_bytes: 0,
        }
    }

    #[inline]
    pub fn is_within(&self, limits: &Limits) -> bool {
        self.memory_bytes <= limits.memory_bytes
    }

    #[inline]
    pub fn begin(&mut self, limits: &Limits) {
        self.limits = *limits;
        self.ticking = None;
    }

    #[inline]
    pub fn end(&mut self) {
        self.ticking = None;
    }

    pub fn on_tick(&mut self) -> wasmtime::Result<UpdateDeadline> {
        self.tick_at(thread_cpu_time())
    }

    fn tick_at(&mut self, now: Duration) -> wasmtime::Result<UpdateDeadline> {
        let ticking = self.ticking.get_or_insert_with(|| Ticking {
            ticked_at: now,
            counted: Duration::ZERO,
            _demand: self.ticker.demand(),
        });
        let limit = self.limits.time;
        let gap = now.saturating_sub(std::mem::replace(&mut ticking.ticked_at, now));
        ticking.counted += gap.min(limit / GAPS_MIN);
        if ticking.counted >= limit {
            return Err(Fault::Other(format!("{PAST_DEADLINE} of {limit:?}")).into());
        }
        Ok(UpdateDeadline::Continue(1))
    }

    /// The size of the larger of its memories. The journal's marks are a second, small one.
    pub fn memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    pub fn check_memory(&self, desired: usize) -> Result<(), Fault> {
        if desired > self.limits.memory_bytes {
            let limit = self.limits.memory_bytes >> 20;
            return Err(Fault::Other(format!("{PAST_MEMORY} {limit} MiB of memory")));
        }
        Ok(())
    }

    pub fn grant_memory(&mut self, desired: usize) {
        self.memory_bytes = self.memory_bytes.max(desired);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::limits::CALL;

    #[test]
    fn time_that_the_thread_does_not_run_is_not_counted() {
        let ticker = Ticker::start(wasmtime::Engine::default()).unwrap();
        let mut meter = Meter::new(ticker, &CALL);
        assert!(meter.on_tick().is_ok());
        for _ in 0..GAPS_MIN {
            std::thread::sleep(CALL.time);
            assert!(meter.on_tick().is_ok());
        }

        let mut work = || {
            let busy_since = thread_cpu_time();
            while thread_cpu_time() - busy_since < CALL.time / GAPS_MIN {}
            meter.on_tick()
        };
        assert!((0..GAPS_MIN).any(|_| work().is_err()));
    }

    /// The time at which a call is stopped, if ticks come at these times. All are in milliseconds.
    fn stopped_at(ticks: impl IntoIterator<Item = u64>) -> Option<u64> {
        let ticker = Ticker::start(wasmtime::Engine::default()).unwrap();
        let mut meter = Meter::new(ticker, &CALL);
        (ticks.into_iter()).find(|&time| meter.tick_at(Duration::from_millis(time)).is_err())
    }

    #[test]
    fn a_stall_that_the_clock_counts_fails_no_brief_call() {
        assert_eq!(stopped_at([0, 300, 302, 350, 352]), None);
    }

    #[test]
    fn a_loop_is_stopped_at_its_deadline_or_after_a_few_late_ticks() {
        assert_eq!(stopped_at((0..1000).step_by(2)), Some(20));
        assert_eq!(stopped_at((0..1000).step_by(30)), Some(120));
    }
}
