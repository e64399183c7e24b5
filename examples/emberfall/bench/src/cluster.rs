//! Finds the most that three voters and an edge can commit. They are the `worldkeep` program beside
//! this one, with default settings.
//!
//! This process joins them as one more edge, whose players have no sockets. It keeps a fixed number
//! of their calls under way. The other edge has real clients, which only watch.

use crate::injector::Injector;
use crate::script::{self, CALLS_PER_ROUND, Script, Style};
use crate::seed::{self, Host};
use crate::stage::Stage;
use crate::watchers::{Watchers, Work};
use crate::{Options, native_logic, report, ticks};
use anyhow::{Result, ensure};
use emberfall::plan::Plan;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};
use worldkeep_admin::{LocalCluster, LocalOptions};

const EDGE: usize = 3;
/// Enough to keep the writer busy through a slow sync, and too few for any to be refused.
const CALLS_UNDER_WAY: u64 = 15_000;
/// A kind of thread that is idler than this is not reported.
const REPORTED_CORES_MIN: f64 = 0.03;
/// As on a busy node.
const FRAME_HOLD_MS: u64 = 30;

pub fn time_calls(plan: &Plan, options: &Options) -> Result<()> {
    let (mut rig, seconds) = (Rig::start(None)?, options.seconds);
    let script = rig.seed_and_rehearse(plan, seconds, Style::Wandering)?;
    let watchers = rig.add_watchers(plan, options)?;
    // The timers end before the calls do, or their own pace would be measured.
    let lasts = Duration::from_secs(seconds.into()) / 5;
    let world = &rig.injector.world;
    let timers = script::start_timers(world, world.time(), lasts);
    rig.injector.run(&[timers])?;
    rig.measure("width/calls", ("commit", 1), |injector| {
        play(injector, &script, f64::INFINITY)
    })?;
    let share = rig.injector.not_committed as f64 / script.calls as f64;
    report("width/calls/not-committed", share * 100.0, "%");
    rig.finish(watchers).map(drop)
}

pub fn time_action(plan: &Plan, options: &Options) -> Result<()> {
    let mut rig = Rig::start(None)?;
    let script = rig.seed_and_rehearse(plan, options.seconds, Style::AsPlayed)?;
    let watchers = rig.add_watchers(plan, options)?;
    let first = rig.injector.world.offset();
    let costs = rig.measure("width/action", ("commit", 1), |injector| {
        play(injector, &script, options.pace.into())
    })?;
    let commits_per_call = (rig.injector.world.offset().0 - first.0) as f64 / script.calls as f64;
    rig.check_outcomes(&script)?;
    rig.finish(watchers)?;
    let appliers = costs
        .iter()
        .filter(|((role, kind), _)| *role == "edge" && kind != "sessions" && kind != "replica");
    let busiest = appliers.map(|(_, cost)| cost.busiest).fold(0.0, f64::max);
    report("width/action/busiest-applier", busiest * 1e9, "ns/commit");
    let writer = costs[&("primary", "writer".to_owned())].busiest;
    report(
        "width/action/writer",
        writer * commits_per_call * 1e9,
        "ns/call",
    );
    Ok(())
}

pub fn time_deliveries(plan: &Plan, options: &Options) -> Result<()> {
    let mut rig = Rig::start(Some(FRAME_HOLD_MS))?;
    let script = rig.seed_and_rehearse(plan, options.seconds, Style::AsPlayed)?;
    let watchers = rig.add_watchers(plan, options)?;
    play(&mut rig.injector, &script, script::calls_per_second(plan))?;
    rig.check_outcomes(&script)?;
    let Work {
        deliveries,
        user_time,
    } = rig.finish(watchers)?;
    report("deliveries/count", deliveries as f64, "deliveries");
    report(
        "deliveries/client",
        user_time.as_secs_f64() * 1e9 / deliveries as f64,
        "ns/delivery",
    );
    Ok(())
}

/// Sends the calls at `pace` a second, or as fast as they are answered if that is slower.
fn play(injector: &mut Injector, script: &Script, pace: f64) -> Result<()> {
    let mut due = Instant::now();
    for round in &script.rounds[1..] {
        injector.follow_until_time(due)?;
        due += Duration::from_secs_f64(CALLS_PER_ROUND as f64 / pace);
        injector.follow_until(|it| it.under_way < CALLS_UNDER_WAY)?;
        injector.under_way += CALLS_PER_ROUND;
        (round.iter()).for_each(|piece| injector.send(piece.clone()));
    }
    injector.follow_until(|it| it.under_way == 0)
}

