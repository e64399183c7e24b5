//! Lets two voters restart without a third that has long been silent.
//!
//! The restart rule needs both other voters, since either may hold the only other copy of a commit.
//! That ends once two voters, the **pair**, exchange no Raft message with the third, and each holds
//! every commit. The pair take the third through four stages of participation, which each keeps on its disk:
//!
//! - `In`: it takes part.
//! - `Leaving`: it is refused. Both have to find it silent first, for a time that has no bearing on safety.
//! - `Out`: it is refused, and the restart rule does without it. The primary gets here once both
//!   refuse the third, are in its term and have synced its log. Its partner follows.
//! - `Returning`: it is refused, but needed again. It is `In` once neither of the pair has it `Out`.
//!
//! So while one of the pair has the third `Out`, the other refuses it, or has yet to pass the restart
//! rule and will learn to refuse it there. Each step that rests on the partner's word needs word that
//! was sent after this voter's own last step, and only what is synced is ever told. One exception
//! is a [stand-in](super::stand_in).
//!
//! The other is a voter that [stops](super::clean_stop) while the third may only be paused. It tells its
//! partner `Out`, but its disk stays at `Leaving`. So only the partner's word lets it restart without the
//! third, and until that word is asked for, the partner may take the third back in alone.

use std::ops::{Index, IndexMut};
use std::time::Duration;

use worldkeep_schema::Moment;

use super::advice::DiskReports;
use super::consensus::Consensus;
use super::loss::DiskSummary;
use super::store::VoterStore;
use crate::context::Context;
use crate::participation::{AbsenceReport, Participation};
use crate::roster::Seat;
use crate::wire::{AbsenceVote, Message, Raft};
use crate::{VOTERS, VoterId};

/// What one run, from when it has passed the restart rule, keeps about another seat.
#[derive(Default)]
pub(super) struct Absence {
    /// Who has the seat, and since when this run has watched it.
    voter: Option<VoterId>,
    since: Moment,
    answered_at: Option<Moment>,
    /// When it last answered a query that was sent since this voter's last step.
    returned_at: Option<Moment>,
    /// Its link broke while it was still heard, which a pause does not bring about.
    has_ended: bool,
    /// When this voter last found it silent.
    missed_at: Option<Moment>,
    /// Drawn anew with each step. Zero until the watch begins.
    challenge: u64,
    /// What the partner last said, and when.
    heard: Option<(AbsenceVote, Moment)>,
    /// By the machine's own clock, in which a pause counts in full.
    vouches_until: Moment,
    next_message: Moment,
    /// On the primary: its term, and where its log ended when both were known to refuse the third.
    level: Option<(u64, u64)>,
    /// This run has the third `Out`, and its disk only `Leaving`.
    is_provisional: bool,
    /// Whether the partner has said so of itself. It is false, until the next step, once that has restarted.
    may_readmit: Option<bool>,
}

impl Absence {
    fn new(cx: &mut Context, voter: Option<VoterId>) -> Self {
        Self {
            voter,
            since: cx.now,
            challenge: cx.rng.u64(1..),
            ..Self::default()
        }
    }

    fn silent_for(&self, cx: &Context) -> Duration {
        cx.now.since(self.answered_at.unwrap_or(self.since))
    }

    /// An answer shows that messages pass both ways, which is what a restart would need.
    fn answered(&mut self, cx: &Context) {
        if self.missed_at > self.answered_at {
            // The partner may be about to act on the word that this voter finds the third silent.
            self.next_message = cx.now;
        }
        (self.answered_at, self.has_ended) = (Some(cx.now), false);
    }

    /// A link that breaks for silence does so only after a longer time.
    pub fn link_down(&mut self, cx: &Context) {
        self.has_ended |= self.silent_for(cx) < cx.tuning.link_outlives_pause();
    }

    pub fn hear(&mut self, cx: &Context, vote: AbsenceVote) {
        if self
            .heard
            .is_none_or(|(last, _)| last.challenge != vote.challenge)
        {
            self.next_message = cx.now;
        }
        if vote.participation.is_agreed() && vote.echo == self.challenge && vote.echo != 0 {
            self.vouches_until = Moment(vote.echoed_clock_micros) + cx.tuning.vouch_time;
        }
        self.heard = Some((vote, cx.now));
    }

