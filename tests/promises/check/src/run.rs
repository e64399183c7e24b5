//! One run from start to verdict: on a cluster of our own, or on nodes that someone else breaks.

use crate::cluster::{Cluster, node};
use crate::faults::{Chapter, Stage};
use crate::load::Load;
use crate::record::{Cause, DatagramCounts, History, Outcome, Record, Source, Watched, now};
use crate::target::{Target, eventually};
use crate::verify::{spoil::checks_notice_spoiling, verify};
use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::Path;
use std::thread::sleep;
use std::time::Duration;

/// Every world plays this long at least, so that its record has some of everything.
const WARM_UP: Duration = Duration::from_secs(3);

fn say(name: &str, what: &str) {
    println!("{:6.1} s  {name}: {what}", now() as f64 / 1e9);
}

/// Keeps the directory if `work` fails.
fn in_new_directory(name: &str, work: impl FnOnce(&Path) -> Result<()>) -> Result<()> {
    let directory = tempfile::tempdir()?;
    work(&directory.path().join(name))
        .with_context(|| format!("see {}", directory.keep().display()))
}

pub fn play(chapter: &Chapter, seed: u64, rounds: u32) -> Result<()> {
    if chapter.small_disks
        && let Err(error) = node::small_disks_are_allowed()
    {
        say(
            chapter.name,
            &format!("SKIPPED, as it needs a mount namespace: {error:#}"),
        );
        return Ok(());
    }
    in_new_directory(chapter.name, |directory| {
        let mut rng = Rng::with_seed(seed);
        let cluster = Cluster::found(directory, chapter)?;
        cluster.target.publish("first.wasm")?;
        let load = Load::start(&cluster.target, chapter.tests_extensions, &mut rng);
        let mut stage = Stage::new(cluster, load, rng);
        sleep(WARM_UP);
        stage.recover()?;
        for round in 0..rounds {
            let mut faults = chapter.faults.to_vec();
            if round > 0 {
                stage.rng.shuffle(&mut faults);
            }
            for (name, fault) in faults {
                say(chapter.name, name);
                fault(&mut stage)
                    .and_then(|()| stage.recover())
                    .context(name)?;
            }
        }
        let (cluster, record, rng) = stage.finish()?;
        judge(chapter.name, &record, directory)?;
        ensure!(
            datagram_total(&record, |counts| counts
                .bytes_sent
                .min(counts.bytes_received))
                > 0,
            "no client played on datagrams"
        );
        (chapter.epilogue)(cluster, &record, rng)
    })
}

pub fn observe(target: &Target, duration: Duration, seed: u64) -> Result<()> {
    let (_, schema) = eventually("the world answers", || {
        let answer = target.admin().get(&target.nodes[0], "/v1/schema")?;
        ensure!(answer.0 == 200, "{}", answer.1);
        Ok(answer)
    })?;
    ensure!(
        schema["tables"].as_array().is_some_and(Vec::is_empty),
        "this world has a module; the check needs a new one"
    );
    target.publish("first.wasm")?;
    let load = Load::start(target, false, &mut Rng::with_seed(seed));
    load.await_progress()?;
    say("observer", "playing; faults may begin");
    sleep(duration.max(WARM_UP));
    say("observer", "settling; all nodes should come back now");
    load.await_progress()?;
    let record = load.finish(target)?;
    in_new_directory("observer", |directory| {
        judge("observer", &record, directory)
    })
}

/// Keeps the record in `directory` if it breaks a promise.
pub fn check(name: &str, record: &Record, directory: &Path) -> Result<()> {
    say(name, &summary(record));
    if !record.watched.reads.is_empty() {
        say(name, &readers_summary(record));
    }
    if let Err(broken) = verify(record) {
        std::fs::create_dir_all(directory)?;
        save(record, &directory.join("record.txt"))?;
        return Err(broken);
    }
    Ok(())
}

