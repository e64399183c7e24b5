//! What must hold at every step of every run.

use std::collections::{BTreeMap, BTreeSet};

use worldkeep_cluster::DurableBatch;
use worldkeep_log::Position;

use super::Name;

#[derive(Clone, Default)]
pub struct Referee {
    pub has_one_voter: bool,
    /// The hash of the state after each record that any node has applied.
    history: Vec<u64>,
    /// The voters that have ever synced each entry that was not released yet.
    synced_on: BTreeMap<Position, BTreeSet<Name>>,
    released: BTreeSet<Position>,
    primaries: BTreeMap<u64, Name>,
    leads: BTreeSet<u64>,
    /// What the operator who promoted this world was told that it begins with.
    agreed_records: Option<u64>,
}

impl Referee {
    pub fn records(&self) -> u64 {
        self.history.len() as u64
    }

    /// An operator has given up the later records.
    pub fn accept_loss_after(&mut self, records: u64) {
        self.history.truncate(records as usize);
    }

    /// For a world that is promoted from this one's first `records`.
    pub fn promoted(&self, records: u64, has_one_voter: bool) -> Referee {
        Referee {
            has_one_voter,
            history: self.history[..records as usize].into(),
            agreed_records: Some(records),
            primaries: BTreeMap::new(),
            leads: BTreeSet::new(),
            ..self.clone()
        }
    }

    pub fn terms_led(&self) -> usize {
        self.leads.len()
    }

    pub fn synced(&mut self, voter: Name, entry: Position) {
        if !self.released.contains(&entry) {
            self.synced_on.entry(entry).or_default().insert(voter);
        }
    }

    pub fn is_primary(&mut self, voter: Name, term: u64) {
        assert_eq!(
            *self.primaries.entry(term).or_insert(voter),
            voter,
            "two primaries in term {term}"
        );
    }

    pub fn leads(&mut self, term: u64, records: u64) {
        if let Some(agreed) = self.agreed_records.take() {
            assert_eq!(
                records, agreed,
                "the world began with other records than were agreed to"
            );
        }
        assert!(self.leads.insert(term), "told twice to lead term {term}");
        let is_newest = self
            .primaries
            .last_key_value()
            .is_some_and(|(last, _)| *last == term);
        assert!(
            !is_newest || records == self.records(),
            "term {term} began without all durable records"
        );
    }

    pub fn released(&mut self, batch: &DurableBatch) {
        if self.released.insert(batch.position()) {
            let voters = self.synced_on.remove(&batch.position()).unwrap_or_default();
            let on_a_primary = self
                .primaries
                .range(batch.term()..)
                .any(|(_, primary)| voters.contains(primary));
            assert!(
                (voters.len() >= 2 || self.has_one_voter) && on_a_primary,
                "{:?} is synced only on {voters:?}",
                batch.position()
            );
        }
    }

    /// A node's state has come to hold `records` records, with this hash.
    pub fn reached(&mut self, records: u64, hash: u64) {
        if records == self.records() + 1 {
            self.history.push(hash);
        } else if records > 0 {
            assert_eq!(
                self.history.get(records as usize - 1),
                Some(&hash),
                "record {records} was changed"
            );
        }
    }
}
