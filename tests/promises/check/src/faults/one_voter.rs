//! A world of one voter, which must lose nothing while its disk lasts, and nothing silently after that.

use super::{Fault, Stage, crashes, disks, pressure};
use crate::target::{eventually, run};
use anyhow::{Result, ensure};
use std::fs;
use std::process::Command;

const VOTER: usize = 0;

pub const FAULTS: &[Fault] = &[
    ("the voter is killed", |stage| stage.kill(VOTER)),
    ("it loses power", crashes::blackout),
    ("its disk is full", |stage| {
        stage.set_all_disks("full")?;
        stage.outage("the only voter could not sync", 1000..3000);
        Ok(())
    }),
    (
        "it loses power during a checkpoint",
        pressure::during_checkpoint,
    ),
    ("it loses power during a migration", |stage| {
        pressure::migrate(stage, |stage| stage.cut_all_power().map(drop))
    }),
    ("it starts from an old disk", |stage| {
        let old_copy = disks::copy_disk(stage, VOTER)?;
        start_without_commits(stage, |stage| {
            let data = stage.cluster.nodes[VOTER].data();
            fs::remove_dir_all(&data)?;
            Ok(fs::rename(old_copy, data)?)
        })
    }),
    ("it starts with its checkpoints but no log", |stage| {
        start_without_commits(stage, |stage| {
            let segments = stage.cluster.nodes[VOTER].files("log-")?;
            Ok(segments.iter().try_for_each(fs::remove_file)?)
        })
    }),
];

/// The voter must wait for an operator, who then puts the whole disk back.
fn start_without_commits(stage: &mut Stage, harm: impl FnOnce(&Stage) -> Result<()>) -> Result<()> {
    let data = stage.cluster.nodes[VOTER].data();
    let whole = data.with_extension("whole");
    stage.kill(VOTER)?;
    run(Command::new("cp").arg("-a").args([&data, &whole]))?;
    harm(stage)?;
    stage.cluster.nodes[VOTER].start()?;
    stage.outage("the only disk lacked commits", 3000..4000);
    eventually("the voter says what it waits for", || {
        let status = stage.cluster.target.status(VOTER)?;
        ensure!(
            status["serving"] == false && status.to_string().contains("restore a backup"),
            "{status}"
        );
        Ok(())
    })?;
    stage.kill(VOTER)?;
    fs::remove_dir_all(&data)?;
    Ok(fs::rename(whole, data)?)
}
