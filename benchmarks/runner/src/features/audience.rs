//! Callers and watchers on one thread, timed from a call until the watchers have its changes.
//!
//! Calls come in pairs, of which the second undoes the first. So the watchers must get an exact
//! number of changes, and their caches must end as they began.

use crate::figures::{report, report_percentiles};
use crate::world::{PATIENCE, World, check};
use anyhow::{Result, ensure};
use fastrand::Rng;
use std::time::{Duration, Instant};
use worldkeep_bench_module::{Cargo, Shout, Unit};
use worldkeep_client::schema::{Call, Identity};
use worldkeep_client::{Cache, Cause, Client, ClientId, Config, Event, Pool, Query, SocketOptions};

/// Each target belongs to one caller, so that pairs on a target do not interleave.
const CALLERS: usize = 10;
const IN_FLIGHT_PER_CALLER: usize = 200;
const PAIRS_TIMED_ALONE: usize = 150;
const FULL_LOAD: Duration = Duration::from_secs(1);

pub struct Audience {
    pool: Pool,
    callers: Vec<ClientId>,
    watchers: Vec<ClientId>,
    changes_due: usize,
    changes_seen: usize,
}

impl Audience {
    pub fn new(world: &World, watchers: impl IntoIterator<Item = Config>) -> Result<Self> {
        let mut pool = Pool::new()?;
        let mut add = |config: Config| {
            let config = config.table::<Unit>().table::<Cargo>().table::<Shout>();
            pool.add(Client::new(config), SocketOptions::default())
        };
        // Administrators are never refused for load, so every pair is whole.
        let callers = (0..CALLERS)
            .map(|_| add(world.administrator()))
            .collect::<Result<_, _>>()?;
        let watchers = watchers.into_iter().map(add).collect::<Result<_, _>>()?;
        let mut audience = Audience {
            pool,
            callers,
            watchers,
            changes_due: 0,
            changes_seen: 0,
        };
        audience.settle()?;
        Ok(audience)
    }

    /// Deals the queries out among the watchers.
    pub fn subscribe(&mut self, queries: impl IntoIterator<Item = Query>) -> Result<()> {
        for (index, query) in queries.into_iter().enumerate() {
            let watcher = self.watchers[index % self.watchers.len()];
            self.pool.client_mut(watcher).subscribe(query)?;
            self.settle()?;
        }
        Ok(())
    }

    pub fn identities(&self) -> Vec<Identity> {
        let watchers = self.watchers.iter().map(|&id| self.pool.client(id));
        watchers.filter_map(Client::identity).collect()
    }

    fn caches(&self) -> impl Iterator<Item = &Cache> {
        self.watchers.iter().map(|&id| self.pool.client(id).cache())
    }

    /// The units and the cargo in all the caches, in order.
    pub fn cached(&self) -> (Vec<Unit>, Vec<Cargo>) {
        let mut units = Vec::from_iter(
            self.caches()
                .flat_map(|cache| cache.table::<Unit>().iter().cloned()),
        );
        let mut cargo = Vec::from_iter(
            self.caches()
                .flat_map(|cache| cache.table::<Cargo>().iter().cloned()),
        );
        units.sort_unstable_by_key(|unit| unit.id);
        cargo.sort_unstable_by_key(|cargo| cargo.unit);
        (units, cargo)
    }

    /// Reports the delay of one call at a time, then the rate under full load, which it returns.
    /// `pair` makes the calls for one of `targets`, and each call must deliver `changes`.
    pub fn measure<C: Call + 'static>(
        &mut self,
        name: &str,
        targets: usize,
        changes: usize,
        pair: impl Fn(usize) -> [C; 2],
    ) -> Result<f64> {
        let (before, mut rng) = (self.cached(), Rng::with_seed(1));
        let mut times = Vec::new();
        for call in (0..PAIRS_TIMED_ALONE).flat_map(|_| pair(rng.usize(..targets))) {
            let started = Instant::now();
            self.call(0, &call, changes)?;
            self.settle()?;
            times.push(started.elapsed());
        }

        let (started, seen_before) = (Instant::now(), self.changes_seen);
        while started.elapsed() < FULL_LOAD {
            for caller in 0..CALLERS {
                while self.has_room(caller, changes) {
                    let target = rng.usize(..targets / CALLERS) * CALLERS + caller;
                    pair(target)
                        .iter()
                        .try_for_each(|call| self.call(caller, call, changes))?;
                }
            }
            self.poll()?;
        }
        self.settle()?;
        let calls = (self.changes_seen - seen_before) / changes;
        let rate = calls as f64 / started.elapsed().as_secs_f64();

        ensure!(
            self.changes_seen == self.changes_due,
            "{name}: too many changes came"
        );
        ensure!(
            self.cached() == before,
            "{name}: the caches did not end as they began"
        );
        report(name, rate, "calls/s");
        report_percentiles(name, times);
        Ok(rate)
    }

    /// A call that has finished counts until its changes come, or timers could pile up.
    fn has_room(&self, caller: usize, changes: usize) -> bool {
        self.pool.client(self.callers[caller]).pending_calls() < IN_FLIGHT_PER_CALLER
            && self.changes_due < self.changes_seen + 2 * CALLERS * IN_FLIGHT_PER_CALLER * changes
    }

    fn call<C: Call + 'static>(&mut self, caller: usize, call: &C, changes: usize) -> Result<()> {
        self.pool.client_mut(self.callers[caller]).call(call)?;
        self.changes_due += changes;
        Ok(())
    }

    fn poll(&mut self) -> Result<()> {
        Ok(self.pool.poll(Duration::from_millis(10), |_, _, event| {
            check(&event);
            if let Event::Update(update) = event
                && update.cause == Cause::Transaction
            {
                let changes = update.changes;
                self.changes_seen += changes.of::<Unit>().len()
                    + changes.of::<Cargo>().len()
                    + changes.events::<Shout>().len();
            }
        })?)
    }

    fn settle(&mut self) -> Result<()> {
        let started = Instant::now();
        let busy = |client: &Client| !client.is_synced() || client.pending_calls() > 0;
        while self.changes_seen < self.changes_due
            || self.pool.ids().any(|id| busy(self.pool.client(id)))
        {
            ensure!(started.elapsed() < PATIENCE, "changes are missing");
            self.poll()?;
        }
        Ok(())
    }
}
