//! Checkpoints, migrations, a reader that lags and a writer that is overloaded.

use super::{Fault, Stage};
use crate::client::http::list;
use crate::cluster::EDGE;
use crate::load::Mix;
use crate::target::eventually;
use anyhow::{Context, Result, ensure};
use std::thread;

pub const FAULTS: &[Fault] = &[
    (
        "all voters lose power during a checkpoint",
        during_checkpoint,
    ),
    (
        "a standby misses so much that it needs a checkpoint",
        falls_behind,
    ),
    ("a migration", |stage| migrate(stage, |_| Ok(()))),
    ("the primary dies during a migration", |stage| {
        migrate(stage, |stage| stage.kill(stage.primary()?))
    }),
    ("all voters lose power during a migration", |stage| {
        migrate(stage, |stage| stage.cut_all_power().map(drop))
    }),
    ("the primary dies during an overload", overload),
];

/// One player reads nothing meanwhile, and is sent far more than its outbox holds.
fn fill_until(stage: &mut Stage, what: &str, done: impl Fn(&Stage) -> Result<bool>) -> Result<()> {
    stage.load.set_mix(Mix::Fill);
    let filled = eventually(what, || done(stage)?.then_some(()).context("not yet"));
    stage.load.set_mix(Mix::Play);
    filled
}

pub fn during_checkpoint(stage: &mut Stage) -> Result<()> {
    stage.set_all_disks("checkpoint-hung")?;
    fill_until(stage, "a checkpoint is being written", |stage| {
        Ok(stage.cluster.voters.iter().any(|&voter| {
            stage.cluster.nodes[voter]
                .data()
                .join("checkpoint.unfinished")
                .exists()
        }))
    })?;
    stage.cut_all_power().map(drop)
}

/// Without an archive, the voters would then prune the log from before.
pub fn write_two_checkpoints(stage: &mut Stage) -> Result<()> {
    for _ in 0..2 {
        let newest = |stage: &Stage| {
            let voters = stage.cluster.voters.iter();
            voters
                .map(|&voter| Ok(stage.cluster.nodes[voter].files("checkpoint-")?.pop()))
                .collect::<Result<Vec<_>>>()
        };
        let before = newest(stage)?;
        fill_until(stage, "each voter has a new checkpoint", |stage| {
            Ok(newest(stage)?
                .iter()
                .zip(&before)
                .all(|(new, old)| new != old))
        })?;
    }
    Ok(())
}

fn falls_behind(stage: &mut Stage) -> Result<()> {
    let [primary, standby, other] = stage.cluster.roles()?;
    stage.kill(standby)?;
    stage.cluster.nodes[EDGE].signal(libc::SIGSTOP);
    let segment_in_use = |voter: usize| {
        stage.cluster.nodes[voter]
            .files("log-")?
            .pop()
            .context("no log")
    };
    let segments = [segment_in_use(primary)?, segment_in_use(other)?];
    fill_until(stage, "the log is pruned", |_| {
        Ok(!segments.iter().any(|segment| segment.exists()))
    })?;
    // It is interrupted once while it catches up.
    stage.cluster.nodes[standby].start()?;
    stage.wait(50..400);
    stage.cut_power(&[standby]).map(drop)
}

fn has_levels(stage: &Stage) -> Result<bool> {
    let target = &stage.cluster.target;
    let answer = eventually("the accounts are read", || {
        target
            .admin()
            .query(&target.nodes[0], "SELECT * FROM account")
    })?;
    Ok(list(&answer["columns"])?.iter().any(|name| name == "level"))
}

/// Publishes the other version of the module, which adds a column to the large rows or drops it.
pub fn migrate(stage: &mut Stage, interrupt: fn(&mut Stage) -> Result<()>) -> Result<()> {
    let (target, wanted) = (stage.cluster.target.clone(), !has_levels(stage)?);
    let module = if wanted { "next.wasm" } else { "first.wasm" };
    // On slow disks the pieces of a module and of a migration take a while to get through the log.
    stage.set_all_disks("slow")?;
    let published = thread::scope(|scope| {
        let publisher = scope.spawn(|| target.publish(module));
        stage.wait(100..1500);
        interrupt(stage)?;
        stage.recover()?;
        anyhow::Ok(publisher.join().expect("the publisher does not panic"))
    })?;
    if published.is_err() {
        eventually("the module is published at a later try", || {
            target.publish(module)
        })?;
    }
    eventually("the new schema is in force", || {
        (has_levels(stage)? == wanted)
            .then_some(())
            .context("it is not")
    })
}

fn overload(stage: &mut Stage) -> Result<()> {
    let before = stage.load.refusals();
    stage.load.set_mix(Mix::Flood);
    eventually("calls are refused", || {
        ensure!(stage.load.refusals() > before + 500, "too few are");
        Ok(())
    })?;
    stage.kill(stage.primary()?)?;
    stage.wait(500..1000);
    stage.load.set_mix(Mix::Play);
    Ok(())
}
