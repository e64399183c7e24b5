//! An archive that is kept while its command and the voters fail, and what it gives back.

use super::{Fault, Stage, crashes, mayhem, operations, pressure};
use crate::client::http::number;
use crate::cluster::Cluster;
use crate::cluster::archive::Archive;
use crate::load::feed;
use crate::record::{Entry, Feed, Record};
use crate::target::{eventually, identity, run};
use crate::verify::readers::feeds_have_no_gaps;
use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use serde_json::Value;
use std::fs;
use std::path::Path;

pub const FAULTS: &[Fault] = &[
    ("the command is killed again and again", |stage| {
        for _ in 0..4 {
            archive(stage)?.mend()?;
            stage.wait(0..2500);
            archive(stage)?.kill()?;
        }
        Ok(())
    }),
    ("it is down during a failover", |stage| {
        archive(stage)?.kill()?;
        crashes::play_without(stage, stage.primary()?)
    }),
    ("it is paused while the voters write checkpoints", |stage| {
        archive(stage)?.pause();
        pressure::write_two_checkpoints(stage)
    }),
    ("all voters lose power beside it", |stage| {
        catch_up(stage)?;
        crashes::blackout(stage)
    }),
    ("overlapping faults beside it", |stage| {
        catch_up(stage)?;
        mayhem::overlap(stage)
    }),
];

/// Begins the archive if there is none.
fn archive(stage: &mut Stage) -> Result<&mut Archive> {
    if stage.cluster.archive.is_none() {
        stage.cluster.archive = Some(Archive::new(&stage.cluster)?);
        stage.cluster.mend()?;
        catch_up(stage)?;
    }
    stage.cluster.archive.as_mut().context("it was begun")
}

/// Voters that all restart may prune what an archive lacks, so a gap is then allowed.
fn catch_up(stage: &mut Stage) -> Result<()> {
    let place = archive(stage)?.place.clone();
    let target = &stage.cluster.target;
    eventually("the archive has an image", || {
        run(target.command(&["restore", "--check"]).arg(&place))
    })?;
    let offset = number(&target.status(stage.primary()?)?["offset"])?.to_string();
    eventually("the archive has caught up", || {
        let command = ["restore", "--check", "--offset", &offset];
        run(target.command(&command).arg(&place)).map(drop)
    })
}

pub fn search_and_restore(mut cluster: Cluster, old: &Record, mut rng: Rng) -> Result<()> {
    let mut archive = cluster.archive.take().context("none was begun")?;
    let mut record = Record {
        journal: cluster.target.latest_journal()?,
        ..Record::default()
    };
    let due = record.journal.len() as u64;
    archive.stop()?;
    let (place, journal) = (&archive.place, cluster.target.latest_journal()?);
    run(cluster.target.command(&["restore", "--check"]).arg(place))?;

    let lines = changes(&cluster, place, &[])?;
    let lines: Vec<_> = lines.iter().map(feed::line).collect::<Result<_>>()?;
    let first = lines.first().context("the archive is empty")?.offset;
    let held = &journal[first as usize - 1..][..lines.len()];
    record.watched.feeds.push(Feed { lines, due });
    record.journal.clone_from(&journal);
    feeds_have_no_gaps(&record)?;

    let search = |filter: &[&str], matches: fn(&Entry) -> bool| {
        let found = changes(&cluster, place, filter)?;
        let found = found.iter().map(|line| number(&line["offset"]));
        let found = found.collect::<Result<Vec<_>>>()?;
        let expected = held.iter().filter(|entry| matches(entry));
        let expected = Vec::from_iter(expected.map(|entry| entry.number));
        ensure!(
            !found.is_empty() && found == expected,
            "{filter:?} found {found:?} in place of {expected:?}"
        );
        Ok(())
    };
    search(&["--call", "swap"], |entry| entry.action == "swap")?;
    search(&["--caller", "courier"], |entry| {
        entry.who == identity("courier") && entry.action != "ring"
    })?;
    search(&["register", "3"], |entry| {
        entry.action == "swap" && entry.arguments == [3]
    })?;

    let offset = rng.usize(first as usize..old.journal.len());
    operations::restore_to(&mut cluster, place, offset, old)?;
    let files = fs::read_dir(place)?.flatten().map(|file| file.path());
    let files = Vec::from_iter(
        files.filter(|file| file.metadata().is_ok_and(|it| it.is_file() && it.len() > 0)),
    );
    let file = rng.choice(files).context("the archive has no files")?;
    operations::damage_is_found(&cluster, place, &file).with_context(|| format!("{file:?}"))
}

fn changes(cluster: &Cluster, place: &Path, filter: &[&str]) -> Result<Vec<Value>> {
    let mut command = cluster.target.command(&["changes"]);
    let output = run(command.args(filter).arg("--backup").arg(place))?;
    let lines = output.lines().map(serde_json::from_str);
    Ok(lines.collect::<Result<_, _>>()?)
}
