//! The small interface behind which raft-rs sits.
//!
//! The library decides votes, appends and commits. It is never ticked, so its one source of
//! randomness goes unused; it is never given a proposal to forward or a snapshot; its members change only
//! from one to three; and it keeps no entries, since each call ends by moving them to the [`VoterStore`].

use std::time::Duration;

use bytes::Bytes;
use raft::eraftpb::{self, ConfChangeType, ConfState, HardState, MessageType, Snapshot};
use raft::{GetEntriesContext, RaftState, StateRole, StorageError};
use worldkeep_log::{Entry, Position};

use super::raft_messages::{
    OutgoingRaft, from_raft_entry, from_raft_message, raft_id, to_raft_entry, to_raft_message,
};
use super::store::VoterStore;
use crate::context::Context;
use crate::log::{LogRead, ReplicaLog};
use crate::roster::Seat;
use crate::term::draw_term_after;
use crate::wire::Raft;

/// The library compares `election_elapsed` with this to see whether a primary's lease holds.
const LEASE_TICKS: usize = 2;
/// A busy primary sends so many in half a second.
const SMALL_MESSAGES_MAX: usize = 1024;
/// A standby whose syncs are quicker never has a window of messages waiting for one.
const SLOW_SYNC: Duration = Duration::from_millis(8);

fn full_messages_max(cx: &Context) -> usize {
    (cx.tuning.window_bytes / cx.tuning.entry_bytes_max).clamp(2, 256)
}

pub(super) struct RaftCore {
    /// Its storage is the store's log during a call, and an empty one otherwise.
    raft: raft::Raft<ReplicaLog>,
}

impl RaftCore {
    pub fn new(cx: &Context, store: &mut VoterStore, seat: Seat, commit: u64) -> Self {
        let config = raft::Config {
            election_tick: LEASE_TICKS,
            heartbeat_tick: 1,
            max_size_per_msg: cx.tuning.entry_bytes_max as u64,
            max_inflight_msgs: full_messages_max(cx),
            check_quorum: true,
            pre_vote: true,
            skip_bcast_commit: true,
            ..raft::Config::new(raft_id(seat))
        };
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        let log = std::mem::take(&mut store.log);
        let mut raft = raft::Raft::new(&config, log, &logger).expect("the configuration is valid");
        raft.load_state(&HardState {
            term: store.term(),
            vote: store.vote(),
            commit,
            ..Default::default()
        });
        raft.raft_log.persisted = store.synced_index();
        for other in seat.others().filter(|_| store.is_sole_voter()) {
            change_members(&mut raft, ConfChangeType::RemoveNode, other);
        }
        raft.enable_group_commit(true);
        assign_commit_groups(&mut raft);
        store.log = std::mem::take(raft.mut_store());
        Self { raft }
    }

    /// Whether a commit needs only this voter's disk.
    pub fn is_alone(&self) -> bool {
        self.raft.prs().is_singleton()
    }

    /// For a world's only voter, which has the first seat.
    pub fn add_standbys(&mut self, cx: &mut Context, store: &mut VoterStore) {
        self.call(cx, store, |raft| {
            (Seat(0).others()).for_each(|seat| change_members(raft, ConfChangeType::AddNode, seat));
            assign_commit_groups(raft);
        });
    }

    /// Lends the log to the library for `action`, then writes what it changed.
    fn call(
        &mut self,
        cx: &mut Context,
        store: &mut VoterStore,
        action: impl FnOnce(&mut raft::Raft<ReplicaLog>),
    ) {
        std::mem::swap(self.raft.mut_store(), &mut store.log);
        // Before an election the library would read all unapplied entries, for changes of members.
        self.raft.raft_log.applied = self.raft.raft_log.committed;
        let term_before = self.raft.term;
        action(&mut self.raft);
        if self.raft.state == StateRole::Candidate && self.raft.term != term_before {
            self.redraw_term(cx);
        }
        std::mem::swap(self.raft.mut_store(), &mut store.log);

        store.set_vote(cx, self.raft.term, self.raft.vote);
        let entries: Vec<_> = self
            .raft
            .raft_log
            .unstable_entries()
            .iter()
            .map(from_raft_entry)
            .collect();
        if let Some(last) = entries.last() {
            self.raft
                .raft_log
                .stable_entries(last.position.index, last.position.term);
            store.append(cx, entries);
        }
    }

