//! The views' part of `./bench rules` and `./bench ticks`, without a cluster.

use crate::tables::{numbers, schema, table};
use crate::{Bench, connection, numbered, report_time, row};
use std::time::Duration;
use worldkeep_protocol::Query;
use worldkeep_schema::{CallId, Type, Value};
use worldkeep_state::{Cause, Undo};

const ZONES: u32 = 1000;

/// Each commit lets a player see a zone's ten rows, or hides them again.
pub fn permits() {
    const WATCHERS: u32 = 20;
    const PAIRS: u32 = 20_000;
    const RULE: &str = "zone IN (SELECT zone FROM permit WHERE holder = :viewer)";
    for kept in [0, 30] {
        let cargo = numbers("cargo", "unit zone amount").hashed("zone");
        let columns = [
            ("id", Type::U32),
            ("holder", Type::Identity),
            ("zone", Type::U32),
        ];
        let permit = table("permit", &columns).hashed("holder").private();
        let permit_of = |id, zone| row![id, connection(id % WATCHERS).1.identity, zone];
        let rows = (0..10 * ZONES).map(|n| ("cargo", row![n, n / 10, 0u32]));
        let standing = (0..kept * WATCHERS).map(|n| ("permit", permit_of(ZONES + n, n)));
        let mut bench = Bench::new(schema([cargo.rule(RULE), permit]), rows.chain(standing));
        for slot in 0..WATCHERS {
            bench.subscribe(slot, numbered([Query::new("SELECT * FROM cargo")]));
        }
        let (permit, mut time) = (bench.world.schema().tables[1].clone(), Duration::ZERO);
        for first in (0..PAIRS).step_by(100) {
            let (mut undo, mut batch) = (Undo::default(), Vec::new());
            for n in first..first + 100 {
                let row = permit_of(n % WATCHERS, 600 + n * 7 % 400);
                let row = crate::tables::encode(&permit, &row);
                let mut grant = bench.primary.begin(&mut undo);
                grant.upsert(permit.id, &row).unwrap();
                grant.commit(&Cause::Timer(CallId(0)), &mut batch);
                let mut withdrawal = bench.primary.begin(&mut undo);
                withdrawal.delete(permit.id, &row[..1]).unwrap();
                withdrawal.commit(&Cause::Timer(CallId(0)), &mut batch);
            }
            time += bench.apply(&batch, true);
        }
        assert_eq!(bench.views.take_evicted(), []);
        assert_eq!(bench.deliveries, 2 * PAIRS as usize);
        report_time(&format!("permits/beside_{kept}"), time / (2 * PAIRS));
    }
}

/// Each tick moves all monsters, and takes one in a hundred into the next zone.
pub fn herd() {
    const MONSTERS: u32 = 100_000;
    const ROUNDS: u32 = 10;
    let monster = |id: u32, round: u32| {
        let (name, zone) = (
            "a marsh goblin of the lower fens",
            (id + (round + id / ZONES) / 100) % ZONES,
        );
        let (x, y) = (round as f32 / 4.0, round as f32 / -2.0);
        let cry = Value::List(Vec::new());
        ("monster", row![id, name, zone, round, x, y, cry])
    };
    let columns = [
        ("id", Type::U32),
        ("name", Type::String),
        ("zone", Type::U32),
        ("round", Type::U32),
        ("x", Type::F32),
        ("y", Type::F32),
        ("cry", Type::List(Box::new(Type::U8))),
    ];
    let monsters = schema([table("monster", &columns).hashed("zone")]);
    let mut bench = Bench::new(monsters, (0..MONSTERS).map(|id| monster(id, 0)));
    let mut rounds = 1..;
    let mut measure = |bench: &mut Bench, name: &str| {
        let mut times = Vec::new();
        for round in rounds.by_ref().take(ROUNDS as usize) {
            let tick = bench.tick((0..MONSTERS).map(|id| monster(id, round)));
            times.push(bench.apply(&tick, true));
        }
        assert_eq!(bench.views.take_evicted(), []);
        times.sort();
        report_time(&format!("herd/{name}"), times[times.len() / 2]);
    };
    measure(&mut bench, "no_viewers");
    for zone in (0..ZONES).step_by(4) {
        let query = Query::new("SELECT * FROM monster WHERE zone = :zone").bind("zone", zone);
        bench.subscribe(zone, numbered([query]));
    }
    measure(&mut bench, "a_quarter_watched");
    bench.subscribe(1, numbered([Query::new("SELECT * FROM monster")]));
    measure(&mut bench, "all_watched_too");
}
