//! Holds an instance to its limits of time and memory.
//!
//! Reading a thread's CPU clock is a system call, which costs a good part of a whole call. So it
//! is read only at ticks: an entry's time counts from the first tick that lands in it.

use super::ticker::{Demand, Ticker};
use crate::bridge::Fault;
use crate::limits::{Limits, PAST_DEADLINE};
use rustix::time::{ClockId, clock_gettime};
use std::time::Duration;
use wasmtime::{ResourceLimiter, UpdateDeadline};

const TABLE_ELEMENTS_MAX: usize = 1 << 20;

pub(super) struct Meter {
    ticker: Ticker,
    limits: Limits,
    /// The thread's CPU time at this entry's first tick.
    ticking: Option<(Duration, Demand)>,
    memory_bytes: usize,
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
        let now = thread_cpu_time();
        let (since, _) = self
            .ticking
            .get_or_insert_with(|| (now, self.ticker.demand()));
        let limit = self.limits.time;
        if now.saturating_sub(*since) >= limit {
            return Err(Fault::Other(format!("{PAST_DEADLINE} of {limit:?}")).into());
        }
        Ok(UpdateDeadline::Continue(1))
    }
}

fn thread_cpu_time() -> Duration {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.try_into().expect("CPU time is not negative")
}

impl ResourceLimiter for Meter {
    fn memory_growing(
        &mut self,
        _: usize,
        desired: usize,
        _: Option<usize>,
    ) -> wasmtime::Result<bool> {
        if desired > self.limits.memory_bytes {
            let limit = self.limits.memory_bytes >> 20;
            return Err(Fault::Other(format!(
                "the module asked for more than {limit} MiB of memory"
            ))
            .into());
        }
        // The journal's marks are a second, small memory.
        self.memory_bytes = self.memory_bytes.max(desired);
        Ok(true)
    }

    /// The module would take a denial by the machine for its own limit, and abort.
    fn memory_grow_failed(&mut self, error: wasmtime::Error) -> wasmtime::Result<()> {
        match super::is_of_host(&error) {
            true => Err(error),
            false => Ok(()),
        }
    }

    fn table_growing(
        &mut self,
        _: usize,
        desired: usize,
        _: Option<usize>,
    ) -> wasmtime::Result<bool> {
        Ok(desired <= TABLE_ELEMENTS_MAX)
    }

    fn tables(&self) -> usize {
        1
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
        std::thread::sleep(3 * CALL.time);
        assert!(meter.on_tick().is_ok());

        let busy_since = thread_cpu_time();
        while thread_cpu_time() - busy_since < CALL.time {}
        assert!(meter.on_tick().is_err());
    }
}
