//! The restart rule. An old copy of a disk looks like a good one, so after every start a voter
//! neither votes, stands, acknowledges nor serves until it has done this:
//!
//! 1. Ask the other voters, with a fresh nonce, for their term and log end.
//! 2. Sync the highest term, its own included, with that term's vote spent.
//! 3. If its log ends below the best answer, copy and sync a log that is at least that good.
//!
//! Anything that it acknowledged before, a voter that answered still has; any term that it voted
//! in, one of them has reached. That needs one of them to be a voter still, so the configuration
//! has a say where the disk may be from before both were replaced.

use bytes::Bytes;
use worldkeep_log::{Entry, Position};
use worldkeep_schema::{DecodeError, Moment};

use super::checkpoints::Checkpoints;
use super::store::{Store, VOTE_SPENT};
use crate::VoterId;
use crate::context::Context;
use crate::roster::{Contacts, Roster};
use crate::wire::{self, Answer, Copied, Message, Place, Supply};

pub(super) struct Recovery {
    nonce: u64,
    /// The roster under which the answers were asked for.
    roster: Option<Roster>,
    next_ask: Moment,
    step: Step,
    /// Whether the last full set of answers showed that no voter holds a world.
    nobody_has_a_world: bool,
}

enum Step {
    Asking { answers: Vec<(VoterId, Answer)> },
    Copying(Copying),
    Syncing,
}

struct Copying {
    source: VoterId,
    best: Position,
    /// A position in this log that the source is thought to hold.
    after: Position,
    progress_at: Moment,
    awaits_checkpoint: bool,
    /// Whether the last request was answered in full. One that is repeated asks for little, or its
    /// answers would pile up on a slow link.
    is_answered: bool,
}

impl Recovery {
    pub fn new(cx: &mut Context, store: &Store) -> Self {
        Self {
            nonce: cx.rng.u64(1..),
            roster: store.roster().cloned(),
            next_ask: cx.now,
            step: Step::Asking {
                answers: Vec::new(),
            },
            nobody_has_a_world: false,
        }
    }

    fn ask_again(&mut self, cx: &mut Context, store: &Store) {
        *self = Self {
            next_ask: self.next_ask,
            ..Self::new(cx, store)
        };
    }

    pub fn nobody_has_a_world(&self) -> bool {
        self.nobody_has_a_world
    }

    pub fn link_up(&mut self, cx: &Context) {
        self.next_ask = cx.now;
    }

    pub fn answered(&mut self, from: VoterId, answer: Answer) {
        // An answer counts only if the voter had shut out whomever this one has.
        if let Step::Asking { answers } = &mut self.step
            && answer.nonce == self.nonce
            && (answer.roster.is_none() || answer.roster == self.roster)
            && answers.iter().all(|(voter, _)| *voter != from)
        {
            answers.push((from, answer));
        }
    }

    fn unanswered(&self, store: &Store, contacts: &Contacts) -> Vec<VoterId> {
        let Step::Asking { answers } = &self.step else {
            return Vec::new();
        };
        let others = contacts
            .members()
            .iter()
            .map(|member| member.id)
            .filter(|id| *id != store.id());
        others
            .filter(|id| answers.iter().all(|(voter, _)| voter != id))
            .collect()
    }

