//! Finds the most that three voters and an edge can commit. They are the `worldkeep` program beside
//! this one, with default settings.
//!
//! This process joins them as one more edge, whose players have no sockets. It keeps a fixed number
//! of their calls under way. The other edge has real clients, which only watch.

use crate::injector::Injector;
use crate::script::{self, CALLS_PER_ROUND};
use crate::seed::{self, Host};
use crate::stage::Stage;
use crate::watchers::Watchers;
use crate::{Options, native_logic, report, ticks};
use anyhow::{Context, Result};
use emberfall::plan::Plan;
use std::time::{Duration, Instant};
use worldkeep_admin::{LocalCluster, LocalOptions};

const EDGE: usize = 3;
/// Enough to keep the writer busy through a slow sync, and too few for any to be refused.
const CALLS_UNDER_WAY: u64 = 15_000;

pub fn time_calls(plan: &Plan, options: &Options) -> Result<()> {
    let mut rig = Rig::start()?;
    seed::standard_world(&mut rig.injector, plan)?;
    let (start, seconds) = (rig.injector.world.clone(), options.seconds);
    let script = rig.injector.follow_during(|| {
        script::rehearse(plan, &mut Stage::new(start, native_logic()?), seconds)
    })?;
    let watchers = rig.add_watchers(plan, options)?;
    // The timers end before the calls do, or their own pace would be measured.
    let lasts = Duration::from_secs(seconds.into()) / 5;
    let world = &rig.injector.world;
    let timers = script::start_timers(world, world.time(), lasts);
    rig.injector.run(&[timers])?;
    rig.measure("width/calls", ("commit", 1), |injector| {
        for round in &script.rounds[1..] {
            injector.follow_until(|it| it.under_way < CALLS_UNDER_WAY)?;
            injector.under_way += CALLS_PER_ROUND;
            (round.iter()).for_each(|piece| injector.send(piece.clone()));
        }
        injector.follow_until(|it| it.under_way == 0)
    })?;
    let share = rig.injector.not_committed as f64 / script.calls as f64;
    report("width/calls/not-committed", share * 100.0, "%");
    rig.finish(watchers)
}

pub fn time_ticks(plan: &Plan, options: &Options) -> Result<()> {
    let mut rig = Rig::start()?;
    ticks::seed(&mut rig.injector, plan, options)?;
    let watchers = rig.add_watchers(plan, options)?;
    for (order, order_name) in ticks::ORDERS {
        for size in ticks::ROWS_PER_TICK {
            let (input, count) = ticks::start(&rig.injector.world, order, size, options.seconds);
            let end = rig.injector.world.offset().0 + 1 + count;
            rig.measure(
                &format!("width/ticks/{order_name}/{size}"),
                ("row", size),
                |injector| {
                    injector.run(&[input])?;
                    injector.follow_until(|it| it.world.offset().0 == end)
                },
            )?;
        }
    }
    rig.finish(watchers)
}

struct Rig {
    cluster: LocalCluster,
    injector: Injector,
}

impl Rig {
    fn start() -> Result<Self> {
        let module = emberfall::build_module()?;
        let program = std::env::current_exe()?.with_file_name("worldkeep");
        let mut cluster = LocalCluster::start(LocalOptions::new(program).edges(1))?;
        cluster.admin(0).publish(&module, Default::default())?;
        cluster.wait_until_agreed()?;
        let mut injector = Injector::join(worldkeep_node::follow(cluster.config(0))?)?;
        seed::log_in_admin(&mut injector)?;
        Ok(Rig { cluster, injector })
    }

    fn add_watchers(&mut self, plan: &Plan, options: &Options) -> Result<Watchers> {
        let start = || Watchers::start(&self.cluster, EDGE, plan, options.clients);
        let watchers = self.injector.follow_during(start)?;
        self.injector.catch_up()?;
        Ok(watchers)
    }

    /// `unit` names what is counted, and how many of those a commit has.
    fn measure(
        &mut self,
        name: &str,
        (unit, per_commit): (&str, u32),
        load: impl FnOnce(&mut Injector) -> Result<()>,
    ) -> Result<()> {
        let primary = self.cluster.primary()?;
        let standby = (primary + 1) % EDGE;
        let threads = [
            ("primary", primary, "writer"),
            ("primary", primary, "replica"),
            ("standby", standby, "writer"),
            ("standby", standby, "committed"),
            ("other-standby", (standby + 1) % EDGE, "committed"),
            ("edge", EDGE, "committed"),
        ];
        let cpu_times = |rig: &Self| -> Result<Vec<_>> {
            (threads
                .iter()
                .map(|&(_, node, thread)| rig.cpu_time(node, thread)))
            .collect()
        };
        let (before, first, started) = (
            cpu_times(self)?,
            self.injector.world.offset(),
            Instant::now(),
        );
        load(&mut self.injector)?;
        let (last, edge) = (self.injector.world.offset(), self.cluster.admin(EDGE));
        while edge.status()?.offset < last.0 {
            self.injector.follow()?;
        }
        let count = (last.0 - first.0) as f64 * f64::from(per_commit);
        report(
            name,
            count / started.elapsed().as_secs_f64(),
            &format!("{unit}s/s"),
        );
        for ((role, _, thread), (after, before)) in
            threads.iter().zip(cpu_times(self)?.into_iter().zip(before))
        {
            let micros = (after - before).as_secs_f64() * 1e6 / count;
            report(
                &format!("{name}/{role}-{thread}"),
                micros,
                &format!("µs/{unit}"),
            );
        }
        Ok(())
    }

    fn cpu_time(&self, node: usize, thread: &str) -> Result<Duration> {
        let process = self.cluster.pid(node).context("a node has stopped")?;
        for task in std::fs::read_dir(format!("/proc/{process}/task"))? {
            let task = task?.path();
            // Another thread may have ended meanwhile.
            if std::fs::read_to_string(task.join("comm")).is_ok_and(|name| name.trim() == thread) {
                let figures = std::fs::read_to_string(task.join("schedstat"))?;
                let nanos = figures.split(' ').next().unwrap_or_default().parse()?;
                return Ok(Duration::from_nanos(nanos));
            }
        }
        anyhow::bail!("a node has no thread `{thread}`")
    }

    fn finish(mut self, watchers: Watchers) -> Result<()> {
        self.injector
            .follow_until(|it| it.world.timer_count() == 0)?;
        watchers.finish(&self.injector.world)?;
        self.cluster.wait_until_agreed()?;
        Ok(())
    }
}
