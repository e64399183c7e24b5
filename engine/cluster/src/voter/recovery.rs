//! The restart rule. An old copy of a disk looks like a good one, so after every start a voter
//! neither votes, stands, acknowledges nor serves until it has done this:
//!
//! 1. Ask the other voters, with a fresh nonce, for their term, log end and losses. Start over
//!    while the world is [being founded](super::founding), the disks hold [two histories](super::fork),
//!    or a [newcomer](super::newcomers) may have taken a seat.
//! 2. Sync the highest term, its own included, with that term's vote spent.
//! 3. If its log ends below the best answer, copy and sync a log that is at least that good.
//! 4. Take back what damage had cut off from its log, and start over if there was any. Start over
//!    too while two voters know that they had more than the best log. The log of the spare or a copy then counts too.
//!
//! Anything that it acknowledged before, a voter that answered still has; any term that it voted
//! in, one of them has reached. That needs one of them to be a voter still, so the configuration
//! has a say where the disk may be from before both were replaced. One answer is enough while
//! the third voter is [out](super::absence), unless that one shows that it has more, for the first
//! run in a [new seat](super::growth), and on an operator's word. A world's only voter has nobody to ask, and its own log is the best.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use bytes::Bytes;
use worldkeep_log::Position;
use worldkeep_schema::{DecodeError, Moment};

use super::advice::DiskReports;
use super::checkpoints::Checkpoints;
use super::copier::{Copier, would_erase};
use super::fork::Fork;
use super::founding;
use super::loss::{Branch, DiskSummary, Loss};
use super::membership::Membership;
use super::metadata::{Ban, VOTE_SPENT};
use super::newcomers::coming_in_best_log;
use super::store::VoterStore;
use super::wait::Wait;
use super::{Participation, Voter};
use crate::context::Context;
use crate::roster::{Roster, Seat};
use crate::source_failures::SourceFailures;
use crate::term::FOUNDING;
use crate::wire::{self, Copied, Message, RestartAnswer};
use crate::{CommandError, VoterId};

pub(super) struct Recovery {
    nonce: u64,
    /// The roster under which the answers were asked for.
    roster: Option<Roster>,
    began_at: Moment,
    next_ask: Moment,
    step: RecoveryStage,
    /// Whether the last full set of answers showed that no voter holds a world.
    nobody_has_a_world: bool,
    /// Whether it showed that there is a world, but that no voter can read a checkpoint of it.
    nobody_has_a_checkpoint: bool,
    /// The loss that it showed, and since when.
    loss: Option<(Loss, Moment)>,
    /// The fork that it showed, if that holds this voter up.
    fork: Option<Fork>,
    /// Whether the best log itself has shown a fork that lies too far back for the answers.
    is_contradicted: bool,
    /// The branch that is tried before the best log, and since when.
    branch: Option<(Branch, Moment)>,
    /// What the spare and each copy last said of its disk, and when.
    followers: BTreeMap<VoterId, (DiskSummary, Moment)>,
}

enum RecoveryStage {
    Asking {
        answers: Vec<(VoterId, RestartAnswer)>,
    },
    Copying(Copying),
    Syncing,
}

struct Copying {
    copier: Copier,
    best: Position,
    /// What each voter knew to be committed.
    commits: Vec<Position>,
}

impl RestartAnswer {
    /// That voter may be taking back entries that damage had cut off, and may then be enough by itself.
    fn may_grow(&self) -> bool {
        self.may_hide_entries && self.lost_through.0 != Position::UNKNOWN
    }
}

impl Recovery {
    pub fn new(cx: &mut Context, store: &VoterStore) -> Self {
        Self {
            nonce: cx.rng.u64(1..),
            roster: store.roster().cloned(),
            began_at: cx.now,
            next_ask: cx.now,
            step: RecoveryStage::Asking {
                answers: Vec::new(),
            },
            nobody_has_a_world: false,
            nobody_has_a_checkpoint: false,
            loss: None,
            fork: None,
            is_contradicted: false,
            branch: None,
            followers: BTreeMap::new(),
        }
    }

