//! The log as a replica sees it: the term of every entry, and the data of the newest.
//!
//! Memory is bounded by the tail and a few runs that were read back from disk. Only entries that
//! are safe elsewhere leave the tail: synced ones on a voter, released ones on an edge.

use std::cell::RefCell;
use std::collections::VecDeque;

use worldkeep_log::{Entry, Job, Position};

use crate::Tuning;
use crate::context::Context;

/// Bounds both the reads under way and the runs kept, so a run is used before it is displaced.
const RUNS_MAX: usize = 8;
/// A disk reads no less than a page, so a smaller read is no quicker.
const READ_BYTES_MIN: usize = 4096;

/// What an entry counts for in every bound, so that empty ones are not free.
pub(crate) fn weight(entry: &Entry) -> usize {
    entry.data.len() + size_of::<Entry>()
}

#[derive(Default)]
pub(crate) struct ReplicaLog {
    /// Just before the first entry.
    base: Position,
    end: Position,
    /// The first entry after `base` of each term.
    term_starts: Vec<Position>,
    tail: VecDeque<Entry>,
    tail_bytes: usize,
    appended_bytes: u64,
    /// Entries before the tail, read back from disk.
    runs: VecDeque<Vec<Entry>>,
    /// Indexes that a reader missed. Raft reads through a shared reference.
    missed: RefCell<Vec<u64>>,
    /// The token and first index of each read under way.
    reads: Vec<(u64, u64)>,
    /// The last entry that the disk could not read. Readers wait until it has been pruned.
    unreadable: u64,
}

pub(crate) enum LogRead {
    /// At least one.
    Entries(Vec<Entry>),
    /// They are being fetched from disk: ask again after the next event.
    Later,
    Pruned,
}

impl ReplicaLog {
    pub fn starting_after(base: Position) -> Self {
        Self {
            base,
            end: base,
            ..Self::default()
        }
    }

    /// A log whose entries are all on disk.
    pub fn on_disk(base: Position, entries: impl Iterator<Item = Position>) -> Self {
        let mut log = Self::starting_after(base);
        entries.for_each(|entry| log.extend_to(entry));
        log
    }

    #[cfg(test)]
    pub fn of(base: Position, entries: &[Position]) -> Self {
        Self::on_disk(base, entries.iter().copied())
    }

    pub fn base(&self) -> Position {
        self.base
    }

    pub fn end(&self) -> Position {
        self.end
    }

    /// `None` outside `base..=end`.
    pub fn position(&self, index: u64) -> Option<Position> {
        (self.base.index..=self.end.index)
            .contains(&index)
            .then(|| {
                let starts = self
                    .term_starts
                    .iter()
                    .rev()
                    .find(|start| start.index <= index);
                Position {
                    term: starts.unwrap_or(&self.base).term,
                    index,
                }
            })
    }

    pub fn holds(&self, position: Position) -> bool {
        self.position(position.index) == Some(position)
    }

    /// Whether a position that is known to be committed is in the log, or was pruned from it.
    pub fn covers(&self, committed: Position) -> bool {
        committed.index <= self.base.index || self.holds(committed)
    }

    /// The last position at which this log could agree with one that holds `other`.
    pub fn last_possible_match(&self, other: Position) -> Option<Position> {
        let too_new = self
            .term_starts
            .iter()
            .find(|start| start.term > other.term);
        let limit = too_new.map_or(self.end.index, |start| start.index - 1);
        self.position(limit.min(other.index))
            .filter(|position| position.term <= other.term)
    }

    /// The last position that both logs hold.
    pub fn last_shared(&self, other: &ReplicaLog) -> Option<Position> {
        let mut candidate = other.end;
        while !self.holds(candidate) {
            candidate = other.last_possible_match(self.last_possible_match(candidate)?)?;
        }
        Some(candidate)
    }

    pub fn unreadable(&self) -> Option<u64> {
        Some(self.unreadable).filter(|index| *index > self.base.index)
    }

    /// Whether so much is stuck in the tail that no more should be accepted.
    pub fn is_congested(&self, tuning: &Tuning) -> bool {
        self.tail_bytes > tuning.tail_bytes + 2 * tuning.window_bytes
    }

    /// Adds an entry, in place of any at its index and after it.
    pub fn append(&mut self, entry: Entry) {
        if entry.position.index <= self.end.index {
            self.truncate_after(entry.position.index - 1);
        }
        self.extend_to(entry.position);
        self.tail_bytes += weight(&entry);
        self.appended_bytes += weight(&entry) as u64;
        self.tail.push_back(entry);
    }

