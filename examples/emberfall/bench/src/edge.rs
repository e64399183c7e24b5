//! What an edge does for its clients before its session threads, alone: replay, the views, and the router.

use crate::script::{self, Style};
use crate::seed::{self, StageSeeding, identity};
use crate::{Laps, Options, on_thread, report};
use anyhow::{Result, anyhow, ensure};
use bytes::Bytes;
use emberfall::plan::Plan;
use std::time::Duration;
use worldkeep_protocol::QueryId;
use worldkeep_schema::{Offset, Principal, Reader};
use worldkeep_state::{Applied, World};
use worldkeep_views::{
    Arrival, ConnectionId, DeltaRouter, Deltas, Has, Limits, Need, Update, Views,
};

/// So many of the clients leave and come back.
const RETURNING: u32 = 1000;
/// Their time away.
const AWAY: Duration = Duration::from_millis(300);

pub struct Edge {
    world: World,
    views: Views,
    router: DeltaRouter,
    deltas: Deltas,
}

/// Of the two threads.
#[derive(Default)]
struct Stages {
    committed: Laps,
    router: Laps,
}

/// Times the workload's calls and ticks, and clients that leave and come back.
pub fn time_alone(plan: &Plan, options: &Options) -> Result<()> {
    let mut seeding = StageSeeding::begin()?;
    seed::standard_world(&mut seeding, plan)?;
    let (start, mut stage) = (seeding.stage.world().clone(), seeding.stage);
    script::rehearse(plan, &mut stage, options.seconds, Style::AsPlayed)?;
    let (log, returning) = (stage.into_log(), RETURNING.min(options.clients));
    for _ in 0..options.runs {
        let mut edge = Edge::new(start.clone(), plan, options.clients)?;
        let stages = on_thread("edge/commits", || edge.replay(&log))?;
        let end = edge.world.offset();
        stages.report(
            "edge/commit",
            (end.0 - start.offset().0) as f64,
            ("ns", 1e9),
        );
        let missed = AWAY.as_secs_f64() * script::calls_per_second(plan);
        let from = Offset(end.0.saturating_sub(missed as u64)).max(edge.views.history_start());
        for (name, has) in [
            ("snapshot", Has::NoCache { since: end }),
            ("resume", Has::Cache(from)),
        ] {
            let left = on_thread("edge/leaves", || Ok(edge.remove(returning)))?;
            left.report("edge/leave", returning.into(), ("µs", 1e6));
            let name = format!("edge/{name}");
            let came = on_thread(&name, || edge.add(plan, returning, has))?;
            came.report(&name, returning.into(), ("µs", 1e6));
        }
    }
    Ok(())
}

impl Stages {
    fn report(&self, name: &str, count: f64, (unit, per_second): (&str, f64)) {
        for (thread, laps) in [("committed", &self.committed), ("router", &self.router)] {
            let each = laps.total.as_secs_f64() * per_second / count;
            report(&format!("{name}/{thread}"), each, unit);
        }
    }
}

impl Edge {
    pub fn new(mut world: World, plan: &Plan, clients: u32) -> Result<Self> {
        world.keep_added_indexes();
        while world.file_rows(usize::MAX) {}
        let since = world.offset();
        let mut edge = Edge {
            views: Views::new(&world, Limits::default()),
            world,
            router: DeltaRouter::default(),
            deltas: Deltas::default(),
        };
        edge.add(plan, clients, Has::NoCache { since })?;
        Ok(edge)
    }

    /// Both stages together.
    pub fn time(&mut self, log: &[Bytes]) -> Result<Laps> {
        let Stages { committed, router } = self.replay(log)?;
        Ok(Laps {
            total: committed.total + router.total,
            slowest: committed.slowest + router.slowest,
        })
    }

    fn add(&mut self, plan: &Plan, clients: u32, has: Has) -> Result<Stages> {
        let mut stages = Stages::default();
        for slot in 0..clients {
            let (connection, mut updates) = (ConnectionId { group: 0, slot }, Vec::new());
            let queries = (0..).map(QueryId).zip(emberfall::queries_of(plan, slot));
            let (identity, admin) = (identity(slot), false);
            let arrival = Arrival {
                waiting: 0,
                principal: Principal { identity, admin },
                queries: &Vec::from_iter(queries),
                suspended: &[],
                may_suspend: false,
                has,
            };
            let (views, deltas) = (&mut self.views, &mut self.deltas);
            stages.committed.time(|| {
                (views.add(connection, &arrival)).map_err(|error| anyhow!("{error:?}"))?;
                while views
                    .advance(&self.world, (connection, true), deltas, &mut updates)
                    .1
                    != Need::Nothing
                {}
                anyhow::Ok(())
            })?;
            let is_resumed = matches!(updates[0], Update::Resumed(_));
            ensure!(
                is_resumed == matches!(has, Has::Cache(_)),
                "a client got {:?}",
                updates[0]
            );
            self.finish(&mut stages);
        }
        Ok(stages)
    }

    fn remove(&mut self, clients: u32) -> Stages {
        let (mut stages, connections) = (
            Stages::default(),
            (0..clients).map(|slot| ConnectionId { group: 0, slot }),
        );
        (stages.committed)
            .time(|| connections.for_each(|it| _ = self.views.remove(it, &mut self.deltas)));
        self.finish(&mut stages);
        stages
    }

    #[inline(never)]
    fn replay(&mut self, log: &[Bytes]) -> Result<Stages> {
        let (mut stages, mut applied) = <(Stages, Applied)>::default();
        for mut batch in log.iter().map(|batch| Reader::new(batch)) {
            stages.committed.time(|| {
                while !batch.is_empty() {
                    self.world.apply_next(&mut batch, &mut applied)?;
                    _ = self.views.commit(&self.world, &applied, &mut self.deltas);
                }
                ensure!(self.views.take_evicted().is_empty(), "a viewer fell behind");
                Ok(())
            })?;
            self.finish(&mut stages);
        }
        Ok(stages)
    }

    fn finish(&mut self, stages: &mut Stages) {
        stages.router.time(|| self.router.finish(&mut self.deltas));
        self.deltas.clear();
    }
}
