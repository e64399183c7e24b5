//! Long work: how long it takes, and the longest that it keeps another player's call waiting.

use super::Scene;
use crate::figures::{report, report_time};
use crate::world::{connect, in_repository};
use anyhow::{Result, ensure};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};
use worldkeep_bench_module::{Cargo, Echo, RestockAll};
use worldkeep_client::schema::Value;
use worldkeep_client::{Connection, Event, Publish, Query};

/// Visits every row of `cargo`, in steps.
pub fn job(scene: &Scene, name: &str) -> Result<()> {
    let last = scene.units - 1;
    let mut administrator = connect(scene.world.administrator().table::<Cargo>())?;
    administrator.subscribe(cargo_sample(scene))?;
    beside_a_player(scene, name, || {
        administrator.call(&RestockAll { amount: 1 })?;
        Ok(administrator.wait_until(|client| {
            let cargo = client.cache().table::<Cargo>().get(&last);
            cargo.is_some_and(|cargo| cargo.amount > 0)
        })?)
    })?;
    let mut sample = administrator.cache().table::<Cargo>().iter();
    ensure!(
        sample.all(|cargo| cargo.amount == 1),
        "the job did not visit each row once"
    );
    Ok(())
}

pub fn publish(scene: &Scene, name: &str) -> Result<()> {
    // A custom section makes it another module, which is staged and compiled like any other.
    let module = [&scene.world.module[..], b"\0\x02\x01v"].concat();
    release(scene, name, module).map(drop)
}

/// Adds a column to every row of `cargo`.
pub fn migration(scene: &Scene, name: &str) -> Result<()> {
    let module = worldkeep_devtools::build_module(in_repository("benchmarks/module-next"))?;
    let sample = release(scene, name, module)?
        .query(cargo_sample(scene))?
        .rows;
    let default = Some(Value::from(7u8));
    let migrated = sample.iter().filter(|row| row.get("quality") == default);
    ensure!(migrated.count() == SAMPLE, "rows lack the new column");
    Ok(())
}

const SAMPLE: usize = 1_000;

/// Rows from all over the table, the last among them.
fn cargo_sample(scene: &Scene) -> Query {
    let units = scene.spread(SAMPLE).into_iter();
    let ids = units.map(|unit| Value::from(scene.units - 1 - unit.id));
    Query::new("SELECT * FROM cargo WHERE unit IN (:ids)").bind("ids", Value::List(ids.collect()))
}

fn release(scene: &Scene, name: &str, module: Vec<u8>) -> Result<Connection> {
    let mut administrator = connect(scene.world.administrator())?;
    let publish = Publish {
        module,
        allow_data_loss: false,
        dry_run: false,
    };
    beside_a_player(scene, name, || {
        Ok(administrator.publish(publish).map(drop)?)
    })?;
    Ok(administrator)
}

/// Runs `work` while a player makes one call after another.
fn beside_a_player(
    scene: &Scene,
    name: &str,
    work: impl FnOnce() -> Result<()> + Send,
) -> Result<()> {
    let mut player = connect(scene.world.player("bystander"))?;
    let disconnections = Arc::new(AtomicU32::new(0));
    let counted = Arc::clone(&disconnections);
    player.on_event(move |_, event| {
        counted.fetch_add(matches!(event, Event::Disconnected { .. }).into(), Relaxed);
    });
    std::thread::scope(|scope| {
        let worker = scope.spawn(|| {
            let started = Instant::now();
            work().map(|()| started.elapsed())
        });
        let mut longest = Duration::ZERO;
        for number in (0..).take_while(|_| !worker.is_finished()) {
            let started = Instant::now();
            ensure!(
                player.call(&Echo { number })? == number,
                "the echo is wrong"
            );
            longest = longest.max(started.elapsed());
        }
        report_time(name, worker.join().expect("the work failed")?);
        report_time(&format!("{name}/longest_wait"), longest);
        report(
            &format!("{name}/disconnections"),
            disconnections.load(Relaxed).into(),
            "times",
        );
        Ok(())
    })
}
