//! Keeps track of the clients that commits do not reach.
//!
//! Such a client is *behind*: its connection stays at the last offset that it got, and it is sent
//! each transaction as that is found. An outcome waits for the transactions before it.

use super::CommittedState;
use super::players::Task;
use crate::messages::{DeltaBatch, DownloadRoom, Greeting, RequestOutcome, ToConnection};
use bytes::Bytes;
use std::collections::VecDeque;
use std::time::Duration;
use worldkeep_protocol::{Block, ops};
use worldkeep_schema::{Moment, Offset, Outcome};
use worldkeep_views::{ConnectionId, MissedTransaction, RequestOps};

/// A client that has not caught up in this time gets a snapshot.
pub(super) const CATCHING_UP_MAX: Duration = Duration::from_secs(5);
/// If that happens twice in this time, its queries cannot keep up.
const REPEATED_WITHIN: Duration = Duration::from_secs(60);
const CHECK_PERIOD: Duration = Duration::from_millis(250);

pub(super) struct Behind {
    connection: ConnectionId,
    /// Until its Welcome, which goes with its first rows.
    pub greeting: Option<Box<Greeting>>,
    /// No less than the last offset that it was told of.
    pub announced: Offset,
    /// Whether its connection group holds it there.
    is_held: bool,
    /// Each after the offset that its cache must have reached.
    pub outcomes: VecDeque<(Offset, RequestOutcome)>,
    /// The answer to a look-up, after the offset that it was read at.
    found: Option<(Offset, Bytes)>,
    pub deadline: Moment,
    pub is_queued: bool,
    /// What its jobs have taken since it last caught up. A snapshot does not make it a newcomer in the queues.
    pub used: Duration,
}

impl Behind {
    pub fn new(connection: ConnectionId, announced: Offset, now: Moment) -> Behind {
        Behind {
            connection,
            greeting: None,
            announced,
            is_held: false,
            outcomes: VecDeque::new(),
            found: None,
            deadline: now + CATCHING_UP_MAX,
            is_queued: false,
            used: Duration::ZERO,
        }
    }

    /// Since its deadline was set.
    pub fn waited(&self, now: Moment) -> Duration {
        (now + CATCHING_UP_MAX).since(self.deadline)
    }

    /// Keeps heartbeats from telling it of the node's offset. Call it after sending it anything.
    pub fn hold(&mut self, delta_batch: &mut DeltaBatch) {
        if self.greeting.is_none() && !std::mem::replace(&mut self.is_held, true) {
            delta_batch.tell(self.connection, ToConnection::Behind);
        }
    }

    pub fn send_block(
        &mut self,
        delta_batch: &mut DeltaBatch,
        block: Block,
        ops: RequestOps,
        room: DownloadRoom,
    ) {
        (self.announced, self.is_held) = (block.offset, false);
        delta_batch.tell(self.connection, ToConnection::Block { block, ops, room });
    }

    pub fn send_transaction(
        &mut self,
        delta_batch: &mut DeltaBatch,
        transaction: MissedTransaction,
    ) {
        let MissedTransaction {
            offset,
            time,
            tag,
            mut ops,
        } = transaction;
        self.send_outcomes(delta_batch, Offset(offset.0 - 1));
        let mut own = None;
        if let Some((_, next)) = self.outcomes.front()
            && let Outcome::Committed { offset: at, value } = &next.outcome
            && *at == offset
        {
            ops::write_committed(&mut ops, value);
            own = Some((next.sequence, next.call));
            self.outcomes.pop_front();
        }
        self.announced = offset;
        delta_batch.tell(
            self.connection,
            ToConnection::Replay {
                offset,
                time: time.into(),
                tag,
                ops,
                own,
            },
        );
    }

    /// It has had all its transactions up to `reached`.
    pub fn send_outcomes(&mut self, delta_batch: &mut DeltaBatch, reached: Offset) {
        while let Some((_, next)) = self.outcomes.pop_front_if(|it| it.0 <= reached) {
            // It touched none of the queries, but the cache must not lag behind its outcome.
            if let Outcome::Committed { offset, .. } = next.outcome
                && offset > self.announced
            {
                self.announce(delta_batch, offset);
            }
            delta_batch.tell(self.connection, ToConnection::Outcome(next));
        }
        if let Some((offset, found)) = self.found.take_if(|it| it.0 <= reached) {
            if offset >= self.announced {
                self.announce(delta_batch, offset);
            }
            delta_batch.tell(self.connection, ToConnection::Items(found));
            delta_batch.tell(self.connection, ToConnection::Answered);
        }
    }

