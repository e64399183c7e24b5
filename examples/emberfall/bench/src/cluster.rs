//! Finds the most that three voters and an edge can commit. They are the `worldkeep` program beside
//! this one, with default settings.
//!
//! This process joins them as one more edge, whose players have no sockets. It keeps a fixed number
//! of their calls under way. The other edge has real clients, which only watch.

use crate::script::{self, CALLS_PER_ROUND};
use crate::seed::{self, Host};
use crate::stage::{NODE_BOOT, Stage};
use crate::watchers::Watchers;
use crate::{Options, native_logic, report, ticks};
use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use emberfall::plan::Plan;
use std::time::{Duration, Instant};
use worldkeep_admin::{LocalCluster, LocalOptions};
use worldkeep_cluster::Restore;
use worldkeep_node::{Followed, Follower};
use worldkeep_schema::{Codec, Outcome, Reader};
use worldkeep_state::{Applied, ImageLoader, Input, Receipt, World};

const EDGE: usize = 3;
/// Enough to keep the writer busy through a slow sync, and too few for any to be refused.
const CALLS_UNDER_WAY: u64 = 15_000;
const SIGN_OF_LIFE_PERIOD: Duration = Duration::from_millis(500);
const PATIENCE: Duration = Duration::from_secs(30);

pub fn time_calls(plan: &Plan, options: &Options) -> Result<()> {
    let mut rig = Rig::start()?;
    seed::standard_world(&mut rig, plan)?;
    let (start, seconds) = (rig.world.clone(), options.seconds);
    let script = std::thread::scope(|scope| {
        let rehearsal = scope
            .spawn(|| script::rehearse(plan, &mut Stage::new(start, native_logic()?), seconds));
        while !rehearsal.is_finished() {
            rig.follow()?;
        }
        rehearsal.join().expect("the rehearsal does not panic")
    })?;
    let watchers = rig.add_watchers(plan, options)?;
    // The timers end before the calls do, or their own pace would be measured.
    let lasts = Duration::from_secs(seconds.into()) / 5;
    rig.run(&[script::start_timers(&rig.world, rig.world.time(), lasts)])?;
    rig.measure("width/calls", ("commit", 1), |rig| {
        for round in &script.rounds[1..] {
            rig.follow_until(|rig| rig.under_way < CALLS_UNDER_WAY)?;
            rig.under_way += CALLS_PER_ROUND;
            (round.iter()).for_each(|piece| rig.follower.send_inputs(piece.clone()));
        }
        rig.follow_until(|rig| rig.under_way == 0)
    })?;
    let share = rig.not_committed as f64 / script.calls as f64;
    report("width/calls/not-committed", share * 100.0, "%");
    rig.finish(watchers)
}

pub fn time_ticks(plan: &Plan, options: &Options) -> Result<()> {
    let mut rig = Rig::start()?;
    ticks::seed(&mut rig, plan, options)?;
    let watchers = rig.add_watchers(plan, options)?;
    for (order, order_name) in ticks::ORDERS {
        for size in ticks::ROWS_PER_TICK {
            let (input, count) = ticks::start(&rig.world, order, size, options.seconds);
            let end = rig.world.offset().0 + 1 + count;
            rig.measure(
                &format!("width/ticks/{order_name}/{size}"),
                ("row", size),
                |rig| {
                    rig.run(&[input])?;
                    rig.follow_until(|rig| rig.world.offset().0 == end)
                },
            )?;
        }
    }
    rig.finish(watchers)
}

fn sign_of_life() -> Bytes {
    let node_boot = NODE_BOOT;
    Input::Alive { node_boot }.to_bytes().into()
}

struct Rig {
    cluster: LocalCluster,
    follower: Follower,
    image: Vec<Bytes>,
    world: World,
    applied: Applied,
    is_current: bool,
    /// The inputs that await their receipts.
    under_way: u64,
    not_committed: u64,
    next_sign_of_life: Instant,
}

impl Host for Rig {
    fn world(&self) -> &World {
        &self.world
    }

    fn run(&mut self, inputs: &[Bytes]) -> Result<()> {
        self.under_way += inputs.len() as u64;
        (inputs.iter()).for_each(|input| self.follower.send_inputs(input.clone()));
        self.follow_until(|rig| rig.under_way == 0)
    }
}