    pub fn partner_restarted(&mut self) {
        self.may_readmit = Some(false);
    }

    fn participation(&self, store: &VoterStore, seat: Seat) -> Participation {
        match store.participations().of(seat) {
            Participation::Leaving if self.is_provisional => Participation::Out,
            stored => stored,
        }
    }

    fn recent_vote(&self, cx: &Context) -> Option<AbsenceVote> {
        let (vote, at) = self.heard?;
        cx.is_recent(Some(at), cx.tuning.absence_word_lasts())
            .then_some(vote)
    }

    fn is_partner_unsettled(&self, cx: &Context) -> bool {
        (self.recent_vote(cx))
            .is_some_and(|it| it.participation != Participation::In || it.finds_silent)
    }

    /// The partner's word, if it was given since this voter's last step.
    fn word(&self, cx: &Context) -> Option<AbsenceVote> {
        (self.recent_vote(cx)).filter(|vote| vote.echo == self.challenge)
    }

    /// Whether this voter is the primary, and both have synced all that the third could have helped
    /// to commit. A partner in a later term may have committed more with it.
    fn is_level(&mut self, lead: Option<Lead>, partners_term: u64) -> bool {
        let Some(lead) = lead.filter(|lead| lead.term == partners_term) else {
            return false;
        };
        self.level.take_if(|(term, _)| *term != lead.term);
        let (_, end) = *self.level.get_or_insert((lead.term, lead.end));
        lead.on_both >= end
    }
}

/// What a primary knows of its log and its partner's.
struct Lead {
    term: u64,
    end: u64,
    /// Up to here the log is committed, and the partner has synced it.
    on_both: u64,
}

impl Lead {
    fn of(consensus: &Consensus, store: &VoterStore, partner: Seat) -> Option<Self> {
        let raft_core = consensus.raft_core();
        Some(Self {
            term: consensus.primary()?.term,
            end: store.log.end().index,
            on_both: raft_core.commit().min(raft_core.matched(partner)),
        })
    }
}

impl VoterStore {
    /// The voter that this one's restart rule could do without, for one that is about to claim its seat.
    pub fn voter_that_is_out(&self) -> Option<VoterId> {
        let seat =
            Seat::all().find(|seat| self.participations().of(*seat) == Participation::Out)?;
        self.roster()?.voter(seat)
    }

    pub fn voter_done_without(&self) -> Option<VoterId> {
        self.voter_that_is_out().or(self.goes_on_without)
    }
}

#[derive(Default)]
pub(super) struct Absences([Absence; VOTERS]);

impl Index<Seat> for Absences {
    type Output = Absence;

    fn index(&self, seat: Seat) -> &Absence {
        &self.0[seat.0]
    }
}

impl IndexMut<Seat> for Absences {
    fn index_mut(&mut self, seat: Seat) -> &mut Absence {
        &mut self.0[seat.0]
    }
}

/// Reasons why a short silence is enough to put a voter out.
#[derive(Clone, Copy)]
pub(super) struct Urgency {
    /// This voter is [about to stop](super::clean_stop).
    pub is_stopping: bool,
    /// That voter's disk is [set aside](super::set_aside).
    pub set_aside: Option<VoterId>,
}

impl Absences {
    pub fn report(&self, cx: &Context, store: &VoterStore, is_checked: bool) -> AbsenceReport {
        let participations = store.participations();
        let mut out = Seat::all().filter(|seat| participations.of(*seat) == Participation::Out);
        AbsenceReport {
            participations,
            is_checked,
            vouches: out.any(|seat| cx.clock().now < self[seat].vouches_until),
        }
    }

    /// Whether both of the pair have this seat's voter out, or it has shown `since` then that it takes part.
    pub fn is_settled(
        &self,
        cx: &Context,
        store: &VoterStore,
        reports: &DiskReports,
        seat: Seat,
        since: Moment,
    ) -> bool {
        let absence = &self[seat];
        match absence.participation(store, seat) {
            Participation::In => {
                absence.answered_at > Some(since)
                    && absence.voter.is_some_and(|it| reports.is_checked(it))
                    && !absence.is_partner_unsettled(cx)
            }
            Participation::Out => {
                (absence.word(cx)).is_some_and(|it| it.participation == Participation::Out)
            }
            Participation::Leaving | Participation::Returning => false,
        }
    }

