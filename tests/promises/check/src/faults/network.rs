//! Cuts between nodes. Clients can still reach every node, the cut-off ones included.

use super::{Fault, Stage};
use crate::cluster::{EDGE, VOTERS};
use crate::target::eventually;
use anyhow::{Result, ensure};

pub const FAULTS: &[Fault] = &[
    ("the primary is cut off", |stage| {
        isolate(stage, stage.primary()?)
    }),
    ("a standby is cut off", |stage| {
        stage.standby().and_then(|standby| isolate(stage, standby))
    }),
    ("the edge is cut off", |stage| isolate(stage, EDGE)),
    ("the primary hears nothing", |stage| {
        cut(stage, |[primary, a, b]| {
            vec![(a, primary), (b, primary), (EDGE, primary)]
        })
    }),
    ("nobody hears the primary", |stage| {
        cut(stage, |[primary, a, b]| {
            vec![(primary, a), (primary, b), (primary, EDGE)]
        })
    }),
    ("the primary and one standby are apart", |stage| {
        cut(stage, |[primary, a, _]| vec![(primary, a), (a, primary)])
    }),
    ("one standby does not hear the primary", |stage| {
        cut(stage, |[primary, a, _]| vec![(primary, a)])
    }),
    ("the primary does not hear one standby", |stage| {
        cut(stage, |[primary, a, _]| vec![(a, primary)])
    }),
    ("nobody hears the edge", |stage| {
        cut(stage, |voters| voters.map(|voter| (EDGE, voter)).into())
    }),
    ("all voters are apart", all_apart),
    ("cuts come and go", flapping),
];

fn isolate(stage: &mut Stage, node: usize) -> Result<()> {
    stage.cluster.isolate(node);
    eventually("the cut-off node stops serving", || {
        ensure!(
            stage.cluster.target.status(node)?["serving"] == false,
            "it serves"
        );
        Ok(())
    })?;
    ensure!(
        !stage.cluster.is_ready(node),
        "a node that is cut off says that it is ready"
    );
    stage.load.await_progress()
}

/// Two voters can still work together, so every client must find a way to commit.
fn cut(stage: &mut Stage, directions: fn([usize; 3]) -> Vec<(usize, usize)>) -> Result<()> {
    for (from, to) in directions(stage.cluster.roles()?) {
        stage.cluster.network.cut(from, to);
    }
    stage.wait(200..1000);
    stage.load.await_progress()
}

fn all_apart(stage: &mut Stage) -> Result<()> {
    VOTERS.for_each(|voter| stage.cluster.isolate(voter));
    stage.outage("all voters were apart", 1000..4000);
    Ok(())
}

pub fn flapping(stage: &mut Stage) -> Result<()> {
    for _ in 0..12 {
        stage.cluster.network.heal();
        for _ in 0..stage.rng.u32(1..7) {
            stage
                .cluster
                .network
                .cut(stage.rng.usize(..=EDGE), stage.rng.usize(..=EDGE));
        }
        stage.wait(50..700);
    }
    Ok(())
}
