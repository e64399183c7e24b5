//! A commit that this voter has heard of, and does not hold.
//!
//! Nearly always it only lags. But the two disks with that commit may both be lost, or be those of
//! processes without a seat, and the restart rule sees only the disks in the seats. So the voter
//! tells the others of the commit, and helps to elect no log that lacks it. Once all of them have
//! answered that they lack it too, it records a [loss](super::loss), which waits for an operator.
//!
//! Word counts from any process, even a stray one. It can only hold up an election, and only until
//! a voter shows a commit of another history.
//!
//! An operator gives up all that lies past the best log, whoever may tell of it. So the voters pass
//! that on too, and heed no such word until the world has gone on, or could have without
//! any of them knowing.
//!
//! Word that comes once the world has gone on can save nothing, but the voter tells its operator.

use std::collections::BTreeSet;

use worldkeep_log::Position;
use worldkeep_schema::{Moment, WorldId};

use super::membership::Membership;
use super::queries::Queries;
use super::remembered_commits::{RememberedCommits, are_at_odds};
use super::store::VoterStore;
use crate::context::Context;
use crate::wire::{CommitReport, Message, Raft, RestartAnswer, Waiver};
use crate::wire_position::WirePosition;
use crate::{ErasedEntries, VOTERS, VoterId};

impl Waiver {
    /// Any commit since takes two voters. So one of them can tell of it, until two have restarted.
    fn has_lapsed(&self, store: &VoterStore) -> bool {
        store.incarnations().changes_since(self.runs) >= 2
    }
}

#[derive(Default)]
pub(super) struct ReportedCommit {
    /// They end at the commit, and tell its history from others.
    commits: RememberedCommits,
    /// Drawn once there is no primary to send it. An answer without this may be older than the commit.
    nonce: Option<u64>,
    /// The voters that have answered to that, with a log that ends before the commit.
    lacking: BTreeSet<VoterId>,
    /// The voters that hold it, but have lost more than that and have not passed the restart rule.
    in_doubt: BTreeSet<VoterId>,
    /// Whoever holds this one will go on telling of it.
    given_up: Position,
    /// That of the last word that was at odds with this voter's commits. When a third voter passes
    /// it on, it may not reach back far enough to show that.
    foreign_term: u64,
    /// The furthest commit that it has given up for a fork that it still sees. Those whom it has told
    /// of that commit must hear this too, since its holder may stop before they can ask.
    disputed: Position,
    /// Held until this voter knows of a commit that was made after it.
    waiver: Option<Waiver>,
    /// The latest word that it has silenced, and that may be of a commit since.
    waived: RememberedCommits,
    /// The term of this voter's last commit, and the later ones that it has been in. Empty until the run
    /// has served, so that no erased history has any, or holds a waiver, which silences such a history.
    terms: BTreeSet<u64>,
    /// This run has yet to serve, and knows that a disk has lost data or takes no part.
    misses_a_disk: bool,
    /// Some voter has run for as long as an edge can take to dial it again.
    has_heard_edges: bool,
    /// The furthest commit of another process that this voter's history has replaced.
    erased: Option<ErasedEntries>,
    /// The longest log of an edge that has passed through none of those terms.
    unproved: Option<(WorldId, RememberedCommits)>,
    next_word_of_unproved: Moment,
}

/// How far the voter is with its start.
#[derive(Clone, Copy)]
pub(super) struct Standing {
    pub is_serving: bool,
    /// It has passed the restart rule.
    pub is_checked: bool,
    /// It hears a primary, and is no candidate.
    pub follows_primary: bool,
    /// The restart rule has found two histories.
    pub is_forked: bool,
    /// It has passed the restart rule without a voter that has not answered since.
    pub lacks_absent_voters_word: bool,
}

impl ReportedCommit {
    fn missing(&self, store: &VoterStore) -> Option<Position> {
        Some(self.commits.last()).filter(|commit| *commit > store.log.end())
    }

    fn hear(&mut self, store: &VoterStore, commits: RememberedCommits) {
        let commit = commits.last();
        self.note_if_erased(store, &commits);
        if commits.positions().any(|it| store.is_contradicted_by(it)) {
            self.foreign_term = commit.term;
            if commits.include(self.commits.last()) {
                self.give_up();
            }
            return;
        }
        let is_news = commit > self.commits.last().max(store.log.end())
            && (commit.term != self.given_up.term || commit > self.given_up)
            && commit.term != self.foreign_term;
        if !is_news {
            return;
        }
        match self.waiver.filter(|it| commit > it.kept.0) {
            None => {
                (self.commits, self.nonce) = (commits, None);
                (self.lacking, self.in_doubt) = Default::default();
            }
            Some(it) if commit.term > it.term && commit > self.waived.last() => {
                self.waived = commits
            }
            Some(_) => {}
        }
    }