    /// The library stands in the next higher term, which so far only its requests for votes name.
    fn redraw_term(&mut self, cx: &mut Context) {
        let next = self.raft.term;
        let drawn = draw_term_after(next - 1, &mut cx.rng);
        self.raft.term = drawn;
        for message in &mut self.raft.msgs {
            if (message.msg_type, message.term) == (MessageType::MsgRequestVote, next) {
                message.term = drawn;
            }
        }
    }

    fn step(&mut self, cx: &mut Context, store: &mut VoterStore, message: eraftpb::Message) {
        self.call(cx, store, |raft| {
            raft.step(message).expect("only proposals are ever refused")
        });
    }

    pub fn role(&self) -> StateRole {
        self.raft.state
    }

    pub fn commit(&self) -> u64 {
        self.raft.raft_log.committed
    }

    /// How far a standby is known to have synced the primary's log.
    pub fn matched(&self, seat: Seat) -> u64 {
        self.progress(seat).matched
    }

    /// The index of the next entry to send to a standby.
    pub fn next_index(&self, seat: Seat) -> u64 {
        self.progress(seat).next_idx
    }

    /// The seat has passed to a machine that has acknowledged nothing.
    pub fn forget(&mut self, store: &VoterStore, seat: Seat) {
        let progress = self.raft.mut_prs().get_mut(raft_id(seat));
        let progress = progress.expect("the seats never change");
        progress.become_probe();
        (progress.matched, progress.next_idx) = (0, store.log.end().index + 1);
    }

    fn progress(&self, seat: Seat) -> &raft::Progress {
        self.raft
            .prs()
            .get(raft_id(seat))
            .expect("the seats never change")
    }

    /// `lease_holds`: a primary was heard lately, so a request for votes is to be ignored.
    pub fn receive(
        &mut self,
        cx: &mut Context,
        store: &mut VoterStore,
        from: Seat,
        incoming: (u64, &Raft, Vec<Entry>),
        lease_holds: bool,
    ) {
        let (term, message, entries) = incoming;
        let Some(mut message) = to_raft_message(message, entries) else {
            return;
        };
        (message.from, message.to, message.term) = (raft_id(from), self.raft.id, term);
        self.raft.election_elapsed = if lease_holds { 0 } else { LEASE_TICKS };
        self.step(cx, store, message);
    }

    /// Moves the commit index up to a position that is known to be committed, if the log holds it.
    pub fn learn_commit(&mut self, log: &ReplicaLog, commit: Position) {
        if self.role() != StateRole::Leader && log.holds(commit) {
            self.raft.raft_log.committed = self.commit().max(commit.index);
        }
    }

    pub fn campaign(&mut self, cx: &mut Context, store: &mut VoterStore) {
        self.step(
            cx,
            store,
            eraftpb::Message {
                msg_type: MessageType::MsgHup,
                ..Default::default()
            },
        );
    }

    /// For a world's only voter. A campaign would end within one call, before its term was drawn.
    pub fn lead_alone(&mut self, cx: &mut Context, store: &mut VoterStore) {
        self.call(cx, store, |raft| raft.become_candidate());
        self.call(cx, store, |raft| raft.become_leader());
    }

    pub fn step_down(&mut self, cx: &mut Context, store: &mut VoterStore) {
        self.call(cx, store, |raft| {
            raft.become_follower(raft.term, raft::INVALID_ID)
        });
    }

    pub fn note_synced(&mut self, cx: &mut Context, store: &mut VoterStore) {
        if let Some(synced) = store.log.position(store.synced_index()) {
            self.call(cx, store, |raft| {
                raft.on_persist_entries(synced.index, synced.term)
            });
        }
    }

    pub fn append(&mut self, cx: &mut Context, store: &mut VoterStore, kind: u8, data: Bytes) {
        assert_eq!(self.role(), StateRole::Leader, "only a primary appends");
        let entry = to_raft_entry(Entry {
            position: Position::default(),
            kind,
            data,
        });
        self.call(cx, store, |raft| {
            assert!(raft.append_entry(&mut [entry]), "no limit is set")
        });
    }

