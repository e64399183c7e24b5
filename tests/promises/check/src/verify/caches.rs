//! Compares each client's cache with the model at every offset, even those it was not told of.

use super::model::World;
use crate::record::{Cause, Entry, History, Key, Record, Row, Step, View};
use anyhow::{Context, Result, ensure};
use std::collections::BTreeMap;

struct Replay<'a> {
    journal: &'a [Entry],
    who: Option<u64>,
    world: World,
    views: &'a [View],
    cache: BTreeMap<Key, Row>,
}

impl<'a> Replay<'a> {
    fn step(&mut self, step: &'a Step) -> Result<()> {
        let is_transaction = matches!(step.cause, Cause::Transaction { .. });
        let least = self.world.offset + u64::from(is_transaction);
        ensure!(
            step.offset >= least,
            "the offset was {} already",
            self.world.offset
        );
        while self.world.offset < step.offset {
            self.world.advance(self.journal)?;
            let is_delivered = is_transaction && self.world.offset == step.offset;
            if !is_delivered && !matches!(step.cause, Cause::Snapshot(_)) {
                self.compare(&[])
                    .with_context(|| format!("offset {} was skipped", self.world.offset))?;
            }
        }
        if let Cause::Snapshot(_) = step.cause {
            self.cache.clear();
        }
        for (key, row) in &step.changes {
            match row {
                Some(row) => self.cache.insert(*key, row.clone()),
                None => self.cache.remove(key),
            };
        }
        match &step.cause {
            Cause::Transaction { tag, events } => {
                let nonce = self.journal[step.offset as usize - 1].nonce;
                ensure!(*tag == nonce.to_le_bytes(), "the tag is not {nonce}");
                return self.compare(events);
            }
            Cause::Snapshot(views) | Cause::Queries(views) => self.views = views,
            Cause::Progress => {}
        }
        self.compare_rows()
    }

    fn compare(&self, events: &[Row]) -> Result<()> {
        let due: &[Row] = if self.views.contains(&View::Payments) {
            &self.world.events
        } else {
            &[]
        };
        ensure!(events == due, "the events should be {due:?}");
        self.compare_rows()
    }

    fn compare_rows(&self) -> Result<()> {
        let expected = || self.world.select(self.views, self.who);
        ensure!(
            expected().eq(&self.cache),
            "{:?} give {:?}, but the cache holds {:?}",
            self.views,
            expected().collect::<BTreeMap<_, _>>(),
            self.cache
        );
        Ok(())
    }
}

pub fn caches_follow_the_history(record: &Record) -> Result<()> {
    for client in &record.clients {
        let mut replay = Replay {
            journal: &record.journal,
            who: client.who,
            world: World::default(),
            views: &[],
            cache: BTreeMap::new(),
        };
        for step in &client.steps {
            replay
                .step(step)
                .with_context(|| format!("{} at {step:?}", client.name))?;
        }
        outcomes_follow_their_changes(client)?;
    }
    Ok(())
}

fn outcomes_follow_their_changes(client: &History) -> Result<()> {
    for call in &client.calls {
        let early = call
            .reports
            .iter()
            .any(|report| report.cache_offset.is_some() && report.cache_offset < call.offset());
        ensure!(
            !early,
            "{} got an outcome before its changes: {call:?}",
            client.name
        );
    }
    Ok(())
}

pub fn answers_match_the_history(record: &Record) -> Result<()> {
    let answers = record
        .clients
        .iter()
        .flat_map(|client| client.answers.iter().map(move |answer| (client, answer)));
    let mut answers: Vec<_> = answers.collect();
    answers.sort_by_key(|(_, answer)| answer.offset);
    let mut world = World::default();
    for (client, answer) in answers {
        while world.offset < answer.offset {
            world.advance(&record.journal)?;
        }
        let views = [answer.view];
        let expected: Vec<&Row> = world
            .select(&views, client.who)
            .map(|(_, row)| row)
            .collect();
        let mut rows: Vec<&Row> = answer.rows.iter().collect();
        rows.sort();
        ensure!(
            rows == expected,
            "{} got {answer:?} in place of {expected:?}",
            client.name
        );
    }
    Ok(())
}