fn judge(name: &str, record: &Record, directory: &Path) -> Result<()> {
    check(name, record, directory)?;
    let spoiled = checks_notice_spoiling(record)?;
    say(
        name,
        &format!("the record passes, and {spoiled} spoiled copies of it fail"),
    );
    Ok(())
}

fn save(record: &Record, path: &Path) -> Result<()> {
    let mut file = BufWriter::new(File::create(path)?);
    record
        .outages
        .iter()
        .try_for_each(|outage| writeln!(file, "{outage:?}"))?;
    record
        .journal
        .iter()
        .try_for_each(|entry| writeln!(file, "{entry:?}"))?;
    for client in &record.clients {
        let name = &client.name;
        client
            .calls
            .iter()
            .try_for_each(|call| writeln!(file, "{name} {call:?}"))?;
        client
            .steps
            .iter()
            .try_for_each(|step| writeln!(file, "{name} {step:?}"))?;
        client
            .answers
            .iter()
            .try_for_each(|answer| writeln!(file, "{name} {answer:?}"))?;
    }
    writeln!(file, "{:#?}", record.watched)?;
    Ok(file.flush()?)
}

fn summary(record: &Record) -> String {
    let outcomes = record.calls().map(|call| match call.outcome() {
        None => "unsettled",
        Some(Outcome::Committed { .. }) => "committed",
        Some(Outcome::Rejected(_)) => "rejected",
        Some(Outcome::Failed(_)) => "failed",
        Some(Outcome::Refused(why)) => why,
    });
    let steps = record
        .clients
        .iter()
        .flat_map(|client| &client.steps)
        .map(|step| match step.cause {
            Cause::Transaction { .. } => "transactions",
            Cause::Progress => "heartbeats",
            Cause::Queries(_) => "query changes",
            Cause::Snapshot(_) => "snapshots",
        });
    let closes = record
        .clients
        .iter()
        .flat_map(|client| &client.closes)
        .map(String::as_str);
    let resumes: usize = record.clients.iter().map(|client| client.resumes).sum();
    format!(
        "{} commits\n    calls: {}\n    caches: {}, {resumes} resumes\n    connections: {}\n    \
         datagrams: {} bytes sent, {} received, {} early pieces, {} challenges, {} fallbacks",
        record.journal.len(),
        tally(outcomes),
        tally(steps),
        tally(closes),
        datagram_total(record, |counts| counts.bytes_sent),
        datagram_total(record, |counts| counts.bytes_received),
        datagram_total(record, |counts| counts.early_pieces),
        datagram_total(record, |counts| counts.challenges),
        datagram_total(record, |counts| counts.fallbacks),
    )
}

fn readers_summary(record: &Record) -> String {
    let Watched {
        reads,
        feeds,
        attempts,
    } = &record.watched;
    let reads = reads.iter().map(|read| match read.source {
        Source::Block => "blocks",
        Source::Transactions => "steps after them",
        Source::Answer => "answers",
        Source::Summary => "summaries",
    });
    let total = |count: fn(&History) -> usize| record.clients.iter().map(count).sum::<usize>();
    format!(
        "long reads: {}\n    {} splices, {} limits on calls, {} lines of changes, {} attempts with limited tokens",
        tally(reads),
        total(|client| client.splices),
        total(|client| client.call_limits.len()),
        feeds.iter().map(|feed| feed.lines.len()).sum::<usize>(),
        attempts.len(),
    )
}

fn datagram_total(record: &Record, count: fn(&DatagramCounts) -> u64) -> u64 {
    let connections = record.clients.iter().flat_map(|client| &client.datagrams);
    connections.map(count).sum()
}

fn tally<'a>(kinds: impl Iterator<Item = &'a str>) -> String {
    let mut counts = BTreeMap::<_, usize>::new();
    kinds.for_each(|kind| *counts.entry(kind).or_default() += 1);
    counts
        .iter()
        .map(|(kind, count)| format!("{count} {kind}"))
        .collect::<Vec<_>>()
        .join(", ")
}
