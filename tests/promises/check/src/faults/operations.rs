//! An operator's routine work, with and without something going wrong in the middle.

use super::{Fault, Stage};
use crate::client::http::number;
use crate::cluster::{Cluster, EDGE, VOTERS, node};
use crate::limits::Session;
use crate::load::read_all_tables;
use crate::record::Record;
use crate::target::{eventually, run, within};
use crate::verify::caches::answers_match_the_history;
use anyhow::{Result, ensure};
use fastrand::Rng;
use std::fs;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;

/// A removal is refused only while the voter has been heard in the last 2 s.
const REMOVAL_PATIENCE: Duration = Duration::from_secs(10);

pub const FAULTS: &[Fault] = &[
    ("the primary hands over", hand_over),
    (
        "the primary hands over to a chosen voter, and to itself",
        hand_over_to,
    ),
    ("the edge is drained", |stage| drain(stage, EDGE)),
    ("the primary is drained", |stage| {
        drain(stage, stage.primary()?)
    }),
    ("the primary is asked to stop", terminate),
    ("a rolling restart", restart_in_turn),
    (
        "a rolling restart meets a bad file",
        restart_with_a_bad_file,
    ),
    ("a backup runs through a failover", back_up),
    ("a lost voter is replaced", |stage| replace(stage, false)),
    ("a voter is replaced, and the others lose power", |stage| {
        replace(stage, true)
    }),
    ("a lost voter is removed, so that two can start", remove),
];

pub fn hand_over(stage: &mut Stage) -> Result<()> {
    for _ in 0..3 {
        stage.cluster.target.cli(&["hand-over"])?;
        stage.recover()?;
    }
    Ok(())
}

fn hand_over_to(stage: &mut Stage) -> Result<()> {
    let chosen = stage.standby()?;
    let (target, id) = (&stage.cluster.target, stage.cluster.id(chosen).to_string());
    let hand_over = || {
        target.cli(&["hand-over", "--to", &id])?;
        stage.load.await_progress()?;
        let mut status = target.status(chosen)?;
        ensure!(status["role"] == "primary", "the chosen voter is {status}");
        Ok(status["term"].take())
    };
    let terms = [hand_over()?, hand_over()?];
    ensure!(
        terms[0] == terms[1],
        "a hand-over to the primary itself caused an election: {terms:?}"
    );
    Ok(())
}

pub fn restart_in_turn(stage: &mut Stage) -> Result<()> {
    let moves = stage.load.moves();
    stage.cluster.target.cli(&["rolling-restart"])?;
    ensure!(stage.load.moves() > moves, "no player was moved");
    Ok(())
}

fn restart_with_a_bad_file(stage: &mut Stage) -> Result<()> {
    let (target, file) = (&stage.cluster.target, stage.cluster.nodes[EDGE].config());
    let boots = || {
        (0..=EDGE)
            .map(|node| number(&target.status(node)?["boot"]))
            .collect::<Result<Vec<_>>>()
    };
    let (before, good) = (boots()?, fs::read_to_string(&file)?);
    fs::write(&file, format!("{good}no_such_key = 1\n"))?;
    let restarted = target.cli(&["rolling-restart"]);
    fs::write(&file, good)?;
    ensure!(
        restarted
            .as_ref()
            .is_err_and(|error| error.to_string().contains("no_such_key")),
        "the restart did not fail with the key's name: {restarted:?}"
    );
    ensure!(boots()? == before, "a node was restarted all the same");
    Ok(())
}

fn drain(stage: &mut Stage, node: usize) -> Result<()> {
    let target = &stage.cluster.target;
    target.cli(&["drain", &target.nodes[node]])?;
    ensure!(
        !stage.cluster.is_ready(node),
        "a drained node says that it is ready"
    );
    stage.load.await_progress()?;
    target
        .cli(&["drain", &target.nodes[node], "--undo"])
        .map(drop)
}

fn terminate(stage: &mut Stage) -> Result<()> {
    let primary = stage.primary()?;
    stage.cluster.nodes[primary].signal(libc::SIGTERM);
    let status = stage.cluster.nodes[primary].await_exit()?;
    ensure!(status.success(), "it ended with {status}");
    stage.load.await_progress()
}

fn replace(stage: &mut Stage, with_power_cut: bool) -> Result<()> {
    let seat = stage.any_voter();
    stage.kill(seat)?;
    stage.load.await_progress()?;
    let mut old = seat_a_newcomer(stage, seat)?;
    if with_power_cut {
        stage.wait(0..200);
        stage.cut_power(&[(seat + 1) % 3, (seat + 2) % 3])?;
    }
    stage.recover()?;
    // The old machine returns. It may only know voters that have been replaced since.
    old.configure(
        &VOTERS
            .map(|voter| match voter == seat {
                true => (old.id.unwrap_or_default(), old.peers),
                false => (stage.cluster.id(voter), stage.cluster.nodes[voter].peers),
            })
            .collect::<Vec<_>>(),
        &[],
    )?;
    old.start()?;
    old.await_exit().map(drop)
}

