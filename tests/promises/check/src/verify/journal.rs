//! Checks of the final history itself.

use super::model::World;
use crate::record::{Outcome, Record};
use anyhow::{Result, ensure};
use std::collections::HashMap;

const TICK_MICROSECONDS: u64 = 100_000;

pub fn offsets_are_dense(record: &Record) -> Result<()> {
    for (offset, entry) in (1..).zip(&record.journal) {
        ensure!(entry.number == offset, "offset {offset} holds {entry:?}");
    }
    Ok(())
}

pub fn results_match_a_serial_run(record: &Record) -> Result<()> {
    let calls: HashMap<_, _> = record
        .calls()
        .filter_map(|call| Some((call.offset()?, call)))
        .collect();
    let mut world = World::default();
    for _ in &record.journal {
        world.advance(&record.journal)?;
        if let Some(call) = calls.get(&world.offset) {
            let expected = Outcome::Committed {
                offset: world.offset,
                value: world.value,
            };
            ensure!(
                call.outcome() == Some(&expected),
                "expected {expected:?} for {call:?}"
            );
        }
    }
    Ok(())
}

pub fn timers_fire_once(record: &Record) -> Result<()> {
    let mut waiting = HashMap::new();
    let mut last_due = None;
    for entry in &record.journal {
        match entry.action.as_str() {
            "remind" => drop(waiting.insert(entry.nonce, entry)),
            "ring" => ensure!(
                waiting.remove(&entry.nonce).is_some(),
                "no timer was set for {entry:?}"
            ),
            "tick" => {
                let due = entry.arguments[0];
                let is_next = last_due.is_none_or(|last| due == last + TICK_MICROSECONDS);
                ensure!(is_next, "{entry:?} follows the tick due at {last_due:?}");
                last_due = Some(due);
            }
            _ => {}
        }
    }
    ensure!(waiting.is_empty(), "timers never fired: {waiting:?}");
    ensure!(last_due.is_some(), "the repeating timer never fired");
    Ok(())
}

pub fn everyone_has_left(record: &Record) -> Result<()> {
    let mut world = World::default();
    record
        .journal
        .iter()
        .try_for_each(|_| world.advance(&record.journal))?;
    for client in &record.clients {
        ensure!(
            !client.who.is_some_and(|who| world.is_online(who)),
            "{} is still online",
            client.name
        );
    }
    Ok(())
}