pub fn time_ticks(plan: &Plan, options: &Options) -> Result<()> {
    let mut rig = Rig::start(None)?;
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
    rig.finish(watchers).map(drop)
}

/// Seconds of CPU for each unit of work, on one node's threads of one kind.
#[derive(Default)]
struct Cost {
    total: f64,
    busiest: f64,
}

/// By the node's role and the kind of thread.
type Costs = BTreeMap<(&'static str, String), Cost>;

struct Rig {
    cluster: LocalCluster,
    injector: Injector,
}

impl Rig {
    /// With `hold_ms`, every frame is held for that long.
    fn start(hold_ms: Option<u64>) -> Result<Self> {
        let module = emberfall::build_module()?;
        let program = std::env::current_exe()?.with_file_name("worldkeep");
        let options = LocalOptions::new(program)
            .edges(1)
            .configure(move |_, config| {
                config.clients.frame_hold_max_ms = hold_ms;
                config.clients.frames_per_second_max = hold_ms.map(|_| 1000);
            });
        let mut cluster = LocalCluster::start(options)?;
        cluster.admin(0).publish(&module, Default::default())?;
        cluster.wait_until_agreed()?;
        let mut injector = Injector::join(worldkeep_node::follow(cluster.config(0))?)?;
        seed::log_in_admin(&mut injector)?;
        Ok(Rig { cluster, injector })
    }

    fn seed_and_rehearse(&mut self, plan: &Plan, seconds: u32, style: Style) -> Result<Script> {
        seed::standard_world(&mut self.injector, plan)?;
        let start = self.injector.world.clone();
        self.injector.follow_during(|| {
            script::rehearse(
                plan,
                &mut Stage::new(start, native_logic()?),
                seconds,
                style,
            )
        })
    }

    /// Monsters roam at random, so a few attacks miss that hit in the rehearsal.
    fn check_outcomes(&self, script: &Script) -> Result<()> {
        let (failed, expected) = (self.injector.not_committed, script.rejected);
        ensure!(
            failed <= expected + script.calls / 200,
            "{failed} calls did not commit, against {expected} in the rehearsal"
        );
        Ok(())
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
    ) -> Result<Costs> {
        let primary = self.cluster.primary()?;
        let standby = (primary + 1) % EDGE;
        let nodes = [
            ("primary", primary),
            ("standby", standby),
            ("other-standby", (standby + 1) % EDGE),
            ("edge", EDGE),
        ];
        let cpu_times = |rig: &Self| -> Result<BTreeMap<_, _>> {
            let mut times = BTreeMap::new();
            for (role, node) in nodes {
                let threads = rig.cluster.admin(node).status()?.thread_busy_seconds;
                times.extend(threads.into_iter().map(|(name, time)| ((role, name), time)));
            }
            Ok(times)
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
        let seconds = started.elapsed().as_secs_f64();
        report(name, count / seconds, &format!("{unit}s/s"));
        let mut costs = Costs::new();
        for (thread, after) in cpu_times(self)? {
            let each = (after - before.get(&thread).unwrap_or(&0.0)).max(0.0) / count;
            let (role, name) = thread;
            let kind = name.trim_end_matches(|it: char| it == '-' || it.is_ascii_digit());
            let cost = costs.entry((role, kind.to_owned())).or_default();
            (cost.total, cost.busiest) = (cost.total + each, cost.busiest.max(each));
        }
        for ((role, kind), cost) in &costs {
            if cost.total * count / seconds >= REPORTED_CORES_MIN {
                report(
                    &format!("{name}/{role}-{kind}"),
                    cost.total * 1e6,
                    &format!("µs/{unit}"),
                );
            }
        }
        Ok(costs)
    }

    fn finish(mut self, watchers: Watchers) -> Result<Work> {
        self.injector
            .follow_until(|it| it.world.timer_count() == 0)?;
        let world = self.injector.world.clone();
        let work = self.injector.follow_during(|| watchers.finish(world))?;
        self.cluster.wait_until_agreed()?;
        Ok(work)
    }
}