    /// The library's window counts messages, as if each were full. A standby with a slow disk would then
    /// get small entries only after each `sync`, and be late with commits that the other has made durable.
    pub fn size_window(&mut self, cx: &Context, log: &ReplicaLog, to: Seat, sync: Duration) {
        let is_wide =
            sync >= SLOW_SYNC && log.is_short_after(self.matched(to), cx.tuning.window_bytes / 4);
        let messages = match is_wide {
            true => SMALL_MESSAGES_MAX,
            false => full_messages_max(cx),
        };
        self.raft.adjust_max_inflight_msgs(raft_id(to), messages);
    }

    /// Sends a standby as much of the log as its window takes.
    pub fn replicate(&mut self, cx: &mut Context, store: &mut VoterStore, to: Seat) {
        while !self.progress(to).is_paused() && self.next_index(to) <= store.log.end().index {
            let queued = self.raft.msgs.len();
            self.call(cx, store, |raft| raft.send_append(raft_id(to)));
            if self.raft.msgs.len() == queued {
                break;
            }
        }
    }

    /// `nonce` goes into requests for votes and into votes.
    pub fn take_outgoing(&mut self, nonce: u64) -> Vec<OutgoingRaft> {
        self.raft
            .msgs
            .drain(..)
            .filter_map(|message| from_raft_message(message, nonce))
            .collect()
    }
}

fn change_members(raft: &mut raft::Raft<ReplicaLog>, change_type: ConfChangeType, seat: Seat) {
    let single = eraftpb::ConfChangeSingle {
        change_type,
        node_id: raft_id(seat),
        ..Default::default()
    };
    let change = eraftpb::ConfChangeV2 {
        changes: vec![single].into(),
        ..Default::default()
    };
    (raft.apply_conf_change(&change)).expect("this voter stays");
}

/// A commit needs two groups, so two standbys cannot make one without the primary's sync.
fn assign_commit_groups(raft: &mut raft::Raft<ReplicaLog>) {
    let group = |id| if id == raft.id { 1 } else { 2 };
    let groups = Vec::from_iter(Seat::all().map(raft_id).map(|id| (id, group(id))));
    raft.assign_commit_groups(&groups);
}

impl raft::Storage for ReplicaLog {
    fn initial_state(&self) -> raft::Result<RaftState> {
        let conf_state = ConfState {
            voters: Seat::all().map(raft_id).collect(),
            ..Default::default()
        };
        Ok(RaftState::new(HardState::default(), conf_state))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        match self.read(
            low,
            high - 1,
            max_size.into().map_or(usize::MAX, |bytes| bytes as usize),
        ) {
            LogRead::Entries(entries) => Ok(entries.into_iter().map(to_raft_entry).collect()),
            LogRead::Later => Err(StorageError::LogTemporarilyUnavailable.into()),
            LogRead::Pruned => Err(StorageError::Compacted.into()),
        }
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        self.position(index)
            .map(|position| position.term)
            .ok_or(StorageError::Compacted.into())
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base().index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.end().index)
    }

    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        Err(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}

#[cfg(test)]
mod tests {
    use worldkeep_log::Recovered;

    use super::*;
    use crate::wire_position::WirePosition;
    use crate::{Config, VoterId};

    /// raft-rs 0.7.0 then sends entries again that the standby has acknowledged.
    #[test]
    fn a_late_rejection_takes_back_no_commit_and_costs_one_answer() {
        let cx = &mut Context::new(&Config::new(1, Vec::new()));
        let store = &mut VoterStore::open(cx, VoterId(1), false, &Recovered::default()).unwrap();
        let mut raft_core = RaftCore::new(cx, store, Seat(0), 0);
        raft_core.call(cx, store, |raft| {
            raft.become_candidate();
            raft.become_leader();
        });
        (0..19).for_each(|_| raft_core.append(cx, store, 0, Bytes::new()));
        store.flush(cx);
        store.synced(cx, u64::MAX);
        raft_core.note_synced(cx, store);

        let (standby, term) = (Seat(1), store.term());
        let mut hear = |message| {
            raft_core.receive(cx, store, standby, (term, &message, Vec::new()), true);
            (raft_core.commit(), raft_core.next_index(standby))
        };
        let rejected = |index, held| Raft::Rejected {
            index,
            hint: WirePosition(Position { term, index: held }),
        };
        hear(Raft::Appended { index: 10 });
        assert_eq!(hear(rejected(15, 10)), (10, 11));
        assert_eq!(hear(rejected(10, 5)), (10, 6));
        assert_eq!(hear(Raft::Appended { index: 20 }), (20, 21));
    }
}