    fn ask_again(&mut self, cx: &mut Context, store: &VoterStore) {
        *self = Self {
            next_ask: self.next_ask,
            loss: self.loss.take(),
            fork: self.fork,
            branch: self.branch,
            followers: std::mem::take(&mut self.followers),
            ..Self::new(cx, store)
        };
    }

    pub fn nobody_has_a_world(&self) -> bool {
        self.nobody_has_a_world
    }

    pub fn has_found_fork(&self) -> bool {
        self.fork.is_some()
    }

    /// A loss that has lasted, so that no voter is still mending its log.
    fn settled_loss(&self, cx: &Context) -> Option<&Loss> {
        let (loss, since) = self.loss.as_ref()?;
        (loss.is_final && cx.now.since(*since) >= cx.tuning.loss_settles_after()).then_some(loss)
    }

    /// Whether the log's commits are to be applied now, so that an operator can see how far they go.
    pub fn shows_commits(&self) -> bool {
        (self.loss.as_ref()).is_some_and(|(loss, _)| loss.is_final && !loss.is_forked)
    }

    /// Returns the end of the best log.
    pub fn accept_loss(
        &mut self,
        cx: &mut Context,
        store: &mut VoterStore,
    ) -> Result<Position, CommandError> {
        let kept = self.settled_loss(cx).map(|loss| loss.kept);
        let kept = kept.filter(|kept| *kept < store.lost_through());
        let kept = kept.ok_or(CommandError::NoLoss)?;
        tracing::warn!(
            after = kept.index,
            "an operator has accepted the loss of entries"
        );
        // Another voter may yet record this loss, and never hear of the consent. A later term in the best log voids that record.
        let given_up = store.lost_through();
        if given_up != Position::UNKNOWN && given_up.term > store.term() {
            store.adopt_term(cx, given_up.term + 1);
        }
        store.miss_nothing_after(cx, kept);
        Ok(kept)
    }

    fn note_loss(&mut self, cx: &Context, loss: Option<Loss>) {
        let known = self.loss.take();
        self.loss = loss.map(|loss| match known {
            Some((known, since)) if loss.remains_of(&known) => (loss, since),
            _ => {
                if loss.is_final {
                    tracing::warn!(
                        "unless a voter can mend its log, this one waits for {}",
                        loss.describe()
                    );
                }
                (loss, cx.now)
            }
        });
    }

    pub fn link_up(&mut self, cx: &Context) {
        self.next_ask = cx.now;
    }

    pub fn answered(&mut self, from: VoterId, answer: RestartAnswer) {
        // An answer counts only if the voter had shut out whomever this one has.
        if let RecoveryStage::Asking { answers } = &mut self.step
            && answer.nonce == self.nonce
            && (answer.roster.is_none() || answer.roster == self.roster)
            && (answers.iter()).all(|(voter, it)| *voter != from || it.may_grow())
        {
            answers.retain(|(voter, _)| *voter != from);
            answers.push((from, answer));
            // So that the same disks give the same verdict, which is logged only once.
            answers.sort_by_key(|(voter, _)| *voter);
        }
    }

    pub fn follower_answered(&mut self, cx: &Context, disk_summary: DiskSummary) {
        (self.followers).insert(disk_summary.voter, (disk_summary, cx.now));
    }

    /// The spare or copy with the best log, of those that go on from the logs of all these voters.
    fn follower_ahead_of(&self, cx: &Context, voters: &[DiskSummary]) -> Option<&DiskSummary> {
        let ahead = self.followers.values().filter(|(follower, heard_at)| {
            let is_ahead = |it: &DiskSummary| follower.end > it.end && follower.has_commits_of(it);
            cx.is_recent(Some(*heard_at), cx.tuning.silent_after()) && voters.iter().all(is_ahead)
        });
        ahead.map(|(follower, _)| follower).max_by_key(|it| it.end)
    }

