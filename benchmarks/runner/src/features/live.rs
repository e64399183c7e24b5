//! Standing queries: how soon, and how fast, commits reach those who watch them.

use super::audience::Audience;
use super::{Scene, units_of};
use crate::figures::report;
use anyhow::{Result, ensure};
use worldkeep_bench_module::{SetPermit, SetScore, SetZone, Shift, ShiftLater, ShoutIn, Unit};
use worldkeep_client::Query;

/// Enough to hold 10,000 queries between them.
const WATCHERS: usize = 20;
const QUERIES: usize = 100;
const MANY_QUERIES: usize = 10_000;

fn players(scene: &Scene) -> Result<Audience> {
    let watchers = (0..WATCHERS).map(|number| scene.world.player(&format!("watcher {number}")));
    Audience::new(&scene.world, watchers)
}

/// Players with one query around each of `units`, which must select it alone.
fn watching(scene: &Scene, units: &[Unit], around: fn(&Unit) -> Query) -> Result<Audience> {
    let mut audience = players(scene)?;
    audience.subscribe(units.iter().map(around))?;
    ensure!(
        audience.cached().0 == units,
        "the queries selected the wrong units"
    );
    Ok(audience)
}

fn range_around(unit: &Unit) -> Query {
    Query::new("SELECT * FROM unit WHERE score BETWEEN :score - 40 AND :score + 40")
        .bind("score", unit.score)
}

/// Too wide to be turned into cells, so the index of boxes finds it.
fn box_around(unit: &Unit) -> Query {
    Query::new(
        "SELECT * FROM unit WHERE x BETWEEN :x - 40 AND :x + 40 AND y BETWEEN :y - 40 AND :y + 40",
    )
    .bind("x", unit.x)
    .bind("y", unit.y)
}

pub fn ranges(scene: &Scene, name: &str) -> Result<()> {
    few_against_many(scene, name, range_around)
}

pub fn boxes(scene: &Scene, name: &str) -> Result<()> {
    few_against_many(scene, name, box_around)
}

/// Each commit moves a unit within one query. The cost of many queries is taken over the same units,
/// since a run over all of them also reads a hundred times as many rows.
fn few_against_many(scene: &Scene, name: &str, around: fn(&Unit) -> Query) -> Result<()> {
    let (few, many) = (scene.spread(QUERIES), scene.spread(MANY_QUERIES));
    let rate = |audience: &mut Audience, case: &str, moved: &[Unit]| {
        audience.measure(&format!("{name}/{case}"), moved.len(), 1, |target| {
            let id = moved[target].id;
            [1, -1].map(|by| Shift { id, by })
        })
    };
    let with_few = rate(&mut watching(scene, &few, around)?, "100_of_100", &few)?;
    let mut audience = watching(scene, &many, around)?;
    let with_many = rate(&mut audience, "100_of_10000", &few)?;
    rate(&mut audience, "10000_of_10000", &many)?;
    report(
        &format!("{name}/cost_of_many"),
        with_few / with_many,
        "times",
    );
    Ok(())
}

/// Each commit takes a unit into the top 100 or out of it, and so moves another the other way.
pub fn top_100(scene: &Scene, name: &str) -> Result<()> {
    let mut audience = players(scene)?;
    audience.subscribe(["SELECT * FROM unit ORDER BY score DESC LIMIT 100".into()])?;
    let others = scene.units - 100;
    let leaders = Vec::from_iter((others..scene.units).map(|id| scene.unit(id)));
    ensure!(audience.cached().0 == leaders, "the top 100 is wrong");
    audience.measure(name, others as usize, 2, |target| {
        let Unit { id, score, .. } = scene.unit(target as u32);
        [i32::MAX, score].map(|score| SetScore { id, score })
    })?;
    Ok(())
}

/// Each commit takes a unit out of a watched zone or back, and its cargo follows through the join.
pub fn joins(scene: &Scene, name: &str) -> Result<()> {
    const JOIN: &str = "SELECT c.* FROM cargo c JOIN unit u ON u.id = c.unit WHERE u.zone = :zone";
    let units = scene.spread(QUERIES);
    // The rule on cargo is timed apart, and does not apply to administrators.
    let watchers = (0..WATCHERS).map(|_| scene.world.administrator());
    let mut audience = Audience::new(&scene.world, watchers)?;
    audience.subscribe(
        units
            .iter()
            .map(|unit| Query::new(JOIN).bind("zone", unit.zone)),
    )?;
    let cached = audience.cached().1.into_iter().map(|cargo| cargo.unit);
    ensure!(
        cached.eq(units.iter().flat_map(|unit| units_of(unit.zone))),
        "the joins selected the wrong cargo"
    );
    audience.measure(name, QUERIES, 1, |target| {
        let Unit { id, zone, .. } = units[target];
        [zone + 1, zone].map(|zone| SetZone { id, zone })
    })?;
    Ok(())
}

/// Each commit lets a player see a zone's cargo, or withdraws it.
pub fn rules(scene: &Scene, name: &str) -> Result<()> {
    let mut audience = players(scene)?;
    audience.subscribe(vec!["SELECT * FROM cargo".into(); WATCHERS])?;
    ensure!(audience.cached().1.is_empty(), "hidden cargo was sent");
    let (holders, zones) = (audience.identities(), scene.units / Unit::PER_ZONE);
    audience.measure(name, zones as usize, Unit::PER_ZONE as usize, |target| {
        let (holder, zone) = (holders[target % WATCHERS], target as u32);
        [true, false].map(|granted| SetPermit {
            holder,
            zone,
            granted,
        })
    })?;
    Ok(())
}

pub fn events(scene: &Scene, name: &str) -> Result<()> {
    let mut audience = players(scene)?;
    let listen = |zone| Query::new("SELECT * FROM shout WHERE zone = :zone").bind("zone", zone);
    audience.subscribe((0..QUERIES as u32).map(listen))?;
    audience.measure(name, QUERIES, 1, |target| {
        [target as u32; 2].map(|zone| ShoutIn { zone })
    })?;
    Ok(())
}

/// Each call sets a timer, which moves a unit a millisecond later in a second commit.
pub fn timers(scene: &Scene, name: &str) -> Result<()> {
    let units = scene.spread(QUERIES);
    watching(scene, &units, range_around)?.measure(name, QUERIES, 1, |target| {
        let id = units[target].id;
        [1, -1].map(|by| ShiftLater { id, by })
    })?;
    Ok(())
}
