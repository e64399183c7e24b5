//! Tells a disk of another history from one that is merely far ahead, where its landmarks do not
//! reach back to this voter's log. Only a voter that is running can, but it needs no
//! [list of terms](super::listed_terms), and those have a limit.
//!
//! It passed the restart rule with the answers of voters that knew its run, and took the best of
//! their logs. Every later term took the vote of one of them, and every message names the runs. So
//! within one history, each disk that holds a later term knows of this run.

use std::collections::{BTreeMap, BTreeSet};

use worldkeep_schema::{Codec, DecodeError, Reader};

use super::Voter;
use super::checkpoints::FOUNDING;
use super::landmarks::Landmarks;
use super::listed_terms::ListedTerms;
use crate::VoterId;
use crate::context::Context;
use crate::incarnation::Incarnations;

/// A disk that has forgotten terms, as it was when its voter started. That hears of other runs at once.
#[derive(Clone, Copy, Codec)]
pub(crate) struct DiskAtStart {
    /// The oldest that it remembers.
    first_term: u64,
    runs: Incarnations,
}

#[derive(Default)]
pub(super) struct ForgottenTerms {
    pub disk: Option<DiskAtStart>,
    /// For each voter, the terms that its run has found to be of another history.
    foreign: BTreeMap<VoterId, BTreeSet<u64>>,
}

/// Begins the payload of an answer.
#[derive(Codec)]
struct Report {
    disk: Option<DiskAtStart>,
    foreign: Vec<u64>,
    listed: Option<ListedTerms>,
}

impl ForgottenTerms {
    pub fn new(landmarks: &Landmarks, runs: Incarnations) -> Self {
        let first_term = landmarks.first().term;
        Self {
            disk: (first_term > FOUNDING.term).then_some(DiskAtStart { first_term, runs }),
            foreign: BTreeMap::new(),
        }
    }

    pub fn foreign_to(&self, voter: VoterId) -> impl Iterator<Item = u64> {
        self.foreign.get(&voter).into_iter().flatten().copied()
    }

    pub fn report(&self, own: VoterId, listed: Option<ListedTerms>) -> Vec<u8> {
        let (disk, foreign) = (self.disk, self.foreign_to(own).collect());
        Report {
            disk,
            foreign,
            listed,
        }
        .to_bytes()
    }
}

impl Voter {
    pub(super) fn judge_disk(&mut self, cx: &Context, disk: Option<DiskAtStart>) {
        let (id, store) = (self.store.id(), &mut self.store);
        if let Some(DiskAtStart { first_term, runs }) = disk
            && (store.was_checked || self.phase.consensus().is_some())
            && first_term > store.log.end().term
            && runs.has_other_run(id, cx.boot)
        {
            let foreign = store.forgotten_terms.foreign.entry(id).or_default();
            foreign.insert(first_term);
        }
    }

    /// Returns the rest of the answer's payload. One of the last release has none.
    pub(super) fn hear_of_forgotten_terms<'a>(
        &mut self,
        cx: &Context,
        from: VoterId,
        is_from_holder: bool,
        payload: &'a [u8],
    ) -> Result<&'a [u8], DecodeError> {
        let (mut reader, mut foreign) = (Reader::new(payload), BTreeSet::new());
        if !payload.is_empty() {
            let report = Report::decode(&mut reader)?;
            self.judge_disk(cx, report.disk);
            foreign.extend(report.foreign);
            (self.store.listed_terms).extend(report.listed.map(|listed| (from, listed)));
        }
        if is_from_holder {
            self.store.forgotten_terms.foreign.insert(from, foreign);
        }
        Ok(reader.rest())
    }
}