    fn unanswered(&self, store: &VoterStore, membership: &Membership) -> Vec<VoterId> {
        let RecoveryStage::Asking { answers } = &self.step else {
            return Vec::new();
        };
        let is_first_claim = (answers.iter()).any(|(_, it)| it.is_first_claim.0 == Some(true));
        let fellow = store.fellow_newcomer.filter(|_| is_first_claim);
        (membership.other_voters(store).into_iter())
            .filter(|id| ![store.goes_on_without, fellow].contains(&Some(*id)))
            .filter(|id| answers.iter().all(|(voter, _)| voter != id))
            .collect()
    }

    /// Returns whether the rule has been followed to its end.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        store: &mut VoterStore,
        checkpoints: &Checkpoints,
        membership: &Membership,
        reports: &DiskReports,
    ) -> bool {
        if self.roster.as_ref() != store.roster() {
            *self = Self::new(cx, store);
        }
        if self.is_contradicted {
            return false;
        }
        let committed = checkpoints
            .position()
            .unwrap_or_default()
            .max(store.committed());
        if !checkpoints.is_receiving() && store.mend(cx, committed.index) {
            *self = Self::new(cx, store);
            return false;
        }
        if let RecoveryStage::Asking { .. } = self.step {
            self.ask(cx, store, membership, reports);
        }
        if let RecoveryStage::Copying(_) = self.step {
            self.copy(cx, store, checkpoints);
        }
        if !matches!(self.step, RecoveryStage::Syncing) || !store.is_all_synced() {
            return false;
        }
        if self.loss.is_some() {
            self.ask_again(cx, store);
            self.next_ask = cx.now + cx.tuning.heartbeat;
            return false;
        }
        store.miss_nothing_after(cx, Position::default());
        store.is_all_synced()
    }

    fn ask(
        &mut self,
        cx: &mut Context,
        store: &mut VoterStore,
        membership: &Membership,
        reports: &DiskReports,
    ) {
        let unanswered = self.unanswered(store, membership);
        if membership.successors(store).is_empty() {
            let out = self.do_without_one(cx, store, membership);
            if out.is_some() || unanswered.is_empty() {
                return self.conclude(cx, store, out);
            }
        }
        if cx.tick(&mut self.next_ask, cx.tuning.heartbeat) {
            let RecoveryStage::Asking { answers } = &self.step else {
                return;
            };
            let outdated = answers.iter().filter(|(_, it)| it.may_grow());
            for voter in (unanswered.into_iter()).chain(outdated.map(|(voter, _)| *voter)) {
                let query = Message::Query {
                    nonce: self.nonce,
                    is_restart: true,
                    roster: self.roster.clone(),
                    has_primary: false,
                    commits: reports.commits_to_compare(store, &membership.contacts),
                    is_set_aside: false,
                    profile: None,
                };
                cx.send(voter, query);
            }
        }
    }

    /// If one answer is enough, keeps only that, and returns the seat of the voter that is out.
    fn do_without_one(
        &mut self,
        cx: &Context,
        store: &VoterStore,
        membership: &Membership,
    ) -> Option<Seat> {
        let RecoveryStage::Asking { answers } = &mut self.step else {
            return None;
        };
        let (roster, own_seat, own) = (store.roster()?, store.seat()?, DiskSummary::own(store));
        let (partner, third) = answers.iter().find_map(|(voter, answer)| {
            let (third, theirs) = (
                own_seat.third(roster.seat(*voter)?),
                DiskSummary::of(*voter, answer, store),
            );
            let is_configured = membership
                .contacts
                .configured()
                .any(|member| member.id == *voter);
            // Each term since the third left took both votes. So a log that ends in a term which the
            // other has not reached is from an erased history, or else the other's disk is old. Only
            // the third could tell which, and only the third could make up for what both have lost.
            let pair = [own.clone(), theirs];
            let [own, theirs] = &pair;
            let is_in_doubt = own.end.term > theirs.term
                || (theirs.end.term > own.term && !theirs.is_checked)
                || own.end.max(theirs.end).index == 0
                || Loss::find(&pair).is_some()
                || matches!(Fork::find(&pair), Some(Fork::Undecided { .. }));
            let is_enough = answer
                .absence_report
                .excuses(third, store, theirs, is_configured)
                && !is_in_doubt;
            // Both disks may be old ones, from a time when the third was out. Only the third can tell.
            let absent = roster.voter(third);
            let is_heard = absent.is_some_and(|id| membership.hearing.has_just_heard(cx, id));
            let may_have_more = match answers.iter().find(|(voter, _)| Some(*voter) == absent) {
                Some((voter, answer)) => {
                    let third = DiskSummary::of(*voter, answer, store);
                    third.end > own.end.max(theirs.end)
                        || (pair.iter()).all(|it| !it.has_commits_of(&third))
                }
                None if absent.is_some() && absent == store.goes_on_without => false,
                None if is_heard => {
                    cx.is_recent(Some(self.began_at), cx.tuning.heard_voter_answer_time())
                }
                None => {
                    !theirs.is_checked
                        && cx.is_recent(Some(self.began_at), cx.tuning.first_word_time())
                }
            };
            (is_enough && !may_have_more).then_some((*voter, third))
        })?;
        answers.retain(|(voter, _)| *voter == partner);
        Some(third)
    }

    fn conclude(&mut self, cx: &mut Context, store: &mut VoterStore, out: Option<Seat>) {
        let RecoveryStage::Asking { answers } = &self.step else {
            return;
        };
        let has_seat = store
            .roster()
            .is_some_and(|roster| roster.seat(store.id()).is_some());
        let theirs = answers
            .iter()
            .map(|(voter, answer)| DiskSummary::of(*voter, answer, store));
        let own = DiskSummary::own(store);
        let disk_summaries = Vec::from_iter(theirs.chain([own.clone()]));
        let spare = self.follower_ahead_of(cx, &disk_summaries).cloned();
        let is_spare_ahead = spare.is_some();
        // Unread files may be all that shows the spare's history to be one that was given up.
        let spare = spare.filter(|_| disk_summaries.iter().all(|it| !it.may_hide_entries));
        let has_checkpoint = |best: &Position| own.end.max(*best).index > 0 || spare.is_some();
        let best = answers.iter().map(|(_, answer)| answer.end.0).max();
        let best = best.or(store.is_sole_voter().then(|| store.log.end()));
        let Some(mut best) = best.filter(|best| has_seat && has_checkpoint(best)) else {
            self.ask_again(cx, store);
            self.nobody_has_a_world = store.roster().is_none();
            self.nobody_has_a_checkpoint = has_seat;
            return;
        };
        let logs = answers.iter().map(|(_, it)| (it.end.0, &it.coming_roster));
        // The voter that leaves is barred once it has that log, so it need not wait.
        let coming = coming_in_best_log(store, logs).filter(|it| it.seat(store.id()).is_some());
        if (self.roster.as_ref()).is_some_and(|known| store.newcomers.hold_up(known, coming)) {
            return self.ask_again(cx, store);
        }
        let mut source = choose_source(cx, answers, best).unwrap_or(store.id());
        let term = answers
            .iter()
            .map(|(_, answer)| answer.term)
            .fold(store.term(), u64::max);
        let answer_of = |voter| Some(&answers.iter().find(|(from, _)| *from == voter)?.1);
        if founding::take_part(cx, store, &disk_summaries) {
            return self.ask_again(cx, store);
        }
        let loss = Loss::find(&disk_summaries);
        let branch =
            (loss.as_ref()).and_then(|it| it.branch.filter(|_| own.lost_through > it.kept));
        self.branch.take_if(|(known, _)| Some(*known) != branch);
        if let Some(branch) = branch
            && let (_, since) = *self.branch.get_or_insert((branch, cx.now))
            && (!branch.is_shared || cx.is_recent(Some(since), cx.tuning.branch_trial_time()))
        {
            self.note_loss(cx, loss);
            store.is_loss_covered = false;
            return self.begin_copying(cx, store, branch.holder, branch.end, Vec::new());
        }
        // After a loss, the best log may lack commits within one history too. That holds up only a
        // voter which would erase them.
        let would_erase = |it: &DiskSummary| it.end > own.end && !it.has_commits_of(&own);
        let is_at_stake = loss.is_none()
            || disk_summaries
                .iter()
                .any(|it| it.end == best && would_erase(it));
        let fork =
            Fork::find(&disk_summaries).filter(|fork| is_at_stake && fork.holds_up(store.id()));
        let known = std::mem::replace(&mut self.fork, fork);
        if let Some(fork) = fork {
            // A lesser log answers for as long as another voter's restart needs it.
            let do_both_run = answers
                .iter()
                .filter(|(_, it)| it.absence_report.is_checked)
                .count()
                == 2;
            if fork == Fork::BestIsForeign(store.id())
                || fork == Fork::LesserIsForeign(store.id()) && do_both_run
            {
                store.set_ban(cx, Some(Ban::OtherHistory));
            } else if known != Some(fork) {
                tracing::error!("this voter waits for {}", fork.describe());
            }
            return self.ask_again(cx, store);
        }
        let own_seat = store.seat().expect("it has one");
        for third in own_seat.others() {
            let partner = store
                .roster()
                .and_then(|roster| roster.voter(own_seat.third(third)));
            let participation = match partner.and_then(answer_of) {
                _ if out == Some(third) => Participation::Out,
                // What it could not read may have the third out, and a later start would go by that.
                Some(it) if it.may_hide_entries && store.refuses(third) => Participation::Returning,
                Some(answer) => answer.absence_report.inherited(third),
                None => Participation::In,
            };
            store.set_participation(cx, third, participation);
        }
        let mut commits = Vec::from_iter(disk_summaries.iter().map(|it| it.committed));
        self.note_loss(
            cx,
            loss.map(|it| it.beside_spare(is_spare_ahead, spare.is_some())),
        );
        if let Some(spare) = spare.filter(|_| self.loss.is_some()) {
            // The spare may lack the last commits, so its log must not end the wait for consent.
            let waiting = disk_summaries
                .iter()
                .filter(|it| it.lost_through > spare.end);
            if waiting.count() >= store.roster().map_or(2, Roster::majority) {
                (source, best) = (spare.voter, spare.end);
                commits.push(spare.committed);
            } else if own.lost_through <= spare.end {
                store.set_lost_through(cx, Position::UNKNOWN);
            }
        }
        self.nobody_has_a_checkpoint = false;
        store.is_loss_covered = self.loss.is_none();
        if self.loss.is_none() {
            store.miss_nothing_after(cx, best.max(store.log.end()));
        }
        store.set_vote(cx, term, VOTE_SPENT);
        self.begin_copying(cx, store, source, best, commits);
    }

    fn begin_copying(
        &mut self,
        cx: &Context,
        store: &VoterStore,
        source: VoterId,
        best: Position,
        commits: Vec<Position>,
    ) {
        self.next_ask = cx.now;
        self.step = RecoveryStage::Copying(Copying {
            copier: Copier::new(cx, store, source),
            best,
            commits,
        });
    }

    fn copy(&mut self, cx: &mut Context, store: &mut VoterStore, checkpoints: &Checkpoints) {
        let RecoveryStage::Copying(copying) = &mut self.step else {
            return;
        };
        // With the first checkpoint and without the term, this disk would pass for a founder's.
        if copying.best == FOUNDING && !store.is_vote_synced() {
            return copying.copier.pause(cx);
        }
        if !copying.copier.has_room(cx, store, checkpoints) {
            return;
        }
        if store.log.end() >= copying.best {
            // Another disk may be lost as soon as this one is checked, so it must know what it holds.
            store.note_commits(cx, &copying.commits);
            store.record_committed(cx);
            cx.source_failures = SourceFailures::default();
            self.step = RecoveryStage::Syncing;
        } else if copying.copier.gives_up(cx) {
            self.ask_again(cx, store);
        } else if let Some(wanted) = copying.copier.next_request(cx, self.nonce) {
            cx.send(copying.copier.source(), Message::Copy(wanted));
        }
    }

    pub fn copied(
        &mut self,
        cx: &mut Context,
        store: &mut VoterStore,
        checkpoints: &mut Checkpoints,
        copied: Copied,
        payload: &Bytes,
    ) -> Result<(), DecodeError> {
        let RecoveryStage::Copying(Copying { copier, best, .. }) = &mut self.step else {
            return Ok(());
        };
        if copied.nonce != self.nonce || !copier.expects(store, checkpoints, &copied) {
            return Ok(());
        }
        let entries = wire::decode_entries(payload, copier.after(), copied.term)?;
        if would_erase(store, &copied.supply, &entries) && copied.end.0 >= *best {
            let fork = Fork::LesserIsForeign(store.id());
            tracing::error!("this voter waits for {}", fork.describe());
            (self.fork, self.is_contradicted) = (Some(fork), true);
            return Ok(());
        }
        store.adopt_term(cx, copied.term);
        // The source's own log can be cut short under it, by a power cut or a new primary.
        if copied.end.0 >= *best && copier.take(cx, store, checkpoints, copied.supply, entries) {
            copier.answered(cx, copied.is_last);
        } else {
            cx.source_failures.note(cx.now, copier.source());
            self.ask_again(cx, store);
        }
        Ok(())
    }

    pub fn wait(&self, cx: &Context, voter: &Voter) -> Wait<'_> {
        let (store, membership) = (&voter.store, &voter.membership);
        let unanswered = self.unanswered(store, membership);
        let is_heard = unanswered
            .iter()
            .all(|id| !membership.hearing.is_silent(cx, *id));
        if let Some(wait) = voter.wait_for_newcomer().filter(|_| is_heard) {
            return wait;
        }
        if let Some(loss) = self.settled_loss(cx).filter(|_| is_heard) {
            let applied = voter.gate.released().unwrap_or(0);
            return Wait::Loss { loss, applied };
        }
        if let Some(fork) = self.fork {
            return Wait::Fork { fork, unread: None };
        }
        let successors = membership.successors(store);
        match &self.step {
            _ if self.nobody_has_a_world && is_heard => match store.may_hide_a_world() {
                true => Wait::UnreadableFiles,
                false => Wait::Founding,
            },
            _ if store.roster().is_some() && store.seat().is_none() => Wait::Seat,
            RecoveryStage::Asking { .. } if !successors.is_empty() => Wait::Successors(successors),
            _ if self.nobody_has_a_checkpoint && is_heard => Wait::Checkpoint,
            RecoveryStage::Asking { .. } => voter.wait_for_answers(cx, unanswered),
            RecoveryStage::Copying(Copying { copier, best, .. }) => Wait::Log {
                source: copier.source(),
                at: copier.after().index,
                end: best.index,
            },
            RecoveryStage::Syncing => Wait::Disk,
        }
    }
}

/// The voter with the `best` log, unless it has failed as a source more often than the other. A log
/// that ends in the same term is a part of the best one, and may have reached it since it answered.
fn choose_source(
    cx: &Context,
    answers: &[(VoterId, RestartAnswer)],
    best: Position,
) -> Option<VoterId> {
    let sources = (answers.iter()).filter(|(_, answer)| answer.end.0.term == best.term);
    let choice = sources.max_by_key(|(voter, answer)| {
        (
            Reverse(cx.source_failures.count(*voter)),
            answer.end.0,
            *voter,
        )
    });
    choice.map(|(voter, _)| *voter)
}
