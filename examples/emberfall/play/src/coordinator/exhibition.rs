//! A world that bots play while people visit it. Nothing is scored or audited, since visitors
//! bring gold and goods of their own and keep no evidence.

use super::{Administrator, LEAD_IN, Stage, WorkerLinks};
use crate::access;
use crate::clock::RunClock;
use crate::plan::{ITEM_QUANTITY, Plan};
use crate::timeline::Timeline;
use crate::wire::Script;
use anyhow::{Context, Result};
use emberfall_module::*;
use serde::Serialize;
use std::time::Duration;
use worldkeep_admin::{Api, PublishOptions};
use worldkeep_auth::{Signer, player_identity};

const VISITOR_GOLD: u64 = 2500;
const VISITOR_STACKS: u32 = 4;

pub struct Exhibition {
    worker_links: WorkerLinks,
    clock: RunClock,
    timeline: Timeline,
}

/// Admits visitors.
pub struct Gate<'a> {
    stage: &'a Stage,
    plan: Plan,
    visitors: u32,
}

/// What a browser needs in order to play.
#[derive(Serialize)]
pub struct Pass {
    token: String,
    character: u32,
    map_cells: u16,
    view_radius: u16,
}

impl Exhibition {
    /// Returns once the bots have logged in.
    pub fn open<'a>(stage: &'a Stage, script: &Script, node: &Api) -> Result<(Self, Gate<'a>)> {
        let (plan, clock) = (Plan::new(script.workload()?), RunClock::start());
        node.publish(&stage.module, PublishOptions::default())
            .context("cannot publish the game")?;
        let mut administrator = Administrator::connect(&stage.nodes, &stage.keys)?;
        administrator.seed(&plan).context("cannot seed the world")?;
        let skew = clock.measure(|| administrator.read_clock())?;
        let (worker_links, _) = WorkerLinks::log_in(stage.lobby()?, script, clock)?;
        let timeline = Timeline::new(&plan.workload, clock.now() + LEAD_IN);
        worker_links.start(timeline.start());
        administrator.start_timers(&plan, &timeline, skew)?;
        let exhibition = Self {
            worker_links,
            clock,
            timeline,
        };
        let gate = Gate {
            stage,
            plan,
            visitors: 0,
        };
        Ok((exhibition, gate))
    }

    /// Whether the workload is still being played. Fails if every worker has.
    pub fn is_open(&mut self) -> Result<bool> {
        while self.worker_links.hear(Duration::ZERO).is_some() {}
        self.worker_links.check_any_is_left()?;
        Ok(self.clock.now() < self.timeline.end())
    }
}

impl Gate<'_> {
    /// Makes a character in the largest town and the largest guild.
    pub fn admit(&mut self, name: &str) -> Result<Pass> {
        let visitor = self.visitors;
        self.visitors += 1;
        let id = self.plan.characters().count() as u32 + visitor;
        let character = Character {
            id,
            name: name.into(),
            gold: VISITOR_GOLD,
            guild: self.plan.guilds().next().map(|guild| guild.id),
        };
        // The game numbers its items upward, so these come from the top.
        let stack = |kind: u32| Item {
            id: u32::MAX - visitor * VISITOR_STACKS - kind,
            owner: id,
            kind: kind as u8,
            quantity: ITEM_QUANTITY,
        };
        let subject = format!("visitor{visitor}");
        let mut rng = self.plan.random("visitors", visitor as usize);
        let player = Player {
            identity: player_identity(&subject),
            character: id,
            left_at: self.plan.towns[0].random_place(&mut rng),
        };

        let mut administrator = Administrator::connect(&self.stage.nodes, &self.stage.keys)?;
        let rows = vec![character];
        administrator.call(&SeedCharacters { rows })?;
        let rows = (0..VISITOR_STACKS).map(stack).collect();
        administrator.call(&SeedItems { rows })?;
        administrator.call(&SeedPlayers { rows: vec![player] })?;
        Ok(Pass {
            token: Signer::for_players(&self.stage.keys)?.sign(&subject, access::TOKEN_LIFETIME),
            character: id,
            map_cells: self.plan.realm.map_cells,
            view_radius: self.plan.realm.view_radius,
        })
    }
}
