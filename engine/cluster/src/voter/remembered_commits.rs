//! Committed positions that a voter remembers on disk, also once its log is pruned: the entries on
//! both sides of each change of term, and the latest. They tell whether any other position is of the same history.
//!
//! A checkpoint carries all that lead up to it, and the log gives the rest. What is written or sent
//! often has only the recent ones, and those around the commits that the receiver would compare.

use std::collections::BTreeSet;

use worldkeep_log::Position;
use worldkeep_schema::Codec;

use crate::log::ReplicaLog;
use crate::term::FOUNDING;
use crate::wire_position::WirePosition;

/// Two for each of 32 terms, and the latest.
const RECENT_MAX: usize = 65;

/// Oldest first.
#[derive(Clone, Debug, Default, Codec, Eq, PartialEq)]
pub(crate) struct RememberedCommits(Vec<WirePosition>);

impl RememberedCommits {
    pub fn first(&self) -> Position {
        self.0.first().map_or(Position::default(), |place| place.0)
    }

    pub fn last(&self) -> Position {
        self.0.last().map_or(Position::default(), |place| place.0)
    }

    /// Takes note that `log` is committed up to this index. Returns whether that was news.
    pub fn extend(&mut self, log: &ReplicaLog, committed: u64) -> bool {
        let known = self.last();
        let Some(latest) = log.position(committed).filter(|it| *it > known) else {
            return false;
        };
        let (mut next, mut earlier) = (Some(latest), Vec::new());
        while let Some(Position { term, index }) = next.filter(|it| it.term > known.term) {
            let term = term - 1;
            next = log.last_possible_match(Position { term, index });
            let first = next.and_then(|before| log.position(before.index + 1));
            earlier.push(first.unwrap_or(log.base()));
            earlier.extend(next);
        }
        (earlier.into_iter().rev().chain([latest])).for_each(|it| self.push(it));
        true
    }

    /// Forgets the oldest, so that about this many terms are left.
    pub fn keep_terms(&mut self, terms: usize) {
        self.0.drain(..self.0.len().saturating_sub(2 * terms));
    }

    /// Keeps only the first and the last position of a term.
    pub fn push(&mut self, position: Position) {
        if position > self.last() {
            if matches!(self.0[..], [.., first, _] if first.0.term == position.term) {
                self.0.pop();
            }
            self.0.push(WirePosition(position));
        }
    }

    pub fn recent(&self) -> RememberedCommits {
        self.recent_and_around(&[])
    }

    /// Those that also tell whether each of `commits` is of this history. They may have gaps.
    pub fn recent_and_around(&self, commits: &[Position]) -> RememberedCommits {
        let all = self.0.len();
        let around = commits.iter().filter(|it| it.index > 0).flat_map(|commit| {
            let before = self.0.partition_point(|it| it.0.term < commit.term);
            let through = self.0.partition_point(|it| it.0.term <= commit.term);
            before.saturating_sub(1)..(through + 1).min(all)
        });
        let chosen = BTreeSet::from_iter(around.chain(all.saturating_sub(RECENT_MAX)..all));
        Self(chosen.into_iter().map(|at| self.0[at]).collect())
    }

    /// Begins with the earlier ones of `other`, if that has the first term of these. Two logs that
    /// share a term share all that came before it.
    pub fn preceded_by(&self, other: &RememberedCommits) -> RememberedCommits {
        let first = self.first();
        if !other.positions().any(|it| it.term == first.term) {
            return self.clone();
        }
        let mut all = other.ending_at(first);
        for &place in &self.0[1..] {
            match place.0 > all.last() {
                true => all.push(place.0),
                // An outline repeats its end.
                false => all.0.push(place),
            }
        }
        all
    }

    /// Whether the log with these remembered commits surely holds a position.
    pub fn include(&self, other: Position) -> bool {
        (self.positions()).any(|own| own.term == other.term && own.index >= other.index)
    }

    /// Whether no log with these remembered commits can hold a position.
    pub fn contradict(&self, other: Position) -> bool {
        let next = self.0.partition_point(|it| it.0 < other);
        let mut neighbours = self.0[next.saturating_sub(1)..].iter().take(2);
        neighbours.any(|own| are_at_odds(own.0, other))
    }

    /// The index up to which the two logs are known to be the same.
    pub fn shared_through(&self, other: &RememberedCommits) -> u64 {
        let shared = |theirs: Position| {
            let through = self.0.partition_point(|it| it.0.term <= theirs.term);
            let WirePosition(own) = self.0[..through].last()?;
            (own.term == theirs.term).then(|| own.index.min(theirs.index))
        };
        other.positions().filter_map(shared).max().unwrap_or(0)
    }

    /// Whether it surely holds `commit`, of another log with that outline. A later entry that both
    /// logs hold shows it too. A log that ends at the founding is in every history.
    pub fn prove(&self, commit: Position, outline: &RememberedCommits) -> bool {
        let later = outline.positions().filter(|it| *it > commit);
        commit.index == 0
            || outline.last() <= FOUNDING
            || later.chain([commit]).any(|it| self.include(it))
    }

