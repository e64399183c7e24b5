//! Porcupine's verdict on the register calls. It sees neither offsets nor the journal, but for
//! the values that earlier clients left.

use crate::record::{Call, Entry, Outcome, Record};
use anyhow::{Result, ensure};
use porcupine_rs::{CheckResult, Model, Operation, check_operations_timeout};
use std::collections::BTreeMap;
use std::time::Duration;

#[derive(Clone)]
struct Register;

#[derive(Clone, Debug)]
struct Access {
    found: u64,
    wrote: Option<u64>,
}

impl Model for Register {
    type State = u64;
    type Op = Access;
    type Metadata = ();

    fn init() -> u64 {
        0
    }

    fn step(value: &u64, access: &Access) -> (bool, u64) {
        (access.found == *value, access.wrote.unwrap_or(*value))
    }
}

fn operation(call: &Call) -> Option<Operation<Register>> {
    let report = call.reports.first()?;
    let op = match (call.action, &report.outcome) {
        ("swap", &Outcome::Committed { value, .. }) => Access {
            found: value,
            wrote: Some(call.nonce),
        },
        ("read", &Outcome::Committed { value, .. }) => Access {
            found: value,
            wrote: None,
        },
        ("peek", Outcome::Rejected(value)) => Access {
            found: value.parse().unwrap_or(u64::MAX),
            wrote: None,
        },
        _ => return None,
    };
    Some(Operation {
        client_id: None,
        call_time: call.sent,
        return_time: report.at,
        op,
        metadata: None,
    })
}

/// Stands for all that earlier clients wrote to the register.
fn inheritance(record: &Record, id: u64) -> Option<Operation<Register>> {
    let is_earlier_write = |entry: &&Entry| {
        entry.nonce <= record.earlier_nonces && entry.action == "swap" && entry.arguments == [id]
    };
    let last = record.journal.iter().rfind(is_earlier_write)?;
    Some(Operation {
        client_id: None,
        call_time: -2,
        return_time: -1,
        op: Access {
            found: 0,
            wrote: Some(last.nonce),
        },
        metadata: None,
    })
}

pub fn registers_are_linearizable(record: &Record) -> Result<()> {
    let mut registers: BTreeMap<u64, Vec<_>> = BTreeMap::new();
    for call in record.calls() {
        if let Some(operation) = operation(call) {
            registers
                .entry(call.arguments[0])
                .or_default()
                .push(operation);
        }
    }
    ensure!(!registers.is_empty(), "no register was used");
    for (id, mut history) in registers {
        history.extend(inheritance(record, id));
        let result = check_operations_timeout(&history, Duration::from_secs(300));
        ensure!(
            result == CheckResult::Ok,
            "register {id}, with {} operations: {result:?}",
            history.len()
        );
    }
    Ok(())
}
