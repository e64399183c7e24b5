//! Disks that are slow, full, broken, old, empty or damaged.

use super::{Fault, Stage};
use crate::client::http;
use crate::cluster::VOTERS;
use crate::limits::Session;
use crate::record::{Outcome, View};
use crate::target::{eventually, run};
use anyhow::{Context, Result, ensure};
use serde_json::Value;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

pub const FAULTS: &[Fault] = &[
    ("all disks are slow", |stage| {
        play_on(stage, &[0, 1, 2], "slow")
    }),
    ("a standby's disk hangs", |stage| {
        stage
            .standby()
            .and_then(|standby| play_on(stage, &[standby], "hung"))
    }),
    ("the primary's disk hangs", primary_hangs),
    (
        "the primary's disk hangs while a standby is behind",
        hang_with_a_standby_behind,
    ),
    ("both standbys' disks hang", |stage| {
        stall_standbys(stage, "hung")
    }),
    ("the primary's disk is full", |stage| {
        play_on(stage, &[stage.primary()?], "full")
    }),
    ("both standbys' disks are full", |stage| {
        stall_standbys(stage, "full")
    }),
    ("the primary's sync fails", sync_fails),
    ("a voter comes back with an old disk", |stage| {
        lose_commits(stage, true)
    }),
    ("a voter comes back with an empty disk", |stage| {
        lose_commits(stage, false)
    }),
    (
        "a voter with an old disk is asked while it catches up",
        ask_an_old_disk,
    ),
    ("a log is damaged", |stage| {
        damage(stage, "log-", flip_a_byte)
    }),
    ("a segment is missing", |stage| {
        damage(stage, "log-", |file| Ok(fs::remove_file(file)?))
    }),
    ("a checkpoint is damaged", |stage| {
        damage(stage, "checkpoint-", flip_a_byte)
    }),
    ("two voters come back with empty disks", lose_two_disks),
];

pub const ON_SMALL_DISKS: &[Fault] = &[
    ("the primary is low on space", |stage| {
        run_low(stage, &[stage.primary()?])
            .and_then(|()| stage.load.await_progress())
            .and_then(|()| make_room(stage))
    }),
    ("all voters are low on space", all_run_low),
];

fn play_on(stage: &mut Stage, voters: &[usize], mode: &str) -> Result<()> {
    voters
        .iter()
        .try_for_each(|&voter| stage.cluster.nodes[voter].set_disk(mode))?;
    stage.wait(500..1500);
    stage.load.await_progress()
}

fn terms(stage: &Stage) -> Result<Vec<Value>> {
    VOTERS
        .map(|voter| Ok(stage.cluster.target.status(voter)?["term"].take()))
        .collect()
}

/// Two standbys are not enough: nothing commits until another voter is the primary.
fn primary_hangs(stage: &mut Stage) -> Result<()> {
    let before = terms(stage)?;
    let primary = stage.primary()?;
    stage.cluster.nodes[primary].set_disk("hung")?;
    stage.outage("the primary could not sync", 700..1000);
    if terms(stage)? != before {
        stage.outages.pop();
    }
    stage.load.await_progress()
}

/// The standby that is behind must catch up and carry the commits, without the hung disk.
fn hang_with_a_standby_behind(stage: &mut Stage) -> Result<()> {
    let [primary, behind, _] = stage.cluster.roles()?;
    stage.cluster.nodes[behind].set_disk("hung")?;
    stage.wait(500..1000);
    stage.load.await_progress()?;
    stage.cluster.nodes[primary].set_disk("hung")?;
    stage.wait(0..300);
    stage.cluster.nodes[behind].set_disk("")?;
    stage.load.await_progress()
}

fn stall_standbys(stage: &mut Stage, mode: &str) -> Result<()> {
    let [_, standbys @ ..] = stage.cluster.roles()?;
    standbys
        .iter()
        .try_for_each(|&voter| stage.cluster.nodes[voter].set_disk(mode))?;
    stage.outage("only one voter could sync", 1000..3000);
    Ok(())
}

fn sync_fails(stage: &mut Stage) -> Result<()> {
    let primary = stage.primary()?;
    let node = &mut stage.cluster.nodes[primary];
    node.set_disk("broken")?;
    ensure!(
        !node.await_exit()?.success(),
        "a node whose sync failed reported success"
    );
    node.lose_unsynced(&mut stage.rng)?;
    stage.load.await_progress()
}

/// Stops the voter for it, and lets the world go on afterwards.
pub fn copy_disk(stage: &mut Stage, voter: usize) -> Result<PathBuf> {
    let data = stage.cluster.nodes[voter].data();
    let copy = data.with_extension("old");
    stage.kill(voter)?;
    run(Command::new("cp").arg("-a").args([&data, &copy]))?;
    stage.recover()?;
    Ok(copy)
}

