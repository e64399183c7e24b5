//! Which voters have synced which entries, as seen at their disks.
//!
//! A commit that was confirmed too early is caught here at once, whether or not a crash then
//! happens to erase it.

use std::collections::BTreeMap;

use worldkeep_log::{Job, Position, Recovered};

use super::{Verdict, check};

#[derive(Default)]
pub(crate) struct Syncs {
    pub has_one_voter: bool,
    /// If the world has grown: its only voter had committed up to here.
    alone_through: u64,
    /// One bit for each machine that has ever synced the entry.
    machines: BTreeMap<Position, u32>,
    /// The first to append an entry of a term is that term's primary.
    primaries: BTreeMap<u64, usize>,
}

/// The entries that one process has given its log, each with the first sync that covers it.
#[derive(Default)]
pub(crate) struct Unsynced(Vec<(Position, Option<u64>)>);

impl Syncs {
    /// Some of this may have reached the disk just before a crash, with no sync ever reported.
    pub fn recovered(&mut self, machine: usize, recovered: &Recovered) {
        recovered
            .entries
            .iter()
            .for_each(|entry| self.add(machine, entry));
    }

    pub fn asked(&mut self, machine: usize, unsynced: &mut Unsynced, job: &Job) {
        match job {
            Job::Append(entries) => {
                for entry in entries {
                    self.primaries.entry(entry.position.term).or_insert(machine);
                    unsynced.0.push((entry.position, None));
                }
            }
            Job::Sync { token } => unsynced
                .0
                .iter_mut()
                .for_each(|(_, sync)| _ = sync.get_or_insert(*token)),
            _ => {}
        }
    }

    pub fn synced(&mut self, machine: usize, unsynced: &mut Unsynced, token: u64) {
        for (position, _) in unsynced.0.extract_if(.., |(_, sync)| *sync == Some(token)) {
            self.add(machine, position);
        }
    }

    pub fn grow_after(&mut self, index: u64) {
        (self.has_one_voter, self.alone_through) = (false, index);
    }

    fn add(&mut self, machine: usize, position: Position) {
        *self.machines.entry(position).or_default() |= 1 << machine;
    }

    pub fn durable_after(&self, position: Position) -> impl Iterator<Item = Position> {
        (self.machines.range(position..).map(|(it, _)| *it))
            .filter(move |it| *it > position && self.check_durable(*it).is_ok())
    }

    /// An entry may be committed by the primary of its own term, or of a later one.
    pub fn check_durable(&self, position: Position) -> Verdict {
        let machines = self.machines.get(&position).copied().unwrap_or(0);
        let on_primary = self
            .primaries
            .range(position.term..)
            .any(|(_, primary)| machines >> primary & 1 == 1);
        check!(
            Durable,
            on_primary,
            "{position:?} was released before the primary had synced it"
        );
        check!(
            Durable,
            machines.count_ones() >= 2
                || self.has_one_voter
                || position.index <= self.alone_through,
            "{position:?} was released before a standby had synced it"
        );
        Ok(())
    }
}
