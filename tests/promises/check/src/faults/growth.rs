//! A world that grows from one voter to three while machines restart.

use super::{Fault, Stage, crashes, disks, operations};
use crate::cluster::EDGE;
use crate::load::Mix;
use crate::target::eventually;
use anyhow::Result;
use std::fs;
use std::thread;

const FIRST: usize = 0;

pub const FAULTS: &[Fault] = &[
    ("the world grows while machines restart", grow),
    ("the edge learns of the new voters", |stage| {
        stage.cluster.configure(EDGE)?;
        operations::restart_in_turn(stage)
    }),
    ("the first voter is killed", |stage| {
        crashes::play_without(stage, FIRST)
    }),
    ("all voters lose power", crashes::blackout),
];

fn grow(stage: &mut Stage) -> Result<()> {
    if stage.cluster.voters.len() > 1 {
        return stage.cluster.target.cli(&["grow"]).map(drop);
    }
    let disk_from_alone = disks::copy_disk(stage, FIRST)?;
    // The new voters then have something to catch up with.
    stage.load.set_mix(Mix::Fill);
    stage.wait(0..1000);
    stage.load.set_mix(Mix::Play);
    stage.cluster.add_two_voters()?;
    stage.cluster.mend()?;
    stage.load.set_nodes(&stage.cluster.target.nodes);
    let target = stage.cluster.target.clone();
    thread::scope(|scope| {
        let operator = scope.spawn(|| eventually("the world has grown", || target.cli(&["grow"])));
        for _ in 0..6 {
            stage.wait(0..600);
            if operator.is_finished() {
                break;
            }
            let voter = stage.any_voter();
            stage.cut_power(&[voter])?;
            stage.cluster.nodes[voter].start()?;
        }
        operator.join().expect("the operator does not panic")
    })?;
    // Once the command has returned, the world survives the loss of this disk.
    stage.kill(FIRST)?;
    let first = &stage.cluster.nodes[FIRST];
    first.wipe()?;
    Ok(fs::rename(disk_from_alone, first.data())?)
}