    /// The nonce for a routine query, by which its answer shows that it is not an old one.
    pub fn challenge_for(&self, store: &VoterStore, voter: VoterId) -> u64 {
        let seat = store.roster().and_then(|roster| roster.seat(voter));
        seat.map_or(0, |seat| self[seat].challenge)
    }

    /// Queries are rare, so going by their answers alone would put out a voter that is back at work.
    /// What counts here shows, as they do, that the sender hears this voter and that its disk syncs.
    pub fn note_presence(&mut self, cx: &Context, from: Seat, message: &Message) {
        let is_answer = match message {
            Message::Answer(_) => true,
            Message::Raft { message, .. } => matches!(message, Raft::Appended { .. }),
            Message::AbsenceVote(vote) => (self.0.iter())
                .any(|absence| absence.challenge != 0 && absence.challenge == vote.echo),
            _ => false,
        };
        let absence = &mut self[from];
        if is_answer {
            absence.answered(cx);
        }
        if matches!(message, Message::Answer(answer) if answer.nonce == absence.challenge) {
            absence.returned_at = Some(cx.now);
        }
    }

    pub fn track(
        &mut self,
        cx: &mut Context,
        store: &mut VoterStore,
        consensus: &Consensus,
        urgency: Urgency,
    ) {
        (consensus.seat().others())
            .for_each(|third| self.track_one(cx, store, consensus, urgency, third));
    }

    fn track_one(
        &mut self,
        cx: &mut Context,
        store: &mut VoterStore,
        consensus: &Consensus,
        urgency: Urgency,
        third: Seat,
    ) {
        let partner = consensus.seat().third(third);
        let voter_in = |seat| store.roster().and_then(|roster| roster.voter(seat));
        let (absent, Some(partner_id)) = (voter_in(third), voter_in(partner)) else {
            return;
        };
        let absence = &mut self[third];
        if absence.challenge == 0 || absence.voter != absent {
            *absence = Absence::new(cx, absent);
        }
        let participation = absence.participation(store, third);
        let is_gone = absence.has_ended || absence.silent_for(cx) >= cx.tuning.pause_max();
        let is_urgent = urgency.is_stopping && is_gone
            || absent.is_some() && absent == urgency.set_aside
            || store.goes_on_without.is_some_and(|it| absent == Some(it));
        let mut silence_max = cx.tuning.silence_max;
        if is_urgent || absence.recent_vote(cx).is_some_and(|it| it.is_urgent) {
            silence_max = silence_max.min(cx.tuning.urgent_silence_max());
        }
        // Two that exchange no Raft message can never be a pair, and would only cut the third off.
        let is_silent =
            absent.is_some() && absence.silent_for(cx) >= silence_max && !store.refuses(partner);
        let is_back = cx.is_recent(absence.returned_at, cx.tuning.absence_word_lasts());
        let word = absence.word(cx);
        let next = match (participation, word.map(|word| word.participation), word) {
            (Participation::In, Some(Participation::In | Participation::Leaving), Some(word))
                if is_silent && word.finds_silent =>
            {
                Participation::Leaving
            }
            (Participation::Out, ..) if is_back && absence.may_readmit == Some(true) => {
                Participation::In
            }
            // It cannot get in without the partner, whose restart would only come to need it.
            (Participation::Leaving | Participation::Out, Some(_), _) if is_back => {
                Participation::Returning
            }
            (Participation::Leaving | Participation::Out, Some(Participation::Returning), _) => {
                Participation::Returning
            }
            (Participation::Out, Some(Participation::In), _) => Participation::Returning,
            (Participation::Leaving, Some(Participation::In), Some(word)) if !word.finds_silent => {
                Participation::Returning
            }
            (Participation::Leaving, Some(Participation::Out), _) => Participation::Out,
            (Participation::Leaving, Some(Participation::Leaving), Some(word))
                if absence.is_level(Lead::of(consensus, store, partner), word.term) =>
            {
                Participation::Out
            }
            (Participation::Returning, Some(Participation::In), _) => Participation::In,
            // The primary goes last, so the third serves only once both have let it in.
            (Participation::Returning, Some(Participation::Returning), _)
                if consensus.primary().is_none() =>
            {
                Participation::In
            }
            _ => participation,
        };
        if next != participation {
            match (next, absent) {
                (Participation::Out, Some(voter)) => {
                    tracing::warn!("{voter} is out until it answers")
                }
                (Participation::In, Some(voter)) => tracing::info!("{voter} takes part again"),
                _ => {}
            }
            // A partner that stops too could take nobody back in.
            absence.is_provisional = next == Participation::Out
                && urgency.is_stopping
                && !absence.has_ended
                && word.is_some_and(|it| !it.is_urgent);
            absence.may_readmit = None;
            if !absence.is_provisional {
                store.set_participation(cx, third, next);
            }
            (absence.challenge, absence.level) = (cx.rng.u64(1..), None);
            (absence.returned_at, absence.next_message) = (None, cx.now);
        }
        if next == Participation::Out && word.is_some_and(|it| it.is_provisional) {
            absence.may_readmit.get_or_insert(true);
        }
        let is_asked = absence.is_partner_unsettled(cx);
        // Word of a silence counts for a while, so its end is told for as long.
        absence.missed_at = is_silent.then_some(cx.now).or(absence.missed_at);
        let was_missed = cx.is_recent(absence.missed_at, cx.tuning.absence_word_lasts());
        if (next != Participation::In || was_missed || is_asked)
            && store.is_lineage_synced()
            && cx.tick(&mut absence.next_message, cx.tuning.election_timeout)
        {
            let vote = AbsenceVote {
                participation: next,
                finds_silent: is_silent,
                is_urgent,
                term: store.term(),
                challenge: absence.challenge,
                echo: absence.heard.map_or(0, |(vote, _)| vote.challenge),
                clock_micros: cx.clock().now.0,
                echoed_clock_micros: absence.heard.map_or(0, |(vote, _)| vote.clock_micros),
                is_provisional: absence.is_provisional,
            };
            cx.send(partner_id, Message::AbsenceVote(vote));
        }
    }
}

