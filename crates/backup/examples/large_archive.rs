//! Writes the archive of a made-up world, to time `worldkeep changes` on it. See `docs/benchmarks.md`.
//!
//!     large_archive FOLDER ROWS COMMITS PLAYERS [UNINDEXED TABLE]
//!
//! The commits span a day, and low-numbered players make more of them. Four in five move a player,
//! and the others give a random item to their caller. Player N has the identity N.

use std::sync::{Arc, mpsc};
use std::time::Instant;

use worldkeep_backup::archive::{Collector, Folder, Keeper, LogPosition, Sizes};
use worldkeep_protocol::Origin;
use worldkeep_schema::{
    Access, CallDef, CallId, Codec, Field, Identity, IndexDef, IndexKind, Outcome, RequestId,
    Schema, StreamId, TableDef, TableId, TableKind, Timestamp, Type, Visibility, WorldId,
};
use worldkeep_state::{Attachment, Cause, Session, SessionStatus, Undo, World, write_kept};
use xxhash_rust::xxh3::xxh3_64_with_seed;

const ITEM: TableId = TableId(0);
const POSITION: TableId = TableId(1);
const BATCH: u64 = 200;
const START_MICROS: u64 = 1_798_761_600_000_000;
const DAY_MICROS: u64 = 86_400_000_000;

fn schema() -> Schema {
    let table = |id, name: &str, columns: [(&str, Type); 4], indexes| TableDef {
        id,
        name: name.into(),
        kind: TableKind::Rows,
        columns: columns.map(|(name, ty)| Field::new(name, ty)).into(),
        key: vec![0],
        indexes,
        visibility: Visibility::Public,
        gone: Vec::new(),
    };
    let by_owner = IndexDef {
        name: "owner".into(),
        columns: vec![1],
        kind: IndexKind::Hash,
        unique: false,
        grid: None,
    };
    let call = |id, name: &str| CallDef {
        id: CallId(id),
        name: name.into(),
        parameters: Vec::new(),
        value: Type::Bool,
        error: Type::String,
        access: Access::Anyone,
        gone: Vec::new(),
        former: Vec::new(),
        was: None,
    };
    Schema {
        tables: vec![
            table(
                ITEM,
                "item",
                ["id", "owner", "kind", "worth"].map(|it| (it, Type::U64)),
                vec![by_owner],
            ),
            table(
                POSITION,
                "position",
                ["player", "x", "y", "moved_at"].map(|it| (it, Type::U64)),
                Vec::new(),
            ),
        ],
        calls: vec![call(0, "take"), call(1, "walk")],
    }
}

fn random(number: u64, purpose: u64) -> u64 {
    xxh3_64_with_seed(&number.to_le_bytes(), purpose)
}

/// Returns each player's stream, and the last sequence number used on it.
fn populate(world: &mut World, rows: u64, players: u64) -> Vec<(StreamId, u64)> {
    let start = Cause::Time(Timestamp(START_MICROS as i64));
    world.record(&start, &mut Undo::default(), &mut Vec::new());
    for first in (0..rows).step_by(1000) {
        let mut undo = Undo::default();
        let mut transaction = world.begin(&mut undo);
        for id in first..rows.min(first + 1000) {
            let row = (
                id,
                random(id, 0) % players,
                random(id, 1) % 500,
                random(id, 2) % 100_000,
            );
            transaction.upsert(ITEM, &row.to_bytes()).unwrap();
        }
        transaction.commit(&Cause::Timer(CallId(0)), &mut Vec::new());
    }
    Vec::from_iter((0..players).map(|player| {
        let session = Session {
            stream: world.next_stream(),
            owner: Identity(u128::from(player).to_be_bytes()),
            admin: false,
            presence: true,
            epoch: 1,
            attachment: Attachment {
                node_boot: 1,
                connection: player,
            },
            status: SessionStatus::Attached,
        };
        world.record(
            &Cause::Session(session),
            &mut Undo::default(),
            &mut Vec::new(),
        );
        (session.stream, 0)
    }))
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [rows, commits, players]: [u64; 3] = [1, 2, 3].map(|it| arguments[it].parse().unwrap());
    let folder = Arc::new(Folder::new(arguments[0].as_ref()));
    let mut keeper = Keeper::open(folder, Sizes::default(), None, 1, || Timestamp(i64::MAX))?;
    let (jobs, taken) = mpsc::sync_channel(2);
    let keeping = std::thread::spawn(move || taken.iter().try_for_each(|it| keeper.perform(it)));
    let send = move |job| {
        jobs.send(job)
            .map_err(|it| std::io::Error::other(it.to_string()).into())
    };
    let mut collector = Collector::new(send, Sizes::default(), arguments[4..].into());

    let mut world = World::with_schema(schema());
    let mut streams = populate(&mut world, rows, players);
    collector.begin_loading(WorldId([1; 16]));
    world.image().try_for_each(|chunk| collector.load(&chunk))?;
    collector.end_loading(LogPosition::default())?;
    collector.start()?;

    let (batches, made) = mpsc::sync_channel(64);
    std::thread::spawn(move || {
        for first in (0..commits).step_by(BATCH as usize) {
            let (mut undo, mut batch, mut kept) = (Undo::default(), Vec::new(), Vec::new());
            let time = START_MICROS + DAY_MICROS / commits * first;
            world.record(&Cause::Time(Timestamp(time as i64)), &mut undo, &mut batch);
            for number in first..commits.min(first + BATCH) {
                let player = (random(number, 3) % players).min(random(number, 4) % players);
                let (id, place) = (random(number, 5) % rows, random(number, 6));
                let (call, table, row) = match number % 5 {
                    0 => (
                        0,
                        ITEM,
                        (id, player, random(id, 1) % 500, random(id, 2) % 100_000),
                    ),
                    _ => (
                        1,
                        POSITION,
                        (player, place % 50_000, (place >> 32) % 50_000, time),
                    ),
                };
                let mut transaction = world.begin(&mut undo);
                transaction.upsert(table, &row.to_bytes()).unwrap();
                let outcome = Outcome::Committed {
                    offset: transaction.offset(),
                    value: vec![1],
                };
                let origin = Origin {
                    call: Some(CallId(call)),
                    ..Origin::default()
                };
                kept.clear();
                write_kept(&outcome, origin, &mut kept);
                let (stream, sequence) = &mut streams[player as usize];
                *sequence += 1;
                let cause = Cause::Request {
                    request: RequestId {
                        stream: *stream,
                        sequence: *sequence,
                    },
                    acknowledged: *sequence - 1,
                    call: None,
                    outcome: &kept,
                };
                transaction.commit(&cause, &mut batch);
            }
            batches.send(batch).unwrap();
        }
    });
    let began = Instant::now();
    for (batch, index) in made.iter().zip(1..) {
        collector.records(&batch, LogPosition { term: 1, index })?;
        collector.advance_image()?;
    }
    collector.flush(None)?;
    collector.end();
    keeping.join().unwrap()?;
    println!(
        "{:.0} commits a second",
        commits as f64 / began.elapsed().as_secs_f64()
    );
    Ok(())
}
