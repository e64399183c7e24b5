//! Checks of what was seen by those who only read.

use super::model::World;
use crate::record::{Key, Record, Row, SIEVES, Source, Table, Totals, View};
use anyhow::{Context, Result, ensure};
use std::collections::{BTreeMap, HashMap};

/// What passes each sieve, at each offset.
fn grain_history(record: &Record) -> Vec<[Totals; SIEVES.len()]> {
    let (mut grains, mut totals) = (HashMap::new(), [Totals::default(); SIEVES.len()]);
    let mut history = vec![totals];
    for entry in &record.journal {
        let writes = match (entry.action.as_str(), &entry.arguments[..]) {
            ("sow", &[first, count, weight]) => (first..first + count)
                .map(|id| (id, Some(weight)))
                .collect(),
            ("stir", &[one, other, gone, weight]) => {
                vec![(one, Some(weight)), (other, Some(weight)), (gone, None)]
            }
            _ => Vec::new(),
        };
        for (id, new) in writes {
            for (sign, weight) in [(-1, grains.insert(id, new).flatten()), (1, new)] {
                for (totals, (_, passes)) in totals.iter_mut().zip(SIEVES) {
                    if let Some(weight) = weight.filter(|&weight| passes(id, weight)) {
                        totals.add(sign, id, weight);
                    }
                }
            }
        }
        history.push(totals);
    }
    history
}

pub fn long_reads_are_exact(record: &Record) -> Result<()> {
    let history = grain_history(record);
    for read in &record.watched.reads {
        for offset in read.offsets.clone() {
            let mut due = history
                .get(offset as usize)
                .context("a read is past the end")?[read.sieve];
            if read.source == Source::Summary {
                due.hash = 0;
            }
            ensure!(read.totals == due, "{read:?} should be {due:?} at {offset}");
        }
    }
    Ok(())
}

/// Every commit adds an entry, so each has a line. A copy that is kept from the lines must equal the model.
pub fn feeds_have_no_gaps(record: &Record) -> Result<()> {
    let tables = Table::MODELLED.map(View::Whole);
    for feed in &record.watched.feeds {
        let start = feed.lines.first().context("a feed is empty")?.offset;
        let mut world = World::default();
        (1..start).try_for_each(|_| world.advance(&record.journal))?;
        let rows = world.select(&tables, None);
        let mut copy: BTreeMap<Key, Row> = rows.map(|(key, row)| (*key, row.clone())).collect();
        for line in &feed.lines {
            world.advance(&record.journal)?;
            ensure!(
                line.offset == world.offset,
                "{line:?} came in place of {}",
                world.offset
            );
            for (table, before, after) in &line.rows {
                if let Some(row) = before {
                    ensure!(
                        copy.remove(&(*table, row[0])) == *before,
                        "{line:?} has a wrong row before"
                    );
                }
                if let Some(row) = after {
                    ensure!(
                        copy.insert((*table, row[0]), row.clone()).is_none(),
                        "{line:?} lacks a row before"
                    );
                }
            }
            let entry = &record.journal[line.offset as usize - 1];
            ensure!(
                line.nonce == Some(entry.nonce)
                    && line.events == world.events
                    && world.select(&tables, None).eq(&copy),
                "{line:?} is not what {entry:?} did"
            );
        }
        ensure!(
            world.offset >= feed.due,
            "a feed stopped at {}, before {}",
            world.offset,
            feed.due
        );
    }
    Ok(())
}

/// A change that got through would also show in the journal or the tables.
pub fn limited_tokens_change_nothing(record: &Record) -> Result<()> {
    for (path, answer) in &record.watched.attempts {
        let is_refused = match path.as_str() {
            "connect" => answer.starts_with("Denied") || answer.starts_with("Unavailable"),
            _ => answer == "403",
        };
        ensure!(is_refused, "a limited token got {answer} from {path}");
    }
    Ok(())
}