impl AbsenceReport {
    /// Whether the restart rule can do without `third`, given that `partner` says this.
    ///
    /// One of the two disks may be old, and have the third out though it has returned since. So it
    /// takes a partner that has been checked, or both disks. A configuration that has moved on shows
    /// both disks to be old. The third must also be known not to have stood in for the partner.
    pub(super) fn excuses(
        self,
        third: Seat,
        store: &VoterStore,
        partner: &DiskSummary,
        is_partner_configured: bool,
    ) -> bool {
        let absent = store.roster().and_then(|roster| roster.voter(third));
        let has_consent = absent.is_some() && absent == store.goes_on_without;
        // Both of a pair sync every commit, and a stand-in leaves entries past the partner's log.
        let (end, lost_through) = (store.log.end(), store.lost_through());
        let is_current = end.max(lost_through) >= partner.committed && lost_through <= partner.end;
        let own = store.participations().of(third);
        let is_trusted = match self.is_checked {
            true => self.vouches || has_consent || is_current && own.is_agreed(),
            false => {
                (is_current || has_consent) && own == Participation::Out && is_partner_configured
            }
        };
        self.participations.of(third) == Participation::Out && is_trusted
    }

    /// The participation that a voter takes for `third` when it has checked its log against all.
    pub fn inherited(self, third: Seat) -> Participation {
        match self.participations.of(third) {
            Participation::In => Participation::In,
            Participation::Leaving | Participation::Out | Participation::Returning => {
                Participation::Returning
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_primary_is_not_level_with_a_partner_that_has_reached_a_later_term() {
        let (term, end, on_both) = (3, 10, 10);
        let is_level =
            |theirs| Absence::default().is_level(Some(Lead { term, end, on_both }), theirs);
        assert!(is_level(term) && !is_level(term + 1));
    }
}
