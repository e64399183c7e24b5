//! Checks of what callers were told against what happened.

use crate::record::{Call, Entry, Outcome, Record};
use anyhow::{Result, bail, ensure};
use std::collections::{HashMap, HashSet};

/// The commits of the recorded clients' calls.
fn call_entries(record: &Record) -> impl Iterator<Item = &Entry> {
    record
        .journal
        .iter()
        .filter(|entry| entry.nonce != 0 && entry.action != "ring")
}

pub fn commits_are_kept(record: &Record) -> Result<()> {
    for client in &record.clients {
        for call in &client.calls {
            let Some(offset) = call.offset() else {
                continue;
            };
            let entry = record.journal.get(offset as usize - 1);
            let kept = entry.is_some_and(|entry| {
                (
                    entry.nonce,
                    Some(entry.who),
                    entry.action.as_str(),
                    &entry.arguments,
                ) == (call.nonce, client.who, call.action, &call.arguments)
            });
            ensure!(
                kept,
                "{call:?} was reported committed, but its offset holds {entry:?}"
            );
        }
    }
    Ok(())
}

/// Rejections and refusals count too: they are outcomes in the log.
pub fn nothing_settles_in_an_outage(record: &Record) -> Result<()> {
    for outage in &record.outages {
        for call in record.calls().filter(|call| call.sent > outage.from) {
            let settled = call
                .reports
                .first()
                .is_some_and(|report| report.at < outage.to);
            ensure!(
                !settled,
                "{call:?} was made and settled while {}",
                outage.cause
            );
        }
    }
    Ok(())
}

/// Traces in other tables show in the checks of caches, offsets and timers.
pub fn failures_leave_no_trace(record: &Record) -> Result<()> {
    let calls: HashMap<u64, &Call> = record.calls().map(|call| (call.nonce, call)).collect();
    let is_recorded = |entry: &&Entry| entry.nonce > record.earlier_nonces;
    for entry in record.journal.iter().filter(is_recorded) {
        let call = calls.get(&entry.nonce);
        let may_have_committed =
            call.is_some_and(|call| call.offset().is_some() || call.reports.is_empty());
        ensure!(may_have_committed, "{entry:?} is a trace of {call:?}");
    }
    Ok(())
}

pub fn order_respects_real_time(record: &Record) -> Result<()> {
    for client in &record.clients {
        let offsets = client.calls.iter().filter_map(Call::offset);
        ensure!(
            offsets.is_sorted(),
            "the calls of {} ran out of order",
            client.name
        );
    }
    let mut commits: Vec<&Call> = record
        .calls()
        .filter(|call| call.offset().is_some())
        .collect();
    commits.sort_by_key(|call| call.offset());
    let mut last_sent: Option<&Call> = None;
    for call in commits {
        match last_sent {
            Some(earlier) if call.reports[0].at < earlier.sent => {
                bail!("{call:?} had ended before {earlier:?} began")
            }
            Some(earlier) if earlier.sent > call.sent => {}
            _ => last_sent = Some(call),
        }
    }
    Ok(())
}

pub fn each_runs_once(record: &Record) -> Result<()> {
    let mut nonces = HashSet::new();
    for entry in call_entries(record) {
        ensure!(nonces.insert(entry.nonce), "{entry:?} ran a second time");
    }
    for call in record.calls() {
        let agree = call
            .reports
            .iter()
            .all(|report| Some(&report.outcome) == call.outcome());
        ensure!(agree, "the outcome changed: {call:?}");
    }
    Ok(())
}

/// Every call ends, and in a way that its logic or the documented refusals explain.
pub fn each_is_settled(record: &Record) -> Result<()> {
    for call in record.calls() {
        let explained = match call.outcome() {
            None => false,
            Some(Outcome::Committed { .. }) => true,
            Some(Outcome::Rejected(why)) => match call.action {
                "transfer" => why == "not enough gold",
                "fail" => call.arguments == [0] && why == "as asked",
                action => action == "peek",
            },
            // Only the endless loop takes 20 ms of the writer's own time.
            Some(Outcome::Failed(why)) => {
                let deadline = why.contains("deadline");
                !why.contains("a hidden row")
                    && matches!(
                        (call.action, &call.arguments[..], deadline),
                        ("fail", [1..5], false) | ("fail", [5], true)
                    )
            }
            Some(Outcome::Refused(why)) if why == "cancelled" => call.cancelled,
            Some(Outcome::Refused(why)) => {
                matches!(why.as_str(), "overloaded" | "over_budget" | "disk_full")
            }
        };
        ensure!(explained, "{call:?}");
    }
    Ok(())
}
