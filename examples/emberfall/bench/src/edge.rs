//! What an edge's committed thread does for its clients, alone: replay, and then the views.

use crate::Laps;
use crate::seed::identity;
use anyhow::{Result, anyhow, ensure};
use bytes::Bytes;
use emberfall::plan::Plan;
use worldkeep_protocol::QueryId;
use worldkeep_schema::{Principal, Reader};
use worldkeep_state::{Applied, World};
use worldkeep_views::{Arrival, ConnectionId, Deltas, Has, Limits, Need, Views};

pub struct Edge {
    world: World,
    views: Views,
}

impl Edge {
    pub fn new(mut world: World, plan: &Plan, clients: u32) -> Result<Self> {
        world.keep_added_indexes();
        while world.file_rows(usize::MAX) {}
        let mut views = Views::new(&world, Limits::default());
        for slot in 0..clients {
            let connection = ConnectionId { group: 0, slot };
            let queries = (0..).map(QueryId).zip(emberfall::queries_of(plan, slot));
            let (identity, admin, since) = (identity(slot), false, world.offset());
            let arrival = Arrival {
                waiting: 0,
                principal: Principal { identity, admin },
                queries: &Vec::from_iter(queries),
                suspended: &[],
                may_suspend: false,
                has: Has::NoCache { since },
            };
            (views.add(connection, &arrival)).map_err(|error| anyhow!("{error:?}"))?;
            let (deltas, updates) = (&mut Deltas::default(), &mut Vec::new());
            while views.advance(&world, (connection, true), deltas, updates).1 != Need::Nothing {}
        }
        Ok(Edge { world, views })
    }

    #[inline(never)]
    pub fn time(&mut self, log: &[Bytes]) -> Result<Laps> {
        let (mut laps, mut applied, mut deltas) = <(Laps, Applied, Deltas)>::default();
        for mut batch in log.iter().map(|batch| Reader::new(batch)) {
            laps.time(|| {
                deltas.clear();
                while !batch.is_empty() {
                    self.world.apply_next(&mut batch, &mut applied)?;
                    _ = self.views.commit(&self.world, &applied, &mut deltas);
                }
                ensure!(self.views.take_evicted().is_empty(), "a viewer fell behind");
                Ok(())
            })?;
        }
        Ok(laps)
    }
}