    /// Whether `earlier` and the latest of these are enough to rebuild them, within one term.
    pub fn follow_from(&self, earlier: &RememberedCommits) -> bool {
        let mut rebuilt = earlier.clone();
        rebuilt.push(self.last());
        earlier.last().term == self.last().term && rebuilt == *self
    }

    pub fn positions(&self) -> impl Iterator<Item = Position> {
        self.0.iter().map(|place| place.0)
    }

    /// Entries that damage has taken may yet be given up by an operator.
    /// Returns their positions, which still [show](committed_in) what is committed.
    pub fn forget_lost(&mut self, log: &ReplicaLog) -> Vec<Position> {
        let lost = Vec::from_iter(self.positions().filter(|it| !log.covers(*it)));
        self.0.retain(|place| log.covers(place.0));
        self.extend(log, committed_in(log, &lost));
        lost
    }

    pub fn up_to(&self, checkpoint: Position) -> RememberedCommits {
        Self(Vec::from_iter(
            (self.0.iter().copied()).filter(|place| place.0 <= checkpoint),
        ))
    }

    /// Those before `commit`, and that one.
    pub fn ending_at(&self, commit: Position) -> RememberedCommits {
        let mut commits = self.up_to(commit);
        commits.push(commit);
        commits
    }

    /// These, and the like for the rest of `log` whether committed or not, and its end.
    pub fn outline(mut self, log: &ReplicaLog) -> RememberedCommits {
        self.extend(log, log.end().index);
        self.0.push(WirePosition(log.end()));
        self
    }

    /// Whether the log with this outline surely lacks a position.
    pub fn rule_out(&self, other: Position) -> bool {
        other.index > self.last().index || self.positions().any(|own| are_at_odds(own, other))
    }
}

/// The index up to which `log` is committed if these positions are, whether or not it reaches them.
/// One primary wrote all entries of a term, so those before a commit of their term are committed too.
pub(super) fn committed_in(log: &ReplicaLog, commits: &[Position]) -> u64 {
    let held = |commit: &Position| {
        (log.last_possible_match(*commit)).filter(|held| held.term == commit.term)
    };
    commits
        .iter()
        .filter_map(held)
        .max()
        .map_or(0, |it| it.index)
}

/// Whether no log can hold both. Terms only rise along one history.
pub(super) fn are_at_odds(one: Position, other: Position) -> bool {
    one.index <= other.index && one.term > other.term
        || one.index >= other.index && one.term < other.term
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lost_commit_proves_only_entries_of_its_own_term() {
        let at = |term, index| Position { term, index };
        let log = ReplicaLog::of(at(1, 1), &[at(3, 2), at(3, 3), at(5, 4), at(5, 5)]);
        for (commit, index) in [(at(5, 9), 5), (at(3, 9), 3), (at(4, 9), 0), (at(6, 9), 0)] {
            assert_eq!(committed_in(&log, &[commit]), index);
        }
    }

    #[test]
    fn a_few_remembered_commits_decide_any_one_commit_of_a_long_history() {
        let at = |term, index| Position { term, index };
        let entries = Vec::from_iter((1..300).map(|index| at(2 * (index / 3 + 1), index)));
        let mut all = RememberedCommits::default();
        all.extend(&ReplicaLog::of(Position::default(), &entries), 299);
        assert_eq!(all.recent().preceded_by(&all.up_to(entries[280])), all);
        for commit in (1..210).flat_map(|term| (1..310).map(move |index| at(term, index))) {
            let few = all.recent_and_around(&[commit]);
            assert!(few.0.len() <= RECENT_MAX + 4 && few.positions().is_sorted());
            assert_eq!(few.rule_out(commit), !entries.contains(&commit));
            assert!(few.rule_out(commit) || few.include(commit));
        }
        let few = all.recent_and_around(&[entries[90], entries[10]]);
        assert!(few.include(entries[10]) && few.include(entries[90]));
        assert!(!few.include(entries[50]) && !few.rule_out(entries[50]));
    }

    #[test]
    fn a_pruned_log_still_tells_its_own_positions_from_all_others() {
        let terms = [1, 1, 3, 5, 5, 5, 8, 8];
        let at = |term, index| Position { term, index };
        let entries = Vec::from_iter(
            terms
                .into_iter()
                .zip(1..)
                .map(|(term, index)| at(term, index)),
        );
        for commits in [&[8][..], &[1, 2, 3, 4, 5, 6, 7, 8], &[5, 8]] {
            let mut log = ReplicaLog::of(Position::default(), &entries);
            let mut remembered_commits = RememberedCommits::default();
            for committed in commits {
                remembered_commits.extend(&log, *committed);
            }
            log.prune(8);
            assert_eq!(remembered_commits.last(), at(8, 8));
            let outline = remembered_commits.outline(&log);
            for other in (1..10).flat_map(|term| (1..10).map(move |index| at(term, index))) {
                assert_eq!(outline.rule_out(other), !entries.contains(&other));
            }
        }
    }
}
