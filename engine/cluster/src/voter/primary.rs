//! What a voter does during a term that it has won.
//!
//! The writer is told to lead at most once in a term, and only after the term's first entry was
//! released. So a proposal of this term was made on top of exactly the log that precedes it.

use std::collections::VecDeque;

use bytes::Bytes;
use worldkeep_log::Position;
use worldkeep_schema::Moment;

use super::commit_times::CommitTimes;
use super::raft_core::RaftCore;
use super::resends::Resends;
use super::seat_change::SeatChange;
use super::store::VoterStore;
use crate::batch::EntryPacker;
use crate::context::Context;
use crate::pace::{INTERVAL_MIN, Pace};
use crate::roster::Seat;
use crate::wire::{Health, Raft};
use crate::wire_position::WirePosition;
use crate::{Effect, VOTERS};

pub(super) struct Primary {
    pub term: u64,
    seat: Seat,
    /// The index of the term's first entry.
    first_index: u64,
    elected_at: Moment,
    duty: Duty,
    packer: EntryPacker,
    appends: Pace,
    pub seat_change: SeatChange,
    /// The index and size of each entry that is not durable yet.
    in_flight: VecDeque<(u64, usize)>,
    in_flight_bytes: usize,
    standbys: [Standby; VOTERS],
    next_heartbeat: Moment,
}

#[derive(Clone, Copy)]
enum Duty {
    Waiting,
    Leading,
    HandingOver {
        to: Seat,
        until: Moment,
        next_ask: Moment,
        /// From then on the successor is called though it lacks entries that are not durable.
        level_by: Option<Moment>,
    },
}

#[derive(Clone, Copy, Default)]
pub(super) struct Standby {
    pub heard_at: Option<Moment>,
    pub health: Health,
    pub fit_at: Option<Moment>,
    /// It is fit all the same, or it could lose its seat, and a sick primary could find no successor.
    pub is_compiling: bool,
    /// Whether its machine and disk take much longer than the other standby's.
    pub is_slower: bool,
    /// What it wants echoed with word of the primary's syncs.
    pub challenge: Option<u64>,
    /// The highest commit index that it was sent, or could work out.
    pub told_commit: u64,
    told_synced: u64,
    pub resends: Resends,
}

impl Standby {
    /// What to tell it of the primary's `commit` and `synced` indexes, now that it has been sent
    /// the log up to `sent` and has acknowledged `matched`.
    pub fn news(
        &mut self,
        commit: Position,
        synced: u64,
        sent: u64,
        matched: u64,
    ) -> [Option<Raft>; 2] {
        self.told_commit = self.told_commit.max(self.told_synced.min(matched));
        // A standby that has not been sent the entry yet learns of the commit along with it.
        let tells_commit = self.told_commit < commit.index && commit.index <= sent;
        if tells_commit {
            self.told_commit = commit.index;
        }
        let index = synced.min(sent);
        let challenge = self
            .challenge
            .filter(|_| index > self.told_synced.max(commit.index));
        if challenge.is_some() {
            self.told_synced = index;
        }
        [
            tells_commit.then_some(Raft::Commit(WirePosition(commit))),
            challenge.map(|challenge| Raft::Synced { index, challenge }),
        ]
    }
}

impl Primary {
    pub fn new(cx: &Context, store: &VoterStore, seat: Seat) -> Self {
        tracing::info!(term = crate::term_count(store.term()), "elected primary");
        Self {
            term: store.term(),
            seat,
            first_index: store.log.end().index,
            elected_at: cx.now,
            duty: Duty::Waiting,
            packer: EntryPacker::default(),
            appends: Pace::default(),
            seat_change: SeatChange::None,
            in_flight: VecDeque::new(),
            in_flight_bytes: 0,
            standbys: Default::default(),
            next_heartbeat: cx.now,
        }
    }

    pub fn is_leading(&self) -> bool {
        matches!(self.duty, Duty::Leading)
    }

    pub fn standby(&mut self, seat: Seat) -> &mut Standby {
        &mut self.standbys[seat.0]
    }

    /// The standbys that answer.
    pub fn active(&self, cx: &Context) -> impl Iterator<Item = (Seat, Health)> {
        let standbys = self.seat.others().map(|seat| (seat, self.standbys[seat.0]));
        let active = standbys
            .filter(|(_, standby)| cx.is_recent(standby.heard_at, 2 * cx.tuning.election_timeout));
        active.map(|(seat, standby)| (seat, standby.health))
    }

    /// Whether a standby answers, or has not had the time to yet.
    pub fn hears(&self, cx: &Context, seat: Seat) -> bool {
        let heard_at = self.standbys[seat.0].heard_at.or(Some(self.elected_at));
        cx.is_recent(heard_at, 2 * cx.tuning.election_timeout)
    }

