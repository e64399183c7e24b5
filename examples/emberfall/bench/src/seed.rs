//! Publishes the game, fills its world and logs every player in, all through the writer.

use crate::stage::{NODE_BOOT, Stage, TERM};
use crate::{native_logic, timed};
use anyhow::{Result, ensure};
use bytes::Bytes;
use emberfall::plan::Plan;
use emberfall_module::*;
use std::sync::LazyLock;
use std::time::Duration;
use worldkeep_protocol::{Action, Publish};
use worldkeep_schema::{Call, Codec, Identity, StreamId};
use worldkeep_state::{Attachment, Cause, Input, Seen, Undo, World};

/// The first stream of the stage's term.
pub static ADMIN: LazyLock<StreamId> = LazyLock::new(|| {
    let mut world = World::new();
    world.record(&Cause::Term(TERM), &mut Undo::default(), &mut Vec::new());
    world.next_stream()
});
const ROWS_PER_CALL: usize = 1000;

/// Streams are issued in the order of the logins.
pub fn stream_of(player: u32) -> StreamId {
    StreamId(ADMIN.0 + 1 + u64::from(player))
}

fn identity(stream: StreamId) -> Identity {
    Identity(fastrand::Rng::with_seed(stream.0).u128(..).to_le_bytes())
}

fn open(stream: StreamId, world: &World) -> Bytes {
    let (attachment, admin) = (
        Attachment {
            node_boot: NODE_BOOT,
            connection: stream.0,
        },
        stream == *ADMIN,
    );
    Input::Open {
        attachment,
        identity: identity(stream),
        admin,
        presence: !admin,
        stream: None,
        seen: Seen::of(world, None),
        claims: Vec::new(),
    }
    .to_bytes()
    .into()
}

/// Also returns the longest that one call took to insert its rows.
pub fn seed(plan: &Plan) -> Result<(Stage, Duration)> {
    let mut stage = Stage::new(World::new(), native_logic()?);
    let action = Action::Publish(Publish::new(Vec::new()));
    stage.play(&[open(*ADMIN, stage.world())])?;
    stage.play(&[Input::Request {
        stream: *ADMIN,
        epoch: 1,
        sequence: 1,
        acknowledged: 0,
        mark: 1,
        weight: 1,
        action,
    }
    .to_bytes()
    .into()])?;
    administer(
        &mut stage,
        &SeedRealm {
            realm: plan.realm.clone(),
        },
    )?;
    let players = (0..).zip(&plan.players).map(|(character, player)| Player {
        identity: identity(stream_of(character)),
        character,
        left_at: player.start,
    });
    let slowest = [
        insert(&mut stage, players, |rows| SeedPlayers { rows })?,
        insert(&mut stage, plan.characters(), |rows| SeedCharacters {
            rows,
        })?,
        insert(&mut stage, plan.guilds(), |rows| SeedGuilds { rows })?,
        insert(&mut stage, plan.markets(), |rows| SeedMarkets { rows })?,
        insert(&mut stage, plan.monsters(), |rows| SeedMonsters { rows })?,
        insert(&mut stage, plan.nodes(), |rows| SeedNodes { rows })?,
        insert(&mut stage, plan.items(), |rows| SeedItems { rows })?,
    ];
    (0..plan.workload.players)
        .try_for_each(|player| stage.play(&[open(stream_of(player), stage.world())]))?;
    ensure!(
        stage.world().online_count() == plan.players.len(),
        "some logins failed"
    );
    Ok((stage, slowest.into_iter().max().unwrap_or_default()))
}

fn insert<R, C: Call>(
    stage: &mut Stage,
    mut rows: impl Iterator<Item = R>,
    call: fn(Vec<R>) -> C,
) -> Result<Duration> {
    let mut slowest = Duration::ZERO;
    loop {
        let chunk: Vec<R> = rows.by_ref().take(ROWS_PER_CALL).collect();
        if chunk.is_empty() {
            return Ok(slowest);
        }
        slowest = slowest.max(administer(stage, &call(chunk))?);
    }
}

fn administer<C: Call>(stage: &mut Stage, call: &C) -> Result<Duration> {
    let (mut inputs, committed) = (Vec::new(), stage.stats().committed);
    stage.write_call(*ADMIN, 0, call, &mut inputs);
    let (played, time) = timed(|| stage.play(&[inputs.into()]));
    played?;
    ensure!(
        stage.stats().committed > committed,
        "{} did not commit",
        C::NAME
    );
    Ok(time)
}