/// Two voters commit without the third. One of them then forgets those commits, while the other
/// is away. If it trusted its disk, it and the third would elect a primary that lacks them.
fn lose_commits(stage: &mut Stage, keep_old_copy: bool) -> Result<()> {
    let forgetful = stage.any_voter();
    let (witness, absent) = ((forgetful + 1) % 3, (forgetful + 2) % 3);
    let data = stage.cluster.nodes[forgetful].data();
    let old_copy = keep_old_copy
        .then(|| copy_disk(stage, forgetful))
        .transpose()?;
    stage.cluster.isolate(absent);
    stage.load.await_progress()?;
    stage.kill(forgetful)?;
    stage.kill(witness)?;
    fs::remove_dir_all(&data)?;
    if let Some(old_copy) = old_copy {
        fs::rename(old_copy, data)?;
    }
    stage.cluster.network.heal();
    stage.cluster.nodes[forgetful].start()?;
    stage.outage("the only voter with all commits was dead", 1500..2500);
    let status = eventually("the restarted voter listens", || {
        stage.cluster.target.status(forgetful)
    })?;
    ensure!(
        status["role"] == "recovering" && status["serving"] == false,
        "it trusts its disk: {status}"
    );
    Ok(())
}

/// The primary has every commit, but nobody can know that, so the world waits for consent.
fn lose_two_disks(stage: &mut Stage) -> Result<()> {
    let [primary, standbys @ ..] = stage.cluster.roles()?;
    for voter in standbys.into_iter().chain([primary]) {
        stage.kill(voter)?;
    }
    (standbys.iter()).try_for_each(|&voter| stage.cluster.nodes[voter].wipe())?;
    stage.cluster.mend()?;
    stage.outage("nobody had accepted the loss of two disks", 3000..4000);
    let target = &stage.cluster.target;
    for voter in VOTERS {
        eventually("each voter says what it waits for", || {
            let status = target.status(voter)?;
            ensure!(
                status["serving"] == false && status.to_string().contains("accept-loss"),
                "{status}"
            );
            Ok(())
        })?;
    }
    target.cli(&["accept-loss", "--accept-risk"]).map(drop)
}

/// Its very first answer has all that was committed before it started.
fn ask_an_old_disk(stage: &mut Stage) -> Result<()> {
    let voter = stage.any_voter();
    let old_copy = copy_disk(stage, voter)?;
    stage.kill(voter)?;
    stage.load.await_progress()?;
    let target = stage.cluster.target.clone();
    let committed = Session::open(&target.through((voter + 1) % 3), "witness")?.commit()?;
    let node = &mut stage.cluster.nodes[voter];
    fs::remove_dir_all(node.data())?;
    fs::rename(old_copy, node.data())?;
    node.start()?;
    node.set_disk("slow")?;
    let answer = eventually("the voter answers", || {
        target.admin().view(&target.nodes[voter], View::Richest)
    })?;
    ensure!(
        answer.offset >= committed,
        "it answered at offset {}, though {committed} had been committed",
        answer.offset
    );
    Ok(())
}

/// Early in the file, where it holds records and not zeros.
fn flip_a_byte(file: &Path) -> Result<()> {
    let mut bytes = fs::read(file)?;
    *bytes.get_mut(70).context("the file is too short")? ^= 0x10;
    Ok(fs::write(file, bytes)?)
}

fn damage(stage: &mut Stage, prefix: &str, harm: fn(&Path) -> Result<()>) -> Result<()> {
    let voter = stage.any_voter();
    stage.kill(voter)?;
    let files = stage.cluster.nodes[voter].files(prefix)?;
    harm(stage.rng.choice(&files).context("no such file")?)
}

fn run_low(stage: &mut Stage, voters: &[usize]) -> Result<()> {
    for &voter in voters {
        fs::write(stage.cluster.nodes[voter].filler()?, vec![1; 80 << 20])?;
        eventually("the voter reports its disk", || {
            ensure!(
                stage.cluster.target.status(voter)?["disk_low"] == true,
                "it does not"
            );
            Ok(())
        })?;
    }
    Ok(())
}

fn make_room(stage: &mut Stage) -> Result<()> {
    VOTERS
        .into_iter()
        .try_for_each(|voter| Ok(fs::write(stage.cluster.nodes[voter].filler()?, "")?))
}

fn all_run_low(stage: &mut Stage) -> Result<()> {
    run_low(stage, &[0, 1, 2])?;
    let target = &stage.cluster.target;
    eventually("calls are refused for lack of space", || {
        let (_, answer) = target.admin().post(
            &target.nodes[0],
            "/v1/call/probe",
            r#"{"arguments": ["", 0, ""]}"#,
        )?;
        ensure!(
            http::outcome(&answer)? == Some(Outcome::Refused("disk_full".into())),
            "{answer}"
        );
        Ok(())
    })?;
    stage.wait(500..1000);
    make_room(stage)
}