    /// A seat whose voter has long been away or unable to keep up, while the other standby is fit.
    pub fn failing_seat(&self, cx: &Context) -> Option<Seat> {
        let is_failing = |seat: &Seat| {
            let fit_at = self.standbys[seat.0].fit_at.or(Some(self.elected_at));
            !cx.is_recent(fit_at, cx.tuning.silence_max)
        };
        let fit = self.active(cx).filter(|(_, health)| health.fit);
        fit.map(|(seat, _)| self.seat.third(seat)).find(is_failing)
    }

    /// Whether to step down: no standby answers, or a hand-over has failed.
    pub fn is_spent(&self, cx: &Context) -> bool {
        let is_alone = !self.seat.others().any(|seat| self.hears(cx, seat));
        is_alone || matches!(self.duty, Duty::HandingOver { until, .. } if cx.now >= until)
    }

    pub fn is_heartbeat_due(&mut self, cx: &mut Context) -> bool {
        cx.tick(&mut self.next_heartbeat, cx.tuning.heartbeat)
    }

    /// Starts the writer once all earlier terms have been released to it. Returns whether it did.
    pub fn lead_if_ready(
        &mut self,
        cx: &mut Context,
        released: Option<u64>,
        unbroken_after: Option<u64>,
    ) -> bool {
        let is_ready = matches!(self.duty, Duty::Waiting) && released >= Some(self.first_index);
        if is_ready {
            self.duty = Duty::Leading;
            // The standbys hold back inputs until a heartbeat says so.
            self.next_heartbeat = cx.now;
            cx.emit(Effect::Lead {
                term: self.term,
                unbroken_after,
            });
        }
        is_ready
    }

    pub fn stop_leading(&mut self, cx: &mut Context) {
        if self.is_leading() {
            cx.emit(Effect::Follow);
        }
        self.packer = EntryPacker::default();
        self.seat_change = SeatChange::None;
    }

    pub fn propose(&mut self, term: u64, batch: Bytes) {
        if self.is_leading() && term == self.term {
            self.packer.push(batch);
        }
    }

    /// Proposals gather while a sync runs, and go when it ends. While a slow one runs, or a
    /// ration holds the next back, they also go in between. Otherwise they would wait once more at
    /// a standby, whose syncs keep their own time.
    fn is_append_due(&self, cx: &mut Context, store: &VoterStore) -> bool {
        // On a disk that all but hangs, a sync that waited for another would look like a hang.
        let is_working = store.waited(cx).max(store.last_sync_took()) < cx.tuning.heartbeat;
        (store.is_all_synced() && store.is_sync_due(cx)) || (is_working && self.appends.is_due(cx))
    }

    pub fn append_proposals(
        &mut self,
        cx: &mut Context,
        store: &mut VoterStore,
        raft_core: &mut RaftCore,
    ) {
        while let Some((_, bytes)) = self
            .in_flight
            .pop_front_if(|(index, _)| *index <= raft_core.commit())
        {
            self.in_flight_bytes -= bytes;
        }
        let may_append = self.packer.is_between_proposals();
        self.seat_change.advance(cx, store, raft_core, may_append);
        if !self.is_append_due(cx, store) {
            return;
        }
        while self.in_flight_bytes < cx.tuning.window_bytes
            && !(self.seat_change.is_under_way() && self.packer.is_between_proposals())
            && let Some((kind, data)) = self.packer.next_entry(cx.tuning.entry_bytes_max)
        {
            let bytes = data.len();
            raft_core.append(cx, store, kind, data);
            self.in_flight.push_back((store.log.end().index, bytes));
            self.in_flight_bytes += bytes;
            self.appends.take_turn(cx.now, INTERVAL_MIN);
        }
    }

    /// Orders standbys that are equally well by how soon they would run calls.
    pub fn promptness(&self, seat: Seat, raft_core: &RaftCore) -> impl Ord + use<> {
        let it = &self.standbys[seat.0];
        (!it.is_compiling, !it.is_slower, raft_core.matched(seat))
    }

    /// The fit standby that would run calls soonest.
    pub fn best_successor(&self, cx: &Context, raft_core: &RaftCore) -> Option<Seat> {
        let fit = self.active(cx).filter(|(_, health)| health.fit);
        fit.map(|(seat, _)| seat)
            .max_by_key(|seat| self.promptness(*seat, raft_core))
    }

    /// The standbys that a command may make the primary. None serves until this voter leads, so
    /// until then that is not asked of them.
    pub fn heirs(&self, cx: &Context) -> impl Iterator<Item = (Seat, Health)> {
        let is_waiting = matches!(self.duty, Duty::Waiting);
        (self.active(cx)).filter(move |(_, it)| it.fit || is_waiting && !it.disk_stalled)
    }

