//! Sends Raft's messages, and holds those that promise something until the disk has it.

use std::collections::VecDeque;

use super::raft_messages::OutgoingRaft;
use super::seat_change::is_barred;
use super::store::{SyncTicket, VoterStore};
use crate::batch::ROSTER;
use crate::context::Context;
use crate::wire::{Message, Payload, Raft, VoteRound};

#[derive(Default)]
pub(super) struct RaftOutbox {
    held: VecDeque<(SyncTicket, OutgoingRaft)>,
}

impl RaftOutbox {
    pub fn post(&mut self, cx: &mut Context, store: &VoterStore, outgoing: OutgoingRaft) {
        if !is_promise(&outgoing.message) && !has_unsynced_roster(store, &outgoing) {
            return send(cx, store, outgoing);
        }
        let ticket = store.ticket();
        // While the disk is stuck, the primary's probes would pile up acknowledgements.
        self.held.pop_back_if(|(held_for, earlier)| {
            *held_for == ticket && supersedes(&outgoing, earlier)
        });
        self.held.push_back((ticket, outgoing));
    }

    pub fn send_synced(&mut self, cx: &mut Context, store: &VoterStore) {
        while let Some((_, outgoing)) = self
            .held
            .pop_front_if(|(ticket, _)| store.is_synced(*ticket))
        {
            let next = self
                .held
                .front()
                .filter(|(ticket, _)| store.is_synced(*ticket));
            let is_needless = next.is_some_and(|(_, next)| supersedes(next, &outgoing));
            // An acknowledgement of an earlier term may be for entries that were replaced since.
            if outgoing.term == store.term() && !is_needless {
                send(cx, store, outgoing);
            }
        }
    }
}

fn is_promise(message: &Raft) -> bool {
    match *message {
        Raft::Appended { .. } => true,
        Raft::Solicit { round, .. } => round != VoteRound::PreVote,
        Raft::Vote {
            pre_vote, granted, ..
        } => granted && !pre_vote,
        _ => false,
    }
}

/// A roster commits only on the two voters that stay. If this disk failed to sync one that the other
/// had been sent, the two standbys could not go on.
fn has_unsynced_roster(store: &VoterStore, outgoing: &OutgoingRaft) -> bool {
    (outgoing.entries.iter())
        .any(|it| it.kind == ROSTER && it.position.index > store.synced_index())
}

fn supersedes(later: &OutgoingRaft, earlier: &OutgoingRaft) -> bool {
    match (&later.message, &earlier.message) {
        (Raft::Appended { index: new }, Raft::Appended { index: old }) => {
            (later.to, later.term) == (earlier.to, earlier.term) && new >= old
        }
        _ => false,
    }
}

fn send(cx: &mut Context, store: &VoterStore, outgoing: OutgoingRaft) {
    let OutgoingRaft {
        to,
        term,
        message,
        entries,
    } = outgoing;
    let is_past_its_seat =
        matches!(message, Raft::Append { .. } | Raft::Synced { .. }) && is_barred(store, to);
    if let Some(voter) = store.roster().and_then(|roster| roster.voter(to))
        && !store.refuses(to)
        && !is_past_its_seat
    {
        cx.send_with(
            voter,
            Message::Raft { term, message },
            Payload::Entries(&entries),
        );
    }
}