fn seat_a_newcomer(stage: &mut Stage, seat: usize) -> Result<node::Node> {
    // An operator should update all files before each replacement. This one does the least that can
    // work: an edge has no disk, so its file must name some voter that remains.
    let cluster = &stage.cluster;
    let is_listed = |other| cluster.nodes[EDGE].file_lists(cluster.id((seat + other) % 3));
    if !is_listed(1)? && !is_listed(2)? {
        cluster.configure(EDGE)?;
    }
    let old_id = stage.cluster.id(seat).to_string();
    let old = stage.cluster.swap_machine(seat)?;
    let (new_id, address) = (
        stage.cluster.id(seat).to_string(),
        stage.cluster.nodes[seat].peers.to_string(),
    );
    stage
        .cluster
        .target
        .cli(&["replace-voter", &old_id, &new_id, &address])?;
    stage.cluster.nodes[seat].start()?;
    stage.load.set_nodes(&stage.cluster.target.nodes);
    Ok(old)
}

fn remove(stage: &mut Stage) -> Result<()> {
    let [restarted, lost, _] = stage.cluster.roles()?;
    let (target, id) = (
        stage.cluster.target.clone(),
        stage.cluster.id(lost).to_string(),
    );
    let remove = || target.cli(&["remove-voter", &id, "--accept-risk"]);
    let is_guarded = |error: &anyhow::Error| error.to_string().contains("stop it first");
    ensure!(
        remove().is_err_and(|error| is_guarded(&error)),
        "a live voter could be removed"
    );
    stage.kill(lost)?;
    stage.kill(restarted)?;
    stage.cluster.nodes[restarted].start()?;
    stage.outage("a voter waited for a lost one", 500..1000);
    eventually("the restarted voter listens", || target.status(restarted))?;
    within(
        REMOVAL_PATIENCE,
        "the lost voter counts as silent",
        || match remove() {
            Err(error) if is_guarded(&error) => Err(error),
            result => Ok(result),
        },
    )??;
    stage.load.await_progress()?;
    seat_a_newcomer(stage, lost).map(drop)
}

fn restore_command(cluster: &Cluster) -> Command {
    let mut command = cluster.target.command(&["restore"]);
    command.arg(cluster.directory.join("backup"));
    command
}

/// Leaves a backup, and beside it an offset from its middle.
pub fn back_up(stage: &mut Stage) -> Result<()> {
    let (file, cluster) = (stage.cluster.directory.join("backup"), &stage.cluster);
    let _ = fs::remove_file(&file);
    (0..=EDGE).try_for_each(|node| cluster.configure(node))?;
    let mut command = cluster.target.command(&["backup", "--follow", "--config"]);
    command.args([cluster.nodes[EDGE].config(), file]);
    let mut backup = command
        .stdout(Stdio::null())
        .stderr(Stdio::null())
        .spawn()?;
    let followed = follow_a_failover(stage);
    node::signal(&backup, libc::SIGINT);
    let status = backup.wait()?;
    followed?;
    ensure!(status.success(), "the backup ended with {status}");
    Ok(())
}

fn follow_a_failover(stage: &mut Stage) -> Result<()> {
    eventually("the backup has its image", || {
        run(restore_command(&stage.cluster).arg("--check"))
    })?;
    stage.kill(stage.primary()?)?;
    stage.recover()?;
    let offset = number(&stage.cluster.target.status(stage.primary()?)?["offset"])?.to_string();
    stage.load.await_progress()?;
    eventually("the backup has followed", || {
        run(restore_command(&stage.cluster).args(["--check", "--offset", &offset]))
    })?;
    Ok(fs::write(
        stage.cluster.directory.join("backup.offset"),
        offset,
    )?)
}

pub fn restore(mut cluster: Cluster, old: &Record, _: Rng) -> Result<()> {
    let offset = fs::read_to_string(cluster.directory.join("backup.offset"))?;
    let file = cluster.directory.join("backup");
    restore_to(&mut cluster, &file, offset.parse()?, old)?;
    damage_is_found(&cluster, &file, &file)
}

/// The restored world has exactly the old history up to the offset, and no client resumes into it.
pub fn restore_to(cluster: &mut Cluster, place: &Path, offset: usize, old: &Record) -> Result<()> {
    let old_client = Session::open(&cluster.target, "survivor")?.hello_again();
    for node in 0..=EDGE {
        cluster.nodes[node].kill()?;
        cluster.configure(node)?;
    }
    VOTERS
        .into_iter()
        .try_for_each(|voter| fs::remove_dir_all(cluster.nodes[voter].data()))?;
    cluster.start_empty()?;
    let command = ["restore", "--offset", &offset.to_string()];
    run(cluster.target.command(&command).arg(place))?;
    cluster.await_serving()?;

    let target = &cluster.target;
    Session::expect_close(target, old_client.encode(), "OtherWorld")?;
    let clients = vec![read_all_tables(target)?];
    let journal = target.latest_journal()?;
    ensure!(
        journal.get(..offset) == Some(&old.journal[..offset]),
        "the restored history differs"
    );
    let leaked = journal[offset..]
        .iter()
        .find(|entry| !["tick", "ring", "leave", "probe"].contains(&entry.action.as_str()));
    ensure!(
        leaked.is_none(),
        "{leaked:?} was restored, though it came after offset {offset}"
    );
    answers_match_the_history(&Record {
        journal,
        clients,
        ..Record::default()
    })
}

/// Changes one bit of `file`, which is the backup at `place` or a part of it.
pub fn damage_is_found(cluster: &Cluster, place: &Path, file: &Path) -> Result<()> {
    let mut bytes = fs::read(file)?;
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    fs::write(file, bytes)?;
    ensure!(
        run(cluster.target.command(&["restore", "--check"]).arg(place)).is_err(),
        "a damaged backup passed its check"
    );
    Ok(())
}
