//! Fills a world and logs its players in, all through a writer.

use crate::stage::{NODE_BOOT, Stage, write_call};
use crate::{native_logic, timed};
use anyhow::{Result, ensure};
use bytes::Bytes;
use emberfall::plan::Plan;
use emberfall_module::*;
use std::time::Duration;
use worldkeep_auth::player_identity;
use worldkeep_protocol::{Action, Publish};
use worldkeep_schema::{Call, Codec, Identity, StreamId};
use worldkeep_state::{Attachment, Input, Seen, World};
use worldkeep_writer::WriterConfig;

const ROWS_PER_CALL: usize = 1000;
const CALLS_AT_ONCE: u64 = 32;
const LOGINS_AT_ONCE: usize = 200;

/// A writer, whether alone or in a cluster.
pub trait Host {
    fn world(&self) -> &World;

    /// Returns once each of these inputs has its receipt.
    fn run(&mut self, inputs: &[Bytes]) -> Result<()>;
}

/// The administrator's number among the players.
const ADMIN: u32 = u32::MAX;

fn attachment(player: u32) -> Attachment {
    Attachment {
        node_boot: NODE_BOOT,
        connection: player.into(),
    }
}

pub fn stream_of(world: &World, player: u32) -> StreamId {
    let stream = world.stream_attached_as(attachment(player));
    stream.expect("the player has logged in").session().stream
}

pub fn log_in_admin(host: &mut impl Host) -> Result<()> {
    host.run(&[open(host.world(), ADMIN)])
}

pub fn admin_call(world: &World, ahead: u64, call: &impl Call) -> Bytes {
    let mut input = Vec::new();
    write_call(world, stream_of(world, ADMIN), ahead, call, &mut input);
    input.into()
}

pub struct StageSeeding {
    pub stage: Stage,
    /// The longest that one input took.
    pub slowest: Duration,
}

impl StageSeeding {
    /// Publishes the game in a new world.
    pub fn begin() -> Result<Self> {
        StageSeeding::with_config(WriterConfig::default())
    }

    pub fn with_config(config: WriterConfig) -> Result<Self> {
        let mut seeding = StageSeeding {
            stage: Stage::with_config(World::new(), native_logic()?, config),
            slowest: Duration::ZERO,
        };
        // A login must know the world's time.
        seeding.stage.play(&[])?;
        log_in_admin(&mut seeding)?;
        let publish = Input::Request {
            stream: stream_of(seeding.world(), ADMIN),
            epoch: 1,
            sequence: 1,
            acknowledged: 0,
            mark: 1,
            weight: 1,
            action: Action::Publish(Publish::new(Vec::new())),
        };
        seeding.stage.play(&[publish.to_bytes().into()])?;
        Ok(seeding)
    }
}

impl Host for StageSeeding {
    fn world(&self) -> &World {
        self.stage.world()
    }

    fn run(&mut self, inputs: &[Bytes]) -> Result<()> {
        inputs.chunks(1).try_for_each(|input| {
            let (played, time) = timed(|| self.stage.play(input));
            self.slowest = self.slowest.max(time);
            played
        })
    }
}

/// The subject of a player's token.
pub fn subject(player: u32) -> String {
    format!("player{player}")
}

pub fn identity(player: u32) -> Identity {
    player_identity(&subject(player))
}

fn open(world: &World, player: u32) -> Bytes {
    let open = Input::Open {
        attachment: attachment(player),
        identity: identity(player),
        admin: player == ADMIN,
        presence: player != ADMIN,
        stream: None,
        seen: Seen::of(world, None),
        claims: Vec::new(),
    };
    open.to_bytes().into()
}

pub fn standard_world(host: &mut impl Host, plan: &Plan) -> Result<()> {
    insert(host, plan.characters(), |rows| SeedCharacters { rows })?;
    insert(host, plan.guilds(), |rows| SeedGuilds { rows })?;
    insert(host, plan.markets(), |rows| SeedMarkets { rows })?;
    insert(host, plan.nodes(), |rows| SeedNodes { rows })?;
    insert(host, plan.items(), |rows| SeedItems { rows })?;
    field(host, plan, plan.monsters().collect(), plan.workload.players)
}

/// The map with these monsters, and the first so many players online.
pub fn field(host: &mut impl Host, plan: &Plan, monsters: Vec<Monster>, online: u32) -> Result<()> {
    let realm = plan.realm.clone();
    host.run(&[admin_call(host.world(), 0, &SeedRealm { realm })])?;
    let players = (0..).zip(&plan.players).map(|(character, player)| Player {
        identity: identity(character),
        character,
        left_at: player.start,
    });
    insert(host, players, |rows| SeedPlayers { rows })?;
    insert(host, monsters.into_iter(), |rows| SeedMonsters { rows })?;
    for first in (0..online).step_by(LOGINS_AT_ONCE) {
        let players = (first..online).take(LOGINS_AT_ONCE);
        host.run(&Vec::from_iter(players.map(|it| open(host.world(), it))))?;
    }
    ensure!(
        host.world().online_count() == online as usize,
        "some logins failed"
    );
    Ok(())
}

fn insert<R, C: Call>(
    host: &mut impl Host,
    rows: impl Iterator<Item = R>,
    call: fn(Vec<R>) -> C,
) -> Result<()> {
    let (mut rows, mut count) = (rows.peekable(), host.world().row_count());
    while rows.peek().is_some() {
        let calls = (0..CALLS_AT_ONCE).map(|ahead| {
            let chunk: Vec<R> = rows.by_ref().take(ROWS_PER_CALL).collect();
            count += chunk.len();
            admin_call(host.world(), ahead, &call(chunk))
        });
        host.run(&Vec::from_iter(calls))?;
    }
    ensure!(
        host.world().row_count() == count,
        "{} did not commit",
        C::NAME
    );
    Ok(())
}