    /// Returns whether the rule has been followed to its end.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        store: &mut Store,
        checkpoints: &Checkpoints,
        contacts: &Contacts,
    ) -> bool {
        if self.roster.as_ref() != store.roster() {
            *self = Self::new(cx, store);
        }
        if let Step::Asking { .. } = self.step {
            self.ask(cx, store, contacts);
        }
        if let Step::Copying(_) = self.step {
            self.copy(cx, store, checkpoints);
        }
        matches!(self.step, Step::Syncing) && store.is_all_synced()
    }

    fn ask(&mut self, cx: &mut Context, store: &mut Store, contacts: &Contacts) {
        let unanswered = self.unanswered(store, contacts);
        if unanswered.is_empty() && successors(store, contacts).is_empty() {
            return self.conclude(cx, store);
        }
        if cx.tick(&mut self.next_ask, cx.tuning.heartbeat) {
            for voter in unanswered {
                cx.send(
                    voter,
                    Message::Query {
                        nonce: self.nonce,
                        roster: self.roster.clone(),
                    },
                );
            }
        }
    }

    fn conclude(&mut self, cx: &mut Context, store: &mut Store) {
        let Step::Asking { answers } = &self.step else {
            return;
        };
        let has_seat = store
            .roster()
            .is_some_and(|roster| roster.seat(store.id()).is_some());
        let best = answers
            .iter()
            .map(|(voter, answer)| (answer.end.0, *voter))
            .max();
        let Some((best, source)) =
            best.filter(|(best, _)| has_seat && store.log.end().max(*best).index > 0)
        else {
            self.ask_again(cx, store);
            self.nobody_has_a_world = store.roster().is_none();
            return;
        };
        let term = answers
            .iter()
            .map(|(_, answer)| answer.term)
            .fold(store.term(), u64::max);
        store.set_vote(cx, term, VOTE_SPENT);
        self.next_ask = cx.now;
        let after = store.log.end();
        self.step = Step::Copying(Copying {
            source,
            best,
            after,
            progress_at: cx.now,
            awaits_checkpoint: false,
            is_answered: false,
        });
    }

    fn copy(&mut self, cx: &mut Context, store: &Store, checkpoints: &Checkpoints) {
        let Step::Copying(copying) = &mut self.step else {
            return;
        };
        if checkpoints.is_receiving() || store.log.is_congested(&cx.tuning) {
            copying.progress_at = cx.now;
            return;
        }
        if std::mem::take(&mut copying.awaits_checkpoint) {
            copying.after = store.log.end();
            self.next_ask = cx.now;
        }
        if store.log.end() >= copying.best {
            self.step = Step::Syncing;
        } else if cx.now.since(copying.progress_at) > 2 * cx.tuning.patience() {
            self.ask_again(cx, store);
        } else if cx.tick(&mut self.next_ask, cx.tuning.election_timeout) {
            cx.send(
                copying.source,
                Message::Copy {
                    nonce: self.nonce,
                    after: Place(copying.after),
                    wants_window: std::mem::take(&mut copying.is_answered),
                },
            );
        }
    }

    pub fn copied(
        &mut self,
        cx: &mut Context,
        store: &mut Store,
        checkpoints: &mut Checkpoints,
        copied: Copied,
        payload: &Bytes,
    ) -> Result<(), DecodeError> {
        let Step::Copying(copying) = &mut self.step else {
            return Ok(());
        };
        let expected = copied.nonce == self.nonce && copied.after.0 == copying.after;
        if !expected || checkpoints.is_receiving() || !store.log.holds(copying.after) {
            return Ok(());
        }
        let entries = wire::decode_entries(payload, copying.after, copied.term)?;
        store.adopt_term(cx, copied.term);
        // The source's own log can be cut short under it, by a power cut or a new primary.
        if copied.end.0 >= copying.best
            && copying.take(cx, store, checkpoints, copied.supply, entries)
        {
            copying.progress_at = cx.now;
            copying.is_answered = copied.is_last;
            self.next_ask = match copied.is_last {
                true => cx.now,
                false => cx.now + cx.tuning.election_timeout,
            };
        } else {
            self.ask_again(cx, store);
        }
        Ok(())
    }

    pub fn waiting_for(&self, store: &Store, contacts: &Contacts) -> String {
        let names = |voters: Vec<VoterId>| Vec::from_iter(voters.iter().map(VoterId::to_string));
        let unanswered = names(self.unanswered(store, contacts));
        let successors = names(successors(store, contacts));
        match &self.step {
            _ if self.nobody_has_a_world => crate::Status::FOUNDING.into(),
            _ if store
                .roster()
                .is_some_and(|roster| roster.seat(store.id()).is_none()) =>
            {
                "the command that gives this voter a seat".into()
            }
            Step::Asking { .. } if !successors.is_empty() => format!(
                "word from {}: its configuration lists them, but its disk only earlier voters",
                successors.join(" or ")
            ),
            Step::Asking { .. } => format!(
                "an answer from {}; if a voter is gone for good, remove it",
                unanswered.join(" and ")
            ),
            Step::Copying(Copying {
                source,
                best,
                after,
                ..
            }) => {
                format!(
                    "the log of {source}: at entry {} of {}",
                    after.index, best.index
                )
            }
            Step::Syncing => "its disk".into(),
        }
    }
}

/// The voters that, by the configuration, have taken the place of all that the disk knows. Those
/// may be running again, and know no better. The successors have higher ids, so they will dial.
pub(super) fn successors(store: &Store, contacts: &Contacts) -> Vec<VoterId> {
    let Some(roster) = store.roster() else {
        return Vec::new();
    };
    let configured = contacts.configured().iter().map(|member| member.id);
    let others = configured.filter(|id| *id != store.id());
    if others.clone().any(|id| roster.seat(id).is_some()) {
        return Vec::new();
    }
    others.filter(|id| *id > roster.highest_id()).collect()
}

impl Copying {
    /// Returns whether the source is still of use.
    fn take(
        &mut self,
        cx: &mut Context,
        store: &mut Store,
        checkpoints: &mut Checkpoints,
        supply: Supply,
        mut entries: Vec<Entry>,
    ) -> bool {
        let committed = checkpoints.position().unwrap_or_default();
        let after = match supply {
            Supply::Entries => {
                let Some(last) = entries.last().map(|entry| entry.position) else {
                    return false;
                };
                entries.retain(|entry| !store.log.holds(entry.position));
                if entries
                    .first()
                    .is_some_and(|first| first.position.index <= committed.index)
                {
                    return false;
                }
                store.append(cx, entries);
                last
            }
            Supply::Mismatch(hint) => store.log.last_possible_match(hint.0).unwrap_or(committed),
            Supply::Checkpoint(manifest) if store.log.covers(manifest.position.0) => {
                manifest.position.0.max(committed)
            }
            Supply::Checkpoint(manifest) => {
                checkpoints.receive(cx, store, self.source, manifest);
                self.awaits_checkpoint = true;
                return true;
            }
        };
        std::mem::replace(&mut self.after, after) != after
    }
}
