//! Tests the checks: spoils a good record in many ways, each of which a named check must notice.

use super::CHECKS;
use crate::record::{
    Call, Cause, Entry, Line, LongRead, Outage, Outcome, Record, Source, Step, Table,
};
use anyhow::{Context, Result, ensure};

/// Gives `None` if the record has nothing to spoil in this way.
type Spoil = fn(&mut Record) -> Option<()>;

const SPOILS: &[(&str, &str, Spoil)] = &[
    ("a reported commit is lost", "durable", |record| {
        let offset = commit(record, "transfer")?.offset()?;
        record.journal.truncate(offset as usize - 1);
        Some(())
    }),
    (
        "a call settles with no quorum",
        "nothing heard before it is durable",
        |record| {
            let call = commit(record, "swap")?;
            let outage = Outage {
                cause: "spoiled",
                from: call.sent - 1,
                to: call.reports[0].at + 1,
            };
            record.outages.push(outage);
            Some(())
        },
    ),
    ("a rejected call leaves its row", "atomic", |record| {
        commit(record, "transfer")?.reports[0].outcome =
            Outcome::Rejected("not enough gold".into());
        Some(())
    }),
    (
        "a failed call uses up a number",
        "dense offsets",
        |record| {
            record.journal.last_mut()?.number += 1;
            Some(())
        },
    ),
    ("a result is off by one", "serial results", |record| {
        *value(commit(record, "transfer")?)? += 1;
        Some(())
    }),
    (
        "a call runs before it is made",
        "real-time order",
        |record| {
            commit(record, "transfer")?.sent = i64::MAX;
            Some(())
        },
    ),
    ("a read is stale", "linearizable", |record| {
        *value(last_commit(record, "read")?)? = 0;
        Some(())
    }),
    (
        "a rejection shows a write that never was",
        "linearizable",
        |record| {
            let mut peeks = calls(record).filter(|call| call.action == "peek");
            let peek = peeks.find(|call| matches!(call.outcome(), Some(Outcome::Rejected(_))))?;
            peek.reports[0].outcome = Outcome::Rejected(peek.nonce.to_string());
            Some(())
        },
    ),
    ("a transaction is skipped", "in sync", |record| {
        let (steps, at) = two_transfers(record)?;
        steps.remove(at);
        Some(())
    }),
    ("a transaction is split", "in sync", |record| {
        let (steps, at) = two_transfers(record)?;
        let half = steps[at].changes.pop()?;
        steps[at + 1].changes.insert(0, half);
        Some(())
    }),
    ("two transactions are merged", "in sync", |record| {
        let (steps, at) = two_transfers(record)?;
        let first = steps.remove(at);
        steps[at].changes.splice(..0, first.changes);
        Some(())
    }),
    ("two transactions change places", "in sync", |record| {
        let (steps, at) = two_transfers(record)?;
        steps.swap(at, at + 1);
        Some(())
    }),
    ("an event is lost", "in sync", |record| {
        steps(record).find_map(|step| match &mut step.cause {
            Cause::Transaction { events, .. } => events.pop().map(drop),
            _ => None,
        })
    }),
    ("another's secret is shown", "in sync", |record| {
        steps(record)
            .nth(10)?
            .changes
            .push(((Table::Secret, 0), Some(vec![0, 1, 2])));
        Some(())
    }),
    ("a snapshot goes back", "in sync", |record| {
        let steps = &mut record.clients.first_mut()?.steps;
        steps.push(steps.first()?.clone());
        Some(())
    }),
    ("an outcome comes before its changes", "in sync", |record| {
        let call = commit(record, "transfer")?;
        call.reports[0].cache_offset = Some(call.offset()? - 1);
        Some(())
    }),
    ("an answer lacks a row", "exact answers", |record| {
        record
            .clients
            .last_mut()?
            .answers
            .first_mut()?
            .rows
            .pop()
            .map(drop)
    }),
    ("a call runs twice", "once", |record| repeat(record, "swap")),
    ("a look-up contradicts the outcome", "once", |record| {
        let call = calls(record).find(|call| call.offset().is_some() && call.reports.len() > 1)?;
        call.reports[1].outcome = Outcome::Refused("cancelled".into());
        Some(())
    }),
    ("a call never ends", "only time is lost", |record| {
        commit(record, "walk")?.reports.clear();
        Some(())
    }),
    (
        "a brief call misses the deadline",
        "only time is lost",
        |record| {
            commit(record, "walk")?.reports[0].outcome =
                Outcome::Failed("the module ran past its deadline of 20ms".into());
            Some(())
        },
    ),
    ("a timer fires twice", "timers", |record| {
        repeat(record, "ring")
    }),
    ("a tick fires twice", "timers", |record| {
        repeat(record, "tick")
    }),
    ("a timer is lost", "timers", |record| {
        forget_last(record, "ring")
    }),
    ("a connect hook runs twice", "serial results", |record| {
        repeat(record, "arrive").and(repeat(record, "arrive"))
    }),
    ("a player never leaves", "no ghosts", |record| {
        forget_last(record, "leave")
    }),
];

