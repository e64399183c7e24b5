//! Judges a record. Each check is independent of the others, and names the promise that it holds.

pub mod caches;
mod calls;
mod journal;
mod linearizable;
pub mod model;
pub mod readers;
pub mod spoil;

use crate::record::Record;
use anyhow::{Result, bail};

type Check = fn(&Record) -> Result<()>;

const CHECKS: [(&str, Check); 17] = [
    ("durable", calls::commits_are_kept),
    (
        "nothing heard before it is durable",
        calls::nothing_settles_in_an_outage,
    ),
    ("atomic", calls::failures_leave_no_trace),
    ("dense offsets", journal::offsets_are_dense),
    ("serial results", journal::results_match_a_serial_run),
    ("real-time order", calls::order_respects_real_time),
    ("linearizable", linearizable::registers_are_linearizable),
    ("in sync", caches::caches_follow_the_history),
    ("exact answers", caches::answers_match_the_history),
    ("once", calls::each_runs_once),
    ("only time is lost", calls::each_is_settled),
    ("timers", journal::timers_fire_once),
    ("no ghosts", journal::everyone_has_left),
    ("long reads", readers::long_reads_are_exact),
    ("changes", readers::feeds_have_no_gaps),
    ("limited tokens", readers::limited_tokens_change_nothing),
    ("protocol", protocol_was_kept),
];

fn protocol_was_kept(record: &Record) -> Result<()> {
    let complaints = record.clients.iter().flat_map(|client| {
        client
            .complaints
            .iter()
            .take(3)
            .map(|complaint| format!("{}: {complaint}", client.name))
    });
    match complaints.collect::<Vec<_>>() {
        complaints if complaints.is_empty() => Ok(()),
        complaints => bail!(complaints.join("\n")),
    }
}

pub fn verify(record: &Record) -> Result<()> {
    let broken = CHECKS.iter().filter_map(|(name, check)| {
        check(record)
            .err()
            .map(|error| format!("BROKEN {name}: {error:#}"))
    });
    match broken.collect::<Vec<_>>() {
        broken if broken.is_empty() => Ok(()),
        broken => bail!(broken.join("\n")),
    }
}