    pub fn hand_over(&mut self, cx: &mut Context, to: Seat) {
        if !matches!(self.duty, Duty::HandingOver { .. }) {
            self.stop_leading(cx);
            self.duty = Duty::HandingOver {
                to,
                until: cx.now + cx.tuning.hand_over_time(),
                next_ask: cx.now,
                level_by: None,
            };
        }
    }

    /// For a primary whose links may take long to bring the successor level. The calls in the
    /// entries that are dropped are sent again.
    pub fn hand_over_at_once(&mut self, cx: &mut Context, to: Seat) {
        self.hand_over(cx, to);
        if let Duty::HandingOver { level_by, .. } = &mut self.duty {
            *level_by = Some(cx.now + 2 * cx.tuning.heartbeat);
        }
    }

    pub fn is_in_haste(&self) -> bool {
        matches!(
            self.duty,
            Duty::HandingOver {
                level_by: Some(_),
                ..
            }
        )
    }

    /// A voter may have to win with the only whole log, long before it has loaded its state. It has
    /// done its part once a standby has applied that log.
    pub fn hand_over_while_loading(&mut self, cx: &mut Context, raft_core: &RaftCore) {
        if matches!(self.duty, Duty::Waiting)
            && cx.is_due(self.elected_at + cx.tuning.election_timeout)
            && let Some(successor) = self.best_successor(cx, raft_core)
        {
            tracing::info!("handing over, because this voter is still loading the world");
            self.hand_over(cx, successor);
        }
    }

    /// No commit can do without this disk, so when it is stuck or full, the other two take over.
    pub fn hand_over_if_unfit(
        &mut self,
        cx: &mut Context,
        store: &VoterStore,
        raft_core: &RaftCore,
        times: &CommitTimes,
    ) {
        let is_stalled = store.is_stalled(cx);
        let is_unfit =
            store.are_uploads_stalled(cx) || store.is_beyond_repair || store.must_save_log_first;
        if !(is_stalled || is_unfit || store.disk_low)
            || matches!(self.duty, Duty::HandingOver { .. })
        {
            return;
        }
        let hears_both = self.active(cx).count() == VOTERS - 1;
        // A standby may be behind, or have stopped serving, because of this very disk. So a hung
        // one waits for no standby to be fit, and a full one only for its successor.
        let successor = if is_stalled {
            // It may reach the standby that this voter does not.
            let has_standby = |seat| {
                times
                    .of(cx, seat)
                    .is_some_and(|time| time < cx.tuning.heir_commit_time_max())
            };
            let is_quicker = |seat| times.is_stalled_beside(cx, store, seat);
            let working = (self.active(cx)).filter(|(seat, health)| {
                !health.disk_stalled && is_quicker(*seat) && (hears_both || has_standby(*seat))
            });
            let best = working
                .max_by_key(|(seat, health)| (health.fit, self.promptness(*seat, raft_core)));
            best.map(|(seat, _)| seat)
        } else if is_unfit {
            self.best_successor(cx, raft_core)
        } else {
            let has_room = |(_, health): (Seat, Health)| !health.disk_low && !health.disk_stalled;
            self.best_successor(cx, raft_core)
                .filter(|_| self.is_leading() && hears_both && self.active(cx).all(has_room))
        };
        if let Some(successor) = successor {
            tracing::warn!(
                disk_low = store.disk_low,
                "handing over, because this disk is full, stalled or unreadable"
            );
            self.hand_over(cx, successor);
        }
    }

    /// The successor, when it has the whole log and it is time to tell it to stand.
    pub fn successor_to_call(
        &mut self,
        cx: &mut Context,
        store: &VoterStore,
        raft_core: &RaftCore,
    ) -> Option<Seat> {
        let Duty::HandingOver {
            to,
            next_ask,
            level_by,
            ..
        } = &mut self.duty
        else {
            return None;
        };
        let is_ready = raft_core.matched(*to) == store.log.end().index
            || level_by.is_some_and(|by| cx.is_due(by));
        (is_ready && cx.tick(next_ask, cx.tuning.heartbeat)).then_some(*to)
    }

    /// Whether every standby that could take part in a commit is short of space.
    pub fn standbys_are_full(&self, cx: &Context) -> bool {
        self.active(cx).next().is_some() && self.active(cx).all(|(_, health)| health.disk_low)
    }

    pub fn standbys_are_spent(&self, cx: &Context) -> bool {
        self.active(cx).next().is_some() && self.active(cx).all(|(_, health)| health.disk_spent)
    }
}