    /// Goes by the remembered commits, since the log may be pruned past these commits.
    fn note_if_erased(&mut self, store: &VoterStore, commits: &RememberedCommits) {
        let (own, last) = (store.remembered_commits(), commits.last().index);
        let is_erased = commits.positions().any(|it| own.contradict(it));
        if is_erased && self.erased.is_none_or(|known| known.last < last) {
            let first = own.shared_through(commits) + 1;
            let erased = ErasedEntries { first, last };
            // The other history may be a live one, which is longer with each answer.
            if (self.erased.replace(erased)).is_none_or(|known| known.first != first) {
                tracing::error!("{erased}");
            }
        }
    }

    pub fn erased(&self) -> Option<ErasedEntries> {
        self.erased
    }

    pub fn is_waived(&self) -> bool {
        self.waiver.is_some()
    }

    pub fn accept_loss(&mut self, store: &VoterStore, kept: Position) {
        let (kept, term, runs) = (WirePosition(kept), store.term(), store.incarnations());
        self.waived = RememberedCommits::default();
        self.waive(Waiver { kept, term, runs });
    }

    /// Word of a later term may be of a commit since the consent, whichever of the two came here first.
    fn adopt_waiver(&mut self, waiver: Waiver) {
        if self.commits.last().term > waiver.term {
            self.waived = std::mem::take(&mut self.commits);
        }
        self.waive(waiver);
    }

    fn waive(&mut self, waiver: Waiver) {
        self.waiver = Some(waiver);
        if self.commits.last() > waiver.kept.0 {
            self.give_up();
        }
    }

    fn has_seen_term_of(&self, store: &VoterStore, commits: &RememberedCommits) -> bool {
        let terms = self.terms.range(store.committed().term..);
        (commits.positions()).any(|it| terms.clone().any(|term| *term == it.term))
    }

    fn note_lost_data(&mut self, lost_through: Position) {
        self.misses_a_disk |= self.terms.is_empty() && lost_through != Position::default();
    }

    fn awaits_edges(&self) -> bool {
        self.misses_a_disk && !self.has_heard_edges
    }

    fn give_up(&mut self) {
        if self.commits != RememberedCommits::default() {
            self.given_up = std::mem::take(&mut self.commits).last();
        }
    }

    fn is_at_odds_with(&self, commit: Position) -> bool {
        self.commits.positions().any(|it| are_at_odds(it, commit))
    }

    /// Learns from a heartbeat. Returns whether the message would help to elect a log without the commit.
    pub fn screen(&mut self, store: &VoterStore, message: &Raft) -> bool {
        match *message {
            Raft::Heartbeat { commit, .. } if commit.0 > store.log.end() => {
                self.waiver.take_if(|it| commit.0.term > it.term);
                self.hear(store, RememberedCommits::default().ending_at(commit.0));
                false
            }
            Raft::Solicit { end, .. } => self.missing(store).is_some_and(|it| end.0 < it),
            Raft::Vote { granted, .. } => {
                granted && (self.awaits_edges() || self.missing(store).is_some())
            }
            _ => false,
        }
    }

    /// For a routine query, while it is open whether that voter lacks the commit.
    pub fn nonce_for(&self, store: &VoterStore, voter: VoterId) -> Option<u64> {
        (self.nonce).filter(|_| self.missing(store).is_some() && !self.lacking.contains(&voter))
    }

    pub fn to_tell(&self, store: &VoterStore) -> CommitReport {
        let commits = self.missing(store).map(|_| self.commits.clone());
        CommitReport {
            commits: commits.unwrap_or_default(),
            disputed: WirePosition(self.disputed),
            waiver: self.waiver,
            has_heard_edges: self.has_heard_edges,
        }
    }

    pub fn hear_answer(
        &mut self,
        store: &VoterStore,
        from: VoterId,
        is_from_holder: bool,
        answer: &RestartAnswer,
    ) {
        let committed = answer.committed.0;
        let CommitReport {
            commits,
            disputed,
            waiver,
            has_heard_edges,
        } = answer.word.clone();
        self.has_heard_edges |= has_heard_edges && is_from_holder;
        if let Some(waiver) = waiver.filter(|_| is_from_holder)
            && !waiver.has_lapsed(store)
            && store.term() <= waiver.term
            && store.committed() <= waiver.kept.0
        {
            self.adopt_waiver(waiver);
        }
        self.hear(store, commits);
        (self.waiver).take_if(|it| is_from_holder && committed > it.kept.0);
        self.hear(store, answer.outline.ending_at(committed));
        if is_from_holder {
            self.note_lost_data(answer.lost_through.0);
            if self.is_at_odds_with(committed) || self.commits.last() == disputed.0 {
                self.give_up();
            }
            self.in_doubt.remove(&from);
            if answer.end.0 >= self.commits.last() {
                self.lacking.remove(&from);
                if answer.lost_through.0 > answer.end.0 && !answer.absence_report.is_checked {
                    self.in_doubt.insert(from);
                }
            } else if self.nonce == Some(answer.nonce) {
                self.lacking.insert(from);
            }
        }
    }