impl Rig {
    fn start() -> Result<Self> {
        let module = emberfall::build_module()?;
        let program = std::env::current_exe()?.with_file_name("worldkeep");
        let mut cluster = LocalCluster::start(LocalOptions::new(program).edges(1))?;
        cluster.admin(0).publish(&module, Default::default())?;
        cluster.wait_until_agreed()?;
        let mut rig = Rig {
            follower: worldkeep_node::follow(cluster.config(0))?,
            cluster,
            image: Vec::new(),
            world: World::new(),
            applied: Applied::default(),
            is_current: false,
            under_way: 0,
            not_committed: 0,
            next_sign_of_life: Instant::now(),
        };
        rig.catch_up()?;
        seed::log_in_admin(&mut rig)?;
        Ok(rig)
    }

    fn add_watchers(&mut self, plan: &Plan, options: &Options) -> Result<Watchers> {
        let watchers = std::thread::scope(|scope| {
            let start = scope.spawn(|| Watchers::start(&self.cluster, EDGE, plan, options.clients));
            // On a busy machine that takes longer than the lease on this process's sessions.
            while !start.is_finished() {
                self.follower.send_inputs(sign_of_life());
                std::thread::sleep(SIGN_OF_LIFE_PERIOD);
            }
            start.join().expect("no client panics")
        })?;
        self.catch_up()?;
        Ok(watchers)
    }

    /// `unit` names what is counted, and how many of those a commit has.
    fn measure(
        &mut self,
        name: &str,
        (unit, per_commit): (&str, u32),
        load: impl FnOnce(&mut Self) -> Result<()>,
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
        let (before, first, started) = (cpu_times(self)?, self.world.offset(), Instant::now());
        load(self)?;
        let (last, edge) = (self.world.offset(), self.cluster.admin(EDGE));
        while edge.status()?.offset < last.0 {
            self.follow()?;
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
        self.follow_until(|rig| rig.world.timer_count() == 0)?;
        watchers.finish(&self.world)?;
        self.cluster.wait_until_agreed()?;
        Ok(())
    }

    fn catch_up(&mut self) -> Result<()> {
        self.is_current = false;
        self.follower.catch_up();
        self.follow_until(|rig| rig.is_current)
    }

    fn follow_until(&mut self, is_done: impl Fn(&Self) -> bool) -> Result<()> {
        let started = Instant::now();
        while !is_done(self) {
            ensure!(
                started.elapsed() < PATIENCE,
                "the cluster is stuck, with {} inputs under way",
                self.under_way
            );
            self.follow()?;
        }
        Ok(())
    }

    fn follow(&mut self) -> Result<()> {
        if Instant::now() >= self.next_sign_of_life {
            self.next_sign_of_life = Instant::now() + SIGN_OF_LIFE_PERIOD;
            self.follower.send_inputs(sign_of_life());
        }
        match self.follower.next(Duration::from_millis(5))? {
            Some(Followed::Image(Restore::Begin { .. })) => self.image.clear(),
            Some(Followed::Image(Restore::Chunk(chunk))) => self.image.push(chunk),
            Some(Followed::Image(_)) if self.image.is_empty() => {}
            Some(Followed::Image(_)) => self.world = ImageLoader::load(&self.image)?,
            Some(Followed::Batch(batch)) => self.apply(batch.records())?,
            Some(Followed::CaughtUp) => self.is_current = true,
            None => {}
        }
        Ok(())
    }

    fn apply(&mut self, records: &[u8]) -> Result<()> {
        let mut records = Reader::new(records);
        while !records.is_empty() {
            self.world.apply_next(&mut records, &mut self.applied)?;
            match &self.applied.receipt {
                _ if self.under_way == 0 => {}
                Some(Receipt::Opened { attachment, .. }) if attachment.node_boot == NODE_BOOT => {
                    self.under_way -= 1;
                }
                Some(Receipt::Outcome { outcome, .. }) => {
                    self.under_way -= 1;
                    self.not_committed += u64::from(!matches!(outcome, Outcome::Committed { .. }));
                }
                _ => {}
            }
        }
        Ok(())
    }
}
