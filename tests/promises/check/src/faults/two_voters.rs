//! A voter stays away: the other two go on without it, or the spare takes its seat.

use super::{Fault, Stage};
use crate::cluster::{SPARE, VOTERS};
use crate::target::eventually;
use anyhow::{Context, Result, ensure};

pub const FAULTS: &[Fault] = &[
    ("a standby restarts while the other is stopped", |stage| {
        restart_during_maintenance(stage, 1)
    }),
    ("the primary restarts while a standby is stopped", |stage| {
        restart_during_maintenance(stage, 0)
    }),
    ("all voters lose power, and only two return", two_return),
];

pub const WITH_A_SPARE: &[Fault] = &[
    ("the spare loses its disk", |stage| {
        let spare = find(stage, "spare")?;
        stage.kill(spare)?;
        stage.cluster.nodes[spare].wipe()
    }),
    (
        "the primary stays away, and the spare takes its seat",
        stay_away,
    ),
    (
        "the voter that it replaced gets a seat again",
        seat_the_spare,
    ),
    ("all four lose power", |stage| {
        stage.cut_power(&MACHINES).map(drop)
    }),
    ("a rolling restart", |stage| {
        stage.cluster.target.cli(&["rolling-restart"]).map(drop)
    }),
];

const MACHINES: [usize; 4] = [0, 1, 2, SPARE];

fn stop_cleanly(stage: &mut Stage, voter: usize) -> Result<()> {
    stage.cluster.nodes[voter].signal(libc::SIGTERM);
    let status = stage.cluster.nodes[voter].await_exit()?;
    ensure!(status.success(), "it ended with {status}");
    Ok(())
}

fn restart_during_maintenance(stage: &mut Stage, role: usize) -> Result<()> {
    let roles = stage.cluster.roles()?;
    stop_cleanly(stage, roles[2])?;
    stage.load.await_progress()?;
    stop_cleanly(stage, roles[role])?;
    stage.outage("only one voter ran", 200..400);
    if stage.rng.bool() {
        stage.cluster.nodes[roles[role]].wipe()?;
    }
    stage.cluster.nodes[roles[role]].start()?;
    stage.load.await_progress()
}

fn two_return(stage: &mut Stage) -> Result<()> {
    let gone = stage.any_voter();
    stage.cut_power(&[0, 1, 2])?;
    for voter in VOTERS.filter(|voter| *voter != gone) {
        stage.cluster.nodes[voter].start()?;
    }
    stage.outage("two voters waited for consent", 2_000..2_500);
    let target = &stage.cluster.target;
    let command = eventually("the status of both names a command", || {
        let shown = String::from_utf8(target.command(&["status"]).output()?.stdout)?;
        let second = shown.split("`worldkeep ").nth(2);
        let command = second.and_then(|rest| rest.split('`').next());
        Ok(command.with_context(|| shown.clone())?.to_owned())
    })?;
    target.cli(&Vec::from_iter(command.split(' ')))?;
    stage.load.await_progress()?;
    stage.recover()?;
    stage.kill((gone + 1) % 3)?;
    stage.load.await_progress()
}

fn serves_as(stage: &Stage, machine: usize, roles: &[&str]) -> bool {
    (stage.cluster.target.status(machine))
        .is_ok_and(|it| it["serving"] == true && roles.iter().any(|role| it["role"] == *role))
}

fn find(stage: &Stage, role: &str) -> Result<usize> {
    eventually(&format!("there is a {role}"), || {
        let found = MACHINES
            .into_iter()
            .find(|it| serves_as(stage, *it, &[role]));
        found.context("there is none")
    })
}

/// Waits until `newcomer` has a seat, and takes the disk of another voter, so that the world needs it.
fn lean_on(stage: &mut Stage, newcomer: usize, replaced: usize) -> Result<()> {
    eventually("the spare is a voter", || {
        let is_voter = serves_as(stage, newcomer, &["standby", "primary"]);
        is_voter.then_some(()).context("it is not")
    })?;
    let others = MACHINES
        .into_iter()
        .filter(|it| ![newcomer, replaced].contains(it));
    let lost = Vec::from_iter(others)[stage.rng.usize(..2)];
    stage.kill(lost)?;
    stage.cluster.nodes[lost].wipe()?;
    stage.load.await_progress()
}

fn stay_away(stage: &mut Stage) -> Result<()> {
    let (gone, spare) = (find(stage, "primary")?, find(stage, "spare")?);
    stage.cut_power(&[gone])?;
    lean_on(stage, spare, gone)
}

fn seat_the_spare(stage: &mut Stage) -> Result<()> {
    let (cluster, spare) = (&stage.cluster, find(stage, "spare")?);
    let (new, address) = (
        cluster.id(spare).to_string(),
        cluster.nodes[spare].peers.to_string(),
    );
    let mut replaced = spare;
    eventually("the spare is given a seat", || {
        if cluster.target.status(spare)?["role"] == "spare" {
            replaced = find(stage, "standby")?;
            let old = cluster.id(replaced).to_string();
            cluster
                .target
                .cli(&["replace-voter", &old, &new, &address])?;
        }
        Ok(())
    })?;
    lean_on(stage, spare, replaced)
}