    /// Commits reach it again, from `latest` on.
    pub fn end(mut self, delta_batch: &mut DeltaBatch, latest: Offset) {
        if self.is_held || self.announced < latest {
            self.announce(delta_batch, latest);
        }
        self.send_outcomes(delta_batch, latest);
    }

    fn announce(&mut self, delta_batch: &mut DeltaBatch, offset: Offset) {
        (self.announced, self.is_held) = (offset, false);
        delta_batch.tell(self.connection, ToConnection::Progress(offset));
    }
}

impl CommittedState {
    /// For a connection that did not get the transaction at `offset`.
    pub(super) fn fall_behind(&mut self, connection: ConnectionId, offset: Offset) {
        if !(self.logins.get(connection)).is_some_and(|it| it.takes_kept_tables) {
            let loaded = self.loaded.as_mut().expect("logins need a world");
            loaded.views.keep_no_tables(connection);
        }
        let mut behind = Behind::new(connection, Offset(offset.0 - 1), self.now);
        behind.hold(&mut self.delta_batches.open);
        self.behind.insert(connection, behind);
        self.queue_catching_up(connection);
    }

    /// An outcome must not come before the changes that its call made.
    pub(super) fn tell_outcome(&mut self, connection: ConnectionId, outcome: RequestOutcome) {
        let offset = self.offset();
        let Some(behind) = self.behind.get_mut(&connection) else {
            return (self.delta_batches.open).tell(connection, ToConnection::Outcome(outcome));
        };
        behind.outcomes.push_back((offset, outcome));
        self.hurry_catching_up(connection);
    }

    /// A look-up's answer names no offset. So it follows one, by which a node can later tell whether
    /// the client has seen a history that was erased.
    pub(super) fn tell_found(&mut self, connection: ConnectionId, found: Bytes) {
        let offset = self.offset();
        let Some(behind) = self.behind.get_mut(&connection) else {
            for message in [
                ToConnection::Progress(offset),
                ToConnection::Items(found),
                ToConnection::Answered,
            ] {
                self.delta_batches.open.tell(connection, message);
            }
            return;
        };
        behind.found = Some((offset, found));
        self.hurry_catching_up(connection);
    }

    fn hurry_catching_up(&mut self, connection: ConnectionId) {
        if self.trailing.remove(&connection) {
            self.queue_catching_up(connection);
        }
        // A publish can leave thousands behind, and most of them are waiting for nothing.
        self.players.hurry(self.principal_of(connection));
    }

    pub(super) fn queue_catching_up(&mut self, connection: ConnectionId) {
        if let Some(behind) = self.behind.get_mut(&connection)
            && !std::mem::replace(&mut behind.is_queued, true)
        {
            (self.players).push(
                self.now,
                self.principal_of(connection),
                connection,
                Task::Advance,
            );
        }
    }

    /// Gives those who had reached the latest offset a turn, if there have been commits since.
    pub(super) fn wake_trailing(&mut self) {
        let offset = self.offset();
        if std::mem::replace(&mut self.trailing_at, offset) != offset {
            for connection in std::mem::take(&mut self.trailing) {
                self.queue_catching_up(connection);
            }
        }
    }

    /// Gives up on those who are past their deadlines. Returns when to look again.
    pub(super) fn check_those_behind(&mut self) -> Option<Moment> {
        if self.now >= self.check_behind_at && !self.behind.is_empty() {
            self.check_behind_at = self.now + CHECK_PERIOD;
            let (offset, mut late) = (self.offset(), Vec::new());
            for (&connection, behind) in &mut self.behind {
                if self.trailing.contains(&connection) {
                    if behind.announced < offset {
                        behind.announce(&mut self.delta_batches.open, offset);
                        behind.hold(&mut self.delta_batches.open);
                    }
                } else if behind.deadline <= self.now {
                    late.push(connection);
                } else {
                    continue;
                }
                behind.deadline = self.now + CATCHING_UP_MAX;
            }
            late.into_iter()
                .for_each(|connection| self.give_up(connection));
        }
        (!self.behind.is_empty()).then_some(self.check_behind_at)
    }

    fn give_up(&mut self, connection: ConnectionId) {
        let views = &mut self.loaded.as_mut().expect("logins need a world").views;
        let login = self.logins.get(connection).expect("only logins are behind");
        if views.give_up(connection, self.now < login.doubted_until) {
            login.doubted_until = self.now + REPEATED_WITHIN;
        }
        // One that waits in a queue for its snapshot then collects its events, while the history has them.
        self.queue_catching_up(connection);
    }
}
