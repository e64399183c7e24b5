//! The terms that a disk's landmarks have forgotten, and that the world in its checkpoint still lists.
//!
//! That list has no indexes, and lacks a term whose writer committed nothing. So it shows one thing:
//! that a history never had a term in which another has committed more than the opening entry.

use std::collections::BTreeMap;

use worldkeep_log::Position;
use worldkeep_schema::Codec;

use super::Voter;
use super::landmarks::Landmarks;
use crate::VoterId;
use crate::term::FOUNDED_TERM;

/// A term names all that came before it, so this is true of every log that has the term `before`.
#[derive(Clone, Codec)]
pub(super) struct ListedTerms {
    from: u64,
    before: u64,
    /// All in that range whose writer committed anything.
    terms: Vec<u64>,
}

impl ListedTerms {
    pub fn lead_to(&self, position: Position) -> bool {
        position.term == self.before
    }

    /// Whether this history lacks `commit`, to which those landmarks lead.
    pub fn rule_out(&self, landmarks: &Landmarks, commit: Position) -> bool {
        let is_missing = |it| (self.from..self.before).contains(&it) && !self.terms.contains(&it);
        commit.term < self.before && landmarks.last_used_term(commit).is_some_and(is_missing)
    }
}

/// The last that each voter has told of, this one included.
pub(super) type Lists = BTreeMap<VoterId, ListedTerms>;

impl Voter {
    pub fn recall_terms(&mut self, listed: &[u64], is_from_start: bool) {
        let before = self.store.landmarks().first().term;
        // Format 1 listed none. A restored world also lists terms of its source, which were counted
        // apart. Those can only hide that a term is missing.
        let oldest = listed.first().filter(|_| !is_from_start);
        let from = oldest.map_or(FOUNDED_TERM, |oldest| FOUNDED_TERM.max(*oldest));
        if from < before && listed.last().is_some_and(|last| *last >= before) {
            let terms = listed.iter().copied().filter(|it| *it < before).collect();
            let listed = ListedTerms {
                from,
                before,
                terms,
            };
            self.store.listed_terms.insert(self.store.id(), listed);
        }
    }

    /// This voter's own, if its landmarks do not reach back to that commit of another's.
    pub(super) fn listed_terms_for(&self, commit: Position) -> Option<ListedTerms> {
        let own = self.store.listed_terms.get(&self.store.id());
        own.filter(|it| commit.term < it.before).cloned()
    }
}
