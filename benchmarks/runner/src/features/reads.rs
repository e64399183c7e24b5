//! Requests that read the ten units of a random zone, one request at a time.

use super::{Scene, units_of};
use crate::figures::report_percentiles;
use crate::world::connect;
use anyhow::{Result, ensure};
use fastrand::Rng;
use std::time::Instant;
use worldkeep_bench_module::Unit;
use worldkeep_client::{Query, QueryChange, QueryId};

const REQUESTS: usize = 2_000;

pub fn query_changes(scene: &Scene, name: &str) -> Result<()> {
    let mut player = connect(scene.world.player("reader").table::<Unit>())?;
    measure(scene, name, |query| {
        player.change_queries(QueryChange {
            drop: Vec::new(),
            set: vec![(QueryId(0), query)],
        })?;
        Ok(player.cache().table::<Unit>().iter().cloned().collect())
    })
}

pub fn one_off(scene: &Scene, name: &str) -> Result<()> {
    let mut player = connect(scene.world.player("reader"))?;
    measure(scene, name, |query| Ok(player.query(query)?.decode()?))
}

fn measure(
    scene: &Scene,
    name: &str,
    mut read: impl FnMut(Query) -> Result<Vec<Unit>>,
) -> Result<()> {
    let (mut rng, mut times) = (Rng::with_seed(1), Vec::new());
    for _ in 0..REQUESTS {
        let ids = units_of(rng.u32(..scene.units / Unit::PER_ZONE));
        let query = Query::new("SELECT * FROM unit WHERE score >= :low AND score < :high")
            .bind("low", scene.unit(ids.start).score)
            .bind("high", scene.unit(ids.end).score);
        let started = Instant::now();
        let mut units = read(query)?;
        times.push(started.elapsed());
        units.sort_unstable_by_key(|unit| unit.id);
        ensure!(
            units.into_iter().eq(ids.map(|id| scene.unit(id))),
            "{name}: the rows are wrong"
        );
    }
    report_percentiles(name, times);
    Ok(())
}
