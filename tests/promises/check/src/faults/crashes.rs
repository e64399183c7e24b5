//! Processes that die or stand still, and machines that lose power.

use super::{Fault, Stage};
use crate::cluster::EDGE;
use crate::target::eventually;
use anyhow::{Result, ensure};

pub const FAULTS: &[Fault] = &[
    ("the primary is killed", |stage| {
        play_without(stage, stage.primary()?)
    }),
    ("a standby is killed", |stage| {
        stage
            .standby()
            .and_then(|standby| play_without(stage, standby))
    }),
    ("the edge is killed", |stage| play_without(stage, EDGE)),
    ("the primary is killed and comes straight back", |stage| {
        stage.kill(stage.primary()?)
    }),
    ("the primary is paused", |stage| {
        pause(stage, stage.primary()?)
    }),
    ("a standby is paused", |stage| {
        stage.standby().and_then(|standby| pause(stage, standby))
    }),
    ("the edge is paused", |stage| pause(stage, EDGE)),
    ("both standbys are killed", both_standbys),
    ("a standby dies, then the primary", one_after_another),
    ("all voters are killed", |stage| {
        (0..3).try_for_each(|voter| stage.kill(voter))
    }),
    ("the primary loses power", |stage| {
        stage.cut_power(&[stage.primary()?]).map(drop)
    }),
    ("all voters lose power", blackout),
    ("voters die again while they recover", crash_loop),
];

pub fn play_without(stage: &mut Stage, node: usize) -> Result<()> {
    stage.kill(node)?;
    stage.load.await_progress()
}

pub fn pause(stage: &mut Stage, node: usize) -> Result<()> {
    stage.cluster.nodes[node].signal(libc::SIGSTOP);
    stage.wait(100..1500);
    stage.load.await_progress()
}

fn both_standbys(stage: &mut Stage) -> Result<()> {
    let [_, first, second] = stage.cluster.roles()?;
    stage.kill(first)?;
    stage.kill(second)?;
    stage.outage("two voters were dead", 1000..4000);
    Ok(())
}

fn one_after_another(stage: &mut Stage) -> Result<()> {
    let [primary, standby, _] = stage.cluster.roles()?;
    play_without(stage, standby)?;
    stage.kill(primary)?;
    stage.cluster.nodes[standby].start()?;
    stage.outage("a restarted voter could not reach both others", 1000..2000);
    Ok(())
}

/// Repeats the cut until it has caught a write that was not synced.
pub fn blackout(stage: &mut Stage) -> Result<()> {
    eventually("a power cut loses a write", || {
        let lost = stage
            .cut_all_power()
            .and_then(|lost| stage.recover().map(|()| lost));
        ensure!(!matches!(lost, Ok(0)), "the preloaded library saw none");
        Ok(lost.map(drop))
    })?
}

fn crash_loop(stage: &mut Stage) -> Result<()> {
    for _ in 0..10 {
        let voter = stage.any_voter();
        stage.cut_power(&[voter])?;
        stage.cluster.nodes[voter].start()?;
        stage.wait(0..400);
    }
    Ok(())
}
