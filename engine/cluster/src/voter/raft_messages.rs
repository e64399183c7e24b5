//! Converts between our messages and entries and those of raft-rs.

use bytes::Bytes;
use raft::eraftpb::{self, MessageType};
use worldkeep_log::{Entry, Position};

use crate::batch::TERM_START;
use crate::roster::Seat;
use crate::wire::{Raft, VoteRound};
use crate::wire_position::WirePosition;

/// A message for the voter in another seat.
pub(super) struct OutgoingRaft {
    pub to: Seat,
    pub term: u64,
    pub message: Raft,
    pub entries: Vec<Entry>,
}

impl OutgoingRaft {
    pub fn plain(to: Seat, term: u64, message: Raft) -> Self {
        Self {
            to,
            term,
            message,
            entries: Vec::new(),
        }
    }
}

pub(super) fn raft_id(seat: Seat) -> u64 {
    seat.0 as u64 + 1
}

fn seat_of(raft_id: u64) -> Option<Seat> {
    raft_id.checked_sub(1).map(|seat| Seat(seat as usize))
}

pub(super) fn to_raft_entry(entry: Entry) -> eraftpb::Entry {
    static KINDS: [u8; 256] = {
        let (mut kinds, mut kind) = ([0; 256], 0);
        while kind < kinds.len() {
            kinds[kind] = kind as u8;
            kind += 1;
        }
        kinds
    };
    let Position { term, index } = entry.position;
    let context = Bytes::from_static(std::slice::from_ref(&KINDS[usize::from(entry.kind)]));
    eraftpb::Entry {
        term,
        index,
        data: entry.data,
        context,
        ..Default::default()
    }
}

pub(super) fn from_raft_entry(entry: &eraftpb::Entry) -> Entry {
    Entry {
        position: Position {
            term: entry.term,
            index: entry.index,
        },
        kind: entry.context.first().copied().unwrap_or(TERM_START),
        data: entry.data.clone(),
    }
}

pub(super) fn to_raft_message(message: &Raft, entries: Vec<Entry>) -> Option<eraftpb::Message> {
    use MessageType::*;
    let plain = |msg_type| eraftpb::Message {
        msg_type,
        ..Default::default()
    };
    let at = |msg_type, WirePosition(place)| eraftpb::Message {
        log_term: place.term,
        index: place.index,
        ..plain(msg_type)
    };
    Some(match *message {
        Raft::Append { after, commit } => {
            let entries = entries.into_iter().map(to_raft_entry).collect();
            eraftpb::Message {
                commit,
                entries,
                ..at(MsgAppend, after)
            }
        }
        // A probe at the start of the log, which a standby that has come that far accepts.
        Raft::Behind { base, .. } => eraftpb::Message {
            commit: base.0.index,
            ..at(MsgAppend, base)
        },
        Raft::Appended { index } => eraftpb::Message {
            index,
            ..plain(MsgAppendResponse)
        },
        Raft::Rejected { index, hint } => eraftpb::Message {
            index,
            reject: true,
            reject_hint: hint.0.index,
            ..at(MsgAppendResponse, hint)
        },
        Raft::Commit(_) | Raft::Synced { .. } => return None,
        // Without a commit index, which the library would trust even beyond the end of its log.
        Raft::Heartbeat { .. } => plain(MsgHeartbeat),
        Raft::Alive { .. } => plain(MsgHeartbeatResponse),
        Raft::Solicit {
            round: VoteRound::PreVote,
            end,
            ..
        } => at(MsgRequestPreVote, end),
        Raft::Solicit {
            round: VoteRound::Vote,
            end,
            ..
        } => at(MsgRequestVote, end),
        Raft::Solicit {
            round: VoteRound::HandOver,
            end,
            ..
        } => eraftpb::Message {
            context: raft::CAMPAIGN_TRANSFER.into(),
            ..at(MsgRequestVote, end)
        },
        Raft::Vote {
            pre_vote, granted, ..
        } => {
            let msg_type = if pre_vote {
                MsgRequestPreVoteResponse
            } else {
                MsgRequestVoteResponse
            };
            eraftpb::Message {
                reject: !granted,
                ..plain(msg_type)
            }
        }
        Raft::TakeOver => plain(MsgTimeoutNow),
    })
}

pub(super) fn from_raft_message(raft: eraftpb::Message, nonce: u64) -> Option<OutgoingRaft> {
    use MessageType::*;
    let place = |index| {
        WirePosition(if raft.log_term == 0 {
            Position::default()
        } else {
            Position {
                term: raft.log_term,
                index,
            }
        })
    };
    let solicit = |round| Raft::Solicit {
        round,
        nonce,
        end: place(raft.index),
    };
    let message = match raft.msg_type {
        // The library reports term 0 for a pruned entry; the standby is sent `Behind` instead.
        MsgAppend if raft.log_term == 0 => return None,
        MsgAppend => Raft::Append {
            after: place(raft.index),
            commit: raft.commit,
        },
        MsgAppendResponse if raft.reject => Raft::Rejected {
            index: raft.index,
            hint: place(raft.reject_hint),
        },
        MsgAppendResponse => Raft::Appended { index: raft.index },
        MsgHeartbeatResponse => Raft::Alive {
            health: Default::default(),
            challenge: 0,
        },
        MsgRequestPreVote => solicit(VoteRound::PreVote),
        MsgRequestVote if raft.context.is_empty() => solicit(VoteRound::Vote),
        MsgRequestVote => solicit(VoteRound::HandOver),
        MsgRequestPreVoteResponse => Raft::Vote {
            pre_vote: true,
            nonce,
            granted: !raft.reject,
        },
        MsgRequestVoteResponse => Raft::Vote {
            pre_vote: false,
            nonce,
            granted: !raft.reject,
        },
        other => unreachable!("nothing makes the library send {other:?}"),
    };
    let entries = raft.entries.iter().map(from_raft_entry).collect();
    Some(OutgoingRaft {
        to: seat_of(raft.to)?,
        term: raft.term,
        message,
        entries,
    })
}
