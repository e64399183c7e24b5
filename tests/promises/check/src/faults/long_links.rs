//! Faults that meet the log and the feed while they go by datagram.

use super::{Fault, Stage, crashes, mayhem, network, operations};
use crate::cluster::EDGE;
use crate::target::eventually;
use anyhow::{Context, Result, ensure};

pub const FAULTS: &[Fault] = &[
    ("the primary is killed", |stage| {
        await_datagrams(stage)?;
        crashes::play_without(stage, stage.primary()?)
    }),
    ("a backup runs through a failover", |stage| {
        await_datagrams(stage).and_then(|()| operations::back_up(stage))
    }),
    ("datagrams stop, one direction after another", block),
    ("the primary hands over", |stage| {
        await_datagrams(stage).and_then(|()| operations::hand_over(stage))
    }),
    ("the primary is paused", |stage| {
        await_datagrams(stage)?;
        crashes::pause(stage, stage.primary()?)
    }),
    ("all voters lose power", |stage| {
        await_datagrams(stage).and_then(|()| crashes::blackout(stage))
    }),
    ("cuts come and go", |stage| {
        await_datagrams(stage).and_then(|()| network::flapping(stage))
    }),
    ("overlapping faults", |stage| {
        await_datagrams(stage).and_then(|()| mayhem::overlap(stage))
    }),
];

fn await_datagrams(stage: &Stage) -> Result<()> {
    eventually("every node sends by datagram", || {
        (0..=EDGE).try_for_each(|node| {
            let status = stage.cluster.target.status(node)?;
            ensure!(status["links_on_datagrams"].as_u64() > Some(0), "{status}");
            Ok(())
        })
    })
}

fn block(stage: &mut Stage) -> Result<()> {
    await_datagrams(stage)?;
    let links = stage.cluster.network.long_links.clone();
    let links = links.context("the links are short")?;
    let mut directions = Vec::from_iter((0..=EDGE).flat_map(|a| (0..=EDGE).map(move |b| (a, b))));
    stage.rng.shuffle(&mut directions);
    for (from, to) in directions {
        links.block(from, to);
        stage.wait(0..300);
    }
    stage.load.await_progress()
}