    /// An edge may have outlived a rollback of all disks, after which it is the edge that stops. One
    /// whose log has passed through a term of this run has not.
    pub fn hear_of_edges_log(
        &mut self,
        store: &VoterStore,
        world: Option<WorldId>,
        commits: RememberedCommits,
    ) {
        let Some(world) = world else {
            return;
        };
        let is_shorter = |(its, known): &(WorldId, RememberedCommits)| {
            *its != world || known.last() < commits.last()
        };
        if self.has_seen_term_of(store, &commits) {
            self.hear(store, commits);
        } else if self.unproved.as_ref().is_none_or(is_shorter) {
            self.unproved = Some((world, commits));
        }
    }

    /// A voter that has run all along can tell what one that restarted cannot. The edge itself may
    /// not reach it before the election.
    fn pass_on_unproved_edge(
        &mut self,
        cx: &mut Context,
        store: &VoterStore,
        membership: &Membership,
    ) {
        if let Some((world, commits)) = &self.unproved
            && cx.world == Some(*world)
            && commits.last() > store.log.end()
            && cx.tick(&mut self.next_word_of_unproved, cx.tuning.heartbeat)
        {
            for other in membership.other_voters(store) {
                cx.send(other, Message::EdgesLog(commits.clone()));
            }
        }
    }

    pub fn hear_of_unproved_edge(&mut self, store: &VoterStore, commits: &RememberedCommits) {
        if self.has_seen_term_of(store, commits) {
            self.hear(store, commits.clone());
        }
    }

    /// No disk shows whether it was put back on purpose, and the edge may hold the only copy of commits.
    /// So a run heeds every edge of its world until it has gone on.
    fn heed_unproved_edge(
        &mut self,
        cx: &Context,
        store: &VoterStore,
        membership: &Membership,
        standing: Standing,
    ) {
        let are_fewer =
            standing.lacks_absent_voters_word || membership.contacts.members().len() < VOTERS;
        let is_serving = standing.is_serving;
        self.has_heard_edges |= membership.hearing.has_run_for(cx, cx.tuning.redial_max);
        self.note_lost_data(store.lost_through());
        self.misses_a_disk |= are_fewer && self.terms.is_empty();
        self.misses_a_disk &= !is_serving;
        let is_heeded = self.terms.is_empty() || self.misses_a_disk;
        let counts = |world| (is_serving || is_heeded) && cx.world == Some(world);
        match self.unproved.take_if(|(world, _)| counts(*world)) {
            Some((_, commits)) if is_serving => self.note_if_erased(store, &commits),
            Some((_, commits)) => self.hear(store, commits),
            None => {}
        }
    }

    /// Other voters hold back their votes meanwhile, but a world's only voter needs none.
    pub fn listens_for_edges(&self, store: &VoterStore) -> bool {
        store.is_sole_voter() && self.awaits_edges()
    }

    /// Returns whether the voter must go back to the restart rule. It must if it has just recorded a loss,
    /// or if both others wait for consent with the commit, so that no primary will send it.
    pub fn look_for_missing(
        &mut self,
        cx: &mut Context,
        store: &mut VoterStore,
        membership: &Membership,
        queries: &mut Queries,
        standing: Standing,
    ) -> bool {
        store.is_loss_certain = false;
        (self.waiver).take_if(|it| store.committed() > it.kept.0);
        if self.waiver.is_none_or(|it| it.has_lapsed(store)) {
            let waived = std::mem::take(&mut self.waived);
            if self.waiver.take().is_some() {
                self.hear(store, waived);
            }
        }
        let (terms, committed) = (&mut self.terms, store.committed());
        if standing.is_serving || self.waiver.is_some() || !terms.is_empty() {
            terms.extend([committed.term, store.term()]);
            terms.retain(|term| *term >= committed.term);
        }
        self.heed_unproved_edge(cx, store, membership, standing);
        self.pass_on_unproved_edge(cx, store, membership);
        let is_forked = standing.is_forked;
        if !is_forked {
            self.disputed = Position::default();
        }
        let Some(commit) = self.missing(store) else {
            return false;
        };
        // Of two histories, an operator says which stays, by moving a disk aside.
        if is_forked {
            self.disputed = self.disputed.max(commit);
        }
        if is_forked || self.is_at_odds_with(store.committed()) {
            self.give_up();
            return false;
        }
        if standing.follows_primary {
            self.nonce = None;
            return false;
        }
        let others = membership.other_voters(store);
        // They may be about to elect a primary, so they are answered before they ask.
        if self.nonce.is_none() {
            self.nonce = Some(cx.rng.u64(1..));
            for voter in &others {
                queries.tell(*voter);
            }
            queries.ask_now(cx);
        }
        let out = store.voter_done_without();
        store.is_loss_certain =
            (others.iter()).all(|id| self.lacking.contains(id) || out == Some(*id));
        let is_new_loss = store.is_loss_certain && commit > store.lost_through();
        if is_new_loss {
            tracing::error!(
                index = commit.index,
                "an entry was committed that no voter in a seat holds"
            );
            store.set_lost_through(cx, commit);
        }
        is_new_loss || standing.is_checked && self.in_doubt.len() == VOTERS - 1
    }
}