/// For the chapter `readers`, whose record alone has these things.
const READERS_SPOILS: &[(&str, &str, Spoil)] = &[
    ("a snapshot has a row twice", "long reads", |record| {
        long_read(record, Source::Block)?.totals.add(1, 0, 0);
        Some(())
    }),
    (
        "an answer has a row under another key",
        "long reads",
        |record| {
            let totals = &mut long_read(record, Source::Answer)?.totals;
            totals.add(-1, 0, 0);
            totals.add(1, 1, 0);
            Some(())
        },
    ),
    ("a summary is off by one", "long reads", |record| {
        long_read(record, Source::Summary)?.totals.weight += 1;
        Some(())
    }),
    (
        "the transactions after a snapshot are skipped",
        "long reads",
        |record| {
            let end = record.journal.len() as u64;
            let read = long_read(record, Source::Transactions)?;
            read.offsets = *read.offsets.start()..=end;
            Some(())
        },
    ),
    ("a splice goes wrong", "in sync", |record| {
        let client = record
            .clients
            .iter_mut()
            .find(|client| client.splices > 0)?;
        let mut changes = client.steps.iter_mut().flat_map(|step| &mut step.changes);
        let (_, row) = changes.rfind(|(key, row)| key.0 == Table::Ballast && row.is_some())?;
        row.as_mut()?[1] ^= 1;
        Some(())
    }),
    ("a limited player's refused call runs", "atomic", |record| {
        let refused = Outcome::Refused("overloaded".into());
        let limited = record
            .clients
            .iter()
            .filter(|client| !client.call_limits.is_empty());
        let call = limited
            .flat_map(|client| &client.calls)
            .find(|call| call.outcome() == Some(&refused))?;
        record.journal.last_mut()?.nonce = call.nonce;
        Some(())
    }),
    (
        "a limited player's call never ends",
        "only time is lost",
        |record| {
            let client = record
                .clients
                .iter_mut()
                .find(|client| !client.call_limits.is_empty())?;
            client
                .calls
                .iter_mut()
                .rfind(|call| call.action == "burn")?
                .reports
                .clear();
            Some(())
        },
    ),
    ("a feed skips a commit", "changes", |record| {
        let lines = lines(record)?;
        lines.remove(lines.iter().skip(1).position(|line| line.rows.is_empty())? + 1);
        Some(())
    }),
    ("a feed repeats a commit", "changes", |record| {
        let lines = lines(record)?;
        lines.push(lines.last()?.clone());
        Some(())
    }),
    ("a feed lacks a row", "changes", |record| {
        lines(record)?
            .iter_mut()
            .rfind(|line| !line.events.is_empty())?
            .rows
            .pop()
            .map(drop)
    }),
    ("a feed stops early", "changes", |record| {
        lines(record)?.truncate(1);
        Some(())
    }),
    ("a reading token makes a call", "limited tokens", |record| {
        record.watched.attempts.first_mut()?.1 = "200".into();
        Some(())
    }),
    ("a reading token is welcomed", "limited tokens", |record| {
        let mut attempts = record.watched.attempts.iter_mut();
        attempts.find(|(_, answer)| answer.starts_with("Denied"))?.1 = "Welcome".into();
        Some(())
    }),
];

/// Gives the number of spoiled records, all of which were caught.
pub fn checks_notice_spoiling(record: &Record) -> Result<usize> {
    let mut spoils = SPOILS.to_vec();
    if !record.watched.feeds.is_empty() {
        spoils.extend(READERS_SPOILS);
    }
    for (what, name, spoil) in &spoils {
        let mut spoiled = record.clone();
        spoil(&mut spoiled)
            .with_context(|| format!("the record is too thin to pretend that {what}"))?;
        let (_, check) = CHECKS
            .iter()
            .find(|check| check.0 == *name)
            .context("no such check")?;
        ensure!(
            check(&spoiled).is_err(),
            "the check `{name}` passes although {what}"
        );
    }
    Ok(spoils.len())
}

fn long_read(record: &mut Record, source: Source) -> Option<&mut LongRead> {
    record
        .watched
        .reads
        .iter_mut()
        .find(|read| read.source == source)
}

fn lines(record: &mut Record) -> Option<&mut Vec<Line>> {
    Some(&mut record.watched.feeds.first_mut()?.lines)
}

fn calls(record: &mut Record) -> impl Iterator<Item = &mut Call> {
    record
        .clients
        .iter_mut()
        .flat_map(|client| &mut client.calls)
}

fn steps(record: &mut Record) -> impl Iterator<Item = &mut Step> {
    record
        .clients
        .iter_mut()
        .flat_map(|client| &mut client.steps)
}

fn commit<'a>(record: &'a mut Record, action: &str) -> Option<&'a mut Call> {
    calls(record).find(|call| call.action == action && call.offset().is_some())
}

fn last_commit<'a>(record: &'a mut Record, action: &str) -> Option<&'a mut Call> {
    calls(record)
        .filter(|call| call.action == action)
        .max_by_key(|call| call.offset())
}

fn value(call: &mut Call) -> Option<&mut u64> {
    match &mut call.reports.first_mut()?.outcome {
        Outcome::Committed { value, .. } => Some(value),
        _ => None,
    }
}

/// Two steps in a row of the client that watches all accounts.
fn two_transfers(record: &mut Record) -> Option<(&mut Vec<Step>, usize)> {
    let steps = &mut record.clients.first_mut()?.steps;
    let is_transfer =
        |step: &Step| step.changes.len() == 2 && matches!(step.cause, Cause::Transaction { .. });
    let at = steps
        .windows(2)
        .position(|pair| pair.iter().all(is_transfer))?;
    Some((steps, at))
}

fn repeat(record: &mut Record, action: &str) -> Option<()> {
    let entry = record
        .journal
        .iter()
        .rfind(|entry| entry.action == action)?
        .clone();
    record.journal.push(Entry {
        number: record.journal.len() as u64 + 1,
        ..entry
    });
    Some(())
}

fn forget_last(record: &mut Record, action: &str) -> Option<()> {
    record
        .journal
        .iter_mut()
        .rfind(|entry| entry.action == action)?
        .action = "probe".into();
    Some(())
}