    /// Counts from zero again when the log is replaced.
    pub fn appended_bytes(&self) -> u64 {
        self.appended_bytes
    }

    fn extend_to(&mut self, position: Position) {
        assert_eq!(position.index, self.end.index + 1, "gap in the log");
        if position.term != self.end.term {
            self.term_starts.push(position);
        }
        self.end = position;
    }

    fn truncate_after(&mut self, index: u64) {
        self.end = self.position(index).expect("pruned entries are committed");
        self.term_starts.retain(|start| start.index <= index);
        while let Some(entry) = self.tail.pop_back_if(|entry| entry.position.index > index) {
            self.tail_bytes -= weight(&entry);
        }
        self.runs.clear();
        self.reads.clear();
    }

    /// Shrinks the tail toward `bytes_max`, keeping all after `safe_through`.
    pub fn evict(&mut self, safe_through: u64, bytes_max: usize) {
        while self.tail_bytes > bytes_max
            && let Some(entry) = self
                .tail
                .pop_front_if(|entry| entry.position.index <= safe_through)
        {
            self.tail_bytes -= weight(&entry);
        }
    }

    /// The index just before the first entry in the tail.
    pub fn evicted_through(&self) -> u64 {
        self.end.index - self.tail.len() as u64
    }

    pub fn prune(&mut self, through: u64) {
        if through > self.base.index {
            self.base = self
                .position(through)
                .expect("only entries that exist are pruned");
            self.term_starts.retain(|start| start.index > through);
            self.evict(through, 0);
            self.runs
                .retain(|run| run.last().is_some_and(|last| last.position.index > through));
        }
    }

    /// Whether all entries after `index` are in memory, and weigh no more than `bytes_max`.
    pub fn is_short_after(&self, index: u64, bytes_max: usize) -> bool {
        let count = self.end().index.saturating_sub(index) as usize;
        count <= self.tail.len()
            && self
                .tail
                .iter()
                .rev()
                .take(count)
                .map(weight)
                .sum::<usize>()
                <= bytes_max
    }

    /// Entries from `first`, up to `last` or until they weigh `bytes_max`. May stop earlier.
    pub fn read(&self, first: u64, last: u64, bytes_max: usize) -> LogRead {
        assert!(
            first <= last && last <= self.end.index,
            "read outside the log"
        );
        if first <= self.base.index {
            return LogRead::Pruned;
        }
        if let Some(skipped) = first.checked_sub(self.evicted_through() + 1) {
            return take(self.tail.range(skipped as usize..), last, bytes_max);
        }
        for run in &self.runs {
            let skipped = first.checked_sub(run[0].position.index);
            if let Some(rest @ [_, ..]) = skipped.and_then(|skipped| run.get(skipped as usize..)) {
                return take(rest.iter(), last, bytes_max);
            }
        }
        let mut missed = self.missed.borrow_mut();
        if !missed.contains(&first) {
            missed.push(first);
        }
        LogRead::Later
    }

    /// Asks the disk for what readers missed.
    pub fn fetch_missed(&mut self, cx: &mut Context) {
        let last = self.evicted_through();
        for first in self.missed.take() {
            let on_disk = first > self.base.index.max(self.unreadable) && first <= last;
            let asked = self.reads.iter().any(|(_, asked)| *asked == first);
            if on_disk && !asked && self.reads.len() < RUNS_MAX {
                let token = cx.token();
                self.reads.push((token, first));
                cx.await_disk(Job::Read {
                    token,
                    first,
                    last,
                    // A reader waits for each read, so small ones would bound its speed by the disk's delay.
                    bytes_max: (2 * cx.tuning.entry_bytes_max)
                        .max(cx.tuning.window_bytes / 8)
                        .max(READ_BYTES_MIN),
                });
            }
        }
    }

    pub fn fetched(&mut self, token: u64, entries: Vec<Entry>) {
        let Some(read) = self.reads.iter().position(|(asked, _)| *asked == token) else {
            return;
        };
        let (_, first) = self.reads.swap_remove(read);
        if !entries.is_empty() {
            self.runs.truncate(RUNS_MAX - 1);
            self.runs.push_front(entries);
        } else {
            self.unreadable = self.unreadable.max(first);
        }
    }
}

fn take<'a>(entries: impl Iterator<Item = &'a Entry>, last: u64, bytes_max: usize) -> LogRead {
    let mut bytes = 0;
    let wanted = entries.take_while(|entry| {
        let fits = entry.position.index <= last && bytes < bytes_max.max(1);
        bytes += weight(entry);
        fits
    });
    LogRead::Entries(wanted.cloned().collect())
}
